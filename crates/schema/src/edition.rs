//! Editions: how a keyspace is replaced as a whole.
//!
//! **The rule: the catalog binds a keyspace's public name to one edition. Another takes its place only once the
//! old one is sealed in its own logs, and an edition's name is never used again.**
//!
//! To the core an edition is an ordinary keyspace, named like `local@17` after the catalog version that added it.
//! The first edition of a name has the number 0, and is stored under the name alone.
//!
//! ```text
//!        begin            seal             publish
//! ─────────────▶ Loading ───────▶ Sealing ─────────▶ Published
//!                   │                │ only for a later restore, which goes on sealing
//!                   └──▶ Abandoned ◀─┘
//! ```
//!
//! A node may go by any old catalog, so no flag in the catalog could keep it from an old edition. While a restore is
//! `Sealing`, it first puts a [marker](crate::marker) in every partition of the directory, and then in every registry that those list.
//! No name begins there any more, and none is said to be absent. Then it seals every partition that is listed.
//!
//! The steps are methods of the [catalog](crate::Catalog). `tests/editions` checks this against every order of those steps.

use serde::{Deserialize, Serialize};

/// How far two nodes' agreed times may differ.
const SKEW_MS: u64 = 1000;

/// The name by which clients, tokens and deciders know an edition.
#[inline]
pub fn public_name(edition: &str) -> &str {
    edition.split_once('@').map_or(edition, |(name, _)| name)
}

/// The catalog version that added an edition, or zero for a name's first.
pub fn number(edition: &str) -> u64 {
    edition.split_once('@').and_then(|(_, number)| number.parse().ok()).unwrap_or(0)
}

/// The name under which an edition is stored.
pub fn stored_name(name: &str, number: u64) -> String {
    if number == 0 { name.to_owned() } else { format!("{name}@{number}") }
}

/// The name that means this edition and no other, whichever is published.
pub fn full_name(edition: &str) -> String {
    format!("{}@{}", public_name(edition), number(edition))
}

/// How far a whole restore has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    Loading,
    /// The editions that it replaces may be sealed in part, so they will never serve again.
    Sealing,
    /// A later restore may have replaced its editions since.
    Published,
    Abandoned,
}

/// A whole restore. Each of its editions has a copy of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The same for every run of it.
    pub mark: u64,
    pub stage: Stage,
}

impl Restore {
    /// Whether its editions may yet be published.
    pub fn is_under_way(self) -> bool {
        matches!(self.stage, Stage::Loading | Stage::Sealing)
    }
}

/// Why a step of a restore is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("keyspace {0} is being dropped: finish `edgeward keyspace drop` first")]
    Dropping(String),
    #[error(
        "a restore has begun to seal {0}, which serves nobody until it is replaced: run that restore \
         again, or another of all the same keyspaces"
    )]
    Sealing(String),
    #[error("this restore has been abandoned, or a later one has taken its place")]
    Abandoned,
    #[error("the editions that this restore replaces have yet to be sealed")]
    Unsealed,
    #[error("the old editions have versions that the new ones would use again")]
    Outgrown,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub(crate) number: u64,
    /// A request ID from before this time may have applied in another edition.
    pub(crate) since_ms: u64,
}

/// What a later edition must not repeat.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Legacy {
    pub(crate) next_version: u64,
    pub(crate) until_ms: u64,
}

/// The time of a new request ID, for an edition that was [published](crate::Catalog::published_ms) then. If this is earlier
/// than that, the clocks have been set back since, and the edition must refuse no ID for its age.
pub fn time_for_id(published_ms: u64, now_ms: u64) -> u64 {
    if published_ms <= now_ms.saturating_add(SKEW_MS) { now_ms.max(published_ms) } else { now_ms }
}
