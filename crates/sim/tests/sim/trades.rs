//! Transactions across partitions.

mod answers;
mod confinement;
mod deciders;
mod endings;
mod expiry;
mod full;
mod lines;
mod neighbours;
mod order;
mod request_ids;
mod restores;
mod result_times;

use edgeward_node::{
    Address, Answer, Failure, Fate, IssuedName, Level, Listing, Operation, WriteOff,
};
use edgeward_paxos::Mistake;
use edgeward_sim::{Cluster, Harm, Plan, Sink, Violation, run_bank};
use edgeward_store::{
    Action, ActionResult, Compare, Condition, Finding, Found, Read, Rejection, RequestId, Test,
    Transaction, Version, Write,
};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

/// It is in the third zone, and holds no account.
const COORDINATOR: NodeId = NodeId(6);
const RESULT_TTL_MS: u64 = 20_000;

type Outcome = Result<Result<Answer, Failure>, Violation>;

/// Ada, who decides, has 100 gold. Bob has none, in another zone.
struct Market {
    cluster: Cluster,
    ada: Address,
    bob: Address,
    zones: [u16; 2],
}

fn calm() -> Plan {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    (plan.result_ttl_ms, plan.settings.placement.follow) = (RESULT_TTL_MS, false);
    plan
}

fn making(mistake: Option<Mistake>, mut plan: Plan) -> Plan {
    plan.mistake = mistake;
    plan
}

impl Market {
    fn open() -> Result<Self, Violation> {
        Self::open_in([0, 1], calm())
    }

    fn open_in(zones: [u16; 2], plan: Plan) -> Result<Self, Violation> {
        let cluster = Cluster::start(plan)?;
        let [ada, bob] =
            ["ada", "bob"].map(|it| Address::new(cluster.address(0).keyspace().clone(), it.into()));
        let mut market = Self { cluster, ada: ada.clone(), bob: bob.clone(), zones };
        for (zone, at, gold) in [(zones[0], ada, 100), (zones[1], bob, 0)] {
            market
                .write(3 * zone, &at, &Write::Transaction(add("gold", gold)))?
                .expect("it is calm");
        }
        // The coordinator learns where the two are.
        let first = market.payment(0);
        market.ask(first)?.ok();
        market.cluster.wait(500).map(|()| market)
    }

    fn payment(&mut self, amount: i64) -> Operation {
        let parts = [(&self.ada, add("gold", -amount)), (&self.bob, add("gold", amount))];
        self.cluster.draw_trade(COORDINATOR, &parts)
    }

    fn ask(&mut self, trade: Operation) -> Outcome {
        self.cluster.ask_as(None, COORDINATOR, &self.ada, trade)
    }

    fn write(&mut self, node: u16, at: &Address, write: &Write) -> Outcome {
        let write = self.cluster.identify(write);
        self.cluster.ask_as(None, NodeId(node), at, write)
    }

    fn read(&mut self, node: u16, at: &Address) -> Result<Result<Option<i64>, Failure>, Violation> {
        let get = Operation::Read(Read::Get { key: "gold".into() });
        Ok(self.cluster.ask_as(None, NodeId(node), at, get)?.map(|answer| match answer {
            Answer::Found(Found { finding: Finding::Item(item), .. }) => {
                item.and_then(|it| String::from_utf8_lossy(&it.value).parse().ok())
            }
            other => panic!("a get gave {other:?}"),
        }))
    }

    /// What Bob has, once it is checked that Ada has the rest.
    fn paid(&mut self) -> Result<i64, Violation> {
        let (ada, bob) = (self.read(0, &self.ada.clone())?, self.read(3, &self.bob.clone())?);
        let paid = bob.expect("it is served").expect("it has the key");
        assert_eq!(ada, Ok(Some(100 - paid)));
        Ok(paid)
    }

    /// Begins to pay Bob one gold, and returns the call when Ada's leader has just proposed the decision.
    fn pay_until_proposed(&mut self) -> Result<usize, Violation> {
        let payment = self.payment(1);
        self.ask_until_proposed(payment)
    }

    fn ask_until_proposed(&mut self, trade: Operation) -> Result<usize, Violation> {
        self.ask_until_logged(trade, &self.ada.clone(), self.zones[0])
    }

    fn ask_until_logged(
        &mut self,
        trade: Operation,
        at: &Address,
        zone: u16,
    ) -> Result<usize, Violation> {
        let call = self.cluster.begin_asking(None, COORDINATOR, &self.ada, trade);
        let (id, zone) = (at.id(), self.cluster.zone(ZoneId(zone)));
        let logged = |it: &Cluster| {
            let last = |node| Some(it.node(node)?.replica(id)?.acceptor().log().last());
            zone.iter().filter_map(last).max()
        };
        let before = logged(&self.cluster);
        self.cluster.wait_until(|it| logged(it) > before).map(|()| call)
    }

    /// Pays Bob one gold, and cuts his zone off just when that is decided, so that his key stays held.
    fn pay_and_cut_off(&mut self) -> Result<(), Violation> {
        let call = self.pay_until_proposed()?;
        self.cluster.isolate(self.cluster.zone(ZoneId(self.zones[1])));
        self.cluster.wait_until(|it| it.answer_to(call).is_some())?;
        assert_eq!(self.cluster.answer_to(call), Some(&Err(Failure::TimedOut)));
        assert_eq!(self.read(3 * self.zones[0], &self.ada.clone())?, Ok(Some(99)));
        Ok(())
    }

    fn bobs_version(&mut self, key: &'static str) -> Result<Version, Violation> {
        let get = Operation::Read(Read::Get { key: key.into() });
        match self.cluster.ask_as(None, NodeId(3), &self.bob, get)? {
            Ok(Answer::Found(Found { finding: Finding::Item(Some(it)), .. })) => Ok(it.version),
            other => panic!("a get gave {other:?}"),
        }
    }

    /// Gives up the first zone's partition, as `lost restore` does.
    fn write_off(&mut self, at: &Address) -> Result<(), Violation> {
        self.cluster.fence_first_zone(false, false)?;
        let catalog = self.cluster.node(COORDINATOR).expect("it runs").catalog().clone();
        let (home, key) = Listing::place(at, &catalog).expect("it is a client's");
        let get = Operation::Read(Read::Get { key });
        let Ok(Answer::Found(Found { finding: Finding::Item(Some(entry)), .. })) =
            self.cluster.ask_as(None, COORDINATOR, &home, get)?
        else {
            panic!("the directory survives a zone")
        };
        let Operation::Write { id, .. } = self.cluster.identify(&Write::DeletePartition) else {
            unreachable!()
        };
        let how = WriteOff::new(&catalog.topology.zone(ZoneId(0)).name, false, id.issued_ms());
        let body = Listing::decode(&entry).expect("it is an entry").write_off(how);
        self.cluster
            .ask_as(None, COORDINATOR, &home, Operation::Write { id, body })?
            .expect("so it takes this");
        self.cluster.fence_first_zone(true, false)
    }

    /// A partition that has a hold or a decision does not retire.
    fn check_retires(&mut self, at: &Address) -> Result<(), Violation> {
        self.write(COORDINATOR.0, at, &Write::DeletePartition)?.expect("nothing is held");
        self.cluster.wait(2 * RESULT_TTL_MS)?;
        assert!(self.is_absent(at)?);
        Ok(())
    }

    /// `at` is the keyspace's only partition, and has been deleted.
    fn drop_keyspace_of(&mut self, at: &Address) -> Result<(), Violation> {
        self.cluster.wait(140_000)?;
        assert!(self.is_absent(at)?);
        self.cluster.set_keyspace(at.keyspace(), None)
    }

    fn is_absent(&mut self, at: &Address) -> Result<bool, Violation> {
        Ok(self.cluster.ask_as(None, COORDINATOR, at, Operation::Locate)?
            == Err(Failure::NoSuchPartition))
    }
}

fn add(key: &'static str, delta: i64) -> Transaction {
    let enough =
        Condition { key: key.into(), test: Test::Integer(Compare::GreaterOrEqual, -delta) };
    Transaction { conditions: vec![enough], actions: vec![Action::Add { key: key.into(), delta }] }
}

#[test]
fn a_bank_stays_whole_and_in_one_order_through_any_faults() {
    let setting =
        |name, usual| std::env::var(name).map_or(usual, |it| it.parse().expect("it is a number"));
    let (first, seeds) = (setting("BANK_FIRST_SEED", 0), setting("BANK_SEEDS", 6));
    let sink = || (seeds == 1).then(|| Box::new(|line: &str| println!("{line}")) as Sink);
    let run =
        |seed| run_bank(Plan::draw(seed), sink()).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let applied: usize = (first..first + seeds).map(run).sum();
    println!("{applied} trades applied");
    assert!(applied as u64 > 10 * seeds, "only {applied} trades applied");
}

#[test]
fn a_trade_is_whole_and_applies_once_whenever_its_coordinator_dies() -> Result<(), Violation> {
    let (mut market, mut outcomes) = (Market::open()?, Vec::new());
    for after_ms in (0..200).step_by(2) {
        // It learns where the two are, so that each round takes the same steps.
        let (nothing, before) = (market.payment(0), market.paid()?);
        market.ask(nothing)?.expect("the cluster is calm");
        market.cluster.wait(300)?;
        let payment = market.payment(1);
        market.cluster.begin_asking(None, COORDINATOR, &market.ada, payment.clone());
        market.cluster.wait(after_ms)?;
        market.cluster.inflict_for(Harm::Kill.on(COORDINATOR), 1000);
        market.cluster.wait(4000)?;
        outcomes.push(market.paid()? - before);
        market.ask(payment)?.expect("a retry succeeds");
        assert_eq!(market.paid()?, before + 1);
    }
    outcomes.dedup();
    assert_eq!(outcomes, [0, 1]);

    market.check_retires(&market.ada.clone())?;
    market.check_retires(&market.bob.clone())?;
    market.cluster.finish()
}

#[test]
fn a_decision_outlasts_its_result_and_its_partitions_deletion() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let actions = vec![Action::Put { key: "gold".into(), value: "5".into(), ttl_ms: None }];
    market
        .write(3, &bob, &Write::Transaction(Transaction { conditions: vec![], actions }))?
        .expect("it is calm");
    market.pay_and_cut_off()?;
    market.write(0, &ada, &Write::DeletePartition)?.expect("a decider holds nothing");
    market.cluster.wait(3 * RESULT_TTL_MS)?;
    assert_eq!(market.read(3, &bob)?.map_err(|it| it.fate()), Err(Fate::Retry));
    market.write(3, &bob, &Write::Transaction(add("gems", 1)))?.expect("other keys go on");
    assert!(!market.is_absent(&ada)?);

    market.cluster.heal();
    market.cluster.wait(20_000)?;
    assert_eq!(market.read(3, &bob)?, Ok(Some(6)));
    assert!(market.is_absent(&ada)?);
    market.cluster.finish()
}

#[test]
fn a_dark_participant_refuses_a_trade_and_holds_nobody_up() -> Result<(), Violation> {
    for (dark, node) in [(0, 3), (1, 0)] {
        let mut market = Market::open()?;
        market.cluster.inflict(Harm::Kill.on(market.cluster.zone(ZoneId(dark))));
        market.cluster.wait(10_000)?;
        let payment = market.payment(1);
        assert_eq!(market.ask(payment)?.map_err(|it| it.fate()), Err(Fate::Retry));
        let other = [market.bob.clone(), market.ada.clone()][dark as usize].clone();
        market.read(node, &other)?.expect("its key is free");
    }
    Ok(())
}

#[test]
fn a_failure_is_the_result_of_every_attempt_and_an_id_serves_one_trade() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let refund = market.payment(-1);
    let first = market.ask(refund.clone())?;
    assert!(
        matches!(&first, Ok(Answer::Written(it)) if it.failed_condition == Some(1)),
        "{first:?}"
    );
    let payment = market.payment(7);
    let Ok(Answer::Written(written)) = market.ask(payment.clone())? else { panic!("it is calm") };
    assert_eq!(written.results, [93, 7].map(|sum| ActionResult::Added { sum }));
    assert_eq!(market.ask(refund.clone())?, first);

    let (Operation::Trade(mut other), Operation::Trade(used)) = (payment, refund) else {
        unreachable!()
    };
    other.id = used.id;
    assert_eq!(
        market.ask(Operation::Trade(other))?,
        Err(Failure::Rejected(Rejection::RequestIdReused))
    );
    assert_eq!(market.paid()?, 7);
    Ok(())
}

#[test]
fn a_repeat_with_its_parts_in_another_order_does_not_apply_again() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let Operation::Trade(mut trade) = market.payment(7) else { unreachable!() };
    market.ask(Operation::Trade(trade.clone()))?.expect("it is calm");
    trade.parts.reverse();
    let reused = Err(Failure::Rejected(Rejection::RequestIdReused));
    assert_eq!(market.ask(Operation::Trade(trade))?, reused);
    assert_eq!(market.paid()?, 7);
    Ok(())
}

#[test]
fn a_trade_that_only_reads_creates_no_name() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let nobody = Address::new(market.ada.keyspace().clone(), "nobody".into());
    let get =
        || Transaction { conditions: vec![], actions: vec![Action::Get { key: "gold".into() }] };
    let read = market.cluster.draw_trade(COORDINATOR, &[(&nobody, get()), (&market.ada, get())]);
    let Ok(Answer::Written(read)) = market.ask(read)? else { panic!("the cluster is calm") };
    assert!(
        matches!(&read.results[..], [ActionResult::Got(None), ActionResult::Got(Some(it))] if it.value == "100")
    );
    assert!(market.is_absent(&nobody)?);
    Ok(())
}

#[test]
fn a_failed_condition_leaves_no_partition_once_its_result_has_expired() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let names @ [decider, holder, lone, revived] = &["decider", "holder", "lone", "revived"]
        .map(|it| Address::new(market.ada.keyspace().clone(), it.into()));
    let parts = [(decider, add("gold", -1)), (holder, add("gold", 1))];
    let (trade, debit) =
        (market.cluster.draw_trade(COORDINATOR, &parts), Write::Transaction(add("gold", -1)));
    for answer in [
        market.ask(trade.clone())?,
        market.write(0, lone, &debit)?,
        market.write(0, revived, &debit)?,
    ] {
        assert!(matches!(answer, Ok(Answer::Written(it)) if it.failed_condition == Some(0)));
    }
    let credit = Write::Transaction(add("gold", 5));
    market.write(0, revived, &credit)?.expect("the cluster is calm");
    market.cluster.wait(2 * RESULT_TTL_MS)?;
    for name in names {
        assert_eq!(market.is_absent(name)?, name != revived, "{name:?}");
    }
    market.write(0, decider, &credit)?.expect("the cluster is calm");
    assert_eq!(market.ask(trade)?, Err(Failure::Rejected(Rejection::RequestIdExpired)));
    assert_eq!([market.read(0, decider)?, market.read(0, revived)?], [Ok(Some(5)), Ok(Some(5))]);
    market.cluster.finish()
}

#[test]
fn a_create_or_a_pin_keeps_an_empty_partition_until_it_is_next_deleted() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let topology = market.cluster.node(COORDINATOR).expect("it runs").catalog().topology.clone();
    let site = |node| topology.site(topology.node(NodeId(node)).unwrap().site).name.clone();
    let pin = |node| Operation::Pin { site: Some(site(node)), id: None };
    let controls =
        [("created", Operation::Create { site: site(0) }), ("near", pin(0)), ("far", pin(3))]
            .map(|(name, it)| (Address::new(market.ada.keyspace().clone(), name.into()), it));
    for write in [Write::Transaction(add("gold", -1)), Write::DeletePartition] {
        for (at, control) in &controls {
            market.write(0, at, &write)?.expect("it is calm");
            market.cluster.ask_as(None, NodeId(0), at, control.clone())?.expect("it is calm");
        }
        market.cluster.wait(2 * RESULT_TTL_MS)?;
        for (at, _) in &controls {
            assert!(!market.is_absent(at)?, "{at:?} after {write:?}");
        }
    }
    for (at, _) in &controls {
        market.write(0, at, &Write::DeletePartition)?.expect("it is calm");
    }
    market.cluster.wait(2 * RESULT_TTL_MS)?;
    for (at, _) in &controls {
        assert!(market.is_absent(at)?, "{at:?}");
    }
    market.cluster.finish()
}

#[test]
fn a_conditional_write_that_is_refused_leaves_no_partition() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let at = Address::new(market.ada.keyspace().clone(), "refused".into());
    let debit = market.cluster.identify(&Write::Transaction(add("gold", -1)));
    let Operation::Write { id, body } = debit else { unreachable!() };
    let early = Operation::Write { id: RequestId::new(id.issued_ms() + 3_600_000, 1), body };
    assert_eq!(
        market.cluster.ask_as(None, NodeId(0), &at, early)?,
        Err(Failure::RequestIdFromFuture)
    );
    assert!(market.is_absent(&at)?);
    market.cluster.wait(2 * RESULT_TTL_MS)?;
    assert!(market.is_absent(&at)?);
    market.cluster.finish()
}

#[test]
fn a_hold_waits_for_a_dark_decider_until_that_is_back_or_written_off() -> Result<(), Violation> {
    for (is_written_off, mistake, expected) in
        [(false, None, 1), (true, None, 0), (false, Some(Mistake::ReleasingInDoubt), 0)]
    {
        let mut market = Market::open_in([0, 1], making(mistake, calm()))?;
        market.pay_until_proposed()?;
        market.cluster.isolate(market.cluster.zone(ZoneId(0)));
        market.cluster.wait(2 * RESULT_TTL_MS)?;
        let (ada, bob) = (market.ada.clone(), market.bob.clone());
        assert_eq!(market.read(0, &ada)?, Ok(Some(99)));
        assert_eq!(market.read(3, &bob)?.is_err(), mistake.is_none());
        if is_written_off {
            market.write_off(&ada)?;
        } else {
            market.cluster.heal();
        }
        market.cluster.wait(20_000)?;
        assert_eq!(market.read(3, &bob)?, Ok(Some(expected)));
        // The decision that was written off comes back too late to do anything.
        market.cluster.heal();
        market.cluster.wait(10_000)?;
        assert_eq!(market.read(3, &bob)?, Ok(Some(expected)));
    }
    Ok(())
}

#[test]
fn a_decision_ends_once_its_holder_is_written_off() -> Result<(), Violation> {
    let mut market = Market::open_in([1, 0], calm())?;
    market.pay_and_cut_off()?;
    market.cluster.wait(10_000)?;
    market.write_off(&market.bob.clone())?;
    market.check_retires(&market.ada.clone())
}

#[test]
fn a_decision_waits_for_its_last_holder() -> Result<(), Violation> {
    for (mistake, expected) in [(None, Some(1)), (Some(Mistake::ClearingForOneHolder), Some(0))] {
        let mut market = Market::open_in([0, 1], making(mistake, calm()))?;
        let (ada, bob) = (market.ada.clone(), market.bob.clone());
        let eve = Address::new(ada.keyspace().clone(), "eve".into());
        market.write(1, &eve, &Write::Transaction(add("gold", 0)))?.expect("it is calm");
        let parts = [(&ada, add("gold", -2)), (&bob, add("gold", 1)), (&eve, add("gold", 1))];
        let payout = market.cluster.draw_trade(COORDINATOR, &parts);
        market.ask_until_proposed(payout)?;
        market.cluster.inflict(Harm::Kill.on(COORDINATOR));
        market.cluster.isolate(market.cluster.zone(ZoneId(1)));
        market.cluster.wait(20_000)?;
        assert_eq!(market.read(0, &eve)?, Ok(Some(1)));
        market.cluster.heal();
        market.cluster.wait(20_000)?;
        assert_eq!(market.read(3, &bob)?, Ok(expected));
    }
    Ok(())
}

#[test]
fn a_hold_whose_deciders_keyspace_is_dropped_ends_and_no_later_keyspace_commits_it()
-> Result<(), Violation> {
    for has_existed in [false, true] {
        let mut market = Market::open()?;
        let (bob, fair) = (market.bob.clone(), Address::new("event".into(), "fair".into()));
        market.cluster.set_keyspace("event", Some(Tolerance::LOCAL))?;
        if has_existed {
            market.write(0, &fair, &Write::DeletePartition)?.expect("it is calm");
        }
        let parts = [(&fair, add("prizes", 1)), (&bob, add("gold", 1))];
        market.cluster.wait(1000)?;
        let prize = market.cluster.draw_trade(COORDINATOR, &parts);
        market.ask_until_logged(prize.clone(), &bob, 1)?;
        market.cluster.inflict_for(Harm::Kill.on(COORDINATOR), 1000);
        market.cluster.isolate(market.cluster.zone(ZoneId(1)));
        market.drop_keyspace_of(&fair)?;
        assert!(market.read(3, &bob)?.is_err());

        market.cluster.heal();
        market.cluster.wait(20_000)?;
        assert_eq!(market.read(3, &bob)?, Ok(Some(0)));
        market.cluster.set_keyspace("event", Some(Tolerance::LOCAL))?;
        market.write(0, &fair, &Write::Transaction(add("gold", 1)))?.expect("the name is free");
        // A decision of the first attempt that came only now would have this ID too.
        let Operation::Trade(mut late) = prize else { unreachable!() };
        late.parts.truncate(1);
        assert_eq!(
            market.ask(Operation::Trade(late))?,
            Err(Failure::Rejected(Rejection::RequestIdExpired))
        );
        market.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_decision_ends_although_one_holders_keyspace_has_been_dropped() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let fair = Address::new("season".into(), "fair".into());
    market.cluster.set_keyspace("season", Some(Tolerance::LOCAL))?;
    market.write(0, &fair, &Write::Transaction(add("gold", 0)))?.expect("it is calm");
    let parts = [(&ada, add("gold", -2)), (&bob, add("gold", 1)), (&fair, add("gold", 1))];
    let payout = market.cluster.draw_trade(COORDINATOR, &parts);
    market.ask_until_proposed(payout)?;
    market.cluster.isolate(market.cluster.zone(ZoneId(1)));
    market.write(0, &fair, &Write::DeletePartition)?.expect("its hold soon ends");
    market.drop_keyspace_of(&fair)?;
    market.cluster.heal();
    market.check_retires(&ada)?;
    assert_eq!(market.read(3, &bob)?, Ok(Some(1)));
    market.cluster.finish()
}

#[test]
fn a_match_whose_lifetime_ends_under_a_hold_is_forgotten_with_its_decision() -> Result<(), Violation>
{
    let mut market = Market::open()?;
    let it = market.cluster.issue(Tolerance::LOCAL, NodeId(3), 5000)?;
    market.bob = market.cluster.address(it).clone();
    let look =
        Transaction { conditions: vec![], actions: vec![Action::Get { key: "score".into() }] };
    let parts = [(&market.bob, look), (&market.ada, add("gold", 1))];
    let [prize, late] = [(); 2].map(|()| market.cluster.draw_trade(COORDINATOR, &parts));
    market.ask_until_proposed(prize)?;
    market.cluster.isolate(market.cluster.zone(ZoneId(1)));
    market.cluster.wait(10_000)?;
    market.cluster.heal();
    market.cluster.wait(5000)?;
    assert_eq!(market.ask(late)?, Err(Failure::Rejected(Rejection::Finished)));
    assert_eq!(market.read(0, &market.ada.clone())?, Ok(Some(101)));
    market.check_retires(&market.ada.clone())?;
    market.cluster.await_forgetting()
}

/// Its name might be issued only after an inquirer had taken `finished` for a fence.
#[test]
fn nothing_is_held_until_a_match_that_is_to_decide_has_been_found() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let holder = market.cluster.issue(Tolerance::LOCAL, NodeId(3), 60_000)?;
    let decider = market.cluster.issue(Tolerance::LOCAL, NodeId(0), 90_000)?;
    let [decider, held] = [decider, holder].map(|it| market.cluster.address(it).clone());
    let parts = [(&held, add("gold", 1)), (&decider, add("gold", 1))];
    let trade = market.cluster.draw_trade(COORDINATOR, &parts);
    market.cluster.isolate(market.cluster.zone(ZoneId(0)));
    market.cluster.begin_asking(None, COORDINATOR, &market.ada, trade);
    market.cluster.wait(150)?;
    market.cluster.inflict(Harm::Kill.on(COORDINATOR));
    assert_eq!(market.read(3, &held)?, Ok(None));
    Ok(())
}

#[test]
fn the_bank_catches_planted_mistakes() {
    for mistake in [Mistake::ReadingPartsApart, Mistake::CommittingUnasked] {
        let run = |seed| {
            run_bank(making(Some(mistake), Plan::draw(seed).with_players(false, false)), None)
        };
        let first = (0..1000).find(|seed| matches!(run(*seed), Err(Violation::WrongAnswer(_))));
        println!("seed {first:?} caught {mistake:?}");
        assert!(first.is_some(), "{mistake:?} went unnoticed");
    }
}

#[test]
fn a_new_disk_learns_the_level_at_which_the_cluster_was_founded() -> Result<(), Violation> {
    let mut cluster = Cluster::new(calm(), None);
    cluster.wait(5000)?;
    cluster.wipe(COORDINATOR);
    cluster.wait(5000)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
    cluster.wait(5000)?;
    for catalog in cluster.all().iter().map(|it| cluster.node(it).expect("it runs").catalog()) {
        assert_eq!((catalog.version, catalog.level), (0, Level::NEWEST));
    }
    Ok(())
}

#[test]
fn a_cluster_at_the_first_level_refuses_trades() -> Result<(), Violation> {
    let mut plan = calm();
    plan.settings.limits.level = Level::default();
    let mut market = Market::open_in([0, 1], plan)?;
    let payment = market.payment(1);
    assert_eq!((market.ask(payment)?, market.paid()?), (Err(Failure::NoTradesYet), 0));
    Ok(())
}

/// Bob's zone is cut off at each moment of a payment. Whoever is told meanwhile that it applied writes him a receipt.
#[test]
fn a_write_that_follows_a_trade_has_a_later_version() -> Result<(), Violation> {
    let (mut market, mut stages) = (Market::open()?, Vec::new());
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    for after_ms in (0..200).step_by(20) {
        let (payment, before) = (market.payment(1), market.paid()?);
        let Operation::Trade(trade) = &payment else { unreachable!() };
        let outcome = Operation::Read(Read::Outcome(trade.id));
        let call = market.ask_until_proposed(payment)?;
        market.cluster.wait(after_ms)?;
        market.cluster.isolate(market.cluster.zone(ZoneId(1)));
        market.cluster.wait(300)?;
        let is_told = market.cluster.ask_as(None, NodeId(0), &ada, outcome.clone())?.is_ok()
            || matches!(market.cluster.answer_to(call), Some(Ok(_)));
        market.write(3, &bob, &Write::Transaction(add("receipts", 1)))?.expect("other keys go on");
        market.cluster.heal();
        market.cluster.wait(8000)?;
        assert_eq!(market.paid()?, before + 1);
        let is_in_order = market.bobs_version("gold")? < market.bobs_version("receipts")?;
        assert!(is_in_order || !is_told, "the later write has the earlier version");
        stages.push(is_told);
        let Ok(Answer::Found(found)) = market.cluster.ask_as(None, NodeId(0), &ada, outcome)?
        else {
            panic!("it is served")
        };
        assert!(matches!(found.finding, Finding::Outcome(Some(Ok(_)))), "{found:?}");
    }
    stages.dedup();
    assert_eq!(stages, [false, true]);
    market.cluster.finish()
}

/// Eve has paid all that she had, so the retry fails her condition, and asks the decider without waiting for Bob.
#[test]
fn a_retry_gets_its_result_only_once_every_part_has_its_version() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let (ada, bob) = (market.ada.clone(), market.bob.clone());
    let eve = Address::new(ada.keyspace().clone(), "eve".into());
    market.write(1, &eve, &Write::Transaction(add("gold", 1)))?.expect("it is calm");
    let parts = [(&ada, add("gold", -1)), (&bob, add("gold", 2)), (&eve, add("gold", -1))];
    let gift = market.cluster.draw_trade(COORDINATOR, &parts);
    market.ask_until_proposed(gift.clone())?;
    market.cluster.isolate(market.cluster.zone(ZoneId(1)));
    assert_eq!(market.read(0, &eve)?, Ok(Some(0)));
    let early = market.cluster.ask_as(None, NodeId(0), &ada, gift.clone())?;
    assert_eq!(early.map_err(|it| it.fate()), Err(Fate::Unknown));
    market.cluster.heal();
    market.cluster.wait(8000)?;
    let Ok(Answer::Written(written)) = market.ask(gift)? else { panic!("it is calm again") };
    assert_eq!(written.results, [99, 2, 0].map(|sum| ActionResult::Added { sum }));
    market.cluster.finish()
}

#[test]
fn a_trade_cannot_issue_a_name_that_holds_its_own_id() -> Result<(), Violation> {
    let mut market = Market::open()?;
    let Operation::Trade(mut trade) = market.payment(0) else { unreachable!() };
    let name = IssuedName { prefix: b"match", zone: "nowhere", lifetime_ms: 1 << 40, id: trade.id };
    let forged = Address::new(market.ada.keyspace().clone(), name.encode());
    trade.parts.truncate(1);
    trade.parts[0].address = forged.clone();
    let reused = Err(Failure::Rejected(Rejection::RequestIdReused));
    assert_eq!(market.ask(Operation::Trade(trade))?, reused);
    assert!(market.is_absent(&name.registry(&forged))?);
    Ok(())
}
