//! The table of calls under way, with one timer for each.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::{Duration, Instant};

use edgeward_api::{Error, Reason};
use slab::Slab;

use super::pending::Pending;

const INDEX_BITS: u32 = 24;
const ATTEMPT_BITS: u32 = 8;

/// Names a call. It outlives the call, and then names none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CallId {
    index: u32,
    /// Tells a call from earlier ones at the same index.
    serial: u32,
}

impl CallId {
    /// What goes in `Call.tag`, with its low byte left for the attempt's number.
    pub(super) fn tag(self) -> u64 {
        (u64::from(self.serial) << INDEX_BITS | u64::from(self.index)) << ATTEMPT_BITS
    }

    /// The call and the attempt that a tag names.
    pub(super) fn of_tag(tag: u64) -> (Self, u8) {
        let serial = (tag >> (INDEX_BITS + ATTEMPT_BITS)) as u32;
        (Self { index: tag as u32 >> ATTEMPT_BITS, serial }, tag as u8)
    }
}

pub(super) struct Calls {
    table: Slab<Entry>,
    capacity: usize,
    serial: u32,
    /// The calls whose timers are or were due in each millisecond since `origin`. Finding what is
    /// due therefore costs nothing for the calls that are not.
    timers: BTreeMap<u64, Vec<CallId>>,
    origin: Instant,
}

struct Entry {
    serial: u32,
    due_ms: Option<u64>,
    call: Pending,
}

impl Calls {
    pub(super) fn new(now: Instant, capacity: usize) -> Self {
        let capacity = capacity.min(1 << INDEX_BITS);
        Self { table: Slab::new(), capacity, serial: 0, timers: BTreeMap::new(), origin: now }
    }

    pub(super) fn check_room(&self) -> Result<(), Error> {
        if self.table.len() < self.capacity {
            return Ok(());
        }
        Err(Error::new(Reason::Overloaded, "this client has too many calls under way"))
    }

    pub(super) fn insert(&mut self, call: Pending) -> CallId {
        self.serial = self.serial.wrapping_add(1);
        let index = self.table.insert(Entry { serial: self.serial, due_ms: None, call });
        CallId { index: index as u32, serial: self.serial }
    }

    pub(super) fn remove(&mut self, id: CallId) -> Pending {
        assert!(self.get(id).is_some(), "a call ends once");
        self.table.remove(id.index as usize).call
    }

    pub(super) fn get(&self, id: CallId) -> Option<&Pending> {
        self.table.get(id.index as usize).filter(|it| it.serial == id.serial).map(|it| &it.call)
    }

    pub(super) fn ids(&self) -> Vec<CallId> {
        let id =
            |(index, entry): (usize, &Entry)| CallId { index: index as u32, serial: entry.serial };
        self.table.iter().map(id).collect()
    }

    /// Replaces the call's timer.
    pub(super) fn set_timer(&mut self, id: CallId, at: Instant) {
        let due_ms = (at - self.origin).as_nanos().div_ceil(1_000_000) as u64;
        if self.table[id.index as usize].due_ms.replace(due_ms) != Some(due_ms) {
            self.timers.entry(due_ms).or_default().push(id);
        }
    }

    /// No timer is due before this.
    pub(super) fn next_timer(&self) -> Option<Instant> {
        let (due_ms, _) = self.timers.first_key_value().filter(|_| !self.table.is_empty())?;
        Some(self.origin + Duration::from_millis(*due_ms))
    }

    /// Clears the timers that are due, and gives their calls.
    pub(super) fn take_due(&mut self, now: Instant) -> Vec<CallId> {
        let (now_ms, mut due) = ((now - self.origin).as_millis() as u64, Vec::new());
        while let Some(bucket) = self.timers.first_entry().filter(|it| *it.key() <= now_ms) {
            let (due_ms, ids) = bucket.remove_entry();
            due.extend(ids.into_iter().filter(|id| {
                let entry =
                    self.table.get_mut(id.index as usize).filter(|it| it.serial == id.serial);
                entry.is_some_and(|entry| entry.due_ms.take_if(|it| *it == due_ms).is_some())
            }));
        }
        due
    }
}

/// For a call that the caller has just seen to be under way.
impl Index<CallId> for Calls {
    type Output = Pending;

    fn index(&self, id: CallId) -> &Pending {
        &self.table[id.index as usize].call
    }
}

impl IndexMut<CallId> for Calls {
    fn index_mut(&mut self, id: CallId) -> &mut Pending {
        &mut self.table[id.index as usize].call
    }
}
