//! Judges a partition by what its replicas say of their states, when some are damaged.
//!
//! A damaged replica votes, but neither leads nor sends a snapshot, and has dropped the slots that it
//! applied. So there can be no leader unless a sound replica can reach those slots from the logs.

use std::ops::RangeInclusive;

use edgeward_client::api::inspect_partitions_response::{Health, Record};
use serde::{Deserialize, Serialize};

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
    logged: RangeInclusive<u64>,
}

impl Replicas {
    pub(crate) fn add(&mut self, node: u32, record: &Record) {
        let generation = record.floor.unwrap_or_default().generation;
        let (health, logged) = (record.health(), record.first_logged..=record.last_logged);
        self.0.push(Replica { node, generation, health, applied: record.applied, logged });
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
