//! Exhaustive exploration, by stateright, of the protocol for transactions across partitions that
//! `journal/trades.md` describes.

mod lines;
mod order;
mod orphans;
mod world;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use world::{Ids, Mistake, Rules, Step, World};

const WHOLE: &str = "no read sees half a trade";
const ONCE: &str = "a request applies at most once in each partition";
const ISOLATED: &str = "a held key does not change";
const IN_ORDER: &str = "every part has its version before a client is told that it applied";
const NO_DEADLOCK: &str = "no attempts wait for each other";
const TIDY: &str = "leaders can end every hold and decision with no coordinator";
const APPLIES: &str = "all requests apply";

#[test]
fn two_attempts_at_one_payout_race_its_resolvers_and_the_expiry_of_results() {
    explore(payout());
}

#[test]
fn opposite_swaps_race_a_retry() {
    explore(Rules { attempts: vec![0, 1, 0], ..swaps() });
}

#[test]
fn a_payout_races_a_swap_between_its_participants() {
    for attempts in [vec![0, 1], vec![1, 0]] {
        explore(Rules {
            requests: vec![vec![0, 1, 2], vec![1, 2]],
            attempts,
            ids: Ids::Apart,
            mistake: None,
        });
    }
}

#[test]
fn two_trades_and_a_write_race_under_one_id() {
    explore(purchases());
}

#[test]
fn attempts_at_one_trade_prefer_different_deciders() {
    explore(Rules { attempts: vec![0, 1, 0], ids: Ids::Repeated, ..swaps() });
}

#[test]
fn each_planted_mistake_breaks_a_property() {
    let cases = [
        (Mistake::ReleasingInDoubt, swaps(), WHOLE),
        (Mistake::NotFencing, swaps(), WHOLE),
        (Mistake::ClearingEarly, payout(), WHOLE),
        (Mistake::DecisionsExpiring, swaps(), WHOLE),
        (Mistake::PreparingTwice, swaps(), ONCE),
        (Mistake::CommittingOnARepeat, payout(), ONCE),
        (Mistake::AcceptingForgottenIds, swaps(), ONCE),
        (Mistake::ReadingThroughHolds, swaps(), WHOLE),
        (Mistake::WritingThroughHolds, swaps(), ISOLATED),
        (Mistake::AlwaysWaiting, swaps(), NO_DEADLOCK),
        (Mistake::AnsweringBeforeCommits, swaps(), IN_ORDER),
        (Mistake::TellingBeforeClearing, swaps(), IN_ORDER),
        (Mistake::NotMarking, purchases(), ONCE),
        (Mistake::HoldingItsOwnDecision, Rules { ids: Ids::Repeated, ..swaps() }, ONCE),
    ];
    for (mistake, rules, property) in cases {
        let checker = Rules { mistake: Some(mistake), ..rules }.checker();
        let until = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let path = checker.finish_when(until).spawn_bfs().join().discovery(property);
        let steps = path.unwrap_or_else(|| panic!("{mistake:?} was not found")).into_actions();
        println!("{mistake:?} breaks \"{property}\": {steps:?}");
    }
}

fn payout() -> Rules {
    Rules { requests: vec![vec![0, 1, 2]], attempts: vec![0, 0], ids: Ids::Apart, mistake: None }
}

fn purchases() -> Rules {
    let requests = vec![vec![0, 2], vec![1, 2], vec![2]];
    Rules { requests, attempts: vec![0, 1, 2], ids: Ids::Reused, mistake: None }
}

fn swaps() -> Rules {
    Rules {
        requests: vec![vec![0, 1], vec![1, 0]],
        attempts: vec![0, 1],
        ids: Ids::Apart,
        mistake: None,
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
        steps.extend(world.steps(self));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE, |rules, world| world.is_whole(rules)),
            Property::<Self>::always(ONCE, |rules, world| world.is_at_most_once(rules)),
            Property::<Self>::always(ISOLATED, |_, world| world.is_isolated()),
            Property::<Self>::always(IN_ORDER, |_, world| world.is_in_order()),
            Property::<Self>::always(NO_DEADLOCK, |rules, world| !world.has_deadlock(rules)),
            Property::<Self>::always(TIDY, |rules, world| world.can_tidy_up(rules)),
            Property::<Self>::sometimes(APPLIES, |rules, world| world.has_applied_all(rules)),
        ]
    }
}
