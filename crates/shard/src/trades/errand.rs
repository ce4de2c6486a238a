//! What a coordinator may do on behalf of one client's call.

use edgeward_cluster::{TICK, View};
use edgeward_partition::RequestKey;
use edgeward_schema::trade::Leftover;
use edgeward_schema::{Address, Failure, Operation, Request, TradePart};
use edgeward_store::{RequestId, Written};
use rand::Rng;

use super::settlements::{Settlements, WaitingCall, release};
use crate::requests::TradeAsker;
use crate::traffic::Traffic;

/// The label of a question about the whole trade, whose answer is then told from the parts' late ones.
pub(super) const NO_PART: usize = u8::MAX as usize;

/// How far a call has come.
pub(super) enum Progress {
    /// It has asked something that is yet to be answered.
    Waiting,
    /// Another attempt may succeed.
    Again,
    /// So may one at once, in another manner, since the part with this number is crowded or full.
    Crowded(usize),
    /// It has committed, and a settlement will answer the client.
    Settling,
    Done(Result<Written, Failure>),
}

pub(super) struct Errand<'a> {
    key: RequestKey,
    number: u64,
    settlements: &'a mut Settlements,
    traffic: &'a mut Traffic,
    view: View<'a>,
}

impl<'a> Errand<'a> {
    pub(super) fn new(
        key: RequestKey,
        number: u64,
        settlements: &'a mut Settlements,
        traffic: &'a mut Traffic,
        view: View<'a>,
    ) -> Self {
        Self { key, number, settlements, traffic, view }
    }

    pub(super) fn view(&self) -> View<'a> {
        self.view
    }

    /// Whether the client has yet to be answered. If it has been, it may have been told that nothing will apply.
    pub(super) fn is_awaited(&self) -> bool {
        self.traffic.requests().get(self.key).is_some()
    }

    /// How long ago an awaited call came.
    pub(super) fn age_ms(&self) -> u64 {
        (self.view.now() - self.traffic.requests()[self.key].arrived_at()).as_millis() as u64
    }

    /// Whether an awaited call has had to begin again.
    pub(super) fn is_repeated(&self) -> bool {
        self.traffic.requests()[self.key].misses() > 0
    }

    pub(super) fn draw_id(&mut self, issued_ms: u64) -> RequestId {
        RequestId::new(issued_ms, self.traffic.rng().random())
    }

    /// Asks a part's partition, for a call that is awaited. The answer comes with `label`, and before the
    /// call's own time is up, so that the client hears why.
    pub(super) fn ask(&mut self, label: Option<usize>, part: &TradePart, operation: Operation) {
        let (call, now) = (&self.traffic.requests()[self.key], self.view.now());
        let left = call.deadline() - now;
        let timeout_ms = (left - (2 * TICK).min(left / 8)).as_millis() as u32;
        let (address, origin, player) = (part.address.clone(), part.origin, call.request().player);
        let asker = TradeAsker::Call { number: self.number, part: label.map(|it| it as u8) };
        self.traffic.requests_mut().ask_for_trade(
            asker,
            Request { address, origin, player, timeout_ms, operation },
            now,
        );
    }

    /// Notes that the call may apply from now on, or that what made it so has come to nothing.
    pub(super) fn set_in_doubt(&mut self, is_in_doubt: bool) {
        self.traffic.requests_mut().update(self.key, |it| match is_in_doubt {
            true => it.doubts_mut().on_proposed(),
            false => it.doubts_mut().on_withdrawn(),
        });
    }

    pub(super) fn is_players(&self) -> bool {
        self.traffic.requests()[self.key].request().player.is_some()
    }

    pub(super) fn settle(&mut self, leftover: Leftover) {
        self.settlements.begin(leftover, None, self.traffic, self.view);
    }

    /// The client is given `written` once every holder has committed. Those at the places of `writers` write.
    pub(super) fn settle_and_answer(
        &mut self,
        leftover: Leftover,
        written: Written,
        writers: Vec<usize>,
    ) {
        let call = Some(WaitingCall::new(self.key, written, writers));
        self.settlements.begin(leftover, call, self.traffic, self.view);
    }

    /// For an attempt that can never commit.
    pub(super) fn release(&mut self, attempt: RequestId, holders: Vec<Address>) {
        release(attempt, holders, self.traffic, self.view);
    }
}
