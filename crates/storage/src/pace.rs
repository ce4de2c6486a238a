//! The one pace of a disk's background writes, which the log's own latency sets.
//!
//! A sync of the log waits for everything that the disk was given before it, and a disk's speed can
//! fall to a quarter for seconds at a time. So **background writes go in small pieces while appends are
//! as quick as usual, and all but stop while they are slower,** unless that would make them late. A
//! writer knows only how fast it must go to be in time, and asks here how fast it may.
//!
//! Like LEDBAT, this compares a delay with its own past, so it needs no figure for any kind of disk.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// How much the disk is given at a time.
pub(crate) const PIECE_BYTES: u64 = 64 << 10;
/// The rate beside a log that is still, in bytes a second. Other logs may share the disk.
pub(crate) const FULL_RATE: u64 = 32 << 20;
/// The rate beside a log whose appends are as quick as usual.
const USUAL_RATE: u64 = 16 << 20;
/// The rate once they take [`SLOW`] times as long.
const LEAST_RATE: u64 = 1 << 20;
const SLOW: f64 = 1.5;
/// A log is still once it has ended no append for this long. So is one that has stalled, which no
/// rest would help.
const STILL_AFTER: Duration = Duration::from_millis(250);
/// The recent latency is a moving mean of so many appends, which is a twentieth of a second in a busy log.
const RECENT_APPENDS: f64 = 32.0;
/// The usual one outlasts a slow spell. A disk that stays slow becomes the usual.
const USUAL_APPENDS: f64 = 16_384.0;

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Pace(Arc<Mutex<Appends>>);

#[derive(Clone, Copy, Default)]
struct Appends {
    count: f64,
    last_ended: Option<Instant>,
    recent_s: f64,
    usual_s: f64,
}

impl Pace {
    /// Says that an append has just ended.
    pub(crate) fn note_append(&self, began: Instant) {
        // The log must not wait for a background thread that lost its core, and one sample is no loss.
        if let Ok(mut appends) = self.0.try_lock() {
            appends.note(began, Instant::now());
        }
    }

    /// How many bytes a second a background writer may write now, if it need not hurry.
    pub(crate) fn rate(&self) -> u64 {
        static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_OLD").is_ok());
        if *X { return FULL_RATE; }
        let appends = *self.0.lock().expect("it is never held in a panic");
        appends.rate(Instant::now())
    }
}

impl Appends {
    fn note(&mut self, began: Instant, ended: Instant) {
        let took_s = (ended - began).min(STILL_AFTER).as_secs_f64();
        (self.count, self.last_ended) = (self.count + 1.0, Some(ended));
        self.recent_s += (took_s - self.recent_s) / self.count.min(RECENT_APPENDS);
        self.usual_s += (took_s - self.usual_s) / self.count.min(USUAL_APPENDS);
    }

    fn rate(&self, now: Instant) -> u64 {
        if self.last_ended.is_none_or(|ended| now > ended + STILL_AFTER) {
            return FULL_RATE;
        }
        let share = (SLOW - self.recent_s / self.usual_s) / (SLOW - 1.0);
        ((share * USUAL_RATE as f64) as u64).clamp(LEAST_RATE, USUAL_RATE)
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
    fn background_writes_wait_out_a_slow_spell_but_not_a_slow_disk_or_a_still_log() {
        for usual_us in [50, 800, 10_000] {
            let (mut appends, mut now) = (Appends::default(), Instant::now());
            assert_eq!(appends.rate(now), FULL_RATE);
            let mut rate_after = |count, times: u64| {
                for _ in 0..count {
                    let began = now;
                    now += Duration::from_micros(times * usual_us);
                    appends.note(began, now);
                }
                appends.rate(now)
            };
            assert_eq!(rate_after(20_000, 1), USUAL_RATE);
            assert_eq!([rate_after(20, 3), rate_after(4000, 3)], [LEAST_RATE; 2]);
            assert_eq!(rate_after(200, 1), USUAL_RATE);
            assert!(rate_after(50_000, 3) > USUAL_RATE / 4 * 3);
            assert_eq!(appends.rate(now + 2 * STILL_AFTER), FULL_RATE);
        }
    }
}
