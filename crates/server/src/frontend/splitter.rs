//! Cuts the large DATA frames in a connection's input into small ones, and counts them.
//!
//! HTTP/2 sets a frame's room aside as soon as it is announced, and keeps that buffer for good.
//! It also keeps a record for each DATA frame that waits, however small.

use std::io;

use super::MAX_FRAME_BYTES;

const HEADER_BYTES: usize = 9;
const PIECE_BYTES: usize = 16 << 10;
/// For a frame that cannot be cut. Headers of this size are so far over their own limit that HTTP/2 would
/// close the connection too.
const MAX_UNCUT_BYTES: usize = 64 << 10;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
/// The kinds above this one mean nothing to HTTP/2, which skips them.
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const PADDED: u8 = 8;
/// How a client begins HTTP/2.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

#[derive(Default)]
pub(super) struct Splitter {
    /// `None` until the first bytes have shown it.
    is_http2: Option<bool>,
    /// The part of the next frame's header that has come, or the header of the frame that is being cut.
    /// For DATA that is to be cut, the length of any padding counts as part of it.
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
    /// Whether a HEADERS frame begins in it, as every request does.
    pub(super) has_headers: bool,
}

impl Splitter {
    /// Whether the connection has turned out to speak something else.
    pub(super) fn is_unused(&self) -> bool {
        self.is_http2 == Some(false)
    }

    /// How much more may come before the next frame's kind is known.
    pub(super) fn bytes_to_next_frame(&self) -> usize {
        self.payload_left.saturating_add((self.header_bytes() - self.header.len()).max(1))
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
            let missing = self.header_bytes() - self.header.len();
            let (part, rest) = input.split_at(missing.min(input.len()));
            self.header.extend_from_slice(part);
            input = rest;
            if self.is_http2.is_none() {
                output.bytes.extend_from_slice(part);
                self.on_first_bytes();
            } else if self.header.len() == self.header_bytes() {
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

    fn header_bytes(&self) -> usize {
        let [high, middle, low, DATA, flags, _, _, _, _, ..] = self.header[..] else {
            return HEADER_BYTES;
        };
        let is_large = u32::from_be_bytes([0, high, middle, low]) as usize > PIECE_BYTES;
        HEADER_BYTES + usize::from(is_large && flags & PADDED != 0)
    }

    /// All padding goes with the last piece, so the pieces take as much of the window as the frame.
    fn begin_piece(&mut self, output: &mut Split) -> io::Result<()> {
        let (header, pad_length) = self.header.split_at(HEADER_BYTES);
        let [high, middle, low, kind, mut flags, ..] = header[..] else {
            unreachable!("the header is whole");
        };
        let size = match self.later_bytes {
            0 => u32::from_be_bytes([0, high, middle, low]) as usize,
            later_bytes => later_bytes,
        };
        let can_be_cut = kind == DATA || kind > CONTINUATION;
        let most = if can_be_cut { MAX_FRAME_BYTES as usize } else { MAX_UNCUT_BYTES };
        if size > most {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is too large"));
        }
        let is_last = size <= PIECE_BYTES || !can_be_cut;
        // A piece begins only when more input comes, so the last must have more than the padding's length.
        let kept = pad_length.first().map_or(0, |padding| usize::from(*padding) + 2);
        let piece = if is_last { size } else { PIECE_BYTES.min(size - kept) };
        if piece > PIECE_BYTES {
            output.uncut_bytes = output.uncut_bytes.max(size);
        }
        if !is_last {
            flags &= !(END_STREAM | PADDED);
        }
        output.has_headers |= kind == HEADERS;
        output.frames += usize::from(kind == DATA);
        output.bytes.extend_from_slice(&(piece as u32).to_be_bytes()[1..]);
        output.bytes.extend([kind, flags].iter().chain(&header[5..]));
        (self.payload_left, self.later_bytes) = (piece, size - piece);
        if is_last {
            output.bytes.extend_from_slice(pad_length);
            self.payload_left -= pad_length.len();
            self.header.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 7], payload].concat()
    }

    fn split(input: &[u8], size: usize) -> io::Result<(Vec<u8>, usize, usize)> {
        let (mut splitter, mut all) = (Splitter::default(), (Vec::new(), 0, 0));
        for part in input.chunks(size) {
            let Split { bytes, frames, uncut_bytes, .. } = splitter.split(part)?;
            all.0.extend(bytes);
            (all.1, all.2) = (all.1 + frames, all.2.max(uncut_bytes));
        }
        Ok(all)
    }

    #[test]
    fn only_data_frames_are_cut_and_counted_however_the_input_arrives() {
        let large: Vec<_> = (0..2 * PIECE_BYTES + 5).map(|it| (it % 251) as u8).collect();
        let small = [frame(4, 0, &[]), frame(DATA, 0, &[]), frame(HEADERS, 4, &[0; 30])].concat();
        let last = [frame(HEADERS, 0, &large), frame(DATA, END_STREAM, &[0; 20])].concat();
        let frames = [small.clone(), frame(DATA, END_STREAM, &large), last.clone()].concat();
        let pieces = large.chunks(PIECE_BYTES).zip([0, 0, END_STREAM]);
        let pieces: Vec<_> = pieces.flat_map(|(piece, flags)| frame(DATA, flags, piece)).collect();
        let cut = [PREFACE, &small, &pieces, &last].concat();
        let http1 = [b"PUT /v1/kv/local/p/k HTT", &frames[..]].concat();
        for size in (1..100).chain([PIECE_BYTES, PIECE_BYTES + HEADER_BYTES, usize::MAX]) {
            let http2 = split(&[PREFACE, &frames].concat(), size).unwrap();
            assert!(http2 == (cut.clone(), 5, large.len()), "{size}");
            assert!(split(&http1, size).unwrap() == (http1.clone(), 0, 0), "{size}");
        }
    }

    #[test]
    fn a_large_frame_that_cannot_be_cut_is_refused_by_its_header() {
        for (kind, flags, size) in [
            (HEADERS, 0, 1 << 17),
            (CONTINUATION, 0, 1 << 17),
            (DATA, PADDED, 1 << 21),
            (DATA, 0, 1 << 21),
        ] {
            let header = &frame(kind, flags, &vec![0; size])[..=HEADER_BYTES];
            assert!(split(&[PREFACE, header].concat(), 100).is_err());
        }
    }

    #[test]
    fn a_padded_frame_is_cut_into_pieces_with_the_same_data_and_the_same_total() {
        let sizes = [PIECE_BYTES, 2 * PIECE_BYTES].into_iter().flat_map(|it| it - 258..it + 3);
        for (size, padding) in sizes.flat_map(|size| [0, 1, 255].map(|it| (size, it))) {
            let data: Vec<_> = (0..size).map(|it| (it % 251) as u8).collect();
            let payload = [&[padding][..], &data, &vec![0; padding.into()]].concat();
            let input = [PREFACE, &frame(DATA, PADDED | END_STREAM, &payload)].concat();
            let (output, ..) = split(&input, 1 + size % 40).unwrap();
            let (mut rest, mut got, mut total) = (&output[PREFACE.len()..], Vec::new(), 0);
            while let Some((header, later)) = rest.split_first_chunk::<HEADER_BYTES>() {
                let piece;
                (piece, rest) = later.split_at(u16::from_be_bytes([header[1], header[2]]).into());
                let is_last = rest.is_empty();
                assert_eq!(header[4], if is_last { PADDED | END_STREAM } else { 0 });
                assert!(piece.len() <= PIECE_BYTES);
                let end = piece.len() - if is_last { piece[0].into() } else { 0 };
                got.extend_from_slice(&piece[is_last.into()..end]);
                total += piece.len();
            }
            assert!(got == data && total == payload.len(), "{size} and {padding}");
        }
    }
}
