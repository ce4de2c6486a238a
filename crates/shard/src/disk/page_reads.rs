//! Reads of the state engine that the driver makes, on other threads, while a partition waits.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::Instant;
use edgeward_paxos::PartitionId;
use edgeward_schema::encode;
use edgeward_storage::{Error, Reader};
use rustc_hash::FxHashMap;

use super::key::Key;
use super::read_queue::{ReadQueue, Readers};

/// A partition that wants more asks again as these arrive.
const MOST_AWAITED: usize = 64;
/// The driver is given no more than this at once. Each may bring a value of the largest size, and all
/// may arrive before the node's next turn.
const MOST_IN_FLIGHT: usize = 128;
/// While more than this has arrived and is not used yet, the driver is given one read at a time.
const MOST_HELD_BYTES: usize = 16 << 20;

/// One read for the driver to make, in any order with the others.
pub struct PageRead {
    partition: PartitionId,
    key: Key,
}

/// What a [`PageRead`] found.
pub struct PageReadResult {
    partition: PartitionId,
    key: Key,
    found: Found,
}

/// The engine's answer, which is `Ok(None)` if it has no such key.
pub(super) type Found = Result<Option<Bytes>, Error>;

impl PageRead {
    /// Waits for the disk. A running shard has no reader, so only its driver can call this.
    pub fn run(self, reader: &dyn Reader) -> PageReadResult {
        let (table, bytes) = self.key.encode();
        let read = || match self.key {
            Key::PageList(_) => {
                let keys = reader.keys(table, &bytes)?;
                Ok(Some(encode(&Vec::from_iter(keys.iter().filter_map(|key| Key::page_of(key))))))
            }
            _ => reader.get(table, &bytes),
        };
        let found = match read() {
            // The bytes may have gone wrong on their way from the disk.
            Err(Error::Damaged(_)) => read(),
            found => found,
        };
        PageReadResult { partition: self.partition, key: self.key, found }
    }
}

#[derive(Default)]
pub(crate) struct PageReads {
    waits: FxHashMap<PartitionId, Wait>,
    queue: ReadQueue,
    in_flight: usize,
    /// Of all that has arrived.
    held_bytes: usize,
    /// When a page read last came back, or the first of those in flight left.
    moved_at: Instant,
    /// The partitions for which something has arrived.
    woken: VecDeque<PartitionId>,
    /// Those that are woken when the next save has been made.
    awaiting_save: BTreeSet<PartitionId>,
}

/// What one partition has asked for.
#[derive(Default)]
struct Wait {
    entries: Vec<Entry>,
    awaited: usize,
    is_woken: bool,
}

struct Entry {
    key: Key,
    /// `None` until it has arrived.
    found: Option<Found>,
    /// Whether the key was written while it was being read.
    is_stale: bool,
    /// Whether it has been asked for since the partition was last woken.
    is_wanted: bool,
}

impl PageReads {
    #[allow(clippy::disallowed_methods, reason = "a sum has no order")]
    pub(crate) fn check_invariants(&self) {
        assert_eq!(self.len(), self.waits.values().map(|wait| wait.awaited).sum::<usize>());
        assert_eq!(self.held_bytes, self.waits.values().map(Wait::held_bytes).sum::<usize>());
        assert_eq!(self.woken.len(), self.waits.values().filter(|wait| wait.is_woken).count());
        assert!(self.waits.values().all(|it| it.awaited > 0 || it.is_woken), "a wait cannot end");
    }

    /// Whether `key` has arrived. If not, the partition will be woken later, and must ask again.
    pub(super) fn ask(&mut self, partition: PartitionId, key: Key) -> bool {
        let wait = self.waits.entry(partition).or_default();
        if let Some(entry) = wait.entry(key) {
            entry.is_wanted = true;
            return entry.found.is_some();
        }
        if wait.awaited < MOST_AWAITED {
            wait.awaited += 1;
            wait.entries.push(Entry { key, found: None, is_stale: false, is_wanted: true });
            self.queue.push(partition, key);
        }
        false
    }

    pub(super) fn get(&self, key: Key) -> Option<&Found> {
        let entries = &self.waits.get(&key.partition()?)?.entries;
        entries.iter().find(|entry| entry.key == key)?.found.as_ref()
    }

    /// Forgets the key's old value. A read that is under way may find that too, and bring it after
    /// the new one is saved, so it will count for nothing.
    pub(super) fn note_written(&mut self, key: Key) {
        if let Some(wait) = key.partition().and_then(|partition| self.waits.get_mut(&partition)) {
            self.held_bytes -= wait.retain(|entry| entry.key != key || entry.found.is_none());
            wait.entry(key).into_iter().for_each(|entry| entry.is_stale = true);
        }
    }

    pub(super) fn poll(&mut self, readers: Readers, now: Instant) -> Option<PageRead> {
        let most = if self.held_bytes > MOST_HELD_BYTES { 1 } else { MOST_IN_FLIGHT };
        let (partition, key) = (self.in_flight < most).then(|| self.queue.pop(readers))??;
        if self.in_flight == 0 {
            self.moved_at = now;
        }
        self.in_flight += 1;
        Some(PageRead { partition, key })
    }

    pub(crate) fn handle_page_read(&mut self, finished: PageReadResult, now: Instant) {
        let PageReadResult { partition, key, found } = finished;
        let wait = self.waits.get_mut(&partition).expect("a wait outlasts its page reads");
        let entry = wait.entry(key).expect("so does an entry");
        entry.found = Some(found);
        self.held_bytes += entry.held_bytes();
        self.held_bytes -= wait.retain(|entry| entry.key != key || !entry.is_stale);
        wait.awaited -= 1;
        (self.in_flight, self.moved_at) = (self.in_flight - 1, now);
        self.wake_later(partition);
    }

    /// Has whatever waits for the partition's pages try again, whether or not any have arrived.
    pub(crate) fn wake_later(&mut self, partition: PartitionId) {
        if !std::mem::replace(&mut self.waits.entry(partition).or_default().is_woken, true) {
            self.woken.push_back(partition);
        }
    }

    pub(super) fn await_save(&mut self, partition: PartitionId) {
        self.awaiting_save.insert(partition);
    }

    pub(super) fn on_saved(&mut self) {
        std::mem::take(&mut self.awaiting_save).into_iter().for_each(|it| self.wake_later(it));
    }

    pub(crate) fn is_save_awaited(&self) -> bool {
        !self.awaiting_save.is_empty()
    }

    pub(super) fn end_turn(&mut self, partition: PartitionId) {
        self.queue.end_turn(partition);
    }

    /// The next partition that should try again what it waits for, and then call [`Self::rest`].
    pub(crate) fn wake(&mut self) -> Option<PartitionId> {
        let partition = self.woken.pop_front()?;
        let wait = self.waits.get_mut(&partition).expect("only `rest` ends a wait");
        wait.is_woken = false;
        wait.entries.iter_mut().for_each(|entry| entry.is_wanted = false);
        Some(partition)
    }

    /// Forgets what the partition no longer needs.
    pub(crate) fn rest(&mut self, partition: PartitionId) {
        let wait = self.waits.get_mut(&partition).expect("it was just woken");
        let is_over = wait.awaited == 0 && !wait.is_woken;
        self.held_bytes -= wait.retain(|it| !is_over && (it.is_wanted || it.found.is_none()));
        if is_over {
            self.waits.remove(&partition);
            self.end_turn(partition);
        }
        if self.waits.is_empty() {
            self.waits.shrink_to(MOST_AWAITED);
            self.queue.shrink_to(MOST_AWAITED);
        }
    }

    pub(crate) fn is_waiting(&self, partition: PartitionId) -> bool {
        self.waits.contains_key(&partition) || self.awaiting_save.contains(&partition)
    }

    pub(crate) fn len(&self) -> usize {
        self.queue.len() + self.in_flight
    }

    /// How long the disk has finished none of them. A long queue that moves is no stall.
    pub(crate) fn waiting_for(&self, now: Instant) -> Duration {
        if self.in_flight == 0 { Duration::ZERO } else { now - self.moved_at }
    }
}

impl Wait {
    fn entry(&mut self, key: Key) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|entry| entry.key == key)
    }

    fn held_bytes(&self) -> usize {
        self.entries.iter().map(Entry::held_bytes).sum()
    }

    /// Returns the bytes that it has let go of.
    fn retain(&mut self, keep: impl Fn(&Entry) -> bool) -> usize {
        self.entries.extract_if(.., |entry| !keep(entry)).map(|entry| entry.held_bytes()).sum()
    }
}

impl Entry {
    fn held_bytes(&self) -> usize {
        if let Some(Ok(Some(bytes))) = &self.found { bytes.len() } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use edgeward_cluster::ms;
    use edgeward_schema::Address;

    #[test]
    fn a_head_that_is_written_during_its_page_read_is_not_taken_from_it() {
        let partition = Address::root().id();
        let key = Key::Head(partition);
        for is_written in [false, true] {
            let mut page_reads = PageReads { in_flight: 1, ..PageReads::default() };
            assert!(!page_reads.ask(partition, key));
            if is_written {
                page_reads.note_written(key);
            }
            let found = Ok(Some(Bytes::from_static(b"old")));
            page_reads.handle_page_read(PageReadResult { partition, key, found }, Instant(0));
            assert_eq!(page_reads.wake(), Some(partition));
            assert_eq!(page_reads.ask(partition, key), !is_written);
            assert_eq!(page_reads.queue.len(), 1 + usize::from(is_written), "it is read again");
            assert_eq!(page_reads.get(key).is_none(), is_written);
        }
    }

    fn finish(page_reads: &mut PageReads, read: &PageRead, now: Instant) {
        let (partition, key) = (read.partition, read.key);
        page_reads.handle_page_read(PageReadResult { partition, key, found: Ok(None) }, now);
        page_reads.check_invariants();
    }

    #[test]
    fn what_has_arrived_is_kept_only_while_it_is_wanted_and_more_is_awaited() {
        let (mut page_reads, id, now) = (PageReads::default(), PartitionId(1, 1), Instant(0));
        let [row, head] = [Key::Row(id), Key::Head(id)];
        assert_eq!([row, head, row].map(|key| page_reads.ask(id, key)), [false; 3]);
        let reads: Vec<_> = std::iter::from_fn(|| page_reads.poll(Readers::All, now)).collect();
        assert_eq!(reads.len(), 2, "a key that is asked for twice is read once");

        finish(&mut page_reads, &reads[0], now);
        assert_eq!(page_reads.wake(), Some(id));
        assert_eq!([row, head].map(|key| page_reads.ask(id, key)), [true, false]);
        page_reads.rest(id);

        finish(&mut page_reads, &reads[1], now);
        assert_eq!(page_reads.wake(), Some(id));
        assert_eq!([row, head].map(|key| page_reads.ask(id, key)), [true, true]);
        page_reads.rest(id);
        assert!(!page_reads.is_waiting(id));
    }

    #[test]
    fn reads_go_one_at_a_time_while_much_has_arrived_and_is_not_used() {
        let (mut page_reads, now) = (PageReads::default(), Instant(0));
        let ids = [0, 1, 2, 3].map(|number| PartitionId(number, 0));
        page_reads.ask(ids[0], Key::Head(ids[0]));
        let PageRead { partition, key } = page_reads.poll(Readers::All, now).unwrap();
        let found = Ok(Some(vec![0; MOST_HELD_BYTES + 1].into()));
        page_reads.handle_page_read(PageReadResult { partition, key, found }, now);
        ids[1..].iter().for_each(|id| _ = page_reads.ask(*id, Key::Head(*id)));
        assert_eq!(std::iter::from_fn(|| page_reads.poll(Readers::All, now)).count(), 1);

        assert_eq!(page_reads.wake(), Some(partition));
        page_reads.rest(partition);
        page_reads.check_invariants();
        assert_eq!(std::iter::from_fn(|| page_reads.poll(Readers::All, now)).count(), 2);
    }

    #[test]
    fn the_largest_values_of_many_partitions_do_not_all_arrive_at_once() {
        let (mut page_reads, now) = (PageReads::default(), Instant(0));
        for id in (0..2000).map(|number| PartitionId(number, 0)) {
            page_reads.ask(id, Key::Head(id));
        }
        let value = Bytes::from(vec![0; edgeward_store::limits::MAX_VALUE_BYTES]);
        let reads: Vec<_> = std::iter::from_fn(|| page_reads.poll(Readers::All, now)).collect();
        for PageRead { partition, key } in reads {
            let found = Ok(Some(value.clone()));
            page_reads.handle_page_read(PageReadResult { partition, key, found }, now);
        }
        assert!(page_reads.held_bytes <= 128 << 20, "{} MiB", page_reads.held_bytes >> 20);
    }

    #[test]
    fn reads_in_flight_are_limited_and_a_queue_that_moves_is_no_stall() {
        let (mut page_reads, start) = (PageReads::default(), Instant(0) + ms(5000));
        for id in (0..=MOST_IN_FLIGHT as u64).map(|number| PartitionId(number, 0)) {
            page_reads.ask(id, Key::Head(id));
        }
        let reads: Vec<_> = std::iter::from_fn(|| page_reads.poll(Readers::All, start)).collect();
        assert_eq!(
            (reads.len(), page_reads.waiting_for(start + ms(900))),
            (MOST_IN_FLIGHT, ms(900))
        );
        finish(&mut page_reads, &reads[0], start + ms(900));
        assert!(page_reads.poll(Readers::All, start + ms(950)).is_some());
        assert_eq!(page_reads.waiting_for(start + ms(1000)), ms(100));
    }
}
