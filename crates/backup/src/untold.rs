//! Tells a feed of the matches that have ended with a loss.
//!
//! **The rule: in a keyspace with a feed, no recovery ends while a match that it wrote off has no record of that.** Only a
//! partition's own log can make one. So the match is restored to nothing, with an expiry that has passed, and no client sees it.
//! What is left to do is read from the registries, so a run that is cut short forgets none.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use edgeward_client::Reason;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::restore_partition_response::Outcome;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::image::{Expiry, Image};
use crate::loader::Loader;
use crate::survey::list;
use crate::{Admin, Survey};

/// Must follow the loading of all that the backups have.
pub(crate) async fn tell(admin: &Admin, survey: &Survey, loader: &Loader<'_>) -> Result<()> {
    let (keyspace, zone) = (survey.keyspace(), survey.zone());
    if admin.keyspace(keyspace).await?.is_none_or(|it| it.feed.is_none()) {
        return Ok(());
    }
    // Some that are over may have been begun, and not loaded.
    let is_untold = |it: &Entry| {
        it.lost_with.as_deref() == Some(zone)
            && (it.zones.is_empty() || survey.is_over(&it.partition))
    };
    let end = async |Entry { partition: name, .. }| {
        let expiry = Expiry::new(Some(1), None);
        let image = Image { name, zone: zone.into(), expiry, ..Image::default() };
        let why = match loader.load(&image).await {
            Ok(Outcome::Overtaken) => "somebody else is restoring it".into(),
            Ok(_) => return Ok(()),
            Err(error) if error.reason() == Reason::Finished => {
                "a node of an earlier release cannot, once its lifetime is over".into()
            }
            Err(error) => error.to_string(),
        };
        Err(anyhow!("cannot tell the feed of the end of {}: {why}", image.name.escape_ascii()))
    };
    let registries = list(admin, keyspace, Bytes::new()).await?.registries;
    for registry in registries.into_iter().filter(|it| !survey.unread.contains(&it.partition)) {
        let entries = list(admin, keyspace, registry.partition).await?.entries;
        let untold = stream::iter(entries.into_iter().filter(is_untold)).map(Ok);
        untold.try_for_each_concurrent(admin.pace.reads, &end).await?;
    }
    Ok(())
}
