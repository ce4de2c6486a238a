//! A record of what clients sent and got back, and the checks that it must pass.
//!
//! Whoever drives the clients writes one [`Record`] for each operation. [`check`] then judges
//! every one of them, in near-linear time, by the versions in the answers. A sample of partitions
//! is judged again by Porcupine, which trusts no version. A history too large for memory goes
//! through an [`Archive`].
//!
//! This crate shares no code with the store: its model of a partition is a second opinion.

mod archive;
mod checker;
mod doubt;
mod model;
mod porcupine;
mod record;
mod replay;
mod scans;
mod timeline;
mod verdict;
mod watch;

pub use archive::{Archive, Recorder};
pub use checker::{Rules, Sampling, check};
pub use model::Items;
pub use record::{
    Action, Change, Compare, Condition, Delivery, Effect, Item, Key, Operation, Outcome, Record,
    Scan, Test, Value, Write, Written,
};
pub use scans::Inventory;
pub use verdict::{Kind, Verdict, Violation};
