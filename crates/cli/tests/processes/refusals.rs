//! Wrong folders, certificates, peers and bytes get a clear error, and harm nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Command;

use edgeward_link::{End, Rules};
use edgeward_node::WIRE_VERSION;
use edgeward_topology::{NodeId, TopologyFile};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clients::{run, shell};
use crate::support::{BINARY, TestCluster, grid, until};

const FIRST: NodeId = NodeId(0);

#[track_caller]
fn check_fails(command: &mut Command, saying: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(saying), "{}: {said}", output.status);
}

#[test]
fn a_node_that_has_not_heard_of_a_keyspace_does_not_say_that_there_is_none() {
    let (cluster, behind) = (TestCluster::running(1, &[]), NodeId(2));
    let address = &cluster.topology().node(behind).unwrap().client_address;
    let post = |method: &str, body: &str| {
        let access = r#"--cacert "$EDGEWARD_CA" -H "Authorization: Bearer $EDGEWARD_TOKEN""#;
        run(&cluster, 0, &format!("curl -sS {access} https://{address}/v1/{method} -d '{body}'"))
    };
    let calls = [
        ("get", r#"{"keyspace": "young", "partition": "a", "key": "k"}"#),
        ("list-partitions", r#"{"keyspace": "young"}"#),
    ];
    for (method, body) in calls {
        until("it is denied", || post(method, body).contains("no_such_keyspace"));
    }

    let mut rules = Rules::harmless();
    rules.cut_between(vec![End::Node(behind)], vec![End::Node(FIRST), End::Node(NodeId(1))]);
    cluster.set_rules(&rules).unwrap();
    cluster.until_metric(behind, "peers_down", |down| down == 2.0);
    // The command asks that node first, and must go on to another.
    run(&cluster, 0, &format!("edgeward keyspace create young --address {address}"));
    for (method, body) in calls {
        let answer = post(method, body);
        assert!(answer.contains("retry") && !answer.contains("no_such_keyspace"), "{answer}");
    }
    let backup =
        format!("edgeward backup create young --to $OUT/b --address {address} --timeout 1s");
    let said = String::from_utf8(shell(&cluster, &backup).stderr).unwrap();
    assert!(!said.contains("there is no keyspace"), "{said}");

    cluster.set_rules(&Rules::harmless()).unwrap();
    run(&cluster, 0, &format!("edgeward put young/a k v --address {address}"));
}

#[test]
fn a_folder_serves_one_process_one_node_and_one_founding() {
    let (owner, twin) = (TestCluster::running(1, &[]), TestCluster::create(grid(1), &[]));
    for node in [FIRST, NodeId(1)] {
        fs::remove_dir_all(twin.data_folder(node)).unwrap();
        std::os::unix::fs::symlink(owner.data_folder(FIRST), twin.data_folder(node)).unwrap();
    }
    let disk = |action| {
        let mut command = Command::new(BINARY);
        command.args(["disk", action]).env("EDGEWARD_DATA", owner.data_folder(FIRST));
        command
    };
    check_fails(&mut twin.node_command(FIRST), "in use by another process");
    check_fails(&mut disk("inspect"), "in use by another process");
    check_fails(&mut owner.node_command(FIRST), "is the node running already?");
    assert!(owner.is_ready(FIRST));

    owner.kill(FIRST).unwrap();
    check_fails(&mut twin.node_command(NodeId(1)), "belongs to node 0");
    let mut init = Command::new(BINARY);
    init.args([
        "init",
        "--topology=topology.toml",
        "--secrets=new",
        "--here={node}/data",
        "--id=0",
    ]);
    check_fails(init.current_dir(owner.folder()), "once held a disk");
    assert!(disk("inspect").output().unwrap().status.success());
}

#[test]
fn a_disk_of_another_founding_from_the_same_topology_is_refused_and_stays_its_own_clusters() {
    let (first, second) = (TestCluster::running(1, &[]), TestCluster::create(grid(1), &[]));
    assert_eq!(first.topology().cluster_id(), second.topology().cluster_id());
    first.kill(FIRST).unwrap();
    fs::remove_dir_all(second.data_folder(FIRST)).unwrap();
    std::os::unix::fs::symlink(first.data_folder(FIRST), second.data_folder(FIRST)).unwrap();
    second.start(FIRST).unwrap();
    second.until_logged(FIRST, "belongs to another cluster");
    second.kill(FIRST).unwrap();
    first.start_and_wait();
}

#[test]
fn a_disk_of_another_format_is_refused_and_left_as_it_is() {
    let cluster = TestCluster::running(1, &[]);
    cluster.kill(FIRST).unwrap();
    let data = cluster.data_folder(FIRST);
    let mut label = fs::read(data.join("disk/label")).unwrap();
    let (fields, checksum) = label.split_last_chunk_mut().unwrap();
    fields[8] += 1;
    *checksum = xxhash_rust::xxh3::xxh3_64(fields).to_le_bytes();
    fs::write(data.join("disk/label"), label).unwrap();
    let mut list = Command::new("find");
    list.arg(&data).args(["!", "-name", "lock", "-printf", "%p %s %C@\n"]);
    let before = list.output().unwrap().stdout;
    check_fails(&mut cluster.node_command(FIRST), "run the release that wrote it");
    assert_eq!(String::from_utf8(list.output().unwrap().stdout), String::from_utf8(before));
}

#[test]
fn a_node_with_too_little_room_does_not_say_that_it_is_ready() {
    let cluster = TestCluster::create(grid(1), &["--min-free-mb", "4000000000"]);
    cluster.start_all().unwrap();
    cluster.until_metric(FIRST, "disk_low", |low| low == 1.0);
    cluster.until_metric(FIRST, "checking", |checking| checking == 0.0);
    assert!(!cluster.is_ready(FIRST));
    assert_eq!(cluster.metric(FIRST, "edgeward_ready").unwrap(), 0.0);
}

#[test]
fn a_node_will_not_start_with_anothers_certificate() {
    let cluster = TestCluster::create(grid(1), &[]);
    let secrets = cluster.secrets();
    fs::copy(secrets.certificate_path(NodeId(1)), secrets.certificate_path(FIRST)).unwrap();
    check_fails(&mut cluster.node_command(FIRST), "was not issued to n0 of this cluster");
}

#[test]
fn a_node_of_another_cluster_or_authority_is_kept_out() {
    for (name, complaint) in [("other", "belongs to cluster"), ("edgeward", "certificate")] {
        let file = grid(1);
        let stranger =
            TestCluster::create(TopologyFile { cluster: name.into(), ..file.clone() }, &[]);
        let cluster = TestCluster::create(file, &[]);
        cluster.start(FIRST).unwrap();
        stranger.start(NodeId(1)).unwrap();
        cluster.until_logged(FIRST, complaint);
        stranger.until_logged(NodeId(1), complaint);
        assert_eq!(cluster.metric(FIRST, "edgeward_peer_connections").unwrap(), 0.0);
    }
}

#[tokio::test]
async fn certificates_are_renewed_without_a_restart_and_a_bad_one_is_ignored() {
    let cluster = TestCluster::running(1, &[]);
    let before = cluster.metric(FIRST, "edgeward_certificate_expiry_seconds").unwrap();
    cluster.secrets().issue(cluster.topology(), FIRST, 1000).unwrap();
    cluster.reload();
    cluster.until_metric(FIRST, "certificate_expiry_seconds", |expiry| expiry > before);

    fs::write(cluster.secrets().key_path(FIRST), "not a key").unwrap();
    cluster.reload();
    cluster.until_logged(FIRST, "keeping the old certificates");
    cluster.client().await.status(0).await.unwrap();
}

#[test]
fn a_connection_beyond_the_limit_is_told_so() {
    let cluster = TestCluster::running(1, &["--plaintext", "--max-connections", "1"]);
    let address = &cluster.topology().node(FIRST).unwrap().client_address;
    let token = format!("Authorization: Bearer {}\r\n", cluster.token().unwrap());
    let ask = |path: &str, token: &str| {
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n{token}\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer
    };
    let mut first = TcpStream::connect(address).unwrap();
    first.write_all(format!("GET /v1 HTTP/1.1\r\n{token}\r\n").as_bytes()).unwrap();
    cluster.until_metric(FIRST, "client_connections", |open| open == 1.0);
    let refusal = ask("/v1", &token);
    assert!(refusal.contains("too_many_connections"), "{refusal}");
    assert!(ask("/livez", "").contains("alive"));
    drop(first);
    cluster.until_metric(FIRST, "client_connections", |open| open == 0.0);
    assert!(ask("/v1", &token).contains("/v1/transact"));
}

/// Without TLS, bytes reach the frame decoder itself.
#[tokio::test]
async fn malformed_and_truncated_frames_harm_nothing() {
    let cluster = TestCluster::running(1, &["--plaintext"]);
    let node = cluster.topology().node(FIRST).unwrap();
    let builder = edgeward_client::Client::builder([&node.client_address]).plaintext();
    let builder = builder.token(cluster.token().unwrap()).timeout(crate::support::PATIENCE);
    let partition = builder.connect().await.unwrap().partition("local", "precious");
    partition.put("key", "value").await.unwrap();

    let id = cluster.topology().cluster_id().to_le_bytes();
    let hello = [&b"edgeward"[..], &WIRE_VERSION.to_le_bytes(), &id, &[9, 0, 0, 0, 0, 0]].concat();
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..100 {
        let noise: Vec<u8> = (0..rng.random_range(1..2000)).map(|_| rng.random()).collect();
        let length = [noise.len() as u32, noise.len() as u32 + 1, u32::MAX][round % 3];
        send(&node.peer_address, &[&hello[..], &length.to_le_bytes(), &noise].concat());
        send(&node.peer_address, &[&noise[..], &[0; 24]].concat());
        send(&node.client_address, &noise);
    }
    cluster.until_metric(FIRST, "refused_peers_total", |refused| refused == 200.0);
    assert_eq!(partition.get("key").await.unwrap().item.unwrap().value, "value");
}

/// Returns once the node has hung up, which it may do before it has read everything.
fn send(address: &str, bytes: &[u8]) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(bytes).ok();
    stream.shutdown(Shutdown::Write).ok();
    stream.read_to_end(&mut Vec::new()).ok();
}

#[test]
fn the_repeat_of_a_trade_is_not_called_refused_once_its_keyspace_is_dropped() {
    let cluster = TestCluster::running(1, &[]);
    let address = &cluster.topology().node(FIRST).unwrap().client_address;
    let trade = |fields: &str| {
        let access = r#"--cacert "$EDGEWARD_CA" -H "Authorization: Bearer $EDGEWARD_TOKEN""#;
        let part = r#"{"keyspace": "game", "partition": "a", "actions": [{"add": {"key": "k", "delta": 1}}]}"#;
        let body = format!(r#"{{{fields} "parts": [{part}]}}"#);
        run(&cluster, 0, &format!("curl -sS {access} https://{address}/v1/trade -d '{body}'"))
    };
    run(&cluster, 0, "edgeward keyspace create game --result-ttl 5s");
    let id = format!(r#""request_id": "{}","#, edgeward_client::RequestId::generate());
    until("it has applied", || trade(&id).contains(r#""applied":true"#));
    run(&cluster, 0, "edgeward keyspace drop game --confirm game");
    for (fields, fate) in [(&*id, r#""fate":"unknown""#), ("", r#""fate":"refused""#)] {
        let answer = trade(fields);
        assert!(answer.contains("no_such_keyspace") && answer.contains(fate), "{answer}");
    }
}
