//! Which marks a disk contains: its last runs that have listed any, and how much it has of each.
//!
//! The log holds these as marks of the node's own disk. A void one stands for a run that has yet to end.
//! Only a run that listed before any keeper had answered has an era here.
//!
//! **What a late keeper could prove of a disk, it can still prove after any number of restarts.** If a run passes with no seal,
//! and before some keeper has spoken, the end of the run before it is *in doubt*, which its mark shows as lapsed. Such a run
//! is never dropped, until a later one has heard all its keepers, has healed or is vouched for.

use edgeward_schema::Mark;
use edgeward_storage::Lsn;

/// The rest of the history is for the latest runs.
const MOST_IN_DOUBT: usize = Mark::RUNS / 2;

/// Oldest first.
#[derive(Default)]
pub(super) struct History(Vec<Mark>);

impl History {
    pub(super) fn note(&mut self, run: Mark) {
        self.0.retain(|it| it.run_id != run.run_id);
        self.0.push(run);
        if self.0.len() > Mark::RUNS {
            self.0.remove(self.0.iter().position(|it| !it.has_lapsed).unwrap_or(0));
        }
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
        let last = self.0.iter().rfind(|run| run.run_id != present);
        let mut open = self.in_doubt().chain(last);
        !mark.is_void() && open.any(|run| mark.covers(*run) && !run.covers(mark))
    }

    /// Whether a keeper may have more of some run than the disk, whatever a seal says of the last.
    pub(super) fn has_doubts(&self) -> bool {
        self.in_doubt().next().is_some()
    }

    /// Whether the last run can be put in doubt too.
    pub(super) fn has_room_for_doubt(&self) -> bool {
        self.in_doubt().count() < MOST_IN_DOUBT
    }

    /// Puts the last run in doubt, before the present one is noted. Returns what must be logged.
    pub(super) fn doubt_last_run(&mut self) -> Option<Mark> {
        let last = self.0.last_mut().filter(|run| !run.has_lapsed)?;
        last.has_lapsed = true;
        Some(*last)
    }

    /// Ends all doubt. Returns what must be logged, which a replay puts last, and so includes every later run.
    pub(super) fn confirm(&mut self) -> &[Mark] {
        let first = self.0.iter().position(|run| run.has_lapsed).unwrap_or(self.0.len());
        self.0.iter_mut().for_each(|run| run.has_lapsed = false);
        &self.0[first..]
    }

    fn in_doubt(&self) -> impl Iterator<Item = &Mark> {
        self.0.iter().filter(|run| run.has_lapsed)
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
        ManyRestarts,
        Reboot,
        /// It ends before it has claimed a mark.
        FutileRun,
        Heal,
    }

    /// A disk that has lost the end of run 0, and whose every start replays its log.
    #[derive(Default)]
    struct Disk {
        history: History,
        replayed: History,
        present: u32,
        has_claimed: bool,
        is_named: bool,
    }

    impl Disk {
        fn start(&mut self, step: Step) {
            assert_eq!(self.replayed.0, self.history.0);
            let is_sealed = self.has_claimed && step == Step::Restart;
            self.present += 1;
            let mut logged = Vec::from_iter(self.history.end_last_run(Lsn(5)));
            self.is_named = !is_sealed || self.history.has_doubts();
            self.has_claimed =
                step != Step::FutileRun && (is_sealed || self.history.has_room_for_doubt());
            if self.has_claimed {
                logged.extend((!is_sealed).then(|| self.history.doubt_last_run()).flatten());
                self.history.note(Mark::void(self.present));
                logged.push(Mark::void(self.present));
            }
            logged.into_iter().for_each(|it| self.replayed.note(it));
        }
    }

    /// Whether the keeper is named, and whether the disk has healed.
    fn after(steps: &[Step]) -> (bool, bool) {
        let (mut disk, mut has_healed) = (Disk::default(), false);
        disk.history.note(Mark::void(0));
        disk.replayed.note(Mark::void(0));
        for step in [Step::Reboot].iter().chain(steps).chain(&[Step::Restart]) {
            match step {
                Step::Heal => {
                    has_healed = true;
                    disk.history.confirm().iter().for_each(|it| disk.replayed.note(*it));
                }
                Step::ManyRestarts => (0..Mark::RUNS).for_each(|_| disk.start(Step::Restart)),
                step => disk.start(*step),
            }
        }
        assert_eq!(disk.history.has_lost_end_of(HELD, disk.present), !has_healed, "{steps:?}");
        (disk.is_named, has_healed)
    }

    #[test]
    fn in_every_order_of_runs_a_late_keeper_is_named_and_heeded_until_the_disk_has_healed() {
        let all = [Step::Restart, Step::ManyRestarts, Step::Reboot, Step::FutileRun, Step::Heal];
        for length in 0..8 {
            for number in 0..5_usize.pow(length) {
                let steps = Vec::from_iter((0..length).map(|at| all[number / 5_usize.pow(at) % 5]));
                let (is_named, has_healed) = after(&steps);
                assert!(is_named || has_healed, "{steps:?}");
            }
        }
        assert_eq!(after(&[Step::Heal, Step::Restart]), (false, true));
        assert_eq!(after(&[Step::Reboot; 2 * Mark::RUNS]), (true, false));
    }
}
