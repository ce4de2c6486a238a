//! Asks a decider, for a holder's leader, whether an attempt is still undecided. Unlike an inquiry, that abandons nothing.
//!
//! It looks up the attempt's own ID. A decider answers no such lookup while it keeps the attempt's decision.

use std::collections::BTreeMap;

use edgeward_cluster::{Instant, View, timeouts, zone_disks};
use edgeward_partition::Input;
use edgeward_paxos::PartitionId;
use edgeward_schema::trade::Leftover;
use edgeward_schema::{Operation, Request};
use edgeward_store::{Read, RequestId};
use edgeward_topology::NodeId;

use crate::partitions::Partitions;
use crate::requests::TradeAsker;
use crate::traffic::Traffic;

/// Each has a request in the table, which therefore bounds them.
#[derive(Default)]
pub(super) struct Probes {
    /// Each with its holder, and when it was sent.
    under_way: BTreeMap<u64, (PartitionId, RequestId, Instant)>,
    last_number: u64,
}

impl Probes {
    pub(super) fn send(&mut self, hold: Leftover, traffic: &mut Traffic, view: View) {
        if !traffic.requests().has_room(view.settings().memory.requests()) {
            return;
        }
        self.last_number += 1;
        self.under_way.insert(self.last_number, (hold.holders[0].id(), hold.attempt, view.now()));
        let request = Request {
            address: hold.decider,
            origin: NodeId::NOBODY,
            player: None,
            timeout_ms: timeouts::own_request_ms(zone_disks(view).sync_wait()),
            operation: Operation::Read(Read::Outcome(hold.attempt)),
        };
        let asker = TradeAsker::Probe { number: self.last_number };
        traffic.requests_mut().ask_for_trade(asker, request, view.now());
    }

    pub(super) fn on_ended(
        &mut self,
        (number, is_answered): (u64, bool),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if let Some((holder, attempt, at)) = self.under_way.remove(&number).filter(|_| is_answered)
            && let Some(index) = partitions.table().find(holder)
        {
            partitions.handle(index, Input::Undecided(attempt, at), traffic, view);
        }
    }
}
