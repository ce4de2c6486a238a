//! For each part of the Restart rule, a story that is safe with it and breaks a property without it.

use edgeward_paxos::Mistake;

use crate::stories::Story;

#[test]
fn every_planted_mistake_with_old_disks_breaks_a_safety_property() {
    let is_missed = |mistake: &Mistake| {
        let script = story(*mistake).replace(';', "\n");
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
             propose n1 x; run n1,n2; run n3,n4"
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
        other => unreachable!("{other:?} needs no old disk"),
    }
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

fn play(script: &str) {
    Story::new(&script.replace(';', "\n"), None);
}
