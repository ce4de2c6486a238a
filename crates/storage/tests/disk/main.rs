//! Crashes and corruption, on simulated and on real disks, judged against one model.

#![cfg(test)]

mod folder;
mod folder_faults;
mod io_errors;
mod mending;
mod model;
mod purging;
mod room;
mod runs;
mod seals;
mod simulated;
