//! What one transaction would do with the parts of a trade, by the model of `edgeward_history`.

use edgeward_history::{Action, Condition, Effect, Items};
use edgeward_store::{Body, Transaction, Write};

use super::history::{action, condition};

/// The version of what a part has written, until it has its own.
pub(super) const UNKNOWN_VERSION: u64 = 0;

/// One part of a trade, or a plain transaction.
#[derive(Clone, Debug)]
pub(super) struct Steps {
    pub(super) conditions: Vec<Condition>,
    pub(super) actions: Vec<Action>,
}

/// Steps are numbered through all the parts.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// With the effects of each part.
    Applies(Vec<Vec<Effect>>),
    /// These conditions do not hold.
    Fails(Vec<u32>),
    /// This is the first action that cannot be done.
    Stops(u32),
}

impl Steps {
    pub(super) fn new(it: &Transaction) -> Self {
        let conditions = it.conditions.iter().map(condition).collect();
        Self { conditions, actions: it.actions.iter().map(action).collect() }
    }

    pub(super) fn of_part(body: &Body) -> Self {
        match body.decode() {
            Ok(Write::Transaction(it)) => Self::new(&it),
            other => unreachable!("a part is {other:?}"),
        }
    }

    /// Does the actions, up to the first that cannot be done.
    pub(super) fn apply(&self, items: &mut Items, version: u64) -> Vec<Effect> {
        self.actions.iter().map_while(|it| it.apply(items, version)).collect()
    }
}

pub(super) fn verdict(parts: &[(&Steps, &Items)]) -> Verdict {
    let tests =
        parts.iter().flat_map(|(steps, items)| steps.conditions.iter().map(|it| it.holds(items)));
    let failed = Vec::from_iter((0..).zip(tests).filter(|it| !it.1).map(|it| it.0));
    if !failed.is_empty() {
        return Verdict::Fails(failed);
    }
    let mut effects = Vec::new();
    for (steps, items) in parts {
        let done = steps.apply(&mut (*items).clone(), UNKNOWN_VERSION);
        let is_whole = done.len() == steps.actions.len();
        effects.push(done);
        if !is_whole {
            return Verdict::Stops(effects.concat().len() as u32);
        }
    }
    Verdict::Applies(effects)
}
