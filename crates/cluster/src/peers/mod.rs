//! Other nodes: who is alive, with which disk, and how to reach those in other zones.
//!
//! Liveness is kept for pairs of nodes and never for partitions, so a quiet partition costs nothing.
//! It only decides when to act. A wrong judgement costs time, and never safety.

mod detector;
mod gateways;
mod incarnations;
mod own_pauses;
mod peer;
mod runs;
mod timeout_margin;

pub use detector::{Detector, PeerChange};
pub(crate) use gateways::Gateways;
pub use own_pauses::OwnPauses;
pub use peer::{Peer, Route};
pub use runs::Arrival;
