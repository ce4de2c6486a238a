//! How far each peer's disk was seen to have come. An old disk looks healthy from the inside, so
//! only others can tell it that it has forgotten something.

use std::collections::BTreeMap;

use edgeward_paxos::Member;
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::frame::{Header, Position};

/// The furthest that a member was seen to come in one life.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    member: Member,
    life: u32,
    position: Position,
}

/// For each member, the sightings of its two furthest lives, furthest first. Two, because a node
/// asks about its past while its present life is already being seen.
#[derive(Default)]
pub(crate) struct Witnessed {
    members: BTreeMap<Member, [Option<(Sighting, Saved)>; 2]>,
    /// The first of this node's boots from which on no sighting has been lost. They are logged only
    /// once a second, so every crash loses some.
    pub(crate) unbroken_since: u32,
}

/// Whether a sighting is in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Saved {
    Yes,
    No,
}

impl Witnessed {
    /// Returns whether it shows a new boot, which should be logged at once.
    pub(crate) fn see(&mut self, header: &Header) -> bool {
        let Header { from: member, life, position, .. } = *header;
        self.insert(Sighting { member, life, position }, Saved::No)
    }

    pub(crate) fn restore(&mut self, sighting: Sighting) {
        self.insert(sighting, Saved::Yes);
    }

    /// The furthest that `member` came in any life but this one.
    pub(crate) fn before(&self, member: Member, life: u32) -> Position {
        let sightings = self.members.get(&member).into_iter().flatten().flatten();
        let earlier = sightings.filter(|(sighting, _)| sighting.life != life);
        earlier.map(|(sighting, _)| sighting.position).max().unwrap_or_default()
    }

    /// The last boot in which each member was seen.
    pub(crate) fn boots(&self) -> BTreeMap<Member, u32> {
        let furthest = self.members.values().filter_map(|lives| lives[0]);
        furthest.map(|(sighting, _)| (sighting.member, sighting.position.boot)).collect()
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.keys().map(|member| member.node)
    }

    pub(crate) fn all(&self) -> Vec<Sighting> {
        self.members.values().flatten().flatten().map(|(sighting, _)| *sighting).collect()
    }

    /// The sightings to be logged.
    pub(crate) fn take_unsaved(&mut self) -> Vec<Sighting> {
        let all = self.members.values_mut().flatten().flatten();
        let unsaved = all.filter_map(|(sighting, saved)| {
            (std::mem::replace(saved, Saved::Yes) == Saved::No).then_some(*sighting)
        });
        unsaved.collect()
    }

    fn insert(&mut self, new: Sighting, saved: Saved) -> bool {
        let lives = self.members.entry(new.member).or_default();
        let position = |life: &Option<(Sighting, _)>| life.map(|(sighting, _)| sighting.position);
        let furthest = position(&lives[0]);
        let is_same_life = lives[0].is_some_and(|(sighting, _)| sighting.life == new.life);
        let at = usize::from(!is_same_life);
        if Some(new.position) > position(&lives[at]) {
            lives[at] = Some((new, saved));
        }
        if position(&lives[1]) > position(&lives[0]) {
            lives.swap(0, 1);
        }
        furthest.is_none_or(|furthest| new.position.boot > furthest.boot)
    }
}
