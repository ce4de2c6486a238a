//! What the steps of trades do to a state, and what their holds do to other requests.
//!
//! **The rule: from its preparation until it commits or is released, nothing changes a key that a part
//! names, and nobody reads one that it writes.** So it still does what it promised, and takes effect
//! at the moment of its decision as far as any read can tell. [`super::expiry`] has the rule for what falls due meanwhile,
//! and [`super::lines`] the one for keys that parts share.

use bytes::Bytes;

use super::{Contents, State};
use crate::body::{WriteView, is_trade, own_part};
use crate::holds::{Claim, Claims, Holds, Unsettled};
use crate::paged::Pager;
use crate::remembered::Remembered;
use crate::result_run::{Marks, Outcome};
use crate::transaction::{self, Plan};
use crate::{
    ActionResult, Body, Clock, Damage, Decision, Level, Manner, Party, Prepared, Read, Rejection,
    RequestId, Sender, Stopped, TradeRequest, TradeStep, Verdict, Version, Written, limits,
};

/// All that is remembered under an attempt's ID has this, so that the first step's result stands.
const ATTEMPT_FINGERPRINT: u64 = Decision::OF_VIEW;

/// What a write does about the holds in its way.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Free,
    Waits,
    GivesUp,
}

impl State {
    /// Whether it has any hold or decision.
    #[inline]
    pub fn has_unsettled(&self) -> bool {
        self.contents.holds.is_some()
    }

    /// Its holds and decisions, by their attempts.
    pub fn unsettled(&self) -> impl Iterator<Item = (RequestId, Unsettled<'_>)> {
        self.contents.holds.iter().flat_map(|holds| holds.unsettled())
    }

    /// The attempts that hold keys, in the order in which they took them, each with whether it may write.
    pub fn holds(&self) -> impl Iterator<Item = (RequestId, bool)> {
        self.contents.holds.iter().flat_map(|holds| holds.all())
    }

    /// The attempts whose holds are in the way.
    pub fn holds_against(&self, claims: &Claims) -> impl Iterator<Item = RequestId> {
        self.contents.holds.iter().flat_map(|holds| holds.against(&claims.0))
    }

    /// Whether the read would be refused as [`Rejection::Held`].
    pub fn holds_up_read(&self, read: &Read) -> bool {
        self.contents.holds_up_read(read)
    }

    /// Whether an export could lack a trade that has been acknowledged.
    pub fn holds_up_export(&self) -> bool {
        self.contents.is_held(|| Some(Claim::everything(false)))
    }

    /// Whether a leader must keep the write back until a hold has ended. Its time may be later than the state's.
    pub fn holds_up_write(&self, id: RequestId, body: &Body, now_ms: u64) -> bool {
        match self.contents.way(id, &body.0) {
            // Below `Level::THIRD` the log would let it in, to be deleted.
            Way::Free => {
                self.contents.is_end_put_off(now_ms.max(self.contents.now_ms))
                    && !own_part(&body.0).is_empty()
            }
            way => way == Way::Waits,
        }
    }

    /// Whether it would add a hold to others that may be putting a key's expiry off. Below
    /// [`Level::THIRD`] the log lets that go on for ever, so a leader must not.
    pub fn would_put_expiry_off(&self, id: RequestId, body: &Body) -> bool {
        let Contents { level, keys, now_ms, holds: Some(holds), .. } = &self.contents else {
            return false;
        };
        let claims =
            || Vec::from_iter(Claim::of_write(own_part(&body.0)).into_iter().map(Claim::alone));
        *level < Level::THIRD
            && (1..=*now_ms).contains(&keys.next_expiry_ms())
            && body.prepares_trade()
            && holds.held(id).is_none()
            && holds.oldest_against(&claims()).is_some()
    }
}

impl Contents {
    #[inline]
    pub(super) fn holds_up_read(&self, read: &Read) -> bool {
        self.holds.as_ref().is_some_and(|it| it.hold_up(read))
    }

    #[inline]
    pub(super) fn is_held(&self, claim: impl FnOnce() -> Option<Claim>) -> bool {
        self.holds.as_ref().is_some_and(|it| it.oldest_against(claim().as_slice()).is_some())
    }

    /// Whether what this write reads is left out of its remembered result. No client repeats a preparation or
    /// the decision of a view, and a coordinator that has lost such an answer can make another attempt.
    #[inline]
    pub(super) fn forgets_reads(&self, body: &[u8], fingerprint: u64) -> bool {
        fingerprint == ATTEMPT_FINGERPRINT && self.level >= Level::THIRD && is_trade(body)
    }

    fn read_room(&self, fingerprint: u64) -> usize {
        let is_free = fingerprint == ATTEMPT_FINGERPRINT && self.level >= Level::THIRD;
        if is_free { usize::MAX } else { self.read_budget.room() }
    }

    /// Whether this write has prepared a part of a trade that only reads. From level 4 on, any other's has its request.
    #[cold]
    pub(super) fn has_prepared_view(&self, id: RequestId, body: &[u8]) -> bool {
        let Ok(WriteView::Trade { step, .. }) = WriteView::parse(body) else { return false };
        matches!(*step, TradeStep::Prepare { request: None, .. })
            && self.holds.as_ref().and_then(|it| it.held(id)).is_some_and(|it| !it.may_write())
    }

    pub(super) fn holds_any(&self) -> bool {
        self.holds.as_ref().is_some_and(|it| it.holds_any())
    }

    /// An attempt waits only for younger ones, or while it holds nothing anywhere. So none waits in a circle.
    fn way(&self, id: RequestId, body: &[u8]) -> Way {
        let Some(holds) = &self.holds else { return Way::Free };
        let is_ending = self.level >= Level::THIRD && self.is_end_put_off(self.now_ms);
        let is_due = is_ending || self.level < Level::THIRD && self.deletion_ms() <= self.now_ms;
        let mut manner = Manner::Alone;
        let (part, attempt) = match WriteView::parse(body) {
            Ok(WriteView::Trade { part, step }) => match *step {
                _ if part.is_empty() => return Way::Free,
                _ if holds.is_full(id, self.level) => return Way::GivesUp,
                // One hold after another could put the partition's end off for ever.
                TradeStep::Prepare { .. } if is_due => return Way::GivesUp,
                ref step if step.manner() == Manner::InLine => {
                    manner = Manner::InLine;
                    (part, Some(id))
                }
                ref step if step.manner() == Manner::Last => (part, Some(id)),
                TradeStep::Prepare { others, .. } if others.is_empty() => (part, None),
                TradeStep::Decide(Decision { attempt, .. }) => (part, Some(attempt)),
                _ => (part, Some(id)),
            },
            // The hold may be waiting for a decider that the same restore has yet to load.
            Ok(WriteView::Restore(part))
                if self.level >= crate::Level::THIRD && self.obstacle(&part).is_some() =>
            {
                return Way::Free;
            }
            _ => (body, None),
        };
        let oldest = match manner {
            _ if is_ending => holds.oldest(),
            Manner::InLine => holds.oldest_against_line(part),
            _ => holds.oldest_against(&Claim::of_write(part)),
        };
        match oldest {
            None => Way::Free,
            Some(oldest) if attempt.is_none_or(|it| it < oldest) && oldest != id => Way::Waits,
            Some(_) => Way::GivesUp,
        }
    }

    /// Like [`Self::write_once`], for a step of a trade or in a partition that has holds.
    #[cold]
    pub(super) fn write_among_trades(
        &mut self,
        (id, sender): (RequestId, Option<Sender>),
        (body, load): (&[u8], Result<(), Rejection>),
        fingerprint: u64,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        let step = match WriteView::parse(body) {
            Ok(WriteView::Trade { step, .. }) => Some(*step),
            _ => None,
        };
        let fingerprint = if step.is_some() { ATTEMPT_FINGERPRINT } else { fingerprint };
        let is_in_line = step.as_ref().is_some_and(|it| it.manner() == Manner::InLine);
        let request = match step {
            Some(TradeStep::Decide(decision)) => {
                return self.decide_once((id, sender), (body, load), &decision, clock, pager);
            }
            Some(TradeStep::Prepare { request, .. }) => request.filter(TradeRequest::is_marked),
            // Holds and decisions outlast results, so these come before any test of the ID.
            Some(step) if let Some(outcome) = self.settle(id, &step, clock, pager)? => {
                return Ok(outcome);
            }
            _ => None,
        };
        let checked = request.map_or(Ok(Ok(())), |it| self.check_request(id, &it, pager))?;
        let load = match self.way(id, body) {
            _ if checked.is_err() => checked.clone(),
            // A key that is due waits for the whole line, and its leader would not keep this back meanwhile.
            Way::Free if is_in_line && load == Err(Rejection::Held) => Err(Rejection::Crowded),
            Way::Free => load,
            Way::Waits => Err(Rejection::Held),
            Way::GivesUp => Err(Rejection::Abandoned),
        };
        let outcome = self.write_once((id, sender), (body, load), fingerprint, clock, pager)?;
        if let (Some(request), Ok(())) = (request, checked) {
            self.mark_request(id, &request, pager)?;
        }
        Ok(outcome)
    }

    /// A step whose ID is new, and that no hold is in the way of.
    pub(super) fn take_step(
        &mut self,
        id: RequestId,
        (part, step): (&[u8], TradeStep),
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        let manner = step.manner();
        match step {
            TradeStep::Prepare { decider, others, .. } => {
                let part = (part, [vec![decider], others].concat());
                match manner {
                    Manner::InLine => self.join_line(id, part, clock, pager),
                    _ => self.prepare(id, part, clock, pager),
                }
            }
            TradeStep::Decide(decision) => self.decide((id, part), decision, clock, pager),
            // A release that comes first keeps the preparation out.
            _ => Ok(Err(Rejection::Abandoned)),
        }
    }

    /// Makes sure that the attempt never commits, whatever the clocks do and even if a restore revives the partition.
    pub(super) fn fence(
        &mut self,
        attempt: RequestId,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Rejection, Damage> {
        if attempt == RequestId::REPEATABLE {
            return Ok(Rejection::Malformed);
        }
        if self.retention.has_forgotten(attempt) {
            return Ok(Rejection::RequestIdExpired);
        }
        if matches!(self.results.find(attempt, None, pager)?, Remembered::Nothing) {
            let marks = Marks { fingerprint: ATTEMPT_FINGERPRINT, subject: 0 };
            self.results.insert(attempt, marks, &Err(Rejection::Abandoned), pager)?;
            self.retention.record(attempt, clock.horizon_ms);
        }
        Ok(Rejection::Abandoned)
    }

    fn decide_once(
        &mut self,
        (id, sender): (RequestId, Option<Sender>),
        (body, load): (&[u8], Result<(), Rejection>),
        &Decision { attempt, fingerprint, .. }: &Decision,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        if attempt.issued_ms() != id.issued_ms() || attempt == id || id == RequestId::REPEATABLE {
            return Ok(Err(Rejection::Malformed));
        }
        // A decider that has prepared decides only while it still holds its keys, and before its own end.
        let is_in_time = !self.is_end_put_off(self.now_ms);
        let is_fenced =
            self.change_holds(|it| it.release(attempt)).filter(|_| is_in_time).is_none()
                && !self.has_forgotten(attempt)
                && !matches!(self.results.find(attempt, None, pager)?, Remembered::Nothing);
        let way = if is_fenced { Way::GivesUp } else { self.way(id, body) };
        // Neither uses the client's ID up.
        let load = if way == Way::Free { load } else { Err(Rejection::Held) };
        let mut outcome = self.write_once((id, sender), (body, load), fingerprint, clock, pager)?;
        self.journal.iter_mut().for_each(|it| it.remove_holder(attempt));
        match &mut outcome {
            Ok(written) if self.has_decided(attempt) => {
                written.results.push(ActionResult::Committed);
            }
            Err(Rejection::Held) if way == Way::GivesUp => {
                return self.fence(attempt, clock, pager).map(Err);
            }
            _ => {}
        }
        Ok(outcome)
    }

    fn prepare(
        &mut self,
        attempt: RequestId,
        (part, others): (&[u8], Vec<Party>),
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        let read_room = self.read_room(ATTEMPT_FINGERPRINT);
        // The version that it will make is not known yet.
        let plan = match self.plan_part(part, Version(0), read_room, clock, pager)? {
            Ok(plan) => plan,
            Err(Err(rejection)) if self.level >= Level::THIRD => {
                // Any write could make room, so at level 4 a part that lacks it stands for every key.
                let holds_all = matches!(rejection, Rejection::PartitionFull { .. })
                    && self.level >= Level::FOURTH
                    && !self.level.asks_full_parts_last();
                let rest = || holds_all.then(|| Claim::everything(false));
                if self.is_held(rest) {
                    return Ok(Err(Rejection::Abandoned));
                }
                let rest = rest();
                self.change_holds(|it| it.hold_stopped(attempt, others, part, rest));
                return Ok(Err(rejection));
            }
            Err(outcome) => return Ok(outcome),
        };
        let (part, growth) = (Bytes::copy_from_slice(part), plan.growth.max(0) as u64);
        self.change_holds(|it| it.hold(attempt, others, part, growth));
        Ok(Ok(Written { version: Version(0), failed_condition: None, results: plan.results }))
    }

    fn decide(
        &mut self,
        (id, part): (RequestId, &[u8]),
        Decision { attempt, holders, verdict, fingerprint }: Decision,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        let Prepared { conditions_before, results_before, results_after, ends_ms } = match verdict {
            Verdict::Prepared(prepared) => prepared,
            Verdict::Failed(condition) => return Ok(Ok(Written::failed(condition))),
            Verdict::FailedIn(condition, keyspace) => {
                let results = vec![ActionResult::Keyspaces(vec![keyspace])];
                return Ok(Ok(Written { results, ..Written::failed(condition) }));
            }
            Verdict::Refused(rejection) => return Ok(Err(rejection)),
            Verdict::Stopped(Stopped {
                rejection,
                is_before,
                steps_before: (conditions, actions),
            }) => {
                return Ok(
                    match self.plan_part(part, Version(0), self.read_budget.room(), clock, pager)? {
                        Err(Ok(failed)) => Ok(failed.after_conditions(conditions)),
                        Err(Err(own)) if !is_before => Err(own.after_actions(actions)),
                        _ => Err(rejection),
                    },
                );
            }
        };
        // Its nodes will soon forget that name, holds and all.
        if clock.is_agreed && ends_ms.is_some_and(|it| it <= self.now_ms) {
            return Ok(Err(Rejection::Finished));
        }
        let (at, results) = (results_before.len(), [results_before, results_after].concat());
        let mut whole = Written { version: Version(0), failed_condition: None, results };
        let read_room = self.read_room(fingerprint).checked_sub(whole.read_bytes());
        let full = Err(Rejection::ResultsFull { limit: limits::MAX_REMEMBERED_READ_BYTES });
        if read_room.is_none() && self.level < Level::THIRD {
            return Ok(full);
        }
        let version = if self.level >= Level::THIRD { self.next_version() } else { Version(0) };
        let plan = match self.plan_part(part, version, read_room.unwrap_or(0), clock, pager)? {
            Ok(_) if read_room.is_none() => return Ok(full),
            Ok(plan) => plan,
            Err(Ok(failed)) => return Ok(Ok(failed.after_conditions(conditions_before))),
            Err(Err(rejection)) => return Ok(Err(rejection.after_actions(at as u32))),
        };
        if !plan.effects.is_empty() {
            self.carry_out(&plan.effects, Some((attempt, &holders)), pager)?;
        } else if fingerprint != Decision::OF_VIEW {
            self.feed_reading((attempt, &holders), pager)?;
        }
        if !holders.is_empty() {
            self.change_holds(|it| it.decide(attempt, holders));
            if self.level >= Level::THIRD {
                self.change_holds(|it| it.endings.add_request(attempt, id));
            }
        }
        whole.results.splice(at..at, plan.results);
        Ok(Ok(whole))
    }

    /// The plan, or else the part's outcome.
    fn plan_part<'a>(
        &mut self,
        part: &'a [u8],
        version: Version,
        read_room: usize,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Result<Plan<'a>, Outcome>, Damage> {
        let ((conditions, actions), keys) = (WriteView::steps(part), &mut self.keys);
        Ok(match transaction::failed_condition(&conditions, keys, pager)? {
            Some(condition) => Err(Ok(Written::failed(condition))),
            None => Plan::make(&actions, version, clock, read_room, keys, pager)?.map_err(Err),
        })
    }

    pub(super) fn has_decided(&self, attempt: RequestId) -> bool {
        self.holds.as_ref().is_some_and(|it| it.has_decided(attempt))
    }

    pub(super) fn change_holds<T>(&mut self, change: impl FnOnce(&mut Holds) -> T) -> T {
        let holds = self.holds.get_or_insert_default();
        let result = change(holds);
        self.keys.reserve(holds.reserved());
        self.holds.take_if(|it| it.is_empty());
        result
    }
}
