//! The keepers that a start does not wait for, since they were gone before it.
//!
//! **A disk names a keeper as gone only if a current run has long found it silent, beside a quorum that answered.** The
//! name comes later in the log than all that this keeper is known to hold. So a disk that lacks any of that lacks the
//! name too, and waits. A keeper that answers counts again at once. Until the run is current, its word alone decides.
//! See `journal/gone-keepers.md`.

use std::time::Duration;

use edgeward_schema::LogRecord;
use edgeward_topology::NodeId;

use super::keepers::claiming_quorum;
use super::{Keeper, NOTABLE_SILENCE};
use crate::output::Outputs;
use crate::time::{Instant, ms};

/// Longer than a restart usually takes.
const GONE_AFTER: Duration = ms(10_000);

pub(super) struct Gone {
    nodes: Vec<NodeId>,
    logged: Vec<NodeId>,
    /// When too many keepers were last silent. Silence up to then may have been this node's own.
    outnumbered_at: Instant,
}

impl Gone {
    pub(super) fn new(logged: &[NodeId]) -> Self {
        Self { nodes: logged.to_vec(), logged: logged.to_vec(), outnumbered_at: Instant::default() }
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

    /// Whether a keeper is on its way to being gone. The rest are then asked as often as it is, to show that they do answer.
    pub(super) fn has_suspect(&self, keepers: &[Keeper]) -> bool {
        silent(keepers).any(|it| !self.contains(it.node))
    }

    /// For a current run.
    pub(super) fn judge(&mut self, keepers: &[Keeper], now: Instant, outputs: &mut Outputs) {
        self.nodes.retain(|node| keepers.iter().any(|it| it.node == *node));
        if silent(keepers).count() > keepers.len() - claiming_quorum(keepers.len()) {
            self.outnumbered_at = now;
        }
        // Time alone would blame a keeper for this node's own pause.
        for keeper in keepers.iter().filter(|it| it.unanswered >= NOTABLE_SILENCE) {
            let since = keeper.silent_since.max(self.outnumbered_at);
            if now >= since + GONE_AFTER && !self.contains(keeper.node) {
                self.nodes.push(keeper.node);
            }
        }
        if self.nodes != self.logged {
            self.logged.clone_from(&self.nodes);
            outputs.log(LogRecord::GoneKeepers(self.nodes.clone()));
        }
    }
}

fn silent(keepers: &[Keeper]) -> impl Iterator<Item = &Keeper> {
    keepers.iter().filter(|it| it.unanswered > 1)
}
