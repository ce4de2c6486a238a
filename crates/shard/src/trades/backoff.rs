//! When a trade is attempted again.

use edgeward_cluster::{TICK, View, ms};
use edgeward_partition::RequestKey;
use edgeward_schema::Failure;
use rand::Rng;

use crate::requests::Place;
use crate::traffic::Traffic;

/// The second attempt comes at a tick within about this time.
const FIRST_MS: u64 = 20;
/// That time doubles so often at most. Each attempt costs commits, and its holds are in the others' way.
const DOUBLINGS: u32 = 6;
/// A player is charged for each call, so it must call again for more attempts than these.
const PLAYERS_ATTEMPTS: u32 = 4;

pub(super) fn rest(key: RequestKey, traffic: &mut Traffic, view: View) {
    let Some(call) = traffic.requests().get(key) else { return };
    let misses = call.misses();
    if call.request().player.is_some() && misses + 1 >= PLAYERS_ATTEMPTS {
        return traffic.fail(key, Failure::Contended, view);
    }
    let until = view.now() + ms(traffic.rng().random_range(0..FIRST_MS << misses.min(DOUBLINGS)));
    traffic.requests_mut().update(key, |it| {
        it.add_miss();
        it.set_place(Place::Resting { until });
    });
}

/// Whether the call has lost to other trades, and the time of its steps is up.
pub(super) fn has_run_out(key: RequestKey, traffic: &Traffic, view: View) -> bool {
    let call = traffic.requests().get(key);
    call.is_some_and(|it| it.is_contended() && it.deadline() < view.now() + 4 * TICK)
}
