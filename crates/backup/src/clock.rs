//! The cluster's time, and this machine's.
//!
//! **The rule: whatever is stored is dated by the cluster's agreed time, or says that it is not.** The machines that
//! run these commands need no right clocks, so no two of their dates can be compared.

use std::cell::Cell;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use edgeward_client::{Error, Reason};

/// How far two nodes' agreed times may differ.
pub(crate) const SKEW_MS: u64 = 1000;
/// As far as a client's clock may be ahead of the agreed time, that may be ahead of an operator's.
const MAX_LEAD_MS: u64 = 60_000;

/// A time in milliseconds since 1970.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Now {
    pub(crate) ms: u64,
    /// Otherwise the cluster has had no agreed time to give, and it is this machine's.
    pub(crate) is_agreed: bool,
}

/// Counts on from the last agreed time that it was told.
#[derive(Default)]
pub(crate) struct Clock(Cell<Option<(u64, Instant)>>);

impl Clock {
    pub(crate) fn set(&self, agreed_ms: u64) {
        self.0.set(Some((agreed_ms, Instant::now())));
    }

    pub(crate) fn now(&self) -> Now {
        match self.0.get() {
            Some((ms, at)) => Now { ms: ms + at.elapsed().as_millis() as u64, is_agreed: true },
            None => Now { ms: unix_ms(), is_agreed: false },
        }
    }
}

/// By this machine's clock, in milliseconds since 1970.
pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// If the agreed time is ahead, restored keys expire early, and a write-off refuses all new request IDs
/// until that time has come. Only a clock outside the cluster can tell.
pub(crate) fn check_time(agreed_ms: Option<u64>) -> Result<(), Error> {
    let lead_ms = agreed_ms.map_or(0, |agreed_ms| agreed_ms.saturating_sub(unix_ms()));
    if lead_ms <= MAX_LEAD_MS {
        return Ok(());
    }
    let why = format!(
        "the cluster's time is {} s ahead of this machine's, and what is restored now could refuse \
         writes for as long: correct the clocks that are wrong first",
        lead_ms / 1000
    );
    Err(Error::new(Reason::Unavailable, why))
}

/// Such as `2027-01-01T04:05:00.250Z`.
pub fn timestamp(unix_ms: u64) -> String {
    // The library panics beyond the year 9999.
    let time = std::time::Duration::from_millis(unix_ms.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + time).to_string()
}
