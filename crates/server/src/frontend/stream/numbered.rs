//! A table that numbers its items, for items that leave in about the order in which they came.
//!
//! They lie in that order, so a busy stream walks through memory where a hash table would miss the cache twice a call.
//! **Its room stays in proportion to the items that it holds,** however long one of them stays.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

/// The line may have this many places for each item in it. The oldest items then leave it, with the gaps behind them.
const PLACES_PER_ITEM: usize = 4;
const SPARE_ITEMS: usize = 4;

/// Invariant: `in_line` of the line's places are taken, and each straggler's number is below `first`.
pub(super) struct Numbered<T> {
    line: VecDeque<Option<T>>,
    /// The number of the line's first place.
    first: u64,
    in_line: usize,
    stragglers: FxHashMap<u64, T>,
}

impl<T> Numbered<T> {
    pub(super) fn new() -> Self {
        Self { line: VecDeque::new(), first: 0, in_line: 0, stragglers: FxHashMap::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.in_line == 0 && self.stragglers.is_empty()
    }

    /// Returns a number that no other item has had.
    pub(super) fn insert(&mut self, item: T) -> u64 {
        self.line.push_back(Some(item));
        self.in_line += 1;
        self.first + self.line.len() as u64 - 1
    }

    pub(super) fn remove(&mut self, number: u64) -> Option<T> {
        let Some(place) = number.checked_sub(self.first) else {
            if is_roomy(self.stragglers.capacity(), self.stragglers.len()) {
                self.stragglers.shrink_to(self.stragglers.len() + SPARE_ITEMS);
            }
            return self.stragglers.remove(&number);
        };
        let item = self.line.get_mut(place as usize)?.take()?;
        self.in_line -= 1;
        while self.line.front().is_some_and(Option::is_none)
            || self.line.len() > PLACES_PER_ITEM * (self.in_line + SPARE_ITEMS)
        {
            if let Some(Some(oldest)) = self.line.pop_front() {
                self.stragglers.insert(self.first, oldest);
                self.in_line -= 1;
            }
            self.first += 1;
        }
        if is_roomy(self.line.capacity(), self.line.len()) {
            self.line.shrink_to(self.line.len() + SPARE_ITEMS);
        }
        Some(item)
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.stragglers.values_mut().chain(self.line.iter_mut().flatten())
    }
}

fn is_roomy(capacity: usize, len: usize) -> bool {
    capacity > 8 * (len + SPARE_ITEMS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each step adds some items, and then removes some from one place in their order.
        #[test]
        fn each_item_leaves_once_and_takes_its_room_along(steps in vec((0..300, 0..9usize, 0..400), 0..20)) {
            let (mut table, mut held, mut next) = (Numbered::new(), BTreeSet::new(), 0);
            for (added, kept, removed) in steps {
                for _ in 0..added {
                    prop_assert_eq!(table.insert(next), next);
                    held.insert(next);
                    next += 1;
                }
                for number in Vec::from_iter(held.iter().copied().skip(kept).take(removed as usize)) {
                    held.remove(&number);
                    prop_assert_eq!([table.remove(number), table.remove(number)], [Some(number), None]);
                }
                prop_assert_eq!(&BTreeSet::from_iter(table.values_mut().map(|it| *it)), &held);
                prop_assert_eq!(table.is_empty(), held.is_empty());
                prop_assert!(table.line.capacity() + table.stragglers.capacity() <= 32 * (held.len() + 7));
            }
        }
    }
}
