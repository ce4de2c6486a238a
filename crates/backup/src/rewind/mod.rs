//! Restores keyspaces as they were at a moment, from their backups and their trails.
//!
//! **The rule: a partition is taken to be as it was only if a [chain](crate::chain) leads from its backup to its next
//! record, or else to its version now.** Each break is a risk, which the operator must accept.
//!
//! `choice` finds the backups to begin from. They are one cut, which has no half of a trade, so what is older need not be read.
//! Each keyspace's `past` then asks every partition for its version, and reads the trail twice. The first reading gives each
//! partition's `course`, with its `sums` of trades, and the `succession` of editions. `moment` chooses among the records, so
//! that no trade is cut. The second reading makes `images` of what that chose.

mod choice;
mod course;
mod images;
mod moment;
mod past;
mod succession;
mod sums;
#[cfg(test)]
mod tests;

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use self::choice::Choice;
use self::course::Course;
use self::moment::Moment;
use self::past::Past;
use crate::clock::timestamp;
use crate::cut::Name;
use crate::restore::restore_from;
use crate::supply::Cut;
use crate::{Admin, Place, Restored, Target};

/// An operator's clock may be this far ahead of the cluster's, when it asks for the present.
const LEAD_MS: u64 = 1000;

/// Keyspaces as they were at one moment.
pub struct Rewind {
    /// What going back there undoes.
    pub undone: Undone,
    /// The first is the one that the operator has named.
    keyspaces: Vec<Past>,
    /// Why the others that are followed cannot go back.
    absent: Vec<String>,
}

/// What has happened since a moment, as far as the trails tell.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Undone {
    pub as_of_ms: u64,
    pub changes: u64,
    pub partitions: u64,
    pub trades: u64,
}

impl Rewind {
    /// Changes nothing. `progress` is told how many of a trail's files have been read, and of how many.
    pub async fn plan(
        admin: &Admin,
        (root, named): (&Place, Option<&str>),
        as_of_ms: u64,
        target: &Target,
        progress: impl Fn(u64, u64),
    ) -> Result<Self> {
        let mut choice = Choice::new(admin, (root, named), as_of_ms, target).await?;
        let early_ms = as_of_ms.saturating_sub(admin.clock.now().ms);
        ensure!(early_ms <= LEAD_MS, "{} has yet to come", timestamp(as_of_ms));
        tokio::time::sleep(std::time::Duration::from_millis(early_ms)).await;
        let (mut keyspaces, absent, mut moment) = loop {
            let (starts, absent) = choice.starts().await?;
            let (mut keyspaces, mut moment) = (Vec::new(), Moment::new(as_of_ms));
            for start in starts {
                keyspaces.push(Past::ask(admin, start, target, &mut moment).await?);
            }
            for past in &mut keyspaces {
                past.survey(admin, target, &mut moment, &progress).await?;
            }
            let (open, mut all_fit) =
                (Vec::from_iter(keyspaces.iter().flat_map(Past::open_to)), true);
            for past in &mut keyspaces {
                if let Some(unfit) = past.judge_base(&open, &moment) {
                    choice.pass_over(&past.base, unfit);
                    all_fit = false;
                }
            }
            let starts = Vec::from_iter(keyspaces.iter().map(Past::start));
            for past in &mut keyspaces {
                if let Some(unfit) = all_fit.then(|| past.follow(&starts)).flatten() {
                    choice.pass_over(&past.base, unfit);
                    all_fit = false;
                }
            }
            if all_fit {
                break (keyspaces, absent, moment);
            }
        };
        let is_wanted = |it: &Name| {
            target.wants(&it.partition) && keyspaces.iter().any(|past| past.name == it.keyspace)
        };
        let doubts = moment.settle(is_wanted);
        keyspaces[0].doubts.extend(choice.doubt().into_iter().chain(doubts));
        if target.takes_cut() && target.delete_others {
            let goes_back = |name: &str| keyspaces.iter().any(|it| *it.name == *name);
            for name in moment.undone_outside(goes_back) {
                // The restore itself weighs those that still exist.
                if admin.newest_keyspace(&name).await?.is_none() {
                    keyspaces[0].doubts.push(format!(
                        "the keyspace {name} has traded since that time, and cannot be brought back"
                    ));
                }
            }
        }
        let mut undone = Undone { as_of_ms, ..Undone::default() };
        for changes in moment.courses().iter().map(Course::undone).filter(|it| *it > 0) {
            (undone.changes, undone.partitions) = (undone.changes + changes, undone.partitions + 1);
        }
        for parts in moment.undone_trades() {
            undone.trades += 1;
            // A whole restore cuts none.
            for (name, line) in parts.take_while(|_| !target.delete_others) {
                keyspaces[0].note_later_trade(name, line);
            }
        }
        for past in &mut keyspaces {
            past.replay(admin, target, &moment, &progress).await?;
        }
        Ok(Self { undone, keyspaces, absent })
    }

    /// The same as a restore of backups from that moment.
    pub async fn restore(&self, admin: &Admin, target: &Target) -> Result<Restored> {
        let (named, rest) = self.keyspaces.split_first().expect("one was named");
        restore_from(admin, Cut { named, rest, absent: &self.absent }, target).await
    }
}

impl fmt::Display for Undone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { as_of_ms, changes, partitions, trades } = *self;
        let some = |count, thing| format!("{count} {thing}{}", if count == 1 { "" } else { "s" });
        let (changes, trades) = (some(changes, "change"), some(trades, "trade"));
        let (time, partitions) = (timestamp(as_of_ms), some(partitions, "partition"));
        write!(formatter, "Going back to {time} undoes {changes} in {partitions}, and so {trades}.")
    }
}
