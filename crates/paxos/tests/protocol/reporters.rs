//! Seeded walks in which one write waits for its quorum, while voters and reporters restart between reports.
//!
//! The [other walks](crate::walks) seldom keep a leader, and keep it in the dark, for that long. And they
//! notice a forgotten write only if just the wrong nodes then elect. These ask after each step whether a quorum
//! of its voters still holds it, or knows that it may have forgotten.

use std::collections::BTreeSet;

use edgeward_paxos::{Configuration, Member, Mistake};
use edgeward_topology::Tolerance;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::harness::{Node, configuration};
use crate::stories::Story;
use crate::walks::scale;

/// Each group is a zone. The leader is n1.
const PLACES: [(&str, u64); 4] = [
    ("n1,n2,n3", 2000),
    ("n1,n2,n3,n4,n5", 10_000),
    ("n1,n2,n3/n4,n5,n6/n7,n8,n9", 20_000),
    ("n1,n2,n3/n4,n5,n6/n7,n8,n9/n10,n11,n12/n13,n14,n15", 1000),
];

#[test]
fn no_quorum_forgets_a_write_although_reporters_restart_between_reports() {
    for (place, seeds) in PLACES {
        assert_eq!(find_loss(place, seeds * scale(), None), None);
    }
}

#[test]
fn these_very_walks_catch_reports_that_do_not_count_together() {
    for (place, seeds) in &PLACES[1..3] {
        assert!(find_loss(place, *seeds, Some(Mistake::CountingEndedReporters)).is_some());
        // That mistake leaves out the test of overlap too, which alone loses nothing here.
        assert_eq!(find_loss(place, *seeds, Some(Mistake::CountingRunsApart)), None);
    }
}

/// The story of the first walk that can lose its write.
fn find_loss(place: &str, seeds: u64, mistake: Option<Mistake>) -> Option<String> {
    let members = configuration(place);
    let (count, zone_size) = (members.members().len(), members.tolerance().group_size());
    let script = format!("found {count} {place}\nold-disks {zone_size}\ncampaign n1 {place}\nrun");
    let opening = Story::new(&script, mistake);
    (0..seeds).into_par_iter().find_map_first(|seed| {
        let (story, random) = (opening.clone(), StdRng::seed_from_u64(seed));
        let (place, voters, script) = (members.clone(), BTreeSet::new(), script.clone());
        let mut walk = Walk { story, random, place, voters, script };
        walk.roam().is_err().then(|| format!("seed {seed}: {}", walk.script.replace('\n', "; ")))
    })
}

struct Walk {
    story: Story,
    random: StdRng,
    place: Configuration,
    /// Those that have ever synced the write.
    voters: BTreeSet<Member>,
    script: String,
}

struct Lost;

impl Walk {
    fn roam(&mut self) -> Result<(), Lost> {
        let place = self.place.clone();
        let (all, data) = (place.members(), place.data_members());
        let leader = all[0];
        data.iter().try_for_each(|it| self.play(&format!("back-up {it}")))?;
        if self.random.random() {
            self.play(&format!("slow-disk {leader}"))?;
        }
        self.play(&format!("propose {leader} x"))?;

        // These vote, and then some of them forget it.
        let Tolerance { f_d, f_z } = place.tolerance();
        let early = &data[data.len() - if f_z > 0 { usize::from(f_d) + 1 } else { 1 }..];
        early.iter().try_for_each(|it| self.play(&format!("run {leader},{it}")))?;
        let old = &early[self.random.random_range(0..early.len())..];
        old.iter().try_for_each(|it| self.play(&format!("roll-back {it}")))?;

        // These report to them, restart, and only then vote.
        let late = &data[1..data.len() - early.len()];
        let reach = *[0.0, 0.7, 1.0].choose(&mut self.random).unwrap();
        for _ in 0..self.random.random_range(1..4) {
            let some = self.some_of(late, 0.6);
            for reporter in &some {
                let askers = self.some_of(old, 0.8);
                askers.iter().try_for_each(|it| self.play(&format!("consult {it} {reporter}")))?;
            }
            self.some_of(&some, 0.8).iter().try_for_each(|it| self.restart(*it))?;
            for voter in self.some_of(&some, 0.8) {
                self.consult_some(voter, old, reach)?;
                self.play(&format!("run {leader},{voter}"))?;
            }
        }
        if !self.is_committed() {
            return Ok(());
        }

        // Those that know of the write, or of those restarts, may forget it in turn.
        let others = Vec::from_iter(data.iter().copied().filter(|it| !old.contains(it)));
        let restarted = self.some_of(&others, 0.5);
        restarted.iter().try_for_each(|it| self.restart(*it))?;
        self.some_of(&restarted, 0.3)
            .iter()
            .try_for_each(|it| self.consult_some(*it, &[], reach))?;
        let silent = *data.choose(&mut self.random).unwrap();
        for asker in old.iter().chain(&restarted) {
            let mut heard = self.some_of(all, 0.95).into_iter().filter(|it| *it != silent);
            heard.try_for_each(|it| self.play(&format!("consult {asker} {it}")))?;
        }
        Ok(())
    }

    /// It hears most of its mates, and others by `reach`. It does not hear the `shunned`.
    fn consult_some(&mut self, at: Member, shunned: &[Member], reach: f64) -> Result<(), Lost> {
        for group in self.place.clone().groups() {
            let chance = if group.contains(&at) { 0.9 } else { reach };
            for other in group.iter().filter(|it| !shunned.contains(it)) {
                if self.random.random_bool(chance) {
                    self.play(&format!("consult {at} {other}"))?;
                }
            }
        }
        Ok(())
    }

    fn restart(&mut self, node: Member) -> Result<(), Lost> {
        let Tolerance { f_d, f_z } = self.place.tolerance();
        let is_old = |it: &&Member| **it == node || self.story.world.node(**it).is_old();
        let beyond = self.place.groups().filter(|it| it.iter().filter(is_old).count() > f_d.into());
        let goes_back = beyond.count() <= f_z.into() && self.random.random();
        self.play(&format!("{} {node}", if goes_back { "roll-back" } else { "crash" }))
    }

    /// In any order.
    fn some_of(&mut self, members: &[Member], chance: f64) -> Vec<Member> {
        let mut some = members.to_vec();
        some.retain(|_| self.random.random_bool(chance));
        some.shuffle(&mut self.random);
        some
    }

    fn is_committed(&self) -> bool {
        self.story.world.ledger.committed(0).next().is_some()
    }

    fn play(&mut self, line: &str) -> Result<(), Lost> {
        self.story.command(line);
        self.script.extend(["\n", line]);
        let world = &self.story.world;
        let holds = |node: &&Node| !node.acceptor().unwrap().log().is_empty();
        self.voters
            .extend(world.nodes().filter(holds).filter(|it| it.unsynced() == 0).map(|it| it.me));
        let denies = |node: &Node| {
            !holds(&node) && node.acceptor().unwrap().has_caught_up(node.neighbours())
        };
        let remembers = |it| self.voters.contains(&it) && !denies(world.node(it));
        let is_lost = self.is_committed() && !self.place.is_replication_quorum(remembers);
        if is_lost || world.ledger.violation.is_some() { Err(Lost) } else { Ok(()) }
    }
}
