//! Draws trades and views, on the keys and in the partitions that all other calls use.

use edgeward_node::{Address, Operation};
use edgeward_store::{Action, Compare, Condition, Test, Transaction, Write};
use edgeward_topology::{NodeId, SiteId};

use super::Call;
use super::workload::{COUNTERS, LIVELY_MATCHES, TEXT_KEYS};
use crate::agenda::MS;
use crate::keys::key;
use crate::{Cluster, writes};

impl Cluster {
    pub(super) fn next_trading_call(&mut self) {
        let count = self.dice.pick(&[2, 2, 2, 3, 4]);
        let parties = self.draw_parties(count);
        let first = parties[0];
        if parties.len() > 1 && self.dice.percent(4) {
            self.crowd_a_shop(first, &parties[1..]);
        }
        match self.dice.index(100) {
            0..4 if self.expires(first) => {
                let ttl_ms = self.dice.percent(80).then(|| self.dice.scale(10..=1500));
                let expiry = self.identify(&Write::ExpirePartition(ttl_ms));
                self.send_call(first, expiry);
            }
            4..7 if self.expires(first) && parties.len() > 1 => {
                self.rush_an_offer(first, parties[1]);
            }
            7..9 if parties.len() > 1 => self.flip_a_shop(first, parties[1]),
            9..19 if parties.len() > 1 && self.plan.reuses_ids() => {
                self.reuse_an_id(first, &parties[1..]);
            }
            9..65 if parties.len() > 1 => {
                let parts = parties.iter().map(|it| (*it, self.draw_part(*it))).collect();
                let trade = self.trade_from(self.clients.workload.homes[first], parts);
                self.send_call(first, trade);
            }
            _ => {
                let viewed = if self.dice.percent(40) { &parties[..1] } else { &parties };
                let view = self.view_from(self.clients.workload.homes[first], viewed);
                self.send_call(first, view);
            }
        }
    }

    /// Now and then another client sends the same at about the same time, under the same ID or its own.
    pub(super) fn maybe_send_twin(&mut self, original: usize) {
        if !self.dice.percent(8) {
            return;
        }
        let Call { partition, site, timeout_ms, .. } = self.clients.calls[original];
        let mut operation = self.clients.calls[original].operation.clone();
        // The name of a match is made from the ID that asks for it.
        if self.dice.percent(50) && partition.is_some_and(|it| self.is_named(it)) {
            match &mut operation {
                Operation::Write { id, .. } => *id = self.draw_id(),
                Operation::Trade(trade) => trade.id = self.draw_id(),
                _ => {}
            }
        }
        let delay = self.dice.pick(&[0, 0, MS, 50 * MS]);
        self.begin_call(Call { timeout_ms, ..Call::new(partition, operation, site) }, delay);
    }

    /// Every view asks the same of a partition, as those of clients that poll it do.
    pub(super) fn view_from(&mut self, site: SiteId, partitions: &[usize]) -> Operation {
        let part = |it: &usize| {
            let first = if self.is_large(*it) { TEXT_KEYS - 1 } else { 0 };
            let gets = (first..TEXT_KEYS + COUNTERS).map(|it| Action::Get { key: key(it) });
            (*it, Transaction { conditions: Vec::new(), actions: gets.collect() })
        };
        self.trade_from(site, partitions.iter().map(part).collect())
    }

    pub(super) fn trade_from(
        &mut self,
        site: SiteId,
        parts: Vec<(usize, Transaction)>,
    ) -> Operation {
        let origin: NodeId = self.topology.site(site).nodes[0];
        let (partitions, steps): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let addresses: Vec<Address> =
            partitions.iter().map(|it| self.addresses[*it].clone()).collect();
        let mut call = self.draw_trade(origin, &Vec::from_iter(addresses.iter().zip(steps)));
        if let Operation::Trade(trade) = &mut call
            && self.plan.reuses_ids()
            && self.dice.percent(25)
        {
            trade.decider = Some(self.dice.index(trade.parts.len()) as u32);
        }
        call
    }

    /// Up to so many different partitions.
    fn draw_parties(&mut self, count: usize) -> Vec<usize> {
        let (chosen, all) = (self.plan.partitions.len(), self.addresses.len());
        let mut parties = Vec::new();
        for _ in 0..count {
            let lively = chosen.max(all.saturating_sub(LIVELY_MATCHES))..all;
            let among = if parties.is_empty() || self.dice.percent(50) { 0..0 } else { lively };
            let free =
                (0..chosen).chain(among).filter(|it| self.is_named(*it) && !parties.contains(it));
            let free = Vec::from_iter(free);
            parties.extend(self.dice.pick_from(free.into_iter()));
        }
        let first = self.dice.index(parties.len());
        parties.rotate_left(first);
        parties
    }

    /// Buyers whose holds overlap test one key, before and after its time.
    fn rush_an_offer(&mut self, seller: usize, buyer: usize) {
        let (offer, ttl_ms) = (key(self.dice.within(0..=TEXT_KEYS - 1)), self.dice.scale(50..=400));
        let put = Action::Put { key: offer.clone(), value: "offer".into(), ttl_ms: Some(ttl_ms) };
        let put = self.identify(&writes::unconditional(vec![put]));
        self.send_call(seller, put);
        let site = self.clients.workload.homes[buyer];
        for _ in 0..8 {
            let conditions = vec![Condition { key: offer.clone(), test: Test::Exists }];
            let actions = vec![Action::Add { key: key(TEXT_KEYS), delta: 1 }];
            let parts = vec![
                (seller, Transaction { conditions, actions: Vec::new() }),
                (buyer, Transaction { conditions: Vec::new(), actions }),
            ];
            let call = Call::new(Some(seller), self.trade_from(site, parts), site);
            let delay = self.dice.within(ttl_ms * MS / 2..=ttl_ms * MS * 3 / 2);
            self.begin_call(call, delay);
        }
    }

    /// Trades open and shut a shop, whose stock is a number only while it is open. Others add to it if it is.
    fn flip_a_shop(&mut self, door: usize, shelf: usize) {
        let key = key(self.dice.within(0..=TEXT_KEYS - 1));
        let put = |value: &'static str| {
            vec![Action::Put { key: key.clone(), value: value.into(), ttl_ms: None }]
        };
        let is_open = Condition { key: key.clone(), test: Test::Exists };
        let (site, mut delay) = (self.clients.workload.homes[door], 0);
        for turn in 0..8 {
            let (conditions, at_door, on_shelf) = match turn % 4 {
                0 => (vec![], vec![Action::Delete { key: key.clone() }], put("sold out")),
                2 => (vec![], put("open"), put("0")),
                _ => (
                    vec![is_open.clone()],
                    vec![],
                    vec![Action::Add { key: key.clone(), delta: 1 }],
                ),
            };
            let parts = vec![
                (door, Transaction { conditions, actions: at_door }),
                (shelf, Transaction { conditions: Vec::new(), actions: on_shelf }),
            ];
            let via = self.dice.pick_from(self.all().iter());
            let call = Call::new(Some(door), self.trade_from(site, parts), site);
            delay += self.dice.scale(MS..=200 * MS);
            self.begin_call(Call { via, ..call }, delay);
        }
    }

    /// Buyers fill one counter up to a bound that some of them will meet, and a few take from it.
    fn crowd_a_shop(&mut self, shop: usize, buyers: &[usize]) {
        let counter = key(TEXT_KEYS + self.dice.within(0..=COUNTERS - 1));
        let test = Test::Integer(Compare::Less, self.dice.scale(5..=1000) as i64);
        let spread = self.dice.scale(MS..=400 * MS);
        for _ in 0..12 {
            let conditions = vec![Condition { key: counter.clone(), test: test.clone() }];
            let actions =
                vec![Action::Add { key: counter.clone(), delta: self.dice.pick(&[1, 1, 7, -2]) }];
            let mut parts = vec![(shop, Transaction { conditions, actions })];
            let (first, count) = (self.dice.index(buyers.len()), self.dice.pick(&[1, 1, 1, 2]));
            parts.extend(buyers[first..].iter().take(count).map(|it| (*it, self.draw_part(*it))));
            let site = self.clients.workload.homes[buyers[first]];
            let call = Call::new(Some(shop), self.trade_from(site, parts), site);
            let delay = self.dice.within(0..=spread);
            self.begin_call(call, delay);
        }
    }

    fn draw_part(&mut self, partition: usize) -> Transaction {
        let number = self.dice.within(0..=TEXT_KEYS + COUNTERS - 1);
        let (any, counter) = (key(number), key(TEXT_KEYS + self.dice.within(0..=COUNTERS - 1)));
        let bound = self.dice.scale(1..=200) as i64;
        let condition = self.dice.pick(&[
            Condition { key: any.clone(), test: Test::Exists },
            Condition { key: any.clone(), test: Test::Absent },
            Condition { key: counter.clone(), test: Test::Integer(Compare::Less, bound) },
        ]);
        let get = |key: &bytes::Bytes| Action::Get { key: key.clone() };
        let actions = match self.dice.index(20) {
            0..7 => {
                let expires = self.expires(partition) && self.dice.percent(30);
                let ttl_ms = expires.then(|| self.dice.scale(10..=3000));
                let put = self.draw_put_action(partition, ttl_ms);
                let Action::Put { key, .. } = &put else { unreachable!("it is a put") };
                vec![get(key), put.clone(), get(key)]
            }
            7..11 => vec![Action::Add { key: counter, delta: bound % 9 + 1 }],
            11 => vec![Action::Max { key: counter, value: bound }],
            // Most keys hold text, if anything.
            12..14 => vec![Action::Add { key: any, delta: 1 }],
            14..16 => vec![Action::Delete { key: any }],
            // Half of these end before they begin.
            16..18 => {
                let end = Some(key(self.dice.within(0..=TEXT_KEYS)));
                vec![Action::DeleteRange { start: any, end, limit: self.dice.pick(&[2, 100]) }]
            }
            _ => vec![get(&any)],
        };
        Transaction {
            conditions: Vec::from_iter(self.dice.percent(30).then_some(condition)),
            actions,
        }
    }

    /// Whether clients know its name.
    fn is_named(&self, partition: usize) -> bool {
        partition < self.plan.partitions.len()
            || self.checks.matches.is_issued(self.addresses[partition].id())
    }

    fn expires(&self, partition: usize) -> bool {
        self.plan.partitions.get(partition).is_some_and(|it| it.expires)
    }

    fn is_large(&self, partition: usize) -> bool {
        self.plan.partitions.get(partition).is_some_and(|it| it.is_large)
    }
}
