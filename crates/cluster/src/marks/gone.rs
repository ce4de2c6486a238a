//! The keepers that a start does not wait for, since they were gone before it.
//!
//! **A disk names a keeper as gone only if a current run has long found it silent, beside a quorum that answered.** The
//! name comes later in the log than all that this keeper is known to hold. So a disk that lacks any of that lacks the
//! name too, and waits. A keeper that answers counts again at once. See `journal/gone-keepers.md`.

use std::time::Duration;

use edgeward_schema::LogRecord;
use edgeward_topology::NodeId;

use super::keepers::claiming_quorum;
use crate::output::Outputs;
use crate::time::{Instant, ms};

/// Longer than a restart usually takes.
const GONE_AFTER: Duration = ms(10_000);

pub(super) struct Gone {
    nodes: Vec<NodeId>,
    logged: Vec<NodeId>,
}

impl Gone {
    pub(super) fn new(logged: &[NodeId]) -> Self {
        Self { nodes: logged.to_vec(), logged: logged.to_vec() }
    }

    pub(super) fn logged(&self) -> &[NodeId] {
        &self.logged
    }

    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    pub(super) fn on_answer(&mut self, from: NodeId) {
        self.nodes.retain(|node| *node != from);
    }

    /// For a current run. Each of its keepers comes with the time of its oldest unanswered question, if it has several.
    pub(super) fn judge(
        &mut self,
        keepers: impl ExactSizeIterator<Item = (NodeId, Option<Instant>)> + Clone,
        now: Instant,
        outputs: &mut Outputs,
    ) {
        self.nodes.retain(|node| keepers.clone().any(|it| it.0 == *node));
        let spare = keepers.len() - claiming_quorum(keepers.len());
        let silent = keepers.filter_map(|(node, since)| Some((node, since?)));
        if silent.clone().count() <= spare {
            for (node, since) in silent {
                if now >= since + GONE_AFTER && !self.contains(node) {
                    self.nodes.push(node);
                }
            }
        }
        if self.nodes != self.logged {
            self.logged.clone_from(&self.nodes);
            outputs.log(LogRecord::GoneKeepers(self.nodes.clone()));
        }
    }
}
