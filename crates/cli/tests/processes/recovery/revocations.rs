//! A root that is begun again forgets no revocation that a surviving node has heard of.

use edgeward_link::{Cut, Rules};
use edgeward_topology::{NodeId, TopologyFile};

use crate::clients::{run, shell};
use crate::support::{TestCluster, grid, until};

/// The root is in the zone whose name comes first.
#[test]
fn a_revocation_that_only_a_silent_node_knew_outlasts_the_loss_of_the_root() {
    let mut file = TopologyFile { directory_partitions: 2, ..grid(2) };
    file.zones[1].name = "a".into();
    let cluster = TestCluster::create(file, &[]);
    cluster.start_and_wait();
    let backup = cluster.back_up("local", "");
    let token = cluster.run("token create ada --access read");
    let (id, secret) = (token["id"].as_str().unwrap(), token["secret"].as_str().unwrap());
    let address = |node| &cluster.topology().node(node).unwrap().client_address;
    let is_revoked_at = |node| {
        let curl =
            format!(r#"curl -s --cacert "$EDGEWARD_CA" -H 'authorization: Bearer {secret}'"#);
        let output = shell(&cluster, &format!("{curl} https://{}/v1/get-status", address(node)));
        String::from_utf8_lossy(&output.stdout).contains("token_revoked")
    };

    let (unaware, aware) = ([NodeId(0), NodeId(1)], NodeId(2));
    let cuts = Cut::around_nodes(&unaware, cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    run(
        &cluster,
        0,
        &format!("EDGEWARD_ADDRESS={} edgeward token revoke {id}", address(NodeId(3))),
    );
    until("the news to spread", || is_revoked_at(aware));
    cluster.zone("a").into_iter().chain([aware]).for_each(|node| cluster.kill(node).unwrap());
    cluster.set_rules(&Rules::harmless()).unwrap();
    cluster.run(&format!("lost restore a --confirm a --from {backup}"));
    assert!(!is_revoked_at(unaware[0]), "the story needs a root that has forgotten");

    cluster.start(aware).unwrap();
    until("its return", || cluster.zone("z0").into_iter().all(is_revoked_at));
}
