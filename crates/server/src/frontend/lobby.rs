//! Where one stream's requests wait while the node has more than it can do.
//!
//! A stream may have only so many requests in the node's queue, so that queue stays short, and
//! streams take turns in it however much each sends. The rest wait here. Once the first of them
//! has waited too long, new calls are refused before any work is spent on them: at first only those
//! for a partition that crowds the others out, and then all.

use std::collections::VecDeque;
use std::sync::Arc;

use edgeward_node::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many of a stream's requests may be in the node's queue.
const SEATS: usize = 512;
/// After these waits, calls for crowded partitions are refused, and then all calls.
const CROWDED_WAIT_US: u64 = 10_000;
const LONGEST_WAIT_US: u64 = 25_000;
/// A queue that has stood for less than this is a burst or a pause, and is left to drain.
const BURST_US: u64 = 150_000;
/// Partitions are counted in this many bins. One is crowded if it has a sixteenth of what waits.
const BINS: usize = 256;
const CROWDED_SHARE: usize = 16;

pub(super) struct Lobby {
    seats: Arc<Semaphore>,
    waiting: VecDeque<(Arrival, u64, Request)>,
    counts: Box<[u32; BINS]>,
    /// When the queue was last found empty, with seats to spare, by a call.
    clear_at_us: u64,
    refused_at_us: Option<u64>,
}

/// When a call came, and for which bin.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    at_us: u64,
    bin: u8,
}

/// Tagged requests, and their seats, which the node gives up when it takes them.
pub(super) type Party = (Vec<(u64, Request)>, OwnedSemaphorePermit);

impl Lobby {
    pub(super) fn new() -> Self {
        Self {
            seats: Arc::new(Semaphore::new(SEATS)),
            waiting: VecDeque::new(),
            counts: Box::new([0; BINS]),
            clear_at_us: 0,
            refused_at_us: None,
        }
    }

    /// Decides on a call for the named partition. `None` means that it must be refused.
    pub(super) fn let_in(&mut self, partition: &[u8], now_us: u64) -> Option<Arrival> {
        let bin = xxhash_rust::xxh3::xxh3_64(partition) as u8;
        let arrival = Arrival { at_us: now_us, bin };
        let Some((first, ..)) = self.waiting.front() else {
            // A queue that refusals have emptied is no sign that the overload has passed.
            if self.refused_at_us.is_none_or(|at_us| now_us - at_us > BURST_US) {
                self.clear_at_us = now_us;
            }
            return Some(arrival);
        };
        let waited_us = now_us - first.at_us;
        let limit_us = match (self.is_crowded(bin), self.is_crowded(first.bin)) {
            (true, _) => CROWDED_WAIT_US,
            // The wait is the other partition's doing, and refusing that one will end it.
            (false, true) => BURST_US,
            (false, false) => LONGEST_WAIT_US,
        };
        if waited_us <= limit_us || now_us - self.clear_at_us <= BURST_US {
            return Some(arrival);
        }
        self.refused_at_us = Some(now_us);
        None
    }

    fn is_crowded(&self, bin: u8) -> bool {
        self.counts[usize::from(bin)] as usize > self.waiting.len().max(SEATS) / CROWDED_SHARE
    }

    /// The connection's quota bounds how many are pushed.
    pub(super) fn push(&mut self, arrival: Arrival, tag: u64, request: Request) {
        self.counts[usize::from(arrival.bin)] += 1;
        self.waiting.push_back((arrival, tag, request));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Resolves once there is a free seat.
    pub(super) async fn seat_freed(&self) {
        drop(self.seats.acquire().await);
    }

    /// As many of those who wait as there are seats for.
    pub(super) fn take(&mut self, now_us: u64) -> Option<Party> {
        let count = self.waiting.len().min(self.seats.available_permits());
        let seats = self.seats.clone().try_acquire_many_owned(count as u32).ok();
        let seats = seats.filter(|_| count > 0)?;
        let seated = self.waiting.drain(..count).map(|(arrival, tag, mut request)| {
            self.counts[usize::from(arrival.bin)] -= 1;
            let waited_ms = ((now_us - arrival.at_us) / 1000) as u32;
            request.timeout_ms = request.timeout_ms.saturating_sub(waited_ms);
            (tag, request)
        });
        let requests = seated.collect();
        if self.waiting.is_empty() {
            self.waiting.shrink_to(SEATS);
        }
        Some((requests, seats))
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::{Address, Operation};
    use edgeward_topology::NodeId;

    use super::*;

    /// Offers calls for these partitions, and says how many were let in.
    fn offer(lobby: &mut Lobby, partitions: impl Iterator<Item = u32>, now_us: u64) -> usize {
        let (address, operation) = (Address::root(), Operation::Locate);
        let request = Request { address, origin: NodeId(0), timeout_ms: 1000, operation };
        let enter = |partition: u32| {
            let arrival = lobby.let_in(&partition.to_le_bytes(), now_us)?;
            lobby.push(arrival, 0, request.clone());
            Some(())
        };
        partitions.filter_map(enter).count()
    }

    /// A queue that has stood for a second, with 1,000 calls that have waited for `wait_us`.
    fn standing(partitions: impl Iterator<Item = u32>, wait_us: u64) -> (Lobby, u64) {
        let mut lobby = Lobby::new();
        offer(&mut lobby, partitions.take(1000), 0);
        lobby.waiting.iter_mut().for_each(|(arrival, ..)| arrival.at_us = 1_000_000);
        (lobby, 1_000_000 + wait_us)
    }

    #[test]
    fn a_burst_waits_for_seats_and_is_not_refused() {
        let mut lobby = Lobby::new();
        assert_eq!(offer(&mut lobby, 0..5000, 1_000_000), 5000);
        let (requests, seats) = lobby.take(1_000_000).unwrap();
        assert_eq!(requests.len(), SEATS);
        assert!(lobby.take(1_000_000).is_none());
        assert_eq!(offer(&mut lobby, 0..10, 1_100_000), 10);
        drop(seats);
        assert_eq!(lobby.take(1_100_000).unwrap().0[0].1.timeout_ms, 900);
    }

    #[test]
    fn a_standing_queue_refuses_its_hot_partition_first_and_then_all() {
        let (mut lobby, now_us) = standing(std::iter::repeat(7), 15_000);
        assert_eq!(offer(&mut lobby, [7; 10].into_iter(), now_us), 0);
        assert_eq!(offer(&mut lobby, 8..18, now_us + 50_000), 10);
        let (mut lobby, now_us) = standing(0.., 15_000);
        assert_eq!(offer(&mut lobby, 0..10, now_us), 10);
        assert_eq!(offer(&mut lobby, 0..10, now_us + 15_000), 0);
    }
}
