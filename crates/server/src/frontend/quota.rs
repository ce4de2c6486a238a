//! Shares a node's room for unfinished work among its connections.
//!
//! A connection may hold twice what is left free, as ports do in a switch's shared buffer. One
//! alone gets two thirds of a pool. Greedy ones squeeze each other, and leave room for a modest one,
//! with nobody counting them. That relies on room being given back. A client can keep uploads and
//! replies for ever, so in those pools each connection also has a little room of its own,
//! and players together may take only three quarters. A connection that sits on
//! such room while a modest one is refused is closed.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use edgeward_api::{Error, Reason};
use edgeward_node::MemoryBudget;

const SHARE: usize = 2;
/// Pools count in units of about this much memory. A small request is one.
const UNIT_BYTES: usize = 1024;
/// Replies from this size up need room of their own while they wait.
pub(super) const LARGE_REPLY_BYTES: usize = 2048;

/// The pools whose room comes back at the client's pace.
const PACED_BY_CLIENTS: [Pool; 2] = [Pool::Replies, Pool::Uploads];
const PACE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pool {
    /// Requests that the node has not answered.
    Calls,
    /// Apart, because they wait by design and must not crowd calls out.
    Watches,
    /// Apart again, so that a crowd leaves servers theirs.
    PlayersWatches,
    /// Large replies that a client has not read.
    Replies,
    /// The bodies of unary and HTTP requests, from their first part until they are answered.
    Uploads,
    /// What every gRPC or HTTP request holds besides its body.
    Heads,
}

impl Pool {
    /// In units.
    fn capacity(self, memory: MemoryBudget, is_player: bool) -> usize {
        let bytes = match self {
            Self::Calls | Self::Watches => return 48 << 10,
            Self::PlayersWatches => return 8 * memory.connections() as usize,
            Self::Replies | Self::Uploads => memory.uploads(),
            Self::Heads => memory.request_heads(),
        };
        bytes / UNIT_BYTES / 4 * if is_player { 3 } else { 4 }
    }

    /// What a connection may hold even if the pool is full.
    fn reserve(self) -> usize {
        match self {
            Self::Calls | Self::Watches | Self::PlayersWatches => 0,
            Self::Replies | Self::Uploads => 8,
            Self::Heads => 56,
        }
    }

    pub(super) fn refusal(self) -> Error {
        match self {
            Self::Calls | Self::Uploads | Self::Heads => {
                Error::new(Reason::Overloaded, "too many requests are under way: slow down")
            }
            Self::Watches | Self::PlayersWatches => {
                Error::new(Reason::TooManyWatches, "too many watches are open")
            }
            Self::Replies => {
                Error::new(Reason::Overloaded, "too many replies are waiting to be read")
            }
        }
    }
}

/// What all connections use of each [`Pool`].
pub(super) struct Pools {
    used: [AtomicUsize; 6],
    /// How often a connection was refused that held no more than its reserve.
    shortages: [AtomicUsize; 6],
    memory: MemoryBudget,
}

impl Pools {
    pub(super) fn new(memory: MemoryBudget) -> Self {
        Self { used: Default::default(), shortages: Default::default(), memory }
    }
}

/// One connection's use of the pools. Whatever it still holds is freed when it is dropped.
pub(super) struct Quota {
    all: Arc<Pools>,
    own: [AtomicUsize; 6],
    /// All that it has ever given back.
    returned: [AtomicUsize; 6],
    is_player: AtomicBool,
}

/// Room that has been taken. It is a plain value, since a stream holds thousands.
#[derive(Clone, Copy)]
#[must_use]
pub(super) struct Room {
    pool: Pool,
    units: usize,
}

impl Quota {
    pub(super) fn new(all: Arc<Pools>) -> Self {
        Self { all, own: Default::default(), returned: Default::default(), is_player: false.into() }
    }

    pub(super) fn set_players(&self, is_player: bool) {
        self.is_player.store(is_player, Relaxed);
    }

    /// Refuses a reply that would cost its connection, even if no other were unread.
    pub(super) fn check_fits(&self, bytes: usize) -> Result<(), Error> {
        if bytes + UNIT_BYTES <= self.all.memory.unread_replies() {
            return Ok(());
        }
        let message = format!(
            "this node has too little memory for a reply of {bytes} bytes: read less at once, or use gRPC"
        );
        Err(Error::new(Reason::Overloaded, message))
    }

    pub(super) fn take(&self, pool: Pool, bytes: usize) -> Result<Room, Error> {
        let (all, own) = (&self.all.used[pool as usize], &self.own[pool as usize]);
        let capacity = pool.capacity(self.all.memory, self.is_player.load(Relaxed));
        let (free, units) = (capacity.saturating_sub(all.load(Relaxed)), 1 + bytes / UNIT_BYTES);
        if own.load(Relaxed) + units > pool.reserve().max(SHARE * free) {
            let is_modest = own.load(Relaxed) <= pool.reserve();
            self.all.shortages[pool as usize].fetch_add(is_modest.into(), Relaxed);
            return Err(pool.refusal());
        }
        all.fetch_add(units, Relaxed);
        own.fetch_add(units, Relaxed);
        Ok(Room { pool, units })
    }

    pub(super) fn give_back(&self, room: Room) {
        self.all.used[room.pool as usize].fetch_sub(room.units, Relaxed);
        self.own[room.pool as usize].fetch_sub(room.units, Relaxed);
        if PACED_BY_CLIENTS.contains(&room.pool) {
            self.returned[room.pool as usize].fetch_add(room.units, Relaxed);
        }
    }

    /// Resolves after a period in which a modest connection was refused, and this one sat on its room: a
    /// player's gave back under half of it, or a server's took no large reply. A server's uploads may
    /// well be waiting for the node.
    pub(super) async fn hoarded(&self) {
        let read = |pool: Pool| {
            [&self.own, &self.returned, &self.all.shortages]
                .map(|it| it[pool as usize].load(Relaxed))
        };
        let has_hoarded = |(pool, [held, returned, shortages]): (Pool, [usize; 3])| {
            let due = match self.is_player.load(Relaxed) {
                true => held / 2,
                false => usize::from(pool == Pool::Replies),
            };
            let [_, returned_now, shortages_now] = read(pool);
            held > pool.reserve() && shortages_now > shortages && returned_now - returned < due
        };
        loop {
            let before = PACED_BY_CLIENTS.map(|pool| (pool, read(pool)));
            tokio::time::sleep(PACE_PERIOD).await;
            if before.into_iter().any(has_hoarded) {
                return;
            }
        }
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        for (all, own) in self.all.used.iter().zip(&self.own) {
            all.fetch_sub(own.load(Relaxed), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_connections_leave_room_for_a_modest_one() {
        let pools = Arc::new(Pools::new(MemoryBudget::USUAL));
        let greedy: Vec<_> = (0..20).map(|_| Quota::new(pools.clone())).collect();
        while greedy.iter().filter(|quota| quota.take(Pool::Calls, 200).is_ok()).count() > 0 {}
        let fill = |quota: &Quota| (0..).take_while(|_| quota.take(Pool::Calls, 0).is_ok()).count();
        assert!(fill(&Quota::new(pools.clone())) > 500);
        drop(greedy);
        assert_eq!(fill(&Quota::new(pools)), 32 << 10);
    }
}
