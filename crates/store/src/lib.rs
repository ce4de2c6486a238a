//! What a partition holds: keys, transactions and request results. It knows nothing of
//! replication: the same commands in the same order give the same state on every replica.

mod operation;
mod outcome;

pub use operation::*;
pub use outcome::*;
