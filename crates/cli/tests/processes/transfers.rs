//! The Rust SDK's transfers, and what nodes do for them. `tests/sdks` has the cases that all SDKs share.

use edgeward_client::{Partition, Reason, Transaction, TransferError};
use futures_util::future::join_all;

use crate::support::TestCluster;

async fn keys(partition: &Partition) -> Vec<String> {
    let items = partition.scan("").await.unwrap().items;
    items.iter().map(|item| item.key.escape_ascii().to_string()).collect()
}

async fn traders(cluster: &TestCluster) -> (Partition, Partition) {
    let client = cluster.client().await;
    let (ada, bob) = (client.partition("local", "ada"), client.partition("local", "bob"));
    ada.put("sword", "sharp").await.unwrap();
    (ada, bob)
}

#[tokio::test]
async fn of_racing_transfers_one_wins_and_none_leaves_a_trace() {
    let cluster = TestCluster::running(1, &[]);
    let (ada, bob) = traders(&cluster).await;
    let results = join_all((0..8).map(|slot| ada.transfer("sword", &bob, format!("{slot}")))).await;
    assert_eq!(results.iter().flatten().count(), 1);
    assert_eq!((keys(&ada).await.len(), keys(&bob).await.len()), (0, 1));
}

#[tokio::test]
async fn anyone_finishes_a_transfer_and_a_late_helper_delivers_nothing() {
    let cluster = TestCluster::running(1, &[]);
    let (ada, bob) = traders(&cluster).await;
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let late = ada.begin_transfer(sword, &bob, "sword").await.unwrap();

    let [transfer] = &ada.unfinished_transfers().await.unwrap()[..] else { panic!() };
    transfer.finish().await.unwrap();
    assert_eq!(bob.get("sword").await.unwrap().item.unwrap().value, "sharp");
    bob.delete("sword").await.unwrap();
    late.finish().await.unwrap();
    let receipt = format!("~transfer/done/{}", late.id);
    assert_eq!((keys(&ada).await, keys(&bob).await), (vec![receipt], vec![]));
}

#[tokio::test]
async fn a_transfer_reports_success_only_if_its_item_outlasts_the_deletion_of_an_end() {
    let cluster = TestCluster::running(1, &[]);
    for is_source in [true, false] {
        let (ada, bob) = traders(&cluster).await;
        let sword = ada.get("sword").await.unwrap().item.unwrap();
        let transfer = ada.begin_transfer(sword, &bob, "sword").await.unwrap();
        if is_source { &ada } else { &bob }.delete_partition().await.unwrap();
        for finished in join_all([transfer.finish(), transfer.finish()]).await {
            match finished {
                Ok(()) => assert!(!is_source),
                Err(it) => assert!(is_source && matches!(it, TransferError::Interrupted(_))),
            }
        }
        assert_eq!(keys(&bob).await == ["sword"], !is_source);
    }
}

#[tokio::test]
async fn a_transfer_never_overwrites_an_item() {
    let cluster = TestCluster::running(1, &[]);
    let (ada, bob) = traders(&cluster).await;
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let mut transfer = ada.begin_transfer(sword, &bob, "hand").await.unwrap();
    bob.put("hand", "shield").await.unwrap();
    assert!(matches!(transfer.finish().await, Err(TransferError::Blocked)));
    transfer.key = "belt".into();
    transfer.finish().await.unwrap();
    assert!(matches!(bob.transfer("belt", &bob, "hand").await, Err(TransferError::Occupied)));
    assert_eq!(keys(&bob).await, ["belt", "hand"]);
}

#[tokio::test]
async fn from_level_4_on_a_transfer_with_a_ticket_fails_at_its_first_step() {
    for (level, refusal) in [("3", None), ("4", Some(Reason::UnsafeChange))] {
        let cluster = TestCluster::running(1, &["--pretend-level", level]);
        let (_, bob) = traders(&cluster).await;
        let expect = Transaction::new().if_absent("sword").put("~transfer/in/1", "");
        assert_eq!(bob.transact(expect).await.err().map(|it| it.reason()), refusal);
        assert_eq!(keys(&bob).await.is_empty(), refusal.is_some());
    }
}

#[tokio::test]
async fn at_level_1_a_transfer_fails_before_anything_moves() {
    let cluster = TestCluster::running(1, &["--pretend-level", "1"]);
    let (ada, bob) = traders(&cluster).await;
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let begun = ada.begin_transfer(sword, &bob, "sword").await.map(drop);
    for refused in [begun, ada.transfer("sword", &bob, "sword").await] {
        assert!(
            matches!(refused, Err(TransferError::NotBegun(it)) if it.reason() == Reason::NoSuchRoute)
        );
    }
    assert_eq!(keys(&ada).await, ["sword"]);
}

#[tokio::test]
async fn a_deciders_large_part_leaves_the_holders_less_to_read() {
    let cluster = TestCluster::running(1, &[]);
    let (client, (ada, _), largest) =
        (cluster.client().await, traders(&cluster).await, vec![7; 1 << 20]);
    let holders = ["bob", "cyd", "eve"].map(|it| client.partition("local", it));
    for holder in &holders {
        holder.put("map", largest.clone()).await.unwrap();
    }
    let trade = |count| {
        let reads = holders[..count].iter().map(|it| (it, Transaction::new().get("map")));
        client.trade(reads.chain([(&ada, Transaction::new().put("map", largest.clone()))]))
    };
    assert_eq!(trade(3).await.unwrap_err().reason(), Reason::TransactionTooLarge);
    assert_eq!(keys(&ada).await, ["sword"]);
    assert!(trade(2).await.unwrap().applied);
}
