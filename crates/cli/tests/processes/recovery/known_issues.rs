//! Restores that still lose or double an item, use a version again, or revive a match.

use super::lost_matches::{check_only_live_is_restored, one_finished};
use super::sides::give;
use super::text;
use crate::support::TestCluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "there are two swords")]
async fn a_partial_restore_doubles_no_traded_item() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("sword", "rare").await.unwrap();
    let backup = cluster.back_up("local", "");
    give(&ada, &bob).await;
    cluster.run(&format!("restore {backup} --partition ada --overwrite --accept-loss"));
    let second = text(&ada, "sword").await.and(text(&bob, "sword").await);
    assert!(second.is_none(), "there are two swords");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "version 1 is used again")]
async fn a_name_that_is_written_before_the_restore_uses_no_version_again() {
    let [old, new] = [(); 2].map(|()| TestCluster::running(1, &[]));
    old.run("put local/ada gold 1");
    let backup = old.back_up("local", "");
    let seen = old.client().await.partition("local", "bob").put("gold", "1").await.unwrap().version;
    let bob = new.client().await.partition("local", "bob");
    bob.put("gold", "2").await.unwrap();
    new.run(&format!("restore {backup}"));
    let version = bob.get("gold").await.unwrap().item.unwrap().version;
    assert!(version > seen, "version {version} is used again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a match that had finished came back")]
async fn a_match_that_finished_where_it_was_born_stays_so_when_that_zone_is_lost() {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_finished(&cluster, "z2", "z2").await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
}
