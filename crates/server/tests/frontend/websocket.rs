//! The batched stream over WebSocket: the same as over gRPC, and unharmed by bad clients.

use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::reply::Response;
use edgeward_api::{
    Access, Call, CallBatch, GetRequest, IssuePartitionRequest, MAX_REQUEST_BYTES,
    MAX_REQUEST_ENTRIES, PutRequest, Reason, Reply, ReplyBatch, RevokeTokenRequest, StreamHello,
    json,
};
use futures_util::{SinkExt, StreamExt};
use prost::{Message as _, Name};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use crate::stream::{self, PATIENCE, get};
use crate::support::{KEY, LISTED_ORIGIN, Server, sign, token};

const PROTOBUF: &str = "edgeward.v1";
const JSON: &str = "edgeward.v1.json";

struct Socket {
    frames: WebSocketStream<TcpStream>,
    subprotocol: &'static str,
}

impl Socket {
    async fn connect(server: &Server, subprotocol: &'static str) -> Self {
        let builder = ClientBuilder::new().uri(&format!("ws://{}/v1/stream", server.address));
        let (name, value) = (hyper::header::SEC_WEBSOCKET_PROTOCOL, subprotocol.parse().unwrap());
        let builder = builder.unwrap().add_header(name, value).unwrap();
        let stream = TcpStream::connect(&server.address).await.unwrap();
        Self { frames: builder.connect_on(stream).await.unwrap().0, subprotocol }
    }

    async fn open(server: &Server, subprotocol: &'static str, token: &str) -> Self {
        let mut socket = Self::connect(server, subprotocol).await;
        socket
            .send(&StreamHello { token: token.into(), site: "z0-s0".into(), in_parts: false })
            .await;
        socket
    }

    fn encode(&self, message: &impl Name) -> Message {
        match self.subprotocol {
            JSON => Message::text(json::to_json(message).to_string()),
            _ => Message::binary(message.encode_to_vec()),
        }
    }

    async fn send(&mut self, message: &impl Name) {
        self.frames.send(self.encode(message)).await.unwrap();
    }

    async fn message(&mut self) -> Option<Message> {
        timeout(PATIENCE, self.frames.next()).await.expect("it is silent")?.ok()
    }

    async fn batch(&mut self) -> Option<ReplyBatch> {
        let message = self.message().await?;
        assert_eq!(message.is_text(), self.subprotocol == JSON);
        Some(match message.as_text() {
            Some(text) => json::from_json(&text.parse().unwrap()).unwrap(),
            None => ReplyBatch::decode(Bytes::from(message.into_payload())).unwrap(),
        })
    }

    /// `None` if the connection is cut first.
    async fn replies(&mut self, count: usize) -> Option<Vec<Reply>> {
        let mut replies = Vec::new();
        while replies.len() < count {
            let batch = self.batch().await?;
            assert_eq!(batch.error, None);
            replies.extend(batch.replies);
        }
        Some(replies)
    }

    async fn call(&mut self, request: Request) -> Result<(), Reason> {
        self.send(&batch([request])).await;
        match self.replies(1).await.unwrap().remove(0).response.unwrap() {
            Response::Error(error) => Err(error.reason()),
            _ => Ok(()),
        }
    }

    /// Reads to the end. Returns how many replies came first, and why the socket was closed.
    async fn failure(mut self) -> (usize, Reason) {
        let mut replies = 0;
        loop {
            let batch = self.batch().await.expect("the error comes before the end");
            replies += batch.replies.len();
            let Some(error) = batch.error else { continue };
            let close = self.message().await.unwrap();
            let (code, text) = close.as_close().unwrap();
            assert_eq!(u16::from(code), 4000 + error.reason().code() as u16);
            assert_eq!(text, error.reason().as_str_name());
            return (replies, error.reason());
        }
    }

    /// Sends without reading until the node takes no more, and returns how many were sent. A slow
    /// node only ends this sooner.
    async fn send_until_stopped(&mut self, message: Message) -> usize {
        let mut sent = 0;
        while let Ok(Ok(())) =
            timeout(Duration::from_secs(1), self.frames.feed(message.clone())).await
        {
            sent += 1;
            assert!(sent * message.as_payload().len() < 64 << 20, "the node reads on and on");
        }
        sent
    }
}

fn batch(requests: impl IntoIterator<Item = Request>) -> CallBatch {
    let call =
        |(request, tag)| Call { tag, timeout_ms: u32::MAX, request: Some(request), trace: false };
    CallBatch { calls: requests.into_iter().zip(0..).map(call).collect(), ..CallBatch::default() }
}

fn put(partition: &'static str, key: &'static str, value: Vec<u8>) -> Request {
    let (keyspace, partition, key) = ("local".into(), partition.into(), key.into());
    Request::Put(PutRequest { keyspace, partition, key, value: value.into(), ..Default::default() })
}

/// One masked frame, whose header may claim any size.
fn frame(first_byte: u8, claimed_bytes: usize, payload: &[u8]) -> Vec<u8> {
    let size = match claimed_bytes {
        ..126 => vec![0x80 | claimed_bytes as u8],
        _ => [&[0xff], &(claimed_bytes as u64).to_be_bytes()[..]].concat(),
    };
    [&[first_byte], &size[..], &[0; 4], payload].concat()
}

#[tokio::test]
async fn the_replies_are_those_of_grpc_in_both_encodings() {
    let nameless = Request::Get(GetRequest::default());
    let too_large = put("p", "k", vec![b'x'; 2 << 20]);
    let requests = vec![put("p", "k", vec![0xff; 900_000]), get(), nameless, too_large, get()];
    let sorted = |mut replies: Vec<Reply>| {
        replies.sort_by_key(|reply| reply.tag);
        replies
    };
    let server = Server::start().await;
    let channel = stream::connect(&server).await;
    let mut grpc = stream::open(channel, &server.token, requests.clone()).await;
    let expected = sorted(stream::read(&mut grpc, 5).await.unwrap());
    assert!(matches!(&expected[1].response, Some(Response::Get(it)) if it.item.is_some()));

    for subprotocol in [PROTOBUF, JSON] {
        let server = Server::start().await;
        let mut socket = Socket::open(&server, subprotocol, &server.token).await;
        assert_eq!(socket.batch().await.unwrap().replies, [], "the first batch comes unasked");
        socket.send(&batch(requests.clone())).await;
        assert!(sorted(socket.replies(5).await.unwrap()) == expected, "{subprotocol}");

        socket.send(&CallBatch { ping: true, ..CallBatch::default() }).await;
        assert!(socket.batch().await.unwrap().pong);
        socket.frames.send(Message::ping("echo")).await.unwrap();
        let pong = socket.message().await.unwrap();
        assert!(pong.is_pong() && &**pong.as_payload() == b"echo");
    }
}

#[tokio::test]
async fn a_call_gets_the_same_issued_name_in_both_encodings() {
    let server = Server::start().await;
    let issue = IssuePartitionRequest {
        keyspace: "local".into(),
        prefix: "match".into(),
        request_id: edgeward_api::RequestId::generate().to_bytes(),
        zone: "z0".into(),
        lifetime_ms: 60_000,
        actions: Vec::new(),
    };
    let mut answers = Vec::new();
    for subprotocol in [PROTOBUF, JSON] {
        let mut socket = Socket::open(&server, subprotocol, &server.token).await;
        socket.send(&batch([Request::IssuePartition(issue.clone())])).await;
        answers.push(socket.replies(1).await.unwrap().remove(0).response);
    }
    let is_named = |name: &[u8]| name.starts_with(b"match~z0~60000~");
    assert!(matches!(&answers[0], Some(Response::Issued(it)) if is_named(&it.partition)));
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test]
async fn a_bad_handshake_is_told_why() {
    let server = Server::start().await;
    let listed = format!("origin: {LISTED_ORIGIN}\r\n");
    for (query, subprotocols, origin, expected) in [
        // The key and its answer are the example of RFC 6455.
        ("", "chat, edgeward.v1.json", &*listed, ["101", "s3pPLMBiTxaQ9kYGzzhZRbK+xOo="]),
        ("", PROTOBUF, "origin: https://evil.test\r\n", ["403", "--allow-origin"]),
        ("?token=secret", PROTOBUF, "", ["400", "the token goes in the first message"]),
        ("", "edgeward.v2", "", ["400", "ask for the subprotocol"]),
    ] {
        let request = format!(
            "GET /v1/stream{query} HTTP/1.1\r\nhost: node\r\nconnection: close, Upgrade\r\n\
             upgrade: websocket\r\nsec-websocket-version: 13\r\n{origin}\
             sec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==\r\nsec-websocket-protocol: {subprotocols}\r\n\r\n"
        );
        let mut stream = TcpStream::connect(&server.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !String::from_utf8_lossy(&response).contains(expected[1]) {
            let read = timeout(PATIENCE, stream.read_buf(&mut response)).await.unwrap().unwrap();
            assert!(read > 0, "{}", String::from_utf8_lossy(&response));
        }
        assert!(response.starts_with(format!("HTTP/1.1 {}", expected[0]).as_bytes()));
    }
    assert_eq!(server.http("GET", "/v1/stream", "").await.0, 426);
}

#[tokio::test]
async fn nothing_is_done_for_a_socket_whose_hello_is_refused() {
    let server = Server::start().await;
    let write = batch([put("p", "k", vec![b'x'; 1 << 20])]);
    for subprotocol in [PROTOBUF, JSON] {
        for (token, site, reason) in [
            ("", "", Reason::BadToken),
            ("a.b.c", "", Reason::BadToken),
            ("a\r\nb", "", Reason::BadToken),
            (&"a".repeat(20_000), "", Reason::RequestTooLarge),
            (&server.token, "atlantis", Reason::NoSuchSite),
        ] {
            let mut socket = Socket::connect(&server, subprotocol).await;
            socket
                .send(&StreamHello { token: token.into(), site: site.into(), in_parts: false })
                .await;
            socket.send(&write).await;
            assert_eq!(socket.failure().await, (0, reason));
        }
        let mut socket = Socket::connect(&server, subprotocol).await;
        socket.send(&batch([put("p", "k", vec![0xff])])).await;
        assert_eq!(socket.failure().await, (0, Reason::Malformed));
    }
    assert_eq!(server.http("GET", "/v1/kv/local/p/k", "").await.0, 404);
}

#[tokio::test]
async fn a_socket_is_unauthenticated_until_its_hello() {
    let server = Server::start().await;
    let mut greeted = Socket::open(&server, PROTOBUF, &server.token).await;
    assert_eq!(greeted.call(get()).await, Ok(()));
    let mut silent = Socket::connect(&server, PROTOBUF).await;
    silent.frames.send(Message::ping("")).await.unwrap();
    assert!(silent.message().await.unwrap().is_pong());
    let metrics = server.send("GET", "/metrics", "", "").await.into_body();
    let metrics = http_body_util::BodyExt::collect(metrics).await.unwrap().to_bytes();
    // The scrape's own connection is the second one in the pool.
    for line in ["edgeward_client_connections 1\n", "edgeward_unauthenticated_connections 2\n"] {
        assert!(String::from_utf8_lossy(&metrics).contains(line), "{line}");
    }

    assert_eq!(silent.failure().await, (0, Reason::TimedOut));
    assert_eq!(greeted.call(get()).await, Ok(()), "its deadline was the earlier one");
}

#[tokio::test]
async fn bad_input_ends_a_socket_with_an_error_after_its_earlier_calls_are_answered() {
    let server = Server::start().await;
    let mut bystander = Socket::open(&server, PROTOBUF, &server.token).await;
    let whole = |first_byte, payload: &[u8]| frame(first_byte, payload.len(), payload);
    let (text, binary, half) = (0x81, 0x82, vec![0; MAX_REQUEST_BYTES / 2 + 1]);
    let empty_calls = [0x0a, 0].repeat(MAX_REQUEST_ENTRIES + 1);
    let empty_objects = format!(r#"{{"calls":[{}{{}}]}}"#, "{},".repeat(MAX_REQUEST_ENTRIES));
    for (index, (subprotocol, bytes, reason)) in [
        (PROTOBUF, whole(binary, &[0xff; 9]), Reason::Malformed),
        (PROTOBUF, whole(text, b"{}"), Reason::Malformed),
        (PROTOBUF, whole(binary, &empty_calls), Reason::RequestTooLarge),
        (PROTOBUF, frame(binary, 1 << 60, b""), Reason::RequestTooLarge),
        (PROTOBUF, whole(binary, &vec![0; MAX_REQUEST_BYTES + 1]), Reason::RequestTooLarge),
        // Two fragments that are too large only together.
        (PROTOBUF, [whole(0x02, &half), whole(0x80, &half)].concat(), Reason::RequestTooLarge),
        // An unmasked frame, a reserved opcode, and a continuation of nothing.
        (PROTOBUF, vec![binary, 0], Reason::Malformed),
        (PROTOBUF, whole(0x83, b""), Reason::Malformed),
        (PROTOBUF, whole(0x80, b""), Reason::Malformed),
        (JSON, whole(binary, b"{}"), Reason::Malformed),
        (JSON, whole(text, b"\"\xff\""), Reason::Malformed),
        (JSON, whole(text, br#"{"calls":["#), Reason::Malformed),
        (JSON, whole(text, br#"{"call":[]}"#), Reason::Malformed),
        (JSON, whole(text, empty_objects.as_bytes()), Reason::RequestTooLarge),
    ]
    .into_iter()
    .enumerate()
    {
        let mut socket = Socket::open(&server, subprotocol, &server.token).await;
        server.stalled.send_replace(true);
        socket.send(&batch([get()])).await;
        // The node reads no more of a huge frame until it has answered.
        let (sent, rest) = bytes.split_at(bytes.len().min(1024));
        socket.frames.get_mut().write_all(sent).await.unwrap();
        server.stalled.send_replace(false);
        socket.frames.get_mut().write_all(rest).await.unwrap();
        assert_eq!(socket.failure().await, (1, reason), "case {index}");
    }
    assert_eq!(bystander.call(get()).await, Ok(()));
}

#[tokio::test]
async fn a_client_that_does_not_read_is_stopped_and_loses_no_reply() {
    let server = Server::start().await;
    let mut socket = Socket::open(&server, PROTOBUF, &server.token).await;
    assert_eq!(socket.call(put("p", "k", vec![0; 1000])).await, Ok(()));
    let padded = put("p", "", vec![0; 20_000]);
    let message = socket.encode(&batch([vec![get(); 99], vec![padded]].concat()));
    let sent = socket.send_until_stopped(message).await;
    assert_eq!(socket.replies(100 * sent).await.unwrap().len(), 100 * sent);

    // Pongs must not pile up either, with a token or without.
    let anonymous = Socket::connect(&server, PROTOBUF).await;
    for mut socket in [anonymous, socket] {
        socket.send_until_stopped(Message::ping(vec![0; 125])).await;
    }
}

#[tokio::test]
async fn unread_replies_count_in_the_backlog_that_closes_connections() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    partition.put("k", vec![0; 1900]).await.unwrap();
    let mut progress = partition.watch("done");
    progress.restart().await.unwrap();
    // Each holds 15 MB, of which the kernel takes a few, and the node keeps 256 MiB.
    let mut sockets = Vec::new();
    for _ in 0..32 {
        let mut socket = Socket::open(&server, PROTOBUF, &server.token).await;
        socket.send(&batch([vec![get(); 8000], vec![put("p", "done", vec![])]].concat())).await;
        timeout(PATIENCE, progress.next()).await.expect("it is served").unwrap();
        sockets.push(socket);
    }
    let mut kept = 0;
    for mut socket in sockets {
        kept += usize::from(socket.replies(8001).await.is_some());
    }
    assert!((8..32).contains(&kept), "{kept} were kept");
}

#[tokio::test]
async fn a_token_is_held_to_its_scope_and_ends_on_an_open_socket() {
    let server = Server::start().await;
    let mut player = Socket::open(&server, JSON, &player_token(100)).await;
    assert_eq!(player.call(put("p", "k", vec![])).await, Ok(()));
    assert_eq!(player.call(put("other", "k", vec![])).await, Err(Reason::Forbidden));

    let reader = token(Access::Read, &[]);
    let mut socket = Socket::open(&server, PROTOBUF, &reader.secret).await;
    assert_eq!(socket.call(get()).await, Ok(()));
    let mut cluster = server.client().await.cluster(None).await.unwrap();
    cluster.revoke_token(RevokeTokenRequest { id: reader.id }).await.unwrap();
    assert_eq!(socket.call(get()).await, Err(Reason::TokenRevoked));
    let again = Socket::open(&server, PROTOBUF, &reader.secret).await;
    assert_eq!(again.failure().await, (0, Reason::TokenRevoked));
}

/// A rate of 10 lets 100 frames or KiB in each second, after a burst of 200. A slow machine can
/// only make this take longer.
#[tokio::test]
async fn a_player_pays_for_input_that_never_becomes_a_call() {
    let padding = Message::text(format!("{{{}}}", " ".repeat(100 << 10)));
    for (message, count) in [(padding, 4), (Message::pong(""), 400)] {
        let (server, started) = (Server::start().await, Instant::now());
        let mut player = Socket::open(&server, JSON, &player_token(10)).await;
        for _ in 0..count {
            player.frames.send(message.clone()).await.unwrap();
        }
        assert_eq!(player.call(get()).await, Ok(()));
        assert!(started.elapsed() > Duration::from_millis(1500));
    }
}

/// As above. Each of these is 300 KiB or more, and none becomes a message that the stream sees.
#[tokio::test]
async fn a_player_pays_for_fragments_and_for_a_message_that_is_refused() {
    let empty = [frame(0x01, 0, b""), frame(0x00, 0, b"").repeat(70_000), frame(0x80, 0, b"")];
    let (server, started) = (Server::start().await, Instant::now());
    let mut player = Socket::open(&server, JSON, &player_token(10)).await;
    player.batch().await.unwrap();
    player.frames.get_mut().write_all(&empty.concat()).await.unwrap();
    assert_eq!(player.call(get()).await, Ok(()));
    assert!(started.elapsed() > Duration::from_millis(1500), "empty fragments were free");

    let (server, started) = (Server::start().await, Instant::now());
    let mut player = Socket::open(&server, JSON, &player_token(10)).await;
    player.batch().await.unwrap();
    player.frames.send(Message::text(format!("{{{}", " ".repeat(420_000)))).await.unwrap();
    assert_eq!(player.failure().await, (0, Reason::Malformed));
    let mut again = Socket::open(&server, JSON, &player_token(10)).await;
    let is_refused = again.batch().await.unwrap().error.is_some();
    assert!(is_refused || started.elapsed() > Duration::from_millis(1500), "bad JSON was free");
}

#[tokio::test]
async fn a_stranger_cannot_send_frames_without_end_before_its_hello() {
    let server = Server::start().await;
    let fragments = [frame(0x02, 0, b""), frame(0x00, 0, b"").repeat(50_000)].concat();
    for bytes in [fragments, frame(0x8a, 0, b"").repeat(50_000)] {
        let mut socket = Socket::connect(&server, PROTOBUF).await;
        socket.frames.get_mut().write_all(&bytes).await.unwrap();
        assert_eq!(socket.failure().await, (0, Reason::RequestTooLarge));
    }
}

fn player_token(rate: u32) -> String {
    let rule = json!({ "access": "edit", "keyspaces": ["local"], "partitions": ["p"], "key_prefixes": [""] });
    sign(&KEY, "ada", &json!({ "rules": [rule], "rate": rate }))
}

#[tokio::test]
async fn a_large_batch_comes_in_parts_to_a_client_that_asks() {
    let server = Server::start().await;
    let value = Bytes::from(vec![7; 100_000]);
    server.client().await.partition("local", "p").put("k", value.clone()).await.unwrap();
    let mut socket = Socket::connect(&server, PROTOBUF).await;
    let hello = StreamHello { token: server.token.clone(), in_parts: true, ..Default::default() };
    socket.send(&hello).await;
    let get = GetRequest {
        keyspace: "local".into(),
        partition: "p".into(),
        key: "k".into(),
        ..Default::default()
    };
    socket.send(&batch([Request::Get(get)])).await;
    let mut joined = Vec::new();
    loop {
        let message = socket.batch().await.unwrap();
        assert!(message.encoded_len() < 4096);
        joined.extend([message.part, message.last_part.clone()].concat());
        if !message.last_part.is_empty() {
            break;
        }
    }
    let reply = ReplyBatch::decode(Bytes::from(joined)).unwrap().replies.remove(0);
    assert!(
        matches!(reply.response, Some(Response::Get(it)) if it.item.as_ref().unwrap().value == value)
    );
}

/// As the calls that were sent to a node while it was frozen, each in a message of its own.
#[tokio::test]
async fn calls_that_wait_in_a_socket_are_answered_on_time_although_the_turns_are_long() {
    const CALLS: usize = 1000;
    for subprotocol in [PROTOBUF, JSON] {
        let server = Server::start().await;
        let mut socket = Socket::open(&server, subprotocol, &server.token).await;
        socket.call(get()).await.unwrap();
        for _ in 0..CALLS {
            socket.frames.feed(socket.encode(&batch([get()]))).await.unwrap();
        }
        let answered = async {
            socket.frames.flush().await.unwrap();
            socket.replies(CALLS).await.unwrap();
        };
        tokio::select! {
            biased;
            () = answered => tokio::time::resume(),
            () = server.take_long_turns_for_a_second() => panic!("they waited unread for a second"),
        }
    }
}
