//! Partitions with issued names, through the SDK, tokens, transfers, backups and a lost zone.

use std::time::Duration;

use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{GetRelianceRequest, ListPartitionsRequest, RestorePartitionRequest};
use edgeward_client::{Client, Partition, Reason, RequestId, Transaction, TransferError};

use super::premises::until_forgotten;
use super::text;
use crate::support::{TestCluster, until};
use crate::tickets::Ticketed;

pub(super) const HOUR: Duration = Duration::from_secs(3600);

pub(super) async fn issue(client: &Client, keyspace: &str, lifetime: Duration) -> Partition {
    let first = Transaction::new().put("gold", "1");
    client.issue(keyspace, lifetime, first).prefix("match").await.unwrap().partition
}

pub(super) fn seen_by(client: &Client, partition: &Partition) -> Partition {
    client.partition(partition.keyspace(), partition.name().clone())
}

pub(super) async fn refusal(partition: &Partition) -> Reason {
    partition.put("gold", "9").await.unwrap_err().reason()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_from_another_zone_gets_the_same_name_and_nobody_can_forge_one() {
    let cluster = TestCluster::running(3, &[]);
    let (home, away) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let (id, earn) = (RequestId::generate(), || Transaction::new().add("gold", 1));
    for keyspace in ["local", "regional"] {
        let first =
            home.issue(keyspace, HOUR, earn()).request_id(id).birth_zone("z0").await.unwrap();
        let again =
            away.issue(keyspace, HOUR, earn()).request_id(id).birth_zone("z0").await.unwrap();
        assert_eq!((again.partition.name(), again.written.version), (first.partition.name(), 1));
        assert_eq!(again.partition.locate().await.unwrap().zone, "z0");
    }
    let unborn = RequestId::generate();
    let forged = home.partition("local", format!("~z0~3600000~{:032x}", unborn.0));
    let birth = forged.transact(earn()).request_id(unborn).await;
    assert_eq!(birth.unwrap_err().reason(), Reason::RequestIdReused);
    assert_eq!(refusal(&forged).await, Reason::Finished);
    assert_eq!(refusal(&home.partition("local", "~issued~z0")).await, Reason::BadName);
    let nowhere = home.issue("local", HOUR, earn()).birth_zone("atlantis").await;
    assert_eq!(nowhere.unwrap_err().reason(), Reason::NoSuchSite);
    assert_eq!(
        home.issue("local", HOUR * 721, earn()).await.unwrap_err().reason(),
        Reason::Malformed
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_reader_draws_a_registry_out_of_its_zone_and_no_restore_overwrites_it() {
    let cluster = TestCluster::running(3, &[]);
    let (home, away) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let game = issue(&home, "local", HOUR).await;
    let registry = away.partition("local", "~issued~z0");
    let (keyspace, name) = ("local".to_owned(), registry.name().clone());
    let mut api = away.cluster(Some(cluster.zone("z2")[0].0.into())).await.unwrap();
    let list = ListPartitionsRequest { keyspace, registry: name, ..Default::default() };
    for _ in 0..30 {
        api.list_partitions(list.clone()).await.unwrap();
        registry.get("any").await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(registry.locate().await.unwrap().zone, "z0");

    // Every name that it lacked afterwards would count as finished, and its replicas would be dropped.
    let empty = RestorePartitionRequest {
        keyspace: list.keyspace,
        partition: list.registry,
        site: "z0-s0".into(),
        replaces: Replaces::Anything.into(),
        guard: edgeward_client::api::restore_partition_request::Guard::None.into(),
        last: true,
        ..Default::default()
    };
    api.restore_partition(empty).await.unwrap_err();
    assert_eq!(text(&seen_by(&away, &game), "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_elsewhere_does_not_draw_a_registry_out_of_its_zone() {
    let cluster = TestCluster::running(3, &[]);
    let (home, away) = (cluster.client().await, cluster.client_at("z2-s0").await);
    issue(&away, "local", HOUR).await;
    let mut api = home.cluster(Some(0)).await.unwrap();
    // This is the survey that a drain repeats, and it reads every registry.
    let survey = GetRelianceRequest { nodes: vec![1], past_disks: true };
    for _ in 0..40 {
        api.get_reliance(survey.clone()).await.ok();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(home.partition("local", "~issued~z2").locate().await.unwrap().zone, "z2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_that_is_pending_when_either_end_finishes_is_settled_and_doubles_nothing() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let (ada, game) = (client.partition("local", "ada"), issue(&client, "local", HOUR).await);
    ada.put("sword", "sharp").await.unwrap();
    let item = async |from: &Partition, key| from.get(key).await.unwrap().item.unwrap();
    let keys = async |of: &Partition| {
        let all = of.scan("").await.unwrap().items.into_iter().map(|it| it.key);
        Vec::from_iter(all.filter(|it| !it.starts_with(b"~transfer/done/")))
    };
    let inbound = ada.begin_transfer(item(&ada, "sword").await, &game, "sword").await.unwrap();
    let outbound = game.begin_transfer(item(&game, "gold").await, &ada, "gold").await.unwrap();
    game.delete_partition().await.unwrap();
    assert!(matches!(outbound.finish().await, Err(TransferError::Interrupted(_))));
    for _ in 0..2 {
        assert!(matches!(inbound.finish().await, Err(TransferError::DestinationFinished)));
    }
    assert_eq!(keys(&ada).await, ["sword"]);

    let game = issue(&client, "local", HOUR).await;
    let inbound = ada.begin_with_ticket(item(&ada, "sword").await, &game, "sword").await;
    let outbound = game.begin_with_ticket(item(&game, "gold").await, &ada, "gold").await;
    game.delete_partition().await.unwrap();
    outbound.finish().await.unwrap();
    outbound.finish().await.unwrap();
    assert!(matches!(inbound.finish().await, Err(TransferError::DestinationFinished)));
    assert_eq!(keys(&ada).await, ["gold"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_brings_back_a_match_that_has_finished_unless_its_lifetime_is_over() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create brief --result-ttl 5s");
    let client = cluster.client().await;
    let [live, deleted] =
        [issue(&client, "brief", HOUR).await, issue(&client, "brief", HOUR).await];
    let over = issue(&client, "brief", Duration::from_secs(8)).await;
    let backup = cluster.back_up("brief", "");
    live.put("gold", "2").await.unwrap();
    let last = deleted.delete_partition().await.unwrap().version;
    // Its entry has gone, and so has every trace of the one whose lifetime is over.
    until("the matches retire", || {
        cluster.run("ls brief")["entries"].as_array().unwrap().len() == 1
    });
    until_forgotten(&cluster, &over).await;
    cluster.until_metric(cluster.nodes()[0], "tombstones", |count| count == 1.0);

    let restored = cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    assert_eq!(restored["loaded"], 2);
    assert!(deleted.get("gold").await.unwrap().item.is_some_and(|it| it.version > last));
    assert_eq!(text(&live, "gold").await.unwrap(), "1");
    assert_eq!(refusal(&over).await, Reason::Finished);
    deleted.delete_partition().await.unwrap();
    assert_eq!(refusal(&deleted).await, Reason::Finished);

    assert_eq!(cluster.run(&format!("restore {backup} --into copy"))["loaded"], 2);
    assert_eq!(text(&client.partition("copy", live.name().clone()), "gold").await.unwrap(), "1");
}
