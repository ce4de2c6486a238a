//! The order in which waiting connections get their handshakes.
//!
//! **Nobody waits behind a connection of a lower rank.** Within a rank the oldest goes first, unless it
//! has waited so long that its client has all but given up. A line that is always that long would serve
//! nobody in time, so the newest goes first then.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

/// The SDKs give a dial 5 s, and a handshake needs some of that.
const STALE_AFTER: Duration = Duration::from_secs(4);

/// What is known of a connection before its handshake. The best comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// It has the ticket of a connection that showed a token.
    Returning,
    /// Few wait at its address, from which a token has been shown.
    KnownAddress,
    /// Few wait at its address.
    Modest,
    Crowded,
}

#[derive(Default)]
pub(crate) struct Line(Mutex<State>);

/// Invariant: nobody waits unless somebody is at the front.
#[derive(Default)]
struct State {
    front: Option<Key>,
    waiting: BTreeMap<Key, (Instant, oneshot::Sender<()>)>,
    arrivals: u64,
}

type Key = (Rank, u64);

/// A place in the line, until it is dropped.
pub(crate) struct Place<'a>(&'a Line, Key);

impl Line {
    /// Returns at the front. It may be cancelled.
    pub(crate) async fn front(&self, rank: Rank) -> Place<'_> {
        let (call, called) = oneshot::channel();
        let place = {
            let mut state = self.state();
            state.arrivals += 1;
            let key = (rank, state.arrivals);
            state.waiting.insert(key, (Instant::now(), call));
            state.call_next();
            Place(self, key)
        };
        called.await.expect("a place is left only as it is dropped");
        place
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl State {
    fn call_next(&mut self) {
        let oldest = self.waiting.first_key_value().filter(|_| self.front.is_none());
        let Some((&oldest, (since, _))) = oldest else { return };
        let newest = self.waiting.range(..=(oldest.0, u64::MAX)).next_back();
        let next = newest.filter(|_| since.elapsed() > STALE_AFTER).map_or(oldest, |it| *it.0);
        self.front = Some(next);
        // The send fails only if its place is being dropped, which calls the next.
        self.waiting.remove(&next).map(|(_, call)| call.send(()));
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.waiting.remove(&self.1);
        state.front.take_if(|it| *it == self.1);
        state.call_next();
    }
}
