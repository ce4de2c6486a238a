//! Has an import take a transfer through its first two steps, as a client would.
//!
//! A parcel that is found before its ticket counts as delivered, and a ticket with no parcel is swept unless its
//! source still has the key that it names. So the source gets a key to stand in for the item, until the parcel is there.

use anyhow::{Context, Result};
use bytes::Bytes;
use edgeward_client::api::TransferRecord;
use edgeward_client::{Transaction, TransferKey};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::Admin;
use crate::image::Held;
use crate::source::has_ended;
use crate::transfers::{Records, parse};

/// For those of the `parcels` that have been redirected to `keyspace`.
pub(crate) fn of(parcels: &Records, keyspace: &str) -> Records {
    let mut all = Records::new();
    for (name, keys) in parcels {
        let parcels = keys.iter().filter_map(|(key, held)| parse(key, held));
        for (parcel, _) in parcels.filter(|(_, record)| record.keyspace == keyspace) {
            let empty = Held { value: Bytes::new(), expiry: None };
            all.entry(name.clone()).or_default().insert(key_for(&parcel), empty);
        }
    }
    all
}

/// Has each redirected ticket name its stand-in, which must have been written.
pub(crate) async fn name_in(tickets: &mut Records, admin: &Admin, keyspace: &str) -> Result<()> {
    let name = async |(key, held): (&Bytes, &mut Held)| {
        let own = parse(key, held).filter(|(_, record)| record.keyspace == keyspace);
        let Some((ticket, record)) = own else { return Ok(()) };
        let source = admin.client.partition(keyspace, record.partition.clone());
        let item = match source.get(key_for(&ticket)).await {
            Err(error) if has_ended(&error) => None,
            found => found.with_context(|| format!("cannot read {source:?}"))?.item,
        };
        if let Some(it) = item {
            held.value =
                ticket.item(&TransferRecord { key: it.key, version: it.version, ..record }).value;
        }
        Ok(())
    };
    stream::iter(tickets.values_mut().flatten())
        .map(Ok)
        .try_for_each_concurrent(admin.pace.parallel, &name)
        .await
}

pub(crate) async fn delete(stand_ins: Records, admin: &Admin, keyspace: &str) -> Result<()> {
    let delete = async |(name, key): (&Bytes, &Bytes)| {
        let source = admin.client.partition(keyspace, name.clone());
        match source.transact(Transaction::new().if_exists(key.clone()).delete(key.clone())).await {
            Err(error) if has_ended(&error) => Ok(()),
            written => written.map(drop).with_context(|| format!("cannot write to {source:?}")),
        }
    };
    let all = stand_ins.iter().flat_map(|(name, keys)| keys.keys().map(move |key| Ok((name, key))));
    stream::iter(all).try_for_each_concurrent(admin.pace.parallel, &delete).await
}

fn key_for(transfer: &TransferKey) -> Bytes {
    [b"~transfer/import/", &transfer.id[..]].concat().into()
}
