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

use std::collections::BTreeMap;

use edgeward_schema::{Catalog, Header, PeerMessage, SYSTEM_KEYSPACE};
use edgeward_topology::NodeId;

use crate::output::{Output, Outputs};
use crate::time::Instant;
use crate::timeouts;

/// For each peer. One that was forgotten costs another question when it is heard of again.
const RUNS_KEPT: usize = 8;

/// The runs that a node has heard of.
pub struct Runs {
    own: u32,
    peers: BTreeMap<NodeId, Known>,
    /// Changes whenever a run is heard of that is to be passed on. It starts from the ID of this run.
    version: u32,
    /// Whether some keyspace has one member in each of several zones, so that every peer is a neighbour.
    spans_zones: bool,
    /// Whether it has had a report from another zone, and so passes on every run that it knows of.
    passes_on_all: bool,
}

#[derive(Default)]
struct Known {
    /// Whether its runs are passed on: it is a neighbour, or has asked this zone for reports.
    is_near: bool,
    /// Those that may be the present one.
    possible: Vec<u32>,
    ended: Vec<u32>,
    /// Raised whenever `possible` grows, so that only a later answer settles it.
    question: u32,
    ask_at: Instant,
    /// The version of the peer's own list that this node took in last.
    taken: u32,
    /// The version of this node's list that the peer's present run has taken in.
    told: Option<u32>,
}

impl Runs {
    /// The ID of this node's run.
    pub fn own(&self) -> u32 {
        self.own
    }

    /// Whether the votes in a frame may be counted.
    #[inline]
    pub fn counts(&self, header: &Header) -> bool {
        self.peers.get(&header.from.node).is_some_and(|it| it.possible == [header.run_id])
    }

    /// Whether two runs of `node` have been heard of, and neither has shown that it is the present one.
    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|it| it.possible.len() > 1)
    }

    /// What a frame for `to` says in [`Header::runs_taken`].
    pub fn taken_from(&self, to: NodeId) -> u32 {
        self.peers.get(&to).map_or(0, |known| known.taken)
    }

    /// What must go with every vote for `to`, if it may not have had it yet.
    pub fn news_for(&self, to: NodeId) -> Option<PeerMessage> {
        if self.peers.get(&to).is_some_and(|known| known.told == Some(self.version)) {
            return None;
        }
        let near = self.peers.iter().filter(|(_, known)| known.is_near || self.passes_on_all);
        let runs = near.flat_map(|(node, known)| known.possible.iter().map(|run| (*node, *run)));
        Some(PeerMessage::Runs { version: self.version, runs: runs.collect() })
    }

    pub(crate) fn new(own: u32) -> Self {
        Self { own, peers: BTreeMap::new(), version: own, spans_zones: false, passes_on_all: false }
    }

    pub(crate) fn spans_zones(&self) -> bool {
        self.spans_zones
    }

    pub(crate) fn on_catalog(&mut self, catalog: &Catalog) {
        let system = catalog.keyspace(SYSTEM_KEYSPACE);
        let mut all = catalog.keyspaces.values().chain(system.as_deref());
        self.spans_zones |= all.any(|it| it.tolerance.f_d == 0 && it.tolerance.f_z > 0);
    }

    /// A peer has been heard from, by a frame that may be read.
    pub(crate) fn on_header(
        &mut self,
        header: &Header,
        is_near: bool,
        now: Instant,
        outputs: &mut Outputs,
    ) {
        let node = header.from.node;
        // Two processes may have claimed the name at once, so a run that speaks is asked again.
        self.peers.entry(node).or_default().ended.retain(|run| *run != header.run_id);
        self.on_run((node, header.run_id), is_near, outputs);
        let known = self.peers.get_mut(&node).expect("it has just been heard of");
        if known.possible == [header.run_id] {
            known.told = Some(header.runs_taken);
        } else if known.possible.len() > 1 && now >= known.ask_at {
            known.ask_at = now + timeouts::ASK_AGAIN;
            let (run_id, question) = (self.own, known.question);
            outputs.send(node, PeerMessage::RunWanted { run_id, question });
        }
    }

    /// The sender wants a report, so from now on its runs are passed on like a neighbour's.
    pub(crate) fn on_report_wanted(&mut self, header: &Header, outputs: &mut Outputs) {
        self.on_run((header.from.node, header.run_id), true, outputs);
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
        runs.into_iter().for_each(|(run, is_near)| self.on_run(run, is_near, outputs));
        self.peers.entry(from).or_default().taken = version;
    }

    /// `node` has had this run.
    fn on_run(&mut self, (node, run): (NodeId, u32), is_near: bool, out: &mut Outputs) {
        let known = self.peers.entry(node).or_default();
        // It may have been heard of before the catalog listed it.
        if is_near && !std::mem::replace(&mut known.is_near, true) {
            self.version = self.version.wrapping_add(1);
        }
        if known.possible.contains(&run) || known.ended.contains(&run) {
            return;
        }
        let is_passed_on = known.is_near || self.passes_on_all;
        let is_first = known.possible.is_empty();
        out.push(if is_first { Output::Run(node, run) } else { Output::Restarted(node) });
        keep(&mut known.possible, run);
        (known.question, known.ask_at) = (known.question + 1, Instant::default());
        known.told = None;
        self.version = self.version.wrapping_add(is_passed_on.into());
    }

    /// The sender was alive after the question was put, so the other runs were earlier ones.
    pub(crate) fn on_answer(&mut self, header: &Header, question: u32, outputs: &mut Outputs) {
        let (node, run) = (header.from.node, header.run_id);
        let Some(known) = self.peers.get_mut(&node) else { return };
        if known.question == question && known.possible.len() > 1 && known.possible.contains(&run) {
            for other in std::mem::replace(&mut known.possible, vec![run]) {
                if other != run {
                    keep(&mut known.ended, other);
                }
            }
            outputs.push(Output::Run(node, run));
        }
    }
}

fn keep(runs: &mut Vec<u32>, run: u32) {
    if runs.len() == RUNS_KEPT {
        runs.remove(0);
    }
    runs.push(run);
}
