//! One partition in a backup. These types are stored, and positional: a change needs a new format.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use edgeward_client::api;
use serde::{Deserialize, Serialize};

use crate::evidence::{Rank, rank};

/// One partition, as it was at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Image {
    pub(crate) name: Bytes,
    /// It has every write that was acknowledged before this. Zero for one that was salvaged from a node.
    pub(crate) read_at_ms: u64,
    pub(crate) generation: u32,
    pub(crate) version: u64,
    /// How many of its last versions may never have been committed. Only a salvaged one has any.
    pub(crate) unsure: u64,
    /// The last ballot in which the node that gave it had accepted writes, if that is known.
    pub(crate) stamp: Option<Rank>,
    /// Only a salvaged backup has such images.
    pub(crate) is_deleted: bool,
    pub(crate) expiry: Option<Expiry>,
    pub(crate) issue_times: Vec<Range<u64>>,
    pub(crate) site: String,
    pub(crate) zone: String,
    pub(crate) pinned: Option<String>,
    /// In order.
    pub(crate) keys: Vec<(Bytes, Held)>,
    /// It is stored after the image or its amendment, from format 5 on.
    #[serde(skip)]
    pub(crate) moment: Moment,
}

/// What tells the states of one version apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// No earlier slot of its generation leaves a later state of this version.
    pub(crate) slot: Option<u64>,
    /// Whether the expiry is known to be one that this version had.
    pub(crate) is_exact: bool,
    /// Its holds and decisions, as a node encodes them. Only a salvaged image has any.
    pub(crate) unsettled: Bytes,
    /// It is stored after the rest, from format 6 on. Without it, a node goes by the version.
    #[serde(skip)]
    pub(crate) trades: Option<Trades>,
}

/// The trades that have changed a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trades {
    pub(crate) sum: u64,
    /// The last few. They are only for messages.
    pub(crate) partners: Vec<Partner>,
    /// The partners of trades up to this time may be missing.
    pub(crate) forgotten_until_ms: u64,
}

/// Another partition, and the time of the last trade with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Partner {
    /// It may be an edition. It is empty if the token could not read it.
    pub(crate) keyspace: String,
    pub(crate) partition: Bytes,
    pub(crate) at_ms: u64,
}

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Held {
    pub(crate) value: Bytes,
    pub(crate) expiry: Option<Expiry>,
}

/// When a key or a partition expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub(crate) at_ms: u64,
    /// If it was set without an agreed time, it must also live this long once there is one.
    pub(crate) provisional_ttl_ms: Option<u64>,
}

/// An [`Image`] of format 2.
#[derive(Deserialize)]
pub(crate) struct OldImage {
    name: Bytes,
    read_at_ms: u64,
    version: u64,
    expires_at_ms: Option<u64>,
    issue_times: Vec<Range<u64>>,
    site: String,
    zone: String,
    pinned: Option<String>,
    /// Each with its value and its expiry.
    keys: Vec<(Bytes, Bytes, Option<u64>)>,
}

impl Image {
    pub(crate) fn has_trades(&self) -> bool {
        !self.moment.unsettled.is_empty()
    }

    /// From one page of the partition, whose keys alone it has.
    pub(crate) fn of(name: Bytes, read_at_ms: u64, mut page: api::ExportPartitionResponse) -> Self {
        let api::PartitionSummary {
            version,
            expires_at_ms,
            provisional_ttl_ms,
            issue_times,
            trades,
        } = page.summary.take().unwrap_or_default();
        let key = |(at, item): (u32, api::Item)| {
            let expiry =
                Expiry::new(item.expires_at_ms, page.provisional_ttls_ms.get(&at).copied());
            (item.key, Held { value: item.value, expiry })
        };
        Self {
            name,
            read_at_ms,
            generation: page.generation,
            version,
            unsure: 0,
            stamp: page.stamp.map(|it| rank(Some(it))),
            is_deleted: page.deleted,
            expiry: Expiry::new(expires_at_ms, provisional_ttl_ms),
            issue_times: issue_times.iter().map(|it| it.start_ms..it.end_ms).collect(),
            site: page.site,
            zone: page.zone,
            pinned: page.pinned,
            keys: (0..).zip(page.items).map(key).collect(),
            moment: Moment {
                slot: page.slot,
                is_exact: true,
                unsettled: page.unsettled,
                trades: trades.map(Trades::from),
            },
        }
    }
}

impl From<OldImage> for Image {
    fn from(old: OldImage) -> Self {
        let OldImage { name, read_at_ms, version, issue_times, site, zone, pinned, .. } = old;
        let key = |(key, value, at_ms)| (key, Held { value, expiry: Expiry::new(at_ms, None) });
        let (expiry, keys) =
            (Expiry::new(old.expires_at_ms, None), old.keys.into_iter().map(key).collect());
        Self {
            name,
            read_at_ms,
            version,
            expiry,
            issue_times,
            site,
            zone,
            pinned,
            keys,
            ..Self::default()
        }
    }
}

impl From<api::TradeRecord> for Trades {
    fn from(api::TradeRecord { sum, partners, forgotten_until_ms }: api::TradeRecord) -> Self {
        let partner = |api::trade_record::Partner { keyspace, partition, at_ms }| Partner {
            keyspace,
            partition,
            at_ms,
        };
        Self { sum, partners: partners.into_iter().map(partner).collect(), forgotten_until_ms }
    }
}

impl From<Trades> for api::TradeRecord {
    fn from(Trades { sum, partners, forgotten_until_ms }: Trades) -> Self {
        let partner = |Partner { keyspace, partition, at_ms }| api::trade_record::Partner {
            keyspace,
            partition,
            at_ms,
        };
        Self { sum, partners: partners.into_iter().map(partner).collect(), forgotten_until_ms }
    }
}

impl Partner {
    /// Whether it is the same partition, in any edition, with that trade or a later one.
    pub(crate) fn is_as_late_as(&self, other: &Self) -> bool {
        public_name(&self.keyspace) == public_name(&other.keyspace)
            && (self.partition == other.partition && self.at_ms >= other.at_ms)
    }
}

impl fmt::Display for Partner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match public_name(&self.keyspace) {
            "" => write!(formatter, "a partition that your token may not read"),
            keyspace => write!(formatter, "{keyspace}/{}", self.partition.escape_ascii()),
        }
    }
}

/// A keyspace's name, from that of any of its editions.
pub(crate) fn public_name(edition: &str) -> &str {
    edition.split_once('@').map_or(edition, |(name, _)| name)
}

/// The number in an edition's name. A keyspace's first has zero.
pub(crate) fn edition_number(edition: &str) -> u64 {
    edition.split_once('@').and_then(|(_, number)| number.parse().ok()).unwrap_or(0)
}

impl Expiry {
    pub(crate) fn new(at_ms: Option<u64>, provisional_ttl_ms: Option<u64>) -> Option<Self> {
        at_ms.map(|at_ms| Self { at_ms, provisional_ttl_ms })
    }

    /// How long it has left at `now_ms`.
    pub(crate) fn left_ms(self, now_ms: u64) -> u64 {
        self.at_ms.saturating_sub(now_ms).max(self.provisional_ttl_ms.unwrap_or(0))
    }
}
