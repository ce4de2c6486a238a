//! Certificates give warning of their end, and are renewed before it or after.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use edgeward_client::api::InstallCertificateRequest;
use edgeward_server::{NodeKey, Secrets};
use edgeward_topology::{NodeId, TopologyFile};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
};

use crate::clients::{run, shell};
use crate::support::{TestCluster, grid, until};

const FIRST: NodeId = NodeId(0);
const DAY: Duration = Duration::from_secs(86400);
/// As a timer runs it: with no token, and a folder that no node reads.
const RENEW: &str = "unset EDGEWARD_TOKEN EDGEWARD_CA EDGEWARD_SIGNING_KEY
    edgeward cluster renew --secrets $OUT/admin";

fn secret(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.ca_path().with_file_name(name)).unwrap()
}

/// Leaves the nodes' keys only with the nodes, and the authority's only in `admin`, as joining does.
fn part_the_keys(cluster: &TestCluster) {
    run(cluster, 0, "cd $OUT; cp -r secrets admin; rm admin/n*.key secrets/ca.key");
}

fn end_certificate(cluster: &TestCluster, node: NodeId, at: SystemTime) {
    let key = |name: &str| KeyPair::from_pem(&secret(cluster, name)).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&secret(cluster, "ca.pem"), key("../admin/ca.key"));
    let name = format!("{node}.c{:016x}.edgeward.internal", cluster.topology().cluster_id());
    let address = &cluster.topology().node(node).unwrap().client_address;
    let names = [&name, address.rsplit_once(':').unwrap().0, "localhost", "edgeward"];
    let mut params = CertificateParams::new(names.map(String::from)).unwrap();
    let begins = (at - DAY * 365).min(SystemTime::now());
    (params.not_before, params.not_after) = (begins.into(), at.into());
    let certificate = params.signed_by(&key(&format!("{node}.key")), &issuer.unwrap()).unwrap();
    for folder in ["admin", "secrets"] {
        Secrets::new(cluster.folder().join(folder))
            .save_certificate(node, &certificate.pem())
            .unwrap();
    }
}

/// As if their certificates had been issued 345 days ago.
fn make_due(cluster: &TestCluster, nodes: &[NodeId]) {
    let authority = cluster.secrets().authority().unwrap().as_of(SystemTime::now() - DAY * 345);
    for node in nodes {
        let pem = authority.renew(cluster.topology(), *node, 365).unwrap();
        cluster.secrets().save_certificate(*node, &pem).unwrap();
    }
}

fn authority(cluster: &TestCluster, key: &KeyPair, ends: SystemTime) -> String {
    let mut params = CertificateParams::default();
    let name = format!("{} authority", cluster.topology().file().cluster);
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.is_ca, params.not_after) = (IsCa::Ca(BasicConstraints::Constrained(0)), ends.into());
    params.self_signed(key).unwrap().pem()
}

fn until_checked(cluster: &TestCluster, code: i32, saying: &str) {
    until(saying, || {
        let output = shell(cluster, "edgeward status --check");
        output.status.code() == Some(code)
            && String::from_utf8_lossy(&output.stdout).contains(saying)
    });
}

fn readiness(cluster: &TestCluster) -> String {
    run(cluster, 0, "curl -sk -w '%{http_code}' https://${EDGEWARD_ADDRESS%%,*}/readyz")
}

#[test]
fn renewal_reaches_the_nodes_that_are_due_and_none_that_was_removed() {
    let file = TopologyFile::grid([1, 4, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    part_the_keys(&cluster);
    for node in [0, 1, 3] {
        end_certificate(&cluster, NodeId(node), SystemTime::now() + DAY * 20);
    }
    cluster.start_and_wait();
    until_checked(&cluster, 3, "n0, n1, n3: the node's own certificate expires soon");
    until_checked(&cluster, 3, "certificates of n0, n1, n3 will not renew themselves until");
    cluster.until_logged(FIRST, "own certificate expires soon");
    assert_eq!(readiness(&cluster), "ready\n200");
    let before = cluster.metric(FIRST, "edgeward_certificate_expiry_seconds").unwrap();

    run(&cluster, 0, "edgeward cluster drain n3");
    cluster.kill(NodeId(3)).unwrap();
    let said = run(&cluster, 4, &format!("{RENEW} --timeout 20s"));
    assert!(said.contains("Renewed n0, n1.") && said.contains("n3 could not be"), "{said}");
    until("n3 to be missed", || shell(&cluster, "edgeward cluster remove n3").status.success());
    assert_eq!(run(&cluster, 0, RENEW), "No certificate is due.\n");
    until_checked(&cluster, 0, "are serving");
    assert!(!run(&cluster, 0, "edgeward status").contains("renew"));
    assert_eq!(run(&cluster, 0, &format!("{RENEW} --all --days 400")), "Renewed n0, n1, n2.\n");

    cluster.kill(FIRST).unwrap();
    cluster.start(FIRST).unwrap();
    cluster.until_metric(FIRST, "certificate_expiry_seconds", |it| it > before + 379.0 * 86400.0);
    let to = "--connect-to ::${EDGEWARD_ADDRESS%%,*}";
    run(&cluster, 0, &format!("curl -sf --cacert $EDGEWARD_CA {to} https://edgeward/livez"));
}

#[test]
fn a_long_certificate_that_cannot_renew_itself_is_given_successors() {
    let cluster = TestCluster::create(crate::support::grid(1), &[]);
    part_the_keys(&cluster);
    end_certificate(&cluster, FIRST, SystemTime::now() + DAY * 900);
    cluster.start_and_wait();
    let renew = format!("{RENEW} --all --days 30");
    assert_eq!(run(&cluster, 0, &renew), "Renewed n0.\n");
    assert_eq!(run(&cluster, 0, &renew), "No certificate is due.\n");
}

#[test]
fn nodes_renew_themselves_with_no_authority_but_only_by_another_nodes_word() {
    let cluster = TestCluster::create(grid(1), &[]);
    make_due(&cluster, cluster.nodes());
    part_the_keys(&cluster);
    let before = secret(&cluster, "n0.pem");
    cluster.start(FIRST).unwrap();
    cluster.until_logged(FIRST, "no node has opened this one's next certificate");
    assert_eq!(secret(&cluster, "n0.pem"), before);

    cluster.start_and_wait();
    let later = (UNIX_EPOCH.elapsed().unwrap() + DAY * 180).as_secs_f64();
    for node in cluster.nodes() {
        cluster.until_metric(*node, "certificate_expiry_seconds", |it| it > later);
    }
    cluster.kill(FIRST).unwrap();
    cluster.start_and_wait();
    until_checked(&cluster, 0, "are serving");
    let successors = |pem: &str| pem.split_once("END CERTIFICATE").unwrap().1.to_owned();
    assert_eq!(successors(&secret(&cluster, "n0.pem")), successors(&before));
    let as_admin = r#"curl -s --cacert $EDGEWARD_CA -d '{}' -H 'content-type: application/json' \
        --oauth2-bearer $EDGEWARD_TOKEN https://${EDGEWARD_ADDRESS%%,*}/v1/open-successor"#;
    assert!(run(&cluster, 0, as_admin).contains("only a node may ask"));
}

#[test]
fn removed_nodes_that_have_not_heard_of_it_do_not_renew_each_other() {
    let file = TopologyFile::grid([1, 5, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 1, ..file }, &[]);
    cluster.start_and_wait();
    let removed = [NodeId(3), NodeId(4)];
    run(&cluster, 0, "edgeward cluster drain n3 n4");
    removed.iter().for_each(|node| cluster.kill(*node).unwrap());
    until("the removal", || shell(&cluster, "edgeward cluster remove n3 n4").status.success());
    cluster.kill_all().unwrap();

    make_due(&cluster, &removed);
    let files = || removed.map(|node| secret(&cluster, &format!("{node}.pem")));
    let before = files();
    removed.iter().for_each(|node| cluster.start(*node).unwrap());
    let has_refused = |node| cluster.log(node).contains("cannot tell whether a node is still in");
    until("each to answer the other", || files() != before || removed.into_iter().all(has_refused));
    assert!(files() == before, "a removed node has renewed its certificate");
}

#[test]
fn the_runbook_works_after_every_certificate_has_ended() {
    let cluster = TestCluster::running(1, &[]);
    part_the_keys(&cluster);
    let end = SystemTime::now() + Duration::from_secs(8);
    cluster.nodes().iter().for_each(|node| end_certificate(&cluster, *node, end));
    cluster.reload();
    until("the end", || cluster.nodes().iter().all(|node| !cluster.is_ready(*node)));
    assert!(readiness(&cluster).ends_with("has expired\n503"));
    cluster.reload();
    cluster.until_logged(FIRST, "own certificate has expired");
    until("a hint", || {
        let said = shell(&cluster, "edgeward status --timeout 2s").stderr;
        String::from_utf8_lossy(&said).contains("Run `edgeward certs issue`")
    });

    run(&cluster, 0, "cd $OUT; edgeward certs issue --secrets admin; cp admin/n[01].pem secrets");
    cluster.reload();
    until_checked(&cluster, 3, "n2: the node's own certificate has expired");
    run(&cluster, 0, "cd $OUT; cp admin/n2.pem secrets");
    cluster.reload();
    until_checked(&cluster, 0, "are serving");
    assert_eq!(readiness(&cluster), "ready\n200");
}

#[test]
fn the_end_of_the_authority_that_signed_counts_and_no_others() {
    let (cluster, now) = (TestCluster::running(1, &[]), SystemTime::now());
    let key = KeyPair::from_pem(&secret(&cluster, "ca.key")).unwrap();
    let trust = |own_end: SystemTime, other_end| {
        let other = authority(&cluster, &KeyPair::generate().unwrap(), other_end);
        fs::write(cluster.ca_path(), other + &authority(&cluster, &key, own_end)).unwrap();
        cluster.reload();
        let end = own_end.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        for series in ["certificate_expiry_seconds", "authority_expiry_seconds"] {
            cluster.until_metric(FIRST, series, |it| (it - end).abs() <= 1.0);
        }
    };
    trust(now + DAY * 100, now + DAY * 3000);
    until_checked(&cluster, 3, "n0, n1, n2: the authority's certificate expires soon");
    trust(now - DAY, now + DAY * 3000);
    assert!(readiness(&cluster).ends_with("has expired\n503"));
    cluster.until_logged(FIRST, "the authority's certificate has expired");
    trust(now + DAY * 200, now - DAY);
    until_checked(&cluster, 0, "are serving");
}

#[tokio::test]
async fn a_node_installs_only_a_later_certificate_of_its_own_and_only_for_an_admin() {
    let cluster = TestCluster::running(1, &[]);
    let (topology, own) = (cluster.topology(), cluster.secrets().authority().unwrap());
    let (before, foreign) =
        (secret(&cluster, "n0.pem"), Secrets::new(cluster.folder().join("other")));
    foreign.create(&topology.file().cluster).unwrap();
    foreign.save_certificate(FIRST, &before).unwrap();
    let other_key = NodeKey::generate().unwrap().public_pem();
    let (good, client) = (own.renew(topology, FIRST, 500).unwrap(), cluster.client().await);
    client.keyspaces().await.unwrap();
    let node = client.cluster(Some(0)).await.unwrap();
    let install =
        async |pem| node.clone().install_certificate(InstallCertificateRequest { pem }).await;
    for (pem, why) in [
        (String::new(), "no certificate"),
        (good.repeat(2), "several"),
        (good.repeat(10), "larger than"),
        (own.renew(topology, FIRST, 5).unwrap(), "no later"),
        (own.renew(topology, NodeId(1), 500).unwrap(), "not issued to n0"),
        (own.grant(topology, FIRST, &other_key, 500).unwrap().certificate, "KeyMismatch"),
        (foreign.authority().unwrap().renew(topology, FIRST, 500).unwrap(), "invalid peer"),
    ] {
        let refusal = install(pem).await.unwrap_err();
        assert!(refusal.message().contains(why), "{why}: {refusal}");
    }
    let as_writer = r#"curl -s --cacert $EDGEWARD_CA -d '{}' -H 'content-type: application/json' \
        --oauth2-bearer $(edgeward token create shop --access write) \
        https://${EDGEWARD_ADDRESS%%,*}/v1/install-certificate -w '%{http_code}!'"#;
    assert!(run(&cluster, 0, as_writer).contains("403!"));
    assert_eq!(secret(&cluster, "n0.pem"), before);
    for _ in 0..2 {
        install(good.clone()).await.unwrap();
        assert_eq!(secret(&cluster, "n0.pem"), good);
    }
}

#[test]
fn the_runbooks_step_for_lost_secrets_makes_a_new_key() {
    let cluster = TestCluster::running(1, &[]);
    part_the_keys(&cluster);
    let runbook = include_str!("../../../../docs/running/membership.md");
    let row = runbook.lines().find(|it| it.starts_with("| only the secrets folder")).unwrap();
    let step = row.split('`').find(|it| it.starts_with("edgeward ")).unwrap().replace('7', "1");
    run(&cluster, 0, &format!("cd $OUT; rm admin/n1.pem; {step} --secrets admin"));
    assert_ne!(secret(&cluster, "../admin/n1.key"), secret(&cluster, "n1.key"));
}
