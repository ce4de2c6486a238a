//! What surrounds a node's disk: its folder, its room and its injected faults.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use edgeward_link::NodeFaults;
use edgeward_storage::Error;
use tokio::sync::watch;

use crate::handle::Shared;

const STALL_PERIOD: Duration = Duration::from_millis(5);

/// What all the threads need.
#[derive(Clone)]
pub(super) struct Surroundings {
    pub(super) shared: Arc<Shared>,
    pub(super) folder: PathBuf,
    pub(super) reserve_bytes: u64,
    pub(super) faults: watch::Receiver<NodeFaults>,
}

impl Surroundings {
    pub(super) fn has_disk_fault(&self) -> bool {
        let faults = self.faults.borrow();
        faults.disk_stalled || faults.disk_full || faults.disk_delay_us > 0
    }

    /// Plays the injected disk faults, if there are any, ahead of a write.
    pub(super) fn inject_disk_fault(&self) -> Result<(), Error> {
        while self.faults.borrow().disk_stalled {
            thread::sleep(STALL_PERIOD);
        }
        let faults = *self.faults.borrow();
        thread::sleep(Duration::from_micros(faults.disk_delay_us));
        if faults.disk_full { Err(Error::Full) } else { Ok(()) }
    }

    /// Finds how many bytes are free, and shows that in the metrics.
    pub(super) fn measure_room(&self) -> u64 {
        let bytes = if self.faults.borrow().disk_full { 0 } else { free_bytes(&self.folder) };
        self.shared.metrics.disk_free_bytes.set(bytes as i64);
        bytes
    }
}

/// A disk that cannot be measured counts as roomy: if it is not, a write will say so.
fn free_bytes(folder: &Path) -> u64 {
    let space = folder.ancestors().find_map(|path| edgeward_storage::folder::space(path).ok());
    space.map_or(i64::MAX as u64, |space| space.free_bytes)
}
