//! How the parts of a shard refer to a partition without borrowing the table of them.

/// A partition's place in the table. Records are never removed, so it stays valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Index(pub(crate) u32);
