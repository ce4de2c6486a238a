//! The items that were travelling when some backups were taken.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_client::api::TransferRecord;
use edgeward_client::{RequestId, TransferKey};

use crate::Manifest;
use crate::cut::Name;
use crate::image::Image;

/// The first format whose backups are consistent cuts.
pub(crate) const FIRST_CUT_FORMAT: u32 = 4;

/// One item on its way.
#[derive(Clone)]
pub(crate) struct Parcel {
    pub(crate) source: Name,
    pub(crate) record: TransferRecord,
}

/// The parcels in some backups.
#[derive(Clone, Default)]
pub(crate) struct Parcels {
    /// By transfer ID, each with the names of the backups that have it.
    by_id: BTreeMap<Bytes, (Parcel, BTreeSet<String>)>,
    /// Of the backups that have been read to their ends.
    manifests: Vec<Manifest>,
}

/// Whether an item is in an image of its destination that has no ticket for it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Before,
    After,
    Unknown,
}

impl Parcels {
    pub(crate) fn note(&mut self, manifest: &Manifest, image: &Image) {
        for (key, held) in &image.keys {
            if let Some(TransferKey { id, is_parcel: true }) = TransferKey::parse(key)
                && let Some(record) = TransferKey::record(&held.value)
            {
                let (keyspace, partition) = (manifest.keyspace.as_str().into(), image.name.clone());
                let parcel = Parcel { source: Name { keyspace, partition }, record };
                let (_, backups) = self.by_id.entry(id).or_insert((parcel, BTreeSet::new()));
                backups.insert(manifest.name.clone());
            }
        }
    }

    /// Says that every image of this backup has been noted.
    pub(crate) fn complete(&mut self, manifest: &Manifest) {
        self.manifests.push(manifest.clone());
    }

    pub(crate) fn manifests(&self) -> &[Manifest] {
        &self.manifests
    }

    pub(crate) fn get(&self, id: &Bytes) -> Option<&Parcel> {
        self.by_id.get(id).map(|(parcel, _)| parcel)
    }

    /// Those that a salvage has. They may have left after any backup, like those in live partitions.
    pub(crate) fn salvaged(&self) -> impl Iterator<Item = (&Bytes, &Parcel)> {
        let is_salvaged = |backups: &BTreeSet<String>| {
            self.manifests.iter().any(|it| it.salvaged.is_some() && backups.contains(&it.name))
        };
        self.by_id.iter().filter(move |(_, it)| is_salvaged(&it.1)).map(|(id, it)| (id, &it.0))
    }

    /// Judges a parcel that still exists, by the backup that its destination comes from. A cut that has
    /// an arrival has the departure, and so has the parcel, since that has not been cleared even now.
    pub(crate) fn arrival(&self, id: &Bytes, source: &Name, backup: &Manifest) -> Arrival {
        let is_of_source = |it: &&Manifest| {
            *it.keyspace == *source.keyspace
                && (it.name == backup.name || backup.cut_with.contains(&it.name))
        };
        let is_cut = |it: &&Manifest| {
            it.format >= FIRST_CUT_FORMAT && it.salvaged.is_none() && it.is_complete()
        };
        let Some(its) = self.manifests.iter().find(is_of_source).filter(is_cut) else {
            return Arrival::Unknown;
        };
        if self.by_id.get(id).is_some_and(|(_, backups)| backups.contains(&its.name)) {
            return Arrival::Before;
        }
        // Unless it was cleared, and the restore of an older backup has brought it back.
        let first = RequestId::at(its.started_ms, 0);
        match RequestId::parse_text(id).is_ok_and(|it| it >= first) {
            true => Arrival::After,
            false => Arrival::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_cut_that_is_older_than_a_transfer_shows_that_it_had_not_arrived() {
        let (keyspace, name) = ("local".into(), "noon".into());
        let cut = Manifest { format: 4, keyspace, name, started_ms: 1000, ..Manifest::default() };
        let judge = |backup: Manifest, keyspace: &str, begun_ms| {
            let mut parcels = Parcels::default();
            parcels.complete(&backup);
            let source = Name { keyspace: keyspace.into(), partition: "ada".into() };
            parcels.arrival(&RequestId::at(begun_ms, 7).to_string().into(), &source, &backup)
        };
        assert_eq!(judge(cut.clone(), "local", 2000), Arrival::After);
        assert_eq!(judge(cut.clone(), "local", 999), Arrival::Unknown);
        assert_eq!(judge(cut.clone(), "other", 2000), Arrival::Unknown);
        for no_cut in [
            Manifest { format: 3, ..cut.clone() },
            Manifest { salvaged: Some("z0".into()), ..cut.clone() },
            Manifest { missing: vec!["ada".into()], ..cut.clone() },
        ] {
            assert_eq!(judge(no_cut, "local", 2000), Arrival::Unknown);
        }
    }
}
