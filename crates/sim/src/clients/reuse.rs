//! Draws writes and trades that differ, and yet have one request ID.

use edgeward_node::Operation;
use edgeward_store::{Action, Transaction, Write};

use super::Call;
use super::workload::TEXT_KEYS;
use crate::Cluster;
use crate::agenda::MS;
use crate::keys::key;

impl Cluster {
    /// The buyer pays each seller by a trade, and may pay by a write too. They race, or follow each other.
    pub(super) fn reuse_an_id(&mut self, buyer: usize, sellers: &[usize]) {
        let (id, site) = (self.draw_id(), self.clients.workload.homes[buyer]);
        let add = |delta| {
            let actions = vec![Action::Add { key: key(TEXT_KEYS), delta }];
            Transaction { conditions: Vec::new(), actions }
        };
        let pay = |seller: &usize| self.trade_from(site, vec![(*seller, add(1)), (buyer, add(2))]);
        let mut calls = Vec::from_iter(sellers.iter().map(pay));
        if let Operation::Trade(mut twin) = calls[0].clone()
            && self.dice.percent(50)
        {
            twin.decider = Some(twin.decider.map_or(0, |it| 1 - it));
            calls.push(Operation::Trade(twin));
        }
        if sellers.len() == 1 || self.dice.percent(50) {
            calls.push(self.identify(&Write::Transaction(add(2))));
        }
        let known = self.clients.writes.len();
        for mut call in calls {
            match &mut call {
                Operation::Trade(trade) => trade.id = id,
                Operation::Write { id: own, .. } => *own = id,
                _ => unreachable!("each is a payment"),
            }
            let delay = self.dice.scale(1..=500 * MS);
            self.begin_call(Call::new(Some(buyer), call, site), delay);
        }
        // A lookup could find the result of any of them.
        self.clients.writes.truncate(known);
    }
}
