//! All SDKs trade the same items, crash at every step, and finish each other's transfers.
//!
//! The inspector knows the keys from `docs/reference/transfers.md` alone, and so holds every SDK to it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::{Item, ScanResponse, TransferRecord};
use edgeward_client::{Client, Partition, Transaction};
use edgeward_lab::sdks::{Answer, Driver, Order, Place, Task};
use futures_util::future::{join_all, try_join_all};
use prost::Message;
use rand::prelude::*;
use tokio::time::sleep;

use crate::{CLIENT_SITES, Storm};

const STALLS: usize = 4;
const ITEMS: usize = 16;
const TRADERS_PER_SDK: u32 = 4;
const HELPERS_PER_SDK: u32 = 3;
const PATIENT_MS: u64 = 3000;
const PARCELS: &str = "~transfer/held/";

pub(crate) struct Market {
    sdks: Vec<Arc<Driver>>,
    /// It reaches the nodes without a relay.
    inspector: Client,
    /// How often each thing went as meant.
    tally: Mutex<BTreeMap<String, u64>>,
}

impl Market {
    /// Stocks the stalls, and has each SDK finish a transfer that each other one began.
    pub(crate) async fn open(sdks: Vec<Arc<Driver>>, inspector: Client) -> Result<Self> {
        let market = Self { sdks, inspector, tally: Mutex::default() };
        for stall in 0..STALLS {
            let items = (stall..ITEMS).step_by(STALLS);
            let stock =
                items.fold(Transaction::new(), |so_far, n| so_far.put(key(n), n.to_string()));
            market.stall(stall).transact(stock).await?;
        }
        for (beginner, finisher) in market.pairs() {
            market.hand_over(beginner, finisher).await?;
        }
        Ok(market)
    }

    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        let sdks = 0..self.sdks.len();
        sdks.clone().flat_map(move |a| sdks.clone().map(move |b| (a, b))).filter(|(a, b)| a != b)
    }

    /// One SDK begins to move an item to the last stall, and another finishes that.
    async fn hand_over(&self, beginner: usize, finisher: usize) -> Result<()> {
        // The other stalls have fewer items than there are pairs, so some are put back and go again.
        let turn = self.pairs().position(|it| it == (beginner, finisher)).expect("it is a pair");
        let item = turn % (ITEMS - ITEMS / STALLS);
        let (from, to) = (item % (STALLS - 1), STALLS - 1);
        let key = key(item / (STALLS - 1) * STALLS + from);
        if item != turn {
            self.stall(to).transfer(key.clone(), &self.stall(from), key.clone()).await?;
        }
        let begin = Task::Begin { key: key.clone(), to: place(to) };
        let begun = self.sdks[beginner].ask(order(from, 0, 60_000, begin)).await;
        let finish = order(from, 0, 60_000, Task::Finish { dawdle_ms: 0 });
        let finished = self.sdks[finisher].ask(finish).await;
        let arrived = self.stall(to).get(key).await?.item.is_some();
        let names = [beginner, finisher].map(|it| self.sdks[it].name());
        assert!(finished.count == 1 && arrived, "{names:?}: {begun:?} {finished:?}");
        Ok(())
    }

    /// Trades until the storm is over, and then counts the items, before tidying up and after.
    pub(crate) async fn run(self, storm: &Storm) {
        let sdks = self.sdks.len() as u32;
        let traders = (0..TRADERS_PER_SDK * sdks).map(|trader| self.trade(trader, storm));
        let helpers = (0..HELPERS_PER_SDK * sdks).map(|helper| self.help(helper, storm));
        tokio::join!(join_all(traders), join_all(helpers));
        loop {
            let (items, parcels) = count(&self.snapshot().await);
            assert_eq!(items, (0..ITEMS).collect::<Vec<_>>(), "items were made or lost");
            if parcels == 0 {
                break;
            }
            for stall in 0..STALLS {
                self.ask(
                    stall % self.sdks.len(),
                    "finish",
                    order(stall, 0, PATIENT_MS, Task::Finish { dawdle_ms: 0 }),
                )
                .await;
            }
        }
        println!("market: {:?}", self.tally.lock().expect("no holder panics"));
    }

    async fn trade(&self, trader: u32, storm: &Storm) {
        let mut rng = storm.rng(("trader", trader));
        while storm.rages() {
            sleep(Duration::from_millis(rng.random_range(0..20))).await;
            let from = rng.random_range(0..STALLS);
            let to = (from + rng.random_range(1..STALLS)) % STALLS;
            let Ok(page) = self.stall(from).scan("item/").await else { continue };
            let Some(item) = page.items.choose(&mut rng) else { continue };
            let key = String::from_utf8_lossy(&item.key).into_owned();
            let whole = Task::Transfer { key: key.clone(), to: place(to) };
            let half = Task::Begin { key, to: place(to) };
            let [sdk, site] = [self.sdks.len(), 2].map(|count| rng.random_range(0..count));
            match rng.random_range(0..6) {
                0..2 => drop(self.ask(sdk, "begin", order(from, site, PATIENT_MS, half)).await),
                2 => drop(self.ask(sdk, "whole", order(from, site, PATIENT_MS, whole)).await),
                _ => {
                    let crash_ms = rng.random_range(1..200);
                    let finish = Task::Finish { dawdle_ms: 0 };
                    let task =
                        [whole, half, finish].choose(&mut rng).expect("there are three").clone();
                    let answer = self.sdks[sdk].ask(order(from, site, crash_ms, task)).await;
                    self.note("cut short or refused", answer.failure.is_some().into());
                }
            }
        }
    }

    /// Some helpers dawdle for so long that the item has arrived, and moved on, before they act.
    async fn help(&self, helper: u32, storm: &Storm) {
        let (mut rng, sdk) = (storm.rng(("helper", helper)), helper as usize % self.sdks.len());
        while storm.rages() {
            sleep(Duration::from_millis(rng.random_range(0..50))).await;
            let (what, task) = match rng.random_range(0..10) {
                0 => ("move", Task::Move { new_site: crate::any_site(&mut rng) }),
                1..3 => ("finish late", Task::Finish { dawdle_ms: rng.random_range(300..1500) }),
                _ => ("finish", Task::Finish { dawdle_ms: 0 }),
            };
            let (stall, site) = (rng.random_range(0..STALLS), rng.random_range(0..2));
            self.ask(sdk, what, order(stall, site, PATIENT_MS, task)).await;
        }
    }

    /// Every key of every stall at one moment: two passes in a row that see the same versions.
    async fn snapshot(&self) -> Vec<Item> {
        let pass = || {
            try_join_all((0..STALLS).map(|it| self.stall(it).scan("").limit(10_000).into_future()))
        };
        let versions =
            |pages: &[ScanResponse]| pages.iter().map(|it| it.version).collect::<Vec<_>>();
        loop {
            if let (Ok(first), Ok(second)) = (pass().await, pass().await)
                && versions(&first) == versions(&second)
            {
                assert!(second.iter().all(|page| page.next.is_none()), "a stall fills a page");
                return second.into_iter().flat_map(|page| page.items).collect();
            }
        }
    }

    async fn ask(&self, sdk: usize, what: &str, order: Order) -> Answer {
        let counts = matches!(order.task, Task::Finish { .. });
        let answer = self.sdks[sdk].ask(order).await;
        let done = if counts { answer.count } else { answer.failure.is_none().into() };
        self.note(&format!("{} {what}", self.sdks[sdk].name()), done);
        answer
    }

    fn note(&self, what: &str, times: u64) {
        *self.tally.lock().expect("no holder panics").entry(what.into()).or_default() += times;
    }

    fn stall(&self, stall: usize) -> Partition {
        let (keyspace, name) = place(stall);
        self.inspector.partition(keyspace, name)
    }
}

/// The items that are held, or in a parcel, and the number of parcels.
fn count(keys: &[Item]) -> (Vec<usize>, usize) {
    let with =
        |prefix: &'static str| keys.iter().filter(move |it| it.key.starts_with(prefix.as_bytes()));
    let travelling = with(PARCELS)
        .map(|parcel| TransferRecord::decode(&parcel.value[..]).expect("it is a record").value);
    let values = with("item/").map(|it| it.value.clone()).chain(travelling);
    let mut items: Vec<_> = values
        .map(|value| String::from_utf8_lossy(&value).parse().expect("it is a number"))
        .collect();
    items.sort_unstable();
    (items, with(PARCELS).count())
}

fn order(stall: usize, site: usize, timeout_ms: u64, task: Task) -> Order {
    Order::new(CLIENT_SITES[site], place(stall), timeout_ms, task)
}

fn place(stall: usize) -> Place {
    (if stall == 0 { "regional" } else { "local" }.into(), format!("stall-{stall}"))
}

fn key(item: usize) -> String {
    format!("item/{item}")
}
