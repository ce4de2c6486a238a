//! Watches that are pushed their changes: their credit, their tokens, their rates, and sets of them.

use std::time::Duration;

use edgeward_api::call::Request;
use edgeward_api::reply::Response;
use edgeward_api::{Access, PutRequest, Reason, Reply, RevokeTokenRequest, WatchRequest};
use http_body_util::BodyExt;
use serde_json::json;

use crate::stream::{PATIENCE, connect, get, open, read};
use crate::support::{KEY, Server, sign, token};

fn step(after: u64, credit: u32) -> Vec<Request> {
    let (keyspace, partition, after) = ("local".into(), "p".into(), Some(after));
    vec![Request::Watch(WatchRequest { keyspace, partition, after, credit, ..Default::default() })]
}

/// The first change's version, and whether more will come.
fn pushed(reply: &Reply) -> Result<(u64, bool), Reason> {
    match reply.response.as_ref().unwrap() {
        Response::Watch(update) => Ok((update.changes[0].version, reply.more)),
        Response::Error(error) if !reply.more => Err(error.reason()),
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_step_is_pushed_changes_until_its_credit_or_its_token_ends() {
    let server = Server::start().await;
    let (admin, revoked) = (server.client().await, token(Access::Read, &[]));
    let partition = admin.partition("local", "p");
    partition.changes("".into(), None).await.unwrap();
    let mut brief = open(connect(&server).await, &server.token, step(0, 3)).await;
    let mut cut_off = open(connect(&server).await, &revoked.secret, step(0, 100)).await;
    for version in 1..=3 {
        if version == 3 {
            let revocation = RevokeTokenRequest { id: revoked.id.clone() };
            admin.cluster(None).await.unwrap().revoke_token(revocation).await.unwrap();
        }
        partition.put("k", "v").await.unwrap();
        assert_eq!(pushed(&read(&mut brief, 1).await.unwrap()[0]), Ok((version, version < 3)));
        let expected = if version < 3 { Ok((version, true)) } else { Err(Reason::TokenRevoked) };
        assert_eq!(pushed(&read(&mut cut_off, 1).await.unwrap()[0]), expected);
    }
}

#[tokio::test]
async fn a_watch_is_held_to_the_rate_and_spends_none_of_that_of_other_calls() {
    let server = Server::start().await;
    let rules = [
        json!({ "access": "edit", "keyspaces": ["local"], "partitions": ["p"], "key_prefixes": [""] }),
    ];
    let ada = sign(&KEY, "ada", &json!({ "rules": rules, "rate": 2 }));
    let partition = server.client().await.partition("local", "p");
    partition.changes("".into(), None).await.unwrap();
    partition.put("map", vec![0; 200_000]).await.unwrap();
    for expected in [Ok((1, false)), Err(Reason::Overloaded)] {
        let mut stream = open(connect(&server).await, &ada, step(0, 100)).await;
        assert_eq!(pushed(&read(&mut stream, 1).await.unwrap()[0]), expected);
    }
    assert_eq!(server.send("PUT", "/v1/kv/local/p/gold", &ada, "1").await.status(), 200);
}

#[tokio::test]
async fn a_players_step_ends_after_a_few_seconds_worth_of_a_slow_link() {
    let server = Server::start().await;
    let rules = [
        json!({ "access": "read", "keyspaces": ["local"], "partitions": ["p"], "key_prefixes": [""] }),
    ];
    let partition = server.client().await.partition("local", "p");
    partition.changes("".into(), None).await.unwrap();
    let ada = sign(&KEY, "ada", &json!({ "rules": rules }));
    let mut player = open(connect(&server).await, &ada, step(0, 100)).await;
    let mut other = open(connect(&server).await, &server.token, step(0, 100)).await;
    for version in 1..=2 {
        partition.put("map", vec![0; 10_000]).await.unwrap();
        assert_eq!(pushed(&read(&mut player, 1).await.unwrap()[0]), Ok((version, version < 2)));
        assert_eq!(pushed(&read(&mut other, 1).await.unwrap()[0]), Ok((version, true)));
    }
}

#[tokio::test]
async fn mirrors_follow_a_changing_set_and_a_refusal_ends_only_one() {
    let server = Server::start().await;
    let rules = [
        json!({ "access": "read", "keyspaces": ["local"], "partition_prefixes": ["cell/"], "key_prefixes": [""] }),
    ];
    let player = server.client_with(&sign(&KEY, "ada", &json!({ "rules": rules }))).await;
    let (game, mut mirrors) = (server.client().await, player.mirror_many("local", "a"));
    let put = async |cell: &'static str, key: &'static str| {
        game.partition("local", cell).put(key, "").await.unwrap()
    };
    let mut next = async |cells: &[&'static str]| {
        mirrors.set(cells.iter().copied());
        let (name, copy) = mirrors.next().await;
        format!(
            "{} {:?}",
            name.escape_ascii(),
            copy.map(|it| it.items.len()).map_err(|it| it.reason())
        )
    };
    put("cell/1", "a1").await;
    assert_eq!(next(&["cell/1"]).await, "cell/1 Ok(1)");
    assert_eq!(next(&["cell/1", "cell/2"]).await, "cell/2 Ok(0)");
    assert_eq!(next(&["cell/1", "cell/2", "vault"]).await, "vault Err(Forbidden)");
    for (cell, key) in [("cell/1", "a2"), ("cell/2", "b"), ("cell/2", "a")] {
        put(cell, key).await;
    }
    assert_eq!(next(&["cell/2"]).await, "cell/2 Ok(1)");
    assert_eq!(next(&["cell/1", "cell/2"]).await, "cell/1 Ok(2)");
}

#[tokio::test]
async fn a_large_reply_shares_its_batch_with_no_pushed_change() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    partition.changes("".into(), None).await.unwrap();
    partition.put("k", vec![0; 1 << 20]).await.unwrap();
    // The first replies fill the stream's window, so that the changes and the last reply wait together.
    let calls = [vec![get(); 4], step(1, 100), vec![get()]].concat();
    let mut stream = open(connect(&server).await, &server.token, calls).await;
    partition.put("j", vec![0; 1 << 20]).await.unwrap();
    partition.get("j").await.unwrap();
    for _ in 0..6 {
        assert_eq!(read(&mut stream, 1).await.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn steps_that_are_not_read_give_their_room_back() {
    let server = Server::start().await;
    let (client, channel) = (server.client().await, connect(&server).await);
    let (watched, last) = (client.partition("local", "p"), client.partition("local", "last"));
    watched.changes("".into(), None).await.unwrap();
    watched.put("map", vec![0; 200_000]).await.unwrap();
    // More than a connection has room for, and then a put that shows that all have been taken.
    let mut calls = vec![step(0, 2).remove(0); 33_000];
    let (keyspace, partition, key) = ("local".into(), "last".into(), "k".into());
    calls.push(Request::Put(PutRequest { keyspace, partition, key, ..Default::default() }));
    let _unread = open(channel.clone(), &server.token, calls).await;
    while last.get("k").await.unwrap().item.is_none() {}

    let (keyspace, partition, after) = ("local".into(), "last".into(), Some(100));
    let probe = Request::Watch(WatchRequest { keyspace, partition, after, ..Default::default() });
    let has_room = async || {
        let mut stream = open(channel.clone(), &server.token, vec![probe.clone(); 1000]).await;
        let replies = read(&mut stream, 1000).await.unwrap();
        replies.iter().all(|it| matches!(it.response, Some(Response::Watch(_))))
    };
    let until_room = async {
        while !has_room().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, until_room).await.expect("the steps keep their room");
}

#[tokio::test]
async fn one_large_write_closes_the_connection_of_none_of_its_watchers() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    partition.changes("".into(), None).await.unwrap();
    partition.put("map", vec![0; 950_000]).await.unwrap();
    // Together that is half as much again as may be left unread, and nobody reads before all have asked.
    let mut watchers = Vec::new();
    for _ in 0..420 {
        watchers.push(open(connect(&server).await, &server.token, step(0, 2)).await);
    }
    // A step that has waited too long for room ends with no change, and its watcher takes another.
    let take =
        async |mut stream| match read(&mut stream, 1).await.expect("it is open").remove(0).response
        {
            Some(Response::Watch(it)) => assert_eq!(it.through, it.changes.len() as u64),
            Some(Response::Error(it)) => assert_eq!(it.fate(), edgeward_api::Fate::Retry),
            other => panic!("{other:?}"),
        };
    futures_util::future::join_all(watchers.into_iter().map(take)).await;
}

#[tokio::test]
async fn watchers_over_http_share_their_steps() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    partition.changes("".into(), None).await.unwrap();
    partition.put("k", "v").await.unwrap();
    let watch = json!({ "keyspace": "local", "partition": "p", "after": 0 }).to_string();
    let first_line = async |_| {
        let response = server.send("POST", "/v1/watch", &server.token, watch.clone()).await;
        let line = response.into_body().frame().await.unwrap().unwrap().into_data().unwrap();
        serde_json::from_slice::<serde_json::Value>(&line).unwrap()
    };
    let lines = futures_util::future::join_all((0..100).map(first_line)).await;
    assert!(lines.iter().all(|it| it["changes"].as_array().unwrap().len() == 1), "{lines:?}");
    assert!(*server.steps.borrow() < 10, "{} steps", *server.steps.borrow());
}
