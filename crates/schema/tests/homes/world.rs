//! The catalogs that there have been, and what the directory's partitions hold of one name.
//!
//! A request is routed by any of those catalogs at any step, so none needs to be held in flight.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Configuration, Floor, Member};
use edgeward_schema::edition::{self, Stage};
use edgeward_schema::{Address, Catalog, Descriptor, Keyspace, Level, homes};
use edgeward_topology::{NodeId, Tolerance, Topology, TopologyFile};

const KEYSPACE: &str = "map";
const NAME: &[u8] = b"cell/u09";
const MOST_EDITIONS: usize = 3;
/// Prefixes, and the zones of their homes.
const LAYOUTS: [&[(&[u8], &str)]; 3] =
    [&[], &[(b"cell/", "z0")], &[(b"cell/", "z0"), (b"cell/u", "z1"), (b"other", "z0")]];

pub(crate) struct Rules(pub(crate) Option<Mistake>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mistake {
    AskingWithoutKnowing,
    AddingHomesLater,
    MarkingNoHome,
    PurgingNoHome,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step {
    Add {
        layout: usize,
    },
    Alter,
    BeginRestore,
    /// Puts the next marker, or else publishes.
    Seal,
    Close {
        edition: String,
    },
    /// Purges the next partition, or else ends the drop.
    Purge {
        edition: String,
    },
    Create {
        edition: String,
        catalog: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    /// Encoded, the oldest first.
    catalogs: Vec<Bytes>,
    editions: Vec<String>,
    /// These three are by edition, and the number of a partition of the directory.
    entries: BTreeSet<(String, u16)>,
    markers: BTreeSet<(String, u16)>,
    purged: BTreeSet<(String, u16)>,
    places_used: BTreeSet<u16>,
}

impl World {
    pub(crate) fn new() -> Self {
        let mut file =
            TopologyFile::grid([2, 3, 1], |_, _| 0, |it| (format!("{it}:1"), String::new()));
        file.directory_partitions = 1;
        let first =
            Catalog { level: Level::FOURTH, ..Catalog::founding(Topology::new(file).unwrap()) };
        let (editions, entries, markers, purged, places_used) = Default::default();
        Self { catalogs: vec![first.encode()], editions, entries, markers, purged, places_used }
    }

    pub(crate) fn steps(&self, steps: &mut Vec<Step>) {
        steps.extend((0..LAYOUTS.len()).map(|layout| Step::Add { layout }));
        steps.extend([Step::Alter, Step::BeginRestore, Step::Seal]);
        for edition in &self.editions {
            let edition = || edition.clone();
            steps.extend([Step::Close { edition: edition() }, Step::Purge { edition: edition() }]);
            let create = |catalog| Step::Create { edition: edition(), catalog };
            steps.extend((0..self.catalogs.len()).map(create));
        }
    }

    pub(crate) fn after(&self, step: Step, rules: &Rules) -> Option<Self> {
        let (mut next, old) = (self.clone(), self.newest());
        let (mut new, published) = (old.clone(), old.resolve(KEYSPACE));
        let successor = old.successor(KEYSPACE).map(|it| edition::number(it.0));
        let is_open = old.is_published(&published) && !old.is_closed(&published);
        let has_room = self.editions.len() < MOST_EDITIONS && successor.is_none();
        match step {
            Step::Add { layout } if has_room && !old.is_published(&published) => {
                add(&mut new, LAYOUTS[layout]);
                next.editions.push(new.resolve(KEYSPACE));
            }
            Step::Alter if rules.0 == Some(Mistake::AddingHomesLater) && is_open => {
                let prefixes = [(NAME, home_in("z1", &mut new))];
                new.extras
                    .insert(format!("homes/{published}"), edgeward_schema::encode(&&prefixes[..]));
            }
            Step::BeginRestore if has_room && is_open => {
                let number = new.begin_restore(1, &[(KEYSPACE, settings())], 1).unwrap();
                new.begin_sealing(number).unwrap();
                next.editions.push(edition::stored_name(KEYSPACE, number));
            }
            Step::Seal => {
                let (number, is_partial) = (successor?, rules.0 == Some(Mistake::MarkingNoHome));
                if !visit(&mut next.markers, &published, &old, is_partial) {
                    new.publish(number, 0, 0).unwrap();
                }
            }
            Step::Close { edition }
                if successor.is_none() && old.keyspaces.contains_key(&edition) =>
            {
                new.begin_drop(&edition);
            }
            Step::Purge { edition } if old.is_closed(&edition) => {
                if !visit(&mut next.purged, &edition, &old, rules.0 == Some(Mistake::PurgingNoHome))
                {
                    new.bequeath(&edition, 0, 0);
                    new.finish_drop(&edition);
                }
                next.entries.retain(|it| !next.purged.contains(it));
            }
            // The directory's leader refuses a keyspace that it knows to be closed, and a drop waits until all know.
            Step::Create { edition, catalog }
                if !old.is_closed(&edition) && !old.is_gone(&edition) =>
            {
                let catalog =
                    self.all().nth(catalog).filter(|it| it.keyspaces.contains_key(&edition))?;
                let place = (edition.clone(), route(&edition, &catalog, rules)?);
                next.places_used.insert(place.1);
                next.entries.extend((!self.markers.contains(&place)).then_some(place));
            }
            _ => return None,
        }
        if new != old {
            new.succeed(&old, 1);
            next.catalogs.push(new.encode());
        }
        Some(next)
    }

    /// A node may hold a replica of any edition, and so ask about one that its catalog lacks.
    pub(crate) fn may_miss_an_entry(&self, rules: &Rules) -> bool {
        let misses = |catalog: Catalog| {
            self.entries
                .iter()
                .any(|it| route(&it.0, &catalog, rules).is_some_and(|asked| asked != it.1))
        };
        self.all().any(misses)
    }

    pub(crate) fn has_replaced_edition_open(&self, rules: &Rules) -> bool {
        let newest = self.newest();
        let is_open = |edition: &String, catalog: Catalog| {
            route(edition, &catalog, rules)
                .is_some_and(|it| !self.markers.contains(&(edition.clone(), it)))
        };
        let mut replaced = self.editions.iter().filter(|it| newest.replaced_by(it) > 0);
        replaced.any(|it| self.all().any(|catalog| is_open(it, catalog)))
    }

    pub(crate) fn has_entry_of_dropped_edition(&self) -> bool {
        let newest = self.newest();
        self.entries.iter().any(|it| newest.is_gone(&it.0))
    }

    pub(crate) fn have_restores_kept_homes(&self) -> bool {
        let it = self.newest();
        let successor = it.successor(KEYSPACE).filter(|(_, it)| it.stage == Stage::Sealing);
        successor.is_none_or(|(new, _)| {
            homes::prefixes(new, &it) == homes::prefixes(&it.resolve(KEYSPACE), &it)
        })
    }

    pub(crate) fn places_used(&self) -> usize {
        self.places_used.len()
    }

    fn all(&self) -> impl DoubleEndedIterator<Item = Catalog> {
        self.catalogs.iter().map(|it| Catalog::decode(it).unwrap())
    }

    fn newest(&self) -> Catalog {
        self.all().next_back().unwrap()
    }
}

/// The partition that a node with this catalog asks, if any.
fn route(edition: &str, catalog: &Catalog, rules: &Rules) -> Option<u16> {
    let asks = homes::are_known(edition, catalog) || rules.0 == Some(Mistake::AskingWithoutKnowing);
    asks.then(|| homes::number_of(&Address::new(edition.into(), NAME.into()), catalog))
}

/// Adds the edition's next partition to those that are `done`, and says whether there was one.
fn visit(
    done: &mut BTreeSet<(String, u16)>,
    edition: &str,
    catalog: &Catalog,
    skips_homes: bool,
) -> bool {
    let mut numbers =
        homes::numbers(edition, catalog).into_iter().filter(|it| *it == 0 || !skips_homes);
    numbers.any(|it| done.insert((edition.to_owned(), it)))
}

fn add(catalog: &mut Catalog, layout: &[(&[u8], &str)]) {
    let prefixes =
        Vec::from_iter(layout.iter().map(|(prefix, zone)| (*prefix, home_in(zone, catalog))));
    match prefixes.is_empty() {
        true => catalog.add_keyspace(KEYSPACE, settings()),
        false => homes::add_keyspace(catalog, KEYSPACE, settings(), &prefixes),
    }
}

fn home_in(zone: &str, catalog: &mut Catalog) -> u16 {
    let first_floor = |address: &Address| Floor {
        ballot: Ballot::origin(0),
        configuration: Configuration::new(vec![vec![Member::founding(NodeId(0))]]),
        leftovers: [].into(),
        descriptor: Descriptor::new(address).encode(),
        ancestry: Default::default(),
    };
    let found = homes::places(catalog).find(|it| it.zone == zone).map(|it| it.number);
    found.unwrap_or_else(|| homes::found(catalog, (zone, 1), first_floor))
}

fn settings() -> Keyspace {
    Keyspace::new(Tolerance::LOCAL)
}
