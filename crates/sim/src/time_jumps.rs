//! Jumps of most zones' clocks: the check that no running node follows one, and the operator who accepts one.

use edgeward_node::{LONGEST_TIME_STEP_MS, Now, Ruling, Standstill};
use edgeward_topology::NodeId;

use crate::machine::Input;
use crate::rare::Rare;
use crate::{Cluster, Harm, Nodes, Violation};

impl Cluster {
    /// Has these nodes find that their wall clocks have stepped ahead, as they would after a resume.
    pub fn suspect_standstill(&mut self, nodes: impl Into<Nodes>) -> Result<(), Violation> {
        let ruling = || Input::Ruling(Ruling::StoodStill(Standstill::Suspected));
        nodes.into().iter().try_for_each(|id| self.input(id, ruling()))
    }

    /// Tells the running nodes that the time is so far from the true one, as `edgeward cluster accept-time` does.
    pub fn accept_time(&mut self, error_ms: i64) -> Result<(), Violation> {
        let unix_ms = self.unix_ms().saturating_add_signed(error_ms);
        let ruling = || Input::Ruling(Ruling::TimeIs { unix_ms });
        self.all().iter().try_for_each(|id| self.input(id, ruling()))
    }

    /// Moves every clock by a jump that an operator accepts.
    pub fn jump_time(&mut self, by_ms: i64) -> Result<(), Violation> {
        self.inflict(Harm::ClockJump(by_ms).on(self.all()));
        self.accept_time(self.faults.clock_error_ms(NodeId(0)))
    }

    /// Has the running nodes log the time, which a server does every 20 s.
    pub fn log_time(&mut self) {
        self.all().iter().for_each(|id| self.log_time_at(id));
    }

    /// The same for one node, since each server has its own beat.
    pub fn log_time_at(&mut self, id: NodeId) {
        if let Some(node) = self.process(id).map(|it| &mut it.node) {
            node.log_time(node.view().now());
            self.flush_within(id, 0);
        }
    }

    /// A server logs the time as soon as it has one. Only a jump of most clocks makes that matter.
    pub(crate) fn log_first_time(&mut self, id: NodeId, now: Now) {
        if self.may_jump_most_clocks()
            && let Some(process) = self.process(id).filter(|it| !it.has_logged_time)
        {
            process.has_logged_time = process.node.log_time(now.instant);
        }
    }

    pub(crate) fn before_most_clocks_jump(&mut self) {
        self.nemesis.has_jumped_most_clocks = true;
        self.log_time();
    }

    /// No node follows a jump ahead, whenever it starts. An operator accepts the end of a jump, or of an outage.
    pub(crate) fn check_time(&mut self, id: NodeId, now: Now) -> Result<(), Violation> {
        let (true_ms, has_jumped) = (self.unix_ms(), self.nemesis.has_jumped_most_clocks);
        let accepts_outages = self.plan.accepts_outages;
        let Some(process) = self.process(id) else { return Ok(()) };
        let is_right = |unix_ms: u64| unix_ms.abs_diff(true_ms) <= LONGEST_TIME_STEP_MS;
        let view = process.node.view();
        if !(has_jumped
            || accepts_outages && view.time().vouched_ms(view.now()).is_some_and(is_right))
        {
            return Ok(());
        }
        let is_on_time = view.is_time_agreed() && is_right(view.agreed_ms());
        let is_ahead = view.is_time_agreed() && !is_on_time && view.agreed_ms() > true_ms;
        if std::mem::replace(&mut process.was_on_time, is_on_time) && !is_on_time || is_ahead {
            return Err(Violation::WrongAnswer(format!("{id} followed a jump of the clocks")));
        }
        match view.time().refused_jump(now.instant) {
            Some((_, to_ms)) if is_right(to_ms) => {
                process.node.handle_ruling(now, Ruling::TimeIs { unix_ms: true_ms });
            }
            Some(_) => self.tally.note(Rare::RefusedJump),
            None => {}
        }
        Ok(())
    }
}
