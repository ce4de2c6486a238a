//! The thread of one client, and how Python waits for it.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pyo3::exceptions::{PyRuntimeError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

/// The longest that Ctrl-C or a close goes unnoticed.
const SLICE: Duration = Duration::from_millis(100);

pub(crate) struct Runner {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    process: u32,
    is_closed: AtomicBool,
}

impl Runner {
    pub(crate) fn new() -> PyResult<Self> {
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).thread_name("edgeward").enable_all().build()?;
        Ok(Self { runtime: Some(runtime), process: std::process::id(), is_closed: false.into() })
    }

    pub(crate) fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    pub(crate) fn check(&self) -> PyResult<()> {
        if self.process != std::process::id() {
            return Err(PyRuntimeError::new_err("a client does not survive a fork: connect again"));
        }
        match self.is_closed.load(Ordering::Relaxed) {
            true => Err(closed()),
            false => Ok(()),
        }
    }

    /// Python's other threads run meanwhile.
    pub(crate) fn wait<T: Send>(
        &self,
        py: Python<'_>,
        work: impl Future<Output = T> + Send,
    ) -> PyResult<T> {
        let (mut work, runtime) = (pin!(work), self.runtime.as_ref().expect("it is not dropped"));
        loop {
            self.check()?;
            match py.detach(|| runtime.block_on(async { timeout(SLICE, &mut work).await })) {
                Ok(result) => return Ok(result),
                Err(_) => py.check_signals()?,
            }
        }
    }

    /// For work that is safe to abandon.
    pub(crate) fn wait_at_most<T: Send>(
        &self,
        py: Python<'_>,
        seconds: Option<f64>,
        work: impl Future<Output = T> + Send,
    ) -> PyResult<T> {
        let Some(limit) = seconds.map(duration).transpose()? else { return self.wait(py, work) };
        let result = self.wait(py, async { timeout(limit, work).await })?;
        result.map_err(|_| PyTimeoutError::new_err(format!("nothing came in {limit:?}")))
    }
}

impl Drop for Runner {
    /// A forked process has no thread to wait for.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub(crate) fn closed() -> PyErr {
    PyRuntimeError::new_err("it has been closed")
}

pub(crate) fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("{seconds} is not a time in seconds")))
}
