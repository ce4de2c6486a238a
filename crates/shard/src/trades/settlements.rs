//! Ends the holds of an attempt as its decider says, then its decision, and then the holders' records.
//! If the decider cannot say, the holders follow any one of them that has committed.
//!
//! A settlement that meets any failure just stops. The leaders that still have something begin another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms, timeouts, zone_disks};
use edgeward_partition::RequestKey;
use edgeward_schema::trade::{Leftover, Standing};
use edgeward_schema::{Address, Answer, Failure, Level, Operation, Request, Response};
use edgeward_store::{
    ActionResult, Body, CommitRecord, Party, Rejection, RequestId, TradeStep, Written,
};
use edgeward_topology::NodeId;

use super::backoff;
use crate::requests::TradeAsker;
use crate::traffic::Traffic;

/// What a leader that stays would give a coordinator.
const SUSPECTED_FOR: Duration = ms(1000);
/// Any more are left to the next leader.
const MOST_SUSPECTS: usize = 4096;

#[derive(Default)]
pub(super) struct Settlements {
    /// What leaders have found as they ended, each with when to take it on.
    suspects: VecDeque<(Instant, Leftover)>,
    /// By a number that each round of questions has to itself.
    under_way: BTreeMap<u64, Settlement>,
    last_number: u64,
}

struct Settlement {
    leftover: Leftover,
    round: Round,
    unanswered: usize,
    /// What the holders have answered, by their places.
    records: BTreeMap<usize, CommitRecord>,
    call: Option<WaitingCall>,
}

#[derive(Clone, Copy)]
enum Round {
    Inquiring,
    Polling,
    Committing,
    Concluding,
}

/// A client's call that waits for every holder to commit.
pub(super) struct WaitingCall {
    key: RequestKey,
    written: Written,
    /// The places of the holders whose parts write.
    writers: Vec<usize>,
}

impl WaitingCall {
    pub(super) fn new(key: RequestKey, written: Written, writers: Vec<usize>) -> Self {
        Self { key, written, writers }
    }

    /// A holder that has no record was settled by somebody else, so only the decider can give the result.
    fn answer(
        mut self,
        records: &BTreeMap<usize, CommitRecord>,
        traffic: &mut Traffic,
        view: View,
    ) {
        for place in self.writers {
            if !records.contains_key(&place) && view.catalog().level >= Level::THIRD {
                return backoff::rest(self.key, traffic, view);
            }
            records.get(&place).inspect(|record| self.written.complete(place, record));
        }
        traffic.finish(self.key, Response::of(Ok(Answer::Written(self.written))), view);
    }
}

impl Settlements {
    /// Takes on what a leader has found, if there is room.
    pub(super) fn adopt(&mut self, leftover: Leftover, traffic: &mut Traffic, view: View) {
        if traffic.requests().has_room(view.settings().memory.requests()) {
            self.begin(leftover, None, traffic, view);
        }
    }

    /// A settlement of an attempt that has ended by then changes nothing.
    pub(super) fn adopt_later(&mut self, leftover: Leftover, view: View) {
        if self.suspects.len() < MOST_SUSPECTS {
            self.suspects.push_back((view.now() + SUSPECTED_FOR, leftover));
        }
    }

    pub(super) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        while let Some((_, leftover)) = self.suspects.pop_front_if(|it| it.0 <= view.now()) {
            self.adopt(leftover, traffic, view);
        }
    }

    pub(super) fn begin(
        &mut self,
        leftover: Leftover,
        call: Option<WaitingCall>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let round = match leftover.standing {
            Standing::Undecided => Round::Inquiring,
            Standing::Orphaned => Round::Polling,
            Standing::Committed => Round::Committing,
        };
        let records = BTreeMap::new();
        self.ask(Settlement { leftover, round, unanswered: 0, records, call }, traffic, view);
    }

    pub(super) fn on_answer(
        &mut self,
        (number, place): (u64, u8),
        result: Result<Answer, Failure>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(mut it) = self.under_way.remove(&number) else { return };
        let said = result.map(|answer| match answer {
            Answer::Written(mut written) => written.results.pop(),
            other => unreachable!("a write was answered with {other:?}"),
        });
        let has_failed = match (it.round, said) {
            (Round::Inquiring, said) => return self.on_inquired(it.leftover, said, traffic, view),
            (_, Ok(Some(ActionResult::Recorded(record)))) => {
                it.records.insert(place.into(), record);
                false
            }
            (_, Ok(said)) => said == Some(ActionResult::Polled),
            (_, Err(failure)) => !shows_nothing_is_left(&failure),
        };
        it.unanswered -= 1;
        if has_failed {
            it.call.inspect(|call| traffic.fail(call.key, Failure::TimedOut, view));
        } else if it.unanswered == 0 || matches!(it.round, Round::Polling) && !it.records.is_empty()
        {
            self.end_round(it, traffic, view);
        } else {
            self.under_way.insert(number, it);
        }
    }

    fn ask(&mut self, mut it: Settlement, traffic: &mut Traffic, view: View) {
        self.last_number += 1;
        let Leftover { attempt, decider, holders, peers, .. } = &it.leftover;
        let (asked, step) = match it.round {
            Round::Inquiring => (vec![decider], TradeStep::Inquire),
            Round::Polling => (holders.iter().chain(peers).collect(), TradeStep::Poll),
            Round::Committing => (holders.iter().collect(), TradeStep::Commit),
            Round::Concluding if it.records.is_empty() => (vec![decider], TradeStep::Clear),
            Round::Concluding => {
                let records =
                    it.records.iter().map(|(at, it)| (Party::from(&holders[*at]), it.clone()));
                (vec![decider], TradeStep::Conclude(records.collect()))
            }
        };
        it.unanswered = asked.len();
        for (place, address) in (0..).zip(asked) {
            let asker = TradeAsker::Settlement { number: self.last_number, place };
            send(asker, address.clone(), (*attempt, step.clone()), traffic, view);
        }
        self.under_way.insert(self.last_number, it);
    }

    fn on_inquired(
        &mut self,
        leftover: Leftover,
        said: Result<Option<ActionResult>, Failure>,
        traffic: &mut Traffic,
        view: View,
    ) {
        // The inquiry has ended the decider's own hold, if the decision had not. That knows nothing of the line.
        if leftover.holders.contains(&leftover.decider) {
            return;
        }
        let may_poll = !leftover.peers.is_empty() && view.catalog().level >= Level::THIRD;
        let standing = match said {
            Ok(Some(ActionResult::Committed)) => Standing::Committed,
            // That a name has no partition now is no fence.
            Ok(_) | Err(Failure::NoSuchPartition) => return,
            Err(failure) if !shows_nothing_is_left(&failure) => return,
            Err(failure) if may_poll && failure != Failure::Rejected(Rejection::Abandoned) => {
                Standing::Orphaned
            }
            Err(_) => return release(leftover.attempt, leftover.holders, traffic, view),
        };
        self.begin(Leftover { standing, ..leftover }, None, traffic, view);
    }

    fn end_round(&mut self, mut it: Settlement, traffic: &mut Traffic, view: View) {
        let Leftover { attempt, holders, peers, .. } = &it.leftover;
        let (told, step): (Vec<_>, _) = match it.round {
            Round::Committing if peers.is_empty() => {
                if let Some(call) = it.call.take() {
                    call.answer(&it.records, traffic, view);
                }
                return self.ask(Settlement { round: Round::Concluding, ..it }, traffic, view);
            }
            Round::Inquiring | Round::Committing => return,
            Round::Polling if it.records.is_empty() => {
                (holders.iter().collect(), TradeStep::Release)
            }
            Round::Polling => (holders.iter().collect(), TradeStep::Follow),
            Round::Concluding => {
                (it.records.keys().map(|at| &holders[*at]).collect(), TradeStep::Clear)
            }
        };
        for address in told {
            send(TradeAsker::Nobody, address.clone(), (*attempt, step.clone()), traffic, view);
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
fn shows_nothing_is_left(failure: &Failure) -> bool {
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
    let request = Request {
        address,
        origin,
        player: None,
        timeout_ms: timeouts::own_request_ms(zone_disks(view).sync_wait()),
        operation,
    };
    traffic.requests_mut().ask_for_trade(asker, request, view.now());
}
