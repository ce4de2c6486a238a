//! Host 1 has been told that its leader has stopped, and asks the others.

use edgeward_partition::Input;
use edgeward_paxos::{Ballot, Message, Slot};
use edgeward_schema::{KnownLeader, PeerMessage, PreVote, PreVoteReply};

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
    let number = match asker.take_sent(|to, _| to == 2).pop() {
        Some((_, PeerMessage::Failover(_, it))) if let PreVote::Question { number, .. } = *it => {
            number
        }
        other => panic!("{other:?} is no question"),
    };
    let grant = PreVoteReply { number, promised: ballot, ..PreVoteReply::default() };
    (asker, grant, KnownLeader { member: member(0), boot: 0, ballot })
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

/// That may have won, and a feed's new group waits for such replicas.
#[test]
fn a_voter_counts_as_leaderless_as_soon_as_its_candidate_is_down() {
    let (mut voter, grant, _) = asking();
    let ballot = Ballot { round: 9, candidate: member(2), ..grant.promised };
    let intents = Box::new(voter.partition.replica().acceptor().intents().clone());
    voter.handle(Input::Message(member(2), Message::Prepare { ballot, intents, commit: Slot(0) }));
    assert!(promised(&voter) == ballot && !voter.is_overdue());
    voter.lose(2);
    assert!(voter.is_overdue());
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

/// The candidate has restarted and forgotten its intent, and only its ballot has spread.
#[test]
fn a_candidate_that_is_in_no_live_intent_blocks_no_pre_vote() {
    let [_, mut asker, _] = Group::new().hosts;
    let ballot = Ballot { round: 9, candidate: member(3), ..promised(&asker) };
    let intents = Box::new(asker.partition.replica().acceptor().intents().clone());
    let prepare = Message::Prepare { ballot, intents, commit: Slot(0) };
    asker.handle(Input::Message(member(3), prepare));
    start_pre_vote(&mut asker);
    let Some((_, PeerMessage::Failover(_, question))) = asker.take_sent(|to, _| to == 2).pop()
    else {
        panic!("it asked nothing");
    };
    let PreVote::Question { number, .. } = *question else { panic!("{question:?}") };
    assert!(reply(&mut asker, 2, PreVoteReply { number, promised: ballot, ..Default::default() }));
}
