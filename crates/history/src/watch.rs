//! Compares what watchers were told with what the replay says happened.

use std::ops::Range;

use crate::verdict::Breach;
use crate::{Change, Delivery, Key, Kind, Operation, Record};

/// `changes` has an entry for each version after `first`, as far as any delivery goes.
pub(crate) fn check(
    records: &[Record],
    first: u64,
    changes: &[Option<Change>],
) -> Result<(), Breach> {
    for record in records {
        if let Operation::Delivery(delivery) = &record.operation {
            compare(delivery, first, changes)
                .map_err(|fault| Breach(Kind::BrokenWatch, format!("{fault} in {record:?}")))?;
        }
    }
    Ok(())
}

fn compare(delivery: &Delivery, first: u64, changes: &[Option<Change>]) -> Result<(), String> {
    let Delivery { keys, after, through, .. } = delivery;
    if through < after {
        return Err("the watch went back".into());
    }
    if *after < first {
        return Err(format!("it went on across the loss before version {first}"));
    }
    let made = &changes[(after - first) as usize..(through - first) as usize];
    let mut told = delivery.changes.iter().peekable();
    for (version, made) in (after + 1..).zip(made) {
        let told = told.next_if(|change| change.version() == version);
        let Some(made) = made else { continue };
        let due = cut_down(made, keys);
        if told != due.as_ref() {
            return Err(format!("version {version} must give {due:?}"));
        }
    }
    told.next().map_or(Ok(()), |extra| Err(format!("version {} is out of place", extra.version())))
}

fn cut_down(change: &Change, keys: &Range<Key>) -> Option<Change> {
    let Change::Edits { version, edits } = change else { return Some(change.clone()) };
    let edits: Vec<_> = edits.iter().filter(|edit| keys.contains(&edit.0)).copied().collect();
    (!edits.is_empty()).then_some(Change::Edits { version: *version, edits })
}
