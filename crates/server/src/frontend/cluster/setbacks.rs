//! A node that has seen the agreed time go back writes that into the catalog, so that [no version](setback) does.

use std::time::Duration;

use edgeward_node::{Catalog, setback};

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;
use crate::handle::LOG_TIME_EVERY_MS;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Every node sees it, and one is enough.
const GAP_PER_NODE: Duration = Duration::from_millis(10);

pub(crate) async fn note_setbacks(handle: NodeHandle) {
    let is_due = || {
        handle.has_agreed_time()
            && setback::is_unnoted(&handle.catalog(), handle.latest_ms(), handle.unix_ms())
    };
    let note = |catalog: &mut Catalog| {
        allow_for_setback(catalog, &handle, handle.unix_ms());
        Ok(())
    };
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if is_due() {
            let span = GAP_PER_NODE * handle.catalog().topology.nodes().count() as u32;
            tokio::time::sleep(span.mul_f64(rand::random())).await;
        }
        if is_due()
            && let Err(error) = change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, note).await
        {
            tracing::warn!(%error, "cannot yet record that the agreed time has gone back");
        }
    }
}

/// The latest time may be from a disk, and the time went on after that record.
fn allow_for_setback(catalog: &mut Catalog, handle: &NodeHandle, now_ms: u64) {
    if setback::is_unnoted(catalog, handle.latest_ms(), now_ms) {
        setback::note(catalog, handle.latest_ms() + LOG_TIME_EVERY_MS, now_ms);
    }
}

/// The clock of versions, allowing for a setback that only this node knows of so far.
pub(super) fn version_clock_ms(handle: &NodeHandle) -> u64 {
    let (mut catalog, now_ms) = (handle.catalog(), handle.unix_ms());
    if setback::is_unnoted(&catalog, handle.latest_ms(), now_ms) {
        allow_for_setback(std::sync::Arc::make_mut(&mut catalog), handle, now_ms);
    }
    setback::version_clock_ms(&catalog, now_ms)
}
