//! Whether a connection still passes bytes.
//!
//! **Whoever is sent frames sends something back on the same connection, so one that stays
//! unanswered is replaced.** TCP cannot tell: a proxy's kernel acknowledges what never goes further.

use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// Silence is counted in these, and not by the clock, so that this node's own pause is just one.
pub(super) const BEAT: Duration = Duration::from_secs(2);
const BEATS_UNTIL_HUNG: u32 = 5;
const BEATS_UNTIL_IDLE: u32 = 300;

/// All connections beat together, so that they wake the thread once. Beats are at least half of one apart.
pub(super) fn next_beat() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let beats = (ORIGIN.elapsed() + BEAT / 2).as_millis() / BEAT.as_millis() + 1;
    *ORIGIN + BEAT * beats as u32
}

/// What has happened on a connection since the last beat.
#[derive(Default)]
pub(super) struct Traffic {
    pub(super) sent_frames: AtomicBool,
    pub(super) read_frames: AtomicBool,
    pub(super) read_anything: AtomicBool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Sound,
    /// Frames came, and none has gone back in that beat or the next. A slow heartbeat would have.
    OwesReceipt,
    Hung,
    Idle,
}

#[derive(Default)]
pub(super) struct Pulse {
    unanswered_beats: u32,
    idle_beats: u32,
    owes_answer: bool,
}

impl Pulse {
    pub(super) fn beat(&mut self, traffic: &Traffic) -> Verdict {
        let [sent, read, heard] =
            [&traffic.sent_frames, &traffic.read_frames, &traffic.read_anything]
                .map(|it| it.swap(false, Relaxed));
        let is_unanswered = !heard && (sent || self.unanswered_beats > 0);
        self.unanswered_beats = if is_unanswered { self.unanswered_beats + 1 } else { 0 };
        self.idle_beats = if sent || read { 0 } else { self.idle_beats + 1 };
        let is_overdue = self.owes_answer && !sent;
        self.owes_answer = read && !sent && !is_overdue;
        if self.idle_beats >= BEATS_UNTIL_IDLE {
            Verdict::Idle
        } else if self.unanswered_beats >= BEATS_UNTIL_HUNG {
            Verdict::Hung
        } else if is_overdue {
            Verdict::OwesReceipt
        } else {
            Verdict::Sound
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beat(pulse: &mut Pulse, flags: [bool; 3]) -> Verdict {
        let [sent_frames, read_frames, read_anything] = flags.map(AtomicBool::new);
        pulse.beat(&Traffic { sent_frames, read_frames, read_anything })
    }

    #[test]
    fn heartbeats_that_are_three_seconds_apart_call_for_no_receipt() {
        let mut pulse = Pulse::default();
        for flags in [[false, true, true], [true, false, false], [true; 3]].repeat(9) {
            assert_eq!(beat(&mut pulse, flags), Verdict::Sound);
        }
    }

    #[test]
    fn connections_that_open_at_any_time_beat_together() {
        let first = next_beat();
        std::thread::sleep(Duration::from_millis(3));
        assert_eq!((next_beat() - first).as_nanos() % BEAT.as_nanos(), 0);
    }

    #[test]
    fn receipts_keep_a_one_way_connection_and_are_not_answered() {
        let (mut sender, mut receiver) = (Pulse::default(), Pulse::default());
        for _ in 0..BEATS_UNTIL_IDLE {
            assert_eq!(beat(&mut receiver, [false, true, true]), Verdict::Sound);
            assert_eq!(beat(&mut sender, [true, false, false]), Verdict::Sound);
            assert_eq!(beat(&mut receiver, [false, true, true]), Verdict::OwesReceipt);
            assert_eq!(beat(&mut sender, [true, false, true]), Verdict::Sound);
        }
        for _ in 1..BEATS_UNTIL_IDLE {
            assert_eq!(beat(&mut sender, [false, false, true]), Verdict::Sound);
        }
        assert_eq!(beat(&mut sender, [false; 3]), Verdict::Idle);
    }
}
