//! Where the reading of a trail begins, when some of its files were named by a machine's own clock.
//!
//! **The rule: what is read, and what is kept, is all that was written from some moment on.** A record from before a
//! backup is harmless only beside every later one: a birth without its deletion brings a partition back.
//! So a recorder that has the agreed time notes which such files are there, and they are passed over by that note's date.

use crate::reach::Note;

/// How far the agreed time may have gone back since a backup.
pub(crate) const SKEW_MS: u64 = 600_000;

/// The files that have no agreed time in their names.
pub(crate) struct Unagreed {
    /// In order: the time in each one's name, and an agreed time at which it was there.
    files: Vec<(u64, Option<u64>)>,
    /// Of each note that still holds: its time, and the name of its last file unless all have been pruned.
    notes: Vec<(u64, Option<u64>)>,
}

/// The part of a trail that has all that was written from some time on.
#[derive(Clone, Copy)]
pub(crate) struct Tail {
    /// It has the files that are named with the agreed time from this one on.
    pub(crate) agreed_from_ms: u64,
    /// The same for the others.
    pub(crate) unagreed_from_ms: u64,
}

impl Unagreed {
    /// It needs every such file of an hour, or none.
    pub(crate) fn new(mut named_ms: Vec<u64>, notes: &[Note]) -> Self {
        named_ms.sort_unstable();
        let files = Vec::from_iter(named_ms.iter().map(|it| (*it, None)));
        let mut this = Self { files, notes: Vec::new() };
        for note in notes {
            let &Note::Dated { at_ms, first_ms, last_ms, count } = note else { continue };
            let start = named_ms.partition_point(|it| *it < first_ms);
            let end = named_ms.partition_point(|it| *it <= last_ms).max(start);
            // If there are more, a clock has gone back, and nothing tells the later files from the earlier.
            if (end - start) as u64 <= count {
                this.notes.push((at_ms, named_ms[start..end].last().copied()));
                for (_, dated_ms) in &mut this.files[start..end] {
                    *dated_ms = Some(at_ms.min(dated_ms.unwrap_or(u64::MAX)));
                }
            }
        }
        this
    }

    /// Dates those that no note does. `now_ms` is from after their listing.
    pub(crate) fn note(&self, now_ms: u64) -> Option<Note> {
        let mut undated = self.files.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        let first_ms = undated.next()?;
        let last_ms = undated.next_back().unwrap_or(first_ms);
        let count = self.files.iter().filter(|it| (first_ms..=last_ms).contains(&it.0)).count();
        Some(Note::Dated { at_ms: now_ms, first_ms, last_ms, count: count as u64 })
    }

    pub(crate) fn tail(&self, from_ms: u64) -> Tail {
        let passed = self.files.iter().take_while(|it| it.1.is_some_and(|ms| ms < from_ms));
        let read = &self.files[passed.count()..];
        let unagreed_from_ms = read.first().map_or(u64::MAX, |it| it.0);
        // Those may be from before that time, but are from after every note that passes others over.
        let earliest_ms = read.iter().map(|it| it.0.min(it.1.unwrap_or(u64::MAX)));
        let earliest_ms = earliest_ms.map(|it| it.saturating_sub(SKEW_MS)).fold(from_ms, u64::min);
        let passing =
            self.notes.iter().filter(|it| it.0 < from_ms && it.1 < Some(unagreed_from_ms));
        Tail {
            agreed_from_ms: passing.map(|it| it.0).fold(earliest_ms, u64::max),
            unagreed_from_ms,
        }
    }
}
