//! The players' watch on their partition, and the time from their writes to its deliveries.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Reason, action_result};
use edgeward_history::{Delivery, Key, Operation};
use tokio::time::{Instant, sleep, sleep_until};

use super::driver::{Driver, RETRY_PAUSE};
use super::meter::Sent;
use super::wire;
use crate::plan::{Class, micros};
use crate::tally::Measure;

/// After its players have left, a watch looks this often whether it has seen their last writes.
const LINGER: Duration = Duration::from_millis(200);

/// Matches writes with deliveries, either of which may come first.
#[derive(Default)]
pub(super) struct Watcher(RefCell<Progress>);

#[derive(Default)]
struct Progress {
    /// The version that the watch began after.
    began_after: Option<u64>,
    /// How far recent deliveries went, and when each came.
    deliveries: VecDeque<(u64, u64)>,
    /// The versions of writes that are acknowledged but not delivered, and when each was due.
    awaited: Vec<(u64, u64)>,
}

/// Watches a partition for one of the driver's stays.
pub(super) async fn watch(driver: Rc<Driver>, stay: usize) {
    let stay = &driver.stays[stay];
    let watcher = Rc::new(Watcher::default());
    driver.watchers.borrow_mut().insert(stay.partition, Rc::clone(&watcher));
    let players_gone = async {
        let leaving = Instant::now() + driver.desk.run_clock.get().until(stay.during.end);
        sleep_until(leaving + LINGER).await;
        while !watcher.0.borrow().awaited.is_empty() && leaving.elapsed() < driver.deadline() {
            sleep(LINGER).await;
        }
    };
    tokio::select! {
        () = players_gone => {}
        () = follow(&driver, stay.partition, &watcher) => {}
    }
    watcher.give_up(&driver);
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
            watcher.delivered(driver, after, through);
            position = Some(through);
        };
        driver.note_error(&error);
        if error.reason() == Reason::ChangesGone {
            watcher.give_up(driver);
            position = None;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Notes that the players' watch owes them a write that has just been acknowledged.
pub(super) fn expect(driver: &Driver, sent: &Sent, response: &api::WriteResponse) {
    let Some(watcher) = driver.watchers.borrow().get(&sent.number).cloned() else { return };
    let is_edit = |it: &api::ActionResult| it.kind != Some(action_result::Kind::Existed(false));
    let mut progress = watcher.0.borrow_mut();
    if response.results.iter().any(is_edit)
        && progress.began_after.is_some_and(|version| version < response.version)
        && driver.plan.partition(sent.number).class == Class::Local
        && driver.plan.steady.contains(&sent.due_us)
        && !sent.is_visit
    {
        let earlier = progress.deliveries.partition_point(|it| it.0 < response.version);
        match progress.deliveries.get(earlier) {
            Some(&(_, at_us)) => time(driver, Some(at_us.saturating_sub(sent.due_us))),
            None => progress.awaited.push((response.version, sent.due_us)),
        }
    }
}

impl Watcher {
    fn delivered(&self, driver: &Driver, after: u64, through: u64) {
        let (now_us, mut progress) = (driver.now_us(), self.0.borrow_mut());
        progress.began_after.get_or_insert(after);
        // No write that is still to be acknowledged can have been delivered longer ago than this.
        let oldest_us = now_us.saturating_sub(micros(driver.plan.scenario.load.deadline_s));
        while progress.deliveries.pop_front_if(|it| it.1 < oldest_us).is_some() {}
        progress.deliveries.push_back((through, now_us));
        for (_, due_us) in progress.awaited.extract_if(.., |it| it.0 <= through) {
            time(driver, Some(now_us - due_us));
        }
    }

    fn give_up(&self, driver: &Driver) {
        self.0.take().awaited.iter().for_each(|_| time(driver, None));
    }
}

fn time(driver: &Driver, duration: Option<u64>) {
    driver.desk.tally.borrow_mut().time(Measure::Watch, duration);
}
