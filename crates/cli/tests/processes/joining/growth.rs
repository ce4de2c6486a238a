//! What a join token allows, and where the private keys are.

use std::fs;
use std::path::Path;

use edgeward_client::api::{GetTopologyFileRequest, TopologyFile};
use edgeward_client::{Error, Reason};
use edgeward_topology::Topology;

use super::hosts::{Host, Operator, one_zone};
use crate::support::{TestCluster, until};

fn founded() -> (Operator, [Host; 3]) {
    let (mut hosts, file) = one_zone();
    let operator = Operator::new(&file);
    let mut init = operator.init();
    hosts.iter_mut().for_each(|host| host.join(&init, None));
    assert!(init.succeeds());
    (operator, hosts)
}

fn private_keys(folder: &Path) -> Vec<String> {
    let files = folder.read_dir().unwrap().map(Result::unwrap);
    let keys =
        files.filter(|file| fs::read_to_string(file.path()).unwrap().contains("PRIVATE KEY"));
    let mut names: Vec<_> = keys.map(|file| file.file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn an_invitation_that_fails_exits_with_4_only_if_it_has_added_the_node() {
    let (operator, _founders) = founded();
    operator.run(1, "cluster invite --listen 127.0.0.1:0 --ttl 1ms");
    // The authority cannot record the new node's certificate.
    fs::create_dir(operator.secrets().join("n3.pem")).unwrap();
    let (mut invitation, mut host) = (operator.invite(""), Host::new("z0-s1"));
    host.join(&invitation, None);
    assert_eq!(invitation.exit_code(), Some(4));
}

#[test]
fn a_token_adds_one_node_which_keeps_its_key_to_itself() {
    let (operator, founders) = founded();
    operator.run(0, "put local/mara gold 100");
    let (mut invitation, mut lost) = (operator.invite(""), Host::new("atlantis"));
    lost.join(&invitation, None);
    lost.check_fails("there is no site atlantis");

    let mut rivals = ["z0-s1", "z0-s1"].map(Host::new);
    rivals.iter_mut().for_each(|host| host.join(&invitation, None));
    assert!(invitation.succeeds());
    rivals.sort_by_key(|host| host.secrets().join("node-id").exists());
    let [loser, winner] = &mut rivals;
    loser.check_fails("cannot join");
    assert!(!winner.has_founding_disk());
    operator.until_healthy();
    assert_eq!(Topology::parse(&operator.run(0, "cluster topology")).unwrap().nodes().count(), 4);
    let get = format!("get local/mara gold --address {}", winner.client_address());
    assert!(operator.run(0, &get).contains("100"));

    // A renewal certifies the key that the node already has.
    fs::write(operator.secrets().join("../grown.toml"), operator.run(0, "cluster topology"))
        .unwrap();
    operator.run(0, "certs issue --id 3 --days 1000 --topology grown.toml");
    let (renewed, own) = (operator.secrets().join("n3.pem"), winner.secrets().join("n3.pem"));
    assert_ne!(fs::read(&renewed).unwrap(), fs::read(&own).unwrap());
    fs::copy(renewed, own).unwrap();
    winner.start();
    winner.until_logged("opened the disk");
    assert!(operator.run(0, &get).contains("100"));

    assert_eq!(private_keys(&operator.secrets()), ["ca.key", "signing.key"]);
    assert_eq!(private_keys(&founders[0].secrets()), ["n0.key"]);
    assert_eq!(private_keys(&winner.secrets()), ["n3.key"]);
}

#[test]
fn a_token_that_has_expired_adds_nothing() {
    let (operator, _founders) = founded();
    let (mut invitation, mut late) = (operator.invite("--ttl 100ms"), Host::new("z0-s1"));
    assert!(!invitation.succeeds());
    late.join(&invitation, None);
    late.check_fails("has been used or has expired");
    assert_eq!(Topology::parse(&operator.run(0, "cluster topology")).unwrap().nodes().count(), 3);
}

#[test]
fn invitations_add_a_zone_and_its_sites_which_then_take_partitions() {
    let (operator, _founders) = founded();
    let refusal = operator.run(1, "cluster invite --zone far");
    assert!(refusal.contains("--round-trip-ms z0=MS"), "{refusal}");
    let mut hosts = ["north", "south", "west"].map(Host::new);
    for host in &mut hosts {
        let mut invitation = operator.invite("--zone far --round-trip-ms z0=40");
        host.join(&invitation, None);
        assert!(invitation.succeeds());
    }
    operator.until_healthy();
    operator.run(0, "put local/mara gold 100 --site z0-s0");
    operator.run(0, "pin local/mara west");
    until("the partition to be there", || operator.run(0, "where local/mara").contains("west"));
}

/// Two invitations that have read the same topology would give one number to two hosts.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_edit_of_a_topology_that_has_changed_since_is_refused() {
    let cluster = TestCluster::running(1, &[]);
    let mut api = cluster.client().await.cluster(None).await.unwrap();
    let read = api.get_topology_file(GetTopologyFileRequest {}).await.unwrap().into_inner();
    let with_node_at = |port: u16| {
        let node = format!(
            "[[zones.sites.nodes]]\nid = 3\nadded = true\nclient_address = \"127.0.0.1:{port}\"\n\
             peer_address = \"127.0.0.1:1{port}\"\n"
        );
        TopologyFile { toml: read.toml.clone() + &node, ..read.clone() }
    };
    api.apply_topology_file(with_node_at(1)).await.unwrap();
    api.apply_topology_file(with_node_at(1)).await.expect("a repeat changes nothing");
    let refusal = Error::from(api.apply_topology_file(with_node_at(2)).await.unwrap_err());
    assert_eq!(refusal.reason(), Reason::UnsafeChange, "{refusal}");
}

#[test]
fn a_node_joins_with_its_host_so_that_its_site_keeps_all_of_its_own() {
    let (mut founders, file) = one_zone();
    let operator = Operator::new(&file);
    let mut init = operator.init();
    founders[0].name = "first".into();
    founders.iter_mut().for_each(|host| host.join(&init, None));
    assert!(init.succeeds());
    until("its host", || operator.run(0, "cluster topology").contains("first"));
    let add = |name: &str| {
        let (mut invitation, mut host) = (operator.invite(""), Host::new("z0-s0"));
        host.name = name.into();
        host.join(&invitation, None);
        assert!(invitation.succeeds());
        host
    };
    let _five = ["second", "third"].map(add);
    operator.run(0, "keyspace create five --f-d 2");
    let _sixth = add("fourth");
}

#[test]
fn a_new_zone_needs_no_round_trip_to_one_that_was_removed() {
    let (operator, _founders) = founded();
    for zone in ["gone", "next"] {
        let mut invitation = operator.invite(&format!("--zone {zone} --round-trip-ms z0=40"));
        let mut host = Host::new(&format!("{zone}-s0"));
        host.join(&invitation, None);
        assert!(invitation.succeeds());
        operator.until_healthy();
        operator.run(0, &format!("cluster drain {zone}"));
        until("its removal", || {
            operator.output(&format!("cluster remove {zone}")).status.success()
        });
    }
}
