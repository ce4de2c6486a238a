//! Rolls lost partitions forward from their backups along their [`Trail`]s, into salvages.
//!
//! **The rule: a chain begins at a backup's image, or at a birth after that backup began.** What a complete backup
//! lacks had ended, as far as `unsaved` can tell. `dealings` finishes the trades of what is rolled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{FeedRecord, is_registry, registry_of};

use crate::cut::Name;
use crate::dealings::Dealings;
use crate::directory::editions;
use crate::format::Writer;
use crate::image::{Image, edition_number, public_name};
use crate::last_copy::LastCopy;
use crate::replay::{Replayed, Track, begins_afresh, copy};
use crate::take::describe;
use crate::trail::Trail;
use crate::unsaved::{Start, Unsaved, Verdict};
use crate::{Admin, Backup, Erasures, Holdings, Place, Survey};

/// A trail that was written within this time is taken to have outlasted the loss.
const CURRENT_MS: u64 = 60_000;

/// What the trails have added to the backups.
#[derive(Default)]
pub struct Rolled {
    /// One for each keyspace whose trail has more than its backups.
    pub salvages: Vec<Backup>,
    /// Each trail that was read, and when its last file was written.
    pub trails: Vec<(Place, Option<u64>)>,
    /// What they lack, and the trades that stay cut.
    pub risks: BTreeSet<String>,
    /// The keyspaces whose trails reach the present, so that those risks have all their trades.
    pub followed: BTreeSet<String>,
}

/// One keyspace that is rolled.
struct Rolling<'a> {
    edition: &'a str,
    holdings: &'a Holdings<'a>,
    trails: Vec<Trail>,
    tracks: BTreeMap<Bytes, Track>,
    copies: BTreeMap<Bytes, LastCopy>,
    /// The version of each partition in the newest complete backup, and when that began.
    saved: (BTreeMap<Bytes, u64>, u64),
    /// When it says that it began.
    claimed_ms: u64,
    /// Its trails are read from this time on.
    from_ms: u64,
    /// The files that its trails lack, each with its time.
    missing: Vec<(u64, String)>,
    /// The partitions that it lacks.
    unsaved: BTreeMap<Bytes, Unsaved>,
}

/// What one keyspace's trail comes to.
#[derive(Default)]
struct Outcome {
    /// Those that are to be saved.
    images: Vec<Image>,
    /// For those that are made from records: their backups' versions, and their own.
    rolled: BTreeMap<Name, (u64, u64)>,
    /// How far each partition that is known to be lost goes back, unless a node's copy is later than the trail.
    versions: BTreeMap<Name, u64>,
    risks: Vec<String>,
}

/// Uses the trails beside the backups. The salvages are written there if they `are_kept`, for a run that resumes to find.
pub async fn roll(
    admin: &Admin,
    holdings: &Holdings<'_>,
    survey: &Survey,
    are_kept: bool,
) -> Result<Rolled> {
    if survey.lost.is_empty() && survey.awaiting.is_empty() && survey.ruins.is_empty() {
        return Ok(Rolled::default());
    }
    // A directory is rebuilt for all keyspaces at once, and lists only the names that are known by then.
    let others =
        if survey.ruins.is_empty() { Vec::new() } else { editions(admin, holdings).await? };
    let others = others.iter().map(|(it, holdings)| (&*it.name, holdings));
    let (mut all, mut rolled) = (Vec::new(), Rolled::default());
    for (edition, holdings) in [(survey.keyspace(), holdings)]
        .into_iter()
        .chain(others.filter(|it| it.0 != survey.keyspace()))
    {
        all.extend(Rolling::find(admin, edition, holdings).await?);
    }
    let mut dealings = Dealings::default();
    for it in &mut all {
        for trail in &it.trails {
            rolled.trails.push((trail.place.clone(), trail.end_ms().await?));
        }
        it.read(survey, &mut dealings).await?;
    }
    read_partners(&all, survey, &mut dealings, &mut rolled).await?;
    let now_ms = if all.is_empty() { 0 } else { admin.now_ms(survey.keyspace()).await? };
    let current = rolled.trails.iter().filter(|it| it.1.is_some_and(|it| it + CURRENT_MS > now_ms));
    rolled.followed.extend(current.filter_map(|it| Some(Trail::at(&it.0)?.keyspace().into())));
    let (times, mut images) = (dealings.times(), BTreeMap::new());
    let mut outcomes = Vec::from_iter(all.iter_mut().map(|it| it.finish(survey, &times, now_ms)));
    for (it, outcome) in all.iter().zip(&mut outcomes) {
        images.append(&mut outcome.rolled);
        rolled.risks.extend(dealings.halves(it.saved.1, &outcome.versions));
        rolled.risks.extend(outcome.risks.drain(..));
    }
    let may_hold = |it: &Name| is_lost(survey, it).then(|| holdings.has_trades(&it.partition));
    let mut unfinished = dealings.unfinished(admin, &images, may_hold).await?;
    rolled.risks.append(&mut unfinished.risks);
    for (it, Outcome { mut images, .. }) in all.iter().zip(outcomes) {
        for image in &mut images {
            if let Some(decisions) = unfinished.decisions.remove(&it.name_of(&image.name)) {
                image.moment.unsettled = decisions;
            }
        }
        rolled.salvages.extend(it.save(admin, survey, images, are_kept).await?);
    }
    Ok(rolled)
}

/// Other keyspaces' trails have the other parts of trades, which a busy partner soon forgets.
async fn read_partners(
    all: &[Rolling<'_>],
    survey: &Survey,
    dealings: &mut Dealings,
    rolled: &mut Rolled,
) -> Result<()> {
    let Some(Rolling { trails, from_ms, .. }) = all.first() else { return Ok(()) };
    let is_other = |it: &Trail| {
        it.cluster_id() == trails[0].cluster_id()
            && all.iter().all(|own| public_name(own.edition) != it.keyspace())
    };
    for trail in trails[0].place.siblings().await?.iter().filter_map(Trail::at).filter(is_other) {
        let keyspace = Arc::<str>::from(trail.keyspace());
        let note = |_, it: FeedRecord| {
            let name = Name { keyspace: keyspace.clone(), partition: it.partition.clone() };
            dealings.note(&name, &it, |it| is_lost(survey, it));
        };
        // It only adds to what the partners say themselves, so it must not stop the recovery.
        match trail.visit(*from_ms..u64::MAX, |_, _| {}, note).await {
            Ok(_) => rolled.trails.push((trail.place.clone(), trail.end_ms().await?)),
            Err(error) => _ = rolled.risks.insert(format!("{error:#}")),
        }
    }
    Ok(())
}

fn is_lost(survey: &Survey, Name { keyspace, partition }: &Name) -> bool {
    **keyspace == *public_name(survey.keyspace())
        && (survey.lost.binary_search_by(|it| it.partition.cmp(partition)).is_ok()
            || survey.awaiting.binary_search(partition).is_ok())
}

/// What a lost registry or directory listed is known only from the backups, and so from the trails.
fn is_wanted(survey: &Survey, name: &Name) -> bool {
    let registry =
        || Some(Name { partition: registry_of(&name.partition)?.into(), ..name.clone() });
    !is_registry(&name.partition)
        && (!survey.ruins.is_empty()
            || is_lost(survey, name)
            || registry().is_some_and(|it| is_lost(survey, &it)))
}

impl<'a> Rolling<'a> {
    /// `None` if no trail is beside its backups.
    async fn find(
        admin: &Admin,
        edition: &'a str,
        holdings: &'a Holdings<'a>,
    ) -> Result<Option<Self>> {
        let mut trails = BTreeMap::new();
        for Backup { place, manifest } in
            holdings.backups.iter().filter(|it| it.manifest.salvaged.is_none())
        {
            let Some(root) = place.parent() else { continue };
            // One that names no cluster has been taken for this one's.
            let id = &match &manifest.cluster_id {
                Some(id) => id.clone(),
                None if !root.children().await?.iter().any(|it| Trail::at(it).is_some()) => {
                    continue;
                }
                None => admin.cluster_id(edition).await?,
            };
            let trail = Trail::new(&root, &manifest.keyspace, id);
            if trail.label().await?.is_some() || trail.end_ms().await?.is_some() {
                trails.insert(root.to_string(), trail);
            }
        }
        let (trails, (tracks, copies, saved, from_ms, missing, unsaved)) =
            (Vec::from_iter(trails.into_values()), Default::default());
        Ok((!trails.is_empty()).then_some(Self {
            edition,
            holdings,
            trails,
            tracks,
            copies,
            saved,
            claimed_ms: 0,
            from_ms,
            missing,
            unsaved,
        }))
    }

    fn name_of(&self, partition: &Bytes) -> Name {
        Name { keyspace: public_name(self.edition).into(), partition: partition.clone() }
    }

    async fn read(&mut self, survey: &Survey, dealings: &mut Dealings) -> Result<()> {
        let backups = &self.holdings.backups;
        let is_complete =
            |it: &&&Backup| it.manifest.salvaged.is_none() && it.manifest.missing.is_empty();
        let newest = backups
            .iter()
            .filter(is_complete)
            .map(|it| &it.manifest)
            .max_by_key(|it| it.started_ms);
        for backup in backups {
            let (is_newest, is_salvage) = (
                newest.is_some_and(|it| it.name == backup.manifest.name),
                backup.manifest.salvaged.is_some(),
            );
            let begin = |image: &Image| {
                self.saved.0.extend(is_newest.then(|| (image.name.clone(), image.version)));
                is_wanted(survey, &self.name_of(&image.name))
                    .then(|| self.begin(image, is_salvage));
            };
            backup.verify_each(begin).await?;
        }
        (self.saved.1, self.from_ms) =
            newest.map_or((0, 0), |it| (it.started_ms, it.trail_from_ms()));
        let (trails, edition) = (std::mem::take(&mut self.trails), edition_number(self.edition));
        let from_ms = self.from_ms;
        self.claimed_ms = self.saved.1;
        for trail in &trails {
            let first_ms = match newest {
                Some(it) => trail.unpruned_from_ms(it).await?,
                None => 0,
            };
            let add = |file_ms, record: FeedRecord| {
                if record.edition == edition && file_ms >= first_ms {
                    let name = self.name_of(&record.partition);
                    let is_own = is_wanted(survey, &name);
                    dealings.note(&name, &record, |it| is_wanted(survey, it));
                    self.add(file_ms, record, is_own);
                }
            };
            let missing = trail.visit(from_ms..u64::MAX, |_, _| {}, add).await?.into_iter();
            self.missing.extend(
                missing.map(|(time_ms, file)| (time_ms, format!("{}/{file}", trail.place))),
            );
        }
        self.trails = trails;
        Ok(())
    }

    /// A salvage is no base: it may have writes that were never committed, and holds that later records have ended.
    fn begin(&mut self, image: &Image, is_salvage: bool) {
        let name = image.name.clone();
        if !is_salvage && self.tracks.get(&name).is_none_or(|it| it.last() < image.version) {
            self.tracks.insert(name, Track::new(image.clone()));
        } else if is_salvage && image.stamp.is_some() {
            let copy = LastCopy::new(image.clone());
            if self.copies.get(&name).is_none_or(|it| it.versions() <= copy.versions()) {
                self.copies.insert(name, copy);
            }
        }
    }

    fn add(&mut self, file_ms: u64, record: FeedRecord, is_wanted: bool) {
        let ((saved, started_ms), name) = (&mut self.saved, &record.partition);
        match saved.get(name) {
            // The backup had begun by then, whatever the clock that dated it says.
            Some(version) if record.event() == Event::Change && record.version > *version => {
                *started_ms = record.time_ms.min(*started_ms);
            }
            None if is_wanted => {
                let is_birth = begins_afresh(&record)
                    && (record.partners.is_empty() || record.event() == Event::Change);
                let time_ms = if record.time_ms == 0 { file_ms } else { record.time_ms };
                self.unsaved
                    .entry(copy(name))
                    .or_default()
                    .note(file_ms, is_birth.then_some(time_ms));
            }
            _ => {}
        }
        if is_wanted {
            self.copies.get_mut(name).into_iter().for_each(|it| it.note(&record));
            self.tracks.entry(copy(name)).or_default().add(record);
        }
    }

    fn finish(&mut self, survey: &Survey, times: &BTreeMap<String, u64>, now_ms: u64) -> Outcome {
        // Only a backup with an agreed date spares the earlier files.
        let start =
            Start { claimed_ms: self.claimed_ms, at_ms: self.saved.1, is_agreed: self.from_ms > 0 };
        let mut outcome = Outcome::default();
        for (_, file) in self.missing.iter().filter(|it| it.0 >= self.saved.1) {
            outcome.risks.push(format!("{file} is missing, with whatever changes it had"));
        }
        let lost = survey.lost.iter().map(|it| &it.partition).chain(&survey.awaiting);
        for name in lost.filter(|_| self.edition == survey.keyspace()) {
            let version = self.holdings.get(name).map_or(0, |it| it.version);
            outcome.versions.insert(self.name_of(name), version);
        }
        for (partition, track) in std::mem::take(&mut self.tracks) {
            let (name, saved) = (self.name_of(&partition), self.holdings.get(&partition));
            let (has_settings, last) = (track.has_settings(), track.last());
            let Replayed { image, breaks } = track.finish(partition.clone(), survey.zone(), times);
            if let Some(unsaved) = self.unsaved.get(&partition).filter(|_| !image.is_deleted) {
                let Verdict { has_ended, is_sure } = unsaved.judge(start, now_ms);
                let fate = if has_ended { "left out" } else { "restored" };
                outcome.risks.extend((!is_sure).then(|| {
                    format!("no clock can tell whether {name} had ended before the backup, and it is {fate}")
                }));
                if has_ended {
                    continue;
                }
            }
            let (version, committed) = (image.version, saved.map_or(0, |it| it.committed));
            if !breaks.is_empty() && last > committed {
                outcome.risks.push(format!(
                    "the trail lacks some changes of {name}, so its later ones are not used"
                ));
            }
            outcome.versions.entry(name.clone()).and_modify(|it| *it = version.max(*it));
            if let Some(copy) = self.copies.remove(&partition).filter(|it| it.goes_on_from(&image))
            {
                // It has its own holds, which finish the trades that the trail lacks.
                outcome.versions.remove(&name);
                let image = copy.confirmed_by(image);
                outcome
                    .images
                    .extend(saved.is_none_or(|it| it.lacks_any_of(&image)).then_some(image));
            } else if version > committed
                || has_settings && saved.is_none_or(|it| it.is_earlier_than_rolled(&image))
            {
                outcome
                    .rolled
                    .insert(name, (self.saved.0.get(&partition).copied().unwrap_or(0), version));
                outcome.images.push(image);
            }
        }
        outcome
    }

    async fn save(
        &self,
        admin: &Admin,
        survey: &Survey,
        images: Vec<Image>,
        is_kept: bool,
    ) -> Result<Option<Backup>> {
        let Some(root) = self.trails[0].place.parent().filter(|_| !images.is_empty()) else {
            return Ok(None);
        };
        let mut manifest = describe(admin, self.edition).await?;
        manifest.name += &self.trails[0].suffix_of_own_backups();
        manifest.salvaged = Some(survey.zone().into());
        let mut writer = Writer::new(&if is_kept { root } else { Place::in_memory() }, manifest);
        // A match is found only through its registry, of which a lost directory may have had the only trace.
        let mut registries =
            BTreeSet::from_iter(images.iter().filter_map(|it| registry_of(&it.name)));
        registries.retain(|it| !survey.ruins.is_empty() && self.holdings.get(it).is_none());
        let registries = registries.into_iter().map(|it| Image {
            name: it.into(),
            zone: survey.zone().into(),
            ..Image::default()
        });
        let erasures = Erasures::beside(&self.holdings.backups).await?;
        for image in images.into_iter().chain(registries) {
            writer.add(&erasures.empty_if_erased(image)).await?;
        }
        writer.manifest.finished_ms = admin.clock.now().ms;
        writer.finish().await.map(Some)
    }
}
