//! A group of five in which n6 takes the place of n5, while n2 and n3 have restarted and have not heard n4.

use edgeward_paxos::Mistake;

use super::Scenario;

/// Both can vote in the old group, and so follow the partition into the new one, until n2 goes back.
#[test]
fn members_that_follow_into_a_new_group_race_an_old_disk_and_an_election() {
    Scenario {
        opening: "found 6 n1,n2,n3,n4,n5 \n old-disks \n campaign n1 n1,n2,n3,n4,n5 \n run \n \
                  crash n2 \n consult n2 n1,n3,n5 \n crash n3 \n consult n3 n1,n2,n5 \n \
                  back-up n2 \n declare n1 n1 n1,n2,n3,n4,n6",
        moves: "propose n1 x; roll-back n2; consult n2 n1,n3,n5; campaign n3 n1,n2,n3,n4,n6",
        repeats: false,
        lost: &["collect", "refused", "*>n4,n5,n6", "n3>* accept"],
        outcomes: vec![("a member that has restarted wins after the write", |it| {
            it.committed("x") && it.has_led("1.n1.1") && it.has_led("2.n3.0")
        })],
    }
    .explore();
}

/// The new group is older than their runs: they have committed x in it with n4, and gone back. Its declaration
/// and its floor then reach them again.
fn the_new_group_is_older_than_their_runs() -> Scenario {
    Scenario {
        opening: "found 6 n1,n2,n3,n4,n5 \n old-disks \n campaign n4 n1,n2,n3,n4,n5 \n run \n \
                  each back-up n2,n3 \n declare n4 n4 n1,n2,n3,n4,n6 \n run n2,n3,n4 \n \
                  propose n4 x \n run n2,n3,n4 \n lose \n each roll-back n2,n3 \n \
                  repeat n4>n2 declare \n repeat n4>n3 declare \n \
                  repeat n4>n2 collect \n repeat n4>n3 collect \n lose",
        moves: "consult n2 n1,n3,n6; consult n3 n1,n2,n6; consult n2 n4; consult n3 n4; \
                campaign n2 n1,n2,n3,n4,n6; propose n2 y",
        repeats: false,
        lost: &["collect", "refused", "*>n1,n4,n5"],
        outcomes: vec![("they wait for n4", |it| it.committed("x") && !it.committed("y"))],
    }
}

#[test]
fn old_disks_do_not_follow_into_a_group_that_is_older_than_their_runs() {
    the_new_group_is_older_than_their_runs().explore();
    the_new_group_is_older_than_their_runs().catch(Mistake::FollowingUnreported);
}
