//! Bytes that the protocol carries for its owner.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const INLINE_BYTES: usize = 30;

/// Bytes that need no allocation when they are few. Every replica keeps some for good, and a small
/// allocation that outlives its neighbours keeps a whole page from going back to the system.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Blob(Repr);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Repr {
    /// The bytes past the length are zero.
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<[u8]>),
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES];
        let Some(used) = inline.get_mut(..bytes.len()) else {
            return Self(Repr::Shared(bytes.into()));
        };
        used.copy_from_slice(bytes);
        Self(Repr::Inline(bytes.len() as u8, inline))
    }
}

impl Default for Blob {
    fn default() -> Self {
        Self::from(&[][..])
    }
}

impl Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Repr::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Repr::Shared(bytes) => bytes,
        }
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_stored_and_sent_as_plain_bytes_are() {
        for length in [0, 1, INLINE_BYTES, INLINE_BYTES + 1, 300] {
            let bytes = bytes::Bytes::from_iter((0..length).map(|at| at as u8));
            let encoded = postcard::to_stdvec(&bytes).unwrap();
            let blob: Blob = postcard::from_bytes(&encoded).unwrap();
            assert_eq!(*blob, *bytes);
            assert_eq!(postcard::to_stdvec(&blob).unwrap(), encoded);
        }
    }
}
