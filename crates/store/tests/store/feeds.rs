//! What a partition keeps for a feed, and gives its groups.

use bytes::Bytes;
use edgeward_store::feed::{Event, GroupId, OldValue, Owed, Position, Record, Terms, Update};
use edgeward_store::*;

use crate::replica::*;
use crate::trade_records::restore;

const FAST: GroupId = 1;
const SLOW: GroupId = 2;

fn terms(revision: u64, groups: &[GroupId]) -> Terms {
    Terms { revision, groups: groups.into(), has_old_values: true }
}

impl Replica {
    fn fed() -> Self {
        let mut replica = Self::at(Level::FOURTH);
        replica.act([put("old", "0")]);
        replica.update(Update { terms: terms(5, &[FAST, SLOW]), ..Update::default() });
        replica
    }

    fn update(&mut self, update: Update) {
        self.apply(&Command::Feed(update));
        self.reopen();
    }

    fn peek(&mut self, group: GroupId) -> (Vec<Record>, Position) {
        let stretch = self
            .state
            .stretch((group, None), &mut self.pages)
            .expect("it is sound")
            .expect("it is kept");
        let through = stretch.through.clone();
        (stretch.records().expect("they are well formed"), through)
    }

    /// One stretch, which is acknowledged.
    fn consume(&mut self, group: GroupId) -> Vec<(u64, Event)> {
        let (records, through) = self.peek(group);
        self.update(Update { positions: vec![(group, through)], ..Update::default() });
        records.into_iter().map(|it| (it.point.version.0, it.event)).collect()
    }
}

fn keys(event: &Event) -> Vec<Bytes> {
    let Event::Page(page) = event else { panic!("{event:?} is no page") };
    page.items.iter().map(|it| it.key.clone()).collect()
}

#[test]
fn each_put_and_deleted_key_has_its_old_value_unless_that_is_large() {
    let mut replica = Replica::fed();
    replica.act([
        put("large", vec![b'x'; 9000]),
        delete("absent"),
        add("old", 3),
        put_for("lease", 10),
    ]);
    replica.act([delete("large")]);
    replica.tick(20);
    let old_values = replica.consume(FAST).into_iter().map(|(version, event)| match event {
        Event::Change(_, old_values) => (version, old_values),
        other => panic!("{other:?}"),
    });
    let mut old_values = Vec::from_iter(old_values);
    old_values[0].1.retain(|it| *it != OldValue::Absent);
    let value = |it| vec![OldValue::Value(text(it))];
    assert_eq!(old_values, [(2, value("0")), (3, vec![OldValue::Omitted]), (4, value("1"))]);
}

#[test]
fn changes_go_once_every_group_has_them_and_a_deleted_partition_waits_for_that() {
    let mut replica = Replica::fed();
    replica.write(&Write::DeletePartition).unwrap();
    assert_eq!(replica.consume(FAST).len(), 1);
    assert_eq!(replica.consume(FAST), []);
    replica.tick(2 * RETENTION_MS);
    replica.apply(&Command::Retire(replica.clock()));
    assert_eq!((replica.state.stage(), replica.state.retirement_ms(0)), (Stage::Open, None));
    assert_eq!(replica.consume(SLOW).len(), 1);
    assert_eq!((replica.state.backlog(), replica.state.snapshot_bytes()), (None, 0));
    replica.apply(&Command::Retire(replica.clock()));
    assert_eq!(replica.state.stage(), Stage::Retired);
}

#[test]
fn an_erasure_leaves_no_value_in_any_page_and_tells_each_reader_what_it_lost() {
    const SECRET: &[u8] = b"12 Rue Imaginaire";
    let mut replica = Replica::fed();
    replica.apply(&Command::KeepChanges { until_ms: u64::MAX / 2 });
    let (id, write) = (replica.next_id(), actions_only([put("home", SECRET), get("home")]));
    replica.write_as(id, &write).unwrap();
    replica.act([put("map", SECRET.repeat(2000)), get("map"), put("home", "gone")]);
    replica.consume(FAST);
    let has_secret = |replica: &mut Replica| {
        let head = replica.seal().head;
        let mut all = replica.pages.stored.0.values().map(|it| &it[..]).chain([&head[..]]);
        all.any(|it| it.windows(SECRET.len()).any(|it| it == SECRET))
    };
    replica.write(&Write::DeletePartition).unwrap();
    assert!(has_secret(&mut replica), "a deletion keeps the changes and the results");
    replica.consume(FAST);

    replica.tick(1);
    let (own, erase) = (replica.next_id(), Write::Erase { even_if_sealed: false });
    let erased = replica.write_as(own, &erase);
    assert!(!has_secret(&mut replica));
    replica.reopen();
    assert_eq!(replica.write_as(id, &write), Err(Rejection::RequestIdExpired));
    assert_eq!(replica.changes(3, b""), Err(Rejection::ChangesGone { oldest: Version(4) }));
    assert_eq!(replica.changes(4, b"").unwrap().changes.len(), 1);
    assert!(matches!(replica.consume(FAST)[..], [(5, Event::Change(..))]));
    let told = replica.consume(SLOW);
    assert!(matches!(told[..], [(4, Event::Gap(Version(1))), (5, Event::Change(..)), _]));
    assert!(keys(&told[2].1).is_empty());
    replica.act([put("home", "new")]);
    assert_eq!((replica.write_as(own, &erase), replica.value("home")), (erased, Some(text("new"))));
}

#[test]
fn an_erasure_refuses_every_earlier_id_and_of_the_later_ones_only_those_that_applied() {
    const SECRET: &str = "12 Rue Imaginaire";
    let (mut replica, write) =
        (Replica::at(Level::FIFTH), actions_only([put("home", SECRET), get("home")]));
    let now_ms = replica.now_ms;
    let id = |after_ms: i64, number| RequestId::new(now_ms.saturating_add_signed(after_ms), number);
    let applied =
        [id(-60_000, 1), id(-2000, 1), id(-5, 1), id(5000, 1), id(14_000, 1), id(22_000, 1)];
    for id in applied {
        replica.write_as(id, &write).unwrap();
        replica.reopen();
    }
    let erase = Write::Erase { even_if_sealed: false };
    let erased = replica.write_as(id(-2000, 2), &erase);
    let head = replica.seal().head;
    let mut all = replica.pages.stored.0.values().map(|it| &it[..]).chain([&head[..]]);
    assert!(!all.any(|it| it.windows(SECRET.len()).any(|it| it == SECRET.as_bytes())));
    drop(all);
    replica.reopen();
    let lost_on_their_way = [id(-3_600_000, 2), id(-30_000, 2), id(-1, 2)];
    for id in applied.into_iter().chain(lost_on_their_way) {
        assert_eq!(replica.write_as(id, &write), Err(Rejection::RequestIdExpired), "{id:?}");
    }
    for id in [id(0, 2), id(5000, 2), id(20_000, 2)] {
        replica.write_as(id, &actions_only([put("home", "new")])).unwrap();
    }
    assert_eq!(
        (replica.write_as(id(-2000, 2), &erase), replica.value("home")),
        (erased, Some(text("new")))
    );
}

#[test]
fn a_sealed_partition_is_erased_only_by_a_caller_that_means_it() {
    let mut replica = Replica::fed();
    replica.write(&Write::Seal).unwrap();
    assert_eq!(replica.write(&Write::Erase { even_if_sealed: false }), Err(Rejection::Sealed));
    replica.write(&Write::Erase { even_if_sealed: true }).unwrap();
    assert!(replica.state.is_deleted() && replica.state.is_sealed());
}

#[test]
fn shedding_spares_the_group_that_keeps_up_and_gives_the_other_a_gap_and_all_keys() {
    let mut replica = Replica::fed();
    (0..3).for_each(|at| _ = replica.act([put(&format!("k{at}"), vec![b'x'; 600_000])]));
    (0..3).for_each(|_| assert_eq!(replica.consume(FAST).len(), 1));
    replica.act([put("new", "1")]);
    replica.update(Update { sheds: true, ..Update::default() });
    assert!(replica.state.backlog().unwrap().bytes < 100);
    assert!(matches!(replica.consume(FAST)[..], [(5, Event::Change(..))]));

    let first = replica.consume(SLOW);
    assert!(matches!(first[..2], [(4, Event::Gap(Version(1))), (5, Event::Change(..))]));
    assert_eq!((first[2].0, keys(&first[2].1)), (5, vec![text("k0")]));
    replica.act([delete("k1")]);
    let second = replica.consume(SLOW);
    assert!(matches!(second[0], (6, Event::Change(..))), "a page follows the changes before it");
    assert_eq!((second[1].0, keys(&second[1].1)), (6, ["k2", "new", "old"].map(text).into()));
    assert_eq!(replica.consume(SLOW), []);
}

#[test]
fn a_restore_follows_the_changes_before_it_and_is_followed_by_its_keys() {
    let mut replica = Replica::fed();
    let backup = replica.state.export(b"", &mut replica.pages).unwrap().unwrap();
    replica.act([put("cheat", "1")]);
    replica.write(&Write::Restore(restore(1, &backup, Guard::None).into())).unwrap();
    assert!(matches!(replica.consume(FAST)[..], [(2, Event::Change(..)), (3, Event::Restored)]));
    let state = replica.consume(FAST);
    assert_eq!((state.len(), state[0].0, keys(&state[0].1)), (1, 3, vec![text("old")]));
}

#[test]
fn a_seal_is_the_last_record_even_after_a_gap() {
    let mut replica = Replica::fed();
    for write in [Write::Seal, Write::Seal, Write::Drop] {
        replica.write_as(RequestId::REPEATABLE, &write).unwrap();
    }
    assert_eq!(replica.consume(FAST), [(2, Event::Replaced)]);
    replica.update(Update { sheds: true, ..Update::default() });
    let late = replica.consume(SLOW);
    assert_eq!((&late[0], keys(&late[1].1)), (&(2, Event::Gap(Version(1))), vec![]));
    assert_eq!(replica.state.backlog(), None);
}

#[test]
fn earlier_terms_and_positions_that_were_never_given_change_nothing() {
    let mut replica = Replica::fed();
    replica.act([put("a", "1")]);
    let ahead = Position { point: Version(3).into(), owed: Owed::Nothing };
    replica.update(Update {
        terms: terms(4, &[]),
        positions: vec![(FAST, ahead)],
        ..Update::default()
    });
    assert_eq!(replica.peek(FAST).0.len(), 1);
    replica.update(Update { terms: terms(6, &[FAST, 3]), ..Update::default() });
    assert_eq!((replica.peek(FAST).0.len(), replica.peek(3).0.len()), (1, 0));
    replica.update(Update { terms: terms(7, &[]), ..Update::default() });
    assert_eq!((replica.state.feed_revision(), replica.state.backlog()), (None, None));
}

#[test]
fn an_expiry_and_a_pin_make_records_but_no_versions_and_go_once_every_group_has_them() {
    let mut replica = Replica::fed();
    let annotate = |replica: &mut Replica, note: &'static [u8]| {
        let replaces = NoteHash::of(replica.state.note());
        replica.apply(&Command::Annotate { replaces, note: note.into() });
    };
    let now_ms = replica.clock().now_ms;
    for ttl_ms in [Some(50), Some(50), Some(900)] {
        replica.write(&Write::ExpirePartition(ttl_ms)).unwrap();
    }
    annotate(&mut replica, b"\x01\x04home");
    annotate(&mut replica, b"\x01\x04home and a move");
    let told = |replica: &mut Replica| {
        let records = replica.peek(FAST).0.into_iter();
        let told = records.map(|Record { point, settings: it, .. }| {
            let ttl_ms = it.expires_at_ms.map(|at_ms| at_ms - now_ms);
            (point.version.0, point.step, ttl_ms, it.pinned.is_some())
        });
        [FAST, SLOW].into_iter().for_each(|group| _ = replica.consume(group));
        Vec::from_iter(told)
    };
    let expected = [(1, 1, Some(50), false), (1, 2, Some(900), false), (1, 3, Some(900), true)];
    assert_eq!(told(&mut replica), expected);
    assert_eq!((replica.state.version(), replica.state.backlog()), (Version(1), None));
    replica.act([put("a", "1")]);
    replica.write(&Write::DeletePartition).unwrap();
    annotate(&mut replica, b"\x00");
    assert_eq!(
        told(&mut replica),
        [(2, 0, Some(900), true), (3, 0, None, true), (3, 1, None, false)]
    );
}

#[test]
fn guessed_deadlines_are_told_as_such_in_changes_and_in_pages() {
    let mut replica = Replica::fed();
    for write in [actions_only([put_for("lease", 70)]), Write::ExpirePartition(Some(500))] {
        let id = replica.next_id();
        replica.write_without_agreed_time(id, &write).unwrap();
    }
    let (records, lease) = (replica.peek(FAST).0, vec![(text("lease"), 70)]);
    assert_eq!(
        (&records[0].provisional, records[1].settings.provisional_ttl_ms),
        (&lease, Some(500))
    );
    replica.update(Update { sheds: true, ..Update::default() });
    let page = replica.peek(FAST).0.pop().unwrap();
    assert_eq!((page.provisional, page.settings.provisional_ttl_ms), (lease, Some(500)));
    replica.consume(FAST);
    replica.tick(10);
    let Record { event, settings, .. } = replica.peek(FAST).0.remove(0);
    assert_eq!((event, settings.provisional_ttl_ms), (Event::Settings, None));
    assert_eq!(settings.expires_at_ms, Some(replica.clock().now_ms + 500));
}

/// An election may keep an entry and lose the one before it.
#[test]
fn a_write_that_has_the_terms_in_its_own_entry_is_fed_with_no_other() {
    let mut replica = Replica::at(Level::FOURTH);
    let (id, clock) = (replica.next_id(), replica.clock());
    let body = Body::encode(&actions_only([put("first", "1")])).expect("it is small");
    let write = Command::Write { id, body: body.clone(), clock };
    let entry =
        Bytes::from([&Command::encode_terms(terms(5, &[FAST]), 0)[..], &write.encode()].concat());
    assert!(Command::is_write(&entry) && Command::is_this_write(&entry, id, &body));
    assert_eq!((Command::level(&entry), Command::decode(&entry)), (Level::FOURTH, Some(write)));
    assert!(matches!(replica.state.apply(&entry, &mut replica.pages), Ok(Some(Ok(_)))));
    assert!(matches!(replica.consume(FAST)[..], [(1, Event::Change { .. })]));
}

#[test]
fn a_trades_part_tells_how_many_versions_passed_while_it_held_its_keys() {
    let mut replica = Replica::fed();
    let attempt = replica.hold(add("gold", 1));
    replica.act([put("a", "1")]);
    replica.prepare_as(attempt, add("gold", 1)).expect("it is a repeat");
    replica.act([put("b", "1")]);
    replica.end(attempt, TradeStep::Commit);
    replica.act([put("c", "1")]);
    assert_eq!(Vec::from_iter(replica.peek(FAST).0.iter().map(|it| it.held_for)), [0, 0, 2, 0]);
}

#[test]
#[should_panic(expected = "it waits for the group")]
fn open_bug_a_deleted_partition_retires_beside_a_group_that_nobody_reads() {
    let mut replica = Replica::fed();
    replica.write(&Write::DeletePartition).unwrap();
    replica.consume(FAST);
    replica.tick(100 * RETENTION_MS);
    assert!(replica.state.retirement_ms(RETENTION_MS).is_some(), "it waits for the group");
}
