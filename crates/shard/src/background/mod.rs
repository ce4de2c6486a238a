//! Everything that a shard does because time has passed, in steps that the scheduler gives time to.

mod census;
mod checkpoint;
mod checkpoint_schedule;
mod evict;
mod idleness;
mod lost_disks;
mod orphans;
mod placements;
mod scrub;
mod tally;
mod tidying;

use edgeward_cluster::{Instant, PeerChange, Rank, Stats, View, admits, ms};
use edgeward_paxos::{Member, PartitionId};
use edgeward_schema::GroupMask;
use edgeward_schema::{Address, Health, Scrub};
use edgeward_topology::NodeId;

use census::Census;
use checkpoint::Checkpointer;
use evict::Evictor;
use idleness::Idleness;
use placements::Placements;
use scrub::Scrubber;

use crate::partitions::{Index, Partitions};
use crate::routing::Router;
use crate::scheduler::{Allowance, Class, Left, STEP};
use crate::traffic::Traffic;

pub(crate) struct Background {
    census: Census,
    checkpointer: Checkpointer,
    idleness: Idleness,
    placements: Placements,
    scrubber: Scrubber,
    evictor: Evictor,
    second_at: Instant,
    /// A tick has allowed the scrubber one step.
    may_scrub: bool,
    /// Whether routine work was refused at the last tick.
    has_put_work_off: bool,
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
            second_at: now,
            may_scrub: false,
            has_put_work_off: false,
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
        self.census.creditors(true)
    }

    /// Those of them that have not lost what this node lacks, and so must keep their disks.
    pub(crate) fn creditors_to_keep(&self) -> impl Iterator<Item = NodeId> {
        self.census.creditors(false)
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

    /// The rank of what a class has left to do. The backlog never gives way: it has been sent already, and
    /// a node that took it slowly would only fall behind.
    pub(crate) fn left_in(
        &self,
        class: Class,
        allowance: &Allowance,
        partitions: &Partitions,
        view: View,
    ) -> Left {
        let is_in_time = |since| view.now() < allowance.elections_due_at(since);
        Left::Work(match class {
            _ if self.census.has_found_lost_disks() => Rank::Endangered,
            Class::Sweep if self.census.is_for_failure() => Rank::Awaited,
            Class::Sweep if !self.census.is_deferrable() => return Left::Due,
            Class::Elections
                if partitions.elections().unawaited_since().is_some_and(is_in_time) =>
            {
                return Left::Due;
            }
            // They wake the idle partitions of a dark zone.
            Class::Timers if is_in_time(Instant::default()) => return Left::Due,
            Class::Placement if partitions.usage().quota().is_for_saturation() => Rank::Clients,
            Class::Backlog | Class::Elections | Class::Eviction => Rank::Awaited,
            Class::Sweep
            | Class::Timers
            | Class::Placement
            | Class::Snapshots
            | Class::Checkpoint
            | Class::Scrub => Rank::Routine,
        })
    }

    /// Recent requests a second, as leader.
    pub(crate) fn rate(&self) -> f32 {
        self.placements.rate()
    }

    pub(crate) fn disks_under_repair(&self, view: View) -> impl Iterator<Item = Member> + use<'_> {
        self.census.lost_disks().under_repair(view)
    }

    pub(crate) fn is_after_failure(&self, now: Instant) -> bool {
        self.census.is_after_failure(now)
    }

    pub(crate) fn on_peer_changed(&mut self, change: PeerChange, view: View) {
        self.census.on_peer_changed(change, view);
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
        allowance: &Allowance,
        router: &mut Router,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (now, is_well) = (view.now(), view.health() == Health::Well);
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
        self.may_scrub = is_well && allowance.may_scrub();
        let puts_work_off = !admits(Rank::Routine, view);
        if std::mem::replace(&mut self.has_put_work_off, puts_work_off) && !puts_work_off {
            // The elections that have waited have no timer.
            self.census.hurry();
        }
    }

    pub(crate) fn place(
        &mut self,
        allowance: &Allowance,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let (is_urgent, has_lost_disks) =
            (self.census.has_urgent_repairs(), self.census.has_found_lost_disks());
        let turns = if has_lost_disks { STEP / 2 } else { 1 };
        let has_placed = (0..turns)
            .all(|_| self.placements.step(is_urgent, allowance, partitions, traffic, view))
            || self.placements.relieve(allowance, partitions, traffic, view);
        has_placed
            | self.placements.spread_news(has_lost_disks, allowance, partitions, traffic, view)
    }

    pub(crate) fn sweep(
        &mut self,
        allowance: &Allowance,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        self.census.step(allowance, partitions, traffic, view)
    }

    pub(crate) fn checkpoint(
        &mut self,
        allowance: &Allowance,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        self.checkpointer.step(allowance, partitions, traffic, view)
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
