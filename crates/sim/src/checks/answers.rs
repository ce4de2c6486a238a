//! A node that stays up answers each request once and in time, and a refusal is the truth.

use std::collections::BTreeMap;

use edgeward_node::{Failure, Fate, Operation, Request, Response, Ticket};
use edgeward_store::RequestId;
use edgeward_topology::NodeId;

use super::Violation;
use crate::agenda::{MS, Micros};

pub(crate) struct Answers {
    /// How late an answer may be, for the driver's own delay.
    slack: Micros,
    owed: BTreeMap<Ticket, Debt>,
    /// When each node's last pause ended.
    excused: BTreeMap<NodeId, Micros>,
    writes: BTreeMap<RequestId, Write>,
}

struct Debt {
    node: NodeId,
    due: Micros,
    timeout: Micros,
    write: Option<RequestId>,
}

#[derive(Default)]
struct Write {
    /// When each attempt that has not been refused began.
    attempts: BTreeMap<Ticket, Micros>,
    committed_at: Option<Micros>,
}

impl Answers {
    pub(super) fn new(flush_window: Micros) -> Self {
        let (owed, excused, writes) = Default::default();
        Self { slack: flush_window + MS, owed, excused, writes }
    }

    pub(crate) fn asked(&mut self, node: NodeId, ticket: Ticket, request: &Request, now: Micros) {
        let write =
            if let Operation::Write { id, .. } = request.operation { Some(id) } else { None };
        // The cluster's own writes have that ID too.
        let write = write.filter(|id| *id != RequestId::REPEATABLE);
        if let Some(id) = write {
            self.writes.entry(id).or_default().attempts.insert(ticket, now);
        }
        let timeout = Micros::from(request.timeout_ms) * MS;
        self.owed.insert(ticket, Debt { node, due: now + timeout, timeout, write });
    }

    pub(crate) fn answered(
        &mut self,
        node: NodeId,
        ticket: Ticket,
        response: &Response,
        now: Micros,
    ) -> Result<(), Violation> {
        let Some(debt) = self.owed.remove(&ticket).filter(|debt| debt.node == node) else {
            return Err(Violation::Unanswered(format!("{node} did not owe request {}", ticket.0)));
        };
        self.check_time(ticket, &debt, now)?;
        // A rejection is the partition's own verdict, and is reached by committing the request.
        if let (Some(id), Err(failure)) = (debt.write, &response.result)
            && failure.fate() != Fate::Unknown
            && !matches!(failure, Failure::Rejected(_))
        {
            self.writes.entry(id).or_default().attempts.remove(&ticket);
        }
        Ok(())
    }

    /// A paused node cannot take up a request, let alone answer it, before `until`.
    pub(crate) fn excuse(&mut self, node: NodeId, until: Micros) {
        self.excused.insert(node, until);
    }

    /// Releases a node that has died from what it owed, and returns that.
    pub(crate) fn forgive(&mut self, node: NodeId) -> Vec<Ticket> {
        self.owed.extract_if(.., |_, debt| debt.node == node).map(|(ticket, _)| ticket).collect()
    }

    /// For a node that says that it may be stopped.
    pub(crate) fn owes_nothing(&self, node: NodeId) -> Result<(), Violation> {
        self.owed.iter().find(|(_, debt)| debt.node == node).map_or(Ok(()), |(ticket, _)| {
            Err(Violation::Unanswered(format!("{node} stopped, owing request {}", ticket.0)))
        })
    }

    /// Says whether this is the request's first slot.
    pub(super) fn committed(&mut self, id: RequestId, now: Micros) -> bool {
        let Some(write) = self.writes.get_mut(&id) else { return true };
        let is_first = write.committed_at.is_none();
        write.committed_at.get_or_insert(now);
        is_first
    }

    pub(crate) fn finish(&self, now: Micros) -> Result<(), Violation> {
        self.owed.iter().try_for_each(|(ticket, debt)| self.check_time(*ticket, debt, now))?;
        for (id, write) in &self.writes {
            if let Some(at) = write.committed_at
                && !write.attempts.values().any(|began| *began <= at)
            {
                return Err(Violation::RefusedButCommitted(format!("{id:?}, at {at} µs")));
            }
        }
        Ok(())
    }

    fn check_time(&self, ticket: Ticket, debt: &Debt, now: Micros) -> Result<(), Violation> {
        let excused = self.excused.get(&debt.node).map_or(0, |at| at.saturating_add(debt.timeout));
        match now.saturating_sub(debt.due.max(excused)) {
            late if late <= self.slack => Ok(()),
            late => Err(Violation::Unanswered(format!(
                "{} was {late} µs late with request {}",
                debt.node, ticket.0
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::Address;
    use edgeward_store::{Body, Write};

    use super::*;

    const NODE: NodeId = NodeId(0);
    const TICKET: Ticket = Ticket(1);
    const ID: RequestId = RequestId(7);

    /// A write that was sent at zero, and is due after 100 ms.
    fn asked() -> Answers {
        let body = Body::encode(&Write::DeletePartition).unwrap();
        let (address, operation) = (Address::root(), Operation::Write { id: ID, body });
        let request = Request { address, origin: NODE, player: None, timeout_ms: 100, operation };
        let mut answers = Answers::new(0);
        answers.asked(NODE, TICKET, &request, 0);
        answers
    }

    fn fail(answers: &mut Answers, failure: Failure, now: Micros) -> Result<(), Violation> {
        answers.answered(NODE, TICKET, &Response::of(Err(failure)), now)
    }

    #[test]
    fn an_answer_comes_once_and_in_time() {
        let mut answers = asked();
        assert!(answers.finish(200 * MS).is_err() && answers.owes_nothing(NODE).is_err());
        assert!(fail(&mut asked(), Failure::TimedOut, 200 * MS).is_err());
        assert_eq!(fail(&mut answers, Failure::TimedOut, 100 * MS), Ok(()));
        assert!(fail(&mut answers, Failure::TimedOut, 100 * MS).is_err());
    }

    #[test]
    fn only_a_write_of_unknown_fate_may_commit_after_it_failed() {
        let commit_after = |failure| {
            let mut answers = asked();
            fail(&mut answers, failure, MS)?;
            answers.committed(ID, 2 * MS);
            answers.finish(3 * MS)
        };
        assert_eq!(commit_after(Failure::TimedOut), Ok(()));
        let refused = commit_after(Failure::Overloaded);
        assert!(matches!(refused, Err(Violation::RefusedButCommitted(_))), "{refused:?}");
    }
}
