//! A leader's part in its keyspace's [feed](edgeward_store::feed), and in handing out timers. It keeps nothing itself.
//!
//! **The rule: a command that may change a partition has the feed's terms in its own entry, unless the state is known
//! to have them.** An election may keep one entry and lose the one before. Terms never give way to earlier ones.

use bytes::Bytes;
use edgeward_cluster::{Instant, View};
use edgeward_paxos::{Ballot, Slot};
use edgeward_schema::Answer;
use edgeward_schema::creation::is_birth;
use edgeward_schema::feed::{Batch, is_recorders};
use edgeward_schema::issued::is_registry;
use edgeward_store::feed::{GroupId, Position, Stretch, Terms, Update, pin_in};
use edgeward_store::timers::{Search, Sight};
use edgeward_store::{Command, Party, RequestId, State};

use super::Leading;
use crate::core::Core;
use crate::effect::Effect;
use crate::env::Env;
use crate::residency;

/// A leader, as its shard's feeds use it.
pub struct Feeder<'a> {
    leading: &'a mut Leading,
    core: &'a mut Core,
    /// Whether its generation stands.
    is_sure: bool,
}

/// Why a leader is to be asked again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotNow {
    /// [`crate::Input::PagesRead`] follows, unless its state is damaged.
    Reading,
    /// Its generation may have been replaced, it may lack a commit, or it has no room or no quorum.
    Busy,
}

/// That a node still led at some time. It comes with all that a [`Feeder`] reads, which must not leave the node
/// until [`Feeder::confirm`] has upheld this: see [`super::reads`].
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Claim {
    ballot: Ballot,
    since: Instant,
}

impl Claim {
    /// One that is upheld only if both would be. A node's ballots only rise, so an earlier one that differs is lost.
    pub fn and(self, later: Self) -> Self {
        Self { since: self.since.max(later.since), ..self }
    }
}

/// What has become of a [`Claim`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// What was read may be given out.
    Upheld,
    /// [`Effect::Confirmed`] follows if all goes well.
    Pending,
    /// What was read must be dropped.
    Lost,
}

impl<'a> Feeder<'a> {
    pub(crate) fn new(leading: &'a mut Leading, core: &'a mut Core, view: View) -> Self {
        Self { is_sure: leading.is_sure(core, view), leading, core }
    }

    /// Asks a quorum, unless one has answered since the claim's time.
    pub fn confirm(&mut self, Claim { ballot, since }: Claim, env: &mut Env) -> Standing {
        let are_writes_done = self.leading.writes.is_empty();
        if ballot != self.core.leader().ballot() || !self.is_sure || self.is_stuck() {
            Standing::Lost
        } else if self.leading.reads.has_led_since((since, are_writes_done), self.core, env) {
            Standing::Upheld
        } else {
            Standing::Pending
        }
    }

    fn is_stuck(&self) -> bool {
        self.leading.placement.stuck_since().is_some()
    }

    /// For what is about to be read.
    fn claim(&mut self, since: Instant, env: &mut Env) -> Result<Claim, NotNow> {
        let may_read = self.is_sure && self.core.is_current() && !self.is_stuck();
        let claim = Claim { ballot: self.core.leader().ballot(), since };
        // Pages that have arrived are dropped unless they are asked for again, so its own reads must not keep it out.
        let is_admitted = may_read && (env.disk().is_waiting() || residency::admit(self.core, env));
        is_admitted.then_some(claim).ok_or(NotNow::Busy)
    }

    /// Its edition and its name.
    pub fn party(&self) -> Party {
        let descriptor = self.core.descriptor();
        Party {
            keyspace: descriptor.keyspace.into(),
            name: Bytes::copy_from_slice(descriptor.name),
        }
    }

    /// See [`State::stretch`]. It is for a poll that came at `asked_at`. It `follows_loss` if the partition
    /// of this name in an earlier edition was lost.
    pub fn stretch(
        &mut self,
        reader: (GroupId, Option<&Position>),
        (asked_at, follows_loss): (Instant, bool),
        env: &mut Env,
    ) -> Result<Option<(Stretch, Claim)>, NotNow> {
        let claim = self.claim(asked_at, env)?;
        let (content, replica) = self.core.content_mut();
        if !content
            .preload(replica, env, |state, _, pages| state.preload_for_stretch(reader, pages))
        {
            return Err(NotNow::Reading);
        }
        let stretch = self.core.with_state(env, |state, pages| state.stretch(reader, pages));
        residency::give_back_if_crowded(self.core, env);
        let Some(mut stretch) = stretch.ok_or(NotNow::Reading)? else { return Ok(None) };
        // A trail needs no gap: it knows how far it had come, and that the restore has no version before it.
        if ((self.was_lost() || follows_loss) && self.is_new_to(reader) && !stretch.is_empty())
            && !is_recorders(&env.view().catalog().feeds, reader.0)
        {
            stretch.begin_with_loss(self.core.descriptor().version);
            follows_loss.then(|| stretch.owe_keys());
        }
        Ok(Some((stretch, claim)))
    }

    /// See [`State::timers`]. A poll waits for long, and a timer may have been cancelled meanwhile, so the claim is for now.
    pub fn timers(&mut self, search: Search, env: &mut Env) -> Result<(Sight, Claim), NotNow> {
        let claim = self.claim(env.now(), env)?;
        let (content, replica) = self.core.content_mut();
        if !content.preload(replica, env, |state, _, pages| state.preload_for_timers(search, pages))
        {
            return Err(NotNow::Reading);
        }
        let sight = self.core.with_state(env, |state, pages| state.timers(search, pages));
        residency::give_back_if_crowded(self.core, env);
        Ok((sight.ok_or(NotNow::Reading)?.ok_or(NotNow::Busy)?, claim))
    }

    /// Whether the group may have acknowledged nothing of this generation.
    pub fn is_new_to(&self, reader: (GroupId, Option<&Position>)) -> bool {
        let position = self.core.content().cached().and_then(|it| it.feed_position(reader));
        position.is_none_or(|it| it.point <= self.core.descriptor().version.into())
    }

    /// Whether this generation took the place of one that was lost.
    pub fn was_lost(&self) -> bool {
        self.core.descriptor().lost_with.is_some()
    }

    /// Puts the groups' positions in the log, with the catalog's terms. An [`Effect::Backlog`] follows its commit.
    pub fn record(&mut self, update: Update, env: &mut Env) -> Result<(), NotNow> {
        if !self.is_sure || !self.core.leader().has_room(&env.limits().log) {
            return Err(NotNow::Busy);
        }
        let catalog = env.view().catalog();
        let terms = match catalog.feed(self.core.descriptor().keyspace) {
            Some((feed, _)) => feed.terms(),
            None => Terms { revision: catalog.version, ..Terms::default() },
        };
        propose(Update { terms, ..update }, self.core, env);
        Ok(())
    }
}

/// What must come before a write to this partition, if anything.
#[inline]
pub(super) fn terms_for(edition: &str, name: &[u8], core: &Core, env: &Env) -> Option<Vec<u8>> {
    let (feed, _) = env.view().catalog().feed(edition)?;
    let is_behind = core.content().cached().and_then(State::feed_revision) < Some(feed.revision);
    (is_behind && !is_registry(name)).then(|| Command::encode_terms(feed.terms(), 0))
}

/// Whether a write must wait until a quorum follows the creator of an issued name. Until then nobody would know to
/// replace a creator that froze, so only the write that asked for the name is sure to be older than a feed that it lacks.
#[inline]
pub(super) fn awaits_birth(id: RequestId, core: &Core) -> bool {
    let (leader, floor) = (|| core.leader(), || core.intents().floor());
    core.log().commit() == Slot(0)
        && (leader().ballot() == floor().ballot && is_birth(floor()) && !leader().is_followed())
        && core.descriptor().issued_name().is_some_and(|name| name.id != id)
}

/// The entry for a command of the leader's own. Any that has a clock may expire something, and a note may have a pin.
pub(super) fn encode_own(command: &Command, core: &Core, env: &Env) -> Bytes {
    let catalog = env.view().catalog();
    let address = (!catalog.feeds.is_empty()).then(|| core.descriptor());
    let terms = address.and_then(|it| match command {
        Command::Write { .. } | Command::Tick(_) | Command::Lapse(_) | Command::Retire(_) => {
            terms_for(it.keyspace, it.name, core, env)
        }
        Command::Annotate { note, .. } if !is_registry(it.name) => {
            let is_same =
                core.content().cached().is_some_and(|it| pin_in(it.note()) == pin_in(note));
            let (feed, _) = catalog.feed(it.keyspace).filter(|_| !is_same)?;
            Some(Command::encode_terms(feed.terms(), env.view().agreed_ms()))
        }
        _ => None,
    });
    terms.map_or_else(|| command.encode(), |it| [&it[..], &command.encode()].concat().into())
}

/// The lead has passed to this node, which has yet to see the state.
pub(super) fn begin(is_handed_over: bool, core: &Core, env: &mut Env) {
    env.push(Effect::Timers(None));
    if is_fed(core, env) {
        env.push(Effect::UnseenBacklog { is_handed_over });
    }
}

/// The state has been seen for the first time.
pub(super) fn report_first(core: &mut Core, env: &mut Env) {
    report_timers(core, env);
    if let Some(state) =
        core.content().cached().filter(|it| it.feed_revision().is_some() || is_fed(core, env))
    {
        env.push(Effect::Backlog(state.backlog()));
    }
}

/// The state has changed.
#[inline]
pub(super) fn report(core: &mut Core, env: &mut Env) {
    if core.content().cached().is_some_and(State::has_timer_news) {
        report_timers(core, env);
    }
    if let Some(state) = core.content().cached().filter(|it| it.feed_revision().is_some()) {
        env.push(Effect::Backlog(state.backlog()));
    }
}

#[cold]
fn report_timers(core: &mut Core, env: &mut Env) {
    let has_any = core.with_state(env, |state, pages| state.take_timer_news(pages)).flatten();
    env.push(Effect::Timers(has_any));
}

fn is_fed(core: &Core, env: &Env) -> bool {
    let catalog = env.view().catalog();
    !catalog.feeds.is_empty() && catalog.feed(core.descriptor().keyspace).is_some()
}

/// Says whether the group has yet to acknowledge anything, as far as the log knows, or may have more to come.
pub(super) fn tell_successor(group: GroupId, core: &mut Core, env: &mut Env) -> Option<Answer> {
    let is_read = core.with_state(env, |state, _| {
        let last = state.backlog().map(|it| Position::at(it.last));
        let is_read = state.feed_position((group, None)).is_none_or(|it| Some(it) >= last);
        Ok(is_read && (state.is_sealed() || state.is_finished()))
    })?;
    Some(Answer::Fed(Box::new(Batch { waiting: Some(u32::from(!is_read)), ..Batch::default() })))
}

/// The lead has ended.
pub(super) fn end(env: &mut Env) {
    env.push(Effect::Timers(Some(false)));
    if !env.view().catalog().feeds.is_empty() {
        env.push(Effect::Backlog(None));
    }
}

fn propose(update: Update, core: &mut Core, env: &mut Env) {
    core.replica_mut().propose(Command::Feed(update).encode().into());
    env.push(Effect::Flush);
}
