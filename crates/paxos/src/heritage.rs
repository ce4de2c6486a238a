//! The Fork rule: what leaders inherited, against which a replica checks what it knows to be committed.
//!
//! A leader inherits all that lower ballots commit. If one did not, more disks than the tolerance allows have gone
//! back, and the partition has two histories. A replica that can prove that is *forked*. It keeps its copy, and
//! takes no part in that generation until an operator has released it.
//!
//! A group goes on from old disks only by an operator's word. **So the first election after a word is remembered however many
//! follow.** Once there have been too many words for that, those after the first are forgotten, and a replica from among
//! them is forked in doubt. One from before the first needs no other, since every later leader inherited all of that.
//! Such a history may end before a true copy meets it, so its name's later generations [go on bearing it](Ancestry::bequest).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Ballot, Configuration, Digest, Log, Mistake, Slot, Value};

/// A revived group may hold some elections, and outgrow the true log, before it meets a true copy.
const MOST_ANCESTORS: usize = 4;
/// The last words whose elections are remembered beyond those. So is that of the first word.
const MOST_WORDS: usize = 4;

/// The slots with which the leader of `ballot` began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Heritage {
    pub(crate) ballot: Ballot,
    pub(crate) through: Slot,
    pub(crate) digest: Digest,
}

/// A floor's own heritage, after those of the first floors of the last few elections.
/// It is empty in a name's first floor, and in one from disk format 9.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestry(ThinVec<Ancestor>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Ancestor {
    heritage: Heritage,
    /// The configurations of all ballots that led between the ancestor before and this one, as a set
    /// of 64 bits that may take in others.
    #[serde(with = "postcard::fixint::le")]
    passed: u64,
}

/// Stands for the runs of a partition's members that an operator has vouched for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Word(Digest);

impl Word {
    const FORGOTTEN: Self = Self(Digest(1));

    pub(crate) fn of(runs: &BTreeSet<u32>) -> Option<Self> {
        let bytes = Vec::from_iter(runs.iter().flat_map(|it| it.to_le_bytes()));
        (!runs.is_empty()).then(|| Self(Digest(xxh3_64(&bytes).max(2))))
    }
}

impl Ancestor {
    /// No log refutes it. It shows from which ballot on the next knows the configurations, and any `word` that led to the next.
    fn marker(ballot: Ballot, word: Option<Word>) -> Self {
        let digest = word.map_or(Digest::default(), |it| it.0);
        Self { heritage: Heritage { ballot, through: Slot(u64::MAX), digest }, passed: 0 }
    }

    fn word(&self) -> Option<Word> {
        let Heritage { through, digest, .. } = self.heritage;
        (through == Slot(u64::MAX) && digest != Digest::default()).then_some(Word(digest))
    }

    fn is_bare_marker(&self) -> bool {
        self.heritage.through == Slot(u64::MAX) && self.word().is_none()
    }

    fn election(&self) -> Ballot {
        Ballot { hop: 0, ..self.heritage.ballot }
    }
}

impl Heritage {
    /// That of a leader which proposes `values` again, after the committed prefix of its `log`.
    pub(crate) fn new(ballot: Ballot, log: &Log, values: &[Value]) -> Self {
        let committed = log.committed_digest().expect("a leader has its values");
        let digest = values.iter().fold(committed, Digest::then);
        Self { ballot, through: log.commit().plus(values.len()), digest }
    }

    /// Whether it lacks something that lower ballots of its generation have committed in `log`.
    pub(crate) fn is_refuted_by(&self, log: &Log, makes: &impl Fn(Mistake) -> bool) -> bool {
        let (commit, by) = (log.commit(), log.chosen().by);
        let differs = || log.committed_digest().is_some_and(|digest| digest != self.digest);
        (by < self.ballot || makes(Mistake::ForkingOnLaterCommits))
            && log.stamp().generation == self.ballot.generation
            && (commit > self.through && !makes(Mistake::IgnoringLostSlots)
                || commit == self.through && differs() && !makes(Mistake::IgnoringOtherValues))
    }
}

impl Ancestry {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn has_word(&self) -> bool {
        self.0.iter().any(|it| it.word().is_some())
    }

    /// That of the `first` floor of a later generation. It is empty unless an operator's word has led to this one.
    pub fn bequest(&self, first: Ballot) -> Self {
        if !self.has_word() {
            return Self::default();
        }
        // Nothing is known of the configurations since the last floor.
        let end = Ancestor { passed: u64::MAX, ..Ancestor::marker(first, None) };
        let mut all = self.0.clone();
        if all.last().is_some_and(Ancestor::is_bare_marker) {
            all.pop();
        }
        all.push(end);
        Self(all)
    }

    /// That of the floor after the one of ballot `own`, which collects intents with the `passed` configurations.
    pub(crate) fn then<'a>(
        &self,
        own: Ballot,
        heritage: Heritage,
        passed: impl Iterator<Item = &'a Configuration>,
        word: Option<Word>,
    ) -> Self {
        // The directory vouches for a first leader. Leaving it out spares most replicas an allocation.
        let is_first =
            (heritage.ballot.round, heritage.ballot.hop, heritage.through) == (1, 0, Slot(0));
        if is_first && !self.has_word() {
            return Self::default();
        }
        let mut next = Ancestor { heritage, passed: passed.fold(0, |set, it| set | bits(it)) };
        let mut all =
            if self.is_empty() { vec![Ancestor::marker(own, None)] } else { self.0.to_vec() };
        if let [.., first, last] = all[..]
            && first.election() == last.election()
        {
            next.passed |= last.passed;
            all.pop();
        }
        let last = all[all.len() - 1];
        if word.is_some()
            && last.election() != next.election()
            && all.iter().all(|it| it.word() != word)
        {
            all.push(Ancestor::marker(last.heritage.ballot, word));
        }
        all.push(next);
        Self(trimmed(all))
    }

    /// Whether these leaders have missed commits of `log`, or the ballot of its `floor`.
    pub(crate) fn is_refuted_by(
        &self,
        log: &Log,
        (floor, configuration): (Ballot, &Configuration),
        makes: &impl Fn(Mistake) -> bool,
    ) -> bool {
        let forgotten = match makes(Mistake::ForgettingAncestors) {
            true => self.0.len().saturating_sub(1),
            false => 0,
        };
        let has_missed_floor = |pair: &[Ancestor]| {
            (pair[0].heritage.ballot..pair[1].heritage.ballot).contains(&floor)
                && bits(configuration) & !pair[1].passed != 0
                && !Mistake::IGNORING_MISSED_FLOOR.into_iter().any(makes)
        };
        // Its floor may be older than its commits.
        let is_amid_forgotten_words = |pair: &[Ancestor]| {
            pair[0].word() == Some(Word::FORGOTTEN)
                && (pair[0].heritage.ballot..pair[1].heritage.ballot).contains(&log.chosen().by)
        };
        let all = &self.0[forgotten..];
        !log.is_empty()
            && (all.iter().any(|it| it.heritage.is_refuted_by(log, makes))
                || all.windows(2).any(|it| has_missed_floor(it) || is_amid_forgotten_words(it)))
    }

    /// The last slot that the leader of its `floor` inherited, if that is known. No lower ballot commits a later one.
    pub(crate) fn inherited(&self, floor: Ballot) -> Option<Slot> {
        self.0.last().map(|it| it.heritage).filter(|it| it.ballot == floor).map(|it| it.through)
    }

    /// Whether a leader that proposed `values` after the prefix of its `log` would lack slots that its floor had.
    pub(crate) fn would_be_lost(&self, log: &Log, values: &[Value]) -> bool {
        let own = self.0.last().filter(|it| !it.is_bare_marker()).map(|it| it.heritage);
        own.filter(|own| own.through >= log.commit()).is_some_and(|own| {
            let values = values.get(..own.through.since(log.commit()));
            values.is_none_or(|values| Heritage::new(own.ballot, log, values) != own)
        })
    }
}

/// Leaves the last few, and each word with the ancestor after it.
fn trimmed(mut all: Vec<Ancestor>) -> ThinVec<Ancestor> {
    let mut words = (0..all.len()).filter(|at| all[*at].word().is_some());
    if let Some((first, at)) = words.next().zip(words.nth_back(MOST_WORDS)) {
        // No configuration is known to have passed between these, so every floor there counts as missed.
        let [from, to] = [first, at].map(|word| all[word + 1].heritage.ballot);
        let gap = [Ancestor::marker(from, Some(Word::FORGOTTEN)), Ancestor::marker(to, None)];
        all.splice(first + 2..at + 2, gap);
    }
    let mut plain = (0..all.len()).rev().filter(|at| all[*at].word().is_none());
    let recent = plain.nth(MOST_ANCESTORS - 1).unwrap_or(0);
    let is_kept = |at: usize| {
        at >= recent || all[at.saturating_sub(1)..=at].iter().any(|it| it.word().is_some())
    };
    let mut kept = ThinVec::with_capacity((0..all.len()).filter(|at| is_kept(*at)).count());
    let mut skipped = 0;
    for (at, ancestor) in all.iter().enumerate() {
        if is_kept(at) {
            let passed = ancestor.passed | std::mem::take(&mut skipped);
            kept.push(Ancestor { passed, ..*ancestor });
        } else if !kept.is_empty() {
            skipped |= ancestor.passed;
        }
    }
    kept
}

/// Nodes compare and save these, so it must be the same in every build.
fn bits(configuration: &Configuration) -> u64 {
    let bytes =
        postcard::to_stdvec(configuration.members()).expect("writing to memory cannot fail");
    let hash = xxh3_64(&bytes);
    (0..3).fold(0, |set, at| set | 1 << (hash >> (6 * at) & 63))
}
