//! The reads that the driver has yet to be given, and whose are next.

use std::collections::{BTreeMap, VecDeque};

use edgeward_paxos::PartitionId;

use super::key::Key;

/// A turn ends after this many pages at the latest, which is about the most that one slot needs.
const MOST_PAGES_IN_TURN: usize = 2048;

/// Which partitions may have pages read. Heads and rows are always read, since votes wait for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readers {
    All,
    /// One at a time, so that only one holds a part of what its next slot needs.
    InTurn,
    Nobody,
}

#[derive(Default)]
pub(super) struct ReadQueue {
    asked: VecDeque<(PartitionId, Key)>,
    /// The pages that wait for their partition's turn. No list is empty.
    put_off: BTreeMap<PartitionId, VecDeque<Key>>,
    len: usize,
    /// Whose turn it is, or was last. Turns go round in the order of IDs.
    reader: Option<PartitionId>,
    pages_left_in_turn: usize,
}

impl ReadQueue {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn push(&mut self, partition: PartitionId, key: Key) {
        self.asked.push_back((partition, key));
        self.len += 1;
    }

    pub(super) fn pop(&mut self, readers: Readers) -> Option<(PartitionId, Key)> {
        let next = match readers {
            Readers::All => {
                self.pages_left_in_turn = 0;
                self.pass_turn()
                    .and_then(|()| self.pop_put_off())
                    .or_else(|| self.asked.pop_front())
            }
            Readers::InTurn => self.put_off_pages().or_else(|| self.pop_in_turn()),
            Readers::Nobody => self.put_off_pages(),
        };
        next.inspect(|_| self.len -= 1)
    }

    pub(super) fn end_turn(&mut self, partition: PartitionId) {
        if self.reader == Some(partition) {
            self.pages_left_in_turn = 0;
        }
    }

    pub(super) fn shrink_to(&mut self, reads: usize) {
        self.asked.shrink_to(reads);
    }

    /// Stops at the first read that is not of a page, and returns it.
    fn put_off_pages(&mut self) -> Option<(PartitionId, Key)> {
        loop {
            match self.asked.pop_front()? {
                (id, key @ Key::Page(..)) => self.put_off.entry(id).or_default().push_back(key),
                other => return Some(other),
            }
        }
    }

    fn pop_in_turn(&mut self) -> Option<(PartitionId, Key)> {
        if self.pages_left_in_turn == 0 {
            self.pass_turn()?;
            self.pages_left_in_turn = MOST_PAGES_IN_TURN;
        }
        self.pop_put_off().inspect(|_| self.pages_left_in_turn -= 1)
    }

    /// `None` if nobody waits for it.
    fn pass_turn(&mut self) -> Option<()> {
        let first = *self.put_off.first_key_value()?.0;
        let mut later = self.put_off.range(self.reader.unwrap_or(first)..).map(|(id, _)| *id);
        self.reader = later.find(|id| Some(*id) != self.reader).or(Some(first));
        Some(())
    }

    fn pop_put_off(&mut self) -> Option<(PartitionId, Key)> {
        let reader = self.reader?;
        let keys = self.put_off.get_mut(&reader)?;
        let key = keys.pop_front().expect("no list is empty");
        if keys.is_empty() {
            self.put_off.remove(&reader);
        }
        Some((reader, key))
    }
}

#[cfg(test)]
mod tests {
    use edgeward_store::PageId;

    use super::*;

    #[test]
    fn pages_wait_for_their_partitions_turn_and_heads_do_not() {
        let [ada, bob, cold] = [0, 1, 2].map(|number| PartitionId(number, 0));
        let (mut queue, page) = (ReadQueue::default(), |id| Key::Page(id, PageId::default()));
        let drain = |queue: &mut ReadQueue, readers| {
            Vec::from_iter(std::iter::from_fn(|| queue.pop(readers)).map(|(id, _)| id))
        };
        [ada, bob, ada, bob].into_iter().for_each(|id| queue.push(id, page(id)));
        queue.push(cold, Key::Head(cold));
        assert_eq!(drain(&mut queue, Readers::Nobody), [cold]);
        assert_eq!(drain(&mut queue, Readers::InTurn), [ada, ada]);
        queue.push(ada, page(ada));
        queue.end_turn(ada);
        assert_eq!(drain(&mut queue, Readers::InTurn), [bob, bob]);
        queue.push(cold, page(cold));
        assert_eq!(drain(&mut queue, Readers::All), [ada, cold]);
        assert_eq!(queue.len(), 0);
    }
}
