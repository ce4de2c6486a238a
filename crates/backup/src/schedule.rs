//! One keyspace's scheduled backups, and their retention.
//!
//! The folder of backups is the only state, so a schedule that is restarted carries on where it was.
//! Retention deletes only backups that were made on the same terms for this very cluster, and only those
//! that are older than the complete ones which it keeps. The terms and the cluster's ID are in each
//! folder's name, because a backup that is unfinished, or half deleted, has no manifest.
//!
//! **The rule: a cut counts, and is deleted, only as a whole.** An item that was travelling is in two of its backups.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::clock::SKEW_MS;
use crate::format::stamp_in;
use crate::take::{delete_all, describe_cut, take_verified};
use crate::{Admin, Backup, Manifest, Place};

/// The scheduled backups of one keyspace in one location.
pub struct Series<'a> {
    root: &'a Place,
    keyspace: &'a str,
    cluster_id: &'a str,
    terms: Terms,
    /// Oldest first, each with its manifest unless it was never finished.
    members: Vec<(Place, Option<Backup>)>,
}

/// What tells one schedule from another. Two with the same terms would delete the same backups, so they share them.
#[derive(Clone, Copy)]
pub struct Terms {
    /// From the start of one backup to the start of the next.
    pub every: Duration,
    /// How many complete cuts stay.
    pub keep: usize,
}

impl Terms {
    /// Ends the name of each backup that is taken on these terms.
    fn suffix(self, cluster_id: &str) -> String {
        let every = humantime::format_duration(self.every).to_string().replace(' ', "");
        format!("-{every}-x{}-{cluster_id}-scheduled", self.keep)
    }
}

impl<'a> Series<'a> {
    /// Leaves out other schedules' backups, those whose manifests cannot be read, and those that a
    /// wrong clock dated in the future, which would pass for the newest until that time came.
    pub async fn open(
        root: &'a Place,
        (cluster_id, keyspace): (&'a str, &'a str),
        terms: Terms,
        now_ms: u64,
    ) -> Result<Self> {
        ensure!(
            !keyspace.contains('@'),
            "a schedule follows a keyspace, and {keyspace} is an edition"
        );
        let suffix = terms.suffix(cluster_id);
        let is_member = |it: &Place| stamp_in(it.file_name(), keyspace, &suffix).is_some();
        let mut members = Vec::new();
        for place in root.children().await?.into_iter().filter(is_member) {
            match Backup::find(place.clone()).await {
                Ok(Some(backup)) if backup.manifest.cluster_id.as_deref() != Some(cluster_id) => {}
                Ok(Some(backup)) if backup.manifest.started_ms > now_ms + SKEW_MS => {}
                Ok(found) => members.push((place, found)),
                Err(_) => {}
            }
        }
        Ok(Self { root, keyspace, cluster_id, terms, members })
    }

    /// When the newest backup began, in milliseconds since 1970, even if it is partial.
    pub fn newest_ms(&self) -> Option<u64> {
        self.newest().map(|it| it.started_ms)
    }

    /// Whether the newest backups of all these were taken together.
    pub fn end_in_one_cut(all: &[Self]) -> bool {
        all.windows(2).all(|pair| {
            let newest = pair[0].newest().zip(pair[1].newest());
            newest.is_some_and(|(one, other)| one.cut_with.contains(&other.name))
        })
    }

    /// When the newest backup that lacks no partition began.
    pub fn newest_complete_ms(&self) -> Option<u64> {
        self.complete().map(|(_, backup)| backup.manifest.started_ms).max()
    }

    /// Takes a backup for each of some series in one location, as one cut, and reads them back. If one
    /// does not read back they are deleted, so that it never takes the place of a sound one.
    pub async fn extend<'s>(
        all: &'s mut [Self],
        admin: &Admin,
        partial: bool,
    ) -> Result<Vec<&'s Backup>> {
        let (root, names) = (all[0].root, Vec::from_iter(all.iter().map(|it| it.keyspace)));
        let mut manifests = describe_cut(admin, &names, partial).await?;
        for (manifest, series) in manifests.iter_mut().zip(&*all) {
            let is_ours = manifest.cluster_id.as_deref() == Some(series.cluster_id);
            ensure!(is_ours, "the cluster does not confirm its ID");
            manifest.name += &series.terms.suffix(series.cluster_id);
        }
        for backup in take_verified(admin, manifests, root, partial).await? {
            let series = all.iter_mut().find(|it| it.keyspace == backup.manifest.keyspace);
            series
                .expect("it was taken for one")
                .members
                .push((backup.place.clone(), Some(backup)));
        }
        Ok(all.iter().filter_map(|it| it.members.last()?.1.as_ref()).collect())
    }

    /// Deletes whatever is older than the newest `keep` complete cuts of all these series, and returns its places.
    pub async fn prune(all: &[Self]) -> Result<Vec<Place>> {
        let keep = all[0].terms.keep;
        assert!(keep > 0, "the newest complete backup is always kept");
        let old: Vec<_> = all.iter().flat_map(|it| it.older_than(keep, all)).collect();
        let children = all[0].root.children().await?;
        let mut staying: BTreeSet<_> = children.iter().map(Place::file_name).collect();
        old.iter().for_each(|(place, _)| _ = staying.remove(place.file_name()));
        let is_needed = |it: &Backup| it.manifest.cut_with.iter().any(|it| staying.contains(&**it));
        let doomed = old.iter().filter(|(_, backup)| !backup.as_ref().is_some_and(is_needed));
        let doomed: Vec<_> = doomed.map(|(place, _)| place.clone()).collect();
        delete_all(&doomed).await.map(|()| doomed)
    }

    fn older_than(&self, keep: usize, all: &[Self]) -> &[(Place, Option<Backup>)] {
        let is_of_whole_cut = |(_, Backup { manifest, .. }): &(usize, &Backup)| {
            let is_of_it =
                |name: &String| *name == manifest.name || manifest.cut_with.contains(name);
            all.iter().all(|series| series.complete().any(|(_, it)| is_of_it(&it.manifest.name)))
        };
        let oldest_kept = self.complete().rev().filter(is_of_whole_cut).nth(keep - 1);
        &self.members[..oldest_kept.map_or(0, |(index, _)| index)]
    }

    fn newest(&self) -> Option<&Manifest> {
        let finished = self.members.iter().filter_map(|(_, it)| Some(&it.as_ref()?.manifest));
        finished.max_by_key(|it| it.started_ms)
    }

    fn complete(&self) -> impl DoubleEndedIterator<Item = (usize, &Backup)> {
        let finished =
            self.members.iter().enumerate().filter_map(|(at, it)| Some((at, it.1.as_ref()?)));
        finished.filter(|(_, backup)| backup.manifest.is_complete())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{FORMAT, Writer};
    use crate::take::finish_if_sound;

    const SUFFIX: &str = "-1h-x2-ours-scheduled";
    const TERMS: Terms = Terms { every: Duration::from_secs(3600), keep: 2 };

    fn keeping(keep: usize, series: Series<'_>) -> Series<'_> {
        Series { terms: Terms { keep, ..TERMS }, ..series }
    }

    #[tokio::test]
    async fn schedules_with_other_terms_neither_count_nor_delete_each_others_backups() -> Result<()>
    {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let all = [Terms { every: 24 * TERMS.every, ..TERMS }, Terms { keep: 30, ..TERMS }, TERMS];
        let suffixes =
            ["-ours-scheduled".into()].into_iter().chain(all.map(|it| it.suffix("ours")));
        for (month, suffix) in (1..).zip(suffixes) {
            for day in 1..=3 {
                let name = format!("local-20270{month}0{day}T000000Z-00000000{suffix}");
                let (cluster_id, started_ms) = (Some("ours".into()), 10 * month + day);
                let manifest = Manifest {
                    format: FORMAT,
                    name,
                    cluster_id,
                    started_ms,
                    ..Manifest::default()
                };
                Writer::new(&root, manifest).finish().await?;
            }
        }
        for (terms, expected) in all.into_iter().zip([(23, 1), (33, 0), (43, 1)]) {
            let series = Series::open(&root, ("ours", "local"), terms, 100).await?;
            let newest_ms = series.newest_ms().unwrap();
            assert_eq!((newest_ms, Series::prune(&[series]).await?.len()), expected);
        }
        assert_eq!(root.children().await?.len(), 10);
        Ok(())
    }

    #[tokio::test]
    async fn a_backup_that_does_not_read_back_never_counts_though_it_stays() -> Result<()> {
        for is_sound in [true, false] {
            let folder = tempfile::tempdir()?;
            let root = Place::open(&folder.path().to_string_lossy())?;
            let name = format!("local-20270101T000000Z-00000000{SUFFIX}");
            let cluster_id = Some("ours".into());
            let manifest = Manifest { format: FORMAT, name, cluster_id, ..Manifest::default() };
            let mut writer = Writer::new(&root, manifest);
            writer.add(&crate::image::Image::default()).await?;
            let backup = writer.end().await?;
            if !is_sound {
                let its = folder.path().join(&backup.manifest.name);
                std::fs::write(its.join("segment-000000"), "spoiled")?;
            }
            assert_eq!(finish_if_sound(&[backup]).await.is_ok(), is_sound);
            let series = Series::open(&root, ("ours", "local"), TERMS, 100).await?;
            assert_eq!(series.newest_complete_ms().is_some(), is_sound);
        }
        Ok(())
    }

    #[tokio::test]
    async fn retention_keeps_the_newest_complete_backups_and_all_that_are_not_its_own() -> Result<()>
    {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let name =
            |keyspace, day, suffix| format!("{keyspace}-2027010{day}T000000Z-00000000{suffix}");
        let made = [
            (name("local", 1, ""), "ours", 0),
            (name("local-2", 1, SUFFIX), "ours", 0),
            (name("local", 1, SUFFIX), "theirs", 0),
            (name("local", 3, SUFFIX), "ours", 0),
            (name("local", 4, SUFFIX), "ours", 0),
            (name("local", 5, SUFFIX), "ours", 0),
            (name("local", 6, SUFFIX), "ours", 1),
            (name("local", 7, SUFFIX), "ours", 1),
            (name("local", 8, SUFFIX), "ours", 0),
        ];
        for (started_ms, (name, cluster, missing)) in (0..8).chain([u64::MAX]).zip(made) {
            let (cluster_id, missing) = (Some(cluster.into()), vec![String::new(); missing]);
            let manifest = Manifest {
                format: FORMAT,
                name,
                cluster_id,
                missing,
                started_ms,
                ..Manifest::default()
            };
            Writer::new(&root, manifest).finish().await?;
        }
        for suffix in [SUFFIX, "-1h-x2-theirs-scheduled", "-scheduled"] {
            root.child(&name("local", 2, suffix))
                .write("segment-000000", "unfinished".into())
                .await?;
        }

        let series = Series::open(&root, ("ours", "local"), TERMS, 100).await?;
        assert_eq!((series.newest_complete_ms(), series.newest_ms()), (Some(5), Some(7)));
        let all = [keeping(4, series)];
        assert!(Series::prune(&all).await?.is_empty());
        let deleted = Series::prune(&all.map(|it| keeping(2, it))).await?;
        assert!(
            deleted.iter().map(Place::file_name).eq([2, 3].map(|it| name("local", it, SUFFIX)))
        );
        assert_eq!(root.children().await?.len(), 10);
        Ok(())
    }

    #[tokio::test]
    async fn a_cut_stays_whole_while_the_backups_of_one_of_its_keyspaces_fail() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let root = Place::open(&folder.path().to_string_lossy())?;
        let name = |keyspace, day| format!("{keyspace}-2027010{day}T000000Z-00000000{SUFFIX}");
        let step = async |day, keyspaces: &[&'static str], partial| {
            let mut all = Vec::new();
            for keyspace in keyspaces.iter().copied() {
                let others = keyspaces.iter().filter(|it| **it != keyspace);
                let manifest = Manifest {
                    format: FORMAT,
                    name: name(keyspace, day),
                    cluster_id: Some("ours".into()),
                    cut_with: others.map(|it| name(it, day)).collect(),
                    missing: vec![String::new(); usize::from(keyspace == partial)],
                    ..Manifest::default()
                };
                Writer::new(&root, manifest).finish().await?;
                all.push(keeping(1, Series::open(&root, ("ours", keyspace), TERMS, 100).await?));
            }
            let deleted = Series::prune(&all).await?;
            anyhow::Ok(Vec::from_iter(deleted.iter().map(|it| it.file_name().to_owned())))
        };
        assert!(step(1, &["a", "b"], "").await?.is_empty());
        assert!(step(2, &["a", "b"], "a").await?.is_empty());
        assert!(step(3, &["b"], "").await?.is_empty());
        assert_eq!(step(4, &["b"], "").await?, [name("b", 3)]);
        assert_eq!(step(5, &["a", "b"], "").await?.len(), 5);
        Ok(())
    }
}
