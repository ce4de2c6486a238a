//! A position in a partition's history of writes.

use serde::{Deserialize, Serialize};

/// Counts a partition's changes. It never goes back, not even when the partition is deleted and
/// used again. Zero is "never written".
///
/// It rises by exactly one for a transaction that passes its conditions and has a put, an add or a
/// delete (even of an absent key), for [`crate::Write::DeletePartition`], and for each step of expiry.
/// Failed conditions, rejections, transactions that only read and [`crate::Write::ExpirePartition`] leave
/// it as it is. A restore may raise it by any amount.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);
