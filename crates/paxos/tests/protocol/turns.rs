//! Seeded walks in which the disks that have a write go back, catch up and are lost in turn, while others gather reports.
//!
//! No more disks have failed at any one time than the tolerance allows. One that went back counts only until
//! it has caught up in this partition. The write is on a bare quorum throughout, so no voter may ever deny it.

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

/// Each group is a zone.
const PLACES: [(&str, u64); 5] = [
    ("n1,n2,n3,n4,n5", 3000),
    ("n1,n2,n3/n4,n5,n6/n7,n8,n9", 6000),
    ("n1,n2,n3", 500),
    ("n1,n2,n3,n4,n5/n6,n7,n8,n9,n10/n11,n12,n13,n14,n15", 300),
    ("n1,n2,n3/n4,n5,n6/n7,n8,n9/n10,n11,n12/n13,n14,n15", 300),
];

#[test]
fn no_voter_denies_a_write_although_disks_fail_in_turn() {
    for (place, seeds) in PLACES {
        assert_eq!(find_loss(place, seeds * scale(), None), None);
    }
}

#[test]
fn these_very_walks_catch_stale_reports() {
    for (place, seeds) in &PLACES[..2] {
        assert!(find_loss(place, *seeds, Some(Mistake::CountingStaleReports)).is_some());
    }
}

/// The story of the first walk that can lose its write, or in which a node never catches up.
fn find_loss(place: &str, seeds: u64, mistake: Option<Mistake>) -> Option<String> {
    let members = configuration(place);
    let (count, zone_size) = (members.members().len(), members.tolerance().group_size());
    let script = format!("found {count} {place}\nold-disks {zone_size}\ncampaign n1 {place}\nrun");
    let opening = Story::new(&script, mistake);
    (0..seeds).into_par_iter().find_map_first(|seed| {
        let (story, random) = (opening.clone(), StdRng::seed_from_u64(seed));
        let (name, place, script) = (place.to_owned(), members.clone(), script.clone());
        let (voters, old, lost, leader) =
            (Vec::new(), BTreeSet::new(), Vec::new(), place.members()[0]);
        let mut walk = Walk { story, random, name, place, voters, old, lost, leader, script };
        let outcome = walk.roam().map(|()| mistake.is_some() || walk.recover());
        (outcome != Ok(true))
            .then(|| format!("seed {seed}, {outcome:?}: {}", walk.script.replace('\n', "; ")))
    })
}

struct Walk {
    story: Story,
    random: StdRng,
    /// The place as a story writes it.
    name: String,
    place: Configuration,
    /// Empty until the write is committed.
    voters: Vec<Member>,
    old: BTreeSet<Member>,
    lost: Vec<Member>,
    /// The last to have campaigned.
    leader: Member,
    script: String,
}

#[derive(Debug, PartialEq)]
struct Denied;

impl Walk {
    fn roam(&mut self) -> Result<(), Denied> {
        let place = self.place.clone();
        let majority = usize::from(place.tolerance().f_d) + 1;
        let voters = Vec::from_iter(place.data_groups().flat_map(|it| &it[..majority]).copied());
        self.play(&format!("each back-up {}", list(&voters)))?;
        self.play(&format!("propose {} x", self.leader))?;
        self.play(&format!("run {}", list(&voters)))?;
        self.play("lose")?;
        self.voters = voters;

        // This one is slow to gather its reports, and gets each only now and then.
        let asker = *self.voters.choose(&mut self.random).unwrap();
        self.fail(asker, "roll-back")?;
        let losses = self.random.random_range(0..3);
        for _ in 0..40 {
            let voter = *self.voters.choose(&mut self.random).unwrap();
            let anyone = *place.members().choose(&mut self.random).unwrap();
            let at = if self.random.random_ratio(3, 4) { asker } else { voter };
            match self.random.random_range(0..20) {
                0..4 if voter != asker => self.fail(voter, "roll-back")?,
                4 if voter != asker && losses > 0 => self.fail(voter, "lose-disk")?,
                5 if anyone != asker && losses > 1 => self.fail(anyone, "lose-disk")?,
                6 if anyone != asker => self.fail(anyone, "crash")?,
                7..11 if voter != asker => self.catch_up(voter)?,
                11 if anyone != asker => self.catch_up(anyone)?,
                12 | 13 => self.hear_of_losses(at)?,
                14 => self.exchange("tell", voter, &[at])?,
                15 => self.exchange("hear", at, &[voter])?,
                16 => {
                    let mut others = place.members().to_vec();
                    others
                        .retain(|it| !self.voters.contains(it) && self.random.random_ratio(9, 10));
                    self.exchange("consult", at, &others)?;
                }
                17 => self.exchange("consult", at, &[anyone])?,
                _ => self.exchange("consult", at, &[voter])?,
            }
        }
        Ok(())
    }

    /// Once all have reported, and again if they are asked to, every node may vote and waits for nobody.
    fn recover(&mut self) -> bool {
        let mut living = self.place.members().to_vec();
        living.retain(|it| !self.lost.contains(it));
        living.into_iter().all(|at| {
            let (played, node) = (self.gather(at), self.story.world.node(at));
            let (acceptor, neighbours) = (node.acceptor().unwrap(), node.neighbours());
            let missing =
                neighbours.missing(acceptor.intents(), acceptor.owes_lost_disk(neighbours));
            played.is_ok() && neighbours.may_vote(acceptor.intents()) && missing.is_empty()
        })
    }

    fn fail(&mut self, node: Member, how: &str) -> Result<(), Denied> {
        let Tolerance { f_d, f_z } = self.place.tolerance();
        let has_failed =
            |it: &&Member| **it == node || self.old.contains(it) || self.lost.contains(it);
        let is_beyond = |it: &&[Member]| it.iter().filter(has_failed).count() > f_d.into();
        let is_too_many = self.place.groups().filter(is_beyond).count() > f_z.into();
        if self.lost.contains(&node) || is_too_many && how != "crash" {
            return Ok(());
        }
        match how {
            "lose-disk" => self.lost.push(node),
            "roll-back" => drop(self.old.insert(node)),
            _ => {}
        }
        self.play(&format!("{how} {node}"))
    }

    fn gather(&mut self, at: Member) -> Result<(), Denied> {
        self.hear_of_losses(at)?;
        let mut all = self.place.members().to_vec();
        all.shuffle(&mut self.random);
        self.exchange("consult", at, &all)?;
        let stale = self.story.world.node(at).stale();
        self.exchange("consult", at, &stale)
    }

    /// Only the voters are ever sent the write.
    fn catch_up(&mut self, at: Member) -> Result<(), Denied> {
        self.gather(at)?;
        if !self.old.contains(&at) || self.lost.contains(&at) {
            return Ok(());
        }
        if self.lost.contains(&self.leader) || self.story.world.node(self.leader).leader().is_none()
        {
            let mut holders = self.voters.clone();
            holders.retain(|it| !self.old.contains(it) && !self.lost.contains(it));
            let Some(&next) = holders.choose(&mut self.random) else { return Ok(()) };
            let rival = std::mem::replace(&mut self.leader, next);
            let mut living = self.place.members().to_vec();
            living.retain(|it| !self.lost.contains(it));
            self.gather(next)?;
            self.play(&format!("campaign {next} {} {rival}", self.name))?;
            self.play(&format!("run {} -accept -snapshot", list(&living)))?;
        }
        let leader = self.leader;
        self.play(&format!("ask-for-slots {at} {leader}"))?;
        self.play(&format!("resend {leader}"))?;
        self.play(&format!("run {leader},{at}"))?;
        self.play("lose")
    }

    fn hear_of_losses(&mut self, at: Member) -> Result<(), Denied> {
        let verb = |it: &Member| {
            if it.node.0.is_multiple_of(2) { "hear-removed" } else { "hear-replaced" }
        };
        let lost = if self.lost.contains(&at) { Vec::new() } else { self.lost.clone() };
        lost.iter().try_for_each(|it| self.play(&format!("{} {at} {it}", verb(it))))
    }

    fn exchange(&mut self, verb: &str, at: Member, others: &[Member]) -> Result<(), Denied> {
        for other in others.iter().filter(|it| **it != at) {
            if !self.lost.contains(&at) && !self.lost.contains(other) {
                self.play(&format!("{verb} {at} {other}"))?;
            }
        }
        Ok(())
    }

    fn play(&mut self, line: &str) -> Result<(), Denied> {
        self.story.command(line);
        self.script.extend(["\n", line]);
        let world = &self.story.world;
        let has_caught_up = |it: &Node| it.acceptor().unwrap().has_caught_up(it.neighbours());
        let denies = |it: &Node| it.acceptor().unwrap().log().is_empty() && has_caught_up(it);
        let is_denied = self.old.iter().any(|it| denies(world.node(*it)));
        self.old.retain(|it| !has_caught_up(world.node(*it)));
        if is_denied || world.ledger.violation.is_some() { Err(Denied) } else { Ok(()) }
    }
}

fn list(members: &[Member]) -> String {
    Vec::from_iter(members.iter().map(Member::to_string)).join(",")
}
