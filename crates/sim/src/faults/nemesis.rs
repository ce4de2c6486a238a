//! Draws faults at random.
//!
//! Faults that end are not held to any tolerance: beyond it a partition may refuse, but never
//! answers wrongly. Faults that last are, or nothing could be asked of the recovery.

use edgeward_node::Node;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

use super::amnesia::{Backup, Suspect};
use super::thaw::Thaw;
use crate::agenda::{Event, MS, Micros, Packet};
use crate::dice::Dice;
use crate::{Ambush, Blow, Cluster, End, Fault, Harm, Nodes, Rare, Step, Violation, Way};

const MAX_AMBUSHES: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Crash,
    CrashWhileWriting,
    Leave,
    Pause,
    Cut,
    BadLink,
    BadDisk,
    ClockJump,
    Ambush,
    Wipe,
    Corrupt,
    OldDisk,
}

const KINDS: [(Kind, u64); 12] = [
    (Kind::Crash, 6),
    (Kind::CrashWhileWriting, 2),
    (Kind::Leave, 2),
    (Kind::Pause, 3),
    (Kind::Cut, 6),
    (Kind::BadLink, 3),
    (Kind::BadDisk, 3),
    (Kind::ClockJump, 1),
    (Kind::Ambush, 10),
    (Kind::Wipe, 1),
    (Kind::Corrupt, 1),
    (Kind::OldDisk, 3),
];

pub(crate) struct Nemesis {
    mix: Vec<(Kind, u64)>,
    gap: Micros,
    longest_ms: u64,
    is_active: bool,
    /// Whether it destroys more disks than the partitions survive.
    pub(crate) is_reckless: bool,
    /// Whether it has set most clocks far wrong.
    pub(crate) has_jumped_most_clocks: bool,
    /// Nodes whose disks were lost since the partitions were last whole.
    pub(crate) lost: Nodes,
    /// Nodes whose disks may be damaged without anybody knowing yet.
    tainted: Nodes,
    /// Nodes whose disks went back with nobody bound to notice.
    pub(super) rewound: Nodes,
    /// Nodes that may die at any write.
    pub(super) doomed: Nodes,
    pub(super) ambushes: Vec<Ambush>,
    /// Frames that an ambush keeps back.
    pub(crate) held: Vec<Packet>,
    pub(super) sprung: Vec<(Fault, u64)>,
    pub(super) backup: Option<Backup>,
    pub(super) suspect: Option<Suspect>,
    /// A leader whose follower is about to go back, and the fault that keeps their neighbours away.
    plot: Option<(NodeId, u32)>,
    /// Copies of the disks of one zone, which are about to go back together.
    zone_backups: Vec<(NodeId, Backup)>,
    thaw: Option<Thaw>,
}

impl Nemesis {
    pub(crate) fn new(dice: &mut Dice) -> Self {
        Self {
            mix: dice.skew(&KINDS),
            gap: dice.pick(&[100 * MS, 250 * MS, 600 * MS]),
            longest_ms: dice.pick(&[500, 1500, 5000]),
            is_active: false,
            is_reckless: false,
            has_jumped_most_clocks: false,
            lost: Nodes::default(),
            tainted: Nodes::default(),
            rewound: Nodes::default(),
            doomed: Nodes::default(),
            ambushes: Vec::new(),
            held: Vec::new(),
            sprung: Vec::new(),
            backup: None,
            suspect: None,
            plot: None,
            zone_backups: Vec::new(),
            thaw: None,
        }
    }

    pub(super) fn stop(&mut self) {
        (self.is_active, self.plot, self.thaw) = (false, None, None);
        self.ambushes.clear();
        self.zone_backups.clear();
    }
}

impl Cluster {
    /// Draws faults until [`Self::heal`].
    pub(crate) fn start_faults(&mut self) {
        self.nemesis.is_active = true;
        self.agenda.after(self.dice.within(0..=self.nemesis.gap), Event::NextFault);
    }

    pub(crate) fn may_jump_most_clocks(&self) -> bool {
        let is_drawn =
            |(kind, weight): &(Kind, u64)| matches!(kind, Kind::ClockJump) && *weight > 0;
        self.nemesis.is_active && self.plan.seed % 5 == 3 && self.nemesis.mix.iter().any(is_drawn)
    }

    pub(crate) fn next_fault(&mut self) {
        if !self.nemesis.is_active {
            return;
        }
        self.agenda.after(self.dice.within(0..=2 * self.nemesis.gap), Event::NextFault);
        if let Some((leader, cut)) = self.nemesis.plot.take() {
            return self.finish_plot(leader, cut);
        }
        if !self.nemesis.zone_backups.is_empty() {
            return self.roll_back_zone();
        }
        self.nemesis.thaw = match self.nemesis.thaw.take() {
            Some(thaw) => self.advance_thaw(thaw),
            None if self.plan.has_thaws && self.suspect().is_none() => self.begin_thaw(),
            None => None,
        };
        let (node, milliseconds) = (self.draw_victim(), self.draw_length());
        if self.plan.has_worn_disks {
            self.wear_disks(node, milliseconds);
        }
        if self.plan.has_starved_nodes && self.dice.percent(25) {
            let (gap_ms, nodes) = (self.dice.scale(100..=700), self.draw_around(node));
            self.inflict_if_fair(Harm::Starve(gap_ms).on(nodes), 4000 + milliseconds);
        }
        let fault = match self.dice.weighted(&self.nemesis.mix) {
            Kind::Crash => self.dice.pick(&[Harm::Kill, Harm::PowerCut]).on(self.draw_around(node)),
            Kind::Leave => Harm::Leave.on(self.draw_node_or_host(node)),
            Kind::Pause => Harm::Pause.on(self.draw_node_or_host(node)),
            Kind::Cut => self.draw_cut().on(self.draw_around(node)),
            Kind::BadLink => self.draw_bad_link().on(self.draw_around(node)),
            Kind::BadDisk => self.draw_bad_disk().on(self.draw_node_or_host(node)),
            Kind::ClockJump => self.draw_clock_jump(node),
            Kind::Ambush => return self.draw_ambush(),
            kind => return self.tamper(kind, node),
        };
        self.inflict_if_fair(fault, milliseconds);
    }

    /// Pauses the next node that asks this question, for about as long as the others need to go on
    /// without it. The answer waits for the node, and is out of date when the node reads it.
    pub(crate) fn pause_sender_of(&mut self, question: Step) {
        let blow = Blow::Strike(End::Sender, Harm::Pause, self.dice.within(300..=1500));
        self.lay_in_place_of_oldest(Ambush { step: question, blow });
    }

    /// Now and then does that to a leader which has just proposed a view, so that an equal view finds it waiting.
    pub(crate) fn maybe_pause_after_view(&mut self, node: NodeId, partition: usize) {
        if self.nemesis.is_active && self.leader(partition) == Some(node) && self.dice.percent(5) {
            let milliseconds = self.dice.within(300..=1500);
            self.inflict_if_fair(Harm::Pause.on(node), milliseconds);
        }
    }

    /// Strikes for good as many hosts and zones as the partitions must survive, or fewer. Returns
    /// the tolerance that is used up to the last node.
    pub(crate) fn inflict_lasting_faults(
        &mut self,
        to_the_limit: bool,
    ) -> Result<Option<Tolerance>, Violation> {
        // An old disk must first meet one that saw more.
        if self.suspect().is_some() {
            return Ok(None);
        }
        // A node that restarts counts as failed until it has caught up, which must be before long.
        self.machines.iter().for_each(|machine| machine.drive.reprieve());
        self.await_catching_up()?;
        let tolerance = self.plan.tolerance();
        let mut zones: Vec<_> = self.topology.zones().iter().map(|zone| zone.id).collect();
        zones.retain(|zone| self.count_hosts(self.losses(*zone)) <= tolerance.f_d.into());
        for _ in self.topology.zones().len() - zones.len()..tolerance.f_z.into() {
            if to_the_limit || self.dice.percent(50) {
                let zone = zones.swap_remove(self.dice.index(zones.len()));
                let harm = self.draw_lasting_harm();
                self.inflict(harm.on(self.zone(zone)));
            }
        }
        for zone in zones {
            while self.count_hosts(self.losses(zone)) < tolerance.f_d.into()
                && (to_the_limit || self.dice.percent(50))
            {
                let spared = self.zone(zone) - self.losses(zone);
                let node = self.dice.pick_from(spared.iter()).expect("a zone has a majority");
                self.nemesis.lost = self.nemesis.lost | self.host(node);
                let harm = self.draw_lasting_harm();
                self.inflict(harm.on(self.host(node)));
            }
        }
        Ok(to_the_limit.then_some(tolerance))
    }

    /// Strikes one node for good, and then restarts processes of its zone, whose hosts stay up.
    pub(crate) fn restart_beside_dead_mate(&mut self) -> Result<(), Violation> {
        let dead = self.draw_victim();
        let has_one_to_spare =
            self.plan.tolerance().f_d > 0 && (self.nemesis.lost | self.nemesis.tainted).is_empty();
        if !has_one_to_spare {
            return Ok(());
        }
        self.machines.iter().for_each(|machine| machine.drive.reprieve());
        self.await_catching_up()?;
        // A seal says that a debt is paid only once a sweep has seen that.
        self.wait(1500)?;
        self.nemesis.lost = dead.into();
        self.inflict(Harm::PowerCut.on(dead));
        self.tally.note(Rare::RestartedBesideDeadMate);
        for _ in 0..self.dice.within(1..=3) {
            let (mates, gap) = (self.draw_witnesses(dead), self.draw_length());
            let harm = self.dice.pick(&[Harm::Kill, Harm::Leave]);
            self.inflict_for(harm.on(mates), gap / 2);
            self.wait(gap)?;
        }
        Ok(())
    }

    fn losses(&self, zone: ZoneId) -> Nodes {
        (self.nemesis.lost | self.nemesis.tainted) & self.zone(zone)
    }

    /// Whether at most f_z zones would have more than f_d hosts with disks that are lost or old, with these too.
    pub(super) fn leaves_enough_zones(&self, more: Nodes) -> bool {
        let Tolerance { f_d, f_z } = self.plan.tolerance();
        let losses = |zone| self.losses(zone) | more & self.zone(zone);
        let failed =
            self.topology.zones().iter().filter(|it| self.count_hosts(losses(it.id)) > f_d.into());
        failed.count() <= f_z.into()
    }

    /// Rots about half of the replicas on a node whose disk its zone can spare.
    fn wear_disks(&mut self, node: NodeId, milliseconds: u64) {
        let losses = self.losses(self.zone_of(node));
        let victim = losses.iter().next().unwrap_or(node);
        if self.count_hosts(losses | victim) <= self.plan.tolerance().f_d.into() {
            self.nemesis.tainted = self.nemesis.tainted | victim;
            self.checks.disks.worn(self.machines[victim.index()].member);
            let (half, takes_heads) = (self.dice.index(2), self.dice.percent(50));
            // The key of a head is its partition's ID, and that of a page is twice as long.
            let is_taken = |key: &[u8]| key.len() == 32 || takes_heads && key.len() == 16;
            let drive = &self.machines[victim.index()].drive;
            drive.corrupt_pages(|key| is_taken(key) && usize::from(key[0]) % 2 == half);
        }
        if self.dice.percent(20) {
            let harm = self.dice.pick(&[Harm::InReserve, Harm::HalfReserve]);
            let nodes = self.draw_around(node);
            self.inflict_if_fair(harm.on(nodes), milliseconds);
        }
    }

    fn tamper(&mut self, kind: Kind, node: NodeId) {
        if self.suspect().is_some() {
            return;
        }
        let node = match (kind, self.backed_up()) {
            (Kind::CrashWhileWriting, _) => {
                self.nemesis.doomed = self.nemesis.doomed | node;
                let steps = self.dice.scale(1..=30) as u32;
                return self.machines[node.index()].drive.crash_after(steps);
            }
            (Kind::OldDisk, _) if self.plan.tolerance().f_z > 0 && self.dice.percent(50) => {
                return self.back_up_zone(self.zone_of(node));
            }
            (Kind::OldDisk, _) if self.dice.percent(40) => return self.begin_plot(),
            (Kind::OldDisk, None) => return self.back_up(node),
            (Kind::OldDisk, Some(node)) => node,
            _ => node,
        };
        // Beyond the tolerance a partition must refuse. But no design can, if more than f_z zones are
        // beyond it and a disk has gone back unnoticed: what is left is a state in which the write never happened.
        let is_beyond = !self.leaves_enough_zones(node.into());
        let exposed = match self.plan.tolerance().f_z {
            0 => self.zone(self.zone_of(node)),
            _ => self.all(),
        };
        let is_behind = |it| !self.node(it).is_some_and(Node::has_caught_up);
        let has_old_disk = (self.nemesis.rewound & exposed).iter().any(is_behind);
        if is_beyond && (!self.nemesis.is_reckless || has_old_disk) {
            return;
        }
        match kind {
            Kind::Wipe => {
                let host = self.draw_node_or_host(node);
                host.iter().for_each(|node| self.wipe(node));
                self.nemesis.lost = self.nemesis.lost | host;
            }
            Kind::Corrupt => {
                self.nemesis.tainted = self.nemesis.tainted | node;
                self.corrupt(node);
            }
            _ => {
                if is_beyond && !self.must_be_found() {
                    return;
                }
                // The worst moment is one at which those who saw more cannot say so.
                if self.dice.percent(50) && !is_beyond {
                    let (others, milliseconds) = (self.draw_witnesses(node), self.draw_length());
                    let harm = self.dice.pick(&[Harm::PowerCut, Harm::Pause]);
                    self.inflict_for(harm.on(others), 2000 + milliseconds);
                }
                if !self.restore() {
                    return;
                }
            }
        }
        self.nemesis.lost = self.nemesis.lost | node;
    }

    /// Backs a follower up, and leaves it alone in its group with its leader.
    fn begin_plot(&mut self) {
        let partition = self.dice.index(self.addresses.len());
        let Some(leader) = self.leader(partition) else { return };
        let others = (self.members(partition) & self.zone(self.zone_of(leader))) - leader;
        let Some(follower) = self.dice.pick_from(others.iter()) else { return };
        if self.leaves_enough_zones(follower.into()) {
            self.back_up(follower);
            self.isolate(others - follower);
            self.nemesis.plot = Some((leader, self.faults.begun));
        }
    }

    /// The follower forgets what only those two have, and the leader cannot say so.
    fn finish_plot(&mut self, leader: NodeId, cut: u32) {
        let follower = self.backed_up().expect("the plot began with a backup");
        self.end_fault(cut);
        let harm = self.dice.pick(&[Harm::PowerCut, Harm::Pause]);
        self.inflict_for(harm.on(leader), 4000);
        if self.restore() {
            self.nemesis.lost = self.nemesis.lost | follower;
        }
    }

    /// Backs up most of a zone's disks, or all.
    fn back_up_zone(&mut self, zone: ZoneId) {
        let spared = self.dice.pick_from(self.zone(zone).iter()).filter(|_| self.dice.percent(30));
        let (nodes, kept) = (self.zone(zone), self.nemesis.backup.take());
        for node in nodes.iter().filter(|it| nodes.len() < 3 || Some(*it) != spared) {
            let backup = self.take_backup(node);
            self.nemesis.zone_backups.push((node, backup));
        }
        self.nemesis.backup = kept;
    }

    /// They go back together, and another zone, most often a leader's, cannot say what they have forgotten.
    fn roll_back_zone(&mut self) {
        let backups = std::mem::take(&mut self.nemesis.zone_backups);
        let old: Nodes = backups.iter().map(|(node, _)| *node).collect();
        let (victim, zone) = (self.draw_victim(), self.zone(self.zone_of(backups[0].0)));
        let other =
            self.dice.pick_from((self.all() - zone).iter()).filter(|_| zone.contains(victim));
        if !self.leaves_enough_zones(old) || self.suspect().is_some() {
            return;
        }
        let harm = self.dice.pick(&[Harm::PowerCut, Harm::Pause]);
        self.inflict_for(harm.on(self.zone(self.zone_of(other.unwrap_or(victim)))), 5000);
        let kept = self.nemesis.backup.take();
        for (_, backup) in backups {
            self.nemesis.backup = Some(backup);
            self.restore();
        }
        (self.nemesis.backup, self.nemesis.lost) = (kept, self.nemesis.lost | old);
        self.tally.note(Rare::ZoneRolledBack);
    }

    /// Often a leader or a member, since most other nodes hold nothing.
    fn draw_victim(&mut self) -> NodeId {
        let partition = self.dice.index(self.addresses.len());
        let nodes = match self.dice.index(3) {
            0 => self.leader(partition).into_iter().collect(),
            1 => self.members(partition),
            _ => Nodes::default(),
        };
        let nodes = if nodes.is_empty() { self.all() } else { nodes };
        self.dice.pick_from(nodes.iter()).expect("a cluster has nodes")
    }

    /// Mostly the whole host.
    fn draw_node_or_host(&mut self, node: NodeId) -> Nodes {
        if self.plan.nodes_per_host > 1 && self.dice.percent(70) {
            self.host(node)
        } else {
            node.into()
        }
    }

    /// The node alone, or with its host, its site, its zone, some of all nodes, or every one.
    fn draw_around(&mut self, node: NodeId) -> Nodes {
        let site = self.site_of(node);
        match self.dice.index(20) {
            0..11 => self.draw_node_or_host(node),
            11..13 => self.topology.site(site).nodes.iter().copied().collect(),
            13..16 => self.zone(self.zone_of(node)),
            16..19 => self.draw_some() | node,
            _ => self.all(),
        }
    }

    /// Some other node of its zone, or all of them.
    fn draw_witnesses(&mut self, node: NodeId) -> Nodes {
        let (others, victim) = (self.zone(self.zone_of(node)) - node, self.draw_victim());
        if others.contains(victim) { victim.into() } else { others }
    }

    fn draw_some(&mut self) -> Nodes {
        self.all().iter().filter(|_| self.dice.percent(40)).collect()
    }

    fn draw_length(&mut self) -> u64 {
        self.dice.scale(self.nemesis.longest_ms / 16..=self.nemesis.longest_ms)
    }

    fn draw_cut(&mut self) -> Harm {
        let others = if self.dice.percent(50) { self.all() } else { self.draw_some() };
        Harm::Cut(others, self.dice.pick(&[Way::Both, Way::Both, Way::In, Way::Out]))
    }

    fn draw_bad_link(&mut self) -> Harm {
        let (flap, lag) = (self.dice.scale(30..=600), self.dice.scale(20..=1500));
        let loss = self.dice.within(20..=70);
        self.dice.pick(&[Harm::Flap(flap), Harm::Lag(lag), Harm::Loss(loss)])
    }

    fn draw_bad_disk(&mut self) -> Harm {
        self.dice.pick(&[Harm::SlowDisk, Harm::StalledDisk, Harm::LowDisk, Harm::FullDisk])
    }

    /// Clocks are far wrong where others can outvote them: one node's at a time, or a whole zone's if
    /// there are three zones or more. In one seed of five all the others are instead, by a jump that must be refused.
    fn draw_clock_jump(&mut self, node: NodeId) -> Fault {
        const WEEK_MS: u64 = 7 * 86_400_000;
        /// No errors that are drawn beside it bring such a jump within one step.
        const REFUSED_JUMP_MS: u64 = 3 * edgeward_node::LONGEST_TIME_STEP_MS;
        let is_alone = self.all().iter().all(|node| self.faults.clock_error_ms(node) == 0);
        let (nodes, furthest) =
            if is_alone && self.topology.zones().len() >= 3 && self.dice.percent(50) {
                (self.zone(self.zone_of(node)), 2 * WEEK_MS)
            } else {
                (
                    node.into(),
                    if is_alone && self.plan.tolerance().f_d > 0 { 100_000_000 } else { 5000 },
                )
            };
        let size_ms = self.dice.scale(100..=furthest);
        let jump = Harm::ClockJump(size_ms as i64 * self.dice.pick(&[1, -1]));
        if size_ms <= REFUSED_JUMP_MS || !self.may_jump_most_clocks() {
            return jump.on(nodes);
        }
        self.before_most_clocks_jump();
        jump.on(self.all() - nodes)
    }

    fn draw_lasting_harm(&mut self) -> Harm {
        let cut = Harm::Cut(self.all(), self.dice.pick(&[Way::Both, Way::In, Way::Out]));
        self.dice.pick(&[Harm::PowerCut, Harm::PowerCut, Harm::Pause, Harm::LowDisk, cut])
    }

    fn draw_ambush(&mut self) {
        let step = self
            .dice
            .pick(&[&Step::OF_A_MOVE[..], &[Step::Prepare, Step::Promise, Step::Forward]].concat());
        let (cut, lag) = (self.draw_cut(), Harm::Lag(self.dice.scale(100..=1500)));
        let harms = [Harm::Kill, Harm::PowerCut, Harm::Pause, Harm::StalledDisk, cut, cut, lag];
        let (end, harm) = (self.dice.pick(&[End::Sender, End::Receiver]), self.dice.pick(&harms));
        let strike = Blow::Strike(end, harm, self.draw_length());
        let late = self.dice.scale(10..=3000);
        let blows = [(strike, 6), (Blow::Lose, 1), (Blow::Delay(late), 1), (Blow::Repeat(late), 1)];
        let blow = self.dice.weighted(&blows);
        self.lay_in_place_of_oldest(Ambush { step, blow });
        if self.dice.percent(50) {
            self.pause_sender_of(Step::Confirm);
        }
    }

    fn lay_in_place_of_oldest(&mut self, ambush: Ambush) {
        if self.nemesis.ambushes.len() == MAX_AMBUSHES {
            self.nemesis.ambushes.remove(0);
        }
        self.lay(ambush);
    }
}
