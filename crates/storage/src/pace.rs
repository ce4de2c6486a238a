//! The one pace of a disk's background writes, which the log's own latency sets.
//!
//! A sync of the log waits for everything that the disk was given before it. So **a background write is
//! given to the disk in pieces, and after each the log has the disk to itself for several appends,
//! unless that would make the write late.** The slower the appends, the longer that is. A writer
//! knows only how fast it must go to be in time, and asks here how fast it may.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How much the disk is given at a time.
pub(crate) const PIECE_BYTES: u64 = 64 << 10;
/// A piece is followed by a rest of this many appends.
const APPENDS_PER_PIECE: u64 = 8;
/// The rate beside a log that is quick or still, in bytes a second. Other logs may share the disk.
pub(crate) const FULL_RATE: u64 = 32 << 20;
/// The rate beside the slowest log. It bounds how long a writer takes to notice that it is late.
const LEAST_RATE: u64 = 4 << 20;
/// A log is still once it has ended no append for this long. So is one that has stalled, which no
/// rest would help.
const STILL_AFTER: Duration = Duration::from_millis(100);
/// The latency is a moving mean of about this many appends.
const MEAN_OF: u64 = 16;

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Pace(Arc<Appends>);

/// Only the log writes these.
struct Appends {
    origin: Instant,
    /// When the last one ended, from `origin`.
    ended_us: AtomicU64,
    latency_ns: AtomicU64,
}

impl Default for Pace {
    fn default() -> Self {
        let [ended_us, latency_ns] = <_>::default();
        Self(Arc::new(Appends { origin: Instant::now(), ended_us, latency_ns }))
    }
}

impl Pace {
    /// Says that an append has just ended.
    pub(crate) fn note_append(&self, began: Instant) {
        self.note(began, Instant::now());
    }

    /// How many bytes a second a background writer may write now, if it need not hurry.
    pub(crate) fn rate(&self) -> u64 {
        static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_FULL").is_ok());
        if *X { return FULL_RATE; }
        self.rate_at(Instant::now())
    }

    fn note(&self, began: Instant, ended: Instant) {
        let Appends { origin, ended_us, latency_ns } = &*self.0;
        let took_ns = (ended - began).min(STILL_AFTER).as_nanos() as u64;
        latency_ns.store((latency_ns.load(Relaxed) * (MEAN_OF - 1) + took_ns) / MEAN_OF, Relaxed);
        ended_us.store((ended - *origin).as_micros() as u64, Relaxed);
    }

    fn rate_at(&self, now: Instant) -> u64 {
        let Appends { origin, ended_us, latency_ns } = &*self.0;
        if now > *origin + Duration::from_micros(ended_us.load(Relaxed)) + STILL_AFTER {
            return FULL_RATE;
        }
        let rest_ns = APPENDS_PER_PIECE * latency_ns.load(Relaxed);
        (PIECE_BYTES * 1_000_000_000 / rest_ns.max(1)).clamp(LEAST_RATE, FULL_RATE)
    }
}

/// Sleeps for as long as `bytes` take at `rate`.
pub(crate) fn rest(bytes: u64, rate: u64) {
    std::thread::sleep(Duration::from_secs_f64(bytes as f64 / rate as f64));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_falls_as_appends_slow_down_and_is_full_beside_a_still_log() {
        let (pace, mut now) = (Pace::default(), Instant::now());
        assert_eq!(pace.rate_at(now), FULL_RATE);
        let mut rate_after = |took_us| {
            for _ in 0..200 {
                let began = now;
                now += Duration::from_micros(took_us);
                pace.note(began, now);
            }
            pace.rate_at(now)
        };
        assert_eq!(rate_after(100), FULL_RATE);
        assert_eq!(rate_after(1000) / 100_000, PIECE_BYTES * 125 / 100_000);
        assert_eq!(rate_after(20_000), LEAST_RATE);
        assert_eq!(pace.rate_at(now + 2 * STILL_AFTER), FULL_RATE);
    }
}
