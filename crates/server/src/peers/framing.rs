//! Frames in a stream: each is a 32-bit length, and then that many bytes.

use bytes::{Buf, BytesMut};
use edgeward_node::{Frame, MAX_FRAME_BYTES};
use edgeward_topology::NodeId;

use super::PeerError;

const LENGTH_BYTES: usize = 4;
/// A length of zero, which only shows that the connection works. It is sent from level 3 on.
pub(super) const RECEIPT: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];

/// All that the transport knows about a frame.
pub(crate) trait Wire: Sized + Send + 'static {
    fn encode(&self, out: &mut Vec<u8>);
    fn decode(bytes: &[u8]) -> Result<Self, String>;
    fn sender(&self) -> NodeId;
}

impl Wire for Frame {
    fn encode(&self, out: &mut Vec<u8>) {
        Frame::encode(self, out);
    }

    fn decode(bytes: &[u8]) -> Result<Self, String> {
        Frame::decode(bytes).map_err(|error| error.to_string())
    }

    fn sender(&self) -> NodeId {
        self.from()
    }
}

/// Appends a frame, unless the receiver would hang up on it. Tells whether it did.
pub(super) fn put(frame: &impl Wire, out: &mut Vec<u8>) -> bool {
    let start = out.len();
    out.extend([0; LENGTH_BYTES]);
    frame.encode(out);
    let length = out.len() - start - LENGTH_BYTES;
    if length > MAX_FRAME_BYTES {
        tracing::error!(length, "dropped a frame that is over the limit");
        out.truncate(start);
        return false;
    }
    out[start..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    true
}

/// Takes the whole frames from the front of what `peer` has sent.
pub(super) fn take<F: Wire>(buffer: &mut BytesMut, peer: NodeId) -> Result<Vec<F>, PeerError> {
    let mut frames = Vec::new();
    while let Some((length, rest)) = buffer.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(PeerError::Oversized(length));
        }
        let Some(bytes) = rest.get(..length) else { break };
        if length > 0 {
            let frame = F::decode(bytes).map_err(PeerError::Malformed)?;
            if frame.sender() != peer {
                return Err(PeerError::Impostor(frame.sender()));
            }
            frames.push(frame);
        }
        buffer.advance(LENGTH_BYTES + length);
    }
    Ok(frames)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::tests::Note;
    use super::*;

    proptest! {
        #[test]
        fn frames_survive_any_split(texts in vec(vec(any::<u8>(), 0..99), 0..9), step in 1..50usize) {
            let sent: Vec<_> = texts.into_iter().map(|text| Note(NodeId(3), text)).collect();
            let (mut stream, mut buffer, mut received) = (Vec::new(), BytesMut::new(), Vec::new());
            prop_assert!(sent.iter().all(|frame| put(frame, &mut stream)));
            for chunk in stream.chunks(step) {
                buffer.extend(chunk);
                received.extend(take::<Note>(&mut buffer, NodeId(3)).unwrap());
            }
            prop_assert_eq!((received, buffer.len()), (sent, 0));
        }

        /// Small bytes are favoured, because they pass as tags and lengths and so reach further.
        #[test]
        fn noise_is_never_a_panic(noise in vec(prop_oneof![4 => 0..6u8, 1 => any::<u8>()], 0..300)) {
            let mut buffer = BytesMut::from(&(noise.len() as u32).to_le_bytes()[..]);
            buffer.extend(&noise);
            if let Ok(frames) = take::<Frame>(&mut buffer, NodeId(0)) {
                prop_assert_eq!((frames.len(), buffer.len()), (usize::from(!noise.is_empty()), 0));
            }
        }
    }
}
