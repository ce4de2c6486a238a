//! A partition whose keyspace has been replaced.

use edgeward_store::*;

use crate::replica::*;
use crate::trade_records::restore;
use crate::trades::decision;

impl Replica {
    fn take_seal(&mut self) -> Result<Version, Rejection> {
        let outcome = self.write_as(RequestId::REPEATABLE, &Write::Seal);
        self.reopen();
        outcome.map(|it| it.version)
    }
}

#[test]
fn a_seal_waits_for_holds_and_then_the_version_stays() {
    let mut replica = Replica::at(Level::FOURTH);
    let (id, write) = (replica.next_id(), actions_only([put_for("lease", 10)]));
    let first = replica.write_as(id, &write);
    replica.write(&Write::ExpirePartition(Some(20))).expect("it is open");
    let held = [replica.hold(add("gold", 1)), replica.hold(get("other"))];
    for attempt in held {
        assert_eq!(replica.take_seal(), Err(Rejection::Held));
        replica.end(attempt, TradeStep::Commit);
    }
    assert_eq!(replica.take_seal(), Ok(Version(2)));

    replica.tick(100);
    assert_eq!((replica.state.next_expiry_ms(), replica.state.end_ms()), (None, None));
    let anew = Write::Restore(restore(1, &Export::default(), Guard::None).into());
    for write in [&write, &actions_only([get("lease")]), &Write::DeletePartition, &anew] {
        assert_eq!(replica.write(write), Err(Rejection::Sealed));
        assert_eq!(replica.write_as(RequestId::REPEATABLE, write), Err(Rejection::Sealed));
    }
    let (other, attempt) = (replica.next_id(), replica.next_id());
    assert_eq!(replica.prepare_as(attempt, add("gold", 1)), Err(Rejection::Sealed));
    assert_eq!(replica.send(other, decision(attempt)), Err(Rejection::Sealed));
    for read in [scan_all(), Read::Outcome(other)] {
        assert_eq!(replica.read(&read), Err(Rejection::Sealed));
    }
    assert_eq!(replica.changes(2, b""), Err(Rejection::Sealed));
    assert_eq!(replica.write_as(id, &write), first, "a retry is told what it did");
    assert_eq!(replica.take_seal(), Ok(Version(2)));
    assert_eq!(replica.state.export(b"", &mut replica.pages).unwrap().unwrap().items.len(), 2);
}

#[test]
fn a_sealed_decider_still_settles_its_trades() {
    let mut replica = Replica::at(Level::FOURTH);
    let (id, decided, late) = (replica.next_id(), replica.next_id(), replica.next_id());
    replica.send(id, decision(decided)).expect("it decides");
    replica.take_seal().expect("it holds nothing");
    let answer = replica.step(decided, None, TradeStep::Inquire);
    assert_eq!(answer.map(|it| it.results), Ok(vec![ActionResult::Committed]));
    assert_eq!(replica.step(late, None, TradeStep::Inquire), Err(Rejection::Abandoned));
    replica.end(decided, TradeStep::Clear);
    assert!(!replica.state.has_unsettled());
}

#[test]
fn a_partition_at_any_stage_is_sealed_and_then_dropped_until_it_retires() {
    let blank = || State::new(Version(4), Retention::default());
    let states = [
        blank(),
        blank().ending_at(Some(1)),
        State::deleted(Version(4), Retention::default()),
        State::awaiting_restore(Version(4), Retention::default()),
    ];
    for state in states {
        let mut replica = Replica::at(Level::FOURTH);
        replica.state = state;
        replica.write(&actions_only([put("gold", "1")])).ok();
        assert_eq!(replica.take_seal(), Ok(replica.state.version()));
        replica.write(&Write::Drop).expect("a seal lets it in");
        assert_eq!(replica.write(&actions_only([put("gold", "1")])), Err(Rejection::Sealed));
        replica.now_ms += 2 * RETENTION_MS;
        replica.apply(&Command::Retire(replica.clock()));
        assert_eq!((replica.state.stage(), replica.state.size()), (Stage::Retired, 0));
    }
}
