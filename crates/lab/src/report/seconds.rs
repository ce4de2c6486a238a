//! What happened in each second of a run, for finding what caused what.

use serde_json::{Map, Value};

use super::{Summary, number};
use crate::bins::{bin_us, second};
use crate::plan::SECOND_US;
use crate::tally::{Count, Measure, Series, Worst};

/// The longest sync of any node that ended in that second.
pub(super) fn longest_sync_ms(summary: &Summary, second: usize) -> Option<f64> {
    let longest_us = *summary.tally.worst.get(&Worst::SyncUs(second as u32))?;
    Some(if longest_us < u64::MAX { longest_us as f64 / 1e3 } else { f64::INFINITY })
}

/// The warm-up is included. The bystanders are those of the last outage.
pub(super) fn to_json(summary: &Summary) -> Value {
    let tally = &summary.tally;
    let bystander_p99_ms = |at: usize| {
        let (index, (_, during)) = (0..).zip(&summary.outages).last()?;
        let after_s = at.checked_sub(second(during.start))?;
        Some(tally.quantile(Measure::BystanderSecond(index, after_s as u32), 0.99)? / 1e3)
    };
    // In a run of over two minutes, several seconds share a bin.
    let write_p99_ms = |at: usize| {
        let bin = at as u64 * SECOND_US / bin_us(summary.measured.end);
        Some(tally.quantile(Measure::Binned(Series::LocalWrite, bin as u16), 0.99)? / 1e3)
    };
    let row = |at: usize| {
        let count = |count, unit: f64| Some(tally.sum(count, at..at + 1) / unit);
        let columns = [
            ("local_write_p99_ms", write_p99_ms(at)),
            ("longest_sync_ms", longest_sync_ms(summary, at)),
            ("bystander_p99_ms", bystander_p99_ms(at)),
            ("failed_requests_elsewhere", count(Count::FailedElsewhere, 1.0)),
            ("unrepaired", count(Count::Unrepaired, 1.0)),
            ("short_of_replicas", count(Count::ShortOfReplicas, 1.0)),
            ("elections", count(Count::Elections, 1.0)),
            ("handoffs", count(Count::Takeovers, 1.0)),
            ("snapshot_mb", count(Count::SnapshotBytes, 1e6)),
            ("syncs", count(Count::Syncs, 1.0)),
            ("saved_mb", count(Count::SavedBytes, 1e6)),
            ("engine_mb", count(Count::EngineBytes, 1e6)),
            ("written_mb", count(Count::WrittenBytes, 1e6)),
            ("server_cores", count(Count::ServerCpuUs, 1e6)),
            ("lab_cores", count(Count::LabCpuUs, 1e6)),
            ("stolen_cores", count(Count::StolenUs, 1e6)),
            ("writes", count(Count::Writes, 1.0)),
            ("leading", count(Count::Leading, 1.0)),
            ("balanced", count(Count::Balanced, 1.0)),
            ("repaired", count(Count::Repaired, 1.0)),
            ("peers_lost", count(Count::PeersLost, 1.0)),
        ];
        let entry = |(name, value): (&str, Option<f64>)| Some((name.into(), number(value?)));
        Value::from(columns.into_iter().filter_map(entry).collect::<Map<_, _>>())
    };
    (0..second(summary.measured.end)).map(row).collect()
}
