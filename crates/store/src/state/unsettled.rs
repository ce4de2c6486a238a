//! Carries holds and decisions from a salvaged replica into the partition that is restored from it.
//!
//! **The rule: a partition opens with them in place,** so that its trades end as if it had only been away.

use bytes::Bytes;

use super::Contents;
use crate::body::{ActionView, WriteView};
use crate::holds::{Claim, Hold, Holds, Unsettled, counters_of};
use crate::limits::{MAX_STRANDED_BYTES, MAX_TRADE_BYTES, MAX_TRADE_PARTS};
use crate::paged::Pager;
use crate::transaction::Plan;
use crate::{Clock, Damage, Party, RequestId, Restore, Version};

impl Restore {
    /// The `unsettled` of a partition that has decided these attempts, whose holders may have yet to hear of that.
    pub fn unsettled_of(decisions: Vec<(RequestId, Vec<Party>)>) -> Bytes {
        let mut holds = Holds::default();
        decisions.into_iter().for_each(|(attempt, holders)| holds.decide(attempt, holders));
        holds.encode().into()
    }

    /// The other partitions of its trades under way. `None` if those are malformed.
    pub fn parties(&self) -> Option<Vec<Party>> {
        let (holds, mut all) = (self.holds()?, Vec::new());
        for (attempt, it) in holds.unsettled() {
            let parties = match (it, holds.held(attempt)) {
                (Unsettled::Decision(others) | Unsettled::Commit(others), _) => others,
                (_, hold) => match WriteView::parse(&hold?.part) {
                    Ok(WriteView::Put(_) | WriteView::Transaction { .. }) => &hold?.others,
                    _ => return None,
                },
            };
            if attempt == RequestId::REPEATABLE || !(1..MAX_TRADE_PARTS).contains(&parties.len()) {
                return None;
            }
            all.extend_from_slice(parties);
        }
        Some(all)
    }

    pub(super) fn holds(&self) -> Option<Holds> {
        if self.unsettled.is_empty() {
            return Some(Holds::default());
        }
        // The last hold that a partition takes may go past its limit.
        let most = MAX_STRANDED_BYTES + 2 * MAX_TRADE_BYTES;
        let is_sound = |it: &Holds| it.have_deciders() && it.memory() <= most;
        Holds::decode(&self.unsettled).filter(is_sound)
    }
}

impl Contents {
    pub(super) fn export_unsettled(&self) -> Bytes {
        let encode = |it: &Holds| it.encode().into();
        self.holds.as_deref().map(encode).unwrap_or_default()
    }

    /// Call it once the keys are loaded.
    pub(super) fn restore_unsettled(
        &mut self,
        part: &Restore,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let saved = part.holds().expect("the write was checked");
        for (attempt, it) in saved.unsettled() {
            if let Unsettled::Decision(holders) = it {
                self.change_holds(|it| it.decide(attempt, holders.to_vec()));
            } else if let Some(hold) = saved.held(attempt)
                && let Some(growth) = self.growth_if_sure(hold, pager)?
            {
                let (others, part) = (hold.others.clone(), hold.part.clone());
                self.change_holds(|it| match hold.is_in_line() {
                    true => it.hold_in_line(attempt, others, part, growth),
                    false => it.hold(attempt, others, part, growth),
                });
                let journal = self.journal.as_mut().filter(|_| self.level.feeds_links());
                journal.into_iter().for_each(|it| it.add_holder(attempt));
            }
        }
        for (attempt, _) in saved.unsettled().filter(|it| matches!(it.1, Unsettled::Polled(_))) {
            if self.holds.as_ref().is_some_and(|it| it.held(attempt).is_some()) {
                self.change_holds(|it| it.endings.set_polled(attempt));
            }
        }
        for (attempt, others, record) in saved.endings.commits() {
            self.change_holds(|it| it.endings.add_commit(attempt, others.to_vec(), record.clone()));
        }
        Ok(())
    }

    /// A commit cannot fail, so a caller's word for a hold is not taken. Its conditions are not tested
    /// again, since the restore has changed every version.
    fn growth_if_sure(&mut self, hold: &Hold, pager: &mut Pager) -> Result<Option<u64>, Damage> {
        let part = &hold.part[..];
        let obstacle = self.holds.as_ref().and_then(|it| match hold.is_in_line() {
            true => it.oldest_against_line(part),
            false => it.oldest_against(&Claim::of_write(part)),
        });
        if obstacle.is_some() {
            return Ok(None);
        }
        let (_, mut actions) = WriteView::steps(part);
        actions.retain(|it| !matches!(it, ActionView::Get { .. }));
        let clock = Clock { now_ms: self.now_ms, level: self.level, ..Clock::default() };
        if hold.is_in_line() {
            return self.growth_in_line((actions, &counters_of(part)), clock, pager);
        }
        let plan = Plan::make(&actions, Version(0), clock, 0, &mut self.keys, pager)?;
        Ok(plan.ok().map(|it| it.growth.max(0) as u64))
    }
}
