//! Both ends of a snapshot, from the leader to host 2.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_partition::{Effect, Haste, Input, Item, Line, Partition, StoredRecord};
use edgeward_paxos::{Ballot, Configuration, Floor, Message, Snapshot};
use edgeward_schema::{PeerMessage, PreVote, Row, SnapshotStep, decode};
use edgeward_store::{PageId, State};
use edgeward_topology::NodeId;

use crate::group::{ALL, Group, start_pre_vote};
use crate::host::{Host, member};

const TURN: Input = Input::SnapshotTurn(Line { to: NodeId(2), haste: Haste::None });
const VALUE_BYTES: usize = 64 << 10;
const PIECE_BYTES: usize = 256 << 10;

/// All hosts hold `shared` large values, and host 2 has then `missed` some more. All are evicted, and
/// the leader has just found that it must send a snapshot.
fn behind(shared: usize, missed: usize) -> Group {
    behind_after(Group::new(), shared, missed)
}

fn behind_after(mut group: Group, shared: usize, missed: usize) -> Group {
    for number in 0..shared + missed {
        let between = if number < shared { &ALL[..] } else { &ALL[..2] };
        group.write(&format!("k{number}"), VALUE_BYTES, between);
    }
    group.hosts.iter_mut().for_each(Host::evict);
    group.hosts[0].handle(Input::Lost(&[NodeId(2)]));
    group.settle(&ALL);
    let effects = std::mem::take(&mut group.hosts[0].effects);
    assert!(effects.iter().any(|it| matches!(it, Effect::WantsSnapshotTurn(..))));
    group.hosts.iter_mut().for_each(Host::evict);
    group
}

fn take_steps(host: &mut Host) -> Vec<SnapshotStep> {
    let sent = host.take_sent(|_, message| matches!(message, PeerMessage::SnapshotStep(..)));
    let open = |(_, message)| match message {
        PeerMessage::SnapshotStep(_, step) => *step,
        other => unreachable!("{other:?} was not picked"),
    };
    sent.into_iter().map(open).collect()
}

fn take_step(host: &mut Host) -> SnapshotStep {
    let [step] = take_steps(host).try_into().expect("it has sent one step");
    step
}

fn charged(host: &Host) -> usize {
    let charge =
        |it: &Effect| if let Effect::SnapshotCharge { bytes, .. } = it { *bytes } else { 0 };
    host.effects.iter().map(charge).sum()
}

/// Gives the leader a turn, lets it read, and returns what it sends.
fn turn(group: &mut Group) -> SnapshotStep {
    group.hosts[0].handle(TURN);
    group.hosts[0].finish_all_reads();
    take_step(&mut group.hosts[0])
}

/// A shard holds an offer back until the head has been read.
fn give_offer(group: &mut Group, offer: SnapshotStep) {
    let receiver = &mut group.hosts[2];
    receiver.call(|partition, env| partition.load_head(env));
    receiver.disk.finish_reads();
    receiver.handle(Input::Snapshot(member(0), offer));
    receiver.disk.rest();
}

/// Makes the receiver's engine durable, and lets it notice.
fn finish_flush(group: &mut Group) {
    group.hosts[2].disk.flushes.1 = group.hosts[2].disk.flushes.0;
    group.hosts[2].wait(100);
}

/// The offer has been made, and the leader has been asked for pages. Returns the offered pages.
fn offer_and_ask(group: &mut Group) -> BTreeSet<PageId> {
    let offer = turn(group);
    let SnapshotStep::Offer { snapshot, .. } = &offer else { panic!("{offer:?} is no offer") };
    let pages = State::open(&snapshot.image).expect("it is a head").page_ids();
    give_offer(group, offer);
    let want = take_step(&mut group.hosts[2]);
    group.hosts[0].handle(Input::Snapshot(member(2), want));
    pages.into_iter().collect()
}

/// Sends pieces for as long as the leader has any, and returns their pages.
fn send_the_rest(group: &mut Group) -> Vec<Bytes> {
    let mut all = Vec::new();
    loop {
        group.hosts[0].handle(TURN);
        group.hosts[0].finish_all_reads();
        let Some(SnapshotStep::Pages(pages)) = take_steps(&mut group.hosts[0]).pop() else {
            return all;
        };
        all.extend(pages.iter().cloned());
        group.hosts[2].handle(Input::Snapshot(member(0), SnapshotStep::Pages(pages)));
    }
}

#[test]
fn a_small_state_is_offered_with_its_pages_once_they_have_been_read() {
    let mut group = behind(0, 3);
    let leader = &mut group.hosts[0];
    leader.handle(TURN);
    assert_eq!(leader.disk.asked, [Item::Head].into());
    assert!(charged(leader) > VALUE_BYTES, "turns would be given out faster than they are paid");
    leader.finish_reads();
    // The leader must not take the receiver for silent, since it has not been sent anything.
    leader.wait(6000);
    assert!(take_steps(leader).is_empty());
    leader.finish_reads();
    let offer = take_step(leader);
    assert!(matches!(&offer, SnapshotStep::Offer { pages, .. } if pages.len() == 3));
    give_offer(&mut group, offer);
    finish_flush(&mut group);
    assert_eq!(group.commit(2), group.commit(0));
}

/// The next leader would have to begin the snapshot again, and may soon shed the partition in its turn.
#[test]
fn a_saturated_leader_fills_a_member_that_is_well_before_it_hands_off() {
    let mut group = behind(0, 3);
    let is_leading = |host: &Host| host.partition.replica().leader().is_some();
    group.hosts[0].wait(11_000);
    group.hosts[0].saturate();
    group.hosts[0].handle(Input::SheddingTurn);
    assert!(group.hosts[0].effects.iter().any(|it| matches!(it, Effect::BackgroundMoveBegan)));
    group.settle(&ALL);
    assert!(is_leading(&group.hosts[0]), "it left a member without the state");
    let offer = turn(&mut group);
    give_offer(&mut group, offer);
    finish_flush(&mut group);
    group.settle(&ALL);
    assert!(is_leading(&group.hosts[1]));
}

#[test]
fn only_one_piece_is_read_at_a_time_and_each_byte_is_charged_once() {
    let mut group = behind(0, 20);
    offer_and_ask(&mut group);
    let leader = &mut group.hosts[0];
    (0..5).for_each(|_| leader.handle(TURN));
    assert!((1..=PIECE_BYTES / VALUE_BYTES + 1).contains(&leader.disk.asked.len()));
    assert!((PIECE_BYTES..PIECE_BYTES + VALUE_BYTES).contains(&charged(leader)));
    assert!(take_steps(leader).is_empty());

    leader.effects.retain(|it| !matches!(it, Effect::WantsSnapshotTurn(..)));
    leader.disk.finish_reads();
    leader.handle(Input::PagesRead);
    assert!(leader.disk.asked.is_empty(), "it read on without a turn");
    assert!(leader.effects.iter().any(|it| matches!(it, Effect::WantsSnapshotTurn(..))));
    let SnapshotStep::Pages(first) = take_step(leader) else { panic!("that was no piece") };
    let sent: usize = first.iter().chain(&send_the_rest(&mut group)).map(Bytes::len).sum();
    assert_eq!(sent / VALUE_BYTES, 20);
    assert!((sent..sent + VALUE_BYTES).contains(&charged(&group.hosts[0])));
}

#[test]
fn offered_pages_outlive_the_writes_that_replace_them_until_the_snapshot_is_over() {
    let mut group = behind(0, 20);
    let (offered, commit) = (offer_and_ask(&mut group), group.commit(0));
    (0..20).for_each(|number| group.write(&format!("k{number}"), VALUE_BYTES, &ALL));
    group.hosts[0].evict();
    assert!(!send_the_rest(&mut group).is_empty());
    assert_eq!(group.hosts[2].disk.pages(), offered);
    finish_flush(&mut group);
    assert!(group.commit(2) >= commit);
    group.settle(&ALL);

    // The checkpoint finds the state evicted, and must read the head to know what is spare.
    let leader = &mut group.hosts[0];
    leader.wait(6000);
    leader.finish_all_reads();
    leader.evict();
    leader.handle(Input::Checkpoint);
    assert!(leader.disk.pages().is_superset(&offered));
    leader.finish_all_reads();
    let needed = State::open(&leader.disk.items[&Item::Head]).unwrap().page_ids();
    assert_eq!(leader.disk.pages(), needed.into_iter().collect());
}

#[test]
fn a_refill_is_written_once_and_installed_only_when_its_pages_and_their_row_are_durable() {
    let mut group = behind(0, 20);
    let offered = offer_and_ask(&mut group);
    send_the_rest(&mut group);
    let disk = &group.hosts[2].disk;
    let row: Row = decode(&disk.items[&Item::Row]).unwrap();
    assert!(disk.logged_pages().is_empty() && disk.flushes.0 == 1);
    assert_eq!((BTreeSet::from_iter(row.spare), row.through.0), (offered, disk.log.len() as u64));

    take_steps(&mut group.hosts[2]);
    group.hosts[2].wait(2000);
    assert!(group.commit(2) < group.commit(0));
    let sign_of_life = take_step(&mut group.hosts[2]);
    assert!(matches!(sign_of_life, SnapshotStep::Want { pages, .. } if pages.is_empty()));
    finish_flush(&mut group);
    assert_eq!(group.commit(2), group.commit(0));
}

#[test]
fn below_level_4_a_refill_goes_through_the_log() {
    let mut group = behind(0, 20);
    group.hosts[2].set_level(3);
    let offered = offer_and_ask(&mut group);
    send_the_rest(&mut group);
    assert_eq!(group.hosts[2].disk.logged_pages(), offered);
    assert_eq!(group.commit(2), group.commit(0));
}

#[test]
fn a_receiver_asks_only_for_what_it_lacks_and_logs_what_it_has() {
    let mut group = behind(20, 2);
    let own = group.hosts[2].disk.pages();
    let offered = offer_and_ask(&mut group);
    assert!(send_the_rest(&mut group).iter().all(|page| !own.contains(&PageId::of(page))));
    assert!(group.commit(2) < group.commit(0), "its own pages are not in its log yet");
    for _ in 0..2 {
        assert!((1..=17).contains(&group.hosts[2].disk.asked.len()), "it reads 1 MiB at a time");
        group.hosts[2].finish_all_reads();
        group.hosts[2].wait(10);
    }
    assert_eq!(group.commit(2), group.commit(0));
    assert_eq!(group.hosts[2].disk.logged_pages(), offered);
}

#[test]
fn a_receiver_asks_for_a_page_of_its_own_that_has_rotted() {
    let mut group = behind(17, 1);
    let rotten = *group.hosts[2].disk.pages().first().unwrap();
    group.hosts[2].disk.items.insert(Item::Page(rotten), "rot".into());
    offer_and_ask(&mut group);
    send_the_rest(&mut group);
    take_steps(&mut group.hosts[2]);
    for _ in 0..2 {
        group.hosts[2].finish_all_reads();
        group.hosts[2].wait(1000);
    }
    assert!(group.commit(2) < group.commit(0));
    let want = take_steps(&mut group.hosts[2]).pop();
    assert!(matches!(want, Some(SnapshotStep::Want { pages, .. }) if pages == [rotten]));
}

#[test]
fn a_receiver_that_was_evicted_meanwhile_still_deletes_its_old_pages() {
    let mut group = Group::new();
    group.write("k0", VALUE_BYTES, &ALL);
    let mut group = behind_after(group, 0, 20);
    let old = group.hosts[2].disk.pages();
    let offered = offer_and_ask(&mut group);
    assert!(!old.is_empty() && old.is_disjoint(&offered));
    group.hosts[2].evict();
    send_the_rest(&mut group);
    assert_eq!(group.hosts[2].disk.asked, [Item::Head].into());
    group.hosts[2].finish_all_reads();
    assert_eq!(group.commit(2), group.commit(0));
    group.hosts[2].handle(Input::Checkpoint);
    assert_eq!(group.hosts[2].disk.pages(), offered);
}

#[test]
fn a_sender_ignores_a_repeated_question_and_pages_that_it_never_offered() {
    let mut group = behind(0, 20);
    let offered = offer_and_ask(&mut group);
    send_the_rest(&mut group);
    for (pages, asked_us) in [(Vec::from_iter(offered), 1), (vec![PageId(7)], u64::MAX)] {
        group.hosts[0].handle(Input::Snapshot(member(2), SnapshotStep::Want { pages, asked_us }));
        assert!(send_the_rest(&mut group).is_empty());
    }
}

/// The row says that the head is orphaned, and the first record after it installs a snapshot.
#[test]
fn a_replay_reads_the_head_of_a_dropped_state_before_it_installs_another() {
    let mut group = Group::new();
    group.write("k0", VALUE_BYTES, &ALL);
    let host = &mut group.hosts[2];
    host.evict();
    let (id, floor) =
        (host.partition.replica().id(), host.partition.replica().acceptor().intents().floor());
    let configuration = Configuration::new(vec![vec![member(0)]]);
    let without = Floor { ballot: floor.ballot.next_hop(), configuration, ..floor.clone() };
    host.handle(Input::Message(member(0), Message::Collect(Box::new(without))));
    host.handle(Input::Checkpoint);
    assert_eq!(host.disk.pages().len(), 1, "the head has not been read");

    host.disk.asked.clear();
    host.partition = Partition::from_row(id, decode(&host.disk.items[&Item::Row]).unwrap());
    assert!(!host.call(Partition::load_head));
    assert!(host.disk.finish_reads());
    host.call(Partition::resume_replay);
    assert!(host.call(Partition::load_head));
    host.handle(Input::Checkpoint);
    assert_eq!(Vec::from_iter(host.disk.items.keys()), [&Item::Row]);
}

/// A row lists the state's own pages as spare if it was saved while a snapshot was being sent, or
/// during a start. The orphaned head makes them spare once more, so they must still be there then.
#[test]
fn a_member_that_returns_does_not_look_for_pages_that_it_deleted_while_its_head_was_orphaned() {
    let mut group = behind(20, 2);
    let SnapshotStep::Offer { mut snapshot, pages } = turn(&mut group) else { panic!("no offer") };
    let host = &mut group.hosts[2];
    host.handle(Input::Checkpoint);
    let mut row: Row = decode(&host.disk.items[&Item::Row]).unwrap();
    row.spare = host.disk.pages().into_iter().collect();
    host.partition = Partition::from_row(host.partition.replica().id(), row);

    let floor = host.partition.replica().acceptor().intents().floor();
    let configuration = Configuration::new(vec![vec![member(0)]]);
    let without = Floor { ballot: floor.ballot.next_hop(), configuration, ..floor.clone() };
    snapshot.ballot = without.ballot.next_hop();
    host.handle(Input::Message(member(0), Message::Collect(Box::new(without))));
    host.handle(Input::Checkpoint);
    host.finish_all_reads();

    host.handle(Input::Snapshot(member(0), SnapshotStep::Offer { snapshot, pages }));
    host.finish_all_reads();
    assert!(host.disk.log.iter().any(|it| matches!(it, StoredRecord::PageNames(_))));
}

#[test]
fn a_refill_waits_for_a_flush_only_while_its_receiver_serves_clients() {
    let is_installed_at_once = |puts_repairs_first| {
        let mut group = behind(0, 3);
        group.hosts.iter_mut().for_each(|host| host.set_level(4));
        if puts_repairs_first {
            group.hosts[2].put_repairs_first();
        }
        let offer = turn(&mut group);
        give_offer(&mut group, offer);
        let receiver = &group.hosts[2];
        let logged = receiver.disk.log.iter().filter(|it| matches!(it, StoredRecord::Page(_)));
        let is_installed = receiver.partition.replica().acceptor().log().commit().0 > 0;
        assert_eq!(logged.count() > 0, is_installed);
        is_installed
    };
    assert_eq!([false, true].map(is_installed_at_once), [false, true]);
}

#[test]
fn an_offer_that_was_lost_waits_for_another_turn() {
    let mut group = behind(0, 3);
    turn(&mut group);
    let leader = &mut group.hosts[0];
    leader.effects.clear();
    leader.handle(Input::Lost(&[NodeId(2)]));
    leader.finish_all_reads();
    assert!(take_steps(leader).is_empty(), "thousands of partitions would do so at once");
    assert!(leader.effects.iter().any(|it| matches!(it, Effect::WantsSnapshotTurn(..))));
    let offer = turn(&mut group);
    assert!(matches!(&offer, SnapshotStep::Offer { pages, .. } if pages.is_empty()));
    give_offer(&mut group, offer);
    group.settle(&ALL);
    let piece = turn(&mut group);
    assert!(charged(&group.hosts[0]) > 3 * VALUE_BYTES);
    group.hosts[2].handle(Input::Snapshot(member(0), piece));
    finish_flush(&mut group);
    assert_eq!(group.commit(2), group.commit(0));
}

#[test]
fn a_leader_that_has_been_outbid_repeats_no_offer() {
    let mut group = behind(0, 3);
    turn(&mut group);
    let leader = &mut group.hosts[0];
    let ballot = leader.partition.replica().acceptor().promised();
    let promised = Ballot { round: ballot.round + 1, candidate: member(1), ..ballot };
    let floor = Box::new(leader.partition.replica().acceptor().intents().floor().clone());
    leader.handle(Input::Message(member(1), Message::Refused { promised, floor }));
    assert!(leader.partition.replica().leader().is_none());
    leader.effects.clear();
    leader.handle(Input::Lost(&[NodeId(2)]));
    assert!(!leader.effects.iter().any(|it| matches!(it, Effect::WantsSnapshotTurn(..))));
}

#[test]
fn a_candidate_does_not_wait_for_a_snapshot_that_the_failed_leader_left_unfinished() {
    let mut group = behind(0, 20);
    offer_and_ask(&mut group);
    let [_, voter, asker] = &mut group.hosts;
    let ballot = asker.partition.replica().acceptor().promised();
    asker.handle(Input::PreVote(member(0), PreVote::Ended(ballot)));
    start_pre_vote(asker);
    asker.take_sent(|to, _| to == 1).into_iter().for_each(|(_, it)| voter.receive(2, it));
    voter.take_sent(|to, _| to == 2).into_iter().for_each(|(_, it)| asker.receive(1, it));
    assert!(asker.partition.replica().is_candidate());
    asker.wait(3000);
    assert!(!asker.partition.replica().is_candidate());
}

fn behind_with_large_head(level: u32) -> Group {
    let mut group = Group::new();
    group.hosts.iter_mut().for_each(|host| host.set_level(level));
    // Each leaf has three such keys at most, and the head has the whole first key of each.
    (0..2000).for_each(|it| group.write(&format!("{it:p>1024}"), 8000, &ALL[..2]));
    behind_after(group, 0, 0)
}

#[test]
fn a_large_head_is_sent_in_pieces_and_outlasts_their_loss() {
    let mut group = behind_with_large_head(5);
    let outline = turn(&mut group);
    assert!(matches!(&outline, SnapshotStep::Outline { slices, .. } if slices.len() > 2));
    give_offer(&mut group, outline);
    for number in 0..1000 {
        group.settle(&ALL);
        group.hosts[0].handle(TURN);
        group.hosts[0].finish_all_reads();
        let Some(step) = take_steps(&mut group.hosts[0]).pop() else { break };
        let SnapshotStep::Pages(pages) = &step else { panic!("it has been offered") };
        assert!(pages.iter().map(Bytes::len).sum::<usize>() < PIECE_BYTES + VALUE_BYTES);
        let lost = Input::Lost(&[NodeId(0)]);
        group.hosts[2].handle(if number % 7 == 1 {
            lost
        } else {
            Input::Snapshot(member(0), step)
        });
    }
    finish_flush(&mut group);
    assert_eq!(group.commit(2), group.commit(0));
}

/// The outbox holds a snapshot until a sync, and its offer may be replaced meanwhile.
#[test]
fn the_snapshot_of_an_earlier_offer_is_not_sent_with_the_slices_of_a_later() {
    let mut group = behind_with_large_head(5);
    let SnapshotStep::Outline { snapshot, .. } = turn(&mut group) else { panic!("no outline") };
    let leader = &mut group.hosts[0];
    let own = Snapshot { image: leader.disk.items[&Item::Head].clone(), ..*snapshot };
    let mut others = [(); 3].map(|()| own.clone());
    others[0].chosen.through.0 -= 1;
    others[1].ballot = own.ballot.next_hop();
    others[2].image = own.image.slice(1..);
    for (snapshot, steps) in others.into_iter().map(|it| (it, 0)).chain([(own, 1)]) {
        leader.handle(Input::SnapshotReleased(member(2), Box::new(snapshot)));
        assert_eq!(take_steps(leader).len(), steps);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it grows with the partition")]
    fn a_large_head_is_sent_in_pieces_at_level_4() {
        let offer = turn(&mut behind_with_large_head(4));
        assert!(matches!(offer, SnapshotStep::Outline { .. }), "it grows with the partition");
    }
}
