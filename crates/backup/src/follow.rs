//! A continuous backup: a consumer of a keyspace's feed that appends it to a [`Trail`].
//!
//! **The rule: a change is acknowledged only once its file is durable.** So the recorder keeps nothing else, and may
//! be stopped at any moment, or run twice.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edgeward_client::api::AlterKeyspaceRequest;
use tokio::sync::watch;

use crate::clock::unix_ms;
use crate::trail::{Label, Trail};
use crate::{Admin, Backup, Manifest, Place};

/// How the name of each recorder's group begins.
pub const TRAIL_GROUP: &str = "backup-";
/// For how long batches are gathered into one file. A change waits for up to two of these, and two writes.
const GATHER: Duration = Duration::from_millis(250);
/// What a recorder had been given when it was killed waits this long for the next.
const LEASE: Duration = Duration::from_secs(2);

/// Follows one keyspace into one location.
pub struct Recorder<'a> {
    admin: &'a Admin,
    root: &'a Place,
    keyspace: &'a str,
    trail: Trail,
    group: String,
    /// The highest edition that a record has had.
    edition: watch::Sender<u64>,
}

impl<'a> Recorder<'a> {
    /// Gives the keyspace's feed the trail's group, unless it has that.
    pub async fn start(admin: &'a Admin, root: &'a Place, keyspace: &'a str) -> Result<Self> {
        ensure!(!keyspace.contains('@'), "a feed is a keyspace's, and {keyspace} is an edition");
        let found = admin.newest_keyspace(keyspace).await?;
        let feed = found.with_context(|| format!("there is no keyspace named {keyspace:?}"))?.feed;
        let cluster_id = admin.cluster_id(keyspace).await?;
        let trail = Trail::new(root, keyspace, &cluster_id);
        let group = format!("{TRAIL_GROUP}{:08x}", rand::random::<u32>());
        let mut label = trail.label().await?.unwrap_or(Label { group, since_ms: None });
        let is_fed = feed.is_some_and(|it| it.groups.contains(&label.group));
        if label.since_ms.take().is_none() || !is_fed {
            trail.set_label(&label).await?;
            let add_feed_groups = vec![label.group.clone()];
            let keyspace = keyspace.into();
            let change = AlterKeyspaceRequest { keyspace, add_feed_groups, ..Default::default() };
            admin.client.alter_keyspace(change).await?;
            label.since_ms = Some(unix_ms());
            trail.set_label(&label).await?;
        }
        Ok(Self { admin, root, keyspace, trail, group: label.group, edition: <_>::default() })
    }

    /// Its group, and where it writes.
    pub fn describe(&self) -> (&str, &Place) {
        (&self.group, &self.trail.place)
    }

    /// Goes on until a write fails, or the cluster refuses it.
    pub async fn follow(&self) -> Result<Infallible> {
        let mut feed = self.admin.client.feed(self.keyspace, &self.group).lease(LEASE);
        let follow = async {
            loop {
                let records = feed.gather(GATHER).await?;
                let edition = records.iter().map(|it| it.edition).max().unwrap_or(0);
                self.trail.append(records).await?;
                feed.ack();
                self.edition
                    .send_if_modified(|it| std::mem::replace(it, edition.max(*it)) < edition);
            }
        };
        let failure = follow.await;
        feed.close().await;
        failure
    }

    /// Ends once a whole restore has been seen, after which the earlier backups are of no use to the trail.
    pub fn next_edition(&self) -> impl Future<Output = ()> {
        let mut edition = self.edition.subscribe();
        async move { drop(edition.changed().await) }
    }

    /// The time until which the trail has all that the nodes know of.
    pub async fn followed_until_ms(&self) -> Result<u64> {
        let (now_ms, feed) = (unix_ms(), self.admin.client.feed(self.keyspace, &self.group));
        Ok(now_ms.saturating_sub(feed.lag().await?.as_millis() as u64))
    }

    /// Takes a backup of all that is followed into the location, unless that has a complete cut which the trails go on from.
    /// Otherwise deletes the hours from before both the newest such cut and the time to `keep`.
    /// Returns what it took, and what it deleted.
    pub async fn keep_up(&self, keep: Duration) -> Result<(Vec<Backup>, Vec<Place>)> {
        let (mut editions, mut trails) = (BTreeMap::new(), Vec::new());
        for trail in self.root.children().await?.iter().filter_map(Trail::at) {
            if trail.keyspace() == self.keyspace && trail.cluster_id() == self.trail.cluster_id()
                || self.is_followed(&trail).await?
            {
                editions
                    .insert(trail.keyspace().into(), self.admin.edition(trail.keyspace()).await?);
                trails.push(trail);
            }
        }
        let suits = |it: &Manifest| {
            editions.get(&it.keyspace).is_some_and(|edition| it.address() == edition)
                && it.started_ms <= unix_ms()
        };
        if let Some(bases) = Trail::bases(&Vec::from_iter(&trails), suits).await? {
            let kept_ms = unix_ms().saturating_sub(keep.as_millis() as u64);
            let first_ms = bases.iter().map(|it| it.manifest.started_ms).fold(kept_ms, u64::min);
            return Ok((Vec::new(), self.trail.prune(first_ms).await?));
        }
        let take = async |keyspaces| crate::take(self.admin, &keyspaces, self.root, false).await;
        match take(editions.keys().cloned().collect()).await {
            // Another keyspace's trouble must not leave this one with no backup.
            Err(_) if trails.len() > 1 && self.trail.base(suits).await?.is_none() => {
                take([self.keyspace.to_owned()].into()).await
            }
            taken => taken,
        }
        .map(|taken| (taken, Vec::new()))
    }

    /// Whether it is of this cluster, and its keyspace still keeps changes for it.
    async fn is_followed(&self, trail: &Trail) -> Result<bool> {
        let label = trail.label().await?.filter(|it| it.since_ms.is_some());
        let Some(label) = label.filter(|_| trail.cluster_id() == self.trail.cluster_id()) else {
            return Ok(false);
        };
        let feed = self.admin.newest_keyspace(trail.keyspace()).await?.and_then(|it| it.feed);
        Ok(feed.is_some_and(|it| it.groups.contains(&label.group)))
    }
}
