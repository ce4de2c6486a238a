//! What a slot holds.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use edgeward_prefetch as prefetch;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bytes that the protocol never looks inside. The default is empty, and means nothing.
///
/// The count of references lies with the bytes. A `Bytes` keeps it in a block of its own, which
/// costs every write another allocation and another wait for memory on each replica.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Value(Arc<[u8]>);

impl Value {
    /// `head` followed by `tail`.
    pub fn joined(head: &[u8], tail: &[u8]) -> Self {
        let mut bytes: Arc<[u8]> = std::iter::repeat_n(0, head.len() + tail.len()).collect();
        let (front, back) = Arc::get_mut(&mut bytes).expect("it is new").split_at_mut(head.len());
        front.copy_from_slice(head);
        back.copy_from_slice(tail);
        Self(bytes)
    }

    /// Asks for the memory that cloning or dropping it will need.
    #[inline]
    pub fn prefetch_count(&self) {
        prefetch::counts(&self.0);
    }
}

impl<T: AsRef<[u8]>> From<T> for Value {
    fn from(bytes: T) -> Self {
        Self(bytes.as_ref().into())
    }
}

impl Deref for Value {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}
