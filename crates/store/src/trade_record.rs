//! What a partition has traded, so that no restore in place takes back half of a trade. It needs level 4.
//!
//! **The rule: two states of a partition have the same sum only if the same trades have changed them.**
//! A state from below level 4 may have made any trade, so its sum is a hash of its version.
//! The partners are only for messages.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{Cursor, Encode};
use crate::limits::{MAX_KEY_BYTES, MAX_PARTNERS};
use crate::{Obstacle, Party, Restore, Version};

/// The trades that have changed a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeRecord {
    /// Of the hashes of their attempts.
    pub sum: u64,
    /// The last few, newest first.
    pub partners: Vec<Partner>,
    /// Those of the trades up to this time may be missing.
    pub forgotten_until_ms: u64,
}

/// Another partition, and the time of the last trade with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Partner {
    pub party: Party,
    pub at_ms: u64,
}

/// What a restore knows of its backup's trades, and what it asks of the partition's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// What its first part checks.
    pub guard: Guard,
    /// `None` in a backup from below level 4.
    pub trades: Option<TradeRecord>,
}

/// What keeps a restore out, besides the keys that it would replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guard {
    /// Nothing. It is not in place.
    None,
    /// The end of a match, and any trade that the backup or the partition lacks.
    SameTrades,
    /// Only the end of a match.
    AcceptLoss,
}

impl TradeRecord {
    /// With no partners, since all up to `now_ms` are forgotten.
    pub fn of_sum(sum: u64, now_ms: u64) -> Self {
        Self { sum, partners: Vec::new(), forgotten_until_ms: if sum == 0 { 0 } else { now_ms } }
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        let fits = |it: &Partner| it.party.keyspace.len().max(it.party.name.len()) <= MAX_KEY_BYTES;
        self.partners.len() <= MAX_PARTNERS && self.partners.iter().all(fits)
    }
}

impl Restore {
    /// Why its guard keeps it from a partition that has made the trades in `own`.
    pub fn objection(&self, own: TradeRecord, is_finished: bool) -> Option<Obstacle> {
        match self.terms.as_ref()?.guard {
            Guard::None => None,
            _ if is_finished => Some(Obstacle::Finished),
            Guard::SameTrades if own.sum != self.trades(0).sum => {
                Some(Obstacle::Traded(own.into()))
            }
            Guard::SameTrades | Guard::AcceptLoss => None,
        }
    }

    pub(crate) fn trades(&self, now_ms: u64) -> TradeRecord {
        let saved = self.terms.as_ref().and_then(|it| it.trades.clone());
        saved.unwrap_or_else(|| TradeRecord::of_sum(uncounted_sum(self.source.version), now_ms))
    }
}

/// The sum of a state whose trades up to `version` were not counted.
pub(crate) fn uncounted_sum(version: Version) -> u64 {
    if version == Version(0) { 0 } else { xxh3_64(&version.0.to_le_bytes()) }
}

/// A [`TradeRecord`] as a state keeps it, in a quarter of the room.
#[derive(Default)]
pub(crate) struct PackedRecord {
    pub(crate) sum: u64,
    forgotten_until_ms: u64,
    /// Each a keyspace, a name and a time.
    partners: Box<[u8]>,
}

type PartnerView<'a> = (&'a [u8], &'a [u8], u64);

impl PackedRecord {
    pub(crate) fn new(record: &TradeRecord) -> Self {
        let partners = record.partners.iter().map(|it| view(&it.party, it.at_ms));
        let TradeRecord { sum, forgotten_until_ms, .. } = *record;
        Self { sum, forgotten_until_ms, partners: pack(partners) }
    }

    pub(crate) fn unpack(&self) -> TradeRecord {
        let partner = |(keyspace, name, at_ms): PartnerView| {
            let keyspace = String::from_utf8_lossy(keyspace).into();
            Partner { party: Party { keyspace, name: name.to_vec().into() }, at_ms }
        };
        let partners = self.partners().map(partner).collect();
        TradeRecord { sum: self.sum, partners, forgotten_until_ms: self.forgotten_until_ms }
    }

    /// Counts one change, which `id` tells from all others.
    pub(crate) fn add(&mut self, id: &[u8], others: &[Party], now_ms: u64) {
        let new = others.iter().map(|it| view(it, now_ms));
        let is_new = |old: &PartnerView| new.clone().any(|it| (it.0, it.1) == (old.0, old.1));
        let mut all = new.clone().chain(self.partners().filter(|it| !is_new(it)));
        let kept = pack(all.by_ref().take(MAX_PARTNERS));
        let unnamed_ms = others.is_empty().then_some(now_ms);
        let forgotten_ms = all.map(|it| it.2).chain(unnamed_ms).max().unwrap_or(0);
        self.forgotten_until_ms = self.forgotten_until_ms.max(forgotten_ms);
        (self.sum, self.partners) = (self.sum.wrapping_add(xxh3_64(id)), kept);
    }

    pub(crate) fn memory(&self) -> usize {
        size_of::<Self>() + self.partners.len()
    }

    pub(crate) fn seal(&self, head: &mut Vec<u8>) {
        head.extend_from_slice(&self.sum.to_le_bytes());
        head.number(self.forgotten_until_ms);
        head.string(&self.partners);
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        let (sum, forgotten_until_ms) = (head.u64()?, head.number()?);
        Some(Self { sum, forgotten_until_ms, partners: head.string()?.into() })
    }

    fn partners(&self) -> impl Iterator<Item = PartnerView<'_>> {
        let mut rest = Cursor(&self.partners);
        std::iter::from_fn(move || Some((rest.string()?, rest.string()?, rest.number()?)))
    }
}

fn view(party: &Party, at_ms: u64) -> PartnerView<'_> {
    (party.keyspace.as_bytes(), &party.name, at_ms)
}

fn pack<'a>(partners: impl Iterator<Item = PartnerView<'a>>) -> Box<[u8]> {
    let mut bytes = Vec::with_capacity(512);
    for (keyspace, name, at_ms) in partners {
        bytes.string(keyspace);
        bytes.string(name);
        bytes.number(at_ms);
    }
    bytes.into()
}
