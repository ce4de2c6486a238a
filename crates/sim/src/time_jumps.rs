//! Jumps of most zones' clocks: the check that no running node follows one, and the operator who accepts one.

use edgeward_node::{LONGEST_TIME_STEP_MS, Now, Ruling};
use edgeward_topology::NodeId;

use crate::machine::Input;
use crate::rare::Rare;
use crate::{Cluster, Harm, Violation};

impl Cluster {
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
        for id in self.all().iter() {
            if let Some(node) = self.process(id).map(|it| &mut it.node) {
                node.log_time(node.view().now());
                self.flush_within(id, 0);
            }
        }
    }

    pub(crate) fn before_most_clocks_jump(&mut self) {
        self.nemesis.has_jumped_most_clocks = true;
        self.log_time();
    }

    /// Nodes that all start during a jump may follow it, and an operator then accepts its end.
    pub(crate) fn check_time(&mut self, id: NodeId, now: Now) -> Result<(), Violation> {
        let (true_ms, has_jumped) = (self.unix_ms(), self.nemesis.has_jumped_most_clocks);
        let Some(process) = self.process(id).filter(|_| has_jumped) else { return Ok(()) };
        let is_right = |unix_ms: u64| unix_ms.abs_diff(true_ms) <= LONGEST_TIME_STEP_MS;
        let view = process.node.view();
        let is_on_time = view.is_time_agreed() && is_right(view.agreed_ms());
        if std::mem::replace(&mut process.was_on_time, is_on_time) && !is_on_time {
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
