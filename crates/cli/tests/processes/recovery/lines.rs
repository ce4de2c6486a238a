//! Listing, exporting and importing a keyspace, and rolling one partition back.

use std::fs;
use std::time::Duration;

use edgeward_client::Reason;
use edgeward_client::api::ListPartitionsRequest;
use edgeward_local::loopback_addresses;
use edgeward_topology::TopologyFile;
use serde_json::{Value as Json, json};

use super::issued::{HOUR, issue, refusal};
use super::{names, printed, sorted, text};
use crate::support::{TestCluster, until};

fn read_lines(cluster: &TestCluster, file: &str) -> Vec<Json> {
    let text = fs::read_to_string(cluster.folder().join(file)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_exported_and_imported_exports_the_same() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let player = |it| json!({ "partition": format!("p{it:03}"), "key": "gold", "value": "1" });
    let rank = |it| json!({ "partition": "board", "key": format!("{it:05}"), "value": "-" });
    let stale = json!({ "partition": "p000", "key": "old", "value": "", "expires_at_ms": 1 });
    let lines = (0..40).rev().map(player).chain((0..12_000).map(rank)).chain([stale]);
    let lines: String = lines.map(|line| format!("{line}\n")).collect();
    fs::write(cluster.folder().join("bad"), format!("{lines}{{\"partition\": 7}}")).unwrap();
    cluster.refused("import local bad", "in line 12042");
    assert_eq!(cluster.run("ls local")["entries"], json!([]));
    fs::write(cluster.folder().join("first"), lines).unwrap();
    assert_eq!(cluster.run("import local first"), json!({ "keys": 12_040, "expired": 1 }));

    let odd = client.partition("local", &b"\xff\n"[..]);
    odd.put(&b"\x00\xfe"[..], &b"\x80"[..]).await.unwrap();
    odd.put_for("session", "1", Duration::from_secs(3600)).await.unwrap();
    odd.expire(Some(Duration::from_secs(7200))).await.unwrap();
    odd.pin("z0-s2").await.unwrap();
    let listed = cluster.run("ls local --prefix p01");
    let names = listed["entries"].as_array().unwrap().iter().map(|it| it["partition"].clone());
    assert!(names.eq((10..20).map(|it| json!(format!("p0{it}")))), "{listed}");

    assert_eq!(cluster.run("export local --to one")["keys"], 12_042);
    cluster.run("keyspace create copy");
    cluster.run("import copy one");
    cluster.run("export copy --to two");
    let [one, two] = ["one", "two"].map(|file| read_lines(&cluster, file));
    assert_eq!((one.len(), two.len()), (42 + 12_042, 42 + 12_042));
    for (mut one, mut two) in one.into_iter().zip(two) {
        let [first, second] = [&mut one, &mut two].map(|line| {
            line["site"].take();
            line["expires_at_ms"].take().as_u64()
        });
        assert_eq!((one, first.is_some()), (two, second.is_some()));
        assert!(first.unwrap_or(0).abs_diff(second.unwrap_or(0)) < 600_000);
    }
    assert_eq!(cluster.run("count copy/board --start 02000")["count"], 10_000);
    let deleted = cluster.run("del copy/board --end 02500");
    assert_eq!(deleted["results"][0]["deleted_range"]["count"], 2500);
    let top = cluster.run("scan copy/board --reverse --limit 1500");
    assert_eq!([&top["items"][0]["key"], &top["items"][1499]["key"]], ["11999", "10500"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_partition_is_rolled_back_and_the_others_are_left_alone() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|name| client.partition("local", name));
    let give = async |gold: &'static str| {
        tokio::try_join!(ada.put("gold", gold), bob.put("gold", gold)).unwrap();
    };
    give("1").await;
    let backup = cluster.back_up("local", "");
    cluster.run(&format!("restore {backup} --overwrite"));
    give("2").await;
    ada.put("stolen", "sword").await.unwrap();

    let restore = format!("restore {backup} --overwrite --partition ada");
    cluster.refused(&format!("{restore} --partition cy"), "has no partition named cy");
    assert_eq!(text(&ada, "gold").await.unwrap(), "2");
    assert_eq!(cluster.run(&restore)["loaded"], 1);
    assert_eq!([text(&ada, "gold").await.unwrap(), text(&bob, "gold").await.unwrap()], ["1", "2"]);
    assert_eq!(text(&ada, "stolen").await, None);

    // The whole restore is run again, as after an interruption.
    while ada.put("gold", "3").await.is_err_and(|it| it.reason() == Reason::RequestIdExpired) {}
    assert_eq!(cluster.run(&format!("restore {backup} --overwrite"))["done_before"], 2);
    assert_eq!(text(&ada, "gold").await.unwrap(), "3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_of_several_pages_has_every_name_once_and_in_order() {
    let file = TopologyFile::grid([1, 3, 1], |_, _| 0, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 150, ..file }, &[]);
    cluster.start_and_wait();
    let client = cluster.client().await;
    let names: Vec<_> = (0..200).map(|number| format!("p{number:03}")).collect();
    let put = |name: &String| client.partition("local", name.clone()).put("k", "v").into_future();
    futures_util::future::try_join_all(names.iter().map(put)).await.unwrap();
    let listed = cluster.run("ls local");
    let listed = listed["entries"].as_array().unwrap().iter().map(|it| &it["partition"]);
    assert_eq!(json!(listed.collect::<Vec<_>>()), json!(names));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_forces_no_expiry_or_pin_on_a_partition_that_has_keys() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let mut lines = String::new();
    for (name, at_ms) in [("past", 1_u64), ("future", 1 << 45)] {
        client.partition("local", name).put("sword", "sharp").await.unwrap();
        let own = json!({ "partition": name, "pinned": "z0-s2", "expires_at_ms": at_ms });
        lines += &format!("{own}\n{}\n", json!({ "partition": name, "key": "gold", "value": "1" }));
    }
    fs::write(cluster.folder().join("old"), lines).unwrap();
    assert_eq!(cluster.run("import local old"), json!({ "keys": 1, "expired": 1 }));
    cluster.run("export local --to now");
    let now = read_lines(&cluster, "now");
    assert!(
        now.iter().all(|it| it["pinned"].is_null() && it["expires_at_ms"].is_null()),
        "{now:?}"
    );
    assert!(now.iter().filter_map(|it| it["key"].as_str()).eq(["gold", "sword", "sword"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn matches_are_copied_to_another_keyspace_and_no_import_revives_one() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    for keyspace in ["game", "copy"] {
        cluster.run(&format!("keyspace create {keyspace} --result-ttl 5s"));
    }
    let game = issue(&client, "game", HOUR).await;
    client.partition("game", "zed").put("gold", "2").await.unwrap();
    cluster.run("export game --to lines");
    assert_eq!(cluster.run("import copy lines")["keys"], 2);
    let copy = client.partition("copy", game.name().clone());
    assert_eq!(text(&copy, "gold").await.unwrap(), "1");

    cluster.run("export copy --to copied");
    tokio::try_join!(game.delete_partition(), copy.delete_partition()).unwrap();
    let name = str::from_utf8(game.name()).unwrap();
    for (keyspace, partition) in [("game", &game), ("copy", &copy)] {
        for has_retired in [false, true] {
            until("it retires", || {
                !has_retired
                    || cluster.run(&format!("ls {keyspace}"))["entries"].as_array().unwrap().len()
                        == 1
            });
            let import = cluster.operator(&format!("import {keyspace} lines")).output().unwrap();
            assert_eq!(printed(&import, 4), json!({ "keys": 1, "expired": 0, "left_out": [name] }));
            assert_eq!(refusal(partition).await, Reason::Finished);
        }
    }
    let there_and_back = cluster.operator("import game copied").output().unwrap();
    assert_eq!(printed(&there_and_back, 4)["left_out"], json!([name]));
    assert_eq!(refusal(&game).await, Reason::Finished);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_passes_over_a_match_that_has_ended_since_it_was_listed() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let game = issue(&cluster.client().await, "game", HOUR).await;
    game.delete_partition().await.unwrap();
    until("it retires", || cluster.run("ls game")["entries"] == json!([]));
    cluster.run("put game/zed gold 1");
    let name = str::from_utf8(game.name()).unwrap();
    let export = format!("export game --partition {name} --partition zed --to lines");
    assert_eq!(cluster.run(&export)["keys"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_by_prefix_takes_one_page_where_the_directory_takes_more() {
    let file = TopologyFile::grid([1, 3, 1], |_, _| 0, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 1, ..file }, &[]);
    cluster.start_and_wait();
    let (client, long) = (cluster.client().await, "x".repeat(250));
    let mut all = Vec::from_iter((0..3600).map(|number| format!("{number:04}{long}")));
    all.extend(["m".into(), format!("m{}", &long[..31]), format!("m{long}a"), format!("m{long}b")]);
    for some in all.chunks(200) {
        let put =
            |name: &String| client.partition("local", name.clone()).put("k", "").into_future();
        futures_util::future::try_join_all(some.iter().map(put)).await.unwrap();
    }
    all.push(sorted([&issue(&client, "local", HOUR).await])[0].into());
    all.sort();
    for prefix in ["m", "001", "1", "~", "absent", &format!("m{long}a")] {
        let listed = cluster.run(&format!("ls local --prefix {prefix}"));
        let wanted = Vec::from_iter(all.iter().filter(|name| name.starts_with(prefix)));
        assert_eq!(names(&listed["entries"]), wanted, "{prefix}");
    }
    let mut node = client.cluster(None).await.unwrap();
    for (prefix, has_more) in [("", true), ("001", false), ("1", false), ("~", false)] {
        let (keyspace, prefix) = ("local".into(), prefix.into());
        let list = ListPartitionsRequest { keyspace, prefix, ..Default::default() };
        let page = node.list_partitions(list).await.unwrap().into_inner();
        assert_eq!(page.next_page_token.is_some(), has_more);
    }
}
