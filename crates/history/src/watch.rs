//! Compares what watchers were told with what the replay says happened.

use std::ops::Range;

use crate::verdict::Breach;
use crate::{Change, Delivery, Key, Kind, Operation, Record};

/// `changes` has an entry for each version from 1 on, as far as any delivery goes.
pub(crate) fn check(records: &[Record], changes: &[Option<Change>]) -> Result<(), Breach> {
    for record in records {
        if let Operation::Delivery(delivery) = &record.operation {
            compare(delivery, changes)
                .map_err(|fault| Breach(Kind::BrokenWatch, format!("{fault} in {record:?}")))?;
        }
    }
    Ok(())
}

fn compare(delivery: &Delivery, changes: &[Option<Change>]) -> Result<(), String> {
    let Delivery { keys, after, through, .. } = delivery;
    if through < after {
        return Err("the watch went back".into());
    }
    let mut told = delivery.changes.iter().peekable();
    for (version, made) in (after + 1..).zip(&changes[*after as usize..*through as usize]) {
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
