//! A call is answered by its timeout even if the node has not got round to it.

use std::future::ready;
use std::time::{Duration, Instant};

use edgeward_api::call::Request;
use edgeward_api::{Call, CallBatch, Fate, PutRequest, Reason};
use edgeward_client::went_unanswered;
use hyper_util::rt::TokioIo;
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::transport::Endpoint;

use crate::stream;
use crate::support::Server;

#[tokio::test]
async fn a_stream_speaks_for_a_node_that_is_behind() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    server.stalled.send_replace(true);
    let timeout = Duration::from_secs(5);
    let (put, get) = tokio::join!(
        partition.put("k", "v").timeout(timeout).into_future(),
        partition.get("k").timeout(timeout).into_future(),
    );
    for (error, fate) in [(put.unwrap_err(), Fate::Unknown), (get.unwrap_err(), Fate::Retry)] {
        assert!(!went_unanswered(&error), "{error}");
        assert_eq!((error.reason(), error.fate()), (Reason::TimedOut, fate));
    }

    // The node's late answers go to nobody, and all the attempts make one write.
    server.stalled.send_replace(false);
    assert_eq!(partition.put("k", "w").await.unwrap().version, 2);
}

#[tokio::test]
async fn a_single_call_ends_although_the_node_is_behind() {
    let server = Server::start().await;
    server.stalled.send_replace(true);
    let call = server.http("GET", "/v1/kv/local/p/k", "");
    let (_, body) = tokio::time::timeout(Duration::from_secs(60), call).await.expect("it ends");
    assert_eq!(body["error"]["reason"], "timed_out", "{body}");
}

#[tokio::test]
async fn a_starved_node_asks_for_time_and_allows_for_the_wait_in_its_socket() {
    let server = Server::start_starved().await;
    let mut replies = stream::open(stream::connect(&server).await, &server.token, Vec::new()).await;
    assert!(replies.message().await.unwrap().unwrap().min_time_ms > 0);

    server.stalled.send_replace(true);
    let began = Instant::now();
    let (_, body) = server.http("GET", "/v1/kv/local/p/k?timeout_ms=40000", "").await;
    assert_eq!(body["error"]["reason"], "timed_out", "{body}");
    assert!(began.elapsed() < Duration::from_secs(35), "it took the whole timeout");
}

/// A connection is read by a megabyte at a time, and the flood ignores its credit.
#[tokio::test]
async fn a_call_behind_a_flood_is_answered_on_time_although_the_turns_are_long() {
    const FLOOD_CALLS: u64 = 1500;
    const FLOOD_CALL_BYTES: usize = 16 << 10;
    let server = Server::start().await;
    let (batches, queue) = mpsc::unbounded_channel();
    let mut pipes = std::iter::once(TokioIo::new(server.pipe()));
    let connector = tower::service_fn(move |_| ready(pipes.next().ok_or("it connects once")));
    let endpoint = Endpoint::from_static("http://node").initial_stream_window_size(1 << 16);
    let channel = endpoint.connect_with_connector(connector).await.unwrap();
    let queue = UnboundedReceiverStream::new(queue);
    let mut replies = stream::open_with(channel, &server.token, queue).await;
    let send = |tag, timeout_ms, request| {
        let call = Call { tag, timeout_ms, request: Some(request), trace: false };
        batches.send(CallBatch { calls: vec![call], ping: false, demand: 0 }).unwrap();
    };
    let (keyspace, partition, key) = ("local".into(), "p".into(), "flood".into());
    let value = vec![0; FLOOD_CALL_BYTES].into();
    let put = PutRequest { keyspace, partition, key, value, ..Default::default() };
    (1..=FLOOD_CALLS).for_each(|tag| send(tag, 5000, Request::Put(put.clone())));
    send(0, 3, stream::get());

    let answered = async {
        while stream::read(&mut replies, 1).await.unwrap().iter().all(|it| it.tag != 0) {}
    };
    tokio::select! {
        biased;
        () = answered => {}
        () = server.take_long_turns_for_a_second() => panic!("it waited unread for a second"),
    }
}
