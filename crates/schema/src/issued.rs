//! Names that the cluster issues: how such a partition begins, finishes and is forgotten.
//!
//! **The rule: a name has one first floor, its entry leaves the registry only after its state is
//! frozen, and a node that may have forgotten it takes part in it only if the registry still lists it.**
//!
//! An issued name holds its birth zone, its lifetime and the ID of the request that asked for it, so
//! every retry of that request works out the same name. Its entry is not in the directory but in the
//! *registry* of its birth zone, which is an ordinary partition of the same keyspace.
//!
//! - **Birth.** The first floor is put in the registry under the caller's own request ID. The registry
//!   applies an ID at most once, even after it has forgotten the result. So there is no second floor,
//!   whether the first is still listed or not, and nothing needs confirming.
//! - **Finish.** Deletion and expiry are final. Once the state is frozen, the entry is removed. So a
//!   name that the registry lacks has finished, and a replica that finds this out drops its data.
//! - **Forgetting.** A node drops its record only once it knows that the name has finished, and in the
//!   same save adds the name to its [`Forgotten`] set. That set may take in live names too, so the node
//!   asks the registry before it makes a record for any name in it.
//! - **Restore.** Only a restore brings a name back. It begins a later generation by the rule in
//!   [`crate::creation`], and the entry then stays for good. So does that of a name that was restored
//!   while it was live, as a tombstone.
//! - **Rebuilding.** A registry that is lost answers nothing until it has been given an entry for every
//!   name that the other nodes hold or a backup has. The rest were lost with it, and have finished.
//!   So a node that knows of the fence asks the registry before it joins a birth outside that zone.
//!   And a name that finishes outside that zone at once leaves an *epitaph* in the directory, so that
//!   the rebuilding does not take it for lost when the disks that saw its end are gone.
//!
//! Clocks choose only when these steps are tried. `tests/issued` checks every order of them.

use bytes::Bytes;
use edgeward_store::limits::MAX_ID_LEAD_MS;
use edgeward_store::{RequestId, Version};
use serde::{Deserialize, Serialize};

use crate::{Address, Operation};

/// A registry's name is this, and then its zone's.
pub const REGISTRY: &[u8] = b"~issued~";
const ID_DIGITS: usize = 32;
/// One span would do if clocks were always right. See [`Forgotten`].
const MAX_SPANS: usize = 4;

/// The parts of `PREFIX~ZONE~LIFETIME~ID`, where the lifetime is in milliseconds and the ID is in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuedName<'a> {
    pub prefix: &'a [u8],
    pub zone: &'a str,
    pub lifetime_ms: u64,
    pub id: RequestId,
}

impl<'a> IssuedName<'a> {
    /// `None` for a name that a client may choose.
    #[inline]
    pub fn parse(name: &'a [u8]) -> Option<Self> {
        let (rest, id) = name.split_last_chunk::<ID_DIGITS>()?;
        let mut parts = rest.strip_suffix(b"~")?.rsplitn(3, |byte| *byte == b'~');
        let (lifetime, zone, prefix) = (parts.next()?, parts.next()?, parts.next()?);
        let number = |digits: &[u8], radix| {
            let is_plain = digits.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
            u128::from_str_radix(str::from_utf8(digits).ok().filter(|_| is_plain)?, radix).ok()
        };
        Some(Self {
            prefix,
            zone: str::from_utf8(zone).ok()?,
            lifetime_ms: number(lifetime, 10)?.try_into().ok()?,
            id: RequestId(number(id, 16)?),
        })
    }

    pub fn encode(&self) -> Bytes {
        let Self { prefix, zone, lifetime_ms, id } = self;
        [prefix, format!("~{zone}~{lifetime_ms}~{:032x}", id.0).as_bytes()].concat().into()
    }

    /// When the partition expires, unless it has finished sooner.
    pub fn ends_ms(&self) -> u64 {
        self.id.issued_ms().saturating_add(self.lifetime_ms)
    }

    /// Whether `operation` is the write that asks for this name. No step of a trade is, whatever its ID.
    pub fn is_asked_for_by(&self, operation: &Operation) -> bool {
        matches!(operation, Operation::Write { id, body } if *id == self.id && !body.is_trade())
    }

    /// The partition that holds this name's entry.
    pub fn registry(&self, address: &Address) -> Address {
        Address::new(address.keyspace().clone(), [REGISTRY, self.zone.as_bytes()].concat().into())
    }

    /// Whether a registry at `version` has been kept up to date with this name. If it was rebuilt since
    /// the name was issued, it may list one that has finished, on the word of a node that missed the end.
    ///
    /// A write-off sets the version to the time in microseconds, so the version says how late that was.
    pub fn is_tracked_at(&self, version: Version) -> bool {
        self.id.issued_ms() > version.0 / 1000 + MAX_ID_LEAD_MS
    }
}

/// The zone whose issued names a partition lists, if it is a registry.
pub fn registry_zone(name: &[u8]) -> Option<&str> {
    str::from_utf8(name.strip_prefix(REGISTRY)?).ok()
}

/// Whether this is the name of a registry, to which no client may write.
pub fn is_registry(name: &[u8]) -> bool {
    name.starts_with(REGISTRY)
}

/// The issued names of which a node may have dropped its record. No peer's word makes it another.
///
/// The set only grows, and it has a fixed size because it also takes in other names that end at about
/// the same time. That costs little while the node adds only names whose lifetime is over. But one
/// high-water mark, set while the clocks ran a week ahead, would then slow every birth for a week. So
/// there are a few spans, and each leaves out the names that were issued after all of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forgotten {
    /// Disjoint and ascending.
    spans: Vec<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Span {
    first_end_ms: u64,
    last_end_ms: u64,
    last_issue_ms: u64,
}

impl Forgotten {
    pub fn contains(&self, name: &IssuedName<'_>) -> bool {
        self.spans.iter().any(|span| {
            (span.first_end_ms..=span.last_end_ms).contains(&name.ends_ms())
                && name.id.issued_ms() <= span.last_issue_ms
        })
    }

    pub fn insert(&mut self, name: &IssuedName<'_>) {
        let (ends_ms, last_issue_ms) = (name.ends_ms(), name.id.issued_ms());
        self.add(Span { first_end_ms: ends_ms, last_end_ms: ends_ms, last_issue_ms });
    }

    /// Takes in every name of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.spans.iter().for_each(|span| self.add(*span));
    }

    fn add(&mut self, mut new: Span) {
        let at = self.spans.partition_point(|span| span.last_end_ms < new.first_end_ms);
        let end = self.spans.partition_point(|span| span.first_end_ms <= new.last_end_ms);
        for span in self.spans.drain(at..end) {
            new.first_end_ms = new.first_end_ms.min(span.first_end_ms);
            new.last_end_ms = new.last_end_ms.max(span.last_end_ms);
            new.last_issue_ms = new.last_issue_ms.max(span.last_issue_ms);
        }
        self.spans.insert(at, new);
        if self.spans.len() > MAX_SPANS {
            let gap = |at: &usize| self.spans[*at].first_end_ms - self.spans[at - 1].last_end_ms;
            let at = (1..self.spans.len()).min_by_key(gap).expect("there are several");
            let (later, span) = (self.spans.remove(at), &mut self.spans[at - 1]);
            span.last_end_ms = later.last_end_ms;
            span.last_issue_ms = span.last_issue_ms.max(later.last_issue_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;

    fn name(issued_ms: u64, lifetime_ms: u64) -> IssuedName<'static> {
        IssuedName { prefix: b"a~b", zone: "lisbon", lifetime_ms, id: RequestId::new(issued_ms, 7) }
    }

    #[test]
    fn a_name_reads_back_and_others_are_not_mistaken_for_one() {
        let text = name(HOUR, 60_000).encode();
        assert_eq!(IssuedName::parse(&text), Some(name(HOUR, 60_000)));
        let digits = "0123456789abcdef0123456789abcdef";
        for other in [digits.into(), format!("z~5~{digits}"), format!("~z~+5~{digits}")] {
            assert_eq!(IssuedName::parse(other.as_bytes()), None, "{other}");
        }
    }

    #[test]
    fn a_name_stays_forgotten_whatever_is_added() {
        let names: Vec<_> = (0..200).map(|it| name(it * 7919 % 1000, it * 104_729 % 500)).collect();
        let mut forgotten = Forgotten::default();
        for count in 1..=names.len() {
            forgotten.insert(&names[count - 1]);
            assert!(names[..count].iter().all(|name| forgotten.contains(name)));
            assert!(forgotten.spans.len() <= MAX_SPANS);
        }
    }

    #[test]
    fn a_merged_set_has_the_names_of_both() {
        let names: Vec<_> = (0..200).map(|it| name(it * 7919 % 1000, it * 104_729 % 500)).collect();
        for names in names.chunks(10) {
            let mut sets = [Forgotten::default(), Forgotten::default()];
            names.iter().enumerate().for_each(|(at, name)| sets[at % 2].insert(name));
            let [mut merged, other] = sets;
            merged.merge(&other);
            assert!(names.iter().all(|name| merged.contains(name)));
            assert!(merged.spans.len() <= MAX_SPANS);
        }
    }

    #[test]
    fn a_spell_of_clocks_that_are_a_week_ahead_does_not_block_new_names() {
        let (now, mut forgotten) = (1000 * HOUR, Forgotten::default());
        for step in 0..100 {
            forgotten.insert(&name(now - step * 1000, step * HOUR / 10));
            forgotten.insert(&name(now + 168 * HOUR + step * 1000, 60_000));
        }
        assert!((1..100).all(|hours| !forgotten.contains(&name(now + 1, hours * HOUR))));
    }

    #[test]
    fn a_registry_that_was_rebuilt_has_not_tracked_older_names() {
        let (lost_ms, now_ms) = (1000 * HOUR, 1001 * HOUR);
        let (young, rebuilt) = (Version(5_000_000), Version(lost_ms * 1000 + 5));
        let old = name(lost_ms - 1, 2 * HOUR);
        assert!(old.is_tracked_at(young) && !old.is_tracked_at(rebuilt));
        assert!(name(now_ms, HOUR).is_tracked_at(rebuilt));
    }
}
