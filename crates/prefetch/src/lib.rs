//! Asks the processor for memory before it is needed. Nothing here changes any result.
//!
//! A write follows a chain of pointers through a partition that has long left the caches, and would
//! wait for memory at each. But a node works through lists, so it knows which partitions are next.
//! It goes over the next few dozen once for each [`Step`] of the chain, and only then works on them.

use std::collections::VecDeque;
use std::sync::Arc;

const LINE_BYTES: usize = 64;
/// Beyond this, the processor sees for itself that memory is being read in order.
const MOST_BYTES: usize = 640;
/// How many items are asked for together.
const GROUP: usize = 32;
const BASKET_RANGES: usize = 64;

/// How far along the chain to ask. A step reads only what the steps before it have asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A partition's record.
    Record,
    /// What that points to: its state, its leader and its log.
    Parts,
    /// What those point to: lists, indexes and the next commands.
    Lists,
    /// The keys that those commands name.
    Key,
}

/// Memory that is about to be asked for.
///
/// Even asking waits for the address to be translated, which in a virtual machine takes longer than
/// the fetch. Those waits overlap only if no other work comes between them, so they are gathered.
pub struct Basket {
    /// Each a first line and an end.
    ranges: [(usize, usize); BASKET_RANGES],
    count: usize,
}

impl Basket {
    /// Adds a value.
    #[inline]
    pub fn value<T>(&mut self, value: &T) {
        self.slice(std::slice::from_ref(value));
    }

    /// Adds the start of a slice.
    #[inline]
    pub fn slice<T>(&mut self, items: &[T]) {
        self.range(items.as_ptr().addr(), size_of_val(items));
    }

    /// Adds up to `most` shared bytes, and their counts of references, which lie just before them.
    #[inline]
    pub fn shared(&mut self, bytes: &Arc<[u8]>, most: usize) {
        let counts = 2 * size_of::<usize>();
        self.range(bytes.as_ptr().addr() - counts, counts + bytes.len().min(most));
    }

    /// Adds the last item of a list, and the places of the next `more`.
    #[inline]
    pub fn tail<T>(&mut self, items: &[T], more: usize) {
        let last = &items[items.len().saturating_sub(1)..];
        self.range(last.as_ptr().addr(), size_of_val(last) + more * size_of::<T>());
    }

    /// Adds both ends of a queue.
    #[inline]
    pub fn queue<T>(&mut self, items: &VecDeque<T>) {
        let (older, newer) = items.as_slices();
        if items.len() > 1 {
            self.value(&older[0]);
        }
        self.tail(if newer.is_empty() { older } else { newer }, 1);
    }

    #[inline]
    fn range(&mut self, start: usize, size: usize) {
        if self.count >= BASKET_RANGES {
            self.ask();
        }
        self.ranges[self.count] = (start & !(LINE_BYTES - 1), start + size.min(MOST_BYTES));
        // What has no memory yet has an address in the first page. Asking for that is slow.
        self.count += usize::from(start >= 4096);
    }

    fn ask(&mut self) {
        // The library takes an index into a slice, which may be out of bounds.
        let origin: &[u8] = &[];
        let ask = |line: usize| {
            prefetch_index::prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()));
        };
        let ranges = &self.ranges[..std::mem::take(&mut self.count)];
        // First one line of each, in a loop with no branch to mispredict.
        ranges.iter().for_each(|(first, _)| ask(*first));
        for (first, end) in ranges {
            (first + LINE_BYTES..*end).step_by(LINE_BYTES).for_each(ask);
        }
    }
}

/// Call this before working on item `at` of `count`. It names the steps that are due, and for which
/// items, and asks for whatever `visit` puts in the basket.
#[inline]
pub fn ahead(at: usize, count: usize, mut visit: impl FnMut(usize, Step, &mut Basket)) {
    if at.is_multiple_of(GROUP) {
        let mut basket = Basket { ranges: [(0, 0); BASKET_RANGES], count: 0 };
        for step in [Step::Record, Step::Parts, Step::Lists, Step::Key] {
            (at..count.min(at + GROUP)).for_each(|item| visit(item, step, &mut basket));
            basket.ask();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_gets_each_step_once_and_in_order_before_its_turn() {
        let mut steps = vec![Vec::new(); 40];
        for at in 0..40 {
            ahead(at, 40, |item, step, basket| {
                steps[item].push(step);
                steps.iter().for_each(|list| basket.slice(list));
            });
            assert_eq!(steps[at], [Step::Record, Step::Parts, Step::Lists, Step::Key]);
        }
    }
}
