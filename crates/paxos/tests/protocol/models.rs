//! Exhaustive exploration of the real code, by stateright.
//!
//! Each model plays an opening, then explores every order of its moves (each made at most once)
//! and of every delivery and sync. A packet that is never delivered is a lost one. The ledger's
//! properties must hold in every state, and each model must reach the outcomes that it names.
//!
//! `EDGEWARD_MODELS=whole` lifts each model's limit on which packets may arrive.

mod early;
mod forks;
mod former;
mod overlap;

use std::num::NonZero;

use edgeward_paxos::{Leader, Member, Message, Mistake};
use stateright::{Checker, Model, Property};

use crate::harness::{Action, Event, Node, Packet, World, member};
use crate::stories::{Story, is_match};

#[test]
fn two_handoffs_race_an_election_with_repeats() {
    Scenario { repeats: true, lost: &["refused"], ..two_handoffs() }.explore();
}

/// Refusals and repeats together make too many states.
#[test]
fn two_handoffs_race_an_election_with_refusals() {
    two_handoffs().explore();
}

/// One node to a configuration. n1 moves the partition to n2 and back, while n3 campaigns.
fn two_handoffs() -> Scenario {
    Scenario {
        opening: "found 3 n1 \n campaign n1 n1 \n propose n1 x \n catch-up n1 n2 \n run",
        moves: "declare n1 n2 n2; propose n1 y; propose n2 z; catch-up n2 n1; declare n2 n1 n1; \
                campaign n3 n3; propose n3 w",
        repeats: false,
        lost: &[],
        outcomes: vec![
            ("the partition comes back", |it| it.has_floor(1, "1.n1.2") && it.committed("z")),
            ("the candidate overtakes the transferee", |it| it.committed("z") && it.committed("w")),
            ("the old leader is left a tombstone", |it| it.is_tombstone(1)),
        ],
    }
}

/// Three nodes to a configuration. n1 hands off to n4, in place of n3, which campaigns.
#[test]
fn a_handoff_races_an_election_and_a_collection_with_majorities() {
    Scenario {
        opening: "found 4 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n catch-up n1 n4 \n run \n \
                  propose n1 x \n lose n1>n3",
        moves: "declare n1 n4 n1,n2,n4; campaign n3 n1,n2,n3",
        repeats: false,
        lost: &["n3>n1", "n3>* collect"],
        outcomes: vec![
            ("the transferee collects", |it| it.has_floor(2, "1.n1.1") && it.committed("x")),
            ("the candidate wins after the transferee", |it| {
                it.has_led("1.n1.1") && it.has_led("2.n3.0")
            }),
        ],
    }
    .explore();
}

/// Nobody is told of a hop that keeps the configuration. n1 hands off to n2 in that way, while the
/// witness n3 campaigns.
#[test]
fn an_undeclared_handoff_races_an_election() {
    Scenario {
        opening: "found 4 n1/n2/n3 \n campaign n1 n1/n2/n3 \n run",
        moves: "propose n1 x; declare n1 n2 n1/n2/n3; propose n2 y; campaign n3 n3/n1/n4; \
                propose n3 z",
        repeats: false,
        lost: &["refused"],
        outcomes: vec![
            ("the transferee collects", |it| it.has_floor(3, "1.n1.1") && it.committed("y")),
            ("the candidate wins after the transferee", |it| {
                it.committed("y") && it.committed("z")
            }),
        ],
    }
    .explore();
}

/// n1 hands off to n4, while n3 asks as one of a cohort. It must find the handoff's intent and expand.
#[test]
fn a_handoff_races_the_election_of_a_cohort() {
    Scenario {
        opening: "found 4 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n catch-up n1 n4 \n run \n \
                  propose n1 x \n lose n1>n3",
        moves: "declare n1 n4 n1,n2,n4; campaign-in-cohort n3 n1,n2,n3",
        repeats: false,
        lost: &["n3>n1", "n3>* collect"],
        outcomes: vec![("the candidate wins after the transferee", |it| {
            it.has_led("1.n1.1") && it.has_led("2.n3.0")
        })],
    }
    .explore();
}

/// Two data groups and a witness, of one node each. n1 replaces n2 with n4 while n2 campaigns.
#[test]
fn a_zone_is_replaced_while_it_campaigns() {
    Scenario {
        opening: "found 4 n1/n2/n3 \n campaign n1 n1/n2/n3 \n run \n propose n1 x \n run \n \
                  checkpoint n1",
        moves: "declare n1 n1 n1/n4/n3; propose n1 y; campaign n2 n2/n3/n4",
        repeats: false,
        lost: &[],
        outcomes: vec![
            ("n4 is filled and the floor rises", |it| it.has_floor(4, "1.n1.1")),
            ("the candidate wins after the transferee", |it| {
                it.has_led("1.n1.1") && it.has_led("2.n2.0")
            }),
        ],
    }
    .explore();
}

/// One node to a configuration, with every disk slow and every node free to lose power.
#[test]
fn a_handoff_and_an_election_survive_crashes() {
    Scenario {
        opening: "found 3 n1 \n campaign n1 n1 \n propose n1 x \n catch-up n1 n2 \n run \n \
                  slow-disk n1 \n slow-disk n2 \n slow-disk n3",
        moves: "declare n1 n2 n2; resend n1; propose n2 y; campaign n3 n3; crash n1; crash n2; crash n3",
        repeats: false,
        lost: &[],
        outcomes: vec![
            ("the transferee commits", |it| it.committed("y")),
            ("the candidate collects", |it| it.has_floor(2, "1.n3.0") || it.has_floor(2, "2.n3.0")),
        ],
    }
    .explore();
}

/// Three nodes. n1 reads while n3 deposes it and writes.
#[test]
fn a_read_races_an_election() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run",
        moves: "read n1; campaign n3 n1,n2,n3; propose n3 x; read n3",
        repeats: false,
        lost: &["collect"],
        outcomes: vec![("a read is answered beside a write", |it| {
            it.has_read() && it.committed("x")
        })],
    }
    .explore();
}

/// The transferee can lose power before it syncs its ballot, and be sent the handoff again.
#[test]
fn a_transferee_reads_in_two_runs() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n declare n1 n2 n1,n2,n3 \n \
                  run -handoff \n resend n1 \n slow-disk n2",
        moves: "read n2; crash n2; read n2; campaign n3 n1,n2,n3; propose n3 x",
        repeats: false,
        lost: &["n3>n2", "collect"],
        outcomes: vec![("a read is answered beside a write", |it| {
            it.has_read() && it.committed("x")
        })],
    }
    .explore();
}

/// The same transferee proposes in each run. One ballot must not have two values in a slot.
#[test]
fn a_transferee_writes_in_two_runs() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n declare n1 n2 n1,n2,n3 \n \
                  run -handoff \n resend n1 \n slow-disk n2",
        moves: "propose n2 x; crash n2; propose n2 y; read n2",
        repeats: false,
        lost: &["n2>n1", "collect"],
        outcomes: vec![("both writes commit", |it| it.committed("x") && it.committed("y"))],
    }
    .explore();
}

/// The same transferee declares the next hop in each run, for another transferee each time.
#[test]
fn a_transferee_hands_off_in_two_runs() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n declare n1 n2 n1,n2,n3 \n \
                  run -handoff \n resend n1 \n slow-disk n2",
        moves: "declare n2 n1 n1,n2,n3; crash n2; declare n2 n3 n1,n2,n3; propose n1 x; \
                propose n3 y",
        repeats: false,
        lost: &["n2>* accept", "*>n2 accept", "collect", "refused"],
        outcomes: vec![
            ("one transferee commits", |it| it.committed("x")),
            ("the other commits", |it| it.committed("y")),
        ],
    }
    .explore();
}

/// The same with a change of configuration, for which the transferee needs the others' answers.
#[test]
fn a_transferee_declares_in_two_runs() {
    Scenario {
        opening: "found 4 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n declare n1 n2 n1,n2,n3 \n \
                  run -handoff \n resend n1 \n slow-disk n2",
        moves: "declare n2 n1 n1,n3,n4; crash n2; declare n2 n3 n1,n3,n4; propose n1 x; \
                propose n3 y",
        repeats: false,
        lost: &["n2>* accept", "*>n2 accept", "collect", "refused"],
        outcomes: vec![
            ("one transferee commits", |it| it.committed("x")),
            ("the other commits", |it| it.committed("y")),
        ],
    }
    .explore();
}

/// A leader's declaration and handoff leave before its records are synced, and it may lose those.
#[test]
fn a_leader_hands_off_ahead_of_its_disk() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n slow-disk n1",
        moves: "propose n1 x; declare n1 n2 n1,n2,n3; crash n1; campaign n1 n1,n2,n3; propose n2 y",
        repeats: false,
        lost: &["n2>n1 accept", "n1>n2 prepare", "n1>n2 accept", "collect", "refused"],
        outcomes: vec![
            ("the transferee commits both", |it| it.committed("x") && it.committed("y")),
            ("the old leader wins after the transferee", |it| {
                it.has_led("1.n1.1") && it.has_led("2.n1.0")
            }),
        ],
    }
    .explore();
}

/// The same with a change of configuration.
#[test]
fn a_leader_declares_ahead_of_its_disk() {
    Scenario {
        opening: "found 4 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n slow-disk n1",
        moves: "propose n1 x; declare n1 n2 n2,n3,n4; crash n1; campaign n1 n1,n2,n3; propose n2 y",
        repeats: false,
        lost: &["n2>n1 accept", "n2>n4", "n1>n2 prepare", "n1>n2 accept", "collect", "refused"],
        outcomes: vec![
            ("the transferee commits both", |it| it.committed("x") && it.committed("y")),
            ("the old leader wins after the transferee", |it| {
                it.has_led("1.n1.1") && it.has_led("2.n1.0")
            }),
        ],
    }
    .explore();
}

/// The creator of an issued name leads with no election. It can lose power before its ballot is synced,
/// and be given the first floor again, while another member campaigns.
#[test]
fn a_creator_leads_in_two_runs_and_races_an_election() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n issue n1 \n slow-disk n1",
        moves: "lead-first n1; propose n1 x; crash n1; lead-first n1; propose n1 y; \
                campaign n3 n1,n2,n3; propose n3 z",
        repeats: false,
        lost: &["n1>n3", "n3>n1", "collect"],
        outcomes: vec![
            ("the second run commits", |it| it.committed("y") && !it.committed("x")),
            ("the candidate inherits", |it| it.committed("x") && it.committed("z")),
        ],
    }
    .explore();
}

/// n4 has been sent a handoff. It can commit on n5 and n6 and lose power before its own sync, or never
/// lead at all. Its vote is the only one of that group that n1 gets.
fn a_transferee_votes_alone() -> Scenario {
    Scenario {
        opening: "found 6 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n catch-up n1 n4,n5,n6 \n run \n \
                  declare n1 n4 n4,n5,n6 \n run -handoff \n slow-disk n4",
        moves: "propose n4 y; crash n4; campaign n1 n1,n2,n3",
        repeats: false,
        lost: &["n1>n3,n5,n6", "n1>* accept", "collect", "refused"],
        outcomes: vec![
            ("the hop is withdrawn", |it| it.has_led("2.n1.0") && it.has_withdrawn(1)),
            ("the transferee commits", |it| it.committed("y")),
        ],
    }
}

#[test]
fn a_hop_is_withdrawn_only_if_its_transferee_never_led() {
    a_transferee_votes_alone().explore();
    a_transferee_votes_alone().catch(Mistake::WithdrawingOnLeadersVote);
}

/// n2 campaigns for a group of its own, and may forget that in a restart. n3 may hear of it at second
/// hand, and campaigns twice with no answer from n2.
fn a_candidacy_spreads() -> Scenario {
    Scenario {
        opening: "found 3 n1 \n campaign n1 n1 \n run \n slow-disk n3",
        moves: "campaign n2 n2; propose n2 y; crash n2; ask n3 n2; campaign n3 n3; campaign n3 n3; \
                propose n3 z",
        repeats: false,
        lost: &["n2>n3"],
        outcomes: vec![
            ("the candidacy is withdrawn", |it| it.has_withdrawn(3)),
            ("it commits", |it| it.committed("y")),
        ],
    }
}

#[test]
fn a_candidacy_is_withdrawn_only_if_it_was_never_elected() {
    a_candidacy_spreads().explore();
    a_candidacy_spreads().catch(Mistake::WithdrawingDespitePromises);
}

/// n3 campaigns on the floor of n1, which never hears of it, and is elected on the later floor of n2.
/// n4 has heard of the candidacy, but not of that floor.
fn a_candidacy_is_elected_on_a_later_floor() -> Scenario {
    Scenario {
        opening: "found 4 n1 \n campaign n1 n1 \n run \n catch-up n1 n2 \n run \n \
                  declare n1 n2 n2 \n run -collect \n lose",
        moves: "campaign n3 n3; ask n4 n3; ask n3 n2; resend n3; propose n3 y; campaign n4 n4; \
                propose n4 z",
        repeats: false,
        lost: &["n3>n1", "collect"],
        outcomes: vec![("both commit", |it| it.committed("y") && it.committed("z"))],
    }
}

#[test]
fn a_candidacy_is_not_withdrawn_on_the_word_of_an_old_floor() {
    a_candidacy_is_elected_on_a_later_floor().explore();
    a_candidacy_is_elected_on_a_later_floor().catch(Mistake::WithdrawingOnFloorAlone);
}

/// n2's disk goes back at any moment, to before a write that only n1 may have, while n3 campaigns.
fn a_disk_goes_back() -> Scenario {
    Scenario {
        opening: "found 3 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n back-up n2",
        moves: "propose n1 x; roll-back n2; consult n2 n1; consult n2 n3; campaign n3 n1,n2,n3; \
                propose n3 y; read n1",
        repeats: false,
        lost: &["collect", "refused", "n1>n3 confirm", "n3>n1 accept"],
        outcomes: vec![
            ("both commit despite the old disk", |it| {
                it.committed("x") && it.committed("y") && it.world.node(member(2)).is_old()
            }),
            ("the candidate wins without the write", |it| it.committed("y") && !it.committed("x")),
        ],
    }
}

#[test]
fn an_old_disk_races_a_write_and_an_election() {
    a_disk_goes_back().explore();
    a_disk_goes_back().catch(Mistake::VotingUnreported);
    a_disk_goes_back().catch(Mistake::IgnoringDebts);
}

/// The candidate n4 is outside the group, so n2's forgotten promise may still be on its way when n2
/// has heard from the others.
fn a_promise_is_forgotten() -> Scenario {
    Scenario {
        opening: "found 4 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n back-up n2 \n \
                  campaign n4 n2,n3,n4 n1 \n lose n4>n1",
        moves: "roll-back n2; consult n2 n1; consult n2 n3; consult n2 n4; propose n1 x; \
                propose n4 y; resend n4",
        repeats: false,
        lost: &["collect", "refused", "n4>n1", "n1>n3", "n4>n2 accept"],
        outcomes: vec![
            ("the old leader commits", |it| it.committed("x")),
            ("the candidate commits", |it| it.committed("y")),
        ],
    }
}

#[test]
fn a_forgotten_promise_races_its_voters_next_run() {
    a_promise_is_forgotten().explore();
    a_promise_is_forgotten().catch(Mistake::CountingEarlierRuns);
}

/// The transferee n2 forgets that it led. Its word that it never did would withdraw its intent.
fn a_transferee_forgets() -> Scenario {
    Scenario {
        opening: "found 5 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n \
                  declare n1 n2 n2,n4,n5 \n run -handoff \n resend n1 \n back-up n2",
        moves: "propose n2 x; roll-back n2; consult n2 n1; consult n2 n3; consult n2 n4; \
                consult n2 n5; campaign n3 n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n2>n5", "n3>n1", "n3>n5", "n3>* accept"],
        outcomes: vec![
            ("the candidate wins after the write", |it| it.committed("x") && it.has_led("2.n3.0")),
            ("the candidate wins alone", |it| it.has_led("2.n3.0") && !it.has_led("1.n1.1")),
        ],
    }
}

#[test]
fn a_transferee_on_an_old_disk_races_the_withdrawal_of_its_intent() {
    a_transferee_forgets().explore();
    a_transferee_forgets().catch(Mistake::TrustingOwnPart);
}

/// The disks of n4 and n5 go back at any moments, to before a write that only n1 and n2 may have. Their
/// mate n6 campaigns, and reaches only the witnesses.
fn a_zone_goes_back() -> Scenario {
    Scenario {
        opening: "found 9 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n old-disks 3 \n \
                  campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n run \n each back-up n4,n5 \n \
                  propose n1 x \n run n1,n2,n4",
        moves: "roll-back n4; roll-back n5; consult n4 n5,n6; consult n5 n4,n6; \
                consult n5 n2,n3,n7,n8; campaign n6 n4,n5,n6/n7,n8,n9/n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n1>n3,n6", "n6>n1,n2,n3,n9", "n6>* accept"],
        outcomes: vec![
            ("the candidate wins after the write", |it| it.committed("x") && it.has_led("2.n6.0")),
            ("the candidate wins despite an old disk", |it| {
                it.has_led("2.n6.0") && it.world.node(member(4)).is_old()
            }),
        ],
    }
}

#[test]
fn a_zone_of_old_disks_races_a_write_and_an_election() {
    a_zone_goes_back().explore();
    a_zone_goes_back().catch(Mistake::TrustingOwnZone);
    a_zone_goes_back().catch(Mistake::VouchingInDebt);
    a_zone_goes_back().catch(Mistake::TrustingIndebtedCreditor);
}

/// The same zone, but n6 is new, and vouches for the others even after their reports have put it in debt.
#[test]
fn a_new_disk_in_debt_vouches_while_its_mates_go_back() {
    Scenario {
        opening: "found 9 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n old-disks 3 \n be-new n6 \n \
                  campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n run \n each back-up n4,n5 \n \
                  propose n1 x \n run n1,n2,n4 \n consult n6 n4",
        ..a_zone_goes_back()
    }
    .explore();
}

/// The same zone, but n5 never promises, and n6 must withdraw a candidacy that n4 may have forgotten.
#[test]
fn a_zone_of_old_disks_races_a_withdrawal() {
    Scenario {
        opening: "found 9 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n old-disks 3 \n \
                  campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n run \n each back-up n4,n5 \n \
                  propose n1 x \n run n1,n2,n4 \n \
                  campaign n4 n4,n5,n6/n1,n2,n3/n7,n8,n9 \n lose n4>* \n ask n6 n4",
        moves: "roll-back n4; roll-back n5; consult n4 n5,n6; consult n4 n2,n3,n7,n8; \
                campaign n6 n4,n5,n6/n7,n8,n9/n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n1>n3,n6", "n6>n1,n2,n3,n9", "n6>* accept", "n5>n6 promise"],
        outcomes: vec![
            ("the candidacy is withdrawn", |it| it.has_withdrawn(6)),
            ("the candidate wins after the write, despite an old disk", |it| {
                it.committed("x") && it.has_led("3.n6.0") && it.world.node(member(4)).is_old()
            }),
        ],
    }
    .explore();
}

/// While x waits for its vote, n2 reports to a zone that has gone back, restarts, and goes back itself.
fn a_reporter_restarts() -> Scenario {
    Scenario {
        opening: "found 9 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n old-disks 3 \n \
                  campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n run \n each back-up n2,n4,n5 \n \
                  propose n1 x \n run n1,n4,n5 \n each roll-back n4,n5 \n consult n4 n5,n6,n7,n8",
        moves: "consult n4 n2; consult n4 n2; consult n4 n3; crash n2; consult n2 n1,n3; \
                roll-back n2; consult n4 n5,n6,n7,n8; campaign n6 n4,n5,n6/n7,n8,n9/n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n1>n3,n4,n5,n6", "n6>n1,n2,n3,n5,n9", "n6>* accept"],
        outcomes: vec![
            ("the write commits", |it| it.committed("x")),
            ("the candidate wins", |it| it.has_led("2.n6.0")),
        ],
    }
}

#[test]
fn a_reporter_that_restarts_races_a_write_and_an_election() {
    a_reporter_restarts().explore();
    a_reporter_restarts().catch(Mistake::CountingEndedReporters);
}

/// The witnesses n7 and n8 forget that they elected n1 for other members. Only its own zone knows that too.
fn the_witnesses_go_back() -> Scenario {
    Scenario {
        opening: "found 12 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n old-disks 3 \n \
                  campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9 \n run \n each back-up n7,n8 \n \
                  campaign n1 n1,n2,n3/n10,n11,n12/n7,n8,n9 \n run n1,n2,n7,n8,n10,n11 -collect \n \
                  propose n1 x \n run n1,n2,n10,n11 -collect \n lose",
        moves: "roll-back n7; roll-back n8; consult n7 n8,n9; consult n7 n2,n3,n4,n5; \
                campaign n4 n4,n5,n6/n7,n8,n9/n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n4>n1,n2,n3,n6,n8,n12", "accept"],
        outcomes: vec![("the candidate wins", |it| it.has_led("2.n4.0"))],
    }
}

#[test]
fn old_witnesses_race_an_election_that_must_expand() {
    the_witnesses_go_back().explore();
    the_witnesses_go_back().catch(Mistake::TrustingOwnZone);
}

/// n2 has x, which it keeps apart from its log at any moment. n3 campaigns, and may give that slot to y.
#[test]
fn offloaded_values_race_an_election_and_a_crash() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n slow-disk n1 \n \
                  propose n1 x \n run n1>n2 \n lose n1>n3",
        moves: "offload n2; crash n2; campaign n3 n1,n2,n3; propose n3 y; crash n1; \
                campaign n2 n1,n2,n3 n1",
        repeats: false,
        lost: &["collect", "refused", "n3>n1 accept", "n2>n1 accept", "n2>n1 prepare"],
        outcomes: vec![
            ("the offloaded value commits", |it| it.committed("x") && it.has_led("2.n3.0")),
            ("it is overwritten", |it| it.committed("y") && !it.committed("x")),
        ],
    }
    .explore();
}

/// n2 votes with a damaged state, and is given that of n3, which may be behind what n2's disk would replay.
#[test]
fn a_reinstalled_state_races_writes_a_crash_and_an_election() {
    Scenario {
        opening: "found 3 n1,n2,n3 \n campaign n1 n1,n2,n3 \n run \n damage n2 \n propose n1 x \n \
                  run \n propose n1 y \n run \n slow-disk n2",
        moves: "propose n1 z; reinstall n2 n3; checkpoint n2; crash n2; campaign n2 n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n2>n1 prepare", "n2>n1 accept"],
        outcomes: vec![("it leads after the last write", |it| {
            it.committed("z") && it.has_led("2.n2.0")
        })],
    }
    .explore();
}

/// Only n2 has applied slots 1 and 2, and its state is damaged. n1 has x in slot 1 from the first ballot, and
/// n3 has only z in slot 2, from the second. A crash mends n2, which must then hear from the others.
fn slots_that_only_a_digest_can_prove(opening: &'static str, outcome: Outcome) -> Scenario {
    Scenario {
        opening,
        moves: "campaign n1 n1,n2,n3 n2; crash n2; consult n2 n1,n3; propose n1 w",
        repeats: true,
        lost: &["collect", "refused", "n1>n2 accept"],
        outcomes: vec![outcome],
    }
}

#[test]
fn a_digest_shows_that_a_slot_of_an_earlier_ballot_was_committed() {
    let opening = "found 3 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n propose n1 x \n \
                   run n1,n2 \n read n1 \n run n1,n2 \n lose \n crash n1 \n checkpoint n2 \n \
                   campaign n2 n1,n2,n3 \n run n2,n3 -snapshot \n propose n2 z \n \
                   run n2,n3 -snapshot \n lose \n checkpoint n2 \n resign n2 \n damage n2 \n \
                   consult n1 n2,n3";
    let outcome: Outcome =
        ("n1 leads without a snapshot", |it| it.committed("w") && it.is_damaged(2));
    slots_that_only_a_digest_can_prove(opening, outcome).explore();
}

#[test]
fn a_digest_shows_that_a_slot_of_an_earlier_ballot_was_overwritten() {
    let opening = "found 3 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n propose n1 x \n \
                   lose \n campaign n2 n1,n2,n3 \n run n2,n3 -collect \n propose n2 y \n lose \n \
                   propose n2 z \n run n2>n3 \n back-up n3 \n run n2,n3 -collect \n lose \n \
                   checkpoint n2 \n resign n2 \n damage n2 \n roll-back n3 \n consult n3 n1,n2";
    let outcome: Outcome = ("n2 sends its state after all", |it| it.committed("w"));
    slots_that_only_a_digest_can_prove(opening, outcome).explore();
    slots_that_only_a_digest_can_prove(opening, outcome).catch(Mistake::TrustingAnyDigest);
}

type Outcome = (&'static str, fn(&State) -> bool);

struct Scenario {
    /// A story. What it leaves in flight is part of the model.
    opening: &'static str,
    moves: &'static str,
    /// Whether a delivered packet can be delivered again, any number of times.
    repeats: bool,
    /// Filters, as in stories, for packets that are always lost. They keep the model small.
    lost: &'static [&'static str],
    outcomes: Vec<Outcome>,
}

struct Exploration {
    start: State,
    moves: Vec<(Member, Action)>,
    scenario: Scenario,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    world: World,
    /// Sorted, so that the order of sending makes no new state.
    network: Vec<Packet>,
    moves_made: u32,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Move(usize),
    Deliver(Packet),
    Sync(Member),
}

impl Scenario {
    fn loses(&self, packet: &Packet) -> bool {
        self.lost.iter().any(|filter| is_match(filter, packet))
    }

    fn explore(self) {
        let checker = self.check(None);
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        println!("{name}: {} states, depth {}", checker.unique_state_count(), checker.max_depth());
        if let Some(path) = checker.discovery("safe") {
            let violation = path.last_state().world.ledger.violation;
            panic!("{violation:?} after {:?}", path.into_actions());
        }
        checker.assert_properties();
    }

    fn catch(self, mistake: Mistake) {
        let checker = Self { outcomes: Vec::new(), ..self }.check(Some(mistake));
        assert!(checker.discovery("safe").is_some(), "{mistake:?} broke no property");
    }

    fn check(mut self, mistake: Option<Mistake>) -> impl Checker<Exploration> {
        if std::env::var("EDGEWARD_MODELS").is_ok_and(|size| size == "whole") {
            self.lost = &[];
        }
        let story = Story::new(self.opening, mistake);
        let moves = self.moves.split(';').map(|line| story.parse(line)).collect();
        let mut network = story.network;
        network.retain(|packet| !self.loses(packet));
        network.sort_by_key(|packet| packet.digest);
        let start = State { world: story.world, network, moves_made: 0 };
        let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
        let model = Exploration { start, moves, scenario: self };
        model.checker().threads(threads).spawn_bfs().join()
    }
}

impl Model for Exploration {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.start.clone()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.world.ledger.violation.is_some() {
            return;
        }
        for (index, (at, action)) in self.moves.iter().enumerate() {
            let is_made = |index: usize| state.moves_made >> index & 1 == 1;
            let has_twin = (0..index).any(|it| self.moves[it] == self.moves[index] && !is_made(it));
            let is_possible = state.world.node(*at).leader().is_some()
                || matches!(action, Action::Campaign(..) | Action::Crash | Action::Resend)
                || matches!(
                    action,
                    Action::LeadFirst | Action::Ask(_) | Action::BackUp | Action::RollBack
                )
                || matches!(
                    action,
                    Action::Heal
                        | Action::HearReplaced(_)
                        | Action::Offload
                        | Action::Checkpoint
                        | Action::Reinstall(_)
                )
                || matches!(action, Action::Adopt | Action::StopWaiting)
                || matches!(action, Action::ConsultEach(_))
                    && !state.world.node(*at).has_caught_up();
            if !is_made(index) && !has_twin && is_possible {
                steps.push(Step::Move(index));
            }
        }
        steps.extend(state.network.iter().cloned().map(Step::Deliver));
        let waiting = state.world.nodes().filter(|node| node.unsynced() > 0);
        steps.extend(waiting.map(|node| Step::Sync(node.me)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let (at, action) = match step {
            Step::Move(index) => {
                next.moves_made |= 1 << index;
                self.moves[index].clone()
            }
            Step::Deliver(packet) => {
                let at = next.network.iter().position(|other| *other == packet).unwrap();
                if !self.scenario.repeats {
                    next.network.remove(at);
                }
                (packet.to, Action::Receive(packet))
            }
            Step::Sync(at) => (at, Action::Sync(1)),
        };
        for event in next.world.step(at, action) {
            if let Event::Sent(packet) = event
                && !self.scenario.loses(&packet)
            {
                next.network.push(packet);
            }
        }
        next.network.retain(|packet| !is_spent(packet, next.world.node(packet.to)));
        next.network.sort_by_key(|packet| packet.digest);
        if self.scenario.repeats {
            next.network.dedup();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // A property is a plain function, so it can know its outcome only as a constant.
        fn reaches<const AT: usize>(model: &Exploration, state: &State) -> bool {
            model.scenario.outcomes[AT].1(state)
        }
        let conditions = [reaches::<0>, reaches::<1>, reaches::<2>];
        let outcomes = self.scenario.outcomes.iter().enumerate();
        let safe = |_: &Self, state: &State| state.world.ledger.violation.is_none();
        let outcomes = outcomes.map(|(at, (name, _))| Property::sometimes(name, conditions[at]));
        outcomes.chain([Property::always("safe", safe)]).collect()
    }
}

/// Whether it answers a ballot that its recipient can never again campaign or lead in.
fn is_spent(packet: &Packet, recipient: &Node) -> bool {
    let ballot = match &*packet.message {
        Message::Promise(promise) => promise.ballot,
        Message::Accepted { ballot, .. }
        | Message::CohortPromise { ballot, .. }
        | Message::Confirmed { ballot, .. }
        | Message::Collected { floor: ballot } => *ballot,
        Message::Declared { .. } => return !recipient.leader().is_some_and(Leader::is_declaring),
        _ => return false,
    };
    let promised = recipient.promised_on_disk();
    let is_campaigning = recipient.replica().is_some_and(|replica| replica.is_candidate());
    let has_role = is_campaigning || recipient.leader().is_some() && packet.kind() != "promise";
    ballot < promised || ballot == promised && !has_role
}

impl State {
    fn committed(&self, value: &str) -> bool {
        self.world.ledger.committed(0).any(|committed| **committed == *value.as_bytes())
    }

    fn has_read(&self) -> bool {
        self.world.ledger.has_answered_a_read
    }

    fn has_led(&self, ballot: &str) -> bool {
        self.world.ledger.ballots_led.keys().any(|led| led.to_string() == ballot)
    }

    fn has_floor(&self, node: u16, ballot: &str) -> bool {
        let acceptor = self.world.node(member(node)).acceptor();
        acceptor.is_some_and(|acceptor| acceptor.intents().floor().ballot.to_string() == ballot)
    }

    fn has_withdrawn(&self, node: u16) -> bool {
        let acceptor = self.world.node(member(node)).acceptor();
        acceptor.is_some_and(|it| it.intents().above().iter().any(|intent| intent.is_withdrawn))
    }

    fn is_damaged(&self, node: u16) -> bool {
        self.world.node(member(node)).is_damaged()
    }

    fn is_tombstone(&self, node: u16) -> bool {
        self.world.node(member(node)).acceptor().is_some_and(|acceptor| acceptor.log().is_empty())
    }
}
