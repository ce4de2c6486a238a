//! Measures how many requests a second the cluster can serve, so that a spike can be a multiple.
//!
//! This is the lab's only closed loop. Each caller waits for its answer, so no backlog builds up,
//! and a cluster that collapses under a backlog still shows its best.

use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use futures_util::future::join_all;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

use super::generator::{Generator, PendingWrite};
use super::workload;
use crate::bins::second;
use crate::tally::Count;

/// The seconds that count. The loop needs the first one to get going.
pub(crate) const SATURATED_SECONDS: Range<usize> = 1..4;
/// For the whole cluster: enough to fill its batches, and few enough that none is refused.
const CALLERS: f64 = 1024.0;

/// Sends the scenario's mix of requests, with this generator's share of the callers.
pub(crate) async fn saturate(generator: Rc<Generator>) -> Result<()> {
    let (plan, load) = (&generator.plan, &generator.plan.scenario.load);
    let stays = generator.stays.iter().filter(|stay| stay.during.start == 0);
    let numbers: Vec<_> = stays.map(|stay| stay.partition).collect();
    let rates = numbers.iter().map(|&number| plan.partition(number).writes_per_s);
    let Ok(choice) = WeightedIndex::new(rates) else { return Ok(()) };
    let caller = async || {
        while second(generator.now_us()) < SATURATED_SECONDS.end {
            let mut rng = SmallRng::from_rng(&mut *generator.rng.borrow_mut());
            let number = numbers[choice.sample(&mut rng)];
            let (count, is_served) = if rng.random_bool(1.0 / (1.0 + load.reads_per_write)) {
                let mut write = PendingWrite::new(number, workload::write(plan, number, &mut rng));
                (Count::Writes, generator.insist(&mut write, generator.deadline()).await.is_some())
            } else {
                let query = workload::read(plan, number, &mut rng);
                (Count::Reads, generator.read(number, &query).await.is_some())
            };
            generator.desk.tally.borrow_mut().count(
                count,
                second(generator.now_us()),
                is_served.into(),
            );
            if !is_served {
                tokio::time::sleep(super::generator::RETRY_PAUSE).await;
            }
        }
    };
    let callers = (CALLERS * choice.total_weight() / load.writes_per_s).ceil() as usize;
    join_all((0..callers).map(|_| caller())).await;
    Ok(())
}
