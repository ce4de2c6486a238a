//! A search for a linearization that ignores every version, in case those lie consistently.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model};

use crate::model::{Items, fails_first, keys_in};
use crate::timeline::{Step, Timeline};
use crate::{Action, Condition, Effect, Item, Operation, Outcome, Test, Write, Written};

pub(crate) fn check(timeline: &Timeline, patience: Duration) -> CheckResult {
    let steps = || timeline.answered.iter().chain(&timeline.unknown);
    let mut clocks = steps().map(|step| step.record.clock);
    let one_clock = clocks.next().is_none_or(|first| clocks.all(|clock| clock == first));
    let slack = if one_clock { 0 } else { timeline.clock_uncertainty_us };
    let call = |step: &Step, return_time: i64| porcupine_rs::Operation::<Partition> {
        client_id: None,
        call_time: step.invoked_us as i64,
        return_time,
        op: step.record.operation.clone(),
        metadata: None,
    };
    // A write that never returns can be placed last, which is as good as never applied.
    let mut history: Vec<_> = (timeline.answered.iter())
        .filter(|step| !matches!(step.record.operation, Operation::Delivery(_)))
        .map(|step| call(step, (step.record.returned_us + slack) as i64))
        .chain(timeline.unknown.iter().map(|step| call(step, i64::MAX)))
        .collect();
    history.sort_by_key(|operation| operation.call_time);
    porcupine_rs::check_operations_timeout(&history, patience)
}

/// A partition in which every item's version is zero.
#[derive(Clone)]
struct Partition;

impl Model for Partition {
    type State = Items;
    type Op = Operation;
    type Metadata = ();

    fn init() -> Items {
        Items::new()
    }

    fn step(before: &Items, operation: &Operation) -> (bool, Items) {
        let mut items = before.clone();
        let fits = match operation {
            Operation::Get { key, item, .. } => items.get(key).copied() == item.map(unversioned),
            Operation::Scan(scan) => {
                let held = items.iter().filter(|(key, _)| scan.keys.contains(key));
                let seen = scan.items.iter().map(|&(key, item)| (key, unversioned(item)));
                held.map(|(&key, &item)| (key, item)).eq(seen)
            }
            Operation::Count { keys, count, .. } => {
                keys_in(&items, keys.clone()).count() as u64 == *count
            }
            Operation::Write { write: Write::DeletePartition, .. } => return (true, Items::new()),
            Operation::Write {
                write: Write::Transaction { conditions, actions }, outcome, ..
            } => {
                if let Outcome::Written(written) = outcome {
                    gives(&mut items, conditions, actions, written)
                } else {
                    let applies = fails_first(conditions, None, |test| judge(test, before))
                        && actions.iter().all(|action| action.apply(&mut items, 0).is_some());
                    return (true, if applies { items } else { before.clone() });
                }
            }
            Operation::Delivery(_) | Operation::Silence => true,
        };
        (fits, items)
    }
}

fn gives(items: &mut Items, conditions: &[Condition], actions: &[Action], got: &Written) -> bool {
    let actions = if got.failed_condition.is_some() { &[] } else { actions };
    let claimed = got.effects.iter().map(|&effect| match effect {
        Effect::Got(item) => Some(Effect::Got(item.map(unversioned))),
        other => Some(other),
    });
    fails_first(conditions, got.failed_condition, |condition| judge(condition, items))
        && actions.iter().map(|action| action.apply(items, 0)).eq(claimed)
}

fn judge(condition: Condition, items: &Items) -> Option<bool> {
    (!matches!(condition.test, Test::Version(..))).then(|| condition.holds(items))
}

fn unversioned(item: Item) -> Item {
    Item { version: 0, ..item }
}
