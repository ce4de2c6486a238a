//! Draws the reads that may be old, on the keys that all other calls use.

use edgeward_node::{Answer, Operation, Recent};
use edgeward_store::{Read, Version};
use edgeward_topology::{NodeId, SiteId};

use super::Call;
use super::workload::{COUNTERS, TEXT_KEYS};
use crate::Cluster;
use crate::agenda::MS;
use crate::keys::key;

/// A server gives up on a read at its timeout, and here nothing does. So it outlasts the three questions that one may need.
const TIMEOUT_MS: u32 = 13_000;

impl Cluster {
    /// One player asks the same of one node several times, so that its answer is kept and renewed.
    pub(super) fn next_recent_reads(&mut self) {
        let partition = self.dice.index(self.clients.workload.homes.len());
        let is_match = partition >= self.plan.partitions.len();
        if is_match && !self.checks.matches.is_issued(self.addresses[partition].id()) {
            return;
        }
        let site = self.clients.workload.homes[partition];
        let node = match self.clients.leaders.get(&partition) {
            Some(leader) if self.dice.percent(40) => *leader,
            _ => NodeId(self.dice.index(self.machines.len()) as u16),
        };
        let max_age_ms = self.dice.percent(80).then(|| self.dice.scale(1..=3000) as u32);
        let at_least = match max_age_ms.is_none() || self.dice.percent(20) {
            true => self.last_written(partition),
            false => Version(0),
        };
        let (mut read, mut delay) = (self.draw_recent_read(), 1);
        for _ in 0..self.dice.within(1..=4) {
            let recent = Recent { read: read.clone(), max_age_ms, at_least };
            self.call_nearby((partition, site), node, recent, delay);
            delay += self.dice.scale(MS..=1000 * MS);
            if self.dice.percent(30) {
                read = self.draw_recent_read();
            }
        }
    }

    /// Follows an acknowledged write with a read at a node that may not have heard of it.
    pub(super) fn read_nearby_after_write(&mut self, at: (usize, SiteId), node: NodeId) {
        let max_age_ms = Some(self.dice.scale(1..=3000) as u32);
        let recent = Recent { read: self.draw_recent_read(), max_age_ms, at_least: Version(0) };
        self.call_nearby(at, node, recent, 1);
    }

    fn call_nearby(&mut self, at: (usize, SiteId), node: NodeId, recent: Recent, delay: u64) {
        let call = Call::new(Some(at.0), Operation::Recent(Box::new(recent)), at.1);
        self.begin_call(Call { via: Some(node), timeout_ms: TIMEOUT_MS, ..call }, delay);
    }

    /// There are few, so that most have been asked before.
    fn draw_recent_read(&mut self) -> Read {
        match self.dice.index(5) {
            0 => Read::Get { key: key(self.dice.within(0..=TEXT_KEYS + COUNTERS - 1)) },
            1 => Read::Get { key: key(TEXT_KEYS) },
            2 => Read::Count { start: key(0), end: None },
            _ => Read::Scan { start: key(0), end: None, limit: 0 },
        }
    }

    fn last_written(&self, partition: usize) -> Version {
        let calls = self.clients.calls.iter().rev().take(200);
        let mut own = calls.filter(|it| it.partition == Some(partition));
        let written = own.find_map(|it| match &it.result {
            Some(Ok(Answer::Written(written))) => Some(written.version),
            _ => None,
        });
        written.unwrap_or(Version(0))
    }
}
