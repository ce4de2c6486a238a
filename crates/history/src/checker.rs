//! Runs every check on every partition.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use porcupine_rs::CheckResult;

use crate::timeline::Timeline;
use crate::verdict::Breach;
use crate::{
    Inventory, Kind, Operation, Record, Verdict, Violation, porcupine, replay, scans, watch,
};

/// What a history is held to, beyond linearizability and at-most-once.
#[derive(Clone, Debug, Default)]
pub struct Rules {
    /// The most by which any two clocks disagree.
    pub clock_uncertainty_us: u64,
    /// Whether scans must cover each partition after its last acknowledged write. Without that, a
    /// write could be lost unseen.
    pub read_back: bool,
    /// The keys whose sum is conserved, if any.
    pub inventory: Option<Inventory>,
    /// The times when everything was reachable. A silence that lies within one is a violation.
    pub calm_us: Vec<Range<u64>>,
    /// The partitions that begin empty at a version other than zero, as after a loss.
    pub first_versions: BTreeMap<u32, u64>,
    /// Which partitions Porcupine judges too. `None` keeps the checks free of any real clock.
    pub sampling: Option<Sampling>,
}

/// Which partitions get the second, much slower check.
#[derive(Clone, Debug)]
pub struct Sampling {
    /// One partition in this many, and every one with a doubtful version.
    pub one_in: u32,
    /// Longer histories are passed over: the search needs memory in the square of their length.
    pub operations_max: usize,
    /// So are those with more unknown writes, each of which can double the search.
    pub unknown_max: usize,
    /// How long the search may take on each.
    pub patience: Duration,
}

/// Each partition's records.
pub(crate) type Partitions = BTreeMap<u32, Vec<Record>>;

/// Checks the whole histories of any number of partitions, given in any order.
pub fn check(records: impl IntoIterator<Item = Record>, rules: &Rules) -> Verdict {
    let mut partitions = Partitions::new();
    for record in records {
        partitions.entry(record.partition).or_default().push(record);
    }
    check_partitions(partitions, rules)
}

pub(crate) fn check_partitions(partitions: Partitions, rules: &Rules) -> Verdict {
    partitions
        .into_iter()
        .map(|(partition, records)| check_partition(partition, &records, rules))
        .fold(Verdict::default(), Verdict::merge)
}

fn check_partition(partition: u32, records: &[Record], rules: &Rules) -> Verdict {
    let mut verdict =
        Verdict { partitions: 1, operations: records.len() as u64, ..Verdict::default() };
    let mut results = vec![check_answered(records, rules)];
    if let Some(inventory) = &rules.inventory {
        results.push(scans::check_conserved(records, inventory));
    }
    match Timeline::new(records, rules.clock_uncertainty_us) {
        Ok(timeline) => {
            verdict.unknown_writes = timeline.unknown.len() as u64;
            results.push(check_by_versions(partition, records, &timeline, rules, &mut verdict));
            if let Some(sampling) = &rules.sampling {
                results.push(check_by_search(partition, &timeline, sampling, &mut verdict));
            }
        }
        Err(breach) => results.push(Err(breach)),
    }
    for Breach(kind, evidence) in results.into_iter().filter_map(Result::err) {
        verdict.add(Violation { partition, kind, evidence });
    }
    verdict
}

fn check_by_versions(
    partition: u32,
    records: &[Record],
    timeline: &Timeline,
    rules: &Rules,
    verdict: &mut Verdict,
) -> Result<(), Breach> {
    timeline.check_real_time()?;
    let watched = records.iter().any(|record| matches!(record.operation, Operation::Delivery(_)));
    let first = rules.first_versions.get(&partition).copied().unwrap_or(0);
    let replayed = replay::replay(timeline, first, watched)?;
    verdict.doubtful_versions = replayed.doubtful_versions;
    watch::check(records, first, &replayed.changes)?;
    if rules.read_back {
        scans::check_read_back(records)?;
    }
    Ok(())
}

fn check_by_search(
    partition: u32,
    timeline: &Timeline,
    sampling: &Sampling,
    verdict: &mut Verdict,
) -> Result<(), Breach> {
    let draw = xxhash_rust::xxh3::xxh3_64(&partition.to_le_bytes());
    let chosen = draw.is_multiple_of(sampling.one_in.into()) || verdict.doubtful_versions > 0;
    let operations = timeline.answered.len() + timeline.unknown.len();
    let searchable = timeline.unknown.len() <= sampling.unknown_max;
    if !chosen || !searchable || operations > sampling.operations_max {
        return Ok(());
    }
    let result = porcupine::check(timeline, sampling.patience);
    if result == CheckResult::Unknown {
        verdict.porcupine_undecided = 1;
        return Ok(());
    }
    verdict.porcupine_partitions = 1;
    verdict.porcupine_operations = operations as u64;
    if result == CheckResult::Illegal {
        return Err(Breach(Kind::NotLinearizable, format!("{operations} operations")));
    }
    Ok(())
}

fn check_answered(records: &[Record], rules: &Rules) -> Result<(), Breach> {
    let in_calm = |record: &Record| {
        let covers =
            |calm: &Range<u64>| calm.start <= record.invoked_us && record.returned_us <= calm.end;
        rules.calm_us.iter().any(covers)
    };
    match records.iter().find(|record| record.operation == Operation::Silence && in_calm(record)) {
        Some(record) => Err(Breach(Kind::Unanswered, format!("{record:?}"))),
        None => Ok(()),
    }
}
