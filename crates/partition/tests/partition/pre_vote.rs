//! Host 1 has been told that its leader has stopped, and asks the others.

use edgeward_cluster::timeouts::DETECTION;
use edgeward_partition::{Effect, Input};
use edgeward_paxos::{Ballot, Incarnation, Member, Message};
use edgeward_schema::{Health, KnownLeader, PeerMessage, PreVote, PreVoteReply};
use edgeward_topology::NodeId;

use crate::group::{Group, start_pre_vote};
use crate::host::{Host, member};

/// Returns the asker, a reply that grants its pre-vote, and the leader that it has lost.
fn asking() -> (Host, PreVoteReply, KnownLeader) {
    let [_, mut asker, _] = Group::new().hosts;
    let ballot = promised(&asker);
    asker.handle(Input::PreVote(member(0), PreVote::Ended(ballot)));
    let records = asker.disk.log.len();
    start_pre_vote(&mut asker);
    assert_eq!(asker.disk.log.len(), records, "a pre-vote writes nothing");
    let grant = grant_by(2, &mut asker);
    (asker, grant, KnownLeader { member: member(0), boot: 0, ballot })
}

/// Takes the question that `voter` was sent, and returns a reply that grants it.
#[track_caller]
fn grant_by(voter: usize, asker: &mut Host) -> PreVoteReply {
    match asker.take_sent(|to, _| to == voter).pop() {
        Some((_, PeerMessage::Failover(_, it))) if let PreVote::Question { number, .. } = *it => {
            PreVoteReply { number, promised: promised(asker), ..PreVoteReply::default() }
        }
        other => panic!("{other:?} is no question"),
    }
}

/// Whether the host has asked for a turn to elect since the last call.
fn wants_turn(host: &mut Host) -> bool {
    host.effects.drain(..).any(|it| matches!(it, Effect::WantsElectionTurn { .. }))
}

fn promised(host: &Host) -> Ballot {
    host.partition.replica().acceptor().promised()
}

/// Returns whether the asker campaigns afterwards.
fn reply(asker: &mut Host, from: usize, reply: PreVoteReply) -> bool {
    asker.handle(Input::PreVote(member(from), PreVote::Answer(reply)));
    asker.partition.replica().is_candidate()
}

#[test]
fn the_winner_campaigns_above_all_that_its_voters_have_promised() {
    let (mut asker, grant, _) = asking();
    let rival = Ballot { round: 9, candidate: member(2), ..grant.promised };
    assert!(reply(&mut asker, 2, PreVoteReply { promised: rival, ..grant }));
    assert!(promised(&asker) > rival);
}

#[test]
fn a_reply_to_another_round_counts_for_nothing() {
    let (mut asker, grant, _) = asking();
    assert!(!reply(&mut asker, 2, PreVoteReply { number: grant.number ^ 1, ..grant.clone() }));
    assert!(reply(&mut asker, 2, grant));
}

#[test]
fn a_voter_that_hears_the_leader_blocks_the_pre_vote_until_that_leader_grants_it() {
    let (mut asker, grant, leader) = asking();
    assert!(!reply(&mut asker, 2, PreVoteReply { leader: Some(leader), ..grant.clone() }));
    assert!(reply(&mut asker, 0, grant));
}

#[test]
fn a_reply_from_the_leader_itself_ends_the_round() {
    let (mut asker, grant, leader) = asking();
    let leading = PreVoteReply { leader: Some(leader), is_following: true, ..grant.clone() };
    assert!(!reply(&mut asker, 0, leading));
    assert!(!reply(&mut asker, 2, grant));
    assert_eq!(asker.partition.hint(member(1)).leader, Some(member(0).node));
}

#[test]
fn a_candidate_is_let_finish() {
    let (mut asker, grant, _) = asking();
    assert!(!reply(&mut asker, 2, PreVoteReply { is_candidate: true, ..grant.clone() }));
    assert!(!reply(&mut asker, 0, grant));
}

#[test]
fn a_question_that_may_have_been_lost_is_asked_again_of_those_that_have_not_voted() {
    let (mut asker, grant, leader) = asking();
    assert!(asker.effects.iter().any(|it| matches!(it, Effect::AwaitsAnswers)));
    assert!(!reply(&mut asker, 2, PreVoteReply { leader: Some(leader), ..grant }));
    asker.effects.clear();
    asker.handle(Input::Lost(&[NodeId(2)]));
    assert!(asker.take_sent(|_, _| true).is_empty());
    assert!(asker.effects.iter().any(|it| matches!(it, Effect::AwaitsAnswers)), "it still waits");
    asker.handle(Input::Lost(&[NodeId(0)]));
    let grant = grant_by(0, &mut asker);
    assert!(reply(&mut asker, 0, grant));
}

#[test]
fn a_pre_vote_does_not_wait_for_a_rival_that_has_gone_down() {
    let [_, mut asker, _] = Group::new().hosts;
    let (acceptor, rival) = (asker.partition.replica().acceptor(), member(2));
    let ballot = Ballot { round: 9, candidate: rival, ..acceptor.promised() };
    let (intents, commit) = (Box::new(acceptor.intents().clone()), acceptor.log().commit());
    asker.handle(Input::Message(rival, Message::Prepare { ballot, intents, commit }));
    start_pre_vote(&mut asker);
    let grant = grant_by(0, &mut asker);
    assert!(!reply(&mut asker, 0, grant));
    asker.effects.clear();

    asker.hear_of(rival, Health::Unwell);
    assert!(wants_turn(&mut asker));
    asker.handle(Input::ElectionTurn(None));
    let grant = grant_by(0, &mut asker);
    assert!(reply(&mut asker, 0, grant));
}

#[test]
fn a_member_that_is_only_now_replacing_a_lost_disk_is_not_the_first_successor() {
    for (leader, wiped) in [(1, 2), (2, 1)] {
        let mut hosts = Group::new().hosts;
        let [survivor, next] = hosts.get_disjoint_mut([0, leader]).expect("they differ");
        let new_disk = Member { incarnation: Incarnation(1), ..member(wiped) };
        survivor.hear_of(new_disk, Health::Well);
        next.hear_of(new_disk, Health::Well);
        // Another member is elected with the new disk, and stops leading before it has collected.
        next.handle(Input::PreVote(member(0), PreVote::Ended(promised(next))));
        start_pre_vote(next);
        let grant = grant_by(0, next);
        assert!(reply(next, 0, grant));
        while survivor.partition.hint(member(0)).leader != Some(member(leader).node) {
            survivor
                .take_sent(|to, _| to == leader)
                .into_iter()
                .for_each(|it| next.receive(0, it.1));
            next.handle(Input::Flush);
            let sent = next.take_sent(|to, _| to == 0);
            assert!(!sent.is_empty());
            sent.into_iter().for_each(|it| survivor.receive(leader, it.1));
        }
        let intents = survivor.partition.replica().acceptor().intents();
        assert!(intents.newest().1.holds_data(new_disk) && !intents.above().is_empty());
        survivor.effects.clear();

        survivor.handle(Input::PreVote(member(leader), PreVote::Ended(promised(survivor))));
        survivor.wait(0);
        assert!(wants_turn(survivor), "host {wiped} was wiped");
    }
}

#[test]
fn a_partition_that_has_lost_a_disk_soon_asks_a_voter_that_objects_again() {
    let (mut asker, grant, leader) = asking();
    assert!(!reply(&mut asker, 2, PreVoteReply { leader: Some(leader), ..grant.clone() }));
    asker.hear_of(Member { incarnation: Incarnation(1), ..leader.member }, Health::Well);
    asker.effects.clear();
    asker.wait(DETECTION.as_millis() as u64);
    assert_eq!(grant_by(2, &mut asker).number, grant.number, "late replies still count");
    assert!(reply(&mut asker, 2, grant));
}
