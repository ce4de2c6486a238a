//! Faults that wait for one step of a move, an election or a read. Left to chance, few would hit one.

use edgeward_node::{Frame, Lane};
use edgeward_paxos::{Bulk, Message};
use edgeward_topology::NodeId;

use crate::agenda::Event;
use crate::transcript::say;
use crate::{Cluster, Harm, Rare};

/// A blow that falls when a step is next taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Ambush {
    pub step: Step,
    pub blow: Blow,
}

/// The sending of one kind of message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "named after the messages")]
pub enum Step {
    Snapshot,
    /// A receiver's question for a snapshot's pages.
    Want,
    Declare,
    Declared,
    Handoff,
    /// A new leader's first proposal.
    Introduce,
    Collect,
    Collected,
    PreVote,
    Prepare,
    Promise,
    Forward,
    /// A leader's question whether it still leads, on which reads wait.
    Confirm,
    /// A member's answer to that.
    Confirmed,
    /// A member's word that it holds less than its leader may believe.
    Behind,
}

/// What an ambush does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blow {
    /// The frame is lost.
    Lose,
    /// Its Paxos messages vanish, and neither end finds a loss. Only a bug could do that.
    Swallow,
    /// Only its Paxos messages that take this step do.
    SwallowOnly(Step),
    /// The frame is late by this many milliseconds.
    Delay(u64),
    /// The frame waits for [`Cluster::release_frames`].
    Hold,
    /// The frame comes again, this many milliseconds later.
    Repeat(u64),
    /// One end is harmed for this many milliseconds.
    Strike(End, Harm, u64),
}

/// One end of a frame's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum End {
    Sender,
    Receiver,
}

impl Step {
    /// The steps of a move, in order.
    pub const OF_A_MOVE: [Self; 7] = [
        Self::Snapshot,
        Self::Declare,
        Self::Declared,
        Self::Handoff,
        Self::Introduce,
        Self::Collect,
        Self::Collected,
    ];

    pub(crate) fn of(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Declare { .. } => Self::Declare,
            Message::Declared { .. } => Self::Declared,
            Message::Handoff(_) => Self::Handoff,
            Message::Accept(accept) if accept.introduction.is_some() => Self::Introduce,
            Message::Collect(_) => Self::Collect,
            Message::Collected { .. } => Self::Collected,
            Message::Prepare { .. } => Self::Prepare,
            Message::Promise(_) => Self::Promise,
            Message::Confirm { .. } => Self::Confirm,
            Message::Confirmed { .. } => Self::Confirmed,
            Message::Behind { .. } => Self::Behind,
            _ => return None,
        })
    }

    fn rare(self) -> Rare {
        match self {
            Self::Snapshot | Self::Want => Rare::AmbushedSnapshot,
            Self::Declare | Self::Declared => Rare::AmbushedDeclaration,
            Self::Handoff | Self::Introduce => Rare::AmbushedHandoff,
            Self::Collect | Self::Collected => Rare::AmbushedCollection,
            Self::PreVote | Self::Prepare | Self::Promise | Self::Behind => Rare::AmbushedElection,
            Self::Forward => Rare::AmbushedForward,
            Self::Confirm | Self::Confirmed => Rare::AmbushedRead,
        }
    }
}

impl Cluster {
    /// Lays an ambush, which is used once.
    pub fn lay(&mut self, ambush: Ambush) {
        self.nemesis.ambushes.push(ambush);
    }

    /// Whether some ambush is still waiting for its step.
    pub fn is_ambush_waiting(&self) -> bool {
        !self.nemesis.ambushes.is_empty()
    }

    /// Delivers the frames that [`Blow::Hold`] has kept back, even across a cut.
    pub fn release_frames(&mut self) {
        for packet in std::mem::take(&mut self.nemesis.held) {
            self.agenda.after(0, Event::Arrive(packet.into()));
        }
    }

    /// The blow that this frame sets off, if any.
    pub(crate) fn watch_for_step(
        &mut self,
        from: NodeId,
        to: NodeId,
        lane: Lane,
        frame: &Frame,
    ) -> Option<Blow> {
        let takes = |step| match step {
            Step::Snapshot => lane == Lane::Bulk || frame.has_offer(),
            Step::Want => frame.has_want(),
            Step::PreVote => frame.has_pre_vote(),
            Step::Forward => frame.has_forward(),
            Step::Prepare if frame.bulks().any(Bulk::holds_prepares) => true,
            Step::Promise if !frame.bulks().all(Bulk::holds_prepares) => true,
            _ if frame.rounds().any(|it| Step::of(&it.message()) == Some(step)) => true,
            _ => frame.paxos_messages().any(|(_, message)| Step::of(message) == Some(step)),
        };
        let at = self.nemesis.ambushes.iter().position(|ambush| takes(ambush.step))?;
        let Ambush { step, blow } = self.nemesis.ambushes.remove(at);
        say!(self, "AMBUSH {blow:?} at {step:?} from {from} to {to}");
        self.tally.note(step.rare());
        if let Blow::Strike(end, harm, milliseconds) = blow {
            let fault = harm.on(if end == End::Sender { from } else { to });
            self.nemesis.sprung.push((fault, milliseconds));
        }
        Some(blow)
    }

    /// Strikes once the flush that set off an ambush is over.
    pub(crate) fn spring_ambush(&mut self) {
        while let Some((fault, milliseconds)) = self.nemesis.sprung.pop() {
            self.inflict_if_fair(fault, milliseconds);
        }
    }
}
