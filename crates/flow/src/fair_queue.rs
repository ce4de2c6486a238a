//! A queue in which keys take turns, so that a flood under one key delays only its own items.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

/// An empty queue keeps room for this many lines.
const SPARE_LINES: usize = 256;
/// No turn takes more items, or a flood would keep it.
const LONGEST_TURN: u8 = 4;

/// A first-in, first-out line for each key that has something waiting. Its owner bounds it.
///
/// Invariant: no line is empty, and `ring` holds the key of each line once.
#[derive(Debug)]
pub struct FairQueue<T> {
    lines: FxHashMap<u64, VecDeque<T>>,
    ring: VecDeque<u64>,
    /// How many items the present turn has taken.
    taken: u8,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: FxHashMap::default(), ring: VecDeque::new(), taken: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.ring.is_empty()
    }

    /// Adds an item to the end of its key's line.
    pub fn push(&mut self, key: u64, item: T) {
        let line = self.lines.entry(key).or_default();
        if line.is_empty() {
            self.ring.push_back(key);
        }
        line.push_back(item);
    }

    /// Takes the first item of the key whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let key = self.ring.pop_front()?;
        let Entry::Occupied(mut line) = self.lines.entry(key) else {
            unreachable!("the ring holds only keys that have a line")
        };
        let item = line.get_mut().pop_front();
        if line.get().is_empty() {
            line.remove();
        } else {
            self.ring.push_back(key);
        }
        if self.is_empty() {
            self.lines.shrink_to(SPARE_LINES);
            self.ring.shrink_to(SPARE_LINES);
        }
        item
    }

    /// Pops, but lets the key keep its turn for a few items while its next one `is_behind` the next key's.
    pub fn pop_catching_up(&mut self, is_behind: impl Fn(&T, &T) -> bool) -> Option<T> {
        let (key, item) = (*self.ring.front()?, self.pop());
        let first = |key| self.lines.get(key)?.front();
        let pair = first(&key).zip(self.ring.front().and_then(first));
        self.taken += 1;
        if self.taken < LONGEST_TURN && pair.is_some_and(|(own, next)| is_behind(own, next)) {
            self.ring.rotate_right(1);
        } else {
            self.taken = 0;
        }
        item
    }

    /// Takes out all the items of one key.
    pub(crate) fn take_line(&mut self, key: u64) -> VecDeque<T> {
        let line = self.lines.remove(&key);
        line.inspect(|_| self.ring.retain(|other| *other != key)).unwrap_or_default()
    }

    /// Moves items from the front of every line to `expired`, for as long as `is_expired` holds.
    pub fn expire(&mut self, is_expired: impl Fn(&T) -> bool, expired: &mut Vec<T>) {
        self.ring.retain(|key| {
            let line = self.lines.get_mut(key).expect("the ring holds only keys that have a line");
            expired.extend(std::iter::from_fn(|| line.pop_front_if(|item| is_expired(item))));
            !line.is_empty() || self.lines.remove(key).is_none()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue() -> FairQueue<char> {
        let mut queue = FairQueue::default();
        for (key, item) in [(7, 'a'), (7, 'B'), (7, 'c'), (8, 'X'), (9, 'y'), (8, 'z')] {
            queue.push(key, item);
        }
        queue
    }

    fn order(mut queue: FairQueue<char>) -> String {
        let order = std::iter::from_fn(|| queue.pop()).collect();
        assert!(queue.is_empty() && queue.lines.is_empty());
        order
    }

    #[test]
    fn keys_alternate_and_each_keeps_its_order() {
        assert_eq!(order(queue()), "aXyBzc");
    }

    #[test]
    fn only_the_front_of_a_line_expires() {
        let (mut queue, mut expired) = (queue(), Vec::new());
        queue.expire(char::is_ascii_lowercase, &mut expired);
        assert_eq!((String::from_iter(expired), order(queue)), ("ay".into(), "BXcz".into()));
    }
}
