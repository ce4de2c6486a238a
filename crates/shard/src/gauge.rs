//! Measures the node's [`Pressure`].
//!
//! Routine work adds to the delay that sets the clients' window. If only the clients were held back by
//! that delay, a wave of handoffs would keep its pace and the clients would fail. So what is spare falls
//! with the window, and faster than it does.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_cluster::{Instant, PeerChange, Pressure, View, ms};
use edgeward_topology::ZoneId;

use crate::background::Background;

/// Everything is spare from this window on, which is a delay of 10 ms.
const WIDE_WINDOW: f32 = 4000.0;
/// Some routine work always goes on, or a pin would stay undone for as long as the load lasts.
const LEAST_SPARE: f32 = 1.0 / 32.0;
/// A node that serves fewer requests a second than this delays only the clients of the nodes that it
/// follows, if there are any. So it always has more to spare.
const FEW_REQUESTS: f32 = 100.0;
const LEAST_SPARE_WITH_FEW_REQUESTS: f32 = 0.25;
/// The window reopens within a few ticks. Routine work that did so too would start its next wave at once.
const GROWTH_PER_SECOND: f32 = 0.2;
/// The work and the requests that a storm, or a neighbour that stops, leaves behind go on for about this long.
const AFTERMATH: Duration = ms(3000);
/// By then the clients of a zone that has gone or come back have moved their load between streams.
const LOAD_SHIFTS_FOR: Duration = ms(10_000);
/// Starved nodes catch their breath as soon as they ration, but would lose it again at once.
const SHORTAGE_LASTS: Duration = ms(10_000);
/// Rationing shortens the node's delays. A ration that followed them all the way would let the whole load back in.
const LEAST_RATION: Duration = ms(500);

/// What a shard has seen since its last tick.
struct Readings {
    window: u32,
    /// The requests a second that it has lately served.
    rate: f32,
    /// Whether a peer's failure or return has given it more elections and handoffs than a turn takes.
    has_storm: bool,
    /// Whether its replicas are replacing a lost disk.
    has_repairs: bool,
}

#[derive(Default)]
pub(crate) struct Gauge {
    last: Pressure,
    measured_at: Instant,
    recovering_until: Instant,
    /// The zones that have gone dark, and of which no node has come up since.
    dark: BTreeSet<ZoneId>,
}

impl Gauge {
    pub(crate) fn on_peer_changed(&mut self, change: PeerChange, view: View) {
        let Some(zone) = view.zone_of(change.node) else { return };
        let is_news = match change.up {
            true => self.dark.remove(&zone),
            false => view.is_dark(zone) && self.dark.insert(zone),
        };
        if is_news {
            self.recovering_until = view.now() + LOAD_SHIFTS_FOR;
        }
    }

    pub(crate) fn measure(
        &mut self,
        window: u32,
        has_backlog: bool,
        background: &Background,
        view: View,
    ) -> Pressure {
        let readings = &Readings {
            window,
            rate: background.request_rate(),
            has_storm: has_backlog && background.is_after_failure(view.now()),
            has_repairs: background.disks_under_repair(view).next().is_some(),
        };
        let (now, peers) = (view.now(), view.peers());
        let mut zone = view.topology().zone(view.zone()).nodes.iter();
        if readings.has_storm || zone.any(|it| peers.is_leaving(*it) && peers.is_node_up(*it)) {
            self.recovering_until = self.recovering_until.max(now + AFTERMATH);
        }
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        // A node that steps aside hands its leaders off for its clients' sake.
        let spare = if view.is_stepping_aside() {
            1.0
        } else {
            spare(self.last.spare(), elapsed, readings)
        };
        let ration = ration(readings, view);
        self.last = Pressure::new(spare, now < self.recovering_until, ration);
        self.last
    }
}

fn spare(before: f32, elapsed: Duration, readings: &Readings) -> f32 {
    let least =
        if readings.rate < FEW_REQUESTS { LEAST_SPARE_WITH_FEW_REQUESTS } else { LEAST_SPARE };
    let grown = before + GROWTH_PER_SECOND * elapsed.as_secs_f32();
    (readings.window as f32 / WIDE_WINDOW).powi(2).min(grown).clamp(least, 1.0)
}

/// Whether the node itself has lately been late again and again.
pub(crate) fn is_starved(view: View) -> bool {
    view.is_short_of_cpu(view.me().node)
        && view.peers().own_pauses().on_time_for(view.now()) < SHORTAGE_LASTS
}

/// Whatever a node starts is work for the members of its groups too. If most of its peers are late, they
/// probably share its cores, and the time that it has to spare is theirs.
fn ration(readings: &Readings, view: View) -> Option<Duration> {
    let peers = || view.peers().monitored().filter(|it| it.is_up).map(|it| it.node);
    let are_most_late =
        || 2 * peers().filter(|it| view.is_short_of_cpu(*it)).count() > peers().count();
    let must_ration = readings.has_repairs && is_starved(view)
        || peers().any(|it| view.load(it).is_behind_with_repairs)
            && (is_starved(view) || are_most_late());
    must_ration.then(|| LEAST_RATION.max(view.margin(&[]) / 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_spare_falls_with_the_window_at_once_and_recovers_slowly() {
        let after = |before, elapsed_ms, window, rate| {
            let readings = Readings { window, rate, has_storm: false, has_repairs: false };
            (64.0 * spare(before, ms(elapsed_ms), &readings)) as u32
        };
        assert_eq!([4000, 2000, 128].map(|window| after(1.0, 20, window, 5000.0)), [64, 16, 2]);
        assert_eq!([160, 10_000].map(|time| after(LEAST_SPARE, time, 16_384, 5000.0)), [4, 64]);
        assert_eq!(after(1.0, 20, 128, 10.0), 16);
    }
}
