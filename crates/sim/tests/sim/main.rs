//! The simulator's tests, in one binary so that they are linked once.

mod absent_watches;
mod checkpoints;
mod clocks;
mod cold;
mod copies;
mod creations;
mod followers;
mod health;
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
mod roster;
mod saving;
mod seeds;
mod starvation;
mod storms;
mod tolerances;
