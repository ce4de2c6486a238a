//! Lets the trades of a crowd share the keys that they only count with. It needs level 4.
//!
//! **The rule: a trade joins a line only while it holds all its other keys, its decider's too, and only if it succeeds
//! whichever of those ahead of it do. Parts in a line apply in the order in which they joined.** So it takes effect at
//! the moment of joining as far as any read can tell, and each add gives what it would have then. See `journal/lines.md`.

use bytes::Bytes;

use super::{Contents, State};
use crate::body::{ActionView, TestView, WriteView, own_part};
use crate::counters::{Bounds, Counter};
use crate::holds::{Claim, counters_of};
use crate::keys::weight;
use crate::paged::Pager;
use crate::result_run::Outcome;
use crate::transaction::{self, MAX_INTEGER_BYTES, Plan};
use crate::{ActionResult, Body, Clock, Damage, Party, Rejection, RequestId, Version, Written};

/// What stands in the way of a preparation, if a line would not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crowding {
    /// Nothing does, though it could join one.
    None,
    /// Ordinary holds.
    Holds,
    /// A line.
    Line,
}

impl State {
    /// `None` if a line is of no use to this preparation.
    pub fn crowding(&self, body: &Body) -> Option<Crowding> {
        let part = own_part(&body.0);
        let (claims, counters) = (Claim::of_write(part), counters_of(part));
        if counters.iter().all(|it| it.net() == 0) {
            return None;
        }
        let Some(holds) = &self.contents.holds else { return Some(Crowding::None) };
        let (counted, rest): (Vec<_>, Vec<_>) =
            claims.into_iter().partition(|it| it.is_among(&counters));
        holds.against(&rest).next().is_none().then(|| match holds.against(&counted).next() {
            None => Crowding::None,
            Some(first) if holds.is_in_line(first) => Crowding::Line,
            Some(_) => Crowding::Holds,
        })
    }

    /// Whether the attempt has a place in a line.
    pub fn is_in_line(&self, attempt: RequestId) -> bool {
        self.contents.holds.as_ref().is_some_and(|it| it.is_in_line(attempt))
    }

    /// All that have one.
    pub fn in_line(&self) -> impl Iterator<Item = RequestId> {
        self.contents.holds.iter().flat_map(|it| it.in_line())
    }

    /// The attempts that must end before this one commits, nearest first.
    pub fn ahead_of(&self, attempt: RequestId) -> impl Iterator<Item = RequestId> {
        self.contents.holds.iter().flat_map(move |it| it.ahead_of(attempt))
    }
}

impl Contents {
    /// Like [`Self::prepare`]. A part that may not succeed in its turn, or cannot now, must prepare alone.
    pub(super) fn join_line(
        &mut self,
        attempt: RequestId,
        (part, others): (&[u8], Vec<Party>),
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        let ((conditions, actions), counters) = (WriteView::steps(part), counters_of(part));
        let mut is_sure = true;
        for (number, condition) in (0..).zip(conditions.chunks(1)) {
            let holds = match condition[0] {
                (key, TestView::Integer(compare, given)) => {
                    self.bounds(key, pager)?.map_or(Some(false), |it| it.compare(compare, given))
                }
                _ => {
                    Some(transaction::failed_condition(condition, &mut self.keys, pager)?.is_none())
                }
            };
            if holds == Some(false) {
                return Ok(Ok(Written::failed(number)));
            }
            is_sure &= holds.is_some();
        }
        let plan = Plan::make(&actions, Version(0), clock, usize::MAX, &mut self.keys, pager)?;
        let (true, Ok(Plan { mut results, .. })) = (is_sure, plan) else {
            return Ok(Err(Rejection::Crowded));
        };
        let Some(growth) = self.growth_in_line((actions, &counters), clock, pager)? else {
            return Ok(Err(Rejection::Crowded));
        };
        let part = Bytes::copy_from_slice(part);
        self.change_holds(|it| it.hold_in_line(attempt, others, part, growth));
        let sums = results.iter_mut().filter(|it| matches!(it, ActionResult::Added { .. }));
        sums.for_each(|it| *it = ActionResult::Adding { holder: 0 });
        Ok(Ok(Written { version: Version(0), failed_condition: None, results }))
    }

    /// The room to reserve for a part, whatever its counters are by its turn. `None` if it lacks that, or may overflow one.
    pub(super) fn growth_in_line(
        &mut self,
        (mut actions, counters): (Vec<ActionView>, &[Counter]),
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Option<u64>, Damage> {
        for Counter { key, steps } in counters {
            if !self.bounds(key, pager)?.is_some_and(|it| it.has_room_for(*steps)) {
                return Ok(None);
            }
        }
        actions.retain(|it| match it {
            ActionView::Add { key, .. } => counters.iter().all(|it| it.key != *key),
            other => !matches!(other, ActionView::Get { .. }),
        });
        let rest = Plan::make(&actions, Version(0), clock, 0, &mut self.keys, pager)?;
        let digits: u64 = counters.iter().map(|it| weight(&it.key, MAX_INTEGER_BYTES)).sum();
        let growth = rest.ok().map(|it| it.growth.max(0) as u64 + digits);
        Ok(growth.filter(|it| *it <= self.keys.room()))
    }

    /// Of a key that is an integer, once all who are in line have ended.
    fn bounds(&mut self, key: &[u8], pager: &mut Pager) -> Result<Option<Bounds>, Damage> {
        let now =
            self.keys.record(key, pager)?.map_or(Some(0), |it| transaction::integer(it.value));
        let adds = self.holds.iter().flat_map(|it| it.adds_in_line(key));
        Ok(now.map(|it| adds.fold(Bounds::exactly(it), Bounds::or_with)))
    }
}
