//! One process runs several nodes, with one certificate, one folder and one pair of ports.

use edgeward_topology::{NodeEntry, NodeId};
use futures_util::future::join_all;

use crate::clients::{check, shell};
use crate::load::Load;
use crate::players::Players;
use crate::support::{TestCluster, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn further_cores_take_leaders_and_lose_nothing_with_their_host() {
    let cluster = TestCluster::running(1, &["--cache-mb", "1"]);
    let mut file = cluster.topology().file().clone();
    for site in &mut file.zones[0].sites {
        let first = site.nodes[0].clone();
        site.nodes.push(NodeEntry { id: NodeId(first.id.0 + 3), added: true, ..first });
    }
    std::fs::write(cluster.folder().join("grown.toml"), file.to_toml()).unwrap();
    check(&cluster, &[("cluster apply $OUT/grown.toml", 0, "Added n3")]);
    until("all six", || shell(&cluster, "edgeward status --check").status.success());

    // The load overflows the first node's cache, so it sheds.
    let client = cluster.client().await;
    let load = Load::start(&client, "local");
    assert_eq!(client.status(3).await.unwrap().node, 3);
    let players = Players::start(&client, &["local"], 300).await;
    let shed = async {
        let is_shed = async |at| {
            client.partition("local", format!("p{at}")).locate().await.unwrap().leader == 3
        };
        while join_all((0..200).map(is_shed)).await.iter().filter(|it| **it).count() < 20 {
            load.advance(20);
        }
    };
    tokio::time::timeout(crate::support::PATIENCE, shed).await.unwrap();
    cluster.kill(NodeId(0)).unwrap();
    load.advance(20);
    cluster.start_and_wait();
    until("all six", || shell(&cluster, "edgeward status --check").status.success());
    assert!(cluster.terminate(NodeId(1)).unwrap().success());
    load.advance(20);
    load.finish().await;
    players.stop().await.check(&client).await;
}
