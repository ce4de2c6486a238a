//! Spreads a crowded node's leaders over its site, and a full site's over its zone.

use std::time::Duration;

use edgeward_cluster::{Instant, Totals, View, is_full, may_be_given_more, ms};
use edgeward_partition::{Input, LeaderSummary, Rebalance};
use edgeward_topology::NodeId;

use crate::partitions::{Index, Partitions};
use crate::traffic::Traffic;

/// A node sheds only if it has this much more than the other, as a ratio and as a number.
const RATIO: f32 = 1.5;
const LEAST_RATE_GAP: f32 = 1000.0;
const BUSY_SHARE: f32 = 0.2;
const LEAST_COUNT_GAP: u32 = 32;
/// No partition is moved for balance until it has stayed this long.
const DWELL: Duration = ms(10_000);
const MOVES_PER_SECOND: usize = 32;
const LOOKS_PER_SECOND: usize = 2048;

#[derive(Default)]
pub(crate) struct Balancer {
    rate: f32,
    /// When it last measured, and how many requests had been served by then.
    measured: (Instant, u64),
    /// Where the search for partitions to shed goes on.
    hand: u32,
}

impl Balancer {
    /// Recent requests a second, as leader.
    pub(crate) fn rate(&self) -> f32 {
        self.rate
    }

    pub(crate) fn measure(&mut self, totals: &Totals, now: Instant) {
        let served = totals.writes + totals.reads;
        let (then, served_then) = std::mem::replace(&mut self.measured, (now, served));
        let rate = (served - served_then) as f32 / (now - then).as_secs_f32().max(0.001);
        self.rate += (rate - self.rate) / 3.0;
    }

    /// Called once a second.
    pub(crate) fn shed(&mut self, partitions: &mut Partitions, traffic: &mut Traffic, view: View) {
        let Some((transferee, mut rate_to_shed, mut count_to_shed)) =
            self.choose_transferee(partitions.usage().leading(), view)
        else {
            return;
        };
        for _ in 0..partitions.table().len().min(LOOKS_PER_SECOND) {
            if count_to_shed == 0 {
                return;
            }
            self.hand = (self.hand + 1) % partitions.table().len() as u32;
            let leader = partitions.table()[Index(self.hand)].leader_summary(view.now());
            let movable = leader.filter(|it| is_movable(it, view.now()) && it.rate <= rate_to_shed);
            if let Some(LeaderSummary { rate, .. }) = movable {
                partitions.handle(
                    Index(self.hand),
                    Input::Rebalance(Rebalance::Leader(transferee)),
                    traffic,
                    view,
                );
                (rate_to_shed, count_to_shed) = (rate_to_shed - rate, count_to_shed - 1);
            }
        }
    }

    /// Who to shed to, and at most how many requests a second and how many partitions. Each step
    /// closes only part of the gap, because loads are known late and others may be shedding too.
    fn choose_transferee(&self, leading: u32, view: View) -> Option<(NodeId, f32, usize)> {
        let topology = view.topology();
        let rate = |node: &NodeId| view.peers().load(*node).requests_per_second;
        let is_usable =
            |node: &NodeId| may_be_given_more(*node, view) && !view.is_overloaded(*node);
        let site = || topology.site(view.site()).nodes.iter().copied().filter(is_usable);
        let zone = || topology.zone(view.zone()).nodes.iter().copied().filter(is_usable);
        let is_site_full =
            self.rate > view.settings().full_rate as f32 && site().all(|node| is_full(node, view));
        let idlest = if is_site_full { zone().min_by_key(rate) } else { site().min_by_key(rate) }?;
        let gap = self.rate - rate(&idlest) as f32;
        // A node with plenty of room gains nothing by shedding, and each move breaks up a copyset.
        let is_busy = self.rate > view.settings().full_rate as f32 * BUSY_SHARE;
        if is_busy && gap > LEAST_RATE_GAP && self.rate > RATIO * rate(&idlest) as f32 {
            return Some((idlest, gap / 8.0, MOVES_PER_SECOND));
        }
        // By count only toward a node that is no busier, or the two rules would undo each other.
        let count = |node: &NodeId| view.peers().load(*node).partitions;
        let emptiest = site().filter(|node| rate(node) as f32 <= self.rate).min_by_key(count)?;
        let gap = leading.saturating_sub(count(&emptiest));
        let is_crowded = gap > LEAST_COUNT_GAP && leading as f32 > RATIO * count(&emptiest) as f32;
        is_crowded.then_some((
            emptiest,
            LEAST_RATE_GAP / 8.0,
            MOVES_PER_SECOND.min(gap as usize / 8),
        ))
    }
}

fn is_movable(leader: &LeaderSummary, now: Instant) -> bool {
    !(leader.is_reconfiguring || leader.is_pinned || leader.is_system) && now - leader.since > DWELL
}
