//! The checks can fail: they catch mistakes that are planted in every node.
//!
//! The others of [`Mistake::OF_REPLICAS`] need races that a node's pre-vote makes too rare for
//! these runs. The tests of `paxos`, which has no pre-vote, catch all of them.

use edgeward_node::Operation;
use edgeward_paxos::Mistake;
use edgeward_sim::{Cluster, Harm, Plan, Violation, run};
use edgeward_store::Read;
use edgeward_topology::Tolerance;

/// Some random run must end in a violation of the expected kind.
fn is_caught(mistake: Mistake, is_expected: fn(&Violation) -> bool) {
    let mut violations = (0..1000).filter_map(|seed| {
        let mut plan = Plan::draw(seed).with_players(false, false);
        plan.mistake = Some(mistake);
        run(plan, None).violation
    });
    assert!(violations.any(|violation| is_expected(&violation)), "{mistake:?} went unnoticed");
}

/// Seeds change their meaning with the code, so a mistake that one seed in hundreds finds would go
/// unnoticed now and then. One in ten or more finds these, which no block of 100 should miss.
fn is_caught_in_every_hundred_seeds(mistake: Mistake) {
    for first in [0, 100, 200] {
        let is_stale = |seed| {
            let mut plan = Plan::draw(seed).with_players(false, false);
            plan.mistake = Some(mistake);
            matches!(run(plan, None).violation, Some(Violation::WrongAnswer(_)))
        };
        assert!((first..first + 100).any(is_stale), "100 seeds from {first} missed {mistake:?}");
    }
}

#[test]
fn joining_a_round_that_was_already_sent() {
    is_caught_in_every_hundred_seeds(Mistake::JoiningSentRound);
}

#[test]
fn joining_a_lookup_that_was_already_sent() {
    is_caught_in_every_hundred_seeds(Mistake::JoiningSentLookup);
}

#[test]
fn installing_a_snapshot_whose_pages_are_not_durable() {
    is_caught(Mistake::InstallingUnflushed, |it| matches!(it, Violation::DiskMisjudged(_)));
}

#[test]
fn voting_before_the_sync() {
    is_caught(Mistake::VotingBeforeSync, |it| matches!(it, Violation::NotDurable(_)));
}

#[test]
fn collecting_at_the_first_accept() {
    is_caught(Mistake::CollectingAtFirstAccept, |it| matches!(it, Violation::NotDurable(_)));
}

#[test]
fn voting_before_the_group_has_reported() {
    let is_loss = |it: &_| {
        matches!(it, Violation::TwoValues(_) | Violation::WrongAnswer(_) | Violation::NotDurable(_))
    };
    is_caught(Mistake::VotingUnreported, is_loss);
}

#[test]
fn proposing_after_a_handoff() {
    is_caught(Mistake::ProposingAfterHandoff, |it| matches!(it, Violation::TwoValues(_)));
}

#[test]
fn electing_on_one_group() {
    let is_loss = |it: &_| matches!(it, Violation::NotDurable(_) | Violation::TwoValues(_));
    is_caught(Mistake::ElectingOnOneGroup, is_loss);
}

#[test]
fn reading_unconfirmed() {
    let a_paused_leader_wakes_and_reads = |mistake| {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
        plan.mistake = mistake;
        let mut cluster = Cluster::start(plan)?;
        cluster.put(0)?;
        cluster.settle()?;
        let leader = cluster.leader(0).expect("it has settled");
        cluster.isolate(leader);
        cluster.inflict_for(Harm::Pause.on(leader), 1500);
        cluster.put(0)?;
        cluster.ask(leader, 0, Operation::Read(Read::Get { key: "k00".into() })).map(drop)?;
        cluster.heal();
        cluster.finish()
    };
    assert_eq!(a_paused_leader_wakes_and_reads(None), Ok(()));
    let planted = a_paused_leader_wakes_and_reads(Some(Mistake::ReadingUnconfirmed));
    assert!(matches!(planted, Err(Violation::WrongAnswer(_))), "{planted:?}");
}
