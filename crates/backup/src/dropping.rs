//! Drops an edition of a keyspace: close it, delete its partitions and then its registries, and purge the directory.
//!
//! Each partition retires as if a client had deleted it. Below level 4 its tombstone stays, and keeps an old replica
//! out of a later keyspace of the same name.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use edgeward_client::Reason;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{DropKeyspaceRequest, Keyspace};
use tokio::time::{Instant, sleep};

use crate::evidence::Inquiry;
use crate::image::{edition_number, public_name};
use crate::lost::announce_end;
use crate::survey::list;
use crate::{Admin, Cause};

const DELETED_AT_ONCE: usize = 500;
const PAUSE: Duration = Duration::from_secs(2);

/// Takes as long as the keyspace keeps results, or twice that if it has issued names. `progress` is told how
/// many partitions are yet to retire.
pub async fn drop_keyspace(admin: &Admin, keyspace: &str, progress: impl Fn(usize)) -> Result<()> {
    let found = admin.newest_keyspace(keyspace).await?.filter(|it| !it.edition.is_empty());
    let keyspace = found.as_ref().map_or(keyspace, |it| &it.edition);
    // Nothing that no client reaches is restored after a loss.
    let awaits_restores = found.as_ref().is_none_or(|it| it.state() == State::Published);
    let next_to_go = || next_to_go(admin, keyspace, awaits_restores);
    let blank = || DropKeyspaceRequest { keyspace: keyspace.into(), ..Default::default() };
    let step = async |request: DropKeyspaceRequest| {
        admin.change(async |mut it| it.drop_keyspace(request.clone()).await).await
    };
    let catalog_version = match admin.call(async |mut it| it.drop_keyspace(blank()).await).await {
        // A node of level 2 ties no step to a version.
        Err(error) if error.reason() == Reason::Malformed => 0,
        seen => seen?.catalog_version,
    };
    let blank = || DropKeyspaceRequest { catalog_version, ..blank() };
    let fenced_zones = list(admin, keyspace, Bytes::new()).await?.fenced_zones;
    let has_losses = !fenced_zones.is_empty();
    let mut inquiry = Inquiry {
        keyspace: keyspace.into(),
        cause: Cause::Disks,
        fenced_zones,
        ..Inquiry::default()
    };
    // A node that had not heard could serve on, and would be left with replicas of no keyspace.
    let records = async |inquiry: &Inquiry| {
        inquiry.names(admin, &Bytes::new()).await.context("a drop needs every node")
    };
    records(&inquiry).await?;
    check_unforked(admin, &inquiry).await?;
    next_to_go().await?;
    let readers = async || match &found {
        Some(it) if it.state() == State::Replaced => await_readers(admin, it, has_losses).await,
        _ => Ok(()),
    };
    readers().await?;
    inquiry.catalog_version =
        step(DropKeyspaceRequest { close: true, ..blank() }).await?.catalog_version;
    records(&inquiry).await?;

    loop {
        let (began, left) = (Instant::now(), next_to_go().await?);
        if left.is_empty() {
            break;
        }
        progress(left.len());
        readers().await?;
        let names = Vec::from_iter(left.into_iter().map(|it| it.partition));
        for names in names.chunks(DELETED_AT_ONCE) {
            step(DropKeyspaceRequest { delete: names.to_vec(), ..blank() }).await?;
        }
        sleep(PAUSE.max(2 * began.elapsed())).await;
    }
    let held = records(&inquiry).await?.into_iter().map(|name| (name, u32::MAX));
    announce_end(admin, &inquiry, held.collect()).await?;
    check_unforked(admin, &inquiry).await?;
    let mut purge = found.is_some().then(Bytes::new);
    while purge.is_some() {
        purge = step(DropKeyspaceRequest { purge, ..blank() }).await?.next_purge;
    }
    step(DropKeyspaceRequest { remove: true, ..blank() }).await?;
    Ok(())
}

/// It asks for the nodes' records and not their counts, which lag, and which a node that has just started lacks.
async fn check_unforked(admin: &Admin, inquiry: &Inquiry) -> Result<()> {
    let forks = inquiry.forks(admin).await.context("a drop needs every node")?;
    let Some(name) = forks.first() else { return Ok(()) };
    bail!(
        "there are forked replicas in {}, such as of {}: save them first, with `edgeward forks release`",
        inquiry.keyspace,
        name.escape_ascii()
    )
}

/// Its partitions keep their last changes until every group of the feed has them. It fails if one has stopped reading.
/// If it `has_losses`, its entries are what gives a later edition's names their gaps, so all that is older must be read.
async fn await_readers(admin: &Admin, it: &Keyspace, has_losses: bool) -> Result<()> {
    let began = Instant::now();
    let (edition, name, number) =
        (&it.edition, public_name(&it.edition), edition_number(&it.edition));
    for group in it.feed.iter().flat_map(|it| &it.groups) {
        let (feed, mut fewest) = (admin.client.feed(name, group), (u32::MAX, Instant::now()));
        loop {
            let mut nodes = feed.backlogs().await?;
            let is_behind = |lag_ms| has_losses && Duration::from_millis(lag_ms) > began.elapsed();
            nodes.retain(|(_, it)| it.waiting_editions.contains(&number) || is_behind(it.lag_ms));
            match nodes.iter().filter_map(|(_, it)| it.waiting_partitions).sum() {
                0 => break,
                waiting if waiting < fewest.0 => fewest = (waiting, Instant::now()),
                _ => ensure!(
                    fewest.1.elapsed() < admin.client.timeout(),
                    "the group {group} has yet to read the last changes of {edition}. Run its consumers, \
                     or give it up with `edgeward keyspace alter {name} --no-feed {group}`, and run this again"
                ),
            }
            sleep(PAUSE / 10).await;
        }
    }
    Ok(())
}

/// The partitions that have yet to retire. Matches need their registries for that, so those come last.
async fn next_to_go(admin: &Admin, keyspace: &str, awaits_restores: bool) -> Result<Vec<Entry>> {
    let mut listing = list(admin, keyspace, Bytes::new()).await?;
    for registry in listing.registries.iter().filter(|it| !it.zones.is_empty()) {
        listing.entries.extend(list(admin, keyspace, registry.partition.clone()).await?.entries);
    }
    listing.entries.retain(|it| !it.abandoned && (awaits_restores || !it.zones.is_empty()));
    if let Some(lost) =
        listing.entries.iter().chain(&listing.registries).find(|it| it.zones.is_empty())
    {
        bail!(
            "{} has been written off: finish `edgeward lost restore` first",
            lost.partition.escape_ascii()
        );
    }
    Ok(if listing.entries.is_empty() { listing.registries } else { listing.entries })
}
