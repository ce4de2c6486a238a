//! Reads and changes the catalog, which is one key of the root partition.
//!
//! A change reads the catalog and writes it if it is still the same, so the nearer of two rivals
//! always wins. **Therefore every few versions one must last a while, unless the change is [urgent](revocations).**
//! No run of other changes, through however many nodes, can then hold a revocation off.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Error, Fate, Reason};
use edgeward_node::{Answer, CATALOG_KEY, Catalog, Failure, Operation};
use edgeward_store::{Action, Body, Compare, Condition, RequestId, Test, Transaction, Write};
use tokio::time::Instant;

use crate::NodeHandle;
use crate::frontend::caller::{Caller, DEFAULT_TIMEOUT};
use crate::frontend::root::ask_root;
pub(super) use crate::frontend::root::newest_catalog;
use crate::frontend::{answers, revocations};

const PAUSE: Duration = Duration::from_millis(50);
/// How long to wait for the new catalog version to reach this node's disk, so that its next
/// answer shows it.
const SPREAD_TIME: Duration = Duration::from_secs(2);

/// One version in this many lasts for [`RESPITE`].
const VERSIONS_PER_RESPITE: u64 = 16;
/// Three round trips across the world: an attempt that has lost, and the next.
const RESPITE: Duration = Duration::from_secs(1);

/// Applies `change` to the newest catalog and saves the result, unless nothing changed.
///
/// It starts over if somebody else gets in first, or if it cannot tell whether it was saved, so
/// `change` must accept a catalog in which its work is already done.
///
/// Each attempt judges the caller by the catalog that it changes, so no change follows the
/// revocation of its token, even on a node that has not heard of that.
pub(super) async fn change_catalog(
    caller: &Caller,
    timeout: Duration,
    change: impl Fn(&mut Catalog) -> Result<(), Error>,
) -> Result<Catalog, Error> {
    let if_allowed = |catalog: &mut Catalog| {
        caller.check_not_ended(catalog)?;
        change(catalog)
    };
    change_catalog_as_node(&caller.handle, timeout, if_allowed).await
}

/// The first step of a long call. A node that cannot reach the root says so while another may still be asked.
pub(super) async fn begin_with_catalog(
    caller: &Caller,
    deadline: Instant,
) -> Result<Catalog, Error> {
    change_catalog(caller, DEFAULT_TIMEOUT.min(deadline - Instant::now()), |_| Ok(())).await
}

/// As [`change_catalog`], for a change that no client has asked for.
pub(super) async fn change_catalog_as_node(
    handle: &NodeHandle,
    timeout: Duration,
    change: impl Fn(&mut Catalog) -> Result<(), Error>,
) -> Result<Catalog, Error> {
    let (deadline, mut doubt) = (Instant::now() + timeout, false);
    let catalog = loop {
        let mut error = match try_change(handle, deadline, &change).await {
            Ok(catalog) => break catalog,
            Err(error) => error,
        };
        doubt |= error.fate() == Fate::Unknown;
        if error.fate() == Fate::Refused || Instant::now() + 2 * PAUSE >= deadline {
            if doubt {
                error.set_fate(Fate::Unknown);
            }
            return Err(error);
        }
        tokio::time::sleep(PAUSE).await;
    };
    let mut local = handle.watch_synced_catalog();
    let spread = local.wait_for(|local| local.version >= catalog.version);
    let _ = tokio::time::timeout_at(deadline.min(Instant::now() + SPREAD_TIME), spread).await;
    Ok(catalog)
}

async fn try_change(
    handle: &NodeHandle,
    deadline: Instant,
    change: &impl Fn(&mut Catalog) -> Result<(), Error>,
) -> Result<Catalog, Error> {
    let key = Bytes::from_static(CATALOG_KEY);
    let (old, version) = newest_catalog(handle, deadline).await?;
    let mut new = old.clone();
    change(&mut new)?;
    // Until the first version is saved, each node goes by its own file, which may have been edited.
    if new == old && old.version > 0 {
        return Ok(old);
    }
    let is_urgent = revocations::is_urgent(&old, &new, handle.unix_ms());
    new.succeed(&old, 1);
    let value = new.encode();
    if !is_urgent {
        revocations::check_room(&old, value.len())?;
        await_respite(handle, old.version, deadline).await?;
    }
    let write = Write::Transaction(Transaction {
        conditions: vec![Condition {
            key: key.clone(),
            test: Test::Version(Compare::Equal, version),
        }],
        actions: vec![Action::Put { key, value, ttl_ms: None }],
    });
    let body = Body::encode(&write).map_err(|it| answers::rejection(&it))?;
    let id = RequestId::new(handle.unix_ms(), rand::random());
    save(handle, deadline, id, body).await.map(|()| new)
}

/// Waits until `version` has lasted as long as it must.
async fn await_respite(handle: &NodeHandle, version: u64, deadline: Instant) -> Result<(), Error> {
    if (version + 1).is_multiple_of(VERSIONS_PER_RESPITE) {
        let age = handle.catalog_age(version).unwrap_or_default();
        let end = Instant::now() + RESPITE.saturating_sub(age);
        if end >= deadline {
            return Err(answers::failure(&Failure::Overloaded));
        }
        tokio::time::sleep_until(end).await;
    }
    Ok(())
}

/// The ID serves only to tell a rival's change from a repeat of this one. Clocks that were wrong may
/// have made the root refuse it, and the catalog must not wait for that to pass.
async fn save(
    handle: &NodeHandle,
    deadline: Instant,
    id: RequestId,
    body: Body,
) -> Result<(), Error> {
    let write = |id| ask_root(handle, deadline, Operation::Write { id, body: body.clone() });
    let (answer, is_remembered) = match write(id).await {
        Err(error) if error.reason() == Reason::RequestIdExpired => {
            (write(RequestId::REPEATABLE).await, false)
        }
        answer => (answer, true),
    };
    let mut error = match answer {
        Ok(Answer::Written(written)) if written.failed_condition.is_none() => return Ok(()),
        Ok(_) => answers::failure(&Failure::Overloaded),
        Err(error) => error,
    };
    if !is_remembered {
        error.set_fate(Fate::Unknown);
    }
    Err(error)
}
