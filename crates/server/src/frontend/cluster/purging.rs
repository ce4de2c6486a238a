//! Deletes the tombstones that a dropped edition has left in the directory, which would otherwise fill it.
//!
//! They are not needed, since the edition's name is never used again, and the catalog has later ones begin above them.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Error, Reason};
use edgeward_node::{
    Address, Catalog, Entry, Level, Listing, homes, name_index, version_after_loss,
};
use edgeward_store::limits::MAX_STEPS;
use edgeward_store::{Action, Compare, Condition, Test, Transaction};
use futures_util::future::try_join_all;

use super::catalog::change_catalog;
use super::directory_reader::DirectoryReader;
use super::page_tokens::PageTokens;
use super::recovery::decode;
use crate::frontend::caller::Caller;

/// Purges one page of the directory, and returns the token of the next. The edition must be closed.
pub(super) async fn step(
    caller: &Caller,
    catalog: &Catalog,
    edition: &str,
    token: &[u8],
    timeout: Duration,
) -> Result<Option<Bytes>, Error> {
    if catalog.level < Level::FOURTH {
        return Err(Error::new(Reason::NoSuchRoute, "this needs level 4"));
    }
    let tokens = PageTokens { caller, timeout, keyspace: edition, is_registry: false };
    let numbers = homes::numbers(edition, catalog);
    let mut cursor = tokens.open(token, numbers.last().map_or(0, |it| it + 1)).await?;
    let purge = async |(index, start, limit): (u16, Bytes, u32)| {
        let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
        let reader =
            DirectoryReader { handle: &caller.handle, home: Address::directory(index), timeout_ms };
        let (items, next) = reader.named((edition, b""), start, limit).await?;
        let entries = items.iter().filter(|it| Listing::is_entry(it)).map(decode);
        let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
        entries.retain(|it| **it.address.keyspace() == *edition);
        keep_versions(caller, edition, &entries, timeout).await?;
        try_join_all(entries.chunks(MAX_STEPS / 3).map(|it| delete(&reader, it))).await?;
        Ok::<_, Error>(next.map(|next| (index, next)))
    };
    let scans = cursor.take_scans().into_iter().filter(|it| numbers.contains(&it.0));
    let pages = try_join_all(Vec::from_iter(scans).into_iter().map(&purge)).await?;
    pages.into_iter().flatten().for_each(|(index, next)| cursor.resume(index, next));
    tokens.issue(&cursor).await
}

/// The end of the drop has later editions begin at the time, which is above all versions but those of wrong clocks.
async fn keep_versions(
    caller: &Caller,
    edition: &str,
    entries: &[Listing],
    timeout: Duration,
) -> Result<(), Error> {
    let now_ms = caller.handle.unix_ms();
    let highest = entries.iter().map(|it| it.first_version).max();
    let Some(highest) = highest.filter(|it| *it >= version_after_loss(now_ms)) else {
        return Ok(());
    };
    let bequeath = |catalog: &mut Catalog| {
        catalog.bequeath(edition, highest.0, now_ms);
        Ok(())
    };
    change_catalog(caller, timeout, bequeath).await.map(drop)
}

async fn delete(reader: &DirectoryReader<'_>, entries: &[Listing]) -> Result<(), Error> {
    let mut transaction = Transaction::default();
    for entry in entries {
        if !entry.members.is_empty() {
            let message = format!("{} has yet to retire", entry.address.name().escape_ascii());
            return Err(Error::new(Reason::Malformed, message));
        }
        let key = Entry::key(entry.address.id());
        let test = Test::Version(Compare::LessOrEqual, entry.entry_version);
        transaction.conditions.push(Condition { key: key.clone(), test });
        let keys = [key, name_index::key(&entry.address)];
        transaction.actions.extend(keys.map(|key| Action::Delete { key }));
    }
    match reader.transact(transaction).await?.failed_condition {
        None => Ok(()),
        Some(_) => Err(Error::new(Reason::Unavailable, "an entry has just changed: try again")),
    }
}
