//! The server of the demo's game, whose page is `sdk/typescript/examples/game.ts`. It signs each
//! player's token, and is the referee.
//!
//! A player may write only the keys under `input/` in their own partition. Lanterns have value, so a
//! player only asks for one there, and the referee moves it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use axum::Router;
use axum::http::header;
use axum::routing::get;
use edgeward_client::api::{Access, Grant, Rule};
use edgeward_client::{Client, Compare, Error, Partition, Transaction, TransferError};
use edgeward_local::Demo;
use edgeward_server::Secrets;
use edgeward_token::Signer;
use rand::random_range;
use serde_json::{Value as Json, json};
use tokio::time::{sleep, timeout};

use super::players::random_name;

const KEYSPACE: &str = "local";
/// It holds `lantern/ID` for each lantern on the map, and `player/NAME` for each player who is there.
const WORLD: &str = "game/world";
const PLAYERS: &str = "game/player/";
/// How long a player's token, partition and referee last.
const SESSION: Duration = Duration::from_secs(3600);
/// A page writes ten times a second, and watches every other player do so.
const RATE: u32 = 300;
const PAUSE: Duration = Duration::from_millis(500);

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'unsafe-inline'; \
    connect-src *; base-uri 'none'; frame-ancestors 'none'";

pub(super) struct Game {
    client: Client,
    signer: Signer,
}

/// The page, which needs no key until it joins. `npm run bundle` makes its script.
pub(super) fn pages() -> Router {
    let file = |kind: &'static str, body: &'static str| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        get(async move || (headers, body))
    };
    Router::new()
        .route("/game/", file("text/html; charset=utf-8", include_str!("../../../game/index.html")))
        .route("/game/game.js", file("text/javascript", include_str!("../../../game/game.js")))
}

impl Game {
    pub(super) fn new(client: Client, demo: &Demo) -> Result<Self> {
        Ok(Self { client, signer: Secrets::read_signer(&demo.signing_key)? })
    }

    /// Makes a new player, lights a lantern somewhere, and gives what the page needs to connect.
    pub(super) async fn join(self: Arc<Self>) -> Result<Json, Error> {
        let number = self.world().transact(Transaction::new().add("joined", 1)).await?.version;
        let name = format!("{}-{number}", random_name());
        let place = json!({ "x": random_range(12..94), "y": random_range(25..85) });
        self.world().put_for(format!("lantern/{number}"), place.to_string(), SESSION).await?;
        self.player(&name).create("paris").await?;
        self.player(&name).expire(Some(SESSION)).await?;

        let token = self.signer.sign(&name, &grant(&name), SystemTime::now() + SESSION)?.secret;
        let topology = self.client.topology();
        let nodes = topology.zones.iter().flat_map(|zone| &zone.sites).flat_map(|site| &site.nodes);
        let addresses: Vec<_> =
            nodes
                .map(|node| {
                    if node.public_url.is_empty() { &node.client_address } else { &node.public_url }
                })
                .collect();
        let login = json!({ "name": name, "token": token, "addresses": addresses });
        tokio::spawn(timeout(SESSION, async move {
            // After any failure the referee begins again from what is stored.
            while self.referee(&name).await.is_err() {
                sleep(PAUSE).await;
            }
        }));
        Ok(login)
    }

    /// Follows one player's input until something fails.
    async fn referee(&self, name: &str) -> Result<Infallible> {
        let (world, own) = (self.world(), self.player(name));
        for source in [&world, &own] {
            for transfer in source.unfinished_transfers().await? {
                transfer.finish().await?;
            }
        }
        let mut watch = own.watch("input/");
        let (mut input, mut was_here) = (watch.restart().await?, None);
        loop {
            // A position expires soon after its page has closed.
            let is_here = input.items.contains_key(&b"input/position"[..]);
            if was_here.replace(is_here) != Some(is_here) {
                let key = format!("player/{name}");
                if is_here { world.put_for(key, "", SESSION) } else { world.delete(key) }.await?;
            }
            let requests = input.items.extract_if(.., |key, _| key.starts_with(b"input/lantern/"));
            for (key, receiver) in requests.collect::<Vec<_>>() {
                let lantern = String::from_utf8_lossy(&key["input/".len()..]);
                self.hand_over(name, &lantern, &String::from_utf8_lossy(&receiver)).await?;
                let unchanged = Transaction::new().if_value(key.clone(), Compare::Equal, receiver);
                own.transact(unchanged.delete(key)).await?;
            }
            watch.next().await?.changes.iter().for_each(|change| input.apply(change));
        }
    }

    /// A player may take a lantern from the map, or give one of theirs to somebody who is here.
    async fn hand_over(&self, asker: &str, lantern: &str, receiver: &str) -> Result<()> {
        let roster = self.world().scan("player/").limit(1000).await?.items;
        if !roster.iter().any(|it| it.key == format!("player/{receiver}")) {
            return Ok(());
        }
        let source = if receiver == asker { self.world() } else { self.player(asker) };
        match source.transfer(lantern.to_owned(), &self.player(receiver), lantern.to_owned()).await
        {
            // Of all who reach for one lantern, only one finds it there.
            Ok(()) | Err(TransferError::Missing | TransferError::Occupied) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn world(&self) -> Partition {
        self.client.partition(KEYSPACE, WORLD)
    }

    fn player(&self, name: &str) -> Partition {
        self.client.partition(KEYSPACE, format!("{PLAYERS}{name}"))
    }
}

fn grant(name: &str) -> Grant {
    let rule = |access: Access, keys: &[&str]| Rule {
        access: access.into(),
        keyspaces: vec![KEYSPACE.into()],
        key_prefixes: keys.iter().map(|it| (*it).into()).collect(),
        ..Rule::default()
    };
    let own = vec![format!("{PLAYERS}{name}")];
    let rules = vec![
        Rule { partitions: own.clone(), ..rule(Access::Edit, &["input/"]) },
        Rule { partitions: own, ..rule(Access::Read, &["lantern/"]) },
        Rule { partitions: vec![WORLD.into()], ..rule(Access::Read, &["lantern/", "player/"]) },
        Rule {
            partition_prefixes: vec![PLAYERS.into()],
            ..rule(Access::Read, &["input/position"])
        },
    ];
    Grant { rules, rate: RATE, ..Grant::default() }
}
