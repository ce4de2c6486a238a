//! Gives orders to the Go SDK, through `sdk/go/internal/puppet`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result, ensure};
use edgeward_local::Cluster;
use serde::Serialize;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::CLIENT_SITES;
use crate::orders::{Answer, Order, Sdk, Task};
use crate::relay::Relays;

/// Where each order's answers go, and whether it is a watch. `None` once the process has ended.
type Waiting = Option<BTreeMap<u64, (UnboundedSender<Answer>, bool)>>;

pub(crate) struct Go {
    /// With the number of orders given.
    process: Mutex<(Child, u64)>,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Serialize)]
struct Numbered<'a> {
    n: u64,
    #[serde(flatten)]
    order: &'a Order,
}

pub(crate) fn build(folder: &Path) -> Result<PathBuf> {
    let binary = folder.join("puppet");
    let mut go = Command::new("go");
    go.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/go"));
    go.args(["build", "-o"]).arg(&binary).arg("./internal/puppet");
    ensure!(go.status().context("this test needs Go, which scripts/test gets")?.success());
    Ok(binary)
}

impl Go {
    pub(crate) fn start(puppet: &Path, cluster: &Cluster, relays: &Relays) -> Result<Self> {
        let seeds: Vec<_> = relays.addresses.keys().cloned().collect();
        let mut child = Command::new(puppet)
            .arg(serde_json::to_string(&relays.addresses)?)
            .args(CLIENT_SITES)
            .env("EDGEWARD_ADDRESS", seeds.join(","))
            .env("EDGEWARD_CA", cluster.ca_path())
            .env("EDGEWARD_TOKEN", cluster.token()?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let waiting = Arc::new(Mutex::new(Some(BTreeMap::new())));
        let go = Self { process: Mutex::new((child, 0)), waiting: Arc::clone(&waiting) };
        thread::spawn(move || {
            for answer in lines.map_while(|line| serde_json::from_str::<Answer>(&line.ok()?).ok()) {
                let mut waiting = waiting.lock().expect("no holder panics");
                let (waiting, n) = (waiting.as_mut().expect("only this thread ends it"), answer.n);
                let (sender, is_watch) = waiting.remove(&n).expect("it answers only orders");
                sender.send(answer).ok();
                waiting.extend(is_watch.then_some((n, (sender, true))));
            }
            waiting.lock().expect("no holder panics").take();
        });
        Ok(go)
    }
}

impl Sdk for Go {
    fn name(&self) -> &'static str {
        "go"
    }

    fn order(&self, order: Order) -> UnboundedReceiver<Answer> {
        let (sender, answers) = unbounded_channel();
        let (child, n) = &mut *self.process.lock().expect("no holder panics");
        *n += 1;
        if let Some(waiting) = &mut *self.waiting.lock().expect("no holder panics") {
            waiting.insert(*n, (sender, matches!(order.task, Task::Watch)));
        }
        let line = serde_json::to_vec(&Numbered { n: *n, order: &order }).expect("it is JSON");
        // If the process has ended, so do the answers.
        child.stdin.as_ref().expect("it is piped").write_all(&line).ok();
        answers
    }
}

impl Drop for Go {
    fn drop(&mut self) {
        if let Ok((child, _)) = self.process.get_mut() {
            child.kill().ok();
            child.wait().ok();
        }
    }
}
