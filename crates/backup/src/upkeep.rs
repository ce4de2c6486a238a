//! Gives a recorder's trail a backup to go on from, and deletes what is no longer needed.
//!
//! **The rule: a moment needs the last cut before it, and every hour since.** So nothing is deleted unless a cut that
//! is older than the time to keep has taken its place.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use edgeward_client::api::MarkRecorderRequest;

use crate::clock::SKEW_MS;
use crate::format::{stamp_in, time_in_name};
use crate::reach::{Note, Reach};
use crate::scrub::{scrub_backup, scrub_trail};
use crate::take::{delete_all, describe_cut, take_verified};
use crate::{Admin, Backup, Erasures, Manifest, Place, Trail};

/// What is kept for no longer than this beyond the time to keep is not scrubbed, since that reads all of it.
const OVERDUE_MS: u64 = 2 * 3_600_000;

/// What one round of upkeep has done.
#[derive(Default)]
pub struct Kept {
    /// One cut, or nothing.
    pub taken: Vec<Backup>,
    /// Hours of the trail, and the recorder's own backups.
    pub deleted: Vec<Place>,
}

pub(crate) struct Upkeep<'a> {
    pub(crate) admin: &'a Admin,
    pub(crate) root: &'a Place,
    pub(crate) trail: &'a Trail,
    pub(crate) group: &'a str,
}

/// The trails that are followed into one location, with what a backup of each keyspace must be of and begin after.
struct Followed {
    trails: Vec<Trail>,
    needs: BTreeMap<String, (String, u64)>,
}

impl Upkeep<'_> {
    pub(crate) async fn run(&self, keep: Duration) -> Result<Kept> {
        let followed = self.followed().await?;
        let (all, own) = (Vec::from_iter(&followed.trails), self.trail.keyspace());
        if self.has_base(&followed, &all).await? {
            self.mark(false).await?;
            return Ok(Kept { deleted: self.prune(&all, keep).await?, ..Kept::default() });
        }
        let has_own = all.len() > 1 && self.has_base(&followed, &[self.trail]).await?;
        if !has_own && self.trail.reach().await?.gap_ms > 0 {
            self.mark(true).await?;
        }
        let taken =
            match self.take(&followed, &Vec::from_iter(all.iter().map(|it| it.keyspace()))).await {
                // Another keyspace's trouble must not leave this one with no backup.
                Err(_) if all.len() > 1 && !has_own => self.take(&followed, &[own]).await,
                taken => taken,
            };
        // Another gap may have come meanwhile.
        let has_own = self.has_base(&self.followed().await?, &[self.trail]).await?;
        self.mark(!has_own).await?;
        Ok(Kept { taken: taken?, ..Kept::default() })
    }

    /// Those of this cluster whose keyspaces still keep changes for them.
    async fn followed(&self) -> Result<Followed> {
        let (mut trails, mut needs) = (Vec::new(), BTreeMap::new());
        for trail in self.root.children().await?.iter().filter_map(Trail::at) {
            if trail.cluster_id() != self.trail.cluster_id() {
                continue;
            }
            let (label, notes) = trail.notes().await?;
            let group = label.map(|it| it.group);
            let Some(since_ms) = Reach::of(&notes, group.as_deref()).unbroken_since_ms() else {
                continue;
            };
            let found = self.admin.newest_keyspace(trail.keyspace()).await?.unwrap_or_default();
            if found.feed.is_some_and(|it| it.groups.into_iter().any(|it| Some(it) == group)) {
                let edition = if found.edition.is_empty() { found.name } else { found.edition };
                needs.insert(trail.keyspace().into(), (edition, since_ms));
                trails.push(trail);
            }
        }
        ensure!(
            needs.contains_key(self.trail.keyspace()),
            "the feed has lost the group {}",
            self.group
        );
        Ok(Followed { trails, needs })
    }

    async fn has_base(&self, followed: &Followed, trails: &[&Trail]) -> Result<bool> {
        let now_ms = self.admin.now(self.trail.keyspace()).await?.ms;
        let suits = |it: &Manifest| {
            followed.needs.get(&it.keyspace).is_some_and(|(edition, since_ms)| {
                it.address() == edition && (*since_ms..=now_ms + SKEW_MS).contains(&it.started_ms)
            })
        };
        Ok(Trail::bases(trails, suits).await?.is_some())
    }

    async fn take(&self, followed: &Followed, keyspaces: &[&str]) -> Result<Vec<Backup>> {
        let mut manifests = describe_cut(self.admin, keyspaces, false).await?;
        // It begins after all those times, though the nodes that gave them may be a little ahead.
        let since_ms = followed.needs.values().map(|it| it.1).max().unwrap_or(0);
        for it in &mut manifests {
            it.started_ms = since_ms.clamp(it.started_ms, it.started_ms + SKEW_MS);
            it.name += &self.trail.suffix_of_own_backups();
        }
        let taken = take_verified(self.admin, manifests, self.root, false).await?;
        if let Some(first) = taken.iter().find(|it| !it.manifest.is_complete()) {
            delete_all(&Vec::from_iter(taken.iter().map(|it| it.place.clone()))).await?;
            bail!("the backup of {} was no complete cut", first.manifest.keyspace);
        }
        Ok(taken)
    }

    /// Tells the cluster, unless that knows.
    async fn mark(&self, lacks_backup: bool) -> Result<()> {
        let (admin, keyspace) = (self.admin, self.trail.keyspace());
        let feed =
            admin.newest_keyspace(keyspace).await?.and_then(|it| it.feed).unwrap_or_default();
        if feed.groups_without_backup.iter().any(|it| it == self.group) != lacks_backup
            && admin.level().await?.marks_recorders()
        {
            let (keyspace, group) = (keyspace.into(), self.group.into());
            let request = MarkRecorderRequest { keyspace, group, lacks_backup };
            admin.call(async |mut it| it.mark_recorder(request.clone()).await).await?;
        }
        Ok(())
    }

    async fn prune(&self, trails: &[&Trail], keep: Duration) -> Result<Vec<Place>> {
        let keyspace = self.trail.keyspace();
        let now = self.admin.now(keyspace).await?;
        // This machine's clock may date a file, but ends none.
        let kept_ms =
            if now.is_agreed { now.ms.saturating_sub(keep.as_millis() as u64) } else { 0 };
        let cut = Trail::bases(trails, |it| it.finished_ms <= kept_ms).await?.unwrap_or_default();
        let Some(base) = cut.iter().find(|it| it.manifest.keyspace == keyspace) else {
            return Ok(Vec::new());
        };
        let mut deleted = self.trail.prune(&base.manifest).await?;
        let (suffix, first) =
            (self.trail.suffix_of_own_backups(), time_in_name(base.manifest.started_ms - SKEW_MS));
        let mut own = self.root.children().await?;
        own.retain(|it| stamp_in(it.file_name(), keyspace, &suffix).is_some());
        let is_before =
            |place: &Place, time: &str| stamp_in(place.file_name(), keyspace, &suffix) < Some(time);
        let spent = Vec::from_iter(own.extract_if(.., |it| is_before(it, &first)));
        delete_all(&spent).await?;
        deleted.extend(spent);

        let erasures = Erasures::beside(&[base]).await?;
        let is_done = |it: &Note| matches!(it, Note::Scrubbed(ms, sum) if *ms > kept_ms || *sum == erasures.sum());
        if base.manifest.started_ms + OVERDUE_MS > kept_ms
            || erasures.sum() == 0
            || self.trail.notes().await?.1.iter().any(is_done)
        {
            return Ok(deleted);
        }
        scrub_trail(self.trail, &erasures, now.ms).await?;
        for place in own {
            match Backup::find(place.clone()).await? {
                Some(backup) => deleted.extend(scrub_backup(backup, self.root, &suffix).await?),
                // A recorder was killed while it took this.
                None if is_before(&place, &time_in_name(kept_ms - OVERDUE_MS)) => {
                    Backup::delete(&place).await?;
                    deleted.push(place);
                }
                None => {}
            }
        }
        self.trail.note(&Note::Scrubbed(now.ms, erasures.sum())).await.map(|()| deleted)
    }
}
