//! What an operator sees of a zone that has gone back, and how they end that.

use crate::clients::{run, shell, until_well};
use crate::faults::{put_back_under_seal, put_back_volume, snapshot_together, snapshot_volume};
use crate::support::{TestCluster, until};

#[test]
fn a_zone_that_has_gone_back_waits_for_its_keepers_and_then_says_so_until_it_is_vouched_for() {
    let cluster = TestCluster::running(2, &[]);
    let (home, keepers) = cluster.nodes().split_at(3);
    let until_all = |series, value: u64| {
        home.iter().for_each(|node| cluster.until_metric(*node, series, |it| it as u64 == value));
    };
    let until_status = |text| {
        until(text, || {
            String::from_utf8_lossy(&shell(&cluster, "edgeward status").stdout).contains(text)
        });
    };
    snapshot_together(&cluster, home);
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    cluster.until_settled();

    cluster.kill_all().unwrap();
    home.iter().for_each(|node| put_back_volume(&cluster, *node));
    home.iter().for_each(|node| cluster.start(*node).unwrap());
    cluster.until_logged(home[0], "waiting for keepers");
    until_all("awaiting_keepers", 1);
    until_status("waiting for n3, n4, n5");

    keepers.iter().for_each(|node| cluster.start(*node).unwrap());
    cluster.until_logged(home[0], "the disk had gone back");
    until_all("disk_old", 1);
    until_all("disks_gone_back_total", 1);
    until_status("n0, n1, n2: the disk has gone back");

    assert!(!shell(&cluster, "edgeward cluster vouch n0").status.success());
    run(&cluster, 0, "edgeward cluster vouch --accept-loss n0 n1 n2");
    until_all("disk_old", 0);
    until_well(&cluster);
}

#[test]
fn after_a_power_cut_that_takes_a_host_an_alert_fires_and_the_fewest_words_end_the_wait() {
    let cluster = TestCluster::running(3, &[]);
    let works = |command: &str| shell(&cluster, &format!("edgeward {command}")).status.success();
    run(&cluster, 0, "edgeward put regional/ada gold 100 && edgeward put local/ada gold 100");
    until_well(&cluster);
    let (gone, left) = cluster.nodes().split_last().unwrap();
    assert_eq!(cluster.metric(left[0], "edgeward_awaited_peers_down").unwrap(), 0.0);
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| cluster.power_off(*node).unwrap());
    left.iter().for_each(|node| cluster.start(*node).unwrap());
    left.iter().for_each(|it| cluster.until_metric(*it, "awaited_peers_down", |it| it > 0.0));

    // Its two mates, and two of each other zone, for all of whose nodes it was a keeper.
    let command = "edgeward cluster vouch n0 n1 n3 n4 n6 n7";
    until(&format!("the status to say how to do without {gone}"), || {
        let status = shell(&cluster, "edgeward status").stdout;
        String::from_utf8_lossy(&status).lines().any(|it| it.ends_with(command))
    });
    run(&cluster, 0, command);
    for name in ["local/ada", "regional/ada", "regional/bob"] {
        until(name, || works(&format!("put {name} silver 1")));
    }
    assert_eq!(run(&cluster, 0, "edgeward get regional/ada gold").trim(), "100");
    left.iter().for_each(|it| cluster.until_metric(*it, "awaited_peers_down", |it| it == 0.0));
}

#[test]
fn an_old_disk_takes_no_word_from_a_token_whose_revocation_it_has_forgotten() {
    let cluster = TestCluster::running(1, &[]);
    let (old, mates) = (cluster.nodes()[0], &cluster.nodes()[1..]);
    let (good, stolen) = (cluster.token().unwrap(), cluster.run("token create ex --access admin"));
    let (id, stolen) = (stolen["id"].as_str().unwrap(), stolen["secret"].as_str().unwrap());
    let address = &cluster.topology().node(old).unwrap().client_address;
    let is_refused_until = |token: &str, accept_loss: bool, why: &str| {
        let curl = format!(r#"curl -s --cacert "$EDGEWARD_CA" -H 'authorization: Bearer {token}'"#);
        let body = format!(r#"{{"node": 0, "accept_loss": {accept_loss}}}"#);
        until(why, || {
            let output = shell(&cluster, &format!("{curl} https://{address}/v1/vouch -d '{body}'"));
            let answer = String::from_utf8(output.stdout).unwrap();
            assert!(answer.is_empty() || answer.contains("error"), "it was taken: {answer}");
            answer.contains(why)
        });
    };
    // This keeps the disk from healing.
    run(&cluster, 0, "edgeward keyspace create solo --f-d 0");
    snapshot_volume(&cluster, old);
    run(&cluster, 0, &format!("edgeward token revoke {id}"));
    cluster.kill(old).unwrap();
    cluster.start_and_wait();
    until_well(&cluster);

    for put_back in [put_back_under_seal, put_back_volume] {
        put_back(&cluster, old);
        mates.iter().for_each(|node| cluster.pause(*node).unwrap());
        cluster.start(old).unwrap();
        is_refused_until(stolen, true, "heard too little");
        mates.iter().for_each(|node| cluster.resume(*node).unwrap());
        is_refused_until(stolen, true, "token_revoked");
    }
    put_back_volume(&cluster, old);
    cluster.start(old).unwrap();
    is_refused_until(&good, false, "--accept-loss");
}
