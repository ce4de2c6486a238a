//! Takes erased keys and values out of what a recorder keeps for longer than its time to keep.
//!
//! A rewind needs the last backup before its moment, however old that is, and every hour since. **The rule: only what
//! no restore would load is taken out, and every version stays,** so the chains of the other partitions hold.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use edgeward_client::api::FeedRecord;
use futures_util::TryStreamExt;

use crate::format::{Writer, name_of};
use crate::image::Image;
use crate::take::{delete_all, finish_if_sound};
use crate::{Backup, Erasures, Manifest, Place, Trail};

/// Returns whether it had anything to take out.
fn blank(record: &mut FeedRecord) -> bool {
    let before = record.clone();
    for edit in &mut record.edits {
        (edit.key, edit.value, edit.old_value) = Default::default();
    }
    (record.items, record.provisional_keys, record.subject) = Default::default();
    *record != before
}

pub(crate) async fn scrub_trail(trail: &Trail, erasures: &Erasures, now_ms: u64) -> Result<()> {
    trail.rewrite(now_ms, |it| erasures.took(&it.partition, it.version) && blank(it)).await
}

/// If the backup has anything that is erased, its whole cut is copied under new names that end so, and then deleted.
/// Returns the places that were deleted.
pub(crate) async fn scrub_backup(backup: Backup, root: &Place, suffix: &str) -> Result<Vec<Place>> {
    let (erasures, mut has_any) = (Erasures::beside(&[&backup]).await?, false);
    backup
        .verify_each(|it| has_any |= !it.keys.is_empty() && erasures.took(&it.name, it.version))
        .await?;
    if !has_any {
        return Ok(Vec::new());
    }
    let mut cut = backup.rest_of_cut().await.0;
    cut.push(backup);
    ensure!(
        cut.iter().all(|it| it.manifest.name.ends_with(suffix)),
        "its cut is not the recorder's own"
    );
    let rename = |Backup { manifest: it, .. }: &Backup| {
        (it.name.clone(), name_of(&it.keyspace, it.started_ms, rand::random()) + suffix)
    };
    let (names, mut copies) = (BTreeMap::from_iter(cut.iter().map(rename)), Vec::new());
    let copy_all = async {
        for backup in &cut {
            copies.push(copy(backup, root, &names).await?);
        }
        finish_if_sound(&copies).await
    };
    if let Err(error) = copy_all.await {
        delete_all(&Vec::from_iter(names.values().map(|it| root.child(it)))).await?;
        return Err(error);
    }
    let old = Vec::from_iter(cut.into_iter().map(|it| it.place));
    delete_all(&old).await.map(|()| old)
}

async fn copy(backup: &Backup, root: &Place, names: &BTreeMap<String, String>) -> Result<Backup> {
    let (old, erasures) = (backup.manifest.clone(), Erasures::beside(&[backup]).await?);
    let rename = |name: &String| names.get(name).unwrap_or(name).clone();
    let (name, cut_with) = (rename(&old.name), old.cut_with.iter().map(rename).collect());
    let (partitions, keys, bytes, segments, amendments) = Default::default();
    let manifest =
        Manifest { name, cut_with, partitions, keys, bytes, segments, amendments, ..old };
    let (mut writer, mut images) = (Writer::new(root, manifest), std::pin::pin!(backup.read_all()));
    while let Some(image) = images.try_next().await? {
        let is_erased = erasures.took(&image.name, image.version);
        writer.add(&if is_erased { Image { keys: Vec::new(), ..image } } else { image }).await?;
    }
    writer.end().await
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::Edit;

    use super::*;
    use crate::clock::Now;
    use crate::format::FORMAT;
    use crate::image::Held;

    const SUFFIX: &str = "-ours-recorded";

    fn holders(path: &std::path::Path, text: &str) -> usize {
        match std::fs::read_dir(path) {
            Ok(entries) => entries.flatten().map(|it| holders(&it.path(), text)).sum(),
            Err(_) => String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains(text).into(),
        }
    }

    #[tokio::test]
    async fn erased_values_go_and_the_cut_and_all_versions_stay() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let (trail, name) = (Trail::new(&root, "a", "ours"), |it| name_of(it, 0, 0) + SUFFIX);
        let players = [("ada", "erased secret"), ("bob", "kept value")];
        for (own, other) in [("a", "b"), ("b", "a")] {
            let (keyspace, cluster_id, cut_with) =
                (own.into(), Some("ours".into()), vec![name(other)]);
            let manifest = Manifest {
                format: FORMAT,
                name: name(own),
                keyspace,
                cluster_id,
                cut_with,
                ..Manifest::default()
            };
            let mut writer = Writer::new(&root, manifest);
            for (player, value) in players.into_iter().filter(|_| own == "a") {
                let keys = vec![("key".into(), Held { value: value.into(), expiry: None })];
                writer
                    .add(&Image { name: player.into(), version: 1, keys, ..Image::default() })
                    .await?;
            }
            writer.finish().await?;
        }
        let record = |(player, value): (&'static str, &'static str)| {
            let edits = vec![Edit { value: value.into(), ..Edit::default() }];
            FeedRecord { partition: player.into(), version: 2, edits, ..FeedRecord::default() }
        };
        let file = trail
            .append(players.map(record).into(), Now { ms: 0, is_agreed: true }, String::new())
            .await?;
        std::fs::write(format!("{}/{file}#1", trail.place), "half of an erased secret")?;
        Erasures::note(&Erasures::place(&root, "a", "ours"), b"ada", 3).await?;

        let backup = Backup::open(root.child(&name("a"))).await?;
        scrub_trail(&trail, &Erasures::beside(&[&backup]).await?, u32::MAX.into()).await?;
        assert_eq!(scrub_backup(backup, &root, SUFFIX).await?.len(), 2);
        assert_eq!(players.map(|it| holders(folder.path(), it.1)), [0, 2]);
        let copy = Backup::open(root.children().await?.remove(0)).await?;
        assert_eq!((copy.manifest.partitions, copy.rest_of_cut().await.0.len()), (2, 1));
        assert!(scrub_backup(copy, &root, SUFFIX).await?.is_empty());
        assert_eq!(trail.history(b"bob", 0..1, |_, _| {}).await?, [record(players[1])]);
        Ok(())
    }
}
