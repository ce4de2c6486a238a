//! Experiments on clusters of real processes: load, faults, history checks and reports.
//!
//! A `scenario` and a seed give a `plan`. The `load` plays it through the public SDK, while
//! `machine` does the faults and watches the processes. What they measure is a `tally`; what the
//! clients saw is checked as a history; and both end up in a `report`. A run on many machines is
//! the same on each, with an `exchange` of data between its stages.
//!
//! The lab knows nothing of a node but its API, its metrics and its process.

mod bins;
mod breakdown;
mod climb;
mod clock;
mod crowd;
mod exchange;
mod experiment;
mod load;
mod machine;
mod map;
mod peers;
mod plan;
mod progress;
mod report;
mod run;
mod scenario;
mod sdk_benchmark;
pub mod sdks;
mod tally;
mod target;

pub use experiment::{Experiment, make_secrets, serve_nodes};
pub use load::{recorded_item, recorded_write};
pub use map::Host;
pub use report::{Report, merge};
pub use run::{RunOptions, run};
pub use sdk_benchmark::{SdkBenchmark, benchmark_sdks};
