//! Leaves what the SDKs from before level 4 stored, for the tests of what must still become of it.

use bytes::Bytes;
use edgeward_client::api::{Item, TransferRecord};
use edgeward_client::{Partition, RequestId, Transaction, Transfer, TransferKey};

use crate::support::TestCluster;

pub(crate) trait Ticketed {
    /// Puts a ticket in the destination, and swaps the item for a parcel.
    async fn begin_with_ticket(
        &self,
        item: Item,
        to: &Partition,
        key: impl Into<Bytes>,
    ) -> Transfer;
}

impl Ticketed for Partition {
    async fn begin_with_ticket(
        &self,
        item: Item,
        to: &Partition,
        key: impl Into<Bytes>,
    ) -> Transfer {
        let (id, key) = (RequestId::generate().to_string(), key.into());
        let put = |is_parcel, other: &Partition, record| {
            let (keyspace, partition) = (other.keyspace().into(), other.name().clone());
            let record = TransferRecord { keyspace, partition, ..record };
            let item = TransferKey { id: id.clone().into(), is_parcel }.item(&record);
            Transaction::new().put(item.key, item.value)
        };
        let Item { key: old_key, value, version, .. } = item;
        let ticket = TransferRecord { key: old_key.clone(), version, ..Default::default() };
        let parcel =
            TransferRecord { key: key.clone(), value: value.clone(), ..Default::default() };
        to.transact(put(false, self, ticket)).await.unwrap();
        self.transact(put(true, to, parcel).delete(old_key)).await.unwrap();
        Transfer { id, source: self.clone(), source_key: None, destination: to.clone(), key, value }
    }
}

/// Ada's sword is on its way to Bob. If he `is_deleted`, that takes his ticket. Otherwise a finisher has delivered the
/// sword and crashed, and Bob has used it up. Gives whether the next finisher reports success.
async fn finishes_without_ticket(is_deleted: bool) -> bool {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("sword", "sharp").await.unwrap();
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let transfer = ada.begin_with_ticket(sword, &bob, "sword").await;
    if is_deleted {
        bob.delete_partition().await.unwrap();
    } else {
        let arrive = Transaction::new().delete(format!("~transfer/in/{}", transfer.id));
        bob.transact(arrive.put("sword", "sharp")).await.unwrap();
        bob.delete("sword").await.unwrap();
    }
    transfer.finish().await.is_ok()
}

#[tokio::test]
async fn a_transfer_whose_item_has_arrived_and_gone_is_finished() {
    assert!(finishes_without_ticket(false).await);
}

#[tokio::test]
#[should_panic(expected = "the sword is nowhere")]
async fn open_bug_a_transfer_whose_ticket_was_deleted_reports_no_success() {
    assert!(!finishes_without_ticket(true).await, "the sword is nowhere");
}
