//! Tells whether a stream is mostly a flood to one partition.
//!
//! It counts as Boyer and Moore's majority vote does, so it keeps one partition and no table.

/// Three quarters of the calls are for one partition if that leads the rest by half of them.
const LEAD_ONE_IN: u32 = 2;
/// The least cost a second that makes a partition hot. The busiest of a city takes a quarter of it.
const HOT_COST_PER_S: u64 = 40_000;

/// The calls of one period.
#[derive(Debug, Default)]
pub(crate) struct Heat {
    partition: u64,
    /// By how many calls that partition is ahead of all the others together, at least.
    lead: u32,
    calls: u32,
    cost: u64,
}

impl Heat {
    pub(crate) fn on_call(&mut self, partition: u64, cost: u32) {
        if self.lead == 0 {
            self.partition = partition;
        }
        self.lead = if self.partition == partition { self.lead + 1 } else { self.lead - 1 };
        (self.calls, self.cost) = (self.calls + 1, self.cost + u64::from(cost));
    }

    /// Ends the period.
    pub(crate) fn take_is_hot(&mut self, elapsed_us: u64) -> bool {
        let Self { lead, calls, cost, .. } = std::mem::take(self);
        lead >= calls / LEAD_ONE_IN && cost * 1_000_000 >= HOT_COST_PER_S * elapsed_us
    }
}
