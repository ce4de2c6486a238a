//! Requests to create, move or pin a partition, and what its leader notes in the state about them.
//!
//! These requests take turns, in the order in which they reach the leader, so of two racing moves the
//! later wins. A move is answered by the transferee, once it has committed the record of its arrival.
//!
//! A leader may have been deposed without knowing it. So it gives no answer that rests on its own state
//! until a quorum has confirmed, since the request came, that it still leads.

use edgeward_cluster::View;
use edgeward_paxos::ReadRound;
use edgeward_schema::{MoveRecord, Note, Reason};
use edgeward_store::{Command, NoteHash};
use edgeward_topology::NodeId;
use thin_vec::ThinVec;

use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;

const MOVES_KEPT: usize = 8;

#[derive(Default)]
pub(super) struct Controls {
    /// Each with the round that confirms the lead for it, if one has begun in this ballot.
    waiting: ThinVec<(RequestKey, Option<ReadRound>)>,
    /// From whom and why this node took over, until that is written in the note.
    arrival: Option<(NodeId, Reason)>,
    /// Whether the shard has given it a turn to do that.
    has_had_turn: bool,
    /// Whether the leader has read the note since it became current.
    has_read_note: bool,
}

impl Controls {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The round begins at once, so that it overlaps any commit that the request waits for.
    pub(super) fn push(&mut self, key: RequestKey, core: &mut Core, env: &mut Env) {
        self.waiting.push((key, Some(core.replica_mut().begin_read(env.outbox()))));
    }

    /// Puts requests back, ahead of any that came later.
    pub(super) fn put_back(&mut self, keys: impl IntoIterator<Item = RequestKey>) {
        self.waiting.splice(..0, keys.into_iter().map(|key| (key, None)));
        self.free_if_empty();
    }

    pub(super) fn first(&self) -> Option<RequestKey> {
        self.waiting.first().map(|(key, _)| *key)
    }

    pub(super) fn remove_first(&mut self) {
        self.waiting.remove(0);
        self.free_if_empty();
    }

    /// Every write reads the list's length, which lies in its allocation if it has one.
    fn free_if_empty(&mut self) {
        if self.waiting.is_empty() {
            self.waiting = ThinVec::new();
        }
    }

    /// Whether the lead has been confirmed since the first request came. If not, it sees to that.
    pub(super) fn confirm_lead(&mut self, core: &mut Core, env: &mut Env) -> bool {
        let round = self.waiting[0].1.get_or_insert_with(|| {
            env.push(Effect::Flush);
            core.replica_mut().begin_read(env.outbox())
        });
        core.leader().may_read(*round)
    }

    /// Rounds are numbered afresh in each ballot.
    pub(super) fn on_new_ballot(&mut self) {
        self.waiting.iter_mut().for_each(|(_, round)| *round = None);
    }

    pub(super) fn has_read_note(&self) -> bool {
        self.has_read_note
    }

    /// Returns whether this is the first time.
    pub(super) fn on_note_read(&mut self) -> bool {
        !std::mem::replace(&mut self.has_read_note, true)
    }

    pub(super) fn set_arrival(&mut self, arrival: Option<(NodeId, Reason)>) {
        (self.arrival, self.has_had_turn) = (arrival, false);
    }

    pub(super) fn on_collected(&self, env: &mut Env) {
        if self.arrival.is_some() && !self.has_had_turn {
            env.push(Effect::WantsRoutineTurn);
        }
    }

    /// Returns whether the arrival is now to be recorded.
    pub(super) fn on_routine_turn(&mut self, core: &Core) -> bool {
        self.has_had_turn = true;
        self.is_arrival_due(core)
    }

    #[inline]
    pub(super) fn has_work(&self, core: &Core) -> bool {
        !self.has_read_note || !self.waiting.is_empty() || self.is_arrival_due(core)
    }

    /// Whether the arrival may be proposed right behind the inherited slots, before they commit. That
    /// saves a move one round trip. It may be if each is a client's write, which leaves the note alone,
    /// or a note, which [`coming_note`] allows for.
    pub(super) fn may_record_arrival_early(&self, core: &Core) -> bool {
        self.is_arrival_due(core)
            && !core.leader().is_current()
            && inherited(core)
                .all(|command| Command::is_write(command) || Command::is_note(command))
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
        env.reroute(self.waiting.into_iter().map(|(key, _)| key));
    }

    pub(super) fn shrink(&mut self) {
        self.waiting.shrink_to_fit();
    }

    /// Recording an arrival takes a commit. After an election that nobody waits for, it is put off
    /// until the old intents are collected. It then waits for a turn, so that the commits after a
    /// wave of failovers give way to clients.
    fn is_arrival_due(&self, core: &Core) -> bool {
        match self.arrival {
            None => false,
            Some((_, Reason::Elected)) if self.waiting.is_empty() => {
                let leader = core.leader();
                leader.has_collected() && self.has_had_turn || leader.has_stopped_collecting()
            }
            Some(_) => true,
        }
    }
}

/// The note as it will be once the inherited slots are applied, and what a new one must name.
pub(super) fn coming_note(core: &mut Core, env: &mut Env) -> Option<(Note, NoteHash)> {
    let applied = core.with_state(env, |state, _| Ok(state.note().to_vec()))?;
    let note = inherited(core).fold(&applied[..], Command::note_after);
    Some((env.intact(Note::decode(note))?, NoteHash::of(note)))
}

/// The commands in the inherited slots that have not been applied yet.
pub(super) fn inherited(core: &Core) -> impl Iterator<Item = &[u8]> {
    let (log, last) = (core.log(), core.leader().inherited());
    let open = log.from(log.applied().next()).take_while(move |entry| entry.slot <= last);
    open.map(|entry| &entry.value[..])
}
