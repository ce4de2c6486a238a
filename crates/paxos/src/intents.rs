//! What is known about where values may have been committed.

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;

use crate::{Ballot, Blob, Configuration, Member};

/// The promise that certain ballots, if they lead, replicate to this configuration and no other.
///
/// Intents with one configuration merge into a range, so that repeated elections do not pile them
/// up. Keeping only the highest ballot would be wrong: a candidate between the two ends would
/// think that the intent came after it, and skip a configuration that may hold a committed value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent {
    /// Candidates above this must reach the configuration.
    pub lowest: Ballot,
    /// The intent is live until the floor passes this.
    pub highest: Ballot,
    /// Where those ballots replicate.
    pub configuration: Configuration,
}

/// The ballot below which intents are collected: it holds everything that they committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floor {
    /// The ballot.
    pub ballot: Ballot,
    /// Its configuration, where all later elections meet.
    pub configuration: Configuration,
    /// Members of collected intents that may not have been told yet. Travelling with the floor,
    /// the list reaches every later leader.
    pub leftovers: ThinVec<Member>,
    /// What the partition is, so that a new member knows. The protocol never looks inside.
    pub descriptor: Blob,
}

/// A floor, which is itself a live intent, and the live intents above it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intents {
    floor: Floor,
    above: ThinVec<Intent>,
}

impl Intents {
    /// A floor with nothing above it.
    pub fn new(floor: Floor) -> Self {
        Self { floor, above: ThinVec::new() }
    }

    pub(crate) fn compact(&mut self, mut share: impl FnMut(&mut Configuration)) {
        share(&mut self.floor.configuration);
        self.floor.leftovers.shrink_to_fit();
        self.above.shrink_to_fit();
    }

    /// The highest floor known.
    pub fn floor(&self) -> &Floor {
        &self.floor
    }

    /// The live intents besides the floor's own.
    pub fn above(&self) -> &[Intent] {
        &self.above
    }

    /// The highest ballot that has an intent, and its configuration.
    pub fn newest(&self) -> (Ballot, &Configuration) {
        let newest = self.above.iter().max_by_key(|intent| intent.highest);
        newest.map_or((self.floor.ballot, &self.floor.configuration), |intent| {
            (intent.highest, &intent.configuration)
        })
    }

    /// The configuration of every live intent.
    pub fn live(&self) -> impl Iterator<Item = &Configuration> {
        let above = self.above.iter().map(|intent| &intent.configuration);
        std::iter::once(&self.floor.configuration).chain(above)
    }

    /// The configurations in which a ballot below `ballot` may have committed something.
    pub fn below(&self, ballot: Ballot) -> impl Iterator<Item = &Configuration> {
        let above = self.above.iter().filter(move |intent| intent.lowest < ballot);
        std::iter::once(&self.floor.configuration).chain(above.map(|intent| &intent.configuration))
    }

    /// The same, with one more intent.
    pub(crate) fn with(mut self, ballot: Ballot, configuration: Configuration) -> Self {
        self.insert(&Intent { lowest: ballot, highest: ballot, configuration });
        self
    }

    /// Whether these are the floor of ballot `floor`, and an intent for `ballot` alone.
    pub(crate) fn are_only(&self, floor: Ballot, ballot: Ballot) -> bool {
        self.floor.ballot == floor
            && matches!(&self.above[..], [only] if (only.lowest, only.highest) == (ballot, ballot))
    }

    /// Whether [`Self::merge`] would change anything.
    pub(crate) fn lacks(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.floor, &other.floor);
        let is_told = |member| !theirs.leftovers.contains(member);
        let covers = |ours: &Intent, theirs: &Intent| {
            ours.configuration == theirs.configuration
                && ours.lowest <= theirs.lowest
                && ours.highest >= theirs.highest
        };
        let is_new = |theirs: &Intent| {
            theirs.highest > ours.ballot && !self.above.iter().any(|ours| covers(ours, theirs))
        };
        theirs.ballot > ours.ballot
            || theirs.ballot == ours.ballot && ours.leftovers.iter().any(is_told)
            || other.above.iter().any(is_new)
    }

    /// Takes the higher floor, and the union of the intents that are live above it.
    pub(crate) fn merge(&mut self, other: &Self) {
        if other.floor.ballot > self.floor.ballot {
            self.floor = other.floor.clone();
            self.above.retain(|intent| intent.highest > other.floor.ballot);
            self.above.shrink_to_fit();
        } else if other.floor.ballot == self.floor.ballot {
            self.floor.leftovers.retain(|member| other.floor.leftovers.contains(member));
        }
        other.above.iter().for_each(|intent| self.insert(intent));
    }

    /// Plants [`crate::Mistake::MergingIntoHighestBallot`].
    pub(crate) fn forget_lowest_ballots(&mut self) {
        self.above.iter_mut().for_each(|intent| intent.lowest = intent.highest);
    }

    fn insert(&mut self, new: &Intent) {
        if new.highest <= self.floor.ballot {
            return;
        }
        match self.above.iter_mut().find(|old| old.configuration == new.configuration) {
            Some(old) => {
                old.lowest = old.lowest.min(new.lowest);
                old.highest = old.highest.max(new.highest);
            }
            None => self.above.push(new.clone()),
        }
    }
}

/// Every member of the configurations, once.
pub(crate) fn members_of<'a>(
    configurations: impl Iterator<Item = &'a Configuration>,
) -> Vec<Member> {
    let mut members: Vec<_> = configurations.flat_map(Configuration::members).copied().collect();
    members.sort_unstable();
    members.dedup();
    members
}
