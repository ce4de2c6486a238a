//! When a run may do without the report of a silent mate, because an earlier run had it.
//!
//! A seal in the host's memory shows that the disk has lost nothing since the last run *on this host*. Such runs
//! form a *line*, and each leaves a *claim*: where it had caught up. But the volume may have run elsewhere in
//! between, and then been put back. **So a claim counts in a group only once enough members *attest* it: since
//! they saw that run alive, or an earlier one of the line, no run outside the line has asked them for a report.**
//! Such a stranger cast no vote in the group before f_d + 1 of them had reported to it, unless an operator vouched for it.
//!
//! That word waits until every seal elsewhere has *lapsed*, and for any keepers in other zones. **So the claims of a seal
//! that has lapsed count only together with such keepers.**
//!
//! A run that claims less than an earlier one is *futile*, as on a full disk. **No number of those pushes the best claim
//! out of the line, nor its run out of a neighbour's sightings.**

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Configuration, Gaps, Member, Sealed};

/// A seal lapses once its run has been gone for so long, by its host's clock.
pub const SEAL_LAPSES_AFTER: Duration = Duration::from_secs(60);
const STAMP_EVERY_MS: u64 = 1000;
/// The stamp of a seal that has lapsed whatever the time.
const LAPSED: u64 = u64::MAX;
/// Of its own line, up to the best claim. A neighbour's sightings have room for as many futile ones too.
const RUNS_KEPT: usize = 16;
/// Of its own line, after that. One that was forgotten is a stranger, if a neighbour has seen none of these since.
const FUTILE_RUNS_KEPT: usize = 256;
/// A release that changes [`Legacy`] changes this, and does without the seals of the last.
const FORMAT: u8 = 1;

/// What a node has seen of one run of a neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sighting {
    run: u32,
    seen: Seen,
}

impl Sighting {
    /// The ID of that run.
    pub fn run(self) -> u32 {
        self.run
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Seen {
    /// By a question, which may have outlived it.
    Asking,
    /// As the latest, by an earlier run of the witness, whose own seal may be stale.
    AliveBefore,
    /// As the latest, by the present run of the witness.
    Alive,
}

/// What a run leaves in its seal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Legacy {
    /// Oldest first, each with its claim. The last is the present run.
    line: Vec<(u32, Gaps)>,
    /// In the order in which they were made.
    sightings: BTreeMap<NodeId, Vec<Sighting>>,
}

/// From which place in the line on a neighbour knows of no other run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attestation {
    since: usize,
    /// The same, without relying on its own seal.
    firsthand_since: usize,
}

/// A run's place in its line. By default it has none, and keeps nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Succession {
    legacy: Legacy,
    attestations: BTreeMap<NodeId, Attestation>,
    /// The run of each neighbour that this run has last seen alive, unless it has reported to another since.
    unrivalled: BTreeMap<NodeId, u32>,
    unsynced: Option<(Gaps, u64)>,
    /// When the line was last known to be the only one that runs, by the host's clock. It follows the legacy.
    stamp_ms: Option<u64>,
    /// Whether it has claims from a seal that had lapsed.
    has_lapsed: bool,
    has_changed: bool,
}

impl Succession {
    /// Begins `run`, with the legacy of a seal that its disk matches, if there is one.
    pub fn new(run: u32, sealed: Option<&[u8]>) -> Self {
        let decoded =
            sealed.and_then(|it| postcard::take_from_bytes(it.strip_prefix(&[FORMAT])?).ok());
        let (mut legacy, rest): (Legacy, &[u8]) = decoded.unwrap_or_default();
        let stamp_ms = postcard::from_bytes(rest).ok();
        for sighting in legacy.sightings.values_mut().flatten() {
            sighting.seen = sighting.seen.min(Seen::AliveBefore);
        }
        legacy.line.push((run, Gaps::default()));
        let mut this = Self { legacy, stamp_ms, has_changed: true, ..Self::default() };
        let (first, line) = (this.first_futile(), &mut this.legacy.line);
        line.drain(first..line.len().saturating_sub(FUTILE_RUNS_KEPT).max(first));
        line.drain(..first.saturating_sub(RUNS_KEPT));
        this
    }

    /// Judges the seal's age as the run begins, at `host_ms`. One with no stamp is of a release in which none lapsed.
    pub fn judge_age(&mut self, host_ms: u64, has_far_keepers: bool) {
        let age = |stamp_ms| host_ms.checked_sub(stamp_ms).map(Duration::from_millis);
        self.has_lapsed =
            self.stamp_ms.is_some_and(|it| age(it).is_none_or(|age| age >= SEAL_LAPSES_AFTER));
        if self.has_lapsed && !has_far_keepers {
            self.disown();
        }
    }

    /// As the run begins: whether its seal is of a release in which none lapsed.
    pub fn is_unstamped(&self) -> bool {
        self.stamp_ms.is_none() && self.legacy.line.len() > 1
    }

    /// Whether no run that an operator vouched for can have voted since its claims were made.
    pub fn is_fresh(&self) -> bool {
        !self.has_lapsed
    }

    /// The run is alive at `host_ms`. With `None` it may have been overtaken, so its seal is to count as lapsed.
    #[inline]
    pub fn stamp(&mut self, host_ms: Option<u64>) {
        let stamp_ms = host_ms.unwrap_or(LAPSED);
        if self.stamp_ms.is_none_or(|it| it.abs_diff(stamp_ms) >= STAMP_EVERY_MS) {
            (self.stamp_ms, self.has_changed) = (Some(stamp_ms), !self.legacy.line.is_empty());
        }
    }

    /// The last runs of its line, and then itself.
    pub fn line(&self) -> impl Iterator<Item = u32> {
        self.legacy.line.iter().map(|(run, _)| *run)
    }

    /// What the seal must hold before any more messages leave, if that has changed.
    #[inline]
    pub fn poll_legacy(&mut self) -> Option<Vec<u8>> {
        let encode = || {
            let legacy = postcard::to_extend(&self.legacy, vec![FORMAT])?;
            self.stamp_ms.iter().try_fold(legacy, |bytes, it| postcard::to_extend(it, bytes))
        };
        std::mem::take(&mut self.has_changed)
            .then(|| encode().expect("writing to memory cannot fail"))
    }

    /// This run has caught up in every configuration that has none of `gaps`. That is claimed by a later call, once
    /// all that is `logged` now is `synced`: a crash would lose what it took up from reports.
    pub fn claim(&mut self, gaps: Gaps, logged: u64, synced: u64) {
        let Some((_, claim)) = self.legacy.line.last_mut() else { return };
        if let Some((earned, _)) = self.unsynced.take_if(|(_, logged)| *logged <= synced) {
            (*claim, self.has_changed) = (earned, true);
        }
        if self.unsynced.is_none() && gaps.count() < claim.count() {
            self.unsynced = Some((gaps, logged));
        }
    }

    /// Whether this run has more to claim.
    pub fn has_gaps(&self) -> bool {
        self.legacy.line.last().is_some_and(|(_, claim)| !claim.is_empty())
    }

    /// A run of a neighbour is about to be sent a report.
    pub fn on_asked(&mut self, node: NodeId, run: u32) {
        self.see(node, Sighting { run, seen: Seen::Asking });
    }

    /// Its futile runs and itself, if those are so many that a neighbour must be told.
    pub fn futile_runs(&self) -> Option<Vec<u32>> {
        let runs = Vec::from_iter(self.line().skip(self.first_futile()));
        (runs.len() > RUNS_KEPT).then_some(runs)
    }

    /// A neighbour's `run` has named its [futile runs](Self::futile_runs). Any line that has `run` has those too, and
    /// to any other it is a stranger itself, so its sighting stands for theirs.
    pub fn on_futile_runs(&mut self, (node, run): (NodeId, u32), futile: &[u32]) {
        let is_last = |all: &&mut Vec<Sighting>| all.last().is_some_and(|it| it.run == run);
        if let Some(sightings) = self.legacy.sightings.get_mut(&node).filter(is_last) {
            let other = sightings.iter().rposition(|it| !futile.contains(&it.run));
            let first = other.map_or(0, |at| at + 1);
            let last = sightings.len().saturating_sub(RUNS_KEPT).max(first);
            self.has_changed |= sightings.drain(first..last).len() > 0;
        }
    }

    /// This `run` of `node` is being sent a report. Returns what goes with that.
    pub fn on_report(&mut self, node: NodeId, run: u32) -> Vec<Sighting> {
        self.unrivalled.retain(|of, alive| *of != node || *alive == run);
        self.legacy.sightings.get(&node).cloned().unwrap_or_default()
    }

    /// `from` has ended its report, and has seen these runs of this node.
    pub fn on_sightings(&mut self, from: NodeId, sightings: &[Sighting]) {
        let line = &self.legacy.line;
        let place = |it: &Sighting| line.iter().position(|(run, _)| *run == it.run);
        let stranger = sightings.iter().rposition(|it| place(it).is_none());
        let (before, after) = sightings.split_at(stranger.map_or(0, |at| at + 1));
        let earliest = |least| {
            after.iter().filter(|it| it.seen >= least).filter_map(place).min().unwrap_or(usize::MAX)
        };
        let (since, firsthand_since) = (earliest(Seen::AliveBefore), earliest(Seen::Alive));
        let known = self.attestations.entry(from).or_insert(Attestation { since, firsthand_since });
        known.since = known.since.min(since);
        known.firsthand_since = known.firsthand_since.min(firsthand_since);
        // Once any neighbour has seen a stranger interrupt the line, no ignorance of others counts.
        if before.iter().filter_map(place).any(|at| at + 1 < line.len()) {
            self.disown();
        }
    }

    /// The disk may have gone back, so no claim that was made so far holds.
    pub(super) fn disown(&mut self) {
        let present = self.legacy.line.pop().map(|(run, _)| (run, Gaps::default()));
        self.legacy.line = present.into_iter().collect();
        (self.unsynced, self.has_changed) = (None, !self.legacy.line.is_empty());
        self.has_lapsed = false;
    }

    /// This run of a neighbour has answered this one, and no later run of it is known.
    ///
    /// If it was seen alive before, a question from another run in between was late, and got no report. Whatever that
    /// run may have done unanswered, this one goes on without it, so its successor can miss nothing more.
    pub(super) fn on_alive(&mut self, node: NodeId, run: u32) {
        if self.unrivalled.insert(node, run) == Some(run)
            && let Some(sightings) = self.legacy.sightings.get_mut(&node)
        {
            while sightings.pop_if(|it| it.seen == Seen::Asking).is_some() {
                self.has_changed = true;
            }
        }
        self.see(node, Sighting { run, seen: Seen::Alive });
    }

    /// Whether an earlier run had caught up in `of`, by the members of its `own` group that are `heard`. Two stale
    /// seals would attest each other, so unless f_d members do so firsthand, all but one must.
    pub(super) fn covers(
        &self,
        own: &[Member],
        of: &Configuration,
        heard: impl Fn(Member) -> bool,
    ) -> bool {
        let mates = || own.iter().filter(|it| heard(**it));
        let attestations = || mates().filter_map(|it| self.attestations.get(&it.node));
        self.earlier_claims().any(|(at, claim)| {
            claim.spare(of)
                && (attestations().filter(|it| it.since <= at).count() + 2 >= own.len()
                    || attestations().filter(|it| it.firsthand_since <= at).count()
                        >= own.len() / 2)
        })
    }

    /// Whether it may be able to vote beside `node` without a report from that.
    pub(super) fn may_spare(&self, node: NodeId) -> bool {
        let is_attested = |at| self.attestations.values().any(|it| it.since <= at);
        self.earlier_claims().any(|(at, claim)| !claim.contains(node) && is_attested(at))
    }

    /// The earlier claims that count in any group, because all but one of its `neighbours` attest them.
    pub(super) fn proven_claims(
        &self,
        neighbours: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = &Gaps> {
        self.earlier_claims().filter_map(|(at, claim)| {
            let attests =
                |node: &&NodeId| self.attestations.get(node).is_some_and(|it| it.since <= at);
            let count = neighbours.iter().filter(attests).count();
            (count > 0 && count + 1 >= neighbours.len()).then_some(claim)
        })
    }

    /// Its best earlier claim, and which of its `neighbours` have not attested that.
    pub(super) fn sealed(&self, neighbours: &BTreeSet<NodeId>) -> Option<Sealed> {
        self.best_claim().map(|(at, claim)| {
            let attests = |node| self.attestations.get(&node).is_some_and(|it| it.since <= at);
            let unattested = Gaps::of(neighbours.iter().copied().filter(|it| !attests(*it)));
            Sealed { claim: claim.clone(), unattested }
        })
    }

    /// The latest of the earlier ones with the fewest gaps.
    fn best_claim(&self) -> Option<(usize, &Gaps)> {
        self.earlier_claims().min_by_key(|(_, claim)| claim.count())
    }

    fn first_futile(&self) -> usize {
        self.best_claim().map_or(0, |(at, _)| at + 1)
    }

    fn earlier_claims(&self) -> impl Iterator<Item = (usize, &Gaps)> {
        self.legacy.line.iter().map(|(_, claim)| claim).enumerate().rev().skip(1)
    }

    fn see(&mut self, node: NodeId, sighting: Sighting) {
        if self.legacy.line.is_empty() {
            return;
        }
        let sightings = self.legacy.sightings.entry(node).or_default();
        match sightings.last_mut().filter(|last| last.run == sighting.run) {
            Some(last) if last.seen >= sighting.seen => return,
            Some(last) => *last = sighting,
            None => sightings.push(sighting),
        }
        sightings.drain(..sightings.len().saturating_sub(2 * RUNS_KEPT));
        self.has_changed = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn restart(mut before: Succession, run: u32) -> Succession {
        Succession::new(run, before.poll_legacy().as_deref())
    }

    /// Run 2, after a run 1 that had caught up at record 7 and synced up to `synced`.
    fn second_run(synced: u64) -> Succession {
        let mut first = Succession::new(1, None);
        (0..2).for_each(|_| first.claim(Gaps::none(), 7, synced));
        restart(first, 2)
    }

    /// Whether node 0 is covered in a group of `size`, once its first mates have said these.
    fn is_covered(mut it: Succession, size: u16, mates: &[&[(u32, Seen)]]) -> bool {
        for (node, said) in (1..).zip(mates) {
            let sightings = Vec::from_iter(said.iter().map(|&(run, seen)| Sighting { run, seen }));
            it.on_sightings(NodeId(node), &sightings);
        }
        let group = Vec::from_iter((0..size).map(|node| Member::founding(NodeId(node))));
        it.covers(&group, &Configuration::new(vec![group.clone()]), |_| true)
    }

    const FIRSTHAND: &[(u32, Seen)] = &[(9, Seen::Alive), (1, Seen::Alive), (2, Seen::Asking)];
    const SEALED: &[(u32, Seen)] = &[(1, Seen::AliveBefore), (2, Seen::Alive)];

    #[test]
    fn nothing_is_claimed_before_it_is_synced() {
        assert!(is_covered(second_run(7), 3, &[FIRSTHAND]));
        assert!(!is_covered(second_run(6), 3, &[FIRSTHAND]));
    }

    /// Whether a mate attests run 1 after `count` futile runs, of which it hears those that `are_heard`. A stranger asks it
    /// before the run `interrupted`.
    fn outlasts(count: u32, are_heard: fn(u32) -> bool, interrupted: u32) -> bool {
        let (me, mut mate, mut it) = (NodeId(0), Succession::new(0, None), second_run(7));
        mate.on_alive(me, 1);
        for run in 3..=count + 2 {
            it = restart(it, run);
            (run == interrupted).then(|| mate.on_asked(me, u32::MAX));
            if are_heard(run) || run == count + 2 {
                mate.on_asked(me, run);
                mate.on_futile_runs((me, run), &it.futile_runs().unwrap_or_default());
            }
            assert!(it.line().count() <= RUNS_KEPT + FUTILE_RUNS_KEPT);
        }
        let said = Vec::from_iter(mate.on_report(me, count + 2).iter().map(|it| (it.run, it.seen)));
        is_covered(it, 3, &[&said])
    }

    #[test]
    fn futile_runs_neither_push_a_claim_out_nor_hide_a_stranger() {
        for are_heard in [|_| true, |_| false, |run| run % 7 == 0] {
            for count in [1, 15, 16, 17, 31, 32, 33, 255, 256, 257, 600] {
                assert!(outlasts(count, are_heard, 0), "after {count}");
                for interrupted in [3, count / 2 + 3, count + 2] {
                    assert!(!outlasts(count, are_heard, interrupted), "{interrupted} of {count}");
                }
            }
        }
    }

    #[test]
    fn a_seal_that_has_lapsed_keeps_its_claims_only_beside_far_keepers() {
        let found_at = |stamp_ms, host_ms, has_far_keepers| {
            let mut first = Succession::new(1, None);
            (0..2).for_each(|_| first.claim(Gaps::none(), 7, 7));
            first.stamp(stamp_ms);
            let mut second = restart(first, 2);
            second.judge_age(host_ms, has_far_keepers);
            (second.is_fresh(), is_covered(second, 3, &[FIRSTHAND]))
        };
        assert_eq!(found_at(Some(5), 60_004, false), (true, true));
        for (stamp_ms, host_ms) in [(Some(5), 60_005), (Some(5), 4), (None, 0)] {
            assert!(!found_at(stamp_ms, host_ms, false).1);
            assert_eq!(found_at(stamp_ms, host_ms, true), (false, true));
        }
    }

    #[test]
    fn a_question_spoils_a_seal_unless_it_got_no_report_and_the_sealed_run_outlived_it() {
        let attests = |is_reported: bool, is_outlived: bool| {
            let (me, mut mate) = (NodeId(0), Succession::new(0, None));
            mate.on_alive(me, 1);
            mate.on_asked(me, 8);
            is_reported.then(|| mate.on_report(me, 8));
            is_outlived.then(|| mate.on_alive(me, 1));
            mate.on_asked(me, 2);
            let said = Vec::from_iter(mate.on_report(me, 2).iter().map(|it| (it.run, it.seen)));
            is_covered(second_run(7), 3, &[&said])
        };
        assert!(attests(false, true));
        assert!(!attests(true, true) && !attests(false, false) && !attests(true, false));
    }

    /// The model of a group notes each run that is sent a report, and no other. This shows that a mate knows no less.
    #[test]
    fn in_no_order_of_questions_is_a_run_forgotten_that_got_a_report() {
        const ME: NodeId = NodeId(0);
        fn search(mate: &Succession, reported: &[u32], steps: u32) {
            let mut seen = mate.legacy.sightings.get(&ME).into_iter().flatten().map(|it| it.run);
            assert!(reported.iter().all(|run| seen.any(|it| it == *run)), "{reported:?}: {mate:?}");
            let Some(left) = steps.checked_sub(1) else { return };
            let mut restarted = mate.clone();
            restarted.has_changed = true;
            search(&restart(restarted, 9), reported, left);
            for (run, step) in (1..4).flat_map(|run| (0..3).map(move |step| (run, step))) {
                let (mut mate, mut reported) = (mate.clone(), reported.to_vec());
                if step == 0 {
                    mate.on_alive(ME, run);
                } else {
                    mate.on_asked(ME, run);
                }
                if step == 2 {
                    mate.on_report(ME, run);
                    reported.extend((reported.last() != Some(&run)).then_some(run));
                }
                search(&mate, &reported, left);
            }
        }
        search(&Succession::new(0, None), &[], 6);
    }

    #[test]
    fn a_mate_that_never_saw_the_sealed_run_alive_attests_nothing() {
        assert!(!is_covered(second_run(7), 3, &[&[(2, Seen::Alive)]]));
        assert!(!is_covered(second_run(7), 3, &[&[(8, Seen::Asking), (1, Seen::Asking)]]));
    }

    #[test]
    fn a_group_of_five_needs_three_mates_unless_two_attest_firsthand() {
        assert!(is_covered(second_run(7), 5, &[FIRSTHAND, FIRSTHAND]));
        assert!(!is_covered(second_run(7), 5, &[FIRSTHAND, SEALED]));
        assert!(is_covered(second_run(7), 5, &[SEALED; 3]));
    }

    #[test]
    fn one_mate_that_has_seen_a_stranger_outweighs_the_rest() {
        let interrupted = &[(1, Seen::Alive), (8, Seen::Asking), (2, Seen::Asking)];
        assert!(!is_covered(second_run(7), 5, &[FIRSTHAND, interrupted, FIRSTHAND]));
    }
}
