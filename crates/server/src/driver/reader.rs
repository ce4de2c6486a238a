//! Keeps connections served while the node waits for a read that it did not foresee.

use std::time::Duration;

use bytes::Bytes;
use edgeward_link::NodeFaults;
use edgeward_storage::{Error, Reader, Table};
use tokio::sync::watch;

use crate::tasks::block;

/// A reader that leaves the runtime's other tasks to another thread for as long as it blocks. So
/// however long the disk takes, streams go on ending their calls on time.
pub(super) struct Considerate {
    reader: Box<dyn Reader>,
    faults: watch::Receiver<NodeFaults>,
}

impl Considerate {
    pub(super) fn new(reader: Box<dyn Reader>, faults: watch::Receiver<NodeFaults>) -> Self {
        Self { reader, faults }
    }
}

impl Reader for Considerate {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        block(|| {
            let delay_us = self.faults.borrow().read_delay_us;
            std::thread::sleep(Duration::from_micros(delay_us));
            self.reader.get(table, key)
        })
    }

    fn scan(
        &self,
        table: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error> {
        block(|| self.reader.scan(table, prefix, visit))
    }

    fn keys(&self, table: Table, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        block(|| self.reader.keys(table, prefix))
    }
}
