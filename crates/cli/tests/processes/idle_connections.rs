//! Connections that never authenticate are closed, and lock nobody out meanwhile.

use std::io::Read;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use edgeward_topology::NodeId;

use crate::clients::run;
use crate::support::{PATIENCE, TestCluster};

const FIRST: NodeId = NodeId(0);

/// The client, peer and monitoring addresses of the first node.
fn ports(cluster: &TestCluster) -> [String; 3] {
    let (node, monitoring) =
        (cluster.topology().node(FIRST).unwrap(), cluster.metrics_address(FIRST));
    [node.client_address.clone(), node.peer_address.clone(), monitoring.to_string()]
}

/// The attacker and the honest clients share one address, as they would behind a NAT.
#[test]
fn clients_and_probes_get_in_while_idle_connections_outnumber_the_limit() {
    let cluster = TestCluster::running(1, &["--max-connections", "30"]);
    let [address, ..] = ports(&cluster);
    let connect = || TcpStream::connect(&address).unwrap();
    let mut idle: Vec<_> = (0..300).map(|_| connect()).collect();
    let honest = || {
        let curl =
            format!(r#"curl -sS --fail-with-body --cacert "$EDGEWARD_CA" https://{address}"#);
        let token = r#"-H "Authorization: Bearer $EDGEWARD_TOKEN""#;
        run(&cluster, 0, &format!("{curl}/readyz; {curl}/metrics; {curl}/v1/get-status {token}"));
        run(&cluster, 0, &format!("edgeward put local/ada gold 1 --address {address}"));
    };
    thread::scope(|scope| {
        let clients = scope.spawn(|| (0..3).for_each(|_| honest()));
        // The attacker renews its connections, so that no deadline ends the attack.
        for index in (0..idle.len()).cycle().take_while(|_| !clients.is_finished()) {
            idle[index] = connect();
            thread::sleep(Duration::from_millis(3));
        }
    });
}

#[test]
fn every_port_closes_a_connection_that_does_not_authenticate() {
    let cluster = TestCluster::running(1, &[]);
    for mut idle in ports(&cluster).map(|address| TcpStream::connect(address).unwrap()) {
        idle.set_read_timeout(Some(PATIENCE)).unwrap();
        idle.read_to_end(&mut Vec::new()).unwrap();
    }
}
