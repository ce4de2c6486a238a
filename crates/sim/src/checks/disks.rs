//! An old disk is found out before it serves if a peer can show it, and a disk is set aside only if it is damaged, or old
//! beside a lost one. An old disk that nobody can show to be old is judged by what clients see.

use std::collections::BTreeSet;

use edgeward_paxos::{Member, PartitionId};
use edgeward_storage::{Reader, Save, Table};
use edgeward_store::State;

use super::Violation;
use crate::Rare;

#[derive(Default)]
pub(crate) struct Disks {
    damaged: BTreeSet<Member>,
    /// Those with heads or pages that were spoiled.
    worn: BTreeSet<Member>,
    /// Rolled back while a peer could show that, and yet to be found out.
    old: BTreeSet<Member>,
    /// Rolled back while no peer that saw more could be reached.
    unseen: BTreeSet<Member>,
    /// Those whose nodes have found them to be old.
    found: BTreeSet<Member>,
}

impl Disks {
    pub(crate) fn damaged(&mut self, member: Member) {
        self.damaged.insert(member);
    }

    pub(crate) fn worn(&mut self, member: Member) {
        self.worn.insert(member);
    }

    /// A replica is repaired without a trace, so nothing else would show a page that a node had lost itself.
    pub(crate) fn finds_damage(&self, member: Member, why: &str) -> Result<(), Violation> {
        match self.damaged.contains(&member) || self.worn.contains(&member) {
            true => Ok(()),
            false => Err(Violation::DiskMisjudged(format!("{member} was good, yet: {why}"))),
        }
    }

    /// A page that a node loses may be replaced before anything reads it, so this looks after each save.
    pub(crate) fn saved(
        &self,
        member: Member,
        heads: BTreeSet<Vec<u8>>,
        reader: &dyn Reader,
    ) -> Result<(), Violation> {
        for key in heads {
            // Damage is judged when the node meets it.
            let head = reader.get(Table::Pages, &key).ok().flatten();
            let Some(state) = head.and_then(|it| State::open(&it).ok()) else { continue };
            let Ok(stored) = reader.keys(Table::Pages, &key) else { continue };
            for page in state.page_ids() {
                if stored.binary_search(&[&key[..], &page.0.to_be_bytes()].concat()).is_err() {
                    self.finds_damage(member, &format!("a saved head lacks its page {page:?}"))?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn made_old(&mut self, member: Member) {
        self.old.insert(member);
    }

    pub(crate) fn made_old_unseen(&mut self, member: Member) {
        self.unseen.insert(member);
    }

    /// Returns what to count, if the disk is old.
    pub(crate) fn serves(&self, member: Member) -> Result<Option<Rare>, Violation> {
        match self.old.contains(&member) {
            true => Err(Violation::DiskMisjudged(format!(
                "{member} serves, and does not know that it is old"
            ))),
            false => Ok((self.unseen.contains(&member) && !self.found.contains(&member))
                .then_some(Rare::RollbackUnseen)),
        }
    }

    pub(crate) fn is_yet_to_be_found(&self, member: Member) -> bool {
        self.old.contains(&member)
    }

    /// A node says that its disk has gone back.
    pub(crate) fn found_old(&mut self, member: Member, why: &str) -> Result<(), Violation> {
        let was_found_before = !self.found.insert(member);
        match self.old.remove(&member) || self.unseen.contains(&member) || was_found_before {
            true => Ok(()),
            false => Err(Violation::DiskMisjudged(format!("{member} was good, yet: {why}"))),
        }
    }

    /// A node exits because a later run of it has been met.
    pub(crate) fn superseded(&self, member: Member) -> Result<(), Violation> {
        match [&self.old, &self.unseen, &self.found].iter().any(|it| it.contains(&member)) {
            true => Ok(()),
            false => Err(Violation::DiskMisjudged(format!("{member} was good, yet superseded"))),
        }
    }

    /// A node takes its disk for old because its keepers have changed.
    pub(crate) fn found_unproven(&mut self, member: Member, is_so: bool) -> Result<(), Violation> {
        self.found.extend(is_so.then_some(member));
        self.found_old(member, "its keepers have not changed")
    }

    pub(crate) fn count_found(&self) -> usize {
        self.found.len()
    }

    pub(crate) fn set_aside(
        &self,
        member: Member,
        has_lost_neighbour: bool,
        why: &str,
    ) -> Result<(), Violation> {
        match self.damaged.contains(&member) || self.found.contains(&member) && has_lost_neighbour {
            true => Ok(()),
            false => Err(Violation::DiskMisjudged(format!("{member} was good, yet: {why}"))),
        }
    }
}

/// The keys of the heads of the partitions whose heads or pages a save changes.
pub(crate) fn heads_touched_by(save: &Save) -> BTreeSet<Vec<u8>> {
    let changes = save.changes.iter().filter(|(table, ..)| *table == Table::Pages);
    changes.map(|(_, key, _)| key[..size_of::<PartitionId>()].to_vec()).collect()
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{NodeId, Tolerance};

    use super::*;
    use crate::{Cluster, Harm, Plan};

    /// A cluster of three nodes that has committed a write, with its leader and a follower.
    fn settled() -> Result<(Cluster, NodeId, NodeId), Violation> {
        let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        cluster.settle()?;
        let leader = cluster.leader(0).expect("it has settled");
        let follower = (cluster.all() - leader).iter().next().expect("there are two");
        Ok((cluster, leader, follower))
    }

    fn assert_misjudged(result: &Result<(), Violation>, words: &str) {
        let is_expected =
            matches!(result, Err(Violation::DiskMisjudged(why)) if why.contains(words));
        assert!(is_expected, "{result:?}");
    }

    /// A rollback that never happened looks to the check like an old disk that was not found out.
    #[test]
    fn an_old_disk_that_serves_is_reported() {
        let roll_back = |really: bool| {
            let (mut cluster, leader, follower) = settled()?;
            let third = cluster.all() - leader - follower;
            cluster.wait(1000)?;
            cluster.inflict_for(Harm::Kill.on(third), 1000);
            cluster.back_up(follower);
            assert!(cluster.try_put(leader, 0)?.is_ok());
            cluster.checks.disks.made_old(cluster.machines[follower.index()].member);
            match really {
                true => cluster.put_back(),
                false => cluster.crash(follower, true),
            }
            cluster.wait(5000)
        };
        assert_eq!(roll_back(true), Ok(()));
        assert_misjudged(&roll_back(false), "does not know that it is old");
    }

    /// Damage of which the check was not told looks to it like a good disk that is thrown away.
    #[test]
    fn a_good_disk_that_is_set_aside_is_reported() {
        let damage = |tells_check: bool| {
            let (mut cluster, _, follower) = settled()?;
            cluster.crash(follower, false);
            let machine = &cluster.machines[follower.index()];
            // Damage that falls behind the last record is taken for a torn append, and rightly so.
            let last = cluster.disk(follower).last;
            while machine.drive.inspect().is_ok_and(|disk| disk.last == last) {
                machine.drive.mutilate_log();
            }
            if tells_check {
                cluster.checks.disks.damaged(machine.member);
            }
            cluster.wait(5000)
        };
        assert_eq!(damage(true), Ok(()));
        assert_misjudged(&damage(false), "was good");
    }
}
