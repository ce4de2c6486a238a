//! The best that some backups have of each partition.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::{Keyspace, is_registry, registry_of};

use crate::evidence::Rank;
use crate::image::{Image, public_name};
use crate::loader::hash;
use crate::transfers::parse;
use crate::{Admin, Backup, Damaged, Fragment, Manifest, Remnant};

/// What some backups of one keyspace hold.
#[derive(Default)]
pub struct Holdings<'a> {
    pub(crate) backups: Vec<&'a Backup>,
    /// With those of other keyspaces, which a lost directory needs.
    pub(crate) all: &'a [Backup],
    pub(crate) partitions: BTreeMap<Bytes, Saved>,
    /// For each match that a backup has read beside its registry: that registry, in the first to do so.
    listed_by: BTreeMap<Bytes, Saved>,
    /// By their partitions' escaped names. Nothing is restored from them.
    fragments: BTreeMap<String, Vec<(&'a Backup, &'a Fragment)>>,
}

/// The best that some backups have of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Saved {
    /// The last version that is known to be committed. It ranks first, since what a salvage has above
    /// it may be a deposed leader's, and lack writes that a backup has.
    pub committed: u64,
    /// Later versions are lost.
    pub version: u64,
    /// It has every write that was acknowledged before this, if any such time is known.
    pub complete_ms: Option<u64>,
    pub(crate) backup: usize,
    pub(crate) generation: u32,
    pub(crate) is_deleted: bool,
    /// The last ballot in which its node had accepted writes, if that is known.
    stamp: Option<Rank>,
    unversioned: Unversioned,
    /// The last version that a salvage has of any node's copy, whether or not that is the best.
    copied: Option<u64>,
}

/// What may change while the version stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Unversioned {
    /// Of the expiry, the pin, and the trades under way.
    hash: u64,
    slot: Option<u64>,
    /// The end of the times of its requests, which never goes back.
    issued_ms: u64,
    ends_ms: u64,
    origin: Origin,
    has_trades: bool,
    has_transfers: bool,
}

/// Of two states that nothing else tells apart, the one from the greater of these is taken for the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    #[default]
    Backup,
    Trail,
    Node,
}

impl Saved {
    /// Whether `remnant` has writes that this lacks, and would or might be restored in its place.
    pub(crate) fn is_older_than(self, remnant: Remnant) -> bool {
        self.is_extended_by(Self::of(remnant))
            || remnant.version > self.version && self.is_uncompared_with(remnant.version)
    }

    /// Whether it is from a trail, and only a salvage could show whether a copy of this version goes on from it.
    pub(crate) fn is_uncompared_with(self, version: u64) -> bool {
        self.unversioned.origin == Origin::Trail && self.copied < Some(version)
    }

    /// Whether a node's copy, which a trail has confirmed, adds anything to this.
    pub(crate) fn lacks_any_of(self, image: &Image) -> bool {
        let other = Self::of_image(image);
        self.unversioned.origin == Origin::Trail && self.version <= other.version
            || other.committed > self.committed
            || self.is_followed_by(other)
    }

    fn of(Remnant { committed, version, stamp, .. }: Remnant) -> Self {
        Self { committed, version, stamp: Some(stamp), ..Self::default() }
    }

    /// Whether a salvage of `image`, which may lack its keys, would be restored in its place at the same version.
    pub(crate) fn is_earlier_than(self, image: &Image) -> bool {
        self.is_followed_by(Self::of_image(image))
    }

    /// The same for one that was rolled along a trail.
    pub(crate) fn is_earlier_than_rolled(self, image: &Image) -> bool {
        self.is_followed_by(Self::of_image(image).salvaged())
    }

    /// One that a salvage has, and no node gave, is from a trail.
    fn salvaged(mut self) -> Self {
        self.unversioned.origin = self.unversioned.origin.max(Origin::Trail);
        self
    }

    fn of_image(image: &Image) -> Self {
        let Image { version, unsure, generation, is_deleted, stamp, expiry, .. } = *image;
        let rest = postcard::to_stdvec(&(expiry, &image.pinned, &image.moment.unsettled));
        let unversioned = Unversioned {
            hash: hash(&rest.expect("writing to memory cannot fail")),
            slot: image.moment.slot,
            issued_ms: image.issue_times.last().map_or(0, |it| it.end),
            ends_ms: expiry.map_or(u64::MAX, |it| it.at_ms),
            origin: if image.read_at_ms == 0 { Origin::Node } else { Origin::Backup },
            has_trades: !image.moment.unsettled.is_empty(),
            has_transfers: image.keys.iter().any(|(key, held)| parse(key, held).is_some()),
        };
        let (committed, complete_ms) =
            (version.saturating_sub(unsure), Some(image.read_at_ms).filter(|ms| *ms > 0));
        Self {
            committed,
            version,
            complete_ms,
            backup: 0,
            generation,
            is_deleted,
            stamp,
            unversioned,
            copied: (image.read_at_ms == 0).then_some(version),
        }
    }

    /// Whether `other` is a later state of the same version. If neither slots nor requests tell, the longer life loses no key.
    fn is_followed_by(self, other: Self) -> bool {
        let has_slots = self.unversioned.slot.and(other.unversioned.slot).is_some();
        let rank = |Self { generation, unversioned: it, .. }| {
            (generation, it.slot.filter(|_| has_slots), it.issued_ms, it.ends_ms, it.origin)
        };
        (other.version == self.version && self.is_within(other))
            && (other.unversioned.hash != self.unversioned.hash && rank(other) > rank(self))
    }

    fn is_extended_by(self, other: Self) -> bool {
        other.version > self.version && self.is_within(other)
    }

    /// Whether `other` has all of this that is known to be committed. It may not know that itself, but a
    /// leader proposes again whatever was committed before its ballot.
    fn is_within(self, other: Self) -> bool {
        let is_no_earlier = self.stamp.is_some() && other.stamp >= self.stamp;
        self.committed <= if is_no_earlier { other.version } else { other.committed }
    }

    fn better(self, other: Self) -> Self {
        let (surer, other) = (self.max(other), self.min(other));
        if surer.is_extended_by(other) || surer.is_followed_by(other) {
            Self { committed: surer.committed, ..other }
        } else {
            surer
        }
    }
}

impl<'a> Holdings<'a> {
    /// Verifies those of the backups that are of this keyspace. If there are any backups, some must be.
    pub async fn read(admin: &Admin, keyspace: &str, all: &'a [Backup]) -> Result<Self> {
        let holdings = Self { all, ..Self::default() }.of(admin, keyspace).await?;
        if let Some(other) = all.first().filter(|_| holdings.backups.is_empty()) {
            let found = admin.keyspace(keyspace).await?.unwrap_or_default();
            check_origin(admin, &found, keyspace, other).await?;
        }
        Ok(holdings)
    }

    /// With the backups that `all` has after those that were read.
    pub async fn with(mut self, all: &'a [Backup]) -> Result<Self> {
        let own = self.backups.first().map(|it| &it.manifest.keyspace);
        for backup in all[self.all.len()..].iter().filter(|it| Some(&it.manifest.keyspace) == own) {
            self.backups.push(backup);
            self.add(self.backups.len() - 1).await?;
        }
        Ok(Self { all, ..self })
    }

    /// What the same backups hold of another keyspace.
    pub(crate) async fn of(&self, admin: &Admin, keyspace: &str) -> Result<Self> {
        let mut backups = Vec::from_iter(
            self.all.iter().filter(|it| it.manifest.keyspace == public_name(keyspace)),
        );
        let found = admin.keyspace(keyspace).await?.unwrap_or_default();
        // A salvage may have been picked up only for lying beside a backup.
        let serves = matches!(found.state(), State::Published | State::Sealing);
        backups.retain(|Backup { manifest: it, .. }| {
            serves && it.salvaged.is_none() || is_of_edition(it, &found)
        });
        for backup in &backups {
            check_origin(admin, &found, keyspace, backup).await?;
        }
        let mut oldest_first = Vec::from_iter(0..backups.len());
        oldest_first.sort_by_key(|at| backups[*at].manifest.started_ms);
        let mut this = Self { backups, all: self.all, ..Self::default() };
        for at in oldest_first {
            this.add(at).await?;
        }
        Ok(this)
    }

    /// Verifies one of its backups, which is no older than those so far.
    async fn add(&mut self, at: usize) -> Result<()> {
        let Self { backups, partitions, listed_by, fragments, .. } = self;
        let (backup, mut older, mut registries) =
            (backups[at], std::mem::take(partitions), BTreeMap::new());
        let note = |image: &Image| {
            let this = Saved { backup: at, ..Saved::of_image(image) };
            let this = if backup.manifest.salvaged.is_some() { this.salvaged() } else { this };
            if is_registry(&image.name) && backup.manifest.salvaged.is_none() {
                registries.insert(image.name.clone(), this);
            }
            let best = older.remove(&image.name).unwrap_or(this);
            // A later version has all that an earlier one had, so it is complete for as long.
            let (complete_ms, copied) =
                (best.complete_ms.max(this.complete_ms), best.copied.max(this.copied));
            partitions
                .insert(image.name.clone(), Saved { complete_ms, copied, ..this.better(best) });
        };
        backup.verify_each(note).await?;
        for name in partitions.keys().filter(|_| backup.manifest.cluster_id.is_some()) {
            if let Some(registry) = registry_of(name).and_then(|it| registries.get(&it[..])) {
                listed_by.entry(name.clone()).or_insert(*registry);
            }
        }
        older.retain(|name, saved| {
            !has_finished(name, &backups[saved.backup].manifest, &backup.manifest)
        });
        partitions.append(&mut older);
        for fragment in &backup.manifest.fragments {
            fragments.entry(fragment.partition.clone()).or_default().push((backup, fragment));
        }
        Ok(())
    }

    /// `None` if no backup has the partition.
    pub fn get(&self, partition: &[u8]) -> Option<Saved> {
        self.partitions.get(partition).copied()
    }

    /// The matches, as they were born, whose entries this `copy` of their registry is known to have had.
    pub(crate) fn once_listed(
        &self,
        registry: &[u8],
        copy: Remnant,
    ) -> impl Iterator<Item = &Bytes> {
        let has_had = move |(name, listed_by): &(&Bytes, &Saved)| {
            registry_of(name).is_some_and(|it| it == registry)
                && listed_by.is_within(Saved::of(copy))
                && self.get(name).is_some_and(|it| it.generation == 0)
        };
        self.listed_by.iter().filter(has_had).map(|(name, _)| name)
    }

    /// What the backups have saved of a partition's damaged replicas, each with its backup.
    pub fn fragments(&self, partition: &[u8]) -> impl Iterator<Item = (&Backup, &Fragment)> {
        let name = partition.escape_ascii().to_string();
        self.fragments.get(&name).into_iter().flatten().copied()
    }

    pub(crate) fn has_fragment(&self, partition: &[u8], replica: Damaged) -> bool {
        self.fragments(partition).any(|(_, it)| it.replica == replica)
    }

    /// Whether its image has holds or decisions.
    pub(crate) fn has_trades(&self, partition: &[u8]) -> bool {
        self.get(partition).is_some_and(|it| it.unversioned.has_trades)
    }

    /// Whether its image has a ticket, or a parcel that needs one.
    pub(crate) fn has_transfers(&self, partition: &[u8]) -> bool {
        self.get(partition).is_some_and(|it| it.unversioned.has_transfers)
    }

    /// Whether it is an issued name that cannot go on if it is lost. It never starts again empty.
    pub(crate) fn abandons(&self, partition: &[u8]) -> bool {
        registry_of(partition).is_some() && self.get(partition).is_none_or(|it| it.is_deleted)
    }
}

/// Whether it is an issued name, and a `later` backup lacks it only because it had finished.
fn has_finished(name: &[u8], earlier: &Manifest, later: &Manifest) -> bool {
    registry_of(name).is_some()
        && (&earlier.salvaged, &later.salvaged) == (&None, &None)
        && later.started_ms > earlier.finished_ms
        && later.missing.is_empty()
}

/// Whether it is of this edition, or is what that was filled from. Its images then rank lowest, by their versions.
fn is_of_edition(backup: &Manifest, it: &Keyspace) -> bool {
    let edition = backup.edition.clone().unwrap_or_else(|| format!("{}@0", backup.keyspace));
    it.edition.is_empty() || it.edition == edition || it.source == backup.name
}

async fn check_origin(
    admin: &Admin,
    found: &Keyspace,
    keyspace: &str,
    backup: &Backup,
) -> Result<()> {
    let keyspace = public_name(keyspace);
    let (cluster, place) = (&admin.client.topology().cluster, &backup.place);
    let Manifest { cluster: its_cluster, keyspace: its_keyspace, cluster_id, .. } =
        &backup.manifest;
    ensure!(
        its_cluster == cluster && its_keyspace == keyspace,
        "{place} is a backup of keyspace {its_keyspace} in cluster {its_cluster}, and not of \
         {keyspace} in {cluster}"
    );
    if let Some(its_id) = cluster_id {
        let id = admin.cluster_id(keyspace).await.context("cannot identify the cluster")?;
        ensure!(id == *its_id, "{place} is a backup of another cluster that is named {cluster}");
    }
    ensure!(
        is_of_edition(&backup.manifest, found),
        "{place} is of another edition of {keyspace} than {}, and so of another history",
        found.edition
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::{Expiry, Moment};

    #[test]
    fn of_one_version_the_later_slot_wins_or_else_the_longer_life() {
        let saved = |read_at_ms, (slot, at_ms)| {
            let (expiry, moment) = (Expiry::new(at_ms, None), Moment { slot, ..Moment::default() });
            Saved::of_image(&Image { version: 1, read_at_ms, expiry, moment, ..Image::default() })
        };
        for (backup, salvage, is_salvaged) in [
            ((Some(5), Some(9)), (Some(6), None), true),
            ((Some(5), None), (Some(6), Some(9)), true),
            ((Some(5), Some(9)), (Some(4), None), false),
            ((Some(5), None), (Some(6), None), false),
            ((None, Some(9)), (Some(4), None), true),
            ((None, None), (Some(4), Some(9)), false),
        ] {
            let (backup, salvage) = (saved(1, backup), saved(0, salvage));
            for best in [backup.better(salvage), salvage.better(backup)] {
                let is_from_node = best.unversioned.origin == Origin::Node;
                assert_eq!(is_from_node, is_salvaged, "{backup:?} {salvage:?}");
                assert!(!best.is_followed_by(salvage), "the restore would refuse for ever");
            }
        }
    }

    #[test]
    fn with_no_slots_the_state_that_has_taken_a_later_request_wins() {
        let saved = |read_at_ms, issued_ms, at_ms| {
            let (expiry, issue_times) = (Expiry::new(at_ms, None), vec![0..1, 2..issued_ms]);
            Saved::of_image(&Image {
                version: 1,
                read_at_ms,
                expiry,
                issue_times,
                ..Image::default()
            })
        };
        for (earlier, later) in [(1, 0), (0, 1)] {
            let (earlier, later) = (saved(earlier, 5, None), saved(later, 6, Some(9)));
            assert_eq!([earlier.better(later), later.better(earlier)], [later; 2]);
        }
    }

    #[test]
    fn a_copy_of_a_registry_has_had_an_entry_if_its_tail_has_all_that_the_backup_read() {
        let name = Bytes::from("m~z~1000~00000000000000000000000000000001");
        let read =
            Saved { committed: 7, version: 7, stamp: Some((0, 2, 0, 0)), ..Saved::default() };
        let holdings = Holdings {
            partitions: [(name.clone(), Saved::default())].into(),
            listed_by: [(name, read)].into(),
            ..Holdings::default()
        };
        for (committed, version, round, has_had) in
            [(7, 7, 1, true), (6, 7, 2, true), (6, 6, 2, false), (6, 9, 1, false)]
        {
            let copy =
                Remnant { committed, version, node: 0, stamp: (0, round, 0, 0), slots: (0, 0) };
            assert_eq!(holdings.once_listed(b"~issued~z", copy).count() == 1, has_had, "{copy:?}");
        }
    }

    #[test]
    fn a_backup_that_was_read_within_a_tail_gives_way_unless_that_is_a_deposed_leaders() {
        let stamp = |round| (0, round, 0, 0);
        let saved =
            |committed, version, stamp| Saved { committed, version, stamp, ..Saved::default() };
        // Versions 11 and 12 were under way together, and the backup was read between their commits.
        let remnant =
            Remnant { committed: 10, version: 12, node: 0, stamp: stamp(2), slots: (0, 0) };
        let salvage = saved(10, 12, Some(remnant.stamp));
        for (round, version) in [(Some(1), 12), (Some(2), 12), (Some(3), 11), (None, 11)] {
            let backup = saved(11, 11, round.map(stamp));
            assert_eq!(backup.is_older_than(remnant), version == 12);
            for best in [backup.better(salvage), salvage.better(backup)] {
                assert_eq!((best.committed, best.version), (11, version));
                assert!(!best.is_older_than(remnant), "the restore would refuse for ever");
            }
        }
    }
}
