//! The partitions that a restore takes back, and those that it leaves as they are.
//!
//! **The rule: an item is at risk if both sides have changed since the backup.** A finished trade or transfer leaves
//! no record, but it raises the version of each partition that it writes. What cannot be compared counts as changed.
//!
//! **A partition goes back only if this command has yet to replace it, or would if given the rest of its cut.** All
//! others stay, even those that an earlier run has loaded.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use edgeward_client::api::{ExportPartitionRequest, ListKeyspacesRequest, ends_at_ms, is_registry};
use edgeward_client::{ClusterClient, Error, TransferKey};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::clearing::Clearing;
use crate::clock::unix_ms;
use crate::image::Image;
use crate::loader::{Loader, Stage};
use crate::source::{Source, has_ended};
use crate::{Admin, Backup, Target};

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
    pub(crate) backup: &'a Backup,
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

/// Partitions that a restore is to replace, by how far it has come with them.
#[derive(Default)]
struct Stages {
    due: BTreeSet<Bytes>,
    /// Whether any of those is surely left to do. The others may be an earlier run's work, or past restoring.
    is_any_sure: bool,
    done: BTreeSet<Bytes>,
}

/// The full names of changed partitions that do not go back.
#[derive(Default)]
struct Staying {
    live: Vec<String>,
    deleted: Vec<String>,
}

/// Whether a live partition, the first, is unchanged from a saved one.
type Likeness = fn(&Image, &Image) -> bool;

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
        let is_comparable = !self.is_foreign && self.backup.manifest.salvaged.is_none();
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
        let replaced = self.stages(sides.replaced.union(&sides.closed), sides, loader).await?;
        let revived = self.stages(&sides.revived, sides, loader).await?;
        // A run that only finishes what another has begun takes no new risk with these.
        let does_more = replaced.is_any_sure || revived.is_any_sure;
        let loaded = if does_more { [replaced.done, revived.done] } else { Default::default() };
        let mut staying = self.staying(sides, loaded, has_same_values).await?;
        self.add_staying_elsewhere(&mut staying, does_more).await?;
        // Between two that are both deleted there is no item left to lose or double.
        let returning = revived.due.iter().filter(|_| !staying.live.is_empty());
        let going_back = self.full_names(replaced.due.iter().chain(returning));
        let staying = [staying.live, staying.deleted].concat();
        Ok((!going_back.is_empty() && !staying.is_empty()).then(|| {
            format!(
                "these have changed since the backup, and would go back: {}\n  these may have traded \
                 with them, and would not: {}",
                list(going_back),
                list(staying)
            )
        }))
    }

    /// What stays in this keyspace, given those that an earlier run has replaced and revived.
    async fn staying(
        &self,
        sides: &Sides,
        [replaced, revived]: [BTreeSet<Bytes>; 2],
        is_alike: Likeness,
    ) -> Result<Staying> {
        let changed = self.unlike_the_backup(replaced, is_alike).await?;
        let kept = sides.kept.difference(self.names).chain(sides.kept.intersection(self.names));
        Ok(Staying {
            live: self.full_names(kept.chain(&changed)),
            deleted: self.full_names(sides.gone.iter().chain(&revived)),
        })
    }

    /// Enough for [`list`].
    fn full_names<'n>(&self, names: impl IntoIterator<Item = &'n Bytes>) -> Vec<String> {
        let full_name = |it: &Bytes| format!("{}/{}", self.target.keyspace, it.escape_ascii());
        names.into_iter().take(NAMED + 1).map(full_name).collect()
    }

    async fn stages(
        &self,
        names: impl IntoIterator<Item = &Bytes>,
        sides: &Sides,
        loader: &Loader<'_>,
    ) -> Result<Stages> {
        let knows_closer = self.admin.has_third_level(loader.keyspace).await?;
        let ask = async |name: &Bytes| (name.clone(), loader.stage(name).await);
        let mut answers = stream::iter(names).map(&ask).buffer_unordered(self.admin.pace.reads);
        let mut stages = Stages::default();
        while let Some((name, stage)) = answers.next().await {
            match stage {
                Ok(Stage::Closed) => false,
                Ok(Stage::Done) => stages.done.insert(name),
                Ok(Stage::Due) => {
                    stages.is_any_sure |= (knows_closer || !sides.closed.contains(&name))
                        && ends_at_ms(&name).is_none_or(|it| it > unix_ms());
                    stages.due.insert(name)
                }
                // Its holds may be waiting for a closed partition.
                Err(_) if !sides.closed.is_empty() => stages.due.insert(name),
                Err(error) => return Err(self.failure(&name, &error)),
            };
        }
        Ok(stages)
    }

    /// Those of `names` that do not have just the backup's keys and values. A restore leaves no version to compare.
    async fn unlike_the_backup(
        &self,
        mut names: BTreeSet<Bytes>,
        is_alike: Likeness,
    ) -> Result<BTreeSet<Bytes>> {
        let large = Semaphore::new(1);
        let if_alike = async |saved: Image| {
            let source = Source::new(self.admin, &self.target.keyspace, &saved.name);
            let (live, _room) = source.read(&large).await.ok()?;
            is_alike(&live, &saved).then(|| saved.name.clone())
        };
        for number in 0..self.backup.manifest.segments.len() {
            if names.is_empty() {
                break;
            }
            let mut images = self.backup.segment(number).await?;
            images.retain(|it| names.contains(&it.name));
            let reads = stream::iter(images).map(&if_alike);
            let mut reads = reads.buffer_unordered(self.admin.pace.parallel);
            while let Some(alike) = reads.next().await {
                if let Some(name) = alike {
                    names.remove(&name);
                }
            }
        }
        Ok(names)
    }

    async fn add_staying_elsewhere(&self, staying: &mut Staying, does_more: bool) -> Result<()> {
        let Self { admin, backup: Backup { manifest, .. }, target, .. } = *self;
        let is_copy = target.keyspace != manifest.keyspace;
        if is_copy && !does_more {
            return Ok(());
        }
        let all =
            admin.call(async |mut it| it.list_keyspaces(ListKeyspacesRequest::default()).await);
        for name in all.await?.keyspaces.into_iter().map(|it| it.name) {
            let follows = !is_copy && target.partitions.is_empty() && manifest.is_cut_with(&name);
            if name == target.keyspace
                || follows && !does_more
                || admin.partitions(&name, Bytes::new()).await? == Default::default()
            {
                continue;
            }
            if !follows {
                staying.live.push(format!("all of {name}"));
                continue;
            }
            match self.staying_in_cut(&name).await {
                Ok(Staying { live, deleted }) => {
                    staying.live.extend(live);
                    staying.deleted.extend(deleted);
                }
                Err(error) => staying.live.push(format!("all of {name} ({error})")),
            }
        }
        Ok(())
    }

    /// The changed partitions that the same command leaves alone in another keyspace of the cut.
    async fn staying_in_cut(&self, keyspace: &str) -> Result<Staying> {
        let backup = &match self.backup.of_same_cut(keyspace).await {
            // Without it, no earlier run can be recognized.
            Err(_) if self.target.delete_others => return Ok(Staying::default()),
            backup => backup?,
        };
        let (mut saved, mut names) = (Versions::default(), BTreeSet::new());
        let note = |image: &Image| {
            saved.note(image);
            names.extend((!is_registry(&image.name)).then(|| image.name.clone()));
        };
        backup.verify_each(note).await?;
        let (saved, names) = (&saved, &names);
        let target = &Target { keyspace: keyspace.into(), ..self.target.clone() };
        let loader = target.loader(self.admin, backup, 0).await?;
        if target.delete_others
            && Clearing::plan(self.admin, keyspace, &loader, names).await?.is_due()
        {
            // No run has loaded anything there, so all of it goes back.
            return Ok(Staying::default());
        }
        let clearing = &Clearing::default();
        let other = Comparison { backup, target, saved, names, clearing, ..*self };
        let mut sides = other.sides(&loader).await?;
        let occupied = Vec::from_iter(sides.kept.extract_if(.., |it| names.contains(it)));
        let Stages { due, mut done, .. } = other.stages(&occupied, &sides, &loader).await?;
        sides.kept.extend(other.unlike_the_backup(due, has_same_values).await?);
        done.extend(other.stages(sides.replaced.union(&sides.closed), &sides, &loader).await?.done);
        let revived = other.stages(&sides.revived, &sides, &loader).await?;
        other.staying(&sides, [done, revived.done], is_as_loaded).await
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

fn has_same_values(live: &Image, saved: &Image) -> bool {
    let now_ms = unix_ms();
    values(live, now_ms).eq(values(saved, now_ms))
}

/// Allows for what a restore itself does: it mends the records of transfers, and may turn a ticket into its item.
fn is_as_loaded(live: &Image, saved: &Image) -> bool {
    let now_ms = unix_ms();
    let (mut rest, mut used_tickets) = (BTreeMap::from_iter(values(live, now_ms)), 0);
    for (key, value) in values(saved, now_ms) {
        if rest.remove(key) != Some(value) {
            let Some(record) = TransferKey::parse(key) else { return false };
            used_tickets += usize::from(!record.is_parcel);
        }
    }
    rest.into_keys().filter(|it| TransferKey::parse(it).is_none()).count() <= used_tickets
}

fn values(image: &Image, now_ms: u64) -> impl Iterator<Item = (&Bytes, &Bytes)> {
    let keys = image.keys.iter();
    keys.filter(move |(_, held)| held.expiry.is_none_or(|it| it.left_ms(now_ms) > 0))
        .map(|(key, held)| (key, &held.value))
}

fn list(mut names: Vec<String>) -> String {
    let more = if names.len() > NAMED { ", and more" } else { "" };
    names.truncate(NAMED);
    names.join(", ") + more
}
