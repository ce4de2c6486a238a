//! What a node knows about the wave of elections that a failure has set off.

use std::time::Duration;

use edgeward_cluster::{Instant, ms};

/// What each replica that a failure hits adds to a storm.
const PER_REPLICA: Duration = Duration::from_micros(60);
const LONGEST_FORECAST: Duration = ms(2000);
/// A storm lasts this long after the node last had work left over, since its peers have too.
const TAIL: Duration = ms(100);
/// On a slow machine it lasts up to this many times longer. Then lost messages must be repeated,
/// however busy the node stays.
const MOST_OVERRUN: u32 = 40;
/// One storm can follow another without end, so none puts off a resend or an election for longer.
const LONGEST_HOLD: Duration = ms(4000);

/// While a storm lasts, an answer that is late is only queued. So nothing is resent, no second
/// successor campaigns, and whatever no request waits for is put off.
#[derive(Default)]
pub(crate) struct Storm {
    until: Instant,
    limit: Instant,
    /// Whether the last turn left some of the storm's work undone.
    is_behind: bool,
}

impl Storm {
    /// When the node expects to have worked through it.
    pub(crate) fn until(&self) -> Instant {
        self.until
    }

    pub(crate) fn is_on(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Until when it puts off something that has waited since `since`.
    pub(crate) fn holds_until(&self, since: Instant) -> Instant {
        self.until.min(since + LONGEST_HOLD)
    }

    /// Counts a replica that has lost its leader, or a leader that has lost a zone.
    pub(crate) fn add_replica(&mut self, now: Instant) {
        if now >= self.until {
            (self.until, self.limit) = (now, now);
        }
        self.until = self.until.max((self.until + PER_REPLICA).min(now + LONGEST_FORECAST));
        self.limit = self.until.max(self.limit + PER_REPLICA * MOST_OVERRUN);
    }

    /// Keeps a storm going for as long as the node is behind with it.
    pub(crate) fn note_turn(&mut self, now: Instant, has_work_left: bool) {
        self.is_behind = has_work_left && (self.is_behind || now < self.until);
        if self.is_behind {
            self.extend(now);
        }
    }

    /// Keeps it going too while another node is still campaigning for its share.
    pub(crate) fn note_candidate(&mut self, now: Instant) {
        if now < self.until {
            self.extend(now);
        }
    }

    fn extend(&mut self, now: Instant) {
        self.until = self.until.max(self.limit.min(now + TAIL));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_prolongs_a_storm_but_not_for_ever_and_starts_none() {
        let (mut storm, start) = (Storm::default(), Instant(1_000_000));
        storm.note_turn(start, true);
        assert!(storm.until() <= start);
        (0..1000).for_each(|_| storm.add_replica(start));
        assert_eq!(storm.until(), start + PER_REPLICA * 1000);
        storm.note_turn(start, true);
        (0..200).for_each(|turn| storm.note_turn(start + ms(150) * turn, true));
        assert_eq!(storm.until(), start + PER_REPLICA * 1000 * MOST_OVERRUN);
    }
}
