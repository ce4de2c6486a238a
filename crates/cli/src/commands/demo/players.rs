//! Simulated players. Each earns gold in a partition of their own, through the SDK of the site where
//! they are, and now and then goes elsewhere. Nobody asks for a move: the partitions notice.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::action_result::Kind;
use edgeward_client::{Client, Fate, Transaction};
use edgeward_link::{Rules, Shaper};
use edgeward_local::{Cluster, Demo, Shaped};
use edgeward_topology::Site;
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};
use serde::Serialize;
use tokio::time::{Instant, sleep};

const NAMES: &str = "ada bo cleo dev eli fay gus hana ivo june kai lena milo nia omar pia quin rosa \
    sami tess uma vik wren xiu yara zed";
/// The console takes as long to draw a journey.
const JOURNEY: Duration = Duration::from_millis(1400);
const STAY_MS: std::ops::Range<u64> = 25_000..75_000;
const FAR_JOURNEYS: f64 = 0.4;
/// The chance of going back, after each write.
const HOMESICKNESS: f64 = 0.03;
const WRITE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Longer than a node takes to give up on a silent zone, and shorter than the page waits.
const LOOK_TIMEOUT: Duration = Duration::from_secs(4);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Town {
    cluster: Arc<Cluster>,
    /// One for each site, in the topology's order.
    clients: Vec<Client>,
    onlooker: Client,
    players: Mutex<Vec<Player>>,
}

/// What the console shows of a player.
#[derive(Clone, Default, Serialize)]
pub(super) struct Player {
    keyspace: &'static str,
    name: String,
    site: String,
    /// Of their last write that was acknowledged.
    leader: Option<u32>,
    took_ms: f32,
    is_waiting: bool,
    acknowledged: u64,
    /// Answers that showed an acknowledged write to be lost, or some write to have applied twice.
    wrong: u64,
    gold: Option<i64>,
    /// Writes that timed out, and have not shown up in the sum.
    in_doubt: i64,
}

pub(super) fn random_name() -> &'static str {
    NAMES.split_whitespace().choose(&mut rand::rng()).expect("there are names")
}

impl Town {
    pub(super) async fn start(cluster: Arc<Cluster>, demo: &Demo, count: u16) -> Result<Arc<Self>> {
        let (topology, ca) = (cluster.topology(), std::fs::read(&demo.ca)?);
        let builder = || Client::builder(&demo.addresses).ca_pem(ca.clone()).token(&demo.token);
        let shaper = Shaper::new(topology.clone(), Rules::default());
        let connect = |site: &Site| {
            builder()
                .site(&site.name)
                .connector(Shaped { shaper: shaper.clone(), site: site.id })
                .connect()
        };
        let clients = futures_util::future::try_join_all(topology.sites().iter().map(connect));
        let clients = tokio::time::timeout(CONNECT_TIMEOUT, clients).await??;
        let onlooker = builder().observer().timeout(LOOK_TIMEOUT).connect().await?;
        let players = Mutex::new((0..count.into()).map(Player::new).collect());
        let town = Arc::new(Self { cluster, clients, onlooker, players });
        for index in 0..count.into() {
            tokio::spawn(town.clone().play(index));
        }
        Ok(town)
    }

    /// A client with no delays, for the console's questions.
    pub(super) fn onlooker(&self) -> &Client {
        &self.onlooker
    }

    pub(super) fn players(&self) -> Vec<Player> {
        self.lock().clone()
    }

    async fn play(self: Arc<Self>, index: usize) {
        let sites = self.cluster.topology().sites();
        let mut site = &sites[index % sites.len()];
        self.lock()[index].site.clone_from(&site.name);
        // The first stay is cut short, or the map would begin by standing still.
        let mut leave_at = Instant::now() + Duration::from_millis(random_range(2000..STAY_MS.end));
        let pause_ms = random_range(60..260);
        // Whoever fled a dead site trickles back once it is revived.
        let mut fled = None;
        loop {
            self.earn(index, &self.clients[site.id.index()]).await;
            sleep(Duration::from_millis(random_range(pause_ms / 2..pause_ms * 3 / 2))).await;
            let next = if !self.is_open(site) {
                fled.get_or_insert(site);
                self.destination(site, false)
            } else if Instant::now() >= leave_at {
                self.destination(site, random_bool(FAR_JOURNEYS))
            } else {
                fled.take_if(|home| self.is_open(home) && random_bool(HOMESICKNESS))
            };
            if let Some(next) = next {
                site = next;
                self.lock()[index].site.clone_from(&site.name);
                sleep(JOURNEY).await;
                leave_at = Instant::now() + Duration::from_millis(random_range(STAY_MS));
            }
        }
    }

    async fn earn(&self, index: usize, client: &Client) {
        let Player { keyspace, name, .. } = self.lock()[index].clone();
        let (write, started) = (Transaction::new().add("gold", 1), Instant::now());
        let result = client.partition(keyspace, name).transact(write).timeout(WRITE_TIMEOUT).await;
        let player = &mut self.lock()[index];
        player.is_waiting = result.is_err();
        match result {
            Ok(written) => {
                let Some(Kind::Sum(gold)) = written.results[0].kind else {
                    unreachable!("an add gives its sum")
                };
                player.leader = written.leader.or(player.leader);
                player.took_ms = started.elapsed().as_secs_f32() * 1000.0;
                player.check(gold);
            }
            Err(error) if error.fate() == Fate::Unknown => player.in_doubt += 1,
            Err(_) => {}
        }
    }

    /// Another open site, in another zone or in the same one, if there is the choice.
    fn destination(&self, from: &Site, is_far: bool) -> Option<&Site> {
        let sites = self.cluster.topology().sites().iter();
        let open = sites.filter(|site| site.id != from.id && self.is_open(site));
        let wanted = open.clone().filter(|site| (site.zone != from.zone) == is_far);
        wanted.choose(&mut rand::rng()).or_else(|| open.choose(&mut rand::rng()))
    }

    /// A site whose nodes are all dead has lost its game server too.
    fn is_open(&self, site: &Site) -> bool {
        site.nodes.iter().any(|node| self.cluster.pid(*node).is_some())
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Player>> {
        self.players.lock().expect("no holder panics")
    }
}

impl Player {
    fn new(index: usize) -> Self {
        let names: Vec<_> = NAMES.split_whitespace().collect();
        let name = match (names[index % names.len()], index / names.len()) {
            (name, 0) => name.to_owned(),
            (name, round) => format!("{name}{}", round + 1),
        };
        let keyspace = if index % 5 < 2 { "regional" } else { "local" };
        Self { keyspace, name, ..Self::default() }
    }

    /// The sum must have risen by this write, and by at most one for each write still in doubt.
    fn check(&mut self, gold: i64) {
        let others = self.gold.replace(gold).map_or(0, |before| gold - before - 1);
        self.wrong += u64::from(!(0..=self.in_doubt).contains(&others));
        self.in_doubt -= others.clamp(0, self.in_doubt);
        self.acknowledged += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a sum that was acknowledged, or `None` for a write that timed out.
    fn wrong_answers(steps: &[Option<i64>]) -> u64 {
        let mut player = Player::new(0);
        for step in steps {
            match step {
                Some(gold) => player.check(*gold),
                None => player.in_doubt += 1,
            }
        }
        player.wrong
    }

    #[test]
    fn players_notice_lost_and_doubled_writes_but_allow_late_ones() {
        assert_eq!(wrong_answers(&[Some(7), None, Some(8), Some(10), Some(11)]), 0);
        assert_eq!(wrong_answers(&[Some(7), Some(8), Some(8)]), 1);
        assert_eq!(wrong_answers(&[Some(7), None, Some(9), Some(11)]), 1);
    }
}
