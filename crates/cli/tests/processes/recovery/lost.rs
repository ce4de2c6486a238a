//! A zone is given up, and comes back after all.

use std::time::{Duration, Instant};

use edgeward_client::{Fate, Partition, Reason, RequestId, Transaction};
use edgeward_link::{Cut, End, Rules};
use serde_json::{Value as Json, json};

use super::text;
use super::witness::Witnesses;
use crate::support::{PATIENCE, TestCluster};

fn names(list: &Json) -> Vec<&str> {
    list.as_array().unwrap().iter().map(|it| it["partition"].as_str().unwrap()).collect()
}

fn cut_off(zone: &str) -> Rules {
    let zones = |names: &[&str]| names.iter().map(|it| End::Zone((*it).into())).collect::<Vec<_>>();
    let (inside, outside) = (zones(&[zone]), zones(&["z0", "z1"]));
    let cuts =
        vec![Cut { from: inside.clone(), to: outside.clone() }, Cut { from: outside, to: inside }];
    Rules { cuts, ..Rules::harmless() }
}

async fn until_gold(partition: &Partition, wanted: &str) {
    let deadline = Instant::now() + PATIENCE;
    while text(partition, "gold").await.as_deref() != Some(wanted) {
        assert!(Instant::now() < deadline, "the old generation is still served");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_zones_partitions_are_replaced_and_its_return_does_not_bring_them_back() {
    let cluster = TestCluster::running(3, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let [idle, kept, fled, young] =
        ["idle", "kept", "fled", "young"].map(|name| inside.partition("local", name));
    for partition in [&idle, &kept, &fled] {
        partition.put("gold", "1").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let (id, earn) = (RequestId::generate(), || Transaction::new().add("gold", 1));
    let last = kept.transact(earn()).request_id(id).await.unwrap().version;
    young.put("gold", "2").await.unwrap();
    fled.put("gold", "2").await.unwrap();
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    cluster.refused(&restore, "the zone is not gone");
    let bystanders = Witnesses::start(std::slice::from_ref(&outside), "local");
    let regional = Witnesses::start(std::slice::from_ref(&outside), "regional");

    fled.move_to("z1-s0").await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let listed = cluster.run(&format!("lost list z2 --from {backup}"));
    assert_eq!(names(&listed["lost"]), ["idle", "kept", "young"]);
    assert_eq!(listed["lost"][2]["backed_up_ms"], json!(null));
    cluster.refused(&format!("lost restore z2 --from {backup}"), "--confirm z2");
    cluster.refused(&restore, "the backup lacks 1 of the partitions, such as young");
    let restore = format!("{restore} --empty-if-missing");
    assert_eq!(names(&cluster.run(&restore)["restored"]), ["idle", "kept", "young"]);

    let [new_kept, new_fled, new_young] =
        ["kept", "fled", "young"].map(|name| outside.partition("local", name));
    let gold = new_kept.get("gold").await.unwrap().item.unwrap();
    assert!(gold.value == "1" && gold.version > last);
    let retried = new_kept.transact(earn()).request_id(id).await.unwrap_err();
    assert_eq!((retried.reason(), retried.fate()), (Reason::RequestIdExpired, Fate::Unknown));
    assert_eq!(text(&new_fled, "gold").await.unwrap(), "2");
    assert_eq!(text(&new_young, "gold").await, None);
    new_kept.put("gold", "7").await.unwrap();
    assert_eq!(cluster.run(&restore)["restored"], json!([]));

    // Until it reaches another zone it cannot know, which is what the command warns of.
    cluster.set_rules(&cut_off("z2")).unwrap();
    cluster.start_and_wait();
    assert_eq!(text(&kept, "gold").await.unwrap(), "2");
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_gold(&kept, "7").await;
    for node in cluster.zone("z2") {
        cluster.until_metric(node, "tombstones", |count| count >= 3.0);
    }
    assert_eq!(text(&new_kept, "gold").await.unwrap(), "7");
    assert_eq!(kept.pin("z2-s0").await.unwrap().zone, "z2", "the zone is of use again");
    assert_eq!(text(&kept, "gold").await.unwrap(), "7");
    bystanders.finish().await;
    regional.finish().await;
}
