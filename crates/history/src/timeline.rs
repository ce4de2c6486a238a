//! Puts a partition's operations in the order that their versions claim, and holds that order to
//! real time.
//!
//! The versions leave nothing to search for. The write that made version v comes first, then
//! everything that saw v, in any order, since none of it changes anything.

use std::collections::BTreeMap;
use std::fmt;

use crate::verdict::Breach;
use crate::{Kind, Operation, Outcome, Record, Write};

/// One partition's operations, with the attempts at each write folded into one.
pub(crate) struct Timeline<'a> {
    /// In the claimed order.
    pub(crate) answered: Vec<Step<'a>>,
    /// Writes whose outcome was never learned, by when they were invoked.
    pub(crate) unknown: Vec<Step<'a>>,
    /// Writes of which every attempt was refused.
    pub(crate) refused: Vec<&'a Record>,
    pub(crate) clock_uncertainty_us: u64,
}

/// An operation and its place.
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub(crate) record: &'a Record,
    /// The first attempt's, on the record's clock.
    pub(crate) invoked_us: u64,
    pub(crate) version: u64,
    /// Whether it made that version, or only saw it.
    pub(crate) makes: bool,
}

impl<'a> Timeline<'a> {
    pub(crate) fn new(records: &'a [Record], clock_uncertainty_us: u64) -> Result<Self, Breach> {
        let (answered, unknown, refused) = Default::default();
        let mut timeline = Self { answered, unknown, refused, clock_uncertainty_us };
        let mut attempts = Vec::new();
        for record in records {
            let (invoked_us, version) = match &record.operation {
                Operation::Write { id, outcome, .. } => {
                    attempts.push((*id, record, outcome));
                    continue;
                }
                Operation::Silence => continue,
                Operation::Get { version, .. } | Operation::Count { version, .. } => {
                    (record.invoked_us, *version)
                }
                Operation::Scan(scan) => (record.invoked_us, scan.version),
                Operation::Delivery(delivery) => (0, delivery.through),
            };
            timeline.answered.push(Step { record, invoked_us, version, makes: false });
        }
        attempts.sort_by_key(|&(id, record, _)| (id, record.returned_us));
        for attempts in attempts.chunk_by(|a, b| a.0 == b.0) {
            timeline.add_write(attempts)?;
        }
        timeline.answered.sort_by_key(|step| (step.version, !step.makes));
        timeline.unknown.sort_by_key(|step| step.invoked_us);
        Ok(timeline)
    }

    /// A write takes effect between its first attempt that may have been applied and its first
    /// acknowledgement. A later attempt only replays the result, and so says nothing about time.
    fn add_write(&mut self, attempts: &[(u64, &'a Record, &Outcome)]) -> Result<(), Breach> {
        let live = || attempts.iter().filter(|attempt| *attempt.2 != Outcome::Refused);
        let mut acknowledged = attempts.iter().filter_map(|&(_, record, outcome)| match outcome {
            Outcome::Written(written) => Some((record, written)),
            Outcome::Refused | Outcome::Unknown => None,
        });
        let first = acknowledged.next();
        let Some(record) = first.map(|first| first.0).or(live().next().map(|live| live.1)) else {
            self.refused.push(attempts[0].1);
            return Ok(());
        };
        let invoked_us = live().fold(u64::MAX, |earliest, (_, attempt, _)| {
            let slack = if attempt.clock == record.clock { 0 } else { self.clock_uncertainty_us };
            earliest.min(attempt.invoked_us.saturating_sub(slack))
        });
        let Some((_, written)) = first else {
            self.unknown.push(Step { record, invoked_us, version: 0, makes: false });
            return Ok(());
        };
        if let Some((other, _)) = acknowledged.find(|other| other.1 != written) {
            return Err(Breach(Kind::AppliedTwice, format!("{record:?}, and then {other:?}")));
        }
        let deletes_all =
            matches!(record.operation, Operation::Write { write: Write::DeletePartition, .. });
        let makes = deletes_all || written.effects.iter().any(|effect| effect.is_change());
        self.answered.push(Step { record, invoked_us, version: written.version, makes });
        Ok(())
    }

    /// Nothing may be placed before an operation that was answered before it was invoked.
    pub(crate) fn check_real_time(&self) -> Result<(), Breach> {
        // Of the steps placed later, the first to return: on any clock, and on each.
        let mut first: Option<&Step> = None;
        let mut first_by_clock = BTreeMap::<u16, &Step>::new();
        let places = self.answered.chunk_by(|a, b| (a.version, a.makes) == (b.version, b.makes));
        for place in places.rev() {
            for step in place {
                let ended_before = |later: &&Step, slack: u64| {
                    later.record.returned_us.saturating_add(slack) < step.invoked_us
                };
                let same_clock = first_by_clock.get(&step.record.clock).copied();
                let counterexample = (same_clock.filter(|later| ended_before(later, 0)))
                    .or(first.filter(|later| ended_before(later, self.clock_uncertainty_us)));
                if let Some(later) = counterexample {
                    let kind = if step.makes { Kind::OutOfOrder } else { Kind::StaleRead };
                    return Err(Breach(kind, format!("{step} began after {later}")));
                }
            }
            for step in place {
                let own = first_by_clock.entry(step.record.clock).or_insert(step);
                for slot in [own, first.get_or_insert(step)] {
                    if step.record.returned_us < slot.record.returned_us {
                        *slot = step;
                    }
                }
            }
        }
        Ok(())
    }
}

impl<'a> Step<'a> {
    pub(crate) fn write(&self) -> Option<&'a Write> {
        match &self.record.operation {
            Operation::Write { write, .. } => Some(write),
            _ => None,
        }
    }
}

impl fmt::Display for Step<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A page of a scan can run to megabytes.
        write!(f, "{:.600}", format!("{:?}", self.record))
    }
}
