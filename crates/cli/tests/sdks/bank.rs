//! Every SDK trades gold among the same accounts. No read sees half a trade, and a repeat applies nothing again.

use std::sync::Arc;

use edgeward_client::RequestId;
use edgeward_lab::sdks::{Answer, Driver, Fate, Order, Step, StepKind, Task};
use futures_util::future::join_all;
use rand::prelude::*;

use crate::{CLIENT_SITES, Storm};

const TIMEOUT_MS: u64 = 3000;
/// Ada pays only while she owes no more than this, and Bob whatever he owes.
const OVERDRAFT: i64 = 10;

pub(crate) async fn run(sdks: &[Arc<Driver>], storm: &Storm) {
    let paid: i64 = join_all(sdks.iter().map(|sdk| pay(sdk, storm))).await.into_iter().sum();
    for sdk in sdks {
        let too_much = Some(gold(StepKind::Add, 1 - paid));
        let refused = insist(sdk, trade(StepKind::Add, 1, too_much)).await;
        assert_eq!(
            (refused.failed_condition, balance(sdk).await),
            (Some(0), paid),
            "{}",
            sdk.name()
        );
    }
}

/// Returns how much it has moved from Ada to Bob.
async fn pay(sdk: &Driver, storm: &Storm) -> i64 {
    let (mut rng, mut paid) = (storm.rng(("bank", sdk.name())), 0);
    while storm.rages() {
        let amount = rng.random_range(-5..=5);
        let limit = (amount > 0).then(|| gold(StepKind::Add, amount - OVERDRAFT));
        let payment = trade(StepKind::Add, amount, limit);
        let sums = |it: Answer| Vec::from_iter(it.results.iter().map(|it| it.sum));
        let first = sums(insist(sdk, payment.clone()).await);
        assert_eq!(first.iter().sum::<i64>(), 0, "{}", sdk.name());
        assert_eq!(sums(insist(sdk, payment).await), first, "{}", sdk.name());
        paid += if first.is_empty() { 0 } else { amount };
        assert!(balance(sdk).await <= OVERDRAFT, "{}", sdk.name());
    }
    paid
}

/// What Bob has, which must be what Ada owes.
async fn balance(sdk: &Driver) -> i64 {
    let read = insist(sdk, trade(StepKind::Get, 0, None)).await;
    let [ada, bob] = [0, 1].map(|it| read.results[it].item.value.parse().unwrap_or(0));
    assert_eq!(ada + bob, 0, "{} saw half a trade", sdk.name());
    bob
}

fn gold(kind: StepKind, number: i64) -> Step {
    Step::new(kind, "gold".into(), number)
}

fn trade(kind: StepKind, amount: i64, at_least: Option<Step>) -> Task {
    let (id, to) =
        (Some(RequestId::generate().to_string()), ("regional".into(), "bank-bob".into()));
    let (steps, their_steps) = (vec![gold(kind, -amount)], vec![gold(kind, amount)]);
    Task::Trade { id, at_least, steps, to, their_steps, decider: None }
}

async fn insist(sdk: &Driver, task: Task) -> Answer {
    for site in CLIENT_SITES.iter().cycle() {
        let ada = ("local".into(), "bank-ada".into());
        let answer = sdk.ask(Order::new(site, ada, TIMEOUT_MS, task.clone())).await;
        match &answer.failure {
            None => return answer,
            Some(it) => assert_ne!(it.fate, Fate::Refused, "{}: {it:?}", sdk.name()),
        }
    }
    unreachable!("there are sites")
}
