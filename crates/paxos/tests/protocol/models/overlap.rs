//! A quorum whose runs may never have been alive together.

use edgeward_paxos::Mistake;

use super::Scenario;

/// n2 may forget its promise to n4. n3 may restart and be adopted, and so promise with no news of that.
#[test]
fn a_forgotten_promise_races_the_adoption_of_the_other_voter() {
    let scenario = || Scenario {
        opening: "found 4 n1,n2,n3 \n old-disks 3 \n campaign n1 n1,n2,n3 \n run \n back-up n2 \n \
                  campaign n4 n2,n3,n4 n1 \n lose n4>n1",
        moves: "roll-back n2; consult n2 n1,n3; propose n1 x; crash n3; adopt n3; stop-waiting n3",
        repeats: false,
        lost: &["collect", "refused", "n4>n1", "n1>n3", "n4>* accept"],
        outcomes: vec![
            ("the old leader commits", |it| it.committed("x")),
            ("the candidate wins", |it| it.has_led("2.n4.0")),
        ],
    };
    scenario().explore();
    scenario().catch(Mistake::CountingRunsApart);
}
