//! The operations on one partition.

use std::fmt;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::{self as api, Error, Location, Reason, RequestId, WriteResponse, reply};
use tokio::sync::oneshot;

use crate::dispatch::Replies;
use crate::transaction::millis;
use crate::{Client, Transaction, repeat};

/// One partition: an ordered map of keys to versioned values.
#[derive(Clone)]
pub struct Partition {
    client: Client,
    keyspace: String,
    name: Bytes,
}

/// A request that is sent when it is awaited, and that gives a `T`.
#[must_use = "nothing is sent until it is awaited"]
pub struct Operation<T> {
    client: Client,
    request: Request,
    timeout: Duration,
    is_patient: bool,
    /// Whether its request ID is certain never to have been sent.
    is_first: bool,
    response: PhantomData<fn() -> T>,
}

/// A request for one page of keys.
pub type Scan = Operation<api::ScanResponse>;

/// A request for the number of keys in a range.
pub type Count = Operation<api::CountResponse>;

/// A request that has been sent. Dropping it does not take the request back.
pub struct Pending<T> {
    result: oneshot::Receiver<Result<reply::Response, Error>>,
    _keep_running: Client,
    response: PhantomData<fn() -> T>,
}

/// Builds the request of one kind for this partition, with the fields given.
macro_rules! operation {
    ($partition:ident, $kind:ident, $message:ident { $($field:ident $(: $value:expr)?),* }) => {{
        let (keyspace, partition) = ($partition.keyspace.clone(), $partition.name.clone());
        #[allow(clippy::needless_update, reason = "some requests have no other field")]
        let message =
            api::$message { keyspace, partition, $($field $(: $value)?,)* ..Default::default() };
        Operation::new(&$partition.client, Request::$kind(message))
    }};
}

impl Partition {
    pub(crate) fn new(client: Client, keyspace: String, name: Bytes) -> Self {
        Self { client, keyspace, name }
    }

    /// The client that it came from.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Its keyspace's name.
    pub fn keyspace(&self) -> &str {
        &self.keyspace
    }

    /// Its name inside the keyspace.
    pub fn name(&self) -> &Bytes {
        &self.name
    }

    /// Reads one key.
    pub fn get(&self, key: impl Into<Bytes>) -> Operation<api::GetResponse> {
        operation!(self, Get, GetRequest { key: key.into() })
    }

    /// Reads one page of the keys with a prefix, which may be empty.
    pub fn scan(&self, prefix: impl Into<Bytes>) -> Scan {
        operation!(self, Scan, ScanRequest { prefix: prefix.into() })
    }

    /// Counts the keys with a prefix, which may be empty. It costs the same however many there are.
    pub fn count(&self, prefix: impl Into<Bytes>) -> Count {
        operation!(self, Count, CountRequest { prefix: prefix.into() })
    }

    /// Says what became of a write.
    pub fn outcome(&self, id: RequestId) -> Operation<api::OutcomeResponse> {
        operation!(self, Outcome, OutcomeRequest { request_id: id.to_bytes() })
    }

    /// Sets one key. Like every write, it creates the partition near this client if need be.
    pub fn put(&self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Operation<WriteResponse> {
        operation!(self, Put, PutRequest { key: key.into(), value: value.into() })
    }

    /// Sets one key, which is removed after `ttl`.
    pub fn put_for(
        &self,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Operation<WriteResponse> {
        let (key, value, ttl_ms) = (key.into(), value.into(), Some(millis(ttl)));
        operation!(self, Put, PutRequest { key, value, ttl_ms })
    }

    /// Removes one key.
    pub fn delete(&self, key: impl Into<Bytes>) -> Operation<WriteResponse> {
        operation!(self, Delete, DeleteRequest { key: key.into() })
    }

    /// Runs a transaction.
    pub fn transact(&self, transaction: Transaction) -> Operation<WriteResponse> {
        let Transaction { conditions, actions } = transaction;
        operation!(self, Transact, TransactRequest { conditions, actions })
    }

    /// Removes every key.
    pub fn delete_partition(&self) -> Operation<WriteResponse> {
        operation!(self, DeletePartition, DeletePartitionRequest {})
    }

    /// Deletes the partition after `ttl`. `None` cancels that.
    pub fn expire(&self, ttl: Option<Duration>) -> Operation<WriteResponse> {
        operation!(self, ExpirePartition, ExpirePartitionRequest { ttl_ms: ttl.map(millis) })
    }

    /// Creates the partition, led at `site`, unless it exists.
    pub fn create(&self, site: impl Into<String>) -> Operation<Location> {
        operation!(self, CreatePartition, CreatePartitionRequest { site: site.into() })
    }

    /// Says where the partition is.
    pub fn locate(&self) -> Operation<Location> {
        operation!(self, Locate, LocateRequest {})
    }

    /// Moves the leader to `site`, and answers once it has committed there.
    pub fn move_to(&self, site: impl Into<String>) -> Operation<Location> {
        operation!(self, Move, MoveRequest { site: site.into() })
    }

    /// Moves the leader to `site`, and keeps it there.
    pub fn pin(&self, site: impl Into<String>) -> Operation<Location> {
        operation!(self, Pin, PinRequest { site: Some(site.into()) })
    }

    /// Lets the leader follow its requests again.
    pub fn unpin(&self) -> Operation<Location> {
        operation!(self, Pin, PinRequest {})
    }

    /// One step of a [watch](Self::watch), which ends at its timeout like any other call.
    pub fn changes(&self, prefix: Bytes, after: Option<u64>) -> Operation<api::WatchResponse> {
        operation!(self, Watch, WatchRequest { prefix, after })
    }

    /// One step of a watch, with the most replies that a node may push.
    pub(crate) fn start_step(
        &self,
        prefix: Bytes,
        after: Option<u64>,
        (credit, timeout): (u32, Duration),
    ) -> Replies {
        let (keyspace, partition) = (self.keyspace.clone(), self.name.clone());
        let step = api::WatchRequest { keyspace, partition, prefix, after, credit };
        self.client.start_step(step, timeout)
    }
}

impl fmt::Debug for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.keyspace, self.name.escape_ascii())
    }
}

impl<T> Operation<T> {
    pub(crate) fn new(client: &Client, request: Request) -> Self {
        Self {
            client: client.clone(),
            request,
            timeout: client.timeout(),
            is_patient: false,
            is_first: false,
            response: PhantomData,
        }
    }

    pub(crate) fn first(self, is_first: bool) -> Self {
        Self { is_first, ..self }
    }

    /// How long it may take, retries included.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// For a page of a snapshot, which waits out a slow link and a token's rate as a watch does.
    pub fn patiently(self) -> Self {
        Self { is_patient: true, ..self }
    }
}

impl Operation<WriteResponse> {
    /// Uses this ID instead of a fresh one, such as to repeat a write whose outcome is unknown. If
    /// this operation fails, its fate is unknown too, unless the write itself was rejected.
    pub fn request_id(mut self, id: RequestId) -> Self {
        *self.request.request_id_mut().expect("only writes give a WriteResponse") = id.to_bytes();
        self
    }

    /// Has this partition decide a [trade](Client::trade) and keep its outcome. A busy one serves most
    /// trades so. The call fails as malformed unless it is one of the trade's parts.
    ///
    /// # Panics
    ///
    /// If this is no trade.
    pub fn decided_by(mut self, decider: &Partition) -> Self {
        let Request::Trade(trade) = &mut self.request else { panic!("only a trade has a decider") };
        let is_other = |it: &&api::TransactRequest| {
            it.keyspace != decider.keyspace || it.partition != decider.name
        };
        trade.decider = Some(trade.parts.iter().take_while(is_other).count() as u32);
        self
    }
}

/// The responses to the reads that may be [from nearby](Operation::max_age).
pub trait Reading {}

impl Reading for api::GetResponse {}
impl Reading for api::ScanResponse {}
impl Reading for api::CountResponse {}

impl<T: Reading> Operation<T> {
    /// Lets the answer lack the writes of the last `max_age`, so that the nearest node can give it.
    /// Its `age_ms` says how old it may be.
    pub fn max_age(mut self, max_age: Duration) -> Self {
        *self.bounds().0 = Some(max_age.as_millis().try_into().unwrap_or(u32::MAX));
        self
    }

    /// Takes any answer with this version or a later one, such as that of the caller's last write.
    /// It may be of any age, unless [`Self::max_age`] is given too.
    pub fn at_least(mut self, version: u64) -> Self {
        *self.bounds().1 = Some(version);
        self
    }

    fn bounds(&mut self) -> (&mut Option<u32>, &mut Option<u64>) {
        match &mut self.request {
            Request::Get(it) => (&mut it.max_age_ms, &mut it.at_least),
            Request::Scan(it) => (&mut it.max_age_ms, &mut it.at_least),
            Request::Count(it) => (&mut it.max_age_ms, &mut it.at_least),
            _ => unreachable!("only these are readings"),
        }
    }
}

impl Scan {
    /// Begins at this key, such as the last page's `next`.
    pub fn start(self, key: impl Into<Bytes>) -> Self {
        self.with(|scan| scan.start = key.into())
    }

    /// Stops just before this key.
    pub fn end(self, key: impl Into<Bytes>) -> Self {
        self.with(|scan| scan.end = Some(key.into()))
    }

    /// The most keys in the page. 100 by default.
    pub fn limit(self, limit: u32) -> Self {
        self.with(|scan| scan.limit = limit)
    }

    /// Gives the range from its highest key down. A page's `next` is then the next page's `end`.
    pub fn reverse(self) -> Self {
        self.with(|scan| scan.reverse = true)
    }

    fn with(mut self, change: impl FnOnce(&mut api::ScanRequest)) -> Self {
        let Request::Scan(scan) = &mut self.request else { unreachable!("only scans give pages") };
        change(scan);
        self
    }
}

impl Count {
    /// Counts from this key on.
    pub fn start(self, key: impl Into<Bytes>) -> Self {
        self.with(|count| count.start = key.into())
    }

    /// Counts only the keys below this one.
    pub fn end(self, key: impl Into<Bytes>) -> Self {
        self.with(|count| count.end = Some(key.into()))
    }

    fn with(mut self, change: impl FnOnce(&mut api::CountRequest)) -> Self {
        let Request::Count(count) = &mut self.request else { unreachable!("it is a count") };
        change(count);
        self
    }
}

impl<T: TryFrom<reply::Response, Error = Error>> IntoFuture for Operation<T> {
    type Output = Result<T, Error>;
    type IntoFuture = Pending<T>;

    fn into_future(mut self) -> Pending<T> {
        let (sender, result) = oneshot::channel();
        let (qualify, is_first) = (repeat::qualifier(&mut self.request), self.is_first);
        let done = move |result: Result<_, _>| {
            drop(sender.send(if is_first { result } else { result.map_err(qualify) }));
        };
        self.client.start_call(self.request, self.timeout, self.is_patient, done);
        Pending { result, _keep_running: self.client, response: PhantomData }
    }
}

impl<T: TryFrom<reply::Response, Error = Error>> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let lost = |_| Error::new(Reason::Unspecified, "another call's callback panicked");
        let result = ready!(Pin::new(&mut self.result).poll(context)).map_err(lost)?;
        Poll::Ready(result.and_then(T::try_from))
    }
}
