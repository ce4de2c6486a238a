//! Connections that a proxy keeps idle, pools, or shares among its users.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::Reason;
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::access::revoke;
use crate::stream::{self as batched, get};
use crate::support::{KEY, Server, error_of, sign};

const PATIENCE: Duration = Duration::from_secs(90);

fn player(name: &str) -> String {
    let rule = json!({ "access": "read", "keyspaces": ["local"], "partitions": ["p"], "key_prefixes": [""] });
    sign(&KEY, name, &json!({ "rules": [rule], "rate": 100_000 }))
}

fn request(verb: &str, path: &str, token: &str) -> hyper::Request<Empty<Bytes>> {
    let request = hyper::Request::builder().method(verb).uri(format!("http://node{path}"));
    request.header("authorization", format!("Bearer {token}")).body(Empty::new()).unwrap()
}

async fn end(server: &Server, token: &str) {
    revoke(server, edgeward_token::Claims::read_unverified(token).unwrap().id().to_owned()).await;
}

async fn pooled(server: &Server) -> http1::SendRequest<Empty<Bytes>> {
    let (sender, connection) = http1::handshake(TokioIo::new(server.pipe())).await.unwrap();
    tokio::spawn(connection);
    sender
}

#[tokio::test]
async fn a_token_that_ends_takes_only_its_own_calls_from_a_shared_connection() {
    let (server, ada, bob) = (Server::start().await, player("ada"), player("bob"));
    let shared = batched::connect(&server).await;
    let mut adas = batched::open(shared.clone(), &ada, vec![get()]).await;
    let mut bobs = batched::open(shared, &bob, vec![get()]).await;
    for stream in [&mut adas, &mut bobs] {
        batched::read(stream, 1).await.unwrap();
    }
    end(&server, &bob).await;
    let ended = async { while let Ok(Some(_)) = bobs.message().await {} };
    timeout(PATIENCE, ended).await.expect("the ended token keeps its stream");
    let more = timeout(Duration::from_millis(200), adas.message()).await;
    assert!(more.is_err(), "the good token's stream has ended");
}

/// A client that takes one byte of each reply, until it reads that.
async fn slow_reader(server: &Server) -> http2::SendRequest<Empty<Bytes>> {
    let mut builder = http2::Builder::new(TokioExecutor::new());
    let handshake = builder.initial_stream_window_size(1).handshake(TokioIo::new(server.pipe()));
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

#[tokio::test]
async fn replies_that_an_ended_token_left_unread_stop_counting_against_its_player() {
    let (server, stolen, thief) = (Server::start().await, player("ada"), player("eve"));
    server.client().await.partition("local", "p").put("k", vec![7; 1 << 19]).await.unwrap();
    let ask = |token| request("GET", "/v1/kv/local/p/k", token);
    let (mut shared, mut unread, fresh) = (slow_reader(&server).await, Vec::new(), player("ada"));
    for token in [&stolen; 25].into_iter().chain([&thief]) {
        unread.push(shared.send_request(ask(token)).await);
    }
    let is_served = async || match pooled(&server).await.send_request(ask(&fresh)).await {
        Ok(response) => response.status() == 200 && response.collect().await.is_ok(),
        Err(_) => false,
    };
    assert!(!is_served().await);
    end(&server, &stolen).await;
    let served = async {
        while !is_served().await {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(PATIENCE, served).await.expect("the player is still locked out");
}

#[tokio::test]
async fn a_token_that_ends_leaves_no_connection_that_counts_against_nobody() {
    let (server, first, second) = (Server::start().await, player("ada"), player("ada"));
    let mut all = Vec::new();
    for _ in 0..16 {
        all.push(slow_reader(&server).await);
    }
    for token in [&first, &second] {
        for sender in &mut all {
            let response = sender.send_request(request("GET", "/v1/get-topology", token)).await;
            assert_eq!(response.unwrap().status(), 200);
        }
    }
    end(&server, &first).await;
    let closed = async {
        while !all.iter().all(http2::SendRequest::is_closed) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(PATIENCE, closed).await.expect("the player keeps them, and may open as many again");
}

#[tokio::test]
async fn connections_that_idle_in_a_pool_do_not_lock_a_player_out() {
    let (server, ada, mut pool) = (Server::start().await, player("ada"), Vec::new());
    for _ in 0..40 {
        let mut sender = pooled(&server).await;
        let response = sender.send_request(request("GET", "/v1/get-topology", &ada)).await;
        assert_eq!(error_of(response.unwrap()).await.map(|it| it.reason()), None::<Reason>);
        pool.push(sender);
    }
    assert!(!pool[0].is_closed(), "a player's first connections are kept");
}

#[tokio::test]
async fn an_idle_connection_outlasts_the_ten_minutes_of_a_load_balancer() {
    let server = Server::start().await;
    let mut sender = pooled(&server).await;
    let ask = || request("GET", "/v1/get-topology", &server.token);
    sender.send_request(ask()).await.unwrap().collect().await.unwrap();
    tokio::time::pause();
    sleep(Duration::from_secs(610)).await;
    tokio::time::resume();
    assert_eq!(sender.send_request(ask()).await.unwrap().status(), 200);
}

#[tokio::test]
async fn head_is_answered_like_get_and_a_watch_asks_not_to_be_buffered() {
    let server = Server::start().await;
    server.client().await.partition("local", "p").put("k", "v").await.unwrap();
    let ask = async |verb, path| {
        pooled(&server).await.send_request(request(verb, path, &server.token)).await.unwrap()
    };
    assert_eq!(ask("HEAD", "/v1/kv/local/p/k").await.headers()["etag"], "\"1\"");
    assert_eq!(ask("HEAD", "/v1/kv/local/p/absent").await.status(), 404);
    let watch = ask("GET", "/v1/watch?keyspace=local&partition=p").await;
    assert_eq!(watch.headers()["x-accel-buffering"], "no");
}

/// The frames arrive together, as they do after a pause of the node.
#[tokio::test]
async fn calls_that_time_out_together_do_not_close_their_connection() {
    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    const SETTINGS: u8 = 4;
    const GO_AWAY: u8 = 7;
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
    };
    let call = |stream| frame(HEADERS, 5, stream, b"\x82\x86\x04\x06/livez\x01\x04node");
    let mut bytes =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat();
    let last: u32 = 2001;
    for stream in (1..last).step_by(2) {
        bytes.extend([call(stream), frame(RESET, 0, stream, &[0, 0, 0, 8])].concat());
    }
    bytes.extend(call(last));
    let server = Server::start().await;
    let mut pipe = server.pipe();
    pipe.write_all(&bytes).await.unwrap();
    let mut head = [0; 9];
    while (head[3], &head[5..]) != (HEADERS, &last.to_be_bytes()[..]) {
        pipe.read_exact(&mut head).await.unwrap();
        let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
        pipe.read_exact(&mut payload).await.unwrap();
        assert_ne!(head[3], GO_AWAY, "{}", payload.escape_ascii());
    }
}

#[tokio::test]
async fn a_json_reply_that_has_no_room_is_refused_and_a_players_has_less_on_a_servers_connection() {
    let mut counts = Vec::new();
    for is_players in [false, true] {
        let server = Server::start().await;
        // JSON makes it six times as long.
        server.client().await.partition("local", "p").put("k", vec![1; 1_000_000]).await.unwrap();
        let (mut shared, mut unread) = (slow_reader(&server).await, Vec::new());
        let refused = loop {
            let is_players = is_players && !unread.is_empty();
            let token =
                if is_players { player(&unread.len().to_string()) } else { server.token.clone() };
            let response = shared.send_request(request("GET", "/v1/kv/local/p/k", &token)).await;
            match response.unwrap() {
                response if response.status() == 200 => unread.push(response),
                response => break response,
            }
            assert!(unread.len() < 40, "none is refused");
        };
        assert_eq!(error_of(refused).await.map(|it| it.reason()), Some(Reason::Overloaded));
        counts.push(unread.len());
    }
    assert!(counts[1] <= counts[0] * 4 / 5, "{counts:?} replies were waiting");
}

#[tokio::test]
async fn players_who_read_nothing_lose_the_room_that_another_needs() {
    let server = Server::start().await;
    server.client().await.partition("local", "p").put("k", vec![1; 1_000_000]).await.unwrap();
    let (mut stalled, mut was_refused) = (Vec::new(), false);
    for number in 0.. {
        assert!(number < 100, "the stalled connections keep their room");
        let mut connection = slow_reader(&server).await;
        let get = request("GET", "/v1/kv/local/p/k", &player(&number.to_string()));
        let response = connection.send_request(get).await.unwrap();
        if response.status() != 200 {
            assert_eq!(error_of(response).await.map(|it| it.reason()), Some(Reason::Overloaded));
            was_refused = true;
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        } else if was_refused {
            break;
        } else {
            stalled.push((connection, response));
        }
    }
}
