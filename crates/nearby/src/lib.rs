//! Answers the reads that [may be old](edgeward_schema::Recent), in front of a node and with no I/O.
//!
//! **The rule: if a linearizable read that began at time `t` gave version `v`, then every answer of that partition
//! with version `v` or higher has all the writes that were acknowledged before `t`.** So such an answer is as young
//! as `t`, whichever key it is of, and whether it was kept or read from the leader's own state. Nothing else makes an
//! answer younger, so no pause, election or move can make one seem so. Only this node's clock is read.
//! An expiry may be due and not yet logged, so an answer that shows a key with a deadline is dated only by its own question.
//!
//! | module | holds |
//! |---|---|
//! | `copies` | an answer that readers share, and the time that their replies may take |
//! | `shelf` | the answers that are kept, and how young each is |
//! | `nearby` | the reads that wait, the questions that they share, and when to ask again |

mod copies;
mod nearby;
mod shelf;

pub use nearby::{Nearby, Output, Setting};
