//! What a node tells its shard of its own start, and of its peers'.

use edgeward_cluster::{Instant, View};
use edgeward_paxos::{Gaps, Moment, Neighbours, Sealed, Standing, Succession};
use edgeward_schema::{Header, ReportPage, ReportQuestion};
use edgeward_topology::NodeId;

use crate::background::Background;
use crate::partitions::Partitions;
use crate::reports::{self, Reports};
use crate::traffic::Traffic;

/// The parts of a shard that decide where it may vote after a start.
pub struct Restart<'a> {
    reports: &'a mut Reports,
    background: &'a mut Background,
    partitions: &'a mut Partitions,
    traffic: &'a mut Traffic,
}

impl<'a> Restart<'a> {
    pub(crate) fn new(
        reports: &'a mut Reports,
        background: &'a mut Background,
        partitions: &'a mut Partitions,
        traffic: &'a mut Traffic,
    ) -> Self {
        Self { reports, background, partitions, traffic }
    }

    /// A node that has started wants to know what this one holds of its groups. It may never hear an answer.
    pub fn on_report_wanted(mut self, header: &Header, view: View) {
        if view.is_neighbour(header.from.node) {
            self.neighbours().succession_mut().on_asked(header.from.node, header.run_id);
        }
    }

    /// It has named the runs that have ended since its last that had caught up.
    pub fn on_futile_runs(mut self, header: &Header, runs: &[u32]) {
        self.neighbours().succession_mut().on_futile_runs((header.from.node, header.run_id), runs);
    }

    /// Answers that question, now that the asker's other runs are superseded.
    pub fn report(mut self, header: &Header, question: ReportQuestion, view: View) {
        if self.reports.admit_question(header, question, view) {
            let sightings =
                self.neighbours().succession_mut().on_report(header.from.node, header.run_id);
            reports::send_page(header, question, sightings, self.partitions, self.traffic, view);
        }
    }

    /// Takes a neighbour's answer to that question.
    pub fn on_reports(self, header: &Header, page: ReportPage, view: View) {
        if self.listens_to(header, view)
            && self.reports.on_page(header, page, self.partitions, self.traffic, view)
        {
            self.background.census().on_reported(header.from.node);
        }
    }

    /// Takes what a node's seal shows, to count with the report that follows.
    pub fn on_sealed(self, header: &Header, sealed: Sealed) {
        self.reports.on_sealed(header, sealed);
    }

    /// A node that has reported was still alive at `moment` of the run `run_id`.
    pub fn on_alive(self, header: &Header, (run_id, moment): (u32, Moment), view: View) {
        if self.listens_to(header, view) && run_id == view.runs().own() {
            self.reports.on_alive(header.from, moment, self.partitions);
        }
    }

    /// `run` is the present run of `node`, or `None` if that may have restarted.
    pub fn on_run(mut self, node: NodeId, run: Option<u32>, now: Instant) {
        self.reports.hurry(node, now);
        match run {
            Some(run) => self.neighbours().on_run(node, run),
            None => {
                self.neighbours().on_restart(node);
                // Its votes no longer count, so they are asked for again.
                self.traffic.links_mut().note_dropped(node);
            }
        }
    }

    /// An operator has vouched for this run of `node`.
    pub fn on_vouched(mut self, node: NodeId, run: u32) {
        self.neighbours().on_vouched(node, run);
    }

    /// Stops it waiting for the nodes that do not answer, at the start or later. A disk that `is_new`,
    /// because this very run has made it, also vouches for its mates whatever it lacks.
    pub fn trust_disk(mut self, is_new: bool) {
        self.reports.on_outside_word();
        if is_new { self.neighbours().on_new_disk() } else { self.neighbours().trust() }
    }

    /// Begins the run at its place in a line of sealed ones.
    pub fn inherit(mut self, succession: Succession) {
        *self.neighbours().succession_mut() = succession;
    }

    /// What the seal must hold before any more frames leave, if that has changed. `host_ms` is the host's
    /// clock, unless the run may have been overtaken.
    #[inline]
    pub fn poll_legacy(mut self, host_ms: Option<u64>, view: View) -> Option<Vec<u8>> {
        let succession = self.neighbours().succession_mut();
        // A second start must not make old claims fresh.
        let may_renew = succession.is_fresh() || view.standing() == Standing::Current;
        succession.stamp(host_ms.filter(|_| may_renew));
        succession.poll_legacy()
    }

    /// Notes for the next run where this one has caught up. It looks at no partition.
    pub fn claim(mut self, view: View) {
        let may_claim = !has_one_zone(view) || view.standing() == Standing::Current;
        if may_claim && self.neighbours().succession_mut().has_gaps() {
            let has_taken_all = self.partitions.table().kept_reports().next().is_none();
            let creditors = has_taken_all.then(|| self.background.creditors());
            let lacks = self.partitions.neighbours().clearance().lacks(creditors);
            let (logged, synced) = (self.partitions.disk().last(), self.partitions.disk().synced());
            self.neighbours().succession_mut().claim(lacks, logged.0, synced.0);
        }
    }

    /// Whether a seal stands in for the keepers too. In a cluster of one zone they are the very mates that attest it,
    /// and only a current run makes a claim.
    pub fn inherits_standing(self, view: View) -> bool {
        view.standing() == Standing::Unknown
            && has_one_zone(view)
            && self.partitions.neighbours().clearance().inherited() != Gaps::default()
    }

    /// Whether a node that has just started had better wait for more reports before it serves.
    pub fn awaits_reports(self, view: View) -> bool {
        self.reports.is_worth_waiting_for(self.partitions, view)
    }

    fn listens_to(&self, header: &Header, view: View) -> bool {
        !view.catalog().has_fenced_since(header.catalog_version, header.from.node)
            && !self.partitions.disk().is_untrusted()
            && !view.is_stopped()
    }

    fn neighbours(&mut self) -> &mut Neighbours {
        self.partitions.outbox_mut().neighbours_mut()
    }
}

fn has_one_zone(view: View) -> bool {
    view.topology().zones().iter().all(|zone| zone.id == view.zone() || zone.nodes.is_empty())
}
