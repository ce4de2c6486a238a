//! The thread of one client, and how Python waits for it.
//!
//! **No lock is held while Python code runs,** since a signal's handler may call anything. So work that
//! takes a lock begins afresh in each slice of a wait, and the handlers run in between.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use pyo3::exceptions::{PyRuntimeError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::unforked::Unforked;

/// The longest that Ctrl-C or a close goes unnoticed.
const SLICE: Duration = Duration::from_millis(100);

/// It has no thread once it is closed.
pub(crate) struct Runner(Unforked<Mutex<Option<Arc<Thread>>>>);

/// It ends, and its sockets with it, once the client is closed and the last wait has seen that.
struct Thread(Option<Runtime>);

/// Why a wait has no result.
pub(crate) enum Stop {
    /// The client was closed while the work was under way.
    Closed,
    Raised(PyErr),
}

impl Runner {
    pub(crate) fn new() -> PyResult<Self> {
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).thread_name("edgeward").enable_all().build()?;
        Ok(Self(Unforked::new(Mutex::new(Some(Arc::new(Thread(Some(runtime))))))))
    }

    pub(crate) fn close(&self) {
        if let Ok(thread) = self.0.get() {
            thread.lock().expect("nothing panics under it").take();
        }
    }

    pub(crate) fn check(&self) -> PyResult<()> {
        self.thread()?.map(drop).ok_or_else(closed)
    }

    /// For work that takes no lock. Python's other threads run meanwhile.
    pub(crate) fn wait<T: Send>(
        &self,
        py: Python<'_>,
        work: impl Future<Output = T> + Send,
    ) -> Result<T, Stop> {
        self.wait_at_most(py, None, work)
    }

    /// The same, for work that is safe to abandon.
    pub(crate) fn wait_at_most<T: Send>(
        &self,
        py: Python<'_>,
        seconds: Option<f64>,
        work: impl Future<Output = T> + Send,
    ) -> Result<T, Stop> {
        let mut work = Unforked::new(Box::pin(work));
        self.in_slices(py, seconds, |thread, time| Ok(thread.run(py, time, work.get_mut()?)))
    }

    /// For work that is safe to cancel and begin again, and so may take a lock.
    pub(crate) fn wait_by_turns<T: Send, F: Future<Output = T> + Send>(
        &self,
        py: Python<'_>,
        seconds: Option<f64>,
        work: impl Fn() -> F,
    ) -> Result<T, Stop> {
        self.in_slices(py, seconds, |thread, time| Ok(thread.run(py, time, work())))
    }

    fn in_slices<T>(
        &self,
        py: Python<'_>,
        seconds: Option<f64>,
        mut slice: impl FnMut(&Thread, Duration) -> PyResult<Option<T>>,
    ) -> Result<T, Stop> {
        let limit = seconds.map_or(Ok(Duration::MAX), duration)?;
        let (thread, began) = (Unforked::new(self.thread()?.ok_or(Stop::Closed)?), Instant::now());
        loop {
            let time = SLICE.min(limit.saturating_sub(began.elapsed()));
            if let Some(result) = slice(thread.get()?, time)? {
                return Ok(result);
            }
            py.check_signals()?;
            self.thread()?.ok_or(Stop::Closed)?;
            if began.elapsed() >= limit {
                return Err(PyTimeoutError::new_err(format!("nothing came in {limit:?}")).into());
            }
        }
    }

    fn thread(&self) -> PyResult<Option<Arc<Thread>>> {
        Ok(self.0.get()?.lock().expect("nothing panics under it").clone())
    }
}

impl Thread {
    fn run<T: Send>(
        &self,
        py: Python<'_>,
        time: Duration,
        work: impl Future<Output = T> + Send,
    ) -> Option<T> {
        let runtime = self.0.as_ref().expect("it is not dropped");
        py.detach(|| runtime.block_on(async { timeout(time, work).await.ok() }))
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl From<PyErr> for Stop {
    fn from(error: PyErr) -> Self {
        Self::Raised(error)
    }
}

impl From<Stop> for PyErr {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::Closed => closed(),
            Stop::Raised(error) => error,
        }
    }
}

pub(crate) fn closed() -> PyErr {
    PyRuntimeError::new_err("it has been closed")
}

pub(crate) fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("{seconds} is not a time in seconds")))
}
