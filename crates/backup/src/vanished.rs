//! Finds the partitions that have no replica left. No node reports those, so only their entries show them.

use std::collections::BTreeMap;

use anyhow::Result;
use edgeward_client::Reason;
use edgeward_client::api::Member;
use edgeward_client::api::list_partitions_response::Entry;
use futures_util::{StreamExt, stream};

use crate::Admin;
use crate::survey::ANSWER_WITHIN;

/// One such partition, as `KEYSPACE/NAME`, in the keyspaces that the token may read. `disks` has each
/// node's incarnation. A registry that cannot be read counts, since it may hide others.
pub async fn find_vanished(admin: &Admin, disks: &BTreeMap<u32, u32>) -> Result<Option<String>> {
    let is_left = |member: &Member| disks.get(&member.node) == Some(&member.incarnation);
    for keyspace in admin.client.keyspaces().await? {
        let listing = admin.list(&keyspace.name).await?;
        // The directory hears of new members only afterwards, so the partition itself is asked.
        let if_silent = async |entry: Entry| {
            let partition = admin.client.partition(&*keyspace.name, entry.partition.clone());
            let error = partition.locate().timeout(ANSWER_WITHIN).await.err()?;
            let has_ended = matches!(error.reason(), Reason::Finished | Reason::NoSuchPartition);
            (!has_ended).then_some(entry.partition)
        };
        let suspects = listing.entries.into_iter().filter(|it| !it.members.iter().any(is_left));
        let answers = stream::iter(suspects).map(&if_silent).buffer_unordered(admin.pace.parallel);
        let silent = answers.filter_map(std::future::ready).next().await;
        if let Some(name) = silent.or(listing.unread.into_iter().next()) {
            return Ok(Some(format!("{}/{}", keyspace.name, name.escape_ascii())));
        }
    }
    Ok(None)
}
