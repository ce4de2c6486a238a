//! Looks for damage that no request has come upon yet, a little at a time.
//!
//! The scrubber visits each replica in turn and reads its stored pages. If the node leads the
//! partition, it then has the data members compare checksums of their keys, one stretch after
//! another, each at one slot. A replica that the majority contradicts gives up its state at once, and
//! its disk as soon as no group needs that.

use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Event, Instant, Stats, View, timeouts};
use edgeward_partition::Input;
use edgeward_paxos::{Member, PartitionId, Slot};
use edgeward_schema::{PeerMessage, Scrub, Stretch};
use edgeward_store::PageId;
use rand::Rng;

use crate::partitions::{Index, Partitions};
use crate::traffic::Traffic;

/// A step reads about this much, and is charged no less: a tiny partition costs a few cold reads
/// and a round of frames all the same.
const STEP_BYTES: u64 = 128 << 10;
const PAGES_PER_STEP: usize = 16;
/// How many partitions with nothing to read are passed over in one step.
const SKIPS_PER_STEP: usize = 256;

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
    pub(crate) fn step(
        &mut self,
        stats: &Stats,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let now = view.now();
        let is_over = |it: &mut Comparison| it.answers.len() == it.members.len() || now >= it.until;
        if let Some(comparison) = self.comparison.take_if(is_over) {
            comparison.conclude(partitions, traffic, view);
        }
        // A replica that is found to be damaged stops serving. While a partition here is a member
        // short, that would be a second failure, and one whose time this node had chosen.
        let rate = view.settings().scrub_bytes_per_second;
        if rate == 0 || stats.at_risk.exposed > 0 || now < self.step_at || self.comparison.is_some()
        {
            return;
        }
        // The partition may have been forgotten since the last step, and nothing could wake it then.
        let visit = self.visit.take().filter(|it| !partitions.table().is_vacant(it.index));
        let bytes = match visit.or_else(|| self.begin_visit(partitions, traffic, view)) {
            Some(mut visit) => {
                let Some(bytes) = self.go_on(&mut visit, partitions, traffic, view) else {
                    self.visit = Some(visit);
                    return;
                };
                self.keep(visit, partitions);
                bytes
            }
            None => 0,
        };
        traffic.totals_mut().scrub.bytes += bytes;
        self.step_at = now + Duration::from_secs_f64(bytes.max(STEP_BYTES) as f64 / rate as f64);
    }

    pub(crate) fn is_visiting(&self, index: Index) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.index == index)
    }

    /// Takes a follower's checksum, or a leader's word that this node was outvoted.
    pub(crate) fn on_answer(
        &mut self,
        from: Member,
        id: PartitionId,
        answer: &Scrub,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        match *answer {
            Scrub::Answer { number, checksum } => {
                if let Some(it) = self.comparison.as_mut().filter(|it| it.stretch.number == number)
                    && it.members.contains(&from)
                    && it.answers.iter().all(|(member, _)| *member != from)
                {
                    it.answers.push((from, checksum));
                }
            }
            Scrub::Outvoted { member, slot } if member == view.me() => {
                give_in(id, slot, partitions, traffic, view);
            }
            Scrub::Outvoted { .. } | Scrub::Question(_) => {}
        }
    }

    fn begin_visit(
        &mut self,
        partitions: &Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Option<Visit> {
        let (now, every) = (view.now(), view.settings().scrub_every);
        if self.left == 0 && now >= *self.pass_at.get_or_insert(now + every / 8) {
            // Anywhere, or a node that restarts often would never reach its last partitions.
            self.hand = traffic.rng().random_range(0..=partitions.table().len());
            (self.count, self.left) = (partitions.table().len(), partitions.table().len());
            self.pass_at = Some(now + every);
        }
        for _ in 0..SKIPS_PER_STEP.min(self.left) {
            (self.hand, self.left) = ((self.hand + 1) % self.count, self.left - 1);
            traffic.totals_mut().scrub.passes += u64::from(self.left == 0);
            let index = Index(self.hand as u32);
            if partitions.table()[index].has_something_to_scrub() {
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
        traffic: &mut Traffic,
        view: View,
    ) -> Option<u64> {
        let index = visit.index;
        let Some(pages) = &mut visit.pages else {
            let (pages, bytes) =
                partitions.run(index, traffic, view, |it, env| it.scrub().read_head(env))?;
            visit.pages = Some(pages);
            return Some(bytes);
        };
        while let (bytes @ ..STEP_BYTES, count @ ..PAGES_PER_STEP) = visit.step
            && let Some(page) = pages.last()
        {
            let read =
                partitions.run(index, traffic, view, |it, env| it.scrub().read_page(*page, env))?;
            visit.step = (bytes + read, count + 1);
            pages.pop();
        }
        if let (bytes, 1..) = std::mem::take(&mut visit.step) {
            return Some(bytes);
        }
        if let Some(start) =
            visit.compare_from.as_ref().filter(|_| partitions.table()[index].is_leading())
            && !partitions.run(index, traffic, view, |it, env| it.scrub().load_stretch(start, env))
        {
            return None;
        }
        let asked = partitions.run(index, traffic, view, |partition, env| {
            let asked =
                visit.compare_from.take().and_then(|it| partition.scrub().ask_members(it, env));
            partition.give_back_state(env);
            asked
        });
        let Some((stretch, sum, members)) = asked else { return Some(0) };
        visit.compare_from = sum.next;
        let until = view.now() + timeouts::answer(view.furthest(&members), view.margin(&members));
        let (partition, answers) =
            (partitions.table()[index].replica().id(), vec![(view.me(), sum.value)]);
        self.comparison = Some(Comparison { partition, stretch, members, answers, until });
        Some(sum.bytes)
    }

    fn keep(&mut self, visit: Visit, partitions: &Partitions) {
        let will_compare =
            visit.compare_from.is_some() && partitions.table()[visit.index].is_leading();
        let has_pages = visit.pages.as_ref().is_some_and(|pages| !pages.is_empty());
        self.visit = (will_compare || has_pages).then_some(visit);
    }
}

impl Comparison {
    fn conclude(self, partitions: &mut Partitions, traffic: &mut Traffic, view: View) {
        let Self { partition, stretch: Stretch { slot, .. }, members, answers, .. } = self;
        traffic.totals_mut().scrub.comparisons += u64::from(answers.len() == members.len());
        if answers.iter().all(|(_, checksum)| *checksum == answers[0].1) {
            return;
        }
        let outvoted = outvoted(&answers, members.len());
        let nodes = outvoted.iter().map(|member| member.node).collect();
        traffic.report(Event::Diverged { partition, outvoted: nodes });
        for member in outvoted {
            if member == view.me() {
                give_in(partition, slot, partitions, traffic, view);
            } else {
                let scrub = Box::new(Scrub::Outvoted { member, slot });
                traffic.send(member.node, PeerMessage::Scrub(partition, scrub), view);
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

/// Whatever changed this state left its checksums right, and so may have changed others unseen.
fn give_in(
    id: PartitionId,
    slot: Slot,
    partitions: &mut Partitions,
    traffic: &mut Traffic,
    view: View,
) {
    let why = format!("its copy of {id} differs from the majority's at slot {}", slot.0);
    if let Some(index) = partitions.table().find(id) {
        partitions.handle(index, Input::Outvoted(why.clone()), traffic, view);
    }
    partitions.disk_mut().condemn(why);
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
