//! Starts a driver's process, writes it orders and reads its answers.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use edgeward_local::Cluster;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::orders::{Answer, Numbered, Order, Task};

/// One SDK, in a process that has a client at each of some sites. Dropping it ends the process.
pub struct Driver {
    name: String,
    process: Child,
    /// A thread writes them, so that a driver which is behind holds up no other.
    lines: mpsc::Sender<Vec<u8>>,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    orders_given: u64,
    /// Where each order's answers go, and whether it is a watch.
    orders: BTreeMap<u64, (UnboundedSender<Answer>, bool)>,
    has_ended: bool,
}

impl Driver {
    /// Runs `command`, and waits until its clients have connected. `routes` maps each node's client
    /// address to the address that the driver must dial to reach it.
    pub async fn start(
        name: &str,
        mut command: Command,
        cluster: &Cluster,
        routes: &BTreeMap<String, String>,
        sites: &[&str],
    ) -> Result<Self> {
        let seeds: Vec<_> = routes.keys().cloned().collect();
        let mut process = command
            .arg(serde_json::to_string(routes)?)
            .args(sites)
            .env("EDGEWARD_ADDRESS", seeds.join(","))
            .env("EDGEWARD_CA", cluster.ca_path())
            .env("EDGEWARD_TOKEN", cluster.token()?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start the driver {name}"))?;
        let (input, output) = (process.stdin.take(), process.stdout.take());
        let ((lines, unwritten), waiting) = (mpsc::channel(), Arc::default());
        let driver = Self { name: name.into(), process, lines, waiting: Arc::clone(&waiting) };
        thread::spawn(move || write_orders(input.expect("it is piped"), &unwritten));
        thread::spawn(move || read_answers(output.expect("it is piped"), &waiting));
        let mut answers = driver.order(Order::new(sites[0], Default::default(), 0, Task::Retries));
        answers.recv().await.with_context(|| format!("the driver {name} did not connect"))?;
        Ok(driver)
    }

    /// The name that it was started with.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The CPU time that its process has used.
    pub fn cpu_time(&self) -> Result<Duration> {
        let usage = crate::machine::usage(self.process.id()).context("the driver has ended")?;
        Ok(Duration::from_micros(usage.cpu_us))
    }

    /// A watch gets any number of answers, and every other order one, unless the process ends.
    pub fn order(&self, order: Order) -> UnboundedReceiver<Answer> {
        let (sender, answers) = unbounded_channel();
        let mut waiting = self.waiting.lock().expect("no holder panics");
        waiting.orders_given += 1;
        let n = waiting.orders_given;
        if !waiting.has_ended {
            waiting.orders.insert(n, (sender, matches!(order.task, Task::Watch)));
        }
        let mut line = serde_json::to_vec(&Numbered { n, order }).expect("it is JSON");
        line.push(b'\n');
        self.lines.send(line).ok();
        answers
    }

    /// Gives an order and waits for its answer. It panics if the process ends first.
    pub async fn ask(&self, order: Order) -> Answer {
        self.order(order).recv().await.unwrap_or_else(|| panic!("{} crashed", self.name))
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

fn write_orders(mut input: ChildStdin, lines: &mpsc::Receiver<Vec<u8>>) {
    while let Ok(mut ready) = lines.recv() {
        ready.extend(lines.try_iter().flatten());
        if input.write_all(&ready).is_err() {
            return;
        }
    }
}

fn read_answers(output: ChildStdout, waiting: &Mutex<Waiting>) {
    for line in BufReader::new(output).lines().map_while(Result::ok) {
        let mut waiting = waiting.lock().expect("no holder panics");
        let answer = serde_json::from_str::<Answer>(&line).map_err(|error| error.to_string());
        let awaited = answer.and_then(|it| {
            waiting.orders.remove(&it.n).map(|order| (it, order)).ok_or("no order waits".into())
        });
        let Ok((answer, (sender, is_watch))) = awaited.inspect_err(|why| {
            eprintln!("A driver printed a line that is no answer ({why}): {line}");
        }) else {
            break;
        };
        let n = answer.n;
        sender.send(answer).ok();
        waiting.orders.extend(is_watch.then_some((n, (sender, true))));
    }
    *waiting.lock().expect("no holder panics") = Waiting { has_ended: true, ..Waiting::default() };
}
