//! Counts the partitions that have lost their quorum.
//!
//! No node that is left has a replica of a dark zone's `local` partitions, so only the directory shows
//! them. It is read in the background, and only while somebody looks and enough nodes are down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::overview::{Outage, Refusing};
use edgeward_node::{Address, Answer, Catalog, Listing, Operation, Request, homes, is_registry};
use edgeward_store::Finding;
use edgeward_topology::{NodeId, ZoneId};
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::directory_reader;
use super::listing::is_listed;
use super::recovery::decode;
use crate::NodeHandle;

const LISTS_AT_ONCE: usize = 32;
const PAGE_ENTRIES: u32 = 512;
const PAGE_TIMEOUT_MS: u32 = 2000;
/// A count of the same outage is repeated after this many times as long as it took, or `LEAST_REST`.
const REST_FACTOR: u32 = 20;
const LEAST_REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Census(Arc<Mutex<Latest>>);

#[derive(Default)]
struct Latest {
    is_counting: bool,
    /// With the nodes that were down, and when it is due again.
    count: Option<(Outage, BTreeSet<NodeId>, Instant)>,
}

/// What some of the directory's partitions and registries list.
#[derive(Default)]
struct Tally {
    refusing: BTreeMap<(ZoneId, Arc<str>), u64>,
    registries: Vec<Address>,
    has_refusing_registry: bool,
    has_failed: bool,
}

impl Census {
    /// `None` if no partition can lack a quorum. It never waits.
    pub(crate) fn outage(&self, handle: &NodeHandle, up: &BTreeSet<NodeId>) -> Option<Outage> {
        let down = down_in_weak_zones(&handle.catalog(), up);
        let mut latest = self.0.lock().expect("no holder panics");
        let (now, is_watched) = (Instant::now(), latest.is_counting);
        latest.count.take_if(|(_, of, due)| *of != down || !is_watched && *due + LEAST_REST < now);
        if down.is_empty() {
            return None;
        }
        if !latest.is_counting && latest.count.as_ref().is_none_or(|(.., due)| *due <= now) {
            latest.is_counting = true;
            let (shared, handle) = (self.0.clone(), handle.clone());
            tokio::spawn(async move {
                let catalog = handle.catalog();
                let tally = count(&handle, &catalog, &down).await;
                let rest = now.elapsed() * if tally.has_failed { 1 } else { REST_FACTOR };
                let due = Instant::now() + rest.max(LEAST_REST);
                let count = Some((tally.into_outage(&catalog), down, due));
                *shared.lock().expect("no holder panics") = Latest { is_counting: false, count };
            });
        }
        let counting = || Outage { counting: true, ..Outage::default() };
        Some(latest.count.as_ref().map_or_else(counting, |(outage, ..)| outage.clone()))
    }
}

/// The nodes that are down, of the zones in which they are enough to be a majority of some group.
fn down_in_weak_zones(catalog: &Catalog, up: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let survived = catalog.keyspaces.values().map(|it| it.tolerance.f_d).min().unwrap_or(0);
    let zones = catalog.topology.zones().iter();
    let down = zones.map(|zone| Vec::from_iter(zone.nodes.iter().filter(|it| !up.contains(it))));
    down.filter(|nodes| nodes.len() > survived.into()).flatten().copied().collect()
}

async fn count(handle: &NodeHandle, catalog: &Catalog, down: &BTreeSet<NodeId>) -> Tally {
    let directory = 0..homes::count(catalog);
    let (mut all, mut lists) =
        (Tally::default(), Vec::from_iter(directory.map(Address::directory)));
    while !lists.is_empty() {
        let reads = stream::iter(std::mem::take(&mut lists)).map(|list| async move {
            let mut tally = Tally::default();
            tally.has_failed = tally.read(list, handle, catalog, down).await.is_none();
            tally
        });
        let mut reads = reads.buffer_unordered(LISTS_AT_ONCE);
        while let Some(tally) = reads.next().await {
            for (place, count) in tally.refusing {
                *all.refusing.entry(place).or_default() += count;
            }
            lists.extend(tally.registries);
            all.has_refusing_registry |= tally.has_refusing_registry;
            all.has_failed |= tally.has_failed;
        }
    }
    all
}

impl Tally {
    /// `None` if the list could not be read to its end.
    async fn read(
        &mut self,
        list: Address,
        handle: &NodeHandle,
        catalog: &Catalog,
        down: &BTreeSet<NodeId>,
    ) -> Option<()> {
        let agreed_ms = handle.has_agreed_time().then(|| handle.unix_ms());
        let mut rest = Some(Bytes::new());
        while let Some(start) = rest {
            let request = Request {
                address: list.clone(),
                // An observer, who draws no registry from its zone.
                origin: NodeId::NOBODY,
                player: None,
                timeout_ms: PAGE_TIMEOUT_MS,
                operation: Operation::Read(directory_reader::scan(start, PAGE_ENTRIES)),
            };
            let Answer::Found(found) = handle.call(request).await.result.ok()? else { return None };
            let Finding::Items { items, next } = found.finding else { return None };
            for item in items.iter().filter(|item| Listing::is_entry(item)) {
                let listing = decode(item).ok()?;
                if is_listed(&listing, false, agreed_ms) {
                    self.add(listing, catalog, down);
                }
            }
            rest = next;
            tokio::task::yield_now().await;
        }
        Some(())
    }

    fn add(&mut self, listing: Listing, catalog: &Catalog, down: &BTreeSet<NodeId>) {
        match (awaited_zone(&listing, catalog, down), is_registry(listing.address.name())) {
            (None, false) => {}
            (None, true) => self.registries.push(listing.address),
            (Some(_), true) => self.has_refusing_registry = true,
            (Some(zone), false) => {
                *self.refusing.entry((zone, listing.address.keyspace().clone())).or_default() += 1;
            }
        }
    }

    fn into_outage(self, catalog: &Catalog) -> Outage {
        let refusing = self.refusing.into_iter().map(|((zone, keyspace), partitions)| Refusing {
            zone: catalog.topology.zone(zone).name.clone(),
            keyspace: keyspace.to_string(),
            partitions,
        });
        let partial = self.has_failed || self.has_refusing_registry;
        Outage { refusing: refusing.collect(), counting: false, partial }
    }
}

/// If the partition lacks a majority in more zones than it survives, the first of those. One that has
/// been written off refuses too, until it is restored.
fn awaited_zone(listing: &Listing, catalog: &Catalog, down: &BTreeSet<NodeId>) -> Option<ZoneId> {
    let topology = &catalog.topology;
    if listing.members.is_empty() {
        return Some(topology.zone_named(listing.lost_with.as_ref()?)?.id);
    }
    let survived = catalog.keyspaces.get(&**listing.address.keyspace())?.tolerance.f_z;
    let zone = |node| topology.node(node).map(|it| it.zone);
    let is_down = |node| down.contains(&node) || topology.is_removed(node);
    let groups = listing.members.chunk_by(|a, b| zone(a.node) == zone(b.node));
    let mut lacking = groups
        .filter(|group| 2 * group.iter().filter(|it| is_down(it.node)).count() >= group.len());
    let first = lacking.clone().next()?;
    lacking.nth(survived.into()).and(zone(first[0].node))
}
