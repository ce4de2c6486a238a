//! What a run leaves behind: `report.html` for people, `report.json` for programs, and
//! `summary.bin`, from which both can be made again, for one machine or for many.

mod disk;
mod figures;
mod host;
mod matches;
mod page;
mod phases;
mod plot;
mod seconds;
mod summary;
mod traces;
mod trend;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value, json};

use crate::climb::Climb;
use figures::Figures;
use host::Host;
use phases::{Phases, span};
pub(crate) use summary::Summary;
use traces::Traces;
use trend::Trend;

const SUMMARY_FILE: &str = "summary.bin";

/// Stands for an infinite time, which JSON lacks. `null` would compare as small in some tools.
const INFINITE: f64 = 1e99;

/// The files list more.
const UNANSWERED_PRINTED: usize = 5;

/// The figures that the last line always has, besides those with targets.
const HEADLINE: [&str; 9] = [
    "nodes",
    "partitions",
    "writes_per_s",
    "moves_per_min",
    "server_cpu_us_per_write",
    "local_write_p99_ms",
    "sustained_writes_per_s",
    "etcd_max_writes_per_s",
    "nats_max_writes_per_s",
];

/// A report in brief.
#[derive(Clone, Debug)]
pub struct Report {
    /// Whether the checks passed. Targets may still have been missed.
    pub passed: bool,
    /// What the figures cover, the trends, phases and traces, the targets and the violations, a line each.
    pub details: Vec<String>,
    /// The main figures, on one line.
    pub headline: String,
}

/// Adds up the summaries of all the machines of one run, found in or below `folders`, and writes
/// the report on the whole to `out`.
pub fn merge(folders: &[PathBuf], out: &Path) -> Result<Report> {
    let mut parts = Vec::new();
    for entry in folders.iter().flat_map(walkdir::WalkDir::new) {
        let path = entry?.into_path();
        if path.ends_with(SUMMARY_FILE) {
            let summary = postcard::from_bytes::<Summary>(&fs::read(&path)?);
            parts.push(summary.with_context(|| format!("cannot read {}", path.display()))?);
        }
    }
    ensure!(!parts.is_empty(), "there is no {SUMMARY_FILE} in those folders");
    fs::create_dir_all(out)?;
    render(&Summary::merge(parts)?, out)
}

pub(crate) fn write(summary: &Summary, out: &Path) -> Result<Report> {
    fs::write(out.join(SUMMARY_FILE), postcard::to_stdvec(summary)?)?;
    render(summary, out)
}

fn render(summary: &Summary, out: &Path) -> Result<Report> {
    let figures = Figures::of(summary);
    fs::write(out.join("report.json"), format!("{:#}\n", to_json(summary, &figures)))?;
    fs::write(out.join("report.html"), page::render(summary, &figures))?;

    let targets = figures.judge(&summary.scenario);
    let mut details = vec![coverage(summary, &figures)];
    details.extend(Trend::of(summary).lines());
    details.extend(Phases::of(summary).lines());
    details.extend(Traces::of(summary).lines());
    details.extend(Host::of(summary).lines());
    let unanswered = summary.tally.unanswered.1.iter().take(UNANSWERED_PRINTED);
    details.extend(unanswered.map(|request| format!("UNANSWERED {request}")));
    details.extend(targets.iter().map(ToString::to_string));
    details.extend(summary.violations().map(|violation| format!("VIOLATION {violation}")));
    if let Some(count) = figures.get("partitions_begun_away").filter(|it| *it > 0.0) {
        details.push(format!(
            "AWAY    {count} partitions began away from their players, whose sites took no leaders"
        ));
    }
    if let count @ 1.. = summary.tally.unavailable_after_heal {
        details.push(format!("UNAVAILABLE {count} partitions still refused after the faults"));
    }
    if let count @ 1.. = summary.tally.leaderless_after_heal {
        details.push(format!("LEADERLESS {count} replicas found no leader after the faults"));
    }
    let names = HEADLINE.into_iter().chain(targets.iter().map(|target| target.name));
    let mut names: Vec<_> = names.filter(|&name| name != "violations").collect();
    names.extend(["checked_ops", "violations"]);
    let mut headline =
        format!("{} {}", summary.title(), if summary.passed() { "passed:" } else { "FAILED:" });
    for (index, name) in names.iter().enumerate() {
        if let (Some(value), false) = (figures.get(name), names[..index].contains(name)) {
            headline += &format!(" {name}={}", shown(value));
        }
    }
    Ok(Report { passed: summary.passed(), details, headline })
}

/// Which seconds the figures cover, and how much CPU the run did not get.
fn coverage(summary: &Summary, figures: &Figures) -> String {
    let (steady, measured) = (span(&summary.steady), span(&summary.measured));
    let [stolen, other] = ["host_steal_percent", "host_other_cpu_percent"]
        .map(|name| figures.get(name).map_or("?".into(), shown));
    format!(
        "Rates, latencies and costs cover {steady} of the load, and failures cover {measured}. In the \
         former, the hypervisor took {stolen}% of the cores' time, and other programs and the kernel {other}%."
    )
}

fn to_json(summary: &Summary, figures: &Figures) -> Value {
    let targets = figures.judge(&summary.scenario).into_iter().map(|judged| {
        let entry = json!({ "target": judged.target, "met": judged.is_met() });
        (judged.name.to_owned(), entry)
    });
    let steps = |climb: &Climb| {
        let mut steps = climb.steps.clone();
        for time in steps.iter_mut().flat_map(|step| [&mut step.p50_ms, &mut step.p99_ms]) {
            *time = rounded(*time);
        }
        steps
    };
    let compared = |name: &str| {
        let it = summary.comparisons.iter().find(|it| it.name == name)?;
        Some(json!({ "version": it.version, "way": it.way, "steps": steps(&it.climb) }))
    };
    let errors =
        summary.tally.errors.iter().map(|(reason, (count, _))| (reason.clone(), json!(count)));
    let struck = |((at_us, fault), leaders): (&(u64, String), &u64)| json!({ "at_s": number(*at_us as f64 / 1e6), "fault": fault, "leaders": leaders });
    json!({
        "scenario": summary.scenario.name,
        "seed": summary.seed,
        "passed": summary.passed(),
        "figures": figures.iter().map(|(name, value)| (name.into(), number(value))).collect::<Map<_, _>>(),
        "targets": targets.collect::<Map<_, _>>(),
        "tenths": Trend::of(summary).to_json(),
        "seconds": seconds::to_json(summary),
        "phases": Phases::of(summary).to_json(),
        "host": Host::of(summary).to_json(),
        "traces": Traces::of(summary).to_json(),
        "struck_leaders": summary.tally.struck_leaders.iter().map(struck).collect::<Vec<_>>(),
        "failing_partitions": summary.tally.failing_partitions,
        "unanswered": summary.tally.unanswered.1,
        "violations": summary.violations().collect::<Vec<_>>(),
        "errors": errors.collect::<Map<_, _>>(),
        "machines": summary.machines,
        "machines_reported": summary.reported,
        "cores": summary.cores,
        "processor": summary.processor,
        "steps": summary.climb.as_ref().map(steps),
        "etcd": compared("etcd"),
        "nats": compared("nats"),
        "settings": summary.scenario,
    })
}

fn number(value: f64) -> Value {
    match rounded(value) {
        whole if whole.fract() == 0.0 && whole < INFINITE => json!(whole as u64),
        other => json!(other),
    }
}

fn rounded(value: f64) -> f64 {
    let scale = if value >= 1000.0 { 1.0 } else { 100.0 };
    ((value * scale).round() / scale).min(INFINITE)
}

/// A figure as people should see it.
fn shown(value: f64) -> String {
    if value < INFINITE { rounded(value).to_string() } else { "inf".into() }
}
