//! Saves what surviving nodes have of lost partitions: their last disks, or the other ends of their moves.
//!
//! Such a copy cannot be elected on, since the lost members may have committed more. It is often far
//! newer than the last backup, though. It goes into a backup of its own before the partition is
//! written off, so that it outlives an interrupted recovery.

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::ExportPartitionRequest;

use crate::admin::size;
use crate::clock::unix_ms;
use crate::format::{Image, Writer};
use crate::take::describe;
use crate::{Admin, Backup, Place, Remnant, Survey};

/// Writes every remnant that `survey` found into a new folder of `root`. Changes nothing else.
pub async fn salvage(admin: &Admin, survey: &Survey, root: &Place) -> Result<Backup> {
    // An empty backup would read as if there were nothing to save.
    if !survey.answering.is_empty() && survey.lost.is_empty() && survey.ruins.is_empty() {
        bail!(survey.why_nothing_is_lost());
    }
    let mut writer = Writer::new(root, describe(admin, survey.keyspace()).await?);
    writer.manifest.salvaged = Some(survey.zone().into());
    for loss in &survey.lost {
        let Some(remnant) = loss.remnant else { continue };
        let whole = read(admin, survey.keyspace(), &loss.partition, remnant).await;
        let (name, node) = (loss.partition.escape_ascii(), remnant.node);
        let whole = whole.map_err(|error| anyhow!("cannot read {name} from n{node}: {error}"))?;
        writer.add(&whole).await?;
    }
    writer.manifest.finished_ms = unix_ms();
    writer.finish().await
}

async fn read(admin: &Admin, keyspace: &str, name: &Bytes, remnant: Remnant) -> Result<Image> {
    let mut cluster = admin.client.cluster(Some(remnant.node)).await?;
    let (mut keys, mut start) = (Vec::new(), Bytes::new());
    loop {
        let (keyspace, partition) = (keyspace.into(), name.clone());
        let request = ExportPartitionRequest { keyspace, partition, start, own_copy: true };
        let page = admin.client.in_time(async { Ok(cluster.export_partition(request).await?) });
        let mut page = page.await?;
        let version = page.summary.as_ref().map_or(0, |it| it.version);
        ensure!(version == remnant.version, "it is changing, so it may not be lost");
        admin.pay(size(&page.items)).await;
        let (next, mut image) = (page.next.take(), Image::of(name.clone(), 0, page));
        keys.append(&mut image.keys);
        match next {
            Some(next) => start = next,
            None => {
                return Ok(Image {
                    keys,
                    unsure: version.saturating_sub(remnant.committed),
                    ..image
                });
            }
        }
    }
}
