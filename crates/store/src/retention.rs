//! Which request IDs a partition has forgotten the results of, and therefore must refuse.
//!
//! One high-water mark would do if clocks were always right. But a mark that was set while the
//! clocks ran a week ahead would refuse every new ID for a week. So a partition keeps a few ranges
//! of the issue times that it has really seen, and forgets only inside them.
//!
//! A restore also refuses every ID from before it. That is such a mark, so it is kept apart, and follows the
//! agreed time back. No write applies twice by that: those that the partition or its backup has seen are in the ranges.
//!
//! A trade has its decider's result time, which may be longer than this partition's. Its ID must still change this one only
//! once. So forgotten results stay in their pages for a *grace*, in which only trades' attempts look at them.

use std::num::NonZeroU64;
use std::ops;

use serde::{Deserialize, Serialize};

use crate::RequestId;
use crate::codec::{Cursor, Encode};

/// A further range makes two neighbours merge.
pub(crate) const MAX_RANGES: usize = 8;
/// An ID that is issued this soon after the end of a range extends that range.
const MAX_PAUSE_MS: u64 = 10_000;
/// How far two leaders' agreed times may differ, and how long an ID may take to reach its leader.
const SKEW_MS: u64 = 1000;

/// When a partition was last restored, or zero. It refuses the IDs from before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreTime(pub(crate) u64);

impl RestoreTime {
    /// Whether `id` is from before the restore.
    pub fn refuses(self, id: RequestId) -> bool {
        id.issued_ms() < self.0 && id != RequestId::REPEATABLE
    }

    /// A restore cannot have been later than the agreed time. If it seems so, the clocks have been set back.
    pub fn as_of(self, now_ms: u64) -> Self {
        if now_ms.saturating_add(SKEW_MS) < self.0 {
            Self(now_ms.saturating_sub(SKEW_MS))
        } else {
            self
        }
    }
}

/// The issue times of all IDs whose results were recorded, and which of those are forgotten.
///
/// It is replicated state, which only commands change. Invariants: the ranges are disjoint and
/// ascending, and an ID that is forgotten stays forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    ranges: Box<[Range]>,
    /// Every result from this time on is still stored, forgotten or not. Only [`Self::age`] forgets and leaves it set.
    #[serde(skip)]
    pub(crate) graced_from_ms: Option<NonZeroU64>,
}

/// IDs in `start_ms..kept_ms` are forgotten, and results in `kept_ms..end_ms` are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Range {
    start_ms: u64,
    kept_ms: u64,
    end_ms: u64,
}

impl Retention {
    /// For a partition whose past is unknown: any ID from before `horizon_ms` may have been applied.
    pub fn refusing_before(horizon_ms: u64) -> Self {
        let mut retention = Self::default();
        retention.refuse(0..horizon_ms, horizon_ms);
        retention
    }

    /// Whether `id` may have had a result that is no longer kept.
    #[inline]
    pub fn has_forgotten(&self, id: RequestId) -> bool {
        self.ranges.iter().any(|range| (range.start_ms..range.kept_ms).contains(&id.issued_ms()))
            && id != RequestId::REPEATABLE
    }

    /// Whether any result that `id` has had is still stored, even if it is forgotten.
    #[inline]
    pub(crate) fn is_graced(&self, id: RequestId) -> bool {
        self.graced_from_ms.is_some_and(|it| id.issued_ms() >= it.get())
    }

    /// Forgets as [`Self::forget_before`] does, but keeps the results of the last `grace_ms` stored. A command with no horizon ends no grace.
    #[inline]
    pub(crate) fn age(&mut self, horizon_ms: u64, grace_ms: u64) {
        if horizon_ms == 0 {
            return;
        }
        let from_ms = (grace_ms > 0).then(|| {
            let forgotten = self.ranges.iter().rfind(|it| it.has_forgotten_any());
            let stored_ms = forgotten.map_or(1, |it| it.kept_ms);
            self.graced_from_ms
                .map_or(stored_ms, u64::from)
                .max(horizon_ms.saturating_sub(grace_ms))
        });
        self.forget_before(horizon_ms);
        self.graced_from_ms = from_ms.and_then(NonZeroU64::new);
    }

    /// Notes that a result is now kept for `id`, which must not be forgotten.
    #[inline]
    pub fn record(&mut self, id: RequestId, horizon_ms: u64) {
        let issued_ms = id.issued_ms();
        let next = self.ranges.partition_point(|range| range.start_ms <= issued_ms);
        match self.ranges[..next].last_mut() {
            Some(range) if issued_ms < range.end_ms.saturating_add(MAX_PAUSE_MS) => {
                assert!(issued_ms >= range.kept_ms, "a forgotten ID must be refused");
                range.end_ms = range.end_ms.max(issued_ms + 1);
            }
            _ => {
                let range =
                    Range { start_ms: issued_ms, kept_ms: issued_ms, end_ms: issued_ms + 1 };
                self.insert(next, range, horizon_ms);
            }
        }
    }

    /// Forgets the results of the IDs that were issued before `horizon_ms`.
    #[inline]
    pub fn forget_before(&mut self, horizon_ms: u64) {
        self.graced_from_ms = None;
        for range in &mut self.ranges {
            range.kept_ms = range.kept_ms.max(horizon_ms.min(range.end_ms));
        }
    }

    /// Refuses every ID with a time in `times`, including those that this partition never saw.
    pub fn refuse(&mut self, times: ops::Range<u64>, now_ms: u64) {
        self.graced_from_ms = None;
        if times.is_empty() {
            return;
        }
        let from = self.ranges.partition_point(|range| range.end_ms <= times.start);
        let to = self.ranges.partition_point(|range| range.start_ms < times.end);
        let mut merged = Range { start_ms: times.start, kept_ms: times.end, end_ms: times.end };
        for range in &self.ranges[from..to] {
            merged.start_ms = merged.start_ms.min(range.start_ms);
            merged.kept_ms = merged.kept_ms.max(range.kept_ms);
            merged.end_ms = merged.end_ms.max(range.end_ms);
        }
        self.ranges = [&self.ranges[..from], &self.ranges[to..]].concat().into();
        self.insert(from, merged, now_ms);
    }

    /// Refuses every ID from before `now_ms`, but leaves `own`'s millisecond as it is, for its result.
    pub(crate) fn refuse_all_but(&mut self, own: RequestId, now_ms: u64) {
        let own_ms = own.issued_ms();
        let is_spared = own_ms < now_ms && !self.has_forgotten(own) && own != RequestId::REPEATABLE;
        self.refuse(0..now_ms, now_ms);
        if is_spared {
            self.ranges[0].start_ms = own_ms + 1;
            self.insert(0, Range { start_ms: 0, kept_ms: own_ms, end_ms: own_ms + 1 }, now_ms);
        }
    }

    /// These hold the time of every ID that was recorded or is refused.
    pub(crate) fn issue_times(&self) -> Vec<ops::Range<u64>> {
        self.ranges.iter().map(|range| range.start_ms..range.end_ms).collect()
    }

    /// No result that is kept or graced has an ID from before this time, so older ones may be dropped.
    pub(crate) fn kept_from_ms(&self) -> u64 {
        let kept_ms = self.kept().next().map_or(u64::MAX, |range| range.kept_ms);
        self.graced_from_ms.map_or(kept_ms, |it| kept_ms.min(it.get()))
    }

    /// The horizon that would forget every result, or `None` if none is kept.
    pub(crate) fn kept_until_ms(&self) -> Option<u64> {
        self.kept().last().map(|range| range.end_ms)
    }

    pub(crate) fn memory(&self) -> usize {
        size_of_val(&*self.ranges)
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        edgeward_prefetch::tail(&self.ranges);
    }

    pub(crate) fn seal(&self, head: &mut Vec<u8>) {
        head.number(self.ranges.len() as u64);
        for range in &self.ranges {
            head.number(range.start_ms);
            head.number(range.kept_ms - range.start_ms);
            head.number(range.end_ms - range.kept_ms);
        }
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        let ranges: Vec<_> = head.list(|head| {
            let start_ms = head.number()?;
            let kept_ms = start_ms.checked_add(head.number()?)?;
            Some(Range { start_ms, kept_ms, end_ms: kept_ms.checked_add(head.number()?)? })
        })?;
        Some(Self { ranges: ranges.into(), graced_from_ms: None })
    }

    fn kept(&self) -> impl Iterator<Item = &Range> {
        self.ranges.iter().filter(|range| range.kept_ms < range.end_ms)
    }

    #[cold]
    fn insert(&mut self, at: usize, range: Range, horizon_ms: u64) {
        self.ranges = [&self.ranges[..at], &[range], &self.ranges[at..]].concat().into();
        if self.ranges.len() <= MAX_RANGES {
            return;
        }
        // The gap to close is the one that new IDs are least likely to fall in. Closing it should
        // forget no time that the horizon has yet to reach. A gap that a jump of the clocks left holds
        // the true time until as much time again has passed, so gaps that young are spared next. Of
        // the rest the narrowest goes, since it would refuse IDs for the shortest time.
        let newest_ms = self.ranges[MAX_RANGES].end_ms;
        let cost = |at: &usize| {
            let (lower, upper) = (self.ranges[*at], self.ranges[*at + 1]);
            let width = u128::from(upper.start_ms - lower.end_ms);
            let share = (width << 32) / u128::from(newest_ms - lower.end_ms);
            let is_premature = upper.has_forgotten_any() && upper.kept_ms > horizon_ms;
            (is_premature, Some(share).filter(|share| *share > 1 << 31), width)
        };
        let at = (0..MAX_RANGES).min_by_key(cost).expect("there are gaps");
        let (mut lower, upper) = (self.ranges[at], self.ranges[at + 1]);
        lower.end_ms = upper.end_ms;
        if upper.has_forgotten_any() {
            lower.kept_ms = upper.kept_ms;
        }
        self.ranges = [&self.ranges[..at], &[lower], &self.ranges[at + 2..]].concat().into();
    }
}

impl Range {
    fn has_forgotten_any(&self) -> bool {
        self.start_ms < self.kept_ms
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const TTL_MS: u64 = 120_000;
    const WEEK_MS: u64 = 7 * 86_400_000;

    fn id(issued_ms: u64) -> RequestId {
        RequestId::new(issued_ms, 0)
    }

    /// Does what a write does when its client and its leader both read `now_ms`.
    fn write(retention: &mut Retention, now_ms: u64) -> bool {
        retention.forget_before(now_ms - TTL_MS);
        let is_applied = !retention.has_forgotten(id(now_ms));
        if is_applied {
            retention.record(id(now_ms), now_ms - TTL_MS);
        }
        is_applied
    }

    #[test]
    fn a_horizon_in_the_future_refuses_only_what_was_recorded() {
        let mut retention = Retention::default();
        assert!(write(&mut retention, NOW_MS));
        retention.forget_before(NOW_MS + WEEK_MS);
        assert!(retention.has_forgotten(id(NOW_MS)));
        assert!(write(&mut retention, NOW_MS + 1));
    }

    #[test]
    fn ids_from_a_wrong_week_leave_room_for_the_present() {
        let mut retention = Retention::default();
        // Long absences first, and then rare writes, so that there are far more gaps than ranges.
        let sessions = (1..20).rev().map(|months| NOW_MS - months * months * 4 * WEEK_MS);
        let minutes = |from_ms| (0..100).map(move |minute| from_ms + minute * 60_000);
        let times = sessions.chain(minutes(NOW_MS)).chain(minutes(NOW_MS + WEEK_MS));
        for now_ms in times.chain(minutes(NOW_MS + 200 * 60_000)) {
            assert!(write(&mut retention, now_ms), "{now_ms} in {retention:?}");
        }
        assert!(retention.has_forgotten(id(NOW_MS + WEEK_MS)));
    }

    #[test]
    fn a_second_spell_of_wrong_clocks_leaves_room_for_the_present() {
        let mut retention = Retention::default();
        let spells = [(0, 1), (WEEK_MS / 7, 1), (0, 1), (WEEK_MS, 50), (0, 50)];
        let leads = spells.into_iter().flat_map(|(lead_ms, count)| vec![lead_ms; count]);
        for (step, lead_ms) in (0..).zip(leads) {
            assert!(write(&mut retention, NOW_MS + step * 15_000 + lead_ms), "{retention:?}");
        }
    }

    #[test]
    fn a_recorded_id_is_kept_or_refused_for_good_whatever_the_clocks_do() {
        for seed in 0..200 {
            let (mut random, mut retention) = (SmallRng::seed_from_u64(seed), Retention::default());
            let (mut kept, mut forgotten) = (Vec::new(), Vec::new());
            for _ in 0..100 {
                let reach_ms = 1 << random.random_range(8..32);
                let now_ms = NOW_MS - reach_ms + random.random_range(0..2 * reach_ms);
                if random.random_ratio(1, 50) {
                    let from_ms = if random.random() { 0 } else { now_ms - reach_ms };
                    retention.refuse(from_ms..now_ms, now_ms);
                    forgotten.extend([from_ms, now_ms - 1]);
                } else if write(&mut retention, now_ms) {
                    kept.push(now_ms);
                }
                forgotten.extend(kept.extract_if(.., |ms| retention.has_forgotten(id(*ms))));
                let span = retention.kept_from_ms()..retention.kept_until_ms().unwrap_or(0);
                assert!(kept.iter().all(|ms| span.contains(ms)));
                assert!(forgotten.iter().all(|ms| retention.has_forgotten(id(*ms))));
                let times = retention.issue_times();
                assert!(
                    kept.iter().chain(&forgotten).all(|ms| times.iter().any(|it| it.contains(ms)))
                );
                assert!(retention.ranges.len() <= MAX_RANGES);
                assert!(retention.ranges.is_sorted_by(|a, b| a.end_ms <= b.start_ms));
            }
        }
    }
}
