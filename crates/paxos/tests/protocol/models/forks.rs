//! A former group that has gone back whole, with nothing to stop it, and the true copy that it then meets.
//! Every other model, story and walk demands that no replica is ever forked.

use edgeward_paxos::{Acceptor, Mistake};

use super::{Scenario, State};
use crate::harness::member;
use crate::stories::Story;

/// The partition has moved to n2 and taken a write there. n1 has forgotten that it left.
const REVIVED: &str = "found 3 n1 \n campaign n1 n1 \n propose n1 x \n back-up n1 \n \
    catch-up n1 n2 \n run \n declare n1 n2 n2 \n run \n propose n2 y \n checkpoint n2 \n \
    hold-true-copy n2 \n roll-back n1 \n slow-disk n2";

fn is_forked(state: &State) -> bool {
    state.world.node(member(2)).acceptor().is_some_and(Acceptor::is_forked)
}

/// n1 writes less than n2, as much, or more, and elects again. n2 hears of it by hearsay, slots, a snapshot or a handoff.
fn a_revived_group_collects() -> Scenario {
    Scenario {
        opening: REVIVED,
        moves: "campaign n1 n1; propose n1 a; propose n1 b; campaign n1 n1; ask n2 n1; \
                catch-up n1 n2; declare n1 n2 n2; crash n2",
        repeats: false,
        lost: &[],
        outcomes: vec![("n2 outlasts two elections", |it| {
            is_forked(it) && it.has_floor(2, "3.n1.0")
        })],
    }
}

/// n2 is a member before any floor says what n1 has inherited.
fn a_revived_group_takes_the_true_copy_in() -> Scenario {
    Scenario {
        opening: REVIVED,
        moves: "campaign n1 n1,n2,n3; propose n1 a; propose n1 b; read n1; crash n2; checkpoint n2",
        repeats: false,
        lost: &["n1>n3"],
        outcomes: vec![("n2 is forked", is_forked)],
    }
}

#[test]
fn no_floor_of_a_revived_group_drops_or_replaces_the_true_copy() {
    a_revived_group_collects().explore();
    a_revived_group_collects().catch(Mistake::IgnoringLostSlots);
    a_revived_group_collects().catch(Mistake::ForgettingAncestors);
}

#[test]
fn no_leader_of_a_revived_group_adds_to_the_true_copy() {
    a_revived_group_takes_the_true_copy_in().explore();
    a_revived_group_takes_the_true_copy_in().catch(Mistake::TrustingIntroductions);
}

/// n2 last committed in a ballot above the one that revived n1, and n1 has outgrown it before the next.
#[test]
fn a_revived_group_that_outgrows_the_true_one_is_known_by_the_floor_that_it_missed() {
    let scenario = || {
        Scenario {
        opening: format!(
            "{REVIVED} \n hold-true-copy n3 \n campaign n2 n2 \n each sync n2,n2 \n propose n2 z \n sync n2 \n \
             checkpoint n2 \n hold-true-copy n2 \n lose"
        )
        .leak(),
        moves: "campaign n1 n1; propose n1 a; propose n1 b; propose n1 c; campaign n1 n1; \
                ask n2 n1; crash n2",
        repeats: false,
        lost: &[],
        outcomes: vec![("n2 is forked", is_forked)],
    }
    };
    scenario().explore();
    scenario().catch(Mistake::IgnoringMissedFloor);
}

/// A commit is logged only with the next slots, so after a restart n2 does not know that y is one.
#[test]
fn a_true_copy_that_has_restarted_keeps_its_last_write() {
    let restarted = REVIVED.replace("checkpoint n2", "crash n2");
    let script = format!("{restarted} \n campaign n1 n1 \n propose n1 a \n ask n2 n1");
    let is_lost = |mistake| Story::new(&script, mistake).world.ledger.violation.is_some();
    assert_eq!((is_lost(None), is_lost(Some(Mistake::IgnoringMissedFloor))), (false, true));
}

/// n1's disk has a value that lost its slot.
#[test]
fn a_revived_group_that_inherits_as_many_slots_is_known_by_its_digest() {
    let scenario = || Scenario {
        opening: "found 4 n1,n3,n4 \n campaign n1 n1,n3,n4 \n run \n propose n1 x \n lose \n \
                  each back-up n3,n4 \n campaign n2 n2 n1 \n run n2,n3,n4 \n propose n2 y \n lose \n \
                  hold-true-copy n2 \n each roll-back n3,n4",
        moves: "campaign n3 n1,n3,n4; ask n2 n3",
        repeats: false,
        lost: &["n3>n4"],
        outcomes: vec![("n2 is forked", is_forked)],
    };
    scenario().explore();
    scenario().catch(Mistake::IgnoringOtherValues);
}

#[test]
fn a_floor_that_comes_after_its_own_ballots_commits_forks_nobody() {
    let scenario = || Scenario {
        opening: "found 3 n1,n2,n3 \n each campaign n1,n1 n1,n2,n3 \n run -collect",
        moves: "propose n1 x; propose n1 y",
        repeats: false,
        lost: &["n1>n3"],
        outcomes: vec![("n2 has the floor", |it| it.has_floor(2, "2.n1.0") && it.committed("y"))],
    };
    scenario().explore();
    scenario().catch(Mistake::ForkingOnLaterCommits);
}

#[test]
fn only_an_operator_ends_a_fork() {
    let holds = |ending: &str| {
        let forked = format!("{REVIVED} \n campaign n1 n1 \n propose n1 a \n ask n2 n1");
        let script = format!("{forked} \n {ending} \n catch-up n1 n2 \n run \n sync n2 \n run");
        let story = Story::new(&script, None);
        let node = story.world.node(member(2));
        assert!(node.leader().is_none());
        (node.acceptor().unwrap().is_forked(), node.state().to_vec())
    };
    for ending in ["discard n2", "campaign n2 n2", "checkpoint n2 \n crash n2", "recreate n2 n3"] {
        assert_eq!(holds(ending), (true, vec!["x".into(), "y".into()]), "{ending}");
    }
    assert_eq!(
        holds("hold-true-copy n1 \n release-fork n2"),
        (false, vec!["x".into(), "a".into()])
    );
}

/// n2 has gone back to before the move, and hears of its own floor from n1's tombstone.
#[test]
fn no_candidate_leads_with_less_than_its_floor_inherited() {
    let script = "found 2 n1 \n campaign n1 n1 \n propose n1 x \n back-up n2 \n catch-up n1 n2 \n run \n \
                  declare n1 n2 n2 \n run \n hold-true-copy n1 \n roll-back n2 \n ask n2 n1 \n \
                  campaign n2 n2 \n run";
    let leads = |mistake| Story::new(script, mistake).world.node(member(2)).leader().is_some();
    assert_eq!((leads(None), leads(Some(Mistake::LeadingBelowHeritage))), (false, true));
}

/// Whether n2 keeps its copy if it first hears of n1 after so many elections there, each of which follows `step`.
fn outlasts(elections: usize, step: &str) -> bool {
    let terms = (0..elections).map(|it| format!("{step} campaign n1 n1 \n propose n1 a{it} \n "));
    let script = format!("{REVIVED} \n {} ask n2 n1", String::from_iter(terms));
    Story::new(&script, None).world.node(member(2)).acceptor().is_some_and(Acceptor::is_forked)
}

#[test]
fn a_true_copy_outlasts_four_elections_of_a_revived_group() {
    assert!((1..=4).all(|it| outlasts(it, "")));
}

#[test]
fn a_true_copy_outlasts_any_number_of_elections_and_words_after_an_operators_word() {
    for step in ["adopt n1 \n", "crash n1 \n adopt n1 \n"] {
        assert!((1..=20).all(|it| outlasts(it, step)), "{step}");
    }
}

/// n2 first hears of the name once it has begun again so often, and has had so many leaders each time.
#[test]
fn a_true_copy_outlasts_the_end_of_a_history_that_an_operators_word_began() {
    for (generations, elections) in (1..=3).flat_map(|it| (0..=6).map(move |each| (it, each))) {
        let life = |it: usize| {
            let terms =
                (0..elections).map(|at| format!("campaign n1 n1 \n propose n1 b{it}{at} \n "));
            format!("recreate n1 n1 \n {}", String::from_iter(terms))
        };
        let later = String::from_iter((0..generations).map(life));
        let script = format!(
            "{REVIVED} \n adopt n1 \n campaign n1 n1 \n propose n1 a \n {later} ask n2 n1 \n sync n2"
        );
        let world = Story::new(&script, None).world;
        assert_eq!(world.node(member(2)).state(), ["x".into(), "y".into()], "{later}");
        assert_eq!(world.node(member(1)).leader().is_some(), elections > 0, "{later}");
    }
}

/// No disk goes back, so no replica may be forked, whatever it has missed.
#[test]
fn the_end_of_a_true_history_forks_nobody_after_an_operators_word() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n propose n1 x \n run \n \
                  adopt n1 \n run n1,n3 \n campaign n1 n1,n2,n3 \n run n1,n3 \n lose \n \
                  propose n1 y \n run n1,n3 \n lose",
        moves: "recreate n1 n1; campaign n1 n1; propose n1 z; ask n2 n1; ask n3 n1; ask n2 n3",
        repeats: false,
        lost: &[],
        outcomes: vec![("n2 hears of a later leader", |it| {
            let floor = it.world.node(member(2)).acceptor().map(|it| it.intents().floor());
            floor.is_some_and(|it| it.ballot.generation > 0 && it.ballot.round > 0)
        })],
    }
    .explore();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "TrueCopyLost")]
    fn a_true_copy_outlasts_any_number_of_elections() {
        assert!(outlasts(8, ""));
    }

    #[test]
    #[should_panic(expected = "left: []")]
    fn a_true_copy_outlasts_the_end_of_a_history_that_began_with_no_word() {
        let script =
            format!("{REVIVED} \n campaign n1 n1 \n propose n1 a \n recreate n2 n3 \n sync n2");
        assert_eq!(
            Story::new(&script, None).world.node(member(2)).state(),
            ["x".into(), "y".into()]
        );
    }
}
