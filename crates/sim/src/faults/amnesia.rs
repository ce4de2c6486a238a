//! Disks that forget or lie: wiped, corrupted, or put back to an earlier state.

use edgeward_node::{Member, Node, Phase, Standing};
use edgeward_storage::Lsn;
use edgeward_storage::simulated::Snapshot;
use edgeward_topology::NodeId;

use crate::transcript::say;
use crate::{Cluster, Fault, Nodes, Violation};

/// A disk as it once was.
pub struct Backup {
    member: Member,
    /// Beyond any record that it holds.
    last: Lsn,
    snapshot: Snapshot,
}

/// An old disk that is yet to be found out.
#[derive(Clone, Copy)]
pub(super) struct Suspect {
    member: Member,
}

impl Cluster {
    /// Kills a node, and gives it a blank disk.
    pub fn wipe(&mut self, node: NodeId) {
        say!(self, "FAULT wiped disk on {node}");
        self.crash(node, true);
        self.machines[node.index()].drive.wipe();
    }

    /// Damages a node's log or its saved state, and perhaps restarts it.
    pub fn corrupt(&mut self, node: NodeId) {
        say!(self, "FAULT corrupted disk on {node}");
        self.checks.disks.damaged(self.machines[node.index()].member);
        let (drive, kind) = (self.machines[node.index()].drive.clone(), self.dice.index(5));
        if kind < 3 || self.dice.percent(30) {
            self.crash(node, false);
        }
        match kind {
            0 => drive.mutilate_log(),
            1 => (0..8).for_each(|_| {
                drive.rot_log();
                drive.corrupt_log();
            }),
            2 => drive.mutilate_engine(),
            _ => (0..4).for_each(|_| drive.corrupt_engine()),
        }
    }

    /// Damages the saved pages of one replica, or else its head. That is no reason to give up a disk.
    pub fn rot(&mut self, node: NodeId, partition: usize, is_head: bool) {
        say!(self, "FAULT rotten replica on {node}");
        self.checks.disks.worn(self.machines[node.index()].member);
        let id = self.addresses[partition].id().to_bytes();
        let is_chosen = |key: &[u8]| key.starts_with(&id) && is_head == (key == id);
        assert!(self.machines[node.index()].drive.corrupt_pages(is_chosen) > 0, "nothing is saved");
    }

    /// Damages only the page at this place among those of a replica. Returns whether it has so many.
    pub fn rot_page(&mut self, node: NodeId, partition: usize, place: usize) -> bool {
        say!(self, "FAULT rotten page on {node}");
        self.checks.disks.worn(self.machines[node.index()].member);
        let (id, passed) = (self.addresses[partition].id().to_bytes(), std::cell::Cell::new(0));
        let is_chosen = |key: &[u8]| {
            key.starts_with(&id) && key != id && passed.replace(passed.get() + 1) == place
        };
        self.machines[node.index()].drive.corrupt_pages(is_chosen) > 0
    }

    /// Takes away the files that hold every node's heads and pages, or puts them back.
    pub fn set_pages_mislaid(&mut self, are_mislaid: bool) {
        say!(self, "FAULT pages mislaid: {are_mislaid}");
        self.machines.iter().for_each(|it| self.checks.disks.worn(it.member));
        self.machines.iter().for_each(|it| it.drive.set_pages_mislaid(are_mislaid));
    }

    /// Damages all the values that a node has offloaded, which are votes.
    pub fn rot_offloaded(&mut self, node: NodeId) {
        say!(self, "FAULT rotten votes on {node}");
        self.checks.disks.damaged(self.machines[node.index()].member);
        let drive = &self.machines[node.index()].drive;
        assert!(drive.corrupt_pages(|key| key.ends_with(b"values")) > 0, "nothing is offloaded");
    }

    /// Damages the saved row of one replica, which holds its promise.
    pub fn rot_row(&mut self, node: NodeId, partition: usize) {
        say!(self, "FAULT rotten row on {node}");
        self.checks.disks.damaged(self.machines[node.index()].member);
        self.machines[node.index()].drive.corrupt_row(&self.addresses[partition].id().to_bytes());
    }

    /// Changes bytes of a node's log, until one is in a part that its next start will need.
    pub fn rot_log(&mut self, node: NodeId) {
        say!(self, "FAULT rotten log on {node}");
        self.checks.disks.damaged(self.machines[node.index()].member);
        let drive = &self.machines[node.index()].drive;
        while drive.inspect().is_ok() {
            drive.rot_log();
        }
    }

    /// Tells a running node that its engine has damage which no snapshot repairs.
    pub fn condemn(&mut self, node: NodeId) {
        say!(self, "FAULT failing disk on {node}");
        self.checks.disks.damaged(self.machines[node.index()].member);
        self.process(node).expect("it runs").node.condemn_disk("a table is damaged".into());
    }

    /// Lets groups name disks that were replaced long ago, for a story that keeps that news from them.
    pub fn excuse_old_news(&mut self) {
        self.checks.names.is_excused = true;
    }

    /// Stops judging commits, for a story in which an operator vouches for old disks.
    pub fn excuse_forks(&mut self) {
        self.checks.may_fork = true;
        self.checks.durability.forget_commits();
    }

    /// Says that the disks of nodes that are down are the latest, as a word would that came as soon as they started.
    pub fn adopt(&mut self, nodes: impl Into<Nodes>) {
        for node in nodes.into().iter() {
            assert!(self.node(node).is_none(), "{node} is running");
            say!(self, "{node}'s disk is adopted");
            self.machines[node.index()].is_adopted = true;
        }
    }

    /// Kills a node, and moves its volume to a host that has this in its memory. Returns that of the last.
    pub fn change_host(&mut self, node: NodeId, memory: Vec<u8>) -> Vec<u8> {
        say!(self, "{node}'s volume changes its host");
        self.crash(node, false);
        self.machines[node.index()].is_new_host = true;
        self.machines[node.index()].drive.change_host(memory)
    }

    /// The same to a clone of its host, which looks like a reboot. An operator's word then waits for nothing.
    pub fn clone_host(&mut self, node: NodeId) -> Vec<u8> {
        let memory = self.change_host(node, Vec::new());
        self.machines[node.index()].is_new_host = false;
        memory
    }

    /// Keeps a copy of a node's disk, for [`Self::restore`].
    pub fn back_up(&mut self, node: NodeId) {
        let machine = &self.machines[node.index()];
        let (member, snapshot) = (machine.member, machine.drive.snapshot());
        let last = self.checks.durability.last_written(member);
        self.nemesis.backup = Some(Backup { member, last, snapshot });
    }

    /// A copy of a node's disk, for a story that puts back several with [`Self::put_back_from`].
    pub fn take_backup(&mut self, node: NodeId) -> Backup {
        self.back_up(node);
        self.nemesis.backup.take().expect("it has just been made")
    }

    /// Restarts a node on such a copy.
    pub fn put_back_from(&mut self, backup: Backup) {
        self.nemesis.backup = Some(backup);
        self.put_back();
    }

    /// The same on a host that has stayed up, so that its seal shows the disk to be old.
    pub fn put_back_under_seal(&mut self, backup: Backup) {
        let node = backup.member.node;
        self.put_back_from(backup);
        self.machines[node.index()].hides_rollback = false;
    }

    /// Restarts the node that was last backed up, on that backup. Says whether it did.
    pub fn restore(&mut self) -> bool {
        let Some(Backup { member, last, .. }) = self.nemesis.backup else { return false };
        if self.machines[member.node.index()].member != member {
            return false;
        }
        self.put_back();
        // Half of the old disks are left for peers and keepers to find.
        self.machines[member.node.index()].hides_rollback = last.0.is_multiple_of(2);
        true
    }

    /// Restarts the node that was last backed up on that backup, whoever has seen what. It must be
    /// found out if a peer has seen more and no fault is at work. Its seal does not give it away.
    pub fn put_back(&mut self) {
        let must_be_found = self.must_be_found();
        let Backup { member, snapshot, .. } =
            self.nemesis.backup.take().expect("there is a backup");
        let node = member.node;
        say!(self, "FAULT old disk on {node}");
        self.crash(node, false);
        self.machines[node.index()].drive.restore(&snapshot);
        self.machines[node.index()].hides_rollback = true;
        if must_be_found {
            self.checks.disks.made_old(member);
            self.nemesis.suspect = Some(Suspect { member });
        } else {
            self.checks.disks.made_old_unseen(member);
        }
        self.nemesis.rewound = self.nemesis.rewound | node;
    }

    /// How many disks have been found to be old.
    pub fn old_disks_found(&self) -> usize {
        self.checks.disks.count_found()
    }

    /// The running nodes that know their disks to be old.
    pub fn old_nodes(&self) -> Nodes {
        self.all()
            .iter()
            .filter(|it| self.node(*it).is_some_and(|it| it.status().standing == Standing::Old))
            .collect()
    }

    /// The running nodes whose standing waits for one of these keepers.
    pub fn awaiting(&self, keepers: Nodes) -> Nodes {
        let awaited = |id| self.node(id).map(|it| it.status().awaited_keepers).unwrap_or_default();
        self.all().iter().filter(|id| awaited(*id).iter().any(|it| keepers.contains(*it))).collect()
    }

    /// Whether some neighbour of the node has had another disk, or was removed.
    pub(crate) fn has_lost_neighbour(&self, node: NodeId) -> bool {
        self.neighbours_of(node).iter().any(|it| {
            self.machines[it.index()].member != Member::founding(it)
                || self.catalog.topology.is_removed(it)
        })
    }

    fn neighbours_of(&self, node: NodeId) -> Nodes {
        match self.plan.tolerance().f_d {
            0 => self.all() - node,
            _ => self.zone(self.zone_of(node)) - node,
        }
    }

    /// Does an operator's part for the old disks that have caught up, but can neither heal nor be replaced: another
    /// disk of their zone is old now, or one has failed and they are all of a group or needed by a birth.
    pub(crate) fn vouch_for_stranded_disks(&mut self) -> Result<(), Violation> {
        let is_stranded = |id: &NodeId| {
            let Some(node) = self.node(*id) else { return false };
            let has_old_neighbour = !(self.old_nodes() & self.neighbours_of(*id)).is_empty();
            let cannot_heal = has_old_neighbour || self.has_lost_neighbour(*id);
            let cannot_go = has_old_neighbour || self.is_whole_group(*id, node);
            cannot_heal
                && (cannot_go && node.has_caught_up() || self.is_behind_only_in_births(node))
        };
        self.vouch(Nodes::from_iter((self.old_nodes() & self.well()).iter().filter(is_stranded)))
    }

    /// A group of one always needs its disk.
    fn is_whole_group(&self, id: NodeId, node: &Node) -> bool {
        let alone = [self.machines[id.index()].member];
        let mut live = node.replicas().flat_map(|it| it.acceptor().intents().live());
        live.any(|it| it.groups().any(|group| group == alone))
    }

    /// A birth that nobody has led is not repaired, so its group can have a lost disk beside the old one.
    fn is_behind_only_in_births(&self, node: &Node) -> bool {
        let is_gone =
            |it: &Member| self.machines.get(it.node.index()).is_some_and(|now| now.member != *it);
        let births = node.replicas().filter(|it| {
            it.acceptor().intents().floor().configuration.members().iter().any(is_gone)
                && !self.checks.agreement.partitions().any(|id| id == it.id())
        });
        let (births, at_risk) = (births.count() as u64, node.status().stats.at_risk);
        births > 0 && at_risk.behind == births && at_risk.awaited.is_empty()
    }

    pub(super) fn must_be_found(&self) -> bool {
        self.has_witness() && self.faults.struck().is_empty()
    }

    /// Whether a neighbour that nothing strikes has seen the disk further along than the last backup.
    fn has_witness(&self) -> bool {
        let Some(Backup { member, last, .. }) = &self.nemesis.backup else { return false };
        let has_seen_more = |peer: NodeId| {
            self.machines[peer.index()].process.as_ref().is_some_and(|process| {
                *process.node.phase() == Phase::Serving
                    && process.heard.get(member).is_some_and(|heard| heard > last)
                    && !self.nemesis.doomed.contains(peer)
            })
        };
        (self.zone(self.zone_of(member.node)) - self.faults.struck()).iter().any(has_seen_more)
    }

    pub(super) fn backed_up(&self) -> Option<NodeId> {
        self.nemesis.backup.as_ref().map(|backup| backup.member.node)
    }

    pub(super) fn suspect(&self) -> Option<Suspect> {
        let is_running = |it: &Suspect| self.machines[it.member.node.index()].member == it.member;
        self.nemesis
            .suspect
            .filter(is_running)
            .filter(|it| self.checks.disks.is_yet_to_be_found(it.member))
    }

    /// Inflicts a fault, unless it could keep a rolled-back disk from meeting the peer that saw
    /// more.
    pub(super) fn inflict_if_fair(&mut self, fault: Fault, milliseconds: u64) {
        if self.suspect().is_none() {
            self.inflict_for(fault, milliseconds);
        }
    }
}
