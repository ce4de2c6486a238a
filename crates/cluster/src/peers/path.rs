//! The path by which one peer's frames reach this node.
//!
//! Only the receiver knows which path works, so it chooses, and tells the sender in each frame. When the
//! path falls silent, the sender probes every path that it has, and the receiver takes the first that
//! arrives. The sender goes on probing the usual path, and the receiver returns to it once it has been
//! good for a while. That while grows with each outage, as in BGP's route flap damping.

use std::time::Duration;

use edgeward_schema::Hearing;
use edgeward_topology::NodeId;

use crate::time::{Instant, ms};
use crate::timeouts::SLOW_HEARTBEAT;

/// An outage holds the detour for this many times its own length, of which only the start counts.
const HOLD_PER_OUTAGE: u32 = 4;
/// No hold is longer, and a link that has been good for this long is forgiven its past.
const LONGEST_HOLD: Duration = ms(60_000);

/// How a frame came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// On a connection from its sender.
    Direct,
    /// Through a gateway, which is the usual path between strangers.
    Relayed,
    /// Round a bad link, by way of this node.
    Detour(NodeId),
}

#[derive(Default)]
pub(super) struct Path {
    detour: Option<Detour>,
    /// When a frame last came by the chosen path.
    heard_at: Option<Instant>,
    is_broken: bool,
    /// For how long the usual path must be good, and when the outage that last raised that ended.
    hold: (Duration, Instant),
}

#[derive(Clone, Copy)]
struct Detour {
    via: NodeId,
    since: Instant,
    /// The first and the last arrival in the usual path's latest run with no gap.
    usual_run: Option<(Instant, Instant)>,
}

impl Path {
    /// What the sender is told.
    pub(super) fn hearing(&self) -> Hearing {
        match self.detour {
            _ if self.is_broken => Hearing::Nothing,
            Some(detour) => Hearing::Through(detour.via),
            None => Hearing::AsUsual,
        }
    }

    pub(super) fn heard_at(&self) -> Option<Instant> {
        self.heard_at
    }

    pub(super) fn is_broken(&self) -> bool {
        self.is_broken
    }

    pub(super) fn give_up(&mut self) {
        self.is_broken = true;
    }

    /// Nobody monitors the link any more, so nobody would notice that a detour had failed.
    pub(super) fn forget(&mut self) {
        (self.detour, self.is_broken) = (None, false);
    }

    /// Returns whether the frame came by the chosen path. A longer silence than `gap` is an outage.
    pub(super) fn hear(&mut self, route: Route, gap: Duration, now: Instant) -> bool {
        let via = match route {
            Route::Direct | Route::Relayed => None,
            Route::Detour(via) => Some(via),
        };
        if via != self.detour.map(|detour| detour.via) {
            let is_free = self.is_broken || self.heard_at.is_none_or(|at| now - at > gap);
            if !is_free && (via.is_some() || !self.has_usual_path_recovered(gap, now)) {
                return false;
            }
            let since = self.detour.map_or(now, |detour| detour.since);
            self.detour = via.map(|via| Detour { via, since, usual_run: None });
        }
        (self.heard_at, self.is_broken) = (Some(now), false);
        true
    }

    /// Notes a frame that came by the usual path during a detour.
    fn has_usual_path_recovered(&mut self, gap: Duration, now: Instant) -> bool {
        let detour = self.detour.as_mut().expect("the usual path is not the chosen one");
        let good_since = match detour.usual_run {
            Some((first, last)) if now - last <= gap => first,
            // A frame that merely lost a race with its detour ends an outage of next to no length.
            run => {
                let outage = (now - run.map_or(detour.since, |(_, last)| last)).min(SLOW_HEARTBEAT);
                let (before, ended_at) = self.hold;
                let before =
                    if now - ended_at < LONGEST_HOLD * 2 { before } else { Duration::ZERO };
                self.hold = ((before + outage * HOLD_PER_OUTAGE).min(LONGEST_HOLD), now);
                now
            }
        };
        detour.usual_run = Some((good_since, now));
        now - good_since >= self.hold.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = ms(80);
    const DETOUR: Route = Route::Detour(NodeId(7));

    /// Frames come by `routes` every 40 ms. Returns how long it took for the path to be the usual one.
    fn run(path: &mut Path, now: &mut Instant, routes: &[Route], span_ms: u64) -> Option<Duration> {
        let (start, mut took) = (*now, None);
        for _ in 0..span_ms / 40 {
            *now = *now + ms(40);
            routes.iter().for_each(|route| _ = path.hear(*route, GAP, *now));
            took = took.or((path.hearing() == Hearing::AsUsual).then(|| *now - start));
        }
        took
    }

    #[test]
    fn each_outage_holds_the_detour_for_longer_until_the_link_is_forgiven() {
        let (mut path, mut now) = (Path::default(), Instant(0));
        let mut flap = |good_ms| {
            path.give_up();
            assert_eq!(run(&mut path, &mut now, &[DETOUR], 800), None);
            run(&mut path, &mut now, &[DETOUR, Route::Direct], good_ms).map(|it| it.as_secs())
        };
        assert_eq!([flap(20_000), flap(200_000), flap(20_000)], [Some(3), Some(6), Some(3)]);
    }

    #[test]
    fn a_detour_that_only_won_a_race_is_dropped_at_once() {
        let (mut path, now) = (Path::default(), Instant(0));
        path.give_up();
        assert!(path.hear(DETOUR, GAP, now) && path.hear(Route::Direct, GAP, now));
        assert_eq!(path.hearing(), Hearing::AsUsual);
    }

    #[test]
    fn a_detour_that_fails_gives_way_to_any_path_that_works() {
        let (mut path, mut now) = (Path::default(), Instant(0));
        run(&mut path, &mut now, &[DETOUR], 2000);
        assert!(!path.hear(Route::Detour(NodeId(8)), GAP, now));
        assert_eq!(run(&mut path, &mut now, &[Route::Direct], 400), Some(ms(120)));
    }
}
