//! Everything that one machine has to say about a run, small enough to collect from hundreds.

use std::ops::Range;

use anyhow::{Result, ensure};
use edgeward_history::Verdict;
use serde::{Deserialize, Serialize};

use crate::climb::Climb;
use crate::machine::allowed_cores;
use crate::peers::Comparison;
use crate::plan::{Phase, Plan};
use crate::scenario::Scenario;
use crate::tally::Tally;

#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The same on every machine of one run.
    run_key: u64,
    pub(crate) scenario: Scenario,
    pub(crate) seed: u64,
    pub(crate) machine: usize,
    pub(crate) machines: usize,
    /// How many machines' summaries have gone into this one.
    pub(crate) reported: usize,
    pub(crate) cores: usize,
    pub(crate) processor: String,
    pub(crate) nodes: usize,
    pub(crate) measured: Range<u64>,
    pub(crate) steady: Range<u64>,
    pub(crate) phases: Vec<Phase>,
    /// The faults, for the plots.
    pub(crate) marks: Vec<(String, Range<u64>)>,
    /// What each outage took: a node, a site or a zone.
    pub(crate) outages: Vec<(String, Range<u64>)>,
    pub(crate) tally: Tally,
    pub(crate) verdict: Verdict,
    /// Nodes that crashed. Each counts as a violation.
    pub(crate) incidents: Vec<String>,
    pub(crate) climb: Option<Climb>,
    pub(crate) comparisons: Vec<Comparison>,
}

impl Summary {
    /// With nothing measured yet.
    pub(crate) fn new(plan: &Plan, run_key: u64, machine: usize, machines: usize) -> Result<Self> {
        let cpu_info = std::fs::read_to_string("/proc/cpuinfo")?;
        let model =
            cpu_info.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
        let mut marks = Vec::<(String, Range<u64>)>::new();
        for episode in &plan.episodes {
            match marks.last_mut() {
                Some((label, during))
                    if *label == episode.label && episode.during.start <= during.end =>
                {
                    during.end = episode.during.end;
                }
                _ => marks.push((episode.label.clone(), episode.during.clone())),
            }
        }
        let outages = plan.outages.iter().map(|it| (it.scope.name().to_owned(), it.during.clone()));
        marks.extend(outages.clone().map(|(scope, during)| (format!("{scope} silent"), during)));
        marks.extend(plan.spike().map(|(during, _)| ("spike".into(), during)));
        Ok(Self {
            run_key,
            scenario: plan.scenario.clone(),
            seed: plan.seed,
            machine,
            machines,
            reported: 1,
            cores: allowed_cores()?.len(),
            processor: model.map_or("unknown", |model| model.1).into(),
            nodes: plan.topology.nodes().count(),
            measured: plan.measured.clone(),
            steady: plan.steady.clone(),
            phases: plan.phases.clone(),
            marks,
            outages: outages.collect(),
            tally: Tally::default(),
            verdict: Verdict::default(),
            incidents: Vec::new(),
            climb: None,
            comparisons: Vec::new(),
        })
    }

    /// Refuses anything but exactly one from each machine of one run, since a missing one would
    /// take its share of the violations with it.
    pub(super) fn merge(mut parts: Vec<Self>) -> Result<Self> {
        parts.sort_by_key(|part| part.machine);
        let (run_key, machines) = (parts[0].run_key, parts[0].machines);
        ensure!(parts.iter().all(|part| part.run_key == run_key), "these are from different runs");
        for machine in 0..machines {
            let count = parts.iter().filter(|part| part.machine == machine).count();
            ensure!(count == 1, "there are {count} summaries from machine {machine} of {machines}");
        }
        let add = |mut all: Self, part: Self| {
            all.reported += part.reported;
            all.cores += part.cores;
            all.tally = all.tally.merge(part.tally);
            all.verdict = all.verdict.merge(part.verdict);
            all.incidents.extend(part.incidents);
            all
        };
        Ok(parts.into_iter().reduce(add).expect("there is a first"))
    }

    pub(super) fn title(&self) -> String {
        let name = &self.scenario.name;
        if self.reported == self.machines {
            return name.clone();
        }
        format!("{name} (machine {} of {} alone)", self.machine, self.machines)
    }

    pub(super) fn violation_count(&self) -> u64 {
        self.verdict.violations + self.incidents.len() as u64
    }

    /// The first few.
    pub(super) fn violations(&self) -> impl Iterator<Item = String> {
        let examples = self.verdict.examples.iter().map(ToString::to_string);
        self.incidents.iter().take(10).cloned().chain(examples)
    }

    pub(crate) fn passed(&self) -> bool {
        self.violation_count() == 0
            && self.tally.unavailable_after_heal == 0
            && self.tally.leaderless_after_heal == 0
    }
}
