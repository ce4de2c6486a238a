//! Whether a connection still passes bytes.
//!
//! **Whoever is sent frames sends something back on the same connection, so one that stays
//! unanswered is replaced.** TCP cannot tell: a proxy's kernel acknowledges what never goes further.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Silence is counted in these, and not by the clock, so that this node's own pause is just one.
pub(super) const BEAT: Duration = Duration::from_secs(2);
const BEATS_UNTIL_HUNG: u32 = 5;
const BEATS_UNTIL_IDLE: u32 = 300;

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
    /// Frames came, and none went back.
    OwesReceipt,
    Hung,
    Idle,
}

#[derive(Default)]
pub(super) struct Pulse {
    unanswered_beats: u32,
    idle_beats: u32,
}

impl Pulse {
    pub(super) fn beat(&mut self, traffic: &Traffic) -> Verdict {
        let [sent, read, heard] =
            [&traffic.sent_frames, &traffic.read_frames, &traffic.read_anything]
                .map(|it| it.swap(false, Relaxed));
        let is_unanswered = !heard && (sent || self.unanswered_beats > 0);
        self.unanswered_beats = if is_unanswered { self.unanswered_beats + 1 } else { 0 };
        self.idle_beats = if sent || read { 0 } else { self.idle_beats + 1 };
        if self.idle_beats >= BEATS_UNTIL_IDLE {
            Verdict::Idle
        } else if self.unanswered_beats >= BEATS_UNTIL_HUNG {
            Verdict::Hung
        } else if read && !sent {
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
    fn receipts_keep_a_one_way_connection_and_are_not_answered() {
        let (mut sender, mut receiver) = (Pulse::default(), Pulse::default());
        for _ in 0..2 * BEATS_UNTIL_IDLE {
            assert_eq!(beat(&mut receiver, [false, true, true]), Verdict::OwesReceipt);
            assert_eq!(beat(&mut sender, [true, false, true]), Verdict::Sound);
        }
        for _ in 1..BEATS_UNTIL_IDLE {
            assert_eq!(beat(&mut sender, [false, false, true]), Verdict::Sound);
        }
        assert_eq!(beat(&mut sender, [false; 3]), Verdict::Idle);
    }
}
