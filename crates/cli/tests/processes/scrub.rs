//! Damage that no request touches is found and repaired. A disk that is set aside may be deleted only then.

use bytes::Bytes;
use edgeward_local::loopback_addresses;
use edgeward_storage::{Lsn, Save, Table, folder};
use edgeward_topology::{NodeId, TopologyFile};
use xxhash_rust::xxh3::xxh3_64;

use crate::clients::{run, shell};
use crate::players::Players;
use crate::support::{PATIENCE, TestCluster, until};

const VICTIM: NodeId = NodeId(1);
pub(crate) const MARK: &[u8] = b"an irreplaceable value";
const EAGER: &[&str] = &["--scrub-every-s", "1", "--scrub-kb-per-s", "100000"];

/// Changes every saved head or page that holds [`MARK`]. The engine's own checksums stay right, as
/// they would if memory had failed before the save. Returns whether there was any.
pub(crate) fn plant(cluster: &TestCluster, node: NodeId, spoil: impl Fn(&mut Vec<u8>)) -> bool {
    let (path, id) = (cluster.data_folder(node), cluster.topology().cluster_id());
    let mut disk = folder::open(&path, id, node.0, 1, folder::Options::default()).unwrap();
    let mut changes = Vec::new();
    let mut visit = |key: &[u8], value: Bytes| {
        if let Some(at) = value.windows(MARK.len()).position(|window| window == MARK) {
            let mut value = value.to_vec();
            value[at] ^= 1;
            spoil(&mut value);
            changes.push((Table::Pages, key.to_vec(), Some(value.into())));
        }
    };
    disk.recovered.reader.scan(Table::Pages, &[], &mut visit).unwrap();
    let covers = Some(Lsn(disk.recovered.last.0 - disk.recovered.records.count()));
    !changes.is_empty() && disk.saver.save(Save { id: 1, changes, covers }).is_ok()
}

/// A small value is kept in the head. With its checksum mended, only other replicas can tell.
fn mend(head: &mut [u8]) {
    let (fields, checksum) = head.split_last_chunk_mut().unwrap();
    *checksum = xxh3_64(fields).to_le_bytes();
}

/// Returns the cluster once the victim serves the right value. It must have set so many disks aside.
async fn check_is_found(
    [for_all, for_victim]: [&[&str]; 2],
    value: Vec<u8>,
    spoil: impl Fn(&mut Vec<u8>),
    (saying, set_aside): (&str, f64),
) -> TestCluster {
    let cluster = TestCluster::running(1, &[for_all, &["--checkpoint-mb", "1"]].concat());
    let client = cluster.client().await;
    let (precious, filler) =
        (client.partition("local", "precious"), client.partition("local", "filler"));
    precious.put("key", value.clone()).await.unwrap();
    precious.get("key").await.unwrap();
    let players = Players::start(&client, &["local"], 8).await;
    // The value must have left the log for the engine, which takes a checkpoint.
    for attempt in 1.. {
        assert!(attempt <= 8, "the value never reached the victim's engine");
        for _ in 0..16 * attempt {
            filler.put("key", vec![0; 256 << 10]).await.unwrap();
        }
        cluster.kill(VICTIM).unwrap();
        let is_planted = plant(&cluster, VICTIM, &spoil);
        cluster.start_with(VICTIM, for_victim).unwrap();
        if is_planted {
            break;
        }
        cluster.wait_ready(PATIENCE).unwrap();
    }
    cluster.until_logged(VICTIM, saying);
    cluster.until_metric(VICTIM, "damaged_replicas_total", |replicas| replicas == 1.0);
    cluster.until_metric(VICTIM, "disks_set_aside_total", |disks| disks == set_aside);

    let prune = "edgeward disk prune --id 1 --data $OUT/n1/data --yes";
    until("the refill", || shell(&cluster, prune).status.success());
    assert!(!cluster.data_folder(VICTIM).join("remains-1").exists());
    for node in [NodeId(0), NodeId(2)] {
        assert_eq!(cluster.metric(node, "edgeward_disks_set_aside_total").unwrap(), 0.0);
    }
    precious.move_to("z0-s1").await.unwrap();
    assert_eq!(precious.get("key").await.unwrap().item.unwrap().value, value);
    players.stop().await.check(&client).await;
    // Had it led with the damage still there, it would have found that again.
    assert_eq!(cluster.metric(VICTIM, "edgeward_damaged_replicas_total").unwrap(), 1.0);
    assert_eq!(cluster.metric(VICTIM, "edgeward_disks_set_aside_total").unwrap(), set_aside);
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_rotten_page_is_found_unasked() {
    // Only the victim scrubs, or a comparison could come upon the page before its own reading does.
    check_is_found([&[], EAGER], MARK.repeat(5000), |_| {}, ("does not match its hash", 0.0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_rotten_page_is_found_one_way_or_another_while_all_scrub() {
    check_is_found([EAGER, &[]], MARK.repeat(5000), |_| {}, ("a replica is damaged", 0.0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_replica_that_differs_is_outvoted() {
    let cluster = check_is_found(
        [EAGER, &[]],
        MARK.to_vec(),
        |it| mend(it),
        ("differs from the majority", 1.0),
    )
    .await;
    let found = |node: &NodeId| cluster.metric(*node, "edgeward_divergences_total").unwrap() > 0.0;
    let is_logged = |node: &NodeId| found(node) && cluster.log(*node).contains("partition differ");
    until("the finding", || cluster.nodes().iter().any(is_logged));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_difference_with_no_majority_is_reported_and_nothing_is_thrown_away() {
    // Nobody scrubs until all three differ, or the first would be outvoted.
    let cluster = TestCluster::running(1, &["--checkpoint-mb", "1"]);
    let client = cluster.client().await;
    client.partition("local", "precious").put("key", MARK).await.unwrap();
    let second_byte =
        |head: &[u8]| head.windows(MARK.len() - 1).position(|it| it == &MARK[1..]).unwrap();
    // It changes the head, and changes it back.
    let is_saved = |node: &NodeId| {
        plant(&cluster, *node, |head| {
            let at = second_byte(head) - 1;
            head[at] = MARK[0];
        })
    };
    for attempt in 1.. {
        assert!(attempt <= 8, "the value never reached the engines");
        for _ in 0..16 * attempt {
            client.partition("local", "filler").put("key", vec![0; 256 << 10]).await.unwrap();
        }
        cluster.nodes().iter().for_each(|node| cluster.kill(*node).unwrap());
        if cluster.nodes().iter().all(is_saved) {
            break;
        }
        cluster.start_and_wait();
    }
    // In a run between the two changes, a snapshot could make two replicas agree again.
    for node in [NodeId(0), VICTIM] {
        assert!(plant(&cluster, node, |head| {
            let at = second_byte(head);
            head[at] = b'0' + node.0 as u8;
            mend(head);
        }));
    }
    cluster.nodes().iter().for_each(|node| cluster.start_with(*node, EAGER).unwrap());
    let total = |series: &str| -> f64 {
        let of = |node: &NodeId| cluster.metric(*node, &format!("edgeward_{series}_total"));
        cluster.nodes().iter().map(|node| of(node).unwrap_or(0.0)).sum()
    };
    // A replica that one comparison had outvoted would be gone by the next.
    until("the difference, or a loss", || {
        total("divergences") >= 3.0 || total("damaged_replicas") > 0.0
    });
    assert_eq!((total("damaged_replicas"), total("disks_set_aside")), (0.0, 0.0));
    cluster.until_logged_by_any("partition differ");
    assert!(!cluster.nodes().iter().any(|it| cluster.log(*it).contains("the disk is failing")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn sound_replicas_agree_while_they_are_written_to() {
    let cluster = TestCluster::running(1, &[EAGER, &["--checkpoint-mb", "1"]].concat());
    let client = cluster.client().await;
    let load = crate::load::Load::start(&client, "local");
    let comparisons = |node: &NodeId| cluster.metric(*node, "edgeward_comparisons_total");
    until("a leader to compare them", || {
        cluster.nodes().iter().flat_map(comparisons).any(|count| count >= 40.0)
    });
    load.finish().await;
    for node in cluster.nodes() {
        assert_eq!(cluster.metric(*node, "edgeward_divergences_total").unwrap(), 0.0);
        assert_eq!(cluster.metric(*node, "edgeward_disks_set_aside_total").unwrap(), 0.0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_disk_that_was_set_aside_is_kept_while_a_partition_may_need_it() {
    // The other zones keep the root and the directory going.
    let cluster = TestCluster::running(3, &[]);
    cluster.client().await.partition("local", "precious").put("key", MARK).await.unwrap();
    cluster.until_settled();
    for node in [NodeId(0), VICTIM] {
        cluster.kill(node).unwrap();
    }
    folder::set_aside(&cluster.data_folder(VICTIM)).unwrap();
    cluster.start(VICTIM).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    let prune = "edgeward disk prune --id 1 --data $OUT/n1/data --yes";
    until("the reason", || run(&cluster, 1, prune).contains("still count them as members"));
    // Nothing relies on a past disk of n2, nor on any in another cluster.
    let mistyped = run(&cluster, 1, &prune.replace("--id 1", "--id 2"));
    assert!(mistyped.contains("belongs to node 1, not node 2"), "{mistyped}");
    let ours = prune.replace("$OUT", cluster.folder().to_str().unwrap());
    let misdirected = run(&TestCluster::running(1, &[]), 1, &ours);
    assert!(misdirected.contains("belongs to cluster"), "{misdirected}");

    cluster.start(NodeId(0)).unwrap();
    until("the refill", || shell(&cluster, prune).status.success());
    assert!(!cluster.data_folder(VICTIM).join("remains-1").exists());
}

/// The partition may have moved onto that disk, and the directory would not have heard.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_disk_that_was_set_aside_is_kept_while_silent_nodes_may_hide_a_partition() {
    let cluster = TestCluster::running(3, &[]);
    cluster.client_at("z2-s0").await.partition("local", "ada").put("key", MARK).await.unwrap();
    cluster.until_settled();
    cluster.kill(VICTIM).unwrap();
    folder::set_aside(&cluster.data_folder(VICTIM)).unwrap();
    cluster.start(VICTIM).unwrap();
    let ask = "edgeward disk prune --id 1 --data $OUT/n1/data";
    until("the refill", || shell(&cluster, ask).status.success());

    let prune = format!("{ask} --yes");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    until("the reason", || run(&cluster, 1, &prune).contains("local/ada cannot be found"));
    assert!(cluster.data_folder(VICTIM).join("remains-1").exists());
    cluster.zone("z2").into_iter().for_each(|node| cluster.start(node).unwrap());
    until("the zone's return", || shell(&cluster, &prune).status.success());
}

/// A disk that was set aside first would be replaced by its node's new one.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_failing_disks_replicas_move_to_a_spare_node_before_it_is_set_aside() {
    let file = TopologyFile::grid([1, 4, 1], |_, _| 0, loopback_addresses());
    let file = TopologyFile { directory_partitions: 4, ..file };
    let cluster = TestCluster::create(file, &[EAGER, &["--checkpoint-mb", "1"]].concat());
    cluster.start_and_wait();
    let client = cluster.client().await;
    let precious = client.partition("local", "precious");
    precious.put("key", MARK).await.unwrap();
    let members = async || {
        let intents = precious.locate().await.unwrap().live_intents;
        let groups = intents.into_iter().flat_map(|intent| intent.data_groups);
        Vec::from_iter(groups.flat_map(|group| group.nodes).map(|node| NodeId(node as u16)))
    };
    let mut attempts = 1..=8;
    let victim = loop {
        for _ in 0..16 * attempts.next().expect("the value never reached an engine") {
            client.partition("local", "filler").put("key", vec![0; 256 << 10]).await.unwrap();
        }
        let victim = *members().await.iter().max().unwrap();
        cluster.kill(victim).unwrap();
        let is_planted = plant(&cluster, victim, |it| mend(it));
        cluster.start(victim).unwrap();
        if is_planted {
            break victim;
        }
        cluster.wait_ready(PATIENCE).unwrap();
    };
    cluster.until_logged(victim, "the disk is failing");
    cluster.until_metric(victim, "disks_set_aside_total", |disks| disks == 1.0);
    assert!(!members().await.contains(&victim));
    assert_eq!(precious.get("key").await.unwrap().item.unwrap().value, MARK);
}

/// It follows the runbook.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn disks_that_were_set_aside_can_be_put_back() {
    let (cluster, nodes) = (TestCluster::running(1, &[]), [NodeId(0), VICTIM]);
    cluster.client().await.partition("local", "precious").put("key", MARK).await.unwrap();
    cluster.until_settled();
    let rename = |node, from: &str, to: &str| {
        let data = cluster.data_folder(node);
        std::fs::rename(data.join(from), data.join(to)).unwrap();
    };
    nodes.into_iter().for_each(|node| cluster.kill(node).unwrap());
    for node in nodes {
        rename(node, "disk/engine", "mislaid");
        cluster.start(node).unwrap();
    }
    for node in nodes {
        cluster.until_metric(node, "disks_set_aside_total", |disks| disks == 1.0);
        cluster.until_logged(node, "the disk is new");
    }
    // The third node must have heard of the new disks, or nothing would have to be undone.
    cluster.until_reported_afresh(&[NodeId(2)]);
    cluster.until_metric(NodeId(2), "peers_down", |down| down == 0.0);
    for node in nodes {
        cluster.kill(node).unwrap();
        rename(node, "mislaid", "remains-1/engine");
        rename(node, "disk", "disk.unused");
        rename(node, "remains-1", "disk");
    }
    cluster.start_and_wait();
    let found = cluster.client().await.partition("local", "precious").get("key").await.unwrap();
    assert_eq!(found.item.unwrap().value, MARK);
}
