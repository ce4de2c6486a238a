//! What expires when its time has come, and what a trade's hold does to that.
//!
//! **The rule: what is due is seen only by the trades that held it at its time.** Those come just before the
//! expiry, and every other request comes after it.
//!
//! - A held key stays, and its holds shut everybody else out until they have ended.
//! - A partition or a match outlasts its holds, and takes no write meanwhile. It can be read, as any can whose
//!   expiry is late. If it expired at once, a trade could be decided after somebody had seen that.
//!
//! Below [`Level::THIRD`] a hold only puts expiry off, and leaders keep back the writes that this endangers.

use super::Contents;
use crate::deadline::{Deadline, NEVER};
use crate::holds::{Claim, Holds};
use crate::key_range::KeyRange;
use crate::limits::MAX_EXPIRED_PER_STEP;
use crate::paged::Pager;
use crate::{Clock, Damage, Level};

impl Contents {
    /// Deletes what is due, except that a provisional deadline is only made final.
    #[cold]
    pub(super) fn expire(&mut self, pager: &mut Pager) -> Result<(), Damage> {
        let (now_ms, shuts_out) = (self.now_ms, self.level >= Level::THIRD);
        self.deadline = self.deadline.map(|it| it.confirm(now_ms).unwrap_or(it));
        if self.deletion_ms() <= now_ms && !self.holds_any() {
            return self.delete_partition(true, pager);
        }
        let (mut expired, ranges) = (Vec::new(), searched(self.holds.as_deref(), self.level));
        for key in self.keys.due(now_ms, &ranges, MAX_EXPIRED_PER_STEP, pager)? {
            let is_held = self.is_held(|| Some(Claim::key(&key, true)));
            if is_held && !shuts_out || self.keys.confirm_deadline(&key, now_ms, pager)? {
                continue;
            }
            if is_held {
                self.change_holds(|it| it.shut(&key));
            } else {
                self.keys.remove(&key, pager)?;
                expired.push(key);
            }
        }
        if expired.is_empty() {
            return Ok(());
        }
        self.finish_change(pager, |edits| expired.iter().for_each(|key| edits.delete(key, true)))
    }

    /// For [`Self::expire`], in a command with this clock.
    pub(super) fn preload_expiry(&mut self, clock: Clock, pager: &mut Pager) -> Result<(), Damage> {
        if self.keys.next_expiry_ms() > clock.now_ms {
            return Ok(());
        }
        let ranges = searched(self.holds.as_deref(), self.level.max(clock.level));
        self.keys.preload_due(clock.now_ms, &ranges, pager)
    }

    /// Whether only its holds keep the partition from being deleted, with whatever is written meanwhile.
    pub(super) fn is_end_put_off(&self, now_ms: u64) -> bool {
        let deadline = self.deadline.filter(|it| it.provisional_ttl_ms().is_none());
        self.holds_any()
            && deadline.map_or(NEVER, Deadline::at_ms).min(self.lifetime_end_ms()) <= now_ms
    }
}

/// Where expiry looks. Keys that are shut already must not use up its step.
fn searched(holds: Option<&Holds>, level: Level) -> Vec<KeyRange<'_>> {
    match holds {
        Some(holds) if level >= Level::THIRD => holds.readable_ranges(),
        _ => vec![KeyRange { start: &[], end: None }],
    }
}
