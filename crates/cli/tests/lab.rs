//! The lab's short scenarios, against real processes. They check answers, and never speed.

use std::fs::Permissions;
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use edgeward_topology::NodeId;
use serde_json::Value;

/// Each test runs a whole cluster, and a small machine has room for one.
static MACHINE: Mutex<()> = Mutex::new(());

/// `chaos`, cut down to fit two cores.
const SMALL: &str = "--set cluster.zones=3 --set cluster.nodes_per_site=[1] \
    --set partitions.count=150 --set partitions.big=0 --set load.writes_per_s=200 \
    --set load.hot_writes_per_s=20 --set moves.per_min=300";

/// Starts `edgeward lab VERB scenarios/SCENARIO.toml FLAGS` in `folder`.
fn start(folder: &Path, verb: &str, scenario: &str, flags: &str) -> Child {
    let scenarios = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let mut command = lab(folder, verb);
    command.arg(scenarios.join(scenario).with_extension("toml")).args(flags.split_whitespace());
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().expect("the binary is built")
}

fn lab(folder: &Path, verb: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_edgeward"));
    command.current_dir(folder).args(["lab", verb]);
    command
}

#[track_caller]
fn expect_success(child: Child) {
    let output = child.wait_with_output().expect("it was started");
    let [stderr, stdout] = [&output.stderr, &output.stdout].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{stderr}{stdout}");
}

/// Also makes sure that there was something to check.
#[track_caller]
fn passed_figures(out: &Path, partitions: u64) -> Value {
    let text = std::fs::read(out.join("report.json")).expect("a report is written");
    let report: Value = serde_json::from_slice(&text).expect("it is JSON");
    let figures = report["figures"].clone();
    assert_eq!((&report["passed"], &figures["violations"]), (&true.into(), &0.into()));
    assert_eq!(figures["partitions"], partitions);
    assert!(figures["checked_ops"].as_u64() > Some(4 * partitions), "{figures}");
    assert!(figures["porcupine_ops"].as_u64() > Some(0), "{figures}");
    figures
}

fn hosts(count: u16) -> String {
    let address = edgeward_local::loopback_addresses();
    let hosts: Vec<_> = (0..count).map(|index| address(NodeId(100 * index)).0).collect();
    format!("--hosts {} --secrets secrets", hosts.join(","))
}

/// Nodes end a moment after the process that started them. A node that finds its port still taken
/// ends at once, before it has made a disk.
fn await_ports(hosts: &str, nodes: u16) {
    let host: SocketAddr = hosts.split(' ').nth(1).expect("a host").parse().expect("an address");
    for port in host.port() + 1..=host.port() + 2 * nodes {
        let is_free = (0..4500).any(|_| {
            let is_free = TcpListener::bind((host.ip(), port)).is_ok();
            std::thread::sleep(Duration::from_millis(if is_free { 0 } else { 20 }));
            is_free
        });
        assert!(is_free, "port {port} stays taken");
    }
}

#[test]
fn smoke_passes_and_leaves_only_its_report() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    expect_success(start(folder.path(), "run", "smoke", "--seed 1 --out ."));
    let figures = passed_figures(folder.path(), 200);
    assert_eq!(figures["nodes"], 9);
    for name in ["writes_per_s", "moves_per_min", "server_cpu_us_per_write", "restart_to_serving_s"]
    {
        assert!(figures[name].as_f64() > Some(0.0), "{name} in {figures}");
    }
    assert!(figures["live_mb_per_node"].as_f64() > Some(0.0), "{figures}");
    assert_eq!(figures["disk_over_live_max"].as_f64(), Some(0.0), "no node needs 1 GB here");
    let mut left: Vec<_> =
        folder.path().read_dir().unwrap().map(|it| it.unwrap().file_name()).collect();
    left.sort();
    assert_eq!(left, ["report.html", "report.json", "summary.bin"]);
}

#[test]
fn a_short_chaos_breaks_no_promise() {
    check_chaos("--duration 25s");
}

#[test]
fn a_short_chaos_breaks_no_promise_with_every_turn_a_wave() {
    check_chaos("--duration 15s --set cluster.node_args=['--apart-threads']");
}

fn check_chaos(flags: &str) {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().expect("there is room for a folder");
    let flags = format!("{SMALL} {flags} --seed 1 --out .");
    expect_success(start(folder.path(), "run", "chaos", &flags));
    assert_eq!(passed_figures(folder.path(), 150)["unavailable_after_heal"], 0);
}

/// A script stands in for the nodes' binary. It makes node 0 crash once the load has begun, and it
/// puts a panic into the log of node 1, which goes on running.
#[test]
fn a_crash_fails_the_run_and_so_does_a_panic_that_a_node_survives() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    let (script, binary) = (folder.path().join("node.sh"), env!("CARGO_BIN_EXE_edgeward"));
    let pid_file = folder.path().join("pid");
    let text = format!(
        "#!/bin/sh
        case \"$*\" in
        'node --id 0 '*) echo $$ > {pid_file:?} ;;
        'node --id 1 '*) echo \"thread 'io' panicked at somewhere\" >&2 ;;
        esac
        exec {binary:?} \"$@\""
    );
    std::fs::write(&script, text).unwrap();
    std::fs::set_permissions(&script, Permissions::from_mode(0o755)).unwrap();
    let flags = format!("{SMALL} --set faults=[] --duration 3s --seed 1 --out .");
    let mut lab =
        start(folder.path(), "run", "chaos", &format!("{flags} --binary {}", script.display()));
    for line in BufReader::new(lab.stderr.take().unwrap()).lines() {
        if line.unwrap().ends_with("starting the load") {
            let pid = std::fs::read_to_string(&pid_file).unwrap();
            let kill = Command::new("sh").args(["-c", &format!("kill -KILL {pid}")]).status();
            assert!(kill.unwrap().success());
        }
    }
    let output = lab.wait_with_output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success(), "{report}");
    assert!(report.contains("VIOLATION n0 ended"), "{report}");
    assert!(report.contains("VIOLATION n1 panicked"), "{report}");
}

/// Three zones leave a `regional` partition nowhere to go.
#[test]
fn a_zone_that_comes_back_is_not_taken_for_a_repair() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    let outage = "--set faults=[{kind='zone-outage',from=0.1,until=0.3}]";
    let flags =
        format!("{SMALL} {outage} --set partitions.doomed=0 --duration 10s --seed 1 --out .");
    expect_success(start(folder.path(), "run", "zone-loss", &flags));
    assert_eq!(passed_figures(folder.path(), 150)["repair_s"], 1e99);
}

/// An outage at the very start leaves no time to locate anything.
#[test]
fn partitions_that_were_not_located_are_timed_all_the_same() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    let outage = "--set faults=[{kind='node-outage',from=0.0,until=0.5}] --set warm_up_s=0";
    let flags = format!("{SMALL} {outage} --duration 4s --seed 1 --out .");
    expect_success(start(folder.path(), "run", "node-loss", &flags));
    let figures = passed_figures(folder.path(), 150);
    assert!(figures["unlocated_partitions"].as_u64() > Some(0), "{figures}");
    for name in ["recovery_p99_ms", "local_recovery_p99_ms"] {
        assert!(figures[name].as_f64() > Some(0.0), "{figures}");
    }
    assert!(figures.get("worst_bystander_p99_ms").is_some(), "{figures}");
}

/// Speed is not asserted. A frozen leader and a stalled disk hold a write up on any machine.
#[test]
fn each_fault_strikes_a_leader_and_gets_its_own_phases() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    let faults = "--set faults=[{kind='stall',name='stall',from=0.15,until=0.25},\
        {kind={starve-node={loops=2}},from=0.4,until=0.5},{kind='pause',from=0.6,until=0.65},\
        {kind={bad-link={between='zones',failure='one-way'}},from=0.8,until=0.9}]";
    let flags = format!("{SMALL} {faults} --set warm_up_s=1 --duration 10s --seed 1 --out .");
    expect_success(start(folder.path(), "run", "stall", &flags));
    let figures = passed_figures(folder.path(), 150);
    assert!(figures["struck_leaders_min"].as_u64() > Some(0), "{figures}");
    assert!(figures["stall_write_p99_ms"].as_f64() > Some(500.0), "{figures}");
    for name in ["healthy_write_p99_ms", "after_write_p99_ms", "host_steal_percent"] {
        assert!(figures[name].is_number(), "{name} in {figures}");
    }
}

#[test]
fn three_machines_kill_every_node_and_merge_their_reports() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let shared =
        format!("{SMALL} {} --set faults=[{{kind='kill-all',from=0.4,until=0.5}}]", hosts(3));
    expect_success(start(folder, "secrets", "chaos", &shared));
    let machines = [0, 1, 2].map(|index| {
        let flags = format!("{shared} --index {index} --seed 1 --duration 6s --out parts/{index}");
        start(folder, "run", "chaos", &flags)
    });
    machines.into_iter().for_each(expect_success);

    let merge = |parts| lab(folder, "report").args([parts, "--out", "whole"]).output().unwrap();
    assert!(!merge("parts/1").status.success(), "a machine's violations could go missing");
    assert!(merge("parts").status.success());
    passed_figures(&folder.join("whole"), 150);
}

#[test]
fn the_load_can_run_apart_from_its_nodes() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().unwrap();
    let hosts = hosts(1);
    let shared = format!("{SMALL} {hosts} --set faults=[]");
    expect_success(start(folder.path(), "secrets", "chaos", &shared));
    let mut nodes =
        start(folder.path(), "nodes", "chaos", &format!("{shared} --data disks --found"));
    let flags = format!("{shared} --external-nodes --duration 2s --seed 1 --out .");
    let load =
        std::panic::catch_unwind(|| expect_success(start(folder.path(), "run", "chaos", &flags)));
    nodes.kill().unwrap();
    nodes.wait().unwrap();
    load.unwrap();
    let figures = passed_figures(folder.path(), 150);
    for name in ["elections", "server_cpu_us_per_write", "rss_mb_per_node"] {
        assert!(figures[name].is_null(), "{name} was never measured, and must meet no target");
    }

    // The machine comes back empty, and its nodes are started as after any power cut.
    await_ports(&hosts, 9);
    let mut nodes = start(folder.path(), "nodes", "chaos", &format!("{shared} --data wiped"));
    let label = (0..4500).find_map(|_| {
        std::thread::sleep(Duration::from_millis(20));
        edgeward_storage::folder::label(&folder.path().join("wiped/n0/data")).ok()
    });
    nodes.kill().unwrap();
    nodes.wait().unwrap();
    assert_ne!(label.unwrap().incarnation, 0, "a wiped node was founded again");
}

/// With no other SDK to compare, only a request that fails can fail the benchmark.
#[test]
fn the_benchmark_of_sdks_plays_a_scenario_through_a_driver() {
    let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = tempfile::tempdir().expect("there is room");
    let flags = "--rounds 1 --flood 100ms --set duration_s=1 --set warm_up_s=0 \
        --set load.deadline_s=60 --set partitions.count=50 --set load.writes_per_s=200 \
        --set load.hot_writes_per_s=20";
    expect_success(start(folder.path(), "sdks", "quiet-zone", flags));
}
