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
/// How many items are asked for together. Even a hint waits for its address to be translated, and
/// those waits overlap only if no other work comes between the hints.
const GROUP: usize = 32;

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

/// Call this before working on item `at` of `count`. It names the steps that are due, and for which
/// items.
#[inline(always)]
pub fn ahead(at: usize, count: usize, mut visit: impl FnMut(usize, Step)) {
    if at.is_multiple_of(GROUP) {
        for step in [Step::Record, Step::Parts, Step::Lists, Step::Key] {
            (at..count.min(at + GROUP)).for_each(|item| visit(item, step));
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
            ahead(at, 40, |item, step| steps[item].push(step));
            assert_eq!(steps[at], [Step::Record, Step::Parts, Step::Lists, Step::Key]);
        }
    }
}
