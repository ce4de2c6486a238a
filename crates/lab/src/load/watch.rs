//! The players' watch on their partition, and the time from their writes to its deliveries.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Reason, action_result};
use edgeward_history::{Delivery, Key, Operation};
use tokio::time::{Instant, sleep, sleep_until};

use super::deliveries::Watcher;
use super::driver::{Driver, RETRY_PAUSE};
use super::meter::Sent;
use super::wire;
use crate::plan::{Class, micros};
use crate::tally::Measure;

/// After its players have left, a watch looks this often whether it has seen their last writes.
const LINGER: Duration = Duration::from_millis(200);

/// Watches a partition for one of the driver's stays.
pub(super) async fn watch(driver: Rc<Driver>, stay: usize) {
    let stay = &driver.stays[stay];
    let watcher = Rc::new(Watcher::default());
    driver.watchers.borrow_mut().insert(stay.partition, Rc::clone(&watcher));
    let players_gone = async {
        let leaving = Instant::now() + driver.desk.run_clock.get().until(stay.during.end);
        sleep_until(leaving + LINGER).await;
        while watcher.is_owed() && leaving.elapsed() < driver.deadline() {
            sleep(LINGER).await;
        }
    };
    tokio::select! {
        () = players_gone => {}
        () = follow(&driver, stay.partition, &watcher) => {}
    }
    give_up(&driver, &watcher);
    let mut watchers = driver.watchers.borrow_mut();
    if watchers.get(&stay.partition).is_some_and(|current| Rc::ptr_eq(current, &watcher)) {
        watchers.remove(&stay.partition);
    }
}

async fn follow(driver: &Driver, number: u32, watcher: &Watcher) {
    let (keyspace, name) = wire::address(&driver.plan, number);
    let partition = driver.client.partition(keyspace, name);
    let mut position = None;
    loop {
        let mut watch = partition.watch(Bytes::new());
        if let Some(version) = position {
            watch = watch.after(version);
        }
        let error = loop {
            let batch = match watch.next().await {
                Ok(batch) => batch,
                Err(error) => break error,
            };
            let (through, first) = (batch.through, batch.changes.first());
            let after =
                position.unwrap_or(first.map_or(through, |it| it.version.saturating_sub(1)));
            let changes = batch.changes.iter().map(wire::change).collect();
            let delivery = Delivery { keys: 0..Key::MAX, after, through, changes };
            driver.record(number, 0, Operation::Delivery(delivery));
            let deadline_us = micros(driver.plan.scenario.load.deadline_s);
            for took_us in watcher.delivered(after, through, driver.now_us(), deadline_us) {
                time(driver, Some(took_us));
            }
            position = Some(through);
        };
        driver.note_error(&error);
        if error.reason() == Reason::ChangesGone {
            give_up(driver, watcher);
            position = None;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Notes that the players' watch owes them a write that has just been acknowledged.
pub(super) fn expect(driver: &Driver, sent: &Sent, response: &api::WriteResponse) {
    let Some(watcher) = driver.watchers.borrow().get(&sent.number).cloned() else { return };
    let is_edit = |it: &api::ActionResult| it.kind != Some(action_result::Kind::Existed(false));
    if response.results.iter().any(is_edit)
        && driver.plan.partition(sent.number).class == Class::Local
        && driver.plan.steady.contains(&sent.due_us)
        && !sent.is_visit
        && let Some(took_us) = watcher.expect(response.version, sent.due_us)
    {
        time(driver, Some(took_us));
    }
}

fn give_up(driver: &Driver, watcher: &Watcher) {
    (0..watcher.give_up()).for_each(|_| time(driver, None));
}

fn time(driver: &Driver, duration: Option<u64>) {
    driver.desk.tally.borrow_mut().time(Measure::Watch, duration);
}
