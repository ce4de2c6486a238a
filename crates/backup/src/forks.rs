//! Finds, saves and releases forked replicas, which hold confirmed writes that their partitions' leaders lack.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use edgeward_client::api::{
    Ballot, InspectPartitionsRequest, ListRecordsRequest, Stats, is_registry,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::clock::unix_ms;
use crate::directory::SYSTEM_KEYSPACE;
use crate::evidence::{NODES_AT_ONCE, nodes};
use crate::format::Writer;
use crate::own_copy::Source;
use crate::survey::ANSWER_WITHIN;
use crate::take::describe;
use crate::{Admin, Backup, Place, Remnant};

/// Forked replicas of one keyspace. Those of a partition are of one generation, so that one copy can stand for all.
pub struct Forks {
    /// Its name.
    pub keyspace: String,
    /// By partition and node. `None` if the copy is damaged, or is half of a restore.
    pub copies: BTreeMap<(Bytes, u32), Option<Remnant>>,
}

impl Forks {
    /// Those of the nodes that answer. Changes nothing.
    pub async fn find(admin: &Admin) -> Result<Vec<Self>> {
        let mut found = BTreeMap::<String, BTreeMap<_, _>>::new();
        for (node, stats) in all_stats(admin).await {
            for keyspace in BTreeSet::from_iter(stats.forked.keys()) {
                let look = async |partition: Bytes| {
                    let source = Source { admin, keyspace, partition: &partition, node };
                    source.inspect(None).await.map(|copy| ((partition, node), copy))
                };
                let copies = stream::iter(names(admin, keyspace, node).await?).map(&look);
                let copies: Vec<_> = copies.buffered(admin.pace.parallel).try_collect().await?;
                found.entry(keyspace.clone()).or_default().extend(copies);
            }
        }
        let all = found.into_iter().map(|(keyspace, copies)| Self { keyspace, copies });
        Ok(all.flat_map(Self::by_generation).collect())
    }

    /// A partition that was given up twice has two forks, and each has writes that the other lacks.
    fn by_generation(self) -> Vec<Self> {
        let Self { keyspace, copies } = self;
        let mut generations = BTreeMap::<Bytes, BTreeSet<u32>>::new();
        for ((name, _), copy) in &copies {
            generations.entry(name.clone()).or_default().extend(copy.map(|it| it.stamp.0));
        }
        let mut turns = BTreeMap::<usize, BTreeMap<_, _>>::new();
        for (key, copy) in copies {
            let turn = copy.map_or(0, |it| generations[&key.0].range(..it.stamp.0).count());
            turns.entry(turn).or_default().insert(key, copy);
        }
        turns.into_values().map(|copies| Self { keyspace: keyspace.clone(), copies }).collect()
    }

    /// Writes the newest copy of each partition into a new folder of `root`, unless none holds anything of a client's.
    pub async fn save(&self, admin: &Admin, root: &Place) -> Result<Option<Backup>> {
        let Self { keyspace, copies } = self;
        let whole = copies.iter().filter_map(|((name, _), copy)| Some((name, (*copy)?)));
        let mut whole = Vec::from_iter(whole.filter(|(name, _)| is_clients(keyspace, name)));
        if whole.is_empty() {
            return Ok(None);
        }
        whole.sort_by_key(|(_, it)| (it.stamp, it.version, it.committed));
        let mut newest = BTreeMap::<_, Remnant>::new();
        for (name, copy) in whole {
            // A later ballot may have reached a member before its snapshot did.
            if newest.get(name).is_none_or(|best| best.committed <= copy.version) {
                newest.insert(name, copy);
            }
        }
        let mut writer = Writer::new(root, describe(admin, keyspace).await?);
        writer.manifest.salvaged = Some("forked replicas".into());
        for (partition, copy) in newest {
            let all = copies.range((partition.clone(), 0)..=(partition.clone(), u32::MAX));
            let copy = copy.latest(all.filter_map(|(_, it)| *it));
            let source = Source { admin, keyspace, partition, node: copy.node };
            writer.add(&source.whole(copy).await?).await?;
        }
        writer.manifest.finished_ms = unix_ms();
        writer.finish().await.map(Some)
    }

    /// Leaves out the copies that [`Self::save`] does not stand for, and returns their partitions and nodes.
    /// Those are the unreadable ones, and the cluster's own, whose entries no restore could use.
    pub fn spare_unsaved(&mut self) -> Vec<(Bytes, u32)> {
        let Self { keyspace, copies } = self;
        let unsaved =
            copies.extract_if(.., |(name, _), it| it.is_none() || !is_clients(keyspace, name));
        unsaved.map(|(key, _)| key).collect()
    }

    /// Has each replica drop its copy, and follow the other history. One that has forked anew keeps that copy.
    pub async fn release(&self, admin: &Admin) -> Result<()> {
        let release = async |((partition, node), copy): (&(Bytes, u32), &Option<Remnant>)| {
            let source = Source { admin, keyspace: &self.keyspace, partition, node: *node };
            let (generation, round, candidate, hop) = copy.unwrap_or_default().stamp;
            source.inspect(Some(Ballot { generation, round, candidate, hop })).await.map(drop)
        };
        let all = stream::iter(&self.copies).map(&release);
        all.buffer_unordered(admin.pace.parallel).try_collect().await
    }
}

/// Fails if a node that answers has a forked replica in `keyspace`, which no backup can take once that is gone.
pub(crate) async fn check_unforked(admin: &Admin, keyspace: &str) -> Result<()> {
    for (node, stats) in all_stats(admin).await {
        ensure!(
            !stats.forked.contains_key(keyspace),
            "n{node} has forked replicas in {keyspace}: save them first, with `edgeward forks release`"
        );
    }
    Ok(())
}

fn is_clients(keyspace: &str, name: &[u8]) -> bool {
    keyspace != SYSTEM_KEYSPACE && !is_registry(name)
}

/// Those of the nodes that answer.
async fn all_stats(admin: &Admin) -> impl Iterator<Item = (u32, Stats)> {
    let stats = async |node| {
        let status = timeout(ANSWER_WITHIN, admin.client.status(node)).await.ok()?.ok()?;
        Some((node, status.stats?))
    };
    let all = Vec::from_iter(admin.client.topology().zones.iter().flat_map(nodes));
    let answers = stream::iter(all).map(&stats).buffered(NODES_AT_ONCE).collect::<Vec<_>>();
    answers.await.into_iter().flatten()
}

async fn names(admin: &Admin, keyspace: &str, node: u32) -> Result<Vec<Bytes>> {
    let (mut cluster, mut names) = (admin.client.cluster(Some(node)).await?, Vec::new());
    let mut next = Some(0);
    while let Some(start) = next {
        let (keyspace, registry) = (keyspace.into(), Bytes::new());
        let request = ListRecordsRequest { keyspace, registry, start, only_forked: true };
        let page = admin.client.in_time(async { Ok(cluster.list_records(request).await?) }).await?;
        names.extend(page.partitions);
        next = page.next;
    }
    Ok(names)
}

impl Source<'_> {
    /// First releases the fork that has `saved_stamp`, if that is given.
    async fn inspect(&self, saved_stamp: Option<Ballot>) -> Result<Option<Remnant>> {
        let (keyspace, partitions) = (self.keyspace.into(), vec![self.partition.clone()]);
        let request = InspectPartitionsRequest {
            keyspace,
            partitions,
            release_forks: saved_stamp.is_some(),
            saved_stamp,
            ..Default::default()
        };
        let mut cluster = self.admin.client.cluster(Some(self.node)).await?;
        let call = async { Ok(cluster.inspect_partitions(request).await?) };
        let mut seen = self.admin.client.in_time(call).await.map_err(|it| self.cannot_read(it))?;
        Ok(seen.records.pop().and_then(|it| Remnant::of(self.node, &it)))
    }
}
