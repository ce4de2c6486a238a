//! One stream's calls that the node has yet to answer, and a clock on each.
//!
//! The node ends a request on time only once it has taken it in, and only while its own turns are
//! short. So the stream speaks for a node that is behind, and no call is met with silence.

use std::pin::Pin;
use std::time::Duration;

use edgeward_flow::Hold;
use edgeward_link::now_us;
use tokio::time::{Instant, Sleep, sleep};

use super::numbered::Numbered;
use crate::frontend::caller::Admitted;

/// The least time between two searches for calls that are overdue.
const SEARCH_GAP_US: u64 = 50_000;
const NEVER: u64 = u64::MAX;

pub(super) struct Unanswered {
    /// By the node's tag. A call that has timed out stays, since it holds its room in the node.
    calls: Numbered<Call>,
    /// A player that only watches has none.
    alarm: Option<Pin<Box<Sleep>>>,
    alarm_us: u64,
}

struct Call {
    /// The client's, which need not be unique. `None` once the client has been answered.
    tag: Option<u64>,
    admitted: Admitted,
    hold: Hold,
    due_us: u64,
    /// When it arrived, if its client asked for a trace.
    traced_since_us: Option<u64>,
}

impl Unanswered {
    pub(super) fn new() -> Self {
        Self { calls: Numbered::new(), alarm: None, alarm_us: NEVER }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Returns the tag for the node.
    pub(super) fn insert(
        &mut self,
        tag: u64,
        (admitted, hold): (Admitted, Hold),
        due_us: u64,
        traced_since_us: Option<u64>,
    ) -> u64 {
        if due_us < self.alarm_us {
            self.set_alarm(due_us);
        }
        self.calls.insert(Call { tag: Some(tag), admitted, hold, due_us, traced_since_us })
    }

    /// Takes a call that the node has answered, with the client's tag if the client still waits,
    /// and its arrival if it is traced.
    pub(super) fn remove(&mut self, tag: u64) -> (Option<u64>, (Admitted, Hold), Option<u64>) {
        let call = self.calls.remove(tag).expect("the node answers a call once");
        (call.tag, (call.admitted, call.hold), call.traced_since_us)
    }

    /// Waits until some calls may be overdue, and gives those. The caller must answer them.
    pub(super) async fn overdue(&mut self) -> Vec<(u64, Admitted)> {
        match self.alarm.as_mut().filter(|_| self.alarm_us != NEVER) {
            Some(alarm) => alarm.await,
            None => return std::future::pending().await,
        }
        let (now_us, mut next_us, mut overdue) = (now_us(), NEVER, Vec::new());
        for call in self.calls.values_mut().filter(|call| call.tag.is_some()) {
            match call.tag.take_if(|_| call.due_us <= now_us) {
                Some(tag) => overdue.push((tag, call.admitted.clone())),
                None => next_us = next_us.min(call.due_us),
            }
        }
        self.set_alarm(next_us.max(now_us + SEARCH_GAP_US));
        overdue
    }

    fn set_alarm(&mut self, at_us: u64) {
        self.alarm_us = at_us;
        if at_us != NEVER {
            let wait = Duration::from_micros(at_us.saturating_sub(now_us()));
            let alarm = self.alarm.get_or_insert_with(|| Box::pin(sleep(wait)));
            alarm.as_mut().reset(Instant::now() + wait);
        }
    }
}
