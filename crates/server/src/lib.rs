//! One node on real sockets, disks and time.

pub mod frontend;
mod handle;
mod metrics;
pub mod monitor;
mod secrets;

pub use handle::{NodeHandle, NodePort, ReplySink, Submission};
pub use metrics::EventCounts;
pub use secrets::{Secrets, SecretsError};
