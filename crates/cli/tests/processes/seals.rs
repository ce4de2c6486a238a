//! Restarts beside a dead mate, on hosts that have kept their memory, lost it, or gone back with it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use edgeward_topology::NodeId;

use crate::clients::{check, run, shell, until_well};
use crate::faults::{put_back_under_seal, snapshot_together};
use crate::support::{PATIENCE, TestCluster, grid, until};

const RESTARTED: NodeId = NodeId(1);
const DEAD: NodeId = NodeId(2);

fn until_whole(cluster: &TestCluster) {
    run(cluster, 0, "edgeward put local/ada gold 100");
    until_well(cluster);
}

fn until_serving(cluster: &TestCluster) {
    until("a write", || shell(cluster, "edgeward put local/ada silver 1").status.success());
    assert_eq!(run(cluster, 0, "edgeward get local/ada gold").trim(), "100");
}

fn check_waits_for_the_command_that_status_prints(cluster: &TestCluster) {
    const COMMAND: &str = "edgeward cluster vouch n1";
    until("the status to give the command", || {
        String::from_utf8_lossy(&shell(cluster, "edgeward status").stdout).contains(COMMAND)
    });
    assert!(!shell(cluster, "edgeward get local/ada gold --timeout 4s").status.success());
    let pid = cluster.pid(RESTARTED);
    run(cluster, 0, COMMAND);
    until_serving(cluster);
    assert!(cluster.exits().is_empty() && cluster.pid(RESTARTED) == pid);
}

#[test]
fn processes_that_restart_beside_a_dead_node_serve_unaided() {
    let cluster = TestCluster::running(1, &[]);
    until_whole(&cluster);
    cluster.power_off(DEAD).unwrap();
    assert!(cluster.terminate(RESTARTED).unwrap().success());
    cluster.start(RESTARTED).unwrap();
    until_serving(&cluster);
    cluster.kill_all().unwrap();
    [NodeId(0), RESTARTED].into_iter().for_each(|node| cluster.start(node).unwrap());
    until_serving(&cluster);
}

#[test]
fn a_host_that_reboots_beside_a_dead_node_serves_once_it_is_vouched_for() {
    let cluster = TestCluster::running(1, &[]);
    until_whole(&cluster);
    [DEAD, RESTARTED].into_iter().for_each(|node| cluster.power_off(node).unwrap());
    cluster.start(RESTARTED).unwrap();
    check_waits_for_the_command_that_status_prints(&cluster);
}

#[test]
fn a_word_for_a_volume_that_has_moved_shows_until_it_takes_effect() {
    let cluster = TestCluster::running(1, &[]);
    until_whole(&cluster);
    cluster.power_off(DEAD).unwrap();
    cluster.replace_host(RESTARTED).unwrap();
    cluster.start(RESTARTED).unwrap();
    let status = || String::from_utf8(shell(&cluster, "edgeward status").stdout).unwrap();
    until("the command", || status().contains("edgeward cluster vouch n1"));
    run(&cluster, 0, "edgeward cluster vouch n1");
    until("the word to show", || {
        let status = status();
        status.contains("vouched for, but") && !status.contains("edgeward cluster vouch")
    });
}

/// Every keeper goes back too, so only the hosts' own disks can tell.
#[test]
fn volumes_that_are_put_back_on_rebooted_hosts_refuse() {
    let cluster = TestCluster::running(1, &[]);
    until_whole(&cluster);
    snapshot_together(&cluster, cluster.nodes());
    for node in cluster.nodes() {
        // The first few may be of batches that the snapshot has.
        let mut counterfoils = BTreeSet::new();
        until("the counterfoil to pass the snapshot", || {
            shell(&cluster, "edgeward put local/ada gold 200");
            let read = shell(&cluster, &format!("cat $OUT/{node}/edgeward-counterfoil-*"));
            counterfoils.insert(read.stdout);
            counterfoils.len() > 4
        });
    }
    for node in cluster.nodes() {
        put_back_under_seal(&cluster, *node);
        cluster.power_off(*node).unwrap();
    }
    cluster.start_all().unwrap();
    cluster.nodes().iter().for_each(|it| cluster.until_metric(*it, "disk_old", |it| it == 1.0));
    assert!(!shell(&cluster, "edgeward get local/ada gold --timeout 3s").status.success());
}

/// Returns the folder for its counterfoil, which may not exist.
fn start_with_own_folder(cluster: &TestCluster, node: NodeId, level: &str) -> PathBuf {
    let folder = cluster.folder().join("host");
    let args = ["--host-data", folder.to_str().unwrap(), "--pretend-level", level];
    cluster.start_with(node, &args).unwrap();
    folder
}

fn until_stopped_for_lack_of_counterfoil(cluster: &TestCluster) {
    until("it to exit", || cluster.exits().iter().any(|(_, status)| status.code() == Some(1)));
    cluster.until_logged(RESTARTED, "no counterfoil can be kept");
    cluster.kill(RESTARTED).unwrap();
}

#[test]
fn a_node_runs_only_while_it_keeps_a_counterfoil() {
    let cluster = TestCluster::running(1, &[]);
    until_whole(&cluster);
    cluster.kill(RESTARTED).unwrap();
    let note = || fs::read(cluster.data_folder(RESTARTED).join("disk/sealed")).unwrap();
    let before = note();
    let folder = start_with_own_folder(&cluster, RESTARTED, "5");
    until_stopped_for_lack_of_counterfoil(&cluster);
    assert!(note() == before, "a start that was refused counts as a run");

    fs::create_dir(&folder).unwrap();
    start_with_own_folder(&cluster, RESTARTED, "5");
    until_well(&cluster);
    let gone = cluster.folder().join("gone");
    fs::rename(&folder, &gone).and_then(|()| fs::remove_dir_all(&gone)).unwrap();
    until_stopped_for_lack_of_counterfoil(&cluster);
    until_serving(&cluster);
}

#[test]
fn nodes_with_no_counterfoil_serve_in_an_upgrade_and_hold_up_its_end() {
    let cluster = TestCluster::create(grid(1), &[]);
    let restart_all = |level| {
        cluster.kill_all().unwrap();
        cluster.nodes().iter().for_each(|it| _ = start_with_own_folder(&cluster, *it, level));
        cluster.wait_ready(PATIENCE).unwrap();
        until_whole(&cluster);
    };
    restart_all("4");
    restart_all("5");
    check(&cluster, &[("cluster finalize", 1, "with no counterfoil (see --host-data)")]);
    fs::create_dir(cluster.folder().join("host")).unwrap();
    restart_all("5");
    check(&cluster, &[("cluster finalize", 0, "now at level 5")]);
    until_serving(&cluster);
}

/// A file stands for the hypervisor's device.
#[test]
fn a_machine_that_is_resumed_exits_and_has_no_seal() {
    let cluster = TestCluster::running(1, &[]);
    let path = cluster.folder().join("vmclock");
    let (device, args) = (fs::File::create(&path).unwrap(), ["--vm-clock", path.to_str().unwrap()]);
    let set = |at, word: u64| device.write_all_at(&word.to_le_bytes(), at).unwrap();
    let (flags, generation) = (24, 104);
    set(flags, 1 << 8);
    set(generation, 7);
    cluster.kill(RESTARTED).unwrap();
    cluster.start_with(RESTARTED, &args).unwrap();
    until_whole(&cluster);
    cluster.power_off(DEAD).unwrap();

    set(generation, 8);
    until("it to exit", || cluster.exits().iter().any(|(_, status)| status.code() == Some(1)));
    cluster.until_logged(RESTARTED, "resumed from a snapshot");
    cluster.kill(RESTARTED).unwrap();
    cluster.start_with(RESTARTED, &args).unwrap();
    check_waits_for_the_command_that_status_prints(&cluster);
}
