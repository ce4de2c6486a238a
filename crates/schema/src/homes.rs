//! Homes: partitions of the directory that live in one zone, and list the names that begin with some prefix.
//!
//! **The rule: a name's entry has one place in the directory, which is fixed when its edition is added. A node that
//! does not know that place asks no other.**
//!
//! A home is a partition of the directory in every way but its number, its founding and its placement. So the rules of
//! [creation](crate::creation) and of [markers](crate::marker) hold in it as they are. An edition that has homes is always
//! [numbered](crate::edition), so a catalog shows by its version whether it can know of them.
//! `tests/homes` checks this against nodes with every old catalog.

use std::ops::Bound;

use edgeward_paxos::{Floor, PartitionId};
use edgeward_topology::Tolerance;

use crate::catalog::HOMES;
use crate::edition::number;
use crate::stored::{decode, encode};
use crate::{Address, Catalog, Keyspace};

/// With a partition's ID after it, the extra which says that it is a home: its number, its zone and its f_d.
const PLACE: &str = "home-place/";

/// A prefix of names, and the number of the directory's partition that lists them.
pub type Prefix<'a> = (&'a [u8], u16);

/// Where a home belongs. Keyspaces with the same f_d share a zone's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place<'a> {
    pub number: u16,
    pub zone: &'a str,
    pub f_d: u8,
}

/// How many partitions the directory has, its homes included. Those come last.
pub fn count(catalog: &Catalog) -> u16 {
    usual_count(catalog) + places(catalog).count() as u16
}

/// The numbers of those that may list names of this edition, in order.
pub fn numbers(edition: &str, catalog: &Catalog) -> Vec<u16> {
    let mut homes = Vec::from_iter(prefixes(edition, catalog).iter().map(|it| it.1));
    homes.sort_unstable();
    homes.dedup();
    (0..usual_count(catalog)).chain(homes).collect()
}

/// Whether [`number_of`] holds for the edition's names. Once it has been dropped, no partition has any of them.
pub fn are_known(edition: &str, catalog: &Catalog) -> bool {
    number(edition) <= catalog.version
}

/// The number of the partition that lists a chosen name.
pub fn number_of(address: &Address, catalog: &Catalog) -> u16 {
    home_of(address.keyspace(), address.name(), catalog)
        .unwrap_or_else(|| usual_number(address.id(), catalog))
}

/// The same for a name without a home.
pub fn usual_number(id: PartitionId, catalog: &Catalog) -> u16 {
    (id.1 % u64::from(usual_count(catalog))) as u16
}

/// The longest prefix decides.
pub fn home_of(edition: &str, name: &[u8], catalog: &Catalog) -> Option<u16> {
    let all = prefixes(edition, catalog).into_iter();
    all.filter(|it| name.starts_with(it.0)).max_by_key(|it| it.0.len()).map(|it| it.1)
}

pub fn prefixes<'a>(edition: &str, catalog: &'a Catalog) -> Vec<Prefix<'a>> {
    let stored = (number(edition) > 0).then(|| catalog.extras.get(&format!("{HOMES}{edition}")));
    stored.flatten().and_then(|it| decode(it).ok()).unwrap_or_default()
}

pub fn places(catalog: &Catalog) -> impl Iterator<Item = Place<'_>> {
    under(PLACE, catalog).filter_map(|(_, it)| place(it))
}

/// Adds a home, as part of the next version. `first_floor` is given its address, and spreads with the catalog.
pub fn found(
    catalog: &mut Catalog,
    (zone, f_d): (&str, u8),
    first_floor: impl FnOnce(&Address) -> Floor,
) -> u16 {
    let number = count(catalog);
    let address = Address::directory(number);
    catalog.extras.insert(place_key(address.id()), encode(&(number, zone, f_d)));
    catalog.refounded.push(first_floor(&address));
    number
}

/// Adds a keyspace whose names have these homes, as part of the next version.
pub fn add_keyspace(catalog: &mut Catalog, name: &str, keyspace: Keyspace, prefixes: &[Prefix]) {
    let edition = catalog.add_numbered_keyspace(name, keyspace);
    catalog.extras.insert(format!("{HOMES}{edition}"), encode(&prefixes));
}

/// How to place a partition of the system, if it is a home. One that no keyspace uses, or whose zone can no longer
/// hold it, is placed like the rest of the directory.
pub fn confinement(id: PartitionId, catalog: &Catalog) -> Option<Keyspace> {
    let Place { number, zone, f_d } = place(catalog.extras.get(&place_key(id))?)?;
    let (topology, tolerance) = (&catalog.topology, Tolerance { f_d, f_z: 0 });
    let uses = |edition| prefixes(edition, catalog).iter().any(|it| it.1 == number);
    let is_confined = under(HOMES, catalog).any(|(edition, _)| uses(edition))
        && topology.zone_named(zone).is_some_and(|it| topology.zone_holds(it.id, tolerance))
        && !catalog.is_given_up(zone);
    is_confined.then(|| Keyspace { zones: vec![zone.to_owned()], ..Keyspace::new(tolerance) })
}

fn usual_count(catalog: &Catalog) -> u16 {
    catalog.topology.file().directory_partitions
}

fn place_key(id: PartitionId) -> String {
    format!("{PLACE}{:016x}{:016x}", id.0, id.1)
}

fn place(stored: &[u8]) -> Option<Place<'_>> {
    decode(stored).ok().map(|(number, zone, f_d)| Place { number, zone, f_d })
}

fn under<'a>(kind: &'a str, catalog: &'a Catalog) -> impl Iterator<Item = (&'a str, &'a [u8])> {
    let extras = catalog.extras.range::<str, _>((Bound::Included(kind), Bound::Unbounded));
    extras.map_while(move |(key, value)| Some((key.strip_prefix(kind)?, &value[..])))
}
