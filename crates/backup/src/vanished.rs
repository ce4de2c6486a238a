//! Finds the partitions that have no replica left. No node reports those, so only their entries show them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::Reason;
use edgeward_client::api::keyspace::State;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{
    InspectPartitionsRequest, Keyspace, ListPartitionsRequest, Member, topology,
};
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::Admin;
use crate::admin::Listing;
use crate::evidence::{INSPECTED_AT_ONCE, NODES_AT_ONCE};
use crate::survey::ANSWER_WITHIN;

/// One such partition, as `KEYSPACE/NAME`, in the keyspaces that the token may read. `disks` has each
/// node's incarnation. A registry that cannot be read counts, since it may hide others.
pub async fn find_vanished(admin: &Admin, disks: &BTreeMap<u32, u32>) -> Result<Option<String>> {
    if !may_have_lost_disks(admin, disks) {
        return Ok(None);
    }
    // Each listing reads the whole directory, so one for each keyspace would take minutes where there are many.
    let all = ListPartitionsRequest { all_keyspaces: true, ..Default::default() };
    let Listing { mut entries, mut registries, .. } = admin.list_pages(all).await?;
    // That has only the published editions. What was written off in the others is never restored.
    for kept in admin.client.editions().await?.into_iter().filter(is_unpublished) {
        let request =
            ListPartitionsRequest { keyspace: kept.edition.clone(), ..Default::default() };
        let listing = admin.list_pages(request).await?;
        let named = |all: Vec<Entry>| {
            let held = all.into_iter().filter(|it| !it.members.is_empty());
            held.map(|it| Entry { keyspace: kept.edition.clone(), ..it })
        };
        entries.extend(named(listing.entries));
        registries.extend(named(listing.registries));
    }
    first_vanished(admin, (entries, registries), disks).await
}

/// The same in the published edition of one keyspace.
pub(crate) async fn find_vanished_in(
    admin: &Admin,
    keyspace: &str,
    disks: &BTreeMap<u32, u32>,
) -> Result<Option<String>> {
    if !may_have_lost_disks(admin, disks) {
        return Ok(None);
    }
    let request = ListPartitionsRequest { keyspace: keyspace.into(), ..Default::default() };
    let Listing { mut entries, mut registries, .. } = admin.list_pages(request).await?;
    entries.iter_mut().chain(&mut registries).for_each(|it| it.keyspace = keyspace.into());
    first_vanished(admin, (entries, registries), disks).await
}

/// Whether some node is no longer on its founding disk, or may have been removed.
fn may_have_lost_disks(admin: &Admin, disks: &BTreeMap<u32, u32>) -> bool {
    // A lost zone's nodes are removed with whatever they held. That leaves an empty site, or a gap once it is filled again.
    let topology = admin.client.topology();
    let has_removed = topology.zones.iter().flat_map(|it| &it.sites).any(|it| it.nodes.is_empty())
        || disks.keys().copied().zip(0..).any(|(node, number)| node != number);
    has_removed || disks.values().any(|incarnation| *incarnation != 0)
}

async fn first_vanished(
    admin: &Admin,
    (mut entries, registries): (Vec<Entry>, Vec<Entry>),
    disks: &BTreeMap<u32, u32>,
) -> Result<Option<String>> {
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
    let suspects = without_led(admin, suspects.collect(), disks).await;
    let answers = stream::iter(suspects).map(&if_silent).buffer_unordered(admin.pace.parallel);
    let silent = answers.filter_map(std::future::ready).next().await;
    let found = silent.or(unread.into_iter().next());
    Ok(found.map(|it| format!("{}/{}", it.keyspace, it.partition.escape_ascii())))
}

fn is_unpublished(keyspace: &Keyspace) -> bool {
    !keyspace.edition.is_empty() && keyspace.state() != State::Published
}

/// Leaves out the partitions that one of their listed members leads. Each node is asked about many at once, and
/// about its own records only, so that costs far less than to find each partition.
async fn without_led(
    admin: &Admin,
    mut entries: Vec<Entry>,
    disks: &BTreeMap<u32, u32>,
) -> Vec<Entry> {
    for turn in 0..entries.iter().map(|it| it.members.len()).max().unwrap_or(0) {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for entry in &entries {
            if let Some(member) = entry.members.get(turn).filter(|it| disks.contains_key(&it.node))
            {
                let names = questions.entry((member.node, entry.keyspace.clone())).or_default();
                names.push(entry.partition.clone());
            }
        }
        let ask = async |((node, keyspace), names): ((u32, String), Vec<Bytes>)| {
            let led = led_by(admin, node, &keyspace, &names).await;
            (keyspace, led)
        };
        let mut answers = stream::iter(questions).map(&ask).buffer_unordered(NODES_AT_ONCE);
        let mut led = BTreeMap::<_, BTreeSet<_>>::new();
        while let Some((keyspace, names)) = answers.next().await {
            led.entry(keyspace).or_default().extend(names);
        }
        entries.retain(|it| led.get(&it.keyspace).is_none_or(|led| !led.contains(&it.partition)));
    }
    entries
}

/// Those of `names` that the node says it leads. If it stops answering, the rest are not among them.
async fn led_by(admin: &Admin, node: u32, keyspace: &str, names: &[Bytes]) -> Vec<Bytes> {
    let mut led = Vec::new();
    let Ok(mut cluster) = admin.client.cluster(Some(node)).await else { return led };
    for names in names.chunks(INSPECTED_AT_ONCE) {
        let (keyspace, partitions) = (keyspace.to_owned(), names.to_vec());
        let request = InspectPartitionsRequest { keyspace, partitions, ..Default::default() };
        let Ok(Ok(page)) = timeout(ANSWER_WITHIN, cluster.inspect_partitions(request)).await else {
            break;
        };
        let records = page.into_inner().records.into_iter();
        led.extend(records.filter(|it| it.leading).map(|it| it.partition));
    }
    led
}

fn count_new_disks(zone: &topology::Zone, disks: &BTreeMap<u32, u32>) -> usize {
    let nodes = zone.sites.iter().flat_map(|site| &site.nodes);
    nodes.filter(|node| disks.get(&node.id) != Some(&0)).count()
}
