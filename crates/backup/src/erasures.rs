//! Which partitions of a keyspace have been erased, in a folder beside its backups. These files are stored.
//!
//! **The rule: nothing loads or shows a version of a partition below that of its erasure.** A name's versions rise
//! through restores and drops, so this needs no clock. They do not compare between clusters, so each has its own folder.
//!
//! A file is empty, and is named by a hash of the partition's name and by that version. So one listing reads them all.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;

use crate::image::Image;
use crate::{Backup, Manifest, Place};

const SUFFIX: &str = "-erased";

/// The version of each name's last erasure, by the name's hash.
#[derive(Default)]
pub struct Erasures(BTreeMap<String, u64>);

impl Erasures {
    /// Whether that is a folder of them.
    pub fn are_at(place: &Place) -> bool {
        place.file_name().ends_with(SUFFIX)
    }

    pub(crate) fn place(root: &Place, keyspace: &str, cluster_id: &str) -> Place {
        root.child(&format!("{keyspace}-{cluster_id}{SUFFIX}"))
    }

    /// It is durable on return.
    pub(crate) async fn note(place: &Place, name: &[u8], version: u64) -> Result<()> {
        place.write(&format!("{}-{version}", hash(name)), Bytes::new()).await
    }

    /// Adds those in a folder, which need not exist.
    pub(crate) async fn add_from(&mut self, place: &Place) -> Result<()> {
        let files = place.files().await.context("cannot tell what has been erased")?;
        for (name, version) in files.iter().filter_map(|it| it.split_once('-')) {
            if let Ok(version) = version.parse() {
                let known = self.0.entry(name.into()).or_default();
                *known = u64::max(*known, version);
            }
        }
        Ok(())
    }

    /// Those beside any of these backups, which are of one keyspace. One that names no cluster heeds those of all.
    pub(crate) async fn beside(backups: &[&Backup]) -> Result<Self> {
        let mut places = Vec::new();
        for Backup { place, manifest: Manifest { keyspace, cluster_id, .. } } in backups {
            match cluster_id {
                Some(id) => places.extend(place.parent().map(|it| Self::place(&it, keyspace, id))),
                None => places.extend(place.siblings().await?.into_iter().filter(|it| {
                    let names =
                        it.file_name().strip_suffix(SUFFIX).and_then(|it| it.rsplit_once('-'));
                    names.is_some_and(|(its, _)| its == keyspace)
                })),
            }
        }
        let mut all = Self::default();
        for place in BTreeMap::from_iter(places.iter().map(|it| (it.to_string(), it))).values() {
            all.add_from(place).await?;
        }
        Ok(all)
    }

    /// Changes with each erasure.
    pub(crate) fn sum(&self) -> u64 {
        self.0.values().fold(0, |sum, it| sum.wrapping_add(*it).wrapping_add(2))
    }

    pub(crate) fn took(&self, name: &[u8], version: u64) -> bool {
        !self.0.is_empty() && self.0.get(&hash(name)).is_some_and(|it| version < *it)
    }

    /// For a partition that must be loaded with something.
    pub(crate) fn empty_if_erased(&self, image: Image) -> Image {
        match self.took(&image.name, image.version) {
            true => Image { keys: Vec::new(), is_deleted: true, expiry: None, ..image },
            false => image,
        }
    }

    /// The same for one that takes a lost partition's place, so that the name's next owner does not count as erased.
    pub(crate) fn after_loss(&self, image: Image) -> Image {
        let version = self.0.get(&hash(&image.name)).map_or(0, |it| *it).max(image.version);
        Image { version, ..self.empty_if_erased(image) }
    }
}

fn hash(name: &[u8]) -> String {
    blake3::hash(name).to_hex()[..32].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_erased_image_is_loaded_where_its_note_ends() {
        let erasures = Erasures([(hash(b"ada"), 5)].into());
        let image = erasures.after_loss(Image { name: "ada".into(), ..Image::default() });
        assert!(image.is_deleted && !erasures.took(b"ada", image.version));
    }

    #[tokio::test]
    async fn a_backup_that_names_no_cluster_heeds_every_note_of_its_keyspace() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        Erasures::note(&Erasures::place(&root, "local", "ours"), b"ada", 5).await?;
        Erasures::note(&Erasures::place(&root, "local-2", "ours"), b"bob", 5).await?;
        for (id, is_heeded) in [(Some("ours"), true), (None, true), (Some("theirs"), false)] {
            let (keyspace, cluster_id) = ("local".into(), id.map(String::from));
            let manifest = Manifest { keyspace, cluster_id, ..Manifest::default() };
            let erasures =
                Erasures::beside(&[&Backup { place: root.child("it"), manifest }]).await?;
            assert_eq!((erasures.took(b"ada", 4), erasures.took(b"bob", 4)), (is_heeded, false));
        }
        Ok(())
    }
}
