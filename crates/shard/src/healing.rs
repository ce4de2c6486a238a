//! When a disk that has gone back counts as current again.
//!
//! **The rule: every neighbour has reported as current beyond doubt, and all that they reported is on this disk, if only as a debt
//! or as a name in doubt.** It then holds or owes whatever it had voted for, in any group. It waits for no partition:
//! the slowest would cost all the others, if a neighbour's disk were lost meanwhile.
//!
//! No neighbour knows of a partition that the disk had alone, and it may have forgotten that partition altogether. So while any
//! keyspace may put one in its zone, it stays old in all such partitions, and before level 3 in the others too. It needs its peers' catalog to tell.
//!
//! One that [cannot heal](edgeward_cluster::losses()) would be a lasting failure in each of its groups, so it is replaced.

use edgeward_cluster::{Instant, Phase, Rank, View, admits, timeouts};
use edgeward_partition::Input;
use edgeward_paxos::Standing;
use edgeward_schema::{Descriptor, Level, SYSTEM_KEYSPACE};
use edgeward_storage::Lsn;

use crate::partitions::{Index, Partitions, carry_doubts};
use crate::traffic::Traffic;

/// So many replicas log their debts in one tick.
const CARRIED_AT_ONCE: usize = 4096;

/// Why the disk is to be given up once no group needs it, if it is. An operator's word reprieves an old one.
pub(crate) fn condemnation(partitions: &Partitions) -> Option<&str> {
    let is_past_healing = partitions.neighbours().clearance().is_past_healing();
    let why = "it has gone back to before a neighbour's disk was lost, so it cannot heal";
    partitions.disk().condemned_for().or(is_past_healing.then_some(why))
}

#[derive(Default)]
pub(crate) struct Healing {
    stage: Stage,
    recall_at: Instant,
}

enum Stage {
    /// It lacks reports, or has a partition alone. It looks again from this time on.
    Waiting(Instant),
    /// The replicas from this place in the table on have yet to log their debts.
    Carrying(usize),
    /// The log must be synced this far.
    Syncing(Lsn),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Waiting(Instant::default())
    }
}

impl Healing {
    /// If an old disk has just healed, whether it stays old in the partitions that it has alone.
    pub(crate) fn review(
        &mut self,
        may_have_old_catalog: bool,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Option<bool> {
        self.recall_unrecorded(partitions, view);
        let is_old = view.standing() == Standing::Old;
        let had_doubts = view.standing() == Standing::Current && view.marks().doubts_solos();
        if !(is_old || had_doubts) || *view.phase() != Phase::Serving {
            return None;
        }
        let doubts = may_have_had_partition_alone(view);
        if may_have_old_catalog || doubts && (had_doubts || view.catalog().level < Level::THIRD) {
            self.stage = Stage::default();
            return None;
        }
        if matches!(self.stage, Stage::Waiting(until) if view.now() >= until)
            && partitions.neighbours().clearance().gaps().is_empty()
        {
            carry_doubts(partitions, traffic, view);
            // Only an operator's recovery of a zone, or restore of a match, leaves any.
            self.stage = match partitions.table().kept_reports().next() {
                Some(_) => Stage::Waiting(view.now() + timeouts::STALL),
                None => Stage::Carrying(0),
            };
        }
        if let Stage::Carrying(start) = self.stage {
            let end = partitions.table().len().min(start + CARRIED_AT_ONCE);
            for index in (start..end).map(|at| Index(at as u32)) {
                if partitions.table().is_vacant(index) {
                    continue;
                }
                // A part of the directory may have yet to grow to the catalog's tolerance.
                let intents = partitions.table()[index].replica().acceptor().intents();
                if !doubts && intents.live().any(|it| it.members() == [view.me()]) {
                    self.stage = Stage::Waiting(view.now() + timeouts::STALL);
                    return None;
                }
                partitions.handle(index, Input::CarryDebts, traffic, view);
            }
            self.stage = match end < partitions.table().len() {
                true => Stage::Carrying(end),
                false => Stage::Syncing(partitions.disk().last()),
            };
        }
        let has_healed =
            matches!(self.stage, Stage::Syncing(end) if partitions.disk().synced() >= end);
        if has_healed {
            self.stage = Stage::default();
        }
        has_healed.then_some(doubts)
    }

    /// Asks the registries about the names that it has only reports of. Until they answer, no run's
    /// seal says that it has caught up.
    fn recall_unrecorded(&mut self, partitions: &mut Partitions, view: View) {
        let rank = if view.standing() == Standing::Old { Rank::Endangered } else { Rank::Routine };
        if view.now() < self.recall_at || *view.phase() != Phase::Serving || !admits(rank, view) {
            return;
        }
        self.recall_at = view.now() + timeouts::STALL;
        let reports = partitions.table().kept_reports();
        let names =
            Vec::from_iter(reports.map(|it| Descriptor::of(it.intents().floor()).address()));
        names.into_iter().for_each(|it| partitions.queues_mut().push_recall(it, None));
    }
}

fn may_have_had_partition_alone(view: View) -> bool {
    let (catalog, zone) = (view.catalog(), view.topology().zone(view.zone()));
    let system = catalog.keyspace(SYSTEM_KEYSPACE);
    let mut all = catalog.keyspaces.values().chain(system.as_deref());
    all.any(|it| it.tolerance.f_d == 0 && it.tolerance.f_z == 0 && it.allows(zone))
}
