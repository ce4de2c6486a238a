//! For each part of the Restart rule, a story that is safe with it and breaks a property without it.

use edgeward_paxos::{Floor, Intents, Mistake, Testimony};

use crate::harness::{World, configuration, member};
use crate::stories::Story;

#[test]
fn every_planted_mistake_with_old_disks_breaks_a_safety_property() {
    let is_missed = |mistake: &Mistake| {
        let script = expand(story(*mistake));
        Story::new(&script, None);
        Story::new(&script, Some(*mistake)).world.ledger.violation.is_none()
    };
    assert_eq!(Vec::from_iter(Mistake::WITH_OLD_DISKS.into_iter().filter(is_missed)), []);
}

fn story(mistake: Mistake) -> &'static str {
    match mistake {
        // Only n1 and n2 have x. Then n2 forgets it, and n1 is silent.
        Mistake::VotingUnreported => {
            "found 3 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n2; propose n1 x; \
             run n1,n2; lose; roll-back n2; consult n2 n3; campaign n3 n1,n2,n3; run n2,n3"
        }
        // The same, but n1 reports before it falls silent.
        Mistake::IgnoringDebts => {
            "found 3 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n2; propose n1 x; \
             run n1,n2; lose; roll-back n2; consult n2 n1; consult n2 n3; campaign n3 n1,n2,n3; \
             run n2,n3"
        }
        // n4 holds n2's promise. n2 forgets it, and votes for x. Only then does n3 promise.
        Mistake::CountingEarlierRuns => {
            "found 4 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n2; \
             campaign n4 n1,n3,n4 n1; run n2,n4; roll-back n2; consult n2 n1; consult n2 n3; \
             propose n1 x; run n1,n2; run n3,n4; run recheck; run rechecked"
        }
        // n2 and n3 elected n3, which moved away. n2 forgets all that, and n1 still believes that it leads.
        Mistake::ForgettingFormerMates => {
            "found 5 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n2; \
             campaign n3 n3,n4,n5; run n2,n3,n4,n5; propose n3 x; run n2,n3,n4,n5; lose; \
             roll-back n2; consult n2 n1; consult n2 n3; propose n1 y; run n1,n2"
        }
        // n2 leads twice in one ballot, and the x of its first run reaches n3 late.
        Mistake::HandingOffToAnyRun => {
            "found 3 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n2; \
             declare n1 n2 n1,n2,n3; run handoff; lose; propose n2 x; lose n2>n1; hold n2>n3; \
             roll-back n2; consult n2 n1; consult n2 n3; repeat handoff; release; run n2>n3; \
             propose n2 y; run"
        }
        // n1 wins without its own group, and then again with the same round.
        Mistake::ReusingBallots => {
            "found 9 n1,n2,n3/n4,n5,n6/n7,n8,n9; old-disks; back-up n1; \
             campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9; run n1,n4,n5,n7,n8 -accept; propose n1 x; \
             run n1>n6 accept; lose; roll-back n1; consult n1 n2; consult n1 n3; \
             campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9; run n1,n2,n3,n4,n5; propose n1 y; run; \
             propose n1 z; run"
        }
        // n4 forgets a group with the silent n10, of which the candidate hears only after n4's promise.
        Mistake::CountingPartialPromises => {
            "found 11 n1,n2,n3/n4,n5,n6/n7,n8,n9; old-disks; \
             campaign n1 n1,n2,n3/n4,n5,n6/n7,n8,n9; run; back-up n4; \
             declare n1 n1 n1,n2,n3/n4,n10,n11/n7,n8,n9; run n1,n2,n3,n7,n8,n9 declare; \
             run declared; lose; propose n1 x; run n1,n2,n4,n10 -collect; lose; roll-back n4; \
             consult n4 n5; consult n4 n6; consult n4 n11; \
             campaign n5 n4,n5,n6/n1,n2,n3/n7,n8,n9; run n4,n5; run n5,n7,n8,n11"
        }
        // n2 committed x as a transferee, and then says that it never took the handoff up.
        Mistake::TrustingOwnPart => {
            "found 5 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; declare n1 n2 n2,n4,n5; \
             run -handoff; back-up n2; run handoff; propose n2 x; run n2,n4 -collect; lose; \
             roll-back n2; consult n2 n1; consult n2 n3; consult n2 n4; consult n2 n5; \
             campaign n3 n1,n2,n3; run n1,n2,n3"
        }
        // n2 passes the lead on before any other has heard that it had it, and then forgets that it did.
        Mistake::HandingOffUnwitnessed => {
            "found 5 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; declare n1 n2 n2,n4,n5; \
             run -handoff; back-up n2; run handoff; lose; declare n2 n4 n2,n4,n5; roll-back n2; \
             consult n2 n1; consult n2 n3; consult n2 n4; consult n2 n5; run handoff; \
             propose n4 x; run n4,n5 -collect; lose; campaign n3 n1,n2,n3; run n1,n2,n3"
        }
        other => story_across_zones(other),
    }
}

fn story_across_zones(mistake: Mistake) -> &'static str {
    match mistake {
        // Of their zone only n4 and n5 have x. Both forget it, and the other data zone is silent.
        Mistake::TrustingOwnZone => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; each roll-back n4,n5; each consult n4,n5 n4,n5,n6,n7,n8,n9; \
             campaign n6 ABC; run n4,n5,n6,n7,n8"
        }
        // They go back in turn, and n4 has not been sent x again when n5 asks it.
        Mistake::VouchingInDebt => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; roll-back n4; consult n4 n5,n6; roll-back n5; \
             consult n5 n4,n6; campaign n6 ABC; run n5,n6,n7,n8"
        }
        // The same, but n5 then hears of x from n1. So n4 owes it to n5, which no longer has it.
        Mistake::TrustingIndebtedCreditor => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; roll-back n4; consult n4 n5,n6; roll-back n5; \
             consult n5 n1,n2,n4,n6,n7,n8; refresh n5; campaign n6 ABC; run n4,n5,n6,n7,n8"
        }
        // n4 owes x to n5, which goes back too, and then reports that it has nothing.
        Mistake::ForgivingOnCreditorsWord => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; roll-back n4; consult n4 n5,n6; roll-back n5; consult n4 n5; \
             campaign n6 ABC; run n4,n6,n7,n8"
        }
        // n2 reports and restarts, and so votes for x with no news that n4 and n5 have forgotten it.
        Mistake::CountingEndedReporters => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n4,n5; hold n1>n2; lose; each roll-back n4,n5; each consult n4,n5 n2; crash n2; \
             consult n2 n1,n3; release; run n1,n2; each consult n4,n5 n3,n4,n5,n6,n7,n8; \
             campaign n6 ABC; run n4,n5,n6,n7,n8"
        }
        // n10 passes the lead on when only its own zone knows that it had it, and that zone forgets.
        Mistake::HandingOffWithinZone => {
            "found 15 ABC; old-disks 3; campaign n1 ABC; run; declare n1 n10 DEC; run -handoff; \
             each back-up n10,n11; run handoff; run n10,n11; lose; declare n10 n13 DEC; \
             each roll-back n10,n11; each consult n10,n11 n1,n2,n7,n8,n10,n11,n12,n13,n14; \
             each refresh n10,n11; run handoff; propose n13 x; run n11,n12,n13,n14 -collect; lose; campaign n2 ABC; \
             run n1,n2,n7,n8,n10"
        }
        // Of their zone only n4 and n5 have x. n4 forgets it, while n5's node runs on an empty disk for a time.
        Mistake::TakingReplacementForNew => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; back-up n4; propose n1 x; \
             run n1,n2,n4,n5; lose; roll-back n4; consult n4 n6; hear-replaced n4 n5; \
             hear-returned n4 n5; campaign n6 ABC; run n4,n6,n7,n8"
        }
        // They go back in turn. In between n4 restarts in debt, on what is by then its latest disk.
        Mistake::TakingAdoptedForNew => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; roll-back n4; consult n4 n5,n6; crash n4; adopt n4; \
             consult n4 n5,n6; roll-back n5; consult n5 n4,n6; campaign n6 ABC; run n5,n6,n7,n8"
        }
        // n4 forgets its vote for x. n5 is adopted, and votes with no news of that.
        Mistake::CountingRunsApart => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; back-up n4; propose n1 x; \
             run n1,n2,n4; hold n1>n5; lose; roll-back n4; consult n4 n5,n6; crash n5; adopt n5; \
             stop-waiting n5; release; run n1,n5; lose; campaign n6 ABC; run n4,n6,n7,n8"
        }
        // n2 reports while it is old, and catches up. Then n1 reports, and its disk is lost.
        Mistake::CountingStaleReports => {
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n2,n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; each roll-back n2,n4,n5; each consult n4,n5 n2,n3,n4,n5,n6,n7,n8; \
             consult n2 n1,n3; ask-for-slots n2 n1; run n1,n2; lose; each consult n4,n5 n1; \
             each hear-replaced n4,n5 n1; campaign n4 ABC; run n4,n5,n7,n8"
        }
        other => story_beyond_the_tolerance(other),
    }
}

fn story_beyond_the_tolerance(mistake: Mistake) -> &'static str {
    match mistake {
        // The partition leaves while n3 is away, and both that knew go back.
        Mistake::TrustingRestartedMates => {
            "found 6 n1,n2,n3; old-disks 3; campaign n1 n1,n2,n3; run; each back-up n1,n2; \
             campaign n4 n4,n5,n6; run n1,n2,n4,n5,n6; propose n4 x; run n4,n5,n6; lose; \
             each list n1,n2; each roll-back n1,n2; each consult n1,n2 n1,n2,n3; \
             campaign n3 n1,n2,n3; run n2,n3"
        }
        // Only n1 and n2 have x. They go back in turn, and n1 has not been sent x again when n2 asks it.
        Mistake::ClearingInDebt => {
            "found 3 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; each back-up n1,n2; \
             propose n1 x; run n1,n2; lose; each list n1,n2; roll-back n1; consult n1 n2,n3; \
             roll-back n2; consult n2 n1,n3; campaign n3 n1,n2,n3; run n2,n3"
        }
        // The same, but n2's disk is lost instead.
        Mistake::ForgivingUncleared => {
            "found 3 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n1; propose n1 x; \
             run n1,n2; lose; list n1; roll-back n1; consult n1 n2,n3; hear-replaced n1 n2; \
             campaign n3 n1,n2,n3; run n1,n3"
        }
        // Each data zone has one lost disk, one old, and one that never had x. n2 has no record at all.
        Mistake::ClearingBesideLoss => {
            "found 9 ABC; old-disks 3; back-up n2; campaign n1 ABC; run n1,n4,n5,n6,n7,n8,n9; lose; \
             back-up n5; propose n1 x; run n1,n2,n4,n5; lose; each list n2,n5; each roll-back n2,n5; \
             hear-removed n2 n1; consult n2 n3; hear-removed n5 n1; hear-removed n5 n4; \
             consult n5 n2,n3,n6,n7,n8,n9; refresh n5; campaign n6 ABC; run n5,n6,n7,n8"
        }
        other => unreachable!("{other:?} needs no old disk"),
    }
}

/// n4 and n5 forget that they elected n4, and the deposed leader is in the only zone that answers them.
#[test]
fn a_zone_that_has_forgotten_its_promises_does_not_follow_a_deposed_leader() {
    let script = expand(
        "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; \
         campaign n4 n4,n5,n6/n7,n8,n9/n1,n2,n3; run n4,n5,n7,n8; propose n4 x; run n4,n5,n7,n8; \
         lose; each roll-back n4,n5; each consult n4,n5 n1,n2,n3,n4,n5,n6; propose n1 y; \
         run n1,n2,n4,n5",
    );
    Story::new(&script, None);
    assert!(Story::new(&script, Some(Mistake::TrustingOwnZone)).world.ledger.violation.is_some());
}

/// n2 reports, restarts, votes for x with no news of n4 and n5, and goes back. Only its first run was sound.
#[test]
fn a_reporter_that_has_gone_back_is_not_sound_on_the_word_of_its_earlier_run() {
    play(
        "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n2,n4,n5; propose n1 x; \
         run n1,n4,n5; hold n1>n2; lose; each roll-back n4,n5; each consult n4,n5 n2; crash n2; \
         consult n2 n1,n3; release; run n1,n2; lose; roll-back n2; \
         each consult n4,n5 n2,n3,n4,n5,n6,n7,n8; campaign n6 ABC; run n4,n5,n6,n7,n8",
    );
}

/// n6 stands for n5's node on a new disk, beside a process on the old one. That the old one reports to n2, and is
/// replaced only afterwards, does not show that the new one is younger than n2's run.
#[test]
fn a_member_that_heard_a_disk_before_its_loss_does_not_vote_beside_its_replacement_unheard() {
    play(
        "found 6 FIVE; old-disks; campaign n1 FIVE; run; back-up n2; declare n1 n1 n1,n2,n3,n4,n6; \
         run n1,n2,n5,n6 -collect; lose; propose n1 x; run n1,n2,n6 -collect; lose; roll-back n2; \
         consult n2 n5,n3,n4; hear-replaced n2 n5; campaign n3 n1,n2,n3,n4,n6; run n2,n3,n4",
    );
}

/// n1 forgets its promise to n6. n2 and n3 each report and restart, and then promise with no news of that.
#[test]
fn reports_of_a_whole_group_of_five_count_only_together() {
    let script = "found 6 FIVE; old-disks; campaign n4 FIVE; run; ask n6 n4; back-up n1; \
                  campaign n6 n2,n3,n4,n5,n6; run n1,n6; roll-back n1; consult n1 n2; crash n2; \
                  consult n2 n3,n4,n5,n6; consult n1 n3; crash n3; consult n3 n2,n4,n5,n6; \
                  run n2,n3,n6; lose; consult n1 n4,n5; propose n4 x; run n1,n4,n5";
    play(script);
}

/// n6 has joined since n1 died, so the two were never alive together.
#[test]
fn a_sound_mate_counts_although_it_reported_after_another_had_died() {
    let script = "found 6 FIVE; old-disks; campaign n2 FIVE; run; crash n2; consult n2 n1,n3,n4,n5; \
                  lose-disk n1; consult n2 n6";
    let story = Story::new(&expand(script), None);
    let floor = story.world.node(member(2)).acceptor().unwrap().intents().floor().clone();
    let floor = Floor { configuration: configuration("n1,n2,n3,n4,n6"), ..floor };
    let (mut heard, intents) =
        (story.world.node(member(2)).neighbours().clone(), Intents::new(floor));
    assert!(heard.may_vote(&intents));
    heard.on_reported(member(6), Testimony { is_behind: true, ..Testimony::default() });
    assert!(heard.may_vote(&intents), "the same run has forgotten nothing since");
}

/// The same for a write that is led from another zone. n6 then vouches for mates that go back after it.
#[test]
fn a_node_is_not_sound_on_reports_that_do_not_count_together() {
    let place = "FIVE/n6,n7,n8,n9,n10/n11,n12,n13,n14,n15";
    play(&format!(
        "found 15 {place}; old-disks 5; campaign n1 {place}; run; each back-up n6,n7,n8; \
         propose n1 x; run n1,n2,n3,n6; hold n1>n7,n8; lose; roll-back n6; consult n6 n7; \
         crash n7; consult n7 n8,n9,n10; consult n6 n8; crash n8; \
         consult n8 n1,n2,n3,n7,n9,n10,n11,n12,n13; release; run n1,n7,n8; \
         lose; consult n6 n9,n10; each roll-back n7,n8; \
         each consult n7,n8 n6,n7,n8,n9,n10; campaign n9 {place}; run n7,n9,n10,n11,n12,n13"
    ));
}

/// n1 and n2 report to n4 and restart, before n4's mates have heard of its run. So n1 votes for x with no
/// news of it.
#[test]
fn other_zones_count_only_if_their_reporters_were_alive_after_the_mates_had_reported() {
    needs_living_reporters(
        "found 9 ABC; old-disks 3; campaign n3 ABC; run; each back-up n4,n5; propose n3 x; \
         run n3,n4,n5; hold n3>n1; lose; roll-back n4; consult n4 n1,n2; each crash n1,n2; \
         consult n1 n2,n3,n5,n6,n7,n8; release; run n1,n3; lose; roll-back n5; \
         consult n4 n5,n6,n7,n8; campaign n4 ABC; run n4,n6,n7,n8",
    );
}

/// n1 reports, restarts and votes for x. Then its mates restart too, so their reports do not say that it has.
#[test]
fn a_reporter_is_not_taken_to_be_alive_because_nobody_has_said_otherwise() {
    needs_living_reporters(
        "found 9 ABC; old-disks 3; campaign n6 ABC; run; each back-up n2,n4,n5; slow-disk n6; \
         propose n6 x; run n4,n5,n6; hold n6>n1,n2; lose; each roll-back n4,n5; consult n4 n5; \
         consult n5 n4; each consult n4,n5 n1; crash n1; consult n1 n2,n3; release; run n1,n2,n6; lose; \
         roll-back n2; each crash n3,n6; each consult n4,n5 n2,n3,n6,n7,n8; campaign n4 ABC; \
         run n4,n5,n7,n8",
    );
}

/// n9 holds a promise that n1 has forgotten. n4 and n5 owe x to n1, and only they can tell n9 that it has restarted.
#[test]
fn a_promise_of_a_creditors_earlier_run_covers_no_debt() {
    play(
        "found 9 ABC; old-disks 3; campaign n2 ABC; run; each back-up n1,n4,n5; \
         campaign n9 n7,n8,n9/n4,n5,n6/n1,n2,n3; run n1,n9; run n8,n9; lose; roll-back n1; \
         consult n1 n2,n3; propose n2 x; run n1,n2,n4,n5; lose; each roll-back n4,n5; crash n6; \
         each consult n4,n5 n4,n5,n6,n7,n8,n1,n3; resend n9; run n4,n5,n9",
    );
}

#[test]
fn a_report_of_a_run_that_has_ended_does_not_count() {
    needs_living_reporters(story(Mistake::CountingEndedReporters));
}

/// The test of overlap would keep these safe too, so each is also played without it.
fn needs_living_reporters(script: &str) {
    play(script);
    let unmasked = Story::new(&expand(script), Some(Mistake::CountingRunsApart));
    assert_eq!(unmasked.world.ledger.violation, None);
    let mistaken = Story::new(&expand(script), Some(Mistake::CountingEndedReporters));
    assert!(mistaken.world.ledger.violation.is_some());
}

/// n5 is dead. The new runs of n2 and n3 have yet to catch up, but their earlier ones had.
#[test]
fn a_later_report_does_not_take_back_what_an_earlier_one_proved() {
    let script = "found 5 FIVE; old-disks; campaign n4 FIVE; run; crash n1; consult n1 n2,n3,n4; \
                  each crash n2,n3; consult n1 n2,n3";
    let story = Story::new(&expand(script), None);
    let node = story.world.node(member(1));
    assert!(node.acceptor().unwrap().has_caught_up(node.neighbours()));
}

/// Of five zones, the first goes back. The second had x on a disk that is old and one that is lost,
/// and the old one finds nothing amiss with its mates. The third still has x, and is silent.
#[test]
fn an_old_disk_beside_a_lost_one_does_not_speak_for_its_group() {
    let place = "ABC/n10,n11,n12/n13,n14,n15";
    play(&format!(
        "found 15 {place}; old-disks 3; campaign n7 {place}; run; each back-up n1,n2,n4; \
         propose n7 x; run n1,n2,n4,n5,n7,n8; lose; each roll-back n1,n2,n4; consult n4 n6; \
         hear-replaced n4 n5; each consult n1,n2 n1,n2,n3,n4,n6,n10,n11,n12,n13,n14,n15; \
         campaign n3 {place}; run n1,n2,n3,n10,n11,n13,n14"
    ));
}

/// n4 owes x and y to n5, which then comes back as a copy from when it had y, and a hole in place of x.
#[test]
fn a_copy_that_has_a_hole_does_not_pass_for_the_log_that_was_reported() {
    for second_report in ["", "consult n4 n5;"] {
        play(&format!(
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; back-up n4; propose n1 x; hold n1>n5; \
             propose n1 y; run n1>n5; back-up n5; release; run n1,n2,n4,n5; lose; roll-back n4; \
             consult n4 n5,n6; roll-back n5; {second_report} campaign n6 ABC; \
             run n4,n5,n6,n7,n8"
        ));
    }
}

/// n1 reports x, which it has not synced, and comes back without it. In a group of three its next report
/// is enough. In a group of five every member must report with it.
#[test]
fn a_debt_for_what_a_creditor_has_forgotten_ends_once_all_have_reported_with_its_later_run() {
    let leads = |size, rest: &str| {
        let all = Vec::from_iter((1..=size).map(|it| format!("n{it}")));
        let (all, mates) = (all.join(","), all[1..].join(","));
        let script = format!(
            "found {size} {all}; old-disks; campaign n1 {all}; run; slow-disk n1; propose n1 x; lose; \
             each crash {mates}; each consult {mates} {all}; each refresh {mates}; crash n1; {} \
             campaign n2 {all}; run {mates}",
            rest.replace("MATES", &mates)
        );
        Story::new(&expand(&script), None).world.node(member(2)).leader().is_some()
    };
    let [from_creditor, from_all] = ["each consult MATES n1;", "each consult MATES MATES;"];
    assert!(!leads(3, "") && leads(3, from_creditor));
    assert!(!leads(5, from_creditor) && leads(5, &format!("{from_creditor} {from_all}")));
}

/// n1 has yet to hear from its new mate n4. An owner whose declaration had ended would declare again without end.
#[test]
fn a_leader_that_may_not_vote_with_its_new_members_keeps_its_declaration_open() {
    let script = "found 4 n1,n2,n3; old-disks; crash n1; consult n1 n2,n3; campaign n1 n1,n2,n3; run; \
                  declare n1 n1 n1,n2,n4; run";
    for (rest, hop) in [("", 0), ("; consult n1 n4; remind n1", 1)] {
        let story = Story::new(&expand(&format!("{script}{rest}")), None);
        let leader = story.world.node(member(1)).leader().unwrap();
        assert_eq!((leader.ballot().hop, leader.is_declaring()), (hop, hop == 0));
    }
}

/// Its mates have not restarted, so it needs no other zone.
#[test]
fn a_zone_restarts_one_by_one_while_another_is_silent() {
    let script = expand(
        "found 9 ABC; old-disks 3; campaign n1 ABC; run; crash n4; consult n4 n5,n6; crash n5; \
         consult n5 n4,n6; crash n6; consult n6 n4,n5; propose n1 x; run n1,n2,n5,n6",
    );
    assert_eq!(Story::new(&script, None).world.ledger.committed(0).count(), 1);
}

/// n6 lacks the x that n4 has reported to it. If its run made its disk, it cannot have voted for x.
#[test]
fn a_disk_in_debt_vouches_for_a_mate_only_if_it_is_new() {
    for (start, may_vote) in [("be-new n6", true), ("adopt n6", false), ("", false)] {
        let script = format!(
            "found 9 ABC; old-disks 3; {start}; campaign n1 ABC; run; propose n1 x; \
             run n1,n2,n4,n5; lose; consult n6 n4; crash n5; consult n5 n4,n6"
        );
        let story = Story::new(&expand(&script), None);
        let node = story.world.node(member(5));
        assert_eq!(node.neighbours().may_vote(node.acceptor().unwrap().intents()), may_vote);
    }
}

/// n6 is new, and vouches in debt. The other two have both forgotten x, so neither is sound on its word.
#[test]
fn a_new_disk_does_not_make_two_old_ones_sound() {
    play(
        "found 9 ABC; old-disks 3; be-new n6; campaign n1 ABC; run; each back-up n4,n5; \
         propose n1 x; run n1,n2,n4,n5; lose; consult n6 n4,n5; each roll-back n4,n5; \
         each consult n4,n5,n4,n5 n4,n5,n6,n7,n8,n9; campaign n6 ABC; run n4,n5,n6,n7,n8",
    );
}

/// n3 withdraws the hop on n4's word, and leads. n4 forgets that, and only then does n1 hand off.
#[test]
fn a_hop_that_was_withdrawn_is_not_taken_up_by_a_later_run_of_its_transferee() {
    play(
        "found 6 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; catch-up n1 n4,n5,n6; run; \
         back-up n4; declare n1 n4 n4,n5,n6; run n1>n2 declare; hold n2>n1; lose; ask n3 n2; \
         campaign n3 n1,n2,n3; run n2,n3,n4; propose n3 x; run n2,n3; lose; roll-back n4; \
         consult n4 n5; consult n4 n6; consult n4 n1; release; run declared; run handoff; \
         propose n4 y; run n4,n5",
    );
}

/// n3 withdraws two rounds on n4's word. n4 forgets that, and wins with a ballot between the two.
#[test]
fn a_withdrawal_does_not_cover_the_candidacy_of_a_later_run() {
    play(
        "found 6 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; ask n4 n1; back-up n4; \
         campaign n4 n4,n5,n6; campaign n4 n4,n5,n6; lose; ask n3 n4; campaign n3 n1,n2,n3; \
         run n3,n4; lose; roll-back n4; consult n4 n5; consult n4 n6; campaign n4 n4,n5,n6; \
         run n1,n2,n4,n5 -collect; propose n4 x; run n4,n5 -collect; lose; campaign n3 n1,n2,n3; \
         run n2,n3",
    );
}

/// n1 and n3 stand for their zone, and only n1 has x. Then its disk is lost, and n2 has yet to report.
#[test]
fn a_debt_to_a_lost_disk_of_another_zone_stands_until_its_mates_have_reported() {
    waits_for_last_holder(
        "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
         run n1,n2,n4,n5; lose; each roll-back n4,n5; each consult n4,n5 n4,n5,n6,n1,n3,n7,n8; \
         each hear-replaced n4,n5 n1; each refresh n4,n5; campaign n4 ABC; run n4,n5,n7,n8",
        "each consult n4,n5 n2; campaign n4 ABC; run n2,n4,n5,n7,n8",
    );
}

/// The same within a group of five, where n5 has yet to report.
#[test]
fn a_debt_to_a_lost_mate_stands_until_enough_of_the_others_have_reported() {
    waits_for_last_holder(
        "found 5 FIVE; old-disks; campaign n2 FIVE; run; back-up n4; propose n2 x; run n2,n4,n5; \
         lose; roll-back n4; consult n4 n1,n2,n3; hear-replaced n4 n2; campaign n4 FIVE; run n1,n3,n4",
        "consult n4 n5; campaign n4 FIVE; run n1,n4,n5",
    );
}

/// The lost n1 had reported an x that nobody else has. That must not hold up elections for good.
#[test]
fn a_debt_to_a_lost_disk_ends_once_its_mates_have_reported() {
    let script = "found 9 ABC; old-disks 3; campaign n1 ABC; run; propose n1 x; lose; \
                  each crash n4,n5; each consult n4,n5 n4,n5,n6,n1,n3,n7,n8; hear-replaced n4 n1; \
                  refresh n4";
    for (rest, missing) in [("", vec![member(2).node]), ("consult n4 n2", vec![])] {
        let story = Story::new(&expand(&format!("{script}; {rest}")), None);
        let node = story.world.node(member(4));
        let (acceptor, neighbours) = (node.acceptor().unwrap(), node.neighbours());
        assert_eq!(acceptor.has_caught_up(neighbours), missing.is_empty());
        assert_eq!(Vec::from_iter(neighbours.missing(acceptor.intents(), true)), missing);
    }
}

/// n3 is away while it is replaced, and so is n1 once its disk is lost. Then n2 goes back to before both.
#[test]
fn an_old_disk_does_not_revive_a_former_group_that_has_since_lost_a_disk() {
    for reporters in ["n3", "n3,n4,n5"] {
        play(&format!(
            "found 5 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; run; back-up n2; \
             campaign n1 n1,n2,n4; run n1,n2,n4; campaign n4 n2,n4,n5; run n2,n4,n5; propose n4 x; \
             run n2,n4,n5; lose; list n2; roll-back n2; consult n2 {reporters}; hear-replaced n2 n1; \
             campaign n3 n1,n2,n3; run n2,n3; propose n3 y; run n2,n3"
        ));
    }
}

/// n3 is away while the partition moves to another zone. Then n1's disk is lost, and n2 goes back.
#[test]
fn an_old_disk_does_not_revive_a_group_that_the_partition_has_left_altogether() {
    play(
        "found 6 n1,n2,n3; old-disks 3; campaign n1 n1,n2,n3; run; back-up n2; \
         campaign n4 n4,n5,n6; run n1,n2,n4,n5,n6; propose n4 x; run n4,n5,n6; lose; \
         list n2; roll-back n2; consult n2 n3,n4,n5,n6; hear-replaced n2 n1; campaign n3 n1,n2,n3; \
         run n2,n3",
    );
}

/// The move need not have been collected, and n3 may still believe that it leads.
#[test]
fn beside_a_lost_disk_only_a_current_one_takes_part_again() {
    let leave = "campaign n4 n4,n5,n6 n3; run n1,n2,n4,n5,n6";
    let uncollected = format!("{leave} -collect");
    for (moves, start) in [("", "crash"), (leave, "roll-back"), (&uncollected, "roll-back")] {
        let script = format!(
            "found 6 n1,n2,n3; old-disks 3; campaign n3 n1,n2,n3; run; back-up n2; {moves}; lose; \
             list n2; {start} n2; consult n2 n3; hear-replaced n2 n1; propose n3 y; run n2,n3"
        );
        let story = Story::new(&expand(&script), None);
        assert_eq!(story.world.ledger.committed(0).count() > 0, start == "crash");
    }
}

/// The witnesses are away while the partition leaves. Of each data zone, one voter's disk is then lost
/// and the other goes back. Or the whole of the first zone goes back, and hears from every node.
#[test]
fn old_disks_do_not_revive_zones_that_the_partition_has_left() {
    let (moved, rest) = ("n10,n11,n12,n13,n14,n15", "n2,n3,n5,n6,n7,n8,n9");
    for forget in [
        format!("each roll-back n2,n5; each consult n2,n5 {rest}; each hear-removed n2,n5 n1"),
        format!("each roll-back n1,n2,n5; each consult n1,n2,n5 n1,{rest},{moved},n16,n17,n18"),
    ] {
        play(&format!(
            "found 18 ABC; old-disks 3; campaign n1 ABC; run; each back-up n1,n2,n5; \
             campaign n10 n10,n11,n12/n13,n14,n15/n16,n17,n18; run n1,n2,n4,n5,{moved}; \
             propose n10 x; run {moved}; lose; each list n1,n2,n5; {forget}; each hear-replaced n1,n2,n5 n4; \
             each consult n2,n5,n2,n5 {rest}; campaign n3 ABC; run {rest}"
        ));
    }
}

/// The same, but n5 goes back to before the partition, and n6 never heard of it. So both seem sound.
#[test]
fn disks_that_have_no_record_do_not_show_that_a_partition_has_stayed() {
    let (moved, rest) = ("n10,n11,n12,n13,n14,n15", "n2,n3,n7,n8,n9");
    play(&format!(
        "found 18 ABC; old-disks 3; back-up n5; campaign n1 ABC; run n1,n4,n5,{rest}; lose; \
         back-up n2; ask n10 n1; campaign n10 n10,n11,n12/n13,n14,n15/n16,n17,n18; \
         run n1,n2,n4,n5,{moved}; propose n10 x; run {moved}; lose; each list n2,n5; each roll-back n2,n5; \
         consult n5 n6; hear-replaced n5 n4; hear-removed n2 n1; hear-replaced n2 n4; \
         consult n2 n5,n6,{rest}; campaign n3 ABC; run {rest}; campaign n3 ABC; run {rest}"
    ));
}

/// n7 holds a promise that n2 has forgotten, and n4 one of its next run. Then n2 is removed, and its
/// mates restart, so neither candidate is told of that run or of the other.
#[test]
fn news_of_a_restart_is_not_lost_with_the_disk() {
    let script = |start: &str| {
        format!(
            "found 9 n1,n2,n3; old-disks 3; campaign n1 n1,n2,n3; run; each ask n4,n7 n1; back-up n2; \
             campaign n7 n7,n8,n9; run n2,n7; hold n7>n3; roll-back n2; consult n2 n1,n3; \
             campaign n4 n4,n5,n6; run n2,n4; each crash n1,n3; {start}; each hear-removed n1,n3 n2; \
             each consult n1,n3 n1,n3; run n1,n4,n5; propose n4 x; run n4,n5 -collect; release; \
             run n3,n7"
        )
    };
    play(&script(""));
    needs_overlap(&script("each adopt n1,n3"));
}

/// n4 holds a promise that n2 has forgotten. n3 is adopted, and promises without having heard its mates.
#[test]
fn an_adopted_disk_does_not_complete_a_quorum_with_a_forgotten_promise() {
    needs_overlap(
        "found 4 n1,n2,n3; old-disks 3; campaign n1 n1,n2,n3; run; back-up n2; \
         campaign n4 n1,n3,n4 n1; run n2,n4; roll-back n2; consult n2 n1,n3; propose n1 x; \
         run n1,n2; crash n3; adopt n3; stop-waiting n3; run n3,n4",
    );
}

/// n7 forgets the declaration. n8 is adopted, and syncs it with no news of that.
#[test]
fn a_declaration_does_not_count_runs_that_were_never_alive_together() {
    needs_overlap(
        "found 15 ABC; old-disks 3; campaign n1 ABC; run; back-up n7; declare n1 n10 DEC; \
         run n1,n2,n7; hold n1>n8; lose; roll-back n7; consult n7 n8,n9; crash n8; adopt n8; \
         stop-waiting n8; release; run n1,n8; run handoff; propose n10 x; \
         run n10,n11,n13,n14 -collect; lose; campaign n4 ABC; run n4,n5,n7,n9",
    );
}

/// n13 forgets the x that n10 has inherited. n14 is adopted, and takes it with no news of that.
#[test]
fn a_floor_does_not_rest_on_runs_that_were_never_alive_together() {
    needs_overlap(
        "found 15 ABC; old-disks 3; campaign n1 ABC; run; propose n1 x; catch-up n1 n10; run; \
         back-up n13; declare n1 n10 DEC; run -accept; run n10,n11,n13; hold n10>n14; lose; \
         roll-back n13; consult n13 n14,n15; crash n14; adopt n14; stop-waiting n14; \
         release; run n10,n14; run n10>n7,n8 collect; lose; ask n15 n7; campaign n15 DEC; \
         run n7,n8,n13,n15",
    );
}

/// n2 denies the candidacy of n4, forgets its promise to n7, and elects n4. n3 is adopted, and denies it too.
#[test]
fn runs_that_were_never_alive_together_withdraw_nothing() {
    needs_overlap(
        "found 9 n1,n2,n3; old-disks 3; campaign n1 n1,n2,n3; run; ask n4 n1; back-up n2; \
         campaign n4 n4,n5,n6; hold n4>n1,n2; lose; ask n7 n4; campaign n7 n7,n8,n9; run n2,n7; \
         hold n7>n3; lose; roll-back n2; consult n2 n1,n3; crash n3; adopt n3; stop-waiting n3; \
         release; run n1,n2,n4,n5 -collect; propose n4 x; run n4,n5 -collect; run n3,n7; lose; \
         ask n8 n7; campaign n8 n7,n8,n9; run n1,n3,n7,n8",
    );
}

/// n14 forgets that n10 leads, and n15 is adopted. Had n10 passed the lead on, its zone could deny that it led.
#[test]
fn a_leader_is_not_witnessed_by_runs_that_were_never_alive_together() {
    needs_overlap(
        "found 15 ABC; old-disks 3; campaign n1 ABC; run; declare n1 n10 DEC; run -handoff; \
         each back-up n10,n11,n14; run handoff; run n10,n11,n14; hold n10>n15; lose; \
         roll-back n14; consult n14 n13,n15; consult n13 n14,n15; crash n15; adopt n15; \
         stop-waiting n15; declare n10 n13 DEC; release; run n10,n15; \
         each roll-back n10,n11; each consult n10,n11 n1,n2,n7,n8,n10,n11,n12,n13,n14; \
         each refresh n10,n11; run handoff; propose n13 x; run n11,n12,n13,n14 -collect; lose; \
         campaign n2 ABC; run n1,n2,n7,n8,n10",
    );
}

/// The last voter has restarted, and the others are still there. Each time the first recheck is lost.
#[test]
fn a_recheck_lets_an_election_a_write_and_a_handoff_go_on() {
    type Outcome = fn(&World) -> bool;
    let cases: [(_, _, Outcome); 3] = [
        ("campaign n1 ABC", "resend n1", |it| it.node(member(1)).leader().is_some()),
        ("propose n1 x", "remind n1; remind n1", |it| it.ledger.committed(0).count() == 1),
        ("declare n1 n2 n1,n2,n3/n7,n8,n9/n4,n5,n6", "resend n1", |it| {
            it.node(member(2)).leader().is_some()
        }),
    ];
    for (question, again, is_done) in cases {
        let script = format!(
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; {question}; run n1,n2,n4; crash n5; \
             consult n5 n4,n6; run n1,n5 -recheck; lose"
        );
        assert!(!is_done(&Story::new(&expand(&script), None).world));
        let rest = "run recheck; run rechecked; run handoff";
        assert!(is_done(&Story::new(&expand(&format!("{script}; {again}; {rest}")), None).world));
    }
}

/// n1 has yet to hear from the new member when it declares, and n3 is silent.
#[test]
fn a_leader_that_abstained_from_its_own_declaration_votes_for_it_later() {
    let script = "found 4 n1,n2,n3; old-disks; crash n1; consult n1 n2,n3; campaign n1 n1,n2,n3; run; \
                  declare n1 n1 n1,n2,n4; run n1,n2; consult n1 n4; remind n1; remind n1; run n1,n2";
    let world = Story::new(&expand(script), None).world;
    assert_eq!(world.node(member(1)).leader().map(|it| it.ballot().hop), Some(1));
}

/// Either the runs were known before the question, or the one that asks needs only one other.
#[test]
fn ordinary_elections_and_writes_need_no_recheck() {
    for script in [
        "found 9 ABC; old-disks 3; crash n5; consult n5 n1,n4,n6; campaign n1 ABC; \
         run n1,n2,n4,n5 -recheck; propose n1 x; run n1,n2,n4,n5 -recheck",
        "found 3 n1,n2,n3; old-disks; campaign n1 n1,n2,n3; crash n2; consult n2 n1,n3; \
         run n1,n2 -recheck; propose n1 x; crash n2; consult n2 n1,n3; run n1,n2 -recheck",
    ] {
        let story = Story::new(&expand(script), None);
        assert_eq!(story.world.ledger.committed(0).count(), 1);
        assert!(story.network.iter().all(|it| it.kind() != "recheck"));
    }
}

fn needs_overlap(script: &str) {
    play(script);
    let mistaken = Story::new(&expand(script), Some(Mistake::CountingRunsApart));
    assert!(mistaken.world.ledger.violation.is_some());
}

/// n2 reports while it is old, and catches up. Only then does n1 go back, and report.
#[test]
fn disks_that_go_back_in_turn_do_not_both_report_that_they_lack_a_write() {
    play(&format!(
        "{REPORTED_WHILE_OLD}; roll-back n1; each consult n4,n5 n1; campaign n4 ABC; \
         run n4,n5,n7,n8"
    ));
}

/// The same, but n1's disk is lost.
#[test]
fn a_report_from_before_a_loss_does_not_stand_for_the_lost_disk() {
    play(&format!(
        "{REPORTED_WHILE_OLD}; each hear-replaced n4,n5 n1; campaign n4 ABC; run n4,n5,n7,n8"
    ));
}

#[test]
fn a_zone_that_has_had_stale_reports_again_elects_with_the_write() {
    waits_for_last_holder(
        &format!("{REPORTED_WHILE_OLD}; each hear-replaced n4,n5 n1; campaign n4 ABC; run"),
        "each refresh n4,n5; campaign n4 ABC; run n2,n4,n5,n7,n8",
    );
}

const REPORTED_WHILE_OLD: &str = "found 9 ABC; old-disks 3; campaign n1 ABC; run; \
    each back-up n1,n2,n4,n5; propose n1 x; run n1,n2,n4,n5; lose; each roll-back n2,n4,n5; \
    each consult n4,n5 n2,n3,n4,n5,n6,n7,n8; consult n2 n1,n3; ask-for-slots n2 n1; run n1,n2; lose";

/// n5 reports to n4 while it is old, and catches up. Only then do both holders in the other zone go back.
#[test]
fn zones_that_go_back_in_turn_do_not_both_report_that_they_lack_a_write() {
    needs_fresh_reports(
        "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n1,n2,n4,n5; propose n1 x; \
         run n1,n2,n4,n5; lose; each roll-back n4,n5; consult n4 n5,n6; \
         consult n5 n1,n2,n3,n4,n6,n7,n8,n9; ask-for-slots n5 n1; run n1,n5; lose; \
         each roll-back n1,n2; consult n4 n1,n2,n3,n7,n8,n9; campaign n6 ABC; run n4,n6,n7,n8",
    );
}

/// n1 is old beside a lost mate when it reports. It catches up, and only then does n5 go back.
#[test]
fn a_report_from_another_zone_can_be_stale_although_it_says_that_it_is_sound() {
    play(
        "found 9 ABC; old-disks 3; campaign n5 ABC; run; each back-up n1,n4,n5; propose n5 x; \
         run n1,n2,n4,n5; lose; each roll-back n1,n4; hear-replaced n1 n2; consult n1 n3; \
         consult n4 n1,n3,n7,n8,n9; consult n1 n5,n6,n4,n7,n8,n9; ask-for-slots n1 n5; run n1,n5; \
         lose; roll-back n5; consult n4 n5,n6; campaign n6 ABC; run n4,n6,n7,n8",
    );
}

/// n4 is old throughout. n5 reports while it is old too, and catches up. Only then is n2 lost.
#[test]
fn a_group_of_five_does_not_count_a_report_from_before_a_loss() {
    needs_fresh_reports(
        "found 5 FIVE; old-disks; campaign n2 FIVE; run; each back-up n4,n5; propose n2 x; \
         run n2,n4,n5; lose; each roll-back n4,n5; consult n4 n1,n3,n5; consult n5 n1,n2,n3; \
         ask-for-slots n5 n2; run n2,n5; lose; hear-replaced n4 n2; campaign n4 FIVE; run n1,n3,n4",
    );
}

/// n1's node runs on an empty disk for a time. Only when it has its own again does n2 go back.
#[test]
fn a_disk_that_was_away_counts_as_lost_only_for_that_time() {
    needs_fresh_reports(
        "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n2,n4,n5; propose n1 x; \
         run n1,n2,n4,n5; lose; each roll-back n4,n5; consult n4 n5; hear-replaced n4 n1; \
         hear-returned n4 n1; roll-back n2; consult n4 n2,n3,n5,n6,n7,n8,n9; refresh n4; \
         campaign n6 ABC; run n4,n6,n7,n8",
    );
}

/// n4 is old, and takes itself for sound while n5's node runs on an empty disk. Then n5 returns on an old one.
#[test]
fn a_disk_that_was_left_out_as_lost_is_not_vouched_for_when_it_returns() {
    for news in ["", "hear-returned n4 n5;"] {
        play(&format!(
            "found 9 ABC; old-disks 3; campaign n1 ABC; run; each back-up n4,n5; propose n1 x; \
             run n1,n2,n4,n5; lose; roll-back n4; consult n4 n6; hear-replaced n4 n5; roll-back n5; \
             {news} consult n5 n4,n6; campaign n6 ABC; run n5,n6,n7,n8"
        ));
    }
}

fn needs_fresh_reports(script: &str) {
    play(script);
    let mistaken = Story::new(&expand(script), Some(Mistake::CountingStaleReports));
    assert!(mistaken.world.ledger.violation.is_some());
}

/// n4 does not lead after `script`, and does after `rest`.
fn waits_for_last_holder(script: &str, rest: &str) {
    for (rest, leads) in [("", false), (rest, true)] {
        let story = Story::new(&expand(&format!("{script}; {rest}")), None);
        assert_eq!(story.world.node(member(4)).leader().is_some(), leads);
    }
}

fn play(script: &str) {
    Story::new(&expand(script), None);
}

/// `ABC` and `DEC` stand for two configurations of three zones, which have the same witnesses, and `FIVE` for a group.
fn expand(script: &str) -> String {
    script
        .replace(';', "\n")
        .replace("ABC", "n1,n2,n3/n4,n5,n6/n7,n8,n9")
        .replace("FIVE", "n1,n2,n3,n4,n5")
        .replace("DEC", "n10,n11,n12/n13,n14,n15/n7,n8,n9")
}
