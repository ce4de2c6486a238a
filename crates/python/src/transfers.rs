//! An item on its way between partitions, and why it did not arrive.

use std::sync::Arc;

use edgeward_client::{self as client, TransferError};
use pyo3::prelude::*;

use crate::messages::raise;
use crate::runner::Runner;

#[pyclass(frozen, module = "edgeward._native")]
pub(crate) struct Transfer {
    transfer: client::Transfer,
    runner: Arc<Runner>,
}

impl Transfer {
    pub(crate) fn new(transfer: client::Transfer, runner: &Arc<Runner>) -> Self {
        Self { transfer, runner: runner.clone() }
    }
}

#[pymethods]
impl Transfer {
    #[getter]
    fn id(&self) -> &str {
        &self.transfer.id
    }

    #[getter]
    fn destination(&self) -> (&str, &[u8]) {
        (self.transfer.destination.keyspace(), self.transfer.destination.name())
    }

    #[getter]
    fn key(&self) -> &[u8] {
        &self.transfer.key
    }

    #[getter]
    fn value(&self) -> &[u8] {
        &self.transfer.value
    }

    /// Delivers the item, unless somebody has. Another `key` gets past one that is in use.
    #[pyo3(signature = (*, key = None, timeout = None))]
    fn finish(&self, py: Python<'_>, key: Option<Vec<u8>>, timeout: Option<f64>) -> PyResult<()> {
        let key = key.map_or_else(|| self.transfer.key.clone(), Into::into);
        let transfer = client::Transfer { key, ..self.transfer.clone() };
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
