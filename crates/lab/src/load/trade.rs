//! Transfers between partitions, by callers that crash at every step, and the count that follows.
//!
//! Each client has a market of its own, with a few stalls that wander over the whole map. So no
//! machine needs another's records to know what its items must add up to.

use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use edgeward_api::{Item, ScanResponse, TransferRecord};
use edgeward_client::{Partition, Transaction};
use futures_util::future::{poll_fn, try_join_all};
use prost::Message;
use rand::prelude::*;
use tokio::time::sleep;

use super::generator::{Generator, RETRY_PAUSE};
use crate::bins::second;
use crate::tally::Count;

const KEYSPACES: [&str; 4] = ["local", "local", "local", "regional"];
const ITEMS: u8 = 12;
/// A read, and then the two trades of `docs/reference/transfers.md`.
const REQUESTS_PER_TRANSFER: u32 = 3;
const ITEM: &str = "item/";
const PARCELS: &str = "~transfer/held/";
const PATIENCE: Duration = Duration::from_secs(90);

/// Puts every item in the first stall.
pub(crate) async fn stock_market(generator: Rc<Generator>) -> Result<()> {
    let key = |item| format!("{ITEM}{item}");
    let first = Transaction::new().if_absent(key(0));
    let stock = (0..ITEMS).fold(first, |so_far, item| so_far.put(key(item), vec![item]));
    stalls(&generator)[0]
        .transact(stock)
        .timeout(PATIENCE)
        .await
        .context("cannot stock a market")?;
    Ok(())
}

/// Runs a trader until the load ends, or for an odd index a helper. Each needs a task of its own.
pub(super) async fn trade(generator: Rc<Generator>, index: usize) {
    let (stalls, mut rng) =
        (stalls(&generator), SmallRng::from_rng(&mut *generator.rng.borrow_mut()));
    loop {
        sleep(Duration::from_millis(rng.random_range(0..200))).await;
        if generator.now_us() >= generator.plan.measured.end {
            return;
        }
        // Whatever fails is one more way for a caller to have crashed.
        _ = match index % 2 {
            0 => send(&generator, &stalls, &mut rng).await,
            _ => help(&generator, &stalls, &mut rng).await,
        };
    }
}

/// Half of all callers crash, just after sending one of their requests.
async fn send(generator: &Generator, stalls: &[Partition], rng: &mut SmallRng) -> Result<()> {
    let [from, to] = &stalls.choose_multiple_array(rng).expect("there are enough");
    let page = from.scan(ITEM).await?;
    let Some(item) = page.items.choose(rng) else { return Ok(()) };
    let (key, is_in_halves) = (item.key.clone(), rng.random_bool(0.5));
    let mut transfer = pin!(async {
        if !is_in_halves {
            return Ok(from.transfer(key.clone(), to, key).await?);
        }
        let item = from.get(key.clone()).await?.item.context("the item has left")?;
        anyhow::Ok(from.begin_transfer(item, to, key).await?.finish().await?)
    });
    let mut polls_left = match rng.random() {
        true => rng.random_range(1..=REQUESTS_PER_TRANSFER),
        false => u32::MAX,
    };
    // Each request takes one poll to send, since nothing but its reply wakes this task.
    let until_crash = poll_fn(|context| {
        polls_left -= 1;
        match transfer.as_mut().poll(context).map(Some) {
            Poll::Pending if polls_left == 0 => None.into(),
            poll => poll,
        }
    });
    match until_crash.await {
        Some(finished) => finished.map(|()| note(generator, Count::Transfers))?,
        None => note(generator, Count::AbandonedTransfers),
    }
    Ok(())
}

/// Some helpers dawdle for so long that the item has arrived, and moved on, before they act.
async fn help(generator: &Generator, stalls: &[Partition], rng: &mut SmallRng) -> Result<()> {
    let stall = stalls.choose(rng).expect("there are some");
    match rng.random_range(0..20) {
        0 => {
            let site = generator.plan.topology.sites().choose(rng).expect("there are some");
            stall.move_to(site.name.clone()).await?;
        }
        chance => {
            for transfer in stall.unfinished_transfers().await? {
                if chance < 3 {
                    sleep(Duration::from_millis(rng.random_range(0..2000))).await;
                }
                transfer.finish().await?;
            }
        }
    }
    Ok(())
}

/// Counts the items as the faults left them, and again once every transfer is finished.
pub(crate) async fn audit_market(generator: Rc<Generator>) -> Result<()> {
    let (stalls, give_up) = (stalls(&generator), Instant::now() + PATIENCE);
    let complaint = loop {
        if let Some(keys) = snapshot(&stalls).await {
            let items = items(&keys);
            if !items.iter().copied().eq((0..ITEMS).map(Some)) {
                break format!("items were created or destroyed, leaving {items:?}");
            }
            if with_prefix(&keys, PARCELS).next().is_none() {
                return Ok(());
            }
        }
        if Instant::now() > give_up {
            break "its transfers could not be finished".into();
        }
        for stall in &stalls {
            for transfer in stall.unfinished_transfers().await.unwrap_or_default() {
                transfer.finish().await.ok();
            }
        }
        sleep(RETRY_PAUSE).await;
    };
    let complaint = format!("the market of {:?}: {complaint}", stalls[0]);
    generator.desk.tally.borrow_mut().complain(complaint);
    Ok(())
}

/// Every key of every stall at one moment: two passes in a row that see the same versions.
async fn snapshot(stalls: &[Partition]) -> Option<Vec<Item>> {
    let pass = || try_join_all(stalls.iter().map(|it| it.scan("").limit(10_000).into_future()));
    let (first, second) = (pass().await.ok()?, pass().await.ok()?);
    let same = |(a, b): (&ScanResponse, &ScanResponse)| a.version == b.version && b.next.is_none();
    let is_still = first.iter().zip(&second).all(same);
    is_still.then(|| second.into_iter().flat_map(|page| page.items).collect())
}

/// Those that are held, or in a parcel, in order. `None` is garbage.
fn items(keys: &[Item]) -> Vec<Option<u8>> {
    let unwrap =
        |parcel: &Item| TransferRecord::decode(&parcel.value[..]).unwrap_or_default().value;
    let travelling = with_prefix(keys, PARCELS).map(unwrap);
    let values = with_prefix(keys, ITEM).map(|item| item.value.clone()).chain(travelling);
    let mut items: Vec<_> = values.map(|value: Bytes| value.first().copied()).collect();
    items.sort_unstable();
    items
}

fn with_prefix<'a>(keys: &'a [Item], prefix: &'a str) -> impl Iterator<Item = &'a Item> {
    keys.iter().filter(move |item| item.key.starts_with(prefix.as_bytes()))
}

fn stalls(generator: &Generator) -> Vec<Partition> {
    let name = |stall| format!("stall-{}-{}-{stall}", generator.site.0, generator.client_index);
    (0..)
        .zip(KEYSPACES)
        .map(|(stall, keyspace)| generator.client.partition(keyspace, name(stall)))
        .collect()
}

fn note(generator: &Generator, count: Count) {
    generator.desk.tally.borrow_mut().count(count, second(generator.now_us()), 1);
}
