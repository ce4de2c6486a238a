//! Which marks a disk contains: its last runs that have listed any, and how much it has of each.
//!
//! The log holds these as marks of the node's own disk. A void one stands for a run that has yet to end.
//! Only a run that listed before any keeper had answered has an era here.
//!
//! **What a late keeper could prove of a disk, it can still prove after a restart.** A run that passed before some keeper
//! had spoken of its predecessors is *provisional*, which its mark shows as lapsed. So is the run after it, until one has
//! heard all its keepers, has healed or is vouched for.

use std::mem::replace;

use edgeward_schema::Mark;
use edgeward_storage::Lsn;

/// Oldest first.
#[derive(Default)]
pub(super) struct History(Vec<Mark>);

impl History {
    pub(super) fn note(&mut self, run: Mark) {
        self.0.retain(|it| it.run_id != run.run_id);
        self.0.push(run);
        self.0.drain(..self.0.len().saturating_sub(Mark::RUNS));
    }

    /// Ends the last run at `found`, where the log ended at this start. The result must be in the run's
    /// first batch, or the log would grow past a mark that it has lost.
    pub(super) fn end_last_run(&mut self, found: Lsn) -> Option<Mark> {
        let open = self.0.iter_mut().find(|run| run.is_void())?;
        open.through = found;
        Some(*open)
    }

    pub(super) fn contains(&self, mark: Mark) -> bool {
        !mark.is_void() && self.0.iter().any(|run| run.covers(mark))
    }

    /// Whether `mark` is past what the disk has of its run, and no run since can have made up for that.
    pub(super) fn has_lost_end_of(&self, mark: Mark, present: u32) -> bool {
        let mut is_open = true;
        let mut open = self.before(present).take_while(|run| replace(&mut is_open, run.has_lapsed));
        !mark.is_void() && open.any(|run| mark.covers(*run) && !run.covers(mark))
    }

    /// Whether a keeper may have more of an earlier run than the disk. A seal speaks only for the last.
    pub(super) fn may_have_lost_an_end(&self, present: u32, is_sealed: bool) -> bool {
        !is_sealed || self.before(present).next().is_some_and(|run| run.has_lapsed)
    }

    /// The `present` run is no longer provisional. Returns what must be logged, if it was.
    pub(super) fn confirm(&mut self, present: u32) -> Option<Mark> {
        let run = self.0.last_mut().filter(|run| run.run_id == present)?;
        replace(&mut run.has_lapsed, false).then_some(*run)
    }

    /// Newest first.
    fn before(&self, present: u32) -> impl Iterator<Item = &Mark> {
        self.0.iter().rev().filter(move |run| run.run_id != present)
    }

    /// Whether one more run may list unanswered, and not crowd out the run of `era`, whose mark the keepers may still hold.
    pub(super) fn has_room_after(&self, era: u32) -> bool {
        self.0.iter().filter(|run| run.era > era).count() < Mark::RUNS / 2
    }

    /// The IDs of its runs, padded with the `present` one.
    pub(super) fn ids(&self, present: u32) -> [u32; Mark::RUNS] {
        std::array::from_fn(|at| self.0.get(at).map_or(present, |run| run.run_id))
    }

    pub(super) fn runs(&self) -> &[Mark] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a silent keeper holds of run 0.
    const HELD: Mark = Mark { run_id: 0, through: Lsn(9), era: 1, has_lapsed: false };

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Step {
        Restart,
        Reboot,
        /// It ends before it has claimed a mark.
        FutileRun,
        Heal,
    }

    /// Whether the keeper is named, and whether the disk has healed, after it lost the end of run 0.
    fn after(steps: &[Step]) -> (bool, bool) {
        let (mut history, mut present, mut is_named) = (History::default(), 0, false);
        history.note(Mark::void(0));
        let mut has_healed = false;
        for step in [Step::Reboot].iter().chain(steps).chain(&[Step::Restart]) {
            if *step == Step::Heal {
                has_healed |= history.confirm(present).is_some();
                continue;
            }
            present += 1;
            history.end_last_run(Lsn(5));
            is_named = history.may_have_lost_an_end(present, *step == Step::Restart);
            if *step != Step::FutileRun {
                history.note(Mark { has_lapsed: is_named, ..Mark::void(present) });
            }
        }
        assert_eq!(history.has_lost_end_of(HELD, present), !has_healed, "{steps:?}");
        (is_named, has_healed)
    }

    #[test]
    fn in_every_order_of_runs_a_late_keeper_is_named_and_heeded_until_the_disk_has_healed() {
        let all = [Step::Restart, Step::Reboot, Step::FutileRun, Step::Heal];
        for length in 0..8 {
            for number in 0..1 << (2 * length) {
                let steps = Vec::from_iter((0..length).map(|at| all[number >> (2 * at) & 3]));
                let (is_named, has_healed) = after(&steps);
                assert!(is_named || has_healed, "{steps:?}");
            }
        }
        assert_eq!(after(&[Step::Heal, Step::Restart]), (false, true));
    }
}
