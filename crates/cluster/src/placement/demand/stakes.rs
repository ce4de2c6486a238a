//! What a move costs, whether the last one paid, and so how much evidence the next one needs.
//!
//! All of it is counted in requests: each that is served in the leader's place saves one round trip.

use std::time::Duration;

use edgeward_schema::Gain;

use crate::time::ms;

/// A handoff takes two round trips, and about one more for each megabyte that it copies.
const HANDOFF_ROUND_TRIPS: u32 = 2;
const BYTES_PER_ROUND_TRIP: u64 = 1 << 20;

/// Anything shorter is a visitor's burst.
const SHORTEST_RUN: Duration = ms(1500);
const MOST_DOUBLINGS: u8 = 5;
/// A leader forgets one doubling each time that it has stayed this long.
const FORGET_AFTER: Duration = ms(300_000);

/// What another place must show before the leader goes there.
#[derive(Clone, Copy)]
pub(super) struct Stakes {
    price: u32,
    doublings: u8,
    is_between_zones: bool,
}

impl Stakes {
    pub(super) fn new(gain: Gain, price: u32) -> Self {
        Self { price, doublings: doublings(gain, price), is_between_zones: false }
    }

    /// The same for a move to another zone.
    pub(super) fn between_zones(self) -> Self {
        Self { is_between_zones: true, ..self }
    }

    pub(super) fn is_between_zones(self) -> bool {
        self.is_between_zones
    }

    /// It would have saved this many round trips.
    pub(super) fn requests(self) -> u32 {
        (self.price + 1) << self.doublings
    }

    /// It has been sending for this long.
    pub(super) fn wait(self) -> Duration {
        SHORTEST_RUN * (1 << self.doublings)
    }
}

/// What it costs to move a partition that holds `bytes`.
pub(super) fn price(bytes: u64) -> u32 {
    HANDOFF_ROUND_TRIPS + (bytes / BYTES_PER_ROUND_TRIP).min(u16::MAX.into()) as u32
}

/// What is left of `gain` once a leader has had it for so long.
pub(super) fn aged(gain: Gain, led_for: Duration) -> Gain {
    let forgotten = u8::try_from(led_for.as_secs() / FORGET_AFTER.as_secs()).unwrap_or(u8::MAX);
    Gain { doublings: gain.doublings.saturating_sub(forgotten), ..gain }
}

/// Closes the account of the last move, and opens that of the one which has just been made.
pub(super) fn after_following(last: Gain, price: u32) -> Gain {
    let has_paid = last.has_followed && !is_unpaid(last, price);
    // One move that pays proves little, since it may only have undone one that did not.
    let doublings = doublings(last, price).saturating_sub((has_paid && last.paid_before).into());
    Gain { doublings, paid_before: has_paid, has_followed: true, balance: 0 }
}

/// Closes the account of the last move with no verdict, since something else has made the leader leave.
pub(super) fn after_leaving(last: Gain) -> Gain {
    Gain { doublings: last.doublings, ..Gain::default() }
}

fn doublings(gain: Gain, price: u32) -> u8 {
    gain.doublings.saturating_add(is_unpaid(gain, price).into()).min(MOST_DOUBLINGS)
}

/// The requests that draw the leader away again count against the move. So when players take turns, it
/// pays only if the leader is there for most of a turn, which is when following beats staying.
fn is_unpaid(gain: Gain, price: u32) -> bool {
    gain.has_followed && i64::from(gain.balance) < i64::from(price)
}
