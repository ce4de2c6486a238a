//! Notices a cluster whose nodes were started without founding disks.
//!
//! The first members of the root partition are founding disks. If too few of those were ever made,
//! nobody can elect its first leader. In a cluster that works, those disks may all have been replaced
//! long ago, so the nodes also tell each other whether any partition has ever had a leader.

use edgeward_paxos::{Reach, Replica};
use edgeward_schema::{Address, Catalog, Header};

use crate::peers::Detector;
use crate::placement::founding_floors;

/// Whether this node knows that some partition of the cluster has had a leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Founding {
    Unproven,
    Proven,
}

impl Founding {
    /// Only a leader can raise a floor above round zero, or commit a catalog.
    pub(crate) fn from_disk<'a>(
        catalog: &Catalog,
        mut replicas: impl Iterator<Item = &'a Replica>,
    ) -> Self {
        let was_led = |replica: &Replica| replica.acceptor().intents().floor().ballot.round > 0;
        if catalog.version > 0 || replicas.any(was_led) { Self::Proven } else { Self::Unproven }
    }

    pub(crate) fn on_header(&mut self, header: &Header) {
        if header.is_founded {
            *self = Self::Proven;
        }
    }

    /// Whether the root partition can never be elected, because its first members do not exist.
    pub(crate) fn has_failed(self, catalog: &Catalog, peers: &Detector) -> bool {
        let may_vote = |member| peers.reach(member) != Reach::Gone;
        self == Self::Unproven
            && founding_floors(&catalog.topology, |id| id == Address::root().id())
                .iter()
                .any(|(_, floor)| !floor.configuration.is_election_quorum(may_vote))
    }
}
