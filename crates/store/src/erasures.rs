//! When a watched partition was deleted, so that nobody who came later is shown what it held.

use crate::Version;
use crate::codec::{Cursor, Encode};

/// Beyond so many, the two oldest count as one, which has the later version and the earlier time.
const MOST: usize = 8;

/// The version and the time of each deletion that a history holds, the oldest first.
#[derive(Default)]
pub(crate) struct Erasures(Vec<(Version, u64)>);

impl Erasures {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The history holds the changes after `oldest`.
    pub(crate) fn record(&mut self, version: Version, at_ms: u64, oldest: Version) {
        self.0.retain(|it| it.0 > oldest);
        if self.0.len() == MOST {
            let (_, first_ms) = self.0.remove(0);
            self.0[0].1 = first_ms;
        }
        self.0.push((version, at_ms));
    }

    /// When what this version wrote was erased, if it was.
    pub(crate) fn after(&self, version: Version) -> Option<u64> {
        self.0.iter().find(|it| it.0 > version).map(|it| it.1)
    }

    pub(crate) fn seal(&self, head: &mut Vec<u8>) {
        head.number(self.0.len() as u64);
        self.0.iter().flat_map(|it| [it.0.0, it.1]).for_each(|it| head.number(it));
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        head.list(|head| Some((Version(head.number()?), head.number()?))).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_seems_to_have_been_erased_later_than_it_was() {
        let (mut erasures, mut head) = (Erasures::default(), Vec::new());
        (1..=10).for_each(|it| erasures.record(Version(10 * it), 1000 * it, Version(0)));
        erasures.seal(&mut head);
        let erasures = Erasures::open(&mut Cursor(&head)).unwrap();
        let erased_ms = [1, 25, 30, 99, 100].map(|it| erasures.after(Version(it)));
        assert_eq!(erased_ms, [Some(1000), Some(1000), Some(4000), Some(10_000), None]);
    }
}
