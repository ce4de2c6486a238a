//! An answer that some of those who were asked have not given.
//!
//! **The rule: "could not tell" is never "nothing".** What was heard can be had only with what was not.

use anyhow::{Result, bail};
use bytes::Bytes;

/// What a listing has found, and the registries whose issued names it lacks.
#[must_use]
pub struct Partial<T> {
    heard: T,
    unread: Vec<Bytes>,
}

impl<T> Partial<T> {
    pub(crate) fn new(heard: T, unread: Vec<Bytes>) -> Self {
        Self { heard, unread }
    }

    /// Fails unless it lacks nothing.
    pub fn whole(self) -> Result<T> {
        if let Some(name) = self.unread.first().map(|it| it.escape_ascii()) {
            bail!("cannot read {name}, which lists the names that its zone has issued");
        }
        Ok(self.heard)
    }

    /// For a caller that makes up for the registries, or says that it lacks them.
    pub fn into_parts(self) -> (T, Vec<Bytes>) {
        (self.heard, self.unread)
    }
}
