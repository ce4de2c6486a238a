//! Finds the partitions that have no replica left. No node reports those, so only their entries show them.

use std::collections::BTreeMap;

use anyhow::Result;
use edgeward_client::Reason;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{ListPartitionsRequest, Member, topology};
use futures_util::{StreamExt, stream};

use crate::Admin;
use crate::admin::Listing;
use crate::survey::ANSWER_WITHIN;

/// One such partition, as `KEYSPACE/NAME`, in the keyspaces that the token may read. `disks` has each
/// node's incarnation. A registry that cannot be read counts, since it may hide others.
pub async fn find_vanished(admin: &Admin, disks: &BTreeMap<u32, u32>) -> Result<Option<String>> {
    // Each listing reads the whole directory, so one for each keyspace would take minutes where there are many.
    let all = ListPartitionsRequest { all_keyspaces: true, ..Default::default() };
    let Listing { mut entries, registries, .. } = admin.list_pages(all).await?;
    let read = async |registry: &Entry| {
        let (keyspace, name) = (registry.keyspace.clone(), registry.partition.clone());
        let request = ListPartitionsRequest { keyspace, registry: name, ..Default::default() };
        (registry.clone(), admin.list_pages(request).await.ok())
    };
    // One that was written off and is not yet restored would only refuse.
    let (mut unread, readable): (Vec<_>, Vec<_>) =
        registries.iter().cloned().partition(|it| it.zones.is_empty());
    let mut listings = stream::iter(&readable).map(&read).buffered(admin.pace.parallel);
    while let Some((registry, issued)) = listings.next().await {
        let with_keyspace = |entry| Entry { keyspace: registry.keyspace.clone(), ..entry };
        match issued {
            Some(issued) => entries.extend(issued.entries.into_iter().map(with_keyspace)),
            None => unread.push(registry),
        }
    }
    entries.extend(registries);

    // The directory hears of new members only afterwards, so the partition itself is asked.
    let if_silent = async |entry: Entry| {
        let partition = admin.client.partition(&*entry.keyspace, entry.partition.clone());
        let error = partition.locate().timeout(ANSWER_WITHIN).await.err()?;
        let has_ended = matches!(
            error.reason(),
            Reason::Finished | Reason::NoSuchPartition | Reason::NoSuchKeyspace
        );
        (!has_ended).then_some(entry)
    };
    let is_left = |member: &Member| disks.get(&member.node) == Some(&member.incarnation);
    let topology = admin.client.topology();
    let most_new = topology.zones.iter().map(|zone| count_new_disks(zone, disks)).max();
    // It may also have moved onto disks that were lost before they could tell the directory.
    let may_hide = |it: &Entry| 2 * most_new.unwrap_or(0) * it.zones.len() > it.members.len();
    let suspects = entries.into_iter().filter(|it| may_hide(it) || !it.members.iter().any(is_left));
    let answers = stream::iter(suspects).map(&if_silent).buffer_unordered(admin.pace.parallel);
    let silent = answers.filter_map(std::future::ready).next().await;
    let found = silent.or(unread.into_iter().next());
    Ok(found.map(|it| format!("{}/{}", it.keyspace, it.partition.escape_ascii())))
}

fn count_new_disks(zone: &topology::Zone, disks: &BTreeMap<u32, u32>) -> usize {
    let nodes = zone.sites.iter().flat_map(|site| &site.nodes);
    nodes.filter(|node| disks.get(&node.id) != Some(&0)).count()
}
