//! Exhaustive exploration of `edgeward_schema::edition`, by stateright.
//!
//! Two restores of one keyspace race each other, an operator who abandons them, and clients at nodes that may have been
//! frozen with any old catalog.

#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic as the test does")]

mod world;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use world::{Mistake, Rules, Step, World};

const ONE_SERVES: &str = "only the published edition takes a write, or shows a value or an absence";
const UNUSED: &str = "a restore that is only for an unused keyspace replaces no partition";
const REOPENS: &str = "once every restore has ended, the published edition can be opened for good";

#[test]
fn no_old_edition_serves_whatever_the_order() {
    for only_unused in [[false, false], [true, false], [true, true]] {
        let checker = Rules { only_unused, mistake: None }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
        checker.assert_properties();
    }
}

#[test]
fn each_planted_mistake_breaks_a_property() {
    let cases = [
        (Mistake::SealingByTheCatalog, ONE_SERVES),
        (Mistake::PublishingBeforeSealing, ONE_SERVES),
        (Mistake::ListingBeforeMarking, ONE_SERVES),
        (Mistake::LookingUpWithoutMarker, ONE_SERVES),
        (Mistake::JudgingUseWithoutMarking, UNUSED),
        (Mistake::LiftingOutOfTurn, ONE_SERVES),
        (Mistake::MarkingOutOfTurn, REOPENS),
    ];
    for (mistake, property) in cases {
        let checker = Rules { only_unused: [true, false], mistake: Some(mistake) }.checker();
        let until = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let path = checker.finish_when(until).spawn_bfs().join().discovery(property);
        let steps = path.unwrap_or_else(|| panic!("{mistake:?} was not found")).into_actions();
        println!("{mistake:?} breaks \"{property}\": {steps:?}");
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
            Property::always(ONE_SERVES, |rules, it: &World| !it.has_old_edition_serving(rules)),
            Property::always(UNUSED, |_, it: &World| !it.has_replaced_data),
            Property::always(REOPENS, |rules, it: &World| it.reopens(rules)),
            Property::sometimes("both restores are published", |_, it: &World| {
                it.published().len() == 3
            }),
            Property::sometimes("one takes over the other's sealing", |_, it: &World| {
                it.has_taken_over && it.published().len() == 2
            }),
        ]
    }
}
