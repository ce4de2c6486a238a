//! The sum of a partition's trades, and the restores in place that it keeps out.

use edgeward_store::limits::MAX_PARTNERS;
use edgeward_store::*;

use crate::replica::*;
use crate::trades::{decision, part};

fn export(replica: &mut Replica) -> Export {
    let page = replica.state.export(b"", &mut replica.pages).expect("no page is damaged");
    page.expect("it is open")
}

pub(crate) fn restore(mark: u64, image: &Export, guard: Guard) -> Restore {
    Restore {
        mark,
        number: 0,
        is_last: true,
        replaces: Replaces::Anything,
        source: image.summary.clone(),
        items: image.items.clone(),
        provisional_ttls_ms: [].into(),
        unsettled: Default::default(),
        terms: Some(Terms { guard, trades: image.trades.clone() }),
    }
}

impl Replica {
    fn obstacle(&mut self, part: Restore) -> Option<Obstacle> {
        self.now_ms += 1;
        let outcome = self.write(&Write::Restore(part.into()));
        self.now_ms += 1;
        self.reopen();
        match outcome {
            Ok(_) => None,
            Err(Rejection::NotRestored(obstacle)) => Some(obstacle),
            Err(other) => panic!("a restore gave {other:?}"),
        }
    }

    fn refuses(&mut self, image: &Export) -> bool {
        let obstacle = self.obstacle(restore(self.now_ms, image, Guard::SameTrades));
        obstacle.inspect(|it| assert!(matches!(it, Obstacle::Traded(_)), "{it:?}")).is_some()
    }

    fn trade_with(&mut self, name: &str) {
        let (attempt, decider) =
            (self.next_id(), Party { keyspace: "local".into(), name: text(name) });
        let prepare = TradeStep::Prepare { decider, others: Vec::new(), request: None };
        self.step(attempt, Some(&part([add("gold", 1)])), prepare).expect("nothing is in its way");
        self.end(attempt, TradeStep::Commit);
        self.end(attempt, TradeStep::Clear);
    }
}

#[test]
fn only_what_is_half_of_something_keeps_a_restore_out() {
    type Change = fn(&mut Replica);
    let changes: [(Change, bool); 8] = [
        (|it| drop(it.act([put("gold", "7")])), false),
        (|it| drop(it.write(&Write::DeletePartition)), false),
        (
            |it| {
                let attempt = it.hold(add("gold", 1));
                it.end(attempt, TradeStep::Release);
            },
            false,
        ),
        (
            |it| {
                let attempt = it.hold(get("gold"));
                it.end(attempt, TradeStep::Commit);
            },
            false,
        ),
        (|it| it.trade_with("bob"), true),
        (
            |it| {
                let (id, attempt) = (it.next_id(), it.next_id());
                it.send(id, decision(attempt)).expect("it decides");
            },
            true,
        ),
        (|it| drop(it.act([put("~transfer/out/1", "sword")])), true),
        (|it| drop(it.act([delete("~transfer/out/2")])), true),
    ];
    for (number, (change, is_refused)) in changes.into_iter().enumerate() {
        let mut replica = Replica::at(Level::FOURTH);
        replica.act([put("gold", "1"), put("~transfer/out/2", "shield")]);
        replica.trade_with("bob");
        let image = export(&mut replica);
        change(&mut replica);
        let before = export(&mut replica);
        assert_eq!(replica.refuses(&image), is_refused, "change {number}");
        assert_eq!(
            export(&mut replica).trades,
            if is_refused { before.trades } else { image.trades }
        );
    }
}

#[test]
fn a_restore_that_has_waited_for_a_hold_meets_its_trade() {
    let mut replica = Replica::at(Level::FOURTH);
    replica.act([put("gold", "1")]);
    let (image, attempt) = (export(&mut replica), replica.hold(add("gold", 1)));
    let whole = restore(1, &image, Guard::SameTrades);
    let probe = Restore { number: Restore::PROBE, ..whole.clone() };
    assert_eq!(replica.obstacle(probe.clone()), Some(Obstacle::Overtaken));
    assert_eq!(replica.write(&Write::Restore(whole.clone().into())), Err(Rejection::Held));
    replica.end(attempt, TradeStep::Commit);
    let traded = replica.state.trades().map(|it| Obstacle::Traded(it.into()));
    assert_eq!([replica.obstacle(probe), replica.obstacle(whole)], [traded.clone(), traded]);
    assert_eq!(replica.value("gold"), Some(text("2")));
}

#[test]
fn an_accepted_loss_loads_the_sum_with_its_first_part() {
    let mut replica = Replica::at(Level::FOURTH);
    replica.trade_with("bob");
    let early = export(&mut replica);
    replica.trade_with("eve");
    let late = export(&mut replica);
    let first = Restore { is_last: false, ..restore(1, &early, Guard::AcceptLoss) };
    assert_eq!(replica.obstacle(first), None);
    assert_eq!([replica.refuses(&late), replica.refuses(&early)], [true, false]);
    assert_eq!(replica.state.trades(), early.trades);
}

#[test]
fn an_image_from_below_level_4_goes_back_only_if_nothing_changed_below_it() {
    for is_changed in [false, true] {
        let mut replica = Replica::at(Level::THIRD);
        replica.act([put("gold", "1")]);
        let image = export(&mut replica);
        assert_eq!(image.trades, None);
        if is_changed {
            replica.trade_with("bob");
        }
        replica.level = Level::FOURTH;
        replica.act([put("gold", "5")]);
        assert_eq!(replica.refuses(&image), is_changed);
        replica.trade_with("bob");
        assert!(replica.refuses(&image));
    }
}

#[test]
fn a_later_generation_has_the_sum_and_a_lost_one_is_not_asked() {
    let mut first = Replica::at(Level::FOURTH);
    first.act([put("gold", "1")]);
    let early = export(&mut first);
    first.trade_with("bob");
    let late = export(&mut first);
    let mut next = Replica::at(Level::FOURTH);
    next.state = next.state.having_traded(late.trades.as_ref().map(|it| it.sum));
    next.reopen();
    assert_eq!([next.refuses(&early), next.refuses(&late)], [true, false]);
    let mut lost = Replica::at(Level::FOURTH);
    lost.state = State::awaiting_restore(Version(9), Retention::default());
    assert!(!lost.refuses(&late));
}

#[test]
fn a_finished_match_never_comes_back_in_place() {
    let mut replica = Replica::at(Level::FOURTH);
    replica.state = replica.state.ending_at(Some(START_MS + 1000));
    replica.act([put("gold", "1")]);
    let image = export(&mut replica);
    replica.write(&Write::DeletePartition).expect("it is open");
    for guard in [Guard::SameTrades, Guard::AcceptLoss] {
        assert_eq!(replica.obstacle(restore(1, &image, guard)), Some(Obstacle::Finished));
    }
    assert!(replica.state.is_finished());
}

#[test]
fn it_names_its_last_partners_once_each_and_says_when_it_forgot_one() {
    let mut replica = Replica::at(Level::FOURTH);
    for number in (0..=MAX_PARTNERS).chain([3]) {
        replica.now_ms += 1;
        replica.trade_with(&number.to_string());
    }
    let record = replica.state.trades().expect("it counts");
    let names = Vec::from_iter(record.partners.iter().map(|it| it.party.name.clone()));
    let expected = [3].into_iter().chain((1..=MAX_PARTNERS).rev().filter(|it| *it != 3));
    assert_eq!(names, Vec::from_iter(expected.map(|it| text(&it.to_string()))));
    assert_eq!(
        (record.partners[0].at_ms, record.forgotten_until_ms),
        (replica.now_ms, START_MS + 1)
    );
}

#[test]
fn only_a_backup_is_told_what_the_sum_was_before_each_trade() {
    let mut replica = Replica::at(Level::FOURTH);
    replica.apply(&Command::KeepChanges { until_ms: START_MS + 1000 });
    let sums = ["bob", "eve"].map(|name| {
        replica.act([put("gold", "1")]);
        let before = replica.state.trades().expect("it counts").sum;
        replica.trade_with(name);
        Edit::SumBefore(before)
    });
    let told = |it: Changes| {
        let edits = it.changes.into_iter().flat_map(|it| it.edits);
        Vec::from_iter(edits.filter(|it| matches!(it, Edit::SumBefore(_) | Edit::ErasedAt(_))))
    };
    let all = replica.state.changes_and_trades(Version(0), b"other", &mut replica.pages);
    assert_eq!(told(all.unwrap().unwrap()), sums);
    assert_eq!(told(replica.changes(0, b"").unwrap()), []);
}

#[test]
fn a_restore_that_has_finished_does_not_overtake_a_later_one() {
    let (mut replica, image) = (Replica::at(Level::FOURTH), Export::default());
    assert_eq!(replica.obstacle(restore(1, &image, Guard::None)), None);
    let later = Restore { is_last: false, ..restore(2, &image, Guard::SameTrades) };
    assert_eq!(replica.obstacle(later), None);
    assert_eq!(replica.obstacle(restore(1, &image, Guard::None)), Some(Obstacle::Done));
}
