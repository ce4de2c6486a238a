//! Moves an item from one partition to another, exactly once. `docs/reference/transfers.md` is the
//! specification, which every SDK shares.
//!
//! 1. *Expect*: put a ticket in the destination.
//! 2. *Depart*: in the source, swap the item for a parcel that holds it.
//! 3. *Arrive*: in the destination, swap the ticket for the item.
//! 4. *Clear*: delete the parcel.
//!
//! Anyone may do the last two, any number of times and however late, because there is only ever
//! one ticket. Marking the arrival instead would be the tempting mistake: the mark could never be
//! removed, since a slow helper might then deliver the item again.

use bytes::Bytes;
use edgeward_api::{Compare, Error, Fate, Item, Reason, RequestId, TransferRecord};
use prost::Message;

use crate::{Partition, Transaction};

const PARCELS: &str = "~transfer/out/";
const TICKETS: &str = "~transfer/in/";

/// An item that has left its source, and that may not have arrived yet.
#[derive(Clone, Debug)]
pub struct Transfer {
    /// Unique among transfers.
    pub id: String,
    /// Where it left.
    pub source: Partition,
    /// Where it is going.
    pub destination: Partition,
    /// The key that it will have. Change it to get past [`TransferError::Blocked`].
    pub key: Bytes,
    /// The item.
    pub value: Bytes,
}

/// Why a transfer did not finish. The item is in exactly one place, unless that has finished.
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
    /// The item has left, and waits among the source's unfinished transfers.
    #[error("the destination's key came into use: free it, or finish the transfer with another")]
    Blocked,
    /// The item has left, and has ended with its destination unless it had moved on from there.
    #[error("the destination has finished, so the item may never have arrived")]
    DestinationFinished,
    /// The item is still in the source, among its unfinished transfers, or in the destination.
    #[error("the transfer was interrupted, so finish the source's unfinished transfers: {0}")]
    Interrupted(Error),
}

impl Partition {
    /// Moves the value of `key` to `new_key` in `destination`. It arrives without its expiry.
    pub async fn transfer(
        &self,
        key: impl Into<Bytes>,
        destination: &Partition,
        new_key: impl Into<Bytes>,
    ) -> Result<(), TransferError> {
        let found = self.get(key).await.map_err(TransferError::NotBegun)?;
        let item = found.item.ok_or(TransferError::Missing)?;
        self.begin_transfer(item, destination, new_key).await?.finish().await
    }

    /// The first half of [`Self::transfer`], for an item that was read from this partition. It
    /// leaves only if it is unchanged since, so the caller can check it first.
    pub async fn begin_transfer(
        &self,
        item: Item,
        destination: &Partition,
        new_key: impl Into<Bytes>,
    ) -> Result<Transfer, TransferError> {
        let (id, new_key) = (RequestId::generate().to_string(), new_key.into());
        let ticket = TransferRecord { version: item.version, ..record(self, &item.key) };
        let expect = Transaction::new().if_absent(new_key.clone());
        let expect = expect.put(format!("{TICKETS}{id}"), ticket.encode_to_vec());
        let expected = destination.transact(expect).await.map_err(TransferError::NotBegun)?;
        if expected.failed_condition.is_some() {
            return Err(TransferError::Occupied);
        }

        let parcel = TransferRecord { value: item.value.clone(), ..record(destination, &new_key) };
        let depart = Transaction::new()
            .if_exists(item.key.clone())
            .if_version(item.key.clone(), Compare::Equal, item.version)
            .delete(item.key)
            .put(format!("{PARCELS}{id}"), parcel.encode_to_vec());
        let failure = match self.transact(depart).await {
            Ok(departed) if departed.failed_condition.is_none() => {
                let (source, destination) = (self.clone(), destination.clone());
                return Ok(Transfer { id, source, destination, key: new_key, value: item.value });
            }
            Ok(_) => TransferError::Missing,
            // The item may yet leave, so its ticket must stay.
            Err(error) if error.fate() == Fate::Unknown => {
                return Err(TransferError::Interrupted(error));
            }
            Err(error) => TransferError::NotBegun(error),
        };
        // If this fails, the unused ticket is harmless, and `sweep_tickets` removes it.
        let _ = destination.delete(format!("{TICKETS}{id}")).await;
        Err(failure)
    }

    /// The transfers that have left this partition, and that nobody has seen to the end.
    pub async fn unfinished_transfers(&self) -> Result<Vec<Transfer>, Error> {
        let transfer = |(id, parcel): (String, TransferRecord)| Transfer {
            id,
            source: self.clone(),
            destination: self.client().partition(parcel.keyspace, parcel.partition),
            key: parcel.key,
            value: parcel.value,
        };
        Ok(self.records(PARCELS).await?.into_iter().map(transfer).collect())
    }

    /// Removes this partition's tickets for items that can no longer leave their sources, and
    /// counts them. They are left by callers that crashed early, and cost only their few bytes.
    pub async fn sweep_tickets(&self) -> Result<usize, Error> {
        let mut swept = 0;
        for (id, ticket) in self.records(TICKETS).await? {
            let source = self.client().partition(ticket.keyspace, ticket.partition);
            // In this order: once the version is gone no parcel can appear, as it never comes back.
            let item = unless_finished(source.get(ticket.key).await)?.and_then(|it| it.item);
            // A source that has finished may have had the parcel, and its reader can still deliver it.
            if item.is_none_or(|item| item.version != ticket.version)
                && unless_finished(source.get(format!("{PARCELS}{id}")).await)?
                    .is_some_and(|it| it.item.is_none())
            {
                self.delete(format!("{TICKETS}{id}")).await?;
                swept += 1;
            }
        }
        Ok(swept)
    }

    /// Its tickets and parcels, for tools that repair transfers. Keys that hold no record are left out.
    pub async fn transfer_records(&self) -> Result<Vec<(TransferKey, TransferRecord)>, Error> {
        let parse = |it: &Item| TransferKey::parse(&it.key).zip(TransferKey::record(&it.value));
        Ok(self.all_under(TransferKey::PREFIX).await?.iter().filter_map(parse).collect())
    }

    async fn all_under(&self, prefix: &'static str) -> Result<Vec<Item>, Error> {
        let (mut items, mut next) = (Vec::new(), Some(Bytes::new()));
        while let Some(start) = next {
            let page = self.scan(prefix).start(start).await?;
            items.extend(page.items);
            next = page.next;
        }
        Ok(items)
    }

    async fn records(&self, prefix: &'static str) -> Result<Vec<(String, TransferRecord)>, Error> {
        let mut records = Vec::new();
        for item in self.all_under(prefix).await? {
            let id = String::from_utf8_lossy(&item.key[prefix.len()..]).into_owned();
            let record = TransferRecord::decode(item.value).map_err(|_| {
                let message = format!("{prefix}{id} in {self:?} is not a transfer's record");
                Error::new(Reason::Malformed, message)
            })?;
            records.push((id, record));
        }
        Ok(records)
    }
}

impl Transfer {
    /// Delivers the item, unless somebody has, and clears up. Safe to repeat and to race.
    pub async fn finish(&self) -> Result<(), TransferError> {
        let ticket = format!("{TICKETS}{}", self.id);
        let arrive = Transaction::new()
            .if_exists(ticket.clone())
            .if_absent(self.key.clone())
            .delete(ticket)
            .put(self.key.clone(), self.value.clone());
        let arrived = unless_finished(self.destination.transact(arrive).await);
        let arrived = arrived.map_err(TransferError::Interrupted)?;
        if arrived.as_ref().is_some_and(|it| it.failed_condition == Some(1)) {
            return Err(TransferError::Blocked);
        }
        // The parcel goes even if the destination has finished. Somebody else may have delivered the
        // item before that, so giving it back could double it.
        let clear = self.source.delete(format!("{PARCELS}{}", self.id));
        unless_finished(clear.await).map_err(TransferError::Interrupted)?;
        arrived.map(drop).ok_or(TransferError::DestinationFinished)
    }
}

/// A partition that has finished holds no ticket and no parcel, and never will.
fn unless_finished<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.reason() == Reason::Finished => Ok(None),
        result => result.map(Some),
    }
}

/// If this key is a ticket or a parcel, the keyspace of the transfer's other end.
pub fn other_end_of_transfer(key: &[u8], value: &[u8]) -> Option<String> {
    TransferKey::parse(key)?;
    TransferKey::record(value).map(|record| record.keyspace)
}

/// What the key of a ticket or a parcel says, for tools that read partitions whole.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferKey {
    /// The transfer's ID.
    pub id: Bytes,
    /// Whether it is the source's parcel, and not the destination's ticket.
    pub is_parcel: bool,
}

impl TransferKey {
    /// How all such keys begin.
    pub const PREFIX: &str = "~transfer/";

    /// `None` for any other key.
    pub fn parse(key: &[u8]) -> Option<Self> {
        let parcel = key.strip_prefix(PARCELS.as_bytes());
        let id = parcel.or_else(|| key.strip_prefix(TICKETS.as_bytes()))?;
        Some(Self { id: Bytes::copy_from_slice(id), is_parcel: parcel.is_some() })
    }

    /// The ticket or parcel with this key.
    pub fn item(&self, record: &TransferRecord) -> Item {
        let prefix = if self.is_parcel { PARCELS } else { TICKETS };
        let key = [prefix.as_bytes(), &self.id].concat().into();
        Item { key, value: record.encode_to_vec().into(), ..Item::default() }
    }

    /// Decodes the value of such a key.
    pub fn record(value: &[u8]) -> Option<TransferRecord> {
        TransferRecord::decode(value).ok()
    }
}

fn record(partition: &Partition, key: &Bytes) -> TransferRecord {
    let (keyspace, name) = (partition.keyspace().to_owned(), partition.name().clone());
    TransferRecord { keyspace, partition: name, key: key.clone(), ..TransferRecord::default() }
}
