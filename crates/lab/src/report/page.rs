//! `report.html`.

use std::ops::Range;

use super::figures::Figures;
use super::plot::{Plot, escape};
use super::seconds::longest_sync_ms;
use super::{Host, Phases, Summary, Traces, Trend, coverage, shown};
use crate::bins::{bin_us, second};
use crate::climb::Climb;
use crate::plan::SECOND_US;
use crate::tally::{Count, Measure, Series};
use crate::target::Target;

type Line = (String, Vec<(f64, f64)>);

/// A title, what to multiply by, and the lines.
type CountPlot = (&'static str, f64, &'static [(&'static str, Count)]);

const COUNT_PLOTS: [CountPlot; 9] = [
    (
        "Requests a second",
        1.0,
        &[("writes", Count::Writes), ("failed", Count::FailedRequests), ("reads", Count::Reads)],
    ),
    (
        "Moves a second",
        1.0,
        &[
            ("completed", Count::Moves),
            ("failed", Count::FailedMoves),
            ("handoffs", Count::Takeovers),
        ],
    ),
    (
        "Unasked handoffs a second",
        1.0,
        &[
            ("followed", Count::Followed),
            ("repaired", Count::Repaired),
            ("balanced", Count::Balanced),
        ],
    ),
    (
        "Alarms a second",
        1.0,
        &[("elections won", Count::Elections), ("peers lost", Count::PeersLost)],
    ),
    (
        "Quorums",
        1.0,
        &[
            ("partitions led", Count::Leading),
            ("short of replicas", Count::ShortOfReplicas),
            ("live intents", Count::LiveIntents),
        ],
    ),
    ("Cores in use", 1e-6, &[("servers", Count::ServerCpuUs), ("lab", Count::LabCpuUs)]),
    ("GB of memory", 1e-9, &[("all nodes", Count::RssBytes)]),
    ("GB of disk", 1e-9, &[("all nodes", Count::DiskBytes)]),
    ("MB of snapshots a second", 1e-6, &[("between nodes", Count::SnapshotBytes)]),
];

pub(super) fn render(summary: &Summary, figures: &Figures) -> String {
    let Summary { seed, machines, cores, nodes, scenario, .. } = summary;
    let (title, style) = (escape(&summary.title()), include_str!("page.css"));
    let (description, processor) = (escape(&scenario.description), escape(&summary.processor));
    let checked = summary.verdict.operations;
    let verdict = if summary.passed() {
        format!(r#"<span class="good">The checks passed</span> on {checked} operations."#)
    } else {
        r#"<span class="bad">The checks failed, so no figure of this run counts.</span>"#.into()
    };
    let host = Host::of(summary);
    let violations: String = summary
        .violations()
        .chain(host.warnings())
        .map(|it| format!("<pre>{}</pre>", escape(&it)))
        .collect();
    let all =
        figures.iter().map(|(name, value)| format!("<div>{name} <b>{}</b></div>", shown(value)));
    let (targets, all) = (targets(summary, figures), all.collect::<String>());
    let (climbs, plots, errors) = (climbs(summary), plots(summary), errors(summary));
    let (trend, phases) = (Trend::of(summary).to_html(), Phases::of(summary).to_html());
    let traces = Traces::of(summary).to_html();
    let (coverage, unanswered) = (coverage(summary, figures), unanswered(summary));
    let settings = escape(&toml::to_string(scenario).expect("it was read from TOML"));
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>Edgeward lab: {title}</title><style>{style}</style>
<h1>{title}</h1>
<p>{description}<br>Seed {seed}; {nodes} nodes on {machines} machine(s); {cores} cores of {processor}.
<p>{coverage}
<p>{verdict}{violations}
<h2>Targets</h2><table>{targets}</table>{climbs}{trend}{phases}{traces}
<h2>Over time</h2>
<p>Faults are shaded; point at one for its name. A dot on the top edge is a failure, which counts as infinitely slow.
<div class="plots">{plots}</div>
<h2>All figures</h2><div class="figures">{all}</div>{errors}{unanswered}
<h2>Settings</h2><details><summary>The scenario as it was run</summary><pre>{settings}</pre></details>
</html>
"#
    )
}

fn targets(summary: &Summary, figures: &Figures) -> String {
    let rows = figures.judge(&summary.scenario).into_iter().map(|judged| {
        let (class, word) = if judged.is_met() { ("good", "met") } else { ("bad", "missed") };
        let (name, target) = (escape(judged.name), escape(&judged.target.to_string()));
        format!(
            r#"<tr><td>{name}<td>{}<td>{target}<td class="{class}">{word}"#,
            judged.shown_value()
        )
    });
    rows.collect()
}

fn errors(summary: &Summary) -> String {
    let row = |(reason, (count, message)): (&String, &(u64, String))| {
        format!("<tr><td>{reason}<td>{count}<td>{}", escape(message))
    };
    let rows: String = summary.tally.errors.iter().map(row).collect();
    if rows.is_empty() {
        rows
    } else {
        format!("<h2>Errors that clients saw</h2><table>{rows}</table>")
    }
}

fn unanswered(summary: &Summary) -> String {
    match &summary.tally.unanswered {
        (0, _) => String::new(),
        (count, listed) => format!(
            "<h2>Unanswered requests: {} of {count}</h2><pre>{}</pre>",
            listed.len(),
            escape(&listed.join("\n"))
        ),
    }
}

fn climbs(summary: &Summary) -> String {
    let ours = summary.climb.iter().map(|climb| ("Edgeward", climb));
    let climbs: Vec<(&str, &Climb)> =
        ours.chain(summary.comparisons.iter().map(|it| (&*it.name, &it.climb))).collect();
    let (mut lines, mut tables) = (Vec::new(), String::new());
    for (name, climb) in climbs {
        let mut steps: Vec<_> = climb.steps.iter().collect();
        steps.sort_by(|a, b| a.offered_per_s.total_cmp(&b.offered_per_s));
        lines.push((
            format!("{name} p50"),
            steps.iter().map(|it| (it.writes_per_s, it.p50_ms)).collect(),
        ));
        lines.push((
            format!("{name} p99"),
            steps.iter().map(|it| (it.writes_per_s, it.p99_ms)).collect(),
        ));
        let rows: String = steps.iter().map(|step| format!("\n{step}")).collect();
        tables += &format!("<pre>{name}{rows}</pre>");
    }
    let Some(steps) = &summary.scenario.steps else { return tables };
    let (title, x_label, target) =
        ("Latency in ms", "writes a second, as achieved", Some(steps.p99_ms));
    let plot = Plot { title, x_label, log: true, lines, bands: &[], target }.render();
    format!("<h2>Against load</h2>{plot}{tables}<p>The rest describes the highest sustained step.")
}

fn plots(summary: &Summary) -> String {
    let seconds = |during: &Range<u64>| during.start as f64 / 1e6..during.end as f64 / 1e6;
    let bands: Vec<_> =
        summary.marks.iter().map(|(label, it)| (label.clone(), seconds(it))).collect();
    let x_label = "seconds, warm-up included";
    let latency = |title, series, figure: &str| {
        let quantiles = [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999)];
        let lines = quantiles.map(|(name, it)| latency_line(summary, name, series, it)).into();
        let target = summary.scenario.targets.get(figure).and_then(Target::level);
        Plot { title, x_label, log: true, lines, bands: &bands, target }.render()
    };
    let latencies = [
        latency("Local writes, ms", Series::LocalWrite, "local_write_p99_ms"),
        latency("Local reads, ms", Series::LocalRead, "local_read_p99_ms"),
        latency("Regional writes, ms", Series::RegionalWrite, "regional_write_p99_ms"),
    ];
    let counts = COUNT_PLOTS.map(|(title, scale, counts)| {
        let lines = counts.iter().map(|&(name, count)| count_line(summary, name, count, scale));
        Plot { title, x_label, log: false, lines: lines.collect(), bands: &bands, target: None }
            .render()
    });
    let sync = |at| Some((at as f64 + 0.5, longest_sync_ms(summary, at)?));
    let lines =
        vec![("of any node".into(), (0..second(summary.measured.end)).filter_map(sync).collect())];
    let title = "Longest sync, ms";
    let syncs = Plot { title, x_label, log: true, lines, bands: &bands, target: None }.render();
    latencies.concat() + &syncs + &counts.concat()
}

fn latency_line(summary: &Summary, name: &str, series: Series, quantile: f64) -> Line {
    let width_us = bin_us(summary.measured.end);
    let points = (0..summary.measured.end.div_ceil(width_us)).filter_map(|bin| {
        let level_us = summary.tally.quantile(Measure::Binned(series, bin as u16), quantile)?;
        Some(((bin as f64 + 0.5) * width_us as f64 / 1e6, level_us / 1e3))
    });
    (name.into(), points.collect())
}

fn count_line(summary: &Summary, name: &str, count: Count, scale: f64) -> Line {
    let width = (bin_us(summary.measured.end) / SECOND_US) as usize;
    let points = (0..(summary.measured.end / SECOND_US) as usize / width).map(|bin| {
        let level = summary.tally.mean(count, bin * width..(bin + 1) * width);
        ((bin as f64 + 0.5) * width as f64, level * scale)
    });
    (name.into(), points.collect())
}
