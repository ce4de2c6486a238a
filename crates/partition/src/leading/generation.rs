//! Whether a leader may speak for its partition's name.
//!
//! A name has one generation after another. A leader serves only while it is sure that its own
//! generation stands, and there are three reasons for doubt:
//!
//! 1. **The creation is not confirmed**, and so may still be cancelled. [`edgeward_schema::creation`]
//!    has the rule, and its [`Confirmation`] says when this doubt has ended.
//! 2. **The partition has retired.** A command in the log freezes the state, after which no leader of
//!    this generation answers anything. Only then is the directory's entry made a tombstone. Any
//!    leader that finds the state frozen writes that tombstone, and all of them write the same one.
//!    An issued name that is outside its birth zone must have its [epitaph](super::ending) first.
//! 3. **Its zone is fenced.** A partition that was written off with its zone got no warning. So each
//!    leader there has the directory vouch for its generation before it serves again. So does a leader
//!    elsewhere whose past is in that zone: an intent below its ballot, or a member that its floor has yet
//!    to tell. It erases neither meanwhile, so its successors doubt too.
//!
//! A new partition also waits until it has replaced the disks that its first floor has lost, and the
//! members that share a host.

use std::collections::BTreeSet;
use std::time::Duration;

use edgeward_cluster::{Instant, Placer, View, is_lost, ms, registrars, shares_host};
use edgeward_paxos::{Ballot, Configuration, Member, Slot};
use edgeward_schema::creation::Confirmation;
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Answer, Failure, Fence, SYSTEM_KEYSPACE};
use edgeward_store::{Body, Command, Rejection, Stage, State, Version};
use edgeward_topology::NodeId;
use thin_vec::ThinVec;

use super::ending::Ending;
use crate::core::Core;
use crate::effect::{DirectoryTask, Effect, RequestKey};
use crate::env::Env;
use crate::residency;

pub(super) const ASK_AGAIN_AFTER: Duration = ms(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// The root or a directory partition, which exist from the cluster's founding.
    System,
    Registry,
    Clients,
}

/// Invariant: a leader whose creation is not confirmed has proposed nothing.
pub(super) struct Generation {
    /// The generation and its members, which the floor that ends it does not name.
    number: u32,
    members: Configuration,
    kind: Kind,
    confirmation: Confirmation,
    /// Whether a majority of every data group elected this leader, and so knows of the partition.
    has_data_voters: bool,
    /// Whether it is an issued name or a system partition that has yet to serve, and has members to replace first.
    is_born_short: bool,
    ending: Ending,
    /// The catalog version of the last fence after which the directory still named this generation.
    vouched: u64,
    /// Whether the directory has held this ballot.
    is_listed: bool,
    /// Requests that wait for the directory's answer.
    held: ThinVec<RequestKey>,
    ask_at: Instant,
    /// The last of the leader's own commands.
    own_command: Slot,
}

/// Whether there are other zones, and all of them are dark.
fn is_cut_off(view: View) -> bool {
    let zones = view.topology().zones().iter();
    let mut others = zones.filter(|it| it.id != view.zone() && !it.nodes.is_empty()).peekable();
    others.peek().is_some() && others.all(|it| view.is_dark(it.id))
}

impl Generation {
    pub(super) fn new(core: &Core) -> Self {
        let confirmation = Confirmation::new(core.intents().floor());
        let kind = match core.descriptor() {
            it if it.keyspace == SYSTEM_KEYSPACE => Kind::System,
            it if is_registry(it.name) => Kind::Registry,
            _ => Kind::Clients,
        };
        Self {
            number: core.leader().ballot().generation,
            members: core.leader().configuration().clone(),
            kind,
            confirmation,
            is_born_short: confirmation.is_known(),
            has_data_voters: false,
            ending: Ending::default(),
            vouched: 0,
            is_listed: false,
            held: ThinVec::new(),
            ask_at: Instant::default(),
            own_command: Slot(0),
        }
    }

    pub(super) fn check_invariants(&self, core: &Core) {
        assert_eq!(self.number, core.leader().ballot().generation);
        // A transferee's log may also hold slots of an older ballot, which are no part of its own.
        let (leader, first) = (core.leader(), core.log().get(Slot(1)));
        let has_slot = leader.inherited().max(core.log().commit()) > Slot(0)
            || first.is_some_and(|entry| entry.ballot == leader.ballot());
        assert!(self.is_confirmed() || !has_slot, "a slot confirms a creation");
    }

    /// `voters` elected the leader, unless it took up a handoff.
    pub(super) fn on_new_ballot(&mut self, core: &mut Core, voters: Option<&[Member]>, view: View) {
        let leader = core.leader();
        (self.number, self.members) = (leader.ballot().generation, leader.configuration().clone());
        self.confirmation.on_inherited(leader.inherited());
        self.is_born_short &= leader.inherited() == Slot(0) && is_short(core, view);
        self.has_data_voters = voters
            .is_some_and(|voters| self.members.is_replication_quorum(|it| voters.contains(&it)));
        self.is_listed = false;
        if !self.wants_floor(view) {
            core.replica_mut().stop_collecting();
        }
        self.keep_fenced_past(core, view);
    }

    /// Stops the collection if that would erase a past behind a fence, and says whether it would. Mates that know
    /// of a fence send no vote until this node does, so this comes before each vote.
    #[inline]
    pub(super) fn keep_fenced_past(&self, core: &mut Core, view: View) -> bool {
        let is_far = |fence: &Fence| !fence.encloses(view.me().node, view.topology());
        let would_erase = !core.leader().has_collected() && self.fences(core, view).any(is_far);
        if would_erase {
            core.replica_mut().stop_collecting();
        }
        would_erase
    }

    pub(super) fn is_system(&self) -> bool {
        self.kind == Kind::System
    }

    pub(super) fn is_clients(&self) -> bool {
        self.kind == Kind::Clients
    }

    #[inline]
    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmation.is_known()
    }

    /// Whether it has yet to serve, and a commit or a floor may be all that it waits for.
    #[inline]
    pub(super) fn is_unborn(&self) -> bool {
        !self.is_confirmed() || self.is_born_short
    }

    pub(super) fn stage(&self) -> Stage {
        self.ending.stage()
    }

    /// Looks at a state that has changed. Returns whether an epitaph may have fallen due.
    #[inline]
    pub(super) fn observe(&mut self, state: &State) -> bool {
        self.ending.observe(state)
    }

    /// Whether it owes the directory an epitaph or a tombstone, which are made from the head.
    #[inline]
    pub(super) fn has_end_to_record(&self, core: &Core, view: View) -> bool {
        self.stage() == Stage::Retired || self.ending.is_epitaph_due(core, view)
    }

    pub(super) fn is_epitaph_due_from_home(&self, core: &Core, view: View) -> bool {
        self.ending.is_epitaph_due_from_home(core, view)
    }

    /// Whether the leader must not serve until the directory has answered.
    #[inline]
    pub(super) fn is_in_doubt(&self, core: &Core, view: View) -> bool {
        self.stage() == Stage::Retired || self.is_unborn() || self.fence(core, view).is_some()
    }

    /// Whether `transferee` would serve a generation that may have been replaced.
    pub(super) fn would_escape_fence(&self, transferee: NodeId, core: &Core, view: View) -> bool {
        let is_outside = |fence: &Fence| !fence.encloses(transferee, view.topology());
        transferee != view.me().node && self.fence(core, view).is_some_and(is_outside)
    }

    /// The directory has held an entry of this rank. Returns whether that confirms the creation.
    pub(super) fn on_listed(&mut self, rank: Ballot, core: &Core, now: Instant) -> bool {
        self.is_listed |= rank == core.promised();
        let confirms = self.confirmation.on_listed(rank, self.number);
        if confirms {
            self.ask_at = now;
        }
        confirms
    }

    /// The directory named `generation` when it was asked after the fence of `catalog_version`.
    /// Returns whether that is this generation.
    pub(super) fn on_vouched(
        &mut self,
        generation: u32,
        catalog_version: u64,
        now: Instant,
    ) -> bool {
        if generation == self.number {
            (self.vouched, self.ask_at) = (self.vouched.max(catalog_version), now);
        }
        generation == self.number
    }

    /// The directory's epitaphs agree with the state at `version`. Returns whether this leader waited for that.
    pub(super) fn on_epitaph(&mut self, version: Version, now: Instant) -> bool {
        let is_news = self.ending.on_recorded(version);
        if is_news {
            self.ask_at = now;
        }
        is_news
    }

    /// Takes in what earlier leaders noted as vouched for, and returns the latest that it knows of.
    pub(super) fn merge_vouched(&mut self, noted: u64) -> u64 {
        self.vouched = self.vouched.max(noted);
        self.vouched
    }

    /// Keeps a request until the doubt is resolved.
    pub(super) fn hold(&mut self, key: RequestKey, core: &Core, env: &mut Env) {
        if let Some(fence) = self.fence(core, env.view()).filter(|fence| !fence.is_settled) {
            let why = format!("zone {} was given up, and is being replaced", fence.zone);
            return env.push(Effect::Fail(key, Failure::Unavailable(why)));
        }
        self.held.push(key);
        env.wake_now();
    }

    /// Answers a request with what the state said, unless the state was closed to it, or its keys held.
    /// A fence that has come since the request was taken holds the answer back, as it would the request.
    #[inline]
    pub(super) fn answer(
        &mut self,
        key: RequestKey,
        result: Result<Answer, Rejection>,
        core: &mut Core,
        env: &mut Env,
    ) {
        match result {
            _ if self.fence(core, env.view()).is_some() => return self.hold(key, core, env),
            Err(Rejection::Closed) => {}
            Err(Rejection::Held) => return env.reroute([key]),
            result => return env.answer(key, result.map_err(Failure::Rejected)),
        }
        if core.with_state(env, |state, _| Ok(self.observe(state))) == Some(true) {
            env.wake_now();
        }
        if self.stage() == Stage::Retired {
            self.hold(key, core, env);
        } else {
            env.answer(key, Err(being_restored()));
        }
    }

    /// Whether the state is current and includes the leader's own commands, so that the leader can
    /// base another command on what it sees there. A generation that is not confirmed may have none.
    pub(super) fn may_propose(&self, core: &Core) -> bool {
        self.is_confirmed() && core.is_current() && self.has_applied_own_commands(core)
    }

    pub(super) fn has_applied_own_commands(&self, core: &Core) -> bool {
        self.own_command <= core.log().applied()
    }

    /// Proposes a command of the leader's own.
    pub(super) fn propose(&mut self, command: &Command, core: &mut Core, env: &mut Env) {
        assert!(self.is_confirmed(), "later leaders would take a slot for a confirmation");
        let entry = super::feed::encode_own(command, core, env);
        self.own_command = core.replica_mut().propose(entry.into());
        env.push(Effect::Flush);
    }

    /// Asks the directory for as long as there is doubt, and lets the held requests go afterwards.
    pub(super) fn resolve_doubt(&mut self, core: &mut Core, env: &mut Env) {
        let (view, now) = (env.view(), env.now());
        let fence = self.fence(core, view);
        // As for a successor, that ends with the first slot. A match can end unwritten, and its feed must be told.
        self.is_born_short =
            self.is_born_short && core.log().commit() == Slot(0) && is_short(core, view);
        if fence.is_none() && self.wants_floor(view) && core.leader().has_stopped_collecting() {
            core.replica_mut().resume_collecting(env.outbox());
            core.take_output(false, env);
            env.push(Effect::Flush);
        }
        let (is_retired, is_epitaph_due) =
            (self.stage() == Stage::Retired, self.ending.is_epitaph_due(core, view));
        let task = match fence {
            _ if is_retired && is_epitaph_due => DirectoryTask::PutEpitaph,
            _ if is_retired => DirectoryTask::PutTombstone,
            Some(fence) if fence.is_settled => DirectoryTask::Vouch(fence.catalog_version),
            None if self.may_confirm(core, view) => DirectoryTask::Publish,
            None if self.is_unborn() => return,
            None if is_epitaph_due => {
                env.reroute(std::mem::take(&mut self.held));
                // All the zone's matches would ask in vain, and take the room of its clients' requests.
                if self.is_epitaph_due_from_home(core, view) && is_cut_off(view) {
                    return env.wake(now + ASK_AGAIN_AFTER);
                }
                DirectoryTask::PutEpitaph
            }
            // Behind a fence that is not settled, entries are still being written off, so the
            // directory's answer would prove nothing. The requests are refused when they come back.
            Some(_) | None => return env.reroute(std::mem::take(&mut self.held)),
        };
        if now >= self.ask_at {
            if (is_retired || is_epitaph_due) && !residency::load_head(core, env) {
                return;
            }
            self.ask_at = now + ASK_AGAIN_AFTER;
            self.held.retain(|key| env.shard().request(*key).is_some());
            env.push(Effect::Directory(task));
        }
        env.wake(self.ask_at);
    }

    /// Tells the members and the registrars, if it is a later generation's floor that has ended the
    /// leadership. Returns the requests that it held.
    pub(super) fn end(self, core: &Core, env: &mut Env) -> ThinVec<RequestKey> {
        if core.intents().floor().ballot.generation != self.number {
            let view = env.view();
            let members = self.members.members().iter().map(|member| member.node);
            let nodes = members.chain(registrars(view.topology(), view.zone(), core.id()));
            for node in BTreeSet::from_iter(nodes.filter(|node| *node != view.me().node)) {
                env.push(Effect::DeletionNotice(node));
            }
        }
        self.held
    }

    pub(super) fn compact(&mut self, share: impl FnOnce(&mut Configuration)) {
        share(&mut self.members);
    }

    /// Even with collection switched off, it takes a floor to confirm a repaired creation.
    fn wants_floor(&self, view: View) -> bool {
        view.settings().placement.collect || self.is_unborn()
    }

    /// Only data members campaign, so each data group must know of the partition before it can no
    /// longer be cancelled.
    fn may_confirm(&self, core: &Core, view: View) -> bool {
        !self.is_confirmed()
            && (self.has_data_voters || core.leader().has_collected())
            && !is_short(core, view)
    }

    /// The latest fence that concerns the partition, unless it has been vouched for since.
    #[inline]
    fn fence<'a>(&self, core: &Core, view: View<'a>) -> Option<&'a Fence> {
        self.fences(core, view).max_by_key(|it| (!it.is_settled, it.catalog_version))
    }

    #[inline]
    fn fences<'a>(&self, core: &Core, view: View<'a>) -> impl Iterator<Item = &'a Fence> {
        view.catalog().fences.iter().filter(move |fence| {
            let encloses = |node| fence.encloses(node, view.topology());
            (fence.catalog_version > self.vouched && fence.keyspace == core.descriptor().keyspace)
                && (encloses(view.me().node) || self.past(core).any(encloses))
        })
    }

    /// Where the partition may seem to be, to an operator who does not hear from this node.
    fn past(&self, core: &Core) -> impl Iterator<Item = NodeId> {
        let (floor, ballot) = (core.intents().floor(), core.leader().ballot());
        // Withdrawn intents count, since the operator may not have heard that either.
        let below = core.intents().above().iter().filter(move |it| it.lowest < ballot);
        let known = below.map(|it| &it.configuration).chain([&floor.configuration]);
        // Nobody is told of a floor before a quorum has it, so until then this list is whole.
        let has_left = self.is_listed && core.leader().has_collected();
        let left = floor.leftovers.iter().filter(move |_| !has_left);
        known.flat_map(Configuration::groups).map(|it| &it[0]).chain(left).map(|it| it.node)
    }
}

/// No node counts an abandoned creation as short of replicas, so it may have lost any number of disks
/// unnoticed. It replaces them first, or its writes would survive less than was promised. Until that
/// repair has been collected, an election still needs the lost disks.
fn is_short(core: &Core, view: View) -> bool {
    let (present, first) = (core.leader().configuration(), &core.intents().floor().configuration);
    let placer = || Placer::new(view, core.id(), core.descriptor().keyspace, Some(present));
    // Hosts can change, so the floors that every node works out at the founding cannot depend on them.
    if core.descriptor().keyspace == SYSTEM_KEYSPACE {
        return shares_host(first, view.topology())
            && placer().is_ok_and(|it| it.can_spread(first));
    }
    let can_replace = || placer().is_ok_and(|placer| placer.can_replace_lost_member());
    present != first
        || present.members().iter().any(|member| is_lost(*member, view)) && can_replace()
}

/// A part of the directory takes no first write while one machine may have its only group. The root cannot wait for
/// the names of hosts, since it takes them.
#[inline]
pub(super) fn check_hosts(core: &Core, view: View) -> Result<(), Failure> {
    if core.log().last() > Slot(0) || !core.descriptor().is_directory() {
        return Ok(());
    }
    let first = &core.intents().floor().configuration;
    let has_company = |of: &Member| {
        let is_beside = |it: &Member| it != of && view.site_of(it.node) == view.site_of(of.node);
        first.members().iter().any(is_beside)
    };
    let is_unnamed = |it: &&Member| view.catalog().bars_for_its_host(it.node) && has_company(it);
    let why = match first.members().iter().find(is_unnamed) {
        _ if first.tolerance().f_z > 0 => return Ok(()),
        Some(member) => format!("{} of the directory has yet to name its host", member.node),
        None if is_short(core, view) => "the directory has yet to leave one host".into(),
        None => return Ok(()),
    };
    Err(Failure::Unavailable(why))
}

pub(super) fn being_restored() -> Failure {
    Failure::Unavailable("it is being restored from a backup".into())
}

/// Whether a partition that is being restored takes this write.
#[cold]
pub(super) fn is_taken_closed(body: &Body, core: &mut Core, env: &mut Env) -> bool {
    body.is_taken_closed()
        || body.settles_trade()
            && core.with_state(env, |it, _| Ok(it.settles_while_restored())) == Some(true)
}
