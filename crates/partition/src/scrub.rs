//! A partition's part in scrubbing: it reads back what is stored, and makes checksums of its keys.

use bytes::Bytes;
use edgeward_paxos::{Member, Slot};
use edgeward_schema::{PeerMessage, Scrub, Stretch, encode};
use edgeward_store::{Damage, Finding, Found, PageId, Read, State};
use edgeward_topology::NodeId;
use rand::Rng;

use crate::core::Core;
use crate::effect::Effect;
use crate::env::{Env, Item};
use crate::marks::Mark;
use crate::residency;

/// A stretch also ends where any page of a scan does, at about a megabyte.
const STRETCH_KEYS: u32 = 256;

/// What one replica makes of a stretch of keys.
pub struct Checksum {
    /// The checksum itself.
    pub value: u64,
    /// How much it covers.
    pub bytes: u64,
    /// Where the next stretch starts, if there is one.
    pub next: Option<Bytes>,
}

/// A partition, as the shard's scrubber may use it.
pub struct Scrubbed<'a> {
    core: &'a mut Core,
}

impl<'a> Scrubbed<'a> {
    pub(crate) fn new(core: &'a mut Core) -> Self {
        Self { core }
    }

    /// Reads the stored row and head. Returns the pages to read next and the bytes that it read, or
    /// `None` while the disk is still reading.
    pub fn read_head(self, env: &mut Env) -> Option<(Vec<PageId>, u64)> {
        if !self.core.content().has_head() {
            return Some(Default::default());
        }
        if [Item::Row, Item::Head].map(|item| env.disk().ask(item)) != [true; 2] {
            return None;
        }
        let mut read = || {
            let (row, head) = (env.read(Item::Row)?, env.read(Item::Head)?);
            Some((env.intact(State::open(&head))?.page_ids(), (row.len() + head.len()) as u64))
        };
        Some(read().unwrap_or_default())
    }

    /// Checks one page against its hash. Returns the bytes that it read, or `None` while the disk is
    /// still reading.
    pub fn read_page(self, page: PageId, env: &mut Env) -> Option<u64> {
        if self.core.content().is_damaged() {
            return Some(0);
        }
        if !env.disk().ask(Item::Page(page)) {
            return None;
        }
        let damage = match env.disk().get(Item::Page(page)) {
            Ok(bytes) if PageId::of(&bytes) == page => return Some(bytes.len() as u64),
            Ok(_) => Damage::Bytes(format!("a page of {} does not match its hash", self.core.id())),
            Err(damage) => damage,
        };
        // A page may be missing because the state no longer needs it.
        let (content, replica) = self.core.content_mut();
        if replica.acceptor().log().applied() > Slot(0)
            && content.peek(replica, env, |it, _| Ok(it.page_ids().contains(&page)))?
        {
            return env.intact(Err(damage)).or(Some(0));
        }
        Some(0)
    }

    /// Whether the stretch from `start` is in memory. If not, it is being read. The caller must go on
    /// to [`crate::Partition::give_back_state`], since a state that is loaded for this should not stay.
    pub fn load_stretch(self, start: &Bytes, env: &mut Env) -> bool {
        load_stretch(self.core, start, env)
    }

    /// Asks the other data members for their checksums of the stretch from `start`, if this node
    /// leads. Returns that stretch, its own checksum, and all the data members.
    pub fn ask_members(
        self,
        start: Bytes,
        env: &mut Env,
    ) -> Option<(Stretch, Checksum, Vec<Member>)> {
        let (core, me) = (self.core, env.view().me());
        let leader = core.replica().leader().filter(|leader| leader.is_current())?;
        let (members, generation) =
            (leader.configuration().data_members().to_vec(), leader.ballot().generation);
        let own = load_stretch(core, &start, env).then(|| checksum(core, &start, env))??;
        let (number, slot) = (env.rng().random(), core.log().applied());
        let stretch = Stretch { number, generation, slot, start };
        for member in members.iter().filter(|member| **member != me) {
            let question = Box::new(Scrub::Question(stretch.clone()));
            env.send(member.node, PeerMessage::Scrub(core.id(), question));
        }
        // The followers of a quiet partition have not heard of its last commit. A round of
        // confirmation tells them, and costs no write.
        core.replica_mut().begin_read(env.outbox());
        env.push(Effect::Flush);
        Some((stretch, own, members))
    }
}

/// Keeps a leader's question until its slot is applied. It replaces that node's earlier question.
pub(crate) fn on_question(core: &mut Core, from: NodeId, stretch: Stretch) {
    if core.content().is_damaged() {
        return;
    }
    borrow_if_evicted(core);
    let wanted = core.checksums_wanted();
    wanted.retain(|(asker, _)| *asker != from);
    wanted.push((from, stretch));
}

/// Answers the questions about the last applied slot, and forgets those whose slot has passed.
/// Returns false if one waits for its pages, in which case the next slot must wait too.
#[inline]
pub(crate) fn answer_due(core: &mut Core, env: &mut Env) -> bool {
    let applied = core.log().applied();
    while let Some(at) = core.checksums_wanted().iter().position(|(_, it)| it.slot <= applied) {
        let (asker, Stretch { number, generation, slot, start }) =
            core.checksums_wanted()[at].clone();
        if (generation, slot) == (core.intents().floor().ballot.generation, applied) {
            if !load_stretch(core, &start, env) {
                return false;
            }
            if let Some(Checksum { value: checksum, .. }) = checksum(core, &start, env) {
                let answer = Box::new(Scrub::Answer { number, checksum });
                env.send(asker, PeerMessage::Scrub(core.id(), answer));
            }
        }
        core.checksums_wanted().remove(at);
        core.checksums_wanted().shrink_to_fit();
    }
    true
}

fn load_stretch(core: &mut Core, start: &Bytes, env: &mut Env) -> bool {
    borrow_if_evicted(core);
    residency::load_for_read(core, &stretch_from(start), env)
}

fn borrow_if_evicted(core: &mut Core) {
    if core.content().cached().is_none() {
        core.content_mut().0.set(Mark::Borrowed, true);
    }
}

fn stretch_from(start: &Bytes) -> Read {
    Read::Scan { start: start.clone(), end: None, limit: STRETCH_KEYS }
}

/// The digest covers how the state came about, and the scan covers what it now holds. Neither
/// depends on how the keys are cut into pages, which differs between replicas.
#[cold]
fn checksum(core: &mut Core, start: &Bytes, env: &mut Env) -> Option<Checksum> {
    let (content, replica) = core.content_mut();
    content.peek(replica, env, |state, pages| {
        let found = state.read(&stretch_from(start), pages)?;
        let bytes = encode(&(state.digest(), state.note(), &found));
        let next = match found {
            Ok(Found { finding: Finding::Items { next, .. }, .. }) => next,
            _ => None,
        };
        Ok(Checksum { value: PageId::of(&bytes).0 as u64, bytes: bytes.len() as u64, next })
    })
}
