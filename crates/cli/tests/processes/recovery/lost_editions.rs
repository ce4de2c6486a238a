//! Zones that are lost beside a whole restore: after it, or in the middle of it.

use super::in_place::give;
use super::issued::{HOUR, issue, seen_by};
use super::lost_matches::one_finished;
use super::premises::until_directory_is_whole;
use super::whole::WHOLE;
use super::{names, text};
use crate::support::{TestCluster, until};
use crate::tickets::Ticketed;

fn lose(cluster: &TestCluster, zone: &str) {
    cluster.zone(zone).into_iter().for_each(|node| cluster.kill(node).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_retired_abroad_and_was_restored_at_home_outlasts_its_zone() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let ([game, _], backup) = one_finished(&cluster, "z2", "z1").await;
    cluster.run(&format!("restore {backup} {WHOLE} --at z2-s0"));
    game.put("gold", "2").await.unwrap();
    lose(&cluster, "z2");
    let restored =
        cluster.run(&format!("lost restore z2 --keyspace game --from {backup} --confirm z2"));
    assert!(
        names(&restored["restored"]).contains(&str::from_utf8(game.name()).unwrap()),
        "{restored}"
    );
    assert_eq!(text(&game, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_zone_that_returns_keeps_its_match_as_a_fork_although_a_newer_backup_has_brought_that_back()
 {
    let cluster = TestCluster::running(3, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    issue(&inside, "local", HOUR).await;
    let older = cluster.back_up("local", "");
    let game = issue(&inside, "local", HOUR).await;
    let newer = cluster.back_up("local", "");
    game.put("gold", "2").await.unwrap();
    lose(&cluster, "z2");
    cluster.run(&format!("lost restore z2 --from {older} --confirm z2"));
    assert_eq!(
        cluster.run(&format!("restore {newer} --at z0-s0 --overwrite --accept-loss"))["finished"],
        1
    );
    cluster.run(&format!("restore {newer} --at z0-s0 {WHOLE}"));
    assert_eq!(text(&seen_by(&outside, &game), "gold").await.unwrap(), "1");

    cluster.start_and_wait();
    until("the zone keeps its copy as a fork", || {
        let forks = cluster.operator("forks list").output().unwrap();
        String::from_utf8_lossy(&forks.stdout).contains(str::from_utf8(game.name()).unwrap())
    });
    assert_eq!(text(&game, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_takes_no_other_editions_backup_and_rebuilds_the_directory_for_all_editions() {
    let cluster = TestCluster::running(2, &["--no-follow"]);
    let (near, far) = (cluster.client_at("z0-s0").await, cluster.client_at("z1-s0").await);
    let all = Vec::from_iter((0..12).map(|it| near.partition("local", format!("p{it}"))));
    let fill = async |gold: &'static str| {
        for partition in &all {
            partition.put("gold", gold).await.unwrap();
        }
    };
    fill("1").await;
    far.partition("local", "zed").put("gold", "1").await.unwrap();
    let source = cluster.back_up("local", "");
    fill("2").await;
    let other = cluster.back_up("local", "");
    cluster.run(&format!("restore {source} {WHOLE}"));
    fill("3").await;
    until_directory_is_whole(&cluster).await;
    lose(&cluster, "z1");
    cluster.refused(&format!("lost list z1 --from {other}"), "another edition of local");
    cluster.run(&format!("lost restore z1 --from {source} --confirm z1 --empty-if-missing"));
    for partition in &all {
        assert_eq!(text(partition, "gold").await.unwrap(), "3");
    }
    assert_eq!(text(&near.partition("local", "zed"), "gold").await.unwrap(), "1");
    assert_eq!(cluster.run("export local@0 --prefix p --to old")["keys"], 12);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_names_the_partners_of_the_trades_that_it_cuts_before_it_is_confirmed() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    cluster.run("keyspace create other");
    let ada = cluster.client_at("z2-s0").await.partition("local", "ada");
    let near = cluster.client_at("z0-s0").await;
    let [bob, eve] = ["bob", "eve"].map(|it| near.partition("other", it));
    for partition in [&ada, &bob, &eve] {
        partition.put("hat", "").await.unwrap();
    }
    ada.put("sword", "rare").await.unwrap();
    let backup = cluster.back_up("local", "");
    give(&ada, &seen_by(ada.client(), &bob)).await;
    let hat = bob.get("hat").await.unwrap().item.unwrap();
    let transfer = bob.begin_with_ticket(hat, &ada, "gift").await;
    lose(&cluster, "z2");
    for (flags, code) in [("", 1), ("--confirm z2", 0)] {
        let output =
            cluster.operator(&format!("lost restore z2 --from {backup} {flags}")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "{said}");
        assert!(
            said.contains("local/ada may go back to before its last trade with other/bob"),
            "{said}"
        );
        assert!(said.contains(&transfer.id) && !said.contains("other/eve"), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_loads_no_ticket_unasked_whose_item_may_have_arrived_since() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let bob = cluster.client_at("z2-s0").await.partition("local", "bob");
    let ada = cluster.client_at("z0-s0").await.partition("regional", "ada");
    bob.put("gold", "1").await.unwrap();
    ada.put("sword", "rare").await.unwrap();
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let transfer = ada.begin_with_ticket(sword, &seen_by(ada.client(), &bob), "sword").await;
    let backup = cluster.back_up("local", "");
    transfer.finish().await.unwrap();
    lose(&cluster, "z2");
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    cluster.refused(&restore, "local/bob would go back to the middle of a transfer");
    assert_eq!(cluster.run(&format!("{restore} --accept-loss"))["restored"][0]["partition"], "bob");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_partition_of_a_kept_edition_that_has_lost_every_disk() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let on = async |site| cluster.client_at(site).await.partition("local", site);
    on("z0-s0").await.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    on("z2-s0").await.put("gold", "1").await.unwrap();
    cluster.run(&format!("restore {backup} {WHOLE}"));
    crate::clients::until_well(&cluster);
    for node in cluster.zone("z2") {
        cluster.kill(node).unwrap();
        std::fs::remove_dir_all(cluster.data_folder(node)).unwrap();
    }
    cluster.start_and_wait();
    until("the status to name it", || {
        let output = cluster.operator("status --check").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stdout).contains("local@0/z2-s0 does not answer")
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_partition_that_went_with_a_zone_that_has_been_removed() {
    let cluster = TestCluster::running(2, &["--no-follow"]);
    cluster.run("keyspace create bank");
    cluster.client_at("z1-s0").await.partition("bank", "ada").put("gold", "1").await.unwrap();
    let (local, bank) = (cluster.back_up("local", ""), cluster.back_up("bank", ""));
    lose(&cluster, "z1");
    let flags = format!("--from {local} --from {bank} --confirm z1 --empty-if-missing");
    cluster.run(&format!("lost restore z1 {flags}"));
    until("the status to name it", || {
        let output = cluster.operator("status --check").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stdout).contains("bank/ada does not answer")
    });
}
