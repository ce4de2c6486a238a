//! The figures on what the nodes write to their disks, and on how much room that takes.

use super::Summary;
use crate::bins::{second, whole_seconds};
use crate::tally::{Count, Tally, Worst};

/// The room that a node may take however little it holds. Most of it is for the log.
const FIXED_BYTES: f64 = 1e9;

/// Nodes that run elsewhere are not sampled, and then there are none.
pub(super) fn figures(summary: &Summary) -> Vec<(String, f64)> {
    let (tally, nodes) = (&summary.tally, summary.nodes as f64);
    let mean = |count| tally.has(count).then(|| tally.mean(count, whole_seconds(&summary.steady)));
    let mb_per_node = |count| mean(count).map(|bytes| bytes / 1e6 / nodes);
    let saved = mean(Count::SavedBytes).filter(|saved| *saved > 0.0);
    let amplification = mean(Count::EngineBytes).zip(saved).map(|(engine, saved)| engine / saved);
    // Directory partitions count as replicas too, but no node holds a partition twice.
    let partitions = summary.verdict.partitions.max(1) as f64;
    let share = mean(Count::Replicas).map(|replicas| (replicas / partitions / nodes).min(1.0));
    let live = |count| share.filter(|_| tally.has(count)).map(|it| it * tally.sum(count, 0..1));
    let (before, after) = (live(Count::LiveBytesBefore), live(Count::LiveBytesAfter));
    let end = second(summary.measured.end);
    let figures = [
        ("saved_mb_per_s_per_node", mb_per_node(Count::SavedBytes)),
        ("engine_write_amplification", amplification),
        ("written_mb_per_s_per_node", mb_per_node(Count::WrittenBytes)),
        ("live_mb_per_node", after.map(|bytes| bytes / 1e6)),
        ("disk_over_live_max", before.zip(after).and_then(|it| disk_over_live(tally, it, end))),
    ];
    figures.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
}

/// The most that any node's folder exceeded [`FIXED_BYTES`], as a multiple of a node's live data at
/// that time. The load is steady, so the live data is taken to grow evenly until the second `end`.
fn disk_over_live(tally: &Tally, (before, after): (f64, f64), end: usize) -> Option<f64> {
    let ratios = tally.worst.iter().filter_map(|(worst, &bytes)| {
        let Worst::DiskBytes(second) = *worst else { return None };
        let live = before + (after - before) * f64::from(second) / end.max(1) as f64;
        Some((bytes as f64 - FIXED_BYTES).max(0.0) / live.max(1.0))
    });
    ratios.reduce(f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_judged_by_the_live_data_of_its_own_time() {
        let mut tally = Tally::default();
        assert_eq!(disk_over_live(&tally, (1e9, 3e9), 100), None);
        tally.note_worst(Worst::DiskBytes(50), 9_000_000_000);
        tally.note_worst(Worst::DiskBytes(100), 10_000_000_000);
        assert_eq!(disk_over_live(&tally, (1e9, 3e9), 100), Some(4.0));
    }
}
