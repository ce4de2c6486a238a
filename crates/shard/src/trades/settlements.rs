//! Ends the holds of an attempt as its decider says, and then its decision.
//!
//! A settlement that meets any failure just stops. The leaders that still have something begin another.

use std::collections::BTreeMap;

use edgeward_cluster::{View, timeouts};
use edgeward_partition::RequestKey;
use edgeward_schema::trade::Leftover;
use edgeward_schema::{Address, Answer, Failure, Operation, Request, Response};
use edgeward_store::{ActionResult, Body, Rejection, RequestId, TradeStep, Written};
use edgeward_topology::NodeId;

use crate::requests::TradeAsker;
use crate::traffic::Traffic;

#[derive(Default)]
pub(super) struct Settlements {
    under_way: BTreeMap<u64, Settlement>,
    last_number: u64,
}

struct Settlement {
    leftover: Leftover,
    unanswered: usize,
    /// The call that waits for every holder to commit, and its result.
    call: Option<(RequestKey, Written)>,
}

impl Settlements {
    /// Takes on what a leader has found, if there is room.
    pub(super) fn adopt(&mut self, leftover: Leftover, traffic: &mut Traffic, view: View) {
        if traffic.requests().has_room(view.settings().memory.requests()) {
            self.begin(leftover, None, traffic, view);
        }
    }

    pub(super) fn begin(
        &mut self,
        leftover: Leftover,
        call: Option<(RequestKey, Written)>,
        traffic: &mut Traffic,
        view: View,
    ) {
        self.last_number += 1;
        let asker = TradeAsker::Settlement(self.last_number);
        let (asked, step) = match leftover.is_committed {
            true => (&leftover.holders[..], TradeStep::Commit),
            false => (std::slice::from_ref(&leftover.decider), TradeStep::Inquire),
        };
        for address in asked {
            send(asker, address.clone(), (leftover.attempt, step.clone()), traffic, view);
        }
        let unanswered = asked.len();
        self.under_way.insert(self.last_number, Settlement { leftover, unanswered, call });
    }

    pub(super) fn on_answer(
        &mut self,
        number: u64,
        result: Result<Answer, Failure>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(Settlement { leftover, unanswered, call }) = self.under_way.remove(&number) else {
            return;
        };
        match result {
            Err(failure) if !shows_nothing_is_left(&failure) => {
                if let Some((key, _)) = call {
                    traffic.fail(key, Failure::TimedOut, view);
                }
            }
            _ if unanswered > 1 => {
                let unanswered = unanswered - 1;
                self.under_way.insert(number, Settlement { leftover, unanswered, call });
            }
            _ if leftover.is_committed && !leftover.are_all => {}
            _ if leftover.is_committed => {
                let clear = (leftover.attempt, TradeStep::Clear);
                send(TradeAsker::Nobody, leftover.decider, clear, traffic, view);
                if let Some((key, written)) = call {
                    traffic.finish(key, Response::of(Ok(Answer::Written(written))), view);
                }
            }
            Ok(Answer::Written(it)) if it.results == [ActionResult::Committed] => {
                self.begin(Leftover { is_committed: true, ..leftover }, None, traffic, view);
            }
            // That a name has no partition now is no fence.
            Ok(_) | Err(Failure::NoSuchPartition) => {}
            Err(_) => release(leftover.attempt, leftover.holders, traffic, view),
        }
    }
}

pub(super) fn release(
    attempt: RequestId,
    holders: Vec<Address>,
    traffic: &mut Traffic,
    view: View,
) {
    for address in holders {
        send(TradeAsker::Nobody, address, (attempt, TradeStep::Release), traffic, view);
    }
}

/// Whether the partition has no hold or decision of the attempt, and never will. One that has either cannot retire.
pub(super) fn shows_nothing_is_left(failure: &Failure) -> bool {
    use Rejection::{Abandoned, Finished, RequestIdExpired};
    matches!(
        failure,
        Failure::Rejected(Abandoned | Finished | RequestIdExpired)
            | Failure::Finished
            | Failure::NoSuchPartition
    )
}

fn send(
    asker: TradeAsker,
    address: Address,
    (id, step): (RequestId, TradeStep),
    traffic: &mut Traffic,
    view: View,
) {
    // An inquiry must leave its fence, even if it has to create the decider for that.
    let origin = if step == TradeStep::Inquire { view.me().node } else { NodeId::NOBODY };
    let operation = Operation::Write { id, body: Body::of_trade(None, step) };
    let request =
        Request { address, origin, player: None, timeout_ms: timeouts::OWN_REQUEST_MS, operation };
    traffic.requests_mut().ask_for_trade(asker, request, view.now());
}
