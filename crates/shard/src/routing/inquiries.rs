//! Keeps each replica to one inquiry at a time.
//!
//! Every sweep has the replicas that wait for the directory ask it again, and on a node that has just
//! started every report sets off a sweep. While the directory has no leader, each of those requests
//! would be passed from member to member for seconds, and be repeated whenever a frame is lost.
//!
//! A starved node can also have thousands of such replicas. Their inquiries would all time out together, and
//! take the time of the repairs, so while those come first they take turns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use edgeward_paxos::PartitionId;

/// How many are under way at most while repairs come first.
const MOST_DURING_REPAIRS: usize = 64;

#[derive(Default)]
pub(super) struct Inquiries {
    /// Each with whether another is wanted after it.
    under_way: BTreeMap<PartitionId, bool>,
    /// Those that wait for their turn. No partition is in the line twice.
    line: VecDeque<PartitionId>,
    in_line: BTreeSet<PartitionId>,
}

impl Inquiries {
    /// Returns whether it may be sent now. If not, it follows the one that is under way, whose answer
    /// may be older than the reason for this one, or it waits for its turn.
    pub(super) fn begin(&mut self, id: PartitionId, repairs_first: bool) -> bool {
        if let Some(is_wanted) = self.under_way.get_mut(&id) {
            *is_wanted = true;
            return false;
        }
        let may_begin = self.has_room(repairs_first);
        if may_begin {
            self.under_way.insert(id, false);
        } else if self.in_line.insert(id) {
            self.line.push_back(id);
        }
        may_begin
    }

    /// It has been answered, or has failed. Returns whether the next is due.
    pub(super) fn end(&mut self, id: PartitionId) -> bool {
        self.under_way.remove(&id) == Some(true)
    }

    /// A partition whose turn it is to begin one.
    pub(super) fn poll_turn(&mut self, repairs_first: bool) -> Option<PartitionId> {
        let id = self.has_room(repairs_first).then(|| self.line.pop_front())??;
        self.in_line.take(&id)
    }

    fn has_room(&self, repairs_first: bool) -> bool {
        !repairs_first || self.under_way.len() < MOST_DURING_REPAIRS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inquiries_take_turns_while_repairs_come_first_and_none_is_left_out() {
        let (mut inquiries, id) = (Inquiries::default(), |number| PartitionId(number, 0));
        for sent in [MOST_DURING_REPAIRS, 0] {
            assert_eq!((0..1000).filter(|it| inquiries.begin(id(*it), true)).count(), sent);
        }
        assert_eq!(inquiries.poll_turn(true), None);
        assert!(inquiries.end(id(0)));
        assert_eq!(inquiries.poll_turn(true), Some(id(64)));
        assert!(inquiries.begin(id(64), true));
        assert!(!inquiries.begin(id(0), true));
        let rest = Vec::from_iter(std::iter::from_fn(|| inquiries.poll_turn(false)));
        assert_eq!(rest, Vec::from_iter((65..1000).chain([0]).map(id)));
    }
}
