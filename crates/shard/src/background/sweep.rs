//! A pass over every partition, made when something changes that may concern any of them.
//!
//! This is what lets a settled partition have no timer: when a peer dies, the sweep finds the idle
//! partitions that it led. On the way it counts them, and each says again which peers it depends on.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use edgeward_cluster::{
    AtRisk, Instant, PeerChange, SETTLE, Stats, View, is_disk_lost, is_repair_urgent, ms,
    shares_host,
};
use edgeward_partition::{DirectoryTask, Input, Partition, Visit, is_endangered};
use edgeward_paxos::{Configuration, Intents, Member, Neighbours, Reach, Standing};
use edgeward_schema::issued::{IssuedName, is_registry};
use edgeward_schema::{Address, Descriptor, GroupMask, NodeMask, is_directory_tombstone};
use edgeward_topology::NodeId;
use rustc_hash::FxHashSet;

use super::lost_disks::{LostDisks, Unrepaired};
use super::needed::Troubles;
use crate::heirs::heirs;
use crate::partitions::{Index, Partitions};
use crate::scheduler::STEP;
use crate::traffic::Traffic;

/// A lazy sweep is one that only counts or tidies. They are at least this far apart.
const LAZY_GAP: Duration = ms(500);
/// The same while the node holds its clients back.
const BUSY_GAP: Duration = ms(3000);
/// A lazy sweep takes this long for each partition. At full speed it would keep the thread busy
/// throughout, and every request would wait for it at each of its hops.
const LAZY_PACE: Duration = Duration::from_micros(20);
/// State that nobody has used between two tidying sweeps leaves memory.
const TIDY_EVERY: Duration = ms(15_000);
/// By then the elections that follow a failure have begun, and so have the moves after a return.
const CHANGE_LASTS: Duration = ms(10_000);
const WORTH_TIDYING_BYTES: usize = 1 << 20;
const CHECKS_PER_TIDY: u32 = 32;

#[derive(Default)]
pub(crate) struct Sweeper {
    pass: Option<Pass>,
    /// What the next pass is for, if it should begin at once.
    next: Option<Purpose>,
    /// Times at which a peer will have been down, or up, for long enough to act on.
    reviews: BTreeSet<Instant>,
    /// When the last pass ended.
    ended_at: Instant,
    tidy_at: Instant,
    inquire_at: Instant,
    check_from: u32,
    stats: Stats,
    /// Whether the last pass found a leader with a member that has been silent for too long.
    has_urgent_repairs: bool,
    lost_disks: LostDisks,
    /// Until then a peer's failure or return is recent.
    change_lasts_until: Instant,
    /// By the last pass.
    findings: Findings,
}

/// What a pass lists, besides what it counts.
#[derive(Default)]
struct Findings {
    /// The nodes to which a replica is in debt.
    creditors: BTreeSet<NodeId>,
    /// A lost disk that a group keeps, for want of voters in the next.
    kept_disk: Option<Member>,
    /// The large groups where this node cannot vote, of partitions that could do without its zone.
    abstains_in: GroupMask,
    /// The registries that this node leads.
    registries: Vec<Address>,
    /// What peers and this node had said of new disks when it began. A repair may have waited for that.
    words_on_disks: (u32, Option<(u32, NodeMask)>),
    /// The checksum of all nodes' disks then.
    disks: u32,
}

#[derive(Default)]
struct Pass {
    purpose: Purpose,
    /// When it began, if it is lazy.
    lazy_since: Option<Instant>,
    at: usize,
    stats: Stats,
    has_urgent_repairs: bool,
    unrepaired: Unrepaired,
    /// The floors for which reports have been asked, each with whether that was for debts to a lost disk.
    asked_for: FxHashSet<(Configuration, bool)>,
    findings: Findings,
}

/// What a pass does at each partition, besides counting it and letting it check its members.
#[derive(Default)]
struct Purpose {
    tidy: bool,
    /// Whether a peer has gone down. Requests may then wait for leaders that must change their members.
    is_for_failure: bool,
    /// Whether it is for more than a peer's return with the same disk, or a wait that has made no repair urgent.
    is_pressing: bool,
    /// Whether the names that may have finished ask their registry again.
    inquire: bool,
    /// Whether state leaves memory even if it was used since the last tidying.
    clear_out: bool,
    /// The partitions whose turn it is to ask their leader whether it still leads.
    to_check: Range<u32>,
    /// Registrars that may have lost or missed what they were told.
    register_with: Vec<NodeId>,
    register_all: bool,
    /// The nodes whose reports may have left debts that no pass has counted.
    reporters: BTreeSet<NodeId>,
}

impl Sweeper {
    /// Until the first pass has counted, the node must not seem to have caught up.
    pub(super) fn new() -> Self {
        let at_risk = AtRisk { behind: 1, ..AtRisk::default() };
        Self { stats: Stats { at_risk, ..Stats::default() }, ..Self::default() }
    }

    pub(super) fn stats(&self) -> &Stats {
        &self.stats
    }

    /// Whether the last pass, or this one so far, has found a partition with a disk to replace.
    pub(super) fn has_found_lost_disks(&self) -> bool {
        let mut counts = self.pass.iter().map(|pass| &pass.stats).chain([&self.stats]);
        counts.any(|stats| stats.at_risk.endangered > 0)
    }

    pub(super) fn lost_disks(&self) -> &LostDisks {
        &self.lost_disks
    }

    /// Whether a repair must give way to nothing. A member that stays silent may well have lost its disk.
    pub(super) fn has_urgent_repairs(&self) -> bool {
        self.has_found_lost_disks()
            || self.has_urgent_repairs
            || self.pass.as_ref().is_some_and(|pass| pass.has_urgent_repairs)
    }

    /// Whether a member of some partition is down, or a peer has lately failed, slowed or returned.
    pub(super) fn is_after_failure(&self, now: Instant) -> bool {
        self.stats.at_risk.exposed > 0 || now < self.change_lasts_until
    }

    /// Whether this pass or the next is the first since a peer went down.
    pub(super) fn is_for_failure(&self) -> bool {
        self.pass.iter().map(|pass| &pass.purpose).chain(&self.next).any(|it| it.is_for_failure)
    }

    /// Has a pass made as soon as possible.
    pub(crate) fn hurry(&mut self) {
        self.next();
    }

    /// `node` has sent its whole report.
    pub(crate) fn on_reported(&mut self, node: NodeId) {
        self.next().reporters.insert(node);
    }

    /// The nodes to which some replica may be in debt.
    pub(super) fn creditors(&self) -> impl Iterator<Item = NodeId> {
        let due = self.pass.iter().map(|pass| &pass.purpose).chain(&self.next);
        due.flat_map(|it| &it.reporters).chain(&self.findings.creditors).copied()
    }

    pub(super) fn kept_disk(&self) -> Option<Member> {
        self.findings.kept_disk
    }

    pub(super) fn abstains_in(&self) -> GroupMask {
        self.findings.abstains_in
    }

    pub(super) fn registries(&self) -> &[Address] {
        &self.findings.registries
    }

    pub(super) fn clear_out(&mut self) {
        self.next().clear_out = true;
    }

    pub(crate) fn on_peer_changed(&mut self, change: PeerChange, view: View) {
        let peers = view.peers();
        let may_have_lost_disk = peers.incarnations().checksum() != self.findings.disks
            || view.load(change.node).has_failing_disk;
        let next = self.next.get_or_insert_default();
        next.is_for_failure |= !change.up;
        next.is_pressing |= !change.up || may_have_lost_disk || view.is_slow(change.node);
        self.change_lasts_until = view.now() + CHANGE_LASTS;
        if change.up
            && view.is_near(change.node)
            && !view.is_slow(change.node)
            && !next.register_with.contains(&change.node)
        {
            next.register_with.push(change.node);
        }
        // A repair begins after the first of these waits, and becomes urgent after the second.
        let repair_after = view.settings().placement.repair_after;
        for wait in if change.up { [SETTLE; 2] } else { [repair_after, 2 * repair_after] } {
            // The time is rounded up, so that a whole zone's nodes share one review.
            self.reviews.insert(Instant(((view.now() + wait).0 + 1).next_multiple_of(250_000)));
        }
    }

    pub(crate) fn on_new_catalog(&mut self) {
        self.hurry();
        self.next().register_all = true;
    }

    /// Visits a few partitions, and returns whether more are due.
    pub(super) fn step(
        &mut self,
        must_give_way: bool,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        if self.reviews.first().is_some_and(|at| *at <= view.now()) {
            self.reviews.pop_first();
            let nodes = view.topology().nodes().filter(|it| !view.topology().is_removed(it.id));
            let mut members = nodes.map(|node| view.peers().member(node.id));
            self.next.get_or_insert_default().is_pressing |=
                members.any(|it| is_repair_urgent(it, view));
        }
        let words =
            (view.peers().incarnations().words(), view.load(view.me().node).unreported_disks);
        if self.pass.is_none()
            && self.findings.words_on_disks != words
            && !self.stats.stranded.is_empty()
        {
            self.next();
        }
        if self.pass.is_none() && view.now() >= self.ended_at + shortage(view) / 2 {
            let gap = if must_give_way { BUSY_GAP } else { LAZY_GAP };
            self.begin(gap + shortage(view) * 2, partitions, view);
            self.pass.iter_mut().for_each(|pass| pass.findings.words_on_disks = words);
        }
        let Some(pass) = &mut self.pass else { return false };
        let is_early = |since| view.now() < since + LAZY_PACE * pass.at as u32;
        if self.next.is_none() && pass.lazy_since.is_some_and(is_early) {
            return false;
        }
        let end = partitions.table().len();
        for _ in 0..STEP.min(end - pass.at) {
            pass.visit_next(partitions, traffic, view);
        }
        self.lost_disks.on_part_of_pass(&pass.unrepaired, view.now());
        let Some(pass) = self.pass.take_if(|pass| pass.at == end) else { return true };
        self.has_urgent_repairs = pass.has_urgent_repairs;
        self.lost_disks.on_pass(pass.unrepaired, |it| has_ended(it, partitions), view.now());
        self.findings = pass.findings;
        self.end(pass.stats, partitions, view);
        traffic.note_sweep_ended(view);
        self.next.is_some()
    }

    /// Asks for a pass that is pressing.
    fn next(&mut self) -> &mut Purpose {
        let next = self.next.get_or_insert_default();
        next.is_pressing = true;
        next
    }

    fn begin(&mut self, gap: Duration, partitions: &mut Partitions, view: View) {
        let has_issued_names = partitions.table().has_issued_names();
        let (now, count, usage) = (view.now(), partitions.table().len(), partitions.usage_mut());
        // With little cached and nothing new, only the monitoring of passing peers is left to relax.
        let has_work = usage.cached_bytes() > WORTH_TIDYING_BYTES
            || count < 10_000
            || self.stats.fullest_percent() >= 50;
        let tidy = now >= self.tidy_at
            && (has_work || has_issued_names || !self.stats.at_risk.forked.is_empty());
        let must_count = usage.stats_are_stale() && now >= self.ended_at + gap;
        if self.next.is_none() && !tidy && !must_count {
            return;
        }
        let lazy_since = self.next.is_none().then_some(now);
        if tidy {
            self.tidy_at = now + TIDY_EVERY;
            let start = if (self.check_from as usize) < count { self.check_from } else { 0 };
            self.check_from = start + CHECKS_PER_TIDY;
            self.next.get_or_insert_default().to_check = start..self.check_from;
        }
        usage.set_stats_stale(false);
        let inquire = now >= self.inquire_at;
        if inquire {
            self.inquire_at = now + shortage(view) * 4;
        }
        let purpose = Purpose { tidy, inquire, ..self.next.take().unwrap_or_default() };
        let stats = Stats { catalog_version: view.catalog().version, ..Stats::default() };
        let findings =
            Findings { disks: view.peers().incarnations().checksum(), ..Findings::default() };
        self.pass = Some(Pass { purpose, lazy_since, stats, findings, ..Pass::default() });
    }

    fn end(&mut self, stats: Stats, partitions: &mut Partitions, view: View) {
        // A follower's members change with no notice, and somebody waits for this count.
        if stats.stranded.keys().any(|member| !view.topology().is_removed(member.node))
            || stats.at_risk.endangered > 0
        {
            partitions.usage_mut().set_stats_stale(true);
        }
        self.stats = stats;
        self.ended_at = view.now();
    }
}

impl Pass {
    fn visit_next(&mut self, partitions: &mut Partitions, traffic: &mut Traffic, view: View) {
        let (index, purpose) = (Index(self.at as u32), &self.purpose);
        self.at += 1;
        if partitions.table().is_vacant(index) || wind_up(index, purpose, partitions, traffic, view)
        {
            return;
        }
        let troubles = Troubles::so_far(&self.stats.at_risk);
        let on_lost_disk = |disk| _ = self.unrepaired.entry(disk).or_default().insert(index);
        if count(&partitions.table()[index], &mut self.stats, on_lost_disk, view) {
            partitions.usage_mut().set_stats_stale(true);
        }
        self.has_urgent_repairs |= needs_urgent_repair(&partitions.table()[index], view);
        troubles.add_needed(partitions.table()[index].replica(), &mut self.stats.at_risk, view);
        let may_inquire = view.standing() == Standing::Old && (purpose.tidy || purpose.is_pressing);
        count_if_behind(
            (index, may_inquire),
            partitions,
            (&mut self.stats.at_risk, &mut self.asked_for),
        );
        let acceptor = partitions.table()[index].replica().acceptor();
        self.findings
            .creditors
            .extend(acceptor.creditors(partitions.neighbours()).map(|it| it.node));
        if self.findings.kept_disk.is_none() {
            self.findings.kept_disk = kept_disk(acceptor.intents(), partitions.neighbours());
        }
        if acceptor.intents().span_zones() {
            let held_up = partitions.neighbours().groups_held_up(acceptor.intents());
            held_up.for_each(|group| self.findings.abstains_in.insert(group));
        }
        if partitions.table()[index].is_leading() {
            let descriptor = Descriptor::of(acceptor.intents().floor());
            self.findings
                .registries
                .extend(is_registry(descriptor.name).then(|| descriptor.address()));
        }
        if purpose.register_all {
            for heir in heirs(partitions.table()[index].replica(), view) {
                partitions.tell_of_deletion(index, heir, traffic, view);
            }
        }
        // The other history's leaders may never have heard of it, and so would not tell it of a later generation.
        if purpose.tidy && partitions.table()[index].replica().acceptor().is_forked() {
            partitions.queues_mut().push_directory_task(DirectoryTask::Inquire, index);
        }
        // A drain waits for every replica that missed its partition's end, so those cannot take turns.
        let is_awaited = purpose.tidy && !view.topology().is_active(view.me().node);
        let visit = Visit {
            check_leader: is_awaited || purpose.to_check.contains(&index.0),
            register_with: &purpose.register_with,
            register_all: purpose.register_all,
        };
        partitions.handle(index, Input::Sweep(visit), traffic, view);
        if purpose.tidy || purpose.clear_out {
            partitions.tidy(index, purpose.clear_out, traffic, view);
        }
    }
}

/// The node's own margin, if it is short of CPU. Its peers then come and go so often that one pass would
/// follow another, and take the time of the work that they find. So the margin spaces them out.
fn shortage(view: View) -> Duration {
    if view.is_short_of_cpu(view.me().node) { view.margin(&[]) } else { Duration::ZERO }
}

/// Deals with an issued name that should have retired by now, and returns whether it was forgotten.
/// Nobody tells a past member of the end, or one that was away for long, so those ask the registry.
fn wind_up(
    index: Index,
    purpose: &Purpose,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) -> bool {
    let partition = &partitions.table()[index];
    let floor = partition.replica().acceptor().intents().floor();
    let is_overdue = |name: IssuedName| {
        let kept_ms = view.catalog().result_ttl_ms(Descriptor::of(floor).keyspace);
        name.ends_ms().saturating_add(kept_ms) < view.surely_past_ms()
    };
    if !partitions.table().has_issued_names() || !partition.issued_name().is_some_and(is_overdue) {
        return false;
    }
    let has_finished = is_directory_tombstone(&floor.configuration);
    if !has_finished && (purpose.tidy || purpose.inquire && !partition.is_settled()) {
        partitions.queues_mut().push_directory_task(DirectoryTask::Inquire, index);
    }
    has_finished && partitions.forget(index, traffic, view)
}

/// Whether the partition has been deleted, or has retired.
fn has_ended(index: Index, partitions: &Partitions) -> bool {
    let floor = || partitions.table()[index].replica().acceptor().intents().floor();
    partitions.table().is_vacant(index) || is_directory_tombstone(&floor().configuration)
}

fn needs_urgent_repair(partition: &Partition, view: View) -> bool {
    let mut members =
        partition.replica().leader().into_iter().flat_map(|it| it.configuration().members());
    members.any(|member| is_repair_urgent(*member, view))
}

/// The one lost disk in a group where this node votes, although a mate has yet to report. It may be unable to
/// vote beside the disk that would take its place.
fn kept_disk(intents: &Intents, neighbours: &Neighbours) -> Option<Member> {
    let group = neighbours.own_groups(intents).next().filter(|it| it.len() > 3)?;
    let mut lost = group.iter().copied().filter(|it| neighbours.is_lost(*it));
    let is_awaited = |it: &Member| neighbours.awaited().any(|node| node == it.node);
    let disk = lost.next().filter(|_| lost.next().is_none())?;
    (group.iter().any(is_awaited) && neighbours.may_vote(intents)).then_some(disk)
}

/// Counts a replica that has yet to catch up since the node started, and asks those that it waits for.
fn count_if_behind(
    (index, may_inquire): (Index, bool),
    partitions: &mut Partitions,
    (at_risk, asked_for): (&mut AtRisk, &mut FxHashSet<(Configuration, bool)>),
) {
    let (replica, neighbours) = (partitions.table()[index].replica(), partitions.neighbours());
    let (acceptor, is_withheld) = (replica.acceptor(), neighbours.is_withheld(replica.id()));
    if !is_withheld && acceptor.has_caught_up(neighbours) {
        return;
    }
    let debts_to_lost = acceptor.owes_lost_disk(neighbours);
    // This is most of a sweep's work after a start, and most partitions have one of a few configurations.
    let (intents, mut missing, mut stale) = (acceptor.intents(), BTreeSet::new(), BTreeSet::new());
    if !intents.above().is_empty()
        || asked_for.insert((intents.floor().configuration.clone(), debts_to_lost))
    {
        missing = neighbours.missing(intents, debts_to_lost);
        stale = neighbours.stale_for(intents, debts_to_lost);
    }
    // The partition may have left, and only the directory can then tell a group that has gone back as a whole.
    let may_have_left = may_inquire && !neighbours.clearance().covers(intents);
    // A report sets off a sweep, but nothing says when a debt is paid or the registry is back.
    if neighbours.may_vote(acceptor.intents()) {
        partitions.usage_mut().set_stats_stale(true);
    }
    missing.iter().for_each(|node| partitions.outbox_mut().neighbours_mut().ask(*node));
    stale.iter().for_each(|node| partitions.outbox_mut().neighbours_mut().ask_again(*node));
    if is_withheld || may_have_left {
        partitions.queues_mut().push_directory_task(DirectoryTask::Inquire, index);
    }
    at_risk.behind += 1;
    at_risk.awaited.extend(missing);
}

/// Adds a partition to the statistics. Returns whether its count may change with no event to say so.
fn count(
    partition: &Partition,
    stats: &mut Stats,
    on_lost_disk: impl FnMut(Member),
    view: View,
) -> bool {
    let intents = partition.replica().acceptor().intents();
    if intents.live().any(|live| live.holds_data(view.me())) {
        stats.replicas += 1;
        let is_damaged = partition.is_damaged() || partition.has_lost_values();
        stats.at_risk.damaged += u64::from(is_damaged);
        stats.at_risk.short_of_replicas += u64::from(is_damaged);
        let members = || intents.live().flat_map(|live| live.members());
        stats.at_risk.exposed += u64::from(!members().all(|member| view.is_up(*member)));
        if is_endangered(intents, view) {
            stats.at_risk.endangered += 1;
            let lost = || members().filter(|it| is_disk_lost(**it, view));
            lost().copied().for_each(on_lost_disk);
            for member in BTreeSet::from_iter(lost().filter(|_| !partition.is_following())) {
                *stats.at_risk.mending.entry(*member).or_default() += 1;
            }
        }
        for member in members()
            .filter(|it| view.reach(**it) == Reach::Gone || !view.topology().is_active(it.node))
        {
            *stats.stranded.entry(*member).or_default() += 1;
        }
    } else if intents.floor().configuration.members().contains(&view.me()) {
        stats.witnessing += 1;
    } else {
        stats.tombstones += 1;
    }
    if partition.replica().acceptor().is_forked() {
        let keyspace = Descriptor::of(intents.floor()).keyspace;
        *stats.at_risk.forked.entry(keyspace.into()).or_default() += 1;
    }
    let shortfall = partition.shortfall(view);
    let is_overdue = u64::from(shortfall.is_some_and(|it| it.is_overdue));
    match partition.leader_summary() {
        None => stats.at_risk.leaderless += is_overdue,
        Some(leader) => {
            let live = intents.live().count() as u64;
            stats.live_intents.sum += live;
            stats.live_intents.max = stats.live_intents.max.max(live);
            stats.at_risk.short_of_replicas += is_overdue;
            let is_shared = || intents.live().any(|it| shares_host(it, view.topology()));
            stats.at_risk.sharing_hosts += u64::from(shortfall.is_some() && is_shared());
            stats.leading_system += u64::from(leader.is_system);
            stats.note_size(leader.weight, || Descriptor::of(intents.floor()).address());
        }
    }
    shortfall.is_some_and(|it| it.may_change_silently)
}
