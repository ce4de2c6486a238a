//! Adds the client's own stages to a node's account of a call's time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use edgeward_api::Span;
use edgeward_api::span::Stage;

/// The answer to an attempt that is older than this many is not traced.
const ATTEMPTS_KEPT: usize = 16;

/// Takes the trace of each call.
pub(crate) type Observer = Arc<dyn Fn(Trace) + Send + Sync>;

/// Where one call's time went, from its start until the last answer that it got.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    /// The node that gave that answer.
    pub node: u32,
    /// The stages that took any time, in the order in which a call meets them.
    pub spans: Vec<Span>,
}

/// Invariant: `spent_us` adds up to the time from `started` until the last answer.
pub(crate) struct Tracer {
    observer: Observer,
    started: Instant,
    /// The numbers of the latest attempts, and when each was sent.
    attempts: VecDeque<(u8, Instant)>,
    /// Which node gave the last answer, and when.
    last_answer: Option<(u32, Instant)>,
    spent_us: BTreeMap<Stage, u64>,
}

impl Tracer {
    pub(crate) fn new(observer: Observer, started: Instant) -> Self {
        let (attempts, last_answer, spent_us) = Default::default();
        Self { observer, started, attempts, last_answer, spent_us }
    }

    pub(super) fn on_sent(&mut self, attempt: u8, now: Instant) {
        self.attempts.truncate(ATTEMPTS_KEPT - 1);
        self.attempts.push_front((attempt, now));
    }

    /// The stages of attempts that followed each other are added up, so that an attempt which failed
    /// still shows its cause. Of attempts that overlapped, only the one that was answered last counts.
    pub(super) fn on_reply(&mut self, node: u32, attempt: u8, theirs: &[Span], now: Instant) {
        let Some(&(_, sent)) = self.attempts.iter().find(|it| it.0 == attempt) else { return };
        let earlier = self.last_answer.replace((node, now)).filter(|&(_, at)| at <= sent);
        if earlier.is_none() {
            self.spent_us.clear();
        }
        let pause = sent - earlier.map_or(self.started, |(_, at)| at);
        let on_node_us = theirs.iter().map(|span| u64::from(span.micros)).sum();
        let rest = if theirs.is_empty() { Stage::Unspecified } else { Stage::Link };
        let rest_us = ((now - sent).as_micros() as u64).saturating_sub(on_node_us);
        let theirs = theirs.iter().map(|span| (span.stage(), span.micros.into()));
        for (stage, micros) in
            theirs.chain([(Stage::Retry, pause.as_micros() as u64), (rest, rest_us)])
        {
            *self.spent_us.entry(stage).or_default() += micros;
        }
    }

    /// Tells the observer, unless no node ever answered.
    pub(super) fn report(self) {
        let Some((node, _)) = self.last_answer else { return };
        let spent = self.spent_us.into_iter().filter(|&(_, micros)| micros > 0);
        let spans = spent.map(|(stage, micros)| Span::new(stage, micros)).collect();
        (self.observer)(Trace { node, spans });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    /// Each attempt has its start, its end and its time in a sync, in microseconds.
    fn trace(attempts: &[(u64, u64, u64)]) -> Vec<(Stage, u32)> {
        let (start, (sender, traces)) = (Instant::now(), mpsc::channel());
        let mut tracer = Tracer::new(Arc::new(move |trace| sender.send(trace).unwrap()), start);
        let at = |micros| start + Duration::from_micros(micros);
        for (attempt, &(sent, answered, sync)) in (0..).zip(attempts) {
            tracer.on_sent(attempt, at(sent));
            tracer.on_reply(0, attempt, &[Span::new(Stage::Sync, sync)], at(answered));
        }
        tracer.report();
        traces.recv().unwrap().spans.iter().map(|span| (span.stage(), span.micros)).collect()
    }

    #[test]
    fn a_failed_attempt_keeps_its_cause_and_a_hedge_counts_no_time_twice() {
        let retried = trace(&[(0, 1000, 990), (1020, 1100, 70)]);
        assert_eq!(retried, [(Stage::Retry, 20), (Stage::Link, 20), (Stage::Sync, 1060)]);
        let hedged = trace(&[(0, 1000, 990), (500, 1100, 590)]);
        assert_eq!(hedged, [(Stage::Retry, 500), (Stage::Link, 10), (Stage::Sync, 590)]);
    }
}
