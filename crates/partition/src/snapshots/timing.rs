//! What both ends of a snapshot agree on.

use std::time::Duration;

use edgeward_cluster::ms;

/// Either end reads no more than this many pages from its disk at once.
const MOST_READ_PAGES: usize = 32;
/// What a snapshot is charged besides its bytes, for the work at both ends.
pub(super) const OVERHEAD_BYTES: usize = 8 << 10;
/// Each end checks this often whether it should give up. Nothing is sent again on this timer.
pub(super) const CHECK_EVERY: Duration = ms(2000);
/// A sender forgets a receiver that has asked for nothing for this long.
pub(super) const SENDER_GIVES_UP: Duration = ms(5000);
/// A receiver waits longer. A sender with a long queue is slow but alive, and the pages that have
/// arrived are worth keeping.
pub(super) const RECEIVER_GIVES_UP: Duration = SENDER_GIVES_UP.saturating_mul(4);

/// How many of a snapshot's pages to read at once, for about `bytes` of them. The head gives only
/// the snapshot's `size` and its number of `pages`, and not the size of each page.
pub(super) fn pages_to_read(bytes: usize, size: usize, pages: usize) -> usize {
    (bytes * pages).div_ceil(size.max(1)).clamp(1, MOST_READ_PAGES)
}
