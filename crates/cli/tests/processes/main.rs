//! The server as real processes, with real sockets, disks and signals.

#![allow(clippy::unwrap_used, reason = "helpers of tests are tests too")]

mod adoption;
mod answers;
mod certificates;
mod clients;
mod clocks;
mod cold;
mod commands;
mod demo;
mod deploy;
mod dev;
mod faults;
mod full_disk;
mod health;
mod history;
mod hostile;
mod idle_connections;
mod joining;
mod keepers;
mod load;
mod machines;
mod membership;
mod names;
mod ordinary;
mod players;
mod power_cut;
mod public;
mod recovery;
mod refusals;
mod released;
mod scrub;
mod sdk;
mod seals;
mod secrecy;
mod stale_catalog;
mod stopping;
mod support;
mod sync_order;
mod tickets;
mod tokens;
mod tracing;
mod trades;
mod upgrade;
mod watching;
