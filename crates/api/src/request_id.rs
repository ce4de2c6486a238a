//! Request IDs, and the three forms in which they travel.

use std::fmt;
use std::str::FromStr;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use uuid::Uuid;

use crate::random::random_bits;
use crate::{Error, Reason};

/// Names one write, so that it takes effect at most once. A UUIDv7: the top 48 bits are its issue
/// time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u128);

impl RequestId {
    /// A fresh ID, issued now.
    pub fn generate() -> Self {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self::at(now.as_millis() as u64, random_bits())
    }

    /// The ID issued at `unix_ms`, made unique by 74 of the low 80 bits of `random`.
    pub fn at(unix_ms: u64, random: u128) -> Self {
        let random = random.to_le_bytes();
        let random = random.first_chunk().expect("16 bytes hold 10");
        Self(uuid::Builder::from_unix_timestamp_millis(unix_ms, random).into_uuid().as_u128())
    }

    /// Reads any of the three forms that the `.proto` describes.
    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        // The form with a dash can be 16 bytes long too. As a UUID it would be from a year after 3600.
        match bytes.try_into() {
            Ok(raw) => Ok(Self::parse_dated(bytes).unwrap_or(Self(u128::from_be_bytes(raw)))),
            Err(_) => Self::parse_text(bytes),
        }
    }

    /// Reads the two forms that are text, and so never mistakes 16 letters for a UUID's bytes.
    pub fn parse_text(bytes: &[u8]) -> Result<Self, Error> {
        if let Some(id) = Self::parse_dated(bytes) {
            return Ok(id);
        }
        match Uuid::try_parse_ascii(bytes) {
            Ok(uuid) if uuid.get_version_num() == 7 => Ok(Self(uuid.as_u128())),
            _ => Err(Error::new(
                Reason::BadRequestId,
                "a request ID must carry its time: give a UUIDv7, or milliseconds since 1970, \
                 a dash and any text, as in 1798773589000-order-42",
            )),
        }
    }

    /// Reads milliseconds since 1970, a dash and any text.
    fn parse_dated(bytes: &[u8]) -> Option<Self> {
        let (time, [b'-', text @ ..]) = bytes.split_at_checked(13)? else { return None };
        time.iter().all(u8::is_ascii_digit).then(|| {
            let unix_ms = time.iter().fold(0, |sum, digit| sum * 10 + u64::from(digit - b'0'));
            Self::at(unix_ms, xxhash_rust::xxh3::xxh3_128(text))
        })
    }

    /// The ID of the next write of a series, so that a repeat of the series repeats every write.
    #[must_use]
    pub fn successor(self) -> Self {
        Self::at((self.0 >> 80) as u64, xxhash_rust::xxh3::xxh3_128(&self.0.to_be_bytes()))
    }

    /// The 16-byte form.
    pub fn to_bytes(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_be_bytes())
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_u128(self.0).fmt(f)
    }
}

impl FromStr for RequestId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::parse(text.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_reads_back() {
        let id = RequestId::generate();
        assert_eq!(RequestId::parse(&id.to_bytes()), Ok(id));
        assert_eq!(id.to_string().parse(), Ok(id));

        let named: RequestId = "1798773589000-ab".parse().unwrap();
        assert_eq!(named.0 >> 80, 1_798_773_589_000);
        assert_eq!(named.to_string().parse(), Ok(named));
        assert_ne!("1798773589000-ac".parse(), Ok(named));
    }

    #[test]
    fn an_id_without_a_time_is_refused() {
        for text in ["", "order-42", "f47ac10b-58cc-4372-a567-0e02b2c3d479"] {
            assert_eq!(text.parse::<RequestId>().unwrap_err().reason(), Reason::BadRequestId);
        }
    }
}
