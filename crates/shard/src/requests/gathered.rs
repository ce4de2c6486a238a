//! The room that the results of trades take at their coordinator, until it answers them.

use edgeward_partition::RequestKey;
use rustc_hash::FxHashMap;

/// Results up to this size are bounded well enough by the number of requests.
const SMALL_BYTES: usize = 2 << 10;

/// Invariant: `total` is the sum of `bytes`.
#[derive(Default)]
pub(super) struct Gathered {
    bytes: FxHashMap<RequestKey, usize>,
    total: usize,
}

impl Gathered {
    /// Lets a call have `bytes` in all, unless all calls would then have more than `share`.
    pub(super) fn resize(&mut self, key: RequestKey, bytes: usize, share: usize) -> bool {
        if bytes <= SMALL_BYTES {
            self.release(key);
            return true;
        }
        let total = self.total - self.bytes.get(&key).unwrap_or(&0) + bytes;
        if total <= share {
            self.bytes.insert(key, bytes);
            self.total = total;
        }
        total <= share
    }

    #[inline]
    pub(super) fn release(&mut self, key: RequestKey) {
        if self.total > 0 {
            self.total -= self.bytes.remove(&key).unwrap_or(0);
        }
    }
}
