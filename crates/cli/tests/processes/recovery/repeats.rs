//! Restores that come after another run, another keyspace of the same name, or another cluster.

use edgeward_client::Reason;

use crate::support::TestCluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_into_a_new_cluster_uses_no_version_again() {
    let [old, new] = [(); 2].map(|()| TestCluster::running(1, &[]));
    let ada = old.client().await.partition("local", "ada");
    ada.put("gold", "100").await.unwrap();
    let backup = old.back_up("local", "");
    let seen = ada.put("gold", "900").await.unwrap().version;

    new.run(&format!("restore {backup}"));
    let client = new.client().await;
    let [ada, unsaved, absent] =
        ["ada", "unsaved", "absent"].map(|it| client.partition("local", it));
    assert!(ada.get("gold").await.unwrap().item.unwrap().version > seen);
    unsaved.put("gold", "1").await.unwrap();
    for partition in [ada, unsaved, absent] {
        let step = partition.watch("").after(seen).next().await;
        assert_eq!(step.unwrap_err().reason(), Reason::ChangesGone, "{partition:?}");
    }
}
