//! Drawn stories beyond the tolerance. Any disks of a zone or two go back, to any history, or are lost.
//! Partitions may then refuse, but none may answer without a write that had time to be listed.
//!
//! `EDGEWARD_STORIES=FIRST..END` draws others, and a range of one is told message by message.

use std::collections::BTreeMap;
use std::ops::Range;

use edgeward_node::{Answer, Operation, keepers};
use edgeward_sim::{Backup, Cluster, Harm, Nodes, Plan, Violation, Way};
use edgeward_store::{Read, Version, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

const LOCAL: Tolerance = Tolerance::LOCAL;
const REGIONAL: Tolerance = Tolerance::REGIONAL;
/// Zones and their sites, with the tolerances of the partitions.
type Shape = (usize, usize, [Tolerance; 3]);
const SHAPES: [Shape; 10] = [
    (1, 3, [LOCAL; 3]),
    (1, 6, [Tolerance { f_d: 2, f_z: 0 }, LOCAL, LOCAL]),
    (2, 3, [LOCAL; 3]),
    (2, 6, [LOCAL; 3]),
    (2, 6, [Tolerance { f_d: 2, f_z: 0 }; 3]),
    (3, 3, [LOCAL, REGIONAL, LOCAL]),
    (3, 4, [REGIONAL, LOCAL, REGIONAL]),
    (3, 3, [REGIONAL; 3]),
    (6, 3, [REGIONAL, LOCAL, REGIONAL]),
    (7, 1, [Tolerance { f_d: 0, f_z: 1 }; 3]),
];
const LISTED_WITHIN_MS: u64 = 2500;
const REFUSES: &str = "a partition refuses without";

type Snapshot = (Backup, Option<Vec<u8>>);

struct Story {
    cluster: Cluster,
    dice: SmallRng,
    tolerances: [Tolerance; 3],
    /// The nodes whose disks may fail. They are too few of anybody's keepers to hide a mark.
    doomed: Nodes,
    /// Some were left on another host, with the seal in its memory.
    snapshots: BTreeMap<NodeId, Vec<Snapshot>>,
    /// The highest that each partition has shown.
    versions: Vec<Version>,
    /// Whether disks have failed before the cluster's own writes had time to be listed.
    was_hasty: bool,
}

impl Story {
    fn start(seed: u64, shapes: &[Shape]) -> Result<Self, Violation> {
        let mut dice = SmallRng::seed_from_u64(seed);
        let (zones, sites, tolerances) = shapes[seed as usize % shapes.len()];
        let mut plan = Plan::calm([zones, sites, 1], &tolerances);
        (plan.seed, plan.settings.placement.follow) = (seed, false);
        plan.result_ttl_ms = *[3000, 120_000].choose(&mut dice).expect("there are two");
        let mut cluster = Cluster::start(plan)?;
        cluster.excuse_old_news();
        let first = dice.random_range(0..zones as u16);
        let second = if zones > 2 { (first + 1) % zones as u16 } else { first };
        let doomed = cluster.zone(ZoneId(first)) | cluster.zone(ZoneId(second));
        let (snapshots, versions) = (BTreeMap::new(), vec![Version::default(); tolerances.len()]);
        Ok(Self { cluster, dice, tolerances, doomed, snapshots, versions, was_hasty: false })
    }

    fn play(mut self) -> Result<(), Violation> {
        use Violation::{Diverged, NotDurable, TwoValues};
        match self.work_and_strike() {
            Err(NotDurable(_) | TwoValues(_) | Diverged(_)) if self.was_hasty => Ok(()),
            result => result,
        }
    }

    fn work_and_strike(&mut self) -> Result<(), Violation> {
        for _ in 0..2 {
            for _ in 0..self.dice.random_range(1..=3) {
                self.work()?;
            }
            self.strike()?;
            while self.dice.random_bool(0.3) {
                self.was_hasty = true;
                self.strike()?;
            }
            self.cluster.heal();
            self.cluster.wait(4000)?;
            self.ask_all(self.doomed, true)?;
            self.ask_all(self.cluster.all(), false)?;
        }
        Ok(())
    }

    /// One disk goes back at once, while the others restart or stay down. Nothing at all may be lost.
    fn go_back_alone(mut self) -> Result<(), Violation> {
        self.cluster.put(0)?;
        self.cluster.settle()?;
        let leader = self.cluster.leader(0).expect("it has settled");
        let zone = self.cluster.zone(self.cluster.zone_of(leader));
        let group =
            if zone.len() > 1 { self.cluster.members(0) & zone } else { self.cluster.members(0) };
        let victim = self.any(group);
        self.doomed = victim.into();
        for _ in 0..3 {
            self.take_snapshots()?;
            let absent = self.any(group - victim);
            self.cluster.isolate(absent);
            self.ask_all(group - absent, true)?;
            self.put_back(victim);
            self.cluster.heal();
            for _ in 0..3 {
                for node in self.some(group, &[0.3, 0.7]).iter() {
                    let (harm, down_ms) = (self.draw_stop(), self.dice.random_range(1..5000));
                    self.cluster.inflict_for(harm.on(node), down_ms);
                }
                self.cluster.wait(self.dice.random_range(0..3000))?;
            }
            self.ask_all(group, false)?;
            self.cluster.heal();
            self.cluster.wait(3000)?;
        }
        self.cluster.finish()
    }

    /// Any nodes restart, one stays down, and one disk may be old or new.
    fn restart_without_one(mut self, vouches: bool) -> Result<(), Violation> {
        let (all, partitions) = (self.cluster.all(), 0..self.versions.len());
        let (dead, harm) = (self.any(all), self.draw_stop());
        let spoiled = self.any(all - dead);
        let old = self.cluster.take_backup(spoiled);
        partitions.clone().try_for_each(|it| self.cluster.put(it))?;
        self.cluster.settle()?;
        self.cluster.wait(LISTED_WITHIN_MS)?;
        let members = Vec::from_iter(partitions.map(|it| self.cluster.members(it)));
        let among = if self.dice.random() { all } else { self.doomed };
        let restarted = self.some(among, &[0.5, 1.0, 1.0]);
        self.cluster.inflict(harm.on(dead));
        self.cluster.inflict_for(harm.on(restarted), 500);
        let mut has_seals = false;
        match self.dice.random_range(0..3) {
            0 => self.cluster.wipe(spoiled),
            1 => self.cluster.put_back_from(old),
            _ => has_seals = harm == Harm::Kill,
        }
        self.cluster.wait(8000)?;
        let rebooted = if harm == Harm::Kill { Nodes::default() } else { restarted };
        let excused = rebooted & unwitnessed(&self.cluster, dead.into(), restarted | spoiled);
        let waiting = self.cluster.awaiting(dead.into()) - spoiled;
        assert_eq!(waiting - excused, Nodes::default(), "they wait needlessly for {dead}");
        if vouches && !waiting.is_empty() {
            self.cluster.vouch(waiting)?;
        }
        for (partition, members) in members.into_iter().enumerate() {
            let via = self.cluster.leader(partition).unwrap_or(self.any(members - dead - spoiled));
            if (has_seals || !members.contains(dead))
                && let Err(failure) = self.cluster.try_put(via, partition)?
            {
                let id = self.cluster.address(partition).id();
                return Err(Violation::Stuck(format!(
                    "{REFUSES} {dead}: {id} on {members:?}: {failure}"
                )));
            }
        }
        Ok(())
    }

    /// A whole zone, and up to one node in each of the others, come back to stale seals. That is within the tolerance.
    fn return_to_stale_seals(mut self) -> Result<(), Violation> {
        let all = self.cluster.all();
        (0..self.versions.len()).try_for_each(|it| self.cluster.put(it))?;
        self.cluster.settle()?;
        self.cluster.wait(LISTED_WITHIN_MS)?;
        let zones = [0, 1, 2].map(|it| self.cluster.zone(ZoneId(it)));
        let one_of_each = |it: &mut Self| Nodes::from_iter(zones.map(|zone| it.any(zone)));
        let others = one_of_each(&mut self);
        self.doomed = zones[self.dice.random_range(0..3)] | self.some(others, &[0.5]);
        let gap_ms = *[0, 0, 0, 300, 2000].choose(&mut self.dice).expect("there are gaps");
        for node in self.doomed.iter() {
            let host = self.cluster.change_host(node, Vec::new());
            self.snapshots.insert(node, vec![(self.cluster.take_backup(node), Some(host))]);
            self.cluster.wait(self.dice.random_range(0..=gap_ms))?;
        }
        self.cluster.wait(4000)?;
        let absent = one_of_each(&mut self);
        self.cluster.isolate(absent);
        self.cluster.wait(1000)?;
        self.ask_all(all - absent, true)?;
        // An election would copy the writes to the witnesses.
        self.cluster.inflict(Harm::Cut(all, Way::Both).on(all));
        self.cluster.inflict(Harm::Kill.on(self.doomed));
        self.cluster.wait(300)?;
        self.doomed.iter().for_each(|node| self.put_back(node));
        self.cluster.heal();
        for node in self.some(all - self.doomed, &[0.0, 0.5, 1.0]).iter() {
            let harm = if self.dice.random_bool(0.8) { Harm::Kill } else { Harm::PowerCut };
            self.cluster.inflict_for(harm.on(node), self.dice.random_range(1..500));
        }
        // Only these still have the writes.
        let holders = all - self.doomed - absent;
        let silent =
            holders & zones[self.dice.random_range(0..3)] | self.some(all, &[0.0, 0.0, 0.2]);
        self.cluster.isolate(silent);
        self.cluster.inflict(Harm::Pause.on(silent));
        self.cluster.wait(8000)?;
        self.ask_all(all - silent, false)?;
        self.ask_all(all - silent, true)?;
        self.cluster.heal();
        self.cluster.wait(4000)?;
        self.ask_all(all, false)
    }

    fn draw_stop(&mut self) -> Harm {
        if self.dice.random() { Harm::Kill } else { Harm::PowerCut }
    }

    fn any(&mut self, nodes: Nodes) -> NodeId {
        nodes.iter().choose(&mut self.dice).expect("there are nodes")
    }

    fn some(&mut self, nodes: Nodes, shares: &[f64]) -> Nodes {
        let share = *shares.choose(&mut self.dice).expect("there are shares");
        nodes.iter().filter(|_| self.dice.random_bool(share)).collect()
    }

    fn take_snapshots(&mut self) -> Result<(), Violation> {
        let moved = self.some(self.doomed, &[0.0, 0.0, 1.0]);
        for node in self.doomed.iter() {
            let host = moved.contains(node).then(|| self.cluster.change_host(node, Vec::new()));
            self.snapshots.entry(node).or_default().push((self.cluster.take_backup(node), host));
        }
        self.cluster.wait(if moved.is_empty() { 0 } else { 2000 })
    }

    fn put_back(&mut self, node: NodeId) {
        let snapshots = self.snapshots.entry(node).or_default();
        let (old, host) = snapshots.swap_remove(self.dice.random_range(0..snapshots.len()));
        snapshots.push((self.cluster.take_backup(node), None));
        self.cluster.put_back_from(old);
        if let Some(memory) = host {
            self.cluster.change_host(node, memory);
        }
    }

    /// Takes snapshots, and then writes, moves and issues behind the backs of a few nodes.
    fn work(&mut self) -> Result<(), Violation> {
        self.cluster.heal();
        self.cluster.wait(1000)?;
        self.take_snapshots()?;
        let mut up = self.doomed;
        for _ in 0..self.dice.random_range(0..=2).min(up.len() - 1) {
            let (node, is_paused) = (self.any(up), self.dice.random());
            self.cluster.isolate(node);
            self.cluster.inflict(if is_paused { Harm::Pause } else { Harm::Kill }.on(node));
            up = up - node;
        }
        self.cluster.wait(1000)?;
        if self.dice.random_bool(0.2) {
            let node = self.any(up);
            let (partition, write) = self.cluster.draw_issue(self.tolerances[0], node, 3_600_000);
            self.versions.push(Version::default());
            self.ask(node, partition, write)?;
        }
        self.ask_all(up, true)?;
        for partition in 0..self.versions.len() {
            let among = if self.dice.random() { up } else { self.cluster.all() };
            let to = self.any(among);
            if self.dice.random_bool(0.4) {
                self.cluster.start_move(partition, to);
            }
        }
        self.cluster.wait(1000)?;
        self.ask_all(up, true)?;
        if self.dice.random_bool(0.2) {
            let (node, deletion) = (self.any(up), self.cluster.identify(&Write::DeletePartition));
            self.ask(node, self.versions.len() - 1, deletion)?;
            self.cluster.wait(6000)?;
        }
        self.cluster.wait(LISTED_WITHIN_MS)
    }

    /// Harms disks, keeps some of those who could tell from telling, and reads.
    fn strike(&mut self) -> Result<(), Violation> {
        let all = self.cluster.all();
        self.cluster.heal();
        let (victims, lost) = (
            self.some(self.doomed, &[0.3, 0.7, 1.0]),
            self.some(self.doomed, &[0.0, 0.0, 0.0, 0.3, 0.3, 1.0]),
        );
        // Watermarks would give most old disks away before the rule had to.
        let restarted = victims | self.some(all, &[0.0, 0.3, 1.0]);
        for node in restarted.iter() {
            let harm = self.draw_stop();
            let longest_ms = if self.dice.random_bool(0.2) { 5000 } else { 400 };
            self.cluster.inflict_for(harm.on(node), self.dice.random_range(200..longest_ms));
        }
        for node in victims.iter() {
            match lost.contains(node) {
                true => self.cluster.wipe(node),
                false => self.put_back(node),
            }
        }
        let cut = if self.dice.random() { self.doomed } else { self.some(all, &[0.0, 0.2, 0.5]) };
        let cut_ms = self.dice.random_range(0..15_000);
        self.cluster.inflict_for(Harm::Cut(all, Way::Both).on(cut), cut_ms);
        if self.dice.random_bool(0.3) {
            return self.cluster.wait(self.dice.random_range(200..1000));
        }
        self.cluster.wait(self.dice.random_range(1000..8000))?;
        self.ask_all(self.doomed, false)
    }

    fn ask_all(&mut self, via: Nodes, is_write: bool) -> Result<(), Violation> {
        for partition in 0..self.versions.len() {
            let scan = Operation::Read(Read::Scan { start: "k00".into(), end: None, limit: 0 });
            let operation = if is_write { self.cluster.draw_put(partition) } else { scan };
            let node = self.any(via);
            self.ask(node, partition, operation)?;
        }
        Ok(())
    }

    fn ask(&mut self, node: NodeId, partition: usize, it: Operation) -> Result<(), Violation> {
        let seen = self.versions[partition];
        let result = self.cluster.ask(node, partition, it)?;
        let (version, is_right) = match &result {
            Ok(Answer::Written(it)) => (it.version, it.version > seen),
            Ok(Answer::Found(it)) => (it.version, it.version >= seen),
            Ok(_) => (seen, false),
            Err(_) => (seen, true),
        };
        self.versions[partition] = version;
        let id = self.cluster.address(partition).id();
        let wrong = || Violation::WrongAnswer(format!("{id} had {seen:?}, yet {node}: {result:?}"));
        is_right.then_some(()).ok_or_else(wrong)
    }
}

/// The nodes that have a dead keeper, and no majority of keepers that has stayed up.
pub(crate) fn unwitnessed(cluster: &Cluster, dead: Nodes, restarted: Nodes) -> Nodes {
    let lacks_witnesses = |node: &NodeId| {
        let catalog = cluster.node(*node).expect("it runs").catalog();
        let keepers = Nodes::from_iter(keepers(catalog, *node));
        !(keepers & dead).is_empty() && 2 * (keepers - dead - restarted).len() <= keepers.len()
    };
    (cluster.all() - dead).iter().filter(lacks_witnesses).collect()
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("EDGEWARD_STORIES") else { return 0..SHAPES.len() as u64 };
    let (first, end) = range.split_once("..").expect("it is a range");
    first.parse().expect("it is a number")..end.parse().expect("it is a number")
}

#[test]
fn no_listed_write_is_lost_and_no_former_group_revives() {
    // In a single zone the keepers would go back too.
    draw(&SHAPES[2..], Story::play);
}

#[test]
fn no_partition_waits_after_mere_crashes_nor_for_a_stranger_once_those_it_keeps_are_vouched_for() {
    draw(&SHAPES, |story| story.restart_without_one(true));
}

#[test]
fn one_old_disk_loses_no_write_whatever_its_seal() {
    draw(&SHAPES, Story::go_back_alone);
}

#[test]
fn a_zone_of_stale_seals_loses_no_write() {
    draw(&[(3, 3, [REGIONAL; 3]), (3, 4, [REGIONAL; 3])], Story::return_to_stale_seals);
}

fn draw(shapes: &[Shape], plot: fn(Story) -> Result<(), Violation>) {
    let violations = violations(shapes, plot);
    assert!(violations.is_empty(), "{violations:?}");
}

fn violations(shapes: &[Shape], plot: fn(Story) -> Result<(), Violation>) -> Vec<Violation> {
    let play = |seed| {
        let mut story = Story::start(seed, shapes)?;
        if seeds().count() == 1 {
            story.cluster.tell(Box::new(|line| println!("{line}")));
        }
        plot(story)
    };
    let violation = |seed| {
        let result = std::panic::catch_unwind(|| play(seed));
        let result = result.unwrap_or_else(|_| Err(Violation::Panic("see above".into())));
        result.inspect_err(|it| println!("story {seed}: {it}")).err()
    };
    seeds().filter_map(violation).collect()
}

#[test]
fn a_zone_that_reboots_alone_waits_for_no_dead_keeper() -> Result<(), Violation> {
    for dead in (3..9).map(NodeId) {
        let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[LOCAL]))?;
        cluster.put(0)?;
        cluster.move_to(0, NodeId(0))?;
        cluster.settle()?;
        cluster.wait(LISTED_WITHIN_MS)?;
        cluster.inflict(Harm::PowerCut.on(dead));
        cluster.inflict_for(Harm::PowerCut.on(cluster.zone(ZoneId(0))), 500);
        cluster.wait(8000)?;
        assert_eq!(cluster.try_put(NodeId(0), 0)?.err(), None, "without {dead}");
    }
    Ok(())
}

/// The zone is cut off, so only watermarks can show that the disks are old, and no keeper hears of that.
#[test]
fn disks_that_were_found_old_are_still_old_after_a_restart() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 4, 1], &[LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let (leader, members) = (cluster.leader(0).expect("it has settled"), cluster.members(0));
    let zone = cluster.zone(cluster.zone_of(leader));
    let absent = (members - leader).iter().next().expect("there are two");
    cluster.isolate(zone);
    cluster.inflict_for(Harm::PowerCut.on(absent), 4000);
    cluster.wait(1000)?;
    let snapshots = Vec::from_iter((members - absent).iter().map(|it| cluster.take_backup(it)));
    assert!(cluster.try_put(leader, 0)?.is_ok());
    cluster.wait(2500)?;
    snapshots.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.wait(3000)?;
    assert_eq!(cluster.old_disks_found(), 2);
    cluster.inflict(Harm::PowerCut.on(members - absent));
    cluster.heal();
    cluster.wait(5000)?;
    assert!(cluster.try_put(leader, 0)?.is_err());
    Ok(())
}

/// Otherwise an operator who vouched for the zone would revive former groups.
fn learns_what_has_left(zones: usize, is_match: bool) -> Result<(), Violation> {
    let mut plan = Plan::calm([zones, 3, 1], &[LOCAL; 8]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    let (home, away, zone) = (NodeId(0), NodeId(3), cluster.zone(ZoneId(0)));
    cluster.wait(1000)?;
    let partitions = match is_match {
        true => vec![cluster.issue(LOCAL, home, 3_600_000)?],
        false => Vec::from_iter(0..8),
    };
    let write_at = |cluster: &mut Cluster, node| {
        for partition in &partitions {
            cluster.put(*partition)?;
            cluster.move_to(*partition, node)?;
            cluster.put(*partition)?;
        }
        cluster.wait(LISTED_WITHIN_MS)
    };
    write_at(&mut cluster, home)?;
    let snapshots = Vec::from_iter(zone.iter().map(|it| cluster.take_backup(it)));
    write_at(&mut cluster, away)?;
    cluster.inflict_for(Harm::PowerCut.on(zone), 100);
    snapshots.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.wait(60_000)?;
    assert_eq!(cluster.old_nodes(), zone);
    for partition in partitions {
        assert_eq!(cluster.holders(partition), cluster.zone(ZoneId(1)));
    }
    Ok(())
}

#[test]
fn an_old_zone_learns_what_has_left_it_although_the_directory_went_back_too()
-> Result<(), Violation> {
    learns_what_has_left(2, false)
}

#[test]
fn and_so_it_does_of_a_match_whose_registry_went_back() -> Result<(), Violation> {
    learns_what_has_left(3, true)
}

/// In a zone this large, reports count only if their runs were alive together.
#[test]
fn an_old_disk_heals_although_a_neighbour_restarts_after_its_report() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 6, 1], &[LOCAL]))?;
    let [old, restarted, late] = [0, 4, 5].map(NodeId);
    cluster.put(0)?;
    cluster.move_to(0, old)?;
    cluster.settle()?;
    let snapshot = cluster.take_backup(old);
    cluster.put(0)?;
    cluster.wait(LISTED_WITHIN_MS)?;
    // All report, so the old disk is sound. But `late` lacks a report itself, and cannot heal it.
    cluster.inflict_for(Harm::PowerCut.on(late), 1000);
    cluster.inflict(Harm::Cut(cluster.all() - old, Way::Both).on(late));
    cluster.put_back_from(snapshot);
    cluster.wait(2000)?;
    assert_eq!(cluster.old_nodes(), old.into());
    cluster.inflict(Harm::Kill.on(Nodes::from(restarted) | late));
    cluster.heal();
    cluster.wait_until(|it| it.old_nodes().is_empty())
}

mod known_issues {
    use super::*;

    /// A node that reboots together with its keepers waits for all of them.
    #[test]
    #[should_panic(expected = "partitions wait for a stranger")]
    fn no_partition_waits_for_a_stranger_nor_after_mere_crashes_for_a_mate() {
        let all = violations(&SHAPES, |story| story.restart_without_one(false));
        let is_refusal = |it: &_| matches!(it, Violation::Stuck(why) if why.starts_with(REFUSES));
        assert!(all.iter().all(is_refusal), "{all:?}");
        assert!(all.is_empty(), "partitions wait for a stranger");
    }
}
