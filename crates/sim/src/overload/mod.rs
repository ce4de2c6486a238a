//! One zone in which work takes time, so that it can be overloaded and can collapse.
//!
//! [`crate::Cluster`] checks safety, with clients that reach nodes in no time. Here each site has a
//! `client` that drives the SDK's real dispatcher with open-loop load. Each `server` drives a real
//! node, grants real credit on each `stream`, and pays for its work on its `hardware`. The `outcome`
//! is judged by what the clients saw.

mod client;
mod hardware;
mod outcome;
mod server;
mod stream;
mod world;

use edgeward_client::api::ReplyBatch;
use edgeward_client::dispatch::LinkId;
use edgeward_topology::{NodeId, SiteId};

pub use outcome::{Limits, Outcome, Second};
pub use world::Overload;

use crate::Nodes;
use crate::machine::Input;

/// What strikes the zone for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Each of these nodes shares its core with this many busy loops.
    Starved(Nodes, u64),
    /// The load rises to this many requests a second.
    Spike(u64),
    /// The disks of these nodes finish nothing.
    StalledDisks(Nodes),
}

/// Something that is to happen.
enum Event {
    /// The clients start the calls of one millisecond.
    Load,
    /// A node's thread may have something to do.
    Wake(NodeId),
    /// A frame, or the result of work on the disk, reaches a node.
    Arrive(NodeId, Input),
    /// A batch reaches the client at a site.
    Replies(SiteId, LinkId, ReplyBatch),
}
