//! The share of the players' writes that are trades: two inventories swap items.

use std::rc::Rc;

use edgeward_api::{RequestId, TradeRequest, call::Request, reply::Response};
use edgeward_history::{Operation, Outcome};
use rand::prelude::*;

use super::generator::Generator;
use super::meter::Sent;
use super::{wire, workload};
use crate::bins::second;
use crate::plan::{Class, Plan};
use crate::tally::{Count, Measure};

const FAR_SHARE: f64 = 0.1;
/// A plan may have no partner to find.
const PARTNER_DRAWS: usize = 200;

/// The partition that a write is to swap with, if it is one of those that do.
pub(super) fn partner(plan: &Plan, sent: &Sent, rng: &mut SmallRng) -> Option<u32> {
    let share = plan.scenario.load.swap_share / (1.0 - plan.scenario.partitions.regional_share);
    let is_local = |number| plan.partition(number).class == Class::Local;
    if sent.is_visit || !is_local(sent.number) || !workload::happens(share.clamp(0.0, 1.0), rng) {
        return None;
    }
    let zone = |number| plan.zone_of(plan.partition(number).home_at(sent.due_us));
    let is_far = rng.random_bool(FAR_SHARE);
    (0..PARTNER_DRAWS)
        .map(|_| rng.random_range(0..plan.scenario.partitions.count as u32))
        .find(|&it| it != sent.number && is_local(it) && (zone(it) != zone(sent.number)) == is_far)
}

pub(super) async fn swap(generator: Rc<Generator>, sent: Sent, partner: u32) {
    generator.meter_sending(&sent);
    let (plan, id) = (&generator.plan, RequestId::generate());
    let [ours, theirs] = workload::swap(&mut generator.rng.borrow_mut());
    let sides = [(sent.number, ours), (partner, theirs)];
    let parts = sides.iter().map(|(at, draft)| draft.transaction(wire::address(plan, *at)));
    let request = Request::Trade(TradeRequest {
        request_id: id.to_bytes(),
        parts: parts.collect(),
        decider: None,
    });
    let invoked_us = generator.desk.clock.now_us();
    let result = generator.call(None, sent.number, request, generator.deadline()).await;
    let latency = result.is_ok().then(|| generator.now_us() - sent.due_us);
    // Its answer has no versions, so the history must work out which each part made.
    if !matches!(&result, Ok(Response::Write(it)) if it.failed_condition.is_some()) {
        for (at, draft) in &sides {
            let (id, write, outcome) = (id.0 as u64, draft.recorded(), Outcome::Unknown);
            generator.record(*at, invoked_us, Operation::Write { id, write, outcome });
        }
    }

    if latency.is_none() {
        generator.meter(&sent, false);
    }
    let tally = &mut generator.desk.tally.borrow_mut();
    for count in [Count::Writes, Count::Trades] {
        tally.count(count, second(generator.now_us()), latency.is_some().into());
    }
    let [here, there] = sides.map(|(at, _)| plan.zone_of(plan.partition(at).home_at(sent.due_us)));
    let (measure, path_us) = match here == there {
        true => (Measure::LocalTrade, 0),
        false => (Measure::FarTradeOverTwoRtts, 2 * plan.round_trip_us(here, there)),
    };
    if plan.steady.contains(&sent.due_us) {
        tally.time(measure, latency.map(|it| it.saturating_sub(path_us)));
    }
}
