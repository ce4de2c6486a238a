//! Calls that wait for a lost zone or a lost leader hold up no others.

use edgeward_client::dispatch::Mistake;
use edgeward_sim::{Outcome, Overload, Trouble};
use edgeward_topology::NodeId;

fn run(story: &Overload, mistakes: &[Mistake]) -> Outcome {
    let story = Overload { client_mistakes: mistakes.to_vec(), after_ms: 0, ..story.clone() };
    let outcome = story.run().expect("no request fails before the trouble");
    println!("{mistakes:?}: {} ms, visits {} ms, {outcome}", outcome.slowest_ms, outcome.visits_ms);
    assert_eq!(outcome.failed(), 0);
    outcome
}

/// Every client writes to a thousand partitions of a zone as that goes dark.
#[test]
fn local_calls_do_not_wait_for_the_credit_of_those_for_a_dark_zone() {
    let story = Overload::new(Trouble::SilentNeighbour(4000), 2000);
    let story = Overload { shape: [4, 1], requests_per_s: 4000, visits: true, ..story };
    let (apart, shared) = (run(&story, &[]), run(&story, &[Mistake::SharingCredit]));
    assert!(apart.slowest_ms * 3 < shared.slowest_ms * 2);
    assert!(apart.slowest_ms * 7 < apart.visits_ms, "the storm has made the nodes' turns long");
}

#[test]
fn calls_leave_a_frozen_leader_for_its_successors_and_so_fewer_are_forwarded() {
    let story = Overload::new(Trouble::Starved(NodeId(0).into(), 100_000), 1000);
    let story = Overload { requests_per_s: 6000, ..story };
    let waste = |mistakes| run(&story, mistakes).attempts_per_success() - 1.0;
    assert!(waste(&[]) < waste(&[Mistake::IgnoringSuccessors]));
}
