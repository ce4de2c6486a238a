//! How many failures a partition survives, and what that takes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The failures that a keyspace's partitions survive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tolerance {
    /// Node failures in each zone.
    pub f_d: u8,
    /// Whole zones.
    pub f_z: u8,
}

impl Tolerance {
    /// Commits inside one zone.
    pub const LOCAL: Self = Self { f_d: 1, f_z: 0 };
    /// Survives the loss of a zone.
    pub const REGIONAL: Self = Self { f_d: 1, f_z: 1 };

    /// The most nodes that may hold one partition's data: a leader keeps their votes in one word.
    pub const MAX_DATA_MEMBERS: usize = 64;

    /// The nodes in each group.
    pub fn group_size(self) -> usize {
        2 * usize::from(self.f_d) + 1
    }

    /// The groups in a configuration, each in a zone of its own.
    pub fn groups(self) -> usize {
        2 * usize::from(self.f_z) + 1
    }

    /// The groups that hold data. The rest are witnesses.
    pub fn data_groups(self) -> usize {
        usize::from(self.f_z) + 1
    }
}

impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "f_d={} f_z={}", self.f_d, self.f_z)
    }
}
