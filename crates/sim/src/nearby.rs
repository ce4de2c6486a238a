//! Drives each process's [`Nearby`] as a server does, and tells the checks what its answers claim.

use std::ops::Range;

use edgeward_nearby::{Nearby, Output, Setting};
use edgeward_node::{
    Answer, Client, Failure, Node, Now, Operation, Phase, Recent, Request, Response, Ticket,
};
use edgeward_topology::NodeId;

use crate::agenda::{MS, Micros};
use crate::{Rare, Tally, Violation};

/// Added to a question's number, this gives its ticket.
const QUESTIONS: u64 = 1 << 62;

/// What stands between a node and its clients.
pub(crate) struct Front {
    me: NodeId,
    nearby: Nearby<Ticket>,
}

impl Front {
    pub(crate) fn new(me: NodeId, most_bytes: usize) -> Self {
        Self { me, nearby: Nearby::new(most_bytes) }
    }

    pub(crate) fn submit(&mut self, ticket: Ticket, request: Request, node: &mut Node, now: Now) {
        let Operation::Recent(it) = request.operation else {
            return node.handle_requests(now, Client::LOCAL, vec![(ticket, request)]);
        };
        let at = self.setting(node, now);
        self.nearby.on_read(ticket, Client::LOCAL, request.address, *it, at);
    }

    /// The next answer to a client. It sets `has_asked` if it gives the node a request, which needs another flush.
    pub(crate) fn poll_response(
        &mut self,
        node: &mut Node,
        now: Now,
        has_asked: &mut bool,
    ) -> Option<(Ticket, Response)> {
        self.nearby.on_time(self.setting(node, now));
        loop {
            match self.nearby.poll() {
                Some(Output::Answer(ticket, response)) => return Some((ticket, response)),
                Some(Output::Ask(number, client, request)) => {
                    *has_asked = true;
                    node.handle_requests(now, client, vec![(Ticket(QUESTIONS + number), request)]);
                }
                None => match node.poll_response()? {
                    (Ticket(ticket @ QUESTIONS..), response, _) => {
                        let at = self.setting(node, now);
                        self.nearby.on_response(ticket - QUESTIONS, &response, at);
                    }
                    (ticket, response, _) => return Some((ticket, response)),
                },
            }
        }
    }

    pub(crate) fn next_due_us(&self) -> u64 {
        self.nearby.next_due_us().unwrap_or(u64::MAX)
    }

    fn setting<'a>(&self, node: &'a Node, now: Now) -> Setting<'a> {
        let is_serving = *node.phase() == Phase::Serving;
        Setting { now_us: now.instant.0, me: self.me, catalog: node.catalog(), is_serving }
    }
}

/// A linearizable read that the checks can judge in place of one that may be old.
pub(crate) struct Claim {
    pub(crate) span: Range<Micros>,
    pub(crate) operation: Operation,
    pub(crate) result: Result<Answer, Failure>,
}

/// An answer of some age claims to be that of a linearizable read which began so much earlier.
pub(crate) fn claim(
    (Recent { read, max_age_ms, at_least }, span): (&Recent, Range<Micros>),
    result: &Result<Answer, Failure>,
    tally: &mut Tally,
) -> Result<Claim, Violation> {
    let operation = Operation::Read(read.clone());
    let (found, age_ms) = match result {
        Ok(Answer::Recent(found, age_ms))
            if found.version >= *at_least && max_age_ms.is_none_or(|it| *age_ms <= it) =>
        {
            (found, *age_ms)
        }
        // Clients ask only for versions that they have seen.
        Ok(_) | Err(Failure::NoSuchVersion(..)) => {
            let why =
                format!("{read:?} within {max_age_ms:?} ms, from {at_least:?} gave {result:?}");
            return Err(Violation::WrongAnswer(why));
        }
        Err(_) => return Ok(Claim { span, operation, result: result.clone() }),
    };
    match age_ms {
        0 => {}
        Recent::UNKNOWN_AGE => tally.note(Rare::ReadByVersion),
        _ => tally.note(Rare::ReadNearby),
    }
    let span = span.start.saturating_sub(Micros::from(age_ms) * MS)..span.end;
    Ok(Claim { span, operation, result: Ok(Answer::Found((**found).clone())) })
}
