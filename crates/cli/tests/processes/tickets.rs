//! Leaves what the SDKs from before level 4 stored, for the tests of what must still become of it.

use bytes::Bytes;
use edgeward_client::api::{Item, TransferRecord};
use edgeward_client::{Partition, RequestId, Transaction, Transfer, TransferKey};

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
