//! What workers are given, through failures and restores, and who may set or take a timer.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_client::api::Timer;
use edgeward_client::{Client, Partition, Reason, RequestId, Timers, Transaction};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;

use crate::support::{PATIENCE, TestCluster};

const SECOND: Duration = Duration::from_secs(1);
/// How far the agreed time may be from this machine's.
const SKEW_MS: u64 = 250;

fn craft(payload: impl Into<String>, delay: Duration) -> Transaction {
    Transaction::new().enqueue("craft", payload.into(), delay)
}

async fn next(timers: &mut Timers) -> Vec<Timer> {
    tokio::time::timeout(PATIENCE, timers.next()).await.expect("a timer is due").unwrap()
}

/// Returns whether this has paid it.
async fn pay(client: &Client, timer: &Timer) -> bool {
    let pay = Transaction::new().acknowledge(timer.key.clone()).add("paid", 1);
    client.partition("local", timer.partition.clone()).transact(pay).await.unwrap().applied
}

/// Works until it has paid so many.
async fn work(client: &Client, mut count: usize) {
    let mut timers = client.timers("local", "craft");
    while count > 0 {
        let batch = next(&mut timers).await;
        let paid = futures_util::future::join_all(batch.iter().map(|it| pay(client, it))).await;
        count -= paid.into_iter().filter(|it| *it).count();
    }
    timers.close().await;
}

async fn paid_and_waiting(it: &Partition) -> (String, u64) {
    let paid = it.get("paid").await.unwrap().item.unwrap_or_default().value;
    (String::from_utf8_lossy(&paid).into(), it.count("~wake/").await.unwrap().count)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_caller_whose_clock_is_behind_waits_the_whole_delay_and_its_retry_sets_no_other() {
    set_timers_by_a_slow_clock(TestCluster::running(1, &[])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "is early")]
async fn open_bug_such_a_caller_waits_the_whole_delay_before_finalize_too() {
    set_timers_by_a_slow_clock(TestCluster::running(1, &["--pretend-level", "4"])).await;
}

async fn set_timers_by_a_slow_clock(cluster: TestCluster) {
    let (client, began_ms) = (cluster.client().await, edgeward_backup::unix_ms());
    let [ada, bob, bank] = ["ada", "bob", "bank"].map(|it| client.partition("local", it));
    let [write, trade, issue] = [1, 2, 3].map(|it| RequestId::at(began_ms - 50_000, it));
    let (set, mut names) = (craft("sword", 3600 * SECOND), BTreeSet::new());
    for _ in 0..3 {
        ada.transact(set.clone()).request_id(write).await.unwrap();
        client.trade([(&bob, set.clone()), (&bank, set.clone())]).request_id(trade).await.unwrap();
        let game = client
            .issue("local", 7200 * SECOND, set.clone())
            .request_id(issue)
            .birth_zone("z0")
            .await;
        names.insert(game.unwrap().partition.name().to_vec());
    }
    let other = ada.transact(craft("sword", 3599 * SECOND)).request_id(write).await;
    assert_eq!((other.unwrap_err().reason(), names.len()), (Reason::RequestIdReused, 1));
    for it in [ada, bob, bank, client.partition("local", names.pop_first().unwrap())] {
        let [timer] = &it.scan("~wake/").await.unwrap().items[..] else { panic!("one is set") };
        let digits = &timer.key["~wake/craft/".len()..][..13];
        let due_ms: u64 = str::from_utf8(digits).unwrap().parse().unwrap();
        assert!(due_ms + SKEW_MS >= began_ms + 3_600_000, "{:?} is early", timer.key);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_timer_is_set_once_comes_again_after_its_lease_and_is_paid_once() {
    let cluster = TestCluster::running(1, &[]);
    let (client, id) = (cluster.client().await, RequestId::generate());
    let [ada, bank] = ["ada", "bank"].map(|it| client.partition("local", it));
    let set = craft("sword", SECOND)
        .enqueue("craft", "later", 3600 * SECOND)
        .enqueue("craft-2", "", SECOND);
    for _ in 0..2 {
        assert_eq!(ada.transact(set.clone()).request_id(id).await.unwrap().version, 1);
    }
    let set_by_ms = edgeward_backup::unix_ms();
    assert!(!ada.transact(craft("never", Duration::ZERO).if_exists("gold")).await.unwrap().applied);
    let mut timers = client.timers("local", "craft").lease(SECOND);
    let [first] = &next(&mut timers).await[..] else { panic!("one is due") };
    assert_eq!((&*first.payload, first.attempt), (&b"sword"[..], 1));
    assert!(((id.0 >> 80) as u64..=set_by_ms + SKEW_MS).contains(&(first.due_ms - 1000)));
    assert_eq!(next(&mut timers).await, [Timer { attempt: 2, ..first.clone() }]);
    // A trade acknowledges it, and sets another elsewhere.
    let parts = [
        (&ada, Transaction::new().acknowledge(first.key.clone())),
        (&bank, craft("fee", Duration::ZERO)),
    ];
    assert!(client.trade(parts).await.unwrap().applied);
    assert!(!pay(&client, first).await);
    timers.close().await;
    work(&client, 1).await;
    assert_eq!(paid_and_waiting(&bank).await, ("1".into(), 0));
    assert_eq!(paid_and_waiting(&ada).await, (String::new(), 2));
    let game = client.issue("local", 3600 * SECOND, craft("round", Duration::ZERO)).await.unwrap();
    work(&client, 1).await;
    assert_eq!(paid_and_waiting(&game.partition).await, ("1".into(), 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_share_a_crowd_of_timers_and_one_that_is_never_acknowledged_holds_up_no_other() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let hall = client.partition("local", "hall");
    for _ in 0..8 {
        let set =
            (0..250).fold(Transaction::new(), |it, _| it.enqueue("craft", "x", Duration::ZERO));
        hall.transact(set).await.unwrap();
    }
    let mut workers =
        [0, 1].map(|_| client.timers("local", "craft").lease(3600 * SECOND).limit(100));
    let (mut seen, mut turn) = (BTreeSet::new(), 0);
    while seen.len() < 2000 {
        turn += 1;
        let [one, other] = &mut workers;
        let batch = tokio::select! { it = next(one) => it, it = next(other) => it };
        assert!(batch.len() <= 100 && batch.iter().all(|it| seen.insert(it.key.clone())));
        let kept = usize::from(turn == 1);
        futures_util::future::join_all(batch[kept..].iter().map(|it| pay(&client, it))).await;
    }
    assert_eq!(paid_and_waiting(&hall).await, ("1999".into(), 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn timers_outlast_a_move_dead_nodes_and_restores_with_nobody_asking_for_their_partitions() {
    let cluster = TestCluster::running(2, &[]);
    let client = cluster.client_at("z0-s0").await;
    let players = Vec::from_iter((0..20).map(|it| client.partition("local", format!("p{it}"))));
    // Half of them have more than a head holds.
    let set = || {
        let set = |(at, it): (usize, &Partition)| {
            it.transact(craft("x".repeat(at % 2 * 8192), SECOND)).into_future()
        };
        try_join_all(players.iter().enumerate().map(set))
    };
    set().await.unwrap();
    cluster.run("move local/p0 z1-s0");
    cluster.kill(NodeId(0)).unwrap();
    work(&client, 20).await;
    set().await.unwrap();
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    let backup = {
        work(&client, 20).await;
        set().await.unwrap();
        cluster.back_up("local", "")
    };
    for restore in ["--overwrite", "--overwrite --delete-others"] {
        work(&client, 20).await;
        cluster.run(&format!("restore {backup} {restore}"));
    }
    work(&client, 20).await;
    for it in &players {
        assert_eq!(paid_and_waiting(it).await, ("3".into(), 0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_write_access_sets_or_takes_a_timer_and_bad_input_is_refused() {
    let cluster = TestCluster::running(1, &[]);
    let (server, player) =
        (cluster.client().await, cluster.client_with("ada --access edit --partition ada").await);
    let refusal = async |client: &Client, it| {
        client.partition("local", "ada").transact(it).await.unwrap_err().reason()
    };
    let new = Transaction::new;
    for it in [
        craft("x", SECOND),
        new().put("~wake/craft/0", "x"),
        new().delete("~wake/x"),
        new().delete_prefix("~w"),
    ] {
        assert_eq!(refusal(&player, it).await, Reason::Forbidden);
    }
    assert_eq!(refusal(&server, craft("x".repeat(8193), SECOND)).await, Reason::ValueTooLarge);
    assert_eq!(refusal(&server, craft("x", Duration::MAX)).await, Reason::Malformed);
    assert_eq!(refusal(&server, new().enqueue("a/b", "", SECOND)).await, Reason::BadName);
    let take = async |mut timers: Timers| timers.next().await.unwrap_err().reason();
    for flags in
        ["--access read", "--access write --partition ada", "--access write --keyspace regional"]
    {
        let client = cluster.client_with(&format!("it {flags}")).await;
        assert_eq!(take(client.timers("local", "craft")).await, Reason::Forbidden, "{flags}");
    }
    assert_eq!(take(server.timers("local", "Craft")).await, Reason::BadName);
    assert_eq!(take(server.timers("none", "craft")).await, Reason::NoSuchKeyspace);
    assert_eq!(take(server.timers("local", "craft").limit(1025)).await, Reason::Malformed);
    let many = (0..65).map(|it| Box::pin(take(server.timers("local", format!("q{it}")))));
    assert_eq!(futures_util::future::select_all(many).await.0, Reason::Malformed);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn players_that_send_one_request_id_get_a_timer_each_and_a_retry_with_any_token_sets_none() {
    let cluster = TestCluster::running(1, &[]);
    let client = async |who| cluster.client_with(&format!("{who} --access write")).await;
    let player = async |who| client(format!("{who} --partition guild --partition bank")).await;
    let (ada, bob, server) = (player("ada").await, player("bob").await, client("ada".into()).await);
    let (write_id, trade_id) = (RequestId::generate(), RequestId::generate());
    for (client, item) in [(&ada, "sword"), (&bob, "axe"), (&ada, "sword"), (&server, "sword")] {
        let [guild, bank] = ["guild", "bank"].map(|it| client.partition("local", it));
        let set = || craft(item, Duration::ZERO);
        assert!(guild.transact(set()).request_id(write_id).await.unwrap().applied);
        let trade = client.trade([(&guild, set()), (&bank, set())]);
        assert!(trade.request_id(trade_id).await.unwrap().applied);
    }
    for (name, count) in [("guild", 4), ("bank", 2)] {
        assert_eq!(
            paid_and_waiting(&server.partition("local", name)).await,
            (String::new(), count)
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_due_timer_comes_beside_thousands_that_nobody_acknowledges() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let crowd = (0..250).fold(Transaction::new(), |it, _| it.enqueue("craft", "x", Duration::ZERO));
    let names = Vec::from_iter((0..8).map(|it| format!("p{it}")));
    for name in names.iter().chain([&names[0]; 8]) {
        let set = if *name == names[0] { crowd.clone() } else { craft("x", Duration::ZERO) };
        client.partition("local", name.clone()).transact(set).await.unwrap();
    }
    // Their leases end at once, so the first partition always has more.
    let mut timers = client.timers("local", "craft").lease(Duration::from_millis(1)).limit(200);
    let mut seen = BTreeSet::new();
    let all = async {
        while seen.len() < 9 * 250 + 7 {
            seen.extend(next(&mut timers).await.into_iter().map(|it| it.key));
        }
    };
    tokio::time::timeout(PATIENCE, all).await.expect("some timers never came");
}
