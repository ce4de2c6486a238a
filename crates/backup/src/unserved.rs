//! Finds a partition that does not serve. Silent nodes may be all that had it, so only its entry shows it.

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::Fate;
use edgeward_client::api::ListPartitionsRequest;
use edgeward_client::api::list_partitions_response::Entry;
use futures_util::{StreamExt, stream};

use crate::Admin;
use crate::survey::{ANSWER_WITHIN, PARTITIONS_AT_ONCE};

/// One of the keyspace's partitions that no leader with a quorum answers for. With `zones`, only those that the
/// directory places in one of them count. It needs only read access, and fails unless all can be listed.
pub async fn find_unserved(
    admin: &Admin,
    keyspace: &str,
    zones: &[String],
) -> Result<Option<Bytes>> {
    // A match that is over may still have changes for a feed.
    let all =
        ListPartitionsRequest { keyspace: keyspace.into(), with_ended: true, ..Default::default() };
    let mut entries = admin.partitions_with(all).await?.whole()?;
    entries.retain(|it| it.zones.iter().any(|zone| zones.is_empty() || zones.contains(zone)));
    let ask = async |Entry { partition, .. }| {
        let located = admin.client.partition(keyspace, partition.clone()).locate();
        let error = located.timeout(ANSWER_WITHIN).await.err()?;
        (error.fate() != Fate::Refused).then_some(partition)
    };
    let answers = stream::iter(entries).map(ask).buffer_unordered(PARTITIONS_AT_ONCE);
    Ok(answers.filter_map(std::future::ready).next().await)
}
