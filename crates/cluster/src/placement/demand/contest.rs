//! One choice between the leader's place and the others that send requests: zones, or a zone's sites.
//!
//! Two tests run side by side. The quick one notices that the players have *left*: a run of
//! requests from one other place that is too long to be chance. How long that is depends on how much
//! the place usually sends, so a commuter is followed after three requests, while a team split
//! between two zones causes no flapping. The slow one notices that most, but not all, are elsewhere.
//!
//! **A visitor takes no partition from players who are still there.** It would be lost to them with the visitor's zone.
//! So a run is weighed against what they have sent, and a place that sends nothing after the move holds it no harder.

use std::time::Duration;

use edgeward_schema::Gain;
use edgeward_topology::SiteId;

use super::stakes::Stakes;
use crate::time::{Instant, ms};

/// A run must hold two requests more than its place sent out of the last `RUN_MEMORY`, and its usual share
/// must make it less likely than `CHANCE`. Neither calls for more than `MOST_BY_CHANCE`.
const RUN_MEMORY: f32 = 128.0;
const CHANCE: f32 = 1e-4;
const MOST_BY_CHANCE: u32 = 24;
/// So much of a place's weight shows no habit, unless the leader may have come here by chance. It is a visitor's,
/// or was on its way as the players left, but to a new leader it would look like half of all requests.
const STRAYS: f32 = 1.0;
/// What one request from home takes off a run. Not all of it: on a busy partition it is a visitor.
const HOME_WEIGHT: u32 = 8;
/// A player who arrives may read before writing. But reads alone never make a run long enough.
const READS_IN_RUN: u32 = 2;
/// A zone that has this much weight has players of its own, and a run from another must then be this long.
/// Visitors make one of three about as often as players leave unannounced, and one of four a hundred times less.
const SETTLED_WEIGHT: f32 = 8.0;
const RUN_FROM_SETTLED: u32 = 4;
/// A move may have been chance until the new place has sent this many requests, of which even the reads
/// help it to pay. A run that begins before then must be longer, unless that place has sent nothing at all.
const PROBATION: u8 = 5;
const RUN_ON_PROBATION: u32 = 12;

/// Weights last for this many requests at least, and for this many times the stakes. A quiet or a
/// large partition would otherwise never gather enough for a clear majority.
const MEMORY_REQUESTS: u32 = 256;
const MEMORY_STAKES: u32 = 8;
/// A place with less weight is forgotten.
const LEAST_WEIGHT: f32 = 0.25;
/// The slow test asks for a saving of this many standard deviations, and this share of the latency.
const DEVIATIONS: f32 = 4.0;
const LEAST_SAVING: f32 = 0.25;
/// It begins after this long, or after this many of a run's waits.
const SLOW_DWELL: Duration = ms(10_000);
const SLOW_WAITS: u32 = 4;

/// Where a request came from, if that is not the leader's place.
#[derive(Clone, Copy)]
struct Origin<P> {
    place: P,
    site: SiteId,
}

/// It holds nothing on the heap while all requests come from the leader's place.
pub(super) struct Contest<P> {
    /// The weight of the leader's place.
    home: f32,
    /// Requests since the weights last faded.
    unweighed: u16,
    /// Requests from the leader's place, as far as that counts.
    served: u8,
    gain: Gain,
    rivals: Option<Box<Rivals<P>>>,
}

struct Rivals<P> {
    /// Each place at most once, with the site that it last sent from.
    weights: Vec<(Origin<P>, f32)>,
    run: Option<Run<P>>,
}

struct Run<P> {
    place: P,
    length: u32,
    /// How much of its length is from reads that only hasten it.
    reads: u32,
    /// The length at which it is no longer chance.
    needed: u32,
    since: Instant,
    /// Then a single request from elsewhere ends it, so that it is in the way of no other.
    is_named: bool,
}

impl<P> Default for Contest<P> {
    fn default() -> Self {
        Self::after(Gain::default())
    }
}

impl<P> Contest<P> {
    pub(super) fn after(gain: Gain) -> Self {
        // An earlier leader at this place may have served some of the probation.
        let served = gain.balance.clamp(0, PROBATION.into()) as u8;
        Self { home: 0.0, unweighed: 0, served, gain, rivals: None }
    }

    pub(super) fn gain(&self) -> Gain {
        self.gain
    }

    pub(super) fn has_served_home(&self) -> bool {
        self.served > 0
    }

    pub(super) fn is_home_heaviest(&self) -> bool {
        self.weights().iter().all(|(_, weight)| *weight <= self.home)
    }

    /// Leaves the share `by_time` of each weight, or more if there have been few requests.
    pub(super) fn fade(&mut self, by_time: f32, stakes: Stakes) {
        let memory = MEMORY_REQUESTS.max(MEMORY_STAKES * stakes.requests()) as f32;
        let kept = by_time.max((-f32::from(std::mem::take(&mut self.unweighed)) / memory).exp());
        self.home *= kept;
        let Some(rivals) = &mut self.rivals else { return };
        rivals.weights.iter_mut().for_each(|(_, weight)| *weight *= kept);
        rivals.weights.retain(|(_, weight)| *weight >= LEAST_WEIGHT);
        self.rivals.take_if(|it| it.weights.is_empty() && it.run.is_none());
    }

    fn weights(&self) -> &[(Origin<P>, f32)] {
        self.rivals.as_ref().map_or(&[], |it| &it.weights)
    }

    fn is_on_probation(&self) -> bool {
        self.gain.has_followed && self.served < PROBATION
    }

    fn add_to_balance(&mut self, requests: i32) {
        if self.gain.has_followed {
            self.gain.balance = self.gain.balance.saturating_add(requests);
        }
    }

    fn record_at_home(&mut self, counts: bool) {
        if counts {
            self.home += 1.0;
            self.add_to_balance(1);
            if let Some(rivals) = &mut self.rivals {
                rivals.shorten_run(HOME_WEIGHT);
            }
        } else {
            self.add_to_balance(self.is_on_probation().into());
            // Reads hasten a run only if the players seem to have left.
            if let Some(run) = self.rivals.as_mut().and_then(|it| it.run.as_mut()) {
                run.length = run.length.saturating_sub(std::mem::take(&mut run.reads));
            }
        }
        self.served = self.served.saturating_add(1);
    }
}

impl<P: Copy + Eq> Contest<P> {
    /// Takes a request, which has an `origin` unless it is from the leader's place. Names its site if it
    /// completes a run. Only a run's own requests do, or a visitor's burst would be believed afterwards.
    pub(super) fn record(
        &mut self,
        origin: Option<(P, SiteId)>,
        counts: bool,
        now: Instant,
        stakes: impl Fn(Gain) -> Stakes,
    ) -> Option<SiteId> {
        self.unweighed = self.unweighed.saturating_add(counts.into());
        let Some(origin) = origin.map(|(place, site)| Origin { place, site }) else {
            self.record_at_home(counts);
            return None;
        };
        // If the next move is held up, the last is not to blame, and the wait is no place's usual share.
        let is_held_up =
            self.rivals.as_ref().and_then(|it| it.run.as_ref()).is_some_and(|it| it.is_named);
        self.add_to_balance(-i32::from(counts && !is_held_up));
        let is_deserted = self.served == 0;
        let stakes =
            stakes(Gain { has_followed: self.gain.has_followed && !is_deserted, ..self.gain });
        let fewest = match () {
            () if self.is_on_probation() && !is_deserted => RUN_ON_PROBATION,
            () if stakes.is_between_zones() && self.home >= SETTLED_WEIGHT => RUN_FROM_SETTLED,
            () => 0,
        };
        let strays = if self.gain.has_followed { 0.0 } else { STRAYS };
        let new = || Box::new(Rivals { weights: Vec::new(), run: None });
        let rivals = self.rivals.get_or_insert_with(new);
        rivals.extend_run(origin.place, counts, self.home, (fewest, strays), now);
        if counts && !is_held_up {
            rivals.add_weight(origin);
        }
        let run = rivals.run.as_mut().filter(|run| run.place == origin.place)?;
        let needed = run.needed.max(stakes.requests());
        // A run that is over must not linger.
        run.length = run.length.min(needed + MOST_BY_CHANCE);
        if run.length < needed || now - run.since < stakes.wait() {
            return None;
        }
        // If the move is refused, the run is named again after each wait.
        (run.since, run.is_named) = (now, true);
        Some(origin.site)
    }

    /// A site of the place that would have served the requests soonest, if it beats `home` by more
    /// than chance and the stakes.
    pub(super) fn clearly_better(
        &self,
        home: P,
        led_for: Duration,
        stakes: Stakes,
        distance: impl Fn(P, P) -> f32,
    ) -> Option<SiteId> {
        if led_for < SLOW_DWELL.max(SLOW_WAITS * stakes.wait()) {
            return None;
        }
        let sum = |term: &dyn Fn(P) -> f32| {
            let others = self.weights().iter().map(|(origin, weight)| weight * term(origin.place));
            self.home * term(home) + others.sum::<f32>()
        };
        let cost = |leader| sum(&|origin| distance(origin, leader));
        let costs = self.weights().iter().map(|(origin, _)| (origin, cost(origin.place)));
        let (best, least) = costs.min_by(|a, b| a.1.total_cmp(&b.1))?;
        let variance = sum(&|it| (distance(it, home) - distance(it, best.place)).powi(2));
        let bar = (DEVIATIONS * variance.sqrt())
            .max(LEAST_SAVING * cost(home))
            .max(stakes.requests() as f32 * distance(home, best.place));
        (cost(home) - least > bar).then_some(best.site)
    }
}

impl<P> Rivals<P> {
    fn shorten_run(&mut self, by: u32) {
        if let Some(run) = &mut self.run {
            run.length = run.length.saturating_sub(by);
        }
        self.run.take_if(|run| run.is_named || run.length <= run.reads);
    }
}

impl<P: Copy + Eq> Rivals<P> {
    fn add_weight(&mut self, origin: Origin<P>) {
        match self.weights.iter_mut().find(|(it, _)| it.place == origin.place) {
            Some(entry) => *entry = (origin, entry.1 + 1.0),
            None => self.weights.push((origin, 1.0)),
        }
    }

    fn extend_run(
        &mut self,
        place: P,
        counts: bool,
        home: f32,
        (fewest, strays): (u32, f32),
        now: Instant,
    ) {
        let yields = |run: &Run<P>| run.place != place && (counts || run.length == run.reads);
        if self.run.as_ref().is_some_and(yields) {
            self.shorten_run(1);
        }
        let run = self.run.get_or_insert_with(|| {
            let total = home + self.weights.iter().map(|(_, weight)| weight).sum::<f32>();
            let own = self.weights.iter().find(|(it, _)| it.place == place).map_or(0.0, |it| it.1);
            let needed = beyond_chance((own - strays).max(0.0), total).max(fewest);
            Run { place, length: 0, reads: 0, needed, since: now, is_named: false }
        });
        let most_reads = READS_IN_RUN + u32::from(run.needed == RUN_FROM_SETTLED);
        if run.place == place && (counts || run.reads < most_reads) {
            (run.length, run.reads) = (run.length + 1, run.reads + u32::from(!counts));
        }
    }
}

/// How long a run must be from a place that has `own` of the `total` weight.
fn beyond_chance(own: f32, total: f32) -> u32 {
    let usual = own * RUN_MEMORY / total.max(RUN_MEMORY);
    // Its true share may be two deviations above what has been seen.
    let unlikely = CHANCE.log(((own + 2.0 * own.sqrt()) / (total + 1.0)).min(0.9));
    ((usual + 2.0).max(unlikely).round() as u32).min(MOST_BY_CHANCE)
}
