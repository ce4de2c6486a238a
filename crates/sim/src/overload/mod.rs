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

/// The zones that a [`Trouble::SilentNeighbour`] needs, and the one of them that is cut off.
const ZONES: usize = 4;
const NEIGHBOUR: usize = 1;

/// The neighbour is the nearest zone to the first, and far from the others.
fn round_trip_ms(from: usize, to: usize) -> u32 {
    const PLACES_MS: [u32; ZONES] = [10, 0, 30, 50];
    PLACES_MS[from].abs_diff(PLACES_MS[to])
}

/// What strikes the zone for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Each of these nodes shares its core with this many busy loops.
    Starved(Nodes, u64),
    /// A hypervisor wakes each of these nodes late, by up to this many milliseconds.
    LateWakeUps(Nodes, u64),
    /// The load rises to this many requests a second.
    Spike(u64),
    /// The disks of these nodes finish nothing.
    StalledDisks(Nodes),
    /// These nodes are on a host with too much to do. Each shares its core with this many busy loops,
    /// and its disk is slow, and stands still for up to some seconds again and again.
    BusyHost(Nodes, u64),
    /// Another zone is cut off, and this one takes over that many regional partitions from it.
    SilentNeighbour(usize),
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
