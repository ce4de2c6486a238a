//! What one hostile player, thief or web page must not be able to take from everybody else.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::reply::Response;
use edgeward_api::{Access, Reason, RevokeTokenRequest};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use http_body_util::{Empty, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http2::SendRequest;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::stream::{self as batched, PATIENCE, get};
use crate::support::{KEY, Server, error_of, frame, sign, token};

fn player_token(name: &str, rate: u32) -> String {
    let rule =
        json!({ "access": "edit", "keyspaces": ["*"], "partitions": ["p"], "key_prefixes": [""] });
    sign(&KEY, name, &json!({ "rules": [rule], "rate": rate }))
}

/// A player who may create partitions whose names begin with `m`.
fn creator_token(rate: u32) -> String {
    let rule = json!({ "access": "write", "keyspaces": ["*"], "partition_prefixes": ["m"], "key_prefixes": [""] });
    sign(&KEY, "eve", &json!({ "rules": [rule], "rate": rate }))
}

async fn ask(sender: &SendRequest<Empty<Bytes>>, path: &str, token: &str) -> Option<Reason> {
    let request = hyper::Request::get(format!("http://node{path}"))
        .header("authorization", format!("Bearer {token}"));
    let response = sender.clone().send_request(request.body(Empty::new()).unwrap()).await;
    error_of(response.unwrap()).await.map(|error| error.reason())
}

/// Each connection takes two thirds of what the last one left, so a dozen leave nothing.
async fn stall_uploads(server: &Server, token: &str, most: usize) -> impl Sized + use<> {
    let (mut bytes, mut held) = (7 << 20, Vec::new());
    let data = Bytes::from(vec![b' '; bytes]);
    for _ in 0..16 {
        let sender = server.connect().await;
        let held_before = held.len();
        while held.len() < most && bytes > 0 {
            let start = stream::iter([Ok::<_, Infallible>(Frame::data(data.slice(..bytes)))]);
            let request = hyper::Request::post("http://node/v1/put")
                .header("authorization", format!("Bearer {token}"));
            let request = request.body(StreamBody::new(start.chain(stream::pending())));
            let mut response = Box::pin(sender.clone().send_request(request.unwrap()));
            if timeout(Duration::from_millis(100), &mut response).await.is_err() {
                held.push((sender.clone(), response));
            } else if held.len() > held_before {
                break;
            } else {
                bytes /= 2;
            }
        }
    }
    held
}

#[tokio::test]
async fn a_players_stalled_uploads_leave_room_for_others() {
    let server = Server::start().await;
    let _held = stall_uploads(&server, &player_token("eve", 1_000_000), 63).await;
    let (status, body) = server.http("PUT", "/v1/kv/local/p/k", vec![b'x'; 900_000]).await;
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn a_small_request_is_served_however_many_have_stalled_their_uploads() {
    let server = Server::start().await;
    let mut held = Vec::new();
    for _ in 0..2 {
        held.push(stall_uploads(&server, &server.token, 60).await);
    }
    let (status, body) = server.http("PUT", "/v1/kv/local/p/k", vec![b'x'; 3000]).await;
    assert_eq!(status, 200, "{body}");
}

/// The node stops reading from a player who floods it, and HTTP/2 then buffers a window of each stream.
#[tokio::test]
async fn input_that_is_left_unread_counts_towards_closing_a_connection() {
    let server = Server::start().await;
    let flood = Bytes::from(frame(&[0x0a, 0].repeat(2000)));
    let (window, mut held) = (Bytes::from(frame(&vec![0; 1 << 20])), Vec::new());
    // That is a fifth more than the node has room for.
    for player in 0..29 {
        let (sender, token) = (server.connect().await, player_token(&format!("p{player}"), 1));
        let mut streams = Vec::new();
        for _ in 0..8 {
            let (input, parts) = tokio::sync::mpsc::unbounded_channel();
            let parts = UnboundedReceiverStream::new(parts);
            let body = StreamBody::new(parts.map(|it: Bytes| Ok::<_, Infallible>(Frame::data(it))));
            let request = hyper::Request::post("http://node/edgeward.v1.Data/Stream")
                .header("content-type", "application/grpc")
                .header("authorization", format!("Bearer {token}"));
            let response = sender.clone().send_request(request.body(body).unwrap()).await;
            streams.push((input, response.unwrap()));
        }
        for (input, _) in &streams {
            [&flood, &window].into_iter().for_each(|part| _ = input.send(part.clone()));
        }
        held.push((sender, streams));
    }
    let closed = async {
        while !held.iter().any(|(sender, _)| sender.is_closed()) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, closed).await.expect("the node holds all of it");
    let (status, body) = server.http("PUT", "/v1/kv/local/p/k", vec![b'x'; 900_000]).await;
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn a_player_cannot_have_hundreds_of_large_replies_waiting() {
    let server = Server::start().await;
    server.client().await.partition("local", "p").put("k", vec![0; 1_000_000]).await.unwrap();
    // The burst admits all of these before the first reply is charged for.
    let (channel, token) = (batched::connect(&server).await, player_token("eve", 100));
    let mut stream = batched::open(channel, &token, vec![get(); 100]).await;
    let replies = batched::read(&mut stream, 100).await.unwrap();
    let served = replies.iter().filter(|it| matches!(it.response, Some(Response::Get(_)))).count();
    assert!((1..20).contains(&served), "{served} were served");
}

#[tokio::test]
async fn a_player_pays_for_the_size_of_the_clusters_description() {
    let server = Server::start().await;
    for index in 0..400 {
        let keyspace = json!({ "name": format!("k{index:063}") }).to_string();
        let (status, body) = server.http("POST", "/v1/create-keyspace", keyspace).await;
        assert_eq!(status, 200, "{body}");
    }
    // At a rate of one, the first answer leaves a debt of half a minute.
    let (sender, token) = (server.connect().await, player_token("eve", 1));
    assert_eq!(ask(&sender, "/v1/list-keyspaces", &token).await, None);
    assert_eq!(ask(&sender, "/v1/list-keyspaces", &token).await, Some(Reason::Overloaded));
}

#[tokio::test]
async fn a_player_pays_for_what_its_transactions_may_make_replicas_read() {
    let server = Server::start().await;
    let (ordered, exists) = (
        json!({ "key": "k", "compare": "less", "value": "" }),
        json!({ "key": "k", "exists": true }),
    );
    for (name, conditions, actions) in [
        ("ordered", vec![ordered; 4], vec![]),
        ("steps", vec![exists; 256], vec![]),
        ("ranges", vec![], vec![json!({ "delete_range": { "prefix": "k" } }); 4]),
    ] {
        // At a rate of one, each leaves a debt of half a minute or more, where its size alone would not.
        let token = player_token(name, 1);
        let body = json!({ "keyspace": "local", "partition": "p", "conditions": conditions, "actions": actions });
        assert_eq!(
            error_of(server.send("POST", "/v1/transact", &token, body.to_string()).await).await,
            None
        );
        let next = error_of(server.send("GET", "/v1/kv/local/p/k", &token, "").await).await;
        assert!(next.is_some_and(|error| error.retry_after_ms > 5000), "{name}");
    }
}

#[tokio::test]
async fn a_player_pays_for_how_long_an_issued_name_stays_in_the_registry() {
    let server = Server::start().await;
    let token = creator_token(1);
    let body =
        json!({ "keyspace": "local", "prefix": "m", "zone": "z0", "lifetime_ms": 86_400_000 });
    let issue = async || {
        error_of(server.send("POST", "/v1/issue-partition", &token, body.to_string()).await).await
    };
    assert_eq!(issue().await, None);
    assert!(issue().await.is_some_and(|error| error.retry_after_ms > 60_000));
}

#[tokio::test]
async fn a_name_with_a_long_lifetime_holds_up_neither_its_retry_nor_other_requests() {
    let server = Server::start().await;
    let token = creator_token(100);
    let lifetime_ms = 30 * 86_400_000_u64;
    let body =
        json!({ "keyspace": "local", "prefix": "m", "zone": "z0", "lifetime_ms": lifetime_ms });
    for _ in 0..2 {
        let issued = server.send("POST", "/v1/issue-partition", &token, body.to_string()).await;
        assert_eq!(error_of(issued).await, None);
    }
    assert_eq!(error_of(server.send("PUT", "/v1/kv/local/m/k", &token, "").await).await, None);
}

#[tokio::test]
async fn a_body_in_one_large_frame_is_served() {
    let server = Server::start().await;
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        let size = (payload.len() as u32).to_be_bytes();
        [&size[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let string = |text: &str| match text.len().checked_sub(127) {
        None => [&[text.len() as u8], text.as_bytes()].concat(),
        Some(rest) => [&[127, rest as u8 | 128, (rest >> 7) as u8], text.as_bytes()].concat(),
    };
    let bearer = format!("Bearer {}", server.token);
    let headers = [
        (":method", "PUT"),
        (":scheme", "http"),
        (":path", "/v1/kv/local/p/k"),
        ("authorization", &bearer),
    ];
    let headers = headers.map(|(name, value)| [vec![0], string(name), string(value)].concat());
    let value: Vec<_> = (0..900_000).map(|it| (it % 251) as u8).collect();
    let mut socket = TcpStream::connect(&server.address).await.unwrap();
    let start = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, 0, 0, &[])];
    socket.write_all(&start.concat()).await.unwrap();
    // The frames' kinds: the node's window, then the response's headers.
    let request = [frame(4, 1, 0, &[]), frame(1, 4, 1, &headers.concat()), frame(0, 1, 1, &value)];
    for (awaited, then) in [(8, request.concat()), (1, Vec::new())] {
        let mut header = [0; 9];
        while header[3] != awaited {
            timeout(PATIENCE, socket.read_exact(&mut header)).await.unwrap().unwrap();
            let size = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            socket.read_exact(&mut vec![0; size as usize]).await.unwrap();
        }
        socket.write_all(&then).await.unwrap();
    }
    let read = server.client().await.partition("local", "p").get("k").await.unwrap();
    assert!(read.item.is_some_and(|item| item.value == value));
}

#[tokio::test]
async fn a_connection_is_closed_once_all_its_server_tokens_have_ended() {
    let server = Server::start().await;
    let [stolen, good] = [(); 2].map(|()| token(Access::Read, &[]));
    // This one shows the stolen token last, but has a stream open with a good one.
    let shared = batched::connect(&server).await;
    let mut stream = batched::open(shared.clone(), &good.secret, vec![get()]).await;
    batched::read(&mut stream, 1).await.unwrap();
    let _ended = batched::open(shared, &stolen.secret, vec![]).await;
    let (renewed, thief) = (server.connect().await, server.connect().await);
    for (sender, token) in [(&renewed, &stolen), (&renewed, &good), (&thief, &stolen)] {
        assert_eq!(ask(sender, "/v1/get-topology", &token.secret).await, None);
    }

    let mut cluster = server.client().await.cluster(None).await.unwrap();
    cluster.revoke_token(RevokeTokenRequest { id: stolen.id }).await.unwrap();
    let closed = async {
        while !thief.is_closed() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, closed).await.expect("the thief keeps its place");
    assert_eq!(ask(&renewed, "/v1/get-topology", &good.secret).await, None);
    let more = timeout(Duration::from_millis(200), stream.message()).await;
    assert!(more.is_err(), "the good token's stream has ended");
}

/// This cluster has no TLS, so it takes a caller's word that it is a node. Browsers speak HTTP/2
/// only over TLS, and a proxy that adds TLS passes their `Origin` on.
#[tokio::test]
async fn a_web_page_cannot_pose_as_a_node() {
    let server = Server::start().await;
    let (json, grpc) = ("/v1/get-overview", "/edgeward.v1.Console/GetOverview");
    for (path, headers) in [
        (json, "host: node\r\norigin: https://evil.test"),
        // After DNS rebinding, the page is of the node's own origin.
        (json, "host: evil.test"),
        (grpc, "host: evil.test\r\ncontent-type: application/grpc"),
    ] {
        let request = format!(
            "POST {path} HTTP/1.1\r\n{headers}\r\nauthorization: Node\r\nconnection: close\r\n\
             content-length: 0\r\n\r\n"
        );
        let (mut stream, mut response) =
            (TcpStream::connect(&server.address).await.unwrap(), Vec::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_end(&mut response).await.unwrap();
        let response = String::from_utf8_lossy(&response).replace("%20", " ");
        assert!(response.contains("a token is needed"), "{headers}: {response:.300}");
    }
    for (origin, expected) in [(None, None), (Some("http://node"), Some(Reason::BadToken))] {
        let request = hyper::Request::post(format!("http://node{grpc}"))
            .header("content-type", "application/grpc")
            .header("authorization", "Node");
        let request = origin.into_iter().fold(request, |it, origin| it.header("origin", origin));
        let request = request.body(http_body_util::Full::from(frame(&[]))).unwrap();
        let response = server.connect().await.send_request(request).await.unwrap();
        assert_eq!(error_of(response).await.map(|error| error.reason()), expected);
    }
}

/// The test and the node share one thread, so this counts turns and does not measure time.
#[tokio::test]
async fn a_flood_of_forged_tokens_takes_turns_with_other_connections() {
    let server = Server::start().await;
    let (forger, honest) = (server.connect().await, server.connect().await);
    let (signed, _) = server.token.rsplit_once('.').unwrap();
    let other = token(Access::Read, &[]).secret;
    let forged = format!("{signed}.{}", other.rsplit_once('.').unwrap().1);
    assert_eq!(ask(&honest, "/v1", &server.token).await, None);
    // A player's token makes a connection last, and must not let it jump the queue.
    assert_eq!(ask(&forger, "/v1", &player_token("eve", 100)).await, None);

    let refuse = |_| {
        let (forger, forged) = (forger.clone(), forged.clone());
        tokio::spawn(async move { ask(&forger, "/v1", &forged).await })
    };
    let mut flood: FuturesUnordered<_> = (0..1000).map(refuse).collect();
    assert_eq!(flood.next().await.unwrap().unwrap(), Some(Reason::BadToken));
    assert_eq!(ask(&honest, "/v1", &server.token).await, None);
    let waiting = flood.iter().filter(|request| !request.is_finished()).count();
    assert!(waiting > 700, "{} forged tokens were checked first", 1000 - waiting);
}

/// This counts turns too.
#[tokio::test(start_paused = true)]
async fn a_new_client_does_not_wait_behind_connections_that_have_shown_no_token() {
    // The clock stands still while a blocking task runs, so no stranger reaches its deadline.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let (server, mut strangers) = (Server::start().await, Vec::new());
    for _ in 0..120 {
        strangers.push(server.connect().await);
    }
    let refuse = |stranger: &SendRequest<_>| {
        let stranger = stranger.clone();
        tokio::spawn(async move { ask(&stranger, "/v1", "forged").await })
    };
    let honest = server.connect().await;
    for _ in 0..2 {
        strangers.iter().map(refuse).collect::<FuturesUnordered<_>>().count().await;
    }
    let mut flood: FuturesUnordered<_> = strangers.iter().cycle().take(360).map(refuse).collect();
    assert_eq!(flood.next().await.unwrap().unwrap(), Some(Reason::BadToken));
    let answered = || flood.iter().filter(|request| request.is_finished()).count();
    let before = answered();
    assert_eq!(ask(&honest, "/v1", &server.token).await, None);
    let first = answered() - before;
    assert!(first < 80 && before < 120, "{first} strangers were answered first, after {before}");
}
