//! One player: a WebSocket, and the SDKs' rules for steps, pings and the search for another node.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Buf;
use edgeward_api::{Call, CallBatch, Fate, Reply, ReplyBatch, StreamHello, WatchRequest};
use edgeward_api::{WatchResponse, call, reply};
use edgeward_link::now_us;
use futures_util::{SinkExt, StreamExt};
use prost::Message as _;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use super::{KEYSPACE, RAID, Shared};
use crate::tally::Measure;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_GAP: Duration = Duration::from_millis(20);
const LONGEST_GAP: Duration = Duration::from_secs(2);
const PING_AFTER: Duration = Duration::from_secs(5);
const STEP_TIMEOUT_MS: u32 = 6000;
const STEP_PAUSE: Duration = Duration::from_millis(200);
const CREDIT: u32 = 1024;
/// A watch's tag is its place among the player's.
const RAID_WATCH: usize = 1;

type Socket = WebSocketStream<TlsStream<TcpStream>>;

pub(super) struct Player {
    number: u32,
    token: String,
    shared: Arc<Shared>,
    watches: Vec<Watch>,
    has_returned: bool,
}

struct Watch {
    partition: String,
    after: Option<u64>,
    /// On the present stream.
    is_answered: bool,
}

pub(super) fn own_partition(player: u32) -> String {
    format!("crowd/{player}")
}

impl Player {
    pub(super) fn new(number: u32, token: String, shared: Arc<Shared>) -> Self {
        let raid = ((number as usize) < shared.seen.len()).then(|| RAID.into());
        let watch = |partition| Watch { partition, after: None, is_answered: false };
        let watches = [own_partition(number)].into_iter().chain(raid).map(watch).collect();
        Self { number, token, shared, watches, has_returned: false }
    }

    pub(super) async fn run(mut self) {
        let (mut node, mut dials, nodes) = (0, 0, self.shared.addresses.len());
        loop {
            let gap = (FIRST_GAP * (1 << dials.min(8))).min(LONGEST_GAP);
            let gap = sleep(gap.mul_f64(rand::random_range(0.5..=1.0)));
            dials += 1;
            if let Ok(Ok(socket)) = timeout(CONNECT_TIMEOUT, Box::pin(self.connect(node))).await {
                dials = 0;
                let Err(_lost) = self.watch(socket).await;
                self.shared.lost_us.fetch_min(now_us(), Relaxed);
                self.shared.watching.fetch_sub(self.is_watching().into(), Relaxed);
                self.watches.iter_mut().for_each(|it| it.is_answered = false);
            }
            gap.await;
            if self.shared.lost_us.load(Relaxed) != u64::MAX {
                node = (node + rand::random_range(1..nodes.max(2))) % nodes;
            }
        }
    }

    /// Returns once the node has sent its first batch.
    async fn connect(&self, node: usize) -> Result<Socket> {
        let address: SocketAddr = self.shared.addresses[node].parse()?;
        let socket = TcpSocket::new_v4()?;
        if address.ip().is_loopback() {
            // As on the internet, each has an address of its own.
            socket.bind((Ipv4Addr::from_bits(0x7f80_0001 + self.number), 0).into())?;
        }
        let stream = socket.connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = self.shared.tls.connect(address.ip().into(), stream).await?;
        let builder = ClientBuilder::new().uri(&format!("wss://{address}/v1/stream"))?;
        let builder =
            builder.add_header("sec-websocket-protocol".parse()?, "edgeward.v1".parse()?)?;
        let (mut socket, _) = builder.connect_on(stream).await?;
        let (token, site) = (self.token.clone(), self.shared.site.clone());
        let hello = StreamHello { token, site, in_parts: true };
        socket.send(Message::binary(hello.encode_to_vec())).await?;
        receive(&mut socket).await?;
        Ok(socket)
    }

    async fn watch(&mut self, mut socket: Socket) -> Result<Infallible> {
        let lost_us = self.shared.lost_us.load(Relaxed);
        if lost_us != u64::MAX && !std::mem::replace(&mut self.has_returned, true) {
            self.shared.tally(self.number).time(Measure::Reconnect, Some(now_us() - lost_us));
            self.shared.returned.fetch_add(1, Relaxed);
        }
        let (mut due, mut ping) = (Vec::from_iter(0..self.watches.len()), true);
        let mut parts = Vec::new();
        loop {
            if ping || !due.is_empty() {
                let calls = due.drain(..).map(|watch| self.step(watch)).collect();
                let batch = CallBatch { calls, ping, demand: 0 };
                socket.send(Message::binary(batch.encode_to_vec())).await?;
            }
            let received = timeout(PING_AFTER, receive(&mut socket)).await;
            ping = received.is_err();
            let Ok(mut batch) = received.unwrap_or(Ok(ReplyBatch::default())) else {
                bail!("lost")
            };
            parts.extend(batch.part.iter().chain(&batch.last_part));
            if !batch.last_part.is_empty() {
                batch = ReplyBatch::decode(&std::mem::take(&mut parts)[..])?;
            }
            for Reply { tag, response, more, .. } in batch.replies {
                due.extend((!more).then_some(tag as usize));
                match response.context("the reply is empty")? {
                    reply::Response::Watch(update) => self.take(tag as usize, &update),
                    reply::Response::Error(error) if error.fate() != Fate::Refused => {
                        sleep(STEP_PAUSE + Duration::from_millis(error.retry_after_ms.into()))
                            .await;
                    }
                    other => {
                        self.complain(&format!("was given {other:?}"));
                        return std::future::pending().await;
                    }
                }
            }
        }
    }

    fn step(&self, watch: usize) -> Call {
        let Watch { partition, after, .. } = &self.watches[watch];
        let (keyspace, partition) = (KEYSPACE.into(), partition.clone().into());
        let step = WatchRequest {
            keyspace,
            partition,
            after: *after,
            credit: CREDIT,
            ..Default::default()
        };
        let request = Some(call::Request::Watch(step));
        Call { tag: watch as u64, timeout_ms: STEP_TIMEOUT_MS, request, trace: false }
    }

    fn take(&mut self, watch: usize, update: &WatchResponse) {
        for edit in update.changes.iter().flat_map(|change| &change.edits) {
            let mut value = edit.value.clone();
            let (Ok(write), Ok(due_us), RAID_WATCH) =
                (value.try_get_u64_le(), value.try_get_u64_le(), watch)
            else {
                return self.complain(&format!("was given {edit:?}, which nobody wrote"));
            };
            let last = self.shared.seen[self.number as usize].swap(write, Relaxed);
            if write != last + 1 {
                self.complain(&format!("was given write {write} of the raid after {last}"));
            }
            if self.shared.is_steady(due_us) {
                self.shared.tally(self.number).time(Measure::Watch, Some(now_us() - due_us));
            }
        }
        let was_watching = self.is_watching();
        (self.watches[watch].after, self.watches[watch].is_answered) = (Some(update.through), true);
        if !was_watching && self.is_watching() {
            self.shared.watching.fetch_add(1, Relaxed);
        }
    }

    fn is_watching(&self) -> bool {
        self.watches.iter().all(|it| it.is_answered)
    }

    fn complain(&self, what: &str) {
        self.shared.tally(self.number).complain(format!("player {} {what}", self.number));
    }
}

async fn receive(socket: &mut Socket) -> Result<ReplyBatch> {
    let message = socket.next().await.filter(|it| !it.as_ref().is_ok_and(Message::is_close));
    let batch =
        ReplyBatch::decode(bytes::Bytes::from(message.context("it was closed")??.into_payload()))?;
    batch.error.clone().map_or(Ok(batch), |error| Err(error.into()))
}
