//! A replica that leads. Each file adds one rule: replication, reads, handoff and collection.

mod collection;
mod handoff;
mod reads;
mod replication;
mod restarts;
mod stall;

use std::collections::VecDeque;

use edgeward_prefetch::{self as prefetch, Step};

pub(crate) use handoff::{Timing, inherit};
use stall::Stall;

use crate::heritage::Heritage;
use crate::neighbours::Epoch;
use crate::outbox::Port;
use crate::{
    Acceptor, Ballot, Chosen, Configuration, Digest, LogLimits, Member, ReadRound, Slot, Value,
    Values,
};

/// What the owner knows about a member's health. It decides only whether to resend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Worth sending to.
    Up,
    /// Silent for now.
    Down,
    /// Its disk or its node is gone for good.
    Gone,
}

/// What a new leader starts from, whether it was elected or handed off to.
pub(crate) struct Inheritance {
    pub(crate) ballot: Ballot,
    pub(crate) configuration: Configuration,
    pub(crate) chosen: Chosen,
    /// For the slots after its own acceptor's committed prefix.
    pub(crate) values: Vec<Value>,
    /// The members that are known to have synced all of its intents.
    pub(crate) informed: Vec<Member>,
}

/// The state of the leader of one ballot. It lives only in memory: a node that restarts
/// leads nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    ballot: Ballot,
    configuration: Configuration,
    /// The data members in the configuration's order, the leader among them, then any learners,
    /// whose answers count for nothing.
    followers: Box<[Follower]>,
    /// What was known to be committed at the start.
    chosen_at_start: Chosen,
    /// The last slot that an earlier ballot may have committed.
    inherited: Slot,
    /// Of the values up to there.
    inherited_digest: Digest,
    commit: Slot,
    /// For each slot after `commit` that has been sent, a bit for each member that synced it.
    votes: VecDeque<u64>,
    /// Proposed since the last flush.
    unsent: Values,
    window_bytes: usize,
    /// For its declaration and its floor.
    stall: Stall,
    reads: reads::Reads,
    collection: collection::Collection,
    /// The last hop declared, or that of the leader's own ballot.
    hop: u32,
    declaration: Option<Box<handoff::Declaration>>,
    /// When it last looked for members that have restarted since they voted.
    epoch: Epoch,
    /// Set while it has open questions from before the last run that it heard of.
    straddle: Option<Box<restarts::Straddle>>,
}

/// How far one node has come in this ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Follower {
    member: Member,
    /// Whether it has answered, and so needs no introduction.
    joined: bool,
    /// Whether its introduction may leave the intents out.
    knows_intents: bool,
    /// By its last vote, unless it has asked for the state since.
    has_state: bool,
    /// Whether it has said so since its last vote.
    is_forked: bool,
    matched: Slot,
    /// Whatever it lacks up to here was lost, and must be sent again.
    lost_through: Slot,
    /// The end of the piece that was last sent again. The next piece follows once it holds this one.
    resent_through: Slot,
    confirmed: ReadRound,
    /// For its slots.
    stall: Stall,
}

impl Follower {
    fn new(member: Member) -> Self {
        let (matched, lost_through, resent_through, confirmed, stall) = Default::default();
        let (joined, knows_intents, has_state) = (false, false, true);
        Self {
            member,
            joined,
            knows_intents,
            has_state,
            is_forked: false,
            matched,
            lost_through,
            resent_through,
            confirmed,
            stall,
        }
    }

    /// One that has no state is asked again, since the vote that follows its repair may be lost.
    fn lags(&self, last_sent: Slot) -> bool {
        !self.joined || self.matched < last_sent || !self.has_state
    }
}

impl Leader {
    /// Its ballot.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// Where it replicates.
    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Whether it has committed all that it inherited, so that its state is the newest there is.
    pub fn is_current(&self) -> bool {
        self.commit >= self.inherited
    }

    /// Whether a quorum has answered its ballot.
    pub fn is_followed(&self) -> bool {
        self.has_quorum(|follower| follower.joined)
    }

    /// Whether the window has room for another proposal.
    pub fn has_room(&self, limits: &LogLimits) -> bool {
        self.votes.len() + self.unsent.len() < limits.window_slots
            && self.window_bytes < limits.window_bytes
    }

    /// Whether it sends its slots to `member`, as a data member or as a learner.
    pub fn sends_to(&self, member: Member) -> bool {
        self.follower(member).is_some()
    }

    /// Whether `member` has answered, and holds every slot up to `slot`.
    pub fn holds(&self, member: Member, slot: Slot) -> bool {
        self.follower(member).is_some_and(|follower| follower.joined && follower.matched >= slot)
    }

    /// Whether `member` has said that its state is damaged.
    pub fn is_damaged(&self, member: Member) -> bool {
        self.follower(member).is_some_and(|follower| !follower.has_state)
    }

    /// Whether `member` has its state and all that the leader inherited, and is known to have lost nothing
    /// that was committed since.
    pub fn keeps_up(&self, member: Member) -> bool {
        self.follower(member).is_some_and(|it| {
            let owed = self.inherited.max(it.lost_through.min(self.commit));
            it.joined && it.has_state && !it.is_forked && it.matched >= owed
        })
    }

    /// The last slot that an earlier ballot may have committed.
    pub fn inherited(&self) -> Slot {
        self.inherited
    }

    /// Whether any node still owes it an answer, so that `resend` has a purpose.
    pub fn is_waiting(&self, acceptor: &Acceptor) -> bool {
        self.followers.iter().any(|follower| follower.lags(self.last_sent()))
            || self.reads.is_waiting()
            || self.is_reconfiguring(acceptor)
    }

    /// The nodes that owe it a vote for slots, or have yet to be told of its floor.
    pub fn awaited<'a>(&'a self, acceptor: &'a Acceptor) -> impl Iterator<Item = Member> + 'a {
        let lagging = self.followers.iter().filter(|follower| follower.lags(self.last_sent()));
        lagging.map(|follower| follower.member).chain(self.untold(acceptor))
    }

    /// Whether it has no open question, so that it waits only for [`Self::awaited`].
    pub fn awaits_only_laggards(&self) -> bool {
        !(self.reads.is_waiting() || self.is_declaring() || self.is_rechecking())
    }

    pub(crate) fn start(from: Inheritance, acceptor: &mut Acceptor, port: &mut Port<'_>) -> Self {
        let Inheritance { ballot, configuration, chosen, values, informed } = from;
        let (own, heritage) =
            (acceptor.log().chosen(), Heritage::new(ballot, acceptor.log(), &values));
        let follower =
            |it: &Member| Follower { knows_intents: informed.contains(it), ..Follower::new(*it) };
        let followers = configuration.data_members().iter().map(follower).collect();
        let mut leader = Self {
            ballot,
            configuration,
            followers,
            chosen_at_start: if chosen.through > own.through { chosen } else { own },
            inherited: heritage.through,
            inherited_digest: heritage.digest,
            commit: own.through,
            votes: VecDeque::new(),
            window_bytes: values.iter().map(|value| value.len()).sum(),
            unsent: values.into(),
            stall: Stall::default(),
            reads: reads::Reads::default(),
            collection: collection::Collection::Replicating,
            hop: ballot.hop,
            declaration: None,
            epoch: port.neighbours().epoch(),
            straddle: None,
        };
        // Sent even if there is nothing to propose: it introduces the ballot.
        leader.send_unsent(acceptor, port);
        leader.commit_through(leader.chosen_at_start, acceptor);
        leader
    }

    /// Gives the value a slot. Nothing is logged or sent until [`Self::flush`].
    pub(crate) fn propose(&mut self, value: Value) -> Slot {
        self.window_bytes += value.len();
        self.unsent.push(value);
        self.last_sent().plus(self.unsent.len())
    }

    pub(crate) fn flush(&mut self, acceptor: &mut Acceptor, port: &mut Port<'_>) {
        if !self.unsent.is_empty() {
            self.send_unsent(acceptor, port);
        }
        self.flush_reads(port);
    }

    pub(crate) fn resend(
        &mut self,
        acceptor: &mut Acceptor,
        reach: &impl Fn(Member) -> Reach,
        port: &mut Port<'_>,
    ) {
        for at in 0..self.followers.len() {
            self.resend_slots(at, acceptor, reach, port);
        }
        self.resend_reads(reach, port);
        self.resend_reconfiguration(acceptor, reach, port);
    }

    /// Resends what has made no progress for long enough, counted in these calls.
    pub(crate) fn resend_stalled(
        &mut self,
        acceptor: &mut Acceptor,
        reach: &impl Fn(Member) -> Reach,
        port: &mut Port<'_>,
    ) {
        let last_sent = self.last_sent();
        for at in 0..self.followers.len() {
            let follower = &mut self.followers[at];
            let is_awaited = follower.lags(last_sent) && reach(follower.member) == Reach::Up;
            if follower.stall.check(is_awaited) {
                self.resend_slots(at, acceptor, reach, port);
            }
        }
        if self.reads.check_stall() {
            self.resend_reads(reach, port);
        }
        if self.stall.check(self.is_reconfiguring(acceptor)) {
            self.resend_reconfiguration(acceptor, reach, port);
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, step: Step) {
        match step {
            Step::Parts => prefetch::value(self),
            Step::Lists => {
                prefetch::slice(&self.followers);
                self.configuration.prefetch();
                prefetch::queue(&self.votes);
            }
            Step::Record | Step::Key => {}
        }
    }

    /// Gives back the room that a burst left.
    pub(crate) fn shrink(&mut self) {
        self.votes.shrink_to_fit();
    }

    pub(crate) fn compact(&mut self, mut share: impl FnMut(&mut Configuration)) {
        share(&mut self.configuration);
        if let collection::Collection::Raised(untold) = &mut self.collection {
            untold.shrink_to_fit();
        }
    }

    fn is_reconfiguring(&self, acceptor: &Acceptor) -> bool {
        self.declaration.is_some() || self.untold(acceptor).next().is_some() || self.is_rechecking()
    }

    fn resend_reconfiguration(
        &mut self,
        acceptor: &mut Acceptor,
        reach: &impl Fn(Member) -> Reach,
        port: &mut Port<'_>,
    ) {
        self.declare_to_itself_again(acceptor, port);
        self.send_declaration(acceptor, |member| reach(member) == Reach::Up, port);
        self.resend_floor(acceptor, reach, port);
        self.resend_rechecks(reach, port);
    }

    fn last_hop(&self) -> Ballot {
        Ballot { hop: self.hop, ..self.ballot }
    }

    fn last_sent(&self) -> Slot {
        self.commit.plus(self.votes.len())
    }

    fn follower(&self, member: Member) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.member == member)
    }

    /// Whether the followers that pass `test` include a replication quorum.
    fn has_quorum(&self, test: impl Fn(&Follower) -> bool) -> bool {
        self.configuration.is_replication_quorum_of_bits(self.bits(test))
    }

    /// A bit for each of the data members that pass `test`.
    fn bits(&self, test: impl Fn(&Follower) -> bool) -> u64 {
        let members = self.followers.iter().take(self.configuration.data_members().len());
        members.enumerate().map(|(at, follower)| u64::from(test(follower)) << at).sum()
    }
}
