//! More than a node can hold is refused at once, and only to those who ask for too much.

use std::convert::Infallible;

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::reply::Response;
use edgeward_api::{Fate, PutRequest, Reason, Reply};
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use http_body_util::StreamBody;
use hyper::body::Frame;

use crate::stream::{connect, open};
use crate::support::{Server, error_of, frame};

#[tokio::test]
async fn a_greedy_client_is_refused_while_a_modest_one_is_served() {
    let server = Server::start().await;
    let modest = server.client().await.partition("local", "modest");
    server.stalled.send_replace(true);
    // It has no SDK, and takes no notice of its credit.
    let (channel, value) = (connect(&server).await, Bytes::from(vec![0; 8 << 10]));
    let (keyspace, partition, key) = ("local".into(), "greedy".into(), "k".into());
    let put = Request::Put(PutRequest { keyspace, partition, key, value, ..Default::default() });
    let mut flood = Vec::new();
    for _ in 0..10 {
        flood.push(open(channel.clone(), &server.token, vec![put.clone(); 600]).await);
    }
    let mut flood = stream::select_all(flood).flat_map(|it| stream::iter(it.unwrap().replies));
    let is_saved = |reply: Reply| match reply.response.unwrap() {
        Response::Error(error) => {
            assert_eq!((error.reason(), error.fate()), (Reason::Overloaded, Fate::Retry));
            false
        }
        _ => true,
    };

    // The node has answered nothing, so the refusal did not wait for it.
    assert!(!is_saved(flood.next().await.unwrap()));
    let few: FuturesUnordered<_> = (0..100).map(|_| modest.put("k", "v").into_future()).collect();
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(modest.client().stats().overloads, 0);
    server.stalled.send_replace(false);
    assert!(few.all(async |result| result.is_ok()).await);

    let saved = flood.take(5999).filter(|reply| std::future::ready(is_saved(reply.clone())));
    let saved = saved.count().await as u64;
    let greedy = modest.client().partition("local", "greedy");
    assert_eq!(greedy.get("k").await.unwrap().version, saved);
}

#[tokio::test]
async fn a_client_that_keeps_to_its_credit_is_never_refused() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    let value = Bytes::from(vec![0; 8 << 10]);
    // The stream learns how large this client's calls are.
    for _ in 0..100 {
        partition.put("k", value.clone()).await.unwrap();
    }
    server.stalled.send_replace(true);
    let put = |_| partition.put("k", value.clone()).into_future();
    let flood: FuturesUnordered<_> = (0..6000).map(put).collect();
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    server.stalled.send_replace(false);
    assert!(flood.all(async |result| result.is_ok()).await);
    assert_eq!(partition.client().stats().overloads, 0);
}

#[tokio::test]
async fn uploads_that_stall_are_refused_before_they_fill_memory() {
    let server = Server::start().await;
    let most = Bytes::from(frame(&vec![0; 7 << 20])).slice(..6 << 20);
    for (path, kind) in [("/edgeward.v1.Data/Put", "application/grpc"), ("/v1/put", "text/plain")] {
        let sender = server.connect().await;
        let upload = |_| {
            let start = stream::iter([Ok::<_, Infallible>(Frame::data(most.clone()))]);
            let request = hyper::Request::post(format!("http://node{path}"))
                .header("content-type", kind)
                .header("authorization", format!("Bearer {}", server.token));
            let body = StreamBody::new(start.chain(stream::pending()));
            sender.clone().send_request(request.body(body).unwrap())
        };
        let mut uploads: FuturesUnordered<_> = (0..30).map(upload).collect();
        let refusal = error_of(uploads.next().await.unwrap().unwrap()).await.unwrap();
        assert_eq!((refusal.reason(), refusal.fate()), (Reason::Overloaded, Fate::Retry));
    }
}
