//! What becomes of a task that panics, and how one leaves its thread to wait.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use edgeward_link::now_us;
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

/// Polls on this thread, which sleeps meanwhile. `None` if `due_us` comes first.
pub(crate) fn park_until<T>(
    due_us: u64,
    mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>,
) -> Option<T> {
    struct Unpark(Thread);
    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    thread_local!(static WAKER: Waker = Arc::new(Unpark(thread::current())).into());
    loop {
        if let Poll::Ready(it) = WAKER.with(|waker| poll(&mut Context::from_waker(waker))) {
            return Some(it);
        }
        let left_us = due_us.checked_sub(now_us()).filter(|us| *us > 0)?;
        thread::park_timeout(Duration::from_micros(left_us));
    }
}
