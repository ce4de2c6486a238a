//! The steps of a whole restore, one by one, beside clients and nodes that have not heard of them.

use std::time::Duration;

use bytes::Bytes;
use edgeward_backup::{Admin, Editions, Pace, Publication, Stage, is_unused};
use edgeward_client::api::advance_editions_request::Step;
use edgeward_client::api::restore_partition_request::{Guard, Replaces};
use edgeward_client::api::{
    AdvanceEditionsRequest, ExportChangesRequest, Item, Keyspace, RestorePartitionRequest,
    SealPartitionsRequest,
};
use edgeward_client::{Client, Error, Fate, Reason, RequestId, Transaction};
use edgeward_topology::NodeId;
use futures_util::future::join_all;

use super::issued::{HOUR, issue, refusal};
use super::{names, text};
use crate::support::{TestCluster, until};

fn admin(client: &Client) -> Admin {
    Admin::new(client.clone(), Pace::default(), |_, _| {})
}

async fn begin(client: &Client, mark: u64, names: &[&str]) -> anyhow::Result<Editions> {
    let keyspace = |name: &&str| Keyspace { name: (*name).into(), f_d: 1, ..Keyspace::default() };
    Editions::begin(&admin(client), mark, &Vec::from_iter(names.iter().map(keyspace))).await
}

pub(super) fn part(edition: &str, name: &str, gold: &str) -> RestorePartitionRequest {
    let item = Item { key: "gold".into(), value: gold.to_owned().into(), ..Item::default() };
    RestorePartitionRequest {
        keyspace: edition.into(),
        partition: name.to_owned().into(),
        site: "z0-s0".into(),
        mark: 1,
        last: true,
        replaces: Replaces::Anything.into(),
        guard: Guard::None.into(),
        items: vec![item],
        ..Default::default()
    }
}

pub(super) async fn load(client: &Client, part: RestorePartitionRequest) {
    client.cluster(None).await.unwrap().restore_partition(part).await.unwrap();
}

async fn advance(client: &Client, editions: &Editions, step: Step) -> Result<(), Error> {
    let request =
        AdvanceEditionsRequest { number: editions.number, step: step.into(), ..Default::default() };
    Ok(client.cluster(None).await?.advance_editions(request).await.map(drop)?)
}

async fn publish(client: &Client, editions: &mut Editions, only_unused: bool) -> Publication {
    editions.publish(&admin(client), only_unused, async |_| Ok(())).await.unwrap()
}

/// What `keyspace list` says of each edition.
fn states(cluster: &TestCluster) -> Vec<String> {
    let listed = cluster.run("keyspace list");
    let all = listed["keyspaces"].as_array().unwrap().iter();
    all.map(|it| format!("{} {}", it["name"], it["state"]).replace(['"'], "")).collect()
}

async fn is_refused_for_now(client: &Client, keyspace: &str, name: impl Into<Bytes>) -> bool {
    let (it, timeout) = (client.partition(keyspace, name), Duration::from_secs(1));
    let (put, get) =
        tokio::join!(it.put("gold", "1").timeout(timeout), it.get("gold").timeout(timeout));
    let is_retryable = |it: Error| it.fate() != Fate::Refused;
    put.is_err_and(is_retryable) && get.is_err_and(is_retryable)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edition_is_hidden_until_it_is_published_and_the_old_one_is_kept_until_it_is_dropped() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 2s");
    let client = cluster.client().await;
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|it| client.partition("game", it));
    let game = issue(&client, "game", HOUR).await;
    bob.put("gold", "1").await.unwrap();
    load(&client, RestorePartitionRequest { last: false, ..part("game", "half", "1") }).await;

    let mut editions = begin(&client, 7, &["game", "local"]).await.unwrap();
    let new = editions.name("game");
    load(&client, part(&new, "ada", "restored")).await;
    let id = RequestId::generate();
    let old_version = ada.put("gold", "old").request_id(id).await.unwrap().version;
    let mut watch = ada.watch("").after(old_version);
    assert_eq!(text(&ada, "gold").await.unwrap(), "old");
    until("it to be listed", || states(&cluster).contains(&format!("{new} hidden")));
    let server = cluster.client().await;
    let token = cluster.run("token create server --access write --keyspace game");
    server.set_token(token["secret"].as_str().unwrap()).unwrap();
    let peek = server.partition(&*new, "ada").get("gold").await;
    assert_eq!(peek.unwrap_err().reason(), Reason::Forbidden);

    assert_eq!(publish(&client, &mut editions, false).await, Publication::Done);
    assert_eq!(editions.replaced(), ["game@0", "local@0"]);
    assert_eq!(begin(&client, 7, &["game", "local"]).await.unwrap().stage, Stage::Published);
    let found = server.partition("game", "ada").get("gold").await.unwrap();
    assert!(found.item.unwrap().value == "restored" && found.version > old_version);
    assert_eq!((text(&bob, "gold").await, refusal(&game).await), (None, Reason::Finished));
    assert!(cy.put("gold", "1").await.unwrap().version > editions.first_version);
    let retried = cy.put("gold", "old").request_id(id).await.unwrap_err();
    assert_eq!((retried.reason(), retried.fate()), (Reason::RequestIdExpired, Fate::Unknown));
    assert!(retried.to_string().contains("this attempt was not applied"), "{retried}");
    assert_eq!(watch.next().await.unwrap_err().reason(), Reason::ChangesGone);
    let parts = [(&ada, Transaction::new().put("x", "1")), (&cy, Transaction::new().put("x", "1"))];
    client.trade(parts).await.unwrap();

    assert_eq!(names(&cluster.run("ls game")["entries"]), ["ada", "cy"]);
    assert_eq!(names(&cluster.run("ls game@0")["entries"]).len(), 4);
    // This is what a node that has missed the publication would ask.
    let unborn = format!("match~z0~3600000~{:032x}", RequestId::generate().0);
    let olds = ["bob".into(), "cy".into(), game.name().clone(), Bytes::from(unborn)];
    let olds = olds.iter().flat_map(|it| {
        ["game@0", "local@0"].map(|old| is_refused_for_now(&client, old, it.clone()))
    });
    assert_eq!(join_all(olds).await, [true; 8]);
    let birth = client.issue("game@0", HOUR, Transaction::new()).timeout(Duration::from_secs(1));
    assert_ne!(birth.await.err().unwrap().fate(), Fate::Refused);
    cluster.refused("keyspace drop local --confirm local", "built in");
    cluster.run("keyspace drop local@0 --confirm local@0");
    cluster.run("keyspace drop game@0 --confirm game@0");
    let left = ["game published", "local published", "regional published"];
    until("the old editions to go", || states(&cluster) == left);
    assert_eq!(text(&ada, "gold").await.unwrap(), "restored");
    assert_eq!(entries(&cluster, &client).await, 2, "only ada and cy have entries");
}

/// How many entries the directory has, tombstones included.
async fn entries(cluster: &TestCluster, client: &Client) -> usize {
    let (mut node, mut count) = (client.cluster(None).await.unwrap(), 0);
    for number in 0..cluster.topology().file().directory_partitions {
        let export = edgeward_client::api::ExportPartitionRequest {
            keyspace: "_system".into(),
            partition: format!("directory-{number}").into(),
            ..Default::default()
        };
        let items = node.export_partition(export).await.unwrap().into_inner().items;
        let indexed = items.iter().filter(|it| it.key.starts_with(&[u8::MAX; 17])).count();
        assert_eq!(items.iter().filter(|it| it.key.len() == 16).count(), indexed);
        count += indexed;
    }
    count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dropped_name_comes_back_as_a_new_edition_that_takes_no_late_part_and_repeats_no_version()
{
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 1s");
    let client = cluster.client().await;
    let (ada, id) = (client.partition("game", "ada"), RequestId::generate());
    let old_version = ada.put("gold", "1").request_id(id).await.unwrap().version;
    let pinned = admin(&client).edition("game").await.unwrap();
    cluster.run("keyspace drop game --confirm game");
    assert_eq!(entries(&cluster, &client).await, 0);
    cluster.run("keyspace create game");

    let late =
        client.cluster(None).await.unwrap().restore_partition(part(&pinned, "ada", "9")).await;
    assert!(late.unwrap_err().message().contains("no keyspace named \"game@0\""));
    let retried = ada.put("gold", "1").request_id(id).await;
    assert_eq!(retried.unwrap_err().reason(), Reason::RequestIdExpired);
    assert!(ada.put("gold", "2").await.unwrap().version > old_version);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_to_an_unused_keyspace_during_the_load_is_kept_and_the_restore_is_not() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    assert!(is_unused(&admin(&client), "local").await.unwrap());
    let mut editions = begin(&client, 1, &["local", "copy"]).await.unwrap();
    cluster.refused("keyspace create copy", "is being restored");
    let ada = client.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    assert_eq!(publish(&client, &mut editions, true).await, Publication::Used("local@0".into()));
    client.partition("local", "bob").put("gold", "1").await.unwrap();
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
    assert!(advance(&client, &editions, Step::Mark).await.is_err());
    assert_eq!(
        client.partition("copy", "ada").get("gold").await.unwrap_err().reason(),
        Reason::NoSuchKeyspace
    );

    // A run that is killed leaves its markers, until its edition is dropped.
    let editions = begin(&client, 2, &["local"]).await.unwrap();
    advance(&client, &editions, Step::Mark).await.unwrap();
    assert!(is_refused_for_now(&client, "local", "cy").await);
    cluster.run(&format!("keyspace drop {0} --confirm {0}", editions.name("local")));
    client.partition("local", "cy").put("gold", "1").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn once_sealing_has_begun_only_a_restore_of_all_the_same_keyspaces_takes_over() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game");
    let client = cluster.client().await;
    client.partition("game", "ada").put("gold", "1").await.unwrap();
    let mut first = begin(&client, 1, &["game", "local"]).await.unwrap();
    let seal = SealPartitionsRequest {
        keyspace: "game".into(),
        partitions: vec!["ada".into()],
        probe: false,
    };
    assert!(client.cluster(None).await.unwrap().seal_partitions(seal).await.is_err());
    assert!(advance(&client, &first, Step::Publish).await.is_err());
    advance(&client, &first, Step::Seal).await.unwrap();

    assert!(first.abandon(&admin(&client)).await.is_err());
    cluster.refused("keyspace drop game --confirm game", "a restore is replacing game");
    cluster.refused(
        &format!("keyspace drop {0} --confirm {0}", first.name("game")),
        "has begun to seal",
    );
    let fewer = begin(&client, 2, &["game"]).await.unwrap_err();
    assert!(fewer.to_string().contains("has begun to seal local"), "{fewer}");
    let mut second = begin(&client, 2, &["game", "local"]).await.unwrap();
    load(&client, part(&second.name("game"), "ada", "second")).await;
    assert_eq!(publish(&client, &mut second, false).await, Publication::Done);
    assert!(first.publish(&admin(&client), false, async |_| Ok(())).await.is_err());
    assert_eq!(text(&client.partition("game", "ada"), "gold").await.unwrap(), "second");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edition_whose_versions_the_old_one_has_reached_is_loaded_afresh() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let mut editions = begin(&client, 1, &["local"]).await.unwrap();
    let (number, version) = (editions.number, editions.first_version + 60_000_000);
    let source = Some(edgeward_client::api::PartitionSummary { version, ..Default::default() });
    load(&client, RestorePartitionRequest { source, ..part("local", "ada", "1") }).await;

    assert_eq!(publish(&client, &mut editions, false).await, Publication::Outgrown);
    assert!(editions.number > number && editions.stage == Stage::Loading);
    let ada = client.partition("local", "ada");
    let last = ada.put("gold", "2").await.unwrap().version;
    // One more write has outgrown these too, since they begin only just above the others.
    assert_eq!(publish(&client, &mut editions, false).await, Publication::Outgrown);
    assert_eq!(publish(&client, &mut editions, false).await, Publication::Done);
    assert!(ada.put("gold", "3").await.unwrap().version > last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_frozen_across_a_publication_serves_nothing_of_the_old_edition() {
    let cluster = TestCluster::running(3, &[]);
    let frozen = ["z0", "z1", "z2"].map(|zone| cluster.zone(zone)[2]);
    let others = Vec::from_iter(cluster.nodes().iter().copied().filter(|it| !frozen.contains(it)));
    let (client, everywhere) = (cluster.client_of(&others, "z0-s0").await, cluster.client().await);
    let mut stale = Vec::new();
    for (node, keyspace) in frozen.iter().flat_map(|it| [(*it, "local"), (*it, "regional")]) {
        let (name, site) = (format!("led-by-{node}"), site_of(&cluster, node));
        let partition = everywhere.partition(keyspace, name.clone());
        partition.create(&site).await.unwrap();
        partition.put("gold", "old").await.unwrap();
        stale.push((cluster.client_of(&[node], &site).await, keyspace, name));
    }
    cluster.until_settled();
    frozen.iter().for_each(|node| cluster.pause(*node).unwrap());

    let mut editions = begin(&client, 1, &["local", "regional"]).await.unwrap();
    for (_, keyspace, name) in &stale {
        for name in [name.clone(), format!("absent-{name}")] {
            load(&client, part(&editions.name(keyspace), &name, "new")).await;
        }
    }
    assert_eq!(publish(&client, &mut editions, false).await, Publication::Done);

    // These wait in the frozen nodes' sockets.
    let ask = async |(stale, keyspace, name): &(Client, &str, String)| {
        let get = async |name: String| {
            assert_eq!(text(&stale.partition(*keyspace, name), "gold").await.unwrap(), "new");
        };
        let put = async |name: String| {
            stale.partition(*keyspace, name.clone()).put("mark", "1").await.unwrap();
            assert!(text(&client.partition(*keyspace, name), "mark").await.is_some());
        };
        tokio::join!(
            get(name.clone()),
            get(format!("absent-{name}")),
            put(name.clone()),
            put(format!("fresh-{name}"))
        );
    };
    let thaw = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        frozen.iter().for_each(|node| cluster.resume(*node).unwrap());
    };
    tokio::join!(join_all(stale.iter().map(ask)), thaw);
}

fn site_of(cluster: &TestCluster, node: NodeId) -> String {
    cluster.topology().site(cluster.topology().node(node).unwrap().site).name.clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_names_no_edition_is_refused_unless_the_first_is_published() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("put local/ada gold 1");
    let client = cluster.client().await;
    let (keyspace, partition) = ("local".into(), "ada".into());
    let request = ExportChangesRequest { keyspace, partition, keep_ms: 1, ..Default::default() };
    let ask = async || client.cluster(Some(0)).await.unwrap().export_changes(request.clone()).await;
    ask().await.unwrap();
    cluster.run(&format!("restore {} --overwrite --delete-others", cluster.back_up("local", "")));
    let refused = async {
        while !ask().await.is_err_and(|it| it.message().contains("upgrade this program")) {}
    };
    tokio::time::timeout(crate::support::PATIENCE, refused).await.unwrap();
    cluster.back_up("local", "");
}
