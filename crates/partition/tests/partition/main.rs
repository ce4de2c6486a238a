//! Scripts for one partition's state machines: give an input, and look at the effects.

mod deposed;
mod disk;
mod feeding;
mod fences;
mod group;
mod host;
mod leading;
mod own_state;
mod parked;
mod pre_vote;
mod snapshots;
mod watchers;
