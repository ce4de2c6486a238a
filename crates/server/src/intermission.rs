//! Lets clients' input in before a turn that is late.
//!
//! Connections share the node's thread, and read a little in each round of the scheduler: a
//! WebSocket one message, and a gRPC stream one window at most. A turn leaves them a few rounds,
//! however long it takes. So while turns are long, calls would wait unread through many of them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

/// Turns that are less late than this come often enough.
const LEAST_LATENESS: Duration = Duration::from_millis(20);
/// An intermission takes this part of the turn's lateness at most, so a flood gets a fifth of the thread.
const SHARE: u32 = 4;
const LONGEST: Duration = Duration::from_millis(100);
/// Input passes through several tasks, so it may show no progress for a round or two.
const QUIET_ROUNDS: u32 = 3;
/// A client that has sent this much may have filled its window, and sends on once it hears of room.
const WINDOW_BYTES: u64 = 512 << 10;
const REFILL_TIME: Duration = Duration::from_millis(4);

/// Follows the input of clients that have a token. Strangers earn no time.
#[derive(Clone, Default)]
pub struct Intermission {
    /// The bytes that have been read, and one for each submission.
    progress: Arc<AtomicU64>,
}

impl Intermission {
    pub(crate) fn on_input(&self, bytes: usize) {
        self.progress.fetch_add(bytes as u64, Relaxed);
    }

    /// Leaves the thread to the connections until they have read what waits, or have had their share.
    pub async fn take(&self, lateness: Duration) {
        if lateness < LEAST_LATENESS {
            return;
        }
        let (began, first) = (Instant::now(), self.progress.load(Relaxed));
        let end = began + (lateness / SHARE).min(LONGEST);
        let (mut seen, mut seen_at, mut quiet_rounds) = (first, began, 0);
        while Instant::now() < end {
            if quiet_rounds < QUIET_ROUNDS {
                yield_now().await;
            } else if seen - first >= WINDOW_BYTES && seen_at.elapsed() < REFILL_TIME {
                sleep(Duration::from_micros(1)).await;
            } else {
                return;
            }
            quiet_rounds += 1;
            let progress = self.progress.load(Relaxed);
            if progress != seen {
                (seen, seen_at, quiet_rounds) = (progress, Instant::now(), 0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long an intermission lasts while this many bytes come in each of so many milliseconds.
    async fn length_ms(lateness_ms: u64, bytes: usize, input_ms: u64) -> u128 {
        let (intermission, began) = (Intermission::default(), Instant::now());
        let input = async {
            for _ in 0..input_ms {
                intermission.on_input(bytes);
                tokio::time::advance(Duration::from_millis(1)).await;
            }
            std::future::pending::<()>().await;
        };
        tokio::select! {
            biased;
            () = intermission.take(Duration::from_millis(lateness_ms)) => {}
            () = input => {}
        }
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn it_ends_with_the_input_and_no_flood_takes_more_than_its_share() {
        assert_eq!(length_ms(4000, 0, 0).await, 0);
        assert_eq!(length_ms(4000, 100, 10).await, 10);
        assert!((14..20).contains(&length_ms(4000, 1 << 20, 10).await));
        for (lateness_ms, expected_ms) in [(19, 0), (200, 50), (22_000, 100)] {
            assert_eq!(length_ms(lateness_ms, 1 << 20, 1000).await, expected_ms);
        }
    }
}
