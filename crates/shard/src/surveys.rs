//! Asks the nodes of the cluster about the partitions that may have left this node's group.
//!
//! An old disk hears of a move from the mates that took part in it. If their disks are lost, only the
//! nodes to which the partition went know of it, and those may never have heard of this one. `paxos`
//! decides [which replicas need a survey](edgeward_paxos::Acceptor::needs_survey), and they abstain meanwhile.
//!
//! If no disk is lost, but too many mates have restarted, all those may be old instead. A power cut looks the
//! same, so that survey does without nodes that stay silent: a *brief* one without any number, and a *partial*
//! one without f_d of each zone. Each kind has rounds of its own.
//!
//! A partition could move from a node that is yet to answer to one that has, and the first then lose its
//! disk. So a round counts only if each run that answered had been heard of before it: all were alive when it began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, View, is_heard, puts_repairs_first, timeouts};
use edgeward_partition::Input;
use edgeward_paxos::{Member, PartitionId, Survey};
use edgeward_schema::creation::is_issued_generation;
use edgeward_schema::{Header, PeerMessage, SurveyAnswer};
use edgeward_topology::{NodeId, Zone};
use rustc_hash::FxHashSet;

use crate::omissions::Omissions;
use crate::partitions::{Partitions, survey_due, take_report};
use crate::probation::{Probation, abstains};
use crate::traffic::Traffic;

/// A round asks about at most so many partitions. Each takes the longest round trip, and needs a moment
/// at which all the runs are alive.
const ROUND_PARTITIONS: usize = 4096;
/// A round's number, modulo their count, is its kind's place here.
const KINDS: [Survey; 3] = [Survey::Brief, Survey::Partial, Survey::Full];
/// The longest time between two questions to a node that does not answer.
const SLOWEST: Duration = Duration::from_secs(2);

/// A disk of each node, and its run if one is known.
type Runs = BTreeMap<NodeId, (Member, Option<u32>)>;

/// A round's number, and what it asks about.
type Question = (u32, Vec<PartitionId>);

/// The surveys of each kind, so that one which waits for a node does not hold up one that need not.
pub(crate) struct Surveys {
    rounds: [Rounds; 3],
    silences: Silences,
    omissions: Omissions,
    probation: Probation,
    /// Each node's last question of each kind, which the next tick answers. A starved node's turn can bring
    /// several, and the answers to those that are out of date would make its next turn later still.
    questions: BTreeMap<(NodeId, Option<usize>), (Header, Question)>,
}

impl Default for Surveys {
    fn default() -> Self {
        let (silences, omissions, probation, questions) = Default::default();
        Self { rounds: KINDS.map(Rounds::new), silences, omissions, probation, questions }
    }
}

impl Surveys {
    /// The nodes that a round waits for.
    pub(crate) fn unanswered(&self, view: View) -> impl Iterator<Item = NodeId> {
        self.rounds.iter().flat_map(move |it| it.unanswered(view))
    }

    /// Whether a round waits for a silent node, and might not be needed if `node` has become sound since it reported.
    pub(crate) fn doubts(&self, node: NodeId) -> bool {
        self.rounds.iter().any(|it| !it.ids.is_empty() && it.doubted.contains(&node))
    }

    /// Ends the rounds that are complete, begins the next, and sends the questions that are due. Returns
    /// whether some replica may vote now.
    pub(crate) fn advance(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        for (header, question) in std::mem::take(&mut self.questions).into_values() {
            if !has_ended(partitions, view) {
                answer(&header, question, partitions, traffic, view);
            }
        }
        self.silences.on_tick(self.unanswered(view).collect(), view);
        let Self { rounds, silences, omissions, .. } = self;
        let advance = |it: &mut Rounds| it.advance(silences, omissions, partitions, traffic, view);
        rounds.each_mut().map(advance).contains(&true)
    }

    pub(crate) fn probation_mut(&mut self) -> &mut Probation {
        &mut self.probation
    }

    pub(crate) fn omissions_mut(&mut self) -> &mut Omissions {
        &mut self.omissions
    }

    /// `node` has come up or restarted, so it is asked at once if it is still to answer.
    pub(crate) fn hurry(&mut self, node: NodeId, traffic: &mut Traffic, view: View) {
        for rounds in self.rounds.iter_mut().filter(|it| it.unanswered(view).any(|it| it == node)) {
            rounds.send_question(node, traffic, view);
            rounds.patience = Duration::ZERO;
            rounds.ask_at = rounds.ask_at.min(view.now() + rounds.answer_time(view));
        }
    }

    /// A node that does not serve yet has no sweep, so it looks by itself for the replicas beside a lost disk.
    /// With three nodes it would ask nobody, so it must first have the newest catalog, which may have more.
    pub(crate) fn on_reported_while_starting(&mut self, view: View) {
        self.rounds[Survey::Full as usize].must_look = view.topology().nodes().nth(3).is_some();
    }

    /// Takes the questions and answers out of a frame's `messages`.
    pub(crate) fn on_frame(
        &mut self,
        header: &Header,
        messages: &mut Vec<PeerMessage>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let is_mine = |it: &mut PeerMessage| {
            matches!(it, PeerMessage::SurveyWanted { .. } | PeerMessage::Survey(_))
        };
        for message in messages.extract_if(.., is_mine) {
            match message {
                _ if has_ended(partitions, view) => {}
                PeerMessage::SurveyWanted { round, ids }
                    if puts_repairs_first(view) && !Probation::has_round(round) =>
                {
                    // A question about an omission is no later round of any survey.
                    let kind = (!Omissions::has_round(round)).then(|| round as usize % KINDS.len());
                    self.questions.insert((header.from.node, kind), (*header, (round, ids)));
                }
                PeerMessage::SurveyWanted { round, ids } => {
                    answer(header, (round, ids), partitions, traffic, view);
                }
                PeerMessage::Survey(it) if Probation::has_round(it.round) => {
                    self.probation.on_answer(header, &it, view);
                }
                PeerMessage::Survey(it) if Omissions::has_round(it.round) => {
                    self.omissions.on_answer(header, &it, partitions, view);
                }
                PeerMessage::Survey(it) => {
                    self.silences.on_answer(header, view);
                    let rounds = &mut self.rounds[it.round as usize % KINDS.len()];
                    rounds.on_answer(header, *it, partitions, traffic, view);
                }
                _ => {}
            }
        }
    }
}

/// For how long each node has been asked in vain. That carries over to a round which follows at once, so that a
/// zone which is cut off waits only once. It ends with any pause in the asking, since the node may be back.
#[derive(Default)]
struct Silences {
    of: BTreeMap<NodeId, Silence>,
    ticked_at: Instant,
}

#[derive(Default)]
struct Silence {
    length: Duration,
    /// How much of that had passed at its last answer that could not count. It may never give others.
    replied_after: Duration,
    /// For how much of the rest its heartbeats have come. One that has just returned has had little time to answer.
    while_up: Duration,
}

impl Silences {
    fn on_tick(&mut self, unanswered: BTreeSet<NodeId>, view: View) {
        let now = view.now();
        // If this node has stood still, the answers may be waiting to be read.
        let step = (now - std::mem::replace(&mut self.ticked_at, now)).min(timeouts::STALL / 2);
        self.of.retain(|node, _| unanswered.contains(node));
        for node in unanswered {
            let silence = self.of.entry(node).or_default();
            silence.length += step;
            if is_plainly_up(node, view) {
                silence.while_up += step;
            }
        }
    }

    /// One whose answers never count must not hold up a survey for longer than a silent one.
    fn on_answer(&mut self, header: &Header, view: View) {
        if knows_the_same(header, view) || header.catalog_version > view.catalog().version {
            self.of.remove(&header.from.node);
        } else if let Some(it) = self.of.get_mut(&header.from.node) {
            (it.replied_after, it.while_up) = (it.length, Duration::ZERO);
        }
    }

    /// Unless the node `has_replied` to the present round, it has yet to say what it holds of those partitions.
    fn is_long(&self, node: NodeId, has_replied: bool, view: View) -> bool {
        self.of.get(&node).is_some_and(|it| {
            let (length, longest) = if has_replied {
                (it.length, timeouts::SURVEY)
            } else if is_plainly_up(node, view) {
                // Heartbeats overtake an answer that is stuck in a queue.
                (it.while_up, timeouts::LATE_SURVEY)
            } else {
                (it.length - it.replied_after, timeouts::SURVEY)
            };
            length >= longest + view.peers().margin([node], view.now())
        })
    }
}

/// The round of one kind that is under way, if any.
struct Rounds {
    kind: Survey,
    round: u32,
    /// How many silent nodes of each zone it can do without.
    spare: usize,
    /// What it asks about. There is no round while this is empty.
    ids: BTreeSet<PartitionId>,
    answered: Runs,
    /// All that have answered it, also in a way that could not count, unless their last answer showed a newer catalog.
    replied: BTreeSet<NodeId>,
    /// Those that were known when it began.
    expected: Runs,
    /// See [`Surveys::doubts`].
    doubted: BTreeSet<NodeId>,
    /// By then those that are up have had time to answer.
    review_at: Instant,
    /// Whether the next round is to look through the table, although no sweep has found anything.
    must_look: bool,
    ask_at: Instant,
    patience: Duration,
}

impl Rounds {
    fn new(kind: Survey) -> Self {
        let (ids, answered, replied, expected, review_at, ask_at, patience) = Default::default();
        let (round, spare, must_look) = (kind as u32, 0, false);
        Self {
            kind,
            round,
            spare,
            ids,
            answered,
            replied,
            expected,
            doubted: BTreeSet::new(),
            review_at,
            must_look,
            ask_at,
            patience,
        }
    }

    /// Whether it can do without the nodes that are not `heard`.
    fn is_covered(&self, heard: impl Fn(NodeId) -> bool, silences: &Silences, view: View) -> bool {
        view.topology().zones().iter().all(|zone| {
            let asked = zone.nodes.iter().copied().filter(|it| self.must_ask(*it, view));
            let missing = asked.filter(|it| !heard(*it));
            let is_silent = |it| silences.is_long(it, self.replied.contains(&it), view);
            // One that was silent in the last round may be back for this.
            missing.clone().all(|it| view.now() >= self.review_at && is_silent(it))
                && (missing.count() <= self.spare
                    || self.kind == Survey::Partial && is_given_up(zone, view))
        })
    }

    /// In a cluster that has only ever had three nodes, a partition can leave a group of three only by replacing a
    /// lost disk, which takes both the others. A brief survey there is for a smaller group.
    fn must_ask(&self, node: NodeId, view: View) -> bool {
        let topology = view.topology();
        node != view.me().node
            && !topology.is_removed(node)
            && (self.kind == Survey::Brief || topology.nodes().nth(3).is_some())
    }

    fn unanswered(&self, view: View) -> impl Iterator<Item = NodeId> {
        let nodes = view.topology().nodes().filter(|_| !self.ids.is_empty()).map(|it| it.id);
        nodes.filter(move |node| self.must_ask(*node, view) && !self.answered.contains_key(node))
    }

    fn advance(
        &mut self,
        silences: &Silences,
        omissions: &mut Omissions,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let mut has_surveyed = false;
        if has_ended(partitions, view) {
            return false;
        }
        if !self.ids.is_empty()
            && self.is_covered(|it| self.answered.contains_key(&it), silences, view)
        {
            let is_expected = |node| {
                self.answered.get(&node).is_some_and(|it| self.expected.get(&node) == Some(it))
            };
            // One that was removed before it answered may have passed a partition on to one that had.
            has_surveyed = self.is_covered(is_expected, silences, view)
                && self.expected.keys().all(|it| self.must_ask(*it, view) || is_expected(*it));
            if has_surveyed {
                omissions.note(self.unanswered(view), &self.ids, partitions);
            }
            for id in self.ids.extract_if(.., |_| has_surveyed) {
                if let Some(index) = partitions.table().find(id) {
                    partitions.handle(index, Input::Surveyed(self.kind), traffic, view);
                }
            }
            self.begin(partitions, view);
        } else if self.ids.is_empty() || self.had_better_begin_again(silences, partitions, view) {
            self.begin(partitions, view);
        }
        if view.now() >= self.ask_at {
            self.ask(partitions, traffic, view);
            self.doubted = self.find_doubted(silences, partitions, view);
        }
        has_surveyed
    }

    /// A whole report costs much more than a survey, so nobody is doubted while the round can still end by itself.
    fn find_doubted(
        &self,
        silences: &Silences,
        partitions: &Partitions,
        view: View,
    ) -> BTreeSet<NodeId> {
        let is_silent = |it| silences.is_long(it, self.replied.contains(&it), view);
        if self.kind == Survey::Brief || !self.unanswered(view).any(is_silent) {
            return BTreeSet::new();
        }
        let replicas = self.ids.iter().filter_map(|id| partitions.table().get(*id));
        let live =
            FxHashSet::from_iter(replicas.flat_map(|it| it.replica().acceptor().intents().live()));
        live.into_iter().flat_map(|it| partitions.neighbours().doubted(it)).collect()
    }

    /// A round needs a moment at which all the runs are alive. Where nodes often restart, such moments are few
    /// and short. They must not pass while it waits for a silent node in a round that can no longer count, or
    /// that leaves out most of the partitions which are due by now.
    fn had_better_begin_again(
        &self,
        silences: &Silences,
        partitions: &mut Partitions,
        view: View,
    ) -> bool {
        let may_count = |node| {
            let run = self.answered.get(&node).copied().unwrap_or_else(|| last_run(node, view));
            self.expected.get(&node) == Some(&run)
        };
        let due = partitions.queues_mut().surveys(self.kind).len().min(ROUND_PARTITIONS);
        view.now() >= self.review_at
            && (due > 2 * self.ids.len() || !self.is_covered(may_count, silences, view))
    }

    /// Takes what a node holds of the round's partitions.
    fn on_answer(
        &mut self,
        header: &Header,
        answer: SurveyAnswer,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if (answer.run_id, answer.round) != (view.runs().own(), self.round) {
            return;
        }
        // A newer catalog may have nodes that are yet to be asked, so the wait for that is as long as for an answer.
        if header.catalog_version <= view.catalog().version {
            self.replied.insert(header.from.node);
        } else {
            self.replied.remove(&header.from.node);
        }
        if view.catalog().has_fenced_since(header.catalog_version, header.from.node) {
            return;
        }
        for (id, report) in answer.reports {
            if partitions.table().find(id).is_some() {
                take_report(partitions, id, header.from, report, traffic, view);
            }
        }
        for id in &self.ids {
            let may_have_finished = partitions.table().get(*id).is_some_and(|it| {
                it.issued_name().is_some_and(|name| answer.forgotten.contains(&name))
                    && is_issued_generation(it.replica().acceptor().intents().floor())
            });
            if may_have_finished {
                partitions.outbox_mut().neighbours_mut().withhold(*id);
            }
        }
        if knows_the_same(header, view) {
            self.answered.insert(header.from.node, (header.from, Some(header.run_id)));
        }
    }

    fn begin(&mut self, partitions: &mut Partitions, view: View) {
        // The sweep that has found one may take seconds to reach the rest, on a node that is short of CPU.
        // It does not look again while it has a round's worth: after a power cut, all that it has may be due.
        let queue = partitions.queues_mut().surveys(self.kind);
        let first = queue.first().copied().filter(|_| queue.len() < ROUND_PARTITIONS);
        if std::mem::take(&mut self.must_look)
            || first.is_some_and(|id| needs_survey(id, self.kind, partitions))
        {
            let replicas = partitions.table().iter().map(|it| it.replica());
            let due = replicas
                .filter(|it| survey_due(it.acceptor(), partitions.neighbours()) == Some(self.kind));
            let due = Vec::from_iter(due.map(|it| it.id()));
            partitions.queues_mut().surveys(self.kind).extend(due);
        }
        while self.ids.len() < ROUND_PARTITIONS {
            let Some(id) = partitions.queues_mut().surveys(self.kind).pop_first() else { break };
            if needs_survey(id, self.kind, partitions) {
                self.ids.insert(id);
            }
        }
        if !self.ids.is_empty() {
            self.round = self.round.wrapping_add(KINDS.len() as u32);
            let replicas = self.ids.iter().filter_map(|id| partitions.table().get(*id));
            let live = replicas.flat_map(|it| it.replica().acceptor().intents().live());
            let f_d = live.map(|it| it.tolerance()).filter(|it| it.f_z > 0).map(|it| it.f_d).min();
            self.spare = match self.kind {
                Survey::Brief => usize::MAX,
                Survey::Partial => f_d.map_or(0, usize::from),
                Survey::Full => 0,
            };
            self.answered.clear();
            self.replied.clear();
            self.expected = self.unanswered(view).map(|it| (it, last_run(it, view))).collect();
            self.review_at = view.now() + self.answer_time(view);
            (self.ask_at, self.patience) = (view.now(), Duration::ZERO);
        }
    }

    fn ask(&mut self, partitions: &Partitions, traffic: &mut Traffic, view: View) {
        self.patience = (self.patience * 3 / 2).clamp(timeouts::ASK_AGAIN, SLOWEST);
        // A node that is only late would otherwise answer many times over.
        self.ask_at = view.now() + self.patience.max(self.answer_time(view));
        // A replica that has learned of a later floor waits for nobody.
        self.ids.retain(|id| needs_survey(*id, self.kind, partitions));
        self.unanswered(view).for_each(|node| self.send_question(node, traffic, view));
    }

    fn send_question(&self, node: NodeId, traffic: &mut Traffic, view: View) {
        let ids = self.ids.iter().copied().collect();
        traffic.send(node, PeerMessage::SurveyWanted { round: self.round, ids }, view);
    }

    /// How long those that are still to answer may take, if they are up.
    fn answer_time(&self, view: View) -> Duration {
        let asked = Vec::from_iter(self.unanswered(view).map(|it| view.peers().member(it)));
        (view.furthest(&asked) + view.margin(&asked)).clamp(timeouts::ASK_AGAIN, SLOWEST)
    }
}

/// Tells the sender of `header` what this node holds of `ids`, whatever its own state. One that is on probation
/// is told only of those in which this node abstains.
fn answer(
    header: &Header,
    (round, ids): Question,
    partitions: &Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let table = partitions.table();
    let report = |id| Some((id, table.get(id)?.replica().acceptor().report_without_slots()));
    let is_wanted = |id: &_| !Probation::has_round(round) || abstains(*id, partitions);
    let reports = ids.into_iter().filter(is_wanted).filter_map(report).collect();
    let forgotten = table.forgotten().clone();
    let answer = SurveyAnswer { run_id: header.run_id, round, reports, forgotten };
    traffic.send(header.from.node, PeerMessage::Survey(Box::new(answer)), view);
}

/// An answer counts only then. With another catalog its sender may know of more nodes. And one that has yet to
/// hear of a loss may still take up a handoff that the lost disk had sent.
fn knows_the_same(header: &Header, view: View) -> bool {
    header.catalog_version == view.catalog().version
        && header.incarnations_checksum == view.peers().incarnations().checksum()
}

fn is_plainly_up(node: NodeId, view: View) -> bool {
    view.peers().get(node).is_some_and(|peer| is_heard(peer, view.now()))
}

fn last_run(node: NodeId, view: View) -> (Member, Option<u32>) {
    (view.peers().member(node), view.runs().last_of(node))
}

fn has_ended(partitions: &Partitions, view: View) -> bool {
    partitions.disk().is_untrusted() || view.is_stopped()
}

/// Whether an operator has declared the zone lost, and it is still silent. Removing it takes the root, which
/// must therefore not wait for it.
fn is_given_up(zone: &Zone, view: View) -> bool {
    view.catalog().is_given_up(&zone.name)
        && !zone.nodes.iter().any(|node| view.peers().is_node_up(*node))
}

fn needs_survey(id: PartitionId, kind: Survey, partitions: &Partitions) -> bool {
    let acceptor = partitions.table().get(id).map(|it| it.replica().acceptor());
    acceptor.is_some_and(|it| it.survey_needed(partitions.neighbours()) == Some(kind))
}
