//! Writes that several parts of the simulator make.

use edgeward_node::{CATALOG_KEY, Catalog};
use edgeward_store::{Action, Compare, Condition, Test, Transaction, Write};

pub(crate) fn unconditional(actions: Vec<Action>) -> Write {
    Write::Transaction(Transaction { conditions: Vec::new(), actions })
}

/// For the root partition.
pub(crate) fn put_catalog(catalog: &Catalog) -> Write {
    let (key, value) = (CATALOG_KEY.into(), catalog.encode());
    unconditional(vec![Action::Put { key, value, ttl_ms: None }])
}

/// The same, but a copy that comes late does nothing.
pub(crate) fn replace_catalog(old: &Catalog, new: &Catalog) -> Write {
    // The founding catalog is stored nowhere.
    let test =
        if old.version == 0 { Test::Absent } else { Test::Value(Compare::Equal, old.encode()) };
    let is_old = Condition { key: CATALOG_KEY.into(), test };
    let put = Action::Put { key: CATALOG_KEY.into(), value: new.encode(), ttl_ms: None };
    Write::Transaction(Transaction { conditions: vec![is_old], actions: vec![put] })
}
