//! The one place where a client's name for a keyspace becomes an [edition](edgeward_node::edition).

use std::sync::Arc;

use edgeward_api::Error;
use edgeward_node::{Catalog, Failure, Operation, edition};
use edgeward_store::Rejection;

use super::answers::{self, Asked};
use super::requests;
use crate::NodeHandle;

const MAX_CACHED: usize = 8;

/// Names that have been checked and resolved, kept so that a stream's requests can share them.
#[derive(Default)]
pub(super) struct Keyspaces {
    known: Vec<(Box<str>, Resolved)>,
    catalog_version: u64,
}

#[derive(Clone)]
pub(super) struct Resolved {
    pub(super) edition: Arc<str>,
    pub(super) published_ms: u64,
}

impl Keyspaces {
    /// `check_admin` is asked if the name is an edition's own.
    pub(super) fn resolve(
        &mut self,
        given: &str,
        catalog: &Catalog,
        check_admin: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Resolved, Error> {
        if std::mem::replace(&mut self.catalog_version, catalog.version) != catalog.version {
            self.known.clear();
        }
        if let Some((_, known)) = self.known.iter().find(|(name, _)| **name == *given) {
            return Ok(known.clone());
        }
        requests::check_edition_name(given)?;
        let edition = catalog.resolve(given);
        if edition::public_name(given) != given {
            check_admin()?;
            if !catalog.keyspaces.contains_key(&edition) {
                return Err(answers::failure(&Failure::NoSuchKeyspace(given.into())));
            }
        }
        requests::check_not_dropping(&edition, catalog)?;
        let resolved =
            Resolved { published_ms: catalog.published_ms(&edition), edition: edition.into() };
        self.known.truncate(MAX_CACHED - 1);
        self.known.insert(0, (given.into(), resolved.clone()));
        Ok(resolved)
    }
}

/// Refuses a client's request ID if an edition before the one that was published then may have applied it.
#[inline]
pub(super) fn check_id(
    published_ms: u64,
    asked: Asked,
    operation: &Operation,
    handle: &NodeHandle,
) -> Result<(), Error> {
    let id = match operation {
        _ if published_ms == 0 => None,
        Operation::Write { id, .. } => Some(*id),
        Operation::Trade(trade) => Some(trade.id),
        Operation::Read(read) => read.request_id(),
        _ => None,
    };
    let only_reads = || match operation {
        Operation::Write { body, .. } => body.only_reads(),
        Operation::Trade(trade) => trade.only_reads(),
        _ => false,
    };
    if id.is_some_and(|id| id.issued_ms() < published_ms)
        && edition::time_for_id(published_ms, handle.unix_ms()) >= published_ms
        && !only_reads()
    {
        let expired = Failure::Rejected(Rejection::RequestIdExpired);
        let message = "the keyspace has been restored since this request ID was made: this attempt was \
                       not applied, and whether an earlier one was is unknown";
        return Err(Error { message: message.into(), ..answers::error(asked, &expired) });
    }
    Ok(())
}
