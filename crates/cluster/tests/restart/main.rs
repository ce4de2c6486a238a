//! Exhaustive exploration of the record and the seal, by stateright.
//!
//! [`marks`] shows what a node's keepers prove of its disk, and [`groups`] what follows for its partitions.
//! [`handing_on`] replaces the keepers of a node that is down.
//! [`sealed_zones`] has seals stand in for silent members of other groups.
//! [`resumes`] has a run ask its peers after a standstill.
//! `EDGEWARD_MODELS=whole` allows one more fault.

#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic as the test does")]

mod group;
mod group_rules;
mod groups;
mod handing_on;
mod marks;
mod resumes;
mod sealed_zones;
mod search;
mod silent_keepers;
