//! Everything that a shard does because time has passed, in steps that the scheduler gives time to.

mod census;
mod checkpoint;
mod checkpoint_schedule;
mod evict;
mod idleness;
mod lost_disks;
mod outages;
mod placements;
mod routine_limit;
mod scrub;
mod tally;
mod tidying;

use std::time::Duration;

use edgeward_cluster::timeouts::PACED_ELECTIONS;
use edgeward_cluster::{Instant, PeerChange, Phase, Stats, View, ms, puts_repairs_first};
use edgeward_paxos::{Member, PartitionId};
use edgeward_schema::GroupMask;
use edgeward_schema::{Address, Health, Scrub};
use edgeward_topology::NodeId;

use census::Census;
use checkpoint::Checkpointer;
use evict::Evictor;
use idleness::Idleness;
use outages::Outages;
use placements::Placements;
use scrub::Scrubber;

use crate::partitions::{Index, Partitions};
use crate::routing::Router;
use crate::scheduler::{Class, Left, STEP};
use crate::traffic::Traffic;

/// A stopping neighbour's clients go on arriving for about this long after it has gone.
const TAKEOVER_LASTS: Duration = ms(3000);

pub(crate) struct Background {
    census: Census,
    checkpointer: Checkpointer,
    idleness: Idleness,
    placements: Placements,
    scrubber: Scrubber,
    evictor: Evictor,
    outages: Outages,
    second_at: Instant,
    /// A tick has allowed the scrubber one step.
    may_scrub: bool,
    /// Whether repairs came first at the last tick.
    has_put_work_off: bool,
    taking_over_until: Instant,
}

impl Background {
    pub(crate) fn new(now: Instant) -> Self {
        let (checkpointer, idleness, placements, scrubber, evictor) = Default::default();
        Self {
            census: Census::new(),
            checkpointer,
            idleness,
            placements,
            scrubber,
            evictor,
            outages: Outages::default(),
            second_at: now,
            may_scrub: false,
            has_put_work_off: false,
            taking_over_until: now,
        }
    }

    pub(crate) fn census(&mut self) -> &mut Census {
        &mut self.census
    }

    /// What the last census counted.
    pub(crate) fn stats(&self) -> &Stats {
        self.census.stats()
    }

    /// The registries that this node led at the last census.
    pub(crate) fn registries(&self) -> &[Address] {
        self.census.registries()
    }

    pub(crate) fn unsaved_bytes(&self, partitions: &Partitions) -> u64 {
        self.checkpointer.unsaved_bytes(partitions.disk())
    }

    pub(crate) fn creditors(&self) -> impl Iterator<Item = NodeId> {
        self.census.creditors()
    }

    /// The nodes that must keep their disks until a laggard has caught up.
    pub(crate) fn sources<'a>(&'a self, view: View<'a>) -> impl Iterator<Item = NodeId> {
        self.census.sources(view)
    }

    pub(crate) fn are_stats_current(&self) -> bool {
        self.census.is_current()
    }

    pub(crate) fn kept_disk(&self) -> Option<Member> {
        self.census.kept_disk()
    }

    pub(crate) fn abstains_in(&self) -> GroupMask {
        self.census.abstains_in()
    }

    /// Whether the elections that no request waits for had better wait for the clients.
    fn must_give_way(&self) -> bool {
        self.placements.are_clients_held_back() && !self.census.has_found_lost_disks()
    }

    /// How far the rest of a class's work must give way to clients.
    pub(crate) fn left_in(
        &self,
        class: Class,
        is_busy_with_outage: bool,
        partitions: &Partitions,
        view: View,
    ) -> Left {
        let is_deferrable = match class {
            Class::Sweep => self.census.is_deferrable(),
            Class::Timers | Class::Checkpoint | Class::Snapshots => true,
            Class::Placement => !partitions.usage().quota().is_for_saturation(),
            _ => false,
        };
        if is_deferrable && is_busy_with_outage && self.must_give_way() {
            Left::Deferrable
        } else if self.can_wait(class, is_busy_with_outage, partitions, view) {
            Left::Unawaited
        } else {
            Left::Work
        }
    }

    /// Whether the rest of a class's work must give way to clients. These classes are a storm's sources.
    /// The backlog is not: it has been sent already, and a node that took it slowly would only fall behind.
    fn can_wait(
        &self,
        class: Class,
        is_busy_with_outage: bool,
        partitions: &Partitions,
        view: View,
    ) -> bool {
        let gives_way = is_busy_with_outage && !self.census.has_found_lost_disks();
        match class {
            Class::Sweep => gives_way && !self.census.is_for_failure(),
            Class::Timers => gives_way,
            Class::Elections => {
                // A zone that returns brings its leaders back, and a storm of its own.
                let changed_at = self.outages.changed_at().unwrap_or_default();
                let is_in_time =
                    |since: Instant| view.now() - since.max(changed_at) < PACED_ELECTIONS;
                (gives_way || self.must_give_way())
                    && partitions.elections().unawaited_since().is_some_and(is_in_time)
            }
            _ => false,
        }
    }

    pub(crate) fn disks_under_repair(&self, view: View) -> impl Iterator<Item = Member> + use<'_> {
        self.census.lost_disks().under_repair(view)
    }

    pub(crate) fn is_after_failure(&self, now: Instant) -> bool {
        self.census.is_after_failure(now)
    }

    /// Whether another zone is dark, or has lately come back.
    pub(crate) fn is_after_outage(&self, view: View) -> bool {
        self.outages.is_under_way(view)
    }

    /// Whether it may be getting the leaders and the clients of a neighbour that stops, or of a zone
    /// that has gone or come back.
    pub(crate) fn is_taking_over(&self, now: Instant) -> bool {
        now < self.taking_over_until || self.outages.shifts_load(now)
    }

    pub(crate) fn on_peer_changed(&mut self, change: PeerChange, view: View) {
        self.census.on_peer_changed(change, view);
        self.outages.on_peer_changed(change, view);
    }

    /// Pages have been read for the partition at `index`.
    pub(crate) fn on_pages_read(
        &mut self,
        index: Index,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if view.health() == Health::Well && self.scrubber.is_visiting(index) {
            self.scrubber.step(self.census.stats(), partitions, traffic, view);
        }
    }

    pub(crate) fn on_scrub_answer(
        &mut self,
        from: Member,
        id: PartitionId,
        answer: &Scrub,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        self.scrubber.on_answer(from, id, answer, partitions, traffic, view);
    }

    pub(crate) fn on_tick(
        &mut self,
        window: u32,
        router: &mut Router,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (now, is_well) = (view.now(), view.health() == Health::Well);
        let has_time = is_well && !view.is_short_of_cpu(view.me().node);
        if now >= self.second_at {
            self.second_at = now + ms(1000);
            partitions.repeat_deletion_notices(traffic, view);
            partitions.remind(traffic.links_mut().take_congested());
            router.on_second(self.census.registries(), view);
            self.placements.on_second(traffic.totals(), partitions, view);
            self.idleness.observe(partitions.disk(), traffic.totals(), now);
            // Only what has been saved can leave memory.
            if self.checkpointer.is_idle() && self.idleness.take(partitions.disk(), now) {
                self.census.clear_out(partitions, now);
                router.shrink(partitions, view);
                partitions.shrink();
                traffic.shrink();
            }
        }
        self.placements.on_tick(window, view);
        self.may_scrub = has_time;
        let is_leaving = |node| view.peers().is_leaving(node) && view.peers().is_node_up(node);
        if view.topology().zone(view.zone()).nodes.iter().copied().any(is_leaving) {
            self.taking_over_until = now + TAKEOVER_LASTS;
        }
        if self.has_put_work_off && !puts_repairs_first(view) {
            // The elections that have waited have no timer.
            self.census.hurry();
        }
        self.has_put_work_off = puts_repairs_first(view);
    }

    /// Unless the shard `is_calm`, only partitions that have lost a disk get a turn to hand off.
    pub(crate) fn place(
        &mut self,
        is_calm: bool,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        // What a stopping node does not hand off needs an election, which costs more.
        let is_calm = is_calm && (!puts_repairs_first(view) || *view.phase() == Phase::Leaving);
        let (is_urgent, has_lost_disks) =
            (self.census.has_urgent_repairs(), self.census.has_found_lost_disks());
        let turns = if has_lost_disks { STEP / 2 } else { 1 };
        let has_placed = (0..turns)
            .all(|_| self.placements.step((is_calm, is_urgent), partitions, traffic, view))
            || is_calm && self.placements.relieve(partitions, traffic, view);
        has_placed | self.placements.spread_news(has_lost_disks, partitions, traffic, view)
    }

    pub(crate) fn sweep(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        self.census.step(self.must_give_way(), partitions, traffic, view)
    }

    pub(crate) fn checkpoint(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        self.checkpointer.step(partitions, traffic, view)
    }

    pub(crate) fn evict(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        self.evictor.step(partitions, traffic, view)
    }

    /// The scrubber keeps to a rate of its own, so it never has more to do at once.
    pub(crate) fn scrub(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        if std::mem::take(&mut self.may_scrub) {
            self.scrubber.step(self.census.stats(), partitions, traffic, view);
        }
        false
    }
}
