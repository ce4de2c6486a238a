//! Many partitions as one deterministic state machine, with no I/O.
//!
//! `paxos` says what is safe; this crate decides when to do it. Start at [`Node`]. Below it:
//!
//! - `routing` gets a request to its partition's leader, wherever that is;
//! - `partition` serves it there, and fails over, moves and repairs the partition;
//! - `placement` says where a partition should be;
//! - `peers` knows who is alive, and batches what is said to each;
//! - `disk` turns changes into log records and saves, and reads them back;
//! - `scrub` looks for damage in the background.

mod boot;
mod catalog;
mod charter;
mod context;
mod disk;
mod farewells;
mod frame;
mod jobs;
mod lull;
mod node;
mod pacer;
mod partition;
mod partitions;
mod peers;
mod placement;
mod report;
mod request;
mod routing;
mod scrub;
mod settings;
mod sweep;
mod time;
mod upkeep;

pub use catalog::{CATALOG_KEY, Catalog, Fence, Keyspace, SYSTEM_KEYSPACE};
pub use edgeward_paxos::{Ballot, Incarnation, Member, PartitionId};
pub use frame::{Frame, FrameError, Lane, MAX_FRAME_BYTES, WIRE_VERSION};
pub use node::Node;
pub use report::{Census, Event, Phase, Status, Totals, Trace};
pub use request::{
    Address, Answer, Exported, Failure, Fate, Inspection, IntentView, Location, MoveRecord,
    Operation, Reason, Request, Response, Ticket,
};
pub use routing::Listing;
pub use settings::Settings;
pub use time::{Instant, Now};
