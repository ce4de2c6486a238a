//! Finds the copies that an erasure has not reached, and never will.
//!
//! **The rule: a copy counts by its generation, whether or not its node has yet found it to be a fork.** An erasure is
//! a write, so it reaches only the newest generation. A node that is cut off, or has just returned, knows of no other.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use edgeward_client::api::inspect_partitions_response::{Health, Record};
use edgeward_client::api::{InspectPartitionsRequest, ListKeyspacesRequest};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::admin::ATTEMPT;
use crate::evidence::{INSPECTED_AT_ONCE, NODES_AT_ONCE, nodes};
use crate::image::public_name;
use crate::survey::ANSWER_WITHIN;
use crate::{Admin, forks};

/// An edition, and a name in it.
pub(crate) type Address = (String, Bytes);

pub(crate) struct Search<'a> {
    pub(crate) admin: &'a Admin,
    pub(crate) keyspace: &'a str,
    pub(crate) names: &'a BTreeSet<Bytes>,
    /// Those that had a partition to take the erasure.
    pub(crate) erased: BTreeSet<Address>,
    /// The zones that have been given up, even if they are back.
    pub(crate) fenced: BTreeSet<String>,
}

impl Search<'_> {
    /// Names the copies on the nodes that answer. It fails if such a node of a fenced zone cannot say what it has.
    pub(crate) async fn run(&self) -> Result<Vec<String>> {
        let (mut found, mut answering) = (BTreeSet::new(), Vec::new());
        for (node, status) in forks::all_statuses(self.admin).await {
            let Some(status) = status else { continue };
            // One that is starting has none.
            let stats = status.stats.unwrap_or_default();
            answering.push(node);
            for edition in stats.forked.keys().filter(|it| public_name(it) == self.keyspace) {
                let forked = forks::names(self.admin, edition, node).await?.into_iter();
                let wanted = forked.filter(|it| self.names.contains(it));
                found.extend(wanted.map(|it| (edition.clone(), it, node)));
            }
        }
        // A copy of a generation that ended in the ordinary way goes once its node has asked the directory.
        let (deadline, mut inquire) = (Instant::now() + ANSWER_WITHIN, false);
        let outdated = loop {
            match self.outdated(&answering, inquire).await {
                Ok(copies) if copies.iter().all(|it| found.contains(it)) => break copies,
                last if inquire && Instant::now() >= deadline => break last?,
                _ => inquire = true,
            }
            sleep(ANSWER_WITHIN / 10).await;
        };
        found.extend(outdated);
        let show = |(edition, name, node): (String, Bytes, u32)| {
            format!("{edition}/{} on n{node}", name.escape_ascii())
        };
        Ok(found.into_iter().map(show).collect())
    }

    async fn outdated(&self, asked: &[u32], inquire: bool) -> Result<Vec<(String, Bytes, u32)>> {
        let topology = self.admin.client.topology();
        let fenced = topology.zones.iter().filter(|it| self.fenced.contains(&it.name));
        let fenced = BTreeSet::from_iter(fenced.flat_map(nodes));
        let ask = async |node: u32| (node, self.records(node, inquire).await);
        let mut answers = stream::iter(asked.iter().copied()).map(&ask).buffered(NODES_AT_ONCE);
        let (mut newest, mut copies) = (BTreeMap::<Address, u32>::new(), Vec::new());
        while let Some((node, records)) = answers.next().await {
            let records = match records {
                Err(_) if !fenced.contains(&node) => continue,
                records => records.with_context(|| {
                    format!("n{node}, whose zone was given up, has yet to say what it holds")
                })?,
            };
            for (address, label, record) in records {
                let known = newest.entry(address.clone()).or_default();
                *known = record.floor.unwrap_or_default().generation.max(*known);
                copies.extend(generation_held(&record).map(|it| (address, label, node, it)));
            }
        }
        copies.retain(|(address, _, node, generation)| {
            *generation < newest[address] || fenced.contains(node) && !self.erased.contains(address)
        });
        Ok(copies.into_iter().map(|((_, name), label, node, _)| (label, name, node)).collect())
    }

    /// In each edition that the node itself knows of, since its catalog may be old. Each has that edition's label.
    async fn records(&self, node: u32, inquire: bool) -> Result<Vec<(Address, String, Record)>> {
        let mut cluster = timeout(ATTEMPT, self.admin.client.cluster(Some(node))).await??;
        let request = ListKeyspacesRequest { all_editions: true, newest: false };
        let editions = timeout(ATTEMPT, cluster.list_keyspaces(request)).await??.into_inner();
        let (names, mut all) = (Vec::from_iter(self.names.iter().cloned()), Vec::new());
        for it in editions.keyspaces.iter().filter(|it| public_name(&it.name) == self.keyspace) {
            // A node that has missed level 4 knows only of the first edition, and has no name for it.
            let (edition, asked) = match it.edition.is_empty() {
                true => (format!("{}@0", it.name), &it.name),
                false => (it.edition.clone(), &it.edition),
            };
            for names in names.chunks(INSPECTED_AT_ONCE) {
                let (keyspace, partitions) = (asked.clone(), names.to_vec());
                let request = InspectPartitionsRequest {
                    keyspace,
                    partitions,
                    inquire,
                    ..Default::default()
                };
                let seen = timeout(ATTEMPT, cluster.inspect_partitions(request)).await??;
                all.extend(seen.into_inner().records.into_iter().map(|record| {
                    ((edition.clone(), record.partition.clone()), it.name.clone(), record)
                }));
            }
        }
        Ok(all)
    }
}

/// That of the replica's copy, unless it has none or has retired. A fork's floor may be of a later one.
fn generation_held(record: &Record) -> Option<u32> {
    let is_unapplied = record.applied == 0 && record.remnant.is_some();
    let has_values = record.copy.is_some() || is_unapplied || record.health() != Health::Sound;
    let stamp = record.remnant.and_then(|it| it.stamp).or(record.floor);
    has_values.then(|| stamp.unwrap_or_default().generation)
}
