//! The Echo rule: one message for each peer confirms all of a node's waiting reads.
//!
//! An outbox has an *epoch*, which changes at each start, and whenever one of its acceptors that may
//! have confirmed a leader promises a ballot of another election. A `Confirmed` names the epoch in
//! which it was given. From then on the leader may send that member an echo in place of a `Confirm`.
//! **A reply counts as the member's `Confirmed` if its echo left after the round began, and it names
//! the epoch of the member's last `Confirmed` in this ballot.** The member had promised no rival when
//! it gave that, and has promised no rival in any partition since. Any other epoch proves nothing, so
//! the `Confirm` is sent after all.
//!
//! - A handoff does not change the epoch. A later hop leads only once this leader has stopped.
//! - Epochs and echoes start from the run ID, so nothing from before a restart matches. That covers a
//!   disk that was rolled back too, because a node answers no `Confirm` until it has checked its disk.
//! - Each outbox has its own epochs. If another shard of the process replies, its epoch does not match.
//! - No clock is involved.

use std::collections::VecDeque;
use std::num::NonZero;

use serde::{Deserialize, Serialize};

use crate::{Ballot, Member, Message, PartitionId, ReadRound, Slot};

/// The oldest questions beyond this are dropped, like lost messages, and their leaders resend them.
const MOST_QUESTIONS: usize = 1 << 16;

/// Names a time in which the acceptors of one outbox promised no rival of a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch(NonZero<u32>);

/// Asks a peer for its epoch. The reply repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Echo {
    run_id: u32,
    /// The last question that was asked before it left.
    through: u64,
}

/// A `Confirm` that was held back, because an echo may answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    pub(crate) partition: PartitionId,
    pub(crate) ballot: Ballot,
    pub(crate) round: ReadRound,
    pub(crate) commit: Slot,
    /// That of the member's last `Confirmed`.
    pub(crate) epoch: Epoch,
}

/// One outbox's epoch, and its questions to each peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Echoes {
    run_id: u32,
    epoch: Epoch,
    /// By node number.
    peers: Vec<Peer>,
    /// The members that have been asked something since their last echo.
    due: Vec<Member>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// How many questions it has been asked. The last of them are in `open`.
    asked: u64,
    open: VecDeque<Question>,
    is_due: bool,
}

impl Echoes {
    /// `run_id` must differ from that of any earlier run or other outbox of this node.
    pub fn new(run_id: u32) -> Self {
        Self { run_id, epoch: Epoch::from(run_id), peers: Vec::new(), due: Vec::new() }
    }

    /// What to reply to an echo.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The next echo to send. It stands for every question that its peer has been asked so far.
    pub fn poll_echo(&mut self) -> Option<(Member, Echo)> {
        let to = self.due.pop()?;
        let peer = &mut self.peers[to.node.index()];
        peer.is_due = false;
        Some((to, Echo { run_id: self.run_id, through: peer.asked }))
    }

    pub(crate) fn raise_epoch(&mut self) {
        self.epoch = Epoch::from(self.epoch.0.get().wrapping_add(1));
    }

    pub(crate) fn ask(&mut self, to: Member, question: Question) {
        if self.peers.len() <= to.node.index() {
            self.peers.resize_with(to.node.index() + 1, Peer::default);
        }
        let peer = &mut self.peers[to.node.index()];
        if peer.open.len() == MOST_QUESTIONS {
            peer.open.pop_front();
        }
        peer.open.push_back(question);
        peer.asked += 1;
        if !std::mem::replace(&mut peer.is_due, true) {
            self.due.push(to);
        }
    }

    /// Takes out the oldest question that `echo` stood for, or with `takes_any` the oldest of all.
    pub(crate) fn pop(&mut self, from: Member, echo: Echo, takes_any: bool) -> Option<Question> {
        let peer = self.peers.get_mut(from.node.index()).filter(|_| echo.run_id == self.run_id)?;
        let closed = peer.asked - peer.open.len() as u64;
        peer.open.pop_front_if(|_| closed < echo.through || takes_any)
    }

    pub(crate) fn shrink(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.open.shrink_to_fit());
    }
}

impl Question {
    pub(crate) fn as_confirm(&self) -> Message {
        Message::Confirm { ballot: self.ballot, round: self.round, commit: self.commit }
    }

    pub(crate) fn as_confirmed(&self) -> Message {
        Message::Confirmed { ballot: self.ballot, round: self.round, epoch: Some(self.epoch) }
    }
}

impl From<u32> for Epoch {
    fn from(number: u32) -> Self {
        Self(NonZero::new(number).unwrap_or(NonZero::<u32>::MIN))
    }
}
