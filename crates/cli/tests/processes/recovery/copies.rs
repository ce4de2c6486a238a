//! Transfers that are under way when a keyspace is copied under another name.

use super::text;
use crate::support::TestCluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_that_is_copied_with_both_its_ends_delivers_in_the_copy() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let players = |keyspace| ["ada", "bob"].map(|it| client.partition(keyspace, it));
    let [ada, bob] = players("local");
    ada.put("sword", "rare").await.unwrap();
    ada.begin_transfer(ada.get("sword").await.unwrap().item.unwrap(), &bob, "sword").await.unwrap();
    cluster.run(&format!("restore {} --into restored", cluster.back_up("local", "")));
    for words in ["keyspace create imported", "export local --to lines", "import imported lines"] {
        cluster.run(words);
    }
    for keyspace in ["restored", "imported", "local"] {
        let [ada, bob] = players(keyspace);
        assert_eq!(bob.sweep_tickets().await.unwrap(), 0, "{keyspace}");
        assert_eq!(text(&bob, "sword").await, None, "{keyspace}");
        ada.unfinished_transfers().await.unwrap()[0].finish().await.unwrap();
        assert_eq!(text(&bob, "sword").await.as_deref(), Some("rare"), "{keyspace}");
    }
}
