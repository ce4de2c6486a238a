//! Other nodes: who is alive, with which disk, and how to reach them.
//!
//! Liveness is kept for pairs of nodes and never for partitions, so a quiet partition costs nothing.
//! It only decides when to act. A wrong judgement costs time, and never safety.
//!
//! A peer that falls silent is first *suspect*. It is then probed through third parties, as in SWIM,
//! and is *down* only if it does not answer that way either. If it does answer, the link is bad and the
//! peer is not, and the path that worked becomes a *detour* for all frames, as in Nifty.

mod detector;
mod gateways;
mod habit;
mod incarnations;
mod link;
mod monitor;
mod own_pauses;
mod path;
mod peer;
mod response_time;
mod slowness;
mod stalls;
mod stepping_aside;
mod table;
mod third_zones;
mod watch;

pub use detector::{Detector, PeerChange};
pub(crate) use detector::{
    expected_pauses, is_too_slow, on_thread_use, set_slow_disks, slow_disks, stalls_often,
};
pub(crate) use gateways::Gateways;
pub use gateways::Relay;
pub use incarnations::Incarnations;
pub(crate) use link::Probe;
pub use own_pauses::OwnPauses;
pub use path::Route;
pub(crate) use peer::was_heard_since;
pub use peer::{Liveness, Peer, detection_time, is_heard, is_quiet, was_seen_to_restart};
pub(crate) use table::Signal;
pub use watch::Duty;
pub(crate) use watch::{hubs, observed_by, sentries};
