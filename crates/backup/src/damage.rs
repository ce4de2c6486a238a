//! Judges a partition by what its replicas say of their states, when some are damaged.
//!
//! A damaged replica votes, but neither leads nor sends a snapshot, and has dropped the slots that it
//! applied. So there can be no leader unless a sound replica can reach those slots from the logs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use edgeward_client::api::Ballot;
use edgeward_client::api::inspect_partitions_response::{Hashes, Health, Record};
use edgeward_paxos::Digest;
use serde::{Deserialize, Serialize};

/// How many ways to combine logs that disagree in ballots of one rank are followed. With more, any might be the right one.
const MOST_COMBINATIONS: usize = 256;

/// A replica whose state is damaged. Writing its partition off deletes what is left of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damaged {
    /// Who has it.
    pub node: u32,
    pub(crate) generation: u32,
    /// The last slot that it has applied, and the last that it has.
    pub(crate) slots: (u64, u64),
}

/// Those that the nodes have of one partition.
#[derive(Default)]
pub(crate) struct Replicas(Vec<Replica>);

struct Replica {
    node: u32,
    generation: u32,
    health: Health,
    applied: u64,
    /// It may have holes, and values that were never committed.
    logged: RangeInclusive<u64>,
    hashes: Option<Hashes>,
}

impl Replicas {
    pub(crate) fn add(&mut self, node: u32, record: &Record) {
        let generation = record.floor.unwrap_or_default().generation;
        let (health, logged) = (record.health(), record.first_logged..=record.last_logged);
        let (applied, hashes) = (record.applied, record.hashes.clone());
        self.0.push(Replica { node, generation, health, applied, logged, hashes });
    }

    /// In order of node.
    pub(crate) fn damaged(&self, generation: u32) -> Vec<Damaged> {
        let mut all = Vec::from_iter(self.of(generation).filter(|it| it.is_damaged()).map(|it| {
            let slots = (it.applied, it.applied.max(*it.logged.end()));
            Damaged { node: it.node, generation, slots }
        }));
        all.sort_by_key(|it| it.node);
        all
    }

    /// Whether one that is damaged may yet take its state up again.
    pub(crate) fn may_retry(&self, generation: u32) -> bool {
        self.of(generation).any(|it| it.health == Health::Damaged)
    }

    /// Whether only damaged states have some committed slot.
    pub(crate) fn lack_a_sound_state(&self, generation: u32) -> bool {
        let reach = |sound: &Replica| {
            let next = |at: &u64| {
                let logs = self.of(generation).filter(|it| it.logged.contains(&(at + 1)));
                logs.map(|it| *it.logged.end()).max()
            };
            std::iter::successors(Some(sound.applied), next).last()
        };
        let needed = self.of(generation).filter(|it| it.is_damaged()).map(|it| it.applied).max();
        self.of(generation).filter(|it| !it.is_damaged()).filter_map(reach).max() < needed
            || self.can_rebuild(generation) == Some(false)
    }

    /// Whether only the hashes of their logs can tell if they lack a sound state.
    pub(crate) fn need_hashes(&self, generation: u32) -> bool {
        self.ahead(generation).is_some() && !self.lack_a_sound_state(generation)
    }

    /// The damaged one that has applied most, if no sound one has applied as much.
    fn ahead(&self, generation: u32) -> Option<&Replica> {
        let first = self.of(generation).max_by_key(|it| (it.applied, !it.is_damaged()));
        first.filter(|it| it.is_damaged())
    }

    /// Whether the logs can bring some sound state to the digest of the one that is ahead, as a candidate
    /// must. That tries only the value with the highest ballot. `None` if it cannot be told.
    fn can_rebuild(&self, generation: u32) -> Option<bool> {
        let goal = self.ahead(generation)?;
        let all = self.of(generation).map(|it| Some((it, it.hashes.as_ref()?)));
        let all: Vec<_> = all.collect::<Option<_>>()?;
        for (sound, own) in all.iter().filter(|(it, _)| !it.is_damaged()) {
            let mut digests = BTreeSet::from([own.digest]);
            for slot in sound.applied + 1..=goal.applied {
                let held = || all.iter().filter_map(|(_, hashes)| entry(hashes, slot));
                let highest = held().map(|(rank, _)| rank).max();
                digests = held()
                    .filter(|(rank, _)| Some(*rank) == highest)
                    .flat_map(|(_, value)| {
                        digests.iter().map(move |it| Digest(*it).then_hashed(value).0)
                    })
                    .collect();
                match digests.len() {
                    0 => break,
                    1..=MOST_COMBINATIONS => {}
                    _ => return None,
                }
            }
            if digests.contains(&goal.hashes.as_ref()?.digest) {
                return Some(true);
            }
        }
        Some(false)
    }

    fn of(&self, generation: u32) -> impl Iterator<Item = &Replica> {
        self.0.iter().filter(move |it| it.generation == generation)
    }
}

impl Replica {
    fn is_damaged(&self) -> bool {
        matches!(self.health, Health::Damaged | Health::GivenUp)
    }
}

/// The rank of the ballot in which a log accepted the slot, and the hash of its value.
fn entry(log: &Hashes, slot: u64) -> Option<([u32; 3], u64)> {
    let value = *log.values.get(log.slots.binary_search(&slot).ok()?)?;
    let stretch = log.stretches.iter().rfind(|it| it.first <= slot);
    // The candidate's run is not shown, and counts for more than the hop.
    let Ballot { generation, round, candidate, .. } =
        stretch.and_then(|it| it.ballot).unwrap_or_default();
    Some(([generation, round, candidate], value))
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::inspect_partitions_response::Stretch;

    use super::*;

    /// Slot n was committed with a value whose hash is n. Each log has these slots and hashes.
    fn record(health: Health, applied: u64, log: &[(u64, u64)]) -> Record {
        let digest = (1..=applied).fold(Digest::default(), Digest::then_hashed).0;
        let (slots, values): (Vec<_>, _) = log.iter().copied().unzip();
        let [first_logged, last_logged] =
            [slots.first(), slots.last()].map(|it| it.copied().unwrap_or_default());
        let (health, hashes) =
            (health.into(), Some(Hashes { digest, slots, values, stretches: Vec::new() }));
        Record { health, applied, first_logged, last_logged, hashes, ..Record::default() }
    }

    fn replicas(records: [Record; 3]) -> Replicas {
        let mut replicas = Replicas::default();
        (0..).zip(records).for_each(|(node, record)| replicas.add(node, &record));
        replicas
    }

    #[test]
    fn logs_that_reach_far_enough_may_yet_lack_a_committed_value() {
        type Log = &'static [(u64, u64)];
        let cases: [(Log, Log, bool, &str); 5] = [
            (&[(7, 7)], &[(8, 8), (9, 9)], false, "they have every value between them"),
            (&[(7, 7), (9, 9)], &[(8, 8)], false, "one fills the other's hole"),
            (&[(7, 7), (8, 0), (9, 0)], &[(8, 8), (9, 9)], false, "one corrects the other"),
            (&[(7, 7), (9, 9)], &[], true, "nobody has slot 8"),
            (&[(7, 7), (8, 8), (9, 0)], &[], true, "slot 9 was given to another value"),
        ];
        for (first, second, is_lost, why) in cases {
            let mut records = [
                record(Health::Sound, 6, first),
                record(Health::Damaged, 9, &[]),
                record(Health::Sound, 0, second),
            ];
            assert_eq!(replicas(records.clone()).lack_a_sound_state(0), is_lost, "{why}");
            records[2].hashes = None;
            let unknown = replicas(records);
            assert!(!unknown.lack_a_sound_state(0) && unknown.need_hashes(0), "{why}");
        }
    }

    /// The first log has the committed values from round 2, and the second other values from these rounds.
    #[test]
    fn a_committed_value_is_of_no_use_while_another_log_outbids_it() {
        let sound = |log: Vec<(u64, u64)>, rounds: &[(u64, u32)]| {
            let mut record = record(Health::Sound, 6, &log);
            let stretch = |&(first, round): &(u64, u32)| Stretch {
                first,
                ballot: Some(Ballot { round, ..Ballot::default() }),
            };
            record.hashes.as_mut().unwrap().stretches = rounds.iter().map(stretch).collect();
            record
        };
        // With the longer logs there are too many combinations to try them all.
        for last in [8, 30] {
            let cases: [(&[_], _); 3] =
                [(&[(7, 1)], false), (&[(7, 3)], true), (&[(7, 1), (last, 3)], true)];
            for (rounds, is_lost) in cases {
                let replicas = replicas([
                    sound((7..=last).map(|it| (it, it)).collect(), &[(7, 2)]),
                    record(Health::Damaged, last, &[]),
                    sound((7..=last).map(|it| (it, 0)).collect(), rounds),
                ]);
                assert_eq!(replicas.lack_a_sound_state(0), is_lost, "{last} {rounds:?}");
            }
        }
    }

    #[test]
    fn no_digest_counts_against_a_sound_state_that_is_as_new() {
        let mut records =
            [Health::Sound, Health::Damaged, Health::Sound].map(|it| record(it, 9, &[]));
        records[1].hashes = Some(Hashes::default());
        let replicas = replicas(records);
        assert!(!replicas.lack_a_sound_state(0) && !replicas.need_hashes(0));
    }
}
