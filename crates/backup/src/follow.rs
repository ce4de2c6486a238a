//! A continuous backup: a consumer of a keyspace's feed that appends it to a [`Trail`].
//!
//! **The rule: a change is acknowledged only once its file is durable.** So the recorder keeps nothing else, and may
//! be stopped at any moment, or run twice.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edgeward_client::api::AlterKeyspaceRequest;

use crate::clock::unix_ms;
use crate::trail::{Label, Trail};
use crate::{Admin, Backup, Manifest, Place};

/// How the name of each recorder's group begins.
pub const TRAIL_GROUP: &str = "backup-";
/// For how long batches are gathered into one file. A change waits for up to two of these, and two writes.
const GATHER: Duration = Duration::from_millis(250);

/// Follows one keyspace into one location.
pub struct Recorder<'a> {
    admin: &'a Admin,
    root: &'a Place,
    keyspace: &'a str,
    cluster_id: String,
    trail: Trail,
    group: String,
    since_ms: u64,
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
        let since_ms = match label.since_ms.take().filter(|_| is_fed) {
            Some(since_ms) => since_ms,
            None => {
                trail.set_label(&label).await?;
                let add_feed_groups = vec![label.group.clone()];
                let keyspace = keyspace.into();
                let change =
                    AlterKeyspaceRequest { keyspace, add_feed_groups, ..Default::default() };
                admin.client.alter_keyspace(change).await?;
                let since_ms = *label.since_ms.insert(unix_ms());
                trail.set_label(&label).await.map(|()| since_ms)?
            }
        };
        Ok(Self { admin, root, keyspace, cluster_id, trail, group: label.group, since_ms })
    }

    /// Its group, and where it writes.
    pub fn describe(&self) -> (&str, &Place) {
        (&self.group, &self.trail.place)
    }

    /// Goes on until a write fails, or the cluster refuses it.
    pub async fn follow(&self) -> Result<Infallible> {
        let mut feed = self.admin.client.feed(self.keyspace, &self.group);
        let follow = async {
            loop {
                self.trail.append(feed.gather(GATHER).await?).await?;
                feed.ack();
            }
        };
        let failure = follow.await;
        feed.close().await;
        failure
    }

    /// The time until which the trail has all that the nodes know of.
    pub async fn followed_until_ms(&self) -> Result<u64> {
        let (now_ms, feed) = (unix_ms(), self.admin.client.feed(self.keyspace, &self.group));
        Ok(now_ms.saturating_sub(feed.lag().await?.as_millis() as u64))
    }

    /// Takes a backup, unless the location has a complete one that the trail goes on from.
    /// Otherwise deletes the hours from before both the newest such backup and the time to `keep`.
    /// Returns what it took, and what it deleted.
    pub async fn keep_up(&self, keep: Duration) -> Result<(Vec<Backup>, Vec<Place>)> {
        let Some(started_ms) = self.newest_base_ms().await? else {
            let keyspaces = [self.keyspace.to_owned()].into();
            return Ok((crate::take(self.admin, &keyspaces, self.root, false).await?, Vec::new()));
        };
        let kept_ms = unix_ms().saturating_sub(keep.as_millis() as u64);
        Ok((Vec::new(), self.trail.prune(started_ms.min(kept_ms)).await?))
    }

    async fn newest_base_ms(&self) -> Result<Option<u64>> {
        let is_base = |it: &Manifest| {
            (it.keyspace == self.keyspace && it.cluster_id.as_ref() == Some(&self.cluster_id))
                && (it.salvaged.is_none() && it.missing.is_empty())
                && (self.since_ms..=unix_ms()).contains(&it.started_ms)
        };
        // Their names have their times.
        for place in self.root.children().await?.into_iter().rev() {
            if place.file_name().starts_with(self.keyspace)
                && let Ok(Some(Backup { manifest, .. })) = Backup::find(place).await
                && is_base(&manifest)
            {
                return Ok(Some(manifest.started_ms));
            }
        }
        Ok(None)
    }
}
