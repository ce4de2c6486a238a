//! Counts the DATA frames in a connection's input. HTTP/2 keeps a record for each, however small.

const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
/// How a client begins HTTP/2.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

#[derive(Default)]
pub(super) struct FrameCount {
    /// `None` until the first bytes have shown it.
    is_http2: Option<bool>,
    /// The part of the next frame's header that has come.
    header: Vec<u8>,
    /// What must pass before that header.
    payload_left: usize,
}

impl FrameCount {
    /// How many DATA frames have their headers completed by the connection's next bytes.
    pub(super) fn count(&mut self, mut bytes: &[u8]) -> usize {
        let mut frames = 0;
        while !bytes.is_empty() && self.is_http2 != Some(false) {
            let skipped = self.payload_left.min(bytes.len());
            self.payload_left -= skipped;
            let wanted = (HEADER_BYTES - self.header.len()).min(bytes.len() - skipped);
            self.header.extend(&bytes[skipped..][..wanted]);
            bytes = &bytes[skipped + wanted..];
            let [high, middle, low, kind, _, _, _, _, _] = self.header[..] else { continue };
            if self.is_http2.is_none() {
                self.is_http2 = Some(PREFACE.starts_with(&self.header));
                self.payload_left = PREFACE.len() - HEADER_BYTES;
            } else {
                frames += usize::from(kind == DATA);
                self.payload_left = u32::from_be_bytes([0, high, middle, low]) as usize;
            }
            self.header.clear();
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_data_frames_count_however_the_input_is_cut() {
        let frame =
            |kind, size: u8| [&[0, 0, size, kind], &vec![0; 5 + usize::from(size)][..]].concat();
        let frames = [frame(4, 0), frame(DATA, 0), frame(1, 30), frame(DATA, 20)].concat();
        for (start, expected) in [(PREFACE, 2), (b"PUT /v1/kv/local/p/k HTT", 0)] {
            let input = [start, &frames].concat();
            for size in 1..=input.len() {
                let mut count = FrameCount::default();
                assert_eq!(input.chunks(size).map(|it| count.count(it)).sum::<usize>(), expected);
            }
        }
    }
}
