//! Hops that are declared while their transferee is still catching up.

use edgeward_paxos::Mistake;

use super::Scenario;

/// One node to a configuration. The votes, the snapshot and n3's campaign come in any order.
#[test]
fn an_early_declaration_races_its_snapshot_and_an_election() {
    Scenario {
        opening: "found 3 n1 \n campaign n1 n1 \n propose n1 x \n run \n checkpoint n1 \n \
                  declare-early n1 n2 n2",
        moves: "catch-up n1 n2; declare n1 n2 n2; flush n1; propose n1 y; propose n2 z; \
                campaign n3 n3; propose n3 w",
        repeats: false,
        lost: &[],
        outcomes: vec![
            ("the early hop leads", |it| it.has_floor(2, "1.n1.1") && it.committed("z")),
            ("the candidate overtakes it", |it| it.committed("z") && it.committed("w")),
            ("it is withdrawn", |it| it.has_withdrawn(3)),
        ],
    }
    .explore();
}

#[test]
fn the_votes_for_an_early_hop_serve_no_other() {
    let scenario = || Scenario {
        opening: "found 4 n1 \n campaign n1 n1 \n propose n1 x \n catch-up n1 n2,n4 \n run \n \
                  declare-early n1 n2 n2",
        moves: "declare n1 n4 n4; flush n1; propose n4 y; campaign n3 n3; propose n3 z",
        repeats: false,
        lost: &["refused"],
        outcomes: vec![("both commit in turn", |it| it.committed("y") && it.committed("z"))],
    };
    scenario().explore();
    scenario().catch(Mistake::ConfirmingAnotherHop);
}

/// The leader holds n2's vote for as long as it likes, and n2 may forget it and elect n3 meanwhile.
#[test]
fn a_vote_for_an_early_hop_is_forgotten_while_it_waits() {
    let scenario = || Scenario {
        opening: "found 6 n1,n2,n3 \n old-disks \n campaign n1 n1,n2,n3 \n run \n back-up n2 \n \
                  catch-up n1 n4,n5 \n run \n declare-early n1 n4 n4,n5,n6 \n run n1,n2 \n lose",
        moves: "declare n1 n4 n4,n5,n6; flush n1; propose n4 x; roll-back n2; consult n2 n1,n3; \
                campaign n3 n1,n2,n3",
        repeats: false,
        lost: &["collect", "refused", "n3>n1", "n3>n6", "n4>n6", "n3>* accept"],
        outcomes: vec![
            ("the candidate wins after the write", |it| it.committed("x") && it.has_led("2.n3.0")),
            ("the candidate wins alone", |it| it.has_led("2.n3.0") && !it.has_led("1.n1.1")),
        ],
    };
    scenario().explore();
    scenario().catch(Mistake::VotingUnreported);
}
