//! What is gone stays gone: no request is given a timer or an old change whose removal was answered before it began.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_node::{Answer, Operation, Request, Response, Ticket};
use edgeward_paxos::PartitionId;
use edgeward_store::feed::Event;
use edgeward_store::{Action, Version, Write, timers};

use super::Violation;
use crate::agenda::Micros;

#[derive(Default)]
pub(crate) struct Removals {
    asked: BTreeMap<Ticket, (Micros, PartitionId, Removes)>,
    /// When each erasure was answered, and the version that it made.
    erased: BTreeMap<PartitionId, Vec<(Micros, Version)>>,
    /// When the removal of each was first answered. No key is ever set twice.
    timers: BTreeMap<Bytes, Micros>,
}

enum Removes {
    Past,
    Timers(Vec<Bytes>),
}

impl Removals {
    pub(crate) fn asked(&mut self, ticket: Ticket, request: &Request, now: Micros) {
        let timer = |action| match action {
            Action::Delete { key } => timers::due_ms(&key).map(|_| key),
            _ => None,
        };
        let removes = match &request.operation {
            Operation::Write { body, .. } => match body.decode() {
                Ok(Write::Erase { .. }) => Removes::Past,
                Ok(Write::Transaction(it)) => {
                    Removes::Timers(it.actions.into_iter().filter_map(timer).collect())
                }
                _ => return,
            },
            Operation::Changes { .. } | Operation::Feed(_) => Removes::Timers(Vec::new()),
            _ => return,
        };
        self.asked.insert(ticket, (now, request.address.id(), removes));
    }

    pub(crate) fn answered(
        &mut self,
        ticket: Ticket,
        response: &Response,
        now: Micros,
    ) -> Result<(), Violation> {
        let (Some((began, id, removes)), Ok(answer)) =
            (self.asked.remove(&ticket), &response.result)
        else {
            return Ok(());
        };
        let is_erased = |id, version| {
            self.erased.get(&id).into_iter().flatten().any(|it| it.0 < began && version < it.1)
        };
        let is_gone = match (answer, removes) {
            (Answer::Written(it), Removes::Past) => {
                self.erased.entry(id).or_default().push((now, it.version));
                false
            }
            (Answer::Written(it), Removes::Timers(keys)) => {
                let is_gone = is_erased(id, it.version);
                for key in keys.into_iter().filter(|_| it.failed_condition.is_none()) {
                    self.timers.entry(key).or_insert(now);
                }
                is_gone
            }
            (Answer::Changes(it), _) => it.changes.iter().any(|it| is_erased(id, it.version)),
            (Answer::Fed(batch), _) => {
                let is_removed = |key| self.timers.get(key).is_some_and(|at| *at < began);
                batch.taken.timers.iter().any(|it| is_removed(&it.1.key))
                    || batch.stretches.iter().any(|(id, _, stretch)| {
                        let mut records = stretch.clone().records().into_iter().flatten();
                        records.any(|it| {
                            matches!(it.event, Event::Change(..) | Event::Page(_))
                                && is_erased(*id, it.point.version)
                        })
                    })
            }
            _ => false,
        };
        let wrong = || format!("request {} was given what had been removed: {answer:?}", ticket.0);
        (!is_gone).then_some(()).ok_or_else(|| Violation::WrongAnswer(wrong()))
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::Address;
    use edgeward_store::{Body, Change, Changes, RequestId, Written};
    use edgeward_topology::NodeId;

    use super::*;

    #[test]
    fn only_a_watch_that_began_before_the_erasure_was_answered_may_be_told_of_the_past() {
        let request = |operation| Request {
            address: Address::root(),
            origin: NodeId(0),
            player: None,
            timeout_ms: 1,
            operation,
        };
        let body = Body::encode(&Write::Erase { even_if_sealed: false }).unwrap();
        let erased = Written { version: Version(5), failed_condition: None, results: Vec::new() };
        let mut removals = Removals::default();
        removals.asked(Ticket(1), &request(Operation::Write { id: RequestId(7), body }), 10);
        removals.answered(Ticket(1), &Response::of(Ok(Answer::Written(erased))), 20).unwrap();
        for (began, version, is_right) in [(15, 4, true), (25, 4, false), (25, 5, true)] {
            removals.asked(
                Ticket(2),
                &request(Operation::Changes { after: Version(0), prefix: Bytes::new() }),
                began,
            );
            let (through, edits) = (Version(version), Vec::new());
            let told = Answer::Changes(Changes {
                changes: vec![Change { version: through, edits }],
                through,
            });
            assert_eq!(removals.answered(Ticket(2), &Response::of(Ok(told)), 30).is_ok(), is_right);
        }
    }
}
