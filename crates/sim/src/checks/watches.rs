//! A watcher that comes back in time is told that its changes are gone only if they were erased or replaced.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_node::{Answer, Failure, Operation};
use edgeward_store::limits::MAX_HISTORY_AGE_MS;
use edgeward_store::{Rejection, Version, Write};

use crate::Violation;
use crate::agenda::{MS, Micros};

/// No run makes so many changes. A restore skips more versions, since it takes its first from the time.
const SKIPPED_BY_A_RESTORE: u64 = 100_000;

#[derive(Default)]
pub(crate) struct Watches {
    /// For each partition and version that a watcher has been brought to, when the first such step began.
    marks: BTreeMap<(usize, Version), Micros>,
    /// The partitions that somebody has tried to erase.
    erased: BTreeSet<usize>,
}

impl Watches {
    pub(crate) fn asked(&mut self, partition: usize, operation: &Operation) {
        if let Operation::Write { body, .. } = operation
            && matches!(body.decode(), Ok(Write::Erase { .. }))
        {
            self.erased.insert(partition);
        }
    }

    /// `replaced_at` is where the partition began again, if the node that was asked had yet to hear of that.
    pub(crate) fn ended(
        &mut self,
        (partition, operation): (usize, &Operation),
        replaced_at: Option<Version>,
        span: std::ops::Range<Micros>,
        result: &Result<Answer, Failure>,
    ) -> Result<(), Violation> {
        let Operation::Changes { after, .. } = operation else { return Ok(()) };
        match result {
            Ok(Answer::Changes(told)) => {
                self.marks.entry((partition, told.through)).or_insert(span.start);
            }
            Err(Failure::Rejected(Rejection::ChangesGone { oldest }))
                if !self.erased.contains(&partition)
                    && oldest.0 < after.0.saturating_add(SKIPPED_BY_A_RESTORE)
                    && !replaced_at.is_some_and(|first| *oldest < first && first <= *after)
                    && let Some(marked) = self.marks.get(&(partition, *after))
                    && span.end - marked < MAX_HISTORY_AGE_MS * MS =>
            {
                return Err(Violation::WrongAnswer(format!(
                    "partition {partition} keeps changes only after {oldest:?}, {} ms after a watcher came to {after:?}",
                    (span.end - marked) / MS
                )));
            }
            _ => {}
        }
        Ok(())
    }
}
