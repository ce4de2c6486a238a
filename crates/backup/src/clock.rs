//! This machine's clock, and what it says of the cluster's.

use std::time::{SystemTime, UNIX_EPOCH};

use edgeward_client::{Error, Reason};

/// As far as a client's clock may be ahead of the agreed time, that may be ahead of an operator's.
const MAX_LEAD_MS: u64 = 60_000;

/// Milliseconds since 1970.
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
