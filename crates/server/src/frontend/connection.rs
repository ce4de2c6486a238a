//! What is known of one client's connection.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::backlog::Backlog;
use super::quota::Quota;

/// What the requests of one connection share.
pub(super) struct Connection {
    pub(super) remote: SocketAddr,
    pub(super) quota: Quota,
    pub(super) backlog: Arc<Backlog>,
    has_shown_token: AtomicBool,
}

impl Connection {
    pub(super) fn new(remote: SocketAddr, quota: Quota, backlog: Arc<Backlog>) -> Self {
        Self { remote, quota, backlog, has_shown_token: AtomicBool::new(false) }
    }

    pub(super) fn note_token(&self) {
        self.has_shown_token.store(true, Relaxed);
    }

    pub(super) fn has_shown_token(&self) -> bool {
        self.has_shown_token.load(Relaxed)
    }
}
