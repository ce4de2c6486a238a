//! The records by which a rewind links a partition's past.

use edgeward_store::feed::{Event, Record, Terms, Update};
use edgeward_store::*;

use crate::replica::*;
use crate::trade_records::restore;
use crate::trades::part;

fn fed(level: Level, state: State) -> Replica {
    let mut replica = Replica::at(level);
    replica.state = state;
    let terms = Terms { revision: 1, groups: vec![1], has_old_values: false };
    replica.apply(&Command::Feed(Update { terms, ..Update::default() }));
    replica
}

fn blank() -> State {
    State::new(Version(0), Retention::default())
}

fn records(replica: &mut Replica) -> Vec<Record> {
    let stretch = replica.state.stretch((1, None), &mut replica.pages).expect("it is sound");
    stretch.and_then(|it| it.records()).expect("they are kept, and well formed")
}

fn shop() -> Party {
    Party { keyspace: "local".into(), name: text("shop") }
}

#[test]
fn a_match_that_is_issued_with_no_keys_has_one_record() {
    for (level, ends_ms, count) in [
        (Level::FIFTH, Some(START_MS + 1000), 1),
        (Level::FIFTH, None, 0),
        (Level::FOURTH, Some(START_MS + 1000), 0),
    ] {
        let mut replica = fed(level, blank().ending_at(ends_ms));
        (0..2).for_each(|_| _ = replica.act([]));
        let told = records(&mut replica);
        assert_eq!(told.len(), count, "{level:?} {ends_ms:?}");
        assert!(told.iter().all(|it| it.event == Event::Settings && it.was_empty));
    }
    let mut replica = fed(Level::FIFTH, blank().ending_at(Some(START_MS + 1000)));
    replica.act([put("round", "0")]);
    assert!(matches!(records(&mut replica)[..], [Record { event: Event::Change(..), .. }]));
}

#[test]
fn a_part_that_only_reads_has_a_record_unless_its_whole_trade_does() {
    for (level, is_view) in [(Level::FIFTH, false), (Level::FIFTH, true), (Level::FOURTH, false)] {
        let mut replica = fed(level, blank());
        replica.act([put("rank", "1")]);
        let (id, attempt) = (replica.next_id(), replica.next_id());
        let request = TradeRequest { id, sender: None, fingerprint: 7, manner: Manner::Alone };
        let request = (!is_view).then_some(request);
        let step = TradeStep::Prepare { decider: shop(), others: Vec::new(), request };
        replica.step(attempt, Some(&part([get("rank")])), step).expect("nothing is in its way");
        replica.act([put("other", "1")]);
        replica.end(attempt, TradeStep::Commit);

        let (id, decided) = (replica.next_id(), replica.next_id());
        let fingerprint = if is_view { Decision::OF_VIEW } else { 7 };
        let (holders, verdict) = (vec![shop()], Verdict::Prepared(Prepared::default()));
        let step = TradeStep::Decide(Decision { attempt: decided, fingerprint, holders, verdict });
        replica.step(id, Some(&part([get("rank")])), step).expect("it is decided");

        let read = |it: Record| Some((it.point.version.0, it.point.step, it.held_for, it.read_by?));
        let by = |it: RequestId| Edit::Traded { attempt: it.0.to_be_bytes(), others: vec![shop()] };
        let both = [(2, 1, 1, by(attempt)), (2, 2, 0, by(decided))];
        let expected = if level == Level::FIFTH && !is_view { &both[..] } else { &[] };
        assert_eq!(Vec::from_iter(records(&mut replica).into_iter().filter_map(read)), expected);
    }
}

#[test]
fn a_restore_names_the_version_that_it_replaces_unless_that_was_lost() {
    let mut source = Replica::at(Level::FIFTH);
    (0..9).for_each(|_| _ = source.act([add("gold", 1)]));
    let image = source.state.export(b"", &mut source.pages).unwrap().unwrap();
    let lost = State::awaiting_restore(Version(5), Retention::default());
    for (level, state, writes, expected) in [
        (Level::FIFTH, blank(), 2, (Some(Version(2)), false)),
        (Level::FIFTH, blank(), 0, (Some(Version(0)), true)),
        (Level::FIFTH, lost, 0, (None, false)),
        (Level::FOURTH, blank(), 0, (None, false)),
    ] {
        let mut replica = fed(level, state);
        (0..writes).for_each(|_| _ = replica.act([add("gold", 1)]));
        replica.write(&Write::Restore(restore(1, &image, Guard::None).into())).unwrap();
        let last = records(&mut replica).pop().expect("it has a record");
        assert_eq!((&last.event, last.point.version.0, last.held_for), (&Event::Restored, 10, 0));
        assert_eq!((last.replaces, last.was_empty), expected);
    }
}

#[test]
fn a_hold_that_comes_back_from_a_salvage_is_as_old_as_the_restore() {
    let mut source = Replica::at(Level::FIFTH);
    let attempt = source.hold(add("gold", 1));
    let image = source.state.export(b"", &mut source.pages).unwrap().unwrap();
    let mut replica = fed(Level::FIFTH, State::awaiting_restore(Version(5), Retention::default()));
    let part = Restore { unsettled: image.unsettled.clone(), ..restore(1, &image, Guard::None) };
    replica.write(&Write::Restore(part.into())).unwrap();
    replica.tick(1);
    replica.act([put("other", "1")]);
    replica.end(attempt, TradeStep::Commit);
    assert_eq!(Vec::from_iter(records(&mut replica).iter().map(|it| it.held_for)), [0, 0, 1]);
}
