//! Gives a new keyspace's names their [homes], and founds those that no earlier keyspace has.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::keyspace::Home;
use edgeward_api::node_status::Phase;
use edgeward_api::{Error, Reason};
use edgeward_node::{
    Address, Catalog, Configuration, Failure, Incarnation, Keyspace, Level, Listing, Member,
    first_floor, homes, setback,
};
use edgeward_topology::NodeId;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::directory_reader::DirectoryReader;
use super::recovery::decode;
use super::reliance::gather_statuses;
use crate::NodeHandle;
use crate::frontend::other_nodes::OtherNodes;
use crate::frontend::{answers, requests};

const MAX_PREFIXES: usize = 256;
/// Of all keyspaces together, which every node's catalog holds.
const MAX_PREFIX_BYTES: usize = 128 << 10;
const READ_AT_ONCE: usize = 64;
const ENTRIES_AT_ONCE: u32 = 2000;

/// The homes that a keyspace is to have, and what the cluster was found to be like.
#[derive(Default)]
pub(super) struct Wanted {
    /// In order.
    homes: Vec<Home>,
    /// The disks of the nodes that serve.
    disks: BTreeMap<NodeId, Incarnation>,
    /// Whether the directory has entries of the name's first edition. If that was dropped below level 4, the catalog has no trace of it.
    was_used: bool,
    now_ms: u64,
}

impl Wanted {
    pub(super) async fn survey(
        (name, keyspace, given): (&str, &Keyspace, &[Home]),
        (handle, others): (&NodeHandle, &OtherNodes),
        timeout: Duration,
    ) -> Result<Self, Error> {
        let (homes, catalog) = (checked(given, keyspace)?, handle.catalog());
        if homes.is_empty() {
            return Ok(Self::default());
        }
        let statuses = gather_statuses(&catalog, handle, others).await.into_iter();
        let serving = statuses.filter(|(_, it)| it.phase() == Phase::Serving);
        let disks = serving.map(|(node, it)| (node, Incarnation(it.incarnation))).collect();
        let numbers = stream::iter(0..catalog.topology.file().directory_partitions);
        let finds = numbers.map(|it| lists_any(name, Address::directory(it), handle, timeout));
        let finds: Vec<bool> = finds.buffer_unordered(READ_AT_ONCE).try_collect().await?;
        Ok(Self { homes, disks, was_used: finds.contains(&true), now_ms: handle.unix_ms() })
    }

    pub(super) fn homes(&self) -> &[Home] {
        &self.homes
    }

    /// Adds the keyspace, as part of the catalog's next version.
    pub(super) fn add(
        &self,
        catalog: &mut Catalog,
        name: &str,
        keyspace: Keyspace,
    ) -> Result<(), Error> {
        if self.homes.is_empty() {
            catalog.add_keyspace(name, keyspace);
            return Ok(());
        }
        if catalog.level < Level::FOURTH {
            let message =
                "homes need level 4: upgrade every node, and run `edgeward cluster finalize`";
            return Err(Error::new(Reason::UnsafeChange, message));
        }
        let earlier = catalog.keyspaces.keys().flat_map(|it| homes::prefixes(it, catalog));
        let sizes = earlier.map(|it| it.0.len()).chain(self.homes.iter().map(|it| it.prefix.len()));
        if sizes.map(|it| it + 4).sum::<usize>() > MAX_PREFIX_BYTES {
            let message = "the prefixes of all keyspaces' homes may take 128 KiB";
            return Err(Error::new(Reason::CatalogFull, message));
        }
        let mut prefixes = Vec::new();
        for Home { prefix, zone } in &self.homes {
            prefixes.push((&prefix[..], self.number_in(zone, &keyspace, catalog)?));
        }
        if self.was_used && !catalog.is_gone(name) {
            catalog.bequeath(name, setback::unused_version(catalog, self.now_ms).0, self.now_ms);
        }
        homes::add_keyspace(catalog, name, keyspace, &prefixes);
        Ok(())
    }

    fn number_in(
        &self,
        name: &str,
        keyspace: &Keyspace,
        catalog: &mut Catalog,
    ) -> Result<u16, Error> {
        let (topology, tolerance) = (&catalog.topology, keyspace.tolerance);
        let holds = |it: &&_| keyspace.allows(it) && topology.zone_holds(it.id, tolerance);
        let Some(zone) = topology.zone_named(name).filter(holds) else {
            let message = format!("there is no zone named {name:.64} that can hold this keyspace");
            return Err(Error::new(Reason::CannotPlace, message));
        };
        if let Some(it) =
            homes::places(catalog).find(|it| (it.zone, it.f_d) == (name, tolerance.f_d))
        {
            return Ok(it.number);
        }
        let is_fit = |it: &NodeId| self.disks.contains_key(it) && topology.is_active(*it);
        let mut nodes =
            topology.first_apart(zone.nodes.iter().copied().filter(is_fit), tolerance.group_size());
        if nodes.len() < tolerance.group_size() || catalog.is_given_up(name) {
            return Err(answers::failure(&Failure::NotPlaced(format!(
                "too few nodes of {name} are up"
            ))));
        }
        nodes.sort_unstable();
        let members = nodes.iter().map(|&node| Member { node, incarnation: self.disks[&node] });
        let members = Configuration::new(vec![members.collect()]);
        Ok(homes::found(catalog, (name, tolerance.f_d), |it| first_floor(it, members)))
    }
}

/// An edition's homes, as they were asked for.
pub(super) fn describe(catalog: &Catalog, edition: &str) -> Vec<Home> {
    let home = |(prefix, number): homes::Prefix| {
        let place = homes::places(catalog).find(|it| it.number == number)?;
        Some(Home { prefix: Bytes::copy_from_slice(prefix), zone: place.zone.to_owned() })
    };
    homes::prefixes(edition, catalog).into_iter().filter_map(home).collect()
}

fn checked(given: &[Home], keyspace: &Keyspace) -> Result<Vec<Home>, Error> {
    let mut homes = given.to_vec();
    homes.sort_by(|a, b| (&a.prefix, &a.zone).cmp(&(&b.prefix, &b.zone)));
    homes.dedup();
    homes.iter().try_for_each(|it| requests::partition_name(&it.prefix).map(drop))?;
    let (reason, message) = match () {
        () if !homes.is_empty() && keyspace.tolerance.f_z > 0 => (
            Reason::CannotPlace,
            "a home lives in one zone, so it needs a keyspace with f_z = 0".into(),
        ),
        () if homes.len() > MAX_PREFIXES => (
            Reason::CatalogFull,
            format!("a keyspace has at most {MAX_PREFIXES} prefixes with homes"),
        ),
        () if let Some(twice) = homes.windows(2).find(|it| it[0].prefix == it[1].prefix) => {
            (Reason::Malformed, format!("{} is given two homes", twice[0].prefix.escape_ascii()))
        }
        () => return Ok(homes),
    };
    Err(Error::new(reason, message))
}

async fn lists_any(
    keyspace: &str,
    home: Address,
    handle: &NodeHandle,
    timeout: Duration,
) -> Result<bool, Error> {
    let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
    let (reader, mut rest) = (DirectoryReader { handle, home, timeout_ms }, Some(Bytes::new()));
    while let Some(start) = rest {
        let (items, next) = reader.named((keyspace, b""), start, ENTRIES_AT_ONCE).await?;
        for item in items.iter().filter(|it| Listing::is_entry(it)) {
            if **decode(item)?.address.keyspace() == *keyspace {
                return Ok(true);
            }
        }
        rest = next;
    }
    Ok(false)
}
