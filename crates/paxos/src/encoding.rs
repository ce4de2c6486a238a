//! Encodes records and messages straight into the buffers that carry them.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The most that a number takes.
const NUMBER_BYTES: usize = 10;

/// Appends what [`postcard::to_stdvec`] would give.
#[inline]
pub fn encode_into(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(out)).expect("writing to memory cannot fail");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// A record has some fifteen numbers, most of one byte. The library's own ways call `memcpy` for each.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=NUMBER_BYTES => bytes.iter().for_each(|byte| self.0.push(*byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Value;

    #[test]
    fn it_appends_the_librarys_bytes() {
        for length in 0..40 {
            let value = (1_u64 << length, u64::MAX, Value::from(vec![7; length]), Some(true));
            let mut out = vec![9];
            encode_into(&value, &mut out);
            assert_eq!(out, postcard::to_extend(&value, vec![9]).unwrap());
        }
    }
}
