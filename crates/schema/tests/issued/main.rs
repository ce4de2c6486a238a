//! Exhaustive exploration of `edgeward_schema::issued`, by stateright.
//!
//! Each model explores every order of the steps in [`world`]. Its properties must hold in every state,
//! and it must reach the outcomes that it names.

#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic as the test does")]

mod world;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use world::{Mistake, Rules, Step, World};

const ONE_BIRTH: &str = "a name has one first floor";
const IN_ORDER: &str = "each slot of a generation is acknowledged once, in order";
const FINAL: &str = "nothing is acknowledged once a caller was told that the name has finished";
const RESTORED: &str = "a restored partition keeps its entry, and stays on a quorum";
const LEAVES_NOTHING: &str = "a finished name can be forgotten everywhere";

#[test]
fn retries_race_a_move_the_finish_and_forgetting() {
    explore(Rules { may_move: true, may_restore: false, mistake: None });
}

#[test]
fn a_restore_races_the_birth_the_finish_and_forgetting() {
    explore(Rules { may_move: false, may_restore: true, mistake: None });
}

#[test]
fn each_planted_mistake_breaks_a_property() {
    let cases = [
        (Mistake::IssuingUnderFreshId, ONE_BIRTH),
        (Mistake::TrustingRefusedPut, ONE_BIRTH),
        (Mistake::ForgettingWithoutTrace, IN_ORDER),
        (Mistake::ForgettingAfterMove, IN_ORDER),
        (Mistake::RecallingUnlisted, IN_ORDER),
        (Mistake::RemovingBeforeFrozen, FINAL),
        (Mistake::FinishingByClock, FINAL),
        (Mistake::RemovingUnconditionally, RESTORED),
        (Mistake::EndingOwnGeneration, RESTORED),
        (Mistake::PublishingUnconditionally, LEAVES_NOTHING),
        (Mistake::NeverInquiring, LEAVES_NOTHING),
    ];
    for (mistake, property) in cases {
        let may_restore = property == RESTORED;
        let checker =
            Rules { may_move: !may_restore, may_restore, mistake: Some(mistake) }.checker();
        let until = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let path = checker.finish_when(until).spawn_bfs().join().discovery(property);
        let steps = path.unwrap_or_else(|| panic!("{mistake:?} was not found")).into_actions();
        println!("{mistake:?} breaks \"{property}\": {steps:?}");
    }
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
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(self, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step, self)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_BIRTH, |_, it: &World| it.births() <= 1),
            Property::always(IN_ORDER, |_, it: &World| !it.has_broken_order()),
            Property::always(FINAL, |_, it: &World| !it.has_outlived_finish()),
            Property::always(RESTORED, |_, it: &World| it.keeps_restore()),
            Property::always(LEAVES_NOTHING, leaves_nothing),
            Property::sometimes("one replica outlives all other traces", |_, it: &World| {
                it.is_removed() && it.records() == 1 && it.has_data()
            }),
        ];
        properties.extend(self.may_restore.then(|| {
            Property::sometimes("a finished name is restored", |_, it: &World| {
                it.is_removed() && it.is_restored()
            })
        }));
        properties
    }
}

/// Once the entry has been removed, and unless the name was restored, the nodes' own steps must be able
/// to drop every record, and the entry must not have come back.
fn leaves_nothing(rules: &Rules, world: &World) -> bool {
    if !world.is_removed() || world.has_begun_restore() {
        return true;
    }
    let mut world = world.clone();
    for node in 0..world::NODES {
        for step in [Step::HearOfAbsence(node), Step::Forget(node)] {
            world = world.after(step, rules).unwrap_or(world);
        }
    }
    world.records() == 0 && !world.is_listed()
}
