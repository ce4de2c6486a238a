//! Keeps each replica to one inquiry at a time.
//!
//! Every sweep has the replicas that wait for the directory ask it again, and on a node that has just
//! started every report sets off a sweep. While the directory has no leader, each of those requests
//! would be passed from member to member for seconds, and be repeated whenever a frame is lost.

use std::collections::BTreeMap;

use edgeward_paxos::PartitionId;

/// Those under way, each with whether another is wanted after it.
#[derive(Default)]
pub(super) struct Inquiries(BTreeMap<PartitionId, bool>);

impl Inquiries {
    /// Returns whether it may be sent now. If not, it follows the one that is under way, whose answer
    /// may be older than the reason for this one.
    pub(super) fn begin(&mut self, id: PartitionId) -> bool {
        !*self.0.entry(id).and_modify(|is_wanted| *is_wanted = true).or_default()
    }

    /// It has been answered, or has failed. Returns whether the next is due.
    pub(super) fn end(&mut self, id: PartitionId) -> bool {
        self.0.remove(&id) == Some(true)
    }
}
