//! The SDK's watches and transfers.

use edgeward_client::{Partition, Reason, Transaction, TransferError};
use futures_util::future::join_all;

use crate::support::Server;

async fn keys(partition: &Partition) -> Vec<String> {
    let items = partition.scan("").await.unwrap().items;
    items.iter().map(|item| item.key.escape_ascii().to_string()).collect()
}

async fn traders() -> (Partition, Partition) {
    let client = Server::start().await.client().await;
    let (ada, bob) = (client.partition("local", "ada"), client.partition("local", "bob"));
    ada.put("sword", "sharp").await.unwrap();
    (ada, bob)
}

#[tokio::test]
async fn a_snapshot_of_many_pages_is_consistent_and_its_watch_follows_on() {
    let partition = Server::start().await.client().await.partition("local", "p");
    join_all((0..3500).map(|key| partition.put(format!("{key:04}"), "0").into_future())).await;
    let mut watch = partition.watch("").after(1);
    assert_eq!(watch.next().await.unwrap_err().reason(), Reason::ChangesGone);

    // The first and last pages' keys always sum to zero.
    let shift = || partition.transact(Transaction::new().add("0000", 1).add("3499", -1));
    let writer = async {
        for _ in 0..200 {
            shift().await.unwrap();
        }
    };
    let (snapshot, ()) = tokio::join!(watch.restart(), writer);
    let mut snapshot = snapshot.unwrap();
    let integer = |value: &[u8]| str::from_utf8(value).unwrap().parse::<i64>().unwrap();
    assert_eq!(snapshot.items.values().map(|value| integer(value)).sum::<i64>(), 0);
    while snapshot.version < 3700 {
        for change in watch.next().await.unwrap().changes {
            assert_eq!(change.version, snapshot.version + 1);
            snapshot.apply(&change);
        }
    }
    assert_eq!(snapshot, partition.snapshot("").await.unwrap());
}

#[tokio::test]
async fn of_racing_transfers_one_wins_and_none_leaves_a_trace() {
    let (ada, bob) = traders().await;
    let results = join_all((0..8).map(|slot| ada.transfer("sword", &bob, format!("{slot}")))).await;
    assert_eq!(results.iter().flatten().count(), 1);
    assert_eq!((keys(&ada).await.len(), keys(&bob).await.len()), (0, 1));
}

#[tokio::test]
async fn anyone_finishes_a_transfer_and_a_late_helper_delivers_nothing() {
    let (ada, bob) = traders().await;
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
    for is_source in [false, true] {
        let (ada, bob) = traders().await;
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
async fn a_transfer_with_a_ticket_fails_at_its_first_step() {
    let (_, bob) = traders().await;
    let expect = Transaction::new().if_absent("sword").put("~transfer/in/1", "");
    let refusal = bob.transact(expect).await.unwrap_err();
    assert_eq!((refusal.reason(), keys(&bob).await), (Reason::UnsafeChange, vec![]));
}

#[tokio::test]
async fn a_transfer_never_overwrites_an_item() {
    let (ada, bob) = traders().await;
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
async fn a_ticket_is_swept_only_once_its_item_can_no_longer_leave() {
    let (ada, bob) = traders().await;
    let ticket = edgeward_api::TransferRecord {
        keyspace: "local".into(),
        partition: "ada".into(),
        key: "sword".into(),
        version: 1,
        ..Default::default()
    };
    bob.put("~transfer/in/crashed", prost::Message::encode_to_vec(&ticket)).await.unwrap();
    assert_eq!(bob.sweep_tickets().await, Ok(0));
    ada.put("sword", "blunt").await.unwrap();
    assert_eq!(bob.sweep_tickets().await, Ok(1));
}
