//! What becomes of a task that panics.

use std::panic::resume_unwind;

use tokio::task::JoinError;

/// A panic in one of the process's fixed parts is a broken invariant, and must end the process.
pub(crate) fn rethrow<T>(ended: Result<T, JoinError>) -> T {
    ended.unwrap_or_else(|error| resume_unwind(error.into_panic()))
}
