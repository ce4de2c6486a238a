//! Gives a recorder's trail a backup to go on from, and deletes what is no longer needed.
//!
//! **The rule: a moment needs the last cut before it, and every hour since.** So nothing is deleted unless a cut that
//! is older than the time to keep has taken its place.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edgeward_client::api::MarkRecorderRequest;

use crate::clock::SKEW_MS;
use crate::format::{stamp_in, time_in_name};
use crate::reach::{Note, Reach};
use crate::scrub::{scrub_backup, scrub_trail};
use crate::take::{delete_all, describe_cut, take_verified};
use crate::{Admin, Backup, Erasures, Manifest, Place, Trail};

/// What is kept for no longer than this beyond the time to keep is not scrubbed, since that reads all of it.
const OVERDUE_MS: u64 = 2 * 3_600_000;

const RESTS: Range<Duration> = Duration::from_secs(50)..Duration::from_secs(3600);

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
    pub(crate) rest: &'a Cell<Rest>,
}

/// Spaces out the backups that a lasting overload calls for, since each is kept.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rest {
    /// When the last of them ended, and how long until the next.
    last: Option<(Instant, Duration)>,
    /// Whether the last backup was no complete cut.
    was_in_vain: bool,
}

/// The trails that are followed into one location, with what a backup of each keyspace must be of and begin after.
struct Followed {
    trails: Vec<Trail>,
    needs: BTreeMap<String, (String, u64)>,
}

impl Rest {
    fn is_over(self, now: Instant) -> bool {
        self.last.is_none_or(|(at, length)| now >= at + length)
    }

    /// It doubles for as long as another is needed soon after each.
    fn begin(&mut self, now: Instant) {
        let doubled = self.last.filter(|(at, it)| now < *at + 3 * *it).map(|(_, it)| 2 * it);
        self.last = Some((now, doubled.map_or(RESTS.start, |it| it.min(RESTS.end))));
    }
}

impl Upkeep<'_> {
    pub(crate) async fn run(&self, keep: Duration) -> Result<Kept> {
        self.admin.now(self.trail.keyspace()).await?;
        self.trail.date(&self.admin.clock).await?;
        let followed = self.followed().await?;
        let all = Vec::from_iter(&followed.trails);
        let (taken, has_own) = match self.has_base(&followed, &all).await? {
            true => (Ok(Vec::new()), true),
            // Another gap may come meanwhile.
            false => (
                self.back_up(&followed).await,
                self.has_base(&self.followed().await?, &[self.trail]).await?,
            ),
        };
        self.mark(!has_own).await?;
        Ok(Kept { deleted: self.prune(&all, keep).await?, taken: taken? })
    }

    async fn back_up(&self, followed: &Followed) -> Result<Vec<Backup>> {
        let (all, own) = (Vec::from_iter(&followed.trails), self.trail.keyspace());
        let has_own = all.len() > 1 && self.has_base(followed, &[self.trail]).await?;
        let (mut rest, mut spans_ms) = (self.rest.get(), BTreeMap::new());
        for trail in &all {
            spans_ms.insert(
                trail.keyspace(),
                trail.reach().await?.present().map_or(0, |it| it.since_ms),
            );
        }
        let but_for_gaps = |it: &Manifest| {
            followed.needs[&it.keyspace].0 == it.address()
                && it.started_ms >= spans_ms[&*it.keyspace]
        };
        let is_for_gap = Trail::bases(&all, but_for_gaps).await?.is_some();
        if is_for_gap && !has_own {
            self.mark(true).await?;
        }
        if (is_for_gap || rest.was_in_vain) && !rest.is_over(Instant::now()) {
            return Ok(Vec::new());
        }
        let taken = match self.take(followed, &Vec::from_iter(spans_ms.into_keys())).await {
            // Another keyspace's trouble must not leave this one with no backup.
            Err(_) if all.len() > 1 && !has_own => self.take(followed, &[own]).await,
            taken => taken,
        }?;
        rest.was_in_vain = taken.iter().any(|it| !it.manifest.is_complete());
        (is_for_gap || rest.was_in_vain).then(|| rest.begin(Instant::now()));
        self.rest.set(rest);
        Ok(taken)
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
        take_verified(self.admin, manifests, self.root, false).await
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backups_for_gaps_that_keep_coming_thin_out_to_one_an_hour() {
        let (mut rest, start) = (Rest::default(), Instant::now());
        let mut count_in = |minutes: Range<u64>| {
            let times = minutes.map(|it| start + Duration::from_secs(60 * it));
            times.filter(|now| rest.is_over(*now).then(|| rest.begin(*now)).is_some()).count()
        };
        assert_eq!([count_in(0..2), count_in(2..600), count_in(600..1200)], [2, 14, 10]);
        assert_eq!(count_in(2000..2002), 2, "after a quiet time, the next gap is seen to at once");
    }
}
