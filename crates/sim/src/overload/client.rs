//! One site's game server: the SDK's dispatcher, and calls that start whether or not earlier ones end.
#![allow(
    clippy::disallowed_types,
    reason = "the dispatcher uses only differences between instants"
)]

use std::sync::mpsc::Sender;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_client::api::{self, Error, GetRequest, PutRequest, ReplyBatch, RequestId, call};
use edgeward_client::dispatch::{Dispatcher, LinkId, Order, Pending};
use edgeward_topology::{NodeId, SiteId, Topology, ZoneId};

use super::Event;
use super::server::Server;
use super::stream::Stream;
use crate::agenda::{Agenda, Micros};
use crate::dice::Dice;
use crate::engine::true_time;
use crate::network::NEAR;

/// The SDK's defaults.
pub(super) const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PENDING: usize = 200_000;
const KEY: Bytes = Bytes::from_static(b"state");
const VALUE: Bytes = Bytes::from_static(&[0; 100]);

/// When a call started, unless it is a visit, and its result.
pub(super) type Ended = (Option<Micros>, Result<(), Error>);

pub(super) struct Client {
    site: SiteId,
    keyspace: &'static str,
    origin: NodeId,
    dispatcher: Dispatcher,
    /// The dispatcher's name for time zero.
    epoch: Instant,
    tick_at: Instant,
    timeout: Duration,
    dice: Dice,
    ended: Sender<Ended>,
}

impl Client {
    pub(super) fn new(site: SiteId, topology: &Topology, seed: u64, ended: Sender<Ended>) -> Self {
        let (epoch, mut dice, home) = (Instant::now(), Dice::new(seed), topology.site(site));
        let dispatcher = Dispatcher::new(
            epoch,
            &describe(topology, home.zone),
            &home.name,
            MAX_PENDING,
            dice.any(),
        );
        let dispatcher = dispatcher.expect("the site is in the topology");
        let keyspace = if home.zone == ZoneId(0) { "local" } else { "regional" };
        Self {
            site,
            keyspace,
            origin: home.nodes[0],
            dispatcher,
            epoch,
            tick_at: epoch,
            timeout: TIMEOUT,
            dice,
            ended,
        }
    }

    #[cfg(feature = "mistakes")]
    pub(super) fn plant(&mut self, mistake: edgeward_client::dispatch::Mistake) {
        self.dispatcher.plant(mistake);
    }

    pub(super) fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Starts a put to one of the site's partitions. Those of the other zones' sites are regional.
    pub(super) fn put(&mut self, partition: usize, now: Micros) {
        self.put_to(self.name(partition), now);
    }

    /// Starts a put to one of the partitions of a `host` in another zone.
    pub(super) fn visit(&mut self, host: &Self, partition: usize, now: Micros) {
        self.put_to(host.name(partition), now);
    }

    fn put_to(&mut self, (keyspace, partition): (String, Bytes), now: Micros) {
        let request_id = RequestId::at(true_time(now).unix_ms, self.dice.any().into()).to_bytes();
        let put =
            PutRequest { keyspace, partition, request_id, key: KEY, value: VALUE, ttl_ms: None };
        self.start(call::Request::Put(put), now);
    }

    pub(super) fn get(&mut self, partition: usize, now: Micros) {
        let (keyspace, partition) = self.name(partition);
        self.start(
            call::Request::Get(GetRequest { keyspace, partition, key: KEY, ..Default::default() }),
            now,
        );
    }

    pub(super) fn hear(&mut self, link: LinkId, batch: ReplyBatch, now: Micros) {
        self.dispatcher.handle_heard(self.instant(now), link, Some(batch));
    }

    /// Does what the SDK's tasks do: ticks, opens and closes streams, writes, and hands out results.
    pub(super) fn run(&mut self, servers: &mut [Server], agenda: &mut Agenda<Event>) {
        let (now, arrival) = (self.instant(agenda.now()), agenda.now() + NEAR);
        if now >= self.tick_at {
            self.tick_at = self.dispatcher.tick(now);
        }
        for order in self.dispatcher.take_orders() {
            let (node, stream) = match order {
                Order::Open(link, _) => {
                    (link.node, Some(Stream::open(link, self.origin, agenda.now())))
                }
                Order::Close(node) => (node, None),
            };
            servers[node as usize].set_stream(self.site, stream);
            servers[node as usize].wake_by(arrival, agenda);
        }
        let context = Context::from_waker(Waker::noop());
        for server in servers {
            while let Some(stream) = server.stream(self.site).filter(|stream| stream.is_writable())
                && let Poll::Ready(bytes) = self.dispatcher.poll_write(now, stream.link(), &context)
            {
                stream.write(bytes, arrival);
                server.wake_by(arrival, agenda);
            }
        }
        self.dispatcher.take_finished().into_iter().for_each(|(done, result)| done(result));
    }

    fn start(&mut self, request: call::Request, started: Micros) {
        let (now, ended) = (self.instant(started), self.ended.clone());
        let since = (request.address().0 == self.keyspace).then_some(started);
        let done = move |result: Result<_, _>| {
            ended.send((since, result.map(drop))).expect("the world outlives its clients");
        };
        if self.dispatcher.start(now, Pending::new(request, now, self.timeout, Box::new(done))) {
            self.tick_at = now;
        }
    }

    fn name(&self, partition: usize) -> (String, Bytes) {
        (self.keyspace.into(), format!("{}/{partition}", self.site.0).into())
    }

    fn instant(&self, now: Micros) -> Instant {
        self.epoch + Duration::from_micros(now)
    }
}

/// One zone, as the API describes it.
fn describe(topology: &Topology, zone: ZoneId) -> api::Topology {
    let node = |id: &NodeId| api::topology::Node { id: id.0.into(), ..Default::default() };
    let sites =
        topology.sites().iter().filter(|site| site.zone == zone).map(|site| api::topology::Site {
            name: site.name.clone(),
            nodes: site.nodes.iter().map(node).collect(),
        });
    let zone = api::topology::Zone {
        sites: sites.collect(),
        round_trips_ms: vec![1],
        ..Default::default()
    };
    api::Topology { zones: vec![zone], ..Default::default() }
}
