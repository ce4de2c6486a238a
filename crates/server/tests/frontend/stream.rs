//! The batched stream with no SDK before it, so that nothing is retried, reordered or read unasked.

use std::time::Duration;

use edgeward_api::call::Request;
use edgeward_api::reply::Response;
use edgeward_api::{
    Access, Call, CallBatch, Fate, GetRequest, PutRequest, Reason, Reply, ReplyBatch, RequestId,
    RevokeTokenRequest, WatchRequest,
};
use futures_util::{Stream, StreamExt, stream};
use serde_json::json;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use crate::support::{KEY, Server, sign, token};

pub(crate) const PATIENCE: Duration = Duration::from_secs(90);

pub(crate) async fn connect(server: &Server) -> Channel {
    let endpoint = Endpoint::from_shared(format!("http://{}", server.address)).unwrap();
    // Streams that are not read must not use up the window that others' headers and replies need.
    let endpoint = endpoint.initial_stream_window_size(1 << 16);
    endpoint.initial_connection_window_size(1 << 30).connect().await.unwrap()
}

/// Sends one batch, whose tags count from zero, and leaves the stream open.
pub(crate) async fn open(
    channel: Channel,
    token: &str,
    requests: Vec<Request>,
) -> Streaming<ReplyBatch> {
    let call =
        |(request, tag)| Call { tag, timeout_ms: u32::MAX, request: Some(request), trace: false };
    let batch = CallBatch {
        calls: requests.into_iter().zip(0..).map(call).collect(),
        ping: false,
        demand: 0,
    };
    open_with(channel, token, stream::iter([batch])).await
}

/// Sends these batches as they come, and leaves the stream open.
pub(crate) async fn open_with(
    channel: Channel,
    token: &str,
    batches: impl Stream<Item = CallBatch> + Send + 'static,
) -> Streaming<ReplyBatch> {
    let mut request = tonic::Request::new(batches.chain(stream::pending()));
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    let (mut grpc, path) = (Grpc::new(channel), "/edgeward.v1.Data/Stream".parse().unwrap());
    grpc.ready().await.unwrap();
    grpc.streaming(request, path, ProstCodec::default()).await.unwrap().into_inner()
}

pub(crate) async fn read(
    stream: &mut Streaming<ReplyBatch>,
    count: usize,
) -> Result<Vec<Reply>, Status> {
    let mut replies = Vec::new();
    while replies.len() < count {
        let batch = tokio::time::timeout(PATIENCE, stream.message()).await.expect("it is silent");
        replies.extend(batch?.ok_or_else(|| Status::aborted("it ended"))?.replies);
    }
    Ok(replies)
}

pub(crate) fn get() -> Request {
    let (keyspace, partition, key) = ("local".into(), "p".into(), "k".into());
    Request::Get(GetRequest { keyspace, partition, key, ..Default::default() })
}

#[tokio::test]
async fn unread_small_replies_are_bounded_at_the_cost_of_those_who_have_most() {
    // Too few for a stream to stop taking calls, and too small to need room as large replies.
    check_is_bounded(1, 8000, 1900).await;
}

#[tokio::test]
async fn so_are_replies_that_have_left_their_stream_and_wait_for_the_socket() {
    check_is_bounded(16, 1, 950_000).await;
}

/// How many changes come next. A watch also gives a progress mark with none, every few seconds.
async fn next_changes(watch: &mut edgeward_client::Watch) -> usize {
    loop {
        if let count @ 1.. = watch.next().await.unwrap().changes.len() {
            return count;
        }
    }
}

/// One connection is merely slow, with this many `streams` of `gets`. Eight have four times as many.
async fn check_is_bounded(streams: usize, gets: usize, value_bytes: usize) {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    partition.put("k", vec![0; value_bytes]).await.unwrap();
    let mut progress = partition.watch("done");
    progress.restart().await.unwrap();
    let mut unread = Vec::new();
    for times in [1, 4, 4, 4, 4, 4, 4, 4, 4] {
        let channel = connect(&server).await;
        for _ in 0..times * streams {
            let (keyspace, partition, key) = ("local".into(), "p".into(), "done".into());
            let done = Request::Put(PutRequest { keyspace, partition, key, ..Default::default() });
            let requests = [vec![get(); gets], vec![done]].concat();
            unread.push(open(channel.clone(), &server.token, requests).await);
            // So all its gets have been answered, and a client that reads is still being served.
            let done = tokio::time::timeout(PATIENCE, next_changes(&mut progress)).await;
            assert_eq!(done.expect("it is served"), 1);
        }
    }

    let mut kept = Vec::new();
    for mut stream in unread {
        let replies = read(&mut stream, gets + 1).await;
        let is_value = |reply: &&Reply| matches!(reply.response, Some(Response::Get(_)));
        replies.iter().for_each(|all| assert_eq!(all.iter().filter(is_value).count(), gets));
        kept.push(replies.is_ok());
    }
    assert!(!kept[..streams].contains(&false), "the slow client lost its replies");
    let kept_mib = (kept.iter().filter(|it| **it).count() * gets * value_bytes) >> 20;
    assert!((128..=256).contains(&kept_mib), "{kept_mib} MiB were kept: {kept:?}");
}

#[tokio::test]
async fn a_watch_that_waits_through_its_revocation_is_refused_what_another_is_told() {
    let server = Server::start().await;
    let admin = server.client().await;
    let partition = admin.partition("local", "p");
    let after = Some(partition.put("k", "before").await.unwrap().version);
    let watch = WatchRequest {
        keyspace: "local".into(),
        partition: "p".into(),
        after,
        ..Default::default()
    };
    let tokens = [(); 2].map(|()| token(Access::Read, &[]));
    let mut streams = Vec::new();
    for token in &tokens {
        let requests = vec![Request::Watch(watch.clone()), get()];
        let mut stream = open(connect(&server).await, &token.secret, requests).await;
        // The node takes calls in order. It has answered the second, so it holds the first.
        let replies = read(&mut stream, 1).await.unwrap();
        assert!(matches!(
            replies[..],
            [Reply { tag: 1, response: Some(Response::Get(_)), successor: Some(2), .. }]
        ));
        streams.push(stream);
    }

    let id = tokens[0].id.clone();
    admin.cluster(None).await.unwrap().revoke_token(RevokeTokenRequest { id }).await.unwrap();
    partition.put("k", "after").await.unwrap();
    let mut told = async |at: usize| read(&mut streams[at], 1).await.unwrap().remove(0).response;
    let (revoked, other) = (told(0).await.unwrap(), told(1).await.unwrap());
    assert!(matches!(other, Response::Watch(it) if it.changes[0].edits[0].value == "after"));
    let is_refused = matches!(&revoked, Response::Error(it) if it.reason() == Reason::TokenRevoked);
    assert!(is_refused, "{revoked:?}");
}

fn player_token(rate: u32) -> String {
    let rule = json!({ "keyspaces": ["local"], "partitions": ["p"], "key_prefixes": [""] });
    sign(&KEY, "ada", &json!({ "rules": [rule], "rate": rate }))
}

#[tokio::test]
async fn a_player_who_floods_a_stream_is_refused_and_then_left_unread() {
    let server = Server::start().await;
    let call = |tag| Call { tag, timeout_ms: 0, request: Some(get()), trace: false };
    let batch = CallBatch { calls: (0..10_000).map(call).collect(), ping: false, demand: 0 };
    let mut request = tonic::Request::new(stream::repeat(batch));
    let authorization = format!("Bearer {}", player_token(1));
    request.metadata_mut().insert("authorization", authorization.parse().unwrap());
    let (mut grpc, path) = (Grpc::new(connect(&server).await), "/edgeward.v1.Data/Stream");
    grpc.ready().await.unwrap();
    let opened = grpc.streaming(request, path.parse().unwrap(), ProstCodec::default()).await;
    let mut stream = opened.unwrap().into_inner();

    let replies = read(&mut stream, 10_000).await.unwrap();
    let is_refused = |reply: &&Reply| matches!(&reply.response, Some(Response::Error(it)) if it.reason() == Reason::Overloaded);
    let served = replies.len() - replies.iter().filter(is_refused).count();
    assert!((2..100).contains(&served), "{served} were served");
    // The next batch is not due for a thousand seconds.
    let more = tokio::time::timeout(Duration::from_millis(500), read(&mut stream, 1)).await;
    assert!(more.is_err(), "the node read on");
}

#[tokio::test]
async fn a_player_holds_only_a_few_streams() {
    let server = Server::start().await;
    let (channel, token) = (connect(&server).await, player_token(100_000));
    let mut streams = Vec::new();
    for _ in 0..8 {
        streams.push(open(channel.clone(), &token, vec![get()]).await);
        read(streams.last_mut().unwrap(), 1).await.unwrap();
    }
    let refused = read(&mut open(channel, &token, vec![get()]).await, 1).await.unwrap_err();
    assert_eq!(edgeward_api::Error::from(refused).reason(), Reason::Overloaded);
}

#[tokio::test]
async fn a_write_whose_reply_finds_no_room_is_told_the_id_that_it_was_given() {
    let server = Server::start().await;
    server.client().await.partition("local", "p").put("k", vec![0; 900_000]).await.unwrap();
    let actions = json!([{ "add": { "key": "n", "delta": 1 } }, { "get": { "key": "k" } }]);
    let write = json!({ "keyspace": "local", "partition": "p", "actions": actions });
    let write = Request::Transact(edgeward_api::json::from_json(&write).unwrap());
    let rule = json!({ "access": "write", "keyspaces": ["local"], "partitions": ["p"], "key_prefixes": [""] });
    let token = sign(&KEY, "eve", &json!({ "rules": [rule], "rate": 100_000 }));
    let mut stream = open(connect(&server).await, &token, vec![write; 40]).await;
    let unknown = |reply: Reply| match reply.response {
        Some(Response::Error(it)) if it.fate() == edgeward_api::Fate::Unknown => {
            Some(it.request_id)
        }
        _ => None,
    };
    let ids: Vec<_> =
        read(&mut stream, 40).await.unwrap().into_iter().filter_map(unknown).collect();
    assert!(!ids.is_empty() && ids.iter().all(|id| !id.is_empty()), "{ids:?}");
}

#[tokio::test]
async fn a_write_that_may_be_a_repeat_is_not_denied_because_its_keyspace_is_dropped() {
    let (server, token) = (Server::start().await, token(Access::Admin, &["*"]));
    let fate = async |id: RequestId| {
        let (keyspace, partition, key) = ("season".into(), "p".into(), "k".into());
        let put = PutRequest {
            keyspace,
            partition,
            key,
            request_id: id.to_bytes(),
            ..Default::default()
        };
        let mut stream = open(connect(&server).await, &token.secret, vec![Request::Put(put)]).await;
        match read(&mut stream, 1).await.unwrap().remove(0).response {
            Some(Response::Error(it)) if it.reason() == Reason::NoSuchKeyspace => it.fate(),
            other => panic!("{other:?}"),
        }
    };
    let post = async |path, body: serde_json::Value| {
        let response = server.send("POST", path, &token.secret, body.to_string()).await;
        assert_eq!(crate::support::error_of(response).await, None);
    };
    let [old, new] = [-30_000, 30_000]
        .map(|ms: i128| RequestId(RequestId::generate().0.wrapping_add_signed(ms << 80)));
    post("/v1/create-keyspace", json!({ "name": "season" })).await;
    let client = server.client().await;
    for step in ["close", "remove"] {
        post("/v1/drop-keyspace", json!({ "keyspace": "season", step: true })).await;
        let absent = client.partition("season", "p");
        let heard = async { while absent.get("k").await.is_ok() {} };
        tokio::time::timeout(PATIENCE, heard).await.unwrap();
        assert_eq!(fate(old).await, Fate::Unknown, "{step}");
    }
    let is_over = async { while fate(new).await != Fate::Refused {} };
    tokio::time::timeout(PATIENCE, is_over).await.expect("an ID from after the drop is refused");
    assert_eq!(fate(old).await, Fate::Unknown);
}

#[tokio::test]
async fn metadata_that_would_guard_a_write_over_http_is_refused_in_grpc() {
    let (server, token) = (Server::start().await, token(Access::Write, &["local"]));
    let mut data = edgeward_api::data_client::DataClient::new(connect(&server).await);
    for (name, reason) in
        [("idempotency-key", Reason::BadRequestId), ("if-match", Reason::Malformed)]
    {
        let (keyspace, partition, key) = ("local".into(), "p".into(), "k".into());
        let mut put =
            tonic::Request::new(PutRequest { keyspace, partition, key, ..Default::default() });
        put.metadata_mut()
            .insert("authorization", format!("Bearer {}", token.secret).parse().unwrap());
        put.metadata_mut().insert(name, RequestId::generate().to_string().parse().unwrap());
        assert_eq!(edgeward_api::Error::from(data.put(put).await.unwrap_err()).reason(), reason);
    }
}
