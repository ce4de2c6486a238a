//! Refusals that rest on this node's catalog: of a signing key, a site, a keyspace, a group or a level.
//!
//! **The rule: such a refusal is final only if the root has no newer catalog, in a read that began after the
//! call came.** Otherwise another node may take the call, and the caller is told to try again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use edgeward_api::{Error, Fate, Reason};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::root::newest_catalog;
use crate::NodeHandle;

pub(super) const UNKNOWN_KEY: &str =
    "the token is not this cluster's: no signing key has its `kid`";

/// Less than an SDK gives a stream to open.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// Anybody can cause a read, with no token.
const REST_BETWEEN_READS: Duration = Duration::from_millis(20);

/// Shares one read of the root among all the refusals that were waiting when it began.
pub(super) struct Denials {
    handle: NodeHandle,
    begun: AtomicU64,
    last: Mutex<Reading>,
}

struct Reading {
    number: u64,
    /// `None` if the root was not reached.
    version: Option<u64>,
    next_at: Instant,
}

/// Whether a later catalog could take this refusal back. A final one is taken to, unless it is known to go by the call
/// or the token alone. So a new refusal costs a read of the root at worst, and is never wrong.
pub(super) fn rests_on_catalog(error: &Error) -> bool {
    use Reason::*;
    match error.reason() {
        BadToken => error.message == UNKNOWN_KEY,
        TokenExpired | TokenRevoked | Forbidden | Malformed | BadName | EmptyKey | KeyTooLarge
        | ValueTooLarge | TooManySteps | TransactionTooLarge | RequestTooLarge | BadRequestId
        | RequestIdFromFuture | RequestIdExpired => false,
        _ => error.fate() == Fate::Refused,
    }
}

/// What is said in place of such a refusal, if the root has not confirmed it.
pub(super) fn unconfirmed(error: &Error) -> Error {
    let message = format!("this node's catalog may be old, so try another: {}", error.message);
    Error::new(Reason::NotServing, message)
}

/// An earlier call under the same request ID may have applied before the keyspace was dropped.
pub(super) fn qualify(mut error: Error, may_be_repeat: bool) -> Error {
    if may_be_repeat && error.reason() == Reason::NoSuchKeyspace {
        error.set_fate(Fate::Unknown);
    }
    error
}

impl Denials {
    pub(super) fn new(handle: NodeHandle) -> Self {
        let last = Mutex::new(Reading { number: 0, version: None, next_at: Instant::now() });
        Self { handle, begun: AtomicU64::new(0), last }
    }

    /// Gives what `judge` says by the node's catalog. If that was behind the root's, it is asked again once the
    /// node has caught up.
    pub(super) async fn judge<T>(
        &self,
        within: Duration,
        mut judge: impl FnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + within.min(PATIENCE);
        loop {
            let version = self.handle.catalog().version;
            let error = match judge() {
                Err(error) if rests_on_catalog(&error) => error,
                verdict => return verdict,
            };
            let is_newest = async {
                let newest = self.newest_version().await?;
                self.handle.until_catalog(newest).await;
                Some(newest <= version)
            };
            match timeout_at(deadline, Box::pin(is_newest)).await {
                Ok(Some(true)) => return Err(error),
                Ok(Some(false)) => {}
                Ok(None) | Err(_) => return Err(unconfirmed(&error)),
            }
        }
    }

    /// Waits a while for the node to have the root's catalog.
    pub(super) async fn catch_up(&self, within: Duration) {
        let newest = async {
            if let Some(newest) = self.newest_version().await {
                self.handle.until_catalog(newest).await;
            }
        };
        timeout((within / 2).min(PATIENCE), Box::pin(newest)).await.ok();
    }

    /// What the caller is told of an `error` that came from the catalog with this `version`.
    pub(super) async fn confirm(&self, error: Error, version: u64, within: Duration) -> Error {
        if !rests_on_catalog(&error) {
            return error;
        }
        match timeout(within.min(PATIENCE), Box::pin(self.newest_version())).await {
            Ok(Some(newest)) if newest <= version => error,
            _ => unconfirmed(&error),
        }
    }

    async fn newest_version(&self) -> Option<u64> {
        let begun = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if last.number <= begun {
            sleep_until(last.next_at).await;
            last.next_at = Instant::now() + REST_BETWEEN_READS;
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            let newest = newest_catalog(&self.handle, Instant::now() + PATIENCE).await;
            (last.number, last.version) = (number, newest.ok().map(|it| it.0.version));
        }
        last.version
    }
}
