//! A group that its partition has left, and whose disks go back.

use edgeward_paxos::Mistake;

use super::Scenario;

/// The partition has left while n3 was away. Both disks that knew have gone back, and n1's survey may take any time.
fn a_former_group_goes_back() -> Scenario {
    Scenario {
        opening: "found 6 n1,n2,n3 \n old-disks 3 \n campaign n1 n1,n2,n3 \n run \n \
                  each back-up n1,n2 \n campaign n4 n4,n5,n6 \n run n1,n2,n4,n5,n6 \n \
                  propose n4 x \n run n4,n5,n6 \n lose \n each roll-back n1,n2 \n \
                  each suspect n1,n2 \n delay-survey n1",
        moves: "consult n1 n2,n3,n4,n5,n6; survey n1; consult n2 n1; consult n2 n3; \
                campaign n3 n1,n2,n3; campaign n2 n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n2>n6", "n3>n1,n4,n5,n6", "n2>* accept", "n3>* accept"],
        outcomes: vec![("an old disk wins after the write", |it| {
            it.committed("x") && it.has_led("3.n2.0")
        })],
    }
}

#[test]
fn a_former_group_of_old_disks_races_its_surveys_and_an_election() {
    a_former_group_goes_back().explore();
    a_former_group_goes_back().catch(Mistake::TrustingRestartedMates);
    a_former_group_goes_back().catch(Mistake::VouchingUnsurveyed);
}
