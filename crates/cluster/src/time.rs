//! Time, as the driver passes it in.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A wall clock that reads more is taken to read this, which leaves room to add to it.
pub(crate) const LATEST_MS: u64 = 1 << 48;

/// Timers are looked at this often, so that they never cost a wake-up of their own.
pub const TICK: Duration = ms(20);

/// A reading of a clock that never goes back, in microseconds since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub u64);

/// Both clocks, read together. Neither decides safety.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// For timeouts.
    pub instant: Instant,
    /// Milliseconds since 1970: this node's vote on the agreed time. It may be wrong, and may jump.
    pub unix_ms: u64,
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// For the many constants that are a number of milliseconds.
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
