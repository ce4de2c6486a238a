//! The players' watch on their partition, and the time from their writes to its deliveries.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Reason};
use edgeward_history::{Delivery, Key, Operation};
use tokio::time::{Instant, sleep, sleep_until};

use super::deliveries::Watcher;
use super::generator::{Generator, RETRY_PAUSE};
use super::meter::Sent;
use super::wire;
use crate::plan::{Class, micros};
use crate::tally::Measure;

/// After its players have left, a watch looks this often whether it has seen their last writes.
const LINGER: Duration = Duration::from_millis(200);

/// Watches a partition for one of the generator's stays.
pub(super) async fn watch(generator: Rc<Generator>, stay: usize) {
    let stay = &generator.stays[stay];
    let watcher = Rc::new(Watcher::default());
    generator.watchers.borrow_mut().insert(stay.partition, Rc::clone(&watcher));
    let players_gone = async {
        let leaving = Instant::now() + generator.desk.run_clock.get().until(stay.during.end);
        sleep_until(leaving + LINGER).await;
        while watcher.is_owed() && leaving.elapsed() < generator.deadline() {
            sleep(LINGER).await;
        }
    };
    tokio::select! {
        () = players_gone => {}
        () = follow(&generator, stay.partition, &watcher) => {}
    }
    give_up(&generator, &watcher);
    let mut watchers = generator.watchers.borrow_mut();
    if watchers.get(&stay.partition).is_some_and(|current| Rc::ptr_eq(current, &watcher)) {
        watchers.remove(&stay.partition);
    }
}

async fn follow(generator: &Generator, number: u32, watcher: &Watcher) {
    let (keyspace, name) = wire::address(&generator.plan, number);
    let partition = generator.client.partition(keyspace, name);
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
            generator.record(number, 0, Operation::Delivery(delivery));
            let deadline_us = micros(generator.plan.scenario.load.deadline_s);
            for took_us in watcher.delivered(after, through, generator.now_us(), deadline_us) {
                time(generator, Some(took_us));
            }
            position = Some(through);
        };
        generator.note_error(&error);
        if error.reason() == Reason::ChangesGone {
            give_up(generator, watcher);
            position = None;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Notes that the players' watch owes them a write that has just been acknowledged.
pub(super) fn expect(generator: &Generator, sent: &Sent, response: &api::WriteResponse) {
    let Some(watcher) = generator.watchers.borrow().get(&sent.number).cloned() else { return };
    if wire::has_changed(response)
        && generator.plan.partition(sent.number).class == Class::Local
        && generator.plan.steady.contains(&sent.due_us)
        && !sent.is_visit
        && let Some(took_us) = watcher.expect(response.version, sent.due_us)
    {
        time(generator, Some(took_us));
    }
}

fn give_up(generator: &Generator, watcher: &Watcher) {
    (0..watcher.give_up()).for_each(|_| time(generator, None));
}

fn time(generator: &Generator, duration: Option<u64>) {
    generator.desk.tally.borrow_mut().time(Measure::Watch, duration);
}
