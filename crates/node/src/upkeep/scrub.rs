//! Looks for damage that no request has come upon yet, a little at a time.
//!
//! The scrubber visits each replica in turn and reads its stored pages. If the node leads the
//! partition, it then has the data members compare checksums of their keys, one stretch after
//! another, each at one slot. A replica that the majority contradicts distrusts its disk.

use std::time::Duration;

use bytes::Bytes;
use edgeward_paxos::{Member, PartitionId, Slot};
use edgeward_store::PageId;
use rand::Rng;

use crate::context::{Context, Index};
use crate::frame::{PeerMessage, Scrub, Stretch};
use crate::partition::Partitions;
use crate::time::ms;
use crate::{Event, Instant, Stats};

/// A step reads about this much, and is charged no less: a tiny partition costs a few cold reads
/// and a round of frames all the same.
const STEP_BYTES: u64 = 128 << 10;
const PAGES_PER_STEP: usize = 16;
/// How many partitions with nothing to read are passed over in one step.
const SKIPS_PER_STEP: usize = 256;
/// Besides two round trips.
const ANSWERS_WITHIN: Duration = ms(200);

#[derive(Default)]
pub(crate) struct Scrubber {
    /// The partition last visited.
    hand: usize,
    /// How many partitions there were when this pass began, and how many of them are left.
    count: usize,
    left: usize,
    pass_at: Option<Instant>,
    step_at: Instant,
    visit: Option<Visit>,
    comparison: Option<Comparison>,
}

/// What is left to do at one partition.
struct Visit {
    index: Index,
    /// `None` until the head has been read.
    pages: Option<Vec<PageId>>,
    /// What this step has read, in bytes and in pages. It goes on as page reads come back.
    step: (u64, usize),
    compare_from: Option<Bytes>,
}

struct Comparison {
    partition: PartitionId,
    stretch: Stretch,
    members: Vec<Member>,
    answers: Vec<(Member, u64)>,
    until: Instant,
}

impl Scrubber {
    /// Called every tick, and when a page read comes back. It takes one step at most.
    pub(crate) fn step(&mut self, partitions: &mut Partitions, stats: &Stats, cx: &mut Context) {
        let now = cx.now();
        let is_over = |it: &mut Comparison| it.answers.len() == it.members.len() || now >= it.until;
        if let Some(comparison) = self.comparison.take_if(is_over) {
            comparison.conclude(cx);
        }
        // What it finds costs this node its whole disk. While a partition here is a member short,
        // that would be a second failure, and one whose time this node had chosen.
        let rate = cx.settings.scrub_bytes_per_second;
        if rate == 0 || stats.exposed > 0 || now < self.step_at || self.comparison.is_some() {
            return;
        }
        let bytes = match self.visit.take().or_else(|| self.begin_visit(partitions, cx)) {
            Some(mut visit) => {
                let Some(bytes) = self.go_on(&mut visit, partitions, cx) else {
                    self.visit = Some(visit);
                    return;
                };
                self.keep(visit, partitions);
                bytes
            }
            None => 0,
        };
        cx.totals.scrubbed_bytes += bytes;
        self.step_at = now + Duration::from_secs_f64(bytes.max(STEP_BYTES) as f64 / rate as f64);
    }

    pub(crate) fn is_visiting(&self, index: Index) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.index == index)
    }

    pub(crate) fn handle_scrub(
        &mut self,
        from: Member,
        id: PartitionId,
        scrub: Scrub,
        partitions: &mut Partitions,
        cx: &mut Context,
    ) {
        match scrub {
            Scrub::Question(stretch) => {
                if let Some(partition) = partitions.get_mut(id) {
                    partition.handle_question(from.node, stretch, cx);
                }
            }
            Scrub::Answer { number, checksum } => {
                if let Some(it) = self.comparison.as_mut().filter(|it| it.stretch.number == number)
                    && it.members.contains(&from)
                    && it.answers.iter().all(|(member, _)| *member != from)
                {
                    it.answers.push((from, checksum));
                }
            }
            Scrub::Outvoted { member, slot } if member == cx.me => give_in(id, slot, cx),
            Scrub::Outvoted { .. } => {}
        }
    }

    fn begin_visit(&mut self, partitions: &Partitions, cx: &mut Context) -> Option<Visit> {
        let (now, every) = (cx.now(), cx.settings.scrub_every);
        if self.left == 0 && now >= *self.pass_at.get_or_insert(now + every / 8) {
            // Anywhere, or a node that restarts often would never reach its last partitions.
            self.hand = cx.rng.random_range(0..=partitions.len());
            (self.count, self.left) = (partitions.len(), partitions.len());
            self.pass_at = Some(now + every);
        }
        for _ in 0..SKIPS_PER_STEP.min(self.left) {
            (self.hand, self.left) = ((self.hand + 1) % self.count, self.left - 1);
            cx.totals.scrub_passes += u64::from(self.left == 0);
            let index = Index(self.hand as u32);
            if partitions[index].has_something_to_scrub() {
                let compare_from = Some(Bytes::new());
                return Some(Visit { index, pages: None, step: (0, 0), compare_from });
            }
        }
        None
    }

    /// Returns the bytes that the step read, or `None` if it waits for a page read.
    fn go_on(
        &mut self,
        visit: &mut Visit,
        partitions: &mut Partitions,
        cx: &mut Context,
    ) -> Option<u64> {
        let partition = &mut partitions[visit.index];
        let Some(pages) = &mut visit.pages else {
            let (pages, bytes) = partition.scrub_head(cx)?;
            visit.pages = Some(pages);
            return Some(bytes);
        };
        while let (bytes @ ..STEP_BYTES, count @ ..PAGES_PER_STEP) = visit.step
            && let Some(page) = pages.last()
        {
            visit.step = (bytes + partition.scrub_page(*page, cx)?, count + 1);
            pages.pop();
        }
        if let (bytes, 1..) = std::mem::take(&mut visit.step) {
            return Some(bytes);
        }
        let start = visit.compare_from.as_ref().filter(|_| partition.is_leading());
        if start.is_some_and(|start| !partition.is_ready_to_sum(start, cx)) {
            return None;
        }
        let asked = visit.compare_from.take().and_then(|start| partition.ask_members(start, cx));
        partition.give_back_state(cx);
        let Some((stretch, sum, members)) = asked else { return Some(0) };
        visit.compare_from = sum.next;
        let until = cx.now() + ANSWERS_WITHIN + cx.peers.furthest(&members) * 2;
        let (partition, answers) = (partition.replica().id(), vec![(cx.me, sum.checksum)]);
        self.comparison = Some(Comparison { partition, stretch, members, answers, until });
        Some(sum.bytes)
    }

    fn keep(&mut self, visit: Visit, partitions: &Partitions) {
        let will_compare = visit.compare_from.is_some() && partitions[visit.index].is_leading();
        let has_pages = visit.pages.as_ref().is_some_and(|pages| !pages.is_empty());
        self.visit = (will_compare || has_pages).then_some(visit);
    }
}

impl Comparison {
    fn conclude(self, cx: &mut Context) {
        let Self { partition, stretch: Stretch { slot, .. }, members, answers, .. } = self;
        cx.totals.comparisons += u64::from(answers.len() == members.len());
        if answers.iter().all(|(_, checksum)| *checksum == answers[0].1) {
            return;
        }
        let outvoted = outvoted(&answers, members.len());
        let nodes = outvoted.iter().map(|member| member.node).collect();
        cx.report(Event::Diverged { partition, outvoted: nodes });
        for member in outvoted {
            if member == cx.me {
                give_in(partition, slot, cx);
            } else {
                let scrub = Box::new(Scrub::Outvoted { member, slot });
                cx.send(member.node, PeerMessage::Scrub(partition, scrub));
            }
        }
    }
}

/// Those who differ from most of all the members. Silence is no vote, so if there is no such
/// majority nobody is outvoted: a guess could throw away the only right copy.
fn outvoted<M: Copy>(answers: &[(M, u64)], members: usize) -> Vec<M> {
    let votes = |checksum: u64| answers.iter().filter(|(_, other)| *other == checksum).count();
    let Some((_, right)) = answers.iter().find(|(_, it)| votes(*it) > members / 2) else {
        return Vec::new();
    };
    answers.iter().filter(|(_, checksum)| checksum != right).map(|(member, _)| *member).collect()
}

fn give_in(partition: PartitionId, slot: Slot, cx: &mut Context) {
    cx.distrust(format!("its copy of {partition} differs from the majority's at slot {}", slot.0));
}

#[cfg(test)]
mod tests {
    use super::outvoted;

    #[test]
    fn only_a_majority_of_all_members_outvotes() {
        assert_eq!(outvoted(&[('a', 1), ('b', 2), ('c', 2)], 3), ['a']);
        assert_eq!(outvoted(&[('a', 1), ('b', 2), ('c', 3)], 3), []);
        assert_eq!(outvoted(&[('a', 1), ('b', 2)], 3), []);
        assert_eq!(outvoted(&[('a', 1), ('b', 2), ('c', 2), ('d', 2)], 6), []);
    }
}
