//! How much faster than the plan's rates the load is sent.

use std::ops::Range;

/// A factor for the whole run, and another on top of it during a spike.
#[derive(Clone, Debug)]
pub(crate) struct Pace {
    factor: f64,
    spike: Range<u64>,
    spike_factor: f64,
    /// The load ends then, unless the plan has ended it.
    until_us: u64,
}

impl Pace {
    pub(crate) fn even(factor: f64) -> Self {
        Self { factor, spike: 0..0, spike_factor: 1.0, until_us: u64::MAX }
    }

    pub(crate) fn with_spike(spike: Range<u64>, spike_factor: f64) -> Self {
        Self { factor: 1.0, spike, spike_factor, until_us: u64::MAX }
    }

    pub(crate) fn until(self, until_us: u64) -> Self {
        Self { until_us, ..self }
    }

    pub(crate) fn until_us(&self) -> u64 {
        self.until_us
    }

    pub(super) fn factor(&self) -> f64 {
        self.factor
    }

    /// When a gap ends that begins at `after_us` and would last `gap_us` without the spike. Time
    /// runs faster during the spike, which keeps a Poisson process exact at both of its edges.
    pub(super) fn gap_ends_us(&self, after_us: u64, gap_us: u64) -> u64 {
        let plain_us = after_us.saturating_add(gap_us);
        if plain_us <= self.spike.start || self.spike.end <= after_us {
            return plain_us;
        }
        let entered_us = after_us.max(self.spike.start);
        let left_us = (plain_us - entered_us) as f64;
        let room_us = (self.spike.end - entered_us) as f64 * self.spike_factor;
        if left_us < room_us {
            entered_us + (left_us / self.spike_factor).round() as u64
        } else {
            self.spike.end.saturating_add((left_us - room_us) as u64)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_part_of_a_gap_inside_the_spike_is_shortened() {
        let pace = Pace::with_spike(100..200, 10.0);
        let gaps = [(0, 50), (50, 150), (150, 100), (50, 1100), (200, 50)];
        assert_eq!(gaps.map(|(after, gap)| pace.gap_ends_us(after, gap)), [50, 110, 160, 250, 250]);
    }
}
