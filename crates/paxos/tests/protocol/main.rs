//! Tries to break the protocol. Real replicas run in a small [`harness`] that checks the safety
//! properties after every step, driven in three ways: by scripts, exhaustively, and at random.

#![allow(clippy::unwrap_used, reason = "a panic is how a test fails")]

mod batches;
mod cohorts;
mod harness;
mod late_verdicts;
mod models;
mod old_disks;
mod quorums;
mod repeats;
mod reporters;
mod rounds;
mod stories;
mod turns;
mod walks;
