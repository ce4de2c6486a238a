//! What a node asks and answers while it rations, so that no flood of either starves it further.

use edgeward_cluster::{PeerChange, Route, first_floor, ms};
use edgeward_paxos::{Configuration, Incarnation, Member, PartitionId};
use edgeward_schema::{Address, Header, PeerMessage, PreVote, PreVoteReply};
use edgeward_topology::NodeId;

use crate::script::{ME, Script, header, member};
use crate::sparing::ration;

/// So many partitions are on nodes 1 and 2 and this one, and have no leader. Node 2 has lost its disk.
fn with_endangered(count: usize) -> Script {
    let mut script = Script::new();
    ration(&mut script, true);
    let from = Member { incarnation: Incarnation(9), ..member(2) };
    let new_disk =
        Header { from, run_id: 2, incarnation_number: 5, incarnations_checksum: 1, ..header(2) };
    script.cluster.on_frame(&new_disk, &[], Route::Direct);
    let configuration = Configuration::new(vec![[1, 2, ME].map(member).into()]);
    for number in 0..count {
        let address = Address::new("local".into(), number.to_string().into());
        let floor = first_floor(&address, configuration.clone());
        script.hear(0, PeerMessage::Bequest(address.id(), Box::new(floor)));
    }
    script
}

/// How many pre-votes node 1 is asked for in ten seconds, after the first ten.
fn later_pre_votes(script: &mut Script) -> usize {
    script.run(ms(10_000));
    script.sent();
    script.run(ms(10_000));
    take_pre_votes(script).len()
}

/// The partitions that have asked node 1, with the numbers of their rounds.
fn take_pre_votes(script: &mut Script) -> Vec<(PartitionId, u32)> {
    let asked = script.sent().into_iter().filter_map(|(to, message)| match message {
        PeerMessage::Failover(id, it) if to == 1 => match *it {
            PreVote::Question { number, .. } => Some((id, number)),
            _ => None,
        },
        _ => None,
    });
    asked.collect()
}

/// Node 1 is the first successor of half of them, but would give the candidate time if it had promised.
#[test]
fn a_candidate_that_was_cut_short_begins_again_as_soon_as_its_voters_are_back() {
    let mut script = with_endangered(20);
    script.run(ms(1000));
    for (id, number) in take_pre_votes(&mut script) {
        let reply = PreVote::Answer(PreVoteReply { number, ..PreVoteReply::default() });
        script.hear(1, PeerMessage::Failover(id, Box::new(reply)));
    }
    assert!(script.shard.replicas().all(|it| it.is_candidate()));
    script.lose(1);
    script.run(ms(20_000));
    script.sent();
    script.cluster.on_frame(&Header { sequence: 3, ..header(1) }, &[], Route::Direct);
    script.shard.on_peer_changed(PeerChange { node: NodeId(1), up: true }, script.cluster.view());
    script.run(ms(100));
    assert_eq!(take_pre_votes(&mut script).len(), 20);
}

#[test]
fn many_partitions_with_too_few_members_up_seldom_ask_and_do_so_once_those_are_back() {
    let mut script = with_endangered(300);
    script.lose(1);
    assert!(later_pre_votes(&mut script) <= 20, "each takes a ration");
    // No sweep follows, as on a node that has no time for one.
    script.cluster.on_frame(&Header { sequence: 3, ..header(1) }, &[], Route::Direct);
    assert!(later_pre_votes(&mut script) >= 300);

    let mut script = with_endangered(1);
    script.lose(1);
    assert!(later_pre_votes(&mut script) > 0, "it may have been replaced");
}
