//! What a forked process must leave alone.
//!
//! **Only the process that made a client uses or drops any part of it.** A fork has its locks, perhaps
//! held, and not the thread that would release them.

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

pub(crate) struct Unforked<T> {
    /// `None` only while it is dropped.
    value: Option<T>,
    process: u32,
}

impl<T> Unforked<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value: Some(value), process: std::process::id() }
    }

    pub(crate) fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process == std::process::id()).ok_or_else(forked)
    }

    pub(crate) fn get_mut(&mut self) -> PyResult<&mut T> {
        self.value.as_mut().filter(|_| self.process == std::process::id()).ok_or_else(forked)
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.process != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}

fn forked() -> PyErr {
    PyRuntimeError::new_err("a client does not survive a fork: connect again")
}
