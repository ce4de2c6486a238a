//! Coordinates transactions across partitions, by requests of its own to each of them.
//!
//! Nothing here must last. If this node dies, the partitions' leaders settle what it leaves, and the
//! client's retry makes another attempt. `journal/trades.md` has the protocol.

mod attempt;
mod backoff;
mod errand;
mod keeping;
mod locating;
mod mistakes;
mod probes;
mod reading;
mod rivals;
mod room;
mod settlements;

use std::collections::BTreeMap;

use edgeward_cluster::View;
use edgeward_partition::RequestKey;
use edgeward_paxos::PartitionId;
use edgeward_schema::{Answer, Failure, Level, Operation, Response, Stage};

use crate::partitions::Partitions;
use crate::requests::{Place, TradeAsker};
use crate::traffic::{TradeEvent, Traffic};
use attempt::Attempt;
use errand::{Errand, Progress};
pub(crate) use mistakes::distort;
use probes::Probes;
use reading::Reading;
use rivals::Rivals;
use settlements::Settlements;

/// Each call and settlement has a request in the table, which therefore bounds them.
#[derive(Default)]
pub(crate) struct Trades {
    /// By a number that is not used again, so that late answers find nothing.
    calls: BTreeMap<u64, (RequestKey, Call)>,
    last_number: u64,
    settlements: Settlements,
    probes: Probes,
    rivals: Rivals,
}

enum Call {
    Changing(Box<Attempt>),
    Reading(Box<Reading>),
}

impl Call {
    /// The size of the results that it would keep beside the answer of `part`, or of its decider.
    fn read_bytes_beside(&self, part: Option<u8>) -> usize {
        match self {
            Self::Changing(attempt) => attempt.read_bytes_beside(part),
            Self::Reading(reading) => reading.read_bytes_beside(part),
        }
    }
}

impl Trades {
    /// Begins an attempt at a client's trade, whose level and keyspaces the catalog has.
    #[cold]
    pub(crate) fn begin(&mut self, key: RequestKey, traffic: &mut Traffic, view: View) {
        let left = self.rivals.end_if_lost(key);
        if let Some(at) = self.begin_or_rest(key, None, traffic, view) {
            self.rivals.wait(key, at, view);
        }
        self.wake(left, key, traffic, view);
        while let Some(loser) = self.rivals.pop_old_loser(view.now()) {
            self.make_way(loser, traffic, view);
        }
    }

    /// Returns the partition at which the call must wait for its [`Rivals`], if it must.
    fn begin_or_rest(
        &mut self,
        key: RequestKey,
        waits_at: Option<PartitionId>,
        traffic: &mut Traffic,
        view: View,
    ) -> Option<PartitionId> {
        let (pending, now) = (traffic.requests_mut().get_mut(key)?, view.now());
        let Operation::Trade(trade) = pending.operation() else { return None };
        let may_wait = view.catalog().level >= Level::FOURTH && !trade.only_reads();
        let obstacle = may_wait.then(|| self.rivals.obstacle(trade, waits_at, now)).flatten();
        // In a crowd, all would otherwise have their turns just too late.
        let latest = pending.arrived_at() + pending.timeout() / 2;
        match obstacle {
            None => {
                waits_at.inspect(|_| pending.set_place(Place::Held));
                self.begin_unless(None, key, traffic, view);
            }
            Some(_) if now >= latest => traffic.fail(key, Failure::Contended, view),
            Some(_) => {
                pending.set_place(Place::Resting { until: latest.min(now + rivals::COUNTS_FOR) });
                return obstacle;
            }
        }
        None
    }

    /// Begins the calls that were waiting for this one's attempt.
    fn make_way(&mut self, key: RequestKey, traffic: &mut Traffic, view: View) {
        let left = self.rivals.end(key);
        self.wake(left, key, traffic, view);
    }

    /// The same, once that has `left` these partitions.
    fn wake(&mut self, left: Vec<PartitionId>, key: RequestKey, traffic: &mut Traffic, view: View) {
        for id in left {
            while let Some(next) = self.rivals.next_at(id, view) {
                let place = traffic.requests().get(next).map(|it| it.place());
                if next == key || !matches!(place, Some(Place::Resting { .. })) {
                    continue;
                }
                match self.begin_or_rest(next, Some(id), traffic, view) {
                    Some(at) if at == id => {
                        self.rivals.put_back(next, id, view);
                        break;
                    }
                    other => other.into_iter().for_each(|at| self.rivals.wait(next, at, view)),
                }
            }
        }
    }

    fn begin_unless(
        &mut self,
        refusal: Option<Failure>,
        key: RequestKey,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some(pending) = traffic.requests_mut().get_mut(key) else { return };
        pending.stage_timer().enter(Stage::Replication, view.now());
        let Operation::Trade(mut trade) = pending.operation().clone() else { return };
        // A node of level 3 ignores the choice, and may have made the trade with its usual decider.
        trade.decider.take_if(|_| refusal == Some(Failure::NeedsLevelFour));
        if let Err(rejection) = edgeward_schema::trade::check(&trade, view.catalog().level) {
            return traffic.fail(key, Failure::Rejected(rejection), view);
        }
        if !edgeward_schema::trade::has_lasting_decider(&trade) {
            return traffic.fail(key, Failure::BadDecider, view);
        }
        if !trade.only_reads() {
            self.rivals.begin(key, &trade, view.now());
        }
        self.last_number += 1;
        let errand = &mut Errand::new(key, self.last_number, &mut self.settlements, traffic, view);
        let call = match trade.only_reads() {
            true => Call::Reading(Box::new(Reading::begin(*trade, errand))),
            false => Call::Changing(Box::new(Attempt::begin_unless(refusal, *trade, errand))),
        };
        self.calls.insert(self.last_number, (key, call));
    }

    pub(crate) fn on_tick(&mut self, traffic: &mut Traffic, view: View) {
        self.settlements.on_tick(traffic, view);
    }

    pub(crate) fn on_event(
        &mut self,
        event: TradeEvent,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (number, part, result) = match event {
            TradeEvent::Probe(it) => return self.probes.send(*it, traffic, view),
            TradeEvent::Answer(TradeAsker::Probe { number }, result) => {
                return self.probes.on_ended((number, result.is_ok()), partitions, traffic, view);
            }
            TradeEvent::Leftover(it) => return self.settlements.adopt(*it, traffic, view),
            TradeEvent::Suspect(it) => return self.settlements.adopt_later(*it, view),
            TradeEvent::Refused(key, it) => return self.begin_unless(Some(it), key, traffic, view),
            TradeEvent::Answer(TradeAsker::Nobody, _) => return,
            TradeEvent::Answer(TradeAsker::Settlement { number, place }, result) => {
                return self.settlements.on_answer((number, place), result, traffic, view);
            }
            TradeEvent::Answer(TradeAsker::Call { number, part }, result) => (number, part, result),
        };
        let Some((key, call)) = self.calls.get_mut(&number) else { return };
        let key = *key;
        let result = result.and_then(|answer| {
            if let Answer::Written(written) = &answer
                && let more @ 1.. = written.read_bytes()
            {
                let bytes = more + call.read_bytes_beside(part);
                room::take(key, part, bytes, traffic.requests_mut(), view)?;
            }
            Ok(answer)
        });
        let errand = &mut Errand::new(key, number, &mut self.settlements, traffic, view);
        let progress = match call {
            Call::Changing(attempt) => attempt.on_answer(part, result, errand),
            Call::Reading(reading) => reading.on_answer(part, result, errand),
        };
        match progress {
            Progress::Waiting => return,
            Progress::Settling => {}
            Progress::Again => {
                backoff::rest(key, traffic, view);
                if traffic.requests().get(key).is_some() {
                    self.calls.remove(&number);
                    return self.rivals.note_loss(key, view.now());
                }
            }
            Progress::Crowded(part) => {
                let Some((_, Call::Changing(attempt))) = self.calls.remove(&number) else { return };
                self.last_number += 1;
                let errand =
                    &mut Errand::new(key, self.last_number, &mut self.settlements, traffic, view);
                let next = Call::Changing(Box::new(attempt.after_crowd(part, errand)));
                self.calls.insert(self.last_number, (key, next));
                return;
            }
            // Earlier attempts have left this one too little time.
            Progress::Done(Err(Failure::Unavailable(_)))
                if backoff::has_run_out(key, traffic, view) =>
            {
                traffic.fail(key, Failure::Contended, view);
            }
            Progress::Done(result) => {
                let result = result.map(Answer::Written);
                traffic.finish(key, Response::of(result), view);
            }
        }
        self.calls.remove(&number);
        self.make_way(key, traffic, view);
    }
}
