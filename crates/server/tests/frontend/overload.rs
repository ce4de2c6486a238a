//! More than a node can hold is refused at once, and only to those who ask for too much.

use std::convert::Infallible;

use bytes::Bytes;
use edgeward_api::{Fate, Reason};
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use http_body_util::StreamBody;
use hyper::body::Frame;

use crate::support::{Server, error_of, frame};

#[tokio::test]
async fn a_greedy_client_is_refused_while_a_modest_one_is_served() {
    let server = Server::start().await;
    let greedy = server.client().await.partition("local", "greedy");
    let modest = server.client().await.partition("local", "modest");
    server.stalled.send_replace(true);
    let value = Bytes::from(vec![0; 8 << 10]);
    let put = |_| greedy.put("k", value.clone()).into_future();
    let mut flood: FuturesUnordered<_> = (0..6000).map(put).collect();

    // The node has answered nothing, so the refusal did not wait for it.
    let refusal = flood.next().await.unwrap().unwrap_err();
    assert_eq!(refusal.reason(), Reason::Overloaded);
    let few: FuturesUnordered<_> = (0..100).map(|_| modest.put("k", "v").into_future()).collect();
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(modest.client().stats().overloads, 0);
    server.stalled.send_replace(false);
    assert!(few.all(async |result| result.is_ok()).await);

    let (mut saved, mut unknown) = (0, u64::from(refusal.fate() == Fate::Unknown));
    while let Some(result) = flood.next().await {
        match result.map_err(|error| error.fate()) {
            Ok(_) => saved += 1,
            Err(Fate::Unknown) => unknown += 1,
            Err(fate) => assert_eq!(fate, Fate::Retry),
        }
    }
    let applied = greedy.get("k").await.unwrap().version;
    assert!((saved..=saved + unknown).contains(&applied), "{applied} {saved} {unknown}");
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
