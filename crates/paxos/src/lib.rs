//! Zone-centric Paxos for one partition, with no I/O.

mod ballot;

pub use ballot::*;
