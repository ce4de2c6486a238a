//! Whoever first hears that a trade applied, its caller, a retry or a question for its outcome, writes after all its parts.

use edgeward_node::{Address, Answer, Failure, Fate, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Action, Condition, Finding, Found, Item, Read, Test, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// One in each zone. The first decides.
const PLAYERS: [&str; 3] = ["ada", "bob", "eve"];
/// Longer than a trade takes.
const ASKING_MS: u64 = 200;

struct Table {
    cluster: Cluster,
    rng: SmallRng,
    players: [(NodeId, Address); 3],
}

fn count(key: &str) -> Transaction {
    let actions = vec![Action::Add { key: key.to_owned().into(), delta: 1 }];
    Transaction { conditions: vec![], actions }
}

fn says_applied(answer: Option<&Result<Answer, Failure>>) -> bool {
    matches!(
        answer,
        Some(Ok(Answer::Written(_)
            | Answer::Found(Found { finding: Finding::Outcome(Some(Ok(_))), .. })))
    )
}

impl Table {
    fn open(seed: u64) -> Result<Self, Violation> {
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
        (plan.seed, plan.settings.placement.follow) = (seed, false);
        let mut cluster = Cluster::start(plan)?;
        cluster.wait(3000)?;
        let keyspace = cluster.address(0).keyspace().clone();
        let players = std::array::from_fn(|zone| {
            (NodeId(3 * zone as u16), Address::new(keyspace.clone(), PLAYERS[zone].into()))
        });
        for (home, player) in &players {
            let write = cluster.identify(&Write::Transaction(count("receipts")));
            cluster.ask_as(None, *home, player, write)?.expect("it is calm");
        }
        Ok(Self { cluster, rng: SmallRng::seed_from_u64(seed), players })
    }

    fn any_node(&mut self) -> NodeId {
        NodeId(self.rng.random_range(0..9))
    }

    fn begin(&mut self, operation: Operation) -> usize {
        let node = self.any_node();
        self.cluster.begin_asking(None, node, &self.players[0].1, operation)
    }

    fn disturb(&mut self) {
        let node = self.any_node();
        let zone = self.cluster.zone(self.cluster.zone_of(node));
        let faults = [
            Harm::Kill.on(node),
            Harm::Pause.on(zone),
            Harm::PowerCut.on(zone),
            Harm::StalledLog.on(zone),
            Harm::Loss(30).on(zone),
            Harm::Lag(80).on(zone),
        ];
        let fault = *faults.choose(&mut self.rng).expect("there are some");
        self.cluster.inflict_for(fault, self.rng.random_range(50..3000));
    }

    /// Sends a trade, again and again, until somebody hears that it applied. Gives the trade's calls, and whether anybody did.
    fn trade_until_told(&mut self, key: &str) -> Result<(Vec<usize>, bool), Violation> {
        // A retry fails this where a part has applied, and so asks the decider without waiting for the other part.
        let conditions = vec![Condition { key: key.to_owned().into(), test: Test::Absent }];
        let (node, part) = (self.any_node(), Transaction { conditions, ..count(key) });
        let parts = self.players.each_ref().map(|it| (&it.1, part.clone()));
        let trade = self.cluster.draw_trade(node, &parts);
        let Operation::Trade(drawn) = &trade else { unreachable!() };
        let outcome = Operation::Read(Read::Outcome(drawn.id));
        let (mut trades, mut questions) = (vec![self.begin(trade.clone())], Vec::new());
        let fault_ms = self.rng.random_range(0..ASKING_MS);
        for ms in 0..5000 {
            if ms == fault_ms {
                self.disturb();
            }
            let gap_ms = if ms < ASKING_MS { 4 } else { 100 };
            if self.rng.random_ratio(1, gap_ms) {
                questions.push(self.begin(outcome.clone()));
            }
            if self.rng.random_ratio(1, 10 * gap_ms) {
                trades.push(self.begin(trade.clone()));
            }
            self.cluster.wait(1)?;
            if trades.iter().chain(&questions).any(|it| says_applied(self.cluster.answer_to(*it))) {
                return Ok((trades, true));
            }
        }
        Ok((trades, false))
    }

    fn play(&mut self, key: &str) -> Result<bool, Violation> {
        let (trades, is_told) = self.trade_until_told(key)?;
        let cluster = &mut self.cluster;
        // A part that has yet to apply now stays held.
        (0..3).for_each(|zone| cluster.isolate(cluster.zone(ZoneId(zone))));
        let receipts = self.players.each_ref().map(|(home, player)| {
            let write = cluster.identify(&Write::Transaction(count("receipts")));
            cluster.begin_asking(None, *home, player, write)
        });
        cluster.wait_until(|it| receipts.iter().all(|call| it.answer_to(*call).is_some()))?;
        cluster.heal();
        cluster.wait(8000)?;
        let is_denied = |call: &usize| matches!(cluster.answer_to(*call), Some(Err(it)) if it.fate() != Fate::Unknown);
        let may_have_applied = !trades.iter().all(is_denied);
        let mut parts = 0;
        for ((home, player), receipt) in self.players.iter().zip(receipts) {
            let get = Operation::Read(Read::Get { key: key.to_owned().into() });
            let answer = cluster.ask_as(None, *home, player, get)?;
            let Ok(Answer::Found(Found { finding: Finding::Item(item), .. })) = answer else {
                panic!("{key} of {player:?} gave {answer:?}")
            };
            let Some(Item { value, version, .. }) = item else { continue };
            parts += 1;
            assert_eq!(value, "1", "{key} applied again");
            if let (true, Some(Ok(Answer::Written(later)))) = (is_told, cluster.answer_to(receipt))
            {
                assert!(version < later.version, "{key} follows a later write to {player:?}");
            }
        }
        assert!(
            parts == 3 && may_have_applied || parts == 0 && !is_told,
            "{key} has {parts} parts"
        );
        Ok(is_told)
    }
}

#[test]
fn a_write_after_any_answer_follows_every_part_whatever_fails() -> Result<(), Violation> {
    let seeds = std::env::var("TRADE_SEEDS").map_or(2, |it| it.parse().expect("it is a number"));
    for seed in 0..seeds {
        let (mut table, mut told) = (Table::open(seed)?, 0);
        for round in 0..20 {
            told += usize::from(table.play(&format!("seed {seed}, round {round}"))?);
        }
        assert!(told > 10, "only {told} trades of seed {seed} were answered");
    }
    Ok(())
}
