//! Whether the replacing of each lost disk still advances.
//!
//! A node that is short of CPU refuses its clients while one does. So a replica that cannot be repaired
//! must not count for longer than its own disk's repair, and one that merely ends is no advance.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_paxos::Member;

use crate::partitions::Index;

/// A disk that no replica has replaced for this long waits for something other than CPU, such as a spare node.
const REPAIRS_STALL: Duration = ms(45_000);

/// For each lost disk, the replicas that have yet to replace it.
pub(super) type Unrepaired = BTreeMap<Member, BTreeSet<Index>>;

#[derive(Default)]
pub(super) struct LostDisks {
    /// By the last pass.
    unrepaired: Unrepaired,
    /// When each of those disks was first found, or a replica was last seen to have replaced it.
    advanced_at: BTreeMap<Member, Instant>,
}

impl LostDisks {
    pub(super) fn on_pass(
        &mut self,
        unrepaired: Unrepaired,
        has_ended: impl Fn(Index) -> bool,
        now: Instant,
    ) {
        self.advanced_at.retain(|disk, _| unrepaired.contains_key(disk));
        for (disk, left) in &unrepaired {
            // A new partition may have to name a disk that was lost long ago, which is no news.
            let is_fewer =
                |before: &BTreeSet<Index>| before.difference(left).any(|it| !has_ended(*it));
            if self.unrepaired.get(disk).is_none_or(is_fewer) {
                self.advanced_at.insert(*disk, now);
            }
        }
        self.unrepaired = unrepaired;
    }

    /// The disks that were lately lost, or that a replica has lately replaced, and others have yet to.
    pub(super) fn under_repair(&self, now: Instant) -> impl Iterator<Item = Member> {
        let advancing = self.advanced_at.iter().filter(move |(_, at)| now - **at < REPAIRS_STALL);
        advancing.map(|(disk, _)| *disk)
    }
}
