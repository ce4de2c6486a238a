//! Whether a run of many calls has changed anything, for a program that must say so when it fails.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use edgeward_api::{Error, Fate};

/// Counts the changes that were made, or may have been. Its clones share the count.
///
/// A change counts from before it is sent, so one that is abandoned halfway stays counted.
#[derive(Clone, Debug, Default)]
pub struct Footprint(Arc<AtomicU64>);

impl Footprint {
    /// Whether every change so far is known to have come to nothing.
    pub fn is_empty(&self) -> bool {
        self.0.load(SeqCst) == 0
    }

    /// Counts a change that no call made, such as one to a file.
    pub fn add(&self) {
        self.0.fetch_add(1, SeqCst);
    }

    pub(crate) fn take_back(&self) {
        self.0.fetch_sub(1, SeqCst);
    }

    pub(crate) fn on_error(&self, error: &Error) {
        if error.fate() != Fate::Unknown {
            self.take_back();
        }
    }
}
