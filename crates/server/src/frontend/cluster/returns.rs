//! A zone that was given up says so when it is back, since partitions can then move to it again.
//! A node that was added says so when it runs, since it can then keep marks.

use std::time::Duration;

use edgeward_node::Catalog;

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_secs(1);

/// Corrects the catalog whenever that has this node's zone as [given up](Catalog::is_given_up).
pub(crate) async fn announce_returns(handle: NodeHandle) {
    let zone_if_given_up = |catalog: &Catalog| {
        let (topology, me) = (&catalog.topology, handle.me());
        let zone = topology.zone(topology.node(me).filter(|_| !topology.is_removed(me))?.zone);
        catalog.is_given_up(&zone.name).then(|| zone.name.clone())
    };
    let announce = |catalog: &mut Catalog| {
        zone_if_given_up(catalog).inspect(|zone| catalog.note_return(zone));
        Ok(())
    };
    let mut catalogs = handle.watch_synced_catalog();
    while catalogs.wait_for(|it| zone_if_given_up(it).is_some()).await.is_ok() {
        match change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, announce).await {
            Ok(it) if zone_if_given_up(&it).is_none() => {
                tracing::info!("this zone is no longer given up");
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%error, "cannot yet record that this zone is back"),
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Corrects the catalog whenever that [expects](Catalog::is_expected) this node.
pub(crate) async fn announce_arrival(handle: NodeHandle) {
    let me = handle.me();
    let is_due = |it: &Catalog| it.is_expected(me) && !it.topology.is_removed(me);
    let announce = |catalog: &mut Catalog| {
        catalog.note_arrival(me);
        Ok(())
    };
    let mut catalogs = handle.watch_synced_catalog();
    while catalogs.wait_for(|it| is_due(it)).await.is_ok() {
        match change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, announce).await {
            Ok(_) => tracing::info!("recorded that this node runs"),
            Err(error) => tracing::info!(%error, "cannot yet record this node's arrival"),
        }
        tokio::time::sleep(PAUSE).await;
    }
}
