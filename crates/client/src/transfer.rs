//! Moves an item from one partition to another, exactly once. `docs/reference/transfers.md` is the
//! specification, which every SDK shares.
//!
//! **The rule: an item is always in exactly one partition, and leaves it only by a trade.** Between the two
//! halves of a transfer it waits in its source, in a parcel. The trade that delivers it uses the parcel up,
//! so anyone may try that, any number of times and however late.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Compare, Error, Fate, Item, Reason, RequestId, TransferRecord};
use prost::Message;

use crate::tickets::{self, Redeemed};
use crate::{Partition, Transaction};

const PARCELS: &str = "~transfer/held/";
const RECEIPTS: &str = "~transfer/done/";
const RECEIPT_LIFE: Duration = Duration::from_secs(600);
/// What a receipt says.
const DELIVERED: &str = "delivered";
const RETURNED: &str = "returned";

/// An item that was put in a parcel, and that may not have arrived yet.
#[derive(Clone, Debug)]
pub struct Transfer {
    /// Unique among transfers.
    pub id: String,
    /// Where its parcel is.
    pub source: Partition,
    /// The key that it had. A parcel that has a ticket does not say.
    pub source_key: Option<Bytes>,
    /// Where it is going.
    pub destination: Partition,
    /// The key that it will have. Change it to get past [`TransferError::Blocked`].
    pub key: Bytes,
    /// The item.
    pub value: Bytes,
}

/// Why a transfer did not finish. The item is in exactly one partition, unless it has ended with that.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransferError {
    /// Nothing was moved.
    #[error("the item is not in the source, or changed while the transfer began")]
    Missing,
    /// Nothing was moved.
    #[error("the destination's key is in use")]
    Occupied,
    /// Nothing was moved.
    #[error("the transfer did not begin: {0}")]
    NotBegun(Error),
    /// The item waits among the source's unfinished transfers.
    #[error("the destination's key came into use: free it, or finish the transfer with another")]
    Blocked,
    /// The item is back at its old key. While that is in use, it stays among the unfinished transfers.
    #[error("the destination has finished, and takes no item")]
    DestinationFinished,
    /// The item is still in the source, among its unfinished transfers, or in the destination.
    #[error("the transfer was interrupted, so finish the source's unfinished transfers: {0}")]
    Interrupted(Error),
}

impl Partition {
    /// Moves the value of `key` to `new_key` in `destination`, by one trade. It arrives without its expiry.
    pub async fn transfer(
        &self,
        key: impl Into<Bytes>,
        destination: &Partition,
        new_key: impl Into<Bytes>,
    ) -> Result<(), TransferError> {
        let found = self.get(key).await.map_err(TransferError::NotBegun)?;
        let (item, new_key) = (found.item.ok_or(TransferError::Missing)?, new_key.into());
        let arrive = Transaction::new().if_absent(new_key.clone()).put(new_key, item.value.clone());
        self.send(take(&item), destination, arrive).await
    }

    /// Puts an item that was read from this partition in a parcel, for [`Transfer::finish`]. It does so only
    /// if the item is unchanged since, so the caller can check it first.
    pub async fn begin_transfer(
        &self,
        item: Item,
        destination: &Partition,
        new_key: impl Into<Bytes>,
    ) -> Result<Transfer, TransferError> {
        let (id, key) = (RequestId::generate().to_string(), new_key.into());
        let record = TransferRecord {
            keyspace: destination.keyspace().into(),
            partition: destination.name().clone(),
            key: key.clone(),
            value: item.value.clone(),
            source_keyspace: self.keyspace().into(),
            source_key: item.key.clone(),
            ..TransferRecord::default()
        };
        // It is a trade, and no smaller than the one that will deliver. So what would refuse that refuses this.
        let (parcel, receipt) = (Transfer::parcel_key(&id), format!("{RECEIPTS}{id}"));
        let pack = take(&item).if_absent(parcel.clone()).if_absent(receipt);
        let pack = pack.put(parcel, record.encode_to_vec());
        self.send(pack, destination, Transaction::new().if_absent(key.clone())).await?;
        let (source, destination) = (self.clone(), destination.clone());
        Ok(Transfer { id, source, source_key: Some(item.key), destination, key, value: item.value })
    }

    /// The transfers whose parcels are in this partition.
    pub async fn unfinished_transfers(&self) -> Result<Vec<Transfer>, Error> {
        let mut all = self.records(tickets::PARCELS).await?;
        all.extend(self.records(PARCELS).await?);
        Ok(all.into_iter().map(|(id, parcel)| self.transfer_of(id, parcel)).collect())
    }

    fn transfer_of(&self, id: String, parcel: TransferRecord) -> Transfer {
        let TransferRecord { keyspace, partition, key, value, source_keyspace, source_key, .. } =
            parcel;
        // A parcel that was copied to another keyspace must not deliver a second item outside the copy.
        let (destination, key) = if source_key.is_empty() || source_keyspace == self.keyspace() {
            (self.client().partition(keyspace, partition), key)
        } else if keyspace == source_keyspace {
            (self.client().partition(self.keyspace(), partition), key)
        } else {
            (self.clone(), source_key.clone())
        };
        let source_key = Some(source_key).filter(|it| !it.is_empty());
        Transfer { id, source: self.clone(), source_key, destination, key, value }
    }

    /// The trade that takes an item from its key.
    async fn send(
        &self,
        own: Transaction,
        destination: &Partition,
        theirs: Transaction,
    ) -> Result<(), TransferError> {
        let own_conditions = own.conditions.len() as u32;
        match self.trade_with(own, destination, theirs).await {
            Ok(None) => Ok(()),
            Ok(Some(failed)) if failed < own_conditions => Err(TransferError::Missing),
            Ok(Some(_)) => Err(TransferError::Occupied),
            Err(error) if error.fate() == Fate::Unknown => Err(TransferError::Interrupted(error)),
            Err(error) => Err(TransferError::NotBegun(error)),
        }
    }

    /// Gives the condition that failed, if one did. `other` may be this partition.
    async fn trade_with(
        &self,
        mut own: Transaction,
        other: &Partition,
        theirs: Transaction,
    ) -> Result<Option<u32>, Error> {
        let parts = if (self.keyspace(), self.name()) == (other.keyspace(), other.name()) {
            own.conditions.extend(theirs.conditions);
            own.actions.extend(theirs.actions);
            vec![(self, own)]
        } else {
            vec![(self, own), (other, theirs)]
        };
        Ok(self.client().trade(parts).await?.failed_condition)
    }
}

impl Transfer {
    /// The key of a transfer's parcel, whose value is a [`TransferRecord`].
    pub fn parcel_key(id: &str) -> String {
        format!("{PARCELS}{id}")
    }

    /// Delivers the item, unless somebody has. It is safe to repeat and to race. Ten minutes after somebody
    /// else has finished, or once the source is gone, it can only say [`TransferError::Interrupted`].
    pub async fn finish(&self) -> Result<(), TransferError> {
        let verdict = match &self.source_key {
            Some(source_key) => self.deliver(source_key).await,
            None => self.redeem().await,
        };
        verdict.map_err(TransferError::Interrupted)?
    }

    async fn deliver(&self, source_key: &Bytes) -> Result<Result<(), TransferError>, Error> {
        let obstacle = match self.unpack(&self.destination, &self.key, DELIVERED).await {
            Ok(true) => return Ok(Ok(())),
            Ok(false) => TransferError::Blocked,
            // If it is the source that is gone, this fails too.
            Err(error) if matches!(error.reason(), Reason::Finished | Reason::NoSuchKeyspace) => {
                self.unpack(&self.source, source_key, RETURNED).await?;
                TransferError::DestinationFinished
            }
            Err(error) => return Err(error),
        };
        // The failed condition does not tell, since a key in use may be this item's. The receipt is read
        // second, as it replaces the parcel.
        if self.source.get(Self::parcel_key(&self.id)).await?.item.is_some() {
            return Ok(Err(obstacle));
        }
        match self.source.get(format!("{RECEIPTS}{}", self.id)).await?.item {
            Some(it) if it.value == DELIVERED => Ok(Ok(())),
            Some(_) => Ok(Err(TransferError::DestinationFinished)),
            None => Err(Error::new(
                Reason::RequestIdExpired,
                "the source has neither the parcel nor its receipt, so the outcome is unknown",
            )),
        }
    }

    /// Swaps the parcel for a receipt and the item, if the parcel is there and the key is free.
    async fn unpack(&self, to: &Partition, key: &Bytes, says: &'static str) -> Result<bool, Error> {
        let (parcel, receipt) = (Self::parcel_key(&self.id), format!("{RECEIPTS}{}", self.id));
        let leave = Transaction::new().if_exists(parcel.clone()).delete(parcel);
        let leave = leave.put_for(receipt, says, RECEIPT_LIFE);
        let arrive = Transaction::new().if_absent(key.clone()).put(key.clone(), self.value.clone());
        Ok(self.source.trade_with(leave, to, arrive).await?.is_none())
    }

    async fn redeem(&self) -> Result<Result<(), TransferError>, Error> {
        let item = (self.key.clone(), self.value.clone());
        Ok(match self.source.redeem(&self.id, &self.destination, item).await? {
            Redeemed::Arrived => Ok(()),
            Redeemed::Blocked => Err(TransferError::Blocked),
            Redeemed::DestinationFinished => Err(TransferError::DestinationFinished),
        })
    }
}

/// Deletes an item, if it is as it was read.
fn take(item: &Item) -> Transaction {
    let exists = Transaction::new().if_exists(item.key.clone());
    exists.if_version(item.key.clone(), Compare::Equal, item.version).delete(item.key.clone())
}
