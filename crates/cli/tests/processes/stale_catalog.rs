//! A node refuses nothing for good on the strength of a catalog that may be old.

use edgeward_link::{Cut, Rules};
use edgeward_topology::{NodeId, ZoneId};

use crate::clients::run;
use crate::support::{TestCluster, until};

#[test]
fn a_zone_that_has_missed_the_end_of_a_drop_and_a_new_key_lets_their_clients_try_elsewhere() {
    let (cluster, ahead, behind) = (TestCluster::running(3, &[]), NodeId(0), NodeId(7));
    let address = |node| &cluster.topology().node(node).unwrap().client_address;
    let post = |node, token: &str, method: &str, body: &str| {
        let access = format!(r#"--cacert "$EDGEWARD_CA" -H "Authorization: Bearer {token}""#);
        let url = format!("https://{}/v1/{method}", address(node));
        run(&cluster, 0, &format!("curl -sS {access} {url} -d '{body}'"))
    };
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
    for answer in [put(behind, admin, "season"), put(behind, token.trim(), "local")] {
        assert!(answer.contains("not_serving") && answer.contains(r#""retry""#), "{answer}");
    }
}
