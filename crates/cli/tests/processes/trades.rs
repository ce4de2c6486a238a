//! Transactions across partitions, as their callers meet them.

use crate::clients::{check_with_refusals, run};
use crate::support::TestCluster;

const SALE: &str = "trade --if 'local/bob: gold >= 30' --if 'local/ada: exists sword' \
                    'local/bob: add gold -30' 'local/ada: add gold 30' 'local/ada: del sword'";

#[test]
fn a_trade_applies_whole_or_says_why_not() {
    let cluster = TestCluster::running(1, &[]);
    let crowd: String = (0..33).map(|it| format!(" 'local/{it}: get gold'")).collect();
    check_with_refusals(
        &cluster,
        &[
            ("put local/ada sword sharp", 0, ""),
            (SALE, 3, "'local/bob: gold >= 30' does not hold"),
            ("put local/bob gold 100", 0, ""),
            (SALE, 0, "70"),
            (SALE, 3, "'local/ada: exists sword' does not hold"),
            ("trade 'local/bob: add gold 1' 'nowhere/ada: add gold 1'", 1, "no keyspace"),
            (
                "trade 'local/bob: add gold 1' 'local/eve: put a b' 'local/eve: add a 1'",
                1,
                "action 2",
            ),
            (&format!("trade{crowd}"), 1, "32 parts"),
            ("trade --decider local/bob 'local/ada: add gold 1' 'local/bob: add gold 0'", 0, "31"),
            ("trade --decider local/eve 'local/bob: add gold 1'", 1, "one of its parts"),
            ("trade 'local/bob: get gold' 'local/nobody: get gold'", 0, "70"),
        ],
    );
    assert!(!run(&cluster, 0, "edgeward ls local").contains("nobody"));
}

/// The first call is as a node of the last release would take it.
#[test]
fn below_level_4_a_repeat_that_chooses_a_decider_gets_the_result_of_a_call_that_lost_its_choice() {
    let cluster = TestCluster::running(1, &["--pretend-level", "3"]);
    let (pay, id) = (
        "trade 'local/ada: add gold -7' 'local/bob: add gold 7'",
        edgeward_client::RequestId::generate(),
    );
    check_with_refusals(
        &cluster,
        &[
            (&format!("{pay} --request-id {id}"), 0, "Done"),
            (&format!("{pay} --request-id {id} --decider local/bob"), 0, "Done"),
            (&format!("{pay} --decider local/bob"), 1, "level 4"),
        ],
    );
    assert_eq!(run(&cluster, 0, "edgeward get local/bob gold"), "7\n");
}

#[test]
fn a_match_cannot_decide_for_a_name_that_outlasts_it() {
    let cluster = TestCluster::running(1, &[]);
    let issued = run(&cluster, 0, "edgeward issue local --lifetime 1h 'put prize 5'");
    let issued = issued.trim();
    let trade = format!("trade --decider {issued} '{issued}: del prize' 'local/ada: add gold 5'");
    check_with_refusals(
        &cluster,
        &[(&trade, 1, "outlast"), (&format!("get {issued} prize"), 0, "5")],
    );
}

#[test]
fn a_token_must_allow_every_part_and_a_repeat_over_http_applies_once() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward keyspace create other");
    let node = &cluster.topology().nodes().next().unwrap().client_address;
    let id = edgeward_client::RequestId::generate();
    let pay = |rules: &str, keyspace: &str, name: &str| {
        let actions = serde_json::json!([{ "add": { "key": "gold", "delta": 5 } }]);
        let parts = [("local", "ada"), (keyspace, name)].map(|(keyspace, name)| {
            serde_json::json!({ "keyspace": keyspace, "partition": name, "actions": actions })
        });
        let body = serde_json::json!({ "parts": parts });
        let curl = format!(
            r#"curl -s --cacert "$EDGEWARD_CA" -H "Authorization: Bearer $(edgeward token create ada {rules})""#
        );
        run(
            &cluster,
            0,
            &format!("{curl} -H 'Idempotency-Key: {id}' https://{node}/v1/trade -d '{body}'"),
        )
    };
    let (server, player) =
        ("--access write --keyspace local", "--access edit --keyspace local --partition ada");
    for (rules, keyspace, name, expected) in [
        (server, "other", "bob", "forbidden"),
        (player, "local", "bob", "forbidden"),
        (server, "local", "ada", "malformed"),
        (server, "local", "bob", r#""applied":true"#),
        (server, "local", "bob", r#""applied":true"#),
    ] {
        let said = pay(rules, keyspace, name);
        assert!(said.contains(expected), "{rules}, {keyspace}/{name}: {said}");
    }
    assert_eq!(
        run(&cluster, 0, "edgeward get local/ada gold; edgeward get local/bob gold"),
        "5\n5\n"
    );
}

#[test]
fn a_players_trade_is_not_refused_for_the_debt_of_its_own_first_part() {
    let cluster = TestCluster::running(1, &[]);
    let rules = "--access write --keyspace local --partition-prefix ada/ --rate 5";
    let parts = format!("'local/ada/a: put map {}' 'local/ada/b: add gold 7'", "x".repeat(100_000));
    let line =
        format!("EDGEWARD_TOKEN=$(edgeward token create ada {rules}) edgeward trade {parts}");
    assert!(run(&cluster, 0, &line).contains('7'));
}

#[test]
fn an_outcome_shows_nothing_of_a_keyspace_that_its_token_may_not_read() {
    look_up_trades_with_a_narrow_token(&[]);
}

#[test]
#[should_panic(expected = "\"failed_condition\":0")]
fn open_bug_an_outcome_hides_another_keyspaces_failure_before_finalize_too() {
    look_up_trades_with_a_narrow_token(&["--pretend-level", "4"]);
}

fn look_up_trades_with_a_narrow_token(node_args: &[&str]) {
    let cluster = TestCluster::running(1, node_args);
    run(&cluster, 0, "edgeward keyspace create vault && edgeward put vault/ada card 4711-0815");
    let node = &cluster.topology().nodes().next().unwrap().client_address;
    let id = edgeward_client::RequestId::generate().to_string();
    let call = |rules: &str, method: &str, body: &serde_json::Value| {
        let token = format!("Authorization: Bearer $(edgeward token create shop {rules})");
        let curl = format!(r#"curl -s --cacert "$EDGEWARD_CA" -H "{token}""#);
        let reply = run(&cluster, 0, &format!("{curl} https://{node}/v1/{method} -d '{body}'"));
        let reply = reply.lines().find(|line| line.starts_with('{')).unwrap();
        serde_json::from_str::<serde_json::Value>(reply).unwrap()
    };
    let trade = serde_json::json!({ "request_id": id, "parts": [
        { "keyspace": "local", "partition": "shop", "actions": [{ "put": { "key": "sold" } }] },
        { "keyspace": "vault", "partition": "ada", "actions": [{ "get": { "key": "card" } }] },
    ] });
    let both = "--access write --keyspace local --keyspace vault";
    let results = call(both, "trade", &trade)["results"].take();
    assert_eq!(results.as_array().unwrap().len(), 2);
    assert_eq!(results[1]["got"]["item"]["value"], "4711-0815");
    let lookup = serde_json::json!({ "keyspace": "local", "partition": "shop", "request_id": id });
    assert_eq!(call(both, "outcome", &lookup)["written"]["results"], results);
    let narrow = call("--access read --keyspace local", "outcome", &lookup);
    assert_eq!(narrow["error"]["reason"], "forbidden", "{narrow}");

    for (failing, is_shown) in [(0, true), (1, false)] {
        let (id, mut trade) = (edgeward_client::RequestId::generate().to_string(), trade.clone());
        trade["request_id"] = id.clone().into();
        trade["parts"][failing]["conditions"] =
            serde_json::json!([{ "key": "ban", "exists": true }]);
        let failed = call(both, "trade", &trade);
        assert_eq!(
            (&failed["failed_condition"], &failed["results"]),
            (&0.into(), &serde_json::json!([]))
        );
        let lookup =
            serde_json::json!({ "keyspace": "local", "partition": "shop", "request_id": id });
        assert_eq!(call(both, "outcome", &lookup)["written"]["failed_condition"], 0);
        let narrow = call("--access read --keyspace local", "outcome", &lookup);
        assert_eq!(narrow["error"]["reason"] != "forbidden", is_shown, "{narrow}");
    }

    run(&cluster, 0, "edgeward put local/shop card none");
    for (rejected, is_shown) in [(0, true), (1, false)] {
        let (id, mut trade) = (edgeward_client::RequestId::generate().to_string(), trade.clone());
        trade["request_id"] = id.clone().into();
        trade["parts"][rejected]["actions"] =
            serde_json::json!([{ "add": { "key": "card", "delta": 1 } }]);
        let lookup =
            serde_json::json!({ "keyspace": "local", "partition": "shop", "request_id": id });
        for _ in 0..2 {
            assert_eq!(call(both, "trade", &trade)["error"]["reason"], "not_an_integer");
        }
        assert_eq!(call(both, "outcome", &lookup)["rejected"]["reason"], "not_an_integer");
        let narrow = call("--access read --keyspace local", "outcome", &lookup);
        assert_eq!(narrow["error"]["reason"] != "forbidden", is_shown, "{narrow}");
    }
}
