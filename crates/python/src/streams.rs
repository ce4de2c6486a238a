//! Watches, consumers of feeds, and workers. Threads that share one take turns.

use std::sync::Arc;

use edgeward_client::{self as client, Snapshot};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};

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

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Feed {
    /// `None` once it is closed.
    feed: Mutex<Option<client::Feed>>,
    runner: Arc<Runner>,
}

impl Feed {
    pub(crate) fn new(feed: client::Feed, runner: &Arc<Runner>) -> Self {
        Self { feed: Mutex::new(Some(feed)), runner: runner.clone() }
    }

    async fn open(&self) -> PyResult<MappedMutexGuard<'_, client::Feed>> {
        MutexGuard::try_map(self.feed.lock().await, Option::as_mut).map_err(|_| closed())
    }
}

#[pymethods]
impl Feed {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Vec<Object<'py>>> {
        let next = async { PyResult::Ok(self.open().await?.next().await) };
        let records = self.runner.wait_at_most(py, timeout, next)??.map_err(raise)?;
        records.iter().map(|it| give(py, it)).collect()
    }

    fn ack(&self, py: Python<'_>) -> PyResult<()> {
        self.runner.wait(py, async { self.open().await.map(|mut it| it.ack()) })?
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.runner.wait(py, async {
            if let Some(feed) = self.feed.lock().await.take() {
                feed.close().await;
            }
        })
    }
}

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Timers {
    /// `None` once it is closed.
    timers: Mutex<Option<client::Timers>>,
    runner: Arc<Runner>,
}

impl Timers {
    pub(crate) fn new(timers: client::Timers, runner: &Arc<Runner>) -> Self {
        Self { timers: Mutex::new(Some(timers)), runner: runner.clone() }
    }
}

#[pymethods]
impl Timers {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Vec<Object<'py>>> {
        let next = async {
            PyResult::Ok(self.timers.lock().await.as_mut().ok_or_else(closed)?.next().await)
        };
        let timers = self.runner.wait_at_most(py, timeout, next)??.map_err(raise)?;
        timers.iter().map(|it| give(py, it)).collect()
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.runner.wait(py, async {
            if let Some(timers) = self.timers.lock().await.take() {
                timers.close().await;
            }
        })
    }
}
