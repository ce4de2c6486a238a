//! The first bytes that two nodes send each other.
//!
//! They come before TLS, so that a node of another cluster or release is told exactly that, instead
//! of failing a handshake. They are only a claim: the certificate must then bear it out.

use std::task::Poll;

use bytes::{Buf, BufMut};
use edgeward_node::{Lane, WIRE_VERSION};
use edgeward_topology::NodeId;

use super::PeerError;

/// The size, the magic and the version's place are the same in every format.
pub(super) const HELLO_BYTES: usize = 24;
const MAGIC: &[u8] = b"edgeward";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hello {
    pub(super) cluster: u64,
    pub(super) from: NodeId,
    pub(super) to: NodeId,
    pub(super) lane: Lane,
    pub(super) secure: bool,
}

impl Hello {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut out = MAGIC.to_vec();
        out.put_u16_le(WIRE_VERSION);
        out.put_u64_le(self.cluster);
        out.put_u16_le(self.from.0);
        out.put_u16_le(self.to.0);
        out.put_u8(matches!(self.lane, Lane::Bulk).into());
        out.put_u8(self.secure.into());
        out
    }

    pub(super) fn decode(bytes: &[u8; HELLO_BYTES]) -> Result<Self, PeerError> {
        let mut rest = bytes.strip_prefix(MAGIC).ok_or(PeerError::Stranger)?;
        let theirs = rest.get_u16_le();
        if theirs != WIRE_VERSION {
            return Err(PeerError::Format { theirs, ours: WIRE_VERSION });
        }
        let cluster = rest.get_u64_le();
        let (from, to) = (NodeId(rest.get_u16_le()), NodeId(rest.get_u16_le()));
        let [lane @ 0..=1, secure @ 0..=1] = *rest else { return Err(PeerError::Stranger) };
        let lane = if lane == 0 { Lane::Commit } else { Lane::Bulk };
        Ok(Self { cluster, from, to, lane, secure: secure == 1 })
    }

    pub(super) fn addressee(opening: &[u8]) -> Poll<Option<NodeId>> {
        let hello = opening.first_chunk().map_or(Poll::Pending, Poll::Ready);
        hello.map(|bytes| Self::decode(bytes).ok().map(|it| it.to))
    }

    /// Checks that `theirs` is what this hello's sender should hear.
    pub(super) fn check(&self, theirs: &Self) -> Result<(), PeerError> {
        if theirs.cluster != self.cluster {
            Err(PeerError::Cluster { theirs: theirs.cluster, ours: self.cluster })
        } else if theirs.secure != self.secure {
            Err(PeerError::Security)
        } else if theirs.from != self.to {
            Err(PeerError::Address { expected: self.to, found: theirs.from })
        } else if theirs.to != self.from {
            Err(PeerError::Address { expected: theirs.to, found: self.from })
        } else if theirs.from == self.from {
            Err(PeerError::Impostor(theirs.from))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HELLO: Hello =
        Hello { cluster: 7, from: NodeId(1), to: NodeId(2), lane: Lane::Bulk, secure: true };

    proptest! {
        #[test]
        fn whatever_is_accepted_encodes_to_the_same_bytes(
            changes in prop::collection::vec((0..HELLO_BYTES, any::<u8>()), 0..6)
        ) {
            let mut bytes: [u8; HELLO_BYTES] = HELLO.encode().try_into().unwrap();
            changes.iter().for_each(|(at, byte)| bytes[*at] = *byte);
            match Hello::decode(&bytes) {
                Ok(hello) => prop_assert_eq!(hello.encode(), bytes),
                Err(_) => prop_assert!(!changes.is_empty()),
            }
        }
    }

    #[test]
    fn another_format_is_named_as_such() {
        let mut bytes: [u8; HELLO_BYTES] = HELLO.encode().try_into().unwrap();
        bytes[MAGIC.len()] += 1;
        assert!(matches!(Hello::decode(&bytes), Err(PeerError::Format { .. })));
    }
}
