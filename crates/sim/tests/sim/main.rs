//! The simulator's tests, in one binary so that they are linked once.

mod absent_watches;
mod checkpoints;
mod clocks;
mod cold;
mod creations;
mod followers;
mod health;
mod incarnations;
mod lost_zone;
mod memory;
mod mistakes;
mod moves;
mod old_news;
mod placement;
mod regressions;
mod repair;
mod results;
mod retirement;
mod review;
mod rolling;
mod saving;
mod seeds;
mod snapshots;
mod starvation;
mod storms;
mod tolerances;
