//! A node refuses nothing for good on the strength of a catalog that may be old.

use edgeward_link::{Cut, Rules};
use edgeward_topology::{NodeId, ZoneId};

use crate::clients::run;
use crate::support::{PATIENCE, TestCluster, grid, until};

fn post(cluster: &TestCluster, node: NodeId, token: &str, method: &str, body: &str) -> String {
    let access = format!(r#"--cacert "$EDGEWARD_CA" -H "Authorization: Bearer {token}""#);
    let address = &cluster.topology().node(node).unwrap().client_address;
    let file = cluster.folder().join("body");
    std::fs::write(&file, body).unwrap();
    run(
        cluster,
        0,
        &format!("curl -sS {access} https://{address}/v1/{method} -d @{}", file.display()),
    )
}

#[test]
fn a_zone_that_has_missed_the_end_of_a_drop_and_a_new_key_lets_their_clients_try_elsewhere() {
    let (cluster, ahead, behind) = (TestCluster::running(3, &[]), NodeId(0), NodeId(7));
    let address = |node| &cluster.topology().node(node).unwrap().client_address;
    let post =
        |node, token: &str, method: &str, body: &str| post(&cluster, node, token, method, body);
    let put = |node, token, keyspace| {
        post(
            node,
            token,
            "put",
            &format!(r#"{{"keyspace":"{keyspace}","partition":"p","key":"k"}}"#),
        )
    };
    let admin = "$EDGEWARD_TOKEN";
    run(&cluster, 0, "edgeward keyspace create season");
    post(ahead, admin, "drop-keyspace", r#"{"keyspace":"season","close":true,"timeout_ms":90000}"#);
    until("the close to be known", || {
        let answer = put(behind, admin, "season");
        answer.contains("no_such_keyspace") && answer.contains("being dropped")
    });

    let cuts = Cut::around_zone(ZoneId(2), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::default() }).unwrap();
    let add = "cd $OUT; edgeward signing-key generate next.key; edgeward signing-key add next.pub";
    run(&cluster, 0, &format!("{add} --access admin --address {}", address(ahead)));
    let sign = "EDGEWARD_SIGNING_KEY=$OUT/next.key edgeward token create lobby --access write";
    let token = run(&cluster, 0, &format!("{sign} --address {} 2>/dev/null", address(ahead)));
    until("the new key to work", || !put(ahead, token.trim(), "local").contains("error"));
    let list = post(behind, admin, "list-partitions", r#"{"keyspace":"season"}"#);
    for answer in [put(behind, admin, "season"), put(behind, token.trim(), "local"), list] {
        assert!(answer.contains("not_serving") && answer.contains(r#""retry""#), "{answer}");
    }
}

#[test]
fn a_zone_that_has_missed_finalize_refuses_nothing_for_good_and_drops_no_saved_trades() {
    let (cluster, behind) = (TestCluster::create(grid(3), &[]), NodeId(7));
    for node in cluster.nodes() {
        cluster.start_with(*node, &["--pretend-level", "3"]).unwrap();
    }
    cluster.wait_ready(PATIENCE).unwrap();
    run(&cluster, 0, "edgeward keyspace create bank");
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    cluster.until_settled();

    let part = |name, action: &str| {
        format!(r#"{{"keyspace":"local","partition":"{name}","actions":[{action}]}}"#)
    };
    let large = format!(r#"{{"put":{{"key":"k","value":"{}"}}}}"#, "x".repeat(300_000));
    let restore = |rest| format!(r#"{{"keyspace":"local","partition":"p","site":"z2-s0",{rest}}}"#);
    let calls = [
        ("transact", part("p", r#"{"enqueue":{"queue":"craft"}}"#)),
        ("feed", r#"{"keyspace":"local","queue":"craft","lease_ms":0}"#.into()),
        ("trade", format!(r#"{{"parts":[{},{}]}}"#, part("p", &large), part("q", ""))),
        ("restore-partition", restore(r#""guard":"same_trades","replaces":"anything""#)),
        ("restore-partition", restore(r#""source":{"trades":{"sum":7}}"#)),
    ];
    let ask =
        |(method, body): &(&str, String)| post(&cluster, behind, "$EDGEWARD_TOKEN", method, body);
    for call in &calls[..4] {
        until("a refusal that the root confirms", || ask(call).contains(r#""refused""#));
    }

    let cuts = Cut::around_zone(ZoneId(2), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::default() }).unwrap();
    run(&cluster, 0, "edgeward cluster finalize --force --timeout 60s");
    for call in &calls {
        let answer = ask(call);
        assert!(
            answer.contains("may be old") && answer.contains(r#""retry""#),
            "{}: {answer}",
            call.0
        );
    }
}
