//! The readable account of a run, and a fingerprint that tells whether two runs were the same.

use std::fmt;

use edgeward_node::Frame;

use crate::agenda::{Micros, SECOND};

/// A line about a large value is cut short.
const LONGEST_LINE: usize = 800;

/// Takes the lines of a transcript.
pub type Sink = Box<dyn FnMut(&str)>;

pub(crate) struct Transcript {
    pub(crate) sink: Option<Sink>,
    fingerprint: u64,
}

impl Transcript {
    pub(crate) fn new(sink: Option<Sink>) -> Self {
        Self { sink, fingerprint: 0 }
    }

    pub(crate) fn say(&mut self, now: Micros, what: fmt::Arguments<'_>) {
        if let Some(sink) = &mut self.sink {
            let mut line = Line(format!("{:3}.{:06} ", now / SECOND, now % SECOND));
            if fmt::write(&mut line, what).is_err() {
                line.0.push('…');
            }
            sink(&line.0);
        }
    }

    /// A line for each thing in the frame, so none for a heartbeat.
    pub(crate) fn frame(&mut self, now: Micros, way: fmt::Arguments<'_>, frame: &Frame) {
        if self.sink.is_some() {
            frame.parts().for_each(|part| self.say(now, format_args!("{way} {part}")));
        }
    }

    pub(crate) fn fold(&mut self, word: u64) {
        self.fingerprint =
            (self.fingerprint.rotate_left(5) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }
}

/// Refuses text once it is full, so that the rest of a large value is not even formatted.
struct Line(String);

impl fmt::Write for Line {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(text);
        if self.0.len() < LONGEST_LINE { Ok(()) } else { Err(fmt::Error) }
    }
}

/// Adds a line to a cluster's transcript.
macro_rules! say {
    ($cluster:expr, $($what:tt)*) => {
        $cluster.transcript.say($cluster.agenda.now(), format_args!($($what)*))
    };
}

pub(crate) use say;
