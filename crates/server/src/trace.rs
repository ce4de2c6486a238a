//! Completes the node's account of a request's time with the server's own stages.
//!
//! Every request is timed, by clock readings that whole batches share. Spans are made only for
//! those whose callers will see them.

use std::fmt::Write;

use edgeward_api::Span;
use edgeward_api::span::Stage;
use edgeward_node::{Stage as NodeStage, Timing};

/// Where a request's time went, from its submission to the node's answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trace {
    /// `None` if the node never took the request.
    submitted_and_taken_us: Option<(u64, u64)>,
    in_node: Timing,
}

impl Trace {
    pub(crate) fn new(submitted_us: u64, taken_us: u64, in_node: Timing) -> Self {
        // A turn has one time, which can be earlier than a submission that arrives during the turn.
        Self { submitted_and_taken_us: Some((submitted_us.min(taken_us), taken_us)), in_node }
    }

    /// See [`Timing::is_creator`].
    pub(crate) fn is_creator(&self) -> bool {
        self.in_node.is_creator
    }

    /// The stages that took any time. They add up to the time from `arrived_us` until `now_us`.
    pub(crate) fn spans(&self, arrived_us: u64, now_us: u64) -> Vec<Span> {
        let Some((submitted_us, taken_us)) = self.submitted_and_taken_us else { return Vec::new() };
        let mut in_node = self.in_node;
        let queued_us = u64::from(std::mem::take(&mut in_node[NodeStage::Admission]));
        let before = [
            (Stage::Admission, submitted_us.saturating_sub(arrived_us) + queued_us),
            (Stage::Turn, taken_us - submitted_us),
        ];
        let inside = NodeStage::ALL.map(|stage| (public(stage), in_node[stage].into()));
        let mut left_us = now_us.saturating_sub(arrived_us);
        let span = |(stage, spent_us): (Stage, u64)| {
            let spent_us = spent_us.min(left_us);
            left_us -= spent_us;
            (spent_us > 0).then(|| Span::new(stage, spent_us))
        };
        let mut spans = Vec::with_capacity(8);
        spans.extend(
            before.into_iter().chain(inside).chain([(Stage::Reply, u64::MAX)]).filter_map(span),
        );
        spans
    }
}

/// The value of a `Server-Timing` header, in milliseconds as the W3C defines it.
pub(crate) fn server_timing(spans: &[Span]) -> String {
    let mut text = String::with_capacity(24 * spans.len());
    for span in spans {
        let (comma, name) = (if text.is_empty() { "" } else { ", " }, span.stage().name());
        write!(text, "{comma}{name};dur={}.{:03}", span.micros / 1000, span.micros % 1000)
            .expect("writing to memory cannot fail");
    }
    text
}

fn public(stage: NodeStage) -> Stage {
    match stage {
        NodeStage::Admission => Stage::Admission,
        NodeStage::Lookup => Stage::Lookup,
        NodeStage::Creation => Stage::Creation,
        NodeStage::Forward => Stage::Forward,
        NodeStage::Redirect => Stage::Redirect,
        NodeStage::Handoff => Stage::Handoff,
        NodeStage::Election => Stage::Election,
        NodeStage::Replication => Stage::Replication,
        NodeStage::Sync => Stage::Sync,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_header_accounts_for_all_of_the_time_on_the_server() {
        let mut in_node = Timing::default();
        in_node[NodeStage::Sync] = 200_050;
        let spans = Trace::new(1010, 1500, in_node).spans(1000, 201_600);
        let expected = "admission;dur=0.010, turn;dur=0.490, sync;dur=200.050, reply;dur=0.050";
        assert_eq!(server_timing(&spans), expected);
        assert_eq!(Trace::default().spans(1000, 2000), []);
    }
}
