//! What a node offers to clients that do not trust the cluster's authority, as curl sees it.

use std::fs;
use std::path::Path;
use std::process::Command;

use edgeward_server::Secrets;
use edgeward_topology::{NodeId, Topology, TopologyFile};
use tempfile::TempDir;

use crate::support::{TestCluster, grid};

const FIRST: NodeId = NodeId(0);
const PUBLIC_NAME: &str = "n0.edge.test";

/// Another authority, and its certificate for `PUBLIC_NAME` and, like a node's own, for `localhost`.
fn public_authority(folder: &Path, days: u32) -> Secrets {
    let addresses = |_| (String::new(), format!("{PUBLIC_NAME}:443"));
    let topology = Topology::new(TopologyFile::grid([1, 1, 1], |_, _| 0, addresses)).unwrap();
    let secrets = Secrets::new(folder);
    secrets.create("public").unwrap();
    secrets.issue(&topology, FIRST, days).unwrap();
    secrets
}

/// Whether the first node answers a client that calls it `url` and trusts only `authority`.
fn answers(cluster: &TestCluster, url: &str, authority: &Path) -> bool {
    let address = &cluster.topology().node(FIRST).unwrap().client_address;
    let mut curl = Command::new("curl");
    curl.args(["-sf", "--noproxy", "*", "--connect-to", &format!("::{address}")]);
    curl.arg("--cacert").arg(authority).arg(format!("{url}/livez"));
    curl.output().unwrap().status.success()
}

#[tokio::test]
async fn a_public_certificate_is_shown_by_name_and_renewed_without_a_restart() {
    let (folder, url) = (TempDir::new().unwrap(), format!("https://{PUBLIC_NAME}"));
    let old = public_authority(&folder.path().join("old"), 30);
    let new = public_authority(&folder.path().join("new"), 90);
    let (chain, key) = (old.certificate_path(FIRST), old.key_path(FIRST));
    let mut file = grid(1);
    file.zones[0].sites[0].nodes[0].public_url = Some(url.clone());
    file.zones[0].sites[1].nodes[0].public_url = Some("https://n1.edge.test".into());
    let flags = [
        ["--public-certificate", chain.to_str().unwrap()],
        ["--public-certificate-key", key.to_str().unwrap()],
    ];
    let cluster = TestCluster::create(file, flags.as_flattened());
    cluster.start_and_wait();

    assert!(answers(&cluster, &url, &old.ca_path()));
    assert!(!answers(&cluster, &url, &cluster.ca_path()));
    assert!(answers(&cluster, "https://localhost", &cluster.ca_path()), "its own has priority");
    assert_eq!(cluster.client().await.topology().zones[0].sites[0].nodes[0].public_url, url);
    cluster.until_logged(NodeId(1), "will not be shown the public certificate");
    let before = cluster.metric(FIRST, "edgeward_certificate_expiry_seconds").unwrap();

    // A renewal has replaced only one of the files so far.
    fs::copy(new.certificate_path(FIRST), &chain).unwrap();
    cluster.reload();
    cluster.until_logged(FIRST, "keeping the old public certificate");
    assert!(answers(&cluster, &url, &old.ca_path()));

    fs::copy(new.key_path(FIRST), &key).unwrap();
    cluster.reload();
    cluster.until_metric(FIRST, "certificate_expiry_seconds", |it| it > before + 50.0 * 86400.0);
    assert!(answers(&cluster, &url, &new.ca_path()));
    assert!(!answers(&cluster, &url, &old.ca_path()));
}

#[test]
fn plain_text_from_loopback_needs_its_flag_and_leaves_tls_on() {
    for flags in [&[][..], &["--loopback-plaintext"]] {
        let cluster = TestCluster::running(1, flags);
        assert_eq!(answers(&cluster, "http://localhost", &cluster.ca_path()), !flags.is_empty());
        assert!(answers(&cluster, "https://localhost", &cluster.ca_path()));
    }
}
