//! The node's own phase, and the health that it tells its peers of.

use std::time::Duration;

use edgeward_schema::Health;

use crate::report::Phase;
use crate::time::{Instant, ms};
use crate::timeouts::STALL;

/// A leaving node stays this long after its last handoff, to redirect those who come late.
const LINGER: Duration = ms(300);

/// How much of its reserve a node's disk has left, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    /// All of it, and as much again.
    Ample,
    /// All of it. What it has besides is kept for servers: to a player's writes it is low.
    Tight,
    /// The node goes on, but writes that grow the state must find their quorum without it.
    Low,
    /// The same, but it steps aside while the zone can do without it and has nothing to delete.
    Scarce,
    /// The node steps aside as if it were dead.
    Exhausted,
}

/// Invariant: an untrusted node stays untrusted, and a node that has stopped never votes again.
pub(crate) struct Lifecycle {
    phase: Phase,
    health: Health,
    room: Room,
    /// Whether its room is scarce, and the zone can do without it.
    is_spared: bool,
    disk_is_stalled: bool,
    /// When the disks of its neighbours were last seen to stall together with its own.
    shared_stall_at: Option<Instant>,
    /// When a leaving node last led anything.
    led_at: Instant,
    /// Whether it has stopped voting for good.
    is_stopped: bool,
    may_lack_catalog: bool,
}

impl Lifecycle {
    pub(crate) fn new() -> Self {
        Self {
            phase: Phase::Checking,
            health: Health::Unwell,
            room: Room::Ample,
            is_spared: false,
            disk_is_stalled: false,
            shared_stall_at: None,
            led_at: Instant::default(),
            is_stopped: false,
            may_lack_catalog: false,
        }
    }

    pub(crate) fn check_invariants(&self) {
        match self.phase {
            Phase::Checking => assert!(self.health == Health::Unwell && !self.is_stopped),
            Phase::Serving => assert!(self.health != Health::Leaving && !self.is_stopped),
            Phase::Leaving | Phase::Left | Phase::Untrusted(_) => {}
        }
    }

    pub(crate) fn phase(&self) -> &Phase {
        &self.phase
    }

    pub(crate) fn health(&self) -> Health {
        self.health
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub(crate) fn room(&self) -> Room {
        self.room
    }

    pub(crate) fn is_out_of_room(&self) -> bool {
        self.room == Room::Exhausted
    }

    pub(crate) fn disk_is_stalled(&self) -> bool {
        self.disk_is_stalled
    }

    pub(crate) fn takes_requests(&self, now: Instant) -> bool {
        match self.phase {
            Phase::Serving => self.health != Health::Unwell,
            Phase::Leaving => self.health != Health::Unwell && now - self.led_at < LINGER,
            Phase::Checking | Phase::Left | Phase::Untrusted(_) => false,
        }
    }

    pub(crate) fn may_lack_catalog(&self) -> bool {
        self.may_lack_catalog
    }

    pub(crate) fn set_may_lack_catalog(&mut self, may_lack: bool) {
        self.may_lack_catalog = may_lack;
    }

    pub(crate) fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    pub(crate) fn set_spared(&mut self, is_spared: bool) {
        self.is_spared = is_spared;
    }

    pub(crate) fn begin_serving(&mut self) {
        assert_eq!(self.phase, Phase::Checking);
        self.phase = Phase::Serving;
    }

    pub(crate) fn leave(&mut self, now: Instant) {
        match self.phase {
            Phase::Checking => (self.phase, self.is_stopped) = (Phase::Left, true),
            Phase::Serving => (self.phase, self.led_at) = (Phase::Leaving, now),
            Phase::Leaving | Phase::Left | Phase::Untrusted(_) => {}
        }
    }

    /// Returns whether a leaving node has led nothing for long enough to stop.
    pub(crate) fn has_lingered(&mut self, is_leading: bool, now: Instant) -> bool {
        if is_leading && self.health != Health::Unwell {
            self.led_at = now;
        }
        now - self.led_at >= LINGER
    }

    /// Ends a leaving node's voting. Returns whether that is news.
    pub(crate) fn stop(&mut self) -> bool {
        self.phase == Phase::Leaving && !std::mem::replace(&mut self.is_stopped, true)
    }

    pub(crate) fn finish(&mut self) {
        self.set_unless_untrusted(Phase::Left);
    }

    pub(crate) fn distrust(&mut self, why: String) {
        self.set_unless_untrusted(Phase::Untrusted(why));
    }

    /// The part of `disk_wait` that counts towards a stall. While its neighbours' disks stall too,
    /// none of them could take over, and stepping aside would only cause elections once they recover.
    /// After a few seconds it all counts, so that other zones can take over.
    pub(crate) fn own_share_of(
        &mut self,
        disk_wait: Duration,
        is_shared: bool,
        now: Instant,
    ) -> Duration {
        if is_shared {
            self.shared_stall_at = Some(now);
        }
        let excused_until =
            self.shared_stall_at.filter(|_| disk_wait < STALL * 5 && !self.disk_is_stalled);
        excused_until.map_or(disk_wait, |until| disk_wait.min(now - until))
    }

    /// `disk_wait` is how long the disk has kept the node waiting. A stall is only declared once that
    /// is over the usual limit by `margin`, and never with no margin, which is given just after the
    /// node itself stood still. Returns whether the health has changed.
    pub(crate) fn check_health(&mut self, disk_wait: Duration, margin: Option<Duration>) -> bool {
        self.disk_is_stalled = margin.is_some_and(|margin| disk_wait > STALL + margin)
            || self.disk_is_stalled && disk_wait > STALL;
        let health = match self.phase {
            _ if self.disk_is_stalled || self.is_stopped => Health::Unwell,
            _ if self.is_out_of_room() || self.is_spared => Health::Unwell,
            Phase::Serving => Health::Well,
            Phase::Leaving => Health::Leaving,
            Phase::Checking | Phase::Left | Phase::Untrusted(_) => Health::Unwell,
        };
        health != std::mem::replace(&mut self.health, health)
    }

    fn set_unless_untrusted(&mut self, phase: Phase) {
        if !matches!(self.phase, Phase::Untrusted(_)) {
            self.phase = phase;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serving() -> Lifecycle {
        let mut lifecycle = Lifecycle::new();
        lifecycle.begin_serving();
        assert!(lifecycle.check_health(Duration::ZERO, Some(Duration::ZERO)));
        lifecycle
    }

    #[test]
    fn a_stall_needs_the_margin_to_begin_and_not_to_last() {
        let (mut node, margin) = (serving(), Some(ms(500)));
        assert!(!node.check_health(ms(1200), margin));
        assert!(!node.check_health(ms(9000), None), "the node itself stood still");
        assert!(node.check_health(ms(1600), margin) && !node.takes_requests(Instant(0)));
        assert!(!node.check_health(ms(1200), margin));
        assert!(node.check_health(ms(10), margin) && node.takes_requests(Instant(0)));
    }

    #[test]
    fn a_leaving_node_lingers_after_its_last_handoff() {
        let (mut node, start) = (serving(), Instant(0));
        node.leave(start);
        assert!(!node.has_lingered(true, start + LINGER));
        assert!(node.takes_requests(start + LINGER));
        assert!(node.has_lingered(false, start + LINGER * 2));
        assert!(!node.takes_requests(start + LINGER * 2));
        assert!(node.stop() && !node.stop());
    }

    #[test]
    fn nothing_clears_distrust() {
        let mut node = serving();
        node.distrust("old".into());
        node.distrust("damaged".into());
        node.leave(Instant(0));
        node.finish();
        assert_eq!(*node.phase(), Phase::Untrusted("old".into()));
    }
}
