//! What both ends of a snapshot agree on.

use std::time::Duration;

use edgeward_cluster::ms;

/// How many pages a receiver asks for at once.
pub(super) const WINDOW_PAGES: usize = 64;
/// After this long with no progress, a receiver asks again and a sender may offer again.
pub(super) const RETRY_AFTER: Duration = ms(700);
/// A sender forgets a receiver that has asked for nothing for this long.
pub(super) const SENDER_GIVES_UP: Duration = ms(5000);
/// A receiver waits longer. A sender with a long queue is slow but alive, and the pages that have
/// arrived are worth keeping.
pub(super) const RECEIVER_GIVES_UP: Duration = SENDER_GIVES_UP.saturating_mul(4);
