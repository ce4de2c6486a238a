//! The parity of one file, from which a few lost blocks of it can be rebuilt.
//!
//! A checksum of each block says which are lost. Blocks are dealt in turn to a few *stripes*, and
//! the XOR of each stripe gives back any one of its blocks. So a run of lost blocks is rebuilt too, if it is
//! no longer than the stripes are many.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::log::BLOCK;

const STRIPES: usize = 8;
/// All that the tree reads of a file of values as it opens, unless the keys are very long.
const TAIL_BYTES: usize = 4096;

/// A file is read in pieces of this size, so that covering it takes little memory.
pub(super) const PIECE_BYTES: usize = 32 * STRIPES * BLOCK;

#[derive(Default)]
pub(super) struct Parity {
    size: usize,
    checksums: Vec<u64>,
    /// One block for each stripe, or as much as the file has.
    stripes: Vec<u8>,
    /// The last few blocks as they are.
    tail: Vec<u8>,
}

impl Parity {
    pub(super) fn of(file: &[u8]) -> Self {
        let mut this = Self::default();
        this.extend(file);
        this
    }

    /// Covers the file's next bytes too. All pieces but the last have [`PIECE_BYTES`].
    pub(super) fn extend(&mut self, piece: &[u8]) {
        assert!(self.size.is_multiple_of(PIECE_BYTES));
        self.size += piece.len();
        self.stripes.resize(self.size.min(STRIPES * BLOCK), 0);
        piece.chunks(STRIPES * BLOCK).for_each(|row| xor(&mut self.stripes, row));
        self.checksums.extend(piece.chunks(BLOCK).map(xxh3_64));
        let tail_bytes = self.size - self.size.saturating_sub(TAIL_BYTES) / BLOCK * BLOCK;
        self.tail.extend(&piece[piece.len().saturating_sub(tail_bytes)..]);
        self.tail.drain(..self.tail.len() - tail_bytes);
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut out = (self.size as u64).to_le_bytes().to_vec();
        self.checksums.iter().for_each(|checksum| out.put_u64_le(*checksum));
        out.put_slice(&self.stripes);
        out.put_slice(&self.tail);
        out
    }

    pub(super) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let size = bytes.try_get_u64_le().ok()? as usize;
        let checksums = (0..size.div_ceil(BLOCK)).map(|_| bytes.try_get_u64_le().ok());
        let checksums = checksums.collect::<Option<_>>()?;
        let (stripes, tail) = bytes.split_at_checked(size.min(STRIPES * BLOCK))?;
        Some(Self { size, checksums, stripes: stripes.to_vec(), tail: tail.to_vec() })
    }

    /// Where the tail starts, and its bytes.
    pub(super) fn tail(&self) -> (usize, &[u8]) {
        (self.size - self.tail.len(), &self.tail)
    }

    /// Whether these are the file's bytes from the block at `start` to its end.
    pub(super) fn matches(&self, start: usize, bytes: &[u8]) -> bool {
        bytes.chunks(BLOCK).map(xxh3_64).eq(self.checksums[start / BLOCK..].iter().copied())
    }

    /// The file as it was written, unless some stripe has lost two blocks.
    pub(super) fn rebuild(&self, mut file: Vec<u8>) -> Option<Vec<u8>> {
        file.resize(self.size, 0);
        let found = Self::of(&file);
        let mut errors = found.stripes;
        xor(&mut errors, &self.stripes);
        for (number, block) in file.chunks_mut(BLOCK).enumerate() {
            if found.checksums[number] != self.checksums[number] {
                xor(block, &errors[number % STRIPES * BLOCK..]);
            }
        }
        self.matches(0, &file).then_some(file)
    }
}

fn xor(into: &mut [u8], from: &[u8]) {
    let ((words, _), (others, _)) = (into.as_chunks_mut::<8>(), from.as_chunks::<8>());
    let done = 8 * words.len().min(others.len());
    for (word, other) in words.iter_mut().zip(others) {
        *word = (u64::from_ne_bytes(*word) ^ u64::from_ne_bytes(*other)).to_ne_bytes();
    }
    into[done..].iter_mut().zip(&from[done..]).for_each(|(byte, other)| *byte ^= other);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_pieces_has_the_parity_of_the_whole() {
        for size in [PIECE_BYTES, PIECE_BYTES + 1, PIECE_BYTES + BLOCK, 2 * PIECE_BYTES + 9999] {
            let file = Vec::from_iter((0..size).map(|at| xxh3_64(&at.to_le_bytes()) as u8));
            let mut parity = Parity::default();
            file.chunks(PIECE_BYTES).for_each(|it| parity.extend(it));
            assert!(parity.encode() == Parity::of(&file).encode());
            assert!(parity.tail().1 == &file[(size - TAIL_BYTES) / BLOCK * BLOCK..]);
        }
    }

    #[test]
    fn any_short_run_of_blocks_is_rebuilt_and_two_blocks_of_a_stripe_are_not() {
        for size in [1, 13, BLOCK, BLOCK + 1, 8 * BLOCK - 3, 20 * BLOCK + 77] {
            let file = Vec::from_iter((0..size).map(|at| xxh3_64(&at.to_le_bytes()) as u8 | 1));
            let parity = Parity::decode(&Parity::of(&file).encode()).unwrap();
            for at in (0..size).step_by(999) {
                let mut harmed = file.clone();
                harmed[at..size.min(at + (STRIPES - 1) * BLOCK)].fill(0);
                assert_eq!(parity.rebuild(harmed).as_ref(), Some(&file));
                let is_short = size.div_ceil(BLOCK) - at / BLOCK <= STRIPES;
                assert_eq!(parity.rebuild(file[..at].to_vec()), is_short.then(|| file.clone()));
            }
        }
    }
}
