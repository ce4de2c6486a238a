//! Fails the nth call that a command makes, for every n. It must give the same result, or exit with another code than 0.

use std::process::{Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use edgeward_client::{Error, Reason, Transaction};
use futures_util::{StreamExt, stream};
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use serde_json::{Value as Json, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinSet, spawn_blocking};

use super::issued::{HOUR, issue, seen_by};
use super::rewind::quiet_moment;
use super::salvages::place;
use crate::support::TestCluster;

const FLAGS: [&str; 2] = ["--loopback-plaintext", "--no-follow"];

/// Stands between one run of a command and every node.
struct Proxy {
    /// Each node's address and the one that stands for it, which is as long.
    addresses: Vec<(String, String)>,
    /// How many calls of the cluster service have come.
    calls: AtomicUsize,
    failing: usize,
}

impl Proxy {
    async fn carry(self: Arc<Self>, client: TcpStream, node: String) -> anyhow::Result<()> {
        let node = TcpStream::connect(node).await?;
        [&client, &node].into_iter().try_for_each(|it| it.set_nodelay(true))?;
        let (sender, connection) = h2::client::handshake(node).await?;
        let (mut client, mut calls) = (h2::server::handshake(client).await?, JoinSet::new());
        calls.spawn(async { Ok(connection.await?) });
        while let Some((request, reply)) = client.accept().await.transpose()? {
            calls.spawn(self.clone().call(sender.clone(), request, reply));
        }
        Ok(())
    }

    async fn call(
        self: Arc<Self>,
        sender: h2::client::SendRequest<Bytes>,
        request: http::Request<RecvStream>,
        mut reply: SendResponse<Bytes>,
    ) -> anyhow::Result<()> {
        if request.uri().path().contains(".Cluster/")
            && self.calls.fetch_add(1, Relaxed) == self.failing
        {
            // A refusal is not tried again, and so stands for any failure that lasts.
            let refusal =
                tonic::Status::from(Error::new(Reason::RequestTooLarge, "this call is failed"));
            return Ok(reply.send_response(refusal.into_http(), true).map(drop)?);
        }
        let (head, body) = request.into_parts();
        let (answer, up) =
            sender.ready().await?.send_request(http::Request::from_parts(head, ()), false)?;
        let down = async {
            let (head, body) = answer.await?.into_parts();
            let is_all = head.headers.contains_key("grpc-status");
            let down = reply.send_response(http::Response::from_parts(head, ()), is_all)?;
            if is_all { Ok(()) } else { self.copy(body, down).await }
        };
        tokio::join!(self.copy(body, up), down).1
    }

    async fn copy(&self, mut from: RecvStream, mut to: SendStream<Bytes>) -> anyhow::Result<()> {
        while let Some(mut data) = from.data().await.transpose()?.map(Vec::from) {
            from.flow_control().release_capacity(data.len())?;
            for (real, own) in &self.addresses {
                while let Some(at) = data.windows(real.len()).position(|it| it == real.as_bytes()) {
                    data[at..][..own.len()].copy_from_slice(own.as_bytes());
                }
            }
            to.send_data(data.into(), false)?;
        }
        match from.trailers().await? {
            Some(trailers) => Ok(to.send_trailers(trailers)?),
            None => Ok(to.send_data(Bytes::new(), true)?),
        }
    }
}

/// Also returns how many calls it has made.
async fn run(cluster: &TestCluster, words: &str, failing: usize) -> (Output, usize) {
    let (mut addresses, mut listeners, mut tasks) = (Vec::new(), Vec::new(), JoinSet::new());
    for node in cluster.topology().nodes().filter(|it| cluster.pid(it.id).is_some()) {
        let (real, host) =
            (node.client_address.clone(), node.client_address.rsplit_once(':').unwrap().0);
        let listener = TcpListener::bind(format!("{host}:0")).await.unwrap();
        let own = listener.local_addr().unwrap().to_string();
        assert_eq!(own.len(), real.len());
        listeners.push((listener, real.clone()));
        addresses.push((real, own));
    }
    let mut command = cluster.operator(&format!("{words} --plaintext"));
    command.env("EDGEWARD_ADDRESS", &addresses[0].1).stdin(Stdio::null());
    let proxy = Arc::new(Proxy { addresses, calls: 0.into(), failing });
    for (listener, node) in listeners {
        let proxy = proxy.clone();
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(proxy.clone().carry(client, node.clone()));
            }
        });
    }
    (spawn_blocking(move || command.output()).await.unwrap().unwrap(), proxy.calls.load(Relaxed))
}

/// `{n}` in the words is another number in each run. `outcome` gives what a run has come to, if it claims success.
async fn fail_each_call(
    cluster: &TestCluster,
    (words, at_once): (&str, usize),
    outcome: impl AsyncFn(&Output) -> Option<Json>,
) {
    let attempt = async |failing: usize| {
        let (output, calls) =
            run(cluster, &words.replace("{n}", &failing.to_string()), failing).await;
        assert!(matches!(output.status.code(), Some(0 | 1 | 3 | 4)), "{words}: {output:?}");
        (outcome(&output).await, failing, calls, output)
    };
    let (expected, _, calls, output) = attempt(usize::MAX).await;
    let (expected, mut refusals) = (expected.unwrap_or_else(|| panic!("{words}: {output:?}")), 0);
    let mut runs = stream::iter(0..calls).map(&attempt).buffer_unordered(at_once);
    while let Some((found, failing, _, output)) = runs.next().await {
        refusals += usize::from(found.is_none());
        assert!(
            found.as_ref().is_none_or(|it| *it == expected),
            "{words}, call {failing}: {found:?}, not {expected}: {output:?}"
        );
    }
    assert!(refusals > 0, "{words}: none of {calls} failed calls was noticed");
}

fn printed(output: &Output) -> Option<Json> {
    output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
}

fn keys(cluster: &TestCluster) -> Json {
    let output = cluster.operator("export local").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    keys_in(&output)
}

fn keys_in(output: &Output) -> Json {
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>().flatten();
    lines
        .map(|it| json!([it["partition"], it["key"], it["value"], it["exported_from"].is_string()]))
        .collect()
}

/// Ada, a match, and Eve, who is erased after the backup that it returns.
async fn game() -> (TestCluster, String) {
    let cluster = TestCluster::running(1, &FLAGS);
    for name in ["ada", "eve"] {
        cluster.run(&format!("put local/{name} gold 1"));
    }
    issue(&cluster.client().await, "local", HOUR).await;
    let backup = cluster.back_up("local", "");
    cluster.run("erase local/eve --backups backups");
    (cluster, backup)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_an_export_and_an_erasure() {
    let (cluster, _) = &game().await;
    let manifest = async |output: &Output| {
        let mut it = printed(output)?["manifest"].take();
        let varying =
            ["name", "started_ms", "finished_ms", "segments", "bytes", "ended_ids_until_ms"];
        it.as_object_mut()?.retain(|name, _| !varying.contains(&&**name));
        Some(it)
    };
    for flags in ["", "--partial"] {
        fail_each_call(
            cluster,
            (&format!("backup create local --to others {flags}"), 4),
            &manifest,
        )
        .await;
    }
    fail_each_call(cluster, ("export local", 4), async |it| {
        it.status.success().then(|| keys_in(it))
    })
    .await;

    let notes = || walkdir::WalkDir::new(cluster.folder().join("backups")).into_iter().count();
    let (ada, before) =
        (cluster.client().await.partition("local", "ada"), std::cell::Cell::new(notes()));
    let erased = async |output: &Output| {
        let found = json!([super::text(&ada, "gold").await, notes() - before.replace(notes())]);
        while ada.put("gold", "1").await.is_err_and(|it| it.reason() == Reason::RequestIdExpired) {}
        output.status.success().then_some(found)
    };
    fail_each_call(cluster, ("erase local/ada --backups backups", 1), erased).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_in_place_and_a_whole_one() {
    let (cluster, backup) = &game().await;
    let ada = cluster.client().await.partition("local", "ada");
    for flags in ["--overwrite", "--overwrite --delete-others"] {
        let restored = async |output: &Output| {
            let found =
                printed(output).map(|it| json!([it["loaded"], it["erased"], keys(cluster)]));
            while found.is_some() && ada.put("gold", "2").await.is_err() {}
            found
        };
        fail_each_call(cluster, (&format!("restore {backup} {flags} --label {{n}}"), 1), restored)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind() {
    let cluster = &TestCluster::running(1, &FLAGS);
    let _recorder = cluster.follow();
    issue(&cluster.client().await, "local", HOUR).await;
    cluster.run("put local/ada gold 2");
    let moment = quiet_moment().await;
    cluster.run("put local/ada gold 3");
    let rewind = format!("restore backups --as-of {moment} --overwrite --delete-others --dry-run");
    fail_each_call(cluster, (&rewind, 4), async |it| printed(it)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_recovery_of_a_zone() {
    let cluster = &TestCluster::running(3, &FLAGS);
    let (ada, bob) = (place(cluster, "ada", "z2").await, place(cluster, "bob", "z0").await);
    let (recorder, backup) = cluster.follow();
    ada.put("sword", "rare").await.unwrap();
    cluster.until_followed();
    drop(recorder);
    let pay = |delta| Transaction::new().add("gold", delta);
    ada.client().trade([(&ada, pay(-1)), (&seen_by(ada.client(), &bob), pay(1))]).await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost list z2 --from {backup}"));

    // Without --confirm it shows all that it would do, and fails for that reason.
    let foreseen = async |output: &Output| {
        let said = String::from_utf8_lossy(&output.stderr);
        let is_whole = said.contains("add --confirm") && !said.contains("could not be asked");
        let shown = || serde_json::from_slice::<Json>(&output.stdout).unwrap();
        is_whole.then(|| json!([shown(), said.contains("its last trade with local/bob")]))
    };
    fail_each_call(cluster, (&format!("lost restore z2 --from {backup}"), 12), foreseen).await;
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    let mut failing = run(cluster, &format!("lost list z2 --from {backup}"), usize::MAX).await.1;
    while !run(cluster, &restore, failing).await.0.status.success() {
        failing += 3;
    }
    assert_eq!(super::text(&ada, "sword").await.as_deref(), Some("rare"));
}
