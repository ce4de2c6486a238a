//! A slow node, a spike or a stall costs a little time, and nothing else. Each story is told once as
//! the code is, and once with its fix taken out, to show that the simulator finds the collapse.

use std::time::Duration;

use edgeward_client::dispatch::Mistake as ClientMistake;
use edgeward_paxos::Mistake;
use edgeward_sim::{Limits, Nodes, Outcome, Overload, Trouble, Waves};
use edgeward_topology::NodeId;

/// About what the zone can serve in a second.
const CAPACITY: u64 = 31_000;
/// What a zone must meet after any trouble, unless its story says otherwise.
const USUAL: Limits = Limits {
    failed: 0,
    goodput: (0, 0),
    normal_after_ms: 0,
    attempts_per_success: 1.5,
    bytes_held: 2 << 20,
    elections: 0,
};
/// An SDK with no flow control: it sends at once, retries freely, and gives up only at its deadline.
const NO_FLOW_CONTROL: [ClientMistake; 3] = [
    ClientMistake::IgnoringCredit,
    ClientMistake::WaitingInExcess,
    ClientMistake::RetryingWithoutBudget,
];

struct Story(Overload, Limits);

impl Story {
    fn run(&self) -> Outcome {
        let Overload { trouble, node_mistake, client_mistakes, .. } = &self.0;
        let outcome = self.0.run().expect("no request fails before the trouble");
        println!("{trouble:?} {node_mistake:?} {client_mistakes:?}: {outcome}");
        outcome
    }

    fn passes(&self) {
        assert_eq!(self.run().broken(&self.1), [""; 0]);
    }

    /// Seeds change their meaning with the code, so it is enough that one of three breaks these limits.
    fn breaks(mut self, limits: &[&str]) {
        let is_caught = |seed| {
            self.0.seed = seed;
            let broken = self.run().broken(&self.1);
            limits.iter().all(|limit| broken.contains(limit))
        };
        assert!((0..3).any(is_caught), "the mistake did not break {limits:?}");
    }

    /// A calm turn has too few calls for one, so they begin and end with the trouble.
    fn with_waves(self) -> Self {
        Self(Overload { waves: Some(Waves { least_calls: 20, order: 0 }), ..self.0 }, self.1)
    }

    fn with_node_mistake(self, mistake: Mistake) -> Self {
        Self(Overload { node_mistake: Some(mistake), ..self.0 }, self.1)
    }

    fn with_client_mistakes(self, mistakes: &[ClientMistake]) -> Self {
        Self(Overload { client_mistakes: mistakes.to_vec(), ..self.0 }, self.1)
    }
}

/// Node 0 leads its site's partitions, and nodes 0 to 2 are that site.
fn first(count: u16) -> Nodes {
    (0..count).map(NodeId).collect()
}

/// The nodes get a quarter of a core. That is too little for a leader's work, and too much to seem dead.
fn starved(nodes: u16) -> Story {
    let limits =
        Limits { goodput: (6500, 10), normal_after_ms: 3000, elections: u64::MAX, ..USUAL };
    Story(Overload::new(Trouble::Starved(first(nodes), 3), 10_000), limits)
}

fn spike() -> Story {
    let goodput = (CAPACITY * 8 / 10, 5);
    let limits = Limits { failed: u64::MAX, goodput, normal_after_ms: 7000, ..USUAL };
    Story(Overload::new(Trouble::Spike(3 * CAPACITY), 5000), limits)
}

/// Every node all but stops for as long as a request's timeout, so the first second's may fail.
fn dip() -> Story {
    let limits = Limits { failed: 10_000, normal_after_ms: 8000, ..USUAL };
    Story(Overload::new(Trouble::Starved(first(9), 30), 5000), limits)
}

/// It outlasts a request's timeout, so every call that is waiting for credit is near its deadline.
fn long_dip() -> Story {
    let limits = Limits { failed: 35_000, normal_after_ms: 10_000, ..USUAL };
    Story(Overload::new(Trouble::Starved(first(9), 40), 7000), limits)
}

fn stall() -> Story {
    let limits = Limits { normal_after_ms: 5500, ..USUAL };
    Story(Overload::new(Trouble::StalledDisks(first(9)), 3000), limits)
}

#[test]
fn a_starved_node_or_site_fails_no_request_and_is_soon_left() {
    starved(1).passes();
    starved(3).passes();
}

#[test]
fn a_starved_node_or_site_fails_requests_if_leaders_stay_on_it() {
    for nodes in [1, 3] {
        let story = starved(nodes).with_node_mistake(Mistake::IgnoringSlowness);
        story.breaks(&["failed", "normal_after_ms"]);
    }
}

/// Such a site stays a follower, and falls behind. It then delays a few requests until it has caught up.
#[test]
fn a_site_that_is_starved_harder_fails_no_request_either() {
    let limits =
        Limits { goodput: (6000, 5), normal_after_ms: 7000, bytes_held: 16 << 20, ..starved(3).1 };
    for busy_loops in [5, 22, 60] {
        Story(Overload::new(Trouble::Starved(first(3), busy_loops), 5000), limits).passes();
    }
}

/// A node that still serves over half of its load was once taken for one that is offered too much.
#[test]
fn a_slight_slowdown_of_all_nodes_fails_no_request() {
    let limits = Limits { normal_after_ms: 7000, ..USUAL };
    Story(Overload::new(Trouble::Starved(first(9), 3), 5000), limits).passes();
}

#[test]
fn a_spike_is_served_at_capacity_and_leaves_no_backlog() {
    spike().passes();
}

#[test]
fn waves_leave_no_partition_stuck_after_a_spike() {
    spike().with_waves().passes();
}

#[test]
fn waves_leave_no_partition_stuck_after_a_stall() {
    stall().with_waves().passes();
}

#[test]
fn a_spike_collapses_the_zone_without_flow_control() {
    let limits = ["goodput", "normal_after_ms", "attempts_per_success", "bytes_held"];
    spike().with_client_mistakes(&NO_FLOW_CONTROL).breaks(&limits);
}

#[test]
fn a_spike_leaves_a_backlog_if_the_excess_waits() {
    spike().with_client_mistakes(&[ClientMistake::WaitingInExcess]).breaks(&["normal_after_ms"]);
}

#[test]
fn a_dip_fails_only_requests_that_run_out_of_time_in_it() {
    dip().passes();
}

#[test]
fn a_dip_outlives_its_cause_without_flow_control() {
    let limits = ["unanswered", "failed", "normal_after_ms", "attempts_per_success"];
    dip().with_client_mistakes(&NO_FLOW_CONTROL).breaks(&limits);
}

#[test]
fn a_long_dip_leaves_no_request_unanswered() {
    long_dip().passes();
}

/// In these a node reads hundreds of calls in its second long turn. Begun, they would double the length of its next.
#[test]
fn nor_does_one_in_which_calls_are_read_too_late_to_commit() {
    for seed in [2, 11] {
        let Story(story, limits) = long_dip();
        Story(Overload { seed, ..story }, limits).passes();
    }
}

/// The nodes then seem well whenever their clients hold calls back, and their idle peers always do.
#[test]
fn nor_does_a_milder_dip_that_lasts_longer() {
    let limits = Limits { failed: 60_000, normal_after_ms: 15_500, elections: u64::MAX, ..USUAL };
    for busy_loops in [6, 15] {
        Story(Overload::new(Trouble::Starved(first(9), busy_loops), 9000), limits).passes();
    }
}

#[test]
fn a_long_dip_leaves_requests_unanswered_if_they_are_sent_late() {
    long_dip().with_client_mistakes(&[ClientMistake::SendingLate]).breaks(&["unanswered"]);
}

#[test]
fn a_stall_of_all_disks_fails_no_request_and_causes_no_election() {
    stall().passes();
}

/// Either fix is nearly enough by itself, since a call that waits for credit is never refused.
#[test]
fn a_stall_fails_requests_if_they_may_wait_neither_for_credit_nor_for_the_budget() {
    let mistakes = [ClientMistake::IgnoringCredit, ClientMistake::FailingWithoutBudget];
    stall().with_client_mistakes(&mistakes).breaks(&["failed"]);
}

#[test]
fn a_stall_causes_elections_if_every_node_steps_aside() {
    stall().with_node_mistake(Mistake::SteppingAsideTogether).breaks(&["elections"]);
}

#[test]
fn the_seed_decides_everything() {
    let short = Overload::new(Trouble::Starved(first(3), 9), 1000);
    let short = Overload { requests_per_s: 4000, after_ms: 500, ..short };
    let [one, again, other] =
        [1, 1, 2].map(|seed| Overload { seed, ..short.clone() }.run().unwrap());
    assert_eq!(one, again);
    assert_ne!(one, other);
}

/// The slow cores make each regional partition and each request count for four.
fn outage(regional: usize, requests_per_s: u64, outage_ms: u64) -> Overload {
    let outage = Overload::new(Trouble::SilentNeighbour(regional), outage_ms);
    Overload { shape: [4, 1], slowness: 4, requests_per_s, ..outage }
}

/// The zone is back at second 12, and partitions begin to move to it three seconds later.
#[test]
fn the_moves_back_to_a_zone_that_returns_delay_few_requests() {
    let story = Overload { after_ms: 8000, ..outage(1500, 2000, 12_000) };
    let outcome = Story(story, USUAL).run();
    assert_eq!(outcome.failed(), 0);
    assert!(outcome.late_share_from(15) < 0.1, "{outcome}");
}

/// The zone has little to spare, and is still busy with taking the partitions over when their repair
/// begins and when their own zone returns.
#[test]
fn a_busy_zone_fails_no_request_when_its_neighbour_returns() {
    for seed in 0..3 {
        let outcome = Story(Overload { seed, ..outage(2500, 3300, 5500) }, USUAL).run();
        assert_eq!(outcome.unanswered, 0);
        assert_eq!(outcome.failed(), 0);
    }
}

/// The surge is several times each stream's usual rate, and at any other time would be refused as excess.
#[test]
fn the_load_that_a_zones_return_brings_waits_and_is_not_refused() {
    let story = Overload { surge_per_s: 6000, ..outage(1000, 1000, 3000) };
    assert_eq!(Story(story, USUAL).run().failed(), 0);
}

#[test]
fn the_elections_that_give_way_to_clients_are_still_won_within_ten_seconds() {
    let story = Overload { after_ms: 0, ..outage(2500, 3300, 9500) };
    let outcome = Story(story, USUAL).run();
    assert!(outcome.elections >= 2500 && outcome.seconds.len() <= 10, "{outcome}");
}

/// The zone is back sooner, and its neighbour has a tenth more load.
#[test]
fn a_zone_with_little_to_spare_fails_no_request_when_its_neighbour_returns() {
    for seed in 0..5 {
        let outcome = Story(Overload { seed, ..outage(2500, 3600, 3000) }, USUAL).run();
        assert!(outcome.failed() == 0, "seed {seed}: {} requests failed", outcome.failed());
    }
}

/// Twice as many partitions are being repaired when their zone returns, with a surge.
#[test]
fn a_zone_that_returns_among_the_repairs_fails_no_request() {
    let story = Overload { surge_per_s: 2000, after_ms: 6000, ..outage(5000, 4000, 9000) };
    assert_eq!(Story(story, USUAL).run().failed(), 0);
}

#[test]
fn many_elections_are_won_within_ten_seconds_and_fail_no_request() {
    let outcome = Story(Overload { after_ms: 0, ..outage(5000, 3600, 9500) }, USUAL).run();
    assert!(outcome.elections >= 5000 && outcome.failed() == 0, "{outcome}");
}

/// So few partitions give the nodes no storm of their own.
#[test]
fn the_load_that_a_zones_return_brings_waits_on_nodes_that_have_little_else_to_do() {
    for seed in 0..5 {
        let story = Overload { seed, surge_per_s: 9000, ..outage(10, 1000, 3000) };
        assert_eq!(Story(story, USUAL).run().failed(), 0, "seed {seed}");
    }
}

/// The leader's followers take its partitions over, and are then all but saturated, while most
/// other nodes idle.
#[test]
fn a_starved_leader_fails_no_request_although_its_followers_have_little_to_spare() {
    let run = |seed, busy_loops| {
        let story = Overload::new(Trouble::Starved(first(1), busy_loops), 16_000);
        let story = Overload { seed, partitions_per_site: 1000, requests_per_s: 22_000, ..story };
        Story(story, USUAL).run().failed()
    };
    assert_eq!(run(0, 0), 0);
    for seed in 0..8 {
        let failed = run(seed, 24);
        assert!(failed == 0, "{failed} requests failed beside a starved node");
    }
}

/// The zone serves the same load and the same surge in full if its neighbour stays up. It only
/// just does, so that one seed in six fails a few requests even then.
#[test]
fn a_zone_with_nothing_to_spare_fails_no_request_when_its_neighbour_returns() {
    let run = |seed, outage_ms| {
        let story = Overload { seed, ..outage(5000, 4400, outage_ms) };
        Story(Overload { surge_per_s: 4000, after_ms: 7000, ..story }, USUAL).run()
    };
    // The return is to blame only for what a seed does not fail without the outage too.
    let without = Vec::from_iter((0..6).map(|seed| run(seed, 0).failed()));
    assert!(without.iter().filter(|it| **it == 0).count() >= 3, "the load alone is too much");
    for (seed, anyway) in (0..).zip(without) {
        let refused: u64 = run(seed, 9000).seconds[9..].iter().map(|it| it.overloaded).sum();
        assert!(refused <= anyway, "{refused} requests were refused after the return");
    }
}

/// The neighbour stays away, so the replacement of its members becomes urgent at second 10.
#[test]
fn a_zone_with_nothing_to_spare_fails_no_request_during_urgent_repairs() {
    let story = Overload { after_ms: 0, ..outage(7500, 4000, 16_000) };
    let outcome = Story(story, USUAL).run();
    assert!(outcome.seconds[..10].iter().all(|it| it.failed == 0), "it is too much anyway");
    let refused: u64 = outcome.seconds[10..].iter().map(|it| it.overloaded).sum();
    assert!(refused == 0, "{refused} requests were refused during the urgent repairs");
}

/// The node gets a third of its core, from the moment that the repairs begin.
#[test]
fn a_node_that_is_starved_during_an_outage_fails_no_request() {
    for seed in 0..3 {
        let also_starved = Some((NodeId(0), 2, 5000));
        let story = Overload { seed, also_starved, after_ms: 0, ..outage(2500, 2800, 16_000) };
        assert_eq!(Story(story, USUAL).run().failed(), 0, "seed {seed}");
    }
}

/// The load is light, but each disk stands still for up to 2.5 s every few seconds.
fn busy_host(busy_loops: u64, trouble_ms: u64) -> Overload {
    let story = Overload::new(Trouble::BusyHost(first(9), busy_loops), trouble_ms);
    Overload { requests_per_s: 1000, ..story }
}

/// Each node may step aside twice, before its neighbours' stalls are seen to recur.
#[test]
fn nodes_whose_disks_all_stall_by_turns_stop_stepping_aside() {
    for seed in 0..3 {
        let outcome = Story(Overload { seed, ..busy_host(0, 60_000) }, USUAL).run();
        assert!(outcome.silences <= 2 * 9 * 8 && outcome.elections <= 1000, "{outcome}");
    }
}

#[test]
fn the_answer_at_a_calls_timeout_waits_for_no_disk() {
    let story = Overload { timeout: Duration::from_millis(300), ..busy_host(0, 20_000) };
    let outcome = Story(story, USUAL).run();
    assert!(outcome.failed() > 0, "no call timed out");
    assert!(outcome.unanswered == 0 && outcome.latest_answer_ms <= 50, "{outcome}");
}

/// Each of these shows a bug in `docs/known-issues.md`, and fails once that is fixed.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "ms after its timeout")]
    fn nodes_with_a_thirtieth_of_a_core_and_stalling_disks_answer_on_time() {
        let story = Overload { requests_per_s: 300, ..busy_host(30, 30_000) };
        let late_ms =
            Story(Overload { partitions_per_site: 1000, ..story }, USUAL).run().latest_answer_ms;
        assert!(late_ms <= 1000, "an answer left {late_ms} ms after its timeout");
    }
}
