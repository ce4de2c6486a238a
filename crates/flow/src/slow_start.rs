//! Keeps a stream's window near what the stream has lately used.
//!
//! A calm node has a large window, and learns of a spike only once its delay has grown. If every
//! stream could fill that window at once, the node would spend the spike's first half second on
//! reading calls. TCP validates its window for the same reason (RFC 7661). This one grows with time
//! and not with answers, so that calls which wait for an election do not hold it down.

/// What any stream may have.
const LEAST: f32 = 128.0;
/// The ceiling doubles at most this often.
const DOUBLING_US: f32 = 50_000.0;
/// A call counts as recent for about this long, which is a round trip for a distant client.
const RECENT_US: f32 = 125_000.0;

#[derive(Debug, Default)]
pub(crate) struct SlowStart {
    /// How far the ceiling is above [`LEAST`].
    extra: f32,
    recent_cost: f32,
    is_open: bool,
    updated_us: u64,
}

impl SlowStart {
    pub(crate) fn ceiling(&self) -> u32 {
        (LEAST + self.extra) as u32
    }

    pub(crate) fn open(&mut self) { self.is_open = true; }

    pub(crate) fn on_call(&mut self, cost: u32) {
        self.recent_cost += cost as f32;
    }

    /// `held` is the cost of the stream's unanswered calls.
    pub(crate) fn update(&mut self, held: u32, now_us: u64) {
        let elapsed_us =
            now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us)) as f32;
        self.recent_cost *= (-elapsed_us / RECENT_US).exp();
        let grown = (LEAST + self.extra) * (elapsed_us / DOUBLING_US).min(1.0).exp2() - LEAST;
        self.extra = grown.min(2.0 * held as f32 + self.recent_cost);
        if std::mem::take(&mut self.is_open) { self.extra = 16384.0; }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_while_it_is_used_even_with_no_answers_and_falls_back_when_it_is_not() {
        let mut start = SlowStart::default();
        let ceilings = [1, 2, 3, 4].map(|step| {
            start.update(start.ceiling(), step * 50_000);
            start.ceiling()
        });
        assert_eq!(ceilings, [256, 512, 1024, 2048]);
        start.update(0, 1_000_000);
        assert_eq!(start.ceiling(), 128);
    }
}
