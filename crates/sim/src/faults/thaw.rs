//! A process that freezes while a copy of its volume runs on another host, and later thaws in the copy's place.

use edgeward_node::{Member, Node};
use edgeward_storage::simulated::Drive;
use edgeward_topology::NodeId;

use crate::agenda::{Event, MS};
use crate::transcript::say;
use crate::{Cluster, Harm, Nodes, Rare};

/// How far a seed has come with the worst order of events.
pub(super) struct Thaw {
    member: Member,
    partition: usize,
    /// The only mate that the copy can write with, and the fault that keeps the others away.
    alone_with: Option<(NodeId, u32)>,
}

impl Cluster {
    /// Makes the next pause or thaw of these nodes one of their whole machines, which nothing explains to the process.
    pub fn pause_whole_machines(&mut self, nodes: impl Into<Nodes>) {
        nodes.into().iter().for_each(|it| self.machines[it.index()].pauses_whole = true);
    }

    /// Freezes a running node, and starts a copy of its volume on a host that has just booted.
    pub fn freeze_and_copy(&mut self, node: NodeId) {
        say!(self, "FAULT {node} freezes, and a copy of its volume starts");
        self.put_process_aside(node);
        self.abandon_attempts(node);
        self.agenda.after(self.dice.scale(MS..=200 * MS), Event::Boot(node));
    }

    /// Ends the copy, and lets the frozen process go on. Returns the copy's volume, with its host.
    pub fn thaw(&mut self, node: NodeId) -> Drive {
        say!(self, "FAULT {node} thaws in place of its copy");
        self.crash(node, false);
        let copy = self.take_up_process(node);
        self.checks.disks.made_old_unseen(self.machines[node.index()].member);
        self.nemesis.rewound = self.nemesis.rewound | node;
        self.tally.note(Rare::Thawed);
        copy
    }

    /// Restarts a node on the host and the volume that its copy had.
    pub fn return_to(&mut self, node: NodeId, copy: Drive) {
        say!(self, "FAULT {node} returns to its copy");
        self.crash(node, false);
        self.machines[node.index()].drive = copy;
    }

    /// Freezes a member of some partition.
    pub(super) fn begin_thaw(&mut self) -> Option<Thaw> {
        let partition = self.dice.index(self.addresses.len());
        let members = self.members(partition) - self.faults.struck() - self.nemesis.doomed;
        let node = self
            .dice
            .pick_from(members.iter().filter(|it| self.machines[it.index()].process.is_some()))?;
        self.leaves_enough_zones(node.into()).then(|| self.freeze_and_copy(node))?;
        Some(Thaw { member: self.machines[node.index()].member, partition, alone_with: None })
    }

    /// Mostly, the copy catches up and writes with one mate, and that is silent when the frozen process meets the others.
    pub(super) fn advance_thaw(&mut self, mut thaw: Thaw) -> Option<Thaw> {
        let (member, node) = (thaw.member, thaw.member.node);
        if let Some((_, cut)) = thaw.alone_with {
            self.end_fault(cut);
        } else if !self.dice.percent(10) {
            let mates = (self.members(thaw.partition) & self.zone(self.zone_of(node))) - node;
            let has_caught_up = self.node(node).is_some_and(Node::has_caught_up);
            let mate = self.dice.pick_from(mates.iter());
            if let Some(mate) = mate.filter(|_| has_caught_up && self.suspect().is_none()) {
                self.isolate(mates - mate);
                thaw.alone_with = Some((mate, self.faults.begun));
            }
            return Some(thaw);
        }
        if self.machines[node.index()].member == member
            && !self.faults.struck().contains(node)
            && self.suspect().is_none()
            && self.leaves_enough_zones(node.into())
        {
            if let Some((mate, _)) = thaw.alone_with {
                let harm = self.dice.pick(&[Harm::PowerCut, Harm::Pause]);
                self.inflict_for(harm.on(mate), 4000);
            }
            self.nemesis.lost = self.nemesis.lost | node;
            self.thaw(node);
        }
        None
    }
}
