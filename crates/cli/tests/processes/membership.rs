//! Clusters grow and shrink under load, by the commands of docs/running/membership.md.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use edgeward_client::{Client, Partition};
use edgeward_link::{Cut, Rules};
use edgeward_local::loopback_addresses;
use edgeward_topology::{NodeId, TopologyFile, ZoneId};
use futures_util::future::join_all;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::clients::{check, run, shell};
use crate::players::Players;
use crate::support::{PATIENCE, ROUND_TRIP_MS, TestCluster, until};

/// Starts only the founders of a grid. Each of the other nodes has its certificate waiting.
fn founded(shape: [usize; 3], is_founder: impl Fn(u16) -> bool) -> TestCluster {
    founded_with(shape, is_founder, &[])
}

fn founded_with(shape: [usize; 3], is_founder: impl Fn(u16) -> bool, args: &[&str]) -> TestCluster {
    let file = TopologyFile::grid(shape, |_, _| ROUND_TRIP_MS, loopback_addresses());
    let mut file = TopologyFile { directory_partitions: 4, ..file };
    let sites = file.zones.iter_mut().flat_map(|zone| &mut zone.sites);
    sites.flat_map(|site| &mut site.nodes).for_each(|node| node.added = !is_founder(node.id.0));
    let cluster = TestCluster::create(file, args);
    fs::write(cluster.topology_path(), file_of(&cluster, &is_founder)).unwrap();
    start(&cluster, cluster.nodes().iter().map(|node| node.0).filter(|it| is_founder(*it)));
    cluster.until_settled();
    cluster
}

fn file_of(cluster: &TestCluster, keep: impl Fn(u16) -> bool) -> String {
    let mut file = cluster.topology().file().clone();
    for zone in &mut file.zones {
        zone.sites.iter_mut().for_each(|site| site.nodes.retain(|node| keep(node.id.0)));
        zone.sites.retain(|site| !site.nodes.is_empty());
    }
    file.zones.retain(|zone| !zone.sites.is_empty());
    file.to_toml()
}

fn start(cluster: &TestCluster, nodes: impl IntoIterator<Item = u16>) {
    nodes.into_iter().for_each(|node| cluster.start(NodeId(node)).unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
}

/// Applies a file with the nodes to keep, and starts the `new` ones from what the cluster then has.
fn grow(cluster: &TestCluster, keep: impl Fn(u16) -> bool, new: &[u16]) {
    fs::write(cluster.folder().join("grown.toml"), file_of(cluster, keep)).unwrap();
    check(cluster, &[("cluster apply $OUT/grown.toml", 0, &format!("Added n{}", new[0]))]);
    run(cluster, 0, "edgeward cluster topology >$OUT/topology.toml");
    start(cluster, new.iter().copied());
}

fn destroy(cluster: &TestCluster, nodes: impl IntoIterator<Item = u16>) {
    for node in nodes.into_iter().map(NodeId) {
        cluster.kill(node).unwrap();
        fs::remove_dir_all(cluster.data_folder(node)).unwrap();
    }
}

async fn client_of(cluster: &TestCluster, node: u16) -> Client {
    let builder = Client::builder([&cluster.topology().node(NodeId(node)).unwrap().client_address]);
    let builder = builder.ca_pem(fs::read(cluster.ca_path()).unwrap()).timeout(PATIENCE);
    builder.token(cluster.token().unwrap()).connect().await.unwrap()
}

/// Pins only those that have left `site`, as they do if its node is slow for a moment. They are used too seldom
/// to follow back. The others stay free, so that it is not pinned partitions alone that the node must shed.
async fn bring_back(partitions: Vec<Partition>, site: &'static str) {
    loop {
        tokio::time::sleep(Duration::from_secs(5)).await;
        join_all(partitions.iter().map(|it| async move {
            if it.locate().await.is_ok_and(|it| it.site != site && it.pinned.is_none()) {
                _ = it.pin(site).await;
            }
        }))
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_new_node_and_a_new_site_take_their_share() {
    // Node 1 joins node 0 at its site, and node 6 is alone at a new one.
    let cluster = founded_with([1, 4, 2], |node| [0, 2, 4].contains(&node), &["--cache-mb", "1"]);
    let client = client_of(&cluster, 0).await;
    let players = Players::start(&client, &["local"], 300).await;
    // A node that has room keeps all of its site's leaders, so 300 more partitions fill its cache.
    let large: Vec<_> =
        (0..300).map(|it| client.partition("local", format!("large{it}"))).collect();
    join_all(large.iter().map(|it| async { it.put("key", vec![0; 16 << 10]).await.unwrap() }))
        .await;
    // The share is of all 600, so they must all stay at the site.
    let small = (0..300).map(|it| client.partition("local", format!("p{it}")));
    let keeper = tokio::spawn(bring_back(small.chain(large.clone()).collect(), "z0-s0"));
    let reader = tokio::spawn(async move {
        for partition in large.iter().cycle() {
            partition.get("key").await.unwrap();
        }
    });
    grow(&cluster, |node| [0, 1, 2, 4, 6].contains(&node), &[1, 6]);
    cluster.until_metric(NodeId(1), "partitions_leading", |leading| leading >= 150.0);
    cluster.until_metric(NodeId(6), "partitions_held", |held| held >= 240.0);
    reader.abort();
    keeper.abort();

    // A dead node is drained and removed like any other.
    destroy(&cluster, [2]);
    check(&cluster, &[("cluster drain n2", 0, "Drained."), ("cluster remove n2", 0, "Removed n2")]);
    until("all to be well", || {
        crate::clients::shell(&cluster, "edgeward status --check").status.success()
    });
    players.stop().await.check(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn everything_is_found_once_all_founders_are_gone() {
    let cluster = founded([3, 3, 1], |node| node < 3);
    let client = client_of(&cluster, 0).await;
    let players = Players::start(&client, &["local"], 60).await;
    client.partition("local", "p59").pin("z0-s1").await.unwrap();
    grow(&cluster, |node| node < 6, &[3, 4, 5]);
    check(&cluster, &[("cluster drain z0", 0, "Drained."), ("cluster remove z0", 0, "n0, n1, n2")]);
    cluster.until_logged(NodeId(0), "has been removed");
    assert!(!cluster.is_ready(NodeId(0)));
    destroy(&cluster, 0..3);
    let history = players.stop().await;

    // These have no record of anything, and the others have forgotten every hint.
    cluster.kill_all().unwrap();
    start(&cluster, 3..6);
    grow(&cluster, |_| true, &[6, 7, 8]);
    let newcomer = client_of(&cluster, 6).await;
    let keyspace =
        edgeward_client::api::Keyspace { name: "late".into(), f_d: 1, ..Default::default() };
    newcomer.create_keyspace(keyspace).await.unwrap();
    newcomer.partition("late", "first").put("key", "value").await.unwrap();
    history.check(&newcomer).await;
}

#[test]
fn a_wiped_node_is_refilled_although_every_other_node_in_its_file_was_removed() {
    let cluster = founded([1, 6, 1], |node| node < 3);
    run(&cluster, 0, "edgeward put local/ada gold 100");
    grow(&cluster, |node| node < 4, &[3]);
    let its_file = fs::read(cluster.topology_path()).unwrap();
    grow(&cluster, |_| true, &[4, 5]);
    check(
        &cluster,
        &[("cluster drain n0 n1 n2", 0, "Drained."), ("cluster remove n0 n1 n2", 0, "n0, n1, n2")],
    );
    destroy(&cluster, 0..4);
    fs::write(cluster.topology_path(), its_file).unwrap();
    start(&cluster, [3]);
    cluster.until_metric(NodeId(3), "partitions_held", |held| held >= 6.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_zone_can_go_once_another_keeps_the_promise() {
    let cluster = founded([4, 3, 1], |node| node < 9);
    let client = client_of(&cluster, 0).await;
    let players = Players::start(&client, &["local", "regional"], 30).await;
    check(
        &cluster,
        &[
            ("cluster drain z0", 1, "keyspace regional could not keep its promise"),
            ("cluster remove z0", 1, "keyspace regional could not keep its promise"),
        ],
    );
    grow(&cluster, |_| true, &[9, 10, 11]);
    check(
        &cluster,
        &[
            ("cluster drain n0", 1, "add a node first, or drain the whole zone"),
            ("cluster remove z0", 1, "drain it first"),
            ("cluster drain z0", 0, "Drained."),
            ("cluster remove z0", 0, "Removed"),
            ("cluster undrain z0", 1, "which is final"),
        ],
    );
    destroy(&cluster, 0..3);
    cluster.until_metric(NodeId(9), "partitions_witnessed", |count| count > 0.0);
    players.stop().await.check(&client).await;
    for node in 3..12 {
        let log = fs::read_to_string(cluster.log_path(NodeId(node))).unwrap();
        assert!(!log.contains(&cluster.token().unwrap()), "a secret was logged");
    }
}

#[test]
fn a_drained_node_is_removed_while_tokens_are_being_revoked() {
    let cluster = founded([1, 4, 1], |_| true);
    check(&cluster, &[("cluster drain n3", 0, "Drained.")]);
    let token = cluster.run("token create spy --access read");
    let (expiry, _) = token["id"].as_str().unwrap().split_once('-').unwrap();
    let (revoked, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (1..=2000).take_while(|_| !is_done.load(Relaxed)) {
                shell(&cluster, &format!("edgeward token revoke {expiry}-{count:016x}"));
                revoked.store(count, Relaxed);
            }
        });
        until("some revocations", || revoked.load(Relaxed) >= 5);
        let removal = shell(&cluster, "edgeward cluster remove n3");
        is_done.store(true, Relaxed);
        assert!(removal.status.success(), "{}", String::from_utf8_lossy(&removal.stderr));
    });
}

#[test]
fn a_drained_node_is_removed_while_keyspaces_are_being_created() {
    let cluster = founded([1, 4, 1], |_| true);
    check(&cluster, &[("cluster drain n3", 0, "Drained.")]);
    let (created, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (1..=200).take_while(|_| !is_done.load(Relaxed)) {
                shell(&cluster, &format!("edgeward keyspace create game-{count}"));
                created.store(count, Relaxed);
            }
        });
        until("some keyspaces", || created.load(Relaxed) >= 5);
        let removal = shell(&cluster, "edgeward cluster remove n3");
        is_done.store(true, Relaxed);
        assert!(removal.status.success(), "{}", String::from_utf8_lossy(&removal.stderr));
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_that_hold_the_only_copies_are_not_removed() {
    let cluster = founded([4, 3, 1], |_| true);
    let history = Players::start(&client_of(&cluster, 0).await, &["local"], 8).await.stop().await;
    cluster.until_settled();
    (0..3).for_each(|node| cluster.kill(NodeId(node)).unwrap());
    check(&cluster, &[("cluster drain z0 --no-wait", 0, "Draining")]);
    // The root and the directory move out by themselves. No node that answers knows of the rest.
    until("the directory's word", || {
        let said = run(&cluster, 1, "edgeward cluster remove z0");
        said.contains("the drain has not finished: the directory still places 8 partitions")
    });
    start(&cluster, 0..3);
    check(&cluster, &[("cluster drain z0", 0, "Drained."), ("cluster remove z0", 0, "Removed")]);
    destroy(&cluster, 0..3);
    history.check(&client_of(&cluster, 3).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_that_hold_the_only_copies_of_a_match_are_not_removed() {
    let cluster = founded([4, 3, 1], |_| true);
    // The match is born in z1, so its entry is in that zone's registry and not in the directory.
    let name = run(&cluster, 0, "edgeward issue local --lifetime 1h 'put round 1' --site z1-s0");
    let name = name.trim();
    run(&cluster, 0, &format!("edgeward pin '{name}' z0-s0"));
    until("the registry's word", || run(&cluster, 0, "edgeward ls local --long").contains("z0"));
    cluster.until_settled();
    (0..3).for_each(|node| cluster.kill(NodeId(node)).unwrap());
    check(&cluster, &[("cluster drain z0 --no-wait", 0, "Draining")]);
    until("the refusal to name the match", || {
        run(&cluster, 1, "edgeward cluster remove z0").contains(name)
    });
    start(&cluster, 0..3);
    check(&cluster, &[("cluster drain z0", 0, "Drained."), ("cluster remove z0", 0, "Removed")]);
    destroy(&cluster, 0..3);
    check(&cluster, &[(&format!("get '{name}' round"), 0, "1")]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_of_a_cut_off_zone_are_not_removed_since_a_partition_may_have_moved_there() {
    let far_zone = 12..18;
    let cluster = founded([3, 6, 1], |node| node < 3 || (6..9).contains(&node) || node >= 12);
    let partition = client_of(&cluster, 12).await.partition("local", "ada");
    partition.put("gold", "100").await.unwrap();
    cluster.until_settled();
    let members = async || {
        let intents = partition.locate().await.unwrap().live_intents;
        let groups = intents.into_iter().flat_map(|intent| intent.data_groups);
        Vec::from_iter(groups.flat_map(|group| group.nodes).map(|node| node as u16))
    };
    let listed = members().await;
    let spare = Vec::from_iter(far_zone.clone().filter(|node| !listed.contains(node)));

    // The directory cannot hear of these moves.
    let cuts = Cut::around_zone(ZoneId(2), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::default() }).unwrap();
    for node in &spare {
        partition.move_to(format!("z2-s{}", node - 12)).await.unwrap();
    }
    partition.put("gold", "200").await.unwrap();
    far_zone.clone().for_each(|node| cluster.pause(NodeId(node)).unwrap());

    let names = spare.iter().map(|node| format!(" n{node}")).collect::<String>();
    check(&cluster, &[(&format!("cluster drain {names} --no-wait"), 0, "Draining")]);
    until("the refusal to name the partition", || {
        run(&cluster, 1, &format!("edgeward cluster remove {names}")).contains("local/ada")
    });
    cluster.set_rules(&Rules::default()).unwrap();
    far_zone.for_each(|node| cluster.resume(NodeId(node)).unwrap());
    check(&cluster, &[(&format!("cluster drain {names}"), 0, "Drained.")]);

    // Silent nodes are no obstacle once every partition is seen to be elsewhere, or to have finished.
    let name = run(&cluster, 0, "edgeward issue local --lifetime 1h 'put round 1' --site z0-s0");
    let name = name.trim().strip_prefix("local/").unwrap().to_owned();
    let finished = client_of(&cluster, 0).await.partition("local", name);
    finished.delete_partition().await.unwrap();
    destroy(&cluster, spare);
    until("the removal", || {
        let said = crate::clients::shell(&cluster, &format!("edgeward cluster remove {names}"));
        said.status.success()
    });
    check(&cluster, &[("get local/ada gold", 0, "200")]);
}

#[test]
fn a_node_serves_only_once_a_sound_file_has_added_it() {
    let cluster = founded([1, 4, 1], |node| node < 3);
    let whole = file_of(&cluster, |_| true);
    fs::write(cluster.topology_path(), &whole).unwrap();
    cluster.start(NodeId(3)).unwrap();
    cluster.until_metric(NodeId(3), "peers_down", |down| down == 3.0);
    assert!(!cluster.is_ready(NodeId(3)));

    fs::write(cluster.folder().join("bad.toml"), whole.replace("added = true", "")).unwrap();
    check(
        &cluster,
        &[
            ("cluster apply $OUT/bad.toml", 1, "needs `added = true`"),
            ("cluster apply $OUT/topology.toml", 0, "Added n3"),
        ],
    );
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.until_logged_by_any("apply a topology file");
}

/// Passes the connections to `address` on to the same port of `host`, each after a delay.
async fn relay(address: &str, host: &str, delay: Duration) {
    let listener = TcpListener::bind(address).await.unwrap();
    let target = format!("{host}:{}", listener.local_addr().unwrap().port());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let target = target.clone();
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                copy_bidirectional(&mut near, &mut TcpStream::connect(target).await?).await
            });
        }
    });
}

/// A node that is short of CPU takes some of its turns for each handshake.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_that_is_up_but_slow_to_answer_holds_up_no_removal() {
    let (cluster, slow) = (founded([1, 4, 1], |_| true), NodeId(2));
    check(&cluster, &[("cluster drain n3", 0, "Drained.")]);
    cluster.kill(slow).unwrap();
    let (node, elsewhere) = (cluster.topology().node(slow).unwrap(), loopback_addresses()(slow).0);
    let (host, _) = elsewhere.split_once(':').unwrap();
    relay(&node.peer_address, host, Duration::ZERO).await;
    relay(&node.client_address, host, Duration::from_secs(3)).await;
    cluster.start_with(slow, &["--listen-host", host]).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    until("the removal", || shell(&cluster, "edgeward cluster remove n3").status.success());
}

#[test]
fn no_keyspace_is_made_that_would_survive_more_zones_than_the_directory() {
    let cluster = founded([3, 3, 1], |node| node < 7);
    let create = "keyspace create wide --f-d 0 --f-z 1";
    check(&cluster, &[(create, 1, "more zones than the directory")]);
}

#[test]
fn no_keyspace_is_made_that_would_survive_more_nodes_than_the_directory() {
    let cluster = founded([3, 5, 1], |node| node < 13);
    let create = "keyspace create five --f-d 2 --f-z 0";
    check(&cluster, &[(create, 1, "more nodes than the directory")]);
}

#[test]
fn nodes_that_have_all_moved_meet_by_their_files() {
    let cluster = founded([1, 3, 1], |_| true);
    run(&cluster, 0, "edgeward put local/ada gold 100 && edgeward cluster topology");
    cluster.nodes().iter().for_each(|node| assert!(cluster.terminate(*node).unwrap().success()));
    let (mut file, addresses) = (cluster.topology().file().clone(), loopback_addresses());
    file.nodes_mut().for_each(|node| node.peer_address = addresses(node.id).0);
    fs::write(cluster.topology_path(), file.to_toml()).unwrap();
    start(&cluster, 0..3);
    until("a read", || shell(&cluster, "edgeward get local/ada gold").stdout.starts_with(b"100"));
    check(&cluster, &[("cluster apply $OUT/topology.toml", 0, "Applied.")]);
}

/// The answer must be the node's own, and not that of a client which has given up.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn calls_that_wait_for_a_frozen_node_end_at_their_timeout() {
    let cluster = founded([1, 4, 1], |_| true);
    check(&cluster, &[("cluster drain n3", 0, "Drained.")]);
    cluster.pause(NodeId(3)).unwrap();
    let address = &cluster.topology().node(NodeId(0)).unwrap().client_address;
    let (ca, token) = (cluster.ca_path(), cluster.token().unwrap());
    let curl = format!("curl -s --cacert {} -H 'authorization: Bearer {token}'", ca.display());
    for (call, body) in [("finalize", "{}"), ("get-reliance", r#"{"nodes":[3]}"#)] {
        let command =
            format!("{curl} --json '{body}' 'https://{address}/v1/{call}?timeout_ms=1500'");
        until("an answer before the frozen node is given up", || {
            String::from_utf8_lossy(&shell(&cluster, &command).stdout).contains("asked in time")
        });
    }
}

#[test]
fn no_site_is_given_a_name_that_clients_cannot_send() {
    let cluster = founded([1, 4, 1], |node| node < 3);
    let odd = file_of(&cluster, |_| true).replace("z0-s3", "são-paulo");
    fs::write(cluster.folder().join("odd.toml"), odd).unwrap();
    let init = "init --topology $OUT/odd.toml --here $OUT/there/{node} --secrets $OUT/keys";
    for command in [init, "cluster apply $OUT/odd.toml"] {
        let output = shell(&cluster, &format!("edgeward {command}"));
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("cannot name a site"),
            "{output:?}"
        );
    }
}

#[test]
fn nodes_that_have_yet_to_run_keep_no_marks() {
    let cluster = founded([2, 3, 1], |node| node < 3);
    fs::write(cluster.folder().join("grown.toml"), file_of(&cluster, |_| true)).unwrap();
    run(&cluster, 0, "edgeward put local/ada gold 1 && edgeward cluster apply $OUT/grown.toml");
    [1, 2].into_iter().for_each(|node| cluster.kill(NodeId(node)).unwrap());
    start(&cluster, [1, 2]);
    until("a write", || shell(&cluster, "edgeward put local/ada gold 2").status.success());

    run(&cluster, 0, "edgeward cluster topology >$OUT/topology.toml");
    start(&cluster, 3..6);
    (3..6).for_each(|node| cluster.until_logged(NodeId(node), "recorded that this node runs"));
}
