//! The cluster as its users meet it: the guide's commands, curl, Python and the command line.

use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use edgeward_local::loopback_addresses;
use edgeward_topology::TopologyFile;
use serde_json::Value;

use crate::support::{BINARY, TestCluster, until};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Runs a script that stops at its first failure, with `edgeward` pointed at the cluster.
pub(crate) fn shell(cluster: &TestCluster, script: &str) -> Output {
    let addresses: Vec<_> = cluster.topology().nodes().map(|node| &*node.client_address).collect();
    let programs = Path::new(BINARY).parent().unwrap().display();
    let mut command = Command::new("bash");
    command.args(["-euo", "pipefail", "-c", script]).current_dir(ROOT);
    command.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    command.env("EDGEWARD_ADDRESS", addresses.join(",")).env("EDGEWARD_CA", cluster.ca_path());
    command.env("EDGEWARD_TOKEN", cluster.token().unwrap()).env("OUT", cluster.folder());
    command.env("EDGEWARD_SIGNING_KEY", cluster.secrets().signing_key_path());
    command.env("EDGEWARD_TIMEOUT", "90s").env("no_proxy", "*").output().unwrap()
}

/// Checks the exit code, and returns standard output and then standard error.
#[track_caller]
pub(crate) fn run(cluster: &TestCluster, code: i32, script: &str) -> String {
    let output = shell(cluster, script);
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.code(), Some(code), "{script}\n{text}");
    text
}

#[track_caller]
pub(crate) fn check(cluster: &TestCluster, steps: &[(&str, i32, &str)]) {
    for (arguments, code, expected) in steps {
        let text = run(cluster, *code, &format!("edgeward {arguments}"));
        assert!(text.contains(expected), "edgeward {arguments}\n{text}");
    }
}

/// Like [`check`], for steps that include refused writes and no fault. A client sends a second copy if its node
/// stalls for milliseconds, and one copy's refusal leaves the other in doubt. Such a step is asked again.
#[track_caller]
pub(crate) fn check_with_refusals(cluster: &TestCluster, steps: &[(&str, i32, &str)]) {
    for (arguments, code, expected) in steps {
        until(&format!("an answer to every attempt of {arguments}"), || {
            let output = shell(cluster, &format!("edgeward {arguments}"));
            let text =
                String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
            let is_in_doubt = *code == 1 && text.contains("an attempt went unanswered");
            let code = if is_in_doubt { 4 } else { *code };
            assert_eq!(output.status.code(), Some(code), "edgeward {arguments}\n{text}");
            assert!(is_in_doubt || text.contains(expected), "edgeward {arguments}\n{text}");
            !is_in_doubt
        });
    }
}

/// Unlike `status --check` alone, this takes in all that the test has done so far.
#[track_caller]
pub(crate) fn until_well(cluster: &TestCluster) {
    cluster.until_settled();
    until("all to be well", || shell(cluster, "edgeward status --check").status.success());
}

/// A comment in the guide is something that its commands print.
#[test]
fn the_guides_commands_work() {
    let cluster = TestCluster::running(1, &[]);
    let guide = include_str!("../../../../docs/reference/api.md");
    let scripts = guide.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    for script in scripts {
        let text = run(&cluster, 0, script);
        for (_, expected) in script.lines().filter_map(|line| line.split_once(" # ")) {
            assert!(text.contains(expected), "{expected} is not in:\n{text}");
        }
    }
}

#[test]
fn a_python_client_needs_only_the_proto() {
    let script = r#"
        python=$(scripts/python-env)
        "$python" -m grpc_tools.protoc -Iproto --python_out="$OUT" --grpc_python_out="$OUT" \
          edgeward/v1/edgeward.proto edgeward/v1/cluster.proto
        PYTHONPATH=$OUT "$python" crates/cli/tests/processes/client.py"#;
    run(&TestCluster::running(2, &[]), 0, script);
}

#[test]
fn the_commands_read_write_and_say_what_went_wrong() {
    let cluster = TestCluster::running(1, &[]);
    check_with_refusals(
        &cluster,
        &[
            ("get local/a gold", 3, "local/a has no key gold"),
            ("put local/a gold - <<< 7", 0, "at version 1"),
            ("get local/a gold --raw | wc -c", 0, "2"),
            ("put local/a gold -5", 0, "at version 2"),
            (
                "txn local/a --if 'exists gold' --if 'gold > 0' 'del gold'",
                3,
                "'gold > 0' does not hold",
            ),
            (
                "txn local/a --if 'version gold = 2' 'add gold 6' 'put hat a red one'",
                0,
                "at version 3",
            ),
            ("txn local/a 'add hat 1'", 1, "not a decimal integer"),
            ("txn local/a 'wear hat'", 2, "expected 'put KEY VALUE'"),
            ("scan local/a --limit 1", 0, "from --start"),
            ("watch local/a h --snapshot --count 0", 0, "3   hat = a red one"),
            ("put local/a mist thin --ttl 1ms", 0, "at version 4"),
            ("watch local/a --after 4 --count 1", 0, "5   mist expired"),
            ("expire local/a 1h", 0, "deleted in 1h"),
            ("expire local/a --never", 0, "will not expire"),
            ("del local/a hat", 0, "Deleted"),
            ("del local/a --all", 0, "Deleted"),
            ("get a gold", 2, "as in local/a"),
            ("get nowhere/a gold", 1, "`edgeward keyspace list`"),
            ("get local/a gold --site nowhere", 1, "no site named"),
            ("get local/a gold --token wrong --json", 1, r#""reason":"bad_token""#),
            ("get local/a gold --plaintext", 1, "cannot reach"),
            ("put regional/a k v", 1, "needs 3 zone(s)"),
            ("keyspace create wide --f-z 1", 1, "needs 3 zone(s)"),
            ("keyspace create scores --result-ttl 10m", 0, "10m"),
            ("keyspace list", 0, "scores"),
            ("put scores/a k v", 0, "at version 1"),
        ],
    );
    let offline = r#"edgeward token create me --access read --secrets "$OUT/secrets""#;
    let text = run(&cluster, 1, &format!("EDGEWARD_TOKEN=$({offline}) edgeward put local/a k v"));
    assert!(text.contains("needs a token with edit access to keyspace local"), "{text}");
}

/// No second copy can be sent, so only a connection that is silent for two seconds leaves a doubt.
#[test]
fn a_lone_nodes_refusal_of_a_write_is_never_in_doubt() {
    let file = TopologyFile::grid([1, 1, 1], |_, _| 0, loopback_addresses());
    let cluster = TestCluster::create(file, &[]);
    cluster.start_and_wait();
    run(&cluster, 0, "edgeward keyspace create one --f-d 0; edgeward put one/a hat red");
    let steps = [
        ("txn one/a 'add hat 1'", "not a decimal integer"),
        ("put regional/a k v", "too small"),
        ("move one/a nowhere", "no site named"),
        ("trade 'one/a: add gold 1' 'nowhere/b: add gold 1'", "no keyspace"),
        ("trade 'one/a: add gold 1' 'one/b: put a b' 'one/b: add a 1'", "action 2"),
        ("trade --decider one/b 'one/a: add gold 1'", "one of its parts"),
    ];
    for (arguments, expected) in steps.repeat(10) {
        let began = Instant::now();
        let output = shell(&cluster, &format!("edgeward {arguments}"));
        let text = String::from_utf8_lossy(&output.stderr);
        let code = output.status.code();
        let has_stalled = code == Some(4) && began.elapsed() >= Duration::from_secs(2);
        assert!(has_stalled || code == Some(1) && text.contains(expected), "{arguments}\n{text}");
    }
}

#[test]
fn the_commands_place_partitions_and_report_without_a_quorum() {
    let cluster = TestCluster::running(2, &[]);
    check_with_refusals(
        &cluster,
        &[
            ("where local/a", 1, "does not exist"),
            ("put local/a k v --site z0-s1", 0, "Saved"),
            ("move local/a z1-s0", 0, "n3 at z1-s0, in z1"),
            ("pin local/a z0-s2", 0, "n2 at z0-s2"),
            ("move local/a z1-s1", 1, "`edgeward unpin`"),
            ("where local/a", 0, "pinned to"),
            ("unpin local/a", 0, "Unpinned"),
            ("move local/a nowhere", 1, "no site named"),
        ],
    );
    until("a healthy status", || shell(&cluster, "edgeward status --check").status.success());

    cluster.nodes()[1..].iter().for_each(|node| cluster.kill(*node).unwrap());
    check(
        &cluster,
        &[
            ("status --check", 3, "Zone z0 has 1 of 3 nodes serving"),
            ("get local/a k --timeout 300ms", 1, "`edgeward status`"),
        ],
    );
    let status: Value = serde_json::from_str(&run(&cluster, 0, "edgeward status --json")).unwrap();
    assert_eq!(status["nodes"][1]["state"], "no answer");
}
