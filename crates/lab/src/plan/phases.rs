//! Divides a run with faults into phases, each of which gets figures of its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{SECOND_US, micros};
use crate::scenario::{Fault, Scenario};

/// Requests that are in flight when a fault strikes belong to the fault, so its first phase begins
/// this long before it.
const IN_FLIGHT_US: u64 = SECOND_US / 2;

/// A stretch of the run. A request belongs to the phase in which it was due.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Phase {
    pub(crate) stage: Stage,
    /// The fault's place in the scenario. The healthy phase has none.
    pub(crate) fault: Option<usize>,
    pub(crate) during: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// Before the first fault.
    Healthy,
    /// The fault's `grace_s`, in which the cluster may still be reacting.
    Onset,
    /// The rest of the fault.
    Fault,
    /// From the end of the fault until the next one, or the end of the load.
    After,
}

impl Stage {
    pub(crate) const ALL: [Self; 4] = [Self::Healthy, Self::Onset, Self::Fault, Self::After];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::Onset => "onset",
            Self::Fault => "fault",
            Self::After => "after",
        }
    }
}

/// The phases in order of time, beginning with the healthy one. They cover `measured` and do not
/// overlap: a fault that begins during another ends the other's phase.
pub(super) fn divide(scenario: &Scenario, measured: &Range<u64>) -> Vec<Phase> {
    let is_apart = |(_, fault): &(usize, &Fault)| fault.from > 0.0 && !fault.kind.recurs();
    let mut faults: Vec<_> = scenario.faults.iter().enumerate().filter(is_apart).collect();
    faults.sort_by(|a, b| a.1.from.total_cmp(&b.1.from));
    let mut starts = vec![(measured.start, Stage::Healthy, None)];
    for (index, fault) in faults {
        let during = fault.during(measured);
        let first_us = during.start.saturating_sub(IN_FLIGHT_US).max(measured.start + 1);
        starts.retain(|start| start.0 < first_us);
        let grace_us = micros(fault.grace_s);
        let settled_us = if grace_us > 0 { during.start + grace_us } else { first_us };
        starts.push((first_us, Stage::Onset, Some(index)));
        starts.push((settled_us.min(during.end).max(first_us), Stage::Fault, Some(index)));
        starts.push((during.end.max(first_us), Stage::After, Some(index)));
    }
    let ends = starts.iter().skip(1).map(|start| start.0).chain([measured.end]);
    let phase = |(&(start, stage, fault), end)| Phase { stage, fault, during: start..end };
    starts.iter().zip(ends).map(phase).filter(|phase| !phase.during.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_cover_the_run_and_a_later_fault_ends_an_earlier_ones() {
        let faults = "faults = [{kind = 'pause', from = 0.6, until = 0.7}, \
                      {kind = 'stall', from = 0.2, until = 0.8, grace_s = 3}, \
                      {kind = 'chaos', from = 0.1, until = 1}]";
        let phases = divide(&Scenario::parse(faults, &[]).unwrap(), &(0..100 * SECOND_US));
        let brief = |it: &Phase| (it.stage, it.fault, it.during.end as f64 / 1e6);
        let expected = [
            (Stage::Healthy, None, 19.5),
            (Stage::Onset, Some(1), 23.0),
            (Stage::Fault, Some(1), 59.5),
            (Stage::Fault, Some(0), 70.0),
            (Stage::After, Some(0), 100.0),
        ];
        assert_eq!(phases.iter().map(brief).collect::<Vec<_>>(), expected);
    }
}
