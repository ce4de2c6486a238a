//! Adding, limiting and retiring the keys that sign tokens.

use std::time::{Duration, SystemTime};

use edgeward_api::{Access, Error, Fate, Grant, Reason, SigningKey, json};
use edgeward_token::Signer;
use http_body_util::BodyExt;
use serde_json::{Value, json};

use crate::support::{HOUR, KEY, Server, grant, sign};

async fn post(server: &Server, token: &str, method: &str, body: &Value) -> Result<Value, Error> {
    let response = server.send("POST", &format!("/v1/{method}"), token, body.to_string()).await;
    let answer: Value =
        serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap();
    answer.get("error").map_or(Ok(answer.clone()), |error| Err(json::from_json(error).unwrap()))
}

async fn refusal(server: &Server, token: &str) -> Option<Reason> {
    post(server, token, "get-topology", &json!({})).await.err().map(|error| error.reason())
}

fn unlimited(signer: &Signer) -> SigningKey {
    let rules = grant(Access::Admin, &[]).rules;
    SigningKey { public_key: signer.public_key().to_pem(), rules, ..SigningKey::default() }
}

async fn add(server: &Server, by: &Signer, key: &SigningKey) -> Result<(), Reason> {
    let adds_key = edgeward_token::PublicKey::from_pem(&key.public_key).unwrap().fingerprint();
    let grant = Grant { adds_key, ..grant(Access::Admin, &[]) };
    let token = by.sign("operator", &grant, SystemTime::now() + HOUR).unwrap().secret;
    let added = post(server, &token, "add-signing-key", &json::to_json(key)).await;
    added.map(drop).map_err(|error| error.reason())
}

async fn retire(server: &Server, by: &Signer, key: &Signer, overlap_ms: u64) -> Result<(), Reason> {
    let request = json!({ "id": key.public_key().fingerprint(), "overlap_ms": overlap_ms });
    let retired = post(server, &by.admin_token(), "retire-signing-key", &request).await;
    retired.map(drop).map_err(|error| error.reason())
}

#[tokio::test]
async fn the_founding_key_is_replaced_with_an_overlap_and_then_ends_on_open_streams() {
    let (server, next) = (Server::start().await, Signer::generate());
    let partition = server.client().await.partition("local", "p");
    assert_eq!(refusal(&server, &next.admin_token()).await, Some(Reason::BadToken));
    assert_eq!(retire(&server, &KEY, &KEY, 0).await, Err(Reason::UnsafeChange));
    for _ in 0..2 {
        add(&server, &KEY, &unlimited(&next)).await.unwrap();
    }

    retire(&server, &next, &KEY, 3_600_000).await.unwrap();
    partition.put("k", "during the overlap").await.unwrap();
    assert_eq!(retire(&server, &KEY, &next, 0).await, Err(Reason::Forbidden));
    assert_eq!(add(&server, &KEY, &unlimited(&Signer::generate())).await, Err(Reason::Forbidden));

    retire(&server, &next, &KEY, 0).await.unwrap();
    retire(&server, &next, &KEY, 3_600_000).await.unwrap();
    let error = partition.put("k", "too late").await.unwrap_err();
    assert_eq!((error.reason(), error.fate()), (Reason::TokenRevoked, Fate::Refused));
    assert_eq!(refusal(&server, &KEY.admin_token()).await, Some(Reason::TokenRevoked));
    let renamed = SigningKey { id: "again".into(), ..unlimited(&KEY) };
    assert_eq!(add(&server, &next, &renamed).await, Err(Reason::UnsafeChange));
    let stored =
        server.client_with(&next.admin_token()).await.partition("local", "p").get("k").await;
    assert_eq!(stored.unwrap().item.unwrap().value, "during the overlap");
}

#[tokio::test]
async fn an_overlap_and_a_token_both_run_out_on_an_open_stream() {
    let (server, old) = (Server::start().await, Signer::generate());
    add(&server, &KEY, &unlimited(&old)).await.unwrap();
    let brief = KEY.sign("test", &grant(Access::Write, &[]), SystemTime::now() + HOUR).unwrap();
    let of_old = server.client_with(&old.admin_token()).await.partition("local", "p");
    let of_brief = server.client_with(&brief.secret).await.partition("local", "p");
    retire(&server, &KEY, &old, 600_000).await.unwrap();
    for partition in [&of_old, &of_brief] {
        partition.put("k", "v").await.unwrap();
    }

    server.set_clock_ahead(Duration::from_secs(601)).await;
    assert_eq!(of_old.put("k", "v").await.unwrap_err().reason(), Reason::TokenExpired);
    of_brief.put("k", "v").await.unwrap();
    server.set_clock_ahead(2 * HOUR).await;
    assert_eq!(of_brief.put("k", "v").await.unwrap_err().reason(), Reason::TokenExpired);
}

#[tokio::test]
async fn a_stolen_admin_token_cannot_add_a_key() {
    let (server, thief) = (Server::start().await, Signer::generate());
    let key = json::to_json(&unlimited(&thief));
    let adds_key = Signer::generate().public_key().fingerprint();
    let for_another = Grant { adds_key, ..grant(Access::Admin, &[]) };
    let for_another = KEY.sign("operator", &for_another, SystemTime::now() + HOUR).unwrap().secret;
    for token in [&server.token, &for_another] {
        let error = post(&server, token, "add-signing-key", &key).await.unwrap_err();
        assert_eq!(error.reason(), Reason::Forbidden);
    }
    assert_eq!(refusal(&server, &thief.admin_token()).await, Some(Reason::BadToken));
}

#[tokio::test]
async fn a_key_with_limits_cannot_add_one_and_no_key_can_be_changed() {
    let (server, deputy, other) = (Server::start().await, Signer::generate(), Signer::generate());
    let limited = SigningKey { max_ttl_ms: 7_200_000, ..unlimited(&deputy) };
    add(&server, &KEY, &limited).await.unwrap();
    assert_eq!(add(&server, &deputy, &unlimited(&other)).await, Err(Reason::Forbidden));
    let id_of = |signer: &Signer| signer.public_key().fingerprint();
    for changed in [
        unlimited(&deputy),
        SigningKey { id: "alias".into(), ..unlimited(&deputy) },
        SigningKey { id: id_of(&deputy), ..unlimited(&other) },
        SigningKey { id: id_of(&KEY), ..unlimited(&other) },
    ] {
        assert_eq!(add(&server, &KEY, &changed).await, Err(Reason::UnsafeChange));
    }
}

#[tokio::test]
async fn a_login_key_grants_nothing_beyond_its_limits() {
    let (server, login) = (Server::start().await, Signer::generate().with_id("login"));
    let rule = |changes: Value| {
        let mut rule = json!({
            "access": "edit", "keyspaces": ["local"], "partition_prefixes": ["player/"], "key_prefixes": [""],
        });
        rule.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        rule
    };
    let rules = vec![json::from_json(&rule(json!({}))).unwrap()];
    let key = SigningKey {
        id: "login".into(),
        rules,
        max_ttl_ms: 3_600_000,
        max_rate: 50,
        ..unlimited(&login)
    };
    add(&server, &KEY, &key).await.unwrap();

    let within = json!({ "rules": [rule(json!({ "partitions": ["player/ada"] }))], "rate": 50 });
    assert_eq!(refusal(&server, &sign(&login, "ada", &within)).await, None);
    for changes in [
        json!({ "access": "write" }),
        json!({ "keyspaces": ["local", "regional"] }),
        json!({ "keyspaces": ["*"] }),
        json!({ "partitions": ["bank"] }),
        json!({ "partition_prefixes": ["player"] }),
    ] {
        let token =
            sign(&login, "ada", &json!({ "rules": [rule(json!({})), rule(changes.clone())] }));
        assert_eq!(refusal(&server, &token).await, Some(Reason::BadToken), "{changes}");
    }
    let fast = sign(&login, "ada", &json!({ "rate": 51 }));
    for token in [fast, login.admin_token()] {
        assert_eq!(refusal(&server, &token).await, Some(Reason::BadToken));
    }
    let long = login.sign("ada", &json::from_json(&within).unwrap(), SystemTime::now() + 2 * HOUR);
    assert_eq!(refusal(&server, &long.unwrap().secret).await, Some(Reason::TokenExpired));
    let empty = sign(&login, "ada", &json!({}));
    let error = post(&server, &empty, "get-overview", &json!({})).await.unwrap_err();
    assert_eq!(error.reason(), Reason::Forbidden);
}

#[tokio::test]
async fn retired_keys_make_room_for_new_ones_and_stay_retired() {
    let server = Server::start().await;
    let keys: Vec<_> = (0..64).map(|_| Signer::generate()).collect();
    for key in &keys {
        add(&server, &KEY, &unlimited(key)).await.unwrap();
    }
    let partition = server.client_with(&keys[0].admin_token()).await.partition("local", "p");
    partition.put("k", "v").await.unwrap();
    let one_more = unlimited(&Signer::generate());
    assert_eq!(add(&server, &KEY, &one_more).await, Err(Reason::CatalogFull));
    retire(&server, &KEY, &keys[0], 0).await.unwrap();
    add(&server, &KEY, &one_more).await.unwrap();
    assert_eq!(partition.put("k", "v").await.unwrap_err().reason(), Reason::TokenRevoked);
    assert_eq!(add(&server, &KEY, &unlimited(&keys[0])).await, Err(Reason::UnsafeChange));
}
