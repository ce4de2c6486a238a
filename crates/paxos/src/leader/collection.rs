//! The Collect rule: once the past is safe in this configuration, drop the intents before it.

use thin_vec::ThinVec;

use super::{Leader, Reach};
use crate::heritage::{Heritage, Word};
use crate::intents::members_of;
use crate::outbox::Port;
use crate::overlap::Counts;
use crate::{Acceptor, Ballot, Floor, Intents, Member, Message, Mistake, Notice};

/// The oldest leftovers beyond this are given up on. They find the floor when they next ask.
const MAX_LEFTOVERS: usize = 48;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Collection {
    /// The inherited slots are not yet on a replication quorum.
    Replicating,
    /// Stopped by the owner.
    Off,
    /// The floor is raised, and these members have not said that they synced it.
    Raising(ThinVec<Member>),
    /// An election quorum has it, though these do not. The leftovers are being told.
    Raised(ThinVec<Member>),
}

impl Leader {
    /// Whether its floor is synced on an election quorum.
    pub fn has_collected(&self) -> bool {
        matches!(self.collection, Collection::Raised(_))
    }

    /// Whether its owner has told it to leave the old intents live.
    pub fn has_stopped_collecting(&self) -> bool {
        self.collection == Collection::Off
    }

    /// The present and past members that are still to be told of its floor.
    pub fn untold<'a>(&'a self, acceptor: &'a Acceptor) -> impl Iterator<Item = Member> + 'a {
        let (members, leftovers): (&[Member], &[Member]) = match &self.collection {
            Collection::Replicating | Collection::Off => (&[], &[]),
            Collection::Raising(members) => (members, &[]),
            Collection::Raised(members) => (members, &acceptor.intents().floor().leftovers),
        };
        members.iter().chain(leftovers).copied()
    }

    /// Whether its floor no longer depends on any vote.
    pub(super) fn has_raised_floor(&self) -> bool {
        matches!(self.collection, Collection::Raising(_) | Collection::Raised(_))
    }

    pub(crate) fn stop_collecting(&mut self) {
        if self.collection == Collection::Replicating {
            self.collection = Collection::Off;
        }
    }

    pub(crate) fn resume_collecting(&mut self, acceptor: &mut Acceptor, port: &mut Port<'_>) {
        if self.collection == Collection::Off {
            self.collection = Collection::Replicating;
            self.collect_if_replicated(acceptor, port);
        }
    }

    pub(super) fn collect_if_replicated(&mut self, acceptor: &mut Acceptor, port: &mut Port<'_>) {
        if self.collection != Collection::Replicating {
            return;
        }
        // A member with a damaged state holds its slots, but the disks that the floor empties may have
        // the only other copy of what came before them.
        let needs_states =
            self.followers.iter().any(|it| !it.has_state) && self.empties_a_disk(acceptor, port);
        // One commit in this ballot would not do. Members accept above holes, so older slots may
        // still be only on the old configuration, which is about to drop them.
        let is_replicated = |leader: &Self, counts: Counts<'_>| {
            leader.has_quorum(|it| {
                (it.joined && it.matched >= leader.inherited && counts(it.member))
                    && (it.has_state || !needs_states)
            })
        };
        if !self.is_decided(port, is_replicated) && !port.makes(Mistake::CollectingAtFirstAccept) {
            return;
        }
        let intents = acceptor.intents();
        let mut leftovers = intents.floor().leftovers.clone();
        // The members of a withdrawn intent may have been caught up for it.
        let passed = intents.above().iter().filter(|it| it.lowest < self.ballot);
        let passed = passed.map(|it| &it.configuration).chain([&intents.floor().configuration]);
        for member in members_of(passed.clone()) {
            if !leftovers.contains(&member) {
                leftovers.push(member);
            }
        }
        leftovers.retain(|member| !self.configuration.members().contains(member));
        leftovers.drain(..leftovers.len().saturating_sub(MAX_LEFTOVERS));
        let (configuration, descriptor) =
            (self.configuration.clone(), intents.floor().descriptor.clone());
        let (ballot, through, digest) = (self.ballot, self.inherited, self.inherited_digest);
        let members = members_of(passed.clone().chain([&self.configuration]));
        let word = Word::of(&port.neighbours().clearance().vouched_runs(members));
        let ancestry = intents.floor().ancestry.then(
            intents.floor().ballot,
            Heritage { ballot, through, digest },
            passed,
            word,
        );
        let floor = Floor { ballot, configuration, leftovers, descriptor, ancestry };
        acceptor.learn(&Intents::new(floor), port);
        self.collection = Collection::Raising(self.configuration.members().into());
        self.untold(acceptor).for_each(|member| send_floor(member, acceptor, port));
    }

    /// Whether its floor would make a past data member drop its copy. A disk that is gone has none.
    fn empties_a_disk(&self, acceptor: &Acceptor, port: &Port<'_>) -> bool {
        let mut past = acceptor.intents().below(self.ballot).flat_map(|it| it.data_members());
        past.any(|it| !self.configuration.holds_data(*it) && !port.neighbours().is_lost(*it))
    }

    pub(crate) fn handle_collected(
        &mut self,
        from: Member,
        floor: Ballot,
        acceptor: &mut Acceptor,
        port: &mut Port<'_>,
    ) {
        if floor != self.ballot {
            return;
        }
        self.cross_off(from, acceptor, port);
        // The old members are told last, so that they are still of use if this configuration is
        // lost before it knows that it is the floor.
        if let Collection::Raising(untold) = &mut self.collection
            && self.configuration.is_election_quorum(|member| !untold.contains(&member))
        {
            self.collection = Collection::Raised(std::mem::take(untold));
            let leftovers = &acceptor.intents().floor().leftovers;
            leftovers.iter().for_each(|member| send_floor(*member, acceptor, port));
            port.notify(Notice::Collected);
        }
    }

    pub(super) fn resend_floor(
        &mut self,
        acceptor: &mut Acceptor,
        reach: &impl Fn(Member) -> Reach,
        port: &mut Port<'_>,
    ) {
        for member in self.untold(acceptor).collect::<Vec<_>>() {
            match reach(member) {
                Reach::Up => send_floor(member, acceptor, port),
                Reach::Gone if self.is_past(member) => self.cross_off(member, acceptor, port),
                Reach::Gone | Reach::Down => {}
            }
        }
    }

    /// Only such members are given up on. A late frame from a node's earlier disk makes a present
    /// one seem gone for a moment, and one that is really gone is replaced, which ends this ballot.
    fn is_past(&self, member: Member) -> bool {
        self.has_collected() && !self.configuration.members().contains(&member)
    }

    fn cross_off(&mut self, told: Member, acceptor: &mut Acceptor, port: &mut Port<'_>) {
        let (Collection::Raising(untold) | Collection::Raised(untold)) = &mut self.collection
        else {
            return;
        };
        untold.retain(|member| *member != told);
        untold.shrink_to_fit();
        if acceptor.intents().floor().leftovers.contains(&told) {
            let mut floor = acceptor.intents().floor().clone();
            floor.leftovers.retain(|member| *member != told);
            acceptor.learn(&Intents::new(floor), port);
        }
    }
}

fn send_floor(to: Member, acceptor: &Acceptor, port: &mut Port<'_>) {
    port.send(to, Message::Collect(Box::new(acceptor.intents().floor().clone())));
}
