//! A client, as Python holds it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use edgeward_client::api::{Access, IssuePartitionRequest, IssuePartitionResponse};
use edgeward_client::{BoxFuture, Client, Connector, Io, Partition, Tcp, Transaction};
use edgeward_client::{Error, Fate, Reason, RequestId};
use pyo3::prelude::*;
use tokio::sync::oneshot;

use crate::messages::{Object, give, give_response, raise, raise_as, take, take_request};
use crate::runner::{Runner, Stop, closed, duration};
use crate::streams::{Feed, State, Timers, Watch, state};
use crate::transfers::{Transfer, raise_for_transfer};
use crate::unforked::Unforked;

/// A partition's keyspace and name.
type Place = (String, Vec<u8>);

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Connection {
    client: Unforked<Mutex<Option<Client>>>,
    runner: Arc<Runner>,
}

/// The address to dial in place of each of some others.
struct Routes(BTreeMap<String, String>);

impl Connector for Routes {
    fn connect(&self, node: Option<u32>, to: &str) -> BoxFuture<'static, io::Result<Box<dyn Io>>> {
        Tcp.connect(node, self.0.get(to).map_or(to, String::as_str))
    }

    fn look_up(&self, to: &str) -> BoxFuture<'static, usize> {
        Tcp.look_up(self.0.get(to).map_or(to, String::as_str))
    }
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Settings {
    seeds: Vec<String>,
    token: String,
    /// `None` for plaintext.
    ca_pem: Option<Vec<u8>>,
    site: Option<String>,
    observer: bool,
    timeout: f64,
    routes: BTreeMap<String, String>,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(py: Python<'_>, settings: Settings) -> PyResult<Self> {
        let Settings { seeds, token, ca_pem, site, observer, timeout, routes } = settings;
        let builder = Client::builder(seeds).token(token).timeout(duration(timeout)?);
        let builder = builder.connector(Routes(routes)).plaintext();
        let builder = ca_pem.into_iter().fold(builder, |builder, pem| builder.ca_pem(pem));
        let builder = site.into_iter().fold(builder, |builder, site| builder.site(site));
        let builder = if observer { builder.observer() } else { builder };
        let runner = Arc::new(Runner::new()?);
        let client = runner.wait(py, builder.connect())?.map_err(raise)?;
        Ok(Self { client: Unforked::new(Mutex::new(Some(client))), runner })
    }

    fn close(&self) {
        self.runner.close();
        if let Ok(client) = self.client.get() {
            client.lock().expect("nothing panics under it").take();
        }
    }

    fn site(&self) -> PyResult<String> {
        Ok(self.client()?.site().to_owned())
    }

    fn zone(&self) -> PyResult<String> {
        Ok(self.client()?.zone())
    }

    fn extra_attempts(&self) -> PyResult<u64> {
        let stats = self.client()?.stats();
        Ok(stats.retries + stats.hedges)
    }

    fn set_token(&self, token: &str) -> PyResult<()> {
        self.client()?.set_token(token).map_err(raise)
    }

    /// A write that has no ID is given one, which `request` has before anything is sent.
    fn call<'py>(&self, request: &Object<'py>, timeout: Option<f64>) -> PyResult<Object<'py>> {
        let (mut call, timeout) = (take_request(request)?, self.timeout(timeout)?);
        let (py, client, (sender, result)) = (request.py(), self.client()?, oneshot::channel());
        let (is_read, given) = (call.access() == Access::Read, call.request_id_mut());
        let is_first = given.as_ref().is_some_and(|id| id.is_empty());
        let id = match given {
            Some(given) if is_first => {
                let id = identify(request)?;
                *given = id.to_bytes();
                Some(id)
            }
            given => given.and_then(|id| RequestId::parse(id).ok()),
        };
        let answer = async {
            let done = |result| drop(sender.send(result));
            match is_first {
                true => client.start_first(call, timeout, done),
                false => client.start(call, timeout, done),
            }
            result.await.map_err(|_| Stop::Closed)
        };
        let stopped = |stop: Stop| if is_read { stop.into() } else { in_doubt(stop, id, "") };
        let answer = self.runner.wait(py, answer).flatten().map_err(stopped)?;
        give_response(py, answer.map_err(raise)?)
    }

    fn issue<'py>(&self, request: &Object<'py>, timeout: Option<f64>) -> PyResult<Object<'py>> {
        let (py, it) = (request.py(), take::<IssuePartitionRequest>(request)?);
        let (client, first) =
            (self.client()?, Transaction { actions: it.actions, ..Transaction::new() });
        let zone = if it.zone.is_empty() { client.zone() } else { it.zone.clone() };
        let issue = client.issue(it.keyspace, Duration::from_millis(it.lifetime_ms), first);
        let issue = issue.prefix(it.prefix).birth_zone(it.zone).timeout(self.timeout(timeout)?);
        let (issue, id) = match it.request_id.is_empty() {
            true => identify(request).map(|id| (issue.first_request_id(id), id))?,
            false => RequestId::parse(&it.request_id)
                .map(|id| (issue.request_id(id), id))
                .map_err(raise)?,
        };
        let stopped = |stop| in_doubt(stop, Some(id), &format!("; its birth zone is {zone}"));
        let issued = self.runner.wait(py, issue.into_future()).map_err(stopped)?.map_err(raise)?;
        let (partition, ends_at_ms) = (issued.partition.name().clone(), issued.ends_at_ms);
        give(py, &IssuePartitionResponse { partition, ends_at_ms, write: Some(issued.written) })
    }

    /// With the age of a snapshot from nearby.
    fn snapshot<'py>(
        &self,
        py: Python<'py>,
        keys: (Place, Vec<u8>),
        max_age: Option<f64>,
        at_least: Option<u64>,
    ) -> PyResult<(State<'py>, u32)> {
        let (at, prefix) = (self.partition(keys.0)?, keys.1);
        let max_age = max_age.map(duration).transpose()?;
        let read = async {
            match (max_age, at_least) {
                (None, None) => Ok((at.snapshot(prefix).await?, 0)),
                _ => at.snapshot_within(prefix, max_age, at_least.unwrap_or(0)).await,
            }
        };
        let (snapshot, age_ms) = self.runner.wait(py, read)?.map_err(raise)?;
        Ok((state(py, &snapshot)?, age_ms))
    }

    fn watch(&self, at: Place, prefix: Vec<u8>, after: Option<u64>) -> PyResult<Watch> {
        let watch = self.partition(at)?.watch(prefix);
        Ok(Watch::new(after.into_iter().fold(watch, |it, after| it.after(after)), &self.runner))
    }

    fn feed(
        &self,
        keyspace: String,
        group: String,
        zones: Vec<String>,
        lease: f64,
    ) -> PyResult<Feed> {
        let feed = self.client()?.feed(keyspace, group).zones(zones).lease(duration(lease)?);
        Ok(Feed::new(feed, &self.runner))
    }

    fn timers(
        &self,
        source: (String, String),
        zones: Vec<String>,
        lease: f64,
        limit: u32,
    ) -> PyResult<Timers> {
        let timers = self.client()?.timers(source.0, source.1).zones(zones).limit(limit);
        Ok(Timers::new(timers.lease(duration(lease)?), &self.runner))
    }

    fn transfer(
        &self,
        py: Python<'_>,
        source: (Place, Vec<u8>),
        to: (Place, Vec<u8>),
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let (key, new_key) = (source.1, to.1);
        let (from, to) = (self.partition(source.0)?, self.partition(to.0)?);
        let moved = self.runner.wait_at_most(py, timeout, from.transfer(key, &to, new_key))?;
        moved.map_err(raise_for_transfer)
    }

    fn begin_transfer(
        &self,
        source: Place,
        item: &Object<'_>,
        to: (Place, Vec<u8>),
        timeout: Option<f64>,
    ) -> PyResult<Transfer> {
        let (py, new_key) = (item.py(), to.1);
        let (from, to) = (self.partition(source)?, self.partition(to.0)?);
        let begin = from.begin_transfer(take(item)?, &to, new_key);
        let begun = self.runner.wait_at_most(py, timeout, begin)?;
        Ok(Transfer::new(begun.map_err(raise_for_transfer)?, &self.runner))
    }

    fn unfinished_transfers(
        &self,
        py: Python<'_>,
        at: Place,
        timeout: Option<f64>,
    ) -> PyResult<Vec<Transfer>> {
        let at = self.partition(at)?;
        let all = self.runner.wait_at_most(py, timeout, at.unfinished_transfers())?;
        Ok(all.map_err(raise)?.into_iter().map(|it| Transfer::new(it, &self.runner)).collect())
    }

    fn sweep_tickets(&self, py: Python<'_>, at: Place, timeout: Option<f64>) -> PyResult<usize> {
        let at = self.partition(at)?;
        self.runner.wait_at_most(py, timeout, at.sweep_tickets())?.map_err(raise)
    }
}

impl Connection {
    fn client(&self) -> PyResult<Client> {
        self.runner.check()?;
        self.client.get()?.lock().expect("nothing panics under it").clone().ok_or_else(closed)
    }

    fn partition(&self, (keyspace, name): Place) -> PyResult<Partition> {
        Ok(self.client()?.partition(keyspace, Bytes::from(name)))
    }

    fn timeout(&self, seconds: Option<f64>) -> PyResult<Duration> {
        seconds.map_or_else(|| Ok(self.client()?.timeout()), duration)
    }
}

/// Gives a write a fresh ID where Python can see it, whatever then interrupts the call.
fn identify(request: &Object<'_>) -> PyResult<RequestId> {
    let id = RequestId::generate();
    request.setattr("request_id", id.to_string().as_bytes())?;
    Ok(id)
}

/// The error of a write or a placement that has been sent, and is no longer waited for.
fn in_doubt(stop: Stop, id: Option<RequestId>, more: &str) -> PyErr {
    let Stop::Closed = stop else { return stop.into() };
    let message = format!("the client was closed, so the outcome is unknown{more}");
    let mut error = Error::new(Reason::Unreachable, message);
    error.set_fate(Fate::Unknown);
    error.request_id = id.map(|id| id.to_string()).unwrap_or_default();
    raise_as("ClosedError", &error)
}
