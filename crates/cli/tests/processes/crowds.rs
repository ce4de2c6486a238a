//! What lets a crowd of clients back in quickly, and what its watches may be given.

use std::time::Duration;

use edgeward_client::api::Change;
use edgeward_client::{Client, Error, Partition, Reason};
use edgeward_topology::NodeId;

use crate::clients::shell;
use crate::support::{PATIENCE, TestCluster};

/// A cache in the node would have forgotten the first session by then.
#[test]
fn a_session_resumes_after_hundreds_of_others() {
    let cluster = TestCluster::running(1, &[]);
    let address = &cluster.topology().node(NodeId(0)).unwrap().client_address;
    let ask = format!(
        r"printf 'GET /livez HTTP/1.0\r\n\r\n' | openssl s_client -ign_eof -connect {address}"
    );
    let curl = r#"curl -sS --no-sessionid -H 'Connection: close' --cacert "$EDGEWARD_CA""#;
    let others = format!("{curl} 'https://{address}/livez?[1-300]'");
    let script = format!(r#"{ask} -sess_out "$OUT/tls"; {others}; {ask} -sess_in "$OUT/tls""#);
    let output = String::from_utf8(shell(&cluster, &script).stdout).unwrap();
    assert_eq!(output.matches("alive").count(), 302);
    assert!(output.contains("Reused, TLSv1.3"), "{output}");
}

#[test]
fn a_client_gets_the_cheap_key_exchange_if_it_has_that() {
    let cluster = TestCluster::running(1, &[]);
    let address = &cluster.topology().node(NodeId(0)).unwrap().client_address;
    for (groups, agreed) in [("X25519:P-384", "X25519"), ("P-384", "secp384r1")] {
        let script = format!(
            "echo | openssl s_client -groups {groups} -connect {address} | grep 'Temp Key'"
        );
        let output = String::from_utf8(shell(&cluster, &script).stdout).unwrap();
        assert!(output.contains(agreed), "{output}");
    }
}

async fn first_change(partition: &Partition, after: u64) -> Result<Change, Error> {
    let mut watch = partition.watch("").after(after);
    loop {
        if let Some(change) = watch.next().await?.changes.into_iter().next() {
            return Ok(change);
        }
    }
}

#[tokio::test]
async fn only_a_token_from_before_a_deletion_is_given_what_it_erased() {
    let cluster = TestCluster::running(1, &[]);
    let reader = async || {
        let token = shell(
            &cluster,
            r#"edgeward token create reader --access read --secrets "$OUT/secrets""#,
        );
        let address = &cluster.topology().node(NodeId(0)).unwrap().client_address;
        let builder = Client::builder([address]).token(String::from_utf8(token.stdout).unwrap());
        let builder = builder.ca_pem(std::fs::read(cluster.ca_path()).unwrap()).timeout(PATIENCE);
        builder.connect().await.unwrap().partition("local", "ada")
    };
    let (ada, early) = (cluster.client().await.partition("local", "ada"), reader().await);
    ada.put("gold", "1").await.unwrap();
    let start = early.snapshot("").await.unwrap().version;
    ada.put("address", "12 Rue Imaginaire").await.unwrap();
    first_change(&early, start).await.unwrap();
    let erased = ada.delete_partition().await.unwrap().version;
    ada.put("gold", "2").await.unwrap();
    // The nodes' time may be a little ahead of this machine's.
    tokio::time::sleep(Duration::from_millis(200)).await;
    let late = reader().await;
    for node in [None].into_iter().chain(cluster.nodes().iter().map(Some)) {
        assert_eq!(first_change(&late, start).await.unwrap_err().reason(), Reason::ChangesGone);
        let step = late.changes("".into(), Some(start)).timeout(PATIENCE).await;
        assert_eq!(step.unwrap_err().reason(), Reason::ChangesGone);
        assert_eq!(first_change(&late, erased - 1).await.unwrap().version, erased);
        let first = first_change(&early, start).await.unwrap();
        assert_eq!((first.edits.len(), &first.edits[0].value[..]), (1, &b"12 Rue Imaginaire"[..]));
        if let Some(node) = node {
            cluster.terminate(*node).unwrap();
            cluster.start_and_wait();
        }
    }
}
