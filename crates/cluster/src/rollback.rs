//! Asks the nodes of the zone whether they have seen this disk further along than it is.
//!
//! The keepers' marks lag by a second or so, and by any time while the zone is cut off. But every frame carries
//! the position of its sender's log, and each neighbour remembers the furthest as a [*watermark*](crate::watermarks).
//! One that is ahead of the disk makes the run's standing `Old`, whenever it comes. No answer shows the
//! opposite, so nothing waits for one but that neighbour's report. A neighbour that has answered, and then shows a
//! later boot, has met a copy of the disk since, and that ends the run.

use std::collections::BTreeSet;

use edgeward_schema::{LogRecord, PeerMessage, Position};
use edgeward_topology::NodeId;

use crate::output::{Output, Outputs};
use crate::time::Instant;
use crate::timeouts;
use crate::view::View;

/// The check of one start.
pub(crate) struct RollbackCheck {
    /// What the disk held.
    found: Position,
    /// The last boot number that was logged.
    boot: u32,
    answered: BTreeSet<NodeId>,
    started: Instant,
    ask_at: Instant,
}

impl RollbackCheck {
    /// Raises the boot number.
    pub(crate) fn new(found: Position, now: Instant, outputs: &mut Outputs) -> Self {
        let boot = found.boot + 1;
        outputs.log(LogRecord::Boot(boot));
        Self { found, boot, answered: BTreeSet::new(), started: now, ask_at: now }
    }

    /// `synced` is how far the log has been synced.
    pub(crate) fn check_invariants(&self, synced: Position) {
        assert!(self.found <= synced && synced.boot <= self.boot);
    }

    /// Whether the new boot number is on disk, given how far the log has been `synced`.
    pub(crate) fn has_booted(&self, synced: Position) -> bool {
        synced.boot > self.found.boot
    }

    /// The peers that are to be asked now.
    pub(crate) fn take_due_peers(&mut self, view: View) -> Vec<NodeId> {
        if view.now() < self.ask_at {
            return Vec::new();
        }
        let patience = (view.now() - self.started) / 2;
        self.ask_at =
            view.now() + patience.clamp(timeouts::ASK_AGAIN, timeouts::SLOW_HEARTBEAT * 2);
        let zone = view.topology().zone(view.zone()).nodes.iter().copied();
        zone.filter(|it| *it != view.me().node && !self.answered.contains(it)).collect()
    }

    /// Whether `messages` bring a neighbour's report ahead of its watermark. The report could let the disk
    /// vote, although the watermark is only a moment behind.
    pub(crate) fn is_report_early(
        &self,
        node: NodeId,
        messages: &[PeerMessage],
        view: View,
    ) -> bool {
        let is_answer =
            |it: &&_| matches!(it, PeerMessage::Reports(_) | PeerMessage::Watermark { .. });
        view.is_near(node)
            && !self.answered.contains(&node)
            && matches!(messages.iter().find(is_answer), Some(PeerMessage::Reports(_)))
    }

    /// Takes a peer's answer, and says why if that shows the disk to be old.
    pub(crate) fn on_watermark(
        &mut self,
        peer: NodeId,
        seen: Position,
        outputs: &mut Outputs,
    ) -> Option<String> {
        if self.answered.contains(&peer) && seen.boot > self.boot {
            outputs.push(Output::Superseded(peer));
        }
        // A whole run has passed since an earlier boot, in which the disk may have caught up.
        if !self.answered.insert(peer)
            || seen.boot < self.found.boot
            || !self.found.falls_short_of(seen)
        {
            return None;
        }
        // Otherwise the peer would keep that watermark as its furthest, and show it to every later run.
        if seen.boot >= self.boot {
            self.boot = seen.boot + 1;
            outputs.log(LogRecord::Boot(self.boot));
        }
        Some(format!(
            "{peer} saw this disk at boot {} and record {}, but it held only boot {} and record {}",
            seen.boot, seen.synced.0, self.found.boot, self.found.synced.0
        ))
    }
}
