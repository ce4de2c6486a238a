//! What `lost restore` makes of a trail: trades under way, names that had ended, and several keyspaces.

use std::time::Duration;

use edgeward_client::{Partition, Reason, Transaction};
use edgeward_link::{Cut, NodeFaults, Rules};
use edgeward_topology::TopologyFile;
use futures_util::future::try_join_all;

use super::in_place::{armed, give};
use super::issued::{HOUR, issue, refusal, seen_by};
use super::salvages::{lose_disks, place, until_lost};
use super::text;
use crate::support::{TestCluster, grid, until};

const BRIEFLY: Duration = Duration::from_millis(500);

impl TestCluster {
    fn until_recorded(&self, name: &str, words: &str) {
        until("the recorder has it", || {
            let output = self.operator(&format!("history {name} --from backups")).output().unwrap();
            String::from_utf8_lossy(&output.stdout).contains(words)
        });
    }
}

async fn gold(partition: &Partition) -> i64 {
    text(partition, "gold").await.unwrap().parse().unwrap()
}

/// Ada, in z2, decides to pay Bob, and her zone is cut off before he hears of that. It tries until the cut falls between.
async fn decide_unheard(cluster: &TestCluster, ada: &Partition, bob: &Partition) {
    let slow = |node| (node, NodeFaults { disk_delay_us: 600_000, ..NodeFaults::default() });
    let slow =
        Rules { nodes: cluster.zone("z2").into_iter().map(slow).collect(), ..Rules::harmless() };
    let cuts = Cut::around_nodes(&cluster.zone("z2"), cluster.topology()).into();
    let (cut, pay) =
        (Rules { cuts, ..Rules::harmless() }, |delta| Transaction::new().add("gold", delta));
    let is_held = async || bob.get("gold").timeout(BRIEFLY / 2).await.is_err();
    for _ in 0..10 {
        let before = gold(ada).await;
        cluster.set_rules(&slow).unwrap();
        let trade = ada.client().trade([(ada, pay(-1)), (&seen_by(ada.client(), bob), pay(1))]);
        let trade = tokio::spawn(trade.into_future());
        while !trade.is_finished() && !is_held().await {}
        cluster.set_rules(&cut).unwrap();
        for _ in 0..10 {
            let own = ada.get("gold").timeout(BRIEFLY).await;
            let has_paid = own.is_ok_and(|it| it.item.unwrap().value == (before - 1).to_string());
            if is_held().await && has_paid {
                return trade.abort();
            }
        }
        cluster.set_rules(&Rules::harmless()).unwrap();
        trade.await.unwrap().ok();
    }
    panic!("the cut never fell between");
}

async fn ada_and_bob(cluster: &TestCluster) -> [Partition; 2] {
    let (ada, bob) = (place(cluster, "ada", "z2").await, place(cluster, "bob", "z0").await);
    [
        seen_by(&cluster.client_at("z2-s0").await, &ada),
        seen_by(&cluster.client_at("z0-s0").await, &bob),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partner_finishes_the_trade_that_a_lost_decider_has_in_the_trail() {
    let cluster = TestCluster::running(3, &[]);
    let [ada, bob] = ada_and_bob(&cluster).await;
    let (_recorder, backup) = cluster.follow_with(&["local"], "--site z2-s0");
    decide_unheard(&cluster, &ada, &bob).await;
    let left = gold(&ada).await;
    cluster.until_recorded("local/ada", &format!("\"{left}\""));
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.restore_z2(&backup);
    assert_eq!([gold(&seen_by(bob.client(), &ada)).await, gold(&bob).await], [left, 200 - left]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_last_copy_keeps_its_hold_although_the_trail_knows_more_of_it_to_be_committed() {
    let cluster = TestCluster::running(3, &[]);
    let (ada, bob) = (place(&cluster, "ada", "z2").await, place(&cluster, "bob", "z1").await);
    let inside = cluster.client_at("z1-s0").await;
    let (ada, bob) = (seen_by(&cluster.client_at("z2-s0").await, &ada), seen_by(&inside, &bob));
    // The last copy is a follower's.
    bob.pin("z1-s1").await.unwrap();
    let (_recorder, backup) = cluster.follow();
    decide_unheard(&cluster, &ada, &bob).await;
    let left = gold(&ada).await;
    bob.put("steps", "many").await.unwrap();
    cluster.until_recorded("local/bob", "many");
    lose_disks(&cluster, "z1");
    until_lost(&cluster, "z1", &[&bob]);
    let restore = format!("lost restore z1 --from {backup} --confirm z1");
    cluster.refused(&restore, "has a newer copy of bob");
    cluster.run("lost salvage z1 --to backups");
    cluster.run(&restore);
    assert_eq!((gold(&bob).await, text(&bob, "steps").await.unwrap()), (200 - left, "many".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_had_ended_before_the_backup_does_not_come_back_from_the_trail() {
    let cluster = TestCluster::running(3, &[]);
    let (doomed, survivor) = (cluster.client_at("z2-s0").await, cluster.client_at("z0-s0").await);
    let (recorder, _) = cluster.follow();
    let (guest, game) = (doomed.partition("local", "guest"), issue(&doomed, "local", HOUR).await);
    guest.put("gold", "50").await.unwrap();
    cluster.until_followed();
    drop(recorder);
    for it in [&guest, &game] {
        it.delete_partition().await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2 --empty-if-missing"));
    assert_eq!(text(&seen_by(&survivor, &guest), "gold").await, None);
    assert_eq!(refusal(&seen_by(&survivor, &game)).await, Reason::Finished);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_keyspace_is_rolled_before_a_lost_directory_is_rebuilt() {
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 8, ..grid(2) }, &[]);
    cluster.start_and_wait();
    cluster.run("keyspace create bags");
    let (doomed, survivor) = (cluster.client_at("z1-s0").await, cluster.client_at("z0-s0").await);
    let players = |number| ["local", "bags"].map(|it| doomed.partition(it, format!("p{number}")));
    let mut all = Vec::from_iter((0..16).flat_map(players));
    try_join_all(all[..16].iter().map(|it| it.put("gold", "0").into_future())).await.unwrap();
    let (_recorder, _) = cluster.follow_all(&["local", "bags"]);
    let sources =
        String::from_iter(cluster.backups("complete").iter().map(|it| format!(" --from {it}")));
    all.extend([issue(&doomed, "local", HOUR).await, issue(&doomed, "bags", HOUR).await]);
    try_join_all(all.iter().map(|it| it.put("gold", "777").into_future())).await.unwrap();
    for it in &all {
        cluster
            .until_recorded(&format!("{}/{}", it.keyspace(), it.name().escape_ascii()), "\"777\"");
    }
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
    for keyspace in ["local", "bags"] {
        cluster.run(&format!(
            "lost restore z1 --keyspace {keyspace}{sources} --confirm z1 --empty-if-missing"
        ));
    }
    for it in &all {
        assert_eq!(text(&seen_by(&survivor, it), "gold").await.as_deref(), Some("777"), "{it:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trade_with_a_match_whose_registry_is_lost_too_is_named() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create games");
    let (ada, survivor) = (place(&cluster, "ada", "z2").await, cluster.client_at("z0-s0").await);
    let game = seen_by(&survivor, &issue(&cluster.client_at("z2-s0").await, "games", HOUR).await);
    game.pin("z0-s0").await.unwrap();
    let restore = format!("lost restore z2 --from {} --confirm z2", cluster.back_up("local", ""));
    let pay = |delta| Transaction::new().add("gold", delta);
    survivor.trade([(&seen_by(&survivor, &ada), pay(-1)), (&game, pay(1))]).await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    // It tries the other registry for as long as it is told to.
    let output = cluster.operator_for(&restore, Duration::from_secs(20)).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("local/ada may go back to before its last trade with games/"), "{said}");
    assert!(output.status.success(), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trade_that_a_shop_has_forgotten_is_named_from_the_trail_of_its_keyspace() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create shops");
    let (ada, survivor) = (place(&cluster, "ada", "z2").await, cluster.client_at("z0-s0").await);
    let shop = survivor.partition("shops", "shop");
    shop.put("gold", "0").await.unwrap();
    // Her keyspace's recorder is away, and the shop's is not.
    let (recorder, backup) = cluster.follow();
    drop(recorder);
    let _recorder = cluster.follow_all(&["shops"]);
    let others = (0..20).map(|it| survivor.partition("shops", format!("buyer-{it}")));
    for buyer in [seen_by(&survivor, &ada)].into_iter().chain(others) {
        let pay = |delta| Transaction::new().add("gold", delta);
        survivor.trade([(&buyer, pay(-1)), (&shop, pay(1))]).await.unwrap();
    }
    cluster.until_recorded("shops/shop", "\"21\"");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let said = cluster.restore_z2(&backup);
    assert!(
        said.contains("local/ada may go back to before its last trade with shops/shop"),
        "{said}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "half of the trade is left")]
async fn open_bug_a_trade_stays_whole_although_one_part_was_lost_unsaved() {
    let cluster = TestCluster::running(3, &[]);
    let (ada, bob) = (place(&cluster, "ada", "z2").await, place(&cluster, "bob", "z0").await);
    ada.put("sword", "rare").await.unwrap();
    let backup = cluster.back_up("local", "");
    let client = cluster.client().await;
    let (ada, bob) = (seen_by(&client, &ada), seen_by(&client, &bob));
    give(&ada, &bob).await;
    assert_eq!(armed(&[&ada, &bob]).await, ["bob"]);
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    assert_eq!(armed(&[&ada, &bob]).await.len(), 1, "half of the trade is left");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeat_names_the_trade_that_was_cut_and_none_made_since() {
    let cluster = TestCluster::running(3, &[]);
    let (ada, bob) = (place(&cluster, "ada", "z2").await, place(&cluster, "bob", "z0").await);
    let eve = place(&cluster, "eve", "z0").await;
    ada.put("sword", "rare").await.unwrap();
    let client = cluster.client().await;
    let [ada, bob, eve] = [&ada, &bob, &eve].map(|it| seen_by(&client, it));
    give(&ada, &eve).await;
    give(&eve, &ada).await;
    let backup = cluster.back_up("local", "");
    give(&ada, &bob).await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.restore_z2(&backup);
    give(&ada, &eve).await;
    // A repeat leaves out the trades of its last second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let said = cluster.restore_z2(&backup);
    assert!(
        said.contains("local/ada may go back to before its last trade with local/bob"),
        "{said}"
    );
    assert!(!said.contains("local/eve"), "{said}");
}
