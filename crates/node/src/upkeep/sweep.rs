//! A pass over every partition, made when something changes that may concern any of them.
//!
//! This is what lets a settled partition have no timer: when a peer dies, the sweep finds the
//! partitions that it led. On the way it counts them, and notes which peers still matter.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_paxos::Member;

use crate::context::{Context, Index};
use crate::frame::Pace;
use crate::partition::{Partitions, Purpose};
use crate::peers::PeerChange;
use crate::placement::{SETTLE, partners};
use crate::time::ms;
use crate::{Instant, Stats};

/// The weight of the partitions that one step visits.
const URGENT_STEP: usize = 512;
const IDLE_STEP: usize = 2048;
const LAZY_STEP: usize = 256;
/// Lazy sweeps are at least this far apart, plus a little for each partition.
const LAZY_GAP: Duration = ms(500);
const LAZY_GAP_PER_PARTITION: Duration = Duration::from_micros(20);
/// State that nobody has used between two tidying sweeps leaves memory.
const TIDY_EVERY: Duration = ms(15_000);
const WORTH_TIDYING_BYTES: usize = 1 << 20;
const CHECKS_PER_TIDY: u32 = 32;

#[derive(Default)]
pub(crate) struct Sweep {
    pass: Option<Pass>,
    /// What the next pass is for, if it should begin at once.
    next: Option<Purpose>,
    /// Times at which a peer will have been down, or up, for long enough to act on.
    reviews: BTreeSet<Instant>,
    lazy_at: Instant,
    tidy_at: Instant,
    check_from: u32,
    stats: Stats,
}

struct Pass {
    purpose: Purpose,
    at: usize,
    stats: Stats,
}

impl Sweep {
    pub(crate) fn stats(&self) -> &Stats {
        &self.stats
    }

    pub(crate) fn hurry(&mut self) -> &mut Purpose {
        let next = self.next.get_or_insert_default();
        next.is_urgent = true;
        next
    }

    pub(crate) fn clear_out(&mut self) {
        self.next.get_or_insert_default().clear_out = true;
    }

    pub(crate) fn note_peer(&mut self, change: PeerChange, cx: &Context) {
        let next = self.hurry();
        let is_near = cx.zone_of(change.node) == Some(cx.zone);
        if change.up && is_near && !next.register_with.contains(&change.node) {
            next.register_with.push(change.node);
        }
        let at = cx.now() + if change.up { SETTLE } else { cx.settings.repair_after };
        // Rounded up, so that a whole zone's nodes share one review.
        self.reviews.insert(Instant((at.0 + 1).next_multiple_of(250_000)));
    }

    pub(crate) fn note_new_catalog(&mut self, cx: &mut Context) {
        self.hurry().register_all = true;
        watch_surroundings(cx);
    }

    /// Takes one step, and says whether it is in a hurry to take the next.
    pub(crate) fn advance(&mut self, partitions: &mut Partitions, cx: &mut Context) -> bool {
        let now = cx.now();
        if self.reviews.first().is_some_and(|at| *at <= now) {
            self.reviews.pop_first();
            self.next.get_or_insert_default();
        }
        if self.pass.is_none() {
            self.begin(partitions.len(), cx);
        }
        let Some(pass) = &mut self.pass else { return false };
        // Whoever waits for the next pass must not wait long for this one.
        let is_urgent = pass.purpose.is_urgent || self.next.as_ref().is_some_and(|it| it.is_urgent);
        let is_idle = pass.purpose.clear_out || self.next.as_ref().is_some_and(|it| it.clear_out);
        let mut left = match (is_idle, is_urgent) {
            (true, _) => IDLE_STEP,
            (false, true) => URGENT_STEP,
            (false, false) => LAZY_STEP,
        };
        let end = partitions.len();
        while left > 0 && pass.at < end {
            let partition = &mut partitions[Index(pass.at as u32)];
            partition.survey(&pass.purpose, &mut pass.stats, cx);
            (left, pass.at) = (left.saturating_sub(partition.weight()), pass.at + 1);
        }
        if pass.at == end {
            self.stats = self.pass.take().expect("under way").stats;
            // A follower's members change with no notice, and somebody waits for this count.
            let is_awaited = |member: &Member| !cx.catalog.topology.is_removed(member.node);
            cx.stats_are_stale |= self.stats.stranded.keys().any(is_awaited);
            watch_surroundings(cx);
            cx.peers.end_sweep(now);
            self.lazy_at = now + LAZY_GAP + LAZY_GAP_PER_PARTITION * end as u32;
        }
        is_urgent && (self.pass.is_some() || self.next.is_some())
    }

    fn begin(&mut self, partitions: usize, cx: &mut Context) {
        let now = cx.now();
        // With little cached and nothing new, only the watch on passing peers is left to relax.
        let has_work = cx.cached_bytes > WORTH_TIDYING_BYTES || partitions < 10_000;
        let tidy = now >= self.tidy_at && has_work;
        if self.next.is_none() && !tidy && !(cx.stats_are_stale && now >= self.lazy_at) {
            return;
        }
        if tidy {
            self.tidy_at = now + TIDY_EVERY;
            let start = if (self.check_from as usize) < partitions { self.check_from } else { 0 };
            self.check_from = start + CHECKS_PER_TIDY;
            self.next.get_or_insert_default().to_check = start..self.check_from;
        }
        cx.stats_are_stale = false;
        let purpose = Purpose { tidy, ..self.next.take().unwrap_or_default() };
        let stats = Stats { catalog_version: cx.catalog.version, ..Stats::default() };
        self.pass = Some(Pass { purpose, at: 0, stats });
    }
}

/// Any node of the zone may be sent a request at any moment, so all are watched closely. Partners
/// in nearby zones are where new partitions go, and gateways are how news crosses all zones.
fn watch_surroundings(cx: &mut Context) {
    let (catalog, now) = (cx.catalog.clone(), cx.now());
    for node in &catalog.topology.zone(cx.zone).nodes {
        cx.peers.watch(*node, Pace::Fast, now);
    }
    for node in partners(&catalog.topology, cx.me.node) {
        cx.peers.watch(node, Pace::Slow, now);
    }
    cx.peers.choose_gateways(&catalog.topology, cx.settings.mesh_limit, now);
}
