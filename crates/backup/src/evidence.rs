//! Asks every node what it knows of some partitions, and judges them as an election would: by the
//! highest floor, and the intents above it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use edgeward_client::api::inspect_partitions_response::Record;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::topology::{self, Zone};
use edgeward_client::api::{
    Ballot, ExportPartitionRequest, InspectPartitionsRequest, ListRecordsRequest, Member,
    registry_of,
};
use edgeward_client::{ClusterClient, Reason};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::Admin;
use crate::admin::ATTEMPT;
use crate::damage::{Damaged, Replicas};

pub(crate) const NODES_AT_ONCE: usize = 64;
pub(crate) const INSPECTED_AT_ONCE: usize = 1000;
const PAUSE: Duration = Duration::from_millis(200);

/// Why partitions may be lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cause {
    /// No node of the zone answers.
    #[default]
    Zone,
    /// The zone answers, but some of its nodes run on other disks than those that the partitions had.
    Disks,
    /// The zone is back, behind the open fence of a run that was cut short. Nothing more is given up.
    Returned,
}

/// Whom to ask, and how to judge what they say.
#[derive(Clone, Debug, Default)]
pub(crate) struct Inquiry {
    pub(crate) keyspace: String,
    pub(crate) zone: String,
    pub(crate) cause: Cause,
    pub(crate) f_d: u32,
    /// A node counts as silent until it has this catalog.
    pub(crate) catalog_version: u64,
    /// Nodes that are known not to answer.
    pub(crate) silent: BTreeSet<u32>,
    /// The zones that have been given up at some time.
    pub(crate) fenced_zones: Vec<String>,
}

/// What the nodes said.
#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) partitions: BTreeMap<Bytes, Evidence>,
    /// Each node of the topology, with its incarnation if it answered.
    pub(crate) disks: BTreeMap<u32, Option<u32>>,
    /// The newest that any of them has.
    pub(crate) catalog_version: u64,
    /// For each chosen name, the number of the directory's partition that lists it.
    pub(crate) homes: BTreeMap<Bytes, u32>,
}

/// All that the nodes know of one partition.
#[derive(Default)]
pub(crate) struct Evidence {
    pub(crate) is_led: bool,
    /// The generations of which some node has a floor with members.
    pub(crate) held: BTreeSet<u32>,
    /// The highest generation of which some node has applied a state that takes requests.
    opened: Option<u32>,
    /// Each with its generation.
    remnants: Vec<(u32, Remnant)>,
    /// The record with the highest floor.
    pub(crate) newest: Option<Record>,
    intents: BTreeMap<Rank, Vec<Member>>,
    replicas: Replicas,
}

/// What the nodes still have of a lost partition. Writing it off deletes all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copies {
    /// The best that is sound: on its last disk, or in another zone if it was moving.
    pub remnant: Option<Remnant>,
    /// Those that are not.
    pub damaged: Vec<Damaged>,
    /// Whether it is lost only for as long as those do not try their states again.
    pub(crate) may_return: bool,
}

/// What a node does besides showing its records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Errand<'a> {
    None,
    /// It asks the directory about them.
    Inquire,
    /// Those that are damaged give their states up for good. The others learn that they are saved.
    StopRetrying,
    /// It records that they have ended. There is a tombstone for each.
    LearnEnds(&'a [Bytes]),
    /// It shows the hashes of one partition's log.
    Hashes,
}

/// A copy that a surviving node has of a lost partition. Writing the partition off deletes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Remnant {
    /// The last version that is known to be committed.
    pub committed: u64,
    /// How far it has come, with the writes that it has only accepted.
    pub version: u64,
    /// Who has it.
    pub node: u32,
    /// The ballot in which it accepted its last writes.
    pub(crate) stamp: Rank,
    /// The last slot that it has applied, and the last that it has.
    pub(crate) slots: (u64, u64),
}

impl Remnant {
    pub(crate) fn of(node: u32, record: &Record) -> Option<Self> {
        let (it, slots) =
            (record.remnant?, (record.applied, record.applied.max(record.last_logged)));
        Some(Self {
            committed: it.committed,
            version: it.version,
            node,
            stamp: rank(it.stamp),
            slots,
        })
    }

    /// The last state of this version among `all`. An expiry, a pin or a hold takes a slot, and makes no version.
    pub(crate) fn latest(self, all: impl Iterator<Item = Self> + Clone) -> Self {
        let is_alike = |it: &Self| it.stamp >= self.stamp || it.committed == self.version;
        let alike = all.filter(|it| it.version == self.version && is_alike(it));
        let surest = alike.clone().max_by_key(|it| (it.slots.0, Reverse(it.stamp))).unwrap_or(self);
        let later = alike.filter(|it| it.stamp >= surest.stamp);
        let latest = later.max_by_key(|it| (it.slots.1, it.stamp, it.node)).unwrap_or(self);
        Self { committed: self.committed, ..latest }
    }
}

/// Orders ballots.
pub(crate) type Rank = (u32, u32, u32, u32);

impl Inquiry {
    /// The names that any node has a record of: those of one registry, or else all.
    pub(crate) async fn names(&self, admin: &Admin, registry: &Bytes) -> Result<BTreeSet<Bytes>> {
        let (names, silent) = self.names_heard(admin, registry).await;
        self.check_heard_enough(admin, &silent).map(|()| names)
    }

    /// The same as far as the nodes answer, and the nodes that do not.
    pub(crate) async fn names_heard(
        &self,
        admin: &Admin,
        registry: &Bytes,
    ) -> (BTreeSet<Bytes>, BTreeSet<u32>) {
        let (keyspace, registry) = (self.keyspace.clone(), registry.clone());
        let request = ListRecordsRequest { keyspace, registry, start: 0, only_forked: false };
        self.list(admin, request).await
    }

    /// The names that any node has a fork of.
    pub(crate) async fn forks(&self, admin: &Admin) -> Result<BTreeSet<Bytes>> {
        let (keyspace, registry) = (self.keyspace.clone(), Bytes::new());
        let request = ListRecordsRequest { keyspace, registry, start: 0, only_forked: true };
        let (names, silent) = self.list(admin, request).await;
        self.check_heard_enough(admin, &silent).map(|()| names)
    }

    async fn list(
        &self,
        admin: &Admin,
        request: ListRecordsRequest,
    ) -> (BTreeSet<Bytes>, BTreeSet<u32>) {
        let list = async |node: &mut Node| {
            let (mut names, mut next) = (Vec::new(), Some(0));
            while let Some(start) = next {
                let page =
                    node.cluster.list_records(ListRecordsRequest { start, ..request.clone() });
                match timeout(ATTEMPT, page).await.ok()?.map(tonic::Response::into_inner) {
                    Ok(page) if page.catalog_version >= self.catalog_version => {
                        names.extend(page.partitions);
                        next = page.next;
                    }
                    // It may have restarted, which puts its records in another order.
                    _ => next = node.pause().await.map(|()| Some(0))?,
                }
            }
            Some(names)
        };
        let mut all = BTreeSet::new();
        let silent = self.ask_all(admin, list, |_, names| all.extend(names)).await;
        (all, silent)
    }

    pub(crate) async fn inspect(
        &self,
        admin: &Admin,
        names: &[Bytes],
        errand: Errand<'_>,
    ) -> Findings {
        let mut findings = self.inspect_once(admin, names, errand).await;
        let silent =
            findings.disks.iter().filter(|(_, disk)| disk.is_none()).map(|(node, _)| *node);
        let again = Self { silent: silent.collect(), ..self.clone() };
        for (name, evidence) in
            findings.partitions.iter_mut().filter(|_| self.cause == Cause::Disks)
        {
            if !evidence.is_led && evidence.replicas.need_hashes(evidence.generation()) {
                let names = std::slice::from_ref(name);
                let mut closer = again.inspect_once(admin, names, Errand::Hashes).await;
                // A node that has fallen silent meanwhile may have what the others lack.
                if closer.disks == findings.disks {
                    closer.partitions.remove(name).into_iter().for_each(|it| *evidence = it);
                }
            }
        }
        findings
    }

    async fn inspect_once(&self, admin: &Admin, names: &[Bytes], errand: Errand<'_>) -> Findings {
        let with_hashes = errand == Errand::Hashes;
        let (inquire, stop_retrying) = (errand == Errand::Inquire, errand == Errand::StopRetrying);
        let inspect = async |node: &mut Node| {
            let mut pages = Vec::new();
            while let Some(names) = names.chunks(INSPECTED_AT_ONCE).nth(pages.len()) {
                let (keyspace, partitions) = (self.keyspace.clone(), names.to_vec());
                let ends = match errand {
                    Errand::LearnEnds(ends) => {
                        &ends[pages.len() * INSPECTED_AT_ONCE..][..names.len()]
                    }
                    _ => &[],
                }
                .to_vec();
                let request = InspectPartitionsRequest {
                    keyspace,
                    partitions,
                    inquire,
                    stop_retrying,
                    ends,
                    with_hashes,
                    ..Default::default()
                };
                let page = timeout(ATTEMPT, node.cluster.inspect_partitions(request)).await.ok()?;
                match page.map(tonic::Response::into_inner) {
                    Ok(page) if page.catalog_version >= self.catalog_version => pages.push(page),
                    Err(status) if status.code() == tonic::Code::PermissionDenied => return None,
                    _ => node.pause().await?,
                }
            }
            Some(pages)
        };
        let mut findings = Findings::default();
        if !names.is_empty() {
            let silent = self.ask_all(admin, inspect, |node, pages| {
                for (page, names) in pages.into_iter().zip(names.chunks(INSPECTED_AT_ONCE)) {
                    findings.catalog_version = findings.catalog_version.max(page.catalog_version);
                    findings.homes.extend(names.iter().cloned().zip(page.homes));
                    findings.disks.insert(node, Some(page.incarnation));
                    page.records.into_iter().for_each(|record| findings.add(node, record));
                }
            });
            let silent = silent.await;
            findings.disks.extend(silent.into_iter().map(|node| (node, None)));
        }
        findings
    }

    /// Refuses if the nodes that did not answer could change a verdict.
    pub(crate) fn check(&self, admin: &Admin, findings: &Findings) -> Result<()> {
        let silent = findings.disks.iter().filter(|(_, incarnation)| incarnation.is_none());
        self.check_heard_enough(admin, &silent.map(|(node, _)| *node).collect())
    }

    /// Whether a partition has no leader and can elect none. `entry` is the directory's, if it has one.
    pub(crate) fn is_lost(&self, findings: &Findings, name: &[u8], entry: Option<&Entry>) -> bool {
        self.has_lost_members(findings, name, entry) || self.has_lost_states(findings, name, entry)
    }

    /// Whether it is lost with this zone, or with the disks of any, even one that has been removed.
    pub(crate) fn is_lost_anywhere(&self, findings: &Findings, name: &[u8]) -> bool {
        let by_disks =
            |it: &Member| Self { zone: it.zone.clone(), cause: Cause::Disks, ..Self::default() };
        let intents =
            findings.partitions.get(name).into_iter().flat_map(|it| it.live_intents(None));
        self.is_lost(findings, name, None)
            || intents.flatten().any(|it| by_disks(it).is_lost(findings, name, None))
    }

    /// Whether the members that were to remove this issued name's entry are lost, and a node knows that it has finished.
    pub(crate) fn is_left_behind(&self, findings: &Findings, entry: &Entry) -> bool {
        let has_ended = |it: &Evidence| it.has_ended() && it.generation() > rank(entry.floor).0;
        registry_of(&entry.partition).is_some()
            && findings.partitions.get(&entry.partition).is_some_and(has_ended)
            && self.is_out_of_reach(findings, &entry.members)
    }

    /// What is left of a lost partition's `generation`, or of a later one.
    pub(crate) fn copies(
        &self,
        findings: &Findings,
        (name, generation): (&[u8], u32),
        entry: Option<&Entry>,
    ) -> Copies {
        let Some(evidence) = findings.partitions.get(name) else { return Copies::default() };
        let (replicas, newest) = (&evidence.replicas, generation.max(evidence.generation()));
        Copies {
            remnant: evidence.remnant(generation),
            damaged: replicas.damaged(newest),
            may_return: replicas.may_retry(newest) && !self.has_lost_members(findings, name, entry),
        }
    }

    /// Whether damage has left it no state to lead with. A member that is silent may have one.
    fn has_lost_states(&self, findings: &Findings, name: &[u8], entry: Option<&Entry>) -> bool {
        let Some(evidence) = findings.partitions.get(name) else { return false };
        let (generation, members) =
            (evidence.generation(), || evidence.live_intents(entry).flatten());
        (self.cause == Cause::Disks && !evidence.is_led)
            && entry.is_none_or(|entry| rank(entry.floor).0 <= generation)
            && members().any(|member| member.zone == self.zone)
            && members().all(|member| findings.disks.get(&member.node) != Some(&None))
            && evidence.replicas.lack_a_sound_state(generation)
    }

    /// Whether too many of its members are gone for any election.
    fn has_lost_members(&self, findings: &Findings, name: &[u8], entry: Option<&Entry>) -> bool {
        let none = Evidence::default();
        let evidence = findings.partitions.get(name).unwrap_or(&none);
        let is_out_of_reach = |members| self.is_out_of_reach(findings, members);
        match evidence.is_led {
            false => evidence.live_intents(entry).any(is_out_of_reach),
            // A leader takes some seconds to resign. With its disks gone it can commit nothing meanwhile.
            true => self.cause == Cause::Disks && evidence.live_intents(entry).all(is_out_of_reach),
        }
    }

    fn is_out_of_reach(&self, findings: &Findings, members: &[Member]) -> bool {
        match self.cause {
            Cause::Zone => has_lost_quorum(members, &self.zone, |it| {
                it.zone != self.zone && findings.may_have(it)
            }),
            Cause::Disks => findings.has_lost_quorum(members, &self.zone),
            Cause::Returned => false,
        }
    }

    pub(crate) fn check_heard_enough(&self, admin: &Admin, silent: &BTreeSet<u32>) -> Result<()> {
        for zone in &admin.client.topology().zones {
            let (all, members) = (nodes(zone), most_members_among(silent, zone, self.f_d));
            let silent: Vec<_> =
                all.iter().filter(|it| silent.contains(it)).map(|it| format!("n{it}")).collect();
            let (is_dark, is_subject) = (silent.len() == all.len(), zone.name == self.zone);
            let (count, silent, name) = (silent.len(), silent.join(", "), &zone.name);
            match self.cause {
                // With no fence, every node that may take part in a partition must hear of its end.
                Cause::Disks if count > 0 && !(is_dark && self.fenced_zones.contains(name)) => {
                    bail!(
                        "{silent} of zone {name} do not answer, and may hold the last copies. Start them, \
                     on empty folders if their disks are gone, or remove them"
                    )
                }
                // A floor is on f_d+1 members of a group, so with more than f_d silent it could go unseen.
                Cause::Zone | Cause::Returned if members > self.f_d as usize && !is_subject => {
                    bail!(
                        "{silent} of zone {name} do not answer, and may hold partitions that moved there"
                    )
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Gives `take` each node's answer, and returns the nodes that gave none.
    pub(crate) async fn ask_all<T>(
        &self,
        admin: &Admin,
        ask: impl AsyncFn(&mut Node) -> Option<T>,
        mut take: impl FnMut(u32, T),
    ) -> BTreeSet<u32> {
        let all: Vec<_> = admin.client.topology().zones.iter().flat_map(nodes).collect();
        let ask_one = async |id| {
            let connected = if self.silent.contains(&id) {
                None
            } else {
                admin.client.cluster(Some(id)).await.ok()
            };
            let Some(cluster) = connected else { return (id, None) };
            (
                id,
                ask(&mut Node { cluster, deadline: Instant::now() + admin.client.timeout() }).await,
            )
        };
        let mut answers = stream::iter(all).map(&ask_one).buffer_unordered(NODES_AT_ONCE);
        let mut silent = BTreeSet::new();
        while let Some((node, answer)) = answers.next().await {
            match answer {
                Some(answer) => take(node, answer),
                None => _ = silent.insert(node),
            }
        }
        silent
    }
}

/// One node that is being asked.
pub(crate) struct Node {
    pub(crate) cluster: ClusterClient,
    deadline: Instant,
}

impl Node {
    /// Waits before another attempt. `None` if there is no time for one.
    pub(crate) async fn pause(&self) -> Option<()> {
        sleep(PAUSE).await;
        (Instant::now() < self.deadline).then_some(())
    }
}

impl Findings {
    fn add(&mut self, node: u32, record: Record) {
        let evidence = self.partitions.entry(record.partition.clone()).or_default();
        let floor = rank(record.floor);
        evidence.opened = evidence.opened.max(record.copy.map(|_| floor.0));
        evidence.is_led |= record.leading;
        evidence.replicas.add(node, &record);
        evidence.held.extend(record.members.first().map(|_| floor.0));
        // A fork outlasts its generation.
        let has_slots = record.applied.max(record.last_logged) > 0;
        let generation = |it: Remnant| if has_slots { floor.0.min(it.stamp.0) } else { floor.0 };
        evidence.remnants.extend(Remnant::of(node, &record).map(|it| (generation(it), it)));
        let intents = record.live_intents.iter().zip(&record.members).skip(1);
        evidence
            .intents
            .extend(intents.map(|(intent, it)| (rank(intent.ballot), it.members.clone())));
        if evidence.newest.as_ref().is_none_or(|newest| rank(newest.floor) < floor) {
            evidence.newest = Some(record);
        }
    }

    /// Silence proves nothing: a disk is gone only if its node runs on another, or has been removed.
    fn may_have(&self, disk: &Member) -> bool {
        self.disks.get(&disk.node).is_some_and(|now| now.is_none_or(|now| now == disk.incarnation))
    }

    fn has_lost_quorum(&self, members: &[Member], zone: &str) -> bool {
        has_lost_quorum(members, zone, |member| self.may_have(member))
    }
}

/// Whether too few of the members are left for any election, and `zone` is among those to blame.
fn has_lost_quorum(members: &[Member], zone: &str, is_left: impl Fn(&Member) -> bool) -> bool {
    let groups = || members.chunk_by(|a, b| a.zone == b.zone);
    let broken = || {
        groups().filter(|group| 2 * group.iter().filter(|it| is_left(it)).count() <= group.len())
    };
    2 * broken().count() > groups().count() && broken().any(|group| group[0].zone == zone)
}

impl Evidence {
    /// The best copy, unless it is of a generation before this one.
    fn remnant(&self, generation: u32) -> Option<Remnant> {
        let (its_generation, surest) = *self.remnants.iter().max()?;
        // A longer tail from an earlier ballot may be a deposed leader's, and lack committed writes.
        let alike = self.remnants.iter().filter(|it| it.0 == its_generation).map(|it| it.1);
        let longest = alike
            .clone()
            .filter(|it| it.stamp >= surest.stamp)
            .max_by_key(|it| (it.version, *it))?;
        (its_generation >= generation.max(self.generation()))
            .then_some(Remnant { committed: surest.committed, ..longest.latest(alike) })
    }

    /// Whether its highest floor is a tombstone that awaits no restore.
    pub(crate) fn has_ended(&self) -> bool {
        self.newest.as_ref().is_some_and(|it| it.members.is_empty() && !it.written_off)
    }

    /// Whether its newest generation is known to take requests.
    pub(crate) fn has_opened(&self) -> bool {
        self.opened >= Some(self.generation())
    }

    /// The highest that any node knows of.
    pub(crate) fn generation(&self) -> u32 {
        rank(self.newest.as_ref().and_then(|it| it.floor)).0
    }

    /// The members of each, beginning with the floor's.
    fn live_intents<'a>(&'a self, entry: Option<&'a Entry>) -> impl Iterator<Item = &'a [Member]> {
        let listed = entry.map(|entry| (rank(entry.floor), &entry.members[..]));
        let held = self
            .newest
            .as_ref()
            .map(|it| (rank(it.floor), it.members.first().map_or(&[][..], |it| &it.members)));
        let (floor, members) =
            held.into_iter().chain(listed).max_by_key(|(floor, _)| *floor).unwrap_or_default();
        let above = self.intents.iter().filter(move |(ballot, _)| **ballot > floor);
        [members].into_iter().chain(above.map(|(_, members)| &members[..]))
    }
}

/// Whether a partition gives no page of itself in so many attempts.
pub(crate) async fn is_closed(
    admin: &Admin,
    keyspace: &str,
    partition: Bytes,
    attempts: u32,
) -> bool {
    let (keyspace, start) = (keyspace.into(), Bytes::from_static(&[u8::MAX; 16]));
    let request = ExportPartitionRequest { keyspace, partition, start, ..Default::default() };
    let export = async |mut it: ClusterClient| it.export_partition(request.clone()).await;
    for _ in 0..attempts {
        match admin.attempt(&export).await {
            Err(error) if error.reason() != Reason::Finished => {}
            _ => return false,
        }
    }
    true
}

pub(crate) fn nodes(zone: &Zone) -> Vec<u32> {
    zone.sites.iter().flat_map(|site| &site.nodes).map(|node| node.id).collect()
}

/// How many of `nodes` one group of the zone may have. That is one for each host, if the zone has enough of those.
fn most_members_among(nodes: &BTreeSet<u32>, zone: &Zone, f_d: u32) -> usize {
    let all = || zone.sites.iter().flat_map(|site| &site.nodes);
    let among = || all().filter(|it| nodes.contains(&it.id));
    let count_hosts = |nodes: Vec<&topology::Node>| {
        let hosts = nodes.iter().map(|it| (&it.host, it.host.is_empty().then_some(it.id)));
        BTreeSet::from_iter(hosts).len()
    };
    match count_hosts(all().filter(|it| !it.draining).collect()) > 2 * f_d as usize {
        true => count_hosts(among().collect()),
        false => among().count(),
    }
}

pub(crate) fn rank(ballot: Option<Ballot>) -> Rank {
    let Ballot { generation, round, candidate, hop } = ballot.unwrap_or_default();
    (generation, round, candidate, hop)
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::Intent;
    use edgeward_client::api::inspect_partitions_response::{Health, Members, Remnant as Copy};

    use super::*;

    fn group(zone: &str, first: u32) -> Vec<Member> {
        (first..first + 3).map(|node| Member { node, incarnation: 0, zone: zone.into() }).collect()
    }

    #[test]
    fn a_silent_host_is_one_member_unless_its_zone_has_too_few() {
        let members = |hosts: &[&str]| {
            let node = |(id, host): (u32, &&str)| topology::Node {
                id,
                host: (*host).into(),
                ..Default::default()
            };
            let nodes = (0..).zip(hosts).map(node).collect();
            let sites = vec![topology::Site { nodes, ..Default::default() }];
            most_members_among(&[0, 1].into(), &Zone { sites, ..Zone::default() }, 1)
        };
        assert_eq!(members(&["a", "a", "b", ""]), 1);
        assert_eq!(members(&["a", "a", "b", "b"]), 2);
        assert_eq!(members(&["a", "b", "c", "c"]), 2);
        assert_eq!(members(&["", "", "b", "c"]), 2);
    }

    /// Ballots are given by their hop. The zone that has gone is "gone".
    fn is_lost(listed: (u32, &str), seen: &[(u32, &str)], leading: bool) -> bool {
        let ballot = |hop| Some(Ballot { hop, ..Ballot::default() });
        let entry =
            Entry { floor: ballot(listed.0), members: group(listed.1, 0), ..Entry::default() };
        let mut findings = Findings::default();
        if let Some((hop, _)) = seen.first() {
            let live_intents = seen
                .iter()
                .map(|(hop, _)| Intent { ballot: ballot(*hop), ..Intent::default() })
                .collect();
            let members =
                seen.iter().map(|(_, zone)| Members { members: group(zone, 0) }).collect();
            findings.add(
                0,
                Record { floor: ballot(*hop), live_intents, members, leading, ..Record::default() },
            );
        }
        Inquiry { zone: "gone".into(), ..Inquiry::default() }.is_lost(&findings, b"", Some(&entry))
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

    #[test]
    fn a_longer_tail_is_preferred_only_if_it_has_every_committed_write() {
        let best = |round| {
            let mut findings = Findings::default();
            for (node, committed, version, round) in [(0, 10, 10, 2), (1, 9, 12, round)] {
                let stamp = Some(Ballot { round, ..Ballot::default() });
                let remnant = Some(Copy { committed, version, stamp });
                findings.add(node, Record { remnant, ..Record::default() });
            }
            findings.partitions[&Bytes::new()].remnant(0).unwrap()
        };
        let stamp = |round| (0, round, 0, 0);
        assert_eq!(
            best(3),
            Remnant { committed: 10, version: 12, node: 1, stamp: stamp(3), slots: (0, 0) }
        );
        assert_eq!(
            best(2),
            Remnant { committed: 10, version: 12, node: 1, stamp: stamp(2), slots: (0, 0) }
        );
        assert_eq!(
            best(1),
            Remnant { committed: 10, version: 10, node: 0, stamp: stamp(2), slots: (0, 0) }
        );
    }

    #[test]
    fn of_two_copies_of_one_version_the_one_with_more_slots_is_kept_unless_its_leader_was_deposed()
    {
        // Each has applied so many slots, and accepted so many, in such a round.
        for (best, other) in
            [((4, 5, 1), (4, 4, 1)), ((5, 5, 1), (4, 4, 2)), ((5, 5, 2), (4, 7, 1))]
        {
            for node in 0..2 {
                let mut findings = Findings::default();
                for (node, (applied, last_logged, round)) in [(node, best), (1 - node, other)] {
                    let stamp = Some(Ballot { round, ..Ballot::default() });
                    let remnant = Some(Copy { committed: 3, version: 3, stamp });
                    findings
                        .add(node, Record { remnant, applied, last_logged, ..Record::default() });
                }
                assert_eq!(findings.partitions[&Bytes::new()].remnant(0).unwrap().node, node);
            }
        }
    }

    #[test]
    fn only_disks_that_are_known_to_be_gone_cost_a_quorum() {
        let findings = |now: &[Option<u32>]| Findings {
            disks: (0..).zip(now.iter().copied()).collect(),
            ..Findings::default()
        };
        let (same, new, silent) = (Some(0), Some(1), None);
        let local = group("a", 0);
        assert!(findings(&[same, new, new]).has_lost_quorum(&local, "a"));
        assert!(findings(&[same, new]).has_lost_quorum(&local, "a"), "n2 was removed");
        assert!(!findings(&[same, new, silent]).has_lost_quorum(&local, "a"));
        assert!(!findings(&[same, new, new]).has_lost_quorum(&local, "b"));

        let regional = [group("a", 0), group("b", 3), group("c", 6)].concat();
        let mut now = [new, new, new, new, same, same, same, same, same];
        assert!(!findings(&now).has_lost_quorum(&regional, "a"));
        now[4] = new;
        assert!(findings(&now).has_lost_quorum(&regional, "a"));
    }

    /// Three members in zone "a", each with its health, its last applied slot, and the last in its log.
    /// One with no health is silent.
    fn judge(replicas: [(Option<Health>, u64, u64); 3]) -> Option<Copies> {
        let mut findings = Findings::default();
        for (node, (health, applied, last)) in (0..).zip(replicas) {
            findings.disks.insert(node, health.map(|_| 0));
            let Some(health) = health else { continue };
            let (first_logged, last_logged) =
                if last > applied { (applied + 1, last) } else { (0, 0) };
            let (members, health) = (vec![Members { members: group("a", 0) }], health.into());
            let blank = Record::default();
            findings
                .add(node, Record { members, health, applied, first_logged, last_logged, ..blank });
        }
        let inquiry = Inquiry { zone: "a".into(), cause: Cause::Disks, ..Inquiry::default() };
        inquiry.is_lost(&findings, b"", None).then(|| inquiry.copies(&findings, (b"", 0), None))
    }

    #[test]
    fn a_partition_whose_copies_are_all_damaged_is_lost() {
        let [damaged, given_up] = [Health::Damaged, Health::GivenUp].map(|it| (Some(it), 9, 9));
        let copies = judge([given_up, damaged, given_up]);
        let copies = copies.expect("no replica can lead, and none may be given up");
        assert!(copies.damaged.len() == 3 && copies.may_return);
        assert!(!judge([given_up; 3]).unwrap().may_return);
    }

    #[test]
    fn damage_loses_a_partition_only_if_no_sound_replica_can_catch_up() {
        let damaged = |applied, last| (Some(Health::Damaged), applied, last);
        let sound = |applied, last| (Some(Health::Sound), applied, last);
        for (replicas, is_lost, why) in [
            ([sound(0, 0); 3], false, "it is being created, and so reports no copy"),
            ([damaged(9, 9), damaged(9, 9), (None, 0, 0)], false, "the silent one may be sound"),
            ([damaged(9, 9), damaged(9, 9), sound(9, 9)], false, "it may lead"),
            ([damaged(9, 9), damaged(9, 12), sound(8, 9)], false, "it has the slot in its log"),
            ([damaged(9, 9), damaged(4, 9), sound(3, 5)], false, "another has it in its log"),
            ([damaged(9, 9), damaged(6, 9), sound(3, 5)], true, "only damaged states have slot 6"),
            ([damaged(9, 9), damaged(9, 9), sound(0, 0)], true, "nobody can fill the new member"),
        ] {
            assert_eq!(judge(replicas).is_some(), is_lost, "{why}");
        }
    }

    #[test]
    fn the_fork_of_an_earlier_generation_is_no_remnant() {
        let ballot = |generation| Some(Ballot { generation, ..Ballot::default() });
        for (generation, is_remnant) in [(0, false), (2, true)] {
            let remnant = Some(Copy { committed: 3, version: 3, stamp: ballot(generation) });
            let mut findings = Findings::default();
            findings.add(0, Record { remnant, applied: 4, floor: ballot(2), ..Record::default() });
            assert_eq!(findings.partitions[&Bytes::new()].remnant(2).is_some(), is_remnant);
        }
    }
}
