//! What an operator asks of a restore.

use std::collections::BTreeSet;

use bytes::Bytes;

/// Where and how a backup is restored.
#[derive(Clone)]
pub struct Target {
    /// It is created with the backup's settings if need be.
    pub keyspace: String,
    /// Whether partitions that have keys are replaced. Otherwise they are left alone.
    pub overwrite: bool,
    /// Whether the partitions that the backup lacks are deleted, so that the keyspace is the cut and no more.
    pub delete_others: bool,
    /// Whether to go on although an item may be lost or doubled.
    pub accept_loss: bool,
    /// Runs with the same backup and label are one restore, which loads no partition twice.
    pub label: String,
    /// Where new partitions go. If empty, to their old site or zone if there is one of that name,
    /// and otherwise anywhere.
    pub sites: Vec<String>,
    /// The partitions to restore. If empty, all that the backup has.
    pub partitions: BTreeSet<Bytes>,
}
