//! This node's view of itself, as the API gives it.

use std::collections::BTreeMap;

use edgeward_api::{self as api, GONE_BACK, LACKS_KEEPERS};
use edgeward_node::{Phase, Standing, Stats, Totals};
use time::OffsetDateTime;

use crate::NodeHandle;
use crate::frontend::answers::{number, place};
use crate::wait::Wait;

/// Copies the fields of the same name.
macro_rules! mirror {
    ($from:expr => $message:ident { $($field:ident),*; $($other:ident: $value:expr),* }) => {
        api::$message { $($field: $from.$field,)* $($other: $value),* }
    };
}

pub(crate) fn status(handle: &NodeHandle) -> api::NodeStatus {
    use api::node_status::{Jump, Peer, Phase as Shown};
    let (catalog, counts) = (handle.catalog(), handle.counts());
    let (site, zone) = place(handle.me(), &catalog.topology);
    let events = Some(mirror!(counts => EventCounts {
        elections, first_elections, election_messages, election_zones, election_zones_max,
        collections, peers_lost; takeovers: counts.handoffs
    }));
    let (node, catalog_version) = (number(handle.me()), catalog.version);
    let (program, now) = (handle.program(), OffsetDateTime::now_utc());
    let (release, newest) = match handle.lacks_counterfoil() {
        true => (
            format!("{} with no counterfoil (see --host-data)", program.release),
            program.level.min(edgeward_node::Level::FOURTH),
        ),
        false => (program.release.into(), program.level),
    };
    let known = api::NodeStatus {
        node,
        site,
        zone,
        events,
        catalog_version,
        release,
        newest_level: newest.number(),
        level: catalog.level.number(),
        certificates: handle.terms().map_or(Vec::new(), |it| it.report(&catalog.topology, now)),
        unrecorded_forks: handle.unrecorded_forks().borrow().iter().copied().map(number).collect(),
        ..Default::default()
    };
    let Some(status) = handle.status() else {
        return api::NodeStatus { phase: Shown::Opening.into(), ..known };
    };
    let wait = Wait::of(&status);
    let awaited = match wait.to_string() {
        text if status.outliers.holds_word && !text.is_empty() => crate::AWAITS_ITS_WORD.into(),
        text => text,
    };
    let (phase, phase_detail) = match &status.phase {
        Phase::Checking if status.standing == Standing::Old => (Shown::Checking, GONE_BACK.into()),
        Phase::Serving if status.standing == Standing::Old => (Shown::Serving, GONE_BACK.into()),
        Phase::Checking => (Shown::Checking, awaited),
        Phase::Serving if status.is_unfounded => (Shown::Unfounded, String::new()),
        Phase::Serving if status.outliers.lacks_keepers && awaited.is_empty() => {
            (Shown::Serving, LACKS_KEEPERS.into())
        }
        Phase::Serving => (Shown::Serving, awaited),
        Phase::Leaving => (Shown::Leaving, String::new()),
        Phase::Left => (Shown::Left, String::new()),
        Phase::Untrusted(why) => (Shown::Untrusted, why.clone()),
    };
    api::NodeStatus {
        incarnation: status.member.incarnation.0,
        phase: phase.into(),
        phase_detail,
        awaited_members: wait.members().map(number).collect(),
        awaited_keepers: wait.keepers().map(number).collect(),
        disk_stalled: status.disk_stalled,
        disk_low: handle.metrics().disk_low.get() != 0,
        disk_free_bytes: handle.metrics().disk_free_bytes.get() as u64,
        refused_jump: status.outliers.refused_jump.map(|(by_ms, to_ms)| Jump { by_ms, to_ms }),
        awaits_host: catalog.bars_for_its_host(handle.me()),
        slow_zones: status.outliers.slow_zones.clone(),
        lacks_time: phase == Shown::Serving && !handle.has_agreed_time(),
        system_partitions: u32::from(edgeward_node::homes::count(&catalog)) + 1,
        peers: status.peers.iter().map(|it| Peer { node: number(it.node), up: it.is_up }).collect(),
        stats: Some(stats(&status.stats, &catalog)),
        totals: Some(totals(&status.totals)),
        ..known
    }
}

/// What an operator needs to get a node going, for a token that the node cannot yet tell from a revoked one.
pub(super) fn of_the_start(status: api::NodeStatus) -> api::NodeStatus {
    let api::NodeStatus { node, incarnation, phase, phase_detail, disk_stalled, disk_low, .. } =
        status;
    let api::NodeStatus { catalog_version, release, newest_level, level, certificates, .. } =
        status;
    let api::NodeStatus { awaited_members, awaited_keepers, .. } = status;
    api::NodeStatus {
        node,
        incarnation,
        phase,
        phase_detail,
        awaited_members,
        awaited_keepers,
        disk_stalled,
        disk_low,
        catalog_version,
        release,
        newest_level,
        level,
        certificates,
        ..Default::default()
    }
}

fn stats(stats: &Stats, catalog: &edgeward_node::Catalog) -> api::Stats {
    let stranded = stats.stranded.iter().map(|(member, &partitions)| api::Stranded {
        node: number(member.node),
        incarnation: member.incarnation.0,
        partitions,
    });
    let slack = &stats.at_risk.slack;
    // The name of a keyspace that was dropped may come to mean another edition.
    let label = |it: &str| match catalog.keyspace(it) {
        Some(_) => catalog.label(it),
        None => edgeward_node::edition::full_name(it),
    };
    let labelled = |counts: &BTreeMap<String, u64>| {
        counts.iter().map(|(it, count)| (label(it), *count)).collect()
    };
    mirror!(stats => Stats {
        leading, replicas, witnessing, tombstones, catalog_version, leading_system;
        live_intents: stats.live_intents.sum,
        live_intents_max: stats.live_intents.max,
        fullest_percent: stats.fullest_percent(),
        cached_bytes: stats.memory.cached_bytes,
        leaderless: stats.at_risk.leaderless,
        sharing_hosts: stats.at_risk.sharing_hosts,
        damaged: stats.at_risk.damaged,
        forked: labelled(&stats.at_risk.forked),
        short_of_replicas: stats.at_risk.short_or_behind(),
        needed: slack.needed.iter().copied().map(number).collect(),
        counting: !slack.is_current,
        lone_mates: slack.lone_mates.iter().copied().map(number).collect(),
        sole_copies: slack.sole_copies,
        sole_bytes: slack.sole_bytes,
        sole_keyspaces: slack.sole_editions.iter().map(|it| label(it)).collect(),
        stranded: stranded.collect()
    })
}

fn totals(totals: &Totals) -> api::Totals {
    mirror!(totals => Totals {
        writes, reads, forwards, redirects, directory_requests, overloads;
        frames: totals.sent.frames,
        heartbeats: totals.sent.heartbeats,
        snapshot_bytes: totals.sent.snapshot_bytes
    })
}
