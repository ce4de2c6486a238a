//! An item on its way between partitions, and why it did not arrive.

use std::sync::Arc;

use edgeward_client::{self as client, TransferError};
use pyo3::prelude::*;

use crate::messages::{Object, raise};
use crate::runner::Runner;
use crate::unforked::Unforked;

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Transfer {
    transfer: Unforked<client::Transfer>,
    runner: Arc<Runner>,
}

impl Transfer {
    pub(crate) fn new(transfer: client::Transfer, runner: &Arc<Runner>) -> Self {
        Self { transfer: Unforked::new(transfer), runner: runner.clone() }
    }
}

#[pymethods]
impl Transfer {
    #[getter]
    fn id(&self) -> PyResult<&str> {
        Ok(&self.transfer.get()?.id)
    }

    #[getter]
    fn destination(&self) -> PyResult<(&str, &[u8])> {
        let destination = &self.transfer.get()?.destination;
        Ok((destination.keyspace(), destination.name()))
    }

    #[getter]
    fn key(&self) -> PyResult<&[u8]> {
        Ok(&self.transfer.get()?.key)
    }

    #[getter]
    fn value(&self) -> PyResult<&[u8]> {
        Ok(&self.transfer.get()?.value)
    }

    /// Delivers the item, unless somebody has. Another `key` gets past one that is in use.
    #[pyo3(signature = (*, key = None, timeout = None))]
    fn finish(
        &self,
        py: Python<'_>,
        key: Option<Object<'_>>,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let mut transfer = self.transfer.get()?.clone();
        if let Some(key) = key {
            let key = py.import("edgeward._units")?.call_method1("to_bytes", (key,))?;
            transfer.key = key.extract::<Vec<u8>>()?.into();
        }
        self.runner.wait_at_most(py, timeout, transfer.finish())?.map_err(raise_for_transfer)
    }
}

pub(crate) fn raise_for_transfer(error: TransferError) -> PyErr {
    let message = error.to_string();
    let (kind, cause) = match error {
        TransferError::Missing => ("missing", None),
        TransferError::Occupied => ("occupied", None),
        TransferError::NotBegun(cause) => ("not_begun", Some(cause)),
        TransferError::Blocked => ("blocked", None),
        TransferError::DestinationFinished => ("destination_finished", None),
        TransferError::Interrupted(cause) => ("interrupted", Some(cause)),
    };
    Python::attach(|py| {
        let class = py.import("edgeward.errors").and_then(|it| it.getattr("TransferError"));
        let raised = class.and_then(|it| it.call1((kind, message)));
        let raised = raised.map_or_else(|failure| failure, PyErr::from_value);
        raised.set_cause(py, cause.map(raise));
        raised
    })
}
