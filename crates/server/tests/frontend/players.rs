//! What a player token can and cannot do to those who share its partition and its node.

use std::time::Duration;

use edgeward_api::action::DeleteRange;
use edgeward_api::{
    Call, CallBatch, Compare, Error, Fate, GetRequest, Reason, RequestId, WatchRequest, call, reply,
};
use edgeward_client::{Partition, Transaction, TransferError};
use http_body_util::BodyExt;
use serde_json::{Value, json};

use crate::stream::{connect, open_with, read};
use crate::support::{HOUR, KEY, Server, error_of, sign};

/// It reads `board/` in the partition `match`, and edits the keys under the player's name.
fn player_token(name: &str, rate: u32) -> String {
    let rule = |access, prefix: &str| json!({ "access": access, "keyspaces": ["local"], "partitions": ["match"], "key_prefixes": [prefix] });
    let rules = [rule("read", "board/"), rule("edit", &format!("{name}/"))];
    sign(&KEY, name, &json!({ "rules": rules, "rate": rate }))
}

async fn join(server: &Server, name: &str) -> Partition {
    server.client_with(&player_token(name, 100_000)).await.partition("local", "match")
}

#[track_caller]
fn assert_forbidden<T>(result: Result<T, Error>) {
    let error = result.err().expect("it was allowed");
    assert_eq!((error.reason(), error.fate()), (Reason::Forbidden, Fate::Refused), "{error}");
}

async fn post(server: &Server, token: &str, method: &str, mut fields: Value) -> Value {
    (fields["keyspace"], fields["partition"]) = ("local".into(), "match".into());
    let response = server.send("POST", &format!("/v1/{method}"), token, fields.to_string()).await;
    serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap()
}

#[tokio::test]
async fn every_key_that_a_request_names_must_be_in_scope() {
    let server = Server::start().await;
    let (game, ada) =
        (server.client().await.partition("local", "match"), join(&server, "ada").await);
    game.transact(Transaction::new().put("board/turn", "1").put("bob/hand", "ace")).await.unwrap();
    let play = || Transaction::new().if_exists("board/turn").put("ada/move", "e4");
    ada.transact(play().add("ada/count", 1).delete("ada/old")).await.unwrap();
    assert_eq!(ada.scan("ada/").await.unwrap().items.len(), 2);
    assert_eq!(ada.snapshot("board/").await.unwrap().items.len(), 1);
    // Neither the bounds nor the pointer to the next page lead out of the prefix.
    let page = ada.scan("ada/").start("").end("z").limit(2).await.unwrap();
    assert_eq!((page.items.len(), page.next), (2, None));
    assert!(ada.scan("ada/").start("b").await.unwrap().items.is_empty());

    assert_eq!(ada.count("ada/").start("").end("z").await.unwrap().count, 2);
    let page = ada.scan("ada/").end("z").reverse().limit(1).await.unwrap();
    assert_eq!((&page.items[0].key[..], page.next), (&b"ada/move"[..], Some("ada/move".into())));
    let everything =
        DeleteRange { prefix: "ada/".into(), end: Some("z".into()), ..Default::default() };
    ada.transact(Transaction::new().max("ada/best", 7).delete_range(everything)).await.unwrap();
    let left = game.count("").await.unwrap();
    assert_eq!(left.count, 2);

    assert_forbidden(ada.get("bob/hand").await);
    assert_forbidden(ada.put("board/turn", "2").await);
    assert_forbidden(ada.delete("board/turn").await);
    for prefix in ["", "ada", "b"] {
        assert_forbidden(ada.scan(prefix).await);
        assert_forbidden(ada.count(prefix).await);
        assert_forbidden(ada.transact(Transaction::new().delete_prefix(prefix)).await);
        assert_forbidden(ada.watch(prefix).next().await);
    }
    for transaction in [
        play().if_value("bob/hand", Compare::Equal, "ace"),
        play().put("bob/hand", "two"),
        play().add("board/turn", 1),
        play().delete("board/turn"),
        play().max("board/turn", 2),
        play().delete_prefix("board/"),
        play().get("bob/hand"),
        play().get("ada/move"),
    ] {
        assert_forbidden(ada.transact(transaction).await);
    }
    assert_forbidden(ada.delete_partition().await);
    assert_forbidden(ada.expire(Some(Duration::ZERO)).await);
    assert_forbidden(ada.move_to("z0-s0").await);
    assert_forbidden(ada.pin("z0-s0").await);
    assert_forbidden(ada.client().partition("local", "match2").get("ada/move").await);
    assert_forbidden(ada.client().partition("regional", "match").get("ada/move").await);
    assert_eq!(game.get("board/turn").await.unwrap().version, left.version);
}

#[tokio::test]
async fn a_watch_shows_only_its_part_of_a_transaction() {
    let server = Server::start().await;
    let (game, ada) =
        (server.client().await.partition("local", "match"), join(&server, "ada").await);
    let mut watch = ada.watch("board/");
    watch.next().await.unwrap();
    game.transact(Transaction::new().put("bob/hand", "ace").put("board/turn", "1")).await.unwrap();
    let step = watch.next().await.unwrap();
    assert_eq!(step.changes[0].edits.iter().map(|it| &it.key).collect::<Vec<_>>(), ["board/turn"]);
}

#[tokio::test]
async fn a_players_request_ids_are_its_own_and_survive_a_new_token() {
    let server = Server::start().await;
    let id = RequestId::generate().to_string();
    let token = |name| player_token(name, 100_000);
    let add = |key| json!({ "request_id": id, "actions": [{ "add": { "key": key, "delta": 1 } }] });
    let outcome = || json!({ "request_id": id });

    // Had Ada used the ID up, the others would get `request_id_reused`.
    for (token, key, version) in [
        (token("ada"), "ada/n", 1),
        (token("bob"), "bob/n", 2),
        (server.token.clone(), "secret", 3),
        (token("ada"), "ada/n", 1),
    ] {
        assert_eq!(post(&server, &token, "transact", add(key)).await["version"], version);
        assert_eq!(
            post(&server, &token, "outcome", outcome()).await["written"]["version"],
            version
        );
    }
    assert_eq!(post(&server, &token("eve"), "outcome", outcome()).await.get("written"), None);

    let rule =
        json!({ "keyspaces": ["local"], "partitions": ["match"], "key_prefixes": ["board/"] });
    let spectator = sign(&KEY, "ada", &json!({ "rules": [rule] }));
    assert_eq!(
        post(&server, &spectator, "outcome", outcome()).await["error"]["reason"],
        "forbidden"
    );
}

#[tokio::test]
async fn a_narrowed_server_that_shares_its_ids_can_be_the_first_to_send_anothers_write() {
    let server = Server::start().await;
    let rule = json!({ "access": "edit", "keyspaces": ["local"], "partitions": ["match"], "key_prefixes": [""] });
    let narrowed = sign(&KEY, "shop", &json!({ "rules": [rule], "shares_request_ids": true }));
    let id = RequestId::generate().to_string();
    let pay = json!({ "request_id": id, "actions": [{ "add": { "key": "gold", "delta": 1 } }] });
    for token in [&narrowed, &server.token, &narrowed] {
        assert_eq!(post(&server, token, "transact", pay.clone()).await["version"], 1);
    }
}

#[tokio::test]
async fn a_write_in_doubt_names_the_id_that_the_player_must_retry_with() {
    let (server, token) = (Server::start().await, player_token("ada", 100_000));
    server.stalled.send_replace(true);
    let failed = post(&server, &token, "put", json!({ "key": "ada/k", "timeout_ms": 200 })).await;
    server.stalled.send_replace(false);
    let id = failed["error"]["request_id"].as_str().unwrap();
    let retried = post(&server, &token, "put", json!({ "key": "ada/k", "request_id": id })).await;
    assert_eq!(retried["version"], 1);
}

#[tokio::test]
async fn a_player_cannot_store_results_for_a_day_with_ids_from_the_future() {
    let (server, token) = (Server::start().await, player_token("ada", 100_000));
    let id = RequestId(RequestId::generate().0 + (3_600_000 << 80)).to_string();
    let refused = post(&server, &token, "put", json!({ "key": "ada/k", "request_id": id })).await;
    assert_eq!(refused["error"]["reason"], "request_id_from_future");
    assert_eq!(refused["error"]["fate"], "retry");
    let outcome = post(&server, &token, "outcome", json!({ "request_id": id })).await;
    assert_eq!((outcome.get("rejected"), outcome.get("error")), (None, None));

    let actions = json!([{ "put": { "key": "ada/k" } }]);
    let parts = json!([{ "keyspace": "local", "partition": "match", "actions": actions }]);
    let trade = json!({ "request_id": id, "parts": parts }).to_string();
    let refused = server.send("POST", "/v1/trade", &token, trade).await.collect().await.unwrap();
    assert!(String::from_utf8_lossy(&refused.to_bytes()).contains("this device's clock"));
}

#[tokio::test]
async fn no_rule_lets_a_player_change_a_transfers_records() {
    let server = Server::start().await;
    for access in ["edit", "write"] {
        let rule = json!({
            "access": access, "keyspaces": ["local"], "partitions": ["ada", "bob"], "key_prefixes": ["", "~transfer/"],
        });
        let client = server.client_with(&sign(&KEY, "ada", &json!({ "rules": [rule] }))).await;
        let [ada, bob, eve] = ["ada", "bob", "eve"].map(|it| client.partition("local", it));
        let new = Transaction::new;
        for key in ["in", "out", "held", "done"].map(|it| format!("~transfer/{it}/1")) {
            assert_forbidden(ada.put(key.clone(), "gold").await);
            assert_forbidden(ada.delete(key.clone()).await);
            let changes = [
                new().put(key.clone(), "gold"),
                new().delete(key.clone()),
                new().add(key.clone(), 1),
                new().max(key.clone(), 1),
                new().delete_prefix(key),
                new().delete_prefix("~"),
            ];
            for change in changes {
                assert_forbidden(ada.transact(change.clone()).await);
                assert_forbidden(client.trade([(&bob, new().put("k", "")), (&ada, change)]).await);
            }
        }

        let narrow = sign(&KEY, "server", &json!({ "rules": [rule], "shares_request_ids": true }));
        let narrow = server.client_with(&narrow).await.partition("local", "ada");
        narrow.put("~transfer/held/1", "").await.unwrap();

        ada.put(access, "sharp").await.unwrap();
        let item = ada.get(access).await.unwrap().item.unwrap();
        let begun = ada.begin_transfer(item, &bob, access).await.map(drop);
        for refused in [begun, ada.transfer(access, &eve, access).await] {
            assert!(
                matches!(refused, Err(TransferError::NotBegun(it)) if it.reason() == Reason::Forbidden)
            );
        }
    }
}

#[tokio::test]
async fn creating_many_partitions_checks_each_name() {
    let server = Server::start().await;
    let rule = json!({ "access": "write", "keyspaces": ["local"], "partitions": ["ada"], "key_prefixes": [""] });
    let token = sign(&KEY, "ada", &json!({ "rules": [rule] }));
    let body = json!({ "keyspace": "local", "partitions": ["bob"], "site": "z0-s0" }).to_string();
    let response = server.send("POST", "/v1/create-partitions", &token, body).await;
    let answer: Value =
        serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap();
    assert_eq!(answer["creations"][0]["error"]["reason"], "forbidden");
}

/// At a rate of one, each of these leaves a debt of more than ten minutes.
#[tokio::test]
async fn bytes_in_either_direction_use_up_the_rate_of_that_subject_alone() {
    let server = Server::start().await;
    let large = "x".repeat(700 << 10);
    server
        .client()
        .await
        .partition("local", "match")
        .put("board/map", large.clone())
        .await
        .unwrap();
    let get = || json!({ "key": "board/none" });
    for (name, method, fields) in [
        ("ada", "get", json!({ "key": "board/map" })),
        ("bob", "put", json!({ "key": "bob/k", "value": large })),
        ("eve", "put", json!({ "key": "forbidden", "value": large.repeat(8) })),
    ] {
        assert_eq!(post(&server, &player_token(name, 1), "get", get()).await.get("error"), None);
        post(&server, &player_token(name, 1), method, fields).await;
        let error = &post(&server, &player_token(name, 1), "get", get()).await["error"];
        assert_eq!(
            (&error["reason"], &error["fate"]),
            (&json!("overloaded"), &json!("retry")),
            "{name}"
        );
    }
}

#[tokio::test]
async fn a_player_holds_only_a_few_connections_and_loses_them_when_the_token_ends() {
    let server = Server::start().await;
    let mut open = Vec::new();
    let mut connect = async |name| {
        let request = hyper::Request::get("http://node/v1/get-topology")
            .header("authorization", format!("Bearer {}", player_token(name, 100_000)));
        let mut sender = server.connect().await;
        let response =
            sender.send_request(request.body(http_body_util::Empty::new()).unwrap()).await;
        open.push(sender);
        error_of(response.unwrap()).await.map(|error| error.reason())
    };
    for _ in 0..16 {
        assert_eq!(connect("ada").await, None);
    }
    assert_eq!(connect("ada").await, Some(Reason::Overloaded));
    assert_eq!(connect("bob").await, None);

    server.set_clock_ahead(2 * HOUR).await;
    let all_closed = async {
        while !open.iter().all(|sender| sender.is_closed()) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), all_closed).await.expect("one is still open");
}

#[tokio::test]
async fn a_range_delete_cannot_reach_transfer_records() {
    let server = Server::start().await;
    let rule = json!({ "access": "edit", "keyspaces": ["local"], "partitions": ["ada"], "key_prefixes": [""] });
    let token = sign(&KEY, "ada", &json!({ "rules": [rule] }));
    let ada = server.client_with(&token).await.partition("local", "ada");
    ada.transact(Transaction::new().delete_prefix("~toys/")).await.unwrap();
    for prefix in ["", "~", "~transfer/", "~transfer/in/"] {
        assert_forbidden(ada.transact(Transaction::new().delete_prefix(prefix)).await);
    }
}

#[tokio::test]
async fn a_player_that_hangs_up_pays_for_what_was_read() {
    hang_up_on("GET /v1/kv/local/p/map", String::new()).await;
}

#[tokio::test]
async fn a_player_that_hangs_up_pays_for_what_its_transaction_or_trade_has_read() {
    let part = |name| {
        let actions =
            json!([{ "get": { "key": "map" } }, { "put": { "key": "seen", "value": "1" } }]);
        json!({ "keyspace": "local", "partition": name, "actions": actions })
    };
    hang_up_on("POST /v1/transact", part("p").to_string()).await;
    hang_up_on("POST /v1/trade", json!({ "parts": [part("p"), part("q")] }).to_string()).await;
}

/// Has a player drop this request, which reads 900 KB, and expects it to be in debt for that.
async fn hang_up_on(request: &str, body: String) {
    let server = Server::start().await;
    let rules = [
        json!({ "access": "write", "keyspaces": ["local"], "partitions": ["p", "q"], "key_prefixes": [""] }),
    ];
    let eve = sign(&KEY, "eve", &json!({ "rules": rules, "rate": 2 }));
    server.client().await.partition("local", "p").put("map", vec![0; 900_000]).await.unwrap();
    server.stalled.send_replace(true);
    let mut pipe = server.pipe();
    let request = format!(
        "{request} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {eve}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    tokio::io::AsyncWriteExt::write_all(&mut pipe, request.as_bytes()).await.unwrap();
    server.until_submitted().await;
    // The node closes its side once it has dropped the request.
    tokio::io::AsyncWriteExt::shutdown(&mut pipe).await.unwrap();
    tokio::io::AsyncReadExt::read_to_end(&mut pipe, &mut Vec::new()).await.unwrap();
    server.stalled.send_replace(false);
    assert_eq!(server.http("GET", "/v1/kv/local/other", "").await.0, 200);
    let refusal = error_of(server.send("GET", "/v1/kv/local/p/none", &eve, "").await).await;
    assert!(refusal.is_some_and(|it| it.retry_after_ms > 100_000));
}

#[tokio::test]
async fn a_player_whose_timeouts_are_too_short_for_the_answers_pays_for_what_was_read() {
    let server = Server::start().await;
    server.client().await.partition("local", "far").put("map", vec![0; 900_000]).await.unwrap();
    let (keyspace, partition) = (|| "local".into(), || "far".into());
    let get = GetRequest {
        keyspace: keyspace(),
        partition: partition(),
        key: "map".into(),
        ..Default::default()
    };
    let step = WatchRequest {
        keyspace: keyspace(),
        partition: partition(),
        after: Some(0),
        ..Default::default()
    };
    let rule = json!({ "access": "read", "keyspaces": ["local"], "partitions": ["far"], "key_prefixes": [""] });
    let eve = sign(&KEY, "eve", &json!({ "rules": [rule], "rate": 2 }));
    let ask = async |request: &call::Request| {
        let call = Call { tag: 0, timeout_ms: 100, request: Some(request.clone()), trace: false };
        let batch =
            futures_util::stream::iter([CallBatch { calls: vec![call], ..Default::default() }]);
        let mut stream = open_with(connect(&server).await, &eve, batch).await;
        match read(&mut stream, 1).await.unwrap().remove(0).response {
            Some(reply::Response::Error(error)) => Some(error),
            _ => None,
        }
    };
    for request in [call::Request::Get(get), call::Request::Watch(step)] {
        server.stalled.send_replace(true);
        assert_eq!(ask(&request).await.map(|it| it.reason()), Some(Reason::TimedOut));
        server.stalled.send_replace(false);
        assert_eq!(server.http("GET", "/v1/kv/local/other", "").await.0, 200);
        assert!(ask(&request).await.is_some_and(|it| it.retry_after_ms > 100_000));
    }
}
