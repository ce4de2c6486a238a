//! Rolls lost partitions forward from their backups along a [`Trail`], into a salvage.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::{FeedRecord, is_registry, registry_of};

use crate::clock::unix_ms;
use crate::format::Writer;
use crate::image::{Image, edition_number};
use crate::replay::{Replayed, Track, copy};
use crate::take::describe;
use crate::trail::Trail;
use crate::{Admin, Backup, Holdings, Place, Survey};

/// What a trail has added to the backups.
#[derive(Default)]
pub struct Rolled {
    /// It has each partition of which the trail has a later version than any of them.
    pub salvage: Option<Backup>,
    /// Each trail that was read, and when its last file was written.
    pub trails: Vec<(Place, Option<u64>)>,
    /// The partitions that have records beyond a missing one, which could not be used.
    pub broken: Vec<Bytes>,
}

/// Uses the trails beside the backups. The salvage is written there if it `is_kept`, for a run that resumes to find.
pub async fn roll(
    admin: &Admin,
    holdings: &Holdings<'_>,
    survey: &Survey,
    is_kept: bool,
) -> Result<Rolled> {
    // A salvage may have writes that were never committed, and holds that later records have ended.
    let bases = Vec::from_iter(holdings.backups.iter().filter(|it| it.manifest.salvaged.is_none()));
    let (mut rolled, mut trails) = (Rolled::default(), BTreeMap::new());
    for Backup { place, manifest } in bases.iter().copied() {
        let Some((root, id)) = place.parent().zip(manifest.cluster_id.as_ref()) else { continue };
        let trail = Trail::new(&root, &manifest.keyspace, id);
        if (!survey.lost.is_empty() || !survey.ruins.is_empty()) && trail.label().await?.is_some() {
            trails.insert(root.to_string(), (trail, root));
        }
    }
    let Some((_, root)) = trails.values().next() else { return Ok(rolled) };
    let is_lost =
        |name: &[u8]| survey.lost.binary_search_by(|it| it.partition[..].cmp(name)).is_ok();
    // What a lost registry or directory listed is known only from the backups, and so from this one.
    let is_wanted = |name: &[u8]| {
        let is_unlisted =
            !survey.ruins.is_empty() || registry_of(name).is_some_and(|it| is_lost(&it));
        !is_registry(name) && (is_lost(name) || is_unlisted)
    };
    let mut tracks = Tracks::default();
    for backup in &bases {
        backup.verify_each(|image| tracks.begin(image, is_wanted(&image.name))).await?;
    }
    let complete = bases.iter().map(|it| &it.manifest).filter(|it| it.missing.is_empty());
    let started_ms = complete.map(|it| it.trail_from_ms()).max().unwrap_or(0);
    let edition = edition_number(survey.keyspace());
    for (trail, _) in trails.values() {
        rolled.trails.push((trail.place.clone(), trail.end_ms().await?));
        let add = |_, record: FeedRecord| {
            (record.edition == edition).then(|| tracks.add(record, is_wanted));
        };
        trail.visit(started_ms..u64::MAX, |_, _| {}, add).await?;
    }
    let root = if is_kept { root.clone() } else { Place::in_memory() };
    let mut writer = Writer::new(&root, describe(admin, survey.keyspace()).await?);
    for (name, track) in std::mem::take(&mut tracks.partitions) {
        let (saved, last) = (holdings.get(&name), track.last());
        let has_settings = track.has_settings();
        let Replayed { image, breaks } = track.finish(name.clone(), survey.zone(), &tracks.trades);
        let committed = saved.map_or(0, |it| it.committed);
        rolled.broken.extend((!breaks.is_empty() && last > committed).then_some(name));
        if image.version > committed
            || has_settings && saved.is_none_or(|it| it.is_earlier_than_rolled(&image))
        {
            writer.add(&image).await?;
        }
    }
    if writer.manifest.partitions > 0 {
        (writer.manifest.salvaged, writer.manifest.finished_ms) =
            (Some(survey.zone().into()), unix_ms());
        rolled.salvage = Some(writer.finish().await?);
    }
    Ok(rolled)
}

#[derive(Default)]
struct Tracks {
    partitions: BTreeMap<Bytes, Track>,
    /// The time of each trade's latest part. Partners are compared by their times, so all parts are given that.
    trades: BTreeMap<String, u64>,
}

impl Tracks {
    fn begin(&mut self, image: &Image, is_wanted: bool) {
        if is_wanted && self.partitions.get(&image.name).is_none_or(|it| it.last() < image.version)
        {
            self.partitions.insert(image.name.clone(), Track::new(image.clone()));
        }
    }

    fn add(&mut self, record: FeedRecord, is_wanted: impl Fn(&[u8]) -> bool) {
        let is_own = is_wanted(&record.partition);
        if !record.trade_id.is_empty()
            && (is_own || record.partners.iter().any(|it| is_wanted(&it.partition)))
        {
            let latest_ms = self.trades.entry(record.trade_id.clone()).or_default();
            *latest_ms = record.time_ms.max(*latest_ms);
        }
        if is_own {
            self.partitions.entry(copy(&record.partition)).or_default().add(record);
        }
    }
}
