//! Lets the process have huge pages only while it is busy.
//!
//! They make a busy node quicker. On a quiet one, the kernel would slowly fill in the gaps between
//! them, and so take back the memory that the node had given up.

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// A node is busy with this many inputs between two reviews, which are a second apart.
const BUSY_INPUTS: usize = 5000;

pub(super) struct HugePages {
    /// False if whoever started the process had turned them off.
    are_allowed: bool,
    inputs: usize,
}

impl HugePages {
    pub(super) fn new() -> Self {
        let are_allowed = transparent_huge_pages_are_disabled() == Ok(false);
        Self { are_allowed, inputs: 0 }
    }

    pub(super) fn note_inputs(&mut self, count: usize) {
        self.inputs += count;
    }

    pub(super) fn review(&mut self) {
        let is_busy = std::mem::take(&mut self.inputs) >= BUSY_INPUTS;
        if self.are_allowed {
            // If the kernel refuses, the node only uses more memory or more time.
            disable_transparent_huge_pages(!is_busy).ok();
        }
    }
}
