//! Measures JSON before it is written, so that room can be taken for it first. It may be six times
//! as long as the values that it shows.

use std::io;

use serde::Serialize;

pub(super) struct JsonLine<T> {
    value: T,
    size: usize,
}

struct Counter(usize);

impl<T: Serialize> JsonLine<T> {
    pub(super) fn measure(value: T) -> Self {
        let mut counter = Counter(1);
        serde_json::to_writer(&mut counter, &value)
            .expect("every map's key is a string or an integer");
        Self { value, size: counter.0 }
    }

    /// It includes a line break.
    pub(super) fn size(&self) -> usize {
        self.size
    }

    /// The text has room for its line break.
    pub(super) fn write(&self) -> String {
        let mut text = Vec::with_capacity(self.size);
        serde_json::to_writer(&mut text, &self.value).expect("it has been measured");
        String::from_utf8(text).expect("JSON is UTF-8")
    }
}

impl io::Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
