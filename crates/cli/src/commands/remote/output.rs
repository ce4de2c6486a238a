//! Prints answers: tables for people, and JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use edgeward_client::api::json;
use tabwriter::TabWriter;

/// Standard output's reader has gone, which ends a command that does nothing but print.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub(super) struct Closed;

pub(crate) struct Output {
    pub(super) is_json: bool,
    stdout: io::Stdout,
    is_closed: bool,
}

impl Output {
    pub(crate) fn new(is_json: bool) -> Self {
        Self { is_json, stdout: io::stdout(), is_closed: false }
    }

    /// Prints `message` as JSON if that was asked for, and otherwise `text`, whose tabs line up.
    pub(super) fn show<M: prost::Message + prost::Name>(
        &mut self,
        message: &M,
        text: &str,
    ) -> Result<()> {
        if self.is_json { self.line(json::to_json(message)) } else { self.table(text) }
    }

    pub(super) fn table(&mut self, text: &str) -> Result<()> {
        let mut table = TabWriter::new(Vec::new());
        text.lines().try_for_each(|line| writeln!(table, "{}", line.trim_end_matches('\t')))?;
        self.raw(&table.into_inner()?)
    }

    pub(crate) fn line(&mut self, line: impl Display) -> Result<()> {
        self.raw(format!("{line}\n").as_bytes())
    }

    /// For a command that would otherwise go on printing for ever.
    pub(super) fn check_open(&self) -> Result<(), Closed> {
        if self.is_closed { Err(Closed) } else { Ok(()) }
    }

    /// A reader that has gone is no error, so that the command still comes to its true exit code.
    pub(super) fn raw(&mut self, bytes: &[u8]) -> Result<()> {
        match self.stdout.write_all(bytes).and_then(|()| self.stdout.flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => self.is_closed = true,
            written => written?,
        }
        Ok(())
    }
}

/// Stored bytes on one line, with nothing in them that a terminal would obey.
pub(super) fn printable(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains(char::is_control) => text.to_owned(),
        _ => bytes.escape_ascii().to_string(),
    }
}

/// Such as `in 5s` or `3m ago`.
pub(super) fn relative_time(unix_ms: u64) -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let then = Duration::from_millis(unix_ms);
    let seconds = now.abs_diff(then).as_secs_f64();
    let units = [("d", 86_400.0), ("h", 3600.0), ("m", 60.0)];
    let (unit, size) =
        units.into_iter().find(|(_, size)| seconds >= 2.0 * size).unwrap_or(("s", 1.0));
    let gap = format!("{:.0}{unit}", seconds / size);
    if then > now { format!("in {gap}") } else { format!("{gap} ago") }
}
