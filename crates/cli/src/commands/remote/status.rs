//! `edgeward status`. It asks each node by itself, so it needs no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use edgeward_backup::{Admin, Pace, find_vanished};
use edgeward_client::api::node_status::{Certificate, Phase};
use edgeward_client::api::{GONE_BACK, LACKS_KEEPERS, NodeStatus, Stats, Topology, json, topology};
use edgeward_client::{Client, Error, Reason};
use futures_util::{StreamExt, stream};
use serde_json::json;

use super::Run;
use super::feed_lags::feed_lags;
use super::host_notes::host_notes;
use super::outage::refusing_partitions;
use super::output::{Output, relative_time};
use super::waits::{Standing, describe, fewest_to_vouch_for};
use super::weak_directory::weak_directory;
use crate::connection::{EXPIRED_CERTIFICATE, Options, met_expired_certificate};

const PATIENCE: Duration = Duration::from_secs(2);
pub(super) const ASKED_AT_ONCE: usize = 200;
/// A larger cluster is shown by zone.
const MAX_LISTED_NODES: usize = 60;
const MAX_NAMED_NODES: usize = 8;
/// Below the 75% at which the directory begins to refuse players' new names.
const NEARLY_FULL_PERCENT: u64 = 70;
/// `cluster renew` leaves a certificate that has more than this left.
const CERTIFICATE_LIFE: Duration = Duration::from_secs(365 * 24 * 60 * 60);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// List every node, however many there are
    #[arg(long)]
    all: bool,
    /// Exit with 3 if anything is wrong
    #[arg(long)]
    check: bool,
}

pub(super) struct Report<'a> {
    zone: &'a str,
    site: &'a str,
    node: &'a topology::Node,
    pub(super) status: Result<NodeStatus, Error>,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let client = options.connect().await?;
        let topology = client.topology();
        let reports = ask_all(&client, &topology).await;
        let serving = reports.iter().filter(|it| it.is_serving()).count();
        let refusing = match (1..reports.len()).contains(&serving) {
            true => refusing_partitions(&client, serving).await,
            false => Vec::new(),
        };
        let mut problems = problems(&reports, refusing);
        let lags = if serving > 0 { feed_lags(&client, PATIENCE).await } else { Vec::new() };
        if problems.is_empty() {
            problems.extend(match client.keyspaces().await {
                Ok(keyspaces) => weak_directory(&topology, keyspaces),
                Err(error) => Some(format!("The keyspaces could not be checked: {error}.")),
            });
            problems.extend(vanished_partitions(client, &reports).await);
        }
        problems.extend(ending_certificates(&reports));
        let mut notes = host_notes(&topology);
        notes.extend(unrenewable_certificates(&reports));
        notes.extend(lacking_keepers(&reports));
        for (line, is_problem) in lags {
            if is_problem { problems.push(line) } else { notes.push(line) }
        }
        if output.is_json {
            let nodes: Vec<_> = reports.iter().map(Report::to_json).collect();
            output.line(json!({
                "cluster": topology.cluster, "nodes": nodes, "problems": problems, "notes": notes,
            }))?;
        } else {
            let by_node = self.all || reports.len() <= MAX_LISTED_NODES;
            output.table(&if by_node { node_table(&reports)? } else { zone_table(&reports)? })?;
            notes.iter().try_for_each(|note| output.line(format!("\n{note}")))?;
            output.line(releases(&reports))?;
            output.line(match &problems[..] {
                [] => format!("\nAll {} nodes of {} are serving.", reports.len(), topology.cluster),
                _ => problems.iter().map(|problem| format!("\n! {problem}")).collect(),
            })?;
        }
        Ok(!self.check || problems.is_empty())
    }
}

pub(super) async fn ask_all<'a>(client: &Client, topology: &'a Topology) -> Vec<Report<'a>> {
    let sites =
        topology.zones.iter().flat_map(|zone| zone.sites.iter().map(move |site| (zone, site)));
    let nodes =
        sites.flat_map(|(zone, site)| site.nodes.iter().map(move |node| (zone, site, node)));
    let asking = stream::iter(nodes).map(|(zone, site, node)| async move {
        client.look_up(node.id).await;
        let status = tokio::time::timeout(PATIENCE, client.status(node.id)).await;
        let status =
            status.unwrap_or_else(|_| Err(Error::new(Reason::Unreachable, "it is silent")));
        Report { zone: &zone.name, site: &site.name, node, status }
    });
    asking.buffered(ASKED_AT_ONCE).collect().await
}

impl Report<'_> {
    fn state(&self) -> String {
        match &self.status {
            Err(_) => "no answer".into(),
            Ok(status) if status.disk_stalled => "disk stalled".into(),
            Ok(_) if self.node.draining && self.is_serving() => "draining".into(),
            Ok(status) => format!("{:?}", status.phase()).to_lowercase(),
        }
    }

    fn is_serving(&self) -> bool {
        self.status.as_ref().is_ok_and(|it| it.phase() == Phase::Serving && !it.disk_stalled)
    }

    fn is_unfounded(&self) -> bool {
        self.status.as_ref().is_ok_and(|it| it.phase() == Phase::Unfounded)
    }

    fn stats(&self) -> Stats {
        self.status.as_ref().ok().and_then(|status| status.stats.clone()).unwrap_or_default()
    }

    fn to_json(&self) -> serde_json::Value {
        json!({
            "node": self.node.id, "zone": self.zone, "site": self.site, "host": self.node.host,
            "address": self.node.client_address, "state": self.state(),
            "status": self.status.as_ref().ok().map(json::to_json),
            "error": self.status.as_ref().err().map(json::to_json),
        })
    }

    /// Whom it has been waiting for since it started.
    fn wait(&self) -> Option<&String> {
        let detail =
            self.status.as_ref().ok().filter(|it| !it.disk_stalled).map(|it| &it.phase_detail);
        detail.filter(|detail| detail.starts_with("waiting for"))
    }

    /// What is wrong with this node, and what to do.
    fn trouble(&self) -> Option<String> {
        match self.wait().and(self.status.as_ref().ok()) {
            Some(status) => Some(describe(status, names)),
            None => self.trouble_of_phase().map(str::to_owned),
        }
    }

    fn trouble_of_phase(&self) -> Option<&'static str> {
        if self.status.as_ref().is_err_and(met_expired_certificate) {
            return Some(EXPIRED_CERTIFICATE);
        }
        let Ok(status) = &self.status else {
            return Some(
                "no answer. Check the process, its log, and the way to its address. If it is gone \
                 for good, and no partition refuses for want of it, `edgeward cluster drain` and \
                 `remove` it.",
            );
        };
        Some(match status.phase() {
            _ if status.disk_stalled => {
                "the disk has stalled, so others took over. Check the device."
            }
            _ if status.phase_detail == GONE_BACK => {
                "the disk has gone back to an earlier state, or its keepers changed while it was down. \
                 Partitions refuse unless most of their \
                 other disks are current. Restore the newest disk, or go on without what it has \
                 forgotten: `edgeward cluster vouch --accept-loss` and the node's name."
            }
            Phase::Serving if status.disk_low => {
                "low on disk space, so its groups take new data only while the others are up. Free \
                 some space, or add nodes. Until then, stop no other node."
            }
            Phase::Serving if status.stats.is_none() => {
                "waiting to hear the newest catalog from a peer that serves. Start those that are down."
            }
            Phase::Serving if status.awaits_host => {
                "given no partitions until the host has a name. If that lasts, see the log, or \
                 start the node with `--host`."
            }
            Phase::Serving => return None,
            Phase::Opening => "opening the disk. If that lasts, check for free space.",
            Phase::Checking if status.catalog_version == 0 && status.incarnation != 0 => {
                "new, and waiting for the cluster. Check its topology file and its log."
            }
            Phase::Checking => {
                "asking peers whether the disk is current. Start those that are down."
            }
            Phase::Unfounded => {
                "the cluster was never founded, so it can take no write. If it has held data, start \
                 the nodes on their old disks. If it is new, stop every node, empty its data and \
                 secrets folders, and begin again with `edgeward init`."
            }
            Phase::Leaving | Phase::Left => "stopping, as asked.",
            Phase::Untrusted => {
                "the disk was old or damaged. It is set aside and refilled; see the log."
            }
            Phase::Unspecified => "in a state that this command does not know. Upgrade it.",
        })
    }
}

fn node_table(reports: &[Report]) -> Result<String> {
    let mut text = "ZONE\tSITE\tNODE\tADDRESS\tSTATE\tLEADS\tREPLICAS\tWRITES\tREADS".to_owned();
    let has_hosts = reports.iter().any(|report| !report.node.host.is_empty());
    text.push_str(if has_hosts { "\tHOST\n" } else { "\n" });
    for report in reports {
        let Report { zone, site, node, .. } = report;
        write!(
            text,
            "{zone}\t{site}\tn{}\t{}\t{}\t",
            node.id,
            node.client_address,
            report.state()
        )?;
        match (report.stats(), report.status.as_ref().ok().and_then(|status| status.totals)) {
            (Stats { leading, replicas, .. }, Some(totals)) => {
                write!(text, "{leading}\t{replicas}\t{}\t{}", totals.writes, totals.reads)?;
            }
            _ => write!(text, "-\t-\t-\t-")?,
        }
        match (has_hosts, node.host.as_str()) {
            (false, _) => writeln!(text)?,
            (true, "") => writeln!(text, "\t-")?,
            (true, host) => writeln!(text, "\t{host}")?,
        }
    }
    Ok(text)
}

fn zone_table(reports: &[Report]) -> Result<String> {
    let mut text = "ZONE\tSERVING\tLEADS\tREPLICAS\n".to_owned();
    for zone in reports.chunk_by(|a, b| a.zone == b.zone) {
        let serving = zone.iter().filter(|report| report.is_serving()).count();
        let (leading, replicas) = (sum(zone, |it| it.leading), sum(zone, |it| it.replicas));
        writeln!(text, "{}\t{serving} of {}\t{leading}\t{replicas}", zone[0].zone, zone.len())?;
    }
    Ok(text)
}

/// A line for each release that runs.
fn releases(reports: &[Report]) -> String {
    let statuses = || reports.iter().filter_map(|report| report.status.as_ref().ok());
    let mut releases = BTreeMap::<_, Vec<_>>::new();
    for status in statuses() {
        releases.entry((status.newest_level, &status.release)).or_default().push(status.node);
    }
    let level = statuses().map(|it| it.level).max().map_or("?".into(), |it| it.to_string());
    let lines = releases.iter().map(|((newest, release), nodes)| {
        format!("\n{}: release {release}, up to level {newest}.", names(nodes))
    });
    format!("\nThe cluster is at level {level}.{}", String::from_iter(lines))
}

fn sum(reports: &[Report], field: impl Fn(Stats) -> u64) -> u64 {
    reports.iter().map(|report| field(report.stats())).sum()
}

/// Worst first.
fn problems(reports: &[Report], refusing: Vec<String>) -> Vec<String> {
    let mut problems = Vec::new();
    if let count @ 1.. = sum(reports, |stats| stats.forked.values().sum()) {
        problems.push(format!(
            "{count} replicas are forked: they hold confirmed writes that their partitions have \
             lost. Keep their disks, and see `edgeward forks --help`."
        ));
    }
    for zone in reports.chunk_by(|a, b| a.zone == b.zone) {
        let (name, serving) = (zone[0].zone, zone.iter().filter(|it| it.is_serving()).count());
        if 2 * serving <= zone.len() && !zone.iter().any(Report::is_unfounded) {
            problems.push(format!(
                "Zone {name} has {serving} of {} nodes serving. Its `local` partitions that lack a \
                 majority refuse requests until their nodes are back: keep those disks. If they are \
                 gone for good, see `edgeward lost --help` before you drain or remove any.",
                zone.len()
            ));
        }
    }
    problems.extend(refusing);
    problems.extend(refused_jump(reports));
    problems.extend(lacking_time(reports));
    problems.extend(slow_zones(reports));
    let mut troubles = BTreeMap::<_, Vec<_>>::new();
    for report in reports {
        if let Some(trouble) = report.trouble() {
            troubles.entry(trouble).or_default().push(report.node.id);
        }
    }
    let serving: Vec<_> =
        reports.iter().filter(|it| it.is_serving()).map(|it| it.node.id).collect();
    for status in reports.iter().filter_map(|report| report.status.as_ref().ok()) {
        if status.peers.iter().any(|peer| !peer.up && serving.contains(&peer.node)) {
            let trouble = "cannot hear peers that are serving. Check the network and certificates.";
            troubles.entry(trouble.into()).or_default().push(status.node);
        }
    }
    problems.extend(troubles.iter().map(|(trouble, nodes)| format!("{}: {trouble}", names(nodes))));
    problems.extend(way_out_of_waits(reports));
    problems.extend(unled_system_partitions(reports));
    if let count @ 1.. = sum(reports, |stats| stats.leaderless) {
        problems.push(format!(
            "{count} replicas have no leader. They elect one once a quorum is up, and waits for nobody."
        ));
    }
    if let count @ 1.. = sum(reports, |stats| stats.sharing_hosts) {
        problems.push(format!(
            "{count} partitions have several copies on one host, and could be lost with it. They \
             mend by themselves, if their zones have enough hosts."
        ));
    }
    if let count @ 1.. = sum(reports, |stats| stats.short_of_replicas) {
        problems.push(format!(
            "{count} partitions are short of replicas. They mend by themselves, if their zones have \
             nodes up on enough hosts. Until then, stop no other node."
        ));
    }
    problems.extend(nearly_full(reports));
    problems
}

fn refused_jump(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let jumps = statuses.filter_map(|it| Some((it.node, (it.refused_jump?.by_ms, it.lacks_time))));
    let (nodes, jumps): (Vec<_>, Vec<_>) = jumps.unzip();
    let &(by_ms, lacks_time) = jumps.first()?;
    let span = Duration::from_secs((by_ms.unsigned_abs() + 30_000) / 60_000 * 60);
    let span = humantime::format_duration(span);
    let what = match by_ms > 0 {
        true if lacks_time => format!(
            "say that the cluster was off for {span}, which no node has counted. Earlier expiries \
             and timers are that much late, and restores wait"
        ),
        true => format!("have jumped ahead by {span}, and are not followed"),
        false => format!("have jumped back by {span}, and are not followed"),
    };
    Some(format!(
        "{}: most zones' clocks {what}. If they are wrong, mend them. If they are right, run \
         `edgeward cluster accept-time`.",
        names(&nodes),
    ))
}

fn lacking_time(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let nodes = Vec::from_iter(
        statuses.filter(|it| it.lacks_time && it.refused_jump.is_none()).map(|it| it.node),
    );
    (!nodes.is_empty()).then(|| {
        format!(
            "{}: too few zones have confirmed the time since the start, so keys expire late there. If \
             that lasts, and you know their clocks to be right, run `edgeward cluster accept-time`.",
            names(&nodes)
        )
    })
}

fn lacking_keepers(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let nodes =
        Vec::from_iter(statuses.filter(|it| it.phase_detail == LACKS_KEEPERS).map(|it| it.node));
    (!nodes.is_empty() && reports.iter().any(|it| it.zone != reports[0].zone)).then(|| {
        format!(
            "{}: most of their keepers in other zones are down. Partitions that need their votes \
             serve, but cannot leave the zone until more of those are up.",
            names(&nodes)
        )
    })
}

fn slow_zones(reports: &[Report]) -> Vec<String> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let zones = BTreeSet::from_iter(statuses.flat_map(|it| &it.slow_zones));
    let line = |zone| {
        format!(
            "Most disks of zone {zone} take over a second to sync, and so do its writes. Partitions \
             that can do without it have left. Check its storage."
        )
    };
    zones.into_iter().map(line).collect()
}

fn ending_certificates(reports: &[Report]) -> Vec<String> {
    let mut warnings = BTreeMap::<_, (Vec<_>, u64)>::new();
    for status in reports.iter().filter_map(|report| report.status.as_ref().ok()) {
        for it in status.certificates.iter().filter(|it| !it.warning.is_empty()) {
            let (nodes, first_ms) = warnings.entry(&it.warning).or_insert((Vec::new(), u64::MAX));
            nodes.push(status.node);
            *first_ms = it.expires_at_ms.min(*first_ms);
        }
    }
    let lines = warnings.iter().map(|(warning, (nodes, first_ms))| {
        format!("{}: {warning} Earliest end: {}.", names(nodes), relative_time(*first_ms))
    });
    lines.collect()
}

/// It is no problem until the end is near. A node that is alone has nobody to renew with.
fn unrenewable_certificates(reports: &[Report]) -> Option<String> {
    let horizon = SystemTime::now() + CERTIFICATE_LIFE;
    let needs_help = |it: &Certificate| {
        it.cannot_renew && UNIX_EPOCH + Duration::from_millis(it.expires_at_ms) < horizon
    };
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let stuck = statuses.filter(|it| it.certificates.iter().any(needs_help));
    let nodes = Vec::from_iter(stuck.map(|it| it.node));
    (reports.len() > 1 && !nodes.is_empty()).then(|| {
        format!(
            "The certificates of {} will not renew themselves until you run \
             `edgeward cluster renew --all` once.",
            names(&nodes)
        )
    })
}

fn nearly_full(reports: &[Report]) -> Option<String> {
    let percent = reports.iter().map(|it| it.stats().fullest_percent).max()?;
    (percent >= NEARLY_FULL_PERCENT).then(|| {
        format!(
            "A partition is {percent}% full, and at 100% refuses writes that would grow it. \
             `edgeward top` names it. Delete keys, or spread them over more partitions."
        )
    })
}

fn way_out_of_waits(reports: &[Report]) -> Option<String> {
    let nodes = Vec::from_iter(reports.iter().map(|it| Standing {
        node: it.node.id,
        zone: it.zone,
        answers: it.status.is_ok(),
        wait: it.wait().and(it.status.as_ref().ok()),
    }));
    let names = Vec::from_iter(fewest_to_vouch_for(&nodes).iter().map(|it| format!("n{it}")));
    (!names.is_empty()).then(|| {
        format!(
            "If you know that the disks of these nodes were not put back, vouch for them, and then \
             look again: edgeward cluster vouch {}",
            names.join(" ")
        )
    })
}

/// A partition that has no replica at all is in no node's count of troubles, so this counts leaders.
fn unled_system_partitions(reports: &[Report]) -> Option<String> {
    let all_serve = reports.iter().all(Report::is_serving);
    let expected = reports.first()?.status.as_ref().ok()?.system_partitions;
    let count = u64::from(expected).saturating_sub(sum(reports, |stats| stats.leading_system));
    (all_serve && count > 0).then(|| {
        format!(
            "{count} of the cluster's own {expected} partitions have no leader. If that lasts in a \
             new cluster, some nodes were not founded by `edgeward init`: begin again."
        )
    })
}

/// Nor is a client's partition that has lost every disk. Only the directory shows that, so this is
/// for when all else is well.
async fn vanished_partitions(client: Client, reports: &[Report<'_>]) -> Option<String> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let disks: BTreeMap<_, _> = statuses.map(|it| (it.node, it.incarnation)).collect();
    match find_vanished(&Admin::new(client, Pace::default(), |_, _| {}), &disks).await {
        Ok(found) => found.map(|name| {
            format!(
                "{name} does not answer, and may have lost every disk, as may others. If that lasts, \
                 see `edgeward lost list --help`."
            )
        }),
        Err(error) => Some(format!("Partitions that have lost every disk would not show: {error}.")),
    }
}

pub(super) fn names(nodes: &[u32]) -> String {
    let named: Vec<_> = nodes.iter().take(MAX_NAMED_NODES).map(|node| format!("n{node}")).collect();
    match nodes.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
