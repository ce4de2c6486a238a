//! How much unanswered work a node lets each of its streams have.
//!
//! All streams get the same window, so lowering it holds back the heaviest senders first. It is
//! inversely proportional to the node's queue delay. A fixed target for the delay would shut the
//! window whenever the delay has another cause, such as a slow disk, or large batches near full
//! load. The Swift congestion control scales its target with the window for a similar reason.
//!
//! **Calls are held back only for a delay that fewer calls would shorten.** A slow disk syncs many calls as
//! quickly as a few, so a stream needs more of them under way to keep its rate. See `journal/a-slow-disk-is-no-queue.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The window is this divided by the delay in seconds: 4,000 at 10 ms, and 400 at 100 ms.
const SIZE_TIMES_DELAY: f32 = 40.0;
/// The least keeps a node busy, and the most fills a link to another zone.
const SIZES: RangeInclusive<f32> = 128.0..=16384.0;
/// A delay counts in full at once, and then for half as much after each of these.
const HALF_LIFE_US: f32 = 60_000.0;
/// A slow disk counts for at most this much. The window is then still small enough to find a disk that lacks
/// bandwidth, whose backlog makes requests wait for admission.
const MOST_FOR_DISK: Duration = Duration::from_millis(10);
/// A disk that takes this long has stalled, and calls do better to wait where they can still go elsewhere.
pub(crate) const STALLED: Duration = Duration::from_millis(250);
/// A follower whose disk is as slow answers within so many of this node's waits for a sync.
const SYNCS_PER_COMMIT: u32 = 3;
/// A sync ends in the turn after next at the earliest, so long turns would pass for a slow disk.
const TURNS_PER_SYNC: u32 = 2;

/// The longest waits that a node has measured in one period.
#[derive(Clone, Copy, Debug)]
pub struct Delays {
    /// For its thread, or in its admission queue.
    pub thread: Duration,
    /// For a follower's vote, or beyond the usual for its own sync.
    pub commit: Duration,
    /// The whole wait for its last sync, or for the present one if that is longer.
    pub sync: Duration,
}

impl Delays {
    /// The longest, whatever its cause.
    pub fn longest(self) -> Duration {
        self.thread.max(self.commit)
    }

    /// The same, without what a slow disk explains.
    pub fn of_load(self) -> Duration {
        let is_disk = self.sync < STALLED && self.commit <= self.sync * SYNCS_PER_COMMIT;
        let most = MOST_FOR_DISK.max(self.thread * TURNS_PER_SYNC);
        if is_disk { self.longest().min(most) } else { self.longest() }
    }
}

/// What a request of this size counts for: one, and one more for each 256 bytes.
pub fn cost(bytes: usize) -> u32 {
    (1 + bytes / 256).try_into().unwrap_or(u32::MAX)
}

/// The delay that leaves a window of this size.
pub(crate) fn delay_s_at(size: u32) -> f32 {
    SIZE_TIMES_DELAY / size as f32
}

/// The total [`cost`] of the unanswered calls that one stream may have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    delay_s: f32,
    updated_us: u64,
}

impl Window {
    /// Its present size.
    pub fn size(self) -> u32 {
        (SIZE_TIMES_DELAY / self.delay_s).clamp(*SIZES.start(), *SIZES.end()) as u32
    }

    /// Takes the longest delay that the node has measured since the last call.
    pub fn update(&mut self, delay: Duration, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        let remembered_s = self.delay_s * (-(elapsed_us as f32) / HALF_LIFE_US).exp2();
        self.delay_s = remembered_s.max(delay.as_secs_f32()).min(SIZE_TIMES_DELAY / SIZES.start());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after each of ten periods of 20 ms, given the delay in milliseconds.
    fn sizes(window: &mut Window, delay_ms: impl Fn(u32) -> u32) -> [u32; 10] {
        std::array::from_fn(|_| {
            let delay = Duration::from_millis(delay_ms(window.size()).into());
            window.update(delay, window.updated_us + 20_000);
            window.size()
        })
    }

    #[test]
    fn it_settles_under_a_flood_and_stays_open_for_a_delay_that_it_cannot_help() {
        let mut window = Window::default();
        // This node serves 25 calls a millisecond.
        let flooded = [(); 3].map(|()| sizes(&mut window, |size| size / 25))[2];
        assert!(flooded.iter().all(|size| (750..1300).contains(size)), "{flooded:?}");
        assert!((1990..2010).contains(&sizes(&mut window, |_| 20)[9]));
    }

    #[test]
    fn a_slow_disk_holds_back_no_stream_unless_it_stalls_or_the_load_explains_the_wait() {
        let size = |delays_ms: [u64; 3]| {
            let [thread, commit, sync] = delays_ms.map(Duration::from_millis);
            let mut window = Window::default();
            window.update(Delays { thread, commit, sync }.of_load(), 0);
            window.size().next_multiple_of(10)
        };
        assert_eq!([[1, 4, 2], [1, 120, 90], [1, 600, 240]].map(size), [10_000, 4000, 4000]);
        let (stalled, slow_follower, long_turns) = ([1, 500, 500], [1, 100, 2], [50, 100, 100]);
        assert_eq!([stalled, slow_follower, long_turns].map(size), [130, 400, 400]);
    }

    #[test]
    fn a_stall_leaves_it_open_and_is_soon_forgotten() {
        let mut window = Window::default();
        assert_eq!(sizes(&mut window, |_| 3000), [128; 10]);
        assert!(sizes(&mut window, |_| 0)[9] > 1000);
    }
}
