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
    /// The times of the notes that still hold, also of files that have been pruned.
    notes_ms: Vec<u64>,
}

/// The part of a trail that has all that was written from some time on.
pub(crate) struct Tail<'a> {
    unagreed: &'a Unagreed,
    from_ms: u64,
    /// The files that have the agreed time are in it from this time on.
    pub(crate) agreed_from_ms: u64,
}

impl Unagreed {
    /// It needs every such file of an hour, or none.
    pub(crate) fn new(mut named_ms: Vec<u64>, notes: &[Note]) -> Self {
        named_ms.sort_unstable();
        let mut files = Vec::from_iter(named_ms.iter().map(|it| (*it, None)));
        let mut notes_ms = Vec::new();
        for note in notes {
            let &Note::Dated { at_ms, first_ms, last_ms, count } = note else { continue };
            let start = named_ms.partition_point(|it| *it < first_ms);
            let end = named_ms.partition_point(|it| *it <= last_ms).max(start);
            // Otherwise a clock has gone back, and nothing tells the later files from the earlier.
            if [0, count].contains(&((end - start) as u64)) {
                notes_ms.push(at_ms);
                for (_, dated_ms) in &mut files[start..end] {
                    *dated_ms = Some(at_ms.min(dated_ms.unwrap_or(u64::MAX)));
                }
            }
        }
        Self { files, notes_ms }
    }

    /// Dates those that no note does. `now_ms` is from after their listing.
    pub(crate) fn note(&self, now_ms: u64) -> Option<Note> {
        let mut undated = self.files.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        let first_ms = undated.next()?;
        let last_ms = undated.next_back().unwrap_or(first_ms);
        let count = self.files.iter().filter(|it| (first_ms..=last_ms).contains(&it.0)).count();
        Some(Note::Dated { at_ms: now_ms, first_ms, last_ms, count: count as u64 })
    }

    pub(crate) fn tail(&self, from_ms: u64) -> Tail<'_> {
        // The tail's files may be from before that time, but are from after every note that passes others over.
        let floor_ms = self.notes_ms.iter().copied().filter(|it| *it < from_ms).max().unwrap_or(0);
        let files = self.files.iter().map(|&(named_ms, it)| (named_ms, it.unwrap_or(u64::MAX)));
        let earliest_ms = files
            .filter(|(_, dated_ms)| *dated_ms >= from_ms)
            .map(|(named_ms, dated_ms)| named_ms.min(dated_ms).saturating_sub(SKEW_MS))
            .fold(from_ms, u64::min);
        Tail { unagreed: self, from_ms, agreed_from_ms: earliest_ms.max(floor_ms) }
    }
}

impl Tail<'_> {
    /// Whether it has a file with no agreed time and this time in its name.
    pub(crate) fn has_unagreed(&self, named_ms: u64) -> bool {
        let files = &self.unagreed.files;
        let found = files.binary_search_by_key(&named_ms, |it| it.0).ok();
        found.and_then(|at| files[at].1).is_none_or(|it| it >= self.from_ms)
    }
}
