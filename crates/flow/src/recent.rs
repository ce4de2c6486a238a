//! A node's copy of a partition's latest changes, from which it pushes to all their watchers.
//!
//! Invariant: it holds every change after `from` up to `through`, and no other. It grows only by the
//! answer to one step from `through`. So a watcher inside that range is given just what steps of
//! its own would give, whoever led meanwhile, and any other watcher must ask the leader itself.

use std::collections::VecDeque;

/// Long enough for a phone's round trip between two steps.
const KEEP_US: u64 = 2_000_000;
/// Older answers are dropped beyond this size. The latest stays whatever its size.
const KEEP_BYTES: usize = 1 << 20;

/// The changes that a subscription has brought lately. `T` is one version's change.
pub struct Recent<T> {
    from: u64,
    through: u64,
    kept: VecDeque<Kept<T>>,
    bytes: usize,
}

struct Kept<T> {
    version: u64,
    at_us: u64,
    bytes: usize,
    change: T,
}

/// What one watcher is given at once.
pub struct Stretch<T> {
    /// In order.
    pub changes: Vec<T>,
    /// Their size.
    pub bytes: usize,
    /// The watcher has then seen everything up to this version.
    pub through: u64,
}

impl<T: Clone> Recent<T> {
    /// For a subscription that begins just after this version.
    pub fn new(after: u64) -> Self {
        Self { from: after, through: after, kept: VecDeque::new(), bytes: 0 }
    }

    /// Where the subscription's next step begins.
    pub fn through(&self) -> u64 {
        self.through
    }

    /// The size of what it keeps.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it can serve a watcher that has seen everything up to `after`.
    pub fn covers(&self, after: u64) -> bool {
        (self.from..=self.through).contains(&after)
    }

    /// Takes the answer to the step from [`Self::through`]: each change with its version and size.
    pub fn extend(
        &mut self,
        changes: impl IntoIterator<Item = (u64, usize, T)>,
        through: u64,
        now_us: u64,
    ) {
        while let Some(oldest) =
            self.kept.pop_front_if(|it| it.at_us + KEEP_US < now_us || self.bytes > KEEP_BYTES)
        {
            (self.from, self.bytes) = (oldest.version, self.bytes - oldest.bytes);
        }
        if self.kept.is_empty() {
            self.kept = VecDeque::new();
        }
        for (version, bytes, change) in changes {
            self.kept.push_back(Kept { version, at_us: now_us, bytes, change });
            self.bytes += bytes;
        }
        self.through = self.through.max(through);
    }

    /// The changes after a version, until they pass `most_bytes`. `None` unless it [covers](Self::covers) that.
    pub fn after(&self, after: u64, most_bytes: usize) -> Option<Stretch<T>> {
        let mut stretch = Stretch { changes: Vec::new(), bytes: 0, through: self.through };
        let first =
            self.covers(after).then(|| self.kept.partition_point(|it| it.version <= after))?;
        for kept in self.kept.range(first..) {
            if stretch.bytes > most_bytes {
                stretch.through = kept.version - 1;
                break;
            }
            stretch.changes.push(kept.change.clone());
            stretch.bytes += kept.bytes;
        }
        Some(stretch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(recent: &mut Recent<u64>, versions: &[u64], through: u64, now_us: u64) {
        recent.extend(versions.iter().map(|it| (*it, 400 << 10, *it)), through, now_us);
    }

    fn read(recent: &Recent<u64>, after: u64, most_bytes: usize) -> Option<(Vec<u64>, u64)> {
        recent.after(after, most_bytes).map(|it| (it.changes, it.through))
    }

    #[test]
    fn a_watcher_gets_all_that_follows_its_version_or_nothing() {
        let mut recent = Recent::new(10);
        answer(&mut recent, &[12, 15], 17, 0);
        assert_eq!(read(&recent, 10, usize::MAX), Some((vec![12, 15], 17)));
        assert_eq!(read(&recent, 10, 0), Some((vec![12], 14)));
        assert_eq!(read(&recent, 12, 0), Some((vec![15], 17)));
        assert_eq!(read(&recent, 16, 0), Some((vec![], 17)));
        assert_eq!([9, 18].map(|after| read(&recent, after, 0)), [None, None]);
    }

    #[test]
    fn what_is_dropped_for_its_size_or_age_is_covered_no_more() {
        let mut recent = Recent::new(0);
        answer(&mut recent, &[1, 2, 3, 4], 4, 0);
        assert!(recent.covers(0));
        answer(&mut recent, &[6], 6, 1);
        assert_eq!([1, 2].map(|after| recent.covers(after)), [false, true]);
        answer(&mut recent, &[], 9, KEEP_US + 2);
        assert_eq!(([5, 6].map(|after| recent.covers(after)), recent.bytes()), ([false, true], 0));
    }
}
