//! Draws what clients ask for, and from where.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use bytes::Bytes;
use edgeward_node::Operation;
use edgeward_store::{
    Action, Body, Compare, Condition, Read, RequestId, Test, Transaction, Version, Write,
};
use edgeward_topology::{NodeId, SiteId, Topology};

use super::Call;
use crate::agenda::{Event, MS, Micros};
use crate::dice::Dice;
use crate::keys::{key, key_prefix};
use crate::{Cluster, Harm, Plan, writes};

/// Keys below this hold text, and the few after it hold counters.
pub(super) const TEXT_KEYS: u64 = 14;
pub(super) const COUNTERS: u64 = 3;
const LONGEST_REST_MS: u64 = 3000;
/// Most calls to matches go to one of this many, the latest.
pub(super) const LIVELY_MATCHES: usize = 5;
const LARGE_VALUE_BYTES: u64 = 60_000;

#[derive(Clone, Copy)]
enum Kind {
    Put,
    Get,
    Scan,
    Add,
    Transaction,
    Delete,
    Lookup,
    Move,
    Pin,
    Create,
    Locate,
    Inspect,
    Export,
    DeletePartition,
    Commute,
    Burst,
    Finish,
    ReverseScan,
    Count,
    Max,
    DeleteRange,
}

const KINDS: [(Kind, u64); 17] = [
    (Kind::Put, 100),
    (Kind::Get, 80),
    (Kind::Scan, 20),
    (Kind::Add, 40),
    (Kind::Transaction, 40),
    (Kind::Delete, 15),
    (Kind::Lookup, 15),
    (Kind::Move, 25),
    (Kind::Pin, 3),
    (Kind::Create, 3),
    (Kind::Locate, 3),
    (Kind::Inspect, 3),
    (Kind::Export, 6),
    (Kind::DeletePartition, 2),
    (Kind::Commute, 3),
    (Kind::Burst, 2),
    (Kind::Finish, 4),
];

/// Every run has a few of these, in addition to its own mix of the others.
const CONSTANT_KINDS: [(Kind, u64); 4] =
    [(Kind::ReverseScan, 8), (Kind::Count, 8), (Kind::Max, 8), (Kind::DeleteRange, 4)];

pub(super) struct Workload {
    mix: Vec<(Kind, u64)>,
    gap: Micros,
    /// Where each partition's players are.
    pub(super) homes: Vec<SiteId>,
    /// Until when each partition is only read, so that it can retire.
    rests: Vec<Micros>,
    /// For each match, the write that asks for its name.
    births: Vec<Operation>,
    is_active: bool,
    /// Makes request IDs and values unique.
    serial: u64,
    /// Who last answered a watcher of each partition.
    pub(super) watched_at: BTreeMap<usize, NodeId>,
}

impl Workload {
    pub(super) fn new(plan: &Plan, topology: &Topology, dice: &mut Dice) -> Self {
        let mut mix = dice.skew(&KINDS);
        mix[0].1 = mix[0].1.max(30);
        mix.extend(CONSTANT_KINDS);
        Self {
            mix,
            gap: dice.pick(&[8 * MS, 20 * MS, 60 * MS]),
            homes: plan.partitions.iter().map(|_| draw_site(topology, dice)).collect(),
            rests: vec![0; plan.partitions.len()],
            births: Vec::new(),
            is_active: false,
            serial: 0,
            watched_at: BTreeMap::new(),
        }
    }

    pub(super) fn is_active(&self) -> bool {
        self.is_active
    }

    pub(super) fn add_match(&mut self, site: SiteId, birth: Operation) {
        self.homes.push(site);
        self.births.push(birth);
    }
}

fn draw_site(topology: &Topology, dice: &mut Dice) -> SiteId {
    SiteId(dice.index(topology.sites().len()) as u16)
}

impl Cluster {
    /// Has clients call and watch at random, until [`Self::stop_load`].
    pub fn start_load(&mut self) {
        self.clients.workload.is_active = true;
        self.agenda.after(0, Event::NextCall);
        for partition in 0..self.plan.partitions.len() {
            if self.dice.percent(40) {
                let prefix = self.dice.pick(&[Bytes::new(), key_prefix(0), key_prefix(1)]);
                let site = draw_site(&self.topology, &mut self.dice);
                if self.plan.has_pushes {
                    self.gather_audience(partition, site, &prefix);
                }
                self.watch(partition, site, Operation::FROM_NOW, prefix);
            }
        }
    }

    /// Lets the attempts that are under way end, and begins no more.
    pub fn stop_load(&mut self) {
        self.clients.workload.is_active = false;
        let own = self.clients.calls.iter_mut().filter(|call| call.address.is_none());
        own.for_each(|call| call.tries_left = 0);
    }

    pub(crate) fn next_call(&mut self) {
        if !self.clients.workload.is_active {
            return;
        }
        self.agenda.after(self.dice.within(0..=2 * self.clients.workload.gap), Event::NextCall);
        if self.plan.has_trades && self.dice.percent(30) {
            self.next_trading_call();
        }
        if self.plan.has_recent_reads && self.dice.percent(20) {
            self.next_recent_reads();
        }
        if self.plan.has_matches && self.dice.percent(70) {
            return self.next_call_to_a_match();
        }
        let partition = self.dice.index(self.plan.partitions.len());
        match self.dice.weighted(&self.clients.workload.mix) {
            _ if self.agenda.now() < self.clients.workload.rests[partition] => {
                let kind = self.dice.pick(&[Kind::Get, Kind::Lookup, Kind::Move]);
                self.draw_call(partition, kind);
            }
            Kind::Finish if self.plan.result_ttl_ms <= LONGEST_REST_MS => {
                let rest = self.dice.within(self.plan.result_ttl_ms..=LONGEST_REST_MS);
                self.clients.workload.rests[partition] = self.agenda.now() + rest * MS;
                self.draw_call(partition, Kind::DeletePartition);
            }
            Kind::Finish => {}
            Kind::Commute => {
                self.clients.workload.homes[partition] = draw_site(&self.topology, &mut self.dice);
            }
            // More slots than a leader keeps for a member that lags.
            Kind::Burst => (0..80).for_each(|_| self.draw_call(partition, Kind::Add)),
            kind => self.draw_call(partition, kind),
        }
    }

    /// Asks for a name, asks again for one however late, or plays in a match that has been issued.
    fn next_call_to_a_match(&mut self) {
        let (first, count) = (self.plan.partitions.len(), self.clients.workload.births.len());
        if count == 0 || self.dice.percent(10) {
            let tolerance = self.dice.pick(&self.plan.partitions).tolerance;
            let node = self.dice.pick_from(self.all().iter()).expect("there are nodes");
            let lifetime_ms = self.dice.scale(200..=15_000);
            let (partition, birth) = self.draw_issue(tolerance, node, lifetime_ms);
            return self.send_call(partition, birth);
        }
        let among = if self.dice.percent(75) { count.min(LIVELY_MATCHES) } else { count };
        let at = count - 1 - self.dice.index(among);
        if self.dice.percent(8) {
            return self.send_call(first + at, self.clients.workload.births[at].clone());
        }
        match self.dice.weighted(&self.clients.workload.mix) {
            _ if !self.checks.matches.is_issued(self.addresses[first + at].id()) => {}
            Kind::Finish | Kind::Burst => self.draw_call(first + at, Kind::DeletePartition),
            Kind::Commute => self.draw_call(first + at, Kind::Move),
            kind => self.draw_call(first + at, kind),
        }
    }

    pub(super) fn watch(&mut self, partition: usize, site: SiteId, after: Version, prefix: Bytes) {
        if self.clients.workload.is_active {
            let call = Call::new(Some(partition), Operation::Changes { after, prefix }, site);
            let delay = self.dice.scale(MS..=200 * MS);
            self.begin_call(Call { tries_left: u32::MAX, ..call }, delay);
        }
    }

    /// Follows an acknowledged write with a read at a node that may not have heard of it.
    pub(super) fn read_after_write(&mut self, write: usize) {
        let Call { partition, site, .. } = self.clients.calls[write];
        if !self.clients.workload.is_active || partition.is_none() {
            return;
        }
        let is_out_of_touch = |harm| matches!(harm, Harm::Pause | Harm::Cut(..) | Harm::Lag(_));
        let nodes = self.faults.struck().iter().filter(|it| self.faults.any(*it, is_out_of_touch));
        if let Some(node) = self.dice.pick_from(nodes)
            && self.dice.percent(50)
        {
            let key = key(self.dice.within(0..=TEXT_KEYS + COUNTERS - 1));
            let call = Call::new(partition, Operation::Read(Read::Get { key }), site);
            // A moment later, or the history would take it to overlap the write.
            self.begin_call(Call { via: Some(node), ..call }, 1);
            if let Some(partition) = partition.filter(|_| self.plan.has_recent_reads) {
                self.read_nearby_after_write((partition, site), node);
            }
            if self.plan.has_trades {
                let view = Call::new(partition, self.view_from(site, partition.as_slice()), site);
                self.begin_call(Call { via: Some(node), ..view }, 1);
            }
        }
    }

    /// The SDKs give every move and pin an ID, and plain HTTP need not.
    fn draw_move_id(&mut self) -> Option<NonZeroU64> {
        NonZeroU64::new(self.dice.any()).filter(|_| self.dice.percent(80))
    }

    /// A put of a new value, under a new request ID.
    pub fn draw_put(&mut self, partition: usize) -> Operation {
        let actions = vec![self.draw_put_action(partition, None)];
        self.identify(&writes::unconditional(actions))
    }

    /// Gives a write a new request ID, from a client whose clock is right.
    pub fn identify(&mut self, write: &Write) -> Operation {
        let body = Body::encode(write).expect("the write is within the limits");
        Operation::Write { id: self.draw_id(), body }
    }

    pub(super) fn draw_id(&mut self) -> RequestId {
        self.clients.workload.serial += 1;
        RequestId::new(self.unix_ms(), self.clients.workload.serial.into())
    }

    fn draw_call(&mut self, partition: usize, kind: Kind) {
        if let Some(operation) = self.draw_operation(partition, kind) {
            self.send_call(partition, operation);
        }
    }

    pub(super) fn send_call(&mut self, partition: usize, operation: Operation) {
        let site = match self.dice.percent(85) {
            true => self.clients.workload.homes[partition],
            false => draw_site(&self.topology, &mut self.dice),
        };
        let (timeout_ms, tries_left) =
            (self.dice.scale(50..=3000) as u32, self.dice.pick(&[1, 2, 5]));
        let call = Call { timeout_ms, tries_left, ..Call::new(Some(partition), operation, site) };
        let number = self.begin_call(call, 0);
        // An impatient client asks a second node while the first is still at work.
        if self.dice.percent(10) {
            self.agenda.after(self.dice.scale(100..=200 * MS), Event::Attempt(number));
        }
        if self.plan.has_trades {
            self.maybe_send_twin(number);
        }
    }

    fn draw_operation(&mut self, partition: usize, kind: Kind) -> Option<Operation> {
        let site = self.topology.site(draw_site(&self.topology, &mut self.dice)).name.clone();
        let any = self.dice.within(0..=TEXT_KEYS + COUNTERS - 1);
        Some(match kind {
            Kind::Get => Operation::Read(Read::Get { key: key(any) }),
            Kind::Scan | Kind::ReverseScan | Kind::Count => {
                let (start, end) = (key(any), self.dice.percent(50).then(|| key(any + 6)));
                let limit = self.dice.pick(&[0, 3]);
                Operation::Read(match kind {
                    Kind::Scan => Read::Scan { start, end, limit },
                    Kind::ReverseScan => Read::ReverseScan { start, end, limit },
                    _ => Read::Count { start, end },
                })
            }
            Kind::Lookup => {
                let latest =
                    self.clients.writes.iter().rev().filter(|it| it.0 == partition).take(8);
                Operation::Read(Read::Outcome(self.dice.pick_from(latest)?.1))
            }
            Kind::Move => Operation::Move { site, id: self.draw_move_id() },
            Kind::Pin => Operation::Pin {
                site: self.dice.percent(30).then_some(site),
                id: self.draw_move_id(),
            },
            Kind::Create => Operation::Create { site },
            Kind::Locate => Operation::Locate,
            Kind::Inspect => Operation::Inspect,
            Kind::Export => Operation::Export { start: key(any), own_copy: self.dice.percent(50) },
            _ => {
                let write = self.draw_write(partition, kind, key(any));
                self.identify(&write)
            }
        })
    }

    fn draw_write(&mut self, partition: usize, kind: Kind, any: Bytes) -> Write {
        let expires = self.plan.partitions.get(partition).is_some_and(|it| it.expires)
            && self.dice.percent(15);
        let ttl_ms = expires.then(|| self.dice.scale(10..=3000));
        let counter = key(TEXT_KEYS + self.dice.within(0..=COUNTERS - 1));
        let add = Action::Add { key: counter.clone(), delta: self.dice.within(1..=9) as i64 };
        let (conditions, actions) = match kind {
            Kind::DeletePartition if expires => return Write::ExpirePartition(ttl_ms),
            Kind::DeletePartition if self.plan.reuses_ids() && self.dice.percent(30) => {
                return Write::Erase { even_if_sealed: false };
            }
            Kind::DeletePartition => return Write::DeletePartition,
            Kind::Add => (vec![], vec![add]),
            Kind::Max => {
                (vec![], vec![Action::Max { key: counter, value: self.dice.scale(1..=200) as i64 }])
            }
            Kind::DeleteRange => {
                let (end, limit) = (Some(key(TEXT_KEYS)), self.dice.pick(&[2, 100]));
                let put = self.dice.percent(50).then(|| self.draw_put_action(partition, None));
                let delete = Action::DeleteRange { start: any, end, limit };
                (vec![], put.into_iter().chain([delete]).collect())
            }
            Kind::Delete => {
                let exists = Condition { key: any.clone(), test: Test::Exists };
                (vec![exists], vec![Action::Delete { key: any }])
            }
            Kind::Transaction => {
                let bound = self.dice.scale(1..=200);
                let condition = self.dice.pick(&[
                    Condition { key: any.clone(), test: Test::Absent },
                    Condition {
                        key: any.clone(),
                        test: Test::Version(Compare::Greater, Version(bound)),
                    },
                    Condition { key: counter, test: Test::Integer(Compare::Less, bound as i64) },
                ]);
                let put = self.draw_put_action(partition, None);
                (vec![condition], vec![Action::Get { key: any }, put, add])
            }
            _ => (vec![], vec![self.draw_put_action(partition, ttl_ms)]),
        };
        Write::Transaction(Transaction { conditions, actions })
    }

    pub(super) fn draw_put_action(&mut self, partition: usize, ttl_ms: Option<u64>) -> Action {
        let mut value = format!("v{}", self.clients.workload.serial).into_bytes();
        if self.plan.partitions.get(partition).is_some_and(|it| it.is_large) {
            value.resize(self.dice.within(100..=LARGE_VALUE_BYTES) as usize, b'.');
        }
        Action::Put { key: key(self.dice.within(0..=TEXT_KEYS - 1)), value: value.into(), ttl_ms }
    }
}
