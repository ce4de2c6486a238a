//! A partition's part in scrubbing: reading back what is stored, and summing up its keys.

use bytes::Bytes;
use edgeward_paxos::{Member, Slot};
use edgeward_store::{Damage, Finding, Found, PageId, Pages, Read, State};
use edgeward_topology::NodeId;
use rand::Rng;

use super::Partition;
use crate::context::Context;
use crate::disk::{Key, encode};
use crate::frame::{PeerMessage, Scrub, Stretch};

/// What one replica makes of a stretch.
pub(crate) struct Sum {
    pub(crate) checksum: u64,
    pub(crate) bytes: u64,
    /// Where the next stretch starts, if there is one.
    pub(crate) next: Option<Bytes>,
}

/// A stretch also ends where any page of a scan does, at about a megabyte.
const STRETCH_KEYS: u32 = 256;

impl Partition {
    pub(crate) fn has_something_to_scrub(&self) -> bool {
        self.has_head() || self.is_leading()
    }

    /// Reads its stored row and head, and returns the pages to read and the bytes read. `None`
    /// while they are being read.
    pub(crate) fn scrub_head(&mut self, cx: &mut Context) -> Option<(Vec<PageId>, u64)> {
        if !self.has_head() {
            return Some(Default::default());
        }
        if [Key::Row(self.id()), Key::Head(self.id())].map(|key| cx.engine.ask(key)) != [true; 2] {
            return None;
        }
        let read = || {
            let row = cx.engine.get(Key::Row(self.id()))?;
            let head = cx.engine.get(Key::Head(self.id()))?;
            Ok((State::open(&head)?.page_ids(), (row.len() + head.len()) as u64))
        };
        let read = read();
        Some(cx.intact(read).unwrap_or_default())
    }

    /// Returns the bytes that it read, or `None` while the page is being read.
    pub(crate) fn scrub_page(&mut self, page: PageId, cx: &mut Context) -> Option<u64> {
        if !cx.engine.ask(Key::Page(self.id(), page)) {
            return None;
        }
        let damage = match cx.engine.get(Key::Page(self.id(), page)) {
            Ok(bytes) if PageId::of(&bytes) == page => return Some(bytes.len() as u64),
            Ok(_) => Damage(format!("a page of {} does not match its hash", self.id())),
            Err(damage) => damage,
        };
        // Pages are deleted all the time, once the state has no more need of them.
        if self.peek(cx, |state, _| Ok(state.page_ids().contains(&page))) == Some(true) {
            cx.distrust(damage.to_string());
        }
        Some(0)
    }

    /// Whether it can sum up the stretch from `start` without waiting for the disk. The caller must
    /// go on to `give_back_state`.
    pub(crate) fn is_ready_to_sum(&mut self, start: &Bytes, cx: &mut Context) -> bool {
        self.borrow_state(&stretch_from(start.clone()), cx)
    }

    /// Asks the other data members about the stretch from `start`, if it leads. Returns that
    /// stretch, its own sum, and all the data members.
    pub(crate) fn ask_members(
        &mut self,
        start: Bytes,
        cx: &mut Context,
    ) -> Option<(Stretch, Sum, Vec<Member>)> {
        let leader = self.replica.leader().filter(|leader| leader.is_current())?;
        let (members, generation) =
            (leader.configuration().data_members().to_vec(), leader.ballot().generation);
        let sum = self.sum(&start, cx)?;
        let stretch = Stretch { number: cx.rng.random(), generation, slot: self.applied(), start };
        for member in &members {
            if *member != cx.me {
                let question = Box::new(Scrub::Question(stretch.clone()));
                cx.send(member.node, PeerMessage::Scrub(self.id(), question));
            }
        }
        // The followers of a quiet partition have not heard of its last commit. This tells them,
        // and costs no write.
        self.replica.begin_read(&cx.outbox);
        self.flush_soon(cx);
        Some((stretch, sum, members))
    }

    pub(crate) fn handle_question(&mut self, from: NodeId, stretch: Stretch, cx: &mut Context) {
        cx.questions.retain(|(index, asker, _)| (*index, *asker) != (self.index, from));
        cx.questions.push((self.index, from, stretch));
        self.answer_questions(cx);
        self.apply_committed(cx);
        if !self.is_questioned(cx) {
            self.give_back_state(cx);
        }
    }

    pub(super) fn is_questioned(&self, cx: &Context) -> bool {
        cx.questions.iter().any(|(index, ..)| *index == self.index)
    }

    /// Called after each slot while any question waits. One whose slot has passed goes unanswered.
    /// Returns whether one was due.
    #[cold]
    pub(super) fn answer_questions(&mut self, cx: &mut Context) -> bool {
        let is_due =
            |(index, _, it): &(_, _, Stretch)| *index == self.index && it.slot <= self.applied();
        let Some(at) = cx.questions.iter().position(is_due) else { return false };
        let (_, asker, Stretch { number, generation, slot, start }) = cx.questions.remove(at);
        if (generation, slot) == (self.intents().floor().ballot.generation, self.applied())
            && let Some(Sum { checksum, .. }) = self.sum(&start, cx)
        {
            cx.send(
                asker,
                PeerMessage::Scrub(self.id(), Box::new(Scrub::Answer { number, checksum })),
            );
        }
        true
    }

    fn applied(&self) -> Slot {
        self.replica.acceptor().log().applied()
    }

    fn sum(&mut self, start: &Bytes, cx: &mut Context) -> Option<Sum> {
        self.peek(cx, |state, pages| sum(state, start.clone(), pages))
    }
}

fn stretch_from(start: Bytes) -> Read {
    Read::Scan { start, end: None, limit: STRETCH_KEYS }
}

/// The digest covers how the state came about, and the scan what it now holds. Neither depends on
/// how the keys are cut into pages, which differs between replicas.
fn sum(state: &mut State, start: Bytes, pages: &mut dyn Pages) -> Result<Sum, Damage> {
    let found = state.read(&stretch_from(start), pages)?;
    let bytes = encode(&(state.digest(), state.note(), &found));
    let next = match found {
        Ok(Found { finding: Finding::Items { next, .. }, .. }) => next,
        _ => None,
    };
    Ok(Sum { checksum: PageId::of(&bytes).0 as u64, bytes: bytes.len() as u64, next })
}
