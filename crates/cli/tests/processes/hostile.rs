//! Clients that try to run a node out of memory. The kernel holds each node to its budget, so one
//! that goes over it dies, and other clients' writes must succeed throughout.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use edgeward_client::Client;
use edgeward_client::api::{Call, CallBatch, GetRequest, ReplyBatch, call};
use edgeward_topology::NodeId;
use prost::Message;
use tempfile::TempDir;

use crate::clients::shell;
use crate::support::{BINARY, PATIENCE, TestCluster, grid, until};

const BUDGET_MB: usize = 768;
const TARGET: NodeId = NodeId(0);
/// Just under the largest message.
const LARGE: usize = (8 << 20) - 1024;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

struct Siege {
    cluster: TestCluster,
    address: String,
}

impl Siege {
    fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let limited = folder.path().join("limited");
        let script = format!("#!/bin/sh\nulimit -d {}\nexec '{BINARY}' \"$@\"\n", BUDGET_MB << 10);
        // Another process writes it, since a thread that forks meanwhile would keep it from running.
        let mut write = std::process::Command::new("sh");
        write.args(["-c", r#"printf %s "$1" > "$2""#, "sh", &script]).arg(&limited);
        assert!(write.status().unwrap().success());
        fs::set_permissions(&limited, fs::Permissions::from_mode(0o755)).unwrap();
        let cluster = TestCluster::create_in(folder, limited, grid(1), &["--plaintext"]);
        cluster.start_and_wait();
        let address = cluster.topology().node(TARGET).unwrap().client_address.clone();
        Self { cluster, address }
    }

    fn token(&self, arguments: &str) -> String {
        let output = shell(&self.cluster, &format!("edgeward token create {arguments}"));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Sends each of `inputs` on a connection of its own, for as long as the node takes it. A new
    /// client then writes through that node, while the connections are still open.
    async fn survives(&self, attack: &str, inputs: impl IntoIterator<Item = Vec<Vec<u8>>>) {
        self.serves(attack, inputs.into_iter().filter_map(|it| self.send(&it)).collect()).await;
    }

    async fn serves(&self, attack: &str, _held: Vec<TcpStream>) {
        assert_eq!(self.cluster.exits(), [], "{attack}");
        let partition = self.connect().await.expect(attack).partition("local", "honest");
        // The node may take a while to get through what it has been sent.
        for size in [10, 500_000].repeat(5) {
            partition.put("k", vec![0; size]).await.expect(attack);
            tokio::time::sleep(Duration::from_millis(150)).await;
        }
        assert_eq!(self.cluster.exits(), [], "{attack}");
    }

    /// A WebSocket that has made one call, and has read the reply.
    fn call(&self, token: &str, request: call::Request) -> Option<TcpStream> {
        let mut parts = websocket(token, 0);
        parts[2] = message(request);
        let mut socket = self.send(&parts)?;
        read_message(&mut socket).map(|_| socket)
    }

    /// One dial has only a few seconds, which a busy machine may not give it.
    async fn connect(&self) -> Option<Client> {
        let started = Instant::now();
        while started.elapsed() < PATIENCE && self.cluster.exits().is_empty() {
            let builder = Client::builder([&self.address]).plaintext().timeout(PATIENCE);
            let builder = builder.token(self.cluster.token().unwrap()).site("z0-s0");
            if let Ok(client) = builder.connect().await {
                return Some(client);
            }
        }
        None
    }

    /// Waits for an answer between two parts.
    fn send(&self, parts: &[Vec<u8>]) -> Option<TcpStream> {
        let mut socket = TcpStream::connect(&self.address).ok()?;
        socket.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        for (index, part) in parts.iter().enumerate() {
            let is_open = index == 0 || socket.read(&mut [0; 4096]).is_ok_and(|count| count > 0);
            if !is_open || socket.write_all(part).is_err() {
                break;
            }
        }
        Some(socket)
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let size = (payload.len() as u32).to_be_bytes();
    [&size[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// HTTP/2, from a client whose window is zero, so that no response can leave.
fn http2(frames: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let start = [preface, frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0])];
    vec![start.into_iter().chain(frames).collect::<Vec<_>>().concat()]
}

/// `count` requests. All but the first name their headers by their places in the compression's
/// table, and each has the last header `copies` more times.
fn requests(count: u32, flags: u8, headers: &[(&str, &str)], copies: usize) -> Vec<Vec<u8>> {
    let string = |text: &str| match text.len().checked_sub(127) {
        None => [&[text.len() as u8], text.as_bytes()].concat(),
        Some(rest) => [&[127, rest as u8 | 128, (rest >> 7) as u8], text.as_bytes()].concat(),
    };
    let literal = |(name, value): &(&str, &str)| [vec![0x40], string(name), string(value)].concat();
    let headers = [&[(":scheme", "http"), (":authority", "node")], headers].concat();
    let first = [headers.iter().flat_map(literal).collect(), vec![0xbe; copies]].concat();
    let places = (0..headers.len() as u8).rev().map(|place| 0xbe + place);
    let again: Vec<_> = places.chain(vec![0xbe; copies]).collect();
    let block = |index| if index == 0 { &first } else { &again };
    (0..count).map(|it| frame(HEADERS, END_HEADERS | flags, 2 * it + 1, block(it))).collect()
}

fn calls(count: u32, path: &str, token: &str, copies: usize) -> Vec<Vec<u8>> {
    let (bearer, grpc) = (format!("Bearer {token}"), ("content-type", "application/grpc"));
    let headers =
        [(":method", "POST"), (":path", path), grpc, ("authorization", &bearer), ("x", "")];
    requests(count, 0, &headers, copies)
}

/// Calls whose message announces the largest size, and never comes.
fn announcements(count: u32, path: &str, token: &str) -> Vec<Vec<u8>> {
    let start = [&[0], &(LARGE as u32).to_be_bytes()[..], &[0]].concat();
    let starts = (0..count).map(|it| frame(DATA, 0, 2 * it + 1, &start));
    http2(calls(count, path, token, 0).into_iter().chain(starts))
}

/// A WebSocket that sends `sent` bytes of a large message, which asks for a pong and nothing else.
fn websocket(token: &str, sent: usize) -> Vec<Vec<u8>> {
    let upgrade = "GET /v1/stream HTTP/1.1\r\nhost: node\r\nconnection: upgrade\r\n\
        upgrade: websocket\r\nsec-websocket-version: 13\r\nsec-websocket-protocol: edgeward.v1\r\n\
        sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let size = token.len();
    let hello = [&[0x0a, size as u8 | 128, (size >> 7) as u8], token.as_bytes()].concat();
    let hello = [&[0x82, 0xfe], &(hello.len() as u16).to_be_bytes()[..], &[0; 4], &hello].concat();
    let mut large = [&[0x82, 0xff], &(LARGE as u64).to_be_bytes()[..], &[0; 4]].concat();
    let (end, padding) = (large.len() + sent, LARGE - 7);
    large.extend([0x10, 1, 0x7a]);
    large.extend([0, 7, 14].map(|shift| (padding >> shift) as u8 | 128));
    large.push((padding >> 21) as u8);
    large.resize(end, 0);
    vec![upgrade.into(), hello, large]
}

/// A WebSocket's message with one small call.
fn message(request: call::Request) -> Vec<u8> {
    let calls = vec![Call { request: Some(request), ..Call::default() }];
    let batch = CallBatch { calls, ..CallBatch::default() }.encode_to_vec();
    [&[0x82, 0x80 | batch.len() as u8, 0, 0, 0, 0], &batch[..]].concat()
}

fn read_message(socket: &mut TcpStream) -> Option<Vec<u8>> {
    let mut read = |count: usize| {
        let mut bytes = vec![0; count];
        socket.read_exact(&mut bytes).ok().map(|()| bytes)
    };
    let number = |bytes: Vec<u8>| bytes.iter().fold(0, |sum, it| sum << 8 | usize::from(*it));
    let size = match read(2)?[1] {
        126 => number(read(2)?),
        127 => number(read(8)?),
        size => size.into(),
    };
    read(size)
}

fn times(count: usize, input: Vec<Vec<u8>>) -> impl Iterator<Item = Vec<Vec<u8>>> {
    std::iter::repeat_n(input, count)
}

#[tokio::test]
async fn a_client_without_a_token_stops_no_node() {
    let siege = Siege::start();
    let scrapes = requests(1000, END_STREAM, &[(":method", "GET"), (":path", "/metrics")], 0);
    siege.survives("unread metrics", times(100, http2(scrapes))).await;
    let checks = calls(1000, "/grpc.health.v1.Health/Check", "none", 450);
    siege.survives("compressed headers", times(50, http2(checks))).await;
    let begun = frame(DATA, 0, 1, &vec![0; 1 << 20])[..10].to_vec();
    siege.survives("unfinished frames", times(700, http2([begun]))).await;
    let endless = format!("GET /metrics HTTP/1.1\r\nx: {}", "x".repeat(400_000));
    siege.survives("unfinished heads", times(700, vec![endless.into()])).await;
}

#[tokio::test]
async fn a_token_that_may_only_read_stops_no_node() {
    let siege = Siege::start();
    let token = siege.token("reader --access read --keyspace local");
    let heads = calls(1000, "/edgeward.v1.Data/Get", &token, 400);
    siege.survives("requests without bodies", times(50, http2(heads))).await;
    for path in ["/edgeward.v1.Data/Get", "/edgeward.v1.Data/Stream"] {
        siege.survives(path, [announcements(200, path, &token)]).await;
    }
    siege.survives("unfinished messages", times(100, websocket(&token, LARGE - 1))).await;
    siege.survives("idle after a large message", times(100, websocket(&token, LARGE))).await;
}

#[tokio::test]
async fn streams_that_are_idle_after_a_large_reply_stop_no_node() {
    let siege = Siege::start();
    let client = siege.connect().await.unwrap();
    client.partition("local", "p").put("k", vec![0; 1 << 20]).await.unwrap();
    let token = siege.token("reader --access read --keyspace local");
    let get = GetRequest {
        keyspace: "local".into(),
        partition: "p".into(),
        key: "k".into(),
        ..Default::default()
    };
    let idle = (0..700).filter_map(|_| siege.call(&token, call::Request::Get(get.clone())));
    siege.serves("idle after a large reply", idle.collect()).await;
}

#[tokio::test]
async fn connections_that_once_sent_many_tiny_frames_stop_no_node() {
    let siege = Siege::start();
    let token = siege.token("reader --access read --keyspace local");
    let frames = calls(1, "/edgeward.v1.Data/Get", &token, 0).into_iter();
    let frames = frames.chain(std::iter::repeat_n(frame(DATA, 0, 1, &[0]), 14_000));
    siege
        .survives(
            "tiny frames",
            times(600, http2(frames.chain([frame(DATA, END_STREAM, 1, &[0])]))),
        )
        .await;
}

#[tokio::test]
async fn a_few_players_stop_no_node() {
    let siege = Siege::start();
    let rules = "--access edit --keyspace local --rate 1000000 --partition";
    let tokens: Vec<_> = (0..14).map(|it| siege.token(&format!("p{it} {rules} p{it}"))).collect();
    for path in ["/edgeward.v1.Data/Put", "/edgeward.v1.Data/Stream"] {
        siege.survives(path, tokens.iter().map(|token| announcements(8, path, token))).await;
    }
    let unfinished = tokens.iter().flat_map(|token| times(8, websocket(token, LARGE - 1)));
    siege.survives("unfinished messages", unfinished).await;
}

/// With no intermission a turn takes five of them. It counts turns and not time, and since a busy
/// machine can cut an intermission short, one thaw of many will do.
#[test]
fn a_thawed_node_needs_few_turns_for_the_calls_that_wait_in_a_socket() {
    const CALLS: usize = 250;
    let siege = Siege::start();
    let get = GetRequest {
        keyspace: "local".into(),
        partition: "p".into(),
        key: "k".into(),
        ..Default::default()
    };
    let get = call::Request::Get(get);
    let mut socket = siege.call(&siege.cluster.token().unwrap(), get.clone()).unwrap();
    let turns = || siege.cluster.metric(TARGET, "edgeward_turn_seconds_count").unwrap();
    until("a thaw after which the calls take few turns", || {
        let (before, mut replies) = (turns(), 0);
        siege.cluster.pause(TARGET).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        socket.write_all(&message(get.clone()).repeat(CALLS)).unwrap();
        siege.cluster.resume(TARGET).unwrap();
        while replies < CALLS {
            let batch = ReplyBatch::decode(&read_message(&mut socket).unwrap()[..]).unwrap();
            replies += batch.replies.len();
        }
        turns() - before < (CALLS / 8) as f64
    });
}
