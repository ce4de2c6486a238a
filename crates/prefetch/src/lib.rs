//! Asks the processor for memory before it is needed. Nothing here changes any result.
//!
//! A write follows a chain of pointers through a partition that has long left the caches, and would
//! wait for memory at each. But a node works through lists, so it knows which partitions are next.
//! It visits each a few times beforehand, and asks for one more [`Step`] of the chain at each visit.

use std::collections::VecDeque;
use std::sync::Arc;

const LINE_BYTES: usize = 64;
/// Beyond this, the processor sees for itself that memory is being read in order.
const MOST_BYTES: usize = 640;
/// So many items take each step together, so that the walks of their page tables overlap.
const GROUP: usize = 4;

/// How far along the chain to ask. A step reads only what the steps before it have asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A partition's record.
    Record,
    /// What that points to: its state, its leader and its log.
    Parts,
    /// What those point to: lists, indexes and the next command.
    Lists,
    /// The key that the next command names.
    Key,
}

/// Asks for a value.
#[inline]
pub fn value<T>(value: &T) {
    slice(std::slice::from_ref(value));
}

/// Asks for the start of a slice.
#[inline]
pub fn slice<T>(items: &[T]) {
    range(items.as_ptr().addr(), size_of_val(items));
}

/// Asks for the counts of references, which lie just before the items.
#[inline]
pub fn counts<T>(items: &Arc<[T]>) {
    range(items.as_ptr().addr() - 2 * size_of::<usize>(), 1);
}

/// Asks for the last item of a list, and the place of the next.
#[inline]
pub fn tail<T>(items: &[T]) {
    let last = &items[items.len().saturating_sub(1)..];
    range(last.as_ptr().addr(), size_of_val(last) + size_of::<T>());
}

/// Asks for both ends of a queue.
#[inline]
pub fn queue<T>(items: &VecDeque<T>) {
    let (older, newer) = items.as_slices();
    range(older.as_ptr().addr(), size_of::<T>());
    tail(if newer.is_empty() { older } else { newer });
}

#[inline]
fn range(start: usize, size: usize) {
    // The library takes an index into a slice, which may be out of bounds.
    let origin: &[u8] = &[];
    let (mut line, end) = (start & !(LINE_BYTES - 1), start + size.min(MOST_BYTES));
    // What has no memory yet has an address in the first page. Asking for that is slow.
    while line < end && start >= 4096 {
        prefetch_index::prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()));
        line += LINE_BYTES;
    }
}

/// Call this before working on item `at` of a list. It names the steps that are due, and for which
/// items, some of which may be past the end.
#[inline]
pub fn ahead(at: usize, mut visit: impl FnMut(usize, Step)) {
    if !at.is_multiple_of(GROUP) {
        return;
    }
    for (step, left) in [(Step::Record, 3), (Step::Parts, 2), (Step::Lists, 1), (Step::Key, 0)] {
        let first = at + left * GROUP;
        // The first items have had no earlier visits.
        (if at == 0 { 0 } else { first }..first + GROUP).for_each(|item| visit(item, step));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_gets_each_step_once_and_in_order_before_its_turn() {
        let mut steps = vec![Vec::new(); 50];
        for at in 0..30 {
            ahead(at, |item, step| steps[item].push(step));
            assert_eq!(steps[at], [Step::Record, Step::Parts, Step::Lists, Step::Key]);
        }
    }
}
