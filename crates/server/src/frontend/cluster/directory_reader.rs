//! Reads the entries in one partition of the directory, by its [index of names](name_index) if only some are wanted.

use bytes::Bytes;
use edgeward_api::Error;
use edgeward_node::name_index::{self, OTHER_KEYS, START};
use edgeward_node::shares::RESERVED_FROM_EPITAPHS_BYTES;
use edgeward_node::{Address, Answer, Listing, Operation, REGISTRY, Request};
use edgeward_store::limits::MAX_STEPS;
use edgeward_store::{
    Action, ActionResult, Body, Condition, Finding, Found, Item, Read, RequestId, Test,
    Transaction, Write, Written, past_prefix,
};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;

use crate::NodeHandle;
use crate::frontend::answers;

const GETS_AT_ONCE: usize = 32;
const NAMES_AT_ONCE: u32 = 1024;
/// The counts must be of one version, and a write may come between them.
const COUNT_ATTEMPTS: usize = 4;

/// Some items, and the key at which the next page starts.
pub(super) type Page = (Vec<Item>, Option<Bytes>);

pub(super) struct DirectoryReader<'a> {
    pub(super) handle: &'a NodeHandle,
    pub(super) home: Address,
    pub(super) timeout_ms: u32,
}

/// A page of everything but the index.
pub(super) fn scan(start: Bytes, limit: u32) -> Read {
    Read::Scan { start, end: Some(START.into()), limit }
}

impl DirectoryReader<'_> {
    /// Waits for the writes that have been proposed, which a read does not.
    pub(super) async fn await_proposed(&self) -> Result<(), Error> {
        self.transact(Transaction::default()).await.map(drop)
    }

    pub(super) async fn all(&self, start: Bytes, limit: u32) -> Result<Page, Error> {
        self.page(scan(start, limit)).await
    }

    /// Its pages have at least the keyspace's registries, and its names that begin with `prefix`.
    pub(super) async fn named(
        &self,
        (keyspace, prefix): (&str, &[u8]),
        start: Bytes,
        limit: u32,
    ) -> Result<Page, Error> {
        let wanted = name_index::prefix(keyspace, prefix);
        let registries = name_index::prefix(keyspace, REGISTRY);
        let look_up = |start, prefix: &[u8], limit| {
            self.page(Read::Scan { start, end: past_prefix(prefix).map(Into::into), limit })
        };
        let names = async |start| {
            let (mut keys, next) = look_up(start, &wanted, limit.min(NAMES_AT_ONCE)).await?;
            keys.retain(|it| !it.key.starts_with(&registries));
            Ok::<_, Error>((keys, next))
        };
        if start.starts_with(&wanted) {
            let (keys, next) = names(start).await?;
            return Ok((self.entries(keyspace, &keys).await?, next));
        }
        let is_whole = self.is_index_whole().await?;
        if start.is_empty() && is_whole == Some(true) {
            let ((names, next), (registries, _)) = tokio::try_join!(
                names(wanted.clone().into()),
                look_up(registries.clone().into(), &registries, 0)
            )?;
            return Ok((self.entries(keyspace, &[names, registries].concat()).await?, next));
        }
        let (items, next) = self.all(start, limit).await?;
        if is_whole == Some(false) {
            // If this fails, the next listing tries again.
            self.add_to_index(&items).await.ok();
        }
        Ok((items, next))
    }

    /// `None` if writes keep coming between the counts.
    async fn is_index_whole(&self) -> Result<Option<bool>, Error> {
        let count = |prefix: &[u8]| {
            let (start, end) = (prefix.to_vec().into(), past_prefix(prefix).map(Into::into));
            self.read(Read::Count { start, end })
        };
        for _ in 0..COUNT_ATTEMPTS {
            let counts = Vec::from_iter([&[], START].into_iter().chain(OTHER_KEYS).map(count));
            let found = try_join_all(counts).await?;
            if found.iter().all(|it| it.version == found[0].version) {
                let count = |at: usize| match &found[at].finding {
                    Finding::Count(count) => *count,
                    other => unreachable!("a count gave {other:?}"),
                };
                let entries = count(0) - (1..found.len()).map(count).sum::<u64>();
                return Ok(Some(count(1) == entries));
            }
        }
        Ok(None)
    }

    async fn entries(&self, keyspace: &str, names: &[Item]) -> Result<Vec<Item>, Error> {
        let keys = Vec::from_iter(names.iter().map(|it| name_index::entry_key(keyspace, &it.key)));
        if keys.len() > GETS_AT_ONCE {
            let batches = Vec::from_iter(keys.chunks(MAX_STEPS).map(|keys| self.get_all(keys)));
            return Ok(try_join_all(batches).await?.concat());
        }
        let gets = Vec::from_iter(keys.into_iter().map(|key| self.read(Read::Get { key })));
        let entry = |found: Found| match found.finding {
            Finding::Item(entry) => entry,
            other => unreachable!("a get gave {other:?}"),
        };
        Ok(try_join_all(gets).await?.into_iter().filter_map(entry).collect())
    }

    /// One transaction changes nothing and costs far less than so many reads, but it takes a slot of the log.
    async fn get_all(&self, keys: &[Bytes]) -> Result<Vec<Item>, Error> {
        let actions = Vec::from_iter(keys.iter().map(|key| Action::Get { key: key.clone() }));
        let written = self.transact(Transaction { conditions: Vec::new(), actions }).await?;
        let entry = |result| match result {
            ActionResult::Got(entry) => entry,
            other => unreachable!("a get gave {other:?}"),
        };
        Ok(written.results.into_iter().filter_map(entry).collect())
    }

    /// It leaves as much room for entries as epitaphs do.
    async fn add_to_index(&self, items: &[Item]) -> Result<(), Error> {
        for items in items.chunks(MAX_STEPS - 1) {
            let entries =
                items.iter().filter(|it| Listing::is_entry(it)).filter_map(Listing::decode);
            let actions = Vec::from_iter(entries.map(|it| name_index::put(&it.address)));
            let room =
                Condition { key: START.into(), test: Test::Room(RESERVED_FROM_EPITAPHS_BYTES) };
            self.transact(Transaction { conditions: vec![room], actions }).await?;
        }
        Ok(())
    }

    pub(super) async fn transact(&self, transaction: Transaction) -> Result<Written, Error> {
        let body = Body::encode(&Write::Transaction(transaction));
        let body = body.map_err(|it| answers::rejection(&it))?;
        match self.call(Operation::Write { id: RequestId::REPEATABLE, body }).await? {
            Answer::Written(written) => Ok(written),
            other => unreachable!("a write gave {other:?}"),
        }
    }

    async fn page(&self, scan: Read) -> Result<Page, Error> {
        match self.read(scan).await?.finding {
            Finding::Items { items, next } => Ok((items, next)),
            other => unreachable!("a scan gave {other:?}"),
        }
    }

    async fn read(&self, read: Read) -> Result<Found, Error> {
        match self.call(Operation::Read(read)).await? {
            Answer::Found(found) => Ok(found),
            other => unreachable!("a read gave {other:?}"),
        }
    }

    /// It asks as an observer. A zone that had lost its registry to a reader elsewhere could issue no
    /// names while it was cut off.
    async fn call(&self, operation: Operation) -> Result<Answer, Error> {
        let (address, origin, timeout_ms) = (self.home.clone(), NodeId::NOBODY, self.timeout_ms);
        let request = Request { address, origin, player: None, timeout_ms, operation };
        self.handle.call(request).await.result.map_err(|it| answers::failure(&it))
    }
}
