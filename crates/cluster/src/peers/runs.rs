//! Tells a peer's new frames from those that were seen before.
//!
//! A forwarded request that was served twice could be refused once and applied once. So each run of a
//! process numbers its frames, and the receiver keeps a window of the numbers that it has seen.

/// Frames of this many earlier runs may still be on their way.
const RUNS_KEPT: usize = 8;

/// What a frame turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It has certainly not been seen before.
    New,
    /// It may have been seen before, so its requests must not be served again.
    Repeated,
    /// It is from a disk that its node no longer has, or from a node that is not in the cluster.
    Ignored,
}

/// The frames that one peer has sent.
#[derive(Default)]
pub(super) struct Runs {
    current: Option<Window>,
    /// The latest first.
    earlier: Vec<Window>,
}

#[derive(Clone, Copy, Default)]
struct Window {
    run_id: u32,
    highest: u64,
    /// A bit for each of the 64 numbers up to the highest.
    seen: u64,
}

impl Runs {
    pub(super) fn run_id(&self) -> Option<u32> {
        self.current.map(|window| window.run_id)
    }

    /// The highest number seen in the current run, or zero.
    pub(super) fn highest(&self) -> u64 {
        self.current.map_or(0, |window| window.highest)
    }

    pub(super) fn switch_to(&mut self, run_id: u32) {
        let known = self.earlier.extract_if(.., |window| window.run_id == run_id).next();
        self.end_current();
        self.current = Some(known.unwrap_or(Window { run_id, ..Window::default() }));
    }

    pub(super) fn end_current(&mut self) {
        self.earlier.splice(..0, self.current.take());
        self.earlier.truncate(RUNS_KEPT);
    }

    /// Notes a frame of the current run. Frames in the bulk lane all have the number zero.
    pub(super) fn see(&mut self, sequence: u64) -> Arrival {
        let shifted = |bits: u64, by: u64| if by < 64 { bits << by } else { 0 };
        let window = self.current.as_mut().expect("the frame's run is the current one");
        if sequence > window.highest {
            window.seen = shifted(window.seen, sequence - window.highest) | 1;
            window.highest = sequence;
            return Arrival::New;
        }
        let bit = shifted(1, window.highest - sequence);
        let is_new = sequence != 0 && bit != 0 && window.seen & bit == 0;
        window.seen |= bit;
        if is_new { Arrival::New } else { Arrival::Repeated }
    }
}

#[cfg(test)]
mod tests {
    use super::Arrival::{New, Repeated};
    use super::*;

    #[test]
    fn no_frame_is_new_twice_even_across_runs() {
        let mut runs = Runs::default();
        runs.switch_to(7);
        assert_eq!([3, 1, 3, 0].map(|number| runs.see(number)), [New, New, Repeated, Repeated]);
        runs.switch_to(8);
        assert_eq!([1, 100, 2].map(|number| runs.see(number)), [New, New, Repeated]);
        runs.switch_to(7);
        assert_eq!([1, 2].map(|number| runs.see(number)), [Repeated, New]);
    }
}
