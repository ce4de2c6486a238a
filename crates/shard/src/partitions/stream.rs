//! Finds how much of a peer's grant the link, the two threads and this node's disk have room for.
//!
//! After each turn's snapshots the sender sends a mark, which waits wherever they do: for its own sync, on the link,
//! for the receiver's thread, and for the receiver's sync. The receiver then sends it back. The window of bytes that may
//! be under way grows while marks return promptly, and shrinks when they do not, as in LEDBAT (RFC 6817).
//! A lost mark needs no timer, since some snapshots are sent whatever the window, and the next mark covers it.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_schema::{PeerMessage, StreamMark};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

/// What a mark may take besides the round trip and the receiver's sync. A write meets a part of its queues.
const TARGET: Duration = ms(20);
/// By then the window of a stream that has sent nothing says little.
const LAPSES_AFTER: Duration = ms(1000);
const MOST_HELD: usize = 1024;

/// The snapshots that this node sends to one peer.
pub(super) struct Stream {
    since: Instant,
    marked_at: Instant,
    /// The bytes that have been sent, that a mark has followed, and that the peer has stored.
    sent: u64,
    marked: u64,
    stored: u64,
    window: u64,
}

/// Marks and their answers, each of which waits for the log to be synced up to some point.
#[derive(Default)]
pub(super) struct HeldMarks(VecDeque<(Lsn, NodeId, PeerMessage)>);

impl Stream {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, marked_at: since, sent: 0, marked: 0, stored: 0, window: 0 }
    }

    /// Whether more may leave, if the window may be overdrawn by `advance`.
    pub(super) fn has_room(&self, advance: u64) -> bool {
        self.sent - self.stored < self.window + advance
    }

    pub(super) fn has_lapsed(&self, now: Instant) -> bool {
        now - self.marked_at > LAPSES_AFTER
    }

    pub(super) fn on_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// The mark for what has been sent since the last.
    pub(super) fn mark(&mut self, now: Instant) -> Option<StreamMark> {
        let is_due = std::mem::replace(&mut self.marked, self.sent) < self.sent;
        self.marked_at = if is_due { now } else { self.marked_at };
        is_due.then_some(StreamMark { bytes: self.sent, sent_us: now.0 })
    }

    /// A mark has come back, which may be of an earlier stream or run.
    pub(super) fn on_stored(
        &mut self,
        mark: StreamMark,
        round_trip: Duration,
        most: u64,
        now: Instant,
    ) {
        let sent_at = Instant(mark.sent_us);
        if !(self.since..=now).contains(&sent_at)
            || !(self.stored + 1..=self.marked).contains(&mark.bytes)
        {
            return;
        }
        let spare = 1.0 - (now - sent_at).saturating_sub(round_trip).div_duration_f32(ms(crate::probe::sw("target", TARGET.as_millis() as u32).into()));
        // A window that is not used has not been tried.
        if spare < 0.0 || 2 * (self.sent - self.stored) >= self.window {
            let change = spare.max(-1.0) / 2.0 * (mark.bytes - self.stored) as f32;
            self.window = self.window.saturating_add_signed(change as i64).min(most);
        }
        self.stored = mark.bytes;
    }
}

impl HeldMarks {
    pub(super) fn push(&mut self, through: Lsn, to: NodeId, message: PeerMessage) {
        if self.0.len() < MOST_HELD {
            self.0.push_back((through, to, message));
        }
    }

    pub(super) fn pop(&mut self, synced: Lsn) -> Option<(NodeId, PeerMessage)> {
        self.0.pop_front_if(|it| it.0 <= synced).map(|(_, to, message)| (to, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: u64 = 64 << 10;

    /// Sends for 4 s through a queue that drains at `rate`, with a piece every 10 ms whatever the window.
    /// Returns the bytes a second, and the longest wait in the queue, of the last second.
    fn run(rate: u64, round_trip: Duration, is_lost: impl Fn(u64) -> bool) -> (u64, Duration) {
        let (mut stream, mut marks) = (Stream::new(Instant(0)), VecDeque::new());
        let (mut free_at, mut sent, mut longest) = (Instant(0), 0, Duration::ZERO);
        for turn in 0..4000 {
            let now = Instant(0) + ms(turn);
            if turn == 3000 {
                (sent, longest) = (0, Duration::ZERO);
            }
            while let Some((_, mark)) = marks.pop_front_if(|(at, _)| *at <= now) {
                stream.on_stored(mark, round_trip, 8 << 20, now);
            }
            let mut is_on_floor = turn % 10 == 0;
            while std::mem::take(&mut is_on_floor) || stream.has_room(0) {
                stream.on_sent(PIECE as usize);
                free_at = free_at.max(now) + Duration::from_micros(PIECE * 1_000_000 / rate);
                (sent, longest) = (sent + PIECE, longest.max(free_at - now));
            }
            let mark = stream.mark(now).filter(|_| !is_lost(turn));
            marks.extend(mark.map(|it| (free_at + round_trip, it)));
        }
        (sent, longest)
    }

    #[test]
    fn it_fills_a_path_of_any_rate_and_keeps_its_queue_short() {
        for (rate, round_trip) in [(12_000_000, 2), (100_000_000, 50), (1_000_000_000, 2)] {
            for (lost_one_in, percent) in [(u64::MAX, 90), (3, 50)] {
                let (sent, wait) = run(rate, ms(round_trip), |turn| turn % lost_one_in == 1);
                assert!(
                    sent > rate / 100 * percent && wait < 2 * TARGET,
                    "{sent} of {rate}, {wait:?}"
                );
            }
        }
    }

    #[test]
    fn a_mark_of_an_earlier_stream_opens_no_window() {
        let mut stream = Stream::new(Instant(1000));
        stream.on_sent(500);
        let own = stream.mark(Instant(1000)).expect("something was sent");
        for mark in [StreamMark { sent_us: 999, ..own }, StreamMark { bytes: 501, ..own }, own] {
            stream.on_stored(mark, ms(2), 1 << 20, Instant(3000));
            assert_eq!(stream.has_room(0), mark == own);
        }
    }
}
