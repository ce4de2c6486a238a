//! Restores that still double an item, or revive a match.

use super::in_place::give;
use super::lost_matches::{check_only_live_is_restored, one_finished};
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
#[should_panic(expected = "a match that had finished came back")]
async fn a_match_that_finished_where_it_was_born_stays_so_when_that_zone_is_lost() {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_finished(&cluster, "z2", "z2").await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
}
