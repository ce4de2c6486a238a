//! What becomes of a task that panics.

use std::panic::resume_unwind;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::{JoinError, block_in_place};

/// A panic in one of the process's fixed parts is a broken invariant, and must end the process.
pub(crate) fn rethrow<T>(ended: Result<T, JoinError>) -> T {
    ended.unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

/// Does `work`, which may wait for the disk, while another thread serves the connections.
pub(crate) fn block<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => block_in_place(work),
        // This thread has no connections.
        _ => work(),
    }
}
