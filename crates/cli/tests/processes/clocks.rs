//! Nodes' wall clocks go wrong, while the clients' stay right.

use std::time::{Duration, SystemTime};

use edgeward_client::api::{self, Access, Fate, Grant, Reason};
use edgeward_client::{Client, RequestId, Transaction};
use edgeward_link::{Cut, NodeFaults, Rules};
use edgeward_server::Secrets;
use edgeward_token::{ALL_KEYSPACES, whole_keyspaces};
use edgeward_topology::NodeId;

use crate::clients::{run, shell};
use crate::load::Load;
use crate::support::{PATIENCE, TestCluster, until};

const HOUR_MS: i64 = 3_600_000;
const WEEK_MS: i64 = 168 * HOUR_MS;
/// The zone of the load's client.
const ZONE: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

pub(crate) fn wrong_by(clock_offset_ms: i64, nodes: &[NodeId]) -> Rules {
    let faults = NodeFaults { clock_offset_ms, ..NodeFaults::default() };
    Rules { nodes: nodes.iter().map(|node| (*node, faults)).collect(), ..Rules::harmless() }
}

fn until_off_by(cluster: &TestCluster, nodes: &[NodeId], error_ms: i64) {
    let is_close = |error: f64| (error as i64).abs_diff(error_ms) < 10_000;
    nodes.iter().for_each(|node| cluster.until_metric(*node, "clock_error_milliseconds", is_close));
}

pub(crate) fn until_agreed(cluster: &TestCluster, error_ms: i64) {
    let now_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let is_close = |seconds: f64| (seconds as i64 * 1000).abs_diff(now_ms() + error_ms) < 10_000;
    for node in cluster.nodes() {
        cluster.until_metric(*node, "agreed_time_seconds", is_close);
    }
}

/// Tells running nodes to follow clocks that are so far from the true time, as an operator with such a clock would.
pub(crate) fn accept(cluster: &TestCluster, nodes: &[NodeId], error_ms: i64) {
    let tell = async {
        let topology = cluster.topology();
        let site = &topology.site(topology.node(nodes[0]).unwrap().site).name;
        let client = cluster.client_of(nodes, site).await;
        for node in nodes {
            let unix_ms = edgeward_backup::unix_ms().saturating_add_signed(error_ms);
            let mut service = client.cluster(Some(node.0.into())).await.unwrap();
            service.accept_time(api::AcceptTimeRequest { unix_ms }).await.unwrap();
        }
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::scope(|scope| scope.spawn(|| runtime().block_on(tell)).join().unwrap());
}

/// Sets every node's clock, and has the agreed time follow.
pub(crate) fn jump_to(cluster: &TestCluster, error_ms: i64) {
    accept(cluster, cluster.nodes(), error_ms);
    cluster.set_rules(&wrong_by(error_ms, cluster.nodes())).unwrap();
    until_agreed(cluster, error_ms);
}

fn until_refused(cluster: &TestCluster, is_refused: bool) {
    let is_so = |gauge: f64| (gauge > 0.0) == is_refused;
    cluster.nodes().iter().for_each(|node| cluster.until_metric(*node, "time_refused", is_so));
}

#[test]
fn a_jump_of_most_zones_is_refused_and_expires_no_key() {
    let cluster = TestCluster::running(3, &[]);
    run(&cluster, 0, "edgeward put local/ada pass paid --ttl 1d --site z0-s0");
    cluster.set_rules(&wrong_by(WEEK_MS, &cluster.nodes()[3..])).unwrap();
    until_refused(&cluster, true);
    assert!(run(&cluster, 3, "edgeward status --check").contains("have jumped ahead by 7days,"));
    assert!(
        run(&cluster, 1, "edgeward cluster accept-time")
            .contains("do not agree with this machine's")
    );

    ZONE.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.start_and_wait();
    until_refused(&cluster, true);
    until_agreed(&cluster, 0);
    assert!(run(&cluster, 0, "edgeward get local/ada pass").contains("paid"));
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_refused(&cluster, false);
    assert!(run(&cluster, 0, "edgeward cluster accept-time").contains("No node"));
}

#[test]
fn an_operator_accepts_the_correction_of_clocks_that_a_cluster_started_with() {
    let cluster = TestCluster::running(1, &[]);
    ZONE.iter().for_each(|node| _ = cluster.terminate(*node).unwrap());
    cluster.set_rules(&wrong_by(HOUR_MS, &ZONE)).unwrap();
    cluster.start_and_wait();
    jump_to(&cluster, HOUR_MS);
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_refused(&cluster, true);
    assert!(run(&cluster, 3, "edgeward status --check").contains("have jumped back by 1h,"));
    assert!(run(&cluster, 0, "edgeward cluster accept-time").contains("n0, n1, n2"));
    until_agreed(&cluster, 0);
    until_refused(&cluster, false);
}

/// The caller's clock agrees with the nodes', as after a true outage of an hour.
#[test]
fn after_an_outage_new_keys_and_timers_end_unaided_and_old_ones_wait() {
    let cluster = TestCluster::running(1, &[]);
    let timer = |id: &str, payload| {
        format!("edgeward txn local/ada 'enqueue smithy {payload}' {id} --timeout 60s")
    };
    run(&cluster, 0, "edgeward put local/ada pass paid --ttl 30m");
    run(&cluster, 0, &timer("", "30m old"));
    ZONE.iter().for_each(|node| _ = cluster.terminate(*node).unwrap());
    cluster.set_rules(&wrong_by(HOUR_MS, &ZONE)).unwrap();
    cluster.start_and_wait();
    until_refused(&cluster, true);
    let advice = run(&cluster, 3, "edgeward status --check");
    assert!(
        advice.contains("was off for 1h,") && advice.contains("cluster accept-time"),
        "{advice}"
    );

    let id = |name| format!("--request-id {}-{name}", edgeward_backup::unix_ms() + HOUR_MS as u64);
    run(&cluster, 0, &format!("edgeward put local/ada lease held --ttl 1s {}", id("lease")));
    run(&cluster, 0, &timer(&id("timer"), "1s new"));
    until("the expiry", || {
        shell(&cluster, "edgeward get local/ada lease").status.code() == Some(3)
    });
    assert!(run(&cluster, 0, "edgeward timers local smithy --count 1").contains("new"));
    assert!(run(&cluster, 0, "edgeward get local/ada pass").contains("paid"));

    jump_to(&cluster, HOUR_MS);
    assert!(run(&cluster, 0, "edgeward timers local smithy --count 1").contains("old"));
    run(&cluster, 3, "edgeward get local/ada pass");
}

/// Each revocation drops those of tokens that have long expired.
#[test]
fn a_restart_under_fast_clocks_forgets_no_revocation() {
    let cluster = TestCluster::running(1, &[]);
    let signer = Secrets::read_signer(&cluster.secrets().signing_key_path()).unwrap();
    let [stolen, other, admin] = [1, 2, 200].map(|days| {
        let rules = vec![whole_keyspaces(Access::Admin, &[ALL_KEYSPACES])];
        let expires_at = SystemTime::now() + Duration::from_secs(days * 86_400);
        signer.sign("admin", &Grant { rules, ..Grant::default() }, expires_at).unwrap()
    });
    let revoke = |id| format!("edgeward token revoke {id} --token {} --timeout 60s", admin.secret);
    run(&cluster, 0, &revoke(stolen.id));
    ZONE.iter().for_each(|node| _ = cluster.terminate(*node).unwrap());
    cluster.set_rules(&wrong_by(40 * 24 * HOUR_MS, &ZONE)).unwrap();
    cluster.start_all().unwrap();
    until_refused(&cluster, true);
    until("the revocation", || shell(&cluster, &revoke(other.id.clone())).status.success());
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_agreed(&cluster, 0);
    let refusal = run(&cluster, 1, &format!("edgeward keyspace list --token {}", stolen.secret));
    assert!(refusal.contains("revoked"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_wrong_zone_fails_no_write_and_expires_no_key() {
    let cluster = TestCluster::running(3, &[]);
    let client = cluster.client().await;
    let (load, leases) = (Load::start(&client, "local"), client.partition("local", "leases"));
    let hour = Duration::from_secs(3600);
    leases.put_for("before", "", hour).await.unwrap();
    load.advance(5);
    for error_ms in [WEEK_MS, -WEEK_MS] {
        let mut rules = wrong_by(error_ms, &ZONE);
        cluster.set_rules(&rules).unwrap();
        until_off_by(&cluster, &ZONE, error_ms);
        load.advance(20);

        ZONE.iter().for_each(|node| cluster.kill(*node).unwrap());
        cluster.start_and_wait();
        until_off_by(&cluster, &ZONE, error_ms);
        leases.put_for(format!("during {error_ms}"), "", hour).await.unwrap();
        load.advance(20);

        rules.cuts.extend(Cut::around_nodes(&ZONE, cluster.topology()));
        cluster.set_rules(&rules).unwrap();
        cluster.until_metric(ZONE[0], "peers_down", |down| down > 0.0);
        load.advance(20);
    }
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_off_by(&cluster, &ZONE, 0);
    leases.put("after", "").await.unwrap();
    assert_eq!(leases.scan("").await.unwrap().items.len(), 4, "a key expired early");
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn writes_go_on_after_all_clocks_were_a_week_ahead() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let load = Load::start(&client, "local");
    load.advance(5);
    for error_ms in [WEEK_MS, 0] {
        jump_to(&cluster, error_ms);
        load.advance(20);
        client.partition("local", format!("new {error_ms}")).put("k", "v").await.unwrap();
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_zone_with_no_agreed_time_restores_nothing() {
    let cluster = TestCluster::running(3, &[]);
    let partition = cluster.client_of(&ZONE, "z0-s0").await.partition("local", "ada");
    partition.put("gold", "100").await.unwrap();
    cluster.until_settled();
    let mut rules = wrong_by(24 * HOUR_MS, &ZONE);
    rules.cuts.extend(Cut::around_nodes(&ZONE, cluster.topology()));
    ZONE.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.set_rules(&rules).unwrap();
    cluster.start_and_wait();
    let address = &cluster.topology().node(ZONE[0]).unwrap().client_address;
    run(&cluster, 0, &format!("EDGEWARD_ADDRESS={address} edgeward cluster vouch n0 n1 n2"));
    partition.put("gold", "200").await.unwrap();

    let client = cluster.client_of(&ZONE, "z0-s0").await;
    let request = api::RestorePartitionRequest {
        keyspace: "local".into(),
        partition: "ada".into(),
        site: "z0-s0".into(),
        last: true,
        replaces: api::restore_partition_request::Replaces::Anything.into(),
        guard: api::restore_partition_request::Guard::None.into(),
        ..Default::default()
    };
    let restored = client.cluster(Some(0)).await.unwrap().restore_partition(request).await;
    assert_eq!(api::Error::from(restored.unwrap_err()).fate(), Fate::Retry);
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_agreed(&cluster, 0);
    partition.put("gold", "300").await.unwrap();
}

#[test]
fn a_zone_whose_processes_restart_alone_expires_new_keys_unasked() {
    let cluster = TestCluster::running(2, &[]);
    run(&cluster, 0, "edgeward put local/ada gold 1 --site z0-s0");
    cluster.until_settled();
    let address = &cluster.topology().node(ZONE[0]).unwrap().client_address;
    let edgeward = |words| {
        shell(&cluster, &format!("EDGEWARD_ADDRESS={address} edgeward {words}")).status.code()
    };
    for _ in 0..2 {
        cluster.nodes().iter().for_each(|node| cluster.kill(*node).unwrap());
        ZONE.iter().for_each(|node| cluster.start(*node).unwrap());
        until("the word", || edgeward("cluster vouch n0 n1 n2") == Some(0));
        until("the write", || edgeward("put local/ada pass paid --ttl 1s") == Some(0));
        until("the expiry", || edgeward("get local/ada pass") == Some(3));
    }
}

#[test]
fn a_zone_that_restarts_alone_expires_keys_once_an_operator_accepts_its_clocks() {
    let cluster = TestCluster::running(2, &[]);
    run(&cluster, 0, "edgeward put local/ada gold 1 --site z0-s0");
    cluster.until_settled();
    cluster.nodes().iter().for_each(|node| cluster.power_off(*node).unwrap());
    ZONE.iter().for_each(|node| cluster.start(*node).unwrap());
    let address = &cluster.topology().node(ZONE[0]).unwrap().client_address;
    let edgeward = |words| {
        let output = shell(&cluster, &format!("EDGEWARD_ADDRESS={address} edgeward {words}"));
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    };
    until("the word", || edgeward("cluster vouch n0 n1 n2").0 == Some(0));
    until("the advice", || {
        edgeward("status").1.contains("n0, n1, n2: too few zones have confirmed")
    });
    until("the write", || edgeward("put local/ada pass paid --ttl 1s").0 == Some(0));
    assert!(edgeward("cluster accept-time").1.contains("followed by n0, n1, n2"));
    until("the expiry", || edgeward("get local/ada pass").0 == Some(3));
}

/// The partition has several pages, so the backup gets a key that changes meanwhile from a watch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_from_a_leader_with_no_agreed_time_keeps_a_final_deadline_as_it_is() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let ledger = client.partition("local", "ledger");
    for key in ["a", "b", "c", "d"] {
        ledger.put(key, vec![7; 900_000]).await.unwrap();
    }
    ledger.put_for("coins", "0", Duration::from_secs(3600)).await.unwrap();
    let deadline = ledger.get("coins").await.unwrap().item.unwrap().expires_at_ms;
    ZONE.iter().for_each(|node| _ = cluster.terminate(*node).unwrap());
    cluster.set_rules(&wrong_by(-HOUR_MS, &ZONE)).unwrap();
    cluster.start_and_wait();
    until_refused(&cluster, true);

    let add = move || ledger.transact(Transaction::new().add("coins", 1));
    add().await.unwrap();
    let adding = tokio::spawn(async move { while add().await.is_ok() {} });
    run(&cluster, 0, "edgeward backup create local --to $OUT/backups");
    adding.abort();
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_agreed(&cluster, 0);
    run(&cluster, 0, "edgeward restore $OUT/backups/* --into copy");
    let restored = client.partition("copy", "ledger").get("coins").await.unwrap();
    assert_eq!(restored.item.unwrap().expires_at_ms, deadline);
}

/// The cluster service's own method has no operator's clock to compare with.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_partition_that_was_restored_under_fast_clocks_takes_writes_once_they_are_corrected() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let (partition, id) = (client.partition("local", "ada"), RequestId::generate());
    partition.put("gold", "100").request_id(id).await.unwrap();
    jump_to(&cluster, 24 * HOUR_MS);
    let request = api::RestorePartitionRequest {
        keyspace: "local".into(),
        partition: "ada".into(),
        site: "z0-s0".into(),
        last: true,
        replaces: api::restore_partition_request::Replaces::Anything.into(),
        guard: api::restore_partition_request::Guard::None.into(),
        ..Default::default()
    };
    let mut service = client.cluster(Some(0)).await.unwrap();
    while let Err(status) = service.restore_partition(request.clone()).await {
        assert_ne!(api::Error::from(status).fate(), Fate::Refused);
    }
    jump_to(&cluster, 0);
    let retried = partition.put("gold", "100").request_id(id).await.unwrap_err();
    assert_eq!(retried.reason(), Reason::RequestIdExpired);
    partition.put("gold", "300").await.unwrap();
}

#[test]
fn nothing_is_restored_or_given_up_while_the_agreed_time_is_ahead_of_the_operators() {
    let cluster = TestCluster::running(3, &[]);
    let far_zone = [6, 7, 8].map(NodeId);
    run(&cluster, 0, "edgeward put local/ada gold 100 --site z0-s0");
    run(&cluster, 0, "edgeward put local/bob gold 100 --site z2-s0; edgeward pin local/bob z2-s0");
    run(&cluster, 0, "edgeward backup create local --to $OUT/backups");
    run(&cluster, 0, "edgeward issue local --lifetime 1h 'put round 1' --site z0-s0");
    run(&cluster, 0, "edgeward export local --to $OUT/lines");
    run(&cluster, 0, "edgeward keyspace create copy");
    jump_to(&cluster, HOUR_MS / 2);

    let refuse = |line| assert!(run(&cluster, 1, line).contains("ahead of this machine"));
    refuse("edgeward restore $OUT/backups/* --overwrite");
    refuse("edgeward restore $OUT/backups/* --overwrite --delete-others");
    refuse("grep -vw -e ada -e bob $OUT/lines | edgeward import copy");
    far_zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    refuse("edgeward lost restore z2 --keyspace local --from $OUT/backups/* --confirm z2");

    cluster.set_rules(&Rules::harmless()).unwrap();
    cluster.start_and_wait();
    jump_to(&cluster, 0);
    run(&cluster, 0, "edgeward put local/bob gold 200");
    run(&cluster, 0, "edgeward restore $OUT/backups/* --overwrite");
    run(&cluster, 0, "edgeward put local/ada gold 200");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_catalog_can_be_changed_at_a_time_that_wrong_clocks_have_passed_through() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    // With so many spells the root runs the first few together, and refuses every ID in between.
    for half_hours in (1..=12).map(|hours| 2 * hours).chain([3]) {
        jump_to(&cluster, half_hours * HOUR_MS / 2);
        let name = format!("k{half_hours}");
        client.create_keyspace(api::Keyspace { name, f_d: 1, ..Default::default() }).await.unwrap();
    }
}

#[tokio::test]
async fn tokens_expire_by_the_agreed_time() {
    let cluster = TestCluster::running(1, &[]);
    let signer = Secrets::read_signer(&cluster.secrets().signing_key_path()).unwrap();
    let rules = vec![whole_keyspaces(Access::Write, &[ALL_KEYSPACES])];
    let grant = Grant { rules, ..Grant::default() };
    let token = |expires_at| signer.sign("player", &grant, expires_at).unwrap().secret;
    // An expiry is rounded up to a whole second.
    let (now, second) = (SystemTime::now(), Duration::from_secs(1));
    let (good, expired) = (token(now + 3600 * second), token(now - second));
    let put = async |token: &str| {
        let address = &cluster.topology().node(ZONE[0]).unwrap().client_address;
        let builder = Client::builder([address]).site("z0-s0").token(token).timeout(PATIENCE);
        let client = builder.ca_pem(std::fs::read(cluster.ca_path()).unwrap()).connect().await?;
        client.partition("local", "player").put("k", "v").await
    };
    for error_ms in [2 * HOUR_MS, -HOUR_MS] {
        cluster.set_rules(&wrong_by(error_ms, &ZONE[..1])).unwrap();
        until_off_by(&cluster, &ZONE[..1], error_ms);
        put(&good).await.unwrap();
        assert_eq!(put(&expired).await.unwrap_err().reason(), Reason::TokenExpired);
    }
}

#[test]
fn an_expired_token_stays_expired_when_its_zone_restarts_cut_off_with_slow_clocks() {
    let cluster = TestCluster::running(3, &[]);
    let signer = Secrets::read_signer(&cluster.secrets().signing_key_path()).unwrap();
    let rules = vec![whole_keyspaces(Access::Read, &[ALL_KEYSPACES])];
    let (grant, now) = (Grant { rules, ..Grant::default() }, SystemTime::now());
    let token = |expires_at| signer.sign("player", &grant, expires_at).unwrap().secret;
    let (good, expired) = (token(now + Duration::from_secs(3600)), token(now));
    let ask = |node: NodeId, token: &str| {
        let address = &cluster.topology().node(node).unwrap().client_address;
        let curl = format!(r#"curl -s --cacert "$EDGEWARD_CA" -H 'authorization: Bearer {token}'"#);
        let output = shell(&cluster, &format!("{curl} https://{address}/v1/list-keyspaces"));
        String::from_utf8(output.stdout).unwrap()
    };
    for node in ZONE {
        until("the token to expire", || ask(node, &expired).contains("token_expired"));
    }
    // A node that stops in good order has synced its log, however slow the disk is.
    ZONE.iter().for_each(|node| _ = cluster.terminate(*node).unwrap());
    let mut rules = wrong_by(-24 * HOUR_MS, &ZONE);
    rules.cuts.extend(Cut::around_nodes(&ZONE, cluster.topology()));
    cluster.set_rules(&rules).unwrap();
    cluster.start_all().unwrap();
    for node in ZONE {
        until("the node to serve", || ask(node, &good).contains("regional"));
        let answer = ask(node, &expired);
        assert!(answer.contains("not_serving"), "{answer}");
    }
}
