//! How consumers and workers end, and what they have then acknowledged.

use std::time::Duration;

use edgeward_link::{Cut, End, Rules};
use edgeward_topology::{NodeId, TopologyFile};
use tokio::time::timeout;

use crate::clients::{check, run};
use crate::support::{PATIENCE, TestCluster, until};

/// The group `audit` has a change of 200 KB to get.
fn with_a_backlog() -> TestCluster {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward keyspace alter local --feed audit");
    run(&cluster, 0, r#"v=$(printf %0100000d 0); edgeward txn local/ada "put a $v" "put b $v""#);
    cluster
}

#[test]
fn ctrl_c_ends_a_feed_whose_pipe_is_full_and_the_batch_comes_again() {
    let script = r#"
        mkfifo "$OUT/pipe"
        timeout --foreground -s KILL 90 edgeward feed local audit >"$OUT/pipe" &
        exec 3<"$OUT/pipe"
        read -r -N 1 -u 3
        kill -INT $!
        wait $!
        edgeward feed local audit --count 1"#;
    assert!(run(&with_a_backlog(), 0, script).contains(r#""partition":"ada""#));
}

#[test]
fn a_feed_that_fails_after_it_has_acknowledged_says_that_it_has_changed_something() {
    let script = r#"
        edgeward feed local audit | {
            read -r
            edgeward keyspace alter local --no-feed audit
        }"#;
    run(&with_a_backlog(), 4, script);
}

#[test]
fn a_worker_that_has_lost_every_node_does_not_end_as_idle() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward txn local/ada 'enqueue mail 0s hello'");
    let pids = cluster.nodes().iter().map(|it| format!(" {}", cluster.pid(*it).unwrap()));
    let pids = String::from_iter(pids);
    let script = format!(
        "trap 'kill -CONT {pids}' EXIT
        edgeward timers local mail --lease 1h --until-idle 10s --timeout 5s | {{ read -r; kill -STOP {pids}; }}"
    );
    assert!(run(&cluster, 1, &script).contains("every node in reach is down"));
}

#[test]
fn a_consumer_or_worker_of_a_dead_zone_does_not_end_as_idle() {
    let cluster = TestCluster::running(2, &[]);
    run(&cluster, 0, "edgeward keyspace alter local --feed audit");
    let nodes = cluster.nodes();
    let end = |zone, code| {
        ["feed local audit", "timers local mail"].map(|command| {
            run(&cluster, code, &format!("edgeward {command} --zones {zone} --until-idle 1s"))
        })
    };
    end("z1", 0);
    nodes[nodes.len() / 2..].iter().for_each(|it| cluster.kill(*it).unwrap());
    for said in end("z1", 1) {
        assert!(said.contains("no node of zone z1 answers"), "{said}");
    }
    end("z0", 0);
}

#[test]
fn with_no_zone_named_a_dead_one_counts_only_if_something_may_wait_there() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create near --zones z0,z1");
    for keyspace in ["local", "regional", "near"] {
        cluster.run(&format!("keyspace alter {keyspace} --feed audit"));
    }
    cluster.run("put local/ada gold 1 --site z2-s0");
    let end = |keyspace, code| {
        [("read --feed audit", "feed"), ("write", "timers")].map(|(access, command)| {
            let token = format!("edgeward token create it --keyspace {keyspace} --access {access}");
            let command = format!("edgeward {command} {keyspace} audit --until-idle 1s");
            run(&cluster, code, &format!("EDGEWARD_TOKEN=$({token}) {command}"))
        })
    };
    end("local", 0);
    for (node, code) in cluster.zone("z2").into_iter().zip([0, 1, 1]) {
        cluster.kill(node).unwrap();
        for said in end("local", code) {
            assert_eq!(said.contains("no node of zone z2 answers"), code == 1, "{said}");
        }
    }
    end("near", 0);
    end("regional", 0);
    let said = run(&cluster, 1, "edgeward feed regional audit --zones z2 --until-idle 1s");
    assert!(said.contains("other zones lead its partitions now"), "{said}");
    cluster.run("lost restore z2 --keyspace local --empty-if-missing --confirm z2");
    end("local", 0);
}

#[test]
fn a_worker_ends_as_idle_beside_silent_hosts_that_hold_nothing() {
    let file = TopologyFile::grid([1, 7, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 1, ..file }, &[]);
    cluster.start_and_wait();
    run(&cluster, 0, "edgeward keyspace alter local --feed audit");
    cluster.run("put local/ada gold 1 --site z0-s6");
    run(&cluster, 0, "edgeward cluster drain n3 n4 n5 n6");
    // They could be all of a group.
    (3..7).for_each(|node| cluster.kill(NodeId(node)).unwrap());
    run(&cluster, 0, "edgeward timers local jobs --until-idle 1s");
    assert!(run(&cluster, 0, "edgeward feed local audit --until-idle 3s").contains("ada"));
    run(&cluster, 0, "edgeward feed local audit --zones z0 --until-idle 1s");
}

/// A consumer that has to wait for the zone may fail. Their starts are spread, so that it returns at each step of their ends.
#[test]
fn no_consumer_ends_as_idle_for_a_time_in_which_a_zone_was_away() {
    const GROUPS: usize = 8;
    let cluster = TestCluster::running(3, &["--no-follow"]);
    (0..GROUPS).for_each(|it| drop(cluster.run(&format!("keyspace alter local --feed g{it}"))));
    cluster.run("put local/ada gold 1 --site z2-s0");
    let pids = cluster.zone("z2").into_iter().map(|it| format!(" {}", cluster.pid(it).unwrap()));
    let pids = String::from_iter(pids);
    let script = format!(
        "trap 'kill -CONT {pids}' EXIT
        kill -STOP {pids}
        for group in $(seq 0 {}); do
            (got=$(edgeward feed local g$group --until-idle 1s) && [[ $got != *ada* ]] && echo missed || true) &
            sleep 1
        done
        kill -CONT {pids}
        wait",
        GROUPS - 1
    );
    let said = run(&cluster, 0, &script);
    assert!(!said.contains("missed"), "{said}");
}

#[test]
fn a_consumer_waits_for_a_dead_leaders_successor() {
    let cluster = TestCluster::running(1, &["--no-follow"]);
    cluster.run("keyspace alter local --feed audit");
    let leader = cluster.run("put local/ada gold 1")["leader"].as_u64().unwrap();
    cluster.kill(NodeId(leader as u16)).unwrap();
    assert!(run(&cluster, 0, "edgeward feed local audit --until-idle 10ms").contains("ada"));
}

/// Each of z1's nodes leads some of these, and each has a change and a timer.
fn with_work_in_z1() -> TestCluster {
    let cluster = TestCluster::running(2, &["--no-follow"]);
    cluster.run("keyspace alter local --feed audit");
    for site in 0..3 {
        let txn = format!("txn local/p{site} 'enqueue audit 0s hello' 'put a 1' --site z1-s{site}");
        run(&cluster, 0, &format!("edgeward {txn}"));
    }
    cluster
}

#[test]
fn nobody_ends_as_idle_beside_a_zone_whose_nodes_cannot_reach_each_other() {
    let cluster = with_work_in_z1();
    let zone = Vec::from_iter(cluster.zone("z1").into_iter().map(End::Node));
    let cuts = vec![Cut { from: zone.clone(), to: zone }];
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    std::thread::scope(|scope| {
        for command in ["feed", "timers"] {
            let (cluster, command) = (&cluster, format!("edgeward {command} local audit"));
            scope.spawn(move || {
                let said = run(cluster, 1, &format!("{command} --until-idle 1s"));
                assert!(said.contains("more may wait"), "{said}");
                run(cluster, 0, &format!("{command} --until-idle 1s --zones z0"));
            });
        }
    });
}

#[test]
fn both_end_as_idle_beside_a_deposed_leader_that_still_answers() {
    let cluster = with_work_in_z1();
    let zone = cluster.zone("z1");
    let (one, rest) = (vec![End::Node(zone[0])], vec![End::Node(zone[1]), End::Node(zone[2])]);
    let cuts = vec![Cut { from: one.clone(), to: rest.clone() }, Cut { from: rest, to: one }];
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    cluster.until_metric(zone[0], "peers_down", |it| it >= 2.0);
    for command in ["feed local audit", "timers local audit --lease 1h"] {
        let got = run(&cluster, 0, &format!("edgeward {command} --until-idle 1s"));
        assert!(["p0", "p1", "p2"].iter().all(|it| got.contains(it)), "{got}");
    }
}

/// One that has to wait too long may fail.
#[test]
fn nobody_ends_as_idle_beside_a_zone_that_has_yet_to_elect() {
    let cluster = with_work_in_z1();
    for command in ["feed local audit", "timers local audit --lease 1h"] {
        let zone = cluster.zone("z1");
        zone.iter().for_each(|it| cluster.kill(*it).unwrap());
        zone.iter().for_each(|it| cluster.start(*it).unwrap());
        until("the nodes to answer", || zone.iter().all(|it| cluster.is_ready(*it)));
        let script = format!(
            "got=$(edgeward {command} --until-idle 10ms) || exit 0
            [[ $got == *p0* && $got == *p1* && $got == *p2* ]]"
        );
        run(&cluster, 0, &script);
    }
}

#[test]
fn a_new_partition_cannot_acknowledge_a_timer() {
    let steps = [("issue local --lifetime 1h 'ack k' 'add gold 5'", 1, "no keys to test")];
    check(&TestCluster::running(1, &[]), &steps);
}

#[tokio::test]
async fn what_a_cancelled_gathering_had_taken_is_not_acknowledged() {
    let cluster = with_a_backlog();
    let mut feed = cluster.client().await.feed("local", "audit");
    let first = feed.next().await.unwrap();
    for _ in 0..3 {
        timeout(Duration::from_millis(300), feed.gather(PATIENCE)).await.unwrap_err();
        feed.ack();
    }
    assert_eq!(timeout(PATIENCE, feed.next()).await.unwrap().unwrap(), first);
}
