//! Everything that a shard does because time has passed, in steps that the scheduler gives time to.

mod checkpoint;
mod checkpoint_schedule;
mod evict;
mod idleness;
mod lost_disks;
mod needed;
mod placements;
mod scrub;
mod sweep;

use std::time::Duration;

use edgeward_cluster::timeouts::PACED_ELECTIONS;
use edgeward_cluster::{Instant, Phase, Stats, TICK, View, ms, pressure};
use edgeward_paxos::{Member, PartitionId};
use edgeward_schema::GroupMask;
use edgeward_schema::{Address, Health, Scrub};
use edgeward_topology::NodeId;

use checkpoint::Checkpointer;
use evict::Evictor;
use idleness::Idleness;
use placements::Placements;
use scrub::Scrubber;
use sweep::Sweeper;

use crate::partitions::{Index, Partitions, give_routine_turn};
use crate::routing::Router;
use crate::scheduler::{Class, Rank};
use crate::traffic::Traffic;

/// The time between two routine turns, if the node has everything to spare.
const CHORE_SPACING: Duration = Duration::from_micros(625);

pub(crate) struct Background {
    sweeper: Sweeper,
    checkpointer: Checkpointer,
    idleness: Idleness,
    placements: Placements,
    scrubber: Scrubber,
    evictor: Evictor,
    /// When a partition may next have a routine turn.
    chore_at: Instant,
    second_at: Instant,
    /// A tick has allowed the scrubber one step.
    may_scrub: bool,
}

impl Background {
    pub(crate) fn new(now: Instant) -> Self {
        let (checkpointer, idleness, placements, scrubber, evictor) = Default::default();
        Self {
            sweeper: Sweeper::new(),
            checkpointer,
            idleness,
            placements,
            scrubber,
            evictor,
            chore_at: now,
            second_at: now,
            may_scrub: false,
        }
    }

    pub(crate) fn sweeper(&mut self) -> &mut Sweeper {
        &mut self.sweeper
    }

    /// What the last sweep counted.
    pub(crate) fn stats(&self) -> &Stats {
        self.sweeper.stats()
    }

    /// The registries that this node led at the last sweep.
    pub(crate) fn registries(&self) -> &[Address] {
        self.sweeper.registries()
    }

    pub(crate) fn unsaved_bytes(&self, partitions: &Partitions) -> u64 {
        self.checkpointer.unsaved_bytes(partitions.disk())
    }

    pub(crate) fn creditors(&self) -> impl Iterator<Item = NodeId> {
        self.sweeper.creditors()
    }

    pub(crate) fn kept_disk(&self) -> Option<Member> {
        self.sweeper.kept_disk()
    }

    pub(crate) fn abstains_in(&self) -> GroupMask {
        self.sweeper.abstains_in()
    }

    /// What depends on the work that a class has left.
    pub(crate) fn rank(&self, class: Class, partitions: &Partitions, view: View) -> Rank {
        let pressure = pressure(view);
        let is_in_time = |since: Instant| view.now() - since < PACED_ELECTIONS;
        match class {
            Class::Checkpoint if self.checkpointer.is_overdue(partitions.disk(), view) => {
                Rank::Awaited
            }
            Class::Chores | Class::Checkpoint | Class::Scrub => Rank::Routine,
            Class::Eviction => Rank::Awaited,
            _ if self.sweeper.has_found_lost_disks() || pressure.ration().is_some() => {
                Rank::Endangered
            }
            // It has been sent already, and a node that took it slowly would only fall behind.
            Class::Backlog => Rank::Awaited,
            Class::Sweep if self.sweeper.is_for_failure() => Rank::Awaited,
            Class::Elections
                if !partitions.elections().unawaited_since().is_some_and(is_in_time) =>
            {
                Rank::Awaited
            }
            // With no failure to explain them, they are those of the clients' own writes and watches.
            Class::Timers if pressure.holds_clients_back() && !pressure.is_recovering() => {
                Rank::Awaited
            }
            // It sheds leaders for its clients' sake.
            _ if view.is_stepping_aside() => Rank::Awaited,
            _ => Rank::Routine,
        }
    }

    /// The requests a second that the node has lately served as leader.
    pub(crate) fn request_rate(&self) -> f32 {
        self.placements.rate()
    }

    pub(crate) fn is_after_failure(&self, now: Instant) -> bool {
        self.sweeper.is_after_failure(now)
    }

    pub(crate) fn disks_under_repair(&self, view: View) -> impl Iterator<Item = Member> + use<'_> {
        self.sweeper.lost_disks().under_repair(view)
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
            self.scrubber.step(self.sweeper.stats(), partitions, traffic, view);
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
            router.on_second(self.sweeper.registries(), view);
            self.placements.on_second(traffic.totals(), partitions, view);
            self.idleness.observe(partitions.disk(), traffic.totals(), now);
            // Only what has been saved can leave memory.
            if self.checkpointer.is_idle() && self.idleness.take(partitions.disk(), now) {
                self.sweeper.clear_out();
                router.shrink(partitions, view);
                partitions.shrink();
                traffic.shrink();
            }
        }
        self.may_scrub = has_time;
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
        let is_calm =
            is_calm && (pressure(view).ration().is_none() || *view.phase() == Phase::Leaving);
        let is_urgent = self.sweeper.has_urgent_repairs();
        self.placements.step((is_calm, is_urgent), partitions, traffic, view)
            || is_calm && self.placements.relieve(partitions, traffic, view)
    }

    /// Gives one partition its routine turn if the pace allows, and returns whether it did.
    pub(crate) fn do_chore(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let pressure = pressure(view);
        let has_given =
            self.chore_at <= view.now() + TICK && give_routine_turn(partitions, traffic, view);
        if has_given {
            let spacing = pressure.ration().unwrap_or(CHORE_SPACING.div_f32(pressure.spare()));
            self.chore_at = self.chore_at.max(view.now()) + spacing;
        }
        has_given
    }

    pub(crate) fn sweep(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let must_give_way =
            pressure(view).holds_clients_back() && !self.sweeper.has_found_lost_disks();
        self.sweeper.step(must_give_way, partitions, traffic, view)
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
            self.scrubber.step(self.sweeper.stats(), partitions, traffic, view);
        }
        false
    }
}
