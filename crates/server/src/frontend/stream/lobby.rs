//! Where one stream's requests wait while the node has more than it can do.
//!
//! A stream may have only so many requests in the node's queue, and only so many bytes on their way
//! to its log. Those queues then stay short, and streams take turns in them however much each
//! sends. The rest wait here, where partitions take turns. A call that would wait too long is
//! refused before any work is spent on it.

use std::sync::Arc;

use edgeward_node::Request;
use edgeward_turns::Turns;
use tokio::sync::Semaphore;

use crate::handle::{Seats, payload};

/// How many of a stream's requests may be in the node's queue.
const SEATS: usize = 512;
/// How many of its bytes may be there or in a log that is not synced. The last request may go over.
const LUGGAGE_BYTES: usize = 512 << 10;
/// A call is refused if those ahead of it have waited for longer.
const LONGEST_WAIT_US: u64 = 25_000;
/// A queue that has stood for less than this is a burst or a pause, and is left to drain.
const BURST_US: u64 = 150_000;

pub(super) struct Lobby {
    seats: Arc<Semaphore>,
    luggage: Arc<Semaphore>,
    /// Those for whom there is room, and their bytes.
    party: (Vec<(u64, Request)>, usize),
    waiting: Turns<(u64, Request)>,
    /// When the queue was last found empty by a call.
    clear_at_us: u64,
    refused_at_us: Option<u64>,
}

impl Lobby {
    pub(super) fn new() -> Self {
        Self {
            seats: Arc::new(Semaphore::new(SEATS)),
            luggage: Arc::new(Semaphore::new(LUGGAGE_BYTES)),
            party: (Vec::new(), 0),
            waiting: Turns::default(),
            clear_at_us: 0,
            refused_at_us: None,
        }
    }

    /// Decides on a call, by the hash of its partition's name.
    pub(super) fn lets_in(&mut self, partition: u64, now_us: u64) -> bool {
        if self.waiting.is_empty() {
            // A queue that refusals have emptied is no sign that the overload has passed.
            if self.refused_at_us.is_none_or(|at_us| now_us - at_us > BURST_US) {
                self.clear_at_us = now_us;
            }
            return true;
        }
        let is_refused = now_us - self.clear_at_us > BURST_US
            && self.waiting.wait_us(partition, now_us) > LONGEST_WAIT_US;
        if is_refused {
            self.refused_at_us = Some(now_us);
        }
        !is_refused
    }

    /// The connection's quota bounds how many are pushed.
    pub(super) fn push(&mut self, partition: u64, tag: u64, request: Request, now_us: u64) {
        if self.waiting.is_empty() && self.has_room() {
            self.seat(tag, request);
        } else {
            self.waiting.push(partition, (tag, request), now_us);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Resolves once there is room for one more.
    pub(super) async fn room_freed(&self) {
        drop((self.luggage.acquire().await, self.seats.acquire().await));
    }

    /// As many tagged requests as there is room for, and the room that they take.
    pub(super) fn take(&mut self, now_us: u64) -> Option<(Vec<(u64, Request)>, Seats)> {
        while self.has_room()
            && let Some(((tag, mut request), waited_us)) = self.waiting.pop(now_us)
        {
            request.timeout_ms = request.timeout_ms.saturating_sub((waited_us / 1000) as u32);
            self.seat(tag, request);
        }
        let (requests, bytes) = std::mem::take(&mut self.party);
        let claim = |room: &Arc<Semaphore>, wanted: usize| {
            let count = wanted.min(room.available_permits()) as u32;
            room.clone().try_acquire_many_owned(count).expect("nobody else takes any")
        };
        let count = Some(requests.len()).filter(|count| *count > 0)?;
        let (_in_queue, luggage) = (claim(&self.seats, count), claim(&self.luggage, bytes));
        Some((requests, Seats { _in_queue, luggage }))
    }

    fn has_room(&self) -> bool {
        self.party.0.len() < self.seats.available_permits()
            && self.party.1 < self.luggage.available_permits()
    }

    fn seat(&mut self, tag: u64, request: Request) {
        self.party.1 += payload(&request);
        self.party.0.push((tag, request));
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::{Address, Operation};
    use edgeward_store::Read;
    use edgeward_topology::NodeId;

    use super::*;

    fn request(bytes: usize) -> Request {
        let operation = Operation::Read(Read::Get { key: vec![0; bytes].into() });
        Request { address: Address::root(), origin: NodeId(0), timeout_ms: 1000, operation }
    }

    /// Offers calls for these partitions, each tagged with its own, and says how many were let in.
    fn offer(lobby: &mut Lobby, partitions: impl Iterator<Item = u64>, now_us: u64) -> usize {
        let enter = |partition: &u64| {
            let is_in = lobby.lets_in(*partition, now_us);
            is_in.then(|| lobby.push(*partition, *partition, request(10), now_us)).is_some()
        };
        partitions.filter(enter).count()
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
    fn a_hot_partition_is_refused_while_every_other_goes_ahead_of_it() {
        let mut lobby = Lobby::new();
        offer(&mut lobby, std::iter::repeat_n(7, 5000), 0);
        let first = lobby.take(0);
        assert_eq!(offer(&mut lobby, [7; 10].into_iter(), 200_000), 0);
        assert_eq!(offer(&mut lobby, 8..400, 200_000), 392);
        drop(first);
        let (requests, _) = lobby.take(200_000).unwrap();
        assert_eq!(requests.iter().filter(|(tag, _)| *tag != 7).count(), 392);
    }

    #[test]
    fn a_standing_crowd_has_everybody_refused() {
        let mut lobby = Lobby::new();
        offer(&mut lobby, 0..2000, 0);
        assert_eq!(offer(&mut lobby, 5000..5010, 200_000), 0);
    }

    #[test]
    fn bytes_hold_their_room_after_the_node_has_taken_them() {
        let mut lobby = Lobby::new();
        (0..2).for_each(|tag| lobby.push(7, tag, request(2 * LUGGAGE_BYTES), 0));
        let (requests, seats) = lobby.take(0).unwrap();
        let luggage = { seats }.luggage;
        assert_eq!(requests.len(), 1);
        assert!(lobby.take(0).is_none());
        drop(luggage);
        assert_eq!(lobby.take(0).unwrap().0.len(), 1);
    }
}
