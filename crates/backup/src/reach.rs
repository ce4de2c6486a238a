//! Which stretches of time a trail has, from the notes that its recorders leave. These files are stored.
//!
//! **The rule: no note or label is written twice with different bytes, and what ends a stretch is noted before it is done.**
//! So recorders may race, be killed, or have a write land late. A note is an empty file, and one listing reads them all.

use std::collections::BTreeMap;
use std::fmt;

use crate::Manifest;

/// Times are agreed ones, in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Note {
    /// The group is about to be added to the feed, which ends its spans with lower numbers.
    Joining(u64, String),
    /// It is owed every change from this time on.
    Joined(u64, String, u64),
    /// A file from this time has a gap.
    Gap(u64),
    /// The hours that a backup from before this time needs are about to be deleted.
    Pruned(u64),
    /// What the erasures with this sum had taken was gone from the files at this time.
    Scrubbed(u64, u64),
    /// At the first time, the cluster said that the trail had every change from before the second.
    /// It also names the last file so far, which no other does.
    Passed(u64, u64, String),
    /// At this time there were so many files whose names have no agreed time, from the first time to the last.
    Dated { at_ms: u64, first_ms: u64, last_ms: u64, count: u64 },
}

/// A stretch of time in which a keyspace's feed kept every change for the trail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub(crate) since_ms: u64,
    /// `None` if it goes on. Otherwise it ended at some time before this, and its last changes may be missing.
    pub(crate) until_ms: Option<u64>,
}

/// What a trail's notes come to.
#[derive(Debug, Default)]
pub(crate) struct Reach {
    /// In order.
    pub(crate) spans: Vec<Span>,
    /// No backup that began before this has all its later records any more.
    pub(crate) pruned_ms: u64,
    /// One that began before this may lack what a gap has taken.
    pub(crate) gap_ms: u64,
    /// Those of [`Note::Passed`].
    passed_ms: Vec<(u64, u64)>,
}

impl Note {
    pub(crate) fn parse(file: &str) -> Option<Self> {
        Some(match file.split('.').collect::<Vec<_>>()[..] {
            ["joining", number, group] => Self::Joining(number.parse().ok()?, group.into()),
            ["joined", number, group, ms] => {
                Self::Joined(number.parse().ok()?, group.into(), ms.parse().ok()?)
            }
            ["gap", ms] => Self::Gap(ms.parse().ok()?),
            ["scrubbed", ms, sum] => Self::Scrubbed(ms.parse().ok()?, sum.parse().ok()?),
            ["pruned", ms] => Self::Pruned(ms.parse().ok()?),
            ["passed", at_ms, ms, last] => {
                Self::Passed(at_ms.parse().ok()?, ms.parse().ok()?, last.replace('_', "/"))
            }
            ["dated", at_ms, first_ms, last_ms, count] => Self::Dated {
                at_ms: at_ms.parse().ok()?,
                first_ms: first_ms.parse().ok()?,
                last_ms: last_ms.parse().ok()?,
                count: count.parse().ok()?,
            },
            _ => return None,
        })
    }

    /// The number and the group of the span that it is about.
    pub(crate) fn span(&self) -> Option<(u64, &str)> {
        match self {
            Self::Joining(number, group) | Self::Joined(number, group, _) => Some((*number, group)),
            _ => None,
        }
    }
}

impl fmt::Display for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Joining(number, group) => write!(formatter, "joining.{number}.{group}"),
            Self::Joined(number, group, ms) => write!(formatter, "joined.{number}.{group}.{ms}"),
            Self::Gap(ms) => write!(formatter, "gap.{ms}"),
            Self::Scrubbed(ms, sum) => write!(formatter, "scrubbed.{ms}.{sum}"),
            Self::Pruned(ms) => write!(formatter, "pruned.{ms}"),
            Self::Passed(at_ms, ms, last) => {
                write!(formatter, "passed.{at_ms}.{ms}.{}", last.replace('/', "_"))
            }
            Self::Dated { at_ms, first_ms, last_ms, count } => {
                write!(formatter, "dated.{at_ms}.{first_ms}.{last_ms}.{count}")
            }
        }
    }
}

impl Reach {
    /// Only the last span of the `group` that the trail's label names goes on.
    pub(crate) fn of(notes: &[Note], group: Option<&str>) -> Self {
        let (mut this, mut starts) = (Self::default(), BTreeMap::new());
        for note in notes {
            match note {
                Note::Joining(..) | Note::Scrubbed(..) | Note::Dated { .. } => {}
                Note::Joined(number, group, ms) => {
                    let since_ms = starts.entry((*number, &**group)).or_insert(*ms);
                    *since_ms = u64::min(*since_ms, *ms);
                }
                Note::Gap(ms) => this.gap_ms = this.gap_ms.max(*ms),
                Note::Pruned(ms) => this.pruned_ms = this.pruned_ms.max(*ms),
                Note::Passed(at_ms, ms, _) => this.passed_ms.push((*at_ms, *ms)),
            }
        }
        let last = notes.iter().filter_map(Note::span).filter(|it| Some(it.1) == group).max();
        let span = |(key, &since_ms): (&(u64, &str), &u64)| {
            let next_ms = starts.values().copied().filter(|it| *it > since_ms).min();
            Span { since_ms, until_ms: (Some(*key) != last).then(|| next_ms.unwrap_or(u64::MAX)) }
        };
        this.spans = starts.iter().map(span).collect();
        this.spans.sort_by_key(|it| (it.until_ms.is_none(), it.since_ms));
        this
    }

    /// The span in which a backup began, unless the trail no longer reaches back to it.
    pub(crate) fn span_of(&self, backup: &Manifest) -> Option<Span> {
        let span = self.spans.iter().rfind(|it| it.since_ms <= backup.started_ms);
        span.copied().filter(|_| backup.started_ms >= self.pruned_ms)
    }

    /// When the cluster first said that a span had every change up to this time. That says nothing of a partition
    /// which had been lost by then.
    pub(crate) fn first_passed(&self, span: Span, time_ms: u64) -> Option<u64> {
        let times_ms = span.since_ms..span.until_ms.unwrap_or(u64::MAX);
        let all = self.passed_ms.iter().filter(|it| times_ms.contains(&it.0) && it.1 > time_ms);
        all.map(|it| it.0).min()
    }

    /// The span that goes on.
    pub(crate) fn present(&self) -> Option<Span> {
        self.spans.last().copied().filter(|it| it.until_ms.is_none())
    }

    /// The trail is known to lack nothing since a backup that begins at this time or later.
    pub(crate) fn unbroken_since_ms(&self) -> Option<u64> {
        Some(self.present()?.since_ms.max(self.gap_ms).max(self.pruned_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(files: &str, group: &str) -> Vec<(u64, Option<u64>)> {
        let notes = Vec::from_iter(files.split(' ').map(|it| Note::parse(it).unwrap()));
        assert_eq!(Vec::from_iter(notes.iter().map(Note::to_string)).join(" "), files);
        Reach::of(&notes, Some(group)).spans.iter().map(|it| (it.since_ms, it.until_ms)).collect()
    }

    #[test]
    fn a_span_ends_once_another_may_have_begun() {
        assert_eq!(spans("joining.1.a joined.1.a.12 joined.1.a.10", "a"), [(10, None)]);
        assert_eq!(spans("joined.1.a.10 joining.2.a", "a"), [(10, Some(u64::MAX))]);
        assert_eq!(spans("joined.1.a.10 joined.2.a.20", "a"), [(10, Some(20)), (20, None)]);
        let rivals = "joined.1.a.10 joined.1.b.11";
        assert_eq!(spans(rivals, "a"), [(11, Some(u64::MAX)), (10, None)]);
    }

    #[test]
    fn a_backup_has_a_span_unless_it_is_older_than_all_or_than_what_is_pruned() {
        let files = ["joined.1.a.10", "joined.2.a.30", "pruned.5", "pruned.15", "gap.40"];
        let reach = Reach::of(&files.map(|it| Note::parse(it).unwrap()), Some("a"));
        let since = |started_ms| {
            reach.span_of(&Manifest { started_ms, ..Manifest::default() }).map(|it| it.since_ms)
        };
        assert_eq!([9, 14, 15, 30].map(since), [None, None, Some(10), Some(30)]);
        assert_eq!(reach.unbroken_since_ms(), Some(40));
    }
}
