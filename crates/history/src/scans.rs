//! Checks that look at what scans showed, with no help from the model.

use std::ops::Range;

use crate::verdict::Breach;
use crate::{Key, Kind, Operation, Outcome, Record, Scan, Value};

/// Keys that are stocked by one write, and between which items then only move.
#[derive(Clone, Debug)]
pub struct Inventory {
    /// The same in every partition.
    pub keys: Range<Key>,
    /// The sum of their integers, none of which is negative.
    pub total: i64,
}

/// Every scan that shows a whole inventory must show all its items, or none if it is not stocked.
pub(crate) fn check_conserved(records: &[Record], inventory: &Inventory) -> Result<(), Breach> {
    let Inventory { keys, total } = inventory;
    for scan in scans(records).filter(|s| s.keys.start <= keys.start && keys.end <= s.keys.end) {
        let slots = || scan.items.iter().filter(|entry| keys.contains(&entry.0));
        let sum = slots().try_fold(0_i64, |sum, (_, item)| match item.value {
            Value::Integer(count) if count >= 0 => sum.checked_add(count),
            Value::Integer(_) | Value::Hash(_) => None,
        });
        if slots().next().is_some() && sum != Some(*total) {
            let slots: Vec<_> = slots().collect();
            let evidence = format!("version {} has {slots:?}, not {total} in all", scan.version);
            return Err(Breach(Kind::NotConserved, evidence));
        }
    }
    Ok(())
}

/// Scans no older than the last acknowledged write must cover every key between them.
pub(crate) fn check_read_back(records: &[Record]) -> Result<(), Breach> {
    let acknowledged = records.iter().filter_map(|record| match &record.operation {
        Operation::Write { outcome: Outcome::Written(written), .. } => Some(written.version),
        _ => None,
    });
    let Some(last) = acknowledged.max() else { return Ok(()) };
    let mut pages: Vec<_> = scans(records).filter(|scan| scan.version >= last).collect();
    pages.sort_by_key(|scan| scan.keys.start);
    let covered =
        pages.iter().fold(
            0,
            |covered, Scan { keys, .. }| {
                if keys.start <= covered { covered.max(keys.end) } else { covered }
            },
        );
    if covered == Key::MAX {
        return Ok(());
    }
    Err(Breach(Kind::NotReadBack, format!("no scan from key {covered} at version {last}")))
}

fn scans(records: &[Record]) -> impl Iterator<Item = &Scan> {
    records.iter().filter_map(|record| match &record.operation {
        Operation::Scan(scan) => Some(scan),
        _ => None,
    })
}
