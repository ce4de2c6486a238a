//! Saves what surviving nodes have of lost partitions: their last disks, or the other ends of their moves.
//!
//! Such a copy cannot be elected on, since the lost members may have committed more. It is often far
//! newer than the last backup, though. It goes into a backup of its own before the partition is
//! written off, so that it outlives an interrupted recovery.
//!
//! A damaged copy is saved too, as a [`Fragment`]. That is for the operator, and no restore uses it.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::export_partition_request::Part;
use edgeward_client::api::{ExportPartitionResponse, is_registry};
use serde_json::json;

use crate::evidence::Errand;
use crate::format::Writer;
use crate::image::Image;
use crate::lines::{Text, write_image};
use crate::own_copy::Source;
use crate::take::describe;
use crate::{Admin, Backup, Damaged, Fragment, Loss, Place, Remnant, Survey};

/// Writes every copy that `survey` found into a new folder of `root`. Changes nothing else.
pub async fn salvage(admin: &Admin, survey: &Survey, root: &Place) -> Result<Backup> {
    // An empty backup would read as if there were nothing to save.
    if !survey.answering.is_empty() && survey.lost.is_empty() && survey.ruins.is_empty() {
        bail!(survey.why_nothing_is_lost());
    }
    let mut writer = Writer::new(root, describe(admin, survey.keyspace()).await?);
    writer.manifest.salvaged = Some(survey.zone().into());
    for loss in &survey.lost {
        save(admin, survey, loss, &mut writer).await?;
    }
    if !survey.ruins.numbers().is_empty() {
        writer.add_listed(survey.ruins.listed().encode()?).await?;
    }
    writer.manifest.finished_ms = admin.clock.now().ms;
    writer.finish().await
}

async fn save(admin: &Admin, survey: &Survey, loss: &Loss, writer: &mut Writer) -> Result<()> {
    let (Loss { partition, entry, .. }, mut copies) = (loss, loss.copies.clone());
    let source = |node| Source { admin, keyspace: survey.keyspace(), partition, node };
    while let Some(remnant) = copies.remnant {
        let error = match source(remnant.node).whole(remnant).await {
            Ok(image) => {
                writer.add(&image).await?;
                break;
            }
            Err(error) => error,
        };
        // This may have been the first read of a damaged page. The next best copy is then the remnant.
        let findings =
            survey.inquiry.inspect(admin, std::slice::from_ref(partition), Errand::None).await;
        let now = survey.inquiry.copies(&findings, (partition, 0), entry.as_ref());
        let is_found_out = now.damaged.iter().any(|it| it.node == remnant.node);
        ensure!(is_found_out && now.damaged.len() > copies.damaged.len(), error);
        copies = now;
    }
    // A registry is rebuilt, and holds nothing of a client's.
    for replica in copies.damaged.into_iter().filter(|_| !is_registry(partition)) {
        let fragment = source(replica.node).fragment(replica, writer).await?;
        writer.manifest.fragments.push(fragment);
    }
    Ok(())
}

impl Source<'_> {
    pub(crate) async fn whole(&self, remnant: Remnant) -> Result<Image> {
        let (mut keys, mut image) = (Vec::new(), Image::default());
        let take = |page| {
            image = Image::of(self.partition.clone(), 0, page);
            keys.append(&mut image.keys);
            ensure!(image.version == remnant.version, self.changing());
            Ok(())
        };
        self.read(Part::Whole, take).await?;
        Ok(Image { keys, unsure: remnant.version.saturating_sub(remnant.committed), ..image })
    }

    async fn fragment(&self, replica: Damaged, writer: &Writer) -> Result<Fragment> {
        let mut pieces = Vec::new();
        let take = |page: ExportPartitionResponse| {
            page.items.into_iter().try_for_each(|it| {
                Ok(writeln!(
                    pieces,
                    "{}",
                    json!({ "piece": Text(it.key), "bytes": Text(it.value) })
                )?)
            })
        };
        self.read(Part::Pieces, take).await?;
        let pieces = writer.add_file("pieces", pieces).await?;

        let (mut keys, mut gaps, mut unapplied) = (BTreeMap::new(), Vec::new(), 0);
        let (mut last, escape) = (None::<Image>, |key: &Bytes| key.escape_ascii().to_string());
        let take = |page: ExportPartitionResponse| {
            gaps.extend(
                page.gaps.iter().map(|it| (escape(&it.start), it.end.as_ref().map(escape))),
            );
            unapplied = page.unapplied;
            let versions: Vec<_> = page.items.iter().map(|item| item.version).collect();
            let mut image = Image::of(self.partition.clone(), 0, page);
            ensure!(last.as_ref().is_none_or(|it| it.version == image.version), self.changing());
            // With no head to go by, a key may also turn up in a page of an older state.
            for ((key, held), version) in std::mem::take(&mut image.keys).into_iter().zip(versions)
            {
                if keys.get(&key).is_none_or(|(newest, _)| *newest < version) {
                    keys.insert(key, (version, held));
                }
            }
            last = Some(image);
            Ok(())
        };
        self.read(Part::Fragment, take).await?;
        gaps.dedup();
        let keys: Vec<_> = keys.into_iter().map(|(key, (_, held))| (key, held)).collect();
        let (image, mut lines) = (Image { keys, ..last.unwrap_or_default() }, Vec::new());
        let (partition, version, keys) =
            (escape(self.partition), image.version, image.keys.len() as u64);
        write_image(image, None, &mut lines)?;
        let files = [writer.add_file("keys", lines).await?, pieces];
        Ok(Fragment { partition, replica, version, keys, gaps, unapplied, files })
    }

    fn changing(&self) -> anyhow::Error {
        self.cannot_read("it is changing, so it may not be lost")
    }
}
