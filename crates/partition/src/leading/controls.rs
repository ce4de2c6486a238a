//! Requests to create, move or pin a partition, and what its leader notes in the state about them.
//!
//! These requests take turns, in the order in which they reach the leader, so of two racing moves the
//! later wins. A move is answered by the transferee, once it has committed the record of its arrival.

use edgeward_cluster::View;
use edgeward_schema::{MoveRecord, Note, Reason};
use edgeward_store::Command;
use edgeward_topology::NodeId;
use thin_vec::ThinVec;

use crate::core::Core;
use crate::effect::RequestKey;
use crate::env::Env;

const MOVES_KEPT: usize = 8;

#[derive(Default)]
pub(super) struct Controls {
    waiting: ThinVec<RequestKey>,
    /// From whom and why this node took over, until that is written in the note.
    arrival: Option<(NodeId, Reason)>,
    /// Whether the leader has read the note since it became current.
    has_read_note: bool,
}

impl Controls {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn push(&mut self, key: RequestKey) {
        self.waiting.push(key);
    }

    /// Puts requests back, ahead of any that came later.
    pub(super) fn put_back(&mut self, keys: impl IntoIterator<Item = RequestKey>) {
        self.waiting.splice(..0, keys);
    }

    pub(super) fn pop(&mut self) -> Option<RequestKey> {
        (!self.waiting.is_empty()).then(|| self.waiting.remove(0))
    }

    pub(super) fn has_read_note(&self) -> bool {
        self.has_read_note
    }

    /// Returns whether this is the first time.
    pub(super) fn on_note_read(&mut self) -> bool {
        !std::mem::replace(&mut self.has_read_note, true)
    }

    pub(super) fn set_arrival(&mut self, arrival: Option<(NodeId, Reason)>) {
        self.arrival = arrival;
    }

    #[inline]
    pub(super) fn has_work(&self, core: &Core) -> bool {
        !self.has_read_note || !self.waiting.is_empty() || self.is_arrival_due(core)
    }

    /// Whether the arrival may be proposed right behind the inherited slots, before they commit. That
    /// saves a move one round trip. It may be if each is a client's write, which leaves the note alone,
    /// or a whole note, which [`inherited_note`] then gives.
    pub(super) fn may_record_arrival_early(&self, core: &Core) -> bool {
        self.is_arrival_due(core)
            && !core.leader().is_current()
            && inherited(core)
                .all(|command| Command::is_write(command) || Command::as_note(command).is_some())
    }

    /// Adds the arrival to `note` if it is time to, and says whether it did.
    pub(super) fn record_arrival(&mut self, note: &mut Note, core: &Core, view: View) -> bool {
        let is_due = self.is_arrival_due(core);
        let Some((from, reason)) = self.arrival.take_if(|_| is_due) else { return false };
        note.moves.push(MoveRecord { unix_ms: view.agreed_ms(), from, to: view.me().node, reason });
        note.moves.drain(..note.moves.len().saturating_sub(MOVES_KEPT));
        true
    }

    pub(super) fn end(self, env: &mut Env) {
        env.reroute(self.waiting);
    }

    pub(super) fn shrink(&mut self) {
        self.waiting.shrink_to_fit();
    }

    /// Recording an arrival takes a commit. After an election that nobody waits for, it is put off
    /// until the old intents are collected. That waits for the snapshots, which are paced, so the
    /// commits after a wave of failovers are paced too.
    fn is_arrival_due(&self, core: &Core) -> bool {
        match self.arrival {
            None => false,
            Some((_, Reason::Elected)) if self.waiting.is_empty() => {
                core.leader().has_collected() || core.leader().has_stopped_collecting()
            }
            Some(_) => true,
        }
    }
}

/// The note that the inherited slots will leave once they are applied, if they change it.
pub(super) fn inherited_note(core: &Core) -> Option<Note> {
    inherited(core).filter_map(Command::as_note).last().map(Note::decode)
}

/// The commands in the inherited slots that have not been applied yet.
fn inherited(core: &Core) -> impl Iterator<Item = &[u8]> {
    let (log, last) = (core.log(), core.leader().inherited());
    let open = log.from(log.applied().next()).take_while(move |entry| entry.slot <= last);
    open.map(|entry| &entry.value[..])
}
