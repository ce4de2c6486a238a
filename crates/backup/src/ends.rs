//! Keeps the names that a lost directory or registry knew to have ended from coming back with a backup.
//!
//! Its last replicas may hold the only tombstone of a deleted name, or the only epitaph of a match. Before
//! they are dropped, every node takes those as records of its own. The rebuilding of the directory, and of
//! any registry then or later, goes by the nodes' records, so a run that is cut short loses none of them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::export_partition_request::Part;
use edgeward_client::api::{End, ExportPartitionResponse, Gap, registry_of};
use edgeward_paxos::PartitionId;

use crate::epitaphs::is_refuted;
use crate::evidence::{Copies, Errand, Inquiry, Remnant, rank};
use crate::own_copy::Source;
use crate::{Admin, Holdings};

/// The last end of each name in one keyspace.
pub(crate) type Ends = BTreeMap<Bytes, End>;

/// By keyspace, from the best copy of each of these partitions, or else from its damaged ones.
pub(crate) async fn read(
    admin: &Admin,
    keyspace: &str,
    left: impl Iterator<Item = (&String, &Copies)>,
) -> Result<BTreeMap<String, Ends>> {
    let mut all = BTreeMap::<String, Ends>::new();
    let mut take = |page: ExportPartitionResponse| {
        for end in page.ends {
            let ends = all.entry(end.keyspace.clone()).or_default();
            let is_earlier = |it: &End| (it.generation, it.version) < (end.generation, end.version);
            if ends.get(&end.partition).is_none_or(is_earlier) {
                ends.insert(end.partition.clone(), end);
            }
        }
        Ok(())
    };
    for (name, Copies { remnant, damaged, .. }) in left {
        let sources = match remnant {
            Some(it) => vec![(it.node, Part::Whole)],
            None => damaged.iter().map(|it| (it.node, Part::Fragment)).collect(),
        };
        let partition = &Bytes::from(name.clone());
        for (node, part) in sources {
            let source = Source { admin, keyspace, partition, node };
            source.read(part, &mut take).await?;
        }
    }
    Ok(all)
}

/// From the last copies of a lost registry, in which a match has finished by having no entry. A damaged
/// one shows that only outside its gaps.
pub(crate) async fn read_registry(
    admin: &Admin,
    keyspace: &str,
    (registry, copies): (&Bytes, &Copies),
    holdings: &Holdings<'_>,
) -> Result<Ends> {
    let mut ends = Ends::new();
    let damaged = copies.damaged.iter().map(|it| (it.node, None));
    for (node, sound) in damaged.chain(copies.remnant.map(|it| (it.node, Some(it)))) {
        let (mut listed, mut keys, mut gaps) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        let mut read = sound.unwrap_or(Remnant { version: u64::MAX, ..Remnant::default() });
        let take = |page: ExportPartitionResponse| {
            ends.extend(page.ends.into_iter().map(|end| (end.partition.clone(), end)));
            listed.extend(page.listed);
            keys.extend(page.items.iter().map(|it| it.key.to_vec()));
            gaps.extend(page.gaps);
            read.version = read.version.min(page.summary.unwrap_or_default().version);
            read.stamp = sound.map_or(rank(page.stamp), |it| it.stamp);
            Ok(())
        };
        let source = Source { admin, keyspace, partition: registry, node };
        source.read(if sound.is_some() { Part::Whole } else { Part::Fragment }, take).await?;
        read.committed = read.committed.min(read.version);
        let is_absent = |name: &&Bytes| {
            let key = &entry_key(keyspace, name)[..];
            let hides = |it: &Gap| it.start <= key && it.end.as_ref().is_none_or(|end| key < end);
            !(listed.contains(*name) || keys.contains(key) || gaps.iter().any(hides))
        };
        for name in holdings.once_listed(registry, read).filter(is_absent) {
            let (partition, generation, version) = (name.clone(), 1, u64::MAX);
            ends.insert(name.clone(), End { partition, generation, version, ..End::default() });
        }
    }
    Ok(ends)
}

/// What the directory's entries call an edition.
pub(crate) fn stored_name(edition: &str) -> &str {
    edition.strip_suffix("@0").unwrap_or(edition)
}

/// A partition's ID, which is stored, and so never changes.
pub(crate) fn entry_key(edition: &str, name: &[u8]) -> [u8; 16] {
    let keyspace = stored_name(edition);
    let length = (keyspace.len() as u32).to_le_bytes();
    let hash = blake3::hash(&[&length, keyspace.as_bytes(), name].concat());
    let (words, _) = hash.as_bytes().as_chunks();
    PartitionId(u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1])).to_bytes()
}

/// Gives every node those of the `ends` that would otherwise be forgotten.
pub(crate) async fn hand_on(
    admin: &Admin,
    inquiry: &Inquiry,
    holdings: &Holdings<'_>,
    mut ends: Ends,
) -> Result<()> {
    let names: Vec<_> = ends.keys().cloned().collect();
    let findings = inquiry.inspect(admin, &names, Errand::None).await;
    inquiry.check(admin, &findings)?;
    ends.retain(|name, end| {
        // A copy may end in a deposed leader's writes. A retirement among them is true all the same, since
        // the state was frozen first. A cancelled creation or an epitaph may not be, and then has later versions.
        let copies = inquiry.copies(&findings, (name, 0), None);
        let is_needed = findings.partitions.get(name).is_none_or(|it| match it.has_ended() {
            // An epitaph is there to outlast the disks that know.
            true => it.generation() < end.generation || registry_of(name).is_some(),
            // Members that can still elect a leader retire it themselves.
            false => it.generation() < end.generation && inquiry.is_lost_anywhere(&findings, name),
        });
        is_needed && !is_refuted(name, (end.generation, end.version), &copies, holdings)
    });
    let (names, floors): (Vec<_>, Vec<_>) =
        ends.into_iter().map(|(name, end)| (name, end.encoded_floor)).unzip();
    let learn = async { Ok(inquiry.inspect(admin, &names, Errand::LearnEnds(&floors)).await) };
    inquiry.check(admin, &admin.client.change_if(learn, |_| !names.is_empty()).await?)
}
