//! How a leader's generation ends: it retires a deleted partition, or finds that it was replaced.
//!
//! **Retiring** takes two steps. A command in the log freezes the state, after which no leader of
//! this generation answers anything. Only then is the directory's entry made a vacancy. Any leader
//! that finds the state frozen takes the second step, and all of them write the same.
//!
//! A partition that was **written off** with its zone got no such warning. So the catalog fences
//! the zone, and each leader there has the directory vouch for its generation before it serves again.

use std::time::Duration;

use edgeward_paxos::{Floor, Intents, Message};
use edgeward_store::{Clock, Command, Rejection, Stage};
use edgeward_topology::NodeId;

use super::Partition;
use crate::catalog::DEFAULT_RESULT_TTL_MS;
use crate::charter::Charter;
use crate::context::{Chore, Context};
use crate::frame::Parcel;
use crate::jobs::JobKey;
use crate::routing::registrars;
use crate::time::ms;
use crate::{Answer, Failure, Fence, Instant};

const ASK_AGAIN_AFTER: Duration = ms(1500);

/// Whether a leader may speak for its partition's name.
#[derive(Default)]
pub(super) struct Tenure {
    pub(super) is_retired: bool,
    /// The edition of the last fence after which the directory still named this generation.
    pub(super) vouched: u64,
    /// A voter from another zone, where the partition may have been when that zone was fenced.
    pub(super) far_voter: Option<NodeId>,
    /// Requests that wait for the directory's word.
    pub(super) held: Vec<JobKey>,
    ask_at: Instant,
}

impl Partition {
    /// Takes the directory's floor, and passes it on if it ends the generation that is led here.
    pub(crate) fn learn_from_directory(&mut self, floor: &Floor, cx: &mut Context) {
        let old = self.intents();
        let mut to_tell = Vec::new();
        if self.is_leading() && floor.ballot.generation > old.floor().ballot.generation {
            let members = old.live().flat_map(|live| live.members()).chain(&old.floor().leftovers);
            to_tell.extend(members.map(|member| member.node));
        }
        self.learn(&Intents::new(floor.clone()), cx);
        if to_tell.is_empty() {
            return;
        }
        // One that misses this keeps its copy until it next doubts its leader, and asks.
        for node in to_tell.into_iter().filter(|node| *node != cx.me.node).collect::<Vec<_>>() {
            let message = Message::Refused { promised: floor.ballot, floor: floor.clone().into() };
            cx.send(node, Parcel::Paxos(self.id(), message));
        }
        for node in registrars(&cx.catalog.topology, cx.zone, self.id()) {
            cx.send(node, Parcel::Register(self.id(), Box::new(self.hint(cx))));
        }
    }

    /// The directory named `generation` when it was asked after the fence of this edition.
    pub(crate) fn note_vouched(&mut self, generation: u32, edition: u64, cx: &mut Context) {
        if self.is_leading() && self.leader().ballot().generation == generation {
            let tenure = &mut self.term().tenure;
            (tenure.vouched, tenure.ask_at) = (tenure.vouched.max(edition), cx.now());
            self.tend_tenure(cx);
            self.run_controls(cx);
        }
    }

    /// What the name carries on with, if the partition has retired.
    pub(crate) fn next_charter(&mut self, cx: &mut Context) -> Option<Charter<'_>> {
        let (version, horizon_ms) = self.with_state(cx, |state, _| {
            Ok((state.stage() == Stage::Retired).then(|| (state.version(), state.horizon_ms())))
        })??;
        Some(Charter { version, horizon_ms, lost_with: None, ..self.charter() })
    }

    /// Whether it must not serve until the directory has answered.
    #[inline]
    pub(super) fn is_in_doubt(&self, cx: &Context) -> bool {
        self.term.as_ref().is_some_and(|term| term.tenure.is_retired) || self.fence(cx).is_some()
    }

    /// Whether `heir` would serve a generation that may have been replaced.
    pub(super) fn would_escape_fence(&self, heir: NodeId, cx: &Context) -> bool {
        let is_outside = |fence: &Fence| !fence.encloses(heir, &cx.catalog.topology);
        heir != cx.me.node && self.fence(cx).is_some_and(is_outside)
    }

    pub(super) fn hold(&mut self, key: JobKey, cx: &mut Context) {
        if let Some(fence) = self.fence(cx).filter(|fence| !fence.is_settled) {
            let why = format!("zone {} was given up, and is being replaced", fence.zone);
            return cx.fail(key, Failure::Unavailable(why));
        }
        self.term().tenure.held.push(key);
        self.wake(cx.now(), cx);
    }

    /// Answers a job with what the state said, unless that was closed.
    #[inline]
    pub(super) fn conclude(
        &mut self,
        key: JobKey,
        result: Result<Answer, Rejection>,
        cx: &mut Context,
    ) {
        if !matches!(result, Err(Rejection::Closed)) {
            return cx.answer(key, result.map_err(Failure::Rejected));
        }
        if let Some(job) = cx.jobs.get_mut(key).filter(|job| job.is_write()) {
            job.doubts -= 1;
        }
        if self.stage(cx) == Some(Stage::Retired) {
            self.term().tenure.is_retired = true;
            self.hold(key, cx);
        } else {
            cx.answer(key, Err(Failure::Unavailable("it is being restored from a backup".into())));
        }
    }

    pub(super) fn stage(&mut self, cx: &mut Context) -> Option<Stage> {
        self.with_state(cx, |state, _| Ok(state.stage()))
    }

    /// When it should retire, given that it is deleted or retired.
    #[cold]
    pub(super) fn note_deleted(&mut self, cx: &mut Context) -> Option<u64> {
        if self.stage(cx)? == Stage::Retired {
            self.term().tenure.is_retired = true;
            self.wake(cx.now(), cx);
        }
        self.retirement_ms(cx)
    }

    /// The command for a partition in which something has fallen due.
    pub(super) fn due_command(&mut self, now_ms: u64, cx: &mut Context) -> Command {
        if self.retirement_ms(cx).is_some_and(|at| at <= now_ms) {
            let horizon_ms = now_ms.saturating_sub(self.result_ttl_ms(cx));
            return Command::Retire(Clock { now_ms, horizon_ms });
        }
        Command::Tick(Clock { now_ms, horizon_ms: 0 })
    }

    /// Asks the directory for as long as it is in doubt, and lets the requests go afterwards.
    pub(super) fn tend_tenure(&mut self, cx: &mut Context) {
        let fence = self.fence(cx).map(|fence| (fence.edition, fence.is_settled));
        let (now, index, tenure) = (cx.now(), self.index, &mut self.term().tenure);
        let chore = match fence {
            _ if tenure.is_retired => Chore::Vacate,
            Some((edition, true)) => Chore::Vouch(edition),
            // Entries are still being written off, so the directory's word would prove nothing.
            Some((_, false)) | None => {
                return cx.jobs.unrouted.extend(std::mem::take(&mut tenure.held));
            }
        };
        if now >= tenure.ask_at {
            tenure.ask_at = now + ASK_AGAIN_AFTER;
            tenure.held.retain(|key| cx.jobs.contains(*key));
            cx.chores.push_back((chore, index));
        }
        let at = tenure.ask_at;
        self.wake(at, cx);
    }

    /// The latest fence that concerns it, if it has not been vouched for since.
    #[inline]
    fn fence<'a>(&self, cx: &'a Context) -> Option<&'a Fence> {
        let tenure = &self.term.as_ref()?.tenure;
        let concerns = |fence: &&Fence| {
            let mut nodes = [cx.me.node].into_iter().chain(tenure.far_voter);
            fence.edition > tenure.vouched
                && nodes.any(|node| fence.encloses(node, &cx.catalog.topology))
                && fence.keyspace == self.charter().keyspace
        };
        cx.catalog.fences.iter().filter(concerns).max_by_key(|it| (!it.is_settled, it.edition))
    }

    fn retirement_ms(&mut self, cx: &mut Context) -> Option<u64> {
        let ttl_ms = self.result_ttl_ms(cx);
        self.with_state(cx, |state, _| Ok(state.retirement_ms(ttl_ms)))?
    }

    fn result_ttl_ms(&self, cx: &Context) -> u64 {
        let keyspace = cx.catalog.keyspaces.get(self.charter().keyspace);
        keyspace.map_or(DEFAULT_RESULT_TTL_MS, |keyspace| keyspace.result_ttl_ms)
    }
}
