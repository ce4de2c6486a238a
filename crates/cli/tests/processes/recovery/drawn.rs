//! Restores with drawn flags are killed, paused and repeated, while nodes fail and a game goes on.
//!
//! **No restore that is not told to accept a loss loses or doubles an item, and no version is used twice.**
//! `EDGEWARD_ROUNDS=0..200` draws more rounds. A seed fixes what the operator does, and not how the races go.

use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use edgeward_client::api::keyspace::State;
use edgeward_client::{Client, Fate};
use futures_util::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;
use tokio::runtime::Runtime;

use super::game::{Game, KEYSPACES};
use crate::support::{PATIENCE, TestCluster};

const WHOLE: &str = "--overwrite --delete-others";
const ACTS: usize = 6;

#[test]
fn drawn_restores_keep_every_item_once_and_use_no_version_twice() {
    let rounds = std::env::var("EDGEWARD_ROUNDS").unwrap_or_else(|_| "0..2".into());
    let (first, end) = rounds.split_once("..").expect("EDGEWARD_ROUNDS is like 0..200");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(round);
}

fn round(seed: u64) {
    println!("round {seed}");
    let (runtime, mut dice) = (Runtime::new().unwrap(), SmallRng::seed_from_u64(seed));
    let cluster = TestCluster::running(1, &[]);
    for keyspace in KEYSPACES {
        cluster.run(&format!("keyspace create {keyspace} --result-ttl 2s"));
    }
    let client = runtime.block_on(cluster.client());
    let game = Arc::new(runtime.block_on(Game::set_up(&client)));
    let (faults, is_over) = (SmallRng::from_rng(&mut dice), AtomicBool::new(false));
    let mut operator = Operator {
        cluster: &cluster,
        runtime: &runtime,
        client,
        game: &game,
        dice,
        backups: Vec::new(),
        commands: Vec::new(),
        usual_time: Duration::from_millis(400),
    };
    assert!(operator.back_up(&KEYSPACES));
    let players = Vec::from_iter((0..4).map(|it| runtime.spawn(game.clone().play(seed << 8 | it))));
    thread::scope(|scope| {
        scope.spawn(|| fail_nodes(&cluster, faults, &is_over));
        let _ends = scopeguard::guard((), |()| is_over.store(true, Ordering::Relaxed));
        (0..ACTS).for_each(|_| operator.act());
    });
    let last = operator.start(&format!("{} {WHOLE} --label last", operator.backups[0]));
    assert!(operator.finish(last).status.success(), "the last restore must get through");
    operator.audit();
    let moves = game.end();
    runtime.block_on(join_all(players)).into_iter().for_each(|it| it.unwrap());
    println!("  {moves} moves");
    assert!(moves > 0);
}

/// One at a time.
fn fail_nodes(cluster: &TestCluster, mut dice: SmallRng, is_over: &AtomicBool) {
    while !is_over.load(Ordering::Relaxed) {
        sleep(Duration::from_millis(dice.random_range(300..2500)));
        let node = *cluster.nodes().choose(&mut dice).unwrap();
        let (is_killed, outage) =
            (dice.random(), Duration::from_millis(dice.random_range(0..1500)));
        if is_killed { cluster.kill(node) } else { cluster.pause(node) }.unwrap();
        sleep(outage);
        if is_killed { cluster.start(node) } else { cluster.resume(node) }.unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
    }
}

struct Operator<'a> {
    cluster: &'a TestCluster,
    runtime: &'a Runtime,
    client: Client,
    game: &'a Game,
    dice: SmallRng,
    /// The first is from before any trade.
    backups: Vec<String>,
    /// The arguments of every restore so far.
    commands: Vec<String>,
    /// What the last whole restore took.
    usual_time: Duration,
}

struct Running {
    words: String,
    child: Child,
    began: Instant,
}

impl Operator<'_> {
    fn act(&mut self) {
        // The longest lets a deleted partition retire.
        sleep(Duration::from_millis(*[100, 500, 3500].choose(&mut self.dice).unwrap()));
        if self.dice.random_ratio(1, 4) && !self.is_sealing() {
            let count = if self.dice.random_ratio(1, 4) { 1 } else { KEYSPACES.len() };
            self.back_up(&KEYSPACES[..count]);
        }
        let (words, delay) = (self.draw_command(), self.usual_time.mul_f64(self.dice.random()));
        let mut running = self.start(&words);
        match self.dice.random_range(0..6) {
            0 | 1 => {
                sleep(delay);
                running.child.kill().unwrap();
            }
            2 => {
                sleep(delay);
                let pid = Pid::from_child(&running.child);
                kill_process(pid, Signal::STOP).unwrap();
                let _resumes = scopeguard::guard((), |()| kill_process(pid, Signal::CONT).unwrap());
                let other = if self.dice.random() { words } else { self.draw_command() };
                self.finish(self.start(&other));
                self.audit();
            }
            3 => {
                let rival = self.draw_command();
                self.finish(self.start(&rival));
            }
            _ => {}
        }
        self.finish(running);
        self.audit();
    }

    fn draw_command(&mut self) -> String {
        if let Some(earlier) = self.commands.choose(&mut self.dice).cloned()
            && self.dice.random_ratio(1, 4)
        {
            return earlier;
        }
        let dice = &mut self.dice;
        let backups = if dice.random() { &self.backups[..KEYSPACES.len()] } else { &self.backups };
        let (backup, name) = (backups.choose(dice).unwrap(), Game::draw_first_name(dice));
        let flags = match dice.random_range(0..10) {
            0..4 => WHOLE.into(),
            4 => "--overwrite".into(),
            5 | 6 => String::new(),
            7 => format!("--partition {name}"),
            _ => format!("--partition {name} --overwrite"),
        };
        self.commands.push(format!("{backup} {flags} --label {}", self.commands.len()));
        self.commands[self.commands.len() - 1].clone()
    }

    /// One that faults have left incomplete is not kept.
    fn back_up(&mut self, keyspaces: &[&str]) -> bool {
        let words = format!("backup create {} --to backups", keyspaces.join(" "));
        let output = self.cluster.operator(&words).output().unwrap();
        println!("  {words}: {}", output.status);
        if output.status.success() {
            let printed = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>();
            self.backups.extend(printed.map(|it| it.unwrap()["backup"].as_str().unwrap().into()));
        }
        output.status.success()
    }

    fn start(&self, words: &str) -> Running {
        let mut command = self.cluster.operator(&format!("restore {words}"));
        let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        Running { words: words.into(), child, began: Instant::now() }
    }

    fn finish(&mut self, Running { words, child, began }: Running) -> Output {
        let output = child.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        println!("  {words}: {}: {:.200}", output.status, said.lines().next().unwrap_or_default());
        let is_killed = output.status.signal() == Some(Signal::KILL.as_raw());
        assert!(is_killed || matches!(output.status.code(), Some(0 | 1 | 3 | 4)), "{said}");
        if output.status.success() && words.contains(WHOLE) {
            self.usual_time = began.elapsed().min(Duration::from_secs(2));
        }
        output
    }

    /// Until a restore that has begun to seal is run again, or another is, there is nothing to see.
    fn audit(&self) {
        let deadline = Instant::now() + PATIENCE;
        while !self.is_sealing() {
            if self.runtime.block_on(self.game.count_items()) {
                return self.runtime.block_on(self.try_old_editions());
            }
            assert!(Instant::now() < deadline, "the game cannot be read");
        }
    }

    /// Asks for them as a node would that had missed their successors' publication.
    async fn try_old_editions(&self) {
        let editions = self.client.editions().await.unwrap();
        let old = editions.iter().filter(|it| it.state() == State::Replaced);
        let places = old.flat_map(|it| ["player-0", "nobody"].map(|name| (&it.edition, name)));
        let put = async |(edition, name): (&String, &'static str)| {
            let put = self.client.partition(edition, name).put("stamp", "late");
            let result = put.timeout(Duration::from_millis(200)).await;
            assert!(result.is_err_and(|it| it.fate() != Fate::Refused), "{edition} still serves");
        };
        join_all(places.map(put)).await;
    }

    fn is_sealing(&self) -> bool {
        let editions = self.runtime.block_on(self.client.editions()).unwrap();
        editions.iter().any(|it| it.state() == State::Sealing)
    }
}
