//! The SDK's watches, and its sweep of tickets.

use edgeward_client::{Partition, Reason, Transaction};
use futures_util::future::join_all;

use crate::support::Server;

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
