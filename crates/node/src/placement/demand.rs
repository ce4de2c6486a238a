//! Where a partition's requests come from, and whether that calls for a move.
//!
//! Two tests run side by side. The quick one notices that the players have *left*: a run of
//! requests from elsewhere that is too long to be chance. How long that is depends on how mixed the
//! origins usually are, so a commuter is followed after a few requests, while a team split between
//! two zones causes no flapping. The slow one notices that most, but not all, are elsewhere.

use std::time::Duration;

use edgeward_topology::{SiteId, Topology};

use crate::Instant;
use crate::context::Context;
use crate::time::ms;

/// A run must be this unlikely, and last this long, to be believed.
const CHANCE: f32 = 1e-5;
const SHORTEST_RUN: Duration = ms(2000);
/// What one request from home takes off a run. Not all of it: on a busy partition it is a visitor.
const HOME_WEIGHT: u16 = 8;
/// Even with no visitors so far, there may be some.
const LEAST_MIXING: f32 = 0.05;
const MIXING_MEMORY: f32 = 32.0;

/// The slow test's weights fade to a third in this many seconds.
const MEMORY_SECONDS: f32 = 30.0;
const WEIGH_EVERY: Duration = ms(1000);
/// It asks for a majority of this many standard deviations, and this share of the latency saved.
const DEVIATIONS: f32 = 4.0;
const LEAST_SAVING: f32 = 0.33;
const SLOW_DWELL: Duration = ms(10_000);

pub(crate) struct Demand {
    since: Instant,
    /// The share of requests that came from another site than the one before.
    mixing: f32,
    previous: Option<SiteId>,
    run: Option<Run>,
    /// The busiest origins.
    weights: [(SiteId, f32); 4],
    weighed_at: Instant,
}

#[derive(Clone, Copy)]
struct Run {
    site: SiteId,
    length: u16,
    needed: u16,
    since: Instant,
}

impl Demand {
    pub(crate) fn new(now: Instant) -> Self {
        let weights = Default::default();
        Self { since: now, mixing: 0.0, previous: None, run: None, weights, weighed_at: now }
    }

    pub(crate) fn mixing(&self) -> f32 {
        self.mixing
    }

    pub(crate) fn set_mixing(&mut self, mixing: f32) {
        self.mixing = mixing.clamp(0.0, 1.0);
    }

    /// Recent requests a second.
    pub(crate) fn rate(&self, now: Instant) -> f32 {
        let total: f32 = self.weights.iter().map(|(_, weight)| weight).sum();
        let filled = 1.0 - fade(now - self.since).min(0.99);
        total * fade(now - self.weighed_at) / (MEMORY_SECONDS * filled)
    }

    /// Counts a request, and names a site if the leader should move there.
    pub(crate) fn record(&mut self, origin: SiteId, cx: &Context) -> Option<SiteId> {
        let (now, topology) = (cx.now(), &cx.catalog.topology);
        let is_due = now - self.weighed_at >= WEIGH_EVERY;
        if is_due {
            let fade = fade(now - std::mem::replace(&mut self.weighed_at, now));
            self.weights.iter_mut().for_each(|(_, weight)| *weight *= fade);
        }
        self.add_weight(origin);
        self.extend_run(origin, cx);
        let has_switched = self.previous.replace(origin).is_some_and(|previous| previous != origin);
        self.mixing += (f32::from(has_switched) - self.mixing) / MIXING_MEMORY;

        let is_believed =
            |run: &mut Run| run.length >= run.needed && now - run.since >= SHORTEST_RUN;
        let left_for = self.run.take_if(is_believed).map(|run| run.site);
        let may_weigh = is_due && now - self.since >= SLOW_DWELL;
        left_for.or_else(|| may_weigh.then(|| self.clearly_better(cx.site, topology))?)
    }

    fn add_weight(&mut self, origin: SiteId) {
        if let Some((_, weight)) = self.weights.iter_mut().find(|(site, _)| *site == origin) {
            *weight += 1.0;
        } else if let Some(least) = self.weights.iter_mut().min_by(|a, b| a.1.total_cmp(&b.1)) {
            // Wearing the least one down, rather than replacing it, keeps visitors from evicting it.
            *least = if least.1 > 1.0 { (least.0, least.1 - 1.0) } else { (origin, 1.0) };
        }
    }

    fn extend_run(&mut self, origin: SiteId, cx: &Context) {
        let topology = &cx.catalog.topology;
        let nearer = |run: &Run| {
            distance(topology, origin, run.site).cmp(&distance(topology, origin, cx.site))
        };
        let zone = |site| topology.sites().get(SiteId::index(site)).map(|site| site.zone);
        match &mut self.run {
            Some(run) if nearer(run).is_lt() && zone(origin) == zone(run.site) => {
                run.length = (run.length + 1).min(1000);
                if self.previous == Some(origin) {
                    run.site = origin;
                }
            }
            Some(run) if nearer(run).is_gt() && zone(origin) == Some(cx.zone) => {
                run.length = run.length.saturating_sub(HOME_WEIGHT);
                self.run.take_if(|run| run.length == 0);
            }
            // One request from a third place is a visitor. A second starts a run of its own.
            Some(run) if run.length > 1 && self.previous != Some(origin) => {}
            _ if origin == cx.site => {}
            _ => {
                let needed =
                    (CHANCE.ln() / self.mixing.clamp(LEAST_MIXING, 0.7).ln()).ceil() as u16;
                self.run = Some(Run { site: origin, length: 1, needed, since: cx.now() });
            }
        }
    }

    fn clearly_better(&self, home: SiteId, topology: &Topology) -> Option<SiteId> {
        let sum = |term: &dyn Fn(SiteId) -> f32| -> f32 {
            self.weights.iter().map(|(origin, weight)| weight * term(*origin)).sum()
        };
        let cost = |leader| sum(&|origin| distance(topology, origin, leader) as f32);
        let origins =
            self.weights.iter().filter(|(_, weight)| *weight > 0.0).map(|(site, _)| *site);
        let best = origins.min_by(|a, b| cost(*a).total_cmp(&cost(*b)))?;
        let side = |origin| distance(topology, origin, home).cmp(&distance(topology, origin, best));
        let lead = sum(&|origin| f32::from(side(origin) as i8));
        let is_clear = lead > DEVIATIONS * sum(&|origin| f32::from(side(origin).is_ne())).sqrt();
        let is_known = best.index() < topology.sites().len();
        (is_known && is_clear && cost(best) < (1.0 - LEAST_SAVING) * cost(home)).then_some(best)
    }
}

/// In milliseconds. The players' own site counts as nearest.
fn distance(topology: &Topology, a: SiteId, b: SiteId) -> u32 {
    let zone = |site: SiteId| topology.sites().get(site.index()).map(|site| site.zone);
    match (zone(a), zone(b)) {
        (Some(from), Some(to)) if a != b => topology.round_trip(from, to).as_millis() as u32,
        _ => 0,
    }
}

fn fade(elapsed: Duration) -> f32 {
    (-elapsed.as_secs_f32() / MEMORY_SECONDS).exp()
}
