//! What a shard makes wait or turns away, and when.

use edgeward_cluster::{TICK, ms};
use edgeward_paxos::Message;
use edgeward_schema::{
    Address, Client, Failure, LogRecord, Operation, Outcome, PeerMessage, Request, Response, Ticket,
};
use edgeward_store::{Action, Body, RequestId, Transaction, Write};

use crate::forwarding::from_peer;
use crate::script::{ME, RUN_ID, Script, address, floor, read, request, write};

#[test]
fn a_node_that_becomes_unwell_gives_up_its_requests_and_takes_no_more() {
    let mut script = Script::with_hint();
    script.ask(1, read());
    script.ask(2, write());
    script.cluster.set_room(edgeward_cluster::Room::Exhausted);
    script.check_health();
    script.ask(3, write());
    let (refused, unknown) = (|| Err(Failure::NotServing), Err(Failure::TimedOut));
    assert_eq!(script.answers(), [(1, refused()), (2, unknown), (3, refused())]);
}

#[test]
fn a_flood_starts_over_several_turns_and_holds_up_no_other_client_or_peer() {
    let mut script = Script::with_hint();
    let flood = (0..5000).map(|ticket| (Ticket(ticket), request(read()))).collect();
    script.shard.on_requests(Client(1 << 16), flood, script.cluster.view());
    script.ask(5000, write());
    assert_eq!(script.sent().len(), 2048, "the flood came first, and has used this turn up");

    script.hear(0, from_peer(read(), RUN_ID));
    let sent = script.sent();
    let is_modest = |(_, message): &&(u16, PeerMessage)| match message {
        PeerMessage::Forward(forward) => forward.request.operation == write(),
        other => matches!(other, PeerMessage::Reply(_)),
    };
    assert_eq!((sent.len(), sent.iter().filter(is_modest).count()), (2048, 2));
}

#[test]
fn a_flooded_partition_gets_half_of_the_table_and_its_neighbours_find_room() {
    let mut script = Script::with_hint();
    let flood = (0..120_000).map(|ticket| (Ticket(ticket), request(read()))).collect();
    script.shard.on_requests(Client(1 << 16), flood, script.cluster.view());
    let address = Address::new("local".into(), "bob".into());
    let neighbour = (Ticket(120_000), Request { address, ..request(read()) });
    script.shard.on_requests(Client(1 << 16), vec![neighbour], script.cluster.view());
    let refused = (50_000..120_000).map(|ticket| (ticket, Err(Failure::Overloaded)));
    assert!(script.answers().into_iter().eq(refused));
}

#[test]
fn requests_that_wait_for_a_leader_leave_room_for_the_others() {
    let mut script = Script::new();
    script.hear(1, PeerMessage::Paxos(address().id(), Message::Collect(floor([1, 2, ME]).into())));
    (1..=2).for_each(|node| script.lose(node));
    let actions =
        vec![Action::Put { key: "k".into(), value: vec![0; 1 << 20].into(), ttl_ms: None }];
    let body = Body::encode(&Write::Transaction(Transaction { conditions: vec![], actions }));
    let large = Operation::Write { id: RequestId::new(0, 1), body: body.unwrap() };
    let fitting = script.cluster.view().settings().memory.requests() as u64 >> 20;
    (1..=2 * fitting).for_each(|ticket| script.ask(ticket, large.clone()));
    let refused = script.answers();
    assert!(refused.iter().all(|(_, answer)| *answer == Err(Failure::Overloaded)));
    assert!(refused[0].0.abs_diff(fitting / 2) <= 2, "{} of {fitting} waited", refused[0].0);

    script.ask(0, Operation::Inspect);
    assert!(matches!(script.answers()[..], [(0, Ok(_))]));
}

#[test]
fn requests_and_forwards_wait_for_a_busy_log_for_half_a_second() {
    let mut script = Script::with_hint();
    script.shard.disk_mut().append(&LogRecord::Catalog(vec![0; 3 << 20].into()));
    script.ask(1, write());
    script.hear(0, from_peer(write(), RUN_ID));
    script.run(ms(500));
    assert!(script.answers().is_empty() && script.sent().is_empty());
    script.ask(2, write());
    script.run(TICK);
    assert_eq!(script.answers(), [(1, Err(Failure::Overloaded))]);
    let outcome = script.replied();
    assert!(matches!(outcome, Outcome::Done(Response { result: Err(Failure::Overloaded), .. })));

    script.shard.poll_batch(script.cluster.view().now());
    script.turn();
    script.forwarded();
}

#[test]
fn no_request_waits_for_the_pages_of_snapshots() {
    let mut script = Script::with_hint();
    script.shard.disk_mut().append(&LogRecord::Page(address().id(), vec![0; 3 << 20].into()));
    script.ask(1, write());
    script.forwarded();
}

#[test]
fn the_window_closes_in_while_a_sync_takes_long_and_opens_again_after_it() {
    let mut script = Script::with_hint();
    let full = script.shard.window(script.cluster.view()).0;
    script.shard.disk_mut().append(&LogRecord::Boot(2));
    let batch = script.shard.poll_batch(script.cluster.view().now()).unwrap();
    script.run(ms(300));
    assert!(script.shard.window(script.cluster.view()).0 < full / 32);
    script.shard.on_synced(batch.last(), script.cluster.view().now());
    script.run(ms(2000));
    assert_eq!(script.shard.window(script.cluster.view()).0, full);
}

#[test]
fn the_window_stays_open_while_each_sync_takes_100_ms() {
    let mut script = Script::with_hint();
    for boot in 2..10 {
        script.shard.disk_mut().append(&LogRecord::Boot(boot));
        let batch = script.shard.poll_batch(script.cluster.view().now()).unwrap();
        script.run(ms(100));
        assert!(script.shard.window(script.cluster.view()).0 > 3900);
        script.shard.on_synced(batch.last(), script.cluster.view().now());
    }
}
