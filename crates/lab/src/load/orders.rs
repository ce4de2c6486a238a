//! A plan's load, as orders for the driver of any SDK.

use edgeward_history::{Action, Key, Test, Value};
use edgeward_topology::SiteId;
use rand::prelude::*;

use super::workload::{self, Draft, Query};
use super::{poisson_gap_us, wire};
use crate::plan::{MoveKind, Plan};
use crate::sdks::{Order, Step, StepKind, Task};

/// The writes that create each partition at its first site and fill it.
pub(crate) fn filling_orders(plan: &Plan) -> Vec<Order> {
    let rng = &mut SmallRng::seed_from_u64(plan.seed);
    let mut orders = Vec::new();
    for number in plan.numbers() {
        let (site, drafts) = (plan.partition(number).first_home, workload::fill(plan, number, rng));
        orders.extend(drafts.iter().map(|draft| order(plan, number, site, write(draft))));
    }
    orders
}

/// The reads, writes and moves of the players, each with its time, in order.
pub(crate) fn timed_orders(plan: &Plan) -> Vec<(u64, Order)> {
    let rng = &mut SmallRng::seed_from_u64(plan.seed);
    let (requests_per_write, mut orders) = (1.0 + plan.scenario.load.reads_per_write, Vec::new());
    for number in plan.numbers() {
        let partition = plan.partition(number);
        let mut at_us = 0_u64;
        loop {
            let gap_us = poisson_gap_us(partition.writes_per_s * requests_per_write, rng);
            at_us = at_us.saturating_add(gap_us);
            if at_us >= plan.measured.end {
                break;
            }
            let task = match rng.random_bool(1.0 / requests_per_write) {
                true => write(&workload::write(plan, number, rng)),
                false => read(&workload::read(plan, number, rng)),
            };
            orders.push((at_us, order(plan, number, partition.home_at(at_us), task)));
        }
        for step in partition.moves.iter().filter(|step| step.kind != MoveKind::Unasked) {
            let task = Task::Move { new_site: plan.topology.site(step.to).name.clone() };
            orders.push((step.at_us, order(plan, number, step.to, task)));
        }
    }
    orders.sort_by_key(|(at_us, _)| *at_us);
    orders
}

fn order(plan: &Plan, number: u32, site: SiteId, task: Task) -> Order {
    let (keyspace, name) = wire::address(plan, number);
    let timeout_ms = (plan.scenario.load.deadline_s * 1e3) as u64;
    Order::new(&plan.topology.site(site).name, (keyspace, text(&name)), timeout_ms, task)
}

fn write(draft: &Draft) -> Task {
    let step = |kind, key, number| Step::new(kind, key_text(key), number);
    let at_least = draft.conditions.first().map(|condition| match condition.test {
        Test::Integer(_, least) => step(StepKind::Get, condition.key, least),
        _ => unreachable!("the workload tests only integers"),
    });
    let steps = draft.actions.iter().map(|(action, value)| match *action {
        Action::Put(key, Value::Integer(number)) => step(StepKind::Put, key, number),
        Action::Put(key, _) => Step { width: value.len(), ..step(StepKind::Put, key, 0) },
        Action::Delete(key) => step(StepKind::Delete, key, 0),
        Action::Add(key, delta) => step(StepKind::Add, key, delta),
        Action::Get(key) => step(StepKind::Get, key, 0),
        Action::Max(..) | Action::DeleteRange { .. } => unreachable!("the workload has none"),
    });
    Task::Write { id: None, at_least, steps: steps.collect() }
}

fn read(query: &Query) -> Task {
    match query {
        Query::Get(key) => Task::Get { key: key_text(*key) },
        Query::Scan { keys, limit } => {
            let page_length = (*limit).min(keys.end - keys.start);
            Task::Scan { key: key_text(keys.start), page_length }
        }
    }
}

fn key_text(key: Key) -> String {
    text(&workload::key_bytes(key))
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
