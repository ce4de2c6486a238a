//! Tells a feed of the matches that have ended with a loss.
//!
//! **The rule: in a keyspace with a feed, no recovery succeeds while a match that it wrote off has no record of that.** Only a
//! partition's own log can make one. So the match is restored to nothing, with an expiry that has passed, and no client sees it.
//! What is left to do is read from the registries, so a run that is cut short forgets none.
//! A node of `bf22d2d2` takes no part in that for a match that is over, so below level 5 those are left for a later run.
//!
//! A lost registry may have had matches that nobody can name. One [stands in](stand_in) for them, so that a group gets a gap.

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::RebuiltEntry;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::restore_partition_response::Outcome;
use edgeward_client::{Reason, RequestId};
use edgeward_store::Level;
use futures_util::{StreamExt, stream};

use crate::image::{Expiry, Image};
use crate::loader::Loader;
use crate::registry::is_over;
use crate::survey::list;
use crate::{Admin, Survey};

/// The ends that a feed has not been given.
#[derive(Debug, Default)]
pub struct Untold {
    /// Why each of the others failed.
    pub failures: Vec<String>,
    /// How many must wait for `finalize`.
    pub left: usize,
}

/// The entry of a match that never was, for a registry that is being rebuilt. `None` unless the keyspace has a feed.
pub(crate) async fn stand_in(
    admin: &Admin,
    survey: &Survey,
    registry: &[u8],
) -> Result<Option<RebuiltEntry>> {
    let keyspace = survey.keyspace();
    let has_feed = admin.keyspace(keyspace).await?.is_some_and(|it| it.feed.is_some());
    let found = registry.strip_prefix(b"~issued~").zip(survey.agreed_ms).filter(|_| has_feed);
    Ok(found.map(|(zone, now_ms)| {
        // It must not be over before it is restored, or it would wait for level 5.
        let rest = format!("~3600000~{:032x}", RequestId::at(now_ms, rand::random()).0);
        RebuiltEntry {
            keyspace: keyspace.into(),
            partition: [b"~lost~", zone, rest.as_bytes()].concat().into(),
            lost_with: survey.zone().into(),
            abandoned: true,
            ..Default::default()
        }
    }))
}

/// Must follow the loading of all that the backups have. No failure ends it, since the recovery has yet to say what it has lost.
pub(crate) async fn tell(admin: &Admin, survey: &Survey, loader: &Loader<'_>) -> Untold {
    let mut untold = Untold::default();
    if let Err(error) = tell_all(admin, survey, loader, &mut untold).await {
        untold.failures.push(format!("its matches cannot be listed: {error:#}"));
    }
    untold
}

async fn tell_all(
    admin: &Admin,
    survey: &Survey,
    loader: &Loader<'_>,
    untold: &mut Untold,
) -> Result<()> {
    let (keyspace, zone) = (survey.keyspace(), survey.zone());
    if admin.keyspace(keyspace).await?.is_none_or(|it| it.feed.is_none()) {
        return Ok(());
    }
    let is_early = admin.level().await? < Level::FIFTH;
    // Some that are over may have been begun, and not loaded.
    let is_untold = |it: &Entry| {
        it.lost_with.as_deref() == Some(zone)
            && (it.zones.is_empty() || survey.is_over(&it.partition))
    };
    // Returns whether it is done.
    let end = async |Entry { partition: name, .. }| {
        if is_early && is_over(&name, survey.agreed_ms) {
            return Ok(false);
        }
        let expiry = Expiry::new(Some(1), None);
        let image = Image { name, zone: zone.into(), expiry, ..Image::default() };
        let why = match loader.load(&image).await {
            Ok(Outcome::Overtaken) => "somebody else is restoring it".into(),
            Ok(_) => return Ok(true),
            Err(error) if is_early && error.reason() == Reason::Finished => return Ok(false),
            Err(error) => error.to_string(),
        };
        Err(format!("{}: {why}", image.name.escape_ascii()))
    };
    let registries = list(admin, keyspace, Bytes::new()).await?.registries;
    for registry in registries.into_iter().filter(|it| !survey.unread.contains(&it.partition)) {
        let entries = list(admin, keyspace, registry.partition).await?.entries;
        let ends = stream::iter(entries.into_iter().filter(is_untold)).map(&end);
        for end in ends.buffer_unordered(admin.pace.reads).collect::<Vec<_>>().await {
            untold.left += usize::from(end == Ok(false));
            untold.failures.extend(end.err());
        }
    }
    Ok(())
}
