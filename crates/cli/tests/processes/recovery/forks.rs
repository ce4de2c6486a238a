//! An operator vouches for a zone of old disks, which revives the partitions that had left it.

use std::time::Duration;

use super::text;
use crate::clients::{run, shell};
use crate::faults::{put_back_volume, snapshot_together};
use crate::support::{TestCluster, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_true_copy_outlasts_a_revived_group_and_comes_back_as_the_runbook_says() {
    let cluster = TestCluster::running(3, &[]);
    let [former, home, third] = ["z0", "z1", "z2"].map(|zone| cluster.zone(zone));
    let status = || shell(&cluster, "edgeward status --check");
    let says_forked = || String::from_utf8_lossy(&status().stdout).contains("replicas are forked");
    // Part of the directory may fork too, and sooner.
    let keeper = || {
        let listed = cluster.run("forks list");
        let copy = listed["forked"].as_array()?.iter().find(|it| it["partition"] == "ada")?;
        Some(home[copy["node"].as_u64()? as usize - former.len()])
    };
    let ada = cluster.client_at("z0-s0").await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    until("all to be well", || status().status.success());
    snapshot_together(&cluster, &former);
    ada.pin("z1-s0").await.unwrap();
    cluster.until_listed_in(&ada, "z1");
    ada.put("gold", "true").await.unwrap();

    home.iter().chain(&third).for_each(|node| cluster.pause(*node).unwrap());
    former.iter().for_each(|node| put_back_volume(&cluster, *node));
    // Its later leaders inherit more slots than the true group has.
    for _ in 0..3 {
        former.iter().for_each(|node| cluster.kill(*node).unwrap());
        former.iter().for_each(|node| cluster.start(*node).unwrap());
        former.iter().for_each(|node| crate::faults::adopt(&cluster, *node, "--accept-loss"));
        for _ in 0..8 {
            ada.put("gold", "revived").await.unwrap();
        }
    }
    third.iter().for_each(|node| cluster.resume(*node).unwrap());
    home.iter().for_each(|node| cluster.resume(*node).unwrap());
    cluster.until_listed_in(&ada, "z0");
    for _ in 0..2 {
        cluster.terminate(home[0]).unwrap();
        cluster.start_and_wait();
        until("the status to say so", || keeper().is_some() && says_forked());
    }
    let keeper = keeper().unwrap();
    cluster.terminate(keeper).unwrap();
    cluster.start_and_wait();
    cluster.until_metric(keeper, "replicas_forked", |count| count > 0.0);
    let there = cluster.client_of(&[keeper], "z1-s0").await.partition("local", "ada");
    assert!(there.get("gold").timeout(Duration::from_millis(500)).await.is_err());
    let drop = shell(&cluster, "edgeward keyspace drop local --confirm local").stderr;
    assert!(String::from_utf8_lossy(&drop).contains("forks release"), "{}", drop.escape_ascii());

    let release =
        format!("edgeward forks release --json --to {}/saved", cluster.folder().display());
    let release = format!("{release} --accept-loss");
    let released = run(&cluster, 0, &release);
    let saved: serde_json::Value = serde_json::from_str(released.lines().last().unwrap()).unwrap();
    until("all to be well", || {
        shell(&cluster, &release).status.success() && status().status.success()
    });
    assert_eq!(text(&there, "gold").await.unwrap(), "revived");
    cluster.run(&format!("restore {} --overwrite", saved["backup"].as_str().unwrap()));
    assert_eq!(text(&there, "gold").await.unwrap(), "true");
}
