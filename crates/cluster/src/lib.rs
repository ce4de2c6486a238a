//! What is true of a node's process as a whole, and of no one partition.
//!
//! [`Cluster`] keeps that knowledge up to date from the headers of frames and from the clock.
//! Everything else reads it through an immutable [`View`]. This crate touches no partition.
//!
//! Each of these modules imports only those below it:
//!
//! - `cluster` takes the input, and says what must be sent and logged;
//! - `rollback` checks at each start that the disk is not an old one;
//! - `failing_disk` says when a damaged disk that still works may be given up;
//! - `scarcity` says when a node that is short of room steps aside;
//! - `founding` notices a cluster that was never founded, and `catalog_sync` keeps the catalog new;
//! - `admission` says which ranks of work the node has the CPU to begin;
//! - `surroundings` says which peers are monitored for their own sake;
//! - `hearing` says how much of its zone the node hears;
//! - `placement` says, as pure functions of the view, where a partition should be;
//! - `view` is what is published;
//! - `marks` lists how far the disk has come with nodes of other zones, and so finds out if it has gone back;
//! - `runs` knows which run of each peer is the present one, whose votes alone may be counted;
//! - `peers` is the failure detector, and knows which disk each node has;
//! - `timeouts` derives every timeout for liveness and failover;
//! - `lifecycle` is the node's own phase and health, and `agreed_time` is the time of day.
//!
//! The other files hold plain data that any of these may use.

mod admission;
mod agreed_time;
mod catalog_sync;
mod cluster;
mod failing_disk;
mod first_catalog;
mod founding;
mod hearing;
mod lifecycle;
mod limits;
mod losses;
mod marks;
mod memory;
mod output;
mod past;
mod peers;
mod placement;
mod report;
mod rollback;
mod runs;
mod scarcity;
mod settings;
mod slow_disks;
mod surroundings;
mod sync_waits;
mod thread_use;
mod time;
pub mod timeouts;
mod view;
mod wakes;
mod watermarks;

pub use admission::{
    Rank, Supply, Tactics, admits, has_time_to_commit, lacks_cpu_to_repair, supply, turn_spacing,
};
pub use agreed_time::{AgreedTime, LONGEST_TIME_STEP_MS};
pub use cluster::Cluster;
pub use edgeward_paxos::Standing;
pub use failing_disk::is_about_to_go;
pub use lifecycle::Room;
pub use limits::Limits;
pub use losses::{has_unjudged_loss, losses, unusual_disks};
pub use marks::{Marks, keepers};
pub use memory::MemoryBudget;
pub use output::Output;
pub use past::Past;
pub use peers::{
    Detector, Duty, Incarnations, Liveness, OwnPauses, Peer, PeerChange, Relay, Route,
    detection_time, is_heard, is_quiet, was_seen_to_restart,
};
pub use placement::{
    Demand, Placer, Profile, Quota, Rule, SATURATED_US, SETTLE, Target, Wish, alarm_doubted_until,
    first_floor, first_successor, founding_floors, has_just_returned, is_disk_lost, is_lost,
    is_repair_urgent, lacks_memory, may_be_false_alarm, place, registrars, regroup, shares_host,
    successors, too_few_nodes, unavailable, unavailable_since_start, unavailable_to_move,
    wakes_far_later, with_enough_voters, without_unreported_disks,
};
pub use report::{
    AtRisk, Event, LARGE_BYTES, LiveIntents, MemoryUse, Outliers, PeerStatus, Phase, RANKED, Rates,
    SETTLING_GRACE, ScrubTotals, SentTotals, Served, Slack, Stats, Status, Totals, Trace,
};
pub use runs::Runs;
pub use settings::{PlacementSettings, Settings};
pub use slow_disks::SlowDisks;
pub use sync_waits::vote_wait;
pub use thread_use::ThreadUse;
pub use time::{Instant, Now, TICK, ms};
pub use view::{
    RoomFor, View, facts, has_far_keepers, has_old_disk, is_shut_out, may_find_detours_late,
    may_lack_catalog, zone_disks,
};
