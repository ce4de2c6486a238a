//! A request takes effect once, whatever token its retries come with, and what its caller is told is true.

use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use edgeward_client::api::call::Request;
use edgeward_client::api::{InspectPartitionsRequest, PutRequest};
use edgeward_client::{Client, Fate, Issued, Reason, RequestId, Transaction};
use edgeward_link::Rules;
use edgeward_topology::NodeId;
use futures_util::future::join_all;

use crate::clients::{run, shell};
use crate::clocks::{accept, wrong_by};
use crate::support::{PATIENCE, TestCluster, until};
use crate::tickets::Ticketed;

/// The kinds of token that one subject may hold in turn. The last is a server's.
const GRANTS: [&str; 4] = [
    "--access edit --partition-prefix p/",
    "--access write --partition-prefix p/",
    "--access write --rate 1000",
    "--access write",
];
const HALF_AN_HOUR_MS: i64 = 1_800_000;
const UNKNOWN: &str = r#""request_id_reused" "unknown""#;
const PRIZE: &str = r#""actions":[{"add":{"key":"gold","delta":5}}]"#;

async fn holder(cluster: &TestCluster, subject: &str, grant: &str) -> Client {
    let create = format!("edgeward token create {subject} --keyspace local {grant}");
    let token = String::from_utf8(shell(cluster, &create).stdout).unwrap();
    let builder = Client::builder(cluster.topology().nodes().map(|node| &node.client_address));
    let builder = builder.ca_pem(std::fs::read(cluster.ca_path()).unwrap()).timeout(PATIENCE);
    builder.token(token.trim()).connect().await.unwrap()
}

fn prize() -> Transaction {
    Transaction::new().add("gold", 5)
}

async fn issue(client: &Client, id: RequestId) -> Issued {
    let issue = client.issue("local", Duration::from_secs(3600), prize());
    issue.prefix("p/").request_id(id).birth_zone("z0").await.unwrap()
}

#[tokio::test]
async fn a_retry_gets_the_first_result_whatever_token_its_subject_holds_by_then() {
    let cluster = TestCluster::running(1, &[]);
    let mut clients = Vec::new();
    for grant in GRANTS {
        clients.push(holder(&cluster, "ada", grant).await);
    }
    let (bob, other_server) =
        (holder(&cluster, "bob", GRANTS[1]).await, holder(&cluster, "lobby", GRANTS[3]).await);
    let eve = holder(&cluster, "eve", GRANTS[0]).await;
    let of = |client: &Client| client.partition("local", "p/guild");
    of(&bob).put("gold", "0").await.unwrap();
    for (first, grant) in clients.iter().zip(GRANTS) {
        let id = RequestId::generate();
        let version = of(first).transact(prize()).request_id(id).await.unwrap().version;
        // Only servers share their IDs, and a retry as a player shares nothing.
        for later in &clients[..3] {
            assert_eq!(of(later).transact(prize()).request_id(id).await.unwrap().version, version);
        }
        let is_shared = of(&other_server).outcome(id).await.unwrap().outcome.is_some();
        assert_eq!(is_shared, grant == GRANTS[3]);
        assert_eq!(of(&bob).outcome(id).await.unwrap().outcome, None);
        // The very write that another has made might be its repeat.
        let write = format!(r#""partition":"p/guild","request_id":"{id}",{PRIZE}"#);
        assert_eq!(refusal(&cluster, "bob", "transact", &write), UNKNOWN);
        assert_eq!(of(&bob).outcome(id).await.unwrap().outcome, None);
        let own = || Transaction::new().add("gold", 6);
        assert_eq!(of(&bob).transact(own()).request_id(id).await.unwrap().version, version + 1);
        for later in &clients {
            assert!(of(later).outcome(id).await.unwrap().outcome.is_some(), "{grant}");
            assert_eq!(of(later).transact(prize()).request_id(id).await.unwrap().version, version);
        }
        assert!(
            of(&other_server).outcome(id).await.unwrap().outcome.is_some(),
            "it was a server last"
        );
        // That has given other players nothing, and has taken nothing from them.
        assert_eq!(of(&eve).outcome(id).await.unwrap().outcome, None);
        assert_eq!(of(&bob).transact(own()).request_id(id).await.unwrap().version, version + 1);
        assert_eq!(of(&eve).put("k", "v").request_id(id).await.unwrap().version, version + 2);
    }

    for first in &clients[1..] {
        let id = RequestId::generate();
        // Another player is first with the ID, in the same registry and with the same terms.
        let squatter = bob.issue("local", Duration::from_secs(3600), prize().add("fee", 1));
        let squatter = squatter.prefix("p/").request_id(id).birth_zone("z0").await.unwrap();
        let issued = issue(first, id).await;
        assert_ne!(issued.partition.name(), squatter.partition.name());
        for later in &clients[1..] {
            let again = issue(later, id).await;
            assert_eq!(again.partition.name(), issued.partition.name());
            assert_eq!(again.written.version, issued.written.version);
        }
    }
    let id = RequestId::generate();
    let (first, again) = (issue(&clients[3], id).await, issue(&other_server, id).await);
    assert_eq!(first.partition.name(), again.partition.name());
}

/// One attempt over HTTP, to which no SDK adds an ID or a retry.
fn post(cluster: &TestCluster, token: &str, method: &str, fields: &str) -> serde_json::Value {
    let node = &cluster.topology().nodes().next().unwrap().client_address;
    let curl = format!(r#"curl -s --cacert "$EDGEWARD_CA" -H "Authorization: Bearer {token}""#);
    let keyspace = if method == "trade" { "" } else { r#""keyspace":"local","# };
    let json = format!(r#"{{{keyspace}"timeout_ms":{},{fields}}}"#, PATIENCE.as_millis());
    let said = shell(cluster, &format!("{curl} https://{node}/v1/{method} -d '{json}'")).stdout;
    serde_json::from_slice(&said).unwrap()
}

/// Like [`post`], until the answer is not one that a busy machine could cause.
fn insist(cluster: &TestCluster, token: &str, method: &str, fields: &str) -> serde_json::Value {
    let mut said = serde_json::Value::Null;
    until("a final answer", || {
        said = post(cluster, token, method, fields);
        said["error"]["fate"] != "retry" && said["error"]["reason"] != "timed_out"
    });
    said
}

/// Of a player's call.
fn refusal(cluster: &TestCluster, subject: &str, method: &str, fields: &str) -> String {
    let token = format!("$(edgeward token create {subject} --keyspace local {})", GRANTS[1]);
    let error = &insist(cluster, &token, method, fields)["error"];
    format!("{} {}", error["reason"], error["fate"])
}

#[test]
fn a_repeat_undoes_no_later_move_or_unpin_that_came_without_an_id() {
    let cluster = TestCluster::running(1, &[]);
    let call = |method, fields: &str| insist(&cluster, "$EDGEWARD_TOKEN", method, fields);
    for (name, method, later) in [("a", "pin", ""), ("b", "move", r#","site":"z0-s2""#)] {
        run(&cluster, 0, &format!("edgeward put local/{name} k v --site z0-s0"));
        let first = format!(r#""partition":"{name}","site":"z0-s1","move_id":7"#);
        assert_eq!(call(method, &first)["site"], "z0-s1");
        assert_eq!(call(method, &format!(r#""partition":"{name}"{later}"#)).get("error"), None);
        assert_eq!(call(method, &first)["error"]["reason"], "overtaken", "{method}");
    }
}

#[tokio::test]
async fn a_server_that_repeats_anothers_request_and_becomes_a_player_makes_nothing_twice() {
    let cluster = TestCluster::running(1, &[]);
    let lobby = holder(&cluster, "lobby", GRANTS[3]).await;
    let (server, player) =
        (holder(&cluster, "ada", GRANTS[3]).await, holder(&cluster, "ada", GRANTS[1]).await);
    let pay = async |client: &Client, id| {
        client.partition("local", "p/bank").transact(prize()).request_id(id).await.unwrap().version
    };
    for (round, order) in (1..).zip([[&lobby, &server, &player], [&player, &server, &lobby]]) {
        let id = RequestId::generate();
        for client in order {
            assert_eq!(pay(client, id).await, round);
        }
    }
    let id = RequestId::generate();
    let first = issue(&lobby, id).await;
    for client in [&server, &player] {
        let again = issue(client, id).await;
        assert_eq!((again.partition.name(), again.written.version), (first.partition.name(), 1));
    }

    let id = RequestId::generate();
    let first = issue(&player, id).await;
    for client in [&server, &lobby] {
        assert_eq!(issue(client, id).await.partition.name(), first.partition.name());
    }

    // None of its attempts as a server has arrived, so it could be any player.
    let id = RequestId::generate();
    assert_eq!(pay(&lobby, id).await, 3);
    let write = format!(r#""partition":"p/bank","request_id":"{id}",{PRIZE}"#);
    assert_eq!(refusal(&cluster, "ada", "transact", &write), UNKNOWN);
    assert_eq!(pay(&server, id).await, 3);
    let first = issue(&lobby, id).await;
    let terms = format!(r#""prefix":"p/","zone":"z0","lifetime_ms":3600000,"request_id":"{id}""#);
    for actions in [PRIZE, &PRIZE.replace('5', "6")] {
        let call = format!("{terms},{actions}");
        assert_eq!(refusal(&cluster, "ada", "issue-partition", &call), UNKNOWN);
    }
    assert_eq!(first.partition.get("gold").await.unwrap().version, 1);
    assert_eq!(issue(&server, id).await.partition.name(), first.partition.name());
}

#[tokio::test]
async fn a_player_that_was_first_holds_no_server_back_and_keeps_its_own_result_as_a_server() {
    let cluster = TestCluster::running(1, &[]);
    let lobby = holder(&cluster, "lobby", GRANTS[3]).await;
    let (server, player) =
        (holder(&cluster, "ada", GRANTS[3]).await, holder(&cluster, "ada", GRANTS[1]).await);
    let id = RequestId::generate();
    let mut answers = Vec::new();
    for client in [&player, &lobby, &server, &player, &lobby] {
        let write = if std::ptr::eq(client, &lobby) { prize().add("fee", 1) } else { prize() };
        let paid = client.partition("local", "p/bank").transact(write.clone()).request_id(id).await;
        let game = client.issue("local", Duration::from_secs(3600), write).prefix("p/");
        let game = game.request_id(id).birth_zone("z0").await.unwrap();
        answers.push((paid.unwrap().version, game.partition.name().clone()));
    }
    let (adas, lobbys) = (answers[0].clone(), answers[1].clone());
    assert!((adas.0, lobbys.0) == (1, 2) && adas.1 != lobbys.1);
    assert_eq!(answers[2..], [adas.clone(), adas, lobbys]);
}

#[tokio::test]
async fn whoever_repeats_a_players_issue_is_given_its_match_and_makes_no_second() {
    let cluster = TestCluster::running(1, &[]);
    let mut others = Vec::new();
    for (subject, grant) in [("bob", 1), ("lobby", 3), ("eve", 2), ("bob", 3), ("ada", 3)] {
        others.push(holder(&cluster, subject, GRANTS[grant]).await);
    }
    for grant in &GRANTS[1..3] {
        let (ada, id) = (holder(&cluster, "ada", grant).await, RequestId::generate());
        let first = issue(&ada, id).await;
        for client in others.iter().chain([&ada]).chain(&others) {
            let again = issue(client, id).await;
            assert_eq!(
                (again.partition.name(), &again.written),
                (first.partition.name(), &first.written)
            );
        }
        assert_eq!(first.partition.get("gold").await.unwrap().version, 1);
    }
}

#[test]
fn a_write_or_a_trade_that_a_narrow_token_has_made_is_not_paid_again_under_its_id() {
    let cluster = TestCluster::running(1, &[]);
    let token = |who, grant| format!("$(edgeward token create {who} --keyspace local {grant})");
    let part = |name| format!(r#""keyspace":"local","partition":"p/{name}",{PRIZE}"#);
    let calls = [
        ("transact", format!(r#""partition":"p/ada",{PRIZE}"#)),
        ("trade", format!(r#""parts":[{{{}}},{{{}}}]"#, part("ada"), part("bob"))),
    ];
    run(&cluster, 0, "edgeward put local/p/ada gold 0 && edgeward put local/p/bob gold 0");
    for (first, (method, call)) in
        GRANTS[..3].iter().flat_map(|it| calls.iter().map(move |call| (it, call)))
    {
        let call = format!(r#""request_id":"{}",{call}"#, RequestId::generate());
        assert_eq!(insist(&cluster, &token("first", *first), method, &call).get("error"), None);
        for second in &GRANTS[2..] {
            let error = &insist(&cluster, &token("second", *second), method, &call)["error"];
            assert_eq!(format!("{} {}", error["reason"], error["fate"]), UNKNOWN, "{first}");
        }
    }
    for (name, gold) in [("ada", "30"), ("bob", "15")] {
        let read = format!(r#""partition":"p/{name}","key":"gold""#);
        assert_eq!(insist(&cluster, "$EDGEWARD_TOKEN", "get", &read)["item"]["value"], gold);
    }
}

#[tokio::test]
async fn a_late_retry_with_the_other_kind_of_token_is_not_told_that_its_running_match_has_finished()
{
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let grants = [GRANTS[1], GRANTS[3]].map(|grant| format!("--keyspace game {grant}"));
    let clients = join_all(grants.iter().map(|grant| holder(&cluster, "ada", grant))).await;
    let issue = |client: &Client, id| {
        let issue = client.issue("game", Duration::from_secs(3600), prize());
        issue.prefix("p/").request_id(id).birth_zone("z0")
    };
    let mut calls = Vec::new();
    for first in &clients {
        let id = RequestId::generate();
        calls.push((first, id, issue(first, id).await.unwrap().partition));
    }
    let deadline = Instant::now() + PATIENCE;
    for (first, id, game) in calls {
        while issue(first, id).await.is_ok() {
            assert!(Instant::now() < deadline, "the result was never forgotten");
            game.put("move", "e4").await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        for later in &clients {
            let error = issue(later, id).await.map(drop).unwrap_err();
            assert_eq!((error.reason(), error.fate()), (Reason::RequestIdExpired, Fate::Unknown));
        }
    }
}

/// A lobby, and one subject with a server's token and with a player's, in a new keyspace.
async fn in_game(cluster: &TestCluster, result_ttl: &str) -> [Client; 3] {
    cluster.run(&format!("keyspace create game --result-ttl {result_ttl}"));
    let of = |subject, kind: usize| async move {
        holder(cluster, subject, &format!("--keyspace game {}", GRANTS[kind])).await
    };
    [of("lobby", 3).await, of("ada", 3).await, of("ada", 1).await]
}

/// The name, or the first error that a busy machine could not cause.
async fn name_for(client: &Client, id: RequestId) -> Result<Bytes, Reason> {
    name_for_write(client, id, prize()).await
}

async fn name_for_write(
    client: &Client,
    id: RequestId,
    first: Transaction,
) -> Result<Bytes, Reason> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let issue = client.issue("game", Duration::from_secs(3600), first.clone()).prefix("p/");
        let issue = issue.request_id(id).birth_zone("z0").timeout(Duration::from_secs(2));
        match issue.await.map_err(|error| error.reason()) {
            Err(Reason::TimedOut | Reason::Unavailable | Reason::Overloaded)
                if Instant::now() < deadline => {}
            answer => return answer.map(|it| it.partition.name().clone()),
        }
    }
}

fn until_unlisted(cluster: &TestCluster, name: &[u8]) {
    let name = str::from_utf8(name).unwrap();
    until("its entry goes", || !cluster.run("ls game").to_string().contains(name));
}

/// The registry usually forgets an ID as the entry of its match goes. Here the ID is timely again by then.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_becomes_a_player_makes_no_second_match_after_the_first_has_retired_early() {
    let cluster = TestCluster::running(3, &[]);
    let ([lobby, server, player], id) = (in_game(&cluster, "20m").await, RequestId::generate());
    let first = name_for(&lobby, id).await.unwrap();
    assert_eq!(name_for(&server, id).await.unwrap(), first);
    let admin = cluster.client_at("z1-s0").await;
    let game = admin.partition("game", first.clone());
    game.pin("z1-s0").await.unwrap();
    cluster.until_settled();
    game.delete_partition().await.unwrap();

    cluster.zone("z0").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let others = [cluster.zone("z1"), cluster.zone("z2")].concat();
    accept(&cluster, &others, HALF_AN_HOUR_MS);
    cluster.set_rules(&wrong_by(HALF_AN_HOUR_MS, &others)).unwrap();
    let deadline = Instant::now() + PATIENCE;
    let (keyspace, partitions) = ("game".into(), vec![first.clone()]);
    let inspect = InspectPartitionsRequest { keyspace, partitions, ..Default::default() };
    let record = async |node: &NodeId| {
        let mut node = admin.cluster(Some(node.0.into())).await.ok()?;
        node.inspect_partitions(inspect.clone()).await.ok()?.into_inner().records.pop()
    };
    loop {
        // Followers may never hear that the last slot is committed, so their logs must show it.
        let records = join_all(cluster.zone("z1").iter().map(record)).await;
        let all = || records.iter().flatten();
        let holders = |slot| all().filter(|it| it.applied.max(it.last_logged) >= slot).count();
        if all().any(|it| it.leading && it.copy.is_none() && holders(it.applied) == 3) {
            break;
        }
        assert!(Instant::now() < deadline, "the match never retired: {records:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let now = || UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let is_right = |seconds: f64| seconds < now() + 60.0;
    // A metric from before the jump must not pass for its end.
    others
        .iter()
        .for_each(|node| cluster.until_metric(*node, "agreed_time_seconds", |it| !is_right(it)));
    accept(&cluster, &others, 0);
    cluster.set_rules(&Rules::harmless()).unwrap();
    others.iter().for_each(|node| cluster.until_metric(*node, "agreed_time_seconds", is_right));
    cluster.start_and_wait();
    until_unlisted(&cluster, &first);
    assert_eq!(name_for(&player, id).await, Err(Reason::RequestIdReused));
}

/// An idle match forgets no ID, however old.
#[tokio::test]
async fn a_late_retry_is_not_given_a_servers_match_once_its_own_has_retired() {
    let cluster = TestCluster::running(1, &[]);
    let ([lobby, server, player], id) = (in_game(&cluster, "5s").await, RequestId::generate());
    let own = name_for(&player, id).await.unwrap();
    let lobbys = name_for_write(&lobby, id, prize().add("fee", 1)).await.unwrap();
    assert_ne!(own, lobbys);
    assert_eq!(name_for(&server, id).await.unwrap(), own);
    lobby.partition("game", own.clone()).delete_partition().await.unwrap();
    until_unlisted(&cluster, &own);
    for client in [&player, &server] {
        let answer = name_for(client, id).await;
        assert!(matches!(answer, Err(Reason::Finished | Reason::RequestIdExpired)), "{answer:?}");
    }
}

/// Its lookups must need no more than the birth does.
#[tokio::test]
async fn a_player_is_issued_a_name_while_the_other_zones_are_dark() {
    let cluster = TestCluster::running(3, &[]);
    let [lobby, _, player] = in_game(&cluster, "20m").await;
    name_for(&lobby, RequestId::generate()).await.unwrap();
    cluster.until_settled();
    for node in [cluster.zone("z1"), cluster.zone("z2")].concat() {
        cluster.kill(node).unwrap();
    }
    for client in [&lobby, &player] {
        let id = RequestId::generate();
        let name = name_for(client, id).await.unwrap();
        assert_eq!(name_for(client, id).await, Ok(name));
    }
}

/// Each attempt first looks for the name, which another attempt is about to be given.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_players_attempts_that_overlap_all_get_one_running_match() {
    let cluster = TestCluster::running(3, &[]);
    let [_, server, _] = in_game(&cluster, "20m").await;
    let player = holder(&cluster, "ada", &format!("--keyspace game {}", GRANTS[2])).await;
    for round in 0..48 {
        let id = RequestId::generate();
        let attempt = async |at: u64| {
            tokio::time::sleep(Duration::from_millis(at * (round % 4))).await;
            let client = if round % 3 == 0 && at % 2 == 1 { &server } else { &player };
            let name = name_for(client, id).await.unwrap();
            let gold = client.partition("game", name.clone()).get("gold").await.unwrap();
            (name, format!("{gold:?}"))
        };
        let answers = join_all((0..6).map(attempt)).await;
        assert!(answers.iter().all(|it| *it == answers[0]), "{answers:?}");
    }
}

/// A server may take its IDs from players, and the name that a player is issued shows its private ID.
#[tokio::test]
async fn a_player_that_chooses_one_of_a_servers_ids_reads_no_result_and_uses_up_no_other_id() {
    let cluster = TestCluster::running(1, &[]);
    let lobby = holder(&cluster, "lobby", GRANTS[3]).await;
    let eve = holder(&cluster, "eve", GRANTS[1]).await;
    let bank = |client: &Client| client.partition("local", "p/bank");
    let next = RequestId::generate();
    let name = issue(&eve, next).await.partition.name().clone();
    let digits = str::from_utf8(&name[name.len() - 32..]).unwrap();
    let chosen = RequestId(u128::from_str_radix(digits, 16).unwrap());

    assert_eq!(bank(&lobby).transact(prize()).request_id(chosen).await.unwrap().version, 1);
    let read = bank(&eve).outcome(next).await.unwrap().outcome;
    let own = bank(&eve).put("k", "v").request_id(next).await.map(|it| it.version).ok();
    let fine = bank(&lobby).put("fine", "1").request_id(next).await.map(|it| it.version).ok();
    assert_eq!((read, own, fine), (None, Some(2), Some(3)));
    assert_eq!(bank(&lobby).transact(prize()).request_id(chosen).await.unwrap().version, 1);
}

#[tokio::test]
async fn a_player_with_a_prefix_creates_nothing_and_gets_its_result_after_the_match() {
    let cluster = TestCluster::running(1, &[]);
    let (server, ada) = (cluster.client().await, holder(&cluster, "ada", GRANTS[0]).await);
    let refused = ada.partition("local", "p/new").put("k", "v").await.unwrap_err();
    assert_eq!((refused.reason(), refused.fate()), (Reason::NoSuchPartition, Fate::Refused));
    // With an ID of the caller's own, that refusal says nothing of an earlier call.
    let (keyspace, request_id) = ("local".into(), RequestId::generate().to_bytes());
    let (partition, key) = ("p/new".into(), "k".into());
    let put = PutRequest { keyspace, partition, request_id, key, ..PutRequest::default() };
    let (done, result) = tokio::sync::oneshot::channel();
    ada.start(Request::Put(put), PATIENCE, |result| drop(done.send(result)));
    assert_eq!(result.await.unwrap().unwrap_err().fate(), Fate::Unknown);

    let (game, id) = (issue(&server, RequestId::generate()).await.partition, RequestId::generate());
    let play =
        |ada: Client| ada.partition("local", game.name().clone()).put("move", "e4").request_id(id);
    let version = play(ada).await.unwrap().version;
    game.delete_partition().await.unwrap();
    assert_eq!(play(holder(&cluster, "ada", GRANTS[0]).await).await.unwrap().version, version);
}

/// A script that runs a command into a pipe whose reader has gone already.
fn unread(line: &str) -> String {
    let pipe = "mkfifo $OUT/pipe; exec 4<>$OUT/pipe 3>$OUT/pipe 4<&-; rm $OUT/pipe";
    format!("{pipe}; edgeward {line} >&3")
}

#[test]
fn an_exit_code_says_whether_anything_was_changed() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 4, "edgeward txn local/a 'add gold 5' > /dev/full");
    run(&cluster, 1, "edgeward txn local/a --if 'gold > 5' 'add gold 5' > /dev/full");
    let closed = |line: &str| format!("{} 2>&3", unread(line));
    run(&cluster, 3, &closed("txn local/a --if 'gold > 5' 'add gold 5'"));
    run(&cluster, 3, &closed("get local/a hat"));
    run(&cluster, 0, &closed("watch local/a --snapshot"));
    run(&cluster, 0, &closed("put local/a hat red"));
    run(&cluster, 1, &closed("txn local/a 'add hat 1' --json"));

    let import = |lines: &str| format!("{{ {lines}; }} | edgeward import local");
    let good = r#"seq -f '{"partition":"b","key":"k%06g","value":"v"}' 100000"#;
    run(&cluster, 4, "edgeward backup create local --to $OUT/saved > /dev/full");
    run(&cluster, 4, "edgeward signing-key generate $OUT/new.key > /dev/full");
    let certs = "edgeward certs issue --topology $OUT/topology.toml --secrets $OUT/other";
    run(&cluster, 0, &certs.replace("issue", "init"));
    run(&cluster, 1, &format!("{certs} --id 99"));
    run(&cluster, 4, &format!("{certs} --id 0 --id 99"));
    run(&cluster, 1, &import("echo oops"));
    run(&cluster, 4, &import(&format!("{good}; echo oops")));
}

#[test]
fn the_commands_that_change_files_exit_with_4_once_they_have_begun() {
    let cluster = TestCluster::running(1, &[]);
    let init =
        "edgeward init --topology $OUT/topology.toml --listen 127.0.0.1:0 --secrets $OUT/new";
    run(&cluster, 4, &format!("{init} > /dev/full"));
    run(&cluster, 1, init);
    run(&cluster, 4, &format!("{init}er --ttl 1ms"));
    let here =
        "edgeward init --topology $OUT/topology.toml --here $OUT/there/{node} --secrets $OUT/keys";
    run(&cluster, 0, here);

    run(&cluster, 1, "edgeward disk adopt --data $OUT/nowhere");
    run(&cluster, 0, &unread("disk inspect --data $OUT/there/n1"));
    run(&cluster, 1, "edgeward disk inspect --data $OUT/there/n1 > /dev/full");
    let prune = "disk prune --yes --data $OUT/n1/data";
    run(&cluster, 0, "mkdir $OUT/n1/data/remains-1");
    run(&cluster, 2, &format!("edgeward {prune} --force"));
    // It is refused, with nothing changed, until the nodes have counted their partitions.
    let once_allowed = |line: &str| {
        let mut code = None;
        until("the nodes' counts", || {
            code = shell(&cluster, line).status.code();
            code != Some(1)
        });
        code
    };
    assert_eq!(once_allowed(&unread(prune)), Some(0));
    run(&cluster, 0, "test ! -e $OUT/n1/data/remains-1");
    run(&cluster, 0, "mkdir $OUT/n1/data/remains-1; touch $OUT/n1/data/remains-2");
    assert_eq!(once_allowed(&format!("edgeward {prune}")), Some(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn attempts_that_race_under_different_tokens_take_effect_once() {
    let cluster = TestCluster::running(1, &[]);
    let mut clients = Vec::new();
    for grant in &GRANTS[2..] {
        clients.push(holder(&cluster, "ada", grant).await);
    }
    for round in 1..=20 {
        let id = RequestId::generate();
        let pay = |client: &Client| client.partition("local", "p/bank").transact(prize());
        let paid = join_all(clients.iter().map(|it| pay(it).request_id(id).into_future())).await;
        assert!(paid.into_iter().all(|it| it.unwrap().version == round));
        let issued = join_all(clients.iter().map(|it| issue(it, id))).await;
        assert_eq!(issued[0].partition.name(), issued[1].partition.name());
        assert!(issued.iter().all(|it| it.written.version == 1));
    }
}

#[test]
fn a_repeat_on_the_command_line_names_its_zone_and_stays_in_doubt() {
    let cluster = TestCluster::running(1, &[]);
    let id = RequestId::generate();
    let issue = format!("edgeward issue local --lifetime 1h --request-id {id}");
    assert!(run(&cluster, 2, &issue).contains("--birth-zone"));
    run(&cluster, 0, &format!("{issue} --birth-zone z0"));
    let nowhere = "--address 127.0.0.1:1 --timeout 100ms";
    let said = run(&cluster, 4, &format!("{issue} --birth-zone z0 {nowhere}"));
    assert!(said.contains(&format!("--request-id {id} --birth-zone z0")), "{said}");
    run(&cluster, 4, &format!("edgeward put local/a k v --request-id {id} {nowhere}"));
    run(&cluster, 1, &format!("edgeward put local/a k v {nowhere}"));

    // A rejection is the ID's own result.
    run(&cluster, 0, "edgeward put local/a hat red");
    let id = RequestId::generate();
    run(&cluster, 1, &format!("edgeward txn local/a 'add hat 1' --request-id {id}"));
}

#[tokio::test]
async fn a_transfer_outlives_an_open_range_delete_and_a_copy_of_it_is_warned_of() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let (ada, bob) = (client.partition("local", "ada"), client.partition("local", "bob"));
    ada.put("sword", "+2").await.unwrap();
    bob.put("slot/7", "hat").await.unwrap();
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let transfer = ada.begin_with_ticket(sword, &bob, "sword").await;
    run(&cluster, 0, "edgeward keyspace create copy; edgeward backup create local --to $OUT/saved");
    let copies = [
        "edgeward export local --partition ada | edgeward import copy",
        "edgeward export local --partition ada --to $OUT/ada; edgeward import copy $OUT/ada",
        "edgeward restore $OUT/saved/* --into restored --partition ada",
    ];
    for copy in copies {
        assert!(run(&cluster, 1, copy).contains(&transfer.id), "{copy}");
        let accepted = run(&cluster, 0, &format!("{copy} --accept-loss"));
        assert!(
            accepted.contains("1 tickets and parcels") || accepted.contains(&transfer.id),
            "{copy}"
        );
    }
    for range in ["bob --start slot/5", "ada --prefix '~'"] {
        assert!(run(&cluster, 1, &format!("edgeward del local/{range}")).contains("~transfer/"));
    }
    for name in ["ada", "bob"] {
        assert!(
            run(&cluster, 1, &format!("edgeward del local/{name} --all")).contains(&transfer.id)
        );
    }
    assert_eq!(bob.count("").await.unwrap().count, 2);
    transfer.finish().await.unwrap();
    assert!(bob.get("sword").await.unwrap().item.is_some());

    bob.put("~transfer/in/stray", "").await.unwrap();
    run(&cluster, 0, "edgeward del local/bob --prefix '~transfer/in/'");
    run(&cluster, 0, "edgeward del local/bob --start slot/5");
    assert_eq!(bob.count("").await.unwrap().count, 0);
}

#[tokio::test]
async fn a_parcel_stops_a_deletion_and_its_receipt_does_not() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let (ada, bob) = (client.partition("local", "ada"), client.partition("local", "bob"));
    ada.put("sword", "+2").await.unwrap();
    let sword = ada.get("sword").await.unwrap().item.unwrap();
    let transfer = ada.begin_transfer(sword, &bob, "sword").await.unwrap();
    assert!(run(&cluster, 1, "edgeward del local/ada --start a").contains("~transfer/"));
    assert!(run(&cluster, 1, "edgeward del local/ada --all").contains(&transfer.id));
    transfer.finish().await.unwrap();
    run(&cluster, 0, "edgeward del local/ada --start a");
    assert_eq!(ada.count("").await.unwrap().count, 0);
}

/// A node of a test build stops if its turn takes a request that is newer than the turn's time.
#[tokio::test(flavor = "multi_thread")]
async fn no_write_is_stamped_with_a_time_from_before_it_arrived() {
    let cluster = TestCluster::running(1, &["--apart-threads"]);
    let lock_often = async |chest: u32| {
        let chest = cluster.client().await.partition("local", format!("chest-{chest}"));
        for _ in 0..100 {
            chest.put_for("lock", "ada", Duration::from_secs(3600)).await.unwrap();
            join_all((0..8).map(|_| chest.get("lock").into_future())).await;
        }
    };
    join_all((0..16).map(lock_often)).await;
    assert!((0..3).all(|node| !cluster.log(NodeId(node)).contains("newer than its turn")));
}

#[tokio::test]
async fn an_issue_keeps_its_id_from_other_calls_whether_or_not_it_is_rejected() {
    let cluster = TestCluster::running(1, &[]);
    let bad = || Transaction::new().put("gold", "much").add("gold", 1);
    for grant in [GRANTS[1], GRANTS[3]] {
        let client = holder(&cluster, "ada", grant).await;
        let ask = async |id, prefix, seconds, first| {
            let issue = client.issue("local", Duration::from_secs(seconds), first);
            issue.prefix(prefix).request_id(id).birth_zone("z0").await.err().map(|it| it.reason())
        };
        let (rejected, reused) = (Some(Reason::NotAnInteger), Some(Reason::RequestIdReused));
        let id = RequestId::generate();
        assert_eq!(ask(id, "p/", 600, bad()).await, rejected);
        assert_eq!(ask(id, "p/", 600, prize()).await, reused);
        assert_eq!(ask(id, "p/", 601, bad()).await, reused);
        assert_eq!(ask(id, "p/", 600, bad()).await, rejected);

        let id = RequestId::generate();
        assert_eq!(ask(id, "p/", 600, prize()).await, None);
        assert_eq!(ask(id, "p/", 600, bad()).await, reused);
        assert_eq!(ask(id, "p/", 601, prize()).await, reused);
        assert_eq!(ask(id, "p/other", 600, prize()).await, reused);
        assert_eq!(ask(id, "p/", 600, prize()).await, None);
    }
}
