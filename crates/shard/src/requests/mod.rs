//! The table of requests that this node owes an answer to.

mod doubts;
mod gathered;
mod pending;
mod shares;
mod stage_timer;

use std::collections::VecDeque;

use edgeward_cluster::Instant;
use edgeward_partition::RequestKey;
use edgeward_prefetch::Step;
use edgeward_schema::{Operation, Request};
use rustc_hash::FxHashMap;
use slotmap::DenseSlotMap;

pub(crate) use doubts::meant_for_other_run;
use gathered::Gathered;
use pending::Sender;
pub(crate) use pending::{DirectoryRequest, PendingRequest, Place, ReplyTo, TradeAsker};
use shares::Shares;
pub(crate) use stage_timer::Vote;

/// More than this is refused as overload.
const MAX_REQUESTS: usize = 100_000;

/// Invariant: `bytes` is the size of the requests in the table.
#[derive(Default)]
pub(crate) struct Requests {
    table: DenseSlotMap<RequestKey, PendingRequest>,
    bytes: usize,
    gathered: Gathered,
    /// Kept only while the table is fairly full.
    shares: Option<Shares>,
    /// The number and the size of those that have had to wait for a leader.
    leaderless: (usize, usize),
    /// Those that peers have forwarded, so that a repeat is not taken for another request.
    forwarded: FxHashMap<Sender, RequestKey>,
    /// Requests that must be routed before this turn ends.
    unrouted: VecDeque<RequestKey>,
    /// Requests that were sent to a node that is gone. There may be thousands, so they take turns.
    stranded: VecDeque<RequestKey>,
    /// The vote that is being handled, or the last one that was.
    vote: Vote,
}

impl Requests {
    pub(crate) fn check_invariants(&self) {
        assert_eq!(self.bytes, self.table.values().map(|it| it.request().size()).sum::<usize>());
        assert_eq!(self.forwarded.len(), self.iter().filter_map(|it| it.forwarder()).count());
        assert_eq!(self.leaderless.0, self.iter().filter(|it| it.was_leaderless()).count());
        assert!(self.unrouted.is_empty(), "a request was left unrouted");
        self.table.values().for_each(PendingRequest::check_invariants);
    }

    pub(crate) fn has_room(&self, max_bytes: usize) -> bool {
        self.table.len() < MAX_REQUESTS && self.bytes < max_bytes
    }

    /// Whether the request's partition may have more of the table.
    #[inline]
    pub(crate) fn has_share_for(&mut self, request: &Request, max_bytes: usize) -> bool {
        let (count, bytes) = (self.table.len(), self.bytes);
        let is_under = |parts| count < MAX_REQUESTS / parts && bytes < max_bytes / parts;
        if is_under(2) {
            self.shares.take_if(|_| is_under(8));
            return true;
        }
        let count_all = || Shares::of(self.table.values().map(PendingRequest::request));
        let free = (MAX_REQUESTS.saturating_sub(count), max_bytes.saturating_sub(bytes));
        self.shares.get_or_insert_with(count_all).admits(request, free)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// Counts a request that waits for an election, a search or a dark zone, unless such requests fill
    /// half of the table already. The rest is kept for those that can be served. Watches have their own quota.
    pub(crate) fn may_await_leader(&mut self, key: RequestKey, max_bytes: usize) -> bool {
        let Some(pending) = self.table.get_mut(key) else { return true };
        let is_exempt = pending.forwarded_to().is_some()
            || matches!(pending.reply_to(), ReplyTo::Router(..))
            || matches!(pending.operation(), Operation::Changes { .. });
        if is_exempt || pending.was_leaderless() {
            return true;
        }
        let (count, bytes) = self.leaderless;
        let has_room = count < MAX_REQUESTS / 2 && bytes < max_bytes / 2;
        if has_room {
            self.leaderless = (count + 1, bytes + pending.request().size());
            pending.note_leaderless();
        }
        has_room
    }

    pub(crate) fn insert(
        &mut self,
        reply_to: ReplyTo,
        request: Request,
        now: Instant,
    ) -> RequestKey {
        self.bytes += request.size();
        self.shares.iter_mut().for_each(|shares| shares.add(&request));
        let key = self.table.insert(PendingRequest::new(reply_to, request, now));
        self.forwarded.extend(reply_to.sender().map(|sender| (sender, key)));
        key
    }

    /// Adds a step of a trade, to be routed before this turn ends.
    pub(crate) fn ask_for_trade(&mut self, asker: TradeAsker, request: Request, now: Instant) {
        let key = self.insert(ReplyTo::Trade(asker), request, now);
        self.reroute(key);
    }

    /// Lets an unanswered trade keep `bytes` of results in all, if `share` has the room.
    pub(crate) fn gather(&mut self, key: RequestKey, bytes: usize, share: usize) -> bool {
        !self.table.contains_key(key) || self.gathered.resize(key, bytes, share)
    }

    /// The request that a peer's forward repeats, if that is still unanswered.
    pub(crate) fn original_of(&mut self, repeat: ReplyTo) -> Option<&mut PendingRequest> {
        self.table.get_mut(*self.forwarded.get(&repeat.sender()?)?)
    }

    pub(crate) fn remove(&mut self, key: RequestKey) -> Option<PendingRequest> {
        let pending = self.table.remove(key)?;
        let size = pending.request().size();
        self.bytes -= size;
        self.shares.iter_mut().for_each(|shares| shares.remove(pending.request()));
        self.gathered.release(key);
        if pending.was_leaderless() {
            self.leaderless = (self.leaderless.0 - 1, self.leaderless.1 - size);
        }
        pending.reply_to().sender().inspect(|sender| _ = self.forwarded.remove(sender));
        Some(pending)
    }

    #[inline]
    pub(crate) fn get(&self, key: RequestKey) -> Option<&PendingRequest> {
        self.table.get(key)
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, key: RequestKey) -> Option<&mut PendingRequest> {
        self.table.get_mut(key)
    }

    /// Asks the processor for a request, and then for its body.
    #[inline]
    pub(crate) fn prefetch(&self, key: RequestKey, step: Step) {
        match (self.table.get(key), step) {
            (Some(pending), Step::Parts) => edgeward_prefetch::value(pending.request()),
            (Some(pending), _) => pending.request().prefetch(step),
            (None, _) => {}
        }
    }

    /// Changes a request, unless it has been answered.
    #[inline]
    pub(crate) fn update(&mut self, key: RequestKey, change: impl FnOnce(&mut PendingRequest)) {
        if let Some(pending) = self.table.get_mut(key) {
            change(pending);
        }
    }

    /// A vote is about to be handled. Any write that is answered before the next was committed by it.
    #[inline]
    pub(crate) fn on_vote(&mut self, vote: Vote) {
        self.vote = vote;
    }

    #[inline]
    pub(crate) fn last_vote(&self) -> Vote {
        self.vote
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &PendingRequest> {
        self.table.values()
    }

    /// The requests that pass `test`.
    pub(crate) fn select(&self, test: impl Fn(&PendingRequest) -> bool) -> Vec<RequestKey> {
        self.table.iter().filter(|(_, pending)| test(pending)).map(|(key, _)| key).collect()
    }

    /// Has the request routed before this turn ends.
    pub(crate) fn reroute(&mut self, key: RequestKey) {
        self.update(key, |pending| pending.set_place(Place::Held));
        self.unrouted.push_back(key);
    }

    /// Has the request routed in this turn or a later one.
    pub(crate) fn strand(&mut self, key: RequestKey) {
        self.update(key, |pending| pending.set_place(Place::Held));
        self.stranded.push_back(key);
    }

    pub(crate) fn has_stranded(&self) -> bool {
        !self.stranded.is_empty()
    }

    /// Has up to `most` of the stranded requests routed in this turn.
    pub(crate) fn release_stranded(&mut self, most: usize) {
        self.unrouted.extend(self.stranded.drain(..most.min(self.stranded.len())));
    }

    pub(crate) fn poll_unrouted(&mut self) -> Option<RequestKey> {
        self.unrouted.pop_front()
    }

    /// The table stays, since a new one would give out old keys again.
    pub(crate) fn shrink(&mut self) {
        self.unrouted.shrink_to_fit();
        self.stranded.shrink_to_fit();
        self.forwarded.shrink_to_fit();
    }
}

/// For a key that the caller has just seen to be alive.
impl std::ops::Index<RequestKey> for Requests {
    type Output = PendingRequest;

    fn index(&self, key: RequestKey) -> &PendingRequest {
        &self.table[key]
    }
}

impl std::ops::IndexMut<RequestKey> for Requests {
    fn index_mut(&mut self, key: RequestKey) -> &mut PendingRequest {
        &mut self.table[key]
    }
}
