//! A call is answered by its timeout even if the node has not got round to it.

use std::time::{Duration, Instant};

use edgeward_api::{Fate, Reason};
use edgeward_client::went_unanswered;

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
