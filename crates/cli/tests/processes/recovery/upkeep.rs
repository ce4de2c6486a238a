//! How a recorder joins a feed, and the backups that it takes and deletes.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use edgeward_backup::{Admin, Pace, Place, Recorder, unix_ms};
use edgeward_client::Client;
use edgeward_link::{NodeFaults, Rules};
use edgeward_topology::NodeId;
use futures_util::future::join_all;

use super::issued::HOUR;
use crate::support::{TestCluster, until};

fn admin(client: &Client) -> Admin {
    Admin::new(client.clone(), Pace::default(), |_, _| {})
}

impl TestCluster {
    fn location(&self) -> Place {
        Place::open(&self.folder().join("backups").to_string_lossy()).unwrap()
    }

    fn trail(&self) -> PathBuf {
        self.folder().join(&self.backups("followed")[0])
    }

    fn passes_check(&self) -> bool {
        self.operator("status --check").output().unwrap().status.success()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_gap_it_takes_a_backup_and_the_check_fails_until_then() {
    let cluster = Rc::new(TestCluster::running(1, &[]));
    let (client, root) = (cluster.client().await, cluster.location());
    let (quiet, ada) = (admin(&client), client.partition("local", "ada"));
    ada.put("save", "first").await.unwrap();
    let first = Recorder::start(&quiet, &root, "local").await.unwrap();
    assert_eq!(first.keep_up(HOUR).await.unwrap().taken.len(), 1);
    // More than a partition keeps.
    for _ in 0..70 {
        ada.put("save", vec![7; 1_000_000]).await.unwrap();
    }
    tokio::select! {
        failure = first.follow() => panic!("{failure:?}"),
        () = first.next_break() => {}
    }

    let (its_cluster, said) = (cluster.clone(), Rc::new(RefCell::new(String::new())));
    let its_said = said.clone();
    let check = move |_, _| {
        until("the check fails for that", || {
            let output = its_cluster.operator("status --check").output().unwrap();
            its_said.replace(String::from_utf8_lossy(&output.stdout).into());
            !output.status.success() && its_said.borrow().contains("has yet to take the backup")
        });
    };
    let checking = Admin::new(client.clone(), Pace::default(), check);
    let restarted = Recorder::start(&checking, &root, "local").await.unwrap();
    assert_eq!(restarted.keep_up(HOUR).await.unwrap().taken.len(), 1);
    assert!(!said.borrow().is_empty());
    assert!(restarted.keep_up(HOUR).await.unwrap().taken.is_empty());
    let _recorder = cluster.follow_all(&["local"]);
    until("the check passes", || cluster.passes_check());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recorders_that_first_start_together_end_with_one_group_and_write_no_file_twice() {
    let cluster = TestCluster::running(1, &[]);
    let (client, root) = (cluster.client().await, cluster.location());
    let admins = [(); 4].map(|()| admin(&client));
    let started = join_all(admins.iter().map(|it| Recorder::start(it, &root, "local"))).await;
    for recorder in started.into_iter().flatten() {
        recorder.keep_up(HOUR).await.ok();
    }
    let recorder = Recorder::start(&admins[0], &root, "local").await.unwrap();
    recorder.keep_up(HOUR).await.unwrap();
    let group = recorder.describe().0;
    until("one group is left", || {
        cluster.run("keyspace list")["keyspaces"][0]["feed"]["groups"] == serde_json::json!([group])
    });

    // The first write lands again, and later the file expires.
    let (label, first) = (
        cluster.trail().join("recorder.json"),
        serde_json::json!({ "group": group, "since_ms": null }),
    );
    std::fs::write(&label, first.to_string()).unwrap();
    assert!(recorder.keep_up(HOUR).await.unwrap().taken.is_empty());
    std::fs::remove_file(&label).unwrap();
    let again = Recorder::start(&admins[0], &root, "local").await.unwrap();
    assert!(again.describe().0 == group && again.keep_up(HOUR).await.unwrap().taken.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_own_backup_goes_only_once_a_later_one_is_older_than_the_time_to_keep() {
    let cluster = TestCluster::running(1, &[]);
    let (client, root) = (cluster.client().await, cluster.location());
    let admin = admin(&client);
    let recorder = Recorder::start(&admin, &root, "local").await.unwrap();
    let own = recorder.keep_up(HOUR).await.unwrap().taken.remove(0);
    assert!(own.manifest.agreed_time && own.manifest.serving == Some(true));
    until("a backup's name has a later time", || {
        let taken = cluster.run("backup create local --to backups");
        taken["manifest"]["started_ms"].as_u64().unwrap() > own.manifest.started_ms + 3000
    });
    assert!(recorder.keep_up(HOUR).await.unwrap().deleted.is_empty());
    let deleted = recorder.keep_up(Duration::ZERO).await.unwrap().deleted;
    assert_eq!(Vec::from_iter(deleted.iter().map(Place::to_string)), [own.place.to_string()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_fails_leaves_no_files_and_fails_the_check() {
    let cluster = Rc::new(TestCluster::running(1, &["--no-follow"]));
    cluster.run("keyspace create saves --f-d 0");
    let (client, root) = (cluster.client_at("z0-s2").await, cluster.location());
    for number in 0..20 {
        client
            .partition("saves", format!("p{number}"))
            .put("save", vec![7; 1_000_000])
            .await
            .unwrap();
    }
    let its_cluster = cluster.clone();
    let kill = move |done, _| drop((done == 19).then(|| its_cluster.kill(NodeId(2))));
    let hasty = Client::builder([&cluster.topology().node(NodeId(0)).unwrap().client_address])
        .token(cluster.token().unwrap());
    let hasty =
        hasty.ca_pem(std::fs::read(cluster.ca_path()).unwrap()).timeout(Duration::from_secs(10));
    let admin =
        Admin::new(hasty.connect().await.unwrap(), Pace { reads: 1, ..Pace::default() }, kill);
    let recorder = Recorder::start(&admin, &root, "saves").await.unwrap();
    assert!(recorder.keep_up(HOUR).await.is_err());
    assert_eq!(cluster.backups("unfinished"), [""; 0]);
    let listed = client.keyspaces().await.unwrap();
    assert!(listed.iter().flat_map(|it| &it.feed).any(|it| it.groups_without_backup.len() == 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_trails_and_imports_go_by_the_clusters_time() {
    let cluster = TestCluster::running(1, &[]);
    let slow =
        |node: &NodeId| (*node, NodeFaults { clock_offset_ms: -50_000, ..NodeFaults::default() });
    cluster
        .set_rules(&Rules {
            nodes: cluster.nodes().iter().map(slow).collect(),
            ..Rules::harmless()
        })
        .unwrap();
    let is_the_clusters = |time: &serde_json::Value| time.as_u64().unwrap() + 40_000 < unix_ms();
    for node in cluster.nodes() {
        cluster
            .until_metric(*node, "agreed_time_seconds", |it| it + 40.0 < (unix_ms() / 1000) as f64);
    }
    let _recorder = cluster.follow();
    let at_ms = unix_ms() + 3_600_000;
    let line =
        serde_json::json!({ "partition": "ada", "key": "k", "value": "v", "expires_at_ms": at_ms });
    std::fs::write(cluster.folder().join("lines"), line.to_string()).unwrap();
    // Request IDs from this machine are ahead, but by less than a minute.
    cluster.run("import local lines");
    let item =
        cluster.client().await.partition("local", "ada").get("k").await.unwrap().item.unwrap();
    assert!(item.expires_at_ms.unwrap() + 5000 > at_ms, "{item:?}");
    cluster.until_followed();
    let listed = cluster.run("backup list backups")["backups"].take();
    for it in listed.as_array().unwrap() {
        let time =
            if it["state"] == "followed" { &it["end_ms"] } else { &it["manifest"]["finished_ms"] };
        assert!(is_the_clusters(time), "{it}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recorder_that_is_behind_gets_larger_batches_than_other_consumers() {
    let cluster = TestCluster::running(1, &[]);
    let (client, root) = (cluster.client().await, cluster.location());
    let admin = admin(&client);
    let recorder = Recorder::start(&admin, &root, "local").await.unwrap();
    for _ in 0..30 {
        client.partition("local", "hot").put("k", vec![7; 550_000]).await.unwrap();
    }
    let mut feed = client.feed("local", recorder.describe().0);
    // A batch that is not acknowledged comes again. One may be cut short while its pages are read.
    for _ in 0..100 {
        if feed.next().await.unwrap().len() > 20 {
            return;
        }
    }
    panic!("no batch had more than 11 MB");
}
