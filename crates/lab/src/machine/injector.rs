//! Does this machine's share of the plan's faults, and notices the crashes that were not planned.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edgeward_link::Shaper;
use edgeward_local::Cluster;
use edgeward_topology::{NodeId, ZoneId};

use super::starver::Starvation;
use super::{Leaders, disk, upgrade};
use crate::clock::Clock;
use crate::plan::{Episode, Harm, Meddling, Plan, SECOND_US};
use crate::scenario::FaultKind;
use crate::tally::{Measure, Tally, Worst};

const READY_PATIENCE: Duration = Duration::from_secs(60);
const READY_POLL: Duration = Duration::from_millis(20);
const REFILL_POLL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(crate) struct Injector<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) cluster: &'a Cluster,
    pub(crate) shaper: Option<&'a Shaper>,
    pub(crate) clock: Clock,
    pub(crate) leaders: &'a Leaders,
    pub(crate) starving_core: Option<usize>,
}

/// What the injector has seen so far.
#[derive(Default)]
struct Log<'scope> {
    tally: Tally,
    incidents: Vec<String>,
    starvation: Option<Starvation>,
    waits: Vec<(Measure, thread::ScopedJoinHandle<'scope, Option<u64>>)>,
    /// The last step of each zone's upgrade, which gives the earlier ones too.
    rolls: BTreeMap<ZoneId, thread::ScopedJoinHandle<'scope, Result<Roll>>>,
}

/// How many microseconds late each restart began, and how it went.
type Roll = Vec<(u64, Restart)>;

/// How a gentle stop and the start after it went.
struct Restart {
    incident: Option<String>,
    serving_after_us: Option<u64>,
}

impl Log<'_> {
    fn note_restart(&mut self, restart: Restart) {
        self.incidents.extend(restart.incident);
        self.tally.time(Measure::Restart, restart.serving_after_us);
    }

    fn await_rolls(&mut self) -> Result<()> {
        while let Some((_, roll)) = self.rolls.pop_first() {
            for (lateness_us, restart) in roll.join().expect("it does not panic")? {
                self.tally.note_worst(Worst::FaultLatenessUs, lateness_us);
                self.note_restart(restart);
            }
        }
        Ok(())
    }
}

impl<'a> Injector<'a> {
    /// Returns when the plan has ended and every node has been started again, with the crashes.
    pub(crate) fn run(self) -> Result<(Tally, Vec<String>)> {
        thread::scope(|scope| {
            // Links have a thread to themselves, so that a slow copy never delays a cut.
            let links = scope.spawn(|| self.change_rules());
            let mut log = Log::default();
            let edges = |episode: &'a Episode| {
                [(episode.during.start, true, episode), (episode.during.end, false, episode)]
            };
            let mut steps: Vec<_> = self.plan.episodes.iter().flat_map(edges).collect();
            steps.sort_by_key(|step| step.0);
            for (at_us, begins, episode) in steps {
                thread::sleep(self.clock.until(at_us));
                self.note_crashes(&mut log)?;
                let result = match begins {
                    true => self.begin(episode, scope, &mut log),
                    false => self.end(episode, scope, &mut log),
                };
                result.with_context(|| format!("cannot carry out: {}", episode.label))?;
            }
            thread::sleep(self.clock.until(self.plan.measured.end));
            self.note_crashes(&mut log)?;
            for (measure, wait) in log.waits {
                log.tally.time(measure, wait.join().expect("it does not panic"));
            }
            Ok((log.tally.merge(links.join().expect("it does not panic")?), log.incidents))
        })
    }

    /// The nodes that have ended by themselves, each with the end of its log.
    pub(crate) fn crashes(cluster: &Cluster) -> Vec<String> {
        let describe =
            |(node, status)| format!("{node} ended ({status}):\n{}", cluster.log_tail(node));
        cluster.exits().into_iter().map(describe).collect()
    }

    /// The panics in the nodes' logs that are not among the `known` incidents. A panic while a
    /// connection is served leaves the node running, and a planned kill may come before a node has
    /// finished ending.
    pub(crate) fn other_panics(cluster: &Cluster, known: &[String]) -> Result<Vec<String>> {
        let mut panics = Vec::new();
        for &node in cluster.nodes() {
            let log = fs::read(cluster.log_path(node))?;
            let log = String::from_utf8_lossy(&log);
            let next_lines = log.lines().skip(1).chain([""]);
            for (line, message) in log.lines().zip(next_lines) {
                if line.contains("panicked at") && !known.iter().any(|it| it.contains(line)) {
                    panics.push(format!("{node} panicked:\n{line}\n{message}"));
                }
            }
        }
        Ok(panics)
    }

    fn change_rules(self) -> Result<Tally> {
        let episodes = self.plan.episodes.iter();
        let episodes = episodes.filter(|it| matches!(it.harm, Harm::Cuts(_) | Harm::Ailing(_)));
        let spans =
            episodes.map(|it| &it.during).chain(self.plan.outages.iter().map(|it| &it.during));
        let mut times: Vec<_> = spans.flat_map(|during| [during.start, during.end]).collect();
        times.sort_unstable();
        times.dedup();
        let mut tally = Tally::default();
        for at_us in times {
            thread::sleep(self.clock.until(at_us));
            let rules = self.plan.rules_at(at_us, |node| self.leaders.get(node));
            self.shaper.inspect(|shaper| shaper.set_rules(rules.clone()));
            self.cluster.set_rules(&rules)?;
            self.note_lateness(at_us, &mut tally);
            for outage in self.plan.outages.iter().filter(|it| it.during.start == at_us) {
                let mut nodes = self.cluster.nodes().to_vec();
                nodes.retain(|&node| outage.takes(node, &self.plan.topology));
                self.note_struck(at_us, outage.scope.name(), &nodes, &mut tally);
            }
        }
        Ok(tally)
    }

    fn note_lateness(self, due_us: u64, tally: &mut Tally) {
        tally.note_worst(Worst::FaultLatenessUs, self.clock.now_us().saturating_sub(due_us));
    }

    /// A crashed node is started again, as a supervisor would, so that the rest of the run counts.
    fn note_crashes(self, log: &mut Log) -> Result<()> {
        let crashed = self.cluster.exits();
        log.incidents.extend(Self::crashes(self.cluster));
        crashed.into_iter().try_for_each(|(node, _)| self.cluster.start(node))
    }

    /// Records how many partitions the nodes of this machine lead that a fault is about to strike.
    /// The steps of one fault, such as a power cut, have one label and count once.
    fn note_struck(self, at_us: u64, label: &str, nodes: &[NodeId], tally: &mut Tally) {
        let is_repeat =
            |(since_us, other): &(u64, String)| other == label && at_us - since_us < SECOND_US;
        if !tally.struck_leaders.keys().any(is_repeat) {
            let leaders = nodes.iter().map(|&node| self.leaders.get(node)).sum();
            tally.struck_leaders.insert((at_us, label.into()), leaders);
        }
    }

    fn begin<'scope>(
        self,
        episode: &Episode,
        scope: &'scope Scope<'scope, '_>,
        log: &mut Log<'scope>,
    ) -> Result<()>
    where
        'a: 'scope,
    {
        let (cluster, nodes) = (self.cluster, self.victims(episode));
        self.note_struck(episode.during.start, &episode.label, &nodes, &mut log.tally);
        match episode.harm {
            Harm::Down(meddling) => {
                // A slow restart before it can push it past its grace.
                self.note_lateness(episode.during.start, &mut log.tally);
                // All are frozen first, so that none sees another die.
                nodes.iter().for_each(|&node| _ = cluster.pause(node));
                nodes.iter().try_for_each(|&node| cluster.kill(node))?;
                nodes.iter().try_for_each(|&node| self.meddle(node, meddling))?;
            }
            Harm::Paused => nodes.iter().try_for_each(|&node| cluster.pause(node))?,
            Harm::Starved { loops } if !nodes.is_empty() => {
                let core = self.starving_core.expect("a plan that starves has reserved a core");
                let pids: Vec<_> = nodes.iter().filter_map(|&node| cluster.pid(node)).collect();
                ensure!(log.starvation.is_none(), "nodes are being starved already");
                log.starvation = Some(Starvation::begin(&pids, core, loops)?);
            }
            Harm::Copied => nodes.iter().try_for_each(|&node| self.copy_disk(node))?,
            Harm::Restarted => {
                for node in nodes {
                    log.note_restart(self.restart(node, &[])?);
                }
            }
            Harm::Upgraded | Harm::Downgraded => {
                nodes.into_iter().for_each(|node| self.roll(node, episode, scope, log));
            }
            Harm::Finalized => {
                log.await_rolls()?;
                // Slow restarts can push the end of the roll past the end of the load.
                self.note_lateness(episode.during.start, &mut log.tally);
                nodes.iter().try_for_each(|&it| upgrade::finalize(cluster, it))?;
            }
            Harm::Starved { .. } | Harm::Cuts(_) | Harm::Ailing(_) => {}
        }
        Ok(())
    }

    fn end<'scope>(
        self,
        episode: &Episode,
        scope: &'scope Scope<'scope, '_>,
        log: &mut Log<'scope>,
    ) -> Result<()>
    where
        'a: 'scope,
    {
        let mut nodes = self.victims(episode).into_iter();
        match episode.harm {
            Harm::Down(_) => {
                for node in nodes.filter(|&node| self.cluster.pid(node).is_none()) {
                    let started = Instant::now();
                    self.cluster.start(node)?;
                    log.waits.push((
                        Measure::Restart,
                        scope.spawn(move || self.await_ready(node, started)),
                    ));
                    if episode.label == FaultKind::Wipe.to_string() {
                        log.waits.push((
                            Measure::Refill,
                            scope.spawn(move || self.await_refill(node, started)),
                        ));
                    }
                }
            }
            Harm::Paused => nodes.try_for_each(|node| self.cluster.resume(node))?,
            Harm::Starved { .. } => log.starvation = None,
            Harm::Cuts(_)
            | Harm::Ailing(_)
            | Harm::Copied
            | Harm::Restarted
            | Harm::Upgraded
            | Harm::Downgraded
            | Harm::Finalized => {}
        }
        Ok(())
    }

    fn copy_disk(self, node: NodeId) -> Result<()> {
        self.cluster.pause(node)?;
        // The signal takes a moment to reach every thread.
        thread::sleep(READY_POLL);
        self.cluster.prune(node)?;
        disk::copy(&self.cluster.data_folder(node), &self.copy_folder(node))?;
        self.cluster.resume(node)
    }

    /// As the runbook has it, a node waits for the one before it in its zone, and for `can-stop`.
    fn roll<'scope>(
        self,
        node: NodeId,
        episode: &Episode,
        scope: &'scope Scope<'scope, '_>,
        log: &mut Log<'scope>,
    ) where
        'a: 'scope,
    {
        let zone = self.plan.zone_of(self.plan.topology.node(node).expect("it is planned").site);
        let flags = if episode.harm == Harm::Downgraded { upgrade::OLD_RELEASE } else { &[] };
        let (before, due_us) = (log.rolls.remove(&zone), episode.during.start);
        let step = move || {
            let before = before.map(|it| it.join().expect("it does not panic"));
            let mut restarts = before.transpose()?.unwrap_or_default();
            upgrade::await_can_stop(self.cluster, node)?;
            let lateness_us = self.clock.now_us().saturating_sub(due_us);
            restarts.push((lateness_us, self.restart(node, flags)?));
            Ok(restarts)
        };
        log.rolls.insert(zone, scope.spawn(step));
    }

    fn restart(self, node: NodeId, flags: &[&str]) -> Result<Restart> {
        let status = self.cluster.terminate(node)?;
        let incident = (!status.success()).then(|| {
            format!("{node} did not stop cleanly ({status}):\n{}", self.cluster.log_tail(node))
        });
        self.cluster.start_with(node, flags)?;
        Ok(Restart { incident, serving_after_us: self.await_ready(node, Instant::now()) })
    }

    fn meddle(self, node: NodeId, meddling: Option<Meddling>) -> Result<()> {
        // No node reads a disk that it has set aside, so the run can only be harder without them.
        // If they stayed they would fill the machine, and draw the damage away from the live disk.
        self.cluster.prune(node)?;
        let data = self.cluster.data_folder(node);
        match meddling {
            None => {}
            Some(Meddling::PowerOff) => self.cluster.power_off(node)?,
            Some(Meddling::Wipe) => {
                fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data))?;
            }
            Some(Meddling::RollBack) => {
                ensure!(self.copy_folder(node).exists(), "{node} has no older disk");
                fs::remove_dir_all(&data)?;
                fs::rename(self.copy_folder(node), &data)?;
            }
            Some(Meddling::Corrupt { seed }) => disk::corrupt(&data, seed)?,
        }
        Ok(())
    }

    fn await_ready(self, node: NodeId, started: Instant) -> Option<u64> {
        while !self.cluster.is_ready(node) {
            if started.elapsed() > READY_PATIENCE {
                return None;
            }
            thread::sleep(READY_POLL);
        }
        Some(started.elapsed().as_micros() as u64)
    }

    /// `None` if the run ends first.
    fn await_refill(self, wiped: NodeId, started: Instant) -> Option<u64> {
        let count =
            |node, name| self.cluster.metric(node, &format!("edgeward_partitions_{name}")).ok();
        let is_whole = |&node: &NodeId| {
            ["short_of_replicas", "exposed"].iter().all(|name| count(node, *name) == Some(0.0))
        };
        while self.clock.now_us() < self.plan.measured.end {
            thread::sleep(REFILL_POLL);
            if count(wiped, "held") > Some(0.0) && self.cluster.nodes().iter().all(is_whole) {
                return Some(started.elapsed().as_micros() as u64);
            }
        }
        None
    }

    fn copy_folder(self, node: NodeId) -> PathBuf {
        self.cluster.data_folder(node).with_file_name("older-data")
    }

    /// Those on this machine.
    fn victims(self, episode: &Episode) -> Vec<NodeId> {
        let nodes = episode.victims.choose(|node| self.leaders.get(node)).iter().copied();
        nodes.filter(|node| self.cluster.nodes().contains(node)).collect()
    }
}
