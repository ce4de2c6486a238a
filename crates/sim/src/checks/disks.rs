//! An old disk is found out before it serves, and a good disk is never thrown away.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_paxos::Member;
use edgeward_storage::simulated::Restore;

use super::Violation;
use crate::Rare;

#[derive(Default)]
pub(crate) struct Disks {
    damaged: BTreeSet<Member>,
    old: BTreeMap<Member, Restore>,
}

impl Disks {
    pub(crate) fn damaged(&mut self, member: Member) {
        self.damaged.insert(member);
    }

    pub(crate) fn made_old(&mut self, member: Member, how: Restore) {
        self.old.insert(member, how);
    }

    pub(crate) fn serves(&self, member: Member) -> Result<(), Violation> {
        self.old.get(&member).map_or(Ok(()), |how| {
            Err(Violation::DiskMisjudged(format!("{member} serves after a {how:?}")))
        })
    }

    /// Returns what to count, if the disk was old.
    pub(crate) fn set_aside(&self, member: Member, why: &str) -> Result<Option<Rare>, Violation> {
        match self.old.get(&member) {
            Some(Restore::CopiedFolder) if why.contains("may be old") => {
                Ok(Some(Rare::DoubtedCopyGivenUp))
            }
            Some(Restore::CopiedFolder) => Ok(Some(Rare::OldCopyCaught)),
            Some(Restore::BlockRollback) => Ok(Some(Rare::RollbackCaught)),
            None if self.damaged.contains(&member) => Ok(None),
            None => Err(Violation::DiskMisjudged(format!("{member} was good, yet: {why}"))),
        }
    }
}
