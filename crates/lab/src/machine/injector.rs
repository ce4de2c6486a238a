//! Does this machine's share of the plan's faults, and notices the crashes that were not planned.

use std::fs;
use std::path::PathBuf;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edgeward_link::Shaper;
use edgeward_local::Cluster;
use edgeward_topology::NodeId;

use super::disk;
use crate::clock::Clock;
use crate::plan::{Episode, Harm, Meddling, Plan};
use crate::tally::{Measure, Tally, Worst};

const READY_PATIENCE: Duration = Duration::from_secs(60);
const READY_POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) struct Injector<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) cluster: &'a Cluster,
    pub(crate) shaper: Option<&'a Shaper>,
    pub(crate) clock: Clock,
}

/// What the injector has seen so far.
#[derive(Default)]
struct Log<'scope> {
    tally: Tally,
    incidents: Vec<String>,
    restarts: Vec<thread::ScopedJoinHandle<'scope, Option<u64>>>,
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
                    true => self.begin(&episode.harm, &mut log),
                    false => self.end(&episode.harm, scope, &mut log),
                };
                result.with_context(|| format!("cannot carry out: {}", episode.label))?;
            }
            thread::sleep(self.clock.until(self.plan.measured.end));
            self.note_crashes(&mut log)?;
            for restart in log.restarts {
                log.tally.time(Measure::Restart, restart.join().expect("it does not panic"));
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

    fn change_rules(self) -> Result<Tally> {
        let episodes = self.plan.episodes.iter();
        let episodes = episodes.filter(|it| matches!(it.harm, Harm::Cuts(_) | Harm::Ailing(..)));
        let spans =
            episodes.map(|it| &it.during).chain(self.plan.outages.iter().map(|it| &it.during));
        let mut times: Vec<_> = spans.flat_map(|during| [during.start, during.end]).collect();
        times.sort_unstable();
        times.dedup();
        let mut tally = Tally::default();
        for at_us in times {
            thread::sleep(self.clock.until(at_us));
            let rules = self.plan.rules_at(at_us);
            self.shaper.inspect(|shaper| shaper.set_rules(rules.clone()));
            self.cluster.set_rules(&rules)?;
            tally.note_worst(Worst::FaultLatenessUs, self.clock.now_us().saturating_sub(at_us));
        }
        Ok(tally)
    }

    /// A crashed node is started again, as a supervisor would, so that the rest of the run counts.
    fn note_crashes(self, log: &mut Log) -> Result<()> {
        let crashed = self.cluster.exits();
        log.incidents.extend(Self::crashes(self.cluster));
        crashed.into_iter().try_for_each(|(node, _)| self.cluster.start(node))
    }

    fn begin(self, harm: &Harm, log: &mut Log) -> Result<()> {
        let cluster = self.cluster;
        match *harm {
            Harm::Down(ref nodes, meddling) => {
                // All are frozen first, so that none sees another die.
                self.ours(nodes).for_each(|node| _ = cluster.pause(node));
                self.ours(nodes).try_for_each(|node| cluster.kill(node))?;
                self.ours(nodes).try_for_each(|node| self.meddle(node, meddling))?;
            }
            Harm::Paused(node) if self.is_ours(node) => cluster.pause(node)?,
            Harm::Copied(node) if self.is_ours(node) => {
                cluster.pause(node)?;
                // The signal takes a moment to reach every thread.
                thread::sleep(READY_POLL);
                cluster.prune(node)?;
                disk::copy(&cluster.data_folder(node), &self.copy_folder(node))?;
                cluster.resume(node)?;
            }
            Harm::Restarted(node) if self.is_ours(node) => {
                let status = cluster.terminate(node)?;
                if !status.success() {
                    let tail = cluster.log_tail(node);
                    log.incidents.push(format!("{node} did not stop cleanly ({status}):\n{tail}"));
                }
                cluster.start(node)?;
                log.tally.time(Measure::Restart, self.await_ready(node, Instant::now()));
            }
            _ => {}
        }
        Ok(())
    }

    fn end<'scope>(
        self,
        harm: &Harm,
        scope: &'scope Scope<'scope, '_>,
        log: &mut Log<'scope>,
    ) -> Result<()>
    where
        'a: 'scope,
    {
        match *harm {
            Harm::Down(ref nodes, _) => {
                for node in self.ours(nodes).filter(|&node| self.cluster.pid(node).is_none()) {
                    let started = Instant::now();
                    self.cluster.start(node)?;
                    log.restarts.push(scope.spawn(move || self.await_ready(node, started)));
                }
            }
            Harm::Paused(node) if self.is_ours(node) => self.cluster.resume(node)?,
            _ => {}
        }
        Ok(())
    }

    fn meddle(self, node: NodeId, meddling: Option<Meddling>) -> Result<()> {
        // No node reads a disk that it has set aside, so the run can only be harder without them.
        // If they stayed they would fill the machine, and draw the damage away from the live disk.
        self.cluster.prune(node)?;
        let data = self.cluster.data_folder(node);
        match meddling {
            None => {}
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

    fn copy_folder(self, node: NodeId) -> PathBuf {
        self.cluster.data_folder(node).with_file_name("older-data")
    }

    fn is_ours(self, node: NodeId) -> bool {
        self.cluster.nodes().contains(&node)
    }

    fn ours(self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
        nodes.iter().copied().filter(move |&node| self.is_ours(node))
    }
}
