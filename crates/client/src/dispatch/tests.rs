//! The dispatcher on a virtual clock, with scripted nodes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::Waker;

use bytes::BytesMut;
use edgeward_api::{Call, CallBatch, PutRequest, Reply, WriteResponse, call, topology};

use super::*;
use crate::link::take_message;

type Outcome = Arc<Mutex<Option<Result<reply::Response, Error>>>>;

/// Zones 0, 1 and 2 hold nodes 0-3, 4-7 and 8-11, two to a site. The client is at the site of
/// nodes 0 and 1, and zone 2 is nearer to it than zone 1.
fn topology() -> Topology {
    let node = |id| topology::Node { id, client_address: format!("n{id}"), ..Default::default() };
    let site = |id: u32| topology::Site {
        name: format!("s{id}"),
        nodes: vec![node(2 * id), node(2 * id + 1)],
    };
    let zone = |id: u32| topology::Zone {
        sites: vec![site(2 * id), site(2 * id + 1)],
        round_trips_ms: vec![2, 90, 40],
        ..Default::default()
    };
    Topology { zones: (0..3).map(zone).collect(), ..Default::default() }
}

struct World {
    now: Instant,
    dispatcher: Dispatcher,
    streams: BTreeMap<u32, LinkId>,
    /// These take connections and calls, and say nothing.
    silent: Vec<u32>,
    /// These ask to be avoided.
    unready: Vec<u32>,
    /// What has been sent, and not yet taken by the test.
    sent: Vec<(u32, Call)>,
}

impl World {
    fn new() -> Self {
        let now = Instant::now();
        let dispatcher = Dispatcher::new(now, &topology(), "s0", 5000).unwrap();
        let (silent, unready) = (vec![], vec![]);
        let mut world = Self { now, dispatcher, streams: [].into(), silent, unready, sent: vec![] };
        world.run(10);
        world
    }

    fn run(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            if self.now >= self.dispatcher.next_tick {
                self.dispatcher.tick(self.now);
            }
            for order in self.dispatcher.take_orders() {
                match order {
                    Order::Close(node) => drop(self.streams.remove(&node)),
                    Order::Open(id, _) => {
                        self.streams.insert(id.node, id);
                        self.say(id.node, ReplyBatch::default());
                    }
                }
            }
            self.streams.clone().into_values().for_each(|id| self.read(id));
            self.dispatcher.take_finished().into_iter().for_each(|(done, result)| done(result));
        }
    }

    fn read(&mut self, id: LinkId) {
        let written = self.dispatcher.poll_write(id, &Context::from_waker(Waker::noop()));
        let Poll::Ready(mut bytes) = written.map(BytesMut::from) else { return };
        while let Some(batch) = take_message::<CallBatch>(&mut bytes).unwrap() {
            self.sent.extend(batch.calls.into_iter().map(|call| (id.node, call)));
            if batch.ping {
                self.say(id.node, ReplyBatch { pong: true, ..Default::default() });
            }
        }
    }

    fn say(&mut self, node: u32, batch: ReplyBatch) {
        if !self.silent.contains(&node) {
            let batch = ReplyBatch { avoid: self.unready.contains(&node), ..batch };
            self.dispatcher.handle_heard(self.now, self.streams[&node], Some(batch));
        }
    }

    fn put(&mut self) -> Outcome {
        self.put_to("p", 0)
    }

    fn put_to(&mut self, partition: &'static str, bytes: usize) -> Outcome {
        let (partition, value) = (partition.into(), vec![0; bytes].into());
        let put = call::Request::Put(PutRequest { partition, value, ..Default::default() });
        let outcome = Outcome::default();
        let slot = outcome.clone();
        let done = Box::new(move |result| *slot.lock().unwrap() = Some(result));
        self.dispatcher.start(self.now, Pending::new(put, self.now + Duration::from_secs(3), done));
        outcome
    }

    /// The one attempt sent in that time.
    fn attempt_within(&mut self, milliseconds: u32) -> (u32, Call) {
        self.run(milliseconds);
        assert_eq!(self.sent.len(), 1, "{:?}", self.sent);
        self.sent.remove(0)
    }

    fn answer(&mut self, (node, call): &(u32, Call), result: Result<u32, Reason>) {
        let response = Some(match result {
            Ok(leader) => {
                reply::Response::Write(WriteResponse { leader: Some(leader), ..Default::default() })
            }
            Err(reason) => reply::Response::Error(Error::new(reason, "scripted")),
        });
        let replies = vec![Reply { tag: call.tag, response, trace: Vec::new() }];
        self.say(*node, ReplyBatch { replies, ..Default::default() });
    }

    /// Where the next write goes. Its answer names `leader`.
    fn write(&mut self, leader: u32) -> u32 {
        self.put();
        let attempt = self.attempt_within(1);
        self.answer(&attempt, Ok(leader));
        attempt.0
    }

    fn failure(&mut self, outcome: &Outcome) -> (Reason, Fate) {
        self.run(1);
        let error = outcome.lock().unwrap().take().expect("it has not finished").unwrap_err();
        assert_eq!(error.request_id.is_empty(), error.fate() != Fate::Unknown);
        (error.reason(), error.fate())
    }
}

#[test]
fn calls_go_to_a_leader_in_the_zone_and_otherwise_to_the_site() {
    let mut world = World::new();
    assert_eq!(world.streams.keys().collect::<Vec<_>>(), [&0, &1, &2, &3]);
    let forwarder = world.write(3);
    assert!(forwarder < 2);
    assert_eq!(world.write(8), 3);
    assert_eq!(world.write(8), forwarder);
}

#[test]
fn a_slow_call_on_a_live_node_is_left_alone() {
    let mut world = World::new();
    world.put();
    world.attempt_within(900);
    assert_eq!(world.dispatcher.stats().silences, 0);
}

#[test]
fn a_stalled_stream_is_hedged_with_the_same_id() {
    let mut world = World::new();
    world.write(3);
    world.silent = vec![3];
    let outcome = world.put();
    let (first, hedge) = (world.attempt_within(1), world.attempt_within(20));
    assert_eq!((first.0, &first.1.request), (3, &hedge.1.request));
    world.answer(&hedge, Ok(3));
    world.run(1);
    assert!(outcome.lock().unwrap().take().unwrap().is_ok());
}

#[test]
fn a_silent_node_is_left_within_150_ms_and_used_again_when_it_returns() {
    let mut world = World::new();
    world.write(3);
    (0..1000).for_each(|_| drop(world.put()));
    world.run(100);
    world.silent = vec![3];
    world.sent.clear();
    world.run(155);
    assert_eq!(world.sent.len(), 1000, "each is sent once more, whether hedged or not");
    std::mem::take(&mut world.sent).iter().for_each(|attempt| world.answer(attempt, Ok(3)));
    assert_ne!(world.write(3), 3);
    world.silent.clear();
    world.run(3000);
    assert_eq!(world.write(3), 3);
}

#[test]
fn the_clients_own_pause_is_not_held_against_the_node() {
    let mut world = World::new();
    world.put();
    world.silent = vec![world.attempt_within(1).0];
    world.run(10);
    world.now += Duration::from_millis(500);
    world.run(1);
    assert_eq!(world.dispatcher.stats().silences, 0);
}

#[test]
fn an_answer_that_came_while_the_client_was_paused_is_read_before_the_call_fails() {
    let mut world = World::new();
    let outcome = world.put();
    let attempt = world.attempt_within(1);
    world.now += Duration::from_secs(15);
    world.run(1);
    world.answer(&attempt, Ok(attempt.0));
    world.run(1);
    assert!(outcome.lock().unwrap().take().unwrap().is_ok());
}

#[test]
fn a_node_that_shows_life_but_never_gets_to_a_call_is_left_for_another_site() {
    let mut world = World::new();
    let outcome = world.put();
    let (first, second) = (world.attempt_within(1000), world.attempt_within(500));
    assert!(first.0 < 2 && (2..4).contains(&second.0));
    assert_eq!(first.1.request, second.1.request);
    world.answer(&second, Err(Reason::Forbidden));
    assert_eq!(world.failure(&outcome), (Reason::Forbidden, Fate::Unknown));
}

#[test]
fn a_site_whose_nodes_fall_silent_in_turn_is_left() {
    let mut world = World::new();
    let pin = call::Request::Pin(Default::default());
    let deadline = world.now + Duration::from_secs(3);
    world.dispatcher.start(world.now, Pending::new(pin, deadline, Box::new(drop)));
    let mut node = world.attempt_within(1).0;
    for _ in 0..2 {
        assert!(node < 2);
        world.silent = vec![node];
        world.say(1 - node, ReplyBatch::default());
        node = world.attempt_within(200).0;
    }
    assert!((2..4).contains(&node));
}

#[test]
fn an_error_from_a_node_that_was_left_is_still_an_answer() {
    let mut world = World::new();
    let outcome = world.put();
    let first = world.attempt_within(1);
    world.silent = vec![first.0];
    world.run(200);
    world.silent.clear();
    world.answer(&first, Err(Reason::Overloaded));
    world.run(2820);
    assert_eq!(world.failure(&outcome), (Reason::Overloaded, Fate::Unknown));
}

#[test]
fn when_every_node_asks_to_be_avoided_one_of_them_still_gets_to_refuse() {
    let mut world = World::new();
    world.unready = (0..12).collect();
    world.run(2500);
    let outcome = world.put();
    let attempt = world.attempt_within(1600);
    world.answer(&attempt, Err(Reason::NotServing));
    world.run(1420);
    assert!(world.sent.is_empty());
    assert_eq!(world.failure(&outcome), (Reason::NotServing, Fate::Retry));
}

#[test]
fn calls_that_such_a_node_refuses_go_on_waiting_for_a_better_one() {
    let mut world = World::new();
    world.unready = (0..12).collect();
    world.run(2500);
    (0..1000).for_each(|_| drop(world.put()));
    world.run(1600);
    for attempt in std::mem::take(&mut world.sent) {
        world.answer(&attempt, Err(Reason::Overloaded));
    }
    world.unready.clear();
    world.run(300);
    assert_eq!(world.sent.len(), 1000);
}

#[test]
fn a_starved_client_does_not_start_its_handshakes_again_for_ever() {
    let mut world = World::new();
    world.silent = (0..12).collect();
    world.dispatcher.reconnect(world.now);
    world.run(50);
    let opening = world.streams[&0];
    for _ in 0..10 {
        world.now += Duration::from_secs(1);
        world.run(1);
    }
    assert_eq!(world.streams.get(&0), Some(&opening));
}

#[test]
fn a_dark_zone_is_left_for_the_nearest_until_it_returns() {
    let mut world = World::new();
    world.silent = vec![0, 1, 2, 3];
    world.put();
    world.run(700);
    let last = world.sent.pop().unwrap();
    assert!((8..12).contains(&last.0));
    world.answer(&last, Ok(8));
    (world.silent, world.sent) = (vec![], vec![]);
    world.run(3000);
    assert_eq!(world.streams.keys().collect::<Vec<_>>(), [&0, &1, &2, &3]);
}

#[test]
fn doubt_outlives_later_refusals() {
    for (first, fate) in [(Reason::NotServing, Fate::Refused), (Reason::TimedOut, Fate::Unknown)] {
        let mut world = World::new();
        let outcome = world.put();
        let attempt = world.attempt_within(1);
        world.answer(&attempt, Err(first));
        let retry = world.attempt_within(15);
        assert!(retry.0 != attempt.0 && retry.1.request == attempt.1.request);
        world.answer(&retry, Err(Reason::Forbidden));
        assert_eq!(world.failure(&outcome), (Reason::Forbidden, fate));
    }
}

#[test]
fn a_broken_stream_leaves_its_writes_in_doubt() {
    let mut world = World::new();
    let outcome = world.put();
    let node = world.attempt_within(1).0;
    let (id, reset) = (world.streams[&node], Error::new(Reason::Unreachable, "reset"));
    world.dispatcher.handle_closed(world.now, id, reset);
    let retry = world.attempt_within(1);
    world.answer(&retry, Err(Reason::PartitionFull));
    assert_eq!(world.failure(&outcome), (Reason::PartitionFull, Fate::Unknown));
}

#[test]
fn a_deadline_is_unknown_only_if_something_was_sent() {
    let mut world = World::new();
    let sent = world.put();
    world.run(3020);
    assert_eq!(world.failure(&sent), (Reason::TimedOut, Fate::Unknown));

    world.silent = (0..12).collect();
    world.run(3000);
    let unsent = world.put();
    world.run(3020);
    assert_eq!(world.failure(&unsent), (Reason::Unreachable, Fate::Retry));
}

#[test]
fn a_call_that_no_node_answers_lists_its_attempts() {
    let mut world = World::new();
    let outcome = world.put();
    world.run(3100);
    let error = outcome.lock().unwrap().take().unwrap().unwrap_err();
    let [first, second] = [0, 1].map(|attempt| world.sent[attempt].0);
    assert!(went_unanswered(&error), "{error}");
    assert!(
        error.message.contains(&format!("sent to n{first} at 0 ms, n{second} at 14")),
        "{error}"
    );
}

#[test]
fn overload_is_not_multiplied() {
    let mut world = World::new();
    let outcomes: Vec<_> = (0..4000).map(|_| world.put()).collect();
    for _ in 0..3100 {
        world.run(1);
        for attempt in std::mem::take(&mut world.sent) {
            world.answer(&attempt, Err(Reason::Overloaded));
        }
    }
    assert!(world.dispatcher.stats().retries < 300);
    for outcome in outcomes {
        assert_eq!(world.failure(&outcome), (Reason::Overloaded, Fate::Retry));
    }
}

#[test]
fn a_flooded_partition_leaves_the_others_their_turn_and_their_retries() {
    let mut world = World::new();
    for partition in ["hot", "calm"] {
        world.put_to(partition, 0);
        let attempt = world.attempt_within(1);
        world.answer(&attempt, Ok(0));
    }
    (0..3000).for_each(|_| drop(world.put_to("hot", 3000)));
    let calm = world.put_to("calm", 0);
    world.run(50);
    let is_calm = |(_, call): &(u32, Call)| call.request.as_ref().unwrap().address().1 == "calm";
    assert!(world.sent.iter().position(is_calm).unwrap() < 100);

    let mut sent = std::mem::take(&mut world.sent);
    sent.sort_by_key(is_calm);
    sent.iter().for_each(|attempt| world.answer(attempt, Err(Reason::Overloaded)));
    let throttled = world.put_to("hot", 0);
    assert_eq!(world.failure(&throttled), (Reason::Overloaded, Fate::Retry));
    world.run(60);
    let retry = std::mem::take(&mut world.sent).into_iter().find(is_calm).unwrap();
    world.answer(&retry, Ok(0));
    world.put_to("hot", 0);
    world.attempt_within(1);
    assert!(calm.lock().unwrap().take().unwrap().is_ok());
}

#[test]
fn calls_follow_a_new_topology() {
    let mut world = World::new();
    world.write(3);
    world.put();
    world.attempt_within(1);
    let mut changed = topology();
    changed.zones[0].sites[1].nodes[1].id = 12;
    world.dispatcher.set_topology(world.now, &changed, "s0").unwrap();
    let retry = world.attempt_within(10);
    world.answer(&retry, Ok(12));
    assert_eq!(world.write(12), 12);
    assert!(!world.streams.contains_key(&3));
}
