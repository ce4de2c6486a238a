//! Clusters of real processes on this machine, for the demo, the lab and tests.
//!
//! A cluster lives in one folder: `topology.toml`, `rules.json`, `secrets/`, and for each node
//! `n7/data/` and `n7/log`.

mod addresses;
mod cluster;
mod demo;
mod launcher;
mod secrets;
mod shaped;

pub use addresses::loopback_addresses;
pub use cluster::{Cluster, Spec};
pub use demo::Demo;
pub use launcher::Launcher;
pub use secrets::{credentials, make_secrets};
pub use shaped::Shaped;
