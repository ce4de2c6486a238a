//! A node gives a rebuilt root the revocations and retirements that [it has forgotten](crate::token_ends).

use std::time::Duration;

use edgeward_node::Catalog;

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;
use crate::token_ends::lacking;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) async fn restore_ends(handle: NodeHandle) {
    let mut watched = handle.watch_owed_ends();
    while let Ok(owed) = watched.wait_for(|it| !it.is_empty()).await.map(|it| it.clone()) {
        let add = |catalog: &mut Catalog| {
            let ends = lacking(&owed, catalog);
            catalog.extras.extend(ends);
            Ok(())
        };
        let count = owed.len();
        match change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, add).await {
            Ok(_) => tracing::warn!(count, "restored revocations that the rebuilt root lacked"),
            Err(error) => tracing::warn!(count, %error, "cannot yet restore revocations"),
        }
        tokio::time::sleep(PAUSE).await;
    }
}
