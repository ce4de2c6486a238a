//! Keeps each replica to one inquiry at a time.
//!
//! Every sweep has the replicas that wait for the directory ask it again, and on a node that has just
//! started every report sets off a sweep. While the directory has no leader, each of those requests
//! would be passed from member to member for seconds, and be repeated whenever a frame is lost.
//!
//! A starved node can also have thousands of such replicas. Their inquiries would all time out together, and
//! take the time of the repairs, so they take turns. Those for a registry that is down
//! each last until they time out, and must not hold up the rest: a replica may abstain until it has its answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use edgeward_paxos::PartitionId;

const MOST_UNDER_WAY: usize = 64;

#[derive(Default)]
pub(super) struct Inquiries {
    /// Each with its home, which is the partition that it asks, and whether another is wanted after it.
    under_way: BTreeMap<PartitionId, (PartitionId, bool)>,
    /// How many of those ask each home.
    asking: BTreeMap<PartitionId, usize>,
    /// Those that wait for their turn, by home. No line is empty, and no partition waits twice.
    lines: BTreeMap<PartitionId, VecDeque<PartitionId>>,
    in_line: BTreeSet<PartitionId>,
    /// The homes that have a line. The one whose turn was last is at the back.
    homes: VecDeque<PartitionId>,
}

impl Inquiries {
    /// Returns whether it may be sent now. If not, it follows the one that is under way, whose answer
    /// may be older than the reason for this one, or it waits for its turn.
    pub(super) fn begin(&mut self, id: PartitionId, home: PartitionId) -> bool {
        if let Some((_, is_wanted)) = self.under_way.get_mut(&id) {
            *is_wanted = true;
            return false;
        }
        let may_begin = self.has_room();
        if may_begin {
            self.under_way.insert(id, (home, false));
            *self.asking.entry(home).or_default() += 1;
        } else if self.in_line.insert(id) {
            let line = self.lines.entry(home).or_default();
            self.homes.extend(line.is_empty().then_some(home));
            line.push_back(id);
        }
        may_begin
    }

    /// It has been answered, or has failed. Returns whether the next is due.
    pub(super) fn end(&mut self, id: PartitionId) -> bool {
        let Some((home, is_wanted)) = self.under_way.remove(&id) else { return false };
        if let Some(count @ 2..) = self.asking.remove(&home) {
            self.asking.insert(home, count - 1);
        }
        is_wanted
    }

    /// A partition whose turn it is to begin one. Its home is one of those with the fewest under way.
    pub(super) fn poll_turn(&mut self) -> Option<PartitionId> {
        if !self.has_room() {
            return None;
        }
        // While they take turns, one of so many has none.
        let first = self.homes.iter().take(MOST_UNDER_WAY).enumerate();
        let (at, _) = first.min_by_key(|(_, home)| self.asking.get(home))?;
        let home = self.homes.remove(at)?;
        let mut line = self.lines.remove(&home)?;
        let id = line.pop_front()?;
        if !line.is_empty() {
            self.lines.insert(home, line);
            self.homes.push_back(home);
        }
        self.in_line.take(&id)
    }

    fn has_room(&self) -> bool {
        self.under_way.len() < MOST_UNDER_WAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UP: PartitionId = PartitionId(0, 1);
    const DOWN: PartitionId = PartitionId(0, 2);

    #[test]
    fn inquiries_take_turns_and_none_is_left_out() {
        let (mut inquiries, id) = (Inquiries::default(), |number| PartitionId(number, 0));
        for sent in [MOST_UNDER_WAY, 0] {
            assert_eq!((0..1000).filter(|it| inquiries.begin(id(*it), UP)).count(), sent);
        }
        assert_eq!(inquiries.poll_turn(), None);
        assert!(inquiries.end(id(0)));
        assert_eq!(inquiries.poll_turn(), Some(id(64)));
        assert!(inquiries.begin(id(64), UP));
        assert!(!inquiries.begin(id(0), UP));
        for (ended, next) in (64..).zip((65..1000).chain([0])) {
            inquiries.end(id(ended));
            assert_eq!(inquiries.poll_turn(), Some(id(next)));
            assert!(inquiries.begin(id(next), UP));
        }
    }

    #[test]
    fn inquiries_for_a_registry_that_is_down_hold_up_the_others_only_until_one_times_out() {
        let (mut inquiries, id) = (Inquiries::default(), |number| PartitionId(number, 0));
        for number in 0..2000 {
            inquiries.begin(id(number), if number < 1000 { DOWN } else { UP });
        }
        inquiries.end(id(0));
        for number in 1000..2000 {
            assert_eq!(inquiries.poll_turn(), Some(id(number)));
            assert!(inquiries.begin(id(number), UP));
            assert_eq!(inquiries.poll_turn(), None);
            inquiries.end(id(number));
        }
        assert_eq!(inquiries.poll_turn(), Some(id(64)));
    }

    #[test]
    fn more_homes_than_inquiries_under_way_all_have_their_turns() {
        let (mut inquiries, id) = (Inquiries::default(), |number| PartitionId(number, 0));
        for number in 0..1000 {
            inquiries.begin(id(number), PartitionId(number % 200, 1));
        }
        for number in 64..1000 {
            inquiries.end(id(number - 64));
            assert_eq!(inquiries.poll_turn(), Some(id(number)));
            assert!(inquiries.begin(id(number), PartitionId(number % 200, 1)));
        }
    }
}
