//! Watches, consumers of feeds, and workers. Threads that share one take turns.
//!
//! **What has come is kept until Python has it.** Making its objects runs Python code, in which a
//! signal's handler may raise, or another thread take the same. So [`Unread::hand_over`] lets go of it last of all.

use std::collections::VecDeque;
use std::sync::{Arc, MutexGuard};

use edgeward_client::api::{Change, Timer, WatchResponse};
use edgeward_client::{self as client, Snapshot};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tokio::sync::Mutex;

use crate::messages::{Object, give, give_all, raise};
use crate::runner::{Runner, Stop, closed};
use crate::unforked::Unforked;

/// A snapshot's version and items.
pub(crate) type State<'py> = (u64, Bound<'py, PyDict>);

pub(crate) fn state<'py>(py: Python<'py>, snapshot: &Snapshot) -> PyResult<State<'py>> {
    let items = PyDict::new(py);
    snapshot.items.iter().try_for_each(|(key, value)| items.set_item(&key[..], &value[..]))?;
    Ok((snapshot.version, items))
}

/// What is left of the last answer.
struct Unread<T>(Unforked<std::sync::Mutex<Answer<T>>>);

struct Answer<T> {
    items: VecDeque<T>,
    /// A watch's progress, which is given with the last of the items, or alone.
    mark: Option<WatchResponse>,
    /// The version from which a watch must go on, in place of its own.
    restart: Option<u64>,
    /// Counts the times that anything was taken out.
    turn: u64,
}

impl<T> Answer<T> {
    fn is_empty(&self) -> bool {
        self.items.is_empty() && self.mark.is_none()
    }

    fn remove(&mut self, most: usize) {
        self.items.drain(..most.min(self.items.len()));
        self.mark.take_if(|_| self.items.is_empty());
        self.turn += 1;
    }
}

impl<T: Clone> Unread<T> {
    fn new() -> Self {
        Self(Unforked::new(Answer { items: [].into(), mark: None, restart: None, turn: 0 }.into()))
    }

    fn lock(&self) -> PyResult<MutexGuard<'_, Answer<T>>> {
        Ok(self.0.get()?.lock().expect("nothing panics under it"))
    }

    /// Gives what `make` makes of so many items and the mark, once `fill` has waited for any.
    fn hand_over<R>(
        &self,
        py: Python<'_>,
        most: usize,
        fill: impl Fn() -> PyResult<()>,
        make: impl Fn(Vec<T>, Option<WatchResponse>) -> PyResult<R>,
    ) -> PyResult<R> {
        loop {
            let answer = self.lock()?;
            if answer.is_empty() {
                drop(answer);
                fill()?;
                continue;
            }
            let (items, mark) = (answer.items.iter().take(most).cloned(), answer.mark.clone());
            let (items, turn) = (Vec::from_iter(items), answer.turn);
            drop(answer);
            let made = make(items, mark)?;
            py.check_signals()?;
            let mut answer = self.lock()?;
            if answer.turn == turn {
                answer.remove(most);
                return Ok(made);
            }
        }
    }
}

/// A part of the Rust client, which its users borrow for a slice of a wait at most.
struct Source<T> {
    /// `None` once it is closed.
    inner: Unforked<Mutex<Option<T>>>,
    runner: Arc<Runner>,
}

impl<T: Send> Source<T> {
    fn new(inner: T, runner: &Arc<Runner>) -> Self {
        Self { inner: Unforked::new(Mutex::new(Some(inner))), runner: runner.clone() }
    }

    async fn open(&self) -> PyResult<tokio::sync::MappedMutexGuard<'_, T>> {
        let inner = self.inner.get()?.lock().await;
        tokio::sync::MutexGuard::try_map(inner, Option::as_mut).map_err(|_| closed())
    }

    /// Waits for `work` to give something, and raises the error of a refusal.
    fn wait<R: Send, F: Future<Output = PyResult<Result<R, client::Error>>> + Send>(
        &self,
        py: Python<'_>,
        timeout: Option<f64>,
        work: impl Fn() -> F,
    ) -> PyResult<R> {
        self.runner.wait_by_turns(py, timeout, work)??.map_err(raise)
    }

    /// There is nothing to tell the nodes in a fork, or once the client is closed.
    fn close<F: Future<Output = ()> + Send>(
        &self,
        py: Python<'_>,
        end: fn(T) -> F,
    ) -> PyResult<()> {
        if self.runner.check().is_err() {
            return Ok(());
        }
        let inner = self.inner.get()?;
        let take = || async { inner.lock().await.take() };
        let ended = self.runner.wait_by_turns(py, None, take).and_then(|inner| match inner {
            Some(inner) => self.runner.wait(py, end(inner)),
            None => Ok(()),
        });
        match ended {
            Err(Stop::Raised(error)) => Err(error),
            _ => Ok(()),
        }
    }
}

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Watch {
    source: Source<client::Watch>,
    unread: Unread<Change>,
}

impl Watch {
    pub(crate) fn new(watch: client::Watch, runner: &Arc<Runner>) -> Self {
        Self { source: Source::new(watch, runner), unread: Unread::new() }
    }

    fn fill(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<()> {
        self.source.wait(py, timeout, || async {
            let mut watch = self.source.open().await?;
            if let Some(version) = self.unread.lock()?.restart.take() {
                watch.go_on_from(version);
            }
            if !self.unread.lock()?.is_empty() {
                return Ok(Ok(()));
            }
            let (response, mut answer) = (watch.next().await, self.unread.lock()?);
            if answer.restart.is_some() {
                return Ok(Ok(()));
            }
            Ok(response.map(|mut response| {
                answer.items = std::mem::take(&mut response.changes).into();
                answer.mark = Some(response);
            }))
        })
    }
}

#[pymethods]
impl Watch {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Object<'py>> {
        self.source.runner.check()?;
        let make = |changes, mark: Option<_>| {
            give(py, &WatchResponse { changes, ..mark.unwrap_or_default() })
        };
        self.unread.hand_over(py, usize::MAX, || self.fill(py, timeout), make)
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        loop {
            self.source.runner.check()?;
            let make = |changes: Vec<_>, _| changes.first().map(|it| give(py, it)).transpose();
            if let Some(change) = self.unread.hand_over(py, 1, || self.fill(py, None), make)? {
                return Ok(change);
            }
        }
    }

    #[setter]
    fn set_after(&self, version: u64) -> PyResult<()> {
        let mut answer = self.unread.lock()?;
        answer.remove(usize::MAX);
        answer.restart = Some(version);
        Ok(())
    }
}

/// A batch that Python does not acknowledge comes again, so none need be kept here.
#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Feed(Source<(client::Feed, u64)>);

impl Feed {
    pub(crate) fn new(feed: client::Feed, runner: &Arc<Runner>) -> Self {
        Self(Source::new((feed, 0), runner))
    }
}

#[pymethods]
impl Feed {
    /// With a number for the batch.
    fn next<'py>(
        &self,
        py: Python<'py>,
        timeout: Option<f64>,
    ) -> PyResult<(u64, Vec<Object<'py>>)> {
        let (number, batch) = self.0.wait(py, timeout, || async {
            let (feed, number) = &mut *self.0.open().await?;
            *number += 1;
            Ok(feed.next().await.map(|batch| (*number, batch)))
        })?;
        Ok((number, give_all(py, &batch)?))
    }

    /// It does nothing if anybody has asked for another batch since that one.
    fn ack(&self, py: Python<'_>, number: u64) -> PyResult<()> {
        self.0.wait(py, None, || async {
            let (feed, last) = &mut *self.0.open().await?;
            if *last == number {
                feed.ack();
            }
            Ok(Ok(()))
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.0.close(py, |(feed, _)| feed.close())
    }
}

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Timers {
    source: Source<client::Timers>,
    unread: Unread<Timer>,
}

impl Timers {
    pub(crate) fn new(timers: client::Timers, runner: &Arc<Runner>) -> Self {
        Self { source: Source::new(timers, runner), unread: Unread::new() }
    }

    fn fill(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<()> {
        self.source.wait(py, timeout, || async {
            let mut timers = self.source.open().await?;
            if !self.unread.lock()?.is_empty() {
                return Ok(Ok(()));
            }
            let (batch, mut answer) = (timers.next().await, self.unread.lock()?);
            Ok(batch.map(|batch| answer.items = batch.into()))
        })
    }
}

#[pymethods]
impl Timers {
    fn next<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Vec<Object<'py>>> {
        self.source.runner.check()?;
        let make = |timers: Vec<_>, _| give_all(py, &timers);
        self.unread.hand_over(py, usize::MAX, || self.fill(py, timeout), make)
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        self.source.runner.check()?;
        let make = |timers: Vec<_>, _| give(py, &timers[0]);
        self.unread.hand_over(py, 1, || self.fill(py, None), make)
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.source.close(py, client::Timers::close)
    }
}
