//! Elections that only the digest of a disk in doubt can finish.

use edgeward_paxos::Mistake;

use super::{Outcome, Scenario};

/// Only n2 has applied slots 1 and 2, and it is in doubt. n1 has x in slot 1 from the first ballot, and n3 has only
/// z in slot 2, from the second. One of them has restarted, and is in debt to n2.
fn slots_that_only_a_shown_digest_can_prove(opening: &'static str, outcome: Outcome) -> Scenario {
    Scenario {
        opening,
        moves: "campaign n1 n1,n2,n3 n2; propose n1 w",
        repeats: true,
        lost: &["collect", "refused", "n2>n1 promise", "n1>n2 accept"],
        outcomes: vec![outcome],
    }
}

#[test]
fn the_digest_of_a_disk_in_doubt_covers_a_debt_for_a_slot_of_an_earlier_ballot() {
    let opening = "found 3 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n propose n1 x \n \
                   run n1,n2 \n read n1 \n run n1,n2 \n lose \n crash n1 \n checkpoint n2 \n \
                   campaign n2 n1,n2,n3 \n run n2,n3 -snapshot \n propose n2 z \n \
                   run n2,n3 -snapshot \n lose \n checkpoint n2 \n resign n2 \n doubt n2 \n \
                   consult n1 n2,n3";
    let outcome: Outcome = ("n1 leads without n2's promise", |it| it.committed("w"));
    slots_that_only_a_shown_digest_can_prove(opening, outcome).explore();
}

#[test]
fn the_digest_of_a_disk_in_doubt_covers_no_debt_for_a_slot_that_was_overwritten() {
    let opening = "found 3 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n propose n1 x \n \
                   lose \n campaign n2 n1,n2,n3 \n run n2,n3 -collect \n propose n2 y \n lose \n \
                   propose n2 z \n run n2>n3 \n back-up n3 \n run n2,n3 -collect \n lose \n \
                   checkpoint n2 \n resign n2 \n doubt n2 \n roll-back n3 \n consult n3 n1,n2";
    let outcome: Outcome = ("only n2 has the write", |it| it.committed("y") && !it.committed("w"));
    slots_that_only_a_shown_digest_can_prove(opening, outcome).explore();
    slots_that_only_a_shown_digest_can_prove(opening, outcome).catch(Mistake::TrustingAnyDigest);
}

/// n2 goes back to when it had applied x. Above that n1 has v from the first ballot, and n3 has z, which was committed.
#[test]
fn the_digest_of_an_old_disk_in_doubt_proves_no_slot_beyond_those_that_it_has_applied() {
    let opening = "found 3 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n propose n1 x \n \
                   run n1>n2 \n propose n1 v \n run n2>n1 \n lose \n read n1 \n \
                   run n1,n2 -accept \n lose \n crash n1 \n checkpoint n2 \n back-up n2 \n \
                   campaign n2 n1,n2,n3 \n run n2,n3 -snapshot \n propose n2 z \n \
                   run n2,n3 -snapshot \n lose \n roll-back n2 \n doubt n2 \n consult n1 n2,n3";
    let outcome: Outcome = ("n1 adopts z", |it| it.committed("z") && it.committed("w"));
    slots_that_only_a_shown_digest_can_prove(opening, outcome).explore();
}
