//! The partitions that a restore takes back, and those that it leaves as they are.
//!
//! **The rule: an item is at risk if both sides have changed since the backup.** A finished trade or transfer leaves
//! no record, but it raises the version of each partition that it writes. What cannot be compared counts as changed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use edgeward_client::api::{ExportPartitionRequest, ListKeyspacesRequest, is_registry};
use edgeward_client::{ClusterClient, Error};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::clearing::Clearing;
use crate::clock::unix_ms;
use crate::image::Image;
use crate::loader::Loader;
use crate::source::has_ended;
use crate::{Admin, Manifest, Target};

/// How many partitions of each side a refusal names.
const NAMED: usize = 20;

/// The version of each partition that a backup would bring back.
#[derive(Default)]
pub(crate) struct Versions(BTreeMap<Bytes, u64>);

impl Versions {
    pub(crate) fn note(&mut self, image: &Image) {
        let is_over = image.is_deleted || image.expiry.is_some_and(|it| it.left_ms(unix_ms()) == 0);
        if !is_over && !is_registry(&image.name) {
            self.0.insert(image.name.clone(), image.version);
        }
    }
}

/// One restore, before its first change.
pub(crate) struct Comparison<'a> {
    pub(crate) admin: &'a Admin,
    pub(crate) manifest: &'a Manifest,
    pub(crate) target: &'a Target,
    /// Whether the backup is known to be of another keyspace or cluster.
    pub(crate) is_foreign: bool,
    pub(crate) saved: &'a Versions,
    /// The partitions to load, and those to delete.
    pub(crate) names: &'a BTreeSet<Bytes>,
    pub(crate) clearing: &'a Clearing,
}

/// The partitions of a keyspace that have changed since its backup.
#[derive(Default)]
pub(crate) struct Sides {
    /// They are overwritten, or deleted.
    replaced: BTreeSet<Bytes>,
    /// They have been deleted, and come back.
    revived: BTreeSet<Bytes>,
    pub(crate) kept: BTreeSet<Bytes>,
    /// They have been deleted, and stay so.
    gone: BTreeSet<Bytes>,
    /// Those to be loaded that a restore has emptied already.
    pub(crate) closed: BTreeSet<Bytes>,
}

enum Live {
    At(u64),
    /// Its leader answers, but it cannot be read.
    Held(Error),
    Closed,
    Deleted,
}

impl Comparison<'_> {
    /// Fails if a name that is to be loaded or deleted cannot be reached, since all the others would stay closed for it.
    pub(crate) async fn sides(&self, loader: &Loader<'_>) -> Result<Sides> {
        let Self { admin, names, clearing, target: Target { keyspace, .. }, .. } = *self;
        let (listed, unread) = admin.partitions(keyspace, Bytes::new()).await?;
        let listed = BTreeSet::from_iter(listed.into_iter().map(|it| it.partition));
        let reach =
            async |name: &Bytes| loader.reach(name).await.map_err(|it| self.failure(name, &it));
        let unlisted = stream::iter(names.difference(&listed)).map(&reach);
        unlisted.buffer_unordered(admin.pace.reads).try_collect::<()>().await?;

        let mut sides = Sides { kept: BTreeSet::from_iter(unread), ..Sides::default() };
        let read = async |name: &Bytes| (name.clone(), self.weigh(name).await);
        let mut reads = stream::iter(&listed).map(&read).buffer_unordered(admin.pace.reads);
        let (mut deleted, mut held) = (self.saved.0.clone(), None);
        // A fork has other writes under the same versions.
        let is_comparable = !self.is_foreign && self.manifest.salvaged.is_none();
        while let Some((name, found)) = reads.next().await {
            let (live, stays) = found.map_err(|it| self.failure(&name, &it))?;
            if matches!(live, Live::Deleted) {
                continue;
            }
            if let Live::Held(error) = &live {
                held.get_or_insert_with(|| self.failure(&name, error));
            }
            let saved = deleted.remove(&name).filter(|_| is_comparable);
            match live {
                _ if clearing.doomed.contains(&name) => {
                    !clearing.is_resumed && sides.replaced.insert(name)
                }
                Live::At(version) if saved == Some(version) => false,
                _ if stays => sides.kept.insert(name),
                Live::Closed => sides.closed.insert(name),
                _ => sides.replaced.insert(name),
            };
        }
        // A hold may be waiting for a closed partition, which only going on can open.
        if let Some(failure) = held.filter(|_| sides.closed.is_empty()) {
            return Err(failure);
        }
        let were_here = deleted.into_keys().filter(|it| !self.is_foreign || listed.contains(it));
        (sides.revived, sides.gone) = were_here.partition(|it| names.contains(it));
        Ok(sides)
    }

    /// How a listed partition stands, and whether it stays as it is.
    async fn weigh(&self, name: &Bytes) -> Result<(Live, bool), Error> {
        let (is_loaded, live) = (self.names.contains(name), self.read(name).await);
        if !is_loaded && !self.clearing.doomed.contains(name) {
            return Ok((live.unwrap_or(Live::Closed), true));
        }
        let may_stay = is_loaded && !self.target.overwrite;
        Ok(match live {
            Ok(live @ Live::At(_)) => (live, may_stay && self.has_keys(name).await?),
            Ok(live) => (live, false),
            Err(error) => (Live::Held(error), self.has_keys(name).await? && may_stay),
        })
    }

    fn failure(&self, name: &Bytes, error: &Error) -> anyhow::Error {
        let (keyspace, name) = (&self.target.keyspace, name.escape_ascii());
        anyhow!("cannot restore {keyspace}/{name}: {error}. No partition was changed")
    }

    /// Names both sides, if an item may have passed between them.
    pub(crate) async fn risk(&self, sides: &Sides, loader: &Loader<'_>) -> Result<Option<String>> {
        let full_name = |it: &Bytes| format!("{}/{}", self.target.keyspace, it.escape_ascii());
        let mut staying = self.keyspaces_that_stay().await?;
        staying.extend(sides.kept.iter().take(NAMED + 1).map(full_name));
        // Between two that are both deleted there is no item left to lose or double.
        let revived = (!staying.is_empty()).then_some(&sides.revived).into_iter().flatten();
        staying.extend(sides.gone.iter().take(NAMED + 1).map(full_name));
        if staying.is_empty() {
            return Ok(None);
        }
        let if_due = async |name: &Bytes| {
            let has_begun = loader.has_begun(name).await.map_err(|it| self.failure(name, &it))?;
            anyhow::Ok((!has_begun).then(|| full_name(name)))
        };
        let asked =
            stream::iter(sides.replaced.iter().chain(&sides.closed).chain(revived)).map(&if_due);
        let due = asked.buffered(self.admin.pace.parallel).try_filter_map(async |it| Ok(it));
        let going_back: Vec<_> = due.take(NAMED + 1).try_collect().await?;
        Ok((!going_back.is_empty()).then(|| {
            format!(
                "these have changed since the backup, and would go back: {}\n  these may have traded \
                 with them, and would not: {}",
                list(going_back),
                list(staying)
            )
        }))
    }

    /// The other keyspaces that have partitions. The rest of a cut is expected to go back with a whole backup.
    async fn keyspaces_that_stay(&self) -> Result<Vec<String>> {
        let Self { admin, manifest, target, .. } = *self;
        let mut staying = Vec::new();
        if target.keyspace != manifest.keyspace {
            return Ok(staying);
        }
        let all = admin.call(async |mut it| it.list_keyspaces(ListKeyspacesRequest {}).await);
        for name in all.await?.keyspaces.into_iter().map(|it| it.name) {
            let goes_back = name == target.keyspace
                || target.partitions.is_empty() && manifest.is_cut_with(&name);
            if !goes_back && admin.partitions(&name, Bytes::new()).await? != Default::default() {
                staying.push(format!("all of {name}"));
            }
        }
        Ok(staying)
    }

    async fn read(&self, name: &Bytes) -> Result<Live, Error> {
        let request = ExportPartitionRequest {
            keyspace: self.target.keyspace.clone(),
            partition: name.clone(),
            start: Bytes::from_static(&[u8::MAX; 16]),
            ..Default::default()
        };
        let ask = async |mut node: ClusterClient| match node.export_partition(request.clone()).await
        {
            Ok(page) => Ok(page.map(|it| match it.deleted {
                true => Live::Deleted,
                false => Live::At(it.summary.unwrap_or_default().version),
            })),
            Err(status) if status.message().contains("being restored from a backup") => {
                Ok(tonic::Response::new(Live::Closed))
            }
            Err(status) if status.message().contains("has yet to be restored") => {
                Ok(tonic::Response::new(Live::Deleted))
            }
            Err(status) => Err(status),
        };
        self.admin.pay(0).await;
        match self.admin.call(ask).await {
            Err(error) if has_ended(&error) => Ok(Live::Deleted),
            live => live,
        }
    }

    async fn has_keys(&self, name: &Bytes) -> Result<bool, Error> {
        match self.admin.client.partition(&*self.target.keyspace, name.clone()).locate().await {
            Err(error) if has_ended(&error) => Ok(false),
            location => Ok(location?.bytes > 0),
        }
    }
}

fn list(mut names: Vec<String>) -> String {
    let more = if names.len() > NAMED { ", and more" } else { "" };
    names.truncate(NAMED);
    names.join(", ") + more
}
