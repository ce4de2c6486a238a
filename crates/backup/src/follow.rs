//! A continuous backup: a consumer of a keyspace's feed that appends it to a [`Trail`].
//!
//! **The rule: a change is acknowledged only once its file is durable.** So the recorder keeps nothing else, and may
//! be stopped at any moment, or run twice. `upkeep` sees to the backups that the trail goes on from.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{AlterKeyspaceRequest, FeedRecord};
use futures_util::future::try_join_all;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::progress::note_progress;
use crate::reach::{Note, Reach};
use crate::trail::{Label, Trail};
use crate::upkeep::{Kept, Rest, Upkeep};
use crate::{Admin, Place};

/// How the name of each recorder's group begins.
pub const TRAIL_GROUP: &str = "backup-";
/// A store charges for each file, so one is begun at most this often.
const FILE_EVERY: Duration = Duration::from_millis(250);
/// A consumer has one batch from each node, so while some wait for a file the others read on.
const CONSUMERS: usize = 4;
/// What a recorder had been given when it was killed waits this long for the next, unless its store is slow.
const LEASE: Duration = Duration::from_secs(2);

/// Some batches, and whom to tell once they are durable.
type Load = (Vec<FeedRecord>, oneshot::Sender<()>);

/// Follows one keyspace into one location.
pub struct Recorder<'a> {
    admin: &'a Admin,
    root: &'a Place,
    trail: Trail,
    group: String,
    /// The highest edition that a record has had.
    edition: Cell<u64>,
    /// How long the last file took.
    write_time: Cell<Duration>,
    /// Its name within the trail.
    last_file: RefCell<String>,
    broken: Notify,
    rest: Cell<Rest>,
}

impl<'a> Recorder<'a> {
    /// Gives the keyspace's feed the trail's group, unless it has that.
    pub async fn start(admin: &'a Admin, root: &'a Place, keyspace: &'a str) -> Result<Self> {
        ensure!(!keyspace.contains('@'), "a feed is a keyspace's, and {keyspace} is an edition");
        groups_of(admin, keyspace).await?;
        let trail = Trail::new(root, keyspace, &admin.cluster_id(keyspace).await?);
        admin.now(keyspace).await?;
        let drawn = format!("{TRAIL_GROUP}{:08x}", rand::random::<u32>());
        let (group, notes) = settle_group(admin, &trail, drawn).await?;
        let is_fed = groups_of(admin, keyspace).await?.contains(&group);
        if !is_fed || Reach::of(&notes, Some(&group)).present().is_none() {
            let number = notes.iter().filter_map(Note::span).map(|it| it.0).max().unwrap_or(0) + 1;
            trail.note(&Note::Joining(number, group.clone())).await?;
            let (add_feed_groups, keyspace) = (vec![group.clone()], keyspace.into());
            let change = AlterKeyspaceRequest { keyspace, add_feed_groups, ..Default::default() };
            admin.client.alter_keyspace(change).await?;
            let now = admin.now(trail.keyspace()).await?;
            trail.note(&Note::Joined(number, group.clone(), now.ms)).await?;
        }
        let last_file = trail.last_file().await?.unwrap_or_default().1.into();
        let (edition, write_time, broken, rest) = Default::default();
        Ok(Self { admin, root, trail, group, edition, write_time, last_file, broken, rest })
    }

    /// Its group, and where it writes.
    pub fn describe(&self) -> (&str, &Place) {
        (&self.group, &self.trail.place)
    }

    /// Goes on until a write fails, or the cluster refuses it.
    pub async fn follow(&self) -> Result<Infallible> {
        let (loads, waiting) = mpsc::channel(CONSUMERS);
        let consumers = try_join_all((0..CONSUMERS).map(|_| self.consume(loads.clone())));
        tokio::select! {
            failure = self.write(waiting) => failure,
            failure = note_progress(self.admin, (&self.trail, &self.group), &self.last_file) => failure,
            failure = consumers => Ok(failure?[0]),
        }
    }

    async fn consume(&self, loads: mpsc::Sender<Load>) -> Result<Infallible> {
        let mut feed = self.admin.client.feed(self.trail.keyspace(), &self.group).lease(LEASE);
        loop {
            let (written, is_written) = oneshot::channel();
            let records = feed.gather(Duration::ZERO).await?;
            if loads.send((records, written)).await.is_err() || is_written.await.is_err() {
                bail!("the trail takes no more files");
            }
            // Or the other consumers would be given the same changes, and make the store slower still.
            feed = feed.lease(LEASE.max(4 * self.write_time.get()));
            feed.ack();
        }
    }

    async fn write(&self, mut waiting: mpsc::Receiver<Load>) -> Result<Infallible> {
        let mut due = Instant::now();
        loop {
            let first = waiting.recv().await.context("no consumer is left")?;
            sleep_until(due).await;
            let (began, rest) = (Instant::now(), std::iter::from_fn(|| waiting.try_recv().ok()));
            let (records, waiters): (Vec<_>, Vec<_>) = [first].into_iter().chain(rest).unzip();
            let records = Vec::from_iter(records.into_iter().flatten());
            let (now, has_gap) = (self.admin.clock.now(), has_gap(&records));
            let edition = records.iter().map(|it| it.edition).fold(self.edition.get(), u64::max);
            if has_gap {
                self.trail.note(&Note::Gap(now.ms)).await?;
            }
            let previous = self.last_file.borrow().clone();
            self.last_file.replace(self.trail.append(records, now, previous).await?);
            self.write_time.set(began.elapsed());
            waiters.into_iter().for_each(|it| _ = it.send(()));
            if self.edition.replace(edition) < edition || has_gap {
                self.broken.notify_one();
            }
            due = began + FILE_EVERY;
        }
    }

    /// Ends once it has seen a gap or a whole restore, after which the earlier backups will not do for the trail.
    pub async fn next_break(&self) {
        self.broken.notified().await;
    }

    /// The time until which the trail has all that the nodes know of.
    pub async fn followed_until_ms(&self) -> Result<u64> {
        let now = self.admin.now(self.trail.keyspace()).await?;
        let lag = self.admin.client.feed(self.trail.keyspace(), &self.group).lag().await?;
        Ok(now.ms.saturating_sub(lag.as_millis() as u64))
    }

    /// Takes a backup of all that is followed into the location, unless that has a complete cut which the trails go on
    /// from without a break. Deletes what no moment within `keep` needs.
    pub async fn keep_up(&self, keep: Duration) -> Result<Kept> {
        let Self { admin, root, ref trail, ref group, ref rest, .. } = *self;
        let (own, _) = settle_group(admin, trail, group.clone()).await?;
        ensure!(own == *group, "another recorder has given {} the group {own}", trail.place);
        Upkeep { admin, root, trail, group, rest }.run(keep).await
    }
}

/// The groups of a keyspace's feed.
async fn groups_of(admin: &Admin, keyspace: &str) -> Result<Vec<String>> {
    let found = admin.newest_keyspace(keyspace).await?;
    let feed = found.with_context(|| format!("there is no keyspace named {keyspace:?}"))?.feed;
    Ok(feed.unwrap_or_default().groups)
}

/// Returns the trail's group, and its notes. If it has never had a group, that is `otherwise`.
///
/// Of recorders that first start together, the last to write the label wins. Each notes its group before it adds it, and
/// reads the label after the notes. So the loser's group is removed by one of the two.
async fn settle_group(
    admin: &Admin,
    trail: &Trail,
    otherwise: String,
) -> Result<(String, Vec<Note>)> {
    let (label, notes) = trail.notes().await?;
    let group = match label {
        Some(label) => label.group,
        None => {
            let fed = groups_of(admin, trail.keyspace()).await?;
            let is_fed = |group| fed.iter().any(|it| it == group);
            let last = notes.iter().filter_map(Note::span).max_by_key(|it| (is_fed(it.1), *it));
            let group = last.map_or(otherwise, |(_, group)| group.into());
            trail.set_label(&Label { group: group.clone(), since_ms: None }).await?;
            group
        }
    };
    let noted = BTreeSet::from_iter(notes.iter().filter_map(Note::span).map(|it| it.1));
    let mut others = groups_of(admin, trail.keyspace()).await?;
    others.retain(|it| *it != group && noted.contains(&**it));
    if !others.is_empty() {
        let (keyspace, remove_feed_groups) = (trail.keyspace().into(), others);
        let change = AlterKeyspaceRequest { keyspace, remove_feed_groups, ..Default::default() };
        admin.client.alter_keyspace(change).await?;
    }
    Ok((group, notes))
}

/// An erasure leaves a gap too. But no backup could add anything to a partition that has no keys after it.
fn has_gap(records: &[FeedRecord]) -> bool {
    let mut open = BTreeSet::new();
    for it in records {
        let is_emptied = match it.event() {
            Event::State => it.start.is_empty() && it.end.is_none() && it.items.is_empty(),
            _ => it.edits.iter().any(|it| it.kind() == Kind::PartitionDeleted),
        };
        if it.event() == Event::Gap {
            open.insert((it.edition, &it.partition));
        } else if is_emptied {
            open.remove(&(it.edition, &it.partition));
        }
    }
    !open.is_empty()
}
