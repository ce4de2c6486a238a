//! Where a partition's requests come from, and whether that calls for a move.
//!
//! A leader moves only to a place that would already have saved its clients more time than the move
//! costs, and asks twice as much after each move that did not pay. The zone is chosen first, among all
//! requests. The site is chosen among those of the leader's own zone. Each choice is a [`Contest`].
//!
//! While a partition has writers, only writes count. Reads can only hasten a writer's run.

mod contest;
mod stakes;
#[cfg(test)]
mod tests;

use std::time::Duration;

use edgeward_schema::{Gain, Gains, Reason};

use edgeward_topology::{SiteId, ZoneId};

use self::contest::Contest;
use self::stakes::{Stakes, after_following, after_leaving, aged, price};
use crate::time::{Instant, ms};
use crate::view::View;

/// A partition belongs to its writers for this long after a write, or after a change of leader.
const WRITERS_STAY: Duration = ms(600_000);

/// Weights fade to a third in this many seconds, unless that would leave too few requests to judge by.
const MEMORY_SECONDS: f32 = 30.0;
const WEIGH_EVERY: Duration = ms(1000);

/// Where one partition's requests have come from since its leader took over.
pub struct Demand {
    since: Instant,
    written_at: Instant,
    weighed_at: Instant,
    /// All requests, fading by time.
    recent: f32,
    /// A digest of the ID of the last write.
    last_write: u32,
    zones: Contest<ZoneId>,
    sites: Contest<SiteId>,
}

impl Demand {
    /// For a leader that takes over at `now`.
    pub fn new(now: Instant) -> Self {
        let (zones, sites) = Default::default();
        Self {
            since: now,
            written_at: now,
            weighed_at: now,
            recent: 0.0,
            last_write: 0,
            zones,
            sites,
        }
    }

    /// What the next leader should know of the moves so far.
    pub fn gains(&self, now: Instant) -> Gains {
        let led_for = now - self.since;
        Gains { zone: aged(self.zones.gain(), led_for), site: aged(self.sites.gain(), led_for) }
    }

    /// Takes over the `gains` of the last leader, which was at `from`. The move has copied `bytes`.
    pub fn inherit(&mut self, gains: Gains, from: SiteId, reason: Reason, bytes: u64, view: View) {
        let is_near = view.topology().site(from).zone == view.zone();
        let followed = |gain| after_following(gain, price(bytes));
        let Gains { zone, site } = match reason {
            Reason::Followed if is_near => Gains { site: followed(gains.site), ..gains },
            Reason::Followed => Gains { zone: followed(gains.zone), ..Gains::default() },
            // Whoever asked knows more than the past does.
            Reason::Asked => Gains::default(),
            _ if from == view.site() => gains,
            _ if is_near => Gains { site: after_leaving(gains.site), ..gains },
            _ => Gains { zone: after_leaving(gains.zone), ..Gains::default() },
        };
        (self.zones, self.sites) = (Contest::after(zone), Contest::after(site));
    }

    /// Whether any request has come from the leader's own site.
    pub fn has_served_own_site(&self) -> bool {
        self.sites.has_served_home()
    }

    /// Recent requests a second.
    pub fn rate(&self, now: Instant) -> f32 {
        let filled = 1.0 - fade(now - self.since).min(0.99);
        self.recent * fade(now - self.weighed_at) / (MEMORY_SECONDS * filled)
    }

    /// Whether the write with this `id` is a retry or a hedge of the last one, and so is not to be counted.
    pub fn is_repeat(&mut self, id: u128) -> bool {
        let digest = [0, 32, 64, 96].into_iter().fold(0, |all, at| all ^ (id >> at) as u32);
        std::mem::replace(&mut self.last_write, digest) == digest
    }

    /// Counts a request to a partition that holds `bytes`, and names a site if the leader should move there.
    /// If a neighbouring `site` `has_copy`, a move there copies nothing.
    pub fn record(
        &mut self,
        site: SiteId,
        is_write: bool,
        (bytes, has_copy): (impl Fn() -> u64, impl Fn() -> bool),
        view: View,
    ) -> Option<SiteId> {
        let (now, topology) = (view.now(), view.topology());
        let (zone, led_for) = (topology.site(site).zone, now - self.since);
        let stakes = |gain| Stakes::new(aged(gain, led_for), price(bytes()));
        let is_due = now - self.weighed_at >= WEIGH_EVERY;
        if is_due {
            let by_time = fade(now - std::mem::replace(&mut self.weighed_at, now));
            self.recent *= by_time;
            self.zones.fade(by_time, stakes(self.zones.gain()));
            self.sites.fade(by_time, stakes(self.sites.gain()));
        }
        self.recent += 1.0;
        if is_write {
            self.written_at = now;
        }
        let counts = is_write || now - self.written_at >= WRITERS_STAY;

        let far = (zone != view.zone()).then_some((zone, site));
        let mut left_for = self.zones.record(far, counts, now, |it| stakes(it).between_zones());
        if far.is_none() {
            let near = (site != view.site()).then_some((site, site));
            let copied = || if has_copy() { 0 } else { bytes() };
            let stakes = |gain| Stakes::new(aged(gain, led_for), price(copied()));
            left_for = self.sites.record(near, counts, now, stakes);
            left_for = left_for.filter(|_| self.zones.is_home_heaviest());
        }
        left_for.or_else(|| is_due.then(|| self.clearly_better(stakes, view))?)
    }

    fn clearly_better(&self, stakes: impl Fn(Gain) -> Stakes, view: View) -> Option<SiteId> {
        let (topology, led_for) = (view.topology(), view.now() - self.since);
        // The topology may have been replaced since a place was counted.
        let between_zones = |a: ZoneId, b: ZoneId| {
            let is_far = a != b && a.index().max(b.index()) < topology.zones().len();
            if is_far { topology.round_trip(a, b).as_secs_f32().max(0.001) } else { 0.0 }
        };
        let (zones, sites) = (&self.zones, &self.sites);
        let far = zones.clearly_better(view.zone(), led_for, stakes(zones.gain()), between_zones);
        let near = || {
            let between_sites = |a, b| f32::from(a != b);
            let best =
                sites.clearly_better(view.site(), led_for, stakes(sites.gain()), between_sites);
            best.filter(|_| zones.is_home_heaviest())
        };
        far.or_else(near).filter(|site| site.index() < topology.sites().len())
    }
}

fn fade(elapsed: Duration) -> f32 {
    (-elapsed.as_secs_f32() / MEMORY_SECONDS).exp()
}
