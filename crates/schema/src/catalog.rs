//! What every node knows about the whole cluster.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use edgeward_paxos::Floor;
use edgeward_store::Level;
use edgeward_topology::{NodeId, Tolerance, Topology, TopologyFile, Zone, ZoneId};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::edition::{
    Binding, Legacy, Refusal, Restore, Stage, full_name, number, public_name, stored_name,
};
use crate::feed::{Feed, Reach};
use crate::keyspace::{DEFAULT_RESULT_TTL_MS, Fence, Keyspace, best_tolerance};
use crate::stored::catalog::StoredCatalog;
use crate::stored::{decode, encode};

/// The keyspace of the root and directory partitions. Servers keep clients out of it.
pub const SYSTEM_KEYSPACE: &str = "_system";

/// The root partition's key that holds the [`Catalog`].
///
/// To change the catalog, read this key (absent means [`Catalog::founding`]), raise `version` by
/// one, and write it back on condition that the key's version is unchanged. It then spreads to
/// every node by itself.
pub const CATALOG_KEY: &[u8] = b"catalog";

/// With a zone's name after it, the extra which says that the zone has run since it was last fenced.
const RETURNED: &str = "returned/";
/// Its value, if the zone has only had disks given up.
const NEVER_LEFT: &str = "never left";
/// With a node's number after it, the extra which says that it was added, and has yet to run.
const EXPECTED: &str = "expected/";
/// With a node's number after it, the extra which says that it had forks when it last said.
const FORKED: &str = "forked/";
/// From level 5, the extra which has the two layout versions before the present one, or bounds for them.
const LAYOUTS: &str = "layouts/";
/// With a keyspace's name after it, the extra which says until when its new partitions keep their changes.
const KEEP_CHANGES: &str = "keep-changes/";
/// With a keyspace's name after it, the extra which says that it is being dropped.
const DROPPING: &str = "dropping/";
/// With a keyspace's name after it, the extra which has the version that created it.
const BORN: &str = "born/";
/// With a keyspace's name after them, the extras that restores wrote at level 3. Nothing reads them.
const OF_RESTORES: [&str; 2] = ["cleared/", "clearing/"];
/// With a keyspace's name after it, the extra which has the version at which its unused names begin.
const FIRST_VERSION: &str = "first-version/";
/// With a public name after it, the extra which has its [`Binding`]. Without one, edition 0 is published.
const PUBLISHED: &str = "published/";
/// With an edition's name after it, the extra which has the [`Restore`] that added it.
const RESTORED: &str = "restored/";
/// With an edition's name after it, the extra which names the backup that it was filled from.
const SOURCE: &str = "source/";
/// With an edition's name after it, the extra which has the number of the restore that replaced it.
const REPLACED: &str = "replaced/";
/// With a public name after it, the extra which has the [`Legacy`] of its dropped editions.
const DROPPED: &str = "dropped/";
/// With an edition's name after it, the extra which has the prefixes of its names that have [homes](crate::homes).
pub(crate) const HOMES: &str = "homes/";

/// The topology and the keyspaces. The root partition holds the truth, and every node a copy.
#[derive(Clone, Debug, PartialEq)]
pub struct Catalog {
    /// Counts changes, so that nodes can tell whose copy is newer.
    pub version: u64,
    /// The last version that may have changed where partitions belong. Changing the extras, the feeds or the level
    /// does not, and nor does adding a keyspace: a node places no partition of it before it knows all
    /// earlier versions.
    pub layout_version: u64,
    /// Every node that takes part speaks it. Nothing of a higher level may be stored or sent.
    pub level: Level,
    /// Zones, sites and nodes.
    pub topology: Topology,
    /// Every [edition](crate::edition), by its stored name.
    pub keyspaces: BTreeMap<String, Keyspace>,
    /// What servers want spread with the rest, such as revoked tokens. Nodes look only for
    /// [a zone's return](Self::note_return).
    pub extras: BTreeMap<String, Bytes>,
    /// One for each zone and keyspace whose partitions have been given up as lost.
    pub fences: Vec<Fence>,
    /// The first floors of system partitions that were lost and begun again, and of homes. No directory could hold
    /// these, so every node learns them from here.
    pub refounded: Vec<Floor>,
    /// By their keyspaces' public names. They need level 4.
    pub feeds: BTreeMap<String, Feed>,
}

impl Catalog {
    /// The catalog of a new cluster, but for its level. That is its founding disks', and spreads in headers.
    pub fn founding(topology: Topology) -> Self {
        let keyspaces = BTreeMap::from([
            ("local".to_owned(), Keyspace::new(Tolerance::LOCAL)),
            ("regional".to_owned(), Keyspace::new(Tolerance::REGIONAL)),
        ]);
        Self {
            version: 0,
            layout_version: 0,
            level: Level::default(),
            topology,
            keyspaces,
            extras: BTreeMap::new(),
            fences: Vec::new(),
            refounded: Vec::new(),
            feeds: BTreeMap::new(),
        }
    }

    /// Numbers this as the catalog that comes `step` versions after `old`.
    pub fn succeed(&mut self, old: &Self, step: u64) {
        // Until the first version is saved, nodes may have different topologies.
        let (extras, keyspaces) = (self.extras.clone(), self.keyspaces.clone());
        let is_laid_out_alike = old.version > 0
            && old.keyspaces.iter().all(|(name, it)| keyspaces.get(name) == Some(it))
            && (extras.keys().filter(|it| it.starts_with(HOMES)))
                .all(|it| old.extras.contains_key(it))
            && *self
                == Self {
                    extras,
                    keyspaces,
                    level: self.level,
                    feeds: self.feeds.clone(),
                    ..old.clone()
                };
        self.version = old.version + step;
        self.layout_version = if is_laid_out_alike { old.layout_version } else { self.version };
        if step > 1 {
            // Any of the versions that it skips may have had another layout.
            self.extras.remove(LAYOUTS);
        } else if !is_laid_out_alike && self.level >= Level::FIFTH {
            let earlier = [old.layout_version, old.earlier_layouts()[0]];
            self.extras.insert(LAYOUTS.into(), encode(&earlier));
        }
    }

    /// Whether the layout has changed at most twice since the catalog of this `version`.
    pub fn is_layout_recent(&self, version: u64) -> bool {
        self.earlier_layouts()[1] <= version
    }

    fn earlier_layouts(&self) -> [u64; 2] {
        let noted = self.extras.get(LAYOUTS).and_then(|it| decode(it).ok());
        noted.unwrap_or([1, 2].map(|it| self.layout_version.saturating_sub(it)))
    }

    /// Puts up a fence, or renews it, as part of the next version.
    pub fn fence(&mut self, zone: &str, keyspace: &str, is_settled: bool) {
        self.fences.retain(|fence| fence.zone != zone || fence.keyspace != keyspace);
        self.extras.remove(&format!("{RETURNED}{zone}"));
        let (zone, keyspace) = (zone.to_owned(), keyspace.to_owned());
        self.fences.push(Fence { zone, keyspace, catalog_version: self.version + 1, is_settled });
    }

    /// Has the zone's leaders ask the directory again, as a settled fence does, without giving the zone up.
    /// Disks that were taken for lost may come back.
    pub fn fence_disks(&mut self, zone: &str, keyspace: &str) {
        let key = format!("{RETURNED}{zone}");
        let is_first = self.fences.iter().all(|fence| fence.zone != zone);
        let returned = is_first.then_some(NEVER_LEFT.into()).or(self.extras.get(&key).cloned());
        self.fence(zone, keyspace, true);
        self.extras.extend(returned.map(|it| (key, it)));
    }

    /// The fences of the zones that have ever been given up.
    pub fn zone_fences(&self) -> impl Iterator<Item = &Fence> {
        let returned = |fence: &Fence| self.extras.get(&format!("{RETURNED}{}", fence.zone));
        self.fences.iter().filter(move |fence| returned(fence).is_none_or(|it| it != NEVER_LEFT))
    }

    /// Whether an operator has declared the zone lost, and none of its nodes has said otherwise since.
    pub fn is_given_up(&self, zone: &str) -> bool {
        self.fences.iter().any(|fence| fence.zone == zone)
            && !self.extras.contains_key(&format!("{RETURNED}{zone}"))
    }

    /// Those zones, once for each of their fences.
    pub fn given_up(&self) -> impl Iterator<Item = &str> {
        self.fences.iter().map(|fence| fence.zone.as_str()).filter(|zone| self.is_given_up(zone))
    }

    /// A node of the zone knows of its fences, and runs. The fences stay. Level 3 stores the time, by which
    /// a node of `871cc16f` tells which of the zone's matches to keep as forks.
    pub fn note_return(&mut self, zone: &str, unix_ms: u64) {
        let time = (self.level == Level::THIRD).then(|| unix_ms.to_be_bytes().to_vec().into());
        self.extras.insert(format!("{RETURNED}{zone}"), time.unwrap_or_default());
    }

    /// Takes an amended topology. From level 3 on, its new nodes are [expected](Self::is_expected).
    pub fn amend(&mut self, topology: Topology) {
        if self.level >= Level::THIRD {
            let new = topology.nodes().filter(|it| self.topology.node(it.id).is_none());
            self.extras.extend(new.map(|it| (format!("{EXPECTED}{}", it.id.0), Bytes::new())));
        }
        self.topology = topology;
    }

    /// Whether the node was added, and has yet to say that it runs.
    pub fn is_expected(&self, node: NodeId) -> bool {
        let extras = self.extras.range::<str, _>((Bound::Included(EXPECTED), Bound::Unbounded));
        extras.map_while(|(key, _)| key.strip_prefix(EXPECTED)).any(|it| it.parse() == Ok(node.0))
    }

    /// The node runs.
    pub fn note_arrival(&mut self, node: NodeId) {
        self.extras.remove(&format!("{EXPECTED}{}", node.0));
    }

    /// Whether the node had forks when its drain last heard it. That is known from level 5 on.
    pub fn had_forks(&self, node: NodeId) -> bool {
        self.extras.contains_key(&format!("{FORKED}{}", node.0))
    }

    /// See [`Self::had_forks`].
    pub fn note_forks(&mut self, node: NodeId, has_any: bool) {
        let key = format!("{FORKED}{}", node.0);
        if has_any && self.level >= Level::FIFTH {
            self.extras.insert(key, Bytes::new());
        } else {
            self.extras.remove(&key);
        }
    }

    /// The longest that a backup may have changes kept by one request.
    pub const MAX_KEEP_MS: u32 = 600_000;

    /// Has the keyspace's new partitions keep their changes from the first on, for a backup.
    pub fn keep_changes(&mut self, keyspace: &str, now_ms: u64, keep_ms: u32) {
        let until_ms =
            self.changes_kept_until_ms(keyspace, now_ms).max(now_ms + u64::from(keep_ms));
        let until_ms = until_ms.to_be_bytes().to_vec();
        self.extras.insert(format!("{KEEP_CHANGES}{keyspace}"), until_ms.into());
    }

    /// Until when a partition that is born now keeps its changes, or zero. A time that is too far
    /// off is from a wrong clock.
    pub fn changes_kept_until_ms(&self, keyspace: &str, now_ms: u64) -> u64 {
        let bytes = self.extras.get(&format!("{KEEP_CHANGES}{keyspace}"));
        let until_ms = bytes.and_then(|it| it.first_chunk().copied()).map(u64::from_be_bytes);
        let near = now_ms..now_ms + 2 * u64::from(Self::MAX_KEEP_MS);
        until_ms.filter(|ms| near.contains(ms)).unwrap_or(0)
    }

    /// Whether a backup of the edition has ever been begun. Each has changes kept, and that extra stays.
    pub fn was_backed_up(&self, edition: &str) -> bool {
        self.extras.contains_key(&format!("{KEEP_CHANGES}{edition}"))
    }

    /// Adds an edition, as part of the next version.
    fn insert_keyspace(&mut self, name: &str, keyspace: Keyspace, first_version: u64) {
        self.keyspaces.insert(name.to_owned(), keyspace);
        self.raise_first_version(name, first_version);
        if self.level >= Level::THIRD {
            let version = (self.version + 1).to_be_bytes().to_vec();
            self.extras.insert(format!("{BORN}{name}"), version.into());
        }
    }

    /// What tells a keyspace from earlier ones of its name. Zero if it is built in, or older than level 3.
    pub fn birth(&self, keyspace: &str) -> u64 {
        let bytes = self.extras.get(&format!("{BORN}{keyspace}"));
        bytes.and_then(|it| it.first_chunk().copied()).map_or(0, u64::from_be_bytes)
    }

    /// The least version of a chosen name that has no partition. It is above zero if clients may have seen versions
    /// of which the directory knows nothing.
    pub fn first_version(&self, keyspace: &str) -> u64 {
        let bytes = self.extras.get(&format!("{FIRST_VERSION}{keyspace}"));
        bytes.and_then(|it| it.first_chunk().copied()).map_or(0, u64::from_be_bytes)
    }

    /// Raises [`Self::first_version`], from level 3 on.
    pub fn raise_first_version(&mut self, keyspace: &str, version: u64) {
        if self.level >= Level::THIRD && version > self.first_version(keyspace) {
            let version = version.to_be_bytes().to_vec();
            self.extras.insert(format!("{FIRST_VERSION}{keyspace}"), version.into());
        }
    }

    /// Closes a keyspace to clients, so that its partitions can be deleted.
    pub fn begin_drop(&mut self, keyspace: &str) {
        self.extras.insert(format!("{DROPPING}{keyspace}"), Bytes::new());
    }

    /// The keyspaces that have been closed, and are yet to be removed.
    pub fn dropping(&self) -> impl Iterator<Item = &str> {
        let extras = self.extras.range::<str, _>((Bound::Included(DROPPING), Bound::Unbounded));
        extras.map_while(|(key, _)| key.strip_prefix(DROPPING))
    }

    /// Whether the keyspace is one of those.
    pub fn is_closed(&self, keyspace: &str) -> bool {
        self.dropping().any(|it| it == keyspace)
    }

    /// Removes a keyspace whose partitions have all retired. From level 4 on, it must have been
    /// [bequeathed](Self::bequeath). Below that, its tombstones keep it apart from any later keyspace of that name.
    pub fn finish_drop(&mut self, keyspace: &str) {
        // Its name stays bound to it, or edition 0 would seem to be published again.
        self.keyspaces.remove(keyspace);
        if self.is_gone(keyspace) {
            self.extras.remove(&format!("{FIRST_VERSION}{keyspace}"));
        }
        for kind in [DROPPING, KEEP_CHANGES, BORN, RESTORED, SOURCE, REPLACED, HOMES]
            .into_iter()
            .chain(OF_RESTORES)
        {
            self.extras.remove(&format!("{kind}{keyspace}"));
        }
    }

    /// The catalog version of the keyspace's latest fence, or zero.
    pub fn latest_fence(&self, keyspace: &str) -> u64 {
        let fences = self.fences.iter().filter(|fence| fence.keyspace == keyspace);
        fences.map(|fence| fence.catalog_version).max().unwrap_or(0)
    }

    /// Whether a node whose catalog has this version has yet to learn that it is fenced.
    pub fn has_fenced_since(&self, catalog_version: u64, node: NodeId) -> bool {
        self.fences
            .iter()
            .any(|it| it.catalog_version > catalog_version && it.encloses(node, &self.topology))
    }

    /// Whether it has yet to learn of any fence.
    pub fn has_any_fence_since(&self, catalog_version: u64) -> bool {
        self.fences.iter().any(|it| it.catalog_version > catalog_version)
    }

    /// Whether a leader with that older catalog might leave a change out of a feed.
    pub fn has_any_feed_since(&self, catalog_version: u64) -> bool {
        self.feeds.values().any(|it| it.revision > catalog_version)
    }

    /// Whether `node` should take up `other` in place of this catalog.
    pub fn is_superseded_by(&self, other: &Self, node: NodeId) -> bool {
        self.is_before(other) && other.topology.node(node).is_some()
    }

    /// Only in version zero can two catalogs differ by their levels alone.
    pub fn is_before(&self, other: &Self) -> bool {
        (self.version, self.level) < (other.version, other.level)
    }

    /// Whether `node` is given no place in a group of several, [for lack of a host](Topology::awaits_host).
    /// Below level 4 it counts as a host of its own, since an earlier release may never name it.
    pub fn bars_for_its_host(&self, node: NodeId) -> bool {
        self.level >= Level::FOURTH && self.topology.awaits_host(node)
    }

    /// How long after its issue a request ID's result is kept in this keyspace.
    pub fn result_ttl_ms(&self, keyspace: &str) -> u64 {
        self.keyspaces.get(keyspace).map_or(DEFAULT_RESULT_TTL_MS, |it| it.result_ttl_ms)
    }

    /// By how much a trade's result time can exceed that, since its decider may be in any keyspace.
    pub fn result_grace_ms(&self, keyspace: &str) -> u64 {
        let longest_ms = self.keyspaces.values().map(|it| it.result_ttl_ms).max().unwrap_or(0);
        self.keyspaces.get(keyspace).map_or(0, |it| longest_ms - it.result_ttl_ms)
    }

    /// The keyspace of that name, the system's included.
    pub fn keyspace(&self, name: &str) -> Option<Cow<'_, Keyspace>> {
        if name != SYSTEM_KEYSPACE {
            return self.keyspaces.get(name).map(Cow::Borrowed);
        }
        Some(Cow::Owned(Keyspace::new(self.system_tolerance())))
    }

    /// Whether a system partition keeps its `present` tolerance, although it would be given the `usual` one.
    /// It gives up no zone because its zones have come to lack hosts.
    pub fn system_keeps(&self, present: Tolerance, usual: Tolerance) -> bool {
        let (wanted, topology) = (self.highest_tolerance(), &self.topology);
        let count = |test: fn(&Topology, ZoneId, Tolerance) -> bool| {
            topology.zones().iter().filter(|zone| test(topology, zone.id, present)).count()
        };
        (usual.f_d..=wanted.f_d).contains(&present.f_d)
            && (usual.f_z..=wanted.f_z).contains(&present.f_z)
            && count(Topology::zone_holds) + count(Topology::lacks_only_hosts) >= present.groups()
    }

    /// The keyspaces that can be placed, and would survive more zones than the directory. All of a partition's
    /// groups have one size, so zones of different sizes may not let it survive both nodes and zones.
    pub fn outlasting_directory(&self) -> impl Iterator<Item = &str> {
        let system = self.system_tolerance();
        let outlasts = move |it: &Keyspace| {
            it.tolerance.f_z > system.f_z
                && self.topology.check_holds(it.tolerance, |zone| it.allows(zone)).is_ok()
        };
        self.keyspaces.iter().filter(move |(_, it)| outlasts(it)).map(|(name, _)| name.as_str())
    }

    /// The keyspaces that survive more nodes of a zone than the directory, in more zones than it can spare.
    pub fn outnumbering_directory(&self) -> impl Iterator<Item = &str> {
        let (system, topology) = (self.system_tolerance(), &self.topology);
        let outnumbers = move |it: &Keyspace| {
            let fits = |zone: &&Zone| it.allows(zone) && topology.zone_holds(zone.id, it.tolerance);
            let zones = topology.zones().iter().filter(fits).count();
            it.tolerance.f_d > system.f_d
                && zones >= it.tolerance.groups()
                && zones > system.f_z.into()
        };
        self.keyspaces.iter().filter(move |(_, it)| outnumbers(it)).map(|(name, _)| name.as_str())
    }

    fn highest_tolerance(&self) -> Tolerance {
        let tolerances = || self.keyspaces.values().map(|keyspace| keyspace.tolerance);
        let most = |field: fn(Tolerance) -> u8| tolerances().map(field).max().unwrap_or(0);
        Tolerance { f_d: most(|it| it.f_d), f_z: most(|it| it.f_z) }
    }

    /// The directory must survive whatever any keyspace does, as far as the topology allows.
    fn system_tolerance(&self) -> Tolerance {
        let topology = &self.topology;
        // If only hosts are lacking, it keeps the copies that it has. A single one would be less safe still.
        let has_nodes = |zone: &Zone| topology.lacks_only_hosts(zone.id, Tolerance::LOCAL);
        let holds = |tolerance| {
            topology.check_holds(tolerance, |_| true).is_ok()
                || tolerance == Tolerance::LOCAL && topology.zones().iter().any(has_nodes)
        };
        best_tolerance(self.highest_tolerance(), holds)
    }

    /// The value for [`CATALOG_KEY`].
    pub fn encode(&self) -> Bytes {
        let Self {
            version,
            layout_version,
            level,
            topology,
            keyspaces,
            extras,
            fences,
            refounded,
            feeds,
        } = self.clone();
        let keyspace = |(name, Keyspace { tolerance, result_ttl_ms, zones })| {
            (name, (tolerance, result_ttl_ms, zones))
        };
        let fence = |Fence { zone, keyspace, catalog_version, is_settled }| {
            (zone, keyspace, catalog_version, is_settled)
        };
        encode(&StoredCatalog {
            version,
            layout_version,
            hosts: topology.nodes().filter_map(|it| Some((it.id, it.host_name.clone()?))).collect(),
            topology: TopologyFile::from(topology).into(),
            keyspaces: keyspaces.into_iter().map(keyspace).collect(),
            extras,
            fences: fences.into_iter().map(fence).collect(),
            refounded,
            level,
            feeds,
        })
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let stored: StoredCatalog = decode(bytes).ok()?;
        let mut file = TopologyFile::from(stored.topology);
        file.nodes_mut().for_each(|node| node.host = stored.hosts.get(&node.id).cloned());
        let keyspace = |(name, (tolerance, result_ttl_ms, zones))| {
            (name, Keyspace { tolerance, result_ttl_ms, zones })
        };
        let fence = |(zone, keyspace, catalog_version, is_settled)| Fence {
            zone,
            keyspace,
            catalog_version,
            is_settled,
        };
        Some(Self {
            version: stored.version,
            layout_version: stored.layout_version,
            level: stored.level,
            topology: Topology::new(file).ok()?,
            keyspaces: stored.keyspaces.into_iter().map(keyspace).collect(),
            extras: stored.extras,
            fences: stored.fences.into_iter().map(fence).collect(),
            refounded: stored.refounded,
            feeds: stored.feeds,
        })
    }
}

/// The [editions](crate::edition) of keyspaces.
impl Catalog {
    /// The stored name of the edition that a caller means: by a [`full_name`], or else by a public one.
    pub fn resolve(&self, given: &str) -> String {
        let name = public_name(given);
        stored_name(name, if name == given { self.binding(name).number } else { number(given) })
    }

    /// Whether clients reach this edition by its public name.
    pub fn is_published(&self, edition: &str) -> bool {
        self.keyspaces.contains_key(edition)
            && self.binding(public_name(edition)).number == number(edition)
    }

    /// What people are to call an edition. It [resolves](Self::resolve) to that again.
    pub fn label(&self, edition: &str) -> String {
        match self.binding(public_name(edition)).number == number(edition) {
            true => public_name(edition).to_owned(),
            false => full_name(edition),
        }
    }

    /// Whether the edition has been dropped, and its name will never be used again.
    pub fn is_gone(&self, edition: &str) -> bool {
        !self.keyspaces.contains_key(edition)
            && number(edition) <= self.version
            && self.legacy(public_name(edition)).is_some()
    }

    /// The feed for which an edition's partitions keep their changes, and whether consumers are given those yet.
    #[inline]
    pub fn feed(&self, edition: &str) -> Option<(&Feed, Reach)> {
        if self.feeds.is_empty() {
            return None;
        }
        let feed = self.feeds.get(public_name(edition))?;
        match (number(edition) > 0).then(|| self.restore_of(edition)).flatten().map(|it| it.stage) {
            None | Some(Stage::Published) => Some((feed, Reach::Consumers)),
            Some(Stage::Loading | Stage::Sealing) => Some((feed, Reach::Withheld)),
            Some(Stage::Abandoned) => None,
        }
    }

    /// The edition refuses the request IDs from before this time, since an earlier one may have applied them.
    pub fn published_ms(&self, edition: &str) -> u64 {
        let binding = self.binding(public_name(edition));
        if binding.number == number(edition) { binding.since_ms } else { 0 }
    }

    /// The restore that added an edition, if one did.
    pub fn restore_of(&self, edition: &str) -> Option<Restore> {
        self.extra(RESTORED, edition)
    }

    /// The backup that an edition was filled from. Nodes make no use of it.
    pub fn source(&self, edition: &str) -> String {
        self.extra(SOURCE, edition).unwrap_or_default()
    }

    /// The number of the restore that took an edition's place, or zero.
    pub fn replaced_by(&self, edition: &str) -> u64 {
        self.extra(REPLACED, edition).unwrap_or_default()
    }

    pub fn set_source(&mut self, edition: &str, source: &str) {
        self.set_extra(SOURCE, edition, &source);
    }

    /// The editions that restores have added, each with its restore.
    pub fn restored(&self) -> impl Iterator<Item = (&str, Restore)> {
        let extras = self.extras.range::<str, _>((Bound::Included(RESTORED), Bound::Unbounded));
        extras.map_while(|(key, value)| Some((key.strip_prefix(RESTORED)?, decode(value).ok()?)))
    }

    /// Each name that has had an edition dropped, with the last time at which that was done.
    pub fn dropped_ms(&self) -> impl Iterator<Item = (&str, u64)> {
        let names = self.extras.keys().filter_map(|it| it.strip_prefix(DROPPED));
        names.filter_map(|name| Some((name, self.legacy(name)?.until_ms)))
    }

    /// The editions of one restore, which all have the same number.
    pub fn editions_numbered(&self, wanted: u64) -> Vec<String> {
        self.restored().filter(|(it, _)| number(it) == wanted).map(|(it, _)| it.into()).collect()
    }

    /// The hidden edition that is to be published under this name. There is at most one.
    pub fn successor(&self, name: &str) -> Option<(&str, Restore)> {
        self.restored().find(|(it, restore)| public_name(it) == name && restore.is_under_way())
    }

    /// Whether the edition will never serve again, because a restore has begun to seal it.
    pub fn is_sealed(&self, edition: &str) -> bool {
        match self.is_published(edition) {
            true => {
                self.successor(public_name(edition)).is_some_and(|it| it.1.stage == Stage::Sealing)
            }
            false => {
                self.keyspaces.contains_key(edition)
                    && self.restore_of(edition).is_none_or(|it| it.stage == Stage::Published)
            }
        }
    }

    /// The number of the latest restore of just these keyspaces with this mark, unless that was abandoned.
    /// Nor does one go on once disks have been given up, since those may have had what it loaded.
    pub fn find_restore(&self, mark: u64, names: &[&str]) -> Option<u64> {
        let has_all = |number: &u64| {
            let editions = self.editions_numbered(*number);
            editions.len() == names.len()
                && editions.iter().all(|it| names.contains(&public_name(it)) && !self.is_closed(it))
        };
        let counts = |edition: &str, it: Restore| {
            it.stage == Stage::Published
                || it.is_under_way() && !self.has_any_fence_since(number(edition))
        };
        let own = self.restored().filter(|(edition, it)| it.mark == mark && counts(edition, *it));
        own.map(|(edition, _)| number(edition)).filter(has_all).max()
    }

    /// Adds hidden editions as part of the next version, which is their number. Their versions begin at
    /// `first_version` or above. It abandons any other restore of these names, and takes over its sealing.
    pub fn begin_restore(
        &mut self,
        mark: u64,
        keyspaces: &[(&str, Keyspace)],
        mut first_version: u64,
    ) -> Result<u64, Refusal> {
        let (next, mut stage) = (self.version + 1, Stage::Loading);
        for (name, _) in keyspaces {
            let old = self.resolve(name);
            if self.is_closed(&old) {
                return Err(Refusal::Dropping((*name).into()));
            }
            let legacy = self.legacy(name).unwrap_or_default();
            first_version =
                first_version.max(self.first_version(&old) + 1).max(legacy.next_version);
            let Some((rival, restore)) = self.successor(name) else { continue };
            let rival = number(rival);
            if restore.stage == Stage::Sealing {
                let is_left_out = |it: &&str| keyspaces.iter().all(|(name, _)| name != it);
                let editions = self.editions_numbered(rival);
                if let Some(left) = editions.iter().map(|it| public_name(it)).find(is_left_out) {
                    return Err(Refusal::Sealing(left.into()));
                }
                stage = Stage::Sealing;
            }
            self.set_stage(rival, Stage::Abandoned);
        }
        for (name, settings) in keyspaces {
            let edition = stored_name(name, next);
            self.insert_keyspace(&edition, settings.clone(), first_version);
            self.set_extra(RESTORED, &edition, &Restore { mark, stage });
            let homes = self.extras.get(&format!("{HOMES}{}", self.resolve(name))).cloned();
            self.extras.extend(homes.map(|it| (format!("{HOMES}{edition}"), it)));
        }
        Ok(next)
    }

    /// How far the restore with this number has come.
    pub fn stage(&self, number: u64) -> Stage {
        let first = self.editions_numbered(number).pop().and_then(|it| self.restore_of(&it));
        first.map_or(Stage::Abandoned, |it| it.stage)
    }

    /// From now on the editions that the restore replaces may be sealed.
    pub fn begin_sealing(&mut self, number: u64) -> Result<(), Refusal> {
        match self.stage(number) {
            Stage::Loading => self.set_stage(number, Stage::Sealing),
            Stage::Sealing | Stage::Published => {}
            Stage::Abandoned => return Err(Refusal::Abandoned),
        }
        Ok(())
    }

    /// Binds the names to the restore's editions. The old ones must be sealed, with no version above `highest_version`.
    pub fn publish(
        &mut self,
        number: u64,
        highest_version: u64,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let editions = self.editions_numbered(number);
        match self.stage(number) {
            Stage::Loading => return Err(Refusal::Unsealed),
            Stage::Abandoned => return Err(Refusal::Abandoned),
            Stage::Published => return Ok(()),
            Stage::Sealing
                if editions.iter().any(|it| self.first_version(it) <= highest_version) =>
            {
                return Err(Refusal::Outgrown);
            }
            Stage::Sealing => self.set_stage(number, Stage::Published),
        }
        for name in editions.iter().map(|it| public_name(it)) {
            let old = self.resolve(name);
            let since_ms = if self.keyspaces.contains_key(&old) {
                self.set_extra(REPLACED, &old, &number);
                now_ms
            } else {
                self.legacy(name).unwrap_or_default().until_ms
            };
            self.set_extra(PUBLISHED, name, &Binding { number, since_ms });
        }
        Ok(())
    }

    /// Leaves the restore's editions hidden for good. Its markers may be lifted after this.
    pub fn abandon(&mut self, number: u64) -> Result<(), Refusal> {
        match self.stage(number) {
            Stage::Loading => self.set_stage(number, Stage::Abandoned),
            Stage::Abandoned | Stage::Published => {}
            Stage::Sealing => {
                let editions = self.editions_numbered(number);
                return Err(Refusal::Sealing(public_name(&editions[0]).into()));
            }
        }
        Ok(())
    }

    /// Adds a keyspace, as part of the next version. If its name has had an edition, this is a later one.
    pub fn add_keyspace(&mut self, name: &str, keyspace: Keyspace) {
        match self.legacy(name) {
            Some(_) => drop(self.add_numbered_keyspace(name, keyspace)),
            None => self.insert_keyspace(name, keyspace, 0),
        }
    }

    pub(crate) fn add_numbered_keyspace(&mut self, name: &str, keyspace: Keyspace) -> String {
        let Legacy { next_version, until_ms } = self.legacy(name).unwrap_or_default();
        let binding = Binding { number: self.version + 1, since_ms: until_ms };
        self.insert_keyspace(&stored_name(name, binding.number), keyspace, next_version);
        self.set_extra(PUBLISHED, name, &binding);
        stored_name(name, binding.number)
    }

    /// Has later editions of this one's name begin above `version`, and refuse the request IDs from before now.
    /// That lets its tombstones go.
    pub fn bequeath(&mut self, edition: &str, version: u64, now_ms: u64) {
        let (name, last) = (public_name(edition), version.max(self.first_version(edition)));
        let next_version = self.legacy(name).unwrap_or_default().next_version.max(last + 1);
        self.set_extra(DROPPED, name, &Legacy { next_version, until_ms: now_ms });
    }

    fn set_stage(&mut self, number: u64, stage: Stage) {
        for edition in self.editions_numbered(number) {
            let restore = self.restore_of(&edition).expect("it was found by its restore");
            self.set_extra(RESTORED, &edition, &Restore { stage, ..restore });
        }
    }

    fn binding(&self, name: &str) -> Binding {
        self.extra(PUBLISHED, name).unwrap_or_default()
    }

    fn legacy(&self, name: &str) -> Option<Legacy> {
        self.extra(DROPPED, name)
    }

    fn extra<T: DeserializeOwned>(&self, kind: &str, name: &str) -> Option<T> {
        decode(self.extras.get(&format!("{kind}{name}"))?).ok()
    }

    fn set_extra(&mut self, kind: &str, name: &str, value: &impl Serialize) {
        self.extras.insert(format!("{kind}{name}"), encode(value));
    }
}

/// Inside a message it is a string of bytes, so that it can gain fields at its end there too.
impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encode().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(&Bytes::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("the catalog cannot be read"))
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::TopologyFile;

    use super::*;

    #[test]
    fn level_3_stores_when_a_zone_returned() {
        let file = TopologyFile::grid([1, 3, 1], |_, _| 0, |it| (format!("{it}:1"), String::new()));
        let founding = Catalog::founding(Topology::new(file).unwrap());
        let mut catalog = Catalog { level: Level::THIRD, ..founding };
        catalog.note_return("z0", 7);
        assert_eq!(catalog.extras["returned/z0"], &7u64.to_be_bytes()[..]);
    }
}
