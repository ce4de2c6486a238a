//! Writes that several parts of the simulator make.

use edgeward_node::{CATALOG_KEY, Catalog};
use edgeward_store::{Action, Transaction, Write};

pub(crate) fn unconditional(actions: Vec<Action>) -> Write {
    Write::Transaction(Transaction { conditions: Vec::new(), actions })
}

/// For the root partition.
pub(crate) fn put_catalog(catalog: &Catalog) -> Write {
    let (key, value) = (CATALOG_KEY.into(), catalog.encode());
    unconditional(vec![Action::Put { key, value, ttl_ms: None }])
}
