//! Exhaustive exploration of `edgeward_schema::homes`, by stateright.
//!
//! An operator creates a keyspace with any of three layouts, restores it whole, drops it and creates it again. Nodes with
//! every old catalog look one name up and create it, and their requests arrive at any later time. What happens inside
//! one partition of the directory is for `tests/creation`, and the races among restores are for `tests/editions`.

#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic as the test does")]

mod world;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use world::{Mistake, Rules, Step, World};

const ONE_ENTRY: &str = "a name has one entry, which every node that asks finds";
const CLOSED: &str = "an edition that has been replaced takes no name, and shows none as free";
const CLEAN: &str = "an edition that has been dropped leaves no entry";
const KEPT: &str = "a restore keeps the homes";

#[test]
fn a_name_has_one_place_whatever_catalog_a_node_has() {
    let checker = Rules(None).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

#[test]
fn each_planted_mistake_breaks_a_property() {
    let cases = [
        (Mistake::AskingWithoutKnowing, ONE_ENTRY),
        (Mistake::AddingHomesLater, ONE_ENTRY),
        (Mistake::MarkingNoHome, CLOSED),
        (Mistake::PurgingNoHome, CLEAN),
    ];
    for (mistake, property) in cases {
        let until = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let checker = Rules(Some(mistake)).checker().finish_when(until).spawn_bfs().join();
        let path =
            checker.discovery(property).unwrap_or_else(|| panic!("{mistake:?} was not found"));
        println!("{mistake:?} breaks \"{property}\": {:?}", path.into_actions());
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step, self)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_ENTRY, |rules, it: &World| !it.may_miss_an_entry(rules)),
            Property::always(CLOSED, |rules, it: &World| !it.has_replaced_edition_open(rules)),
            Property::always(CLEAN, |_, it: &World| !it.has_entry_of_dropped_edition()),
            Property::always(KEPT, |_, it: &World| it.have_restores_kept_homes()),
            Property::sometimes("the name is listed in three places", |_, it: &World| {
                it.places_used() == 3
            }),
        ]
    }
}
