//! What lets a crowd of clients back in quickly.

use edgeward_topology::NodeId;

use crate::clients::shell;
use crate::support::TestCluster;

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
