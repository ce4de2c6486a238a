//! Who gets in. The routes are read from the `.proto`, so a new one cannot be left out.

use std::time::SystemTime;

use edgeward_api::{Access, Fate, Reason, RevokeTokenRequest, json};
use edgeward_token::Signer;
use heck::ToKebabCase;
use prost::Message;
use prost_reflect::MethodDescriptor;
use serde_json::json;

use crate::support::{HOUR, KEY, Server, error_of, frame, grant, sign, token};

/// The only methods that any token for whole keyspaces may call. Each is about the cluster, not about data.
const FOR_ANY_TOKEN: [&str; 6] =
    ["GetNodeReport", "GetOverview", "GetTopology", "GetStatus", "ListKeyspaces", "Stream"];
const FOR_READERS: [&str; 7] =
    ["Get", "Scan", "Count", "ListPartitions", "Outcome", "Locate", "Watch"];

pub(crate) fn methods() -> Vec<MethodDescriptor> {
    json::descriptors().services().flat_map(|it| it.methods().collect::<Vec<_>>()).collect()
}

/// The verb, path and body of every way to call a method about keyspace `local`.
pub(crate) fn routes(method: &MethodDescriptor) -> Vec<(&'static str, String, Vec<u8>)> {
    let fields = [("keyspace", "local"), ("name", "local"), ("partition", "p")].into_iter();
    let fields = fields.filter(|(name, _)| method.input().get_field_by_name(name).is_some());
    let body = match method.name() {
        "Trade" => json!({ "parts": [{ "keyspace": "local", "partition": "p" }] }),
        _ => serde_json::Value::from_iter(fields),
    };
    let message = json::read_message(&method.input(), &body).unwrap().encode_to_vec();
    let grpc = format!("/{}/{}", method.parent_service().full_name(), method.name());
    let mut routes = vec![("POST", grpc, frame(&message))];
    if !method.is_client_streaming() {
        routes.push((
            "POST",
            format!("/v1/{}", method.name().to_kebab_case()),
            body.to_string().into(),
        ));
    }
    match method.name() {
        "Scan" => routes.push(("GET", "/v1/kv/local/p".into(), vec![])),
        "Get" => routes.push(("GET", "/v1/kv/local/p/k".into(), vec![])),
        "Put" => routes.push(("PUT", "/v1/kv/local/p/k".into(), vec![])),
        "Delete" => routes.push(("DELETE", "/v1/kv/local/p/k".into(), vec![])),
        _ => {}
    }
    routes
}

pub(crate) async fn revoke(server: &Server, id: String) {
    let mut cluster = server.client().await.cluster(None).await.unwrap();
    cluster.revoke_token(RevokeTokenRequest { id }).await.unwrap();
}

#[tokio::test]
async fn every_route_refuses_a_missing_foreign_expired_or_revoked_token() {
    let server = Server::start().await;
    let expired = KEY.sign("test", &grant(Access::Admin, &[]), SystemTime::now() - HOUR).unwrap();
    let revoked = token(Access::Admin, &[]);
    revoke(&server, revoked.id).await;
    let impostor = Signer::generate().with_id(KEY.public_key().fingerprint());
    let others = [
        ("POST", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"),
        ("POST", "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"),
        ("GET", "/v1"),
        ("GET", "/v1/unknown"),
    ];
    let others = others.map(|(verb, path)| (verb, path.to_owned(), vec![]));
    for (verb, path, body) in methods().iter().flat_map(routes).chain(others) {
        for (token, reason) in [
            ("", Reason::BadToken),
            (&Signer::generate().admin_token(), Reason::BadToken),
            (&impostor.admin_token(), Reason::BadToken),
            (&expired.secret, Reason::TokenExpired),
            (&revoked.secret, Reason::TokenRevoked),
        ] {
            let error = error_of(server.send(verb, &path, token, body.clone()).await).await;
            assert_eq!(error.map(|error| error.reason()), Some(reason), "{verb} {path}");
        }
    }
}

#[tokio::test]
async fn every_route_refuses_too_small_a_token() {
    let server = Server::start().await;
    for method in methods().iter().filter(|method| !FOR_ANY_TOKEN.contains(&method.name())) {
        let mut too_small = vec![token(Access::Admin, &["regional"])];
        if !FOR_READERS.contains(&method.name()) {
            too_small.push(token(Access::Read, &[]));
        }
        if method.parent_service().name() != "Data" && !FOR_READERS.contains(&method.name()) {
            too_small.push(token(Access::Write, &[]));
        }
        for (verb, path, body) in routes(method) {
            for token in &too_small {
                let error =
                    error_of(server.send(verb, &path, &token.secret, body.clone()).await).await;
                assert_eq!(error.map(|error| error.reason()), Some(Reason::Forbidden), "{path}");
            }
        }
    }
}

#[tokio::test]
async fn an_open_stream_checks_every_call() {
    let server = Server::start().await;
    let reader = token(Access::Read, &["local"]);
    let client = server.client_with(&reader.secret).await;
    let (local, regional) = (client.partition("local", "p"), client.partition("regional", "p"));
    local.get("k").await.unwrap();
    assert_eq!(local.put("k", "v").await.unwrap_err().reason(), Reason::Forbidden);
    assert_eq!(local.move_to("z0-s0").await.unwrap_err().reason(), Reason::Forbidden);
    assert_eq!(regional.get("k").await.unwrap_err().reason(), Reason::Forbidden);
    assert_eq!(client.keyspaces().await.unwrap().len(), 1);

    revoke(&server, reader.id).await;
    assert_eq!(local.get("k").await.unwrap_err().reason(), Reason::TokenRevoked);
    client.set_token(&server.token).unwrap();
    regional.put("k", "v").await.unwrap();
}

/// A read is checked again when it is answered, so only a write shows whether it was let in.
#[tokio::test]
async fn a_revoked_token_cannot_write_on_its_open_stream() {
    let (server, writer) = (Server::start().await, token(Access::Write, &["local"]));
    let partition = server.client_with(&writer.secret).await.partition("local", "p");
    partition.put("k", "before").await.unwrap();

    revoke(&server, writer.id).await;
    let error = partition.put("k", "after").await.unwrap_err();
    assert_eq!((error.reason(), error.fate()), (Reason::TokenRevoked, Fate::Refused));
    let stored = server.client().await.partition("local", "p").get("k").await.unwrap();
    assert_eq!((stored.version, stored.item.unwrap().value), (1, "before".into()));
}

#[tokio::test]
async fn not_even_an_admin_reaches_the_system_keyspace() {
    let root =
        Server::start().await.client().await.partition(edgeward_node::SYSTEM_KEYSPACE, "root");
    assert_eq!(root.get("catalog").await.unwrap_err().reason(), Reason::BadName);
    assert_eq!(root.delete_partition().await.unwrap_err().reason(), Reason::BadName);
}

#[tokio::test]
async fn every_route_refuses_a_player_of_another_partition() {
    let server = Server::start().await;
    let rule = json!({
        "access": "write", "keyspaces": ["*"], "partitions": ["pp", "*"], "key_prefixes": [""],
    });
    let token = sign(&KEY, "ada", &json!({ "rules": [rule], "rate": 10_000 }));
    // The last two answer each of their parts by itself, which `players` tests.
    let allowed = ["GetTopology", "ListKeyspaces", "Stream", "CreatePartitions"];
    let methods = methods().into_iter().filter(|method| !allowed.contains(&method.name()));
    let reflection = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    for (verb, path, body) in
        methods.flat_map(|it| routes(&it)).chain([("POST", reflection.into(), vec![])])
    {
        let error = error_of(server.send(verb, &path, &token, body).await).await;
        assert_eq!(error.map(|error| error.reason()), Some(Reason::Forbidden), "{path}");
    }
}

#[tokio::test]
async fn health_needs_no_token() {
    let server = Server::start().await;
    assert_eq!(server.send("GET", "/readyz", "", "").await.status(), 200);
    let check = server.send("POST", "/grpc.health.v1.Health/Check", "", frame(&[])).await;
    assert_eq!(error_of(check).await, None);
}

#[tokio::test]
async fn only_an_admin_of_every_keyspace_may_read_a_nodes_own_copy() {
    let server = Server::start().await;
    for (keyspaces, own_copy, is_forbidden) in
        [(&["local"][..], true, true), (&["local"], false, false), (&[], true, false)]
    {
        let body =
            json!({ "keyspace": "local", "partition": "p", "own_copy": own_copy }).to_string();
        let token = token(Access::Admin, keyspaces).secret;
        let error = error_of(server.send("POST", "/v1/export-partition", &token, body).await).await;
        assert_eq!(error.is_some_and(|it| it.reason() == Reason::Forbidden), is_forbidden);
    }
}
