//! How long a node's background work seems to take, which decides how much of it a turn does.

use edgeward_node::{Instant, Now};

use crate::agenda::Micros;

/// About what a step takes on a real machine during a failover.
pub(crate) const USUAL_STEP: Micros = 100;

/// A stopwatch for a turn at `now`, on which each step takes `step_time`.
pub(crate) fn stopwatch(now: Now, step_time: Micros) -> impl FnMut() -> Instant {
    let mut time = now.instant.0;
    move || {
        time += step_time;
        Instant(time - step_time)
    }
}
