//! The dispatcher on a virtual clock, with the scripted nodes that `sdk/cases.json` assumes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::Waker;

use bytes::Buf;
use edgeward_api::{
    Call, CallBatch, GetRequest, MoveRequest, PinRequest, PutRequest, WatchRequest, WriteResponse,
    call,
};

use prost::Message;

use super::*;

pub(super) type Outcome = Option<Result<reply::Response, Error>>;

pub(super) struct World {
    pub(super) now: Instant,
    next_tick: Instant,
    pub(super) dispatcher: Dispatcher,
    pub(super) nodes: BTreeMap<u32, Node>,
    /// By name. A group of calls has one name.
    pub(super) calls: BTreeMap<String, Vec<Started>>,
    /// The name and node of each attempt that no step has expected yet, and its timeout.
    pub(super) unexpected: Vec<(String, u32, u32)>,
    /// The label of the call that has each.
    move_ids: BTreeMap<u64, Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Node {
    pub(super) stream: Option<LinkId>,
    /// Whether it has sent the stream's first batch.
    pub(super) has_opened: bool,
    pub(super) received: u64,
    pub(super) demand: u64,
    /// It takes connections and calls, and says nothing.
    pub(super) silent: bool,
    pub(super) avoid: bool,
    pub(super) slow: bool,
    pub(super) cut_off: bool,
    /// It answers no ping.
    pub(super) deaf: bool,
    pub(super) call_limit: Option<u64>,
    pub(super) destination_limit: u32,
    pub(super) max_wait_ms: u32,
    pub(super) min_time_ms: u32,
    pub(super) receiving: bool,
    pub(super) refuses_with: Option<Error>,
}

#[derive(Default)]
pub(super) struct Started {
    pub(super) outcome: Arc<Mutex<Outcome>>,
    pub(super) attempts: Vec<(u32, Call)>,
}

impl World {
    pub(super) fn new(topology: &Topology, site: &str, seed: u64) -> Self {
        let now = Instant::now();
        let dispatcher = Dispatcher::new(now, topology, site, 10_000, seed).unwrap();
        let (nodes, calls, unexpected, move_ids) = Default::default();
        let mut world =
            Self { now, next_tick: now, dispatcher, nodes, calls, unexpected, move_ids };
        world.run(10);
        world
    }

    pub(super) fn node(&mut self, node: u32) -> &mut Node {
        self.nodes.entry(node).or_default()
    }

    /// Time passes, and the client does not run.
    pub(super) fn freeze(&mut self, milliseconds: u64) {
        self.now += Duration::from_millis(milliseconds);
    }

    pub(super) fn run(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            if self.now >= self.next_tick {
                self.next_tick = self.dispatcher.tick(self.now);
            }
            for order in self.dispatcher.take_orders() {
                match order {
                    Order::Close(node) => self.node(node).stream = None,
                    Order::Open(id, _) => {
                        let node = self.node(id.node);
                        (node.stream, node.has_opened, node.received) = (Some(id), false, 0);
                        self.say(id.node, ReplyBatch::default());
                    }
                }
            }
            let streams: Vec<_> = self.nodes.values().filter_map(|node| node.stream).collect();
            streams.into_iter().for_each(|id| self.read(id));
            self.dispatcher.take_finished().into_iter().for_each(|(done, result)| done(result));
        }
    }

    /// Starts one more call of this name. Its request carries the name and the call's number.
    pub(super) fn start(&mut self, name: &str, op: &str, partition: &str, timeout_ms: u64) {
        let (group, started) = (self.calls.entry(name.into()).or_default(), Started::default());
        let (label, outcome) = (format!("{name}/{}", group.len()), started.outcome.clone());
        group.push(started);
        let (keyspace, partition) = partition.split_once('/').unwrap_or(("", partition));
        let keyspace = keyspace.to_owned();
        let (partition, key) = (partition.to_owned().into(), label.clone().into());
        let request = match op {
            "put" => {
                call::Request::Put(PutRequest { keyspace, partition, key, ..Default::default() })
            }
            "get" => {
                call::Request::Get(GetRequest { keyspace, partition, key, ..Default::default() })
            }
            "watch" => call::Request::Watch(WatchRequest {
                keyspace,
                partition,
                prefix: key,
                ..Default::default()
            }),
            "move" => call::Request::Move(MoveRequest {
                keyspace,
                partition,
                site: label,
                ..Default::default()
            }),
            "pin" | "unpin" => {
                let site = (op == "pin").then(|| "s1".into());
                call::Request::Pin(PinRequest { partition: key, site, ..Default::default() })
            }
            other => panic!("there is no operation {other}"),
        };
        let done = Box::new(move |result| *outcome.lock().unwrap() = Some(result));
        let call = Pending::new(request, self.now, Duration::from_millis(timeout_ms), done);
        if self.dispatcher.start(self.now, call) {
            self.next_tick = self.now;
        }
    }

    /// Answers one attempt at every call of this name: the last, or that with this number.
    pub(super) fn reply(&mut self, name: &str, attempt: Option<usize>, response: &reply::Response) {
        self.reply_with(
            name,
            attempt,
            &Reply { response: Some(response.clone()), ..Reply::default() },
        );
    }

    pub(super) fn reply_with(&mut self, name: &str, attempt: Option<usize>, reply: &Reply) {
        let attempt = |call: &Started| {
            let (node, call) = &call.attempts[attempt.unwrap_or(call.attempts.len()) - 1];
            (*node, call.tag)
        };
        for (node, tag) in self.calls[name].iter().map(attempt).collect::<Vec<_>>() {
            let replies = vec![Reply { tag, ..reply.clone() }];
            self.say(node, ReplyBatch { replies, ..Default::default() });
        }
    }

    /// Makes the client learn a partition's leader.
    pub(super) fn learn(&mut self, partition: &str, leader: u32, successor: Option<u32>) {
        let name = format!("learn-{}", self.calls.len());
        self.start(&name, "put", partition, 3000);
        self.run(1);
        self.unexpected.retain(|(other, ..)| *other != name);
        let (node, Call { tag, .. }) = self.calls[&name][0].attempts[0];
        let reply =
            Reply { tag, response: Some(success(Some(leader))), successor, ..Reply::default() };
        self.say(node, ReplyBatch { replies: vec![reply], ..Default::default() });
    }

    /// Sends a batch with the node's present settings, unless the node is silent.
    pub(super) fn say(&mut self, node: u32, batch: ReplyBatch) {
        let node = self.node(node);
        let Some(id) = node.stream.filter(|_| !node.silent) else { return };
        node.has_opened = true;
        let Node { avoid, slow, destination_limit, max_wait_ms, min_time_ms, receiving, .. } =
            *node;
        let call_limit = node.call_limit.unwrap_or(u32::MAX.into());
        let batch = ReplyBatch {
            avoid,
            slow,
            cut_off: node.cut_off,
            call_limit,
            destination_limit,
            max_wait_ms,
            min_time_ms,
            receiving,
            ..batch
        };
        self.dispatcher.handle_heard(self.now, id, Some(batch));
    }

    fn answer(&mut self, node: u32, tag: u64, response: reply::Response) {
        let replies = vec![Reply { tag, response: Some(response), ..Default::default() }];
        self.say(node, ReplyBatch { replies, ..Default::default() });
    }

    fn read(&mut self, id: LinkId) {
        let context = Context::from_waker(Waker::noop());
        while let Poll::Ready(mut bytes) = self.dispatcher.poll_write(self.now, id, &context) {
            while !bytes.is_empty() {
                let size = bytes.split_to(FRAME_HEADER_BYTES).slice(1..).get_u32();
                let batch = CallBatch::decode(bytes.split_to(size as usize)).unwrap();
                let node = self.node(id.node);
                node.received += batch.calls.len() as u64;
                node.demand = node.demand.max(batch.demand);
                batch.calls.into_iter().for_each(|call| self.take(id.node, call));
                if batch.ping && !self.node(id.node).deaf {
                    self.say(id.node, ReplyBatch { pong: true, ..Default::default() });
                }
            }
        }
    }

    fn take(&mut self, node: u32, call: Call) {
        let label = match call.request.as_ref().unwrap() {
            call::Request::Put(PutRequest { key, request_id, .. }) if !request_id.is_empty() => key,
            call::Request::Get(GetRequest { key, .. })
            | call::Request::Watch(WatchRequest { prefix: key, .. }) => key,
            call::Request::Move(request) if request.move_id != 0 => request.site.as_bytes(),
            call::Request::Pin(request) if request.move_id != 0 => &request.partition,
            other => panic!("no step starts {other:?}"),
        };
        let (name, number) = str::from_utf8(label).unwrap().split_once('/').unwrap();
        self.unexpected.push((name.into(), node, call.timeout_ms));
        if let Some(
            call::Request::Move(MoveRequest { move_id, .. })
            | call::Request::Pin(PinRequest { move_id, .. }),
        ) = call.request
        {
            let owner = self.move_ids.entry(move_id).or_insert_with(|| label.to_vec());
            assert_eq!(owner, label, "no two calls have one move ID");
        }
        let started = &mut self.calls.get_mut(name).unwrap()[number.parse::<usize>().unwrap()];
        let is_same = |(_, earlier): &(u32, Call)| earlier.request == call.request;
        assert!(started.attempts.iter().all(is_same), "every attempt has the same request");
        let tag = call.tag;
        started.attempts.push((node, call));
        if let Some(error) = self.node(node).refuses_with.clone() {
            self.answer(node, tag, reply::Response::Error(error));
        }
    }
}

/// The dispatcher does not look at which kind of success it is.
pub(super) fn success(leader: Option<u32>) -> reply::Response {
    reply::Response::Write(WriteResponse { leader, ..Default::default() })
}
