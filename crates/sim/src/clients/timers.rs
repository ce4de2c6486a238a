//! Players set timers amid the faults, and workers acknowledge each with its reward, or forget to.
//!
//! No timer is lent early or was never set, each is lent with no request to its partition, and each is paid once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_node::feed::Taken;
use edgeward_node::{Address, Answer, Operation};
use edgeward_store::{
    Action, Body, Condition, Finding, Found, Read, RequestId, Test, Transaction, Write, timers,
};

use super::Call;
use crate::agenda::{MS, SECOND};
use crate::writes::unconditional;
use crate::{Cluster, Rare, Violation};

pub(super) const QUEUES: [&str; 2] = ["craft", "craft-2"];
const PLAYERS: usize = 2;
const CALLS: usize = 24;
/// Calls begin during this time, which is about that of the faults.
const BUSY_MS: u64 = 6000;
const LENT_WITHIN: u64 = 60 * SECOND;

#[derive(Default)]
pub(crate) struct Timers {
    pub(super) players: Vec<Address>,
    /// By key: its player, and the call that sets it.
    set: BTreeMap<Bytes, (usize, usize)>,
    /// Those that a worker has acknowledged, with its calls.
    acknowledgements: BTreeMap<Bytes, Vec<usize>>,
    is_over: bool,
}

impl Cluster {
    pub(super) fn add_players_with_timers(&mut self, keyspace: &str) {
        let player = |it| Address::new(keyspace.into(), format!("crafter-{it}").into());
        self.consumers.timers.players.extend((0..PLAYERS).map(player));
    }

    /// Has timers set, and their partitions moved, during the next few seconds.
    pub(crate) fn plan_timers(&mut self) {
        let Timers { ref players, is_over, .. } = self.consumers.timers;
        let count = if is_over { 0 } else { players.len() };
        for _ in 0..CALLS * count.min(1) {
            let (player, after_ms) = (self.dice.index(count), self.dice.within(0..=BUSY_MS));
            let id = RequestId::new(self.unix_ms() + after_ms, self.draw_id().0);
            let (queue, delay_ms) = (self.dice.pick(&QUEUES), self.dice.scale(1..=20_000));
            let key = timers::key(queue, delay_ms, (id, 0));
            // Some take their partitions past what a head holds.
            let value = Bytes::from(vec![b'x'; self.dice.pick(&[1, 1, 3000])]);
            let put = Action::Put { key: key.clone(), value, ttl_ms: None };
            let write = unconditional(vec![put, count_of("set", &key)]);
            let body = Body::encode(&write).expect("it is small");
            let call = self.call_player(player, Operation::Write { id, body }, after_ms);
            self.consumers.timers.set.insert(key, (player, call));
            if self.dice.percent(15) {
                let node = self.dice.pick_from(self.all().iter()).unwrap_or_default();
                let site = self.topology.site(self.site_of(node)).name.clone();
                self.call_player(player, Operation::Move { site, id: None }, after_ms);
            }
        }
    }

    pub(super) fn on_timers(&mut self, queue: &str, taken: &Taken) -> Result<(), Violation> {
        for (name, item, attempt) in &taken.timers {
            let wrong =
                |why| Err(Violation::WrongAnswer(format!("the timer {:?} {why}", item.key)));
            let Timers { players, set, .. } = &self.consumers.timers;
            let Some(&(player, _)) = set.get(&item.key).filter(|it| players[it.0].name() == name)
            else {
                return wrong("was never set there");
            };
            if !item.key.starts_with(format!("{}{queue}/", timers::PREFIX).as_bytes()) {
                return wrong("is of another queue");
            }
            if timers::due_ms(&item.key) > Some(self.unix_ms() + self.timers_slack_ms()) {
                return wrong("has come early");
            }
            self.tally.note(if *attempt > 1 { Rare::TimerCameAgain } else { Rare::TimerCame });
            if self.dice.percent(85) {
                let conditions = vec![Condition { key: item.key.clone(), test: Test::Exists }];
                let actions =
                    vec![Action::Delete { key: item.key.clone() }, count_of("paid", &item.key)];
                let write = self.identify(&Write::Transaction(Transaction { conditions, actions }));
                let after_ms = self.dice.scale(1..=300);
                let call = self.call_player(player, write, after_ms);
                self.consumers
                    .timers
                    .acknowledgements
                    .entry(item.key.clone())
                    .or_default()
                    .push(call);
            }
        }
        Ok(())
    }

    /// Every timer must soon be paid, once. While a node is away its partitions may be too.
    pub(crate) fn await_timers(&mut self) -> Result<(), Violation> {
        self.consumers.timers.is_over = true;
        if self.well() != self.all() || self.consumers.timers.set.is_empty() {
            return Ok(());
        }
        let limit = self.agenda.now() + LENT_WITHIN + self.time_lost_to_bandwidth();
        for is_quiet in [true, false] {
            while let Some(key) = self.unpaid_timer(is_quiet)? {
                if self.agenda.now() > limit {
                    return Err(Violation::Stuck(format!("the timer {key:?} was never paid")));
                }
                self.wait(500)?;
            }
        }
        Ok(())
    }

    /// If it `is_quiet` it goes by the calls' answers, since a read could wake a partition that has been overlooked.
    fn unpaid_timer(&mut self, is_quiet: bool) -> Result<Option<Bytes>, Violation> {
        let has_succeeded =
            |it: &Self, call: usize| matches!(it.clients.calls[call].result, Some(Ok(_)));
        let Timers { players, set, acknowledgements, .. } = &self.consumers.timers;
        let confirmed =
            set.iter().filter(|(_, it)| has_succeeded(self, it.1)).map(|it| it.0.clone());
        let confirmed = BTreeSet::from_iter(confirmed);
        if is_quiet {
            return Ok(confirmed.into_iter().find(|it| !acknowledgements.contains_key(it)));
        }
        let (mut values, scan) =
            (BTreeMap::new(), Read::Scan { start: Bytes::new(), end: None, limit: 0 });
        for player in players.clone() {
            let found = self.insist_on(&player, |_| Operation::Read(scan.clone()))?;
            if let Answer::Found(Found { finding: Finding::Items { items, .. }, .. }) = found {
                values.extend(items.into_iter().map(|it| (it.key, it.value)));
            }
        }
        for key in self.consumers.timers.set.keys().filter(|it| !values.contains_key(*it)) {
            let [set, paid] =
                ["set", "paid"].map(|it| values.get(&counter(it, key)).map(|it| &it[..]));
            if set != paid || set.map_or(confirmed.contains(key), |it| it != b"1") {
                return Err(Violation::WrongAnswer(format!(
                    "{key:?} was set {set:?}, and paid {paid:?}"
                )));
            }
        }
        Ok(values.into_keys().find(|it| timers::due_ms(it).is_some()))
    }

    /// The agreed time is as good as most clocks, and a round trip.
    fn timers_slack_ms(&self) -> u64 {
        self.plan.skew_ms + 1000
    }

    fn call_player(&mut self, player: usize, operation: Operation, after_ms: u64) -> usize {
        let node = self.dice.pick_from(self.all().iter()).unwrap_or_default();
        let address = Some(self.consumers.timers.players[player].clone());
        let call =
            Call { address, tries_left: 3, ..Call::new(None, operation, self.site_of(node)) };
        self.begin_call(call, after_ms * MS)
    }
}

fn counter(what: &str, key: &[u8]) -> Bytes {
    [what.as_bytes(), key].concat().into()
}

fn count_of(what: &str, key: &[u8]) -> Action {
    Action::Add { key: counter(what, key), delta: 1 }
}
