//! One [`edgeward_shard::Shard`] alone. Each test plays its clients, its peers, its log and its clock.

mod admission;
mod clearing;
mod forwarding;
mod little_room;
mod rationing;
mod replaying;
mod reporting;
mod script;
mod searching;
mod sparing;
mod sweeping;
mod voting;
