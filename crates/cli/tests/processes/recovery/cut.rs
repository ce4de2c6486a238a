//! Backups that are taken while items move between partitions.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use edgeward_client::{Client, Partition, Reason, Transaction, Transfer, TransferError};
use edgeward_topology::NodeId;
use futures_util::future::join_all;
use serde_json::{Value as Json, json};

use super::issued::{HOUR, issue};
use super::text;
use crate::support::{PATIENCE, TestCluster};
use crate::tickets::Ticketed;

pub(super) const KEYSPACES: [&str; 2] = ["local", "other"];
pub(super) const SWORDS: usize = 24;

/// Takes one sword round and round: through lasting players, a match that then ends, and a new name.
pub(super) async fn pass_round(
    client: &Client,
    number: usize,
    laps: &AtomicUsize,
    is_over: &AtomicBool,
) {
    let sword = format!("sword/{number:02}");
    let pass = async |from: &Partition, to: &Partition| {
        let item = from.get(sword.clone()).await.unwrap().item.unwrap();
        match number % 4 {
            0 => from.transfer(sword.clone(), to, sword.clone()).await,
            1 => from.begin_transfer(item, to, sword.clone()).await.unwrap().finish().await,
            _ => from.begin_with_ticket(item, to, sword.clone()).await.finish().await,
        }
        .unwrap();
        tokio::time::sleep(Duration::from_millis(4 * number as u64)).await;
    };
    let [ada, bob] = KEYSPACES.map(|it| client.partition(it, format!("player-{number}")));
    ada.put(sword.clone(), "rare").await.unwrap();
    while !is_over.load(Relaxed) {
        pass(&ada, &bob).await;
        let keyspace = KEYSPACES[number % 2];
        let game = issue(client, keyspace, HOUR).await;
        let newcomer = client.partition(keyspace, format!("new-{}", laps.fetch_add(1, Relaxed)));
        pass(&bob, &game).await;
        pass(&game, &newcomer).await;
        game.delete_partition().await.unwrap();
        pass(&newcomer, &ada).await;
    }
}

/// Finishes every transfer, and then lists the swords.
pub(super) async fn swords(cluster: &TestCluster) -> Vec<String> {
    let (client, mut all) = (cluster.client().await, Vec::new());
    for keyspace in KEYSPACES {
        let listed = cluster.run(&format!("ls {keyspace}"));
        let names = super::names(&listed["entries"]);
        for it in names.into_iter().map(|name| client.partition(keyspace, name.to_owned())) {
            // A match is listed until it has retired.
            if !it.get("any").await.is_err_and(|error| error.reason() == Reason::Finished) {
                all.push(it);
            }
        }
    }
    for unfinished in join_all(all.iter().map(Partition::unfinished_transfers)).await {
        for transfer in unfinished.unwrap() {
            transfer.finish().await.unwrap();
        }
    }
    let pages = join_all(all.iter().map(async |it| it.scan("sword/").await.unwrap().items)).await;
    let mut keys: Vec<_> =
        pages.iter().flatten().map(|it| it.key.escape_ascii().to_string()).collect();
    keys.sort();
    keys
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_neither_loses_nor_doubles_an_item_through_births_ends_moves_and_a_kill() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let (client, laps, is_over) =
        (cluster.client().await, AtomicUsize::new(0), AtomicBool::new(false));
    let back_up = async {
        while laps.load(Relaxed) < 2 * SWORDS {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let mut command =
            cluster.operator("backup create local other --to backups --rate 1 --parallel 16");
        let backing_up = tokio::task::spawn_blocking(move || command.output().unwrap());
        for turn in (0..).take_while(|_| !backing_up.is_finished()) {
            let player = client.partition("local", format!("player-{}", turn % SWORDS));
            player.move_to(["z0-s1", "z0-s2"][turn % 5 % 2]).await.ok();
            if turn == 3 {
                cluster.kill(NodeId(0)).unwrap();
            }
        }
        is_over.store(true, Relaxed);
        backing_up.await.unwrap()
    };
    let trade = join_all((0..SWORDS).map(|number| pass_round(&client, number, &laps, &is_over)));
    let (output, _) = tokio::join!(back_up, trade);
    assert!(output.status.success(), "{output:?}");
    check_restore(&cluster, &output.stdout).await;
}

/// Restores the backups that a command has printed in another cluster, which must then have each sword once.
async fn check_restore(cluster: &TestCluster, printed: &[u8]) {
    let other = TestCluster::running(1, &[]);
    for printed in serde_json::Deserializer::from_slice(printed).into_iter::<Json>() {
        let backup = cluster.folder().join(printed.unwrap()["backup"].as_str().unwrap());
        other.run(&format!("restore {}", backup.display()));
    }
    let all: Vec<_> = (0..SWORDS).map(|number| format!("sword/{number:02}")).collect();
    assert_eq!(swords(&other).await, all);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_names_the_transfers_that_leave_its_keyspaces() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let client = cluster.client().await;
    let (ada, mut ids) = (client.partition("local", "ada"), Vec::new());
    for keyspace in KEYSPACES {
        ada.put("sword", "rare").await.unwrap();
        let (item, bob) =
            (ada.get("sword").await.unwrap().item.unwrap(), client.partition(keyspace, "bob"));
        ids.push(ada.begin_with_ticket(item, &bob, "sword").await.id);
    }
    ada.put("~transfer/out/scribble", "no record").await.unwrap();
    for keyspace in KEYSPACES {
        let output =
            cluster.operator(&format!("backup create {keyspace} --to backups")).output().unwrap();
        let crossing = json!({ "id": ids[1], "from": "local/ada", "to": "other/bob" });
        assert_eq!(super::printed(&output, 0)["manifest"]["crossings"], json!([crossing]));
        assert!(String::from_utf8_lossy(&output.stderr).contains(&ids[1]), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_names_or_deletes_the_partitions_that_have_been_given_its_items_since() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let client = cluster.client().await;
    let [ada, mule, late] = ["ada", "mule", "late"].map(|it| client.partition("local", it));
    let all = ["sword/0", "sword/1"];
    for sword in all {
        ada.put(sword, "rare").await.unwrap();
    }
    let restore = format!("restore {} --overwrite", cluster.back_up("local", ""));
    let game = issue(&client, "local", HOUR).await;
    for (sword, to) in all.into_iter().zip([&mule, &game]) {
        ada.transfer(sword, to, sword).await.unwrap();
    }
    cluster.refused(&restore, "local/mule");
    let output = cluster.operator(&format!("{restore} --accept-loss")).output().unwrap();
    assert_eq!(super::printed(&output, 0)["others"], json!(super::sorted([&mule, &game])));
    assert!(String::from_utf8_lossy(&output.stderr).contains("local/mule"), "{output:?}");

    let restore = format!("{restore} --delete-others");
    assert_eq!(cluster.run(&restore)["loaded"], 1);
    assert_eq!(swords(&cluster).await, all);

    late.put("gold", "1").await.unwrap();
    assert_eq!(cluster.run(&restore)["done_before"], 1);
    assert_eq!(text(&late, "gold").await.unwrap(), "1", "a repeat deletes nothing");
}

/// Makes a sword, and leaves it in a parcel.
async fn send(from: &Partition, sword: &'static str, to: &Partition) -> Transfer {
    if from.get(sword).await.unwrap().item.is_none() {
        from.put(sword, "rare").await.unwrap();
    }
    from.begin_transfer(from.get(sword).await.unwrap().item.unwrap(), to, sword).await.unwrap()
}

/// Backs up amid transfers to and from `local/ada`, who lives at `site`, and has `take_back` restore her alone.
async fn cut_transfers(cluster: &TestCluster, site: &str, take_back: impl FnOnce(&str) -> String) {
    cluster.run("keyspace create other");
    let client = cluster.client_at("z0-s0").await;
    let ada = cluster.client_at(site).await.partition("local", "ada");
    ada.put("sword/recalled", "rare").await.unwrap();
    ada.pin(site).await.unwrap();
    let [ada, bob, eve] = [("local", "ada"), ("local", "bob"), ("other", "eve")]
        .map(|it| client.partition(it.0, it.1));
    send(&eve, "sword/coming", &ada).await;
    send(&ada, "sword/going", &bob).await;
    send(&bob, "sword/arrived", &ada).await.finish().await.unwrap();

    let output = cluster.operator("backup create local other --to backups").output().unwrap();
    let mut printed = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>();
    let backup = printed.next().unwrap().unwrap();
    send(&bob, "sword/late", &ada).await;
    send(&eve, "sword/later", &ada).await;
    let recalled = send(&ada, "sword/recalled", &bob).await;

    let output = cluster.operator(&take_back(backup["backup"].as_str().unwrap())).output().unwrap();
    super::printed(&output, 0);
    assert!(matches!(recalled.finish().await, Err(TransferError::Interrupted(_))));
    let all = ["arrived", "coming", "going", "late", "later", "recalled"];
    assert_eq!(swords(cluster).await, all.map(|it| format!("sword/{it}")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_one_player_back_keeps_each_item_that_is_under_way() {
    let cluster = TestCluster::running(1, &[]);
    cut_transfers(&cluster, "z0-s1", |it| format!("restore {it} --partition ada --overwrite"))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn giving_a_zone_up_keeps_each_item_that_is_under_way() {
    let cluster = TestCluster::running(3, &[]);
    let restore = |backup: &str| {
        cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
        format!("lost restore z2 --from {backup} --confirm z2")
    };
    cut_transfers(&cluster, "z2-s0", restore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_end_of_a_transfer_with_a_ticket_is_rolled_back_unasked_once_it_has_gone_on() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let client = cluster.client().await;
    let [ada, bob] = KEYSPACES.map(|it| client.partition(it, "player"));
    ada.put("sword", "rare").await.unwrap();
    let before = format!("restore {} --overwrite", cluster.back_up("local", ""));
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let transfer = ada.begin_with_ticket(sword, &bob, "sword").await;
    let during = KEYSPACES.map(|it| format!("restore {} --overwrite", cluster.back_up(it, "")));
    for restore in &during {
        assert_eq!(cluster.run(restore)["loaded"], 1);
    }
    cluster.refused(&before, "local/player may not have made the same trades");
    transfer.finish().await.unwrap();
    for restore in &during {
        cluster.refused(&format!("{restore} --label again"), &transfer.id);
        cluster.refused(&format!("{restore} --delete-others"), &transfer.id);
    }
    assert_eq!([text(&ada, "sword").await, text(&bob, "sword").await], [None, Some("rare".into())]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_item_stays_in_its_parcel_if_the_restored_destination_is_full() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create single --f-d 0");
    let client = cluster.client().await;
    let [ada, vault] = ["ada", "vault"].map(|it| client.partition("single", it));
    for number in 0..256 {
        vault.put(format!("k{number:03}"), vec![0; (1 << 20) - 40]).await.unwrap();
    }
    ada.put("map", vec![1; 5000]).await.unwrap();
    let transfer =
        ada.begin_with_ticket(ada.get("map").await.unwrap().item.unwrap(), &vault, "map").await;
    assert!(transfer.finish().await.is_err());
    let restore =
        format!("restore {} --overwrite --rate 1000", cluster.back_up("single", "--rate 1000"));
    assert_eq!(cluster.run(&format!("{restore} --delete-others"))["loaded"], 2);
    vault.delete("k000").await.unwrap();
    ada.unfinished_transfers().await.unwrap()[0].finish().await.unwrap();
    cluster.refused(&format!("{restore} --partition vault"), "has the ticket of");
    assert!(vault.get("map").await.unwrap().item.is_some());
}

/// Like [`pass_round`], by trades among a few players whom all the swords pass through.
pub(super) async fn trade_round(
    client: &Client,
    number: usize,
    laps: &AtomicUsize,
    is_over: &AtomicBool,
) {
    let sword = format!("sword/{number:02}");
    let mut holder = client.partition("local", format!("smith-{number}"));
    holder.put(sword.clone(), "rare").await.unwrap();
    for turn in (number..).take_while(|_| !is_over.load(Relaxed)) {
        let next = match turn % 8 {
            0 => client.partition("other", format!("new-{}", laps.fetch_add(1, Relaxed))),
            player => client.partition(KEYSPACES[player % 2], format!("player-{player}")),
        };
        let give = Transaction::new().if_exists(sword.clone()).delete(sword.clone());
        let trade =
            client.trade([(&holder, give), (&next, Transaction::new().put(sword.clone(), "rare"))]);
        assert!(trade.await.unwrap().applied);
        holder = next;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_holds_each_trade_whole_or_not_at_all() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let (client, laps, is_over) =
        (cluster.client().await, AtomicUsize::new(0), AtomicBool::new(false));
    let back_up = async {
        while laps.load(Relaxed) < SWORDS {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let mut command = cluster.operator("backup create local other --to backups");
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await;
        is_over.store(true, Relaxed);
        output.unwrap()
    };
    let trade = join_all((0..SWORDS).map(|number| trade_round(&client, number, &laps, &is_over)));
    let (output, _) = tokio::join!(back_up, trade);
    assert!(output.status.success(), "{output:?}");
    check_restore(&cluster, &output.stdout).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_gives_each_partition_the_expiry_that_it_had_with_those_keys() {
    let cluster = TestCluster::running(1, &[]);
    let (client, is_over) = (cluster.client().await, AtomicBool::new(false));
    // A match is told to expire only once it has paid its stake out.
    let play = async |number: u64| {
        let player = client.partition("local", format!("player-{number}"));
        let [add, take] =
            [Transaction::new().put("stake", "1"), Transaction::new().delete("stake")];
        while !is_over.load(Relaxed) {
            let game = issue(&client, "local", HOUR).await;
            for (from, to) in [(&player, &game), (&game, &player)] {
                client.trade([(from, take.clone()), (to, add.clone())]).await.unwrap();
                tokio::time::sleep(Duration::from_millis(100 + 10 * number)).await;
            }
            game.expire(Some(HOUR / 2)).await.unwrap();
        }
    };
    let back_up = async {
        let mut command = cluster.operator("backup create local --to backups --rate 1");
        for number in 0..100 {
            client.partition("local", format!("idle-{number}")).put("gold", "1").await.unwrap();
        }
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await;
        is_over.store(true, Relaxed);
        super::printed(&output.unwrap(), 0)
    };
    let (backup, _) = tokio::join!(back_up, join_all((0..12).map(play)));
    cluster.run(&format!("restore {} --into copy", backup["backup"].as_str().unwrap()));
    cluster.run("export copy --to lines");
    let lines = std::fs::read_to_string(cluster.folder().join("lines")).unwrap();
    let lines: Vec<Json> = lines.lines().map(|it| it.parse().unwrap()).collect();
    for stake in lines.iter().filter(|it| it["key"] == "stake") {
        let mut own = lines.iter().filter(|it| it["partition"] == stake["partition"]);
        assert!(own.all(|it| it["expires_at_ms"].is_null()), "{stake}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn below_level_3_a_backup_ends_although_guests_with_expiries_keep_coming() {
    let cluster = TestCluster::running(3, &["--pretend-level", "2"]);
    let clients = join_all(["z0-s0", "z1-s0", "z2-s0"].map(|it| cluster.client_at(it))).await;
    let (guests, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let play = async |me: usize| {
        let client = &clients[me % 3];
        while !is_over.load(Relaxed) {
            let number = guests.fetch_add(1, Relaxed);
            let guest = client.partition("local", format!("guest-{number}"));
            guest.expire(Some(HOUR)).await.unwrap();
            for turn in 1..3 + number % 10 {
                let player =
                    client.partition("local", format!("player-{}", (number + 13 * turn) % 100));
                let pay = |delta| Transaction::new().add(format!("gold/{me}"), delta);
                client.trade([(&guest, pay(-1)), (&player, pay(1))]).await.unwrap();
            }
        }
    };
    let back_up = async {
        while guests.load(Relaxed) < 160 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let mut command = cluster
            .operator(&format!("backup create local --to {}/backups", cluster.folder().display()));
        let output = tokio::task::spawn_blocking(move || command.output().unwrap());
        let output = tokio::time::timeout(PATIENCE, output).await;
        is_over.store(true, Relaxed);
        output.expect("the backup never ended").unwrap()
    };
    let (output, _) = tokio::join!(back_up, join_all((0..80).map(play)));
    let is_complete = !String::from_utf8_lossy(&output.stdout).contains("without_expiry");
    let backup = super::printed(&output, if is_complete { 0 } else { 3 });
    let cluster = TestCluster::running(1, &[]);
    let restore = format!("restore {} --into copy", backup["backup"].as_str().unwrap());
    if is_complete {
        cluster.run(&restore);
    } else {
        cluster.refused(&restore, "would never expire");
        cluster.run(&format!("{restore} --accept-loss"));
    }
    cluster.run("export copy --to lines");
    let lines = std::fs::read_to_string(cluster.folder().join("lines")).unwrap();
    let (named, mut gold) = (backup["manifest"]["without_expiry"].to_string(), 0);
    for line in lines.lines().map(|it| it.parse::<Json>().unwrap()) {
        let name = line["partition"].to_string();
        match line["value"].as_str() {
            Some(value) => gold += value.parse::<i64>().unwrap(),
            None => assert!(
                line["expires_at_ms"].is_u64() || name.contains("player") || named.contains(&name),
                "{line}"
            ),
        }
    }
    assert_eq!(gold, 0);
}
