//! Backups, exports and erasures beside the editions that restores add and drops take away.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use edgeward_backup::{Admin, Editions, Names, Pace, Place, Publication};
use edgeward_client::api::advance_editions_request::Step;
use edgeward_client::api::{AdvanceEditionsRequest, DropKeyspaceRequest, Keyspace};
use edgeward_client::{Client, Reason, RequestId};

use super::editions::{load, part};
use super::issued::{HOUR, issue};
use super::salvages::place;
use super::{printed, text};
use crate::support::{TestCluster, until};

const PLAYERS: usize = 4;

/// The keyspace `game`, in which each player has 1 gold.
async fn game() -> (Rc<TestCluster>, Client) {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 1s");
    let client = cluster.client().await;
    for number in 0..PLAYERS {
        client.partition("game", format!("p{number}")).put("gold", "1").await.unwrap();
    }
    (cluster.into(), client)
}

/// It reads one partition at a time, and the commands are run after the first.
fn interrupted_by(cluster: &Rc<TestCluster>, client: &Client, commands: Vec<String>) -> Admin {
    let (cluster, commands) = (cluster.clone(), Cell::new(commands));
    let interrupt = move |_, _| {
        for words in commands.take() {
            assert!(cluster.operator(&words).status().unwrap().success(), "{words}");
        }
    };
    Admin::new(client.clone(), Pace { reads: 1, ..Pace::default() }, interrupt)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_or_an_export_fails_once_a_drop_has_begun() {
    let (cluster, client) = game().await;
    let (mut node, keyspace) = (client.cluster(None).await.unwrap(), "game".to_owned());
    let blank = DropKeyspaceRequest { keyspace, ..Default::default() };
    let catalog_version =
        node.drop_keyspace(blank.clone()).await.unwrap().get_ref().catalog_version;
    let blank = DropKeyspaceRequest { catalog_version, ..blank };
    let delete = Vec::from_iter((0..PLAYERS).map(|it| format!("p{it}").into()));
    let steps = [
        DropKeyspaceRequest { close: true, ..blank.clone() },
        DropKeyspaceRequest { delete, ..blank },
    ];
    let steps = Cell::new(Vec::from(steps));
    let interrupt = move |_, _| {
        for step in steps.take() {
            let (mut node, runtime) = (node.clone(), tokio::runtime::Handle::current());
            tokio::task::block_in_place(|| runtime.block_on(node.drop_keyspace(step))).unwrap();
        }
    };
    let admin = Admin::new(client, Pace { reads: 1, ..Pace::default() }, interrupt);
    let root = Place::open(&cluster.folder().join("backups").to_string_lossy()).unwrap();
    let taken = edgeward_backup::take(&admin, &BTreeSet::from(["game".into()]), &root, false).await;
    assert!(taken.is_err_and(|it| it.to_string().contains("being dropped")));
    assert!(cluster.backups("complete").is_empty());
    cluster.refused("backup create game --to backups --partial", "being dropped");
    cluster.refused("export game", "being dropped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_across_a_whole_restore_is_of_one_edition() {
    let (cluster, client) = game().await;
    let restore = format!("restore {} --overwrite --delete-others", cluster.back_up("game", ""));
    for number in 0..PLAYERS {
        client.partition("game", format!("p{number}")).put("gold", "2").await.unwrap();
    }
    let (admin, mut lines) = (interrupted_by(&cluster, &client, vec![restore]), Vec::new());
    let all = Names::Beginning(Default::default());
    edgeward_backup::export(&admin, "game", all, &mut lines).await.unwrap();
    assert_eq!(String::from_utf8(lines).unwrap().matches(r#""value":"2""#).count(), PLAYERS);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_that_is_erased_beside_an_abandoned_edition_can_be_used_and_restored_again() {
    let (cluster, client) = game().await;
    let (admin, player) =
        (interrupted_by(&cluster, &client, Vec::new()), client.partition("game", "p0"));
    cluster.back_up("game", "");
    let game = [Keyspace { name: "game".into(), ..Keyspace::default() }];
    let mut editions = Editions::begin(&admin, 7, &game).await.unwrap();
    load(&client, part(&editions.name("game"), "p0", "1")).await;
    editions.abandon(&admin).await.unwrap();
    cluster.run("erase game/p0 --backups backups");
    player.put("gold", "555").await.unwrap();
    cluster.run(&format!("restore {} --into copy", cluster.back_up("game", "")));
    assert_eq!(text(&client.partition("copy", "p0"), "gold").await.as_deref(), Some("555"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_says_that_it_cannot_tell_whose_a_backup_is() {
    let (cluster, _client) = game().await;
    std::fs::write(format!("{}/manifest.json", cluster.back_up("game", "")), "{").unwrap();
    let erased = printed(&cluster.operator("erase game/p0 --backups backups").output().unwrap(), 3);
    assert!(erased["foreign"][0].as_str().unwrap().contains("manifest.json"), "{erased}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_from_a_clock_that_is_ahead_applies_once_although_its_partition_is_in_no_backup() {
    let (cluster, client) = game().await;
    let (guest, ahead_ms) =
        (client.partition("local", "guest"), edgeward_backup::unix_ms() + 12_000);
    let id = RequestId::parse_text(format!("{ahead_ms}-grant").as_bytes()).unwrap();
    guest.put("gold", "10").request_id(id).await.unwrap();
    guest.delete_partition().await.unwrap();
    cluster.run(&format!(
        "restore {} --overwrite --delete-others --accept-loss",
        cluster.back_up("local", "")
    ));
    let repeat = guest.put("gold", "10").request_id(id).await;
    assert_eq!(repeat.unwrap_err().reason(), Reason::RequestIdExpired);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_repeat_of_a_restore_is_refused_also_once_its_edition_is_dropped() {
    let (cluster, _client) = game().await;
    let restore = format!("restore {} --overwrite --delete-others", cluster.back_up("game", ""));
    let first = cluster.run(&restore)["published"][0].as_str().unwrap().to_owned();
    cluster.run(&format!("{restore} --label second"));
    assert!(
        cluster
            .operator(&format!("keyspace drop {first} --confirm {first}"))
            .status()
            .unwrap()
            .success()
    );
    cluster.refused(&restore, "an earlier run has done this");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_nodes_finish_a_restore_that_has_stopped_while_it_sealed() {
    let (cluster, client) = game().await;
    let (admin, game) =
        (interrupted_by(&cluster, &client, Vec::new()), issue(&client, "game", HOUR).await);
    let keyspaces = [Keyspace { name: "game".into(), ..Keyspace::default() }];
    let mut editions = Editions::begin(&admin, 7, &keyspaces).await.unwrap();
    load(&client, part(&editions.name("game"), "p0", "restored")).await;
    let (number, step) = (editions.number, Step::Seal.into());
    let seal =
        AdvanceEditionsRequest { number, step, despite_others: Some(false), highest_version: 0 };
    client.cluster(None).await.unwrap().advance_editions(seal).await.unwrap();
    until("it is published", || cluster.run("keyspace list").to_string().contains("replaced\""));
    assert_eq!(text(&client.partition("game", "p0"), "gold").await.as_deref(), Some("restored"));
    for name in ["p1".into(), "new".into(), game.name().clone()] {
        let stale = client.partition("game@0", name);
        assert!(stale.put("gold", "2").timeout(Duration::from_secs(1)).await.is_err(), "{stale:?}");
    }
    assert_eq!(editions.publish(&admin, false, async |_| Ok(())).await.unwrap(), Publication::Done);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_player_of_a_lost_zone_is_erased_although_a_replaced_edition_has_written_her_off() {
    let cluster = TestCluster::running(3, &[]);
    let (ada, old) = (place(&cluster, "ada", "z2").await, cluster.back_up("local", ""));
    cluster.run(&format!("restore {old} --overwrite --delete-others"));
    let new = cluster.back_up("local", "");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    for (keyspace, backup) in [("local", new), ("local@0", old)] {
        cluster.run(&format!("lost restore z2 --keyspace {keyspace} --from {backup} --confirm z2"));
    }
    cluster.run("erase local/ada --backups backups");
    assert_eq!(text(&ada, "gold").await, None);
}
