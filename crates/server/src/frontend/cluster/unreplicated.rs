//! The keyspaces of `edgeward dev`, whose one node cannot hold three replicas of anything.

use std::time::Duration;

use edgeward_node::Catalog;
use edgeward_topology::Tolerance;

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// Lowers every keyspace's tolerance to no failure at all, and returns once that is saved.
///
/// A catalog that has ever had a second node is left alone. In any other, a keyspace that needs
/// replicas has never been able to create a partition, so no data loses a promise made for it.
pub(crate) async fn drop_replication(handle: NodeHandle) {
    let lower = |catalog: &mut Catalog| {
        if catalog.topology.nodes().count() == 1 {
            for keyspace in catalog.keyspaces.values_mut() {
                keyspace.tolerance = Tolerance { f_d: 0, f_z: 0 };
            }
        }
        Ok(())
    };
    while let Err(error) = change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, lower).await {
        tracing::warn!(%error, "cannot make the keyspaces unreplicated yet");
        tokio::time::sleep(ATTEMPT_TIMEOUT).await;
    }
}
