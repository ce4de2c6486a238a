//! Consumes a keyspace's feed as one of a group, or a queue's timers as one of its workers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::{
    Error, Fate, FeedRecord, FeedRequest, FeedResponse, Reason, Timer, Topology, random_number,
};
use futures_util::future::{BoxFuture, TryFutureExt, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use http::HeaderValue;
use tokio::time::{Instant, timeout_at};

use crate::watch::{STEP_TIMEOUT, pause};
use crate::{Client, Operation};

const CLOSING_TIME: Duration = Duration::from_secs(2);

/// One consumer. Its group gets every change of the keyspace at least once, in order within each partition.
///
/// It keeps one poll under way for each node, so it holds at most one batch from each.
#[must_use]
pub struct Feed {
    client: Client,
    request: FeedRequest,
    zones: Vec<String>,
    /// The last in which it has looked for new nodes.
    topology: Option<Arc<Topology>>,
    /// The nodes that it asks, each with the receipt that it may have yet to get.
    receipts: BTreeMap<u32, Bytes>,
    polls: FuturesUnordered<BoxFuture<'static, Polled>>,
    /// The node and the receipt of each batch that the caller has.
    given: Vec<(u32, Bytes)>,
    /// The nodes whose refusals the caller has had. They are asked again if it goes on.
    refused: Vec<u32>,
    /// Whether [`Self::gather`] has yet to return the batches in `given`. If it was cancelled, nobody has seen them.
    is_gathering: bool,
}

/// A node, the token that it was asked with, and its answer.
type Polled = (u32, HeaderValue, Result<FeedResponse, Error>);

/// One worker. It gets each of a queue's due timers, and again after its lease, until somebody has
/// [acknowledged](crate::Transaction::acknowledge) it.
#[must_use]
pub struct Timers(Feed);

impl Client {
    /// Joins the workers of a queue, which needs no setting up.
    pub fn timers(&self, keyspace: impl Into<String>, queue: impl Into<String>) -> Timers {
        let mut feed = self.feed(keyspace, "");
        feed.request.queue = queue.into();
        Timers(feed)
    }

    /// Joins a group that `edgeward keyspace alter` has added.
    pub fn feed(&self, keyspace: impl Into<String>, group: impl Into<String>) -> Feed {
        let (keyspace, group, consumer) = (keyspace.into(), group.into(), random_number());
        let request = FeedRequest { keyspace, group, consumer, ..Default::default() };
        let (zones, topology, receipts, polls, given, refused, is_gathering) = Default::default();
        Feed {
            client: self.clone(),
            request,
            zones,
            topology,
            receipts,
            polls,
            given,
            refused,
            is_gathering,
        }
    }
}

impl Timers {
    /// Takes only the timers of partitions that are led in these zones. Other workers must take the rest.
    pub fn zones(self, zones: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self(self.0.zones(zones))
    }

    /// For how long a timer waits to be acknowledged, before it comes again. 10 s by default.
    pub fn lease(self, lease: Duration) -> Self {
        Self(self.0.lease(lease))
    }

    /// The most timers that it takes from each node at once. 64 by default.
    pub fn limit(mut self, limit: u32) -> Self {
        self.0.request.limit = limit;
        self
    }

    /// The next batch, which is never empty. It waits out every passing failure, and is safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<Timer>, Error> {
        self.0.ack();
        Ok(self.0.take().await?.timers)
    }

    /// As [`Feed::roll_call`].
    #[doc(hidden)]
    pub fn roll_call(&self) -> impl Fn() -> BoxFuture<'static, Vec<(u32, FeedResponse)>> + use<> {
        self.0.roll_call()
    }

    /// Gives back the timers that [`Self::next`] has yet to return. The others keep their leases.
    pub async fn close(mut self) {
        self.0.receipts.extend(std::mem::take(&mut self.0.given));
        self.0.close().await;
    }
}

impl Feed {
    /// Takes only the changes of partitions that are led in these zones. Other consumers must take the rest.
    pub fn zones(self, zones: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { zones: zones.into_iter().map(Into::into).collect(), ..self }
    }

    /// For how long a batch waits to be acknowledged, before other consumers get its changes too. 10 s by default.
    pub fn lease(mut self, lease: Duration) -> Self {
        self.request.lease_ms = Some(lease.as_millis().clamp(1, u32::MAX.into()) as u32);
        self
    }

    /// The next batch, which is never empty. The last one comes again, unless [`Self::ack`] was called.
    /// It waits out every passing failure, and is safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<FeedRecord>, Error> {
        std::mem::take(&mut self.given).into_iter().for_each(|(node, _)| self.poll(node, false));
        self.is_gathering = false;
        Ok(self.take().await?.records)
    }

    /// Like [`Self::next`], with the batches that other nodes give within this time of the first.
    pub async fn gather(&mut self, time: Duration) -> Result<Vec<FeedRecord>, Error> {
        let (mut records, deadline) = (self.next().await?, Instant::now() + time);
        self.is_gathering = true;
        // A node that refuses is asked again by the next call, which then fails.
        while let Ok(Ok(more)) = timeout_at(deadline, self.take()).await {
            records.extend(more.records);
        }
        self.is_gathering = false;
        Ok(records)
    }

    async fn take(&mut self) -> Result<FeedResponse, Error> {
        std::mem::take(&mut self.refused).into_iter().for_each(|node| self.poll(node, false));
        loop {
            self.follow_topology()?;
            let Some((node, token, result)) = self.polls.next().await else {
                assert!(!self.given.is_empty(), "each node has a poll, or has given a batch");
                return std::future::pending().await;
            };
            match result {
                Ok(it) => {
                    self.receipts.insert(node, Bytes::new());
                    if !it.records.is_empty() || !it.timers.is_empty() {
                        self.given.push((node, it.receipt.clone()));
                        return Ok(it);
                    }
                    self.poll(node, false);
                }
                Err(error) if error.fate() == Fate::Refused && token == self.client.token() => {
                    self.refused.push(node);
                    return Err(error);
                }
                Err(_) => self.poll(node, true),
            }
        }
    }

    /// Says that the last batch has been dealt with. It does not wait: [`Self::close`] does.
    pub fn ack(&mut self) {
        if self.is_gathering {
            return;
        }
        for (node, receipt) in std::mem::take(&mut self.given) {
            self.receipts.insert(node, receipt);
            self.poll(node, false);
        }
    }

    /// Waits a moment for the nodes to hear what was acknowledged, and gives the other batches back to the group.
    pub async fn close(self) {
        let leave = |node| self.step(node, Some(0)).timeout(CLOSING_TIME).into_future();
        let leaving = join_all(self.receipts.keys().copied().map(leave));
        tokio::time::timeout(CLOSING_TIME, leaving).await.ok();
    }

    /// Asks each node how far behind the group is there. It takes no records.
    pub async fn backlogs(&self) -> Result<Vec<(u32, FeedResponse)>, Error> {
        let ask = |node| self.probe(node).map_ok(move |it| (node, it));
        join_all(self.nodes(&self.client.topology()).map(ask)).await.into_iter().collect()
    }

    /// What asks its nodes, and gives each with its backlog. That is blank if it does not answer.
    #[doc(hidden)]
    pub fn roll_call(&self) -> impl Fn() -> BoxFuture<'static, Vec<(u32, FeedResponse)>> + use<> {
        let (client, request, zones) =
            (self.client.clone(), self.request.clone(), self.zones.clone());
        move || {
            let (client, request) = (client.clone(), request.clone());
            let twin = Self { request, ..client.feed("", "").zones(zones.clone()) };
            Box::pin(async move {
                let nodes = Vec::from_iter(twin.nodes(&client.topology()));
                let answers = join_all(Vec::from_iter(nodes.iter().map(|it| twin.probe(*it))));
                let all = nodes.into_iter().zip(answers.await);
                all.map(|(node, it)| (node, it.unwrap_or_default())).collect()
            })
        }
    }

    /// No change that the group has yet to acknowledge is older. After a move or an election it may say 10 s too much.
    /// It fails while a partition has no leader, or a whole zone gives no answer, since nobody can then say.
    pub async fn lag(&self) -> Result<Duration, Error> {
        let (topology, mut answers) = (self.client.topology(), self.backlogs().await?);
        answers.retain(|(_, it)| it.waiting_partitions.is_some());
        let answers = BTreeMap::from_iter(answers);
        let zones = topology.zones.iter();
        for zone in zones.filter(|it| self.zones.is_empty() || self.zones.contains(&it.name)) {
            let nodes = zone.sites.iter().flat_map(|it| &it.nodes).map(|it| it.id);
            let (heard, silent): (Vec<_>, Vec<_>) = nodes.partition(|it| answers.contains_key(it));
            let vouches =
                |node| silent.iter().chain([node]).all(|it| answers[node].covers.contains(it));
            let why = match heard.is_empty() && !silent.is_empty() {
                true => "gives no answer",
                false if heard.iter().all(vouches) => continue,
                false => "may have partitions with no leader",
            };
            return Err(Error::new(Reason::Unreachable, format!("zone {} {why}", zone.name)));
        }
        Ok(Duration::from_millis(answers.values().map(|it| it.lag_ms).max().unwrap_or(0)))
    }

    fn follow_topology(&mut self) -> Result<(), Error> {
        let topology = self.client.topology();
        if self.topology.as_ref().is_some_and(|it| Arc::ptr_eq(it, &topology))
            && !self.polls.is_empty()
        {
            return Ok(());
        }
        let has_nodes = |name: &&String| {
            let zone = topology.zones.iter().find(|it| it.name == **name);
            zone.is_some_and(|it| it.sites.iter().any(|it| !it.nodes.is_empty()))
        };
        if let Some(name) = self.zones.iter().find(|it| !has_nodes(it)) {
            return Err(Error::new(Reason::NoSuchSite, format!("there is no zone named {name:?}")));
        }
        let new =
            Vec::from_iter(self.nodes(&topology).filter(|it| !self.receipts.contains_key(it)));
        self.topology = Some(topology);
        for node in new {
            self.receipts.insert(node, Bytes::new());
            self.poll(node, false);
        }
        Ok(())
    }

    fn nodes(&self, topology: &Topology) -> impl Iterator<Item = u32> {
        let zones = topology.zones.iter();
        let zones = zones.filter(|it| self.zones.is_empty() || self.zones.contains(&it.name));
        zones.flat_map(|it| &it.sites).flat_map(|it| &it.nodes).map(|it| it.id)
    }

    fn poll(&mut self, node: u32, has_failed: bool) {
        if self.topology.as_ref().is_some_and(|it| crate::shared::find(it, node).is_none()) {
            self.receipts.remove(&node);
            return;
        }
        let step = self.step(node, self.request.lease_ms).timeout(STEP_TIMEOUT);
        let token = self.client.token();
        self.polls.push(match has_failed {
            true => Box::pin(async move {
                pause().await;
                (node, token, step.await)
            }),
            false => {
                let sent = step.into_future();
                Box::pin(async move { (node, token, sent.await) })
            }
        });
    }

    /// A poll that takes nothing.
    fn probe(&self, node: u32) -> <Operation<FeedResponse> as IntoFuture>::IntoFuture {
        let (consumer, lease_ms) = (random_number(), Some(0));
        let request = FeedRequest { node, consumer, lease_ms, ..self.request.clone() };
        Operation::new(&self.client, Request::Feed(request)).into_future()
    }

    fn step(&self, node: u32, lease_ms: Option<u32>) -> Operation<FeedResponse> {
        let receipt = self.receipts[&node].clone();
        let request = FeedRequest { node, receipt, lease_ms, ..self.request.clone() };
        Operation::new(&self.client, Request::Feed(request))
    }
}
