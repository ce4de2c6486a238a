//! Many partitions as one deterministic state machine, with no I/O.

mod catalog;
mod report;
mod request;
mod time;

pub use catalog::*;
pub use edgeward_paxos::{Ballot, Incarnation, Member, PartitionId};
pub use report::*;
pub use request::*;
pub use time::*;
