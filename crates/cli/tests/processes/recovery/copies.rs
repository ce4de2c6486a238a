//! Transfers that are under way when a keyspace is copied under another name.

use std::time::Duration;

use super::text;
use crate::support::TestCluster;
use crate::tickets::Ticketed;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_that_is_copied_with_both_its_ends_delivers_in_the_copy() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let players = |keyspace| ["ada", "bob"].map(|it| client.partition(keyspace, it));
    let [ada, bob] = players("local");
    let mint = async |key| {
        ada.put(key, "rare").await.unwrap();
        ada.get(key).await.unwrap().item.unwrap()
    };
    ada.begin_with_ticket(mint("ring").await, &bob, "ring").await;
    ada.begin_transfer(mint("sword").await, &bob, "sword").await.unwrap();
    cluster.run(&format!("restore {} --into restored", cluster.back_up("local", "")));
    assert_eq!(text(&players("restored")[1], "ring").await.as_deref(), Some("rare"));
    for words in ["keyspace create imported", "export local --to lines", "import imported lines"] {
        cluster.run(words);
    }
    for keyspace in ["restored", "imported", "local"] {
        if keyspace == "local" {
            cluster.run("import local lines");
        }
        let [ada, bob] = players(keyspace);
        assert_eq!(bob.sweep_tickets().await.unwrap(), 0, "{keyspace}");
        assert_eq!(text(&bob, "sword").await, None, "{keyspace}");
        for transfer in ada.unfinished_transfers().await.unwrap() {
            transfer.finish().await.unwrap();
        }
        let keys = Vec::from_iter(bob.scan("").await.unwrap().items.into_iter().map(|it| it.key));
        assert_eq!(keys, ["ring", "sword"], "{keyspace}");
        assert!(ada.unfinished_transfers().await.unwrap().is_empty(), "{keyspace}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_parcel_whose_ticket_is_not_loaded_with_it_keeps_its_keyspace_and_is_named() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("sword", "rare").await.unwrap();
    let transfer =
        ada.begin_with_ticket(ada.get("sword").await.unwrap().item.unwrap(), &bob, "sword").await;
    let restore = format!("restore {} --into", cluster.back_up("local", ""));
    cluster.run("keyspace create used");
    client.partition("used", "bob").put("gold", "1").await.unwrap();
    let risk =
        format!("ada has the parcel of transfer {}, whose other end is local/bob", transfer.id);
    for words in ["used", "halves --partition ada"] {
        cluster.refused(&format!("{restore} {words}"), &risk);
        let output =
            cluster.operator(&format!("{restore} {words} --accept-loss")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(&risk), "{output:?}");
    }
    client.partition("used", "ada").unfinished_transfers().await.unwrap()[0]
        .finish()
        .await
        .unwrap();
    assert_eq!(text(&bob, "sword").await.as_deref(), Some("rare"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_parcel_that_is_finished_as_soon_as_it_is_copied_delivers_amid_sweeps() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let players = |keyspace, number: u32| {
        ["ada", "bob"].map(|it| client.partition(keyspace, format!("{it}{number:02}")))
    };
    for [ada, bob] in (0..20).map(|it| players("local", it)) {
        ada.put("sword", "v".repeat(100_000)).await.unwrap();
        let sword = ada.get("sword").await.unwrap().item.unwrap();
        ada.begin_with_ticket(sword, &bob, "sword").await;
    }
    cluster.run("export local --to lines");
    let restore = format!("restore {} --into restored", cluster.back_up("local", ""));
    for (keyspace, words) in [("restored", &*restore), ("imported", "import imported lines")] {
        cluster.run(&format!("keyspace create {keyspace}"));
        let mut copying =
            cluster.operator(&format!("{words} --rate 1 --parallel 1")).spawn().unwrap();
        let finish = async |number| {
            let [ada, bob] = players(keyspace, number);
            loop {
                bob.sweep_tickets().await.ok();
                if bob.get("sword").await.is_ok_and(|it| it.item.is_some()) {
                    break;
                }
                if let Some(it) = ada.unfinished_transfers().await.unwrap_or_default().pop()
                    && it.finish().await.is_ok()
                {
                    break;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let all = futures_util::future::join_all((0..20).map(finish));
        tokio::time::timeout(Duration::from_secs(120), all).await.unwrap();
        assert!(copying.wait().unwrap().success());
        for [_, bob] in (0..20).map(|it| players(keyspace, it)) {
            assert!(text(&bob, "sword").await.is_some(), "{bob:?}");
        }
    }
}
