//! Exhaustive exploration of `edgeward_schema::creation`, by stateright.
//!
//! Each model explores every order of the steps in [`world`]. Its properties must hold in every state,
//! and it must reach the outcomes that it names.

#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic as the test does")]

mod world;

use std::collections::BTreeSet;

use edgeward_paxos::Ballot;
use edgeward_schema::Address;
use stateright::{Checker, HasDiscoveries, Model, Property};

use world::{Mistake, Purpose, Rules, Step, World};

const ONE_SERVES: &str = "at most one group serves the name at a time";
const NOT_CANCELLED: &str = "a generation that acknowledged a write is never cancelled";
const IN_ORDER: &str = "each acknowledged write has the next version, across generations";
const RECOVERS: &str = "an abandoned name can be created again";

#[test]
fn rival_creators_race_cancellations_and_deletions_through_three_creations() {
    explore(rules(3, 2));
}

#[test]
fn three_leaders_of_each_generation_race_its_cancellation() {
    explore(rules(2, 3));
}

#[test]
fn each_planted_mistake_breaks_a_property() {
    let cases = [
        (Mistake::CreatingUnconditionally, ONE_SERVES),
        (Mistake::CancellingUnconditionally, NOT_CANCELLED),
        (Mistake::CancellingAnyFirstFloor, NOT_CANCELLED),
        (Mistake::ServingUnconfirmed, IN_ORDER),
        (Mistake::TrustingFailedPublication, NOT_CANCELLED),
        (Mistake::RetiringBeforeCommit, ONE_SERVES),
        (Mistake::NeverCancelling, RECOVERS),
    ];
    for (mistake, property) in cases {
        let checker = Rules { mistake: Some(mistake), ..rules(2, 1) }.checker();
        let until = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let path = checker.finish_when(until).spawn_bfs().join().discovery(property);
        let steps = path.unwrap_or_else(|| panic!("{mistake:?} was not found")).into_actions();
        println!("{mistake:?} breaks \"{property}\": {steps:?}");
    }
}

fn rules(creations: u32, leaders: usize) -> Rules {
    let address = Address::new("local".into(), "ada".into());
    Rules { address, creators: 2, creations, leaders, mistake: None }
}

fn explore(rules: Rules) {
    let checker = rules.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step, self)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SERVES, |rules, it: &World| it.serving(rules) <= 1),
            Property::always(NOT_CANCELLED, |_, it: &World| {
                !it.written().any(|generation| it.is_cancelled(generation))
            }),
            Property::always(IN_ORDER, |_, it: &World| !it.has_broken_order()),
            Property::always(RECOVERS, recovers),
            Property::sometimes("a creation is cancelled before any election", |_, it: &World| {
                it.is_cancelled(0) && !it.has_elected(0) && it.written().eq([2])
            }),
            Property::sometimes("a cancelled generation has a leader", |_, it: &World| {
                it.is_cancelled(0) && it.has_elected(0) && it.written().eq([2])
            }),
            Property::sometimes("a deleted name is written again", |_, it: &World| {
                it.written().eq([0, 2])
            }),
        ]
    }
}

/// Unless a leader has confirmed the name's generation, new nodes must be able to have a write
/// acknowledged, with the next version, after all the old ones have died.
fn recovers(rules: &Rules, world: &World) -> bool {
    let ballot = world.entry().map(|entry| entry.rank());
    if ballot.is_some_and(|ballot| ballot > Ballot::origin(ballot.generation)) {
        return true;
    }
    let (address, creations) = (rules.address.clone(), u32::MAX);
    let rules = &Rules { address, creators: 1, creations, leaders: 1, ..*rules };
    let (before, mut world) = (world.version(), world.after_disaster(rules));
    // The new creation is given its time, so only the abandoned one is cancelled.
    let is_patient = |step: &Step| match step {
        Step::Update(group, Purpose::Cancel) => {
            ballot.is_some_and(|ballot| ballot.generation == group.generation)
        }
        _ => true,
    };
    while world.version() == before && !world.has_broken_order() {
        let mut steps = Vec::new();
        world.steps(rules, &mut steps);
        let mut steps = steps.into_iter().rev().filter(is_patient);
        let Some(next) = steps.find_map(|step| world.after(step, rules)) else { return false };
        world = next;
    }
    !world.has_broken_order()
}
