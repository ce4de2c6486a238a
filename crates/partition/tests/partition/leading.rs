//! What a leader answers, and when.

use bytes::Bytes;
use edgeward_partition::{Effect, Input, Priority};
use edgeward_paxos::{Ballot, Message, Slot};
use edgeward_schema::feed::Feed;
use edgeward_schema::{Answer, Descriptor, Failure, Operation, PreVote};
use edgeward_store::{
    Body, Command, Finding, Found, Level, MemoryPages, NoteHash, Party, RequestId, Retention,
    State, TradeStep, Version,
};

use crate::group::{ALL, Group, get, start_pre_vote};
use crate::host::{EPOCH_MS, Host, member};

fn size_found(answer: Option<&Result<Answer, Failure>>) -> Option<usize> {
    match answer? {
        Ok(Answer::Found(Found { finding: Finding::Item(item), .. })) => {
            Some(item.as_ref().map_or(0, |item| item.value.len()))
        }
        other => panic!("{other:?} is no answer to a get"),
    }
}

fn last(host: &Host) -> Slot {
    host.partition.replica().acceptor().log().last()
}

#[test]
fn a_leader_answers_neither_a_write_nor_a_read_on_its_own_vote() {
    let mut group = Group::new();
    let put = group.put("a", 1);
    let keys = [put, get("a")].map(|operation| group.hosts[0].request(operation));
    assert!(keys.iter().all(|key| group.hosts[0].answer(*key).is_none()));
    group.exchange(&[0, 1]);
    assert!(keys.iter().all(|key| matches!(group.hosts[0].answer(*key), Some(Ok(_)))));
}

#[test]
fn a_retry_waits_for_the_slot_of_its_original() {
    let mut group = Group::new();
    let (put, before) = (group.put("a", 1), last(&group.hosts[0]));
    let [original, retry] = [put.clone(), put].map(|put| group.hosts[0].request(put));
    group.exchange(&ALL);
    let leader = &group.hosts[0];
    assert_eq!(last(leader), before.next());
    assert!(leader.answer(original).is_some() && leader.answer(original) == leader.answer(retry));
}

/// The first one's votes may have been cast before another leader acknowledged a write.
#[test]
fn a_repeatable_write_takes_no_slot_that_was_proposed_before_it_came() {
    let mut group = Group::new();
    let Operation::Write { body, .. } = group.put("a", 1) else { unreachable!() };
    let write = Operation::Write { id: RequestId::REPEATABLE, body };
    let before = last(&group.hosts[0]);
    let [first, second] = [write.clone(), write].map(|it| group.hosts[0].request(it));
    group.exchange(&ALL);
    let leader = &group.hosts[0];
    assert_eq!(last(leader), before.next().next());
    assert_ne!(leader.answer(first), leader.answer(second));
}

#[test]
fn a_leader_that_is_outbid_gives_its_requests_back_unanswered() {
    let mut group = Group::new();
    let put = group.put("a", 1);
    let leader = &mut group.hosts[0];
    let keys = [put, get("a")].map(|operation| leader.request(operation));
    let acceptor = leader.partition.replica().acceptor();
    let promised = Ballot { round: 9, candidate: member(1), ..acceptor.promised() };
    let question = PreVote::Question { number: 1, promised, intents: acceptor.intents().clone() };
    leader.handle(Input::PreVote(member(1), question));
    assert!(!leader.partition.is_leading());
    for key in keys {
        assert!(leader.effects.iter().any(|it| matches!(it, Effect::Reroute(it) if *it == key)));
        assert!(leader.answer(key).is_none());
    }
}

#[test]
fn a_committed_write_to_an_evicted_state_is_answered_when_its_pages_have_been_read() {
    let mut group = Group::new();
    group.write("a", 4000, &ALL);
    group.hosts[0].evict();
    let (put, before) = (group.put("a", 1), group.commit(0));
    let key = group.hosts[0].request(put);
    group.exchange(&ALL);
    assert_eq!(group.commit(0), before.next());
    // A checkpoint in between must keep the slot that is not applied.
    let leader = &mut group.hosts[0];
    leader.handle(Input::Checkpoint);
    for _head_and_leaf in 0..2 {
        assert!(leader.partition.is_stalled() && leader.answer(key).is_none());
        leader.finish_reads();
    }
    assert!(!leader.partition.is_stalled() && matches!(leader.answer(key), Some(Ok(_))));
}

/// The new leader has all that the read needs in memory, but that is older than a write which the
/// old leader acknowledged, and which is behind a slot that waits for another leaf.
#[test]
fn a_new_leader_answers_no_read_and_starts_no_watch_while_an_inherited_slot_waits_for_the_disk() {
    let mut group = Group::new();
    ('a'..='l').for_each(|key| group.write(&key.to_string(), 8000, &ALL));
    group.hosts[1].evict();
    group.write("l", 1, &ALL);
    for put in [group.put("a", 2), group.put("l", 3)] {
        group.hosts[0].request(put);
    }
    group.exchange(&ALL);

    let ballot = group.hosts[0].partition.replica().acceptor().promised();
    (1..3).for_each(|at| group.hosts[at].handle(Input::PreVote(member(0), PreVote::Ended(ballot))));
    start_pre_vote(&mut group.hosts[1]);
    group.exchange(&[1, 2]);
    let read = group.hosts[1].request(get("l"));
    let watch = Operation::Changes { after: Default::default(), prefix: "".into() };
    let watch = group.hosts[1].request(watch);
    group.exchange(&[1, 2]);
    let leader = &mut group.hosts[1];
    assert!(leader.partition.is_leading() && leader.partition.is_stalled());
    assert!(leader.answer(read).is_none() && leader.answer(watch).is_none());
    leader.finish_all_reads();
    assert_eq!(size_found(leader.answer(read)), Some(3));
    assert!(leader.answer(watch).is_some());
}

/// As when a silent zone comes back while its partitions wait for their repair. This one is in use on a node
/// that stops, so it still goes before those that are idle.
#[test]
fn a_partition_that_lacks_no_disk_gives_up_an_urgent_turn_and_waits_for_a_lesser_one() {
    let mut group = Group::new();
    group.hosts[0].begin_to_leave();
    let mut effects_of_turn = |priority| {
        group.hosts[0].effects.clear();
        group.hosts[0].handle(Input::PlacementTurn(priority));
        std::mem::take(&mut group.hosts[0].effects)
    };
    let effects = effects_of_turn(Priority::Critical);
    assert!(matches!(effects[..], [Effect::WantsPlacementTurn(Priority::Drain)]), "{effects:?}");
    let effects = effects_of_turn(Priority::Drain);
    assert!(effects.iter().any(|it| matches!(it, Effect::Placed(..))), "{effects:?}");
}

/// Otherwise it is told of no loss, and never sends the introduction again.
#[test]
fn an_idle_leader_awaits_the_answer_of_a_member_that_says_it_is_behind() {
    let mut group = Group::new();
    let leader = &mut group.hosts[0];
    leader.effects.clear();
    let behind = Message::Behind { stamp: Ballot::default(), matched: Slot(0) };
    leader.handle(Input::Message(member(1), behind));
    assert!(leader.partition.replica().is_waiting());
    assert!(leader.effects.iter().any(|it| matches!(it, Effect::AwaitsAnswers)));
}

/// No node of this release could lead at that level. Its stop shows what the slot was stamped with.
#[test]
#[should_panic(expected = "level 64 cannot be decoded")]
fn the_first_write_after_the_catalog_has_risen_raises_the_partition() {
    let mut group = Group::new();
    group.write("before", 1, &ALL);
    group.hosts[0].set_level(64);
    group.write("after", 1, &ALL);
}

/// A member that does not speak trades would stop at such a slot, and only the catalog says that there is none.
#[test]
fn a_leader_whose_catalog_lags_logs_no_step_of_a_trade_and_does_not_refuse_it() {
    let mut group = Group::new();
    let Operation::Write { id, body } = group.put("gold", 1) else { unreachable!() };
    let decider = Party { keyspace: "local".into(), name: "other".into() };
    let body =
        Body::of_trade(Some(&body), TradeStep::Prepare { decider, others: vec![], request: None });
    let (before, leader) = (last(&group.hosts[0]), &mut group.hosts[0]);
    leader.set_level(Level::default().number());
    let prepare = leader.request(Operation::Write { id, body });
    assert!(
        leader.effects.iter().any(|it| matches!(it, Effect::RetryLater(key) if *key == prepare))
    );
    assert_eq!((last(leader), leader.answer(prepare)), (before, None));

    leader.set_level(Level::TRADES.number());
    leader.handle(Input::Request(prepare));
    group.settle(&ALL);
    assert!(matches!(group.hosts[0].answer(prepare), Some(Ok(Answer::Written(_)))));
}

/// An election may keep any entry and lose those before it, so each is applied here with no other.
#[test]
fn the_entry_that_changes_a_fed_partition_has_its_record_with_no_other() {
    let pin = |_: &mut Group| Operation::Pin { site: Some("z0-s0".into()), id: None };
    for change in [pin, |group: &mut Group| group.put("a", 1)] {
        let mut group = Group::new();
        let (change, leader) = (change(&mut group), &mut group.hosts[0]);
        let keyspace = Descriptor::of(leader.partition.replica().acceptor().intents().floor())
            .keyspace
            .to_owned();
        let mut feed = Feed { revision: 1, ..Feed::default() };
        feed.add_group("stats", 1);
        leader.set_level(4);
        leader.change_catalog(|it| _ = it.feeds.insert(keyspace, feed));
        let mut state = State::new(Version(0), Retention::default());
        let (log, pages) =
            (leader.partition.replica().acceptor().log(), &mut MemoryPages::default());
        let note = leader.partition.survey().state().unwrap().note().to_vec().into();
        let before = log.last();
        state
            .apply(&Command::Annotate { replaces: NoteHash::of(&[]), note }.encode(), pages)
            .unwrap();
        let key = leader.request(change);
        group.exchange(&[0]);
        let leader = &group.hosts[0];
        assert!(last(leader) > before, "{:?}", leader.answer(key));
        let entry = &leader.partition.replica().acceptor().log().get(last(leader)).unwrap().value;
        state.apply(&Bytes::copy_from_slice(entry), pages).unwrap();
        assert!(state.backlog().is_some_and(|it| it.since_ms >= EPOCH_MS), "it has no record");
    }
}
