//! Which run of each peer is the present one.
//!
//! **The rule: a vote counts only while no later run of its voter is known, and whoever knows of a run
//! of a neighbour says so before its own next vote.** A node that restarts on an old disk asks its
//! group what it holds. If one of its last votes is still on its way, or waits for a quorum, the group
//! may hold nothing of that yet. A neighbour that voted afterwards would then complete a quorum of which
//! it is the only member to remember.
//!
//! Runs have random IDs, and neither a clock nor an old disk can put them in order. So a node that has
//! heard of two runs of one peer counts neither, until one of them has answered a new question.
//!
//! **That run *supersedes* the others for good, and only then does a neighbour report to it.** One of them may be only frozen,
//! while a copy of its volume runs, and would thaw without what the copy has voted for. From level 4 a reporter syncs
//! that before it reports, passes it on with its votes, and tells a superseded run to stop.

mod known;
mod questions;

use std::collections::{BTreeMap, BTreeSet};

use edgeward_schema::{
    Catalog, Header, Level, LogRecord, PeerMessage, PeerRuns, Position, SYSTEM_KEYSPACE,
};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

use self::known::Known;
use self::questions::Questions;
use crate::output::{Output, Outputs};
use crate::time::Instant;
use crate::timeouts;

/// The most of its own earlier runs that a run passes from one neighbour to another.
const PREDECESSORS_KEPT: usize = 16;

/// The runs that a node has heard of.
pub struct Runs {
    own: u32,
    peers: BTreeMap<NodeId, Peer>,
    /// Changes whenever a run is heard of that is to be passed on. It starts from the ID of this run.
    version: u32,
    /// Whether some keyspace has one member in each of several zones, so that every peer is a neighbour.
    spans_zones: bool,
    /// Whether it has had a report from another zone, and so passes on every run that it knows of.
    passes_on_all: bool,
    /// Whether the cluster's level lets it log and say which runs are superseded.
    records_ends: bool,
    /// The runs that its neighbours say this one has superseded.
    predecessors: BTreeSet<u32>,
    questions: Questions,
    /// This node, once an operator has vouched for its run.
    vouched: Option<NodeId>,
}

#[derive(Default)]
struct Peer {
    runs: Known,
    /// Whether its runs are passed on: it is a neighbour, or has asked this zone for reports.
    is_near: bool,
    /// Whether they are logged, as a neighbour's are. Only those can share a group with this node.
    is_logged: bool,
    ask_at: Instant,
    dismiss_at: Instant,
    /// The version of the peer's own list that this node took in last.
    taken: u32,
    /// The version of this node's list that the peer's present run has taken in.
    told: Option<u32>,
    /// Those of this run's predecessors that it has named.
    named: BTreeSet<u32>,
}

impl Runs {
    /// The ID of this node's run.
    pub fn own(&self) -> u32 {
        self.own
    }

    /// Whether the votes in a frame may be counted.
    #[inline]
    pub fn counts(&self, header: &Header) -> bool {
        self.peers.get(&header.from.node).is_some_and(|it| it.runs.counts(header.run_id))
    }

    /// Whether two runs of `node` have been heard of, and neither has shown that it is the present one.
    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|it| it.runs.possible().len() > 1)
    }

    /// What a frame for `to` says in [`Header::runs_taken`].
    pub fn taken_from(&self, to: NodeId) -> u32 {
        self.peers.get(&to).map_or(0, |peer| peer.taken)
    }

    /// What must go before these `messages` for `to`, in the same frame.
    pub fn news_for(&self, to: NodeId, messages: &[PeerMessage]) -> Vec<PeerMessage> {
        let (mut news, mut ended) = (Vec::new(), Vec::new());
        if self.peers.get(&to).is_none_or(|peer| peer.told != Some(self.version))
            && messages.iter().any(PeerMessage::is_testimony)
        {
            let near = self.peers.iter().filter(|(_, peer)| peer.is_near || self.passes_on_all);
            let runs =
                near.flat_map(|(node, it)| it.runs.possible().iter().map(|run| (*node, *run)));
            let runs = runs.chain(self.vouched.map(|me| (me, self.own)));
            news.push(PeerMessage::Runs { version: self.version, runs: runs.collect() });
            let logged = self.peers.iter().filter(|(_, peer)| peer.is_logged);
            ended
                .extend(logged.flat_map(|(node, it)| it.runs.last_ended().map(|run| (*node, run))));
        }
        let asks = || messages.iter().any(|it| matches!(it, PeerMessage::AliveWanted(_)));
        let own = Vec::from_iter(self.predecessors.iter().copied().filter(|_| asks()));
        if self.records_ends && !(ended.is_empty() && own.is_empty()) {
            news.push(PeerMessage::Superseded { peers: ended, own });
        }
        news
    }

    /// The runs of this node that `peer` has said are superseded, if the level lets it say so.
    pub fn predecessors_by(&self, peer: NodeId) -> Option<BTreeSet<u32>> {
        self.peers.get(&peer).filter(|_| self.records_ends).map(|it| it.named.clone())
    }

    pub(crate) fn new(own: u32) -> Self {
        let (peers, predecessors, questions) = Default::default();
        let (spans_zones, passes_on_all, records_ends) = (false, false, false);
        let version = own;
        Self {
            own,
            peers,
            version,
            spans_zones,
            passes_on_all,
            records_ends,
            predecessors,
            questions,
            vouched: None,
        }
    }

    /// From now on its list names this run too, so that a leader knows of the word before it counts a vote.
    pub(crate) fn on_vouched(&mut self, me: NodeId) {
        if self.vouched.replace(me).is_none() {
            self.version = self.version.wrapping_add(1);
        }
    }

    /// Takes what an earlier run has logged of one peer, oldest first.
    pub(crate) fn restore(&mut self, saved: &PeerRuns) {
        let peer = Peer { runs: Known::restored(saved), is_logged: true, ..Peer::default() };
        self.peers.insert(saved.node, peer);
    }

    /// What a checkpoint must save.
    pub(crate) fn all(&self) -> Vec<PeerRuns> {
        let logged = self.peers.iter().filter(|(_, peer)| peer.is_logged && self.records_ends);
        logged.map(|(node, peer)| peer.runs.record(*node)).collect()
    }

    pub(crate) fn spans_zones(&self) -> bool {
        self.spans_zones
    }

    pub(crate) fn on_catalog(&mut self, catalog: &Catalog) {
        let system = catalog.keyspace(SYSTEM_KEYSPACE);
        let mut all = catalog.keyspaces.values().chain(system.as_deref());
        self.spans_zones |= all.any(|it| it.tolerance.f_d == 0 && it.tolerance.f_z > 0);
        for (node, peer) in &mut self.peers {
            peer.is_logged &= !catalog.topology.is_removed(*node);
        }
        if catalog.level >= Level::FOURTH && !std::mem::replace(&mut self.records_ends, true) {
            self.version = self.version.wrapping_add(1);
            for (node, _) in self.peers.iter().filter(|(_, peer)| peer.is_logged) {
                self.questions.note_change(*node);
            }
        }
    }

    /// Whether the frame is from a run that has been superseded, so that nothing in it may be read.
    #[inline]
    pub(crate) fn has_ended(&self, header: &Header) -> bool {
        self.peers.get(&header.from.node).is_some_and(|it| it.runs.has_ended(header.run_id))
    }

    /// What to tell the sender of a frame that is not read, unless it has just been told.
    ///
    /// Below level 4 a run exits only for a second watermark with a later boot. A successor on another disk
    /// leaves none, so one follows the true `watermark`, by which alone the run judges its disk.
    pub(crate) fn dismissal(
        &mut self,
        header: &Header,
        watermark: PeerMessage,
        now: Instant,
    ) -> Vec<PeerMessage> {
        let (has_ended, node, run_id) = (self.has_ended(header), header.from.node, header.run_id);
        let peer = self.peers.entry(node).or_default();
        if now < peer.dismiss_at {
            return Vec::new();
        }
        peer.dismiss_at = now + timeouts::ASK_AGAIN;
        let position = Position { boot: header.position.boot.saturating_add(1), ..header.position };
        match (has_ended, self.records_ends) {
            (false, _) => vec![watermark],
            (true, false) => vec![watermark, PeerMessage::Watermark { run_id, position }],
            (true, true) => {
                vec![PeerMessage::Superseded { peers: vec![(node, run_id)], own: Vec::new() }]
            }
        }
    }

    /// A peer has been heard from, by a frame that may be read.
    pub(crate) fn on_header(
        &mut self,
        header: &Header,
        is_near: bool,
        now: Instant,
        outputs: &mut Outputs,
    ) {
        let (node, run) = (header.from.node, header.run_id);
        self.on_run((node, run), is_near, outputs);
        let peer = self.peers.get_mut(&node).expect("it has just been heard of");
        let is_news = peer.runs.admit(header) | (is_near && !peer.is_logged);
        peer.is_logged |= is_near;
        if peer.runs.counts(run) {
            peer.told = Some(header.runs_taken);
        }
        if !peer.runs.is_settled_on(run) && now >= peer.ask_at {
            peer.ask_at = now + timeouts::ASK_AGAIN;
            let (run_id, question) = (self.own, peer.runs.question());
            outputs.send(node, PeerMessage::RunWanted { run_id, question });
        }
        if is_news {
            self.note_change(node);
        }
    }

    /// The sender wants a report or a sign of life, so from now on its runs are passed on like a neighbour's.
    pub(crate) fn on_question(
        &mut self,
        header: &Header,
        question: PeerMessage,
        out: &mut Outputs,
    ) {
        self.on_run((header.from.node, header.run_id), true, out);
        self.questions.hold(header, question);
    }

    /// Logs what has changed, and returns the questions that may be answered now. The log ends at `last`.
    pub(crate) fn take_due_questions(
        &mut self,
        (last, synced): (Lsn, Lsn),
        outputs: &mut Outputs,
    ) -> Vec<(Header, PeerMessage)> {
        let runs = |node| &self.peers[&node].runs;
        let changed = self.questions.take_changes(Lsn(last.0 + 1));
        if !changed.is_empty() {
            outputs.log(LogRecord::Runs(changed.iter().map(|it| runs(*it).record(*it)).collect()));
        }
        self.questions.take_due(synced, |Header { from, run_id, .. }| {
            !self.peers[&from.node].is_logged || runs(from.node).has_superseded_all(*run_id)
        })
    }

    /// A node of another zone has reported. A debt to it is covered by no promise of its earlier runs, and
    /// the runs that it tells of may be ones that this node's whole zone has forgotten.
    pub(crate) fn on_far_report(&mut self) {
        if !std::mem::replace(&mut self.passes_on_all, true) {
            self.version = self.version.wrapping_add(1);
        }
    }

    /// Takes a version of the list of `from`, with whether each run in it is a neighbour's.
    pub(crate) fn on_list(
        &mut self,
        (from, version): (NodeId, u32),
        runs: Vec<((NodeId, u32), bool)>,
        outputs: &mut Outputs,
    ) {
        for ((node, run), is_near) in runs {
            match node == from {
                true => outputs.push(Output::Vouched(node, run)),
                false => self.on_run((node, run), is_near, outputs),
            }
        }
        self.peers.entry(from).or_default().taken = version;
    }

    /// A neighbour, `from`, says that this run has superseded `run`.
    pub(crate) fn on_predecessor(&mut self, from: NodeId, run: u32) {
        if self.predecessors.len() < PREDECESSORS_KEPT {
            self.predecessors.insert(run);
        }
        if self.predecessors.contains(&run) {
            self.peers.entry(from).or_default().named.insert(run);
        }
    }

    /// This run of `node` is superseded. Only the word of its successor is logged and passed on.
    pub(crate) fn on_ended(&mut self, (node, run): (NodeId, u32), by: NodeId, out: &mut Outputs) {
        let runs = &mut self.peers.entry(node).or_default().runs;
        if runs.counts(run) {
            out.push(Output::Restarted(node));
        }
        if by != node {
            runs.hear_of_end(run);
        } else if runs.end(run) {
            self.note_change(node);
        }
    }

    /// The sender was alive after the question was put, so the other runs were earlier ones.
    pub(crate) fn on_answer(&mut self, header: &Header, question: u32, outputs: &mut Outputs) {
        let (node, run) = (header.from.node, header.run_id);
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let (has_counted, logged) = (peer.runs.counts(run), peer.runs.record(node));
        peer.runs.settle_on(run, question);
        if peer.runs.counts(run) && !has_counted {
            outputs.push(Output::Run(node, run));
        }
        if peer.runs.record(node) != logged {
            self.note_change(node);
        }
    }

    /// `node` has had this run.
    fn on_run(&mut self, (node, run): (NodeId, u32), is_near: bool, out: &mut Outputs) {
        let peer = self.peers.entry(node).or_default();
        // It may have been heard of before the catalog listed it.
        if is_near && !std::mem::replace(&mut peer.is_near, true) {
            self.version = self.version.wrapping_add(1);
        }
        if peer.runs.hear_of(run) {
            let is_first = peer.runs.counts(run);
            out.push(if is_first { Output::Run(node, run) } else { Output::Restarted(node) });
            (peer.ask_at, peer.told) = (Instant::default(), None);
            self.version = self.version.wrapping_add((peer.is_near || self.passes_on_all).into());
        }
    }

    fn note_change(&mut self, node: NodeId) {
        let peer = &self.peers[&node];
        if self.records_ends && peer.is_logged {
            self.questions.note_change(node);
            self.version =
                self.version.wrapping_add(peer.runs.last_ended().next().is_some().into());
        }
    }
}
