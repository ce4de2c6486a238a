//! A keeper's half: it holds one mark for each disk that asks, and judges nothing.
//!
//! A node that is down cannot list with new keepers, so the others hand its mark on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use edgeward_paxos::Member;
use edgeward_schema::{Catalog, Header, Keeping, Level, LogRecord, Mark, PeerMessage};
use edgeward_storage::Lsn;
use edgeward_topology::NodeId;

use super::keepers::keepers;
use super::offers::Offers;
use crate::output::Outputs;
use crate::peers::Detector;
use crate::time::{Instant, ms};

/// While so many answers wait for the disk, further questions are dropped. They are repeated anyway.
const MAX_UNSENT: usize = 1024;
/// How often the marks of silent disks are offered.
const ROUND: Duration = ms(10_000);
/// A disk is silent once it has asked nothing for more rounds than this. An idle one asks in every third.
const SILENT_AFTER: u64 = 4;
/// For a round after news of a lost disk, a keeper's new disk is offered those marks this often. The next may go soon.
const REFILL_EVERY: Duration = ms(500);

#[derive(Default)]
struct Refill {
    /// The checksum of the incarnations that it knows of.
    known: u32,
    next: Instant,
    until: Instant,
}

#[derive(Default)]
pub(super) struct Register {
    marks: BTreeMap<Member, Mark>,
    /// The round of each disk's last question in this run.
    asked_in: BTreeMap<Member, u64>,
    /// The disks that have given this run a mark, which therefore came from no snapshot.
    firsthand: BTreeSet<Member>,
    round: u64,
    round_ends: Instant,
    offers: Offers,
    refill: Refill,
    /// Each answer waits for the record that was the log's last at the end of its turn.
    unsent: VecDeque<(Option<Lsn>, NodeId, Keeping)>,
}

impl Register {
    pub(super) fn restore(&mut self, disk: Member, mark: Mark) {
        self.marks.insert(disk, mark);
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (Member, Mark)> {
        self.marks.iter().map(|(disk, mark)| (*disk, *mark))
    }

    /// Lets the marks lapse that `me` keeps under the `old` catalog and not under the `new`.
    pub(super) fn relieve(
        &mut self,
        me: NodeId,
        (old, new): (&Catalog, &Catalog),
        outputs: &mut Outputs,
    ) {
        for (disk, mark) in self.marks.iter_mut().filter(|(_, mark)| !mark.has_lapsed) {
            if !keepers(new, disk.node).contains(&me) && keepers(old, disk.node).contains(&me) {
                mark.has_lapsed = true;
                outputs.log(LogRecord::Mark(*disk, *mark));
            }
        }
    }

    pub(super) fn on_question(
        &mut self,
        (asker, me): (&Header, NodeId),
        question: Keeping,
        catalog: &Catalog,
        outputs: &mut Outputs,
    ) {
        if self.unsent.len() == MAX_UNSENT {
            return;
        }
        self.asked_in.insert(asker.from, self.round);
        let mut mark = self.marks.get(&asker.from).copied();
        let is_relieved = || {
            asker.catalog_version < catalog.version
                && !keepers(catalog, asker.from.node).contains(&me)
        };
        if let Some(new) = replacement(mark, question)
            && mark != Some(new)
            && !is_relieved()
        {
            mark = Some(new);
            self.marks.insert(asker.from, new);
            outputs.log(LogRecord::Mark(asker.from, new));
        }
        if matches!(question, Keeping::Swap { new, .. } if mark == Some(new) && !new.is_void()) {
            self.firsthand.insert(asker.from);
        }
        let answer = match self.firsthand.contains(&asker.from) && catalog.level >= Level::THIRD {
            true => Keeping::HeldFirsthand { run_id: asker.run_id, mark },
            false => Keeping::Held { run_id: asker.run_id, mark },
        };
        self.unsent.push_back((None, asker.from.node, answer));
    }

    pub(super) fn on_offer(
        &mut self,
        (from, me): (NodeId, NodeId),
        (disk, mark): (Member, Mark),
        catalog: &Catalog,
        outputs: &mut Outputs,
    ) {
        let held = self.marks.get(&disk).copied();
        let is_news = |new: &Mark| {
            held.is_none_or(|held| raises(*new, held) || held.has_lapsed && new.era > held.era)
        };
        if !is_news(&mark) {
            return;
        }
        let keepers = keepers(catalog, disk.node);
        if keepers.contains(&me) && keepers.contains(&from) {
            self.offers.note(disk, from, mark);
            if let Some(agreed) = self.offers.agreed(disk, &keepers).filter(is_news) {
                self.marks.insert(disk, agreed);
                outputs.log(LogRecord::Mark(disk, agreed));
            }
        }
    }

    /// Once a round, offers each silent disk's mark to its other keepers.
    pub(super) fn hand_on(
        &mut self,
        me: NodeId,
        (catalog, peers): (&Catalog, &Detector),
        now: Instant,
        outputs: &mut Outputs,
    ) {
        let known = peers.incarnations().checksum();
        if std::mem::replace(&mut self.refill.known, known) != known {
            (self.refill.next, self.refill.until) = (now, now + ROUND);
        }
        if (self.refill.next..self.refill.until).contains(&now) {
            self.refill.next = now + REFILL_EVERY;
            let is_new = |fellow| peers.incarnations().previous(fellow).is_some();
            let is_down = |disk: Member| disk.node != me && !peers.is_node_up(disk.node);
            self.offer((is_down, is_new), me, (catalog, peers), outputs);
        }
        if now < self.round_ends {
            return;
        }
        (self.round, self.round_ends) = (self.round + 1, now + ROUND);
        self.offers.end_round();
        self.asked_in.retain(|_, round| self.round - *round <= SILENT_AFTER);
        // At a start, the disks that are up get a round in which to ask.
        let is_silent = |disk| self.round > 1 && !self.asked_in.contains_key(&disk);
        self.offer((is_silent, |_| true), me, (catalog, peers), outputs);
    }

    fn offer(
        &self,
        (is_silent, may_lack): (impl Fn(Member) -> bool, impl Fn(NodeId) -> bool),
        me: NodeId,
        (catalog, peers): (&Catalog, &Detector),
        outputs: &mut Outputs,
    ) {
        let may_return = |disk: Member| {
            peers.member(disk.node) == disk && !catalog.topology.is_removed(disk.node)
        };
        for (disk, mark) in
            self.all().filter(|it| !it.1.has_lapsed && is_silent(it.0) && may_return(it.0))
        {
            let keepers = keepers(catalog, disk.node);
            let fellows = keepers.iter().filter(|it| **it != me && keepers.contains(&me));
            for fellow in fellows.filter(|it| may_lack(**it)) {
                outputs
                    .send(*fellow, PeerMessage::Keeping(Box::new(Keeping::Offer { disk, mark })));
            }
        }
    }

    /// The log ends at `last`, and is synced up to `synced`.
    pub(super) fn send_answers(&mut self, (last, synced): (Lsn, Lsn), outputs: &mut Outputs) {
        let new = self.unsent.iter_mut().rev().take_while(|(after, ..)| after.is_none());
        new.for_each(|(after, ..)| *after = Some(last));
        while let Some((_, to, answer)) = self.unsent.pop_front_if(|it| it.0 <= Some(synced)) {
            outputs.send(to, PeerMessage::Keeping(Box::new(answer)));
        }
    }
}

/// The mark that `question` puts in the place of the `held` one, if any.
fn replacement(held: Option<Mark>, question: Keeping) -> Option<Mark> {
    match (question, held) {
        (Keeping::Swap { expected, new }, _) if held == expected => Some(new),
        (Keeping::Swap { new, .. }, Some(held)) => raises(new, held).then_some(new),
        (Keeping::Succeed { new, .. }, None) => Some(new),
        (Keeping::Succeed { new, .. }, Some(held)) if held.run_id == new.run_id => {
            new.covers(held).then_some(Mark { era: new.era.max(held.era), ..new })
        }
        // However late this comes, a run in the sender's history was an earlier one.
        (Keeping::Succeed { runs, new }, Some(held))
            if runs.contains(&held.run_id) && !held.has_lapsed =>
        {
            Some(Mark { era: new.era.max(held.era.saturating_add(1)), ..new })
        }
        _ => None,
    }
}

/// Whether `new` is a later mark of the same run. A void one is not, since the run may have healed.
fn raises(new: Mark, held: Mark) -> bool {
    new != held && !new.is_void() && new.covers(held) && new.era >= held.era
}
