//! The random runs that every change must pass.

use std::cell::RefCell;
use std::rc::Rc;

use edgeward_node::MemoryBudget;
use edgeward_sim::{Plan, Rare, run, run_seeds};

/// The first seeds have no matches and no starved nodes.
const OF_LATER_SEEDS: [Rare; 2] = [Rare::LeftEpitaph, Rare::RepairsFirst];
const OF_SEEDS_WITH_TRADES: [Rare; 11] = [
    Rare::Traded,
    Rare::TradedInLine,
    Rare::FedTrade,
    Rare::FedAfterRestore,
    Rare::DueBesideHold,
    Rare::LevelRose,
    Rare::KeyspaceClosed,
    Rare::Thawed,
    Rare::Superseded,
    Rare::Published,
    Rare::PublishedAmidFaults,
];
const OF_SEEDS_WITH_RECENT_READS: [Rare; 4] =
    [Rare::ReadNearby, Rare::ReadByVersion, Rare::HadHome, Rare::Pushed];
const OF_SEEDS_WITH_FEEDS: [Rare; 8] = [
    Rare::Fed,
    Rare::FedTrade,
    Rare::FedAfterRestore,
    Rare::FedSettings,
    Rare::FeedHadGap,
    Rare::TimerCame,
    Rare::TimerCameAgain,
    Rare::FeedErased,
];

/// A seed that once found a bug, as it was then.
pub(crate) fn without_feeds(seed: u64) -> Plan {
    let mut plan = Plan::draw(seed).with_players(false, false);
    plan.has_feeds = false;
    plan
}

#[test]
fn two_thousand_seeds_keep_every_promise_and_reach_every_rare_state() {
    let summary = run_seeds(0..2000, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty(), "{summary}");
    let comes_later = |it: &Rare| {
        OF_LATER_SEEDS.contains(it) || OF_SEEDS_WITH_TRADES.contains(it) || *it == Rare::FeedErased
    };
    assert!(summary.unreached().iter().all(comes_later), "{summary}");
}

#[test]
fn seeds_that_trade_drop_keyspaces_and_raise_the_level_keep_every_promise() {
    let seeds = Plan::FIRST_SEED_WITH_TRADES..Plan::FIRST_SEED_WITH_TRADES + 400;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty(), "{summary}");
    let mut wanted = OF_SEEDS_WITH_TRADES.iter().chain(&OF_SEEDS_WITH_RECENT_READS);
    assert!(wanted.all(|it| summary.tally.get(*it) > 0), "{summary}");
}

#[test]
fn seeds_that_reuse_request_ids_keep_every_promise() {
    let seeds = Plan::FIRST_SEED_WITH_REUSED_IDS..Plan::FIRST_SEED_WITH_REUSED_IDS + 60;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty() && summary.tally.get(Rare::Traded) > 0, "{summary}");
}

#[test]
fn seeds_with_feeds_keep_every_promise() {
    let seeds = Plan::FIRST_SEED_WITH_FEEDS..Plan::FIRST_SEED_WITH_FEEDS + 80;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty(), "{summary}");
    assert!(OF_SEEDS_WITH_FEEDS.iter().all(|it| summary.tally.get(*it) > 0), "{summary}");
}

/// In this seed a retirement is proposed just behind an erasure, whose unread record refuses it.
#[test]
fn the_checks_heed_the_terms_that_come_with_a_write() {
    assert_eq!(run(Plan::draw(760_000_359), None).violation, None);
}

#[test]
fn seeds_with_reads_from_nearby_keep_every_promise() {
    let seeds = Plan::FIRST_SEED_WITH_RECENT_READS..Plan::FIRST_SEED_WITH_RECENT_READS + 80;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty(), "{summary}");
    assert!(OF_SEEDS_WITH_RECENT_READS.iter().all(|it| summary.tally.get(*it) > 0), "{summary}");
}

#[test]
fn seeds_with_worn_disks_and_starved_nodes_keep_every_promise_and_reach_the_other_rare_states() {
    let seeds = Plan::FIRST_SEED_WITH_WEAR..Plan::FIRST_SEED_WITH_WEAR + 200;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty(), "{summary}");
    assert!(OF_LATER_SEEDS.iter().all(|it| summary.tally.get(*it) > 0), "{summary}");
}

/// With this budget a few large writes fill the write backlog, so followers often drop Accepts.
#[test]
fn seeds_with_little_memory_keep_every_promise() {
    for seed in 0..40 {
        let mut plan = Plan::draw(seed);
        (plan.settings.memory, plan.settings.cache_bytes) = (MemoryBudget::new(4 << 20), 0);
        plan.partitions[0].is_large = true;
        assert_eq!(run(plan, None).violation, None, "seed {seed}");
    }
}

#[test]
fn seeds_that_issue_names_keep_every_promise() {
    let seeds = Plan::FIRST_SEED_WITH_MATCHES..Plan::FIRST_SEED_WITH_MATCHES + 300;
    let summary = run_seeds(seeds, std::thread::available_parallelism().unwrap().get());
    assert!(summary.violations.is_empty(), "{summary}");
}

#[test]
fn seeds_with_several_nodes_on_each_host_keep_every_promise() {
    let plans = (Plan::FIRST_SEED_WITH_HOSTS..).map(Plan::draw);
    for plan in plans.filter(|plan| plan.nodes_per_host > 1).take(25) {
        let seed = plan.seed;
        assert_eq!(run(plan, None).violation, None, "seed {seed}");
    }
}

#[test]
fn a_replay_tells_the_same_story_and_telling_it_changes_nothing() {
    let replay = |seed| {
        let lines = Rc::new(RefCell::new(Vec::new()));
        let sink = Rc::clone(&lines);
        let sink = move |line: &str| sink.borrow_mut().push(line.to_owned());
        (run(Plan::draw(seed), Some(Box::new(sink))), lines.take())
    };
    let (report, lines) = replay(7);
    assert!(lines.iter().any(|line| line.contains("FAULT")));
    assert!(replay(7) == (report.clone(), lines));
    assert_eq!(run(Plan::draw(7), None), report);
    assert_ne!(run(Plan::draw(8), None).fingerprint, report.fingerprint);
}

#[test]
fn a_call_that_outlasts_a_drop_may_write_to_the_next_keyspace() {
    for seed in [300_002_031, 300_005_841] {
        assert_eq!(run(without_feeds(seed), None).violation, None, "seed {seed}");
    }
}

#[test]
fn a_match_that_never_began_may_retire_at_the_end_of_the_rest() {
    assert_eq!(run(without_feeds(300_004_735), None).violation, None);
}

#[test]
fn a_node_catches_up_after_one_zone_goes_back_and_another_loses_power() {
    assert_eq!(run(without_feeds(100_009_066), None).violation, None);
}

#[test]
fn reports_of_forgotten_matches_do_not_keep_a_seal_from_counting() {
    for seed in [41_001_530, 41_001_714, 41_001_924] {
        assert_eq!(run(without_feeds(seed), None).violation, None, "seed {seed}");
    }
}

#[test]
fn a_restore_seals_a_keyspace_whose_registry_is_taken_back_meanwhile() {
    assert_eq!(run(without_feeds(400_000_126), None).violation, None);
}
