//! A game whose every move keeps each of its items in exactly one place, whatever becomes of the move.
//!
//! Players are never deleted. A chest or a match takes items only while it is open, and is deleted once it is shut and empty.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use edgeward_client::api::Item;
use edgeward_client::{Client, Error, Partition, Reason, RequestId, Transaction};
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::RwLock;
use tokio::time::timeout;

use super::issued::HOUR;

pub(super) const KEYSPACES: [&str; 2] = ["bags", "guild"];
/// Of each kind, in each keyspace.
const PLACES: usize = 3;
const ITEMS_EACH: usize = 2;
const OPEN: &str = "open";
/// An item's value is this and its number, in two digits. A parcel has the value in it.
const SERIAL: &[u8] = b"serial=";
const MOVE_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Game {
    client: Client,
    players: Vec<Arc<Place>>,
    /// The chests, and every match that has been issued.
    others: Mutex<Vec<Arc<Place>>>,
    /// Moves share it, and a count has it to itself.
    turn: RwLock<()>,
    moves: AtomicU64,
    is_over: AtomicBool,
}

struct Place {
    partition: Partition,
    /// The highest that has been seen.
    version: AtomicU64,
    /// Those that plain writes have made.
    made: Mutex<Vec<u64>>,
}

impl Game {
    pub(super) async fn set_up(client: &Client) -> Self {
        let (mut kinds, mut serial) = ([Vec::new(), Vec::new()], 0);
        for (places, kind) in kinds.iter_mut().zip(["player", "chest"]) {
            for (keyspace, number) in
                KEYSPACES.iter().flat_map(|it| (0..PLACES).map(move |n| (it, n)))
            {
                let mut stock = Transaction::new().put(OPEN, "");
                for _ in 0..ITEMS_EACH {
                    stock = stock.put(format!("item/{serial}"), format!("serial={serial:02}"));
                    serial += 1;
                }
                let partition = client.partition(*keyspace, format!("{kind}-{number}"));
                partition.transact(stock).await.unwrap();
                places.push(Place::new(partition));
            }
        }
        let ([players, others], (turn, moves, is_over)) = (kinds, Default::default());
        Self { client: client.clone(), players, others: Mutex::new(others), turn, moves, is_over }
    }

    /// One that each keyspace has from the start.
    pub(super) fn draw_first_name(dice: &mut SmallRng) -> String {
        let kind = ["player", "chest", "chest"].choose(dice).unwrap();
        format!("{kind}-{}", dice.random_range(0..PLACES))
    }

    pub(super) async fn play(self: Arc<Self>, seed: u64) {
        let mut dice = SmallRng::seed_from_u64(seed);
        while !self.is_over.load(Ordering::Relaxed) {
            let turn = self.turn.read().await;
            if let Ok(Ok(())) = timeout(MOVE_WITHIN, self.make_move(&mut dice)).await {
                self.moves.fetch_add(1, Ordering::Relaxed);
            }
            drop(turn);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Returns how many moves have succeeded.
    pub(super) fn end(&self) -> u64 {
        self.is_over.store(true, Ordering::Relaxed);
        self.moves.load(Ordering::Relaxed)
    }

    /// Checks that every item is in one place. Returns `false` if it cannot see them all at one moment.
    pub(super) async fn count_items(&self) -> bool {
        let _turn = self.turn.write().await;
        let all = [self.players.clone(), self.others.lock().unwrap().clone()].concat();
        let look = || timeout(3 * MOVE_WITHIN, try_join_all(all.iter().map(|it| it.look())));
        let (Ok(Ok(first)), Ok(Ok(second))) = (look().await, look().await) else { return false };
        let mut places =
            BTreeMap::from_iter((0..4 * PLACES * ITEMS_EACH).map(|it| (it, Vec::new())));
        for (Place { partition, .. }, (_, keys)) in all.iter().map(|it| &**it).zip(&second) {
            for serial in keys.iter().filter_map(serial) {
                places.entry(serial).or_default().push((partition.keyspace(), partition.name()));
            }
        }
        places.retain(|_, places| places.len() != 1);
        assert!(first != second || places.is_empty(), "lost or doubled: {places:?}");
        first == second
    }

    async fn make_move(&self, dice: &mut SmallRng) -> Result<(), Error> {
        let [player, partner] = self.players.choose_multiple_array(dice).unwrap();
        let other = self.others.lock().unwrap().choose(dice).unwrap().clone();
        match dice.random_range(0..100) {
            0..30 => player.give(&partner, dice.random()).await,
            30..40 => player.give(&other, dice.random()).await,
            40..45 => other.give(&player, dice.random()).await,
            45..65 => {
                let Some(item) = player.pick(dice.random()).await? else { return Ok(()) };
                let (from, to, key) = (&player.partition, &partner.partition, item.key.clone());
                match dice.random() {
                    true => drop(from.transfer(key.clone(), to, key).await),
                    false => drop(from.begin_transfer(item, to, key).await),
                }
                Ok(())
            }
            65..75 => {
                for transfer in player.partition.unfinished_transfers().await? {
                    transfer.finish().await.ok();
                }
                Ok(())
            }
            75..85 => player.stamp().await,
            85..98 => other.close(&player).await,
            _ => {
                let (keyspace, first) =
                    (player.partition.keyspace(), Transaction::new().put(OPEN, ""));
                let issued = self.client.issue(keyspace, HOUR, first).await?;
                self.others.lock().unwrap().push(Place::new(issued.partition));
                Ok(())
            }
        }
    }
}

impl Place {
    fn new(partition: Partition) -> Arc<Self> {
        Arc::new(Self { partition, version: AtomicU64::new(0), made: Mutex::default() })
    }

    /// Its version and its keys, but for receipts. A match that has finished has none.
    async fn look(&self) -> Result<(u64, Vec<Item>), Error> {
        let least = self.version.load(Ordering::SeqCst);
        let (version, mut keys) = match self.partition.scan("").limit(1000).await {
            Err(error) if error.reason() == Reason::Finished => return Ok((0, Vec::new())),
            Ok(page) if page.next.is_some() => panic!("its keys do not fit one page"),
            page => page.map(|it| (it.version, it.items))?,
        };
        keys.retain(|it| !it.key.starts_with(b"~transfer/done/"));
        assert!(
            version >= least,
            "{:?} went back from {least} to {version}",
            self.partition.name()
        );
        self.version.fetch_max(version, Ordering::SeqCst);
        Ok((version, keys))
    }

    async fn pick(&self, choice: u8) -> Result<Option<Item>, Error> {
        let mut items = self.look().await?.1;
        items.retain(|it| it.key.starts_with(b"item/"));
        Ok((!items.is_empty()).then(|| items.swap_remove(usize::from(choice) % items.len())))
    }

    async fn give(&self, other: &Self, choice: u8) -> Result<(), Error> {
        let Some(Item { key, value, .. }) = self.pick(choice).await? else { return Ok(()) };
        let take = Transaction::new().if_exists(key.clone()).delete(key.clone());
        let put = Transaction::new().if_exists(OPEN).if_absent(key.clone()).put(key, value);
        let parts = [(&self.partition, take), (&other.partition, put)];
        self.partition.client().trade(parts).await.map(drop)
    }

    async fn stamp(&self) -> Result<(), Error> {
        let least = self.version.load(Ordering::SeqCst);
        let version = self.partition.put("stamp", "").await?.version;
        let (name, mut made) = (self.partition.name(), self.made.lock().unwrap());
        assert!(version > least && !made.contains(&version), "{name:?} used {version} again");
        made.push(version);
        self.version.fetch_max(version, Ordering::SeqCst);
        Ok(())
    }

    async fn close(&self, heir: &Self) -> Result<(), Error> {
        if self.look().await?.1.is_empty() {
            return Ok(());
        }
        self.partition.delete(OPEN).await?;
        while self.pick(0).await?.is_some() {
            self.give(heir, 0).await?;
        }
        // A restore that fills it again after the look refuses an ID from before the look.
        let id = RequestId::generate();
        tokio::time::sleep(Duration::from_millis(100)).await;
        if self.look().await?.1.is_empty() {
            self.partition.delete_partition().request_id(id).await?;
        }
        Ok(())
    }
}

fn serial(item: &Item) -> Option<usize> {
    let at = item.value.windows(SERIAL.len()).position(|it| it == SERIAL)? + SERIAL.len();
    str::from_utf8(&item.value[at..at + 2]).ok()?.parse().ok()
}
