//! Finds, saves and releases forked replicas, which hold confirmed writes that their partitions' leaders lack.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::{
    Ballot, InspectPartitionsRequest, ListRecordsRequest, NodeStatus, Stats, is_registry,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::clock::unix_ms;
use crate::directory::SYSTEM_KEYSPACE;
use crate::evidence::{NODES_AT_ONCE, nodes};
use crate::format::{Manifest, Writer, name_of};
use crate::image::public_name;
use crate::own_copy::Source;
use crate::survey::ANSWER_WITHIN;
use crate::take::describe;
use crate::{Admin, Backup, Place, Remnant};

/// Forked replicas of one keyspace. Those of a partition are of one generation, so that one copy can stand for all.
pub struct Forks {
    /// Its name.
    pub keyspace: String,
    /// By partition and node. `None` if the copy is damaged, or is half of a restore.
    pub copies: Copies,
}

type Copies = BTreeMap<(Bytes, u32), Option<Remnant>>;

/// What the nodes have said of their forks.
#[derive(Default)]
pub struct FoundForks {
    /// Those that could be read.
    pub forks: Vec<Forks>,
    /// The nodes that did not answer, or had yet to count. They may have more.
    pub unheard: Vec<u32>,
    /// Why some that a node has counted could not be read.
    pub failures: Vec<anyhow::Error>,
}

impl Forks {
    /// Changes nothing. Forks that cannot be read hold up no others.
    pub async fn find(admin: &Admin) -> FoundForks {
        let (mut found, mut by_keyspace) = (FoundForks::default(), BTreeMap::<_, Copies>::new());
        for (node, stats) in all_stats(admin).await {
            found.unheard.extend(stats.as_ref().is_none_or(|it| it.counting).then_some(node));
            for keyspace in BTreeSet::from_iter(stats.unwrap_or_default().forked.into_keys()) {
                match copies(admin, &keyspace, node).await {
                    Ok(copies) => by_keyspace.entry(keyspace).or_default().extend(copies),
                    Err(error) => found.failures.push(
                        error.context(format!("cannot read the forks of {keyspace} on n{node}")),
                    ),
                }
            }
        }
        let all = by_keyspace.into_iter().map(|(keyspace, copies)| Self { keyspace, copies });
        FoundForks { forks: all.flat_map(Self::by_generation).collect(), ..found }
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
        let mut writer = Writer::new(root, manifest(admin, keyspace).await?);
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

/// The settings of an edition that has been dropped are gone, so it takes those of the built-in `local`.
async fn manifest(admin: &Admin, edition: &str) -> Result<Manifest> {
    if !edition.contains('@') || admin.newest_keyspace(edition).await?.is_some() {
        return describe(admin, edition).await;
    }
    let (like, keyspace) = (describe(admin, "local").await?, public_name(edition));
    Ok(Manifest {
        name: name_of(keyspace, like.started_ms, rand::random()),
        keyspace: keyspace.into(),
        edition: like.edition.as_ref().map(|_| edition.into()),
        ..like
    })
}

fn is_clients(keyspace: &str, name: &[u8]) -> bool {
    keyspace != SYSTEM_KEYSPACE && !is_registry(name)
}

async fn all_stats(admin: &Admin) -> Vec<(u32, Option<Stats>)> {
    let all = all_statuses(admin).await.into_iter();
    all.map(|(node, status)| (node, status.and_then(|it| it.stats))).collect()
}

/// Of each node, `None` if it does not answer. One that is counting is given some time to finish.
pub(crate) async fn all_statuses(admin: &Admin) -> Vec<(u32, Option<NodeStatus>)> {
    let status = async |node| {
        let deadline = Instant::now() + ANSWER_WITHIN;
        loop {
            let status = timeout(ANSWER_WITHIN, admin.client.status(node)).await;
            let status = status.ok().and_then(Result::ok);
            let is_counting = status.iter().flat_map(|it| &it.stats).any(|it| it.counting);
            if !is_counting || Instant::now() >= deadline {
                return (node, status);
            }
            sleep(ANSWER_WITHIN / 20).await;
        }
    };
    let all = Vec::from_iter(admin.client.topology().zones.iter().flat_map(nodes));
    stream::iter(all).map(&status).buffered(NODES_AT_ONCE).collect().await
}

async fn copies(admin: &Admin, keyspace: &str, node: u32) -> Result<Copies> {
    let look = async |partition: Bytes| {
        let source = Source { admin, keyspace, partition: &partition, node };
        source.inspect(None).await.map(|copy| ((partition, node), copy))
    };
    let copies = stream::iter(names(admin, keyspace, node).await?).map(&look);
    copies.buffered(admin.pace.parallel).try_collect().await
}

pub(crate) async fn names(admin: &Admin, keyspace: &str, node: u32) -> Result<Vec<Bytes>> {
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
