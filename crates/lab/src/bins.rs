//! How the time of a run is cut up, into seconds, the bins of the plots, and tenths.

use std::ops::Range;

use crate::plan::SECOND_US;

const BINS_MAX: u64 = 120;
pub(crate) const TENTHS: u8 = 10;
/// The time after a fault is looked at in windows this long, to see when it is back to normal.
pub(crate) const WINDOW_US: u64 = SECOND_US / 4;

/// The second that a time falls in.
pub(crate) fn second(at_us: u64) -> usize {
    (at_us / SECOND_US) as usize
}

/// The seconds that lie wholly inside a time, or the one that it begins in if none does.
pub(crate) fn whole_seconds(during: &Range<u64>) -> Range<usize> {
    let [first, end] = [during.start.div_ceil(SECOND_US), during.end / SECOND_US];
    let first = if first < end { first } else { during.start / SECOND_US };
    first as usize..end.max(first + 1) as usize
}

/// The width of a bin of the latency plots.
pub(crate) fn bin_us(end_us: u64) -> u64 {
    end_us.div_ceil(BINS_MAX).next_multiple_of(SECOND_US)
}

/// Which tenth of `steady` a time within it falls in.
pub(crate) fn tenth_of(steady: &Range<u64>, at_us: u64) -> u8 {
    ((at_us - steady.start) * u64::from(TENTHS) / (steady.end - steady.start)) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steady_time_is_cut_in_ten() {
        let tenths = [500, 599, 600, 1499].map(|at_us| tenth_of(&(500..1500), at_us));
        assert_eq!(tenths, [0, 0, 1, 9]);
    }
}
