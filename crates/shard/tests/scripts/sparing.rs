//! What a node leaves out while it rations.

use edgeward_cluster::{Pressure, Route, ms};
use edgeward_paxos::{Configuration, Floor};
use edgeward_schema::issued::Forgotten;
use edgeward_schema::{PeerMessage, PreVote};

use crate::clearing::{beside_a_lost_disk, new_disk};
use crate::reporting::promises;
use crate::script::{ME, Script, floor, member};

pub(crate) fn ration(script: &mut Script, is_rationed: bool) {
    script.cluster.on_tick(Pressure::new(1.0, false, is_rationed.then(|| ms(500))));
}

/// How many pre-votes it begins in the next half minute. Nobody answers them.
fn count_pre_votes(script: &mut Script) -> usize {
    script.sent();
    script.run(ms(30_000));
    let is_question = |(to, it): &(u16, PeerMessage)| {
        matches!(it, PeerMessage::Failover(_, it) if matches!(**it, PreVote::Question { .. }))
            && *to == 1
    };
    script.sent().into_iter().filter(is_question).count()
}

#[test]
fn a_replica_that_abstains_holds_no_pre_vote_until_it_is_cleared() {
    for is_rationed in [false, true] {
        let mut script = beside_a_lost_disk(&floor([1, 2, ME]));
        ration(&mut script, is_rationed);
        assert_eq!(count_pre_votes(&mut script) == 0, is_rationed);
        script.become_current();
        assert!(count_pre_votes(&mut script) > 0);
    }
}

#[test]
fn only_a_partition_that_spans_zones_backs_off_after_a_failed_pre_vote() {
    for groups in [vec![vec![1, 2, ME]], vec![vec![1], vec![ME], vec![2]]] {
        let members = |group: &Vec<u16>| group.iter().copied().map(member).collect();
        let configuration = Configuration::new(groups.iter().map(members).collect());
        let floor = Floor { configuration, ..floor([1, 2, ME]) };
        let [usual, spared] = [false, true].map(|is_rationed| {
            let mut script = Script::new();
            assert!(promises(&mut script, &floor, 1));
            script.cluster.on_frame(&new_disk(), &[], Route::Direct);
            script.hear_report_with(&new_disk(), Forgotten::default());
            ration(&mut script, is_rationed);
            count_pre_votes(&mut script)
        });
        assert!(spared > 0);
        assert_eq!(spared < usual / 4, groups.len() > 1, "{spared} against {usual}");
    }
}

/// The mate's new disk is not sound yet, and may say more later.
#[test]
fn a_late_node_asks_for_a_whole_report_less_often() {
    let [usual, spared] = [false, true].map(|is_rationed| {
        let mut script = Script::unreported();
        (0..ME).for_each(|node| script.hear_report(node, Forgotten::default()));
        script.cluster.on_frame(&new_disk(), &[], Route::Direct);
        ration(&mut script, is_rationed);
        (0..8).for_each(|_| script.stand_still(ms(500)));
        let mut count = 0;
        for _ in 0..100 {
            if script.sent().iter().any(|it| matches!(it, (2, PeerMessage::ReportWanted(..)))) {
                script.hear_report_with(&new_disk(), Forgotten::default());
                count += 1;
            }
            script.run(ms(100));
        }
        count
    });
    assert!((2..usual).contains(&spared), "{spared} against {usual}");
}
