//! What an acceptor tells a member of its group that has just started, and what that member then owes.
//!
//! The member takes up the promise and the intents at once. Slots come only from a leader, so until
//! it has as many as the reporter had it is in *debt*: it may have voted for them, and forgotten. It
//! goes on voting, but a candidate counts its promise only if those slots turn up elsewhere.

use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::neighbours::Source;
use crate::{Ballot, Intents, Log, Member, Slot};

/// One acceptor's state, without the values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub(crate) promised: Ballot,
    pub(crate) intents: Intents,
    pub(crate) extent: Extent,
    /// The slots for which it [carries](crate::Acceptor::carried_debts) debts.
    pub(crate) owed: Vec<Extent>,
}

/// How far a log reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Extent {
    stamp: Ballot,
    /// The last slot that is committed, or accepted in the stamp.
    stamped: Slot,
    /// The last slot of any ballot.
    last: Slot,
    /// A hash of what lies above the matched prefix, or 0 if nothing does. An old copy may reach as far as
    /// the log that was reported, and yet have a hole where that had a slot.
    tail: u64,
}

/// Slots that `creditor` reported, and that another data member does not hold yet. A member that is its own
/// creditor has heard of them from one that only owed them, so no promise can stand for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Debt {
    pub(crate) creditor: Member,
    pub(crate) extent: Extent,
    /// It means something only to the debtor.
    #[serde(skip)]
    pub(crate) source: Source,
    /// Whether the disk had gone back when it ran up this debt, and has healed with it. It may stand for a listed vote.
    #[serde(skip)]
    pub(crate) is_carried: bool,
    /// Whether the creditor has said that it has lost those values. The debt stands until its disk has gone.
    #[serde(skip)]
    pub(crate) is_unpayable: bool,
}

/// The members that an acceptor has shared a configuration with, in intents that it has since dropped. Their
/// old disks may still believe in those, so they are told of its promise too. It is a set of
/// 64 bits, which may take in other members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerMates(u64);

impl Report {
    /// The reporter's floor and live intents.
    pub fn intents(&self) -> &Intents {
        &self.intents
    }
}

impl Debt {
    /// Who holds the slots.
    pub fn creditor(self) -> Member {
        self.creditor
    }
}

impl Extent {
    pub(crate) fn of(log: &Log) -> Self {
        let open = log.from(log.matched().next()).filter(|entry| entry.ballot == log.stamp());
        let stamped = open.last().map_or(log.matched(), |entry| entry.slot);
        Self { stamp: log.stamp(), stamped, last: log.last(), tail: hash_of_tail(log) }
    }

    pub(crate) fn stamp(self) -> Ballot {
        self.stamp
    }

    /// The last slot that an election above `floor` may need from this log, if it may need any. The
    /// floor's own quorum holds all that lower ballots committed.
    pub(crate) fn needed(self, floor: Ballot) -> Option<Slot> {
        let last = if self.stamp == floor { self.stamped } else { self.last };
        (self.stamp >= floor && last > Slot(0)).then_some(last)
    }

    /// Whether a debt for `other` takes in one for this.
    pub(crate) fn is_part_of(self, other: Self) -> bool {
        self == other || other.tail == 0 && self.stamp <= other.stamp && self.last <= other.last
    }

    /// Whether `log` holds every committed value that an election above `floor` may need from here.
    pub(crate) fn is_within(self, log: &Log, floor: Ballot) -> bool {
        self.needed(floor).is_none_or(|last| log.stamp() >= self.stamp && log.matched() >= last)
    }
}

/// Nodes compare these, so it must be the same in every build. A ballot has one value for a slot.
fn hash_of_tail(log: &Log) -> u64 {
    if log.last() <= log.matched() {
        return 0;
    }
    let tail = Vec::from_iter(log.from(log.matched().next()).map(|it| (it.slot, it.ballot)));
    let bytes = postcard::to_stdvec(&(log.matched(), tail)).expect("writing to memory cannot fail");
    xxh3_64(&bytes).max(1)
}

impl FormerMates {
    pub(crate) fn may_include(self, member: Member) -> bool {
        self.0 & bits(member) == bits(member)
    }

    pub(crate) fn may_include_node(self, node: NodeId) -> bool {
        self.0 & node_bit(node) != 0
    }

    pub(crate) fn with(self, members: impl Iterator<Item = Member>) -> Self {
        Self(members.fold(self.0, |set, member| set | bits(member)))
    }
}

/// One bit for the node and one for its disk. The nodes of a zone mostly have consecutive numbers, so a
/// new disk is seldom taken for any but its own node's earlier ones.
fn bits(member: Member) -> u64 {
    node_bit(member.node) | 1 << (48 + member.incarnation.0 % 16)
}

fn node_bit(node: NodeId) -> u64 {
    1 << (node.0 % 48)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;

    #[test]
    fn the_hash_of_a_tail_is_part_of_the_wire_format() {
        let mut log = Log::default();
        log.accept(Ballot::origin(1), Slot(2), &[Default::default()]);
        assert_eq!(hash_of_tail(&log), 4_044_396_697_903_213_805);
    }

    /// Each member that is taken in by mistake is sent a record that it keeps for good.
    #[test]
    fn former_mates_take_in_no_other_node_of_a_zone_whatever_its_disk() {
        let disk = |node, number| Member { node: NodeId(node), incarnation: Incarnation(number) };
        let mates = [disk(41, 0), disk(57, 0x9e37_79b9)];
        let set = FormerMates::default().with(mates.into_iter());
        assert!(mates.iter().all(|it| set.may_include(*it)));
        let others = (40..80).filter(|node| ![41, 57].contains(node));
        assert!(
            !others
                .flat_map(|node| (0..64).map(move |it| disk(node, it)))
                .any(|it| set.may_include(it))
        );
    }
}
