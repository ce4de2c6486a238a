//! Asks every node of the cluster about the partitions that may have left this node's group.
//!
//! An old disk hears of a move from the mates that took part in it. If their disks are lost, only the
//! nodes to which the partition went know of it, and those may never have heard of this one. `paxos`
//! decides [which replicas need a survey](edgeward_paxos::Acceptor::needs_survey), and they abstain meanwhile.
//!
//! A partition could move from a node that is yet to answer to one that has, and the first then lose its
//! disk. So a round counts only if each run that answered had been heard of before it: all were alive when it began.

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_cluster::{Instant, View, timeouts};
use edgeward_partition::Input;
use edgeward_paxos::{Member, PartitionId};
use edgeward_schema::creation::is_issued_generation;
use edgeward_schema::{Header, PeerMessage, SurveyAnswer};
use edgeward_topology::{NodeId, NodeState};

use crate::partitions::{Partitions, is_survey_due, take_report};
use crate::traffic::Traffic;

/// A round asks about at most so many partitions.
const ROUND_PARTITIONS: usize = 1024;
/// The longest time between two questions to a node that does not answer.
const SLOWEST: Duration = Duration::from_secs(2);

/// A disk of each node, and its run if one is known.
type Runs = BTreeMap<NodeId, (Member, Option<u32>)>;

/// The round that is under way, if any.
#[derive(Default)]
pub(crate) struct Surveys {
    round: u32,
    /// What it asks about. There is no round while this is empty.
    ids: Vec<PartitionId>,
    answered: Runs,
    /// Those that were known when it began.
    expected: Runs,
    ask_at: Instant,
    patience: Duration,
}

impl Surveys {
    /// The nodes that the round waits for. In a cluster that has only ever had three, a partition can leave
    /// a group only by replacing a lost disk, which takes both the others.
    pub(crate) fn unanswered(&self, view: View) -> impl Iterator<Item = NodeId> {
        let must_ask = !self.ids.is_empty() && view.topology().nodes().count() > 3;
        let nodes = view.topology().nodes().filter(move |_| must_ask);
        let present = nodes.filter(|it| it.state != NodeState::Removed).map(|it| it.id);
        let me = view.me().node;
        present.filter(move |node| *node != me && !self.answered.contains_key(node))
    }

    /// Ends a round that is complete, begins the next, and sends the questions that are due. Returns
    /// whether some replica may vote now.
    pub(crate) fn advance(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let mut has_surveyed = false;
        if has_ended(partitions, view) {
            return false;
        }
        if !self.ids.is_empty() && self.unanswered(view).next().is_none() {
            has_surveyed = self.answered == self.expected;
            for id in self.ids.extract_if(.., |_| has_surveyed) {
                if let Some(index) = partitions.table().find(id) {
                    partitions.handle(index, Input::Surveyed, traffic, view);
                }
            }
            self.begin(partitions, view);
        } else if self.ids.is_empty() {
            self.begin(partitions, view);
        }
        if view.now() >= self.ask_at {
            self.ask(partitions, traffic, view);
        }
        has_surveyed
    }

    /// `node` has come up or restarted, so it is asked at once if it is still to answer.
    pub(crate) fn hurry(&mut self, node: NodeId, now: Instant) {
        if !self.answered.contains_key(&node) {
            (self.ask_at, self.patience) = (now, Duration::ZERO);
        }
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
                PeerMessage::SurveyWanted { round, ids } => {
                    answer(header, (round, ids), partitions, traffic, view);
                }
                PeerMessage::Survey(it) => self.on_answer(header, *it, partitions, traffic, view),
                _ => {}
            }
        }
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
        // With another catalog it may know of more nodes. And one that has yet to hear of a loss
        // may still take up a handoff that the lost disk had sent.
        let knows_the_same = header.catalog_version == view.catalog().version
            && header.incarnations_checksum == view.peers().incarnations().checksum();
        if (answer.run_id, answer.round) != (view.runs().own(), self.round) || !knows_the_same {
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
        self.answered.insert(header.from.node, (header.from, Some(header.run_id)));
    }

    fn begin(&mut self, partitions: &mut Partitions, view: View) {
        // The sweep that has found one may take seconds to reach the rest, on a node that is short of CPU.
        let first = partitions.queues_mut().surveys().first().copied();
        if first.is_some_and(|id| needs_survey(id, partitions)) {
            let replicas = partitions.table().iter().map(|it| it.replica());
            let due = replicas.filter(|it| is_survey_due(it.acceptor(), partitions.neighbours()));
            let due = Vec::from_iter(due.map(|it| it.id()));
            partitions.queues_mut().surveys().extend(due);
        }
        while self.ids.len() < ROUND_PARTITIONS {
            let Some(id) = partitions.queues_mut().surveys().pop_first() else { break };
            if needs_survey(id, partitions) && !self.ids.contains(&id) {
                self.ids.push(id);
            }
        }
        if !self.ids.is_empty() {
            self.round = self.round.wrapping_add(1);
            self.answered.clear();
            let known = |node| (node, (view.peers().member(node), view.runs().last_of(node)));
            self.expected = self.unanswered(view).map(known).collect();
            (self.ask_at, self.patience) = (view.now(), Duration::ZERO);
        }
    }

    fn ask(&mut self, partitions: &Partitions, traffic: &mut Traffic, view: View) {
        self.patience = (self.patience * 3 / 2).clamp(timeouts::ASK_AGAIN, SLOWEST);
        // A node that is only late would otherwise answer many times over.
        let asked = Vec::from_iter(self.unanswered(view).map(|it| view.peers().member(it)));
        self.ask_at = view.now() + self.patience.max(view.margin(&asked).min(SLOWEST));
        // A replica that has learned of a later floor waits for nobody.
        self.ids.retain(|id| needs_survey(*id, partitions));
        for node in self.unanswered(view) {
            let question = PeerMessage::SurveyWanted { round: self.round, ids: self.ids.clone() };
            traffic.send(node, question, view);
        }
    }
}

/// Tells the sender of `header` what this node holds of `ids`, whatever its own state.
fn answer(
    header: &Header,
    (round, ids): (u32, Vec<PartitionId>),
    partitions: &Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let table = partitions.table();
    let report = |id| Some((id, table.get(id)?.replica().acceptor().report_without_slots()));
    let reports = ids.into_iter().filter_map(report).collect();
    let forgotten = table.forgotten().clone();
    let answer = SurveyAnswer { run_id: header.run_id, round, reports, forgotten };
    traffic.send(header.from.node, PeerMessage::Survey(Box::new(answer)), view);
}

fn has_ended(partitions: &Partitions, view: View) -> bool {
    partitions.disk().is_untrusted() || view.is_stopped()
}

fn needs_survey(id: PartitionId, partitions: &Partitions) -> bool {
    let acceptor = partitions.table().get(id).map(|it| it.replica().acceptor());
    acceptor.is_some_and(|it| it.needs_survey(partitions.neighbours()))
}
