//! What a feed's consumers are told, through failures and restores, and who may be one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{AlterKeyspaceRequest, FeedRecord, FeedRequest, GetStatusRequest, call};
use edgeward_client::{Client, Feed, Reason, RequestId};
use edgeward_link::{Cut, End, Rules};
use edgeward_local::loopback_addresses;
use edgeward_topology::{NodeId, TopologyFile};
use futures_util::future::{select_ok, try_join_all};
use serde_json::Value as Json;

use super::copied_names::{directory, until_copied};
use super::in_place::give;
use super::issued::{HOUR, issue};
use super::printed;
use super::whole::WHOLE;
use crate::clients::until_well;
use crate::support::{PATIENCE, ROUND_TRIP_MS, TestCluster, until};

/// Each partition's records without repeats, which must be in order.
#[derive(Debug, Default)]
struct Told(BTreeMap<(String, u64), Vec<FeedRecord>>);

impl Told {
    /// Consumes until `is_done`.
    async fn by(mut self, feed: &mut Feed, is_done: impl Fn(&Self) -> bool) -> Self {
        while !is_done(&self) {
            let next = tokio::time::timeout(PATIENCE, feed.next()).await;
            for record in next.unwrap_or_else(|_| panic!("no more than {self:?}")).unwrap() {
                let name = String::from_utf8(record.partition.to_vec()).unwrap();
                let known = self.0.entry((name, record.edition)).or_default();
                // A repeat has the state of a later version, if the partition has changed.
                if !known.contains(&record) {
                    assert!(known.last().is_none_or(|it| it.version <= record.version));
                    known.push(record);
                }
            }
            feed.ack();
        }
        self
    }

    /// Of every edition.
    fn of(&self, name: &str) -> Vec<&FeedRecord> {
        self.0.iter().filter(|((it, _), _)| it == name).flat_map(|(_, it)| it).collect()
    }

    fn events(&self, name: &str) -> Vec<Event> {
        self.of(name).iter().map(|it| it.event()).collect()
    }

    fn has_state(&self, name: &str) -> bool {
        self.of(name).last().is_some_and(|it| it.event() == Event::State && it.end.is_none())
    }
}

impl TestCluster {
    /// A client whose token has these flags.
    pub(super) async fn client_with(&self, flags: &str) -> Client {
        let (client, token) = (self.client().await, self.run(&format!("token create {flags}")));
        client.set_token(token["secret"].as_str().unwrap()).unwrap();
        client
    }

    fn until_the_budget_is_kept(&self, group: &str) {
        until("the budget to be kept", || {
            let backlog = self.run(&format!("feed local {group} --backlog"));
            let nodes = backlog["nodes"].as_array().unwrap();
            nodes.iter().all(|it| it["kept_bytes"].as_u64() < Some(1 << 20))
        });
    }

    fn until_nothing_is_kept(&self, group: &str) {
        until("the feed's changes to be dropped", || {
            let backlog = self.run(&format!("feed local {group} --backlog"));
            backlog["nodes"].as_array().unwrap().iter().all(|it| it["kept_bytes"] == 0)
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_record_says_who_did_what_and_with_whom() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create bank");
    cluster.run("keyspace alter local --feed cheats --old-values");
    let player = cluster.client_with("ada --access edit --partition ada").await;
    let (server, id) = (cluster.client_with("shop --access write").await, RequestId::generate());
    player.partition("local", "ada").put("sword", "rare").request_id(id).await.unwrap();
    let [ada, bob] = ["ada", "bob"].map(|it| server.partition("local", it));
    give(&ada, &bob).await;
    give(&bob, &server.partition("bank", "vault")).await;
    let game = issue(&server, "local", HOUR).await;
    game.delete_partition().await.unwrap();

    let reader = cluster.client_with("it --access read --keyspace local --feed cheats").await;
    let (mut feed, game) = (reader.feed("local", "cheats"), str::from_utf8(game.name()).unwrap());
    let is_done = |it: &Told| ["ada", "bob", game].iter().all(|name| it.of(name).len() == 2);
    let told = Told::default().by(&mut feed, is_done).await;
    let (ada, bob) = (told.of("ada"), told.of("bob"));
    assert_eq!(
        (&*ada[0].subject, &ada[0].request_id, &*ada[0].trade_id),
        ("ada", &id.to_string(), "")
    );
    assert!(ada[0].time_ms.abs_diff((id.0 >> 80) as u64) < PATIENCE.as_millis() as u64);
    assert_eq!((&*ada[1].subject, &*bob[0].subject), ("shop", "shop"));
    assert_eq!((&ada[1].request_id, &ada[1].trade_id), (&bob[0].request_id, &bob[0].trade_id));
    assert_eq!([&ada[1].partners[0].partition, &bob[0].partners[0].partition], ["bob", "ada"]);
    assert_eq!(bob[1].partners, [Default::default()], "the token may not read the bank");
    assert_eq!(
        (ada[0].edits[0].old_value.as_deref(), ada[1].edits[0].old_value.as_deref()),
        (None, Some(&b"rare"[..]))
    );
    assert_eq!([ada[0].was_empty, ada[1].was_empty], [true, false]);
    assert_eq!(told.0.len(), 3, "a registry is in no feed");
    feed.close().await;
    assert_eq!(cluster.operator("feed local cheats --until-idle 1s").output().unwrap().stdout, b"");
    cluster.until_nothing_is_kept("cheats");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_token_for_the_group_consumes_and_bad_input_is_refused() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game");
    cluster.run("keyspace alter game --feed cheats,stats");
    let refusal =
        async |client: Client, group| client.feed("game", group).next().await.unwrap_err().reason();
    for flags in [
        "--access write",
        "--access read --feed stats",
        "--access read --keyspace local --feed cheats",
        "--access read --partition ada --feed cheats",
    ] {
        let client = cluster.client_with(&format!("it {flags}")).await;
        assert_eq!(refusal(client, "cheats").await, Reason::Forbidden, "{flags}");
    }
    assert_eq!(refusal(cluster.client().await, "cheets").await, Reason::NoSuchGroup);
    let (keyspace, group, receipt) = ("game".into(), "stats".into(), vec![0xff; 40].into());
    let (client, (done, answer)) = (cluster.client().await, tokio::sync::oneshot::channel());
    let forged =
        call::Request::Feed(FeedRequest { keyspace, group, receipt, ..Default::default() });
    client.start(forged, PATIENCE, |it| drop(done.send(it)));
    assert_eq!(answer.await.unwrap().unwrap_err().reason(), Reason::Malformed);

    let many = Vec::from_iter((0..15).map(|it| format!("g{it}"))).join(",");
    for (words, why) in [
        ("keyspace alter game --feed Stats", "a group's name"),
        (&format!("keyspace alter game --feed {many}"), "at most 16 groups"),
        ("keyspace alter game --feed-budget-mb 0", "at least 1 MiB"),
        ("keyspace alter local --old-values", "add a group"),
        ("keyspace alter none --feed stats", "no keyspace"),
        ("keyspace drop game --confirm game", "remove its groups"),
        ("feed game stats --zones atlantis", "no zone"),
    ] {
        cluster.refused(words, why);
    }
    cluster.run("keyspace alter game --no-feed cheats,stats");
    cluster.run("keyspace drop game --confirm game");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumers_share_the_work_and_miss_nothing_when_they_and_the_nodes_die() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed stats");
    let (client, names) =
        (cluster.client().await, Vec::from_iter((0..20).map(|it| format!("p{it}"))));
    let write = async || {
        let put = async |name: &String| client.partition("local", name.clone()).put("k", "v").await;
        try_join_all(names.iter().map(put)).await.unwrap();
    };
    write().await;
    let mut dying = client.feed("local", "stats").lease(Duration::from_millis(500));
    dying.next().await.unwrap();
    drop(dying);
    let has = |count| {
        let names = &names;
        move |it: &Told| names.iter().all(|name| it.of(name).len() == count)
    };
    let mut feed = client.feed("local", "stats");
    let told = Told::default().by(&mut feed, has(1)).await;
    write().await;
    cluster.kill(NodeId(0)).unwrap();
    write().await;
    let told = told.by(&mut feed, has(3)).await;
    feed.close().await;
    write().await;
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    let told = told.by(&mut client.feed("local", "stats"), has(4)).await;
    assert_eq!(Vec::from_iter(told.of("p7").iter().map(|it| it.version)), [1, 2, 3, 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_that_falls_behind_is_told_where_and_is_given_the_keys() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed late --feed-budget-mb 1");
    let client = cluster.client().await;
    let [hoard, small] = ["hoard", "small"].map(|it| client.partition("local", it));
    small.put("k", "v").await.unwrap();
    for key in 0..5 {
        hoard.put(format!("k{key}"), vec![b'x'; 600_000]).await.unwrap();
    }
    cluster.until_the_budget_is_kept("late");
    let is_done = |it: &Told| it.has_state("hoard") && it.events("small") == [Event::Change];
    let told = Told::default().by(&mut client.feed("local", "late"), is_done).await;
    let hoard = told.of("hoard");
    assert_eq!((hoard[0].event(), hoard[0].after), (Event::Gap, 0));
    let changes = hoard.iter().filter(|it| it.event() == Event::Change).count() as u64;
    assert_eq!(hoard[0].version + changes, 5);
    let keys = Vec::from_iter(hoard.iter().flat_map(|it| &it.items).map(|it| &it.key));
    assert_eq!(keys, ["k0", "k1", "k2", "k3", "k4"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_come_after_the_changes_that_they_undo_and_bring_the_keys() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed stats");
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    ada.put("gold", "1000").await.unwrap();
    cluster.run(&format!("restore {backup} --overwrite"));
    let mut feed = client.feed("local", "stats");
    let told = Told::default().by(&mut feed, |it| it.has_state("ada")).await;
    let in_place = [Event::Change, Event::Change, Event::Restored, Event::State];
    assert_eq!(told.events("ada"), in_place);
    feed.close().await;

    bob.put("gold", "2").await.unwrap();
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    let is_done = |it: &Told| it.of("ada").len() == 7 && it.of("bob").len() == 2;
    let mut feed = client.feed("local", "stats");
    let told = told.by(&mut feed, is_done).await;
    assert_eq!(told.events("bob"), [Event::Change, Event::Replaced]);
    assert_eq!(told.events("ada")[4..], [Event::Replaced, Event::Restored, Event::State]);
    let ada = told.of("ada");
    assert!(ada[4].version < ada[5].version && ada[4].edition < ada[5].edition);
    assert_eq!([&ada[3].items[0].value, &ada[6].items[0].value], ["1", "1"]);
    feed.close().await;
    cluster.until_nothing_is_kept("stats");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_was_lost_with_its_zone_is_told_of_as_restored() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace alter local --feed stats");
    cluster.run("put local/ada gold 1 --site z2-s0");
    let backup = cluster.back_up("local", "");
    cluster.run("put local/ada gold 2 --site z2-s0");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let late = cluster
        .operator_for("keyspace alter local --feed late", Duration::from_secs(8))
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&late.stderr);
    assert!(late.status.code() == Some(4) && said.contains("zone z2 have yet to hear"), "{said}");
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    let lines = cluster.operator("feed local stats --count 3").output().unwrap().stdout;
    let lines = serde_json::Deserializer::from_slice(&lines).into_iter::<Json>();
    let lines = Vec::from_iter(lines.map(Result::unwrap));
    assert_eq!(
        [
            &lines[0]["event"],
            &lines[1]["event"],
            &lines[2]["event"],
            &lines[2]["items"][0]["value"]
        ],
        ["gap", "restored", "state", "1"]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_drop_of_an_old_edition_names_a_group_that_has_stopped_reading() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create bank --result-ttl 10s");
    cluster.run("keyspace alter bank --feed idle,stats");
    cluster.run("put bank/ada gold 1");
    let backup = cluster.back_up("bank", "");
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    cluster.run_to_last("feed bank stats --count 4");
    let drop = "keyspace drop bank@0 --confirm bank@0";
    let output = cluster.operator_for(drop, Duration::from_secs(5)).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("group idle has yet to read"), "{said}");
    let first = cluster.operator("feed bank idle --count 4").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&first).contains("replaced"), "it has lost nothing");
    cluster.run(drop);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_that_has_slept_through_whole_restores_gets_each_name_in_order() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace alter local --feed stats");
    let clients = [cluster.client_at("z0-s0").await, cluster.client_at("z1-s0").await];
    let names = Vec::from_iter((0..8).map(|it| format!("p{it}")));
    let write = async |client: &Client, names: &[String]| {
        for name in names {
            client.partition("local", name.clone()).put("gold", "1").await.unwrap();
        }
    };
    write(&clients[0], &names[..4]).await;
    let restore = format!("restore {} --overwrite --delete-others", cluster.back_up("local", ""));
    write(&clients[0], &names[4..6]).await;
    cluster.run(&format!("{restore} --at z2-s0"));
    cluster.run(&format!("{restore} --at z1-s0 --label again"));
    write(&clients[1], &names).await;

    // It reads the zone of the last edition first, where only the names that are new can be had.
    let mut last = clients[1].feed("local", "stats").zones(["z1"]);
    let is_new = |it: &Told| names[6..].iter().all(|name| !it.of(name).is_empty());
    assert_eq!(Told::default().by(&mut last, is_new).await.0.len(), 2);
    last.close().await;
    let (mut feed, mut seen) = (clients[1].feed("local", "stats"), BTreeMap::<_, Vec<_>>::new());
    let has_last =
        |it: &Vec<FeedRecord>| it.iter().any(|it| it.edition > 0 && it.event() == Event::Change);
    while !names[..6].iter().all(|it| seen.get(it.as_bytes()).is_some_and(has_last)) {
        for record in tokio::time::timeout(PATIENCE, feed.next()).await.unwrap().unwrap() {
            seen.entry(record.partition.to_vec()).or_default().push(record);
        }
        feed.ack();
    }
    for (at, name) in names[..6].iter().enumerate() {
        let mut editions = Vec::from_iter(seen[name.as_bytes()].iter().map(|it| it.edition));
        editions.dedup();
        assert!(
            editions.is_sorted() && editions.len() == if at < 4 { 3 } else { 2 },
            "{name}: {editions:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lag_is_never_less_than_the_age_of_an_unread_change_whoever_leads() {
    let cluster = TestCluster::running(2, &[]);
    cluster.run("keyspace alter local --feed late");
    let client = cluster.client_at("z0-s0").await;
    client.partition("local", "ada").put("gold", "1").await.unwrap();
    let (feed, written) = (client.feed("local", "late"), Instant::now());
    // It asks until it has been given a lag that is this much higher than at first.
    let watch = async |more: Duration| {
        let began = written.elapsed();
        loop {
            let age = written.elapsed();
            assert!(age < began + PATIENCE, "nobody vouches for a lag");
            let Ok(lag) = feed.lag().await else { continue };
            assert!(lag + Duration::from_millis(500) > age, "{lag:?} for a change of {age:?} ago");
            if age > began + more {
                return;
            }
        }
    };
    let second = Duration::from_secs(1);
    watch(second).await;
    cluster.run("move local/ada z1-s0");
    watch(12 * second).await;
    let leader = client.partition("local", "ada").locate().await.unwrap().leader;
    cluster.kill(NodeId(leader as u16)).unwrap();
    watch(second).await;
    let next = client.partition("local", "ada").locate().await.unwrap().leader;
    cluster.kill(NodeId(next as u16)).unwrap();
    let killed = Instant::now();
    while killed.elapsed() < 2 * second {
        let lag = feed.lag().await;
        assert!(lag.as_ref().is_err() || lag.unwrap() + second > written.elapsed());
    }
    cluster.start_and_wait();
    watch(second).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_begins_only_once_a_frozen_node_leads_nothing() {
    let (cluster, frozen) = (TestCluster::running(1, &[]), NodeId(2));
    let client = cluster.client_at("z0-s2").await;
    let names = Vec::from_iter((0..10).map(|it| format!("p{it}")));
    let write = async || {
        let put = async |name: &String| client.partition("local", name.clone()).put("k", "v").await;
        try_join_all(names.iter().map(put)).await.unwrap()
    };
    let leads_taken = async || {
        let mut sum = 0;
        for node in [0, 1] {
            let status =
                client.cluster(Some(node)).await.unwrap().get_status(GetStatusRequest {}).await;
            let events = status.unwrap().into_inner().events.unwrap();
            sum += events.elections + events.takeovers;
        }
        sum
    };
    write().await;
    for name in &names {
        client.partition("local", name.clone()).move_to("z0-s2").await.unwrap();
    }
    let (before, led) = (leads_taken().await, names.len() as u64);
    cluster.pause(frozen).unwrap();
    [0, 1].into_iter().for_each(|it| cluster.until_metric(NodeId(it), "peers_down", |it| it > 0.0));
    cluster.run("keyspace alter local --feed audit");
    assert!(leads_taken().await >= before + led, "it led {led}");
    cluster.resume(frozen).unwrap();
    write().await;
    let is_done = |it: &Told| names.iter().all(|name| !it.of(name).is_empty());
    let told = Told::default().by(&mut client.feed("local", "audit"), is_done).await;
    assert!(told.0.values().flatten().all(|it| it.version == 2 && !it.request_id.is_empty()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_node_that_leads_much_of_another_keyspace_leaves_nothing_out_of_a_group() {
    let (cluster, frozen) = (TestCluster::running(1, &[]), NodeId(2));
    cluster.run("keyspace create crowd");
    let (client, other) = (cluster.client_at("z0-s2").await, cluster.client().await);
    let names = Vec::from_iter((0..205).map(|it| format!("p{it}")));
    // Their followers are counted together, under the keyspace of the first of them.
    let few = &names[100..105];
    for name in &names {
        let keyspace = if few.contains(name) { "local" } else { "crowd" };
        let partition = client.partition(keyspace, name.clone());
        partition.put("k", "1").await.unwrap();
        partition.move_to("z0-s2").await.unwrap();
    }
    cluster.until_settled();
    cluster.pause(frozen).unwrap();
    // No news of the group waits for it when it thaws.
    let cuts = vec![Cut {
        from: [0, 1].map(|it| End::Node(NodeId(it))).into(),
        to: vec![End::Node(frozen)],
    }];
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    // They are counted so for about a second. One of these commands asks within it, and the first to succeed counts.
    let alter = async |turn: u32| {
        tokio::time::sleep(Duration::from_millis(100) * turn).await;
        let (keyspace, add_feed_groups) = ("local".into(), vec!["audit".into()]);
        let change = AlterKeyspaceRequest { keyspace, add_feed_groups, ..Default::default() };
        other.alter_keyspace(change).await
    };
    select_ok((0..15).map(|it| Box::pin(alter(it)))).await.unwrap();
    cluster.resume(frozen).unwrap();
    let thawed = cluster.client_of(&[frozen], "z0-s2").await;
    let put = async |name: &String| thawed.partition("local", name.clone()).put("k", "2").await;
    let mend = async {
        // The writes have most likely reached it by then.
        thawed.cluster(Some(2)).await.unwrap().get_status(GetStatusRequest {}).await.unwrap();
        cluster.set_rules(&Rules::harmless()).unwrap();
    };
    tokio::join!(try_join_all(few.iter().map(put)), mend).0.unwrap();
    let is_done = |it: &Told| few.iter().all(|name| !it.of(name).is_empty());
    let told = Told::default().by(&mut client.feed("local", "audit"), is_done).await;
    assert!(told.0.values().flatten().all(|it| (it.event(), it.version) == (Event::Change, 2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leaderless_partition_of_another_keyspace_holds_up_no_group() {
    let file = TopologyFile::grid([1, 5, 1], |_, _| ROUND_TRIP_MS, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    cluster.start_and_wait();
    cluster.run("keyspace create sturdy --f-d 2");
    let client = cluster.client().await;
    client.partition("sturdy", "ada").put("gold", "1").await.unwrap();
    let bob = client.partition("local", "bob");
    bob.put("gold", "1").await.unwrap();
    cluster.until_settled();
    until_well(&cluster);
    let listed = cluster.run("ls local");
    let members = listed["entries"][0]["members"].as_array().unwrap().iter();
    let members = Vec::from_iter(members.map(|it| NodeId(it["node"].as_u64().unwrap_or(0) as u16)));
    let leader = NodeId(bob.locate().await.unwrap().leader as u16);
    let followers = Vec::from_iter(members.into_iter().filter(|it| *it != leader));
    [leader, followers[0]].into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.until_metric(followers[1], "partitions_leaderless", |count| count > 0.0);
    cluster.run("keyspace alter sturdy --feed audit");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_hears_no_peer_holds_up_no_group_and_leaves_nothing_out() {
    let cluster = TestCluster::running(1, &[]);
    let (deaf, names) = (cluster.client_of(&[NodeId(2)], "z0-s2").await, ["ada", "bob", "eve"]);
    let all = names.map(|it| deaf.partition("local", it));
    for partition in &all {
        partition.put("k", "1").await.unwrap();
        partition.move_to("z0-s2").await.unwrap();
    }
    let cuts = Cut::around_nodes(&[NodeId(2)], cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    // The root has a leader among the others by then.
    cluster.run("keyspace create later");
    let mut alter = cluster.operator("keyspace alter local --feed audit");
    let address = &cluster.topology().node(NodeId(0)).unwrap().client_address;
    let output = alter.env("EDGEWARD_ADDRESS", address).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let writes = try_join_all(all.iter().map(|it| it.put("k", "2").into_future()));
    tokio::join!(writes, async { cluster.set_rules(&Rules::harmless()).unwrap() }).0.unwrap();
    let is_done = |it: &Told| names.iter().all(|name| !it.of(name).is_empty());
    let told =
        Told::default().by(&mut cluster.client().await.feed("local", "audit"), is_done).await;
    assert!(told.0.values().flatten().all(|it| (it.event(), it.version) == (Event::Change, 2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_may_not_administer_the_keyspace_grants_no_group() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed audit");
    cluster.run("put local/ada gold 1");
    for (access, is_granted) in [("read", false), ("write", false), ("admin", true)] {
        cluster.run(&format!("signing-key generate {access}.key"));
        cluster.run(&format!("signing-key add {access}.pub --access {access} --keyspace local"));
        let mut sign =
            cluster.operator("token create it --access read --keyspace local --feed audit");
        let token = printed(
            &sign.env("EDGEWARD_SIGNING_KEY", format!("{access}.key")).output().unwrap(),
            0,
        );
        let client = cluster.client().await;
        client.set_token(token["secret"].as_str().unwrap()).unwrap();
        let told = client.feed("local", "audit").next().await.map(drop).map_err(|it| it.reason());
        assert_eq!(told, if is_granted { Ok(()) } else { Err(Reason::Forbidden) }, "{access}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_that_is_one_change_behind_loses_nothing_to_an_idle_one() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed idle,prompt --feed-budget-mb 1");
    let client = cluster.client().await;
    let names = Vec::from_iter((0..9).map(|it| format!("p{it}")));
    for name in &names {
        client.partition("local", name.clone()).put("k", vec![b'x'; 100_000]).await.unwrap();
    }
    let mut feed = client.feed("local", "prompt");
    Told::default().by(&mut feed, |it| it.0.len() == names.len()).await;
    feed.close().await;
    client.partition("local", "fresh").put("k", vec![b'x'; 300_000]).await.unwrap();
    cluster.until_the_budget_is_kept("idle");
    let told = Told::default().by(&mut client.feed("local", "prompt"), |it| !it.0.is_empty()).await;
    assert_eq!(told.events("fresh"), [Event::Change]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_partition_that_is_behind_fills_its_batches() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed late");
    let client = cluster.client().await;
    for _ in 0..24 {
        client.partition("local", "hot").put("k", vec![b'x'; 550_000]).await.unwrap();
    }
    let (mut feed, mut counts) = (client.feed("local", "late"), Vec::new());
    while counts.iter().sum::<usize>() < 24 {
        counts.push(feed.next().await.unwrap().len());
        feed.ack();
    }
    assert!((2..=7).contains(counts.iter().max().unwrap()), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_receipt_cancels_no_keys_that_a_later_batch_still_owed() {
    check_late_receipt(1, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_receipt_cancels_none_after_the_lead_has_left_and_returned() {
    check_late_receipt(2, &["z1-s0", "z0-s0"]).await;
}

/// The partition goes to these sites before the receipt comes.
async fn check_late_receipt(zones: usize, sites: &[&str]) {
    let cluster = TestCluster::running(zones, &[]);
    cluster.run("keyspace alter local --feed index");
    let client = cluster.client_at("z0-s0").await;
    let guild = client.partition("local", "guild");
    guild.put("sword", "1").await.unwrap();
    cluster.run("erase local/guild --no-backups");
    let consumer = || client.feed("local", "index").lease(Duration::from_millis(100));
    let mut slow = consumer();
    assert_eq!(slow.next().await.unwrap().last().unwrap().event(), Event::State);
    for _ in 0..5 {
        guild.put("map", vec![b'x'; 1 << 20]).await.unwrap();
    }
    let later = consumer().next().await.unwrap();
    assert_eq!(later.last().unwrap().event(), Event::Change);
    sites.iter().for_each(|site| drop(cluster.run(&format!("move local/guild {site}"))));
    slow.ack();
    Told::default().by(&mut slow.lease(PATIENCE), |it| it.has_state("guild")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_receipt_shortens_the_lag() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed slow");
    let client = cluster.client().await;
    let (ada, mut feed) = (
        client.partition("local", "ada"),
        client.feed("local", "slow").lease(Duration::from_millis(1)),
    );
    ada.put("gold", "1").await.unwrap();
    let lag_ms = async || {
        let backlogs = client.feed("local", "slow").backlogs().await.unwrap();
        backlogs.iter().map(|it| it.1.lag_ms).max().unwrap()
    };
    let lags_by = async |least_ms| {
        while lag_ms().await < least_ms {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    lags_by(2000).await;
    let asked_at = Instant::now();
    feed.next().await.unwrap();
    ada.put("gold", "2").await.unwrap();
    lags_by(lag_ms().await + 200).await;
    feed.ack();
    feed.next().await.unwrap();
    assert!(u128::from(lag_ms().await) < asked_at.elapsed().as_millis() + 1000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_edition_that_has_been_read_holds_up_no_name_while_its_zone_is_dark() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace alter local --feed audit");
    let (client, far) = (cluster.client_at("z0-s0").await, cluster.client_at("z2-s0").await);
    client.partition("local", "bob").put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    far.partition("local", "ada").put("gold", "1").await.unwrap();
    cluster.run(&format!("restore {backup} {WHOLE}"));
    let everywhere = cluster.client().await;
    let mut feed = everywhere.feed("local", "audit");
    let is_read = |it: &Told| it.has_state("bob") && it.events("ada").contains(&Event::Replaced);
    Told::default().by(&mut feed, is_read).await;
    feed.close().await;
    cluster.until_logged_by_any("a group has read a replaced edition");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    client.partition("local", "ada").put("gold", "2").await.unwrap();
    Told::default()
        .by(&mut client.feed("local", "audit").zones(["z0"]), |it| !it.of("ada").is_empty())
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_names_the_changes_that_were_lost_with_a_zone() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace alter local --feed index");
    let (client, far) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let ada = far.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    issue(&far, "local", HOUR).await;
    let mut feed = client.feed("local", "index");
    Told::default().by(&mut feed, |it| it.0.len() == 2).await;
    feed.close().await;
    ada.put("gold", "2").await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --empty-if-missing --confirm z2"));
    let mut feed = client.feed("local", "index").zones(["z0", "z1"]);
    let told = Told::default().by(&mut feed, |it| it.has_state("ada")).await;
    assert_eq!(told.events("ada"), [Event::Gap, Event::Restored, Event::State]);
    let gap = told.of("ada")[0];
    assert!(gap.after < 2 && 2 <= gap.version, "{gap:?}");
}

/// The old edition has each name in the last zone. The new one lacks `gone` and the match, and has the others in the first.
async fn lose_an_unread_edition(zones: usize) {
    let (cluster, zone) =
        (TestCluster::running(zones, &["--no-follow"]), format!("z{}", zones - 1));
    cluster.run("keyspace alter local --feed index");
    let (near, far) =
        (cluster.client_at("z0-s0").await, cluster.client_at(&format!("{zone}-s0")).await);
    near.partition("local", "kept").put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    cluster.run(&format!("move local/kept {zone}-s0"));
    for name in ["gone", "again"] {
        far.partition("local", name).put("sword", "rare").await.unwrap();
    }
    let game = issue(&far, "local", HOUR).await;
    cluster.run(&format!("restore {backup} {WHOLE}"));
    near.partition("local", "again").put("gold", "2").await.unwrap();
    let lists = ("local@0", vec![format!("~issued~{zone}").into()]);
    until_copied(&cluster, &zone, lists, std::slice::from_ref(&game)).await;
    if zones == 2 {
        let lost = ["kept", "gone", "again", "~issued~z1"].map(|it| far.partition("local", it));
        until_copied(&cluster, &zone, directory(&cluster), &lost).await;
    }
    cluster.zone(&zone).into_iter().for_each(|node| cluster.kill(node).unwrap());
    for _ in 0..2 {
        cluster
            .run(&format!("lost restore {zone} --empty-if-missing --accept-loss --confirm {zone}"));
    }
    let game = str::from_utf8(game.name()).unwrap();
    let (names, mut feed) = (["kept", "again", "gone", game], near.feed("local", "index"));
    let has_state = |it: &Told, name| it.events(name).contains(&Event::State);
    let told =
        Told::default().by(&mut feed, |it| names.iter().all(|name| has_state(it, name))).await;
    for (name, keys) in names.into_iter().zip([1, 1, 0, 0]) {
        let state = told.of(name).into_iter().find(|it| it.event() == Event::State).unwrap();
        assert_eq!((told.events(name)[0], state.items.len()), (Event::Gap, keys), "{name}");
    }
    let gone = near.partition("local", "gone");
    assert!(gone.get("sword").await.unwrap().item.is_none());
    gone.put("gold", "3").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_gets_a_gap_for_each_name_of_an_unread_edition_in_a_lost_zone() {
    lose_an_unread_edition(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_does_if_the_directory_was_lost_too() {
    lose_an_unread_edition(2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it was never told")]
async fn open_bug_so_it_does_if_the_nodes_have_started_on_empty_disks() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    cluster.run("keyspace alter local --feed index");
    let (client, far) = (cluster.client().await, cluster.client_at("z2-s0").await);
    far.partition("local", "kept").put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    far.partition("local", "gone").put("sword", "rare").await.unwrap();
    cluster.run(&format!("restore {backup} {WHOLE}"));
    until_well(&cluster);
    let zone = cluster.zone("z2");
    zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    zone.iter().for_each(|node| std::fs::remove_dir_all(cluster.data_folder(*node)).unwrap());
    cluster.start_and_wait();
    cluster.until_logged_by_any("a group has read a replaced edition");
    cluster.run("lost restore z2 --empty-if-missing --confirm z2");
    let (mut feed, mut told) = (client.feed("local", "index"), Vec::new());
    while feed.backlogs().await.unwrap().iter().any(|it| it.1.waiting_partitions > Some(0)) {
        let records = tokio::time::timeout(Duration::from_millis(200), feed.next()).await;
        told.extend(records.into_iter().flat_map(Result::unwrap).map(|it| it.partition));
        feed.ack();
    }
    assert!(told.contains(&"gone".into()), "it was never told");
}
