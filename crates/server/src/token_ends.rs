//! The entries of the catalog that end tokens.
//!
//! A root that is begun again has only what the nodes that answered knew. **So a node that knew of other ends
//! keeps them in force, and owes them to the root until its catalog has them again.**

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_node::Catalog;

/// Begins the names of the catalog's extras that are revocations. Each holds a hash of the revoker's ID, or nothing.
pub(crate) const REVOKED: &str = "revoked-token/";
/// This and a fingerprint name the time at which the key's tokens end.
pub(crate) const RETIRED: &str = "retired-key/";

/// By their names among the catalog's extras.
pub(crate) type Ends = BTreeMap<String, Bytes>;

/// Those of `extras` that end a token which `catalog` does not, or sooner.
pub(crate) fn lacking(extras: &Ends, catalog: &Catalog) -> Ends {
    let is_lacking = |(name, value): &(&String, &Bytes)| match catalog.extras.get(*name) {
        // A time is big-endian.
        Some(theirs) => name.starts_with(RETIRED) && *value < theirs,
        None => name.starts_with(RETIRED) || name.starts_with(REVOKED),
    };
    extras.iter().filter(is_lacking).map(|(name, value)| (name.clone(), value.clone())).collect()
}

/// What a node owes as it goes from `old`, which has all that it `owed`, to `new`.
pub(crate) fn owed_after(owed: &Ends, old: &Catalog, new: &Catalog) -> Ends {
    lacking(if old.refounded == new.refounded { owed } else { &old.extras }, new)
}
