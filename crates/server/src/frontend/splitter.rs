//! Cuts the large DATA frames in a connection's input into small ones, and counts them.
//!
//! HTTP/2 sets a frame's room aside as soon as it is announced, and keeps that buffer for good.
//! It also keeps a record for each DATA frame that waits, however small.

use std::io;

const HEADER_BYTES: usize = 9;
const PIECE_BYTES: usize = 16 << 10;
/// For a frame that cannot be cut. Headers of this size are far over their own limit.
const MAX_UNCUT_BYTES: usize = 64 << 10;
const DATA: u8 = 0;
const END_STREAM: u8 = 1;
const PADDED: u8 = 8;
/// How a client begins HTTP/2.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

#[derive(Default)]
pub(super) struct Splitter {
    /// `None` until the first bytes have shown it.
    is_http2: Option<bool>,
    /// The part of the next frame's header that has come, or the header of the frame that is being cut.
    header: Vec<u8>,
    /// What must pass before the next header.
    payload_left: usize,
    /// What is left of the frame after that.
    later_bytes: usize,
}

/// Input as HTTP/2 is to see it.
#[derive(Default)]
pub(super) struct Split {
    pub(super) bytes: Vec<u8>,
    /// How many DATA frames begin in it.
    pub(super) frames: usize,
    /// The largest frame that begins in it and is larger than a piece, or else 0.
    pub(super) uncut_bytes: usize,
}

impl Splitter {
    /// Whether the connection has turned out to speak something else.
    pub(super) fn is_unused(&self) -> bool {
        self.is_http2 == Some(false)
    }

    /// Takes the connection's next bytes. It holds a frame's header back until all of it has come.
    pub(super) fn split(&mut self, mut input: &[u8]) -> io::Result<Split> {
        let bytes = Vec::with_capacity(input.len() + 3 * HEADER_BYTES);
        let mut output = Split { bytes, ..Split::default() };
        while !input.is_empty() {
            if self.payload_left > 0 {
                let (payload, rest) = input.split_at(self.payload_left.min(input.len()));
                output.bytes.extend_from_slice(payload);
                (self.payload_left, input) = (self.payload_left - payload.len(), rest);
                continue;
            }
            let (part, rest) = input.split_at((HEADER_BYTES - self.header.len()).min(input.len()));
            self.header.extend_from_slice(part);
            input = rest;
            if self.is_http2.is_none() {
                output.bytes.extend_from_slice(part);
                self.on_first_bytes();
            } else if self.header.len() == HEADER_BYTES {
                self.begin_piece(&mut output)?;
            }
        }
        Ok(output)
    }

    fn on_first_bytes(&mut self) {
        if !PREFACE.starts_with(&self.header) {
            (self.is_http2, self.payload_left) = (Some(false), usize::MAX);
        } else if self.header.len() == HEADER_BYTES {
            (self.is_http2, self.payload_left) = (Some(true), PREFACE.len() - HEADER_BYTES);
            self.header.clear();
        }
    }

    fn begin_piece(&mut self, output: &mut Split) -> io::Result<()> {
        let [high, middle, low, kind, mut flags, ..] = self.header[..] else {
            unreachable!("the header is whole");
        };
        let size = match self.later_bytes {
            0 => u32::from_be_bytes([0, high, middle, low]) as usize,
            later_bytes => later_bytes,
        };
        let can_be_cut = kind == DATA && flags & PADDED == 0;
        self.payload_left = if can_be_cut { size.min(PIECE_BYTES) } else { size };
        self.later_bytes = size - self.payload_left;
        if self.payload_left > MAX_UNCUT_BYTES || size > super::MAX_FRAME_BYTES as usize {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is too large"));
        }
        if self.payload_left > PIECE_BYTES {
            output.uncut_bytes = output.uncut_bytes.max(size);
        }
        if self.later_bytes > 0 {
            flags &= !END_STREAM;
        }
        output.frames += usize::from(kind == DATA);
        output.bytes.extend_from_slice(&(self.payload_left as u32).to_be_bytes()[1..]);
        output.bytes.extend([kind, flags].iter().chain(&self.header[5..]));
        if self.later_bytes == 0 {
            self.header.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADERS: u8 = 1;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 7], payload].concat()
    }

    fn split(input: &[u8], size: usize) -> io::Result<(Vec<u8>, usize, usize)> {
        let (mut splitter, mut all) = (Splitter::default(), (Vec::new(), 0, 0));
        for part in input.chunks(size) {
            let Split { bytes, frames, uncut_bytes } = splitter.split(part)?;
            all.0.extend(bytes);
            (all.1, all.2) = (all.1 + frames, all.2.max(uncut_bytes));
        }
        Ok(all)
    }

    #[test]
    fn only_data_frames_are_cut_and_counted_however_the_input_arrives() {
        let large: Vec<_> = (0..2 * PIECE_BYTES + 5).map(|it| (it % 251) as u8).collect();
        let small = [frame(4, 0, &[]), frame(DATA, 0, &[]), frame(HEADERS, 4, &[0; 30])].concat();
        let last = [frame(DATA, PADDED, &large), frame(DATA, END_STREAM, &[0; 20])].concat();
        let frames = [small.clone(), frame(DATA, END_STREAM, &large), last.clone()].concat();
        let pieces = large.chunks(PIECE_BYTES).zip([0, 0, END_STREAM]);
        let pieces: Vec<_> = pieces.flat_map(|(piece, flags)| frame(DATA, flags, piece)).collect();
        let cut = [PREFACE, &small, &pieces, &last].concat();
        let http1 = [b"PUT /v1/kv/local/p/k HTT", &frames[..]].concat();
        for size in (1..100).chain([PIECE_BYTES, PIECE_BYTES + HEADER_BYTES, usize::MAX]) {
            let http2 = split(&[PREFACE, &frames].concat(), size).unwrap();
            assert!(http2 == (cut.clone(), 6, large.len()), "{size}");
            assert!(split(&http1, size).unwrap() == (http1.clone(), 0, 0), "{size}");
        }
    }

    #[test]
    fn a_large_frame_that_cannot_be_cut_is_refused_by_its_header() {
        for (kind, flags, size) in
            [(HEADERS, 0, 1 << 17), (DATA, PADDED, 1 << 17), (DATA, 0, 1 << 21)]
        {
            let header = &frame(kind, flags, &vec![0; size])[..HEADER_BYTES];
            assert!(split(&[PREFACE, header].concat(), 100).is_err());
        }
    }
}
