//! Finds the partitions that went with a zone.
//!
//! The directory alone would be wrong both ways, since it hears of a move only afterwards: it may
//! place in the zone a partition that got out just in time, and place outside one that had just gone
//! in. So every partition is asked for, and those that do not answer are judged as an election
//! would judge them, by the highest floor and the intents that any surviving node knows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::topology::Zone;
use edgeward_client::api::{
    Ballot, ExportPartitionRequest, InspectPartitionsRequest, InspectPartitionsResponse,
};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::Admin;
use crate::admin::ATTEMPT;

/// A partition or a node that takes longer counts as silent, which alone decides nothing.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const PARTITIONS_AT_ONCE: usize = 2048;
const NODES_AT_ONCE: usize = 64;
const INSPECTED_AT_ONCE: usize = 1000;

/// What became of a keyspace's partitions when a zone went.
#[derive(Debug, Default)]
pub struct Survey {
    /// Whose partitions.
    pub keyspace: String,
    /// The zone that went.
    pub zone: String,
    /// The zone's nodes that answer. If there are any, nothing counts as lost.
    pub answering: Vec<u32>,
    /// In order of name.
    pub lost: Vec<Loss>,
    /// Written off by an earlier run, and not yet restored.
    pub awaiting: Vec<Bytes>,
    /// Written off and restored by an earlier run.
    pub replaced: Vec<Bytes>,
    /// Those that the directory places in the zone, but which had moved out.
    pub escaped: Vec<Bytes>,
    /// The registries that cannot be read. The names that they list are not known until they can.
    pub unread: Vec<Bytes>,
    /// Which of all these names were issued.
    pub(crate) issued: BTreeSet<Bytes>,
    pub(crate) is_fence_open: bool,
}

/// A partition that can never have a leader again without the zone.
#[derive(Debug)]
pub struct Loss {
    /// Its name.
    pub partition: Bytes,
    /// The best copy outside the zone, which there may be if the partition was moving.
    pub remnant: Option<Remnant>,
    pub(crate) entry: Entry,
}

/// A copy that a surviving node has of a lost partition. Writing the partition off deletes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Remnant {
    /// How far it has come.
    pub version: u64,
    /// Who has it.
    pub node: u32,
}

/// All that the survivors know of one partition.
#[derive(Default)]
struct Evidence {
    is_led: bool,
    remnant: Option<Remnant>,
    /// Each with the zone of its members.
    floor: Option<(Rank, String)>,
    intents: BTreeMap<Rank, String>,
}

/// Orders ballots.
type Rank = (u32, u32, u32, u32);

/// Changes nothing.
pub async fn survey(admin: &Admin, keyspace: &str, zone: &str) -> Result<Survey> {
    let topology = admin.client.topology();
    let found = topology.zones.iter().find(|it| it.name == zone);
    let nodes = nodes(found.with_context(|| format!("there is no zone named {zone:?}"))?);
    let answers = async |node| {
        timeout(ANSWER_WITHIN, admin.client.status(node)).await.ok()?.ok().map(|_| node)
    };
    let answers = stream::iter(nodes).map(&answers).buffered(NODES_AT_ONCE);
    let answering: Vec<_> = answers.filter_map(async |node| node).collect().await;
    let f_d = tolerance(admin, keyspace).await?;
    let mut listing = admin.list(keyspace).await?;
    let issued = listing.entries.iter().filter(|entry| entry.ends_at_ms.is_some());
    let (issued, unread) = (issued.map(|entry| entry.partition.clone()).collect(), listing.unread);
    let is_fence_open = listing.open_fences.iter().any(|it| it == zone);
    let mut survey = Survey { answering, unread, issued, is_fence_open, ..Survey::default() };
    (survey.keyspace, survey.zone) = (keyspace.into(), zone.into());

    if survey.answering.is_empty() {
        let silent = silent_entries(admin, keyspace, &listing.entries).await;
        survey.lost = judge(admin, keyspace, zone, silent, (f_d, 0)).await?;
        let is_lost = |name| survey.lost.binary_search_by(|it| it.partition.cmp(name)).is_ok();
        let placed_there = listing.entries.iter().filter(|it| it.zones.iter().any(|it| it == zone));
        let names = placed_there.map(|entry| &entry.partition);
        survey.escaped = names.filter(|name| !is_lost(name)).cloned().collect();
    }
    listing.entries.retain(|entry| {
        entry.lost_with.as_deref() == Some(zone)
            && survey.lost.binary_search_by(|it| it.partition.cmp(&entry.partition)).is_err()
    });
    survey.replaced = listing.entries.iter().map(|entry| entry.partition.clone()).collect();
    survey.awaiting = unrestored(admin, keyspace, listing.entries).await;
    survey.replaced.retain(|name| survey.awaiting.binary_search(name).is_err());
    Ok(survey)
}

/// The keyspace's f_d.
pub(crate) async fn tolerance(admin: &Admin, name: &str) -> Result<u32> {
    let keyspace = admin.keyspace(name).await?;
    let keyspace = keyspace.with_context(|| format!("there is no keyspace named {name:?}"))?;
    ensure!(keyspace.f_z == 0, "the partitions of {name} survive the loss of a zone by themselves");
    Ok(keyspace.f_d)
}

/// Keeps the entries whose partitions are lost. A node counts as silent until it has that
/// `catalog_version`.
pub(crate) async fn judge(
    admin: &Admin,
    keyspace: &str,
    zone: &str,
    entries: Vec<Entry>,
    (f_d, catalog_version): (u32, u64),
) -> Result<Vec<Loss>> {
    let names: Vec<_> = entries.iter().map(|entry| entry.partition.clone()).collect();
    let topology = admin.client.topology();
    let others = topology.zones.iter().filter(|it| it.name != zone && !names.is_empty());
    let asked = others.flat_map(|zone| nodes(zone).into_iter().map(move |node| (zone, node)));
    let ask = async |(zone, node)| {
        (zone, node, inspect(admin, node, keyspace, &names, catalog_version).await)
    };
    let mut answers = stream::iter(asked).map(&ask).buffer_unordered(NODES_AT_ONCE);
    let (mut evidence, mut silent) = (BTreeMap::new(), BTreeMap::<&str, Vec<String>>::new());
    while let Some((zone, node, pages)) = answers.next().await {
        let Zone { name, .. }: &Zone = zone;
        match pages {
            Some(pages) => pages.into_iter().for_each(|page| weigh(node, page, &mut evidence)),
            None => silent.entry(name).or_default().push(format!("n{node}")),
        }
    }
    // A floor is on f_d+1 nodes of its zone, so with more than f_d silent it could go unseen.
    if let Some((zone, nodes)) = silent.iter().find(|(_, nodes)| nodes.len() > f_d as usize) {
        let nodes = nodes.join(", ");
        bail!("{nodes} of zone {zone} do not answer, and may hold partitions that moved there");
    }
    let verdict = |entry: Entry| {
        let evidence = evidence.remove(&entry.partition).unwrap_or_default();
        let (partition, remnant) = (entry.partition.clone(), evidence.remnant);
        evidence.needs(zone, &entry).then_some(Loss { partition, remnant, entry })
    };
    Ok(entries.into_iter().filter_map(verdict).collect())
}

impl Evidence {
    /// Whether the partition has no leader, and can elect none without `zone`.
    fn needs(self, zone: &str, entry: &Entry) -> bool {
        let listed = (rank(entry.floor), entry.zones.first().cloned().unwrap_or_default());
        let (floor, home) = self.floor.unwrap_or_default().max(listed);
        let mut above = self.intents.into_iter().filter(|(ballot, _)| *ballot > floor);
        !self.is_led && (home == zone || above.any(|(_, it)| it == zone))
    }
}

fn weigh(node: u32, page: InspectPartitionsResponse, all: &mut BTreeMap<Bytes, Evidence>) {
    for record in page.records {
        let evidence = all.entry(record.partition).or_default();
        let mut intents = record.live_intents.iter().map(|intent| {
            let node = intent.data_groups.first().and_then(|group| group.nodes.first());
            let zone = node.and_then(|node| page.zones.get(node));
            (rank(intent.ballot), zone.cloned().unwrap_or_default())
        });
        evidence.is_led |= record.leading;
        evidence.remnant =
            evidence.remnant.max(record.copy.map(|version| Remnant { version, node }));
        evidence.floor = evidence.floor.take().max(intents.next());
        evidence.intents.extend(intents);
    }
}

/// `None` if the node is silent.
async fn inspect(
    admin: &Admin,
    node: u32,
    keyspace: &str,
    names: &[Bytes],
    catalog_version: u64,
) -> Option<Vec<InspectPartitionsResponse>> {
    let mut cluster = admin.client.cluster(Some(node)).await.ok()?;
    let (mut pages, deadline) = (Vec::new(), Instant::now() + admin.client.timeout());
    while let Some(names) = names.chunks(INSPECTED_AT_ONCE).nth(pages.len()) {
        let request =
            InspectPartitionsRequest { keyspace: keyspace.into(), partitions: names.to_vec() };
        match timeout(ATTEMPT, cluster.inspect_partitions(request)).await.ok()? {
            Ok(page) if page.get_ref().catalog_version >= catalog_version => {
                pages.push(page.into_inner());
            }
            _ if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
            _ => return None,
        }
    }
    Some(pages)
}

async fn silent_entries(admin: &Admin, keyspace: &str, entries: &[Entry]) -> Vec<Entry> {
    let if_silent = async |entry: &Entry| {
        let partition = admin.client.partition(keyspace, entry.partition.clone());
        partition.locate().timeout(ANSWER_WITHIN).await.is_err().then(|| entry.clone())
    };
    let placed = stream::iter(entries.iter().filter(|entry| !entry.zones.is_empty()));
    let silent = placed.map(&if_silent).buffer_unordered(PARTITIONS_AT_ONCE);
    let mut silent: Vec<_> = silent.filter_map(async |entry| entry).collect().await;
    silent.sort_by(|a, b| a.partition.cmp(&b.partition));
    silent
}

/// A partition that is listed here by mistake comes to no harm: it refuses to be restored again.
async fn unrestored(admin: &Admin, keyspace: &str, entries: Vec<Entry>) -> Vec<Bytes> {
    let if_closed = async |Entry { partition, .. }| {
        let start = Bytes::from_static(&[u8::MAX; 16]);
        let (keyspace, own_copy) = (keyspace.into(), false);
        let request = ExportPartitionRequest { keyspace, partition, start, own_copy };
        let page = admin.attempt(async |mut it| it.export_partition(request.clone()).await).await;
        page.is_err().then_some(request.partition)
    };
    let closed = stream::iter(entries).map(&if_closed).buffered(admin.pace.parallel);
    closed.filter_map(async |name| name).collect().await
}

fn nodes(zone: &Zone) -> Vec<u32> {
    zone.sites.iter().flat_map(|site| &site.nodes).map(|node| node.id).collect()
}

fn rank(ballot: Option<Ballot>) -> Rank {
    let Ballot { generation, round, candidate, hop } = ballot.unwrap_or_default();
    (generation, round, candidate, hop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ballots are given by their hop. The zone that has gone is "gone".
    fn is_lost(listed: (u32, &str), seen: &[(u32, &str)], is_led: bool) -> bool {
        let floor = Some(Ballot { hop: listed.0, ..Ballot::default() });
        let entry = Entry { floor, zones: vec![listed.1.into()], ..Entry::default() };
        let mut seen = seen.iter().map(|(hop, zone)| ((0, 0, 0, *hop), (*zone).to_owned()));
        let (floor, intents) = (seen.next(), seen.collect());
        Evidence { is_led, remnant: None, floor, intents }.needs("gone", &entry)
    }

    #[test]
    fn the_newest_floor_decides_whoever_has_it() {
        assert!(is_lost((1, "gone"), &[], false));
        assert!(!is_lost((1, "gone"), &[(2, "here")], false), "it had moved out");
        assert!(is_lost((1, "here"), &[(2, "gone")], false), "it had moved in");
        assert!(!is_lost((3, "here"), &[(1, "here"), (2, "gone")], false), "and out again");
    }

    #[test]
    fn a_move_that_was_cut_short_is_lost_unless_somebody_leads() {
        for (from, to) in [("gone", "here"), ("here", "gone")] {
            assert!(is_lost((1, from), &[(1, from), (2, to)], false));
            assert!(!is_lost((1, from), &[(1, from), (2, to)], true));
        }
    }
}
