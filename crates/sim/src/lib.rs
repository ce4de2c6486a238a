//! Whole clusters of real nodes, on a simulated network, disk and clock, from one seed.
//!
//! A [`Plan`] says what a [`Cluster`] is like. [`run()`] draws one from a seed, and takes it
//! through load, faults and recovery; [`run_seeds()`] does that for many seeds. A test can instead
//! drive a cluster step by step. Either way, everything in `checks` is checked all along.
//! [`Fleet`] trades those checks for size, and [`Overload`] for work that takes time.
//!
//! ```
//! use edgeward_sim::{Cluster, Harm, Plan};
//! use edgeward_topology::Tolerance;
//!
//! let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
//! cluster.put(0)?;
//! let leader = cluster.leader(0).expect("it has just committed");
//! cluster.inflict(Harm::PowerCut.on(leader));
//! cluster.put(0)?;
//! cluster.finish()?;
//! # Ok::<(), edgeward_sim::Violation>(())
//! ```

mod agenda;
mod bad_link;
mod bank;
mod checks;
mod clients;
mod cluster;
mod crew;
mod dice;
mod engine;
mod faults;
mod fleet;
mod keys;
mod lost_zone;
mod machine;
mod matches;
mod nearby;
mod network;
mod nodes;
mod operator;
mod overload;
mod plan;
mod publication;
mod rare;
mod run;
mod script;
mod seeds;
mod stopwatch;
mod time_jumps;
mod traffic;
mod transcript;
mod writes;

pub use bad_link::BadLink;
pub use bank::run_bank;
pub use checks::Violation;
pub use cluster::Cluster;
pub use crew::Waves;
pub use faults::{Ambush, Backup, Blow, End, Fault, Harm, Step, Way};
pub use fleet::{Figures, Fleet};
pub use lost_zone::lose_zone;
pub use nodes::Nodes;
pub use overload::{Limits, Outcome, Overload, Second, Trouble};
pub use plan::{PartitionPlan, Plan};
pub use rare::{Rare, Tally};
pub use run::{Report, run};
pub use seeds::{Summary, run_seeds};
pub use traffic::{Meter, Move, Players, Served, Volume};
pub use transcript::Sink;
