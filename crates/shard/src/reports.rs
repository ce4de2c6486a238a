//! Asks the other nodes of the zone what they hold, after every start, and answers when they ask. It asks
//! other zones only if its own cannot show it to be sound, as when that has restarted as a whole.
//!
//! Each neighbour lists every partition in which it shares a configuration with this node, or once did, and those that
//! are on their way here, a page at a time. Asking only about its own records would not do: an old disk also forgets
//! which partitions it is in. `paxos` decides [where the node may then vote](edgeward_paxos::Neighbours).
//!
//! Each failure elsewhere can call for all the reports again. A run forgets nothing that it has taken, so a
//! repeat leaves out the partitions that have logged nothing since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, Rank, View, admits, has_unjudged_loss, timeouts};
use edgeward_paxos::{
    Acceptor, Era, Gaps, Intents, Member, Moment, Neighbours, Sealed, Sighting, Standing, Testimony,
};
use edgeward_schema::{
    Bookmark, Descriptor, Header, NodeMask, PeerMessage, ReportPage, ReportQuestion,
};
use edgeward_store::Level;
use edgeward_topology::{NodeId, NodeState, Tolerance};

use crate::heirs::is_heir;
use crate::partitions::{Index, Partitions, take_report, withhold_forgotten};
use crate::traffic::Traffic;

/// A page ends after so many reports, or after so many partitions have been looked at.
const PAGE_REPORTS: usize = 2048;
const PAGE_PARTITIONS: usize = 8192;
/// The longest time between two questions to a neighbour that does not answer.
const SLOWEST: Duration = Duration::from_secs(2);
/// The same for one that has reported, and is asked again in case it has caught up since.
const SLOWEST_REPEAT: Duration = Duration::from_secs(30);

/// How far this run has come with its neighbours.
#[derive(Default)]
pub(crate) struct Reports {
    neighbours: BTreeMap<NodeId, Progress>,
    /// The catalog and the records of disks that were last gone by.
    seen: Option<(u64, u32)>,
    /// The checksum of the records from which `paxos` has its lost disks.
    disks_checksum: u32,
    started_at: Instant,
    /// When a neighbour that is awaited last sent a page, or else when the node started.
    progress_at: Instant,
    /// When a disk last finished its first report.
    joined_at: Instant,
    /// Whether it has groups, and too few have reported for any of them. `None` after a change.
    is_stranded: Option<bool>,
    routine: Routine,
    /// The newest catalog that a reporter had. An older one may lack nodes that it should ask.
    reporters_catalog: u64,
    /// Whether it has heard anything since it last worked out its gaps.
    has_news: bool,
    /// Whether a reporter has shown that it is alive, or there has been word from outside, since the last tick.
    has_confirmation: bool,
    /// The run and question of the last page that each node was sent, and when that was.
    sent: BTreeMap<NodeId, ((u32, ReportQuestion), Instant)>,
}

/// When a tick has something to do, although there is no news.
#[derive(Default)]
struct Routine {
    remind_at: Instant,
    /// The agenda at the last tick, if that found nothing left to ask.
    done_with: Option<(usize, usize, Era)>,
}

#[derive(Default)]
struct Progress {
    /// What a seal shows, and the disk and run that said so.
    sealed: Option<((Member, u32), Sealed)>,
    /// The disk that has reported.
    reported: Option<Member>,
    /// Whether that has replaced one which had reported, and has yet to say that it is sound.
    is_unsound_successor: bool,
    /// The run that is reporting. A place in its table means nothing to another.
    run_id: u32,
    /// The place from which the next page is wanted, if one is.
    wanted: Option<u32>,
    said: Said,
    /// The earliest era in which one of its pages was asked for, and the earliest time at which one was made.
    earliest: Option<(Era, Bookmark)>,
    /// That time, for the last whole report.
    taken: Option<Bookmark>,
    ask_at: Instant,
    patience: Duration,
    /// When it may next be asked whether it is alive, and how long the last wait for that was.
    confirm_at: (Instant, Duration),
}

/// What the pages of one report add up to.
#[derive(Default)]
struct Said {
    /// The larger groups that its pages have named, and whether it had caught up in each.
    groups: BTreeMap<Vec<Member>, bool>,
    /// What its pages have said of where it is sound.
    gaps: Gaps,
    /// And of where it is current.
    current: Gaps,
}

impl Reports {
    pub(crate) fn new(now: Instant) -> Self {
        Self { started_at: now, progress_at: now, ..Self::default() }
    }

    /// Whether a node that has just started had better not serve yet. It had if a neighbour is still
    /// reporting, or if it could vote in none of its groups: its peers must then do without it.
    pub(crate) fn is_worth_waiting_for(&mut self, partitions: &Partitions, view: View) -> bool {
        let is_early = view.now() - self.progress_at < timeouts::START;
        self.seen.is_none()
            || partitions.neighbours().awaited().next().is_some()
                && (is_early
                    || *self.is_stranded.get_or_insert_with(|| is_stranded(partitions, view)))
    }

    /// The nodes whose new disks it could not vote beside, unless other zones report. `None` if they have.
    pub(crate) fn unreported_disks(
        &self,
        partitions: &Partitions,
        view: View,
    ) -> Option<(u32, NodeMask)> {
        let is_unreported = |node: &NodeId| {
            self.neighbours.get(node).is_some_and(|progress| {
                progress.is_unsound_successor
                    || progress.reported.is_some_and(|it| it != view.peers().member(*node))
            })
        };
        let zone = view.topology().zone(view.zone()).nodes.iter().copied();
        let checksum = view.peers().incarnations().checksum();
        partitions
            .neighbours()
            .needs_sound_mates()
            .then(|| (checksum, zone.filter(is_unreported).collect()))
    }

    /// Sends the questions that are due. `is_behind` says that some replica has yet to catch up.
    /// Returns whether the node may vote in more groups now.
    pub(crate) fn on_tick(
        &mut self,
        is_behind: bool,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let mut has_changed = self.follow_cluster(partitions, view);
        has_changed |= std::mem::take(&mut self.has_confirmation);
        self.has_news |= has_changed;
        let is_done = self.routine.done_with == Some(partitions.neighbours().agenda());
        if is_done && !self.has_news && !is_behind && view.now() < self.routine.remind_at {
            return false;
        }
        self.take_stock(partitions, view);
        let neighbours = partitions.outbox_mut().neighbours_mut();
        // A node that the catalog lacks cannot be reached yet.
        for node in neighbours.unheard().filter(|it| view.zone_of(*it).is_some()) {
            self.neighbours.entry(node).or_default();
        }
        let has_silent = neighbours.unheard().chain(neighbours.unconfirmed()).next().is_some();
        if has_silent && neighbours.is_trusted() && view.now() - self.progress_at >= timeouts::START
        {
            neighbours.stop_waiting();
            has_changed = true;
        }
        // It can do without a silent member once enough of the others have caught up.
        let is_held_up = is_behind || self.is_stranded == Some(true);
        let may_do_without = || {
            view.catalog().keyspaces.values().any(|it| it.tolerance.f_d > 1 || it.tolerance.f_z > 1)
        };
        // While nodes are still starting, each that reports can make the others' reports stale again.
        let is_settled = view.now() - self.progress_at.max(self.joined_at) >= timeouts::STALL / 2
            || neighbours.unheard().next().is_none();
        let stale =
            if is_settled { neighbours.due_again(may_do_without()) } else { Default::default() };
        let for_repairs = match is_settled && self.holds_up_new_disk(neighbours) {
            true => neighbours.due_to_need_no_mates(),
            false => BTreeSet::new(),
        };
        let era = neighbours.era();
        for (node, progress) in &mut self.neighbours {
            let has_other_disk = progress.reported != Some(view.peers().member(*node));
            let is_due = view.now() >= progress.ask_at;
            let is_stale = stale.contains(node)
                || for_repairs.contains(node) && (is_due || admits(Rank::Routine, view));
            let may_say_more = |disk| {
                has_silent && is_held_up && may_do_without()
                    || progress.is_unsound_successor && neighbours.needs_sound_mates()
                    || neighbours.may_say_more(disk, is_held_up)
            };
            if progress.wanted.is_none()
                && (has_other_disk
                    || is_stale
                    || is_due && progress.reported.is_some_and(may_say_more))
            {
                progress.begin();
                (progress.ask_at, progress.patience) = (view.now(), Duration::ZERO);
            }
            if view.now() >= progress.ask_at {
                progress.ask(*node, era, traffic, view);
                progress.name_futile_runs(*node, neighbours, traffic, view);
            }
        }
        for node in neighbours.unconfirmed() {
            if let Some(progress) = self.neighbours.get_mut(&node) {
                progress.confirm(node, neighbours.moment(), traffic, view);
            }
        }
        let is_done = !has_silent && !is_held_up && self.wants_nothing(neighbours, view);
        self.routine.done_with = is_done.then(|| neighbours.agenda());
        if has_changed || view.now() >= self.routine.remind_at {
            if self.is_stranded == Some(true) {
                ask_other_groups(partitions);
            }
            self.remind(partitions, traffic, view);
        }
        has_changed
    }

    /// `node` has come up or restarted, so it is asked at once if it is still to answer.
    pub(crate) fn hurry(&mut self, node: NodeId, now: Instant) {
        self.has_news = true;
        let Some(progress) = self.neighbours.get_mut(&node) else { return };
        progress.confirm_at = Default::default();
        if progress.wanted.is_some() {
            (progress.ask_at, progress.patience) = (now, Duration::ZERO);
        }
    }

    /// Notes a question, and returns whether it is to be answered. The asker repeats it every few hundred
    /// milliseconds. If either node is late, the repeats cross the answer, and each copy of that large page
    /// would make both later still. So a page is sent again only once their margin has passed.
    pub(crate) fn admit_question(
        &mut self,
        header: &Header,
        question: ReportQuestion,
        view: View,
    ) -> bool {
        let (page, wait) = ((header.run_id, question), view.margin(&[header.from]));
        let last = self.sent.get(&header.from.node);
        let is_on_its_way = last.is_some_and(|(sent, at)| *sent == page && view.now() - *at < wait);
        if !is_on_its_way {
            self.sent.insert(header.from.node, (page, view.now()));
        }
        !is_on_its_way
    }

    /// The present run of `from` has answered a question that was put at `moment`.
    pub(crate) fn on_alive(&mut self, from: Member, moment: Moment, partitions: &mut Partitions) {
        partitions.outbox_mut().neighbours_mut().on_alive(from, moment);
        self.neighbours.entry(from.node).and_modify(|it| it.confirm_at = Default::default());
        self.has_confirmation = true;
    }

    /// Something other than a report has changed where the node may vote.
    pub(crate) fn on_outside_word(&mut self) {
        self.has_confirmation = true;
    }

    /// Takes a page, and asks for the next. Returns whether it was the last.
    pub(crate) fn on_page(
        &mut self,
        header: &Header,
        page: ReportPage,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let (from, era) = (header.from, partitions.neighbours().era());
        let is_wanted =
            |it: &&mut Progress| it.wanted == Some(page.start) && page.run_id == view.runs().own();
        let Some(progress) = self.neighbours.get_mut(&from.node).filter(is_wanted) else {
            return false;
        };
        if std::mem::replace(&mut progress.run_id, header.run_id) != header.run_id && page.start > 0
        {
            progress.begin();
            progress.ask(from.node, era, traffic, view);
            return false;
        }
        let indexes = Vec::from_iter(page.reports.iter().map(|it| partitions.table().guess(it.0)));
        for (at, (id, report)) in page.reports.into_iter().enumerate() {
            partitions.table().look_ahead(&indexes, at, |it, _, step| it.replica().prefetch(step));
            take_report(partitions, id, from, report, traffic, view);
        }
        for (group, is_proven) in page.groups {
            *progress.said.groups.entry(group).or_insert(true) &= is_proven;
        }
        progress.said.gaps.add(&page.gaps);
        progress.said.current.add(&page.current);
        let (asked_in, made_at) = progress.earliest.unwrap_or((page.era, page.made_at));
        let earliest =
            *progress.earliest.insert((asked_in.min(page.era), made_at.min(page.made_at)));
        (progress.wanted, progress.patience) = (page.next, Duration::ZERO);
        if page.next.is_some() {
            self.progress_at =
                if progress.reported.is_none() { view.now() } else { self.progress_at };
            progress.ask(from.node, era, traffic, view);
            return false;
        }
        let waited = (view.now() - self.progress_at) / 4;
        if progress.reported != Some(from) {
            self.joined_at = view.now();
        }
        progress.end(from, waited, view);
        // Whatever that run has forgotten since its first report, it had reported then.
        if progress.taken.is_none_or(|it| it.run_id != page.made_at.run_id) {
            withhold_forgotten(partitions, from.node, page.forgotten);
        }
        partitions
            .outbox_mut()
            .neighbours_mut()
            .succession_mut()
            .on_sightings(from.node, &page.sightings);
        let sealed = progress.sealed.take().filter(|(by, _)| *by == (from, header.run_id));
        let sealed = sealed.map(|(_, it)| it).unwrap_or_default();
        let predecessors = predecessors(from.node, &page.sightings, view);
        let testimony = Testimony { sealed, predecessors, ..progress.finish(earliest) };
        partitions.outbox_mut().neighbours_mut().on_reported(from, testimony);
        self.reporters_catalog = self.reporters_catalog.max(header.catalog_version);
        self.has_news = true;
        self.remind(partitions, traffic, view);
        true
    }

    pub(crate) fn on_sealed(&mut self, header: &Header, sealed: Sealed) {
        if let Some(progress) = self.neighbours.get_mut(&header.from.node) {
            progress.sealed = Some(((header.from, header.run_id), sealed));
        }
    }

    /// Works out where this node is sound, and asks the other zones if its own is not enough.
    fn take_stock(&mut self, partitions: &mut Partitions, view: View) {
        if view.catalog().version < self.reporters_catalog || !std::mem::take(&mut self.has_news) {
            return;
        }
        let neighbours = partitions.outbox_mut().neighbours_mut();
        if neighbours.must_ask_everybody() || self.holds_up_new_disk(neighbours) {
            // In a cold start, strangers that heard of each other before they served would all connect.
            // Its partitions ask those that they need meanwhile.
            let is_large = view.settings().is_large(view.topology());
            self.has_news = is_large && view.now() - self.started_at < timeouts::START;
            if is_large && view.marks().is_first_run() {
                // No other zone can hold a vote of a disk that has never cast one.
                self.has_news = false;
                if view.standing() == Standing::Current {
                    neighbours.ask_everybody(std::iter::empty());
                }
            } else if !self.has_news {
                neighbours.ask_everybody(view.topology().nodes().map(|it| it.id));
            }
        }
        neighbours.take_stock();
    }

    fn wants_nothing(&self, neighbours: &Neighbours, view: View) -> bool {
        view.standing() == Standing::Current
            && neighbours.gaps().is_empty()
            && self.neighbours.values().all(|it| it.wanted.is_none() && !it.is_unsound_successor)
    }

    /// Repairs wait for such a disk, which may stay in debt for as long as some partition has no leader.
    fn holds_up_new_disk(&self, neighbours: &Neighbours) -> bool {
        neighbours.needs_sound_mates() && self.neighbours.values().any(|it| it.is_unsound_successor)
    }

    /// Notes which disks are gone, and this one's standing. That cannot wait for a tick, since it may decide
    /// the very next vote.
    #[inline]
    pub(crate) fn follow_disks(&mut self, partitions: &mut Partitions, view: View) {
        let neighbours = partitions.outbox_mut().neighbours_mut();
        self.has_confirmation |= neighbours.set_standing(view.standing());
        neighbours.set_unheard_keeper(view.marks().unheard_keeper());
        self.has_confirmation |= neighbours.set_doubts_solos(view.marks().doubts_solos());
        let disks = view.peers().incarnations();
        if std::mem::replace(&mut self.disks_checksum, disks.checksum()) != disks.checksum() {
            partitions.outbox_mut().neighbours_mut().set_lost(disks.replaced().collect());
        }
    }

    /// Notes who is in the zone, and which disks are gone. Returns whether that may have changed.
    fn follow_cluster(&mut self, partitions: &mut Partitions, view: View) -> bool {
        self.follow_disks(partitions, view);
        let present = Some((view.catalog().version, self.disks_checksum));
        if std::mem::replace(&mut self.seen, present) == present {
            return false;
        }
        let neighbours = partitions.outbox_mut().neighbours_mut();
        if has_unjudged_loss(view) {
            neighbours.on_unjudged_loss();
        }
        let topology = view.topology();
        if view.catalog().level >= Level::FIFTH {
            let is_apart = topology.zone_holds(view.zone(), Tolerance::LOCAL);
            let near = topology.zone(view.zone()).nodes.iter().filter(|_| is_apart);
            neighbours.set_hosts(near.map(|it| (*it, topology.host_of(*it))));
        }
        let zones = topology
            .zones()
            .iter()
            .filter(|it| it.nodes.first().is_some_and(|it| view.is_neighbour(*it)));
        let nodes = zones.flat_map(|zone| &zone.nodes).chain(topology.inactive());
        for node in nodes.filter_map(|it| topology.node(*it)).filter(|it| it.id != view.me().node) {
            if node.state == NodeState::Removed {
                self.neighbours.remove(&node.id);
                neighbours.on_removed(node.id);
            } else if view.is_neighbour(node.id) {
                neighbours.expect(node.id);
            }
        }
        true
    }

    /// Has the requests for votes that were passed over sent again.
    pub(crate) fn remind(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        (self.routine.remind_at, self.is_stranded) = (view.now() + timeouts::STALL, None);
        for node in partitions.outbox_mut().neighbours_mut().take_ignored() {
            traffic.links_mut().note_dropped(node);
            partitions.usage_mut().set_stats_stale(true);
        }
    }
}

impl Progress {
    fn begin(&mut self) {
        (self.wanted, self.said.groups, self.said.gaps) = (Some(0), BTreeMap::new(), Gaps::none());
        (self.said.current, self.earliest) = (Gaps::none(), None);
    }

    fn finish(&mut self, (era, made_at): (Era, Bookmark)) -> Testimony {
        let (groups, gaps) =
            (std::mem::take(&mut self.said.groups), std::mem::take(&mut self.said.gaps));
        self.taken = Some(made_at);
        let is_behind = groups.values().any(|is_proven| !is_proven);
        let proven = groups.into_iter().filter(|(_, it)| *it).map(|(it, _)| it).collect();
        let current = std::mem::take(&mut self.said.current);
        Testimony { proven, is_behind, gaps, current, era, ..Testimony::default() }
    }

    /// The last page has come. A disk that may say more later is asked again in about `wait`.
    fn end(&mut self, from: Member, wait: Duration, view: View) {
        let is_successor = self.reported.replace(from).is_some_and(|it| it != from);
        let mut zone = view.topology().zone(view.zone()).nodes.iter();
        self.is_unsound_successor = (is_successor || self.is_unsound_successor)
            && view.is_near(from.node)
            && zone.any(|it| self.said.gaps.contains(*it) && view.peers().is_node_up(*it));
        // Repairs wait for a successor, and an old disk must heal before the next one fails.
        let is_pressing = self.is_unsound_successor || view.standing() == Standing::Old;
        let longest = if is_pressing && view.is_near(from.node) { SLOWEST } else { SLOWEST_REPEAT };
        // A whole report is much work for a node that is short of CPU.
        let rest =
            if admits(Rank::Routine, view) { Duration::ZERO } else { view.margin(&[from]) * 4 };
        self.ask_at = view.now() + wait.max(rest).clamp(timeouts::STALL / 2, longest);
    }

    /// Reports count together only if their senders have answered again after the last of them came.
    fn confirm(&mut self, node: NodeId, moment: Moment, traffic: &mut Traffic, view: View) {
        let (due, patience) = &mut self.confirm_at;
        if view.now() >= *due {
            *patience = (*patience * 3 / 2).clamp(timeouts::ASK_AGAIN, SLOWEST);
            *due = view.now() + *patience;
            traffic.send(node, PeerMessage::AliveWanted(moment), view);
        }
    }

    fn name_futile_runs(
        &self,
        to: NodeId,
        neighbours: &mut Neighbours,
        traffic: &mut Traffic,
        view: View,
    ) {
        if self.reported.is_none()
            && (view.is_neighbour(to) && view.catalog().level >= Level::FIFTH)
            && let Some(runs) = neighbours.succession_mut().futile_runs()
        {
            traffic.send(to, PeerMessage::FutileRuns(runs), view);
        }
    }

    fn ask(&mut self, node: NodeId, era: Era, traffic: &mut Traffic, view: View) {
        let Some(start) = self.wanted else { return };
        self.patience = (self.patience * 3 / 2).clamp(timeouts::ASK_AGAIN, SLOWEST);
        self.ask_at = view.now() + self.patience + view.peers().margin([node], view.now());
        traffic.send(
            node,
            PeerMessage::ReportWanted(ReportQuestion { start, era, since: self.taken }),
            view,
        );
    }
}

/// What this node holds of the groups of the sender of `header`, from place `start` in its table on.
/// It answers whatever its own state, since after a power cut all are waiting for each other.
pub(crate) fn send_page(
    header: &Header,
    ReportQuestion { start, era, since }: ReportQuestion,
    sightings: Vec<Sighting>,
    partitions: &Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let (to, table, neighbours) = (header.from, partitions.table(), partitions.neighbours());
    let (mut reports, mut groups, mut at) = (Vec::new(), BTreeMap::new(), start as usize);
    let (mut gaps, is_neighbour) = (neighbours.gaps_for(to).clone(), view.is_neighbour(to.node));
    // It has no record of those names yet, so it may have forgotten votes in them.
    let is_shared =
        |it: &Intents| it.span_zones() && it.live().any(|it| it.members().contains(&to));
    let may_forget = !neighbours.is_new();
    if may_forget && table.kept_reports().any(|it| is_shared(it.intents())) {
        gaps = Gaps::default();
    }
    let (mut current, is_current) =
        (neighbours.clearance().gaps(), neighbours.clearance().is_current());
    for kept in table.kept_reports().filter(|_| may_forget) {
        if !is_current && kept.intents().live().any(|it| it.members().contains(&to)) {
            current = Gaps::default();
        }
        let shared = neighbours.own_groups(kept.intents()).filter(|it| it.contains(&to));
        groups.extend(shared.filter(|it| it.len() > 3).map(|it| (it.to_vec(), false)));
    }
    let (catalog_version, logged) = (view.catalog().version, partitions.disk().last());
    let made_at = Bookmark { run_id: view.runs().own(), catalog_version, logged };
    let taken = since.filter(|it| Bookmark { logged, ..*it } == made_at).map(|it| it.logged);
    while at < table.len().min(start as usize + PAGE_PARTITIONS) && reports.len() < PAGE_REPORTS {
        let index = Index(at as u32);
        at += 1;
        let replica = (!table.is_vacant(index)).then(|| table[index].replica());
        let Some(replica) = replica else { continue };
        let acceptor = replica.acceptor();
        let spans_zones = acceptor.intents().span_zones();
        let is_concerned = || is_neighbour || spans_zones || may_have_spanned_zones(acceptor, view);
        let is_news = Some(table[index].last_record()) > taken;
        if !(acceptor.must_report_to(to, neighbours) && is_concerned()
            || is_heir(replica, to, view))
        {
            let report = acceptor.report_of_move(to).filter(|_| is_news);
            reports.extend(report.map(|it| (replica.id(), it)));
            continue;
        }
        let may_have_ended = may_forget && neighbours.is_withheld(replica.id());
        if !acceptor.may_vouch(neighbours) || spans_zones && may_have_ended {
            gaps = Gaps::default();
        }
        if !acceptor.is_current(neighbours) || may_have_ended && !is_current {
            current = Gaps::default();
        }
        reports.extend(is_news.then(|| (replica.id(), acceptor.report())));
        for group in neighbours.own_groups(acceptor.intents()).filter(|it| it.len() > 3) {
            *groups.entry(group.to_vec()).or_insert(true) &=
                !may_have_ended && acceptor.is_proven(neighbours);
        }
    }
    let (next, groups) = ((at < table.len()).then_some(at as u32), groups.into_iter().collect());
    let (run_id, forgotten) = (header.run_id, table.forgotten().clone());
    let page = ReportPage {
        run_id,
        made_at,
        start,
        era,
        next,
        reports,
        groups,
        gaps,
        current,
        forgotten,
        sightings,
    };
    send_with_seal(to, page, neighbours, traffic, view);
}

/// The runs that `reporter` takes this one to have superseded. Below level 4 only its sightings show one.
fn predecessors(reporter: NodeId, sightings: &[Sighting], view: View) -> BTreeSet<u32> {
    let mut others = sightings.iter().map(|it| it.run()).filter(|it| *it != view.runs().own());
    view.runs()
        .predecessors_by(reporter)
        .unwrap_or_else(|| others.next_back().into_iter().collect())
}

/// A sound node's seal would add nothing.
fn send_with_seal(
    to: Member,
    page: ReportPage,
    neighbours: &Neighbours,
    traffic: &mut Traffic,
    view: View,
) {
    if page.next.is_none()
        && !view.is_neighbour(to.node)
        && view.catalog().level >= Level::THIRD
        && let Some(sealed) = neighbours.sealed_for(to).filter(|_| !page.gaps.is_empty())
    {
        traffic.send(to.node, PeerMessage::Sealed(Box::new(sealed)), view);
    }
    traffic.send(to.node, PeerMessage::Reports(Box::new(page)), view);
}

/// The record of a name's end has no members to show that. And the directory shrinks with the cluster.
fn may_have_spanned_zones(acceptor: &Acceptor, view: View) -> bool {
    let keyspace = Descriptor::of(acceptor.intents().floor()).keyspace;
    view.catalog().keyspaces.get(keyspace).is_none_or(|it| it.tolerance.f_z > 0)
}

fn is_stranded(partitions: &Partitions, view: View) -> bool {
    let neighbours = partitions.neighbours();
    let awaited = neighbours.awaited().filter(|it| view.is_near(*it)).count();
    let available = view.topology().zone(view.zone()).nodes.len() - awaited;
    let mut has_groups = false;
    for intents in partitions.table().iter().map(|it| it.replica().acceptor().intents()) {
        if let Some(group) = neighbours.own_groups(intents).next() {
            if group.len() <= available || neighbours.may_vote(intents) {
                return false;
            }
            has_groups = true;
        }
    }
    has_groups
}

/// A group of five, or a sealed run, can spare a silent mate if other zones stand in for those that are not
/// sound. Nothing else would ask them: a node that does not serve has no sweep, and is sent no request for a vote.
fn ask_other_groups(partitions: &mut Partitions) {
    let (neighbours, mut missing, mut stale) =
        (partitions.neighbours(), BTreeSet::new(), BTreeSet::new());
    let is_sealed = neighbours.clearance().awaited().next().is_none();
    for intents in partitions.table().iter().map(|it| it.replica().acceptor().intents()) {
        if intents.span_zones()
            && neighbours.own_groups(intents).any(|it| is_sealed || it.len() > 3)
        {
            missing.extend(neighbours.missing(intents, false));
            stale.extend(neighbours.stale_for(intents, false));
        }
    }
    let neighbours = partitions.outbox_mut().neighbours_mut();
    missing.into_iter().for_each(|node| neighbours.ask(node));
    stale.into_iter().for_each(|node| neighbours.ask_again(node));
}
