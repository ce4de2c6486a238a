//! Which disk each node has, as far as anybody has heard.
//!
//! A new group may have to name a node that is silent. If it named a disk that the node no longer
//! has, the node would be no member when it came back, and the group short without anyone having
//! failed. So every node keeps the roster on its disk, and peers whose rosters differ exchange them.
//!
//! Only a node itself says which disk it has, and it outbids whatever it finds said of it. So a late
//! frame from an old disk changes nothing, and no clock is needed. Votes never depend on it.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_paxos::{Configuration, Member};
use edgeward_topology::NodeId;

use super::{Peer, Peers};
use crate::Instant;
use crate::frame::{Enrolment, Lane, Parcel};
use crate::time::ms;

/// How often a peer whose roster differs is sent ours, besides a round trip.
const TELL_EVERY: Duration = ms(100);

/// Nodes that have only ever had their founding disks are left out, so it is usually short.
pub(crate) struct Roster {
    me: Member,
    latest: BTreeMap<NodeId, Enrolment>,
    checksum: u32,
}

impl Roster {
    pub(super) fn new(me: Member) -> Self {
        let mut roster = Self { me, latest: BTreeMap::new(), checksum: 0 };
        roster.merge(Vec::new());
        roster
    }

    /// Takes in a peer's or the disk's enrolments, and returns those that are new here.
    pub(crate) fn merge(&mut self, mut told: Vec<Enrolment>) -> Vec<Enrolment> {
        told.retain(|it| *it > self.of(it.member.node));
        self.latest.extend(told.iter().map(|it| (it.member.node, *it)));
        let own = self.of(self.me.node);
        if own.member != self.me {
            let own = Enrolment { number: own.number.saturating_add(1), member: self.me };
            self.latest.insert(self.me.node, own);
            told.push(own);
        }
        if !told.is_empty() {
            let bytes = postcard::to_stdvec(&self.latest).expect("writing to memory cannot fail");
            let [a, b, c, d, ..] = *blake3::hash(&bytes).as_bytes();
            self.checksum = u32::from_le_bytes([a, b, c, d]);
        }
        told
    }

    pub(crate) fn all(&self) -> Vec<Enrolment> {
        self.latest.values().copied().collect()
    }

    /// Every frame carries it. It is zero, and so one byte, until a disk is replaced.
    pub(crate) fn checksum(&self) -> u32 {
        self.checksum
    }

    fn member(&self, node: NodeId) -> Member {
        self.of(node).member
    }

    fn of(&self, node: NodeId) -> Enrolment {
        let founding = Enrolment { number: 0, member: Member::founding(node) };
        self.latest.get(&node).copied().unwrap_or(founding)
    }
}

impl Peers {
    /// The node with the disk that it speaks with, or else with the one that the roster gives.
    pub(crate) fn member(&self, node: NodeId) -> Member {
        let speaking = self.get(node).filter(|peer| peer.is_speaking());
        speaking.map_or_else(|| self.roster.member(node), |peer| peer.member)
    }

    /// Whether `next` names the right disks for the members that `current` lacks. For one that is
    /// silent the roster must do, once it is the same as that of the node's neighbours in the group.
    pub(crate) fn knows_disks(&self, next: &Configuration, current: &[Member]) -> bool {
        let speaking = |member: &Member| self.get(member.node).filter(|peer| peer.is_speaking());
        let is_known = |member: &Member, group: &[Member]| {
            let agrees = |peer: &Peer| peer.roster == self.roster.checksum;
            *member == self.member(member.node)
                && (*member == self.me
                    || speaking(member).is_some()
                    || group.iter().filter_map(speaking).all(agrees))
        };
        next.groups()
            .all(|group| group.iter().all(|it| current.contains(it) || is_known(it, group)))
    }

    /// Sends the roster to a peer whose own differs. That peer sees the same, and does likewise.
    pub(super) fn compare_rosters(&mut self, node: NodeId, now: Instant) {
        let peer = self.table[node.index()].as_mut().expect("it has just been heard");
        if peer.roster != self.roster.checksum && now >= peer.tell_roster_at {
            peer.tell_roster_at = now + TELL_EVERY + peer.round_trip + peer.slack(self.slack, now);
            self.send(node, Lane::Commit, Parcel::Roster(self.roster.all()));
        }
    }
}

#[cfg(test)]
mod tests {
    use edgeward_paxos::Incarnation;

    use super::*;

    fn disk(node: u16, incarnation: u32) -> Member {
        Member { node: NodeId(node), incarnation: Incarnation(incarnation) }
    }

    #[test]
    fn the_last_disk_wins_whatever_its_name_and_however_late_the_others_are_heard() {
        let mut neighbour = Roster::new(disk(0, 0));
        let mut late = Vec::new();
        for incarnation in [7, 9, 3, 0] {
            let mut own = Roster::new(disk(1, incarnation));
            own.merge(neighbour.all());
            neighbour.merge(own.all());
            assert_eq!(neighbour.checksum(), own.checksum());
            assert!(late.iter().all(|old| neighbour.merge(vec![*old]).is_empty()));
            assert_eq!(neighbour.member(NodeId(1)), disk(1, incarnation));
            late.extend(own.all());
        }
    }
}
