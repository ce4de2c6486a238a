//! A queue in which partitions take turns, so that a flood of calls to one delays only its own.
//!
//! The SDK has one in front of each stream, and a node has one behind it. Its owner bounds it, by
//! asking how long a call would wait before adding it.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

/// With fewer lines than this, a new one gets its turn so soon that the others' wait says nothing
/// about its own.
const CROWD: usize = 1024;
/// Likewise, a shorter line than this is emptied in a few turns, however long a pause has held it.
const LONG_LINE: usize = 4;

/// A line for each partition that has something waiting, known by the hash of its name.
#[derive(Debug)]
pub struct FairQueue<T> {
    /// Each item with the time at which it came. No line is empty.
    lines: HashMap<u64, VecDeque<(u64, T)>>,
    /// Whose turn is next, and since when each has waited for it.
    ring: VecDeque<(u64, u64)>,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: HashMap::new(), ring: VecDeque::new(), len: 0 }
    }
}

impl<T> FairQueue<T> {
    /// How many items wait, in all lines.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many items wait in a partition's line.
    pub fn len_of(&self, partition: u64) -> usize {
        self.lines.get(&partition).map_or(0, VecDeque::len)
    }

    /// How long the long line or the crowd has stood that a new item for `partition` would be behind.
    pub fn wait_us(&self, partition: u64, now_us: u64) -> u64 {
        let own = self.lines.get(&partition).filter(|it| it.len() >= LONG_LINE).map(|it| it[0].0);
        let crowd = self.ring.front().filter(|_| self.ring.len() >= CROWD).map(|next| next.1);
        own.into_iter().chain(crowd).min().map_or(0, |since_us| now_us.saturating_sub(since_us))
    }

    /// Adds an item to the end of its partition's line.
    pub fn push(&mut self, partition: u64, item: T, now_us: u64) {
        let line = self.lines.entry(partition).or_default();
        if line.is_empty() {
            self.ring.push_back((partition, now_us));
        }
        line.push_back((now_us, item));
        self.len += 1;
    }

    /// The first item of the partition whose turn it is, and how long it waited.
    pub fn pop(&mut self, now_us: u64) -> Option<(T, u64)> {
        let (partition, _) = self.ring.pop_front()?;
        let Entry::Occupied(mut line) = self.lines.entry(partition) else {
            unreachable!("the ring holds only partitions that have a line")
        };
        let (since_us, item) = line.get_mut().pop_front().expect("no line is empty");
        if line.get().is_empty() {
            line.remove();
        } else {
            self.ring.push_back((partition, now_us));
        }
        self.len -= 1;
        if self.is_empty() {
            self.lines.shrink_to(CROWD);
            self.ring.shrink_to(CROWD);
        }
        Some((item, now_us.saturating_sub(since_us)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_alternate_and_each_keeps_its_order() {
        let mut queue = FairQueue::default();
        for (partition, item) in [(7, 'a'), (7, 'b'), (7, 'c'), (8, 'x'), (9, 'y'), (8, 'z')] {
            queue.push(partition, item, 0);
        }
        let order: String = std::iter::from_fn(|| queue.pop(0)).map(|it| it.0).collect();
        assert_eq!(order, "axybzc");
        assert!(queue.is_empty() && queue.lines.is_empty());
    }

    #[test]
    fn a_long_line_holds_up_its_own_partition_and_a_crowd_holds_up_all() {
        let mut queue = FairQueue::default();
        (0..10_000).for_each(|_| queue.push(7, (), 100));
        assert_eq!([7, 8].map(|partition| queue.wait_us(partition, 400)), [300, 0]);
        (1000..3000).for_each(|partition| queue.push(partition, (), 200));
        assert_eq!(queue.pop(250), Some(((), 150)));
        assert_eq!([7, 8].map(|partition| queue.wait_us(partition, 400)), [300, 200]);
    }
}
