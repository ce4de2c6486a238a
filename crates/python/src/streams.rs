//! Watches, consumers of feeds, and workers. Threads that share one take turns.

use std::sync::Arc;

use edgeward_client::{self as client, Snapshot};
use prost::{Message, Name};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard, Semaphore};

use crate::messages::{Object, give, raise};
use crate::runner::{Runner, closed};

/// A snapshot's version and items.
pub(crate) type State<'py> = (u64, Bound<'py, PyDict>);

pub(crate) fn state<'py>(py: Python<'py>, snapshot: &Snapshot) -> PyResult<State<'py>> {
    let items = PyDict::new(py);
    snapshot.items.iter().try_for_each(|(key, value)| items.set_item(&key[..], &value[..]))?;
    Ok((snapshot.version, items))
}

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Watch {
    watch: Mutex<client::Watch>,
    runner: Arc<Runner>,
}

impl Watch {
    pub(crate) fn new(watch: client::Watch, runner: &Arc<Runner>) -> Self {
        Self { watch: Mutex::new(watch), runner: runner.clone() }
    }
}

#[pymethods]
impl Watch {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Object<'py>> {
        let next = async { self.watch.lock().await.next().await };
        give(py, &self.runner.wait_at_most(py, timeout, next)?.map_err(raise)?)
    }

    fn restart<'py>(&self, py: Python<'py>) -> PyResult<State<'py>> {
        let restart = async { self.watch.lock().await.restart().await };
        state(py, &self.runner.wait(py, restart)?.map_err(raise)?)
    }
}

/// What one thread may close while another waits on it.
struct Closable<T> {
    /// `None` once it is closed.
    inner: Mutex<Option<T>>,
    /// It has no permits, so a wait for one ends only with its close.
    closing: Semaphore,
    runner: Arc<Runner>,
}

impl<T: Send> Closable<T> {
    fn new(inner: T, runner: &Arc<Runner>) -> Self {
        Self { inner: Mutex::new(Some(inner)), closing: Semaphore::new(0), runner: runner.clone() }
    }

    async fn open(&self) -> PyResult<MappedMutexGuard<'_, T>> {
        MutexGuard::try_map(self.inner.lock().await, Option::as_mut).map_err(|_| closed())
    }

    fn wait_for_batch<'py, M: Message + Name>(
        &self,
        py: Python<'py>,
        timeout: Option<f64>,
        next: impl Future<Output = PyResult<Result<Vec<M>, client::Error>>> + Send,
    ) -> PyResult<Vec<Object<'py>>> {
        let next = async {
            tokio::select! {
                batch = next => batch,
                _ = self.closing.acquire() => Err(closed()),
            }
        };
        let batch = self.runner.wait_at_most(py, timeout, next)??.map_err(raise)?;
        batch.iter().map(|it| give(py, it)).collect()
    }

    fn close<F: Future<Output = ()> + Send>(
        &self,
        py: Python<'_>,
        end: fn(T) -> F,
    ) -> PyResult<()> {
        self.closing.close();
        self.runner.wait(py, async {
            if let Some(inner) = self.inner.lock().await.take() {
                end(inner).await;
            }
        })
    }
}

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Feed(Closable<client::Feed>);

impl Feed {
    pub(crate) fn new(feed: client::Feed, runner: &Arc<Runner>) -> Self {
        Self(Closable::new(feed, runner))
    }
}

#[pymethods]
impl Feed {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Vec<Object<'py>>> {
        self.0.wait_for_batch(py, timeout, async { Ok(self.0.open().await?.next().await) })
    }

    fn ack(&self, py: Python<'_>) -> PyResult<()> {
        self.0.runner.wait(py, async { self.0.open().await.map(|mut it| it.ack()) })?
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.0.close(py, client::Feed::close)
    }
}

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Timers(Closable<client::Timers>);

impl Timers {
    pub(crate) fn new(timers: client::Timers, runner: &Arc<Runner>) -> Self {
        Self(Closable::new(timers, runner))
    }
}

#[pymethods]
impl Timers {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Vec<Object<'py>>> {
        self.0.wait_for_batch(py, timeout, async { Ok(self.0.open().await?.next().await) })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.0.close(py, client::Timers::close)
    }
}
