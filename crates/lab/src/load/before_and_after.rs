//! What is done to every partition before the load and after it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use edgeward_api::{CreatePartitionRequest, Error, Fate, Reason, call::Request};
use edgeward_history::Key;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::generator::{Generator, HEAL_PATIENCE, PendingWrite, RETRY_PAUSE};
use super::wire;
use super::workload::{self, Draft, Query};
use crate::plan::{Class, Plan};
use crate::tally::{Count, Worst};

/// How many partitions a client works on at once, if that takes a few bytes each, and if it takes
/// all their data. With more, nodes fall so far behind that they take each other for dead.
const SMALL_AT_ONCE: usize = 256;
const BULKY_AT_ONCE: usize = 48;
/// With more sites than this and than cores, the clients take turns.
const FEW_SITES: usize = 24;
/// A client then has a core's worth of nodes to itself, and its round trips would leave that idle.
const MORE_IN_A_TURN: usize = 4;
const FILLS_AT_ONCE_PER_PARTITION: usize = 4;
const SET_UP_PATIENCE: Duration = Duration::from_secs(90);
/// Among several machines, a site that has taken no leader for this long is slow, and the run begins without the rest of them.
const HOMING_PATIENCE: Duration = Duration::from_secs(20);
const PAGE_KEYS: u32 = 1000;

/// How many of a machine's clients may work on all their partitions at once. On a crowded machine a few at full
/// speed share frames and syncs, whereas all at a trickle would pay for each partition apart.
pub(crate) fn turns(plan: &Plan, machines: usize, cores: usize) -> Option<Arc<Semaphore>> {
    let is_crowded = plan.topology.sites().len() > (machines * cores).max(FEW_SITES);
    is_crowded.then(|| Arc::new(Semaphore::new(cores)))
}

/// Creates the partitions whose players begin at this site, fills them, and brings back any whose
/// leader has left meanwhile, so that every run begins alike. One that does not come back ends the run,
/// unless the machine is `among_others`: some of many are always starved, so there it is counted.
pub(crate) async fn set_up(generator: Rc<Generator>, among_others: bool) -> Result<()> {
    let generator = &*generator;
    for_each_partition(generator, 0, SMALL_AT_ONCE, |number| {
        let (keyspace, partition) = wire::address(&generator.plan, number);
        let request =
            CreatePartitionRequest { keyspace, partition, site: generator.site_name().into() };
        place(generator, number, Request::CreatePartition(request))
    })
    .await?;
    for_each_partition(generator, 0, BULKY_AT_ONCE, |number| fill(generator, number)).await?;
    // A node whose disk is slow from the start takes no leaders, and the run begins without them.
    if generator.plan.has_only_a_slow_disk(generator.site) {
        return Ok(());
    }
    let refusing_since = Cell::new(None);
    let refusing_since = among_others.then_some(&refusing_since);
    for_each_partition(generator, 0, SMALL_AT_ONCE, |number| {
        bring_home(generator, number, refusing_since)
    })
    .await
}

async fn bring_home(
    generator: &Generator,
    number: u32,
    refusing_since: Option<&Cell<Option<Instant>>>,
) -> Result<()> {
    let location = generator.locate(number, generator.deadline()).await;
    if location.is_some_and(|location| location.site == generator.site_name()) {
        return Ok(());
    }
    let Some(refusing_since) = refusing_since else {
        return place(generator, number, generator.move_here(number)).await;
    };
    while refusing_since.get().is_none_or(|since| since.elapsed() < HOMING_PATIENCE) {
        match generator.place(number, generator.move_here(number), generator.deadline()).await {
            Ok(_) => {
                refusing_since.set(None);
                return Ok(());
            }
            Err(error) if is_passing(&error) => {
                refusing_since.set(refusing_since.get().or(Some(Instant::now())));
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Err(error) => {
                return Err(error).with_context(|| format!("cannot move partition {number}"));
            }
        }
    }
    generator.desk.tally.borrow_mut().count(Count::BegunAway, 0, 1);
    Ok(())
}

async fn place(generator: &Generator, number: u32, request: Request) -> Result<()> {
    let give_up = Instant::now() + SET_UP_PATIENCE;
    loop {
        match generator.place(number, request.clone(), generator.deadline()).await {
            Err(error) if is_passing(&error) && Instant::now() < give_up => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            result => {
                return result
                    .map(drop)
                    .with_context(|| format!("cannot place partition {number}"));
            }
        }
    }
}

fn is_passing(error: &Error) -> bool {
    error.fate() != Fate::Refused || error.reason() == Reason::Overtaken
}

async fn fill(generator: &Generator, number: u32) -> Result<()> {
    let drafts = workload::fill(&generator.plan, number, &mut generator.rng.borrow_mut());
    let bytes = drafts.iter().map(Draft::put_bytes).sum::<usize>();
    generator.desk.tally.borrow_mut().count(Count::LiveBytesBefore, 0, bytes as u64);
    let write = |draft| async move {
        let response =
            generator.insist(&mut PendingWrite::new(number, draft), SET_UP_PATIENCE).await;
        let errors = || generator.desk.tally.borrow().errors.clone();
        response
            .map(drop)
            .with_context(|| format!("cannot fill partition {number}: {:?}", errors()))
    };
    stream::iter(drafts).map(Ok).try_for_each_concurrent(FILLS_AT_ONCE_PER_PARTITION, write).await
}

/// Counts the partitions that take no write although every fault is over.
pub(crate) async fn probe_after_heal(generator: Rc<Generator>) -> Result<()> {
    let generator = &*generator;
    let give_up = Instant::now() + HEAL_PATIENCE;
    for_each_partition(generator, u64::MAX, SMALL_AT_ONCE, |number| async move {
        let patience = give_up.saturating_duration_since(Instant::now()).max(RETRY_PAUSE);
        if generator
            .insist(&mut PendingWrite::new(number, Draft::probe()), patience)
            .await
            .is_none()
        {
            generator.desk.tally.borrow_mut().unavailable_after_heal += 1;
        }
        Ok(())
    })
    .await
}

/// Reads every key. The history's check notices a partition for which that fails.
pub(crate) async fn read_back(generator: Rc<Generator>) -> Result<()> {
    let generator = &*generator;
    let give_up = Instant::now() + HEAL_PATIENCE;
    for_each_partition(generator, u64::MAX, BULKY_AT_ONCE, |number| async move {
        let mut start = 0;
        while start < Key::MAX {
            let query = Query::Scan { keys: start..Key::MAX, limit: PAGE_KEYS };
            match generator.read(number, &query).await {
                Some((next, bytes)) if next > start => {
                    generator.desk.tally.borrow_mut().count(Count::LiveBytesAfter, 0, bytes as u64);
                    start = next;
                }
                None if Instant::now() < give_up => tokio::time::sleep(RETRY_PAUSE).await,
                _ => break,
            }
        }
        Ok(())
    })
    .await
}

/// Adds up the two sides of all swaps, which cancel if each was whole.
pub(crate) async fn count_swaps(generator: Rc<Generator>) -> Result<()> {
    let generator = &*generator;
    for_each_partition(generator, u64::MAX, SMALL_AT_ONCE, |number| async move {
        let (keyspace, name) = wire::address(&generator.plan, number);
        let get =
            generator.client.partition(keyspace, name).get(workload::key_bytes(workload::SWAP_KEY));
        // The read-back has reported any that cannot be read.
        let item = get.await.ok().and_then(|it| it.item);
        let sum: i64 = item.map_or(Ok(0), |it| String::from_utf8_lossy(&it.value).parse())?;
        let side = if sum > 0 { Count::SwapsBegun } else { Count::SwapsJoined };
        generator.desk.tally.borrow_mut().count(side, 0, sum.unsigned_abs());
        Ok(())
    })
    .await
}

/// Looks how far each partition's quorums have crept.
pub(crate) async fn inspect_settled(generator: Rc<Generator>) -> Result<()> {
    let generator = &*generator;
    for_each_partition(generator, u64::MAX, SMALL_AT_ONCE, |number| async move {
        let location = generator.locate(number, HEAL_PATIENCE).await;
        let counts = location.map(|it| [it.live_intents.len(), it.election_zones.len()]);
        let [intents, zones] = counts.map_or([u64::MAX; 2], |counts| counts.map(|it| it as u64));
        let mut tally = generator.desk.tally.borrow_mut();
        tally.note_worst(Worst::SettledLiveIntents, intents);
        tally.note_worst(Worst::SettledElectionZones, zones);
        if generator.plan.partition(number).class == Class::Local {
            tally.note_worst(Worst::SettledLocalElectionZones, zones);
        }
        Ok(())
    })
    .await
}

/// Does a task for the partitions whose players this generator has at `at_us`, the biggest first.
async fn for_each_partition<F: Future<Output = Result<()>>>(
    generator: &Generator,
    at_us: u64,
    at_once: usize,
    task: impl Fn(u32) -> F,
) -> Result<()> {
    let plan = &generator.plan;
    let is_ours = |&number: &u32| generator.serves(number, plan.partition(number).home_at(at_us));
    let mut numbers: Vec<_> = plan.numbers().filter(is_ours).collect();
    numbers.sort_by_key(|&number| plan.partition(number).fill_bytes.is_none());
    let (_turn, at_once) = match &generator.desk.turns {
        Some(turns) => (Some(turns.acquire().await?), at_once * MORE_IN_A_TURN),
        None => (None, at_once),
    };
    stream::iter(numbers).map(Ok).try_for_each_concurrent(at_once, task).await
}
