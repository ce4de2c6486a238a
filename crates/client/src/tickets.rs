//! Ends the transfers that were stored before level 4, each as a parcel in its source and a ticket in
//! its destination. Nothing here begins one.
//!
//! **The rule: delivery uses the one ticket up.** So a parcel without a ticket is an empty wrapper.

use bytes::Bytes;
use edgeward_api::{Error, Item, Reason, TransferRecord};
use prost::Message;

use crate::{Partition, Transaction};

pub(crate) const PARCELS: &str = "~transfer/out/";
const TICKETS: &str = "~transfer/in/";

/// What became of a parcel that has, or had, a ticket.
pub(crate) enum Redeemed {
    Arrived,
    Blocked,
    DestinationFinished,
}

impl Partition {
    /// Swaps the ticket in `destination` for the item, and then deletes this partition's parcel.
    pub(crate) async fn redeem(
        &self,
        id: &str,
        destination: &Partition,
        (key, value): (Bytes, Bytes),
    ) -> Result<Redeemed, Error> {
        let ticket = format!("{TICKETS}{id}");
        let arrive = Transaction::new().if_exists(ticket.clone()).if_absent(key.clone());
        let arrived = destination.transact(arrive.delete(ticket).put(key, value)).await;
        let redeemed = match unless_finished(arrived)? {
            Some(it) if it.failed_condition == Some(1) => return Ok(Redeemed::Blocked),
            Some(_) => Redeemed::Arrived,
            // Somebody may have delivered the item before that, so giving it back could double it.
            None => Redeemed::DestinationFinished,
        };
        unless_finished(self.delete(format!("{PARCELS}{id}")).await)?;
        Ok(redeemed)
    }

    /// Removes this partition's tickets for items that can no longer leave their sources, and
    /// counts them. They were left below level 4, by callers that crashed early.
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

    /// Its tickets and their parcels, for tools that repair transfers. Keys that hold no record are left out.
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

    /// The records under `prefix`, with their transfers' IDs.
    pub(crate) async fn records(
        &self,
        prefix: &'static str,
    ) -> Result<Vec<(String, TransferRecord)>, Error> {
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
