//! Runs each HTTP/2 request in a task that can be cut off without its connection, which a proxy
//! may share among many users.

use futures_util::FutureExt;
use futures_util::future::{AbortHandle, abortable};

use crate::doors::Home;

tokio::task_local! {
    static CALL: AbortHandle;
}

#[derive(Clone)]
pub(super) struct Executor(pub(super) Home);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, call: F) {
        let (call, handle) = abortable(call);
        self.0.spawn(CALL.scope(handle, call).map(drop));
    }
}

/// What resets the request that is being served. In HTTP/1.1 and WebSocket there is nothing, since
/// a request has its connection to itself.
pub(super) fn current() -> Option<AbortHandle> {
    CALL.try_with(AbortHandle::clone).ok()
}
