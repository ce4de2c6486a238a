//! Which generation of a name may serve: creation, confirmation, cancellation and deletion.
//!
//! **The rule: a leader proposes and answers nothing until it knows that the directory has held a
//! leader's entry of its generation, and a creation is cancelled only while the directory has not.**
//!
//! A name has one [`Entry`] in the directory, and each change to it is a conditional [`Update`]:
//!
//! ```text
//!            create                 publish                   retire
//! free ──────────────▶ first floor ─────────▶ leader's entry ────────▶ tombstone (free again)
//!  ▲                        │
//!  └── tombstone ◀──────────┘ cancel
//! ```
//!
//! Every update raises the entry's [rank](Entry::rank), so one that arrives late or twice changes
//! nothing. Of several creators of one generation, one succeeds. The first entry that a leader publishes
//! *confirms* the creation. The directory's log puts that and a cancellation in order, and the later one fails. So
//! a cancelled generation has no past, whatever has become of its disks. A confirmed generation ends
//! only after its state is frozen, or when an operator writes it off: behind a fence, or once the disks
//! that any leader would need are gone.
//!
//! The first generation of a name that the cluster issues has a shorter rule, in [`crate::issued`].
//!
//! This module decides what is safe. Its callers decide only when to try and where to put the members.
//! `tests/creation` checks it against every order of messages.

use bytes::Bytes;
use edgeward_paxos::{Ballot, Configuration, Floor, Member, PartitionId, Slot};
use edgeward_store::limits::MAX_ID_LEAD_MS;
use edgeward_store::{
    Action, Body, Compare, Condition, Finding, Found, Level, Rejection, RequestId, Stage, State,
    Test, Transaction, Version, Write, Written,
};
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::birth_record;
use crate::issued::{IssuedName, is_registry};
use crate::name_index::{self, EPITAPHS};
use crate::shares::{Claim, Player, RESERVED_FROM_EPITAPHS_BYTES, Shortage, shortage};
use crate::{
    Address, Answer, Descriptor, Failure, Hint, SYSTEM_KEYSPACE, is_directory_tombstone, marker,
};

/// An entry starts with its rank in big-endian, so that a condition can compare two.
const BALLOT_BYTES: usize = 18;
/// The place of a [`Claim`]'s first condition in a write.
const CLAIMED_FROM: usize = 2;

/// What the directory holds for one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    floor: Floor,
    leader: NodeId,
    created_ms: Option<u64>,
}

impl Entry {
    /// The key of a partition's entry in its directory partition.
    pub fn key(id: PartitionId) -> Bytes {
        Bytes::copy_from_slice(&id.to_bytes())
    }

    /// Whether this key of a directory partition holds an [`Epitaph`].
    pub fn is_epitaph_key(key: &[u8]) -> bool {
        key.starts_with(EPITAPHS) && key.len() > size_of::<PartitionId>()
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let entry: Self = crate::decode(value.get(BALLOT_BYTES..)?).ok()?;
        Descriptor::decode(&entry.floor.descriptor).is_some().then_some(entry)
    }

    /// The entry that a lookup found, if there is one.
    pub fn from_found(found: Found) -> Option<Self> {
        let Finding::Item(item) = found.finding else { return None };
        Self::decode(&item?.value)
    }

    /// The first floor that a write would list, if it is that of [`Update::create`] or [`Update::issue`].
    pub fn created_by(body: &Body) -> Option<Self> {
        let Ok(Write::Transaction(it)) = body.decode() else { return None };
        let (Condition { key: tested, test }, Action::Put { key, value, .. }) =
            (it.conditions.first()?, it.actions.first()?)
        else {
            return None;
        };
        let is_entry = key == tested && key.len() == size_of::<PartitionId>();
        let entry = is_entry.then(|| Self::decode(value))??;
        (entry.created_ms.is_some() || *test == Test::Absent && entry.is_first()).then_some(entry)
    }

    pub fn floor(&self) -> &Floor {
        &self.floor
    }

    pub fn into_floor(self) -> Floor {
        self.floor
    }

    /// Who led, or for a first floor, who should.
    pub fn leader(&self) -> NodeId {
        self.leader
    }

    /// For a creation that has yet to be confirmed, when it began by the agreed clock.
    pub fn created_ms(&self) -> Option<u64> {
        self.created_ms
    }

    /// Whether the floor's members may not have heard of the partition.
    pub fn is_first(&self) -> bool {
        self.created_ms.is_some() || is_birth(&self.floor)
    }

    /// The order of a name's entries. This is the floor's ballot, except that a leader's entry outranks
    /// the creator's even if both have the first floor. So a leader can confirm before it has collected.
    pub fn rank(&self) -> Ballot {
        let is_published = self.created_ms.is_none() && self.leader != NodeId::NOBODY;
        if is_published { published_rank(self.floor.ballot) } else { self.floor.ballot }
    }

    /// What it means that a registry lacks an issued name: its first generation has ended. That says
    /// nothing of a later one, which a restore may have begun since the registry was asked.
    pub fn of_finished(address: &Address) -> Self {
        Self::tombstone(Ballot::origin(0), &Descriptor::new(address))
    }

    /// The entry that a node's record shows to be true, for a directory that has lost its own.
    pub fn of_record(floor: Floor) -> Self {
        let first = floor.configuration.members()[0];
        let has_led = floor.configuration.holds_data(floor.ballot.candidate);
        let leader = if has_led { floor.ballot.candidate } else { first }.node;
        Self { floor, leader, created_ms: None }
    }

    pub fn hint(&self) -> Hint {
        let (ballot, configuration) = (self.floor.ballot, self.floor.configuration.clone());
        Hint { ballot, leader: Some(self.leader), configuration, fresh: true }
    }

    /// The directory tombstone that follows the generation of `ballot`.
    pub fn tombstone(ballot: Ballot, next: &Descriptor<'_>) -> Self {
        let floor = Floor {
            ballot: Ballot::origin(ballot.generation + 1),
            configuration: Configuration::new(vec![vec![Member::founding(NodeId::NOBODY)]]),
            leftovers: [].into(),
            descriptor: next.encode(),
            ancestry: Default::default(),
        };
        Self { floor, leader: NodeId::NOBODY, created_ms: None }
    }

    /// The tombstone of a generation that ends in `state`. It keeps no results.
    fn after(floor: &Floor, state: &State) -> Self {
        let mut retention = state.retention().clone();
        retention.forget_before(u64::MAX);
        let next = Descriptor {
            version: state.version(),
            retention,
            lost_with: None,
            restore_marks: state.restore_marks(),
            restore_time: state.restore_time(),
            trade_sum: state.trades().map(|it| it.sum),
            is_tentative: false,
            ..Descriptor::of(floor)
        };
        let bears_ancestry = state.level() >= Level::FIFTH;
        Self::tombstone(floor.ballot, &next).following(Some(floor).filter(|_| bears_ancestry))
    }

    /// The same entry, with what the `last` floor of an earlier generation hands down.
    fn following(mut self, last: Option<&Floor>) -> Self {
        self.floor.ancestry =
            last.map(|it| it.ancestry.bequest(self.floor.ballot)).unwrap_or_default();
        self
    }

    /// The value that the directory holds.
    pub fn encode(&self) -> Bytes {
        let bytes = sortable(self.rank());
        postcard::to_extend(self, bytes).expect("writing to memory cannot fail").into()
    }
}

/// The write that keeps the tombstone of a finished issued name in the directory, where it outlasts the name's
/// disks and its registry, until its lifetime is surely over. Only the recovery from a loss reads it.
pub struct Epitaph {
    /// Of the state that it was made from.
    pub version: Version,
    /// It fails while the directory is nearly full, and the name must then stay listed.
    pub body: Body,
}

impl Epitaph {
    /// If a restore has revived the `state`, the write deletes the earlier epitaphs of its generation instead.
    /// Each version has its own key, so that a write which comes late undoes no later end.
    pub fn new(floor: &Floor, state: &State, surely_past_ms: u64) -> Self {
        let (descriptor, entry) = (Descriptor::of(floor), Entry::after(floor, state));
        let name = descriptor.issued_name().expect("only an issued name has one");
        let (id, version) = (descriptor.address().id(), state.version());
        let generation = entry.floor.ballot.generation.to_be_bytes();
        let key =
            |at: u64| [EPITAPHS, &id.to_bytes(), &generation, &at.to_be_bytes()].concat().into();
        let (conditions, action) = if state.is_finished() {
            let left_ms = name.ends_ms().saturating_sub(surely_past_ms).min(name.lifetime_ms);
            let ttl_ms = Some(left_ms.saturating_add(2 * MAX_ID_LEAD_MS));
            let room =
                Condition { key: Entry::key(id), test: Test::Room(RESERVED_FROM_EPITAPHS_BYTES) };
            (vec![room], Action::Put { key: key(version.0), value: entry.encode(), ttl_ms })
        } else {
            (vec![], Action::DeleteRange { start: key(0), end: Some(key(version.0)), limit: 0 })
        };
        let write = Write::Transaction(Transaction { conditions, actions: vec![action] });
        Self { version, body: Body::encode(&write).expect("an entry is within the limits") }
    }
}

/// A new entry, and the condition on which the directory may take it.
#[derive(Clone, Debug)]
pub struct Update {
    entry: Entry,
    test: Option<Test>,
    /// Whether the name is left with no entry, in place of this one.
    is_removal: bool,
    /// If it adds an entry for a player.
    claim: Option<Claim>,
}

impl Update {
    /// Begins the generation after `tombstone`, or a name's first, unless that one has begun already.
    /// The creator may give the floor to the members only if this [`took_effect`].
    pub fn create(
        address: &Address,
        tombstone: Option<&Floor>,
        (leader, configuration): (NodeId, Configuration),
        keep_changes_until_ms: u64,
        now_ms: u64,
    ) -> Self {
        assert!(tombstone.is_none_or(|it| is_directory_tombstone(&it.configuration)));
        let (generation, before) = match tombstone {
            Some(floor) => (floor.ballot.generation + 1, Descriptor::of(floor)),
            None if IssuedName::parse(address.name()).is_none() => (0, Descriptor::new(address)),
            // A restore of an issued name, which may have had a generation that left no entry.
            None => {
                let version = version_after_loss(now_ms);
                (generation_after_loss(now_ms), Descriptor { version, ..Descriptor::new(address) })
            }
        };
        let ballot = Ballot::origin(generation);
        let descriptor = Descriptor {
            keep_changes_until_ms,
            is_abandoned: false,
            is_tentative: false,
            ..before
        }
        .encode();
        let floor = Floor {
            ballot,
            configuration,
            leftovers: [].into(),
            descriptor,
            ancestry: Default::default(),
        };
        let test = if tombstone.is_some() { is_below(ballot) } else { Test::Absent };
        Self::put(
            Entry { floor, leader, created_ms: Some(now_ms) }.following(tombstone),
            Some(test),
        )
    }

    /// Begins an issued name, led by that run of `leader` from the start. The floor may be given to the members
    /// only if this [`took_effect`].
    pub fn issue(
        address: &Address,
        (leader, run): (Member, u32),
        configuration: Configuration,
        keep_changes_until_ms: u64,
    ) -> Self {
        assert!(configuration.holds_data(leader), "a leader must hold data");
        let ballot = Ballot { round: 1, candidate: leader, run, ..Ballot::origin(0) };
        let descriptor = Descriptor { keep_changes_until_ms, ..Descriptor::new(address) }.encode();
        let floor = Floor {
            ballot,
            configuration,
            leftovers: [].into(),
            descriptor,
            ancestry: Default::default(),
        };
        Self::put(Entry { floor, leader: leader.node, created_ms: None }, Some(Test::Absent))
    }

    /// Lists a leader's floor, unless the directory has a later one. If it [`took_effect`], the
    /// creation is confirmed.
    pub fn publish(floor: &Floor, leader: NodeId) -> Self {
        // The floor goes with its leftovers, or a member that learned it would take them for told.
        let entry = Entry { floor: floor.clone(), leader, created_ms: None };
        // The directory's own partitions have no entry until they first move. An old hint may then
        // overwrite a newer one, which costs a redirect until the next is published.
        let is_system = Descriptor::of(floor).keyspace == SYSTEM_KEYSPACE;
        let test = (!is_system).then(|| Test::Value(Compare::Less, entry.encode()));
        Self::put(entry, test)
    }

    /// Ends the creation whose first floor was read, unless it has been confirmed meanwhile. This is
    /// safe at any time. The tombstone lists the members as leftovers, since they must be told.
    pub fn cancel(first: &Entry) -> Self {
        let ballot = first.floor.ballot;
        assert!(first.created_ms.is_some() && ballot.round == 0, "only a creation is cancelled");
        let mut entry =
            Entry::tombstone(ballot, &Descriptor::of(&first.floor)).following(Some(&first.floor));
        entry.floor.leftovers = first.floor.configuration.members().into();
        Self::put(entry, Some(is_below(published_rank(ballot))))
    }

    /// Makes every later generation of a free name refuse `id`. It is a creation and its cancellation in one
    /// step, for a name whose keyspace can place no partition.
    pub fn fence(address: &Address, tombstone: Option<&Floor>, id: RequestId, now_ms: u64) -> Self {
        let ballot = Ballot::origin(tombstone.map_or(0, |it| it.ballot.generation + 1));
        let mut next = tombstone.map_or_else(|| Descriptor::new(address), Descriptor::of);
        next.retention.refuse(id.issued_ms()..id.issued_ms() + 1, now_ms);
        let test = if tombstone.is_some() { is_below(ballot) } else { Test::Absent };
        Self::put(Entry::tombstone(ballot, &next).following(tombstone), Some(test))
    }

    /// Ends the generation of `floor`, if its `state` is frozen. Before that, a leader that is cut off
    /// could go on serving. Every leader that finds the state frozen makes the same tombstone.
    pub fn retire(floor: &Floor, state: &State) -> Option<Self> {
        (state.stage() == Stage::Retired).then(|| {
            let entry = Entry::after(floor, state);
            // The mark must outlast the name, or its restore would bring it back if it were run again.
            let is_removal = is_issued_generation(floor) && state.restore_marks().is_empty();
            Self { test: Some(is_below(entry.floor.ballot)), entry, is_removal, claim: None }
        })
    }

    /// Ends the generation of `ballot` without its consent, unless the entry has changed since it had
    /// `entry_version`. This is safe only if a fence stops that generation's leaders, or it can have none.
    pub fn write_off(ballot: Ballot, entry_version: Version, next: &Descriptor<'_>) -> Self {
        let test = Test::Version(Compare::Equal, entry_version);
        Self::put(Entry::tombstone(ballot, next), Some(test))
    }

    /// The same creation, of a partition that [is tentative](Descriptor::is_tentative).
    pub fn tentative(mut self) -> Self {
        let descriptor = Descriptor { is_tentative: true, ..Descriptor::of(&self.entry.floor) };
        self.entry.floor.descriptor = descriptor.encode();
        self
    }

    /// The same creation, in an edition whose directory knows nothing of the versions up to `least`. It begins above
    /// those, and from level 4 on with a [sum that allows for their trades](Descriptor::trade_sum_after).
    pub fn not_below(mut self, least: Version, level: Level) -> Self {
        let before = Descriptor::of(&self.entry.floor);
        if least > Version(0) {
            let sum = (level >= Level::FOURTH).then(|| before.trade_sum_after(least));
            let (version, trade_sum) = (before.version.max(least), sum.or(before.trade_sum));
            self.entry.floor.descriptor = Descriptor { version, trade_sum, ..before }.encode();
        }
        self
    }

    /// The same creation, within a player's share.
    pub fn claimed_by(self, claim: Claim) -> Self {
        assert!(self.test == Some(Test::Absent), "only a new entry takes room");
        Self { claim: Some(claim), ..self }
    }

    /// If the directory's `answer` refuses the player who asked, who that is and why.
    pub fn refusal(&self, answer: &Answer) -> Option<(Player, Shortage)> {
        let (Answer::Written(put), Some(claim)) = (answer, &self.claim) else { return None };
        let at = (put.failed_condition? as usize).checked_sub(CLAIMED_FROM)?;
        (at < claim.conditions().count()).then(|| (claim.player(), claim.shortage(at)))
    }

    /// Which of the tests in [`Self::body_unless_watched`] has failed, if it had those.
    pub fn failed_marker(&self, put: &Written) -> Option<usize> {
        let at = put.failed_condition.filter(|_| !is_birth(&self.entry.floor))? as usize;
        let last = CLAIMED_FROM + self.claim.as_ref().map_or(0, |it| it.conditions().count());
        [1, last].iter().position(|it| *it == at)
    }

    /// The ID under which it must be sent. Only a birth needs one that is remembered.
    pub fn request_id(&self) -> RequestId {
        let is_birth = self.test == Some(Test::Absent) && is_birth(&self.entry.floor);
        let name = Descriptor::of(&self.entry.floor).issued_name().filter(|_| is_birth);
        name.map_or(RequestId::REPEATABLE, |name| name.id)
    }

    pub fn rank(&self) -> Ballot {
        self.entry.rank()
    }

    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    pub fn into_entry(self) -> Entry {
        self.entry
    }

    /// The write for the directory partition of `id`. A `further` condition comes after its own.
    pub fn body(&self, id: PartitionId, further: Option<Condition>) -> Body {
        self.body_with(id, (further, None), None)
    }

    /// The write of a creation, with its tests of the name's two watch markers.
    pub fn body_unless_watched(&self, id: PartitionId, tests: Option<[Condition; 2]>) -> Body {
        let (further, last) = tests.map(Into::into).unzip();
        self.body_with(id, (further, last), None)
    }

    fn body_with(
        &self,
        id: PartitionId,
        (further, last): (Option<Condition>, Option<Condition>),
        first_write: Option<&Body>,
    ) -> Body {
        let own = self.test.clone().map(|test| Condition { key: Entry::key(id), test });
        // A claim's conditions keep their places, whether or not there is a further one.
        let further = further.or_else(|| own.clone().filter(|_| self.claim.is_some()));
        let claimed = self.claim.iter().flat_map(Claim::conditions);
        let action = match self.is_removal {
            true => Action::Delete { key: Entry::key(id) },
            false => Action::Put { key: Entry::key(id), value: self.entry.encode(), ttl_ms: None },
        };
        let is_new = self.entry.created_ms.is_some() || self.test == Some(Test::Absent);
        let created = is_new.then(|| Descriptor::of(&self.entry.floor));
        // A registry that was lost is rebuilt with its edition's marker.
        let must_be_open = |it: &&Descriptor| {
            self.entry.is_first() && !(it.lost_with.is_some() && is_registry(it.name))
        };
        let open = created.as_ref().filter(must_be_open).map(|it| marker::is_absent(it.keyspace));
        let conditions = own.into_iter().chain(further).chain(claimed).chain(last).chain(open);
        let conditions = conditions.collect();
        let born = created.as_ref().filter(|_| is_birth(&self.entry.floor));
        let record = born
            .and_then(Descriptor::issued_name)
            .map(|it| birth_record::of_birth(&it, first_write));
        let chosen = created.filter(|it| it.issued_name().is_none());
        let actions = [action].into_iter().chain(self.claim.as_ref().map(Claim::receipt));
        let actions = actions.chain(chosen.map(|it| name_index::put(&it.address())));
        let actions = actions.chain(record.into_iter().flatten()).collect();
        let write = Write::Transaction(Transaction { conditions, actions });
        Body::encode(&write).expect("an entry is within the limits")
    }

    /// The write for the registry, which must know a retry for one whatever token it comes with. It
    /// fails if the call has been given the name that it would have had with the other kind of token.
    pub fn birth_body(&self, address: &Address, first_write: &Body) -> Body {
        let sender = first_write.sender();
        let other = IssuedName::parse(address.name()).zip(sender).map(|(name, sender)| {
            let name = IssuedName { id: sender.other_id, ..name }.encode();
            let key = Entry::key(Address::new(address.keyspace().clone(), name).id());
            Condition { key, test: Test::Absent }
        });
        let mut body = self.body_with(address.id(), (other, None), Some(first_write));
        body.set_sender(sender);
        body
    }

    fn put(entry: Entry, test: Option<Test>) -> Self {
        Self { entry, test, is_removal: false, claim: None }
    }
}

/// Where versions begin when nobody knows the last that a client saw. No partition makes a million
/// versions a second, so none has outrun the count of microseconds, even if it began there.
pub fn version_after_loss(unix_ms: u64) -> Version {
    Version(unix_ms.saturating_mul(1000))
}

/// Whether a name that once began at `first` may have come to `later` by [`version_after_loss`]. No cluster is from
/// before 2004, and none loses a name twice in a second.
pub fn may_span_loss(first: Version, later: Version) -> bool {
    later >= version_after_loss(1 << 40) && later.0 >= first.0 + version_after_loss(1000).0
}

/// Where generations begin when nobody knows the last that a name had. They are counted in seconds
/// from then on, and no name has one a second.
pub fn generation_after_loss(unix_ms: u64) -> u32 {
    (unix_ms / 1000).clamp(2, 0xf000_0000) as u32
}

/// Whether the directory's answer to an [`Update`] shows that it has held the update's entry.
pub fn took_effect(answer: &Answer) -> bool {
    matches!(answer, Answer::Written(put) if put.failed_condition.is_none())
}

/// If the result that a registry remembers of a birth is that it had no room for it, the caller's error.
pub fn birth_refusal(result: &Result<Written, Rejection>) -> Option<Failure> {
    match result {
        Ok(put) => {
            let at = (put.failed_condition? as usize).checked_sub(CLAIMED_FROM)?;
            Some(Failure::NoName(shortage(at, true)))
        }
        Err(full @ Rejection::PartitionFull { .. }) => Some(Failure::Rejected(full.clone())),
        Err(_) => None,
    }
}

/// Whether a leader knows that its generation can no longer be cancelled. It is not saved, and every
/// new leader must find out again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Confirmation {
    is_known: bool,
}

impl Confirmation {
    /// Nothing cancels the system's partitions, or the first generation of an issued name.
    pub fn new(floor: &Floor) -> Self {
        let is_system = Descriptor::of(floor).keyspace == SYSTEM_KEYSPACE;
        Self { is_known: is_system || is_issued_generation(floor) }
    }

    /// Until this holds, the leader must neither propose nor answer.
    #[inline]
    pub fn is_known(self) -> bool {
        self.is_known
    }

    /// The leader has inherited the log up to `last`. Whoever proposed a slot knew of the
    /// confirmation, so later leaders need no directory.
    pub fn on_inherited(&mut self, last: Slot) {
        self.is_known |= last > Slot(0);
    }

    /// The directory has held an entry with the rank `listed`, and the leader's generation is
    /// `generation`. Returns whether the leader has only now learned of the confirmation.
    pub fn on_listed(&mut self, listed: Ballot, generation: u32) -> bool {
        let is_published = listed.generation == generation && listed > Ballot::origin(generation);
        let confirms = !self.is_known && is_published;
        self.is_known |= confirms;
        confirms
    }
}

/// Whether this is an issued name's first floor. No ballot below it leads, so the member that it names
/// needs no election.
pub fn is_birth(floor: &Floor) -> bool {
    (floor.ballot.round, floor.ballot.hop) == (1, 0) && is_issued_generation(floor)
}

/// Whether this floor says no more than a registry that lacks the name: that it has finished.
pub fn is_spent(floor: &Floor) -> bool {
    let descriptor = Descriptor::of(floor);
    is_directory_tombstone(&floor.configuration)
        && descriptor.restore_marks.is_empty()
        && descriptor.lost_with.is_none()
        && descriptor.issued_name().is_some()
}

/// No leader has the ballot that follows a first floor's, so it is free for use as a rank.
fn published_rank(floor: Ballot) -> Ballot {
    floor.max(Ballot::origin(floor.generation).next_hop())
}

/// Whether it is of an issued name that has neither finished nor been restored.
pub fn is_issued_generation(floor: &Floor) -> bool {
    floor.ballot.generation == 0 && Descriptor::of(floor).issued_name().is_some()
}

/// Holds for an entry with a lower ballot. One with the same ballot is longer, and so is not less.
fn is_below(ballot: Ballot) -> Test {
    Test::Value(Compare::Less, sortable(ballot).into())
}

fn sortable(Ballot { generation, round, candidate, hop, .. }: Ballot) -> Vec<u8> {
    let mut bytes = [generation.to_be_bytes(), round.to_be_bytes()].concat();
    bytes.extend(candidate.node.0.to_be_bytes());
    bytes.extend([candidate.incarnation.0.to_be_bytes(), hop.to_be_bytes()].concat());
    bytes
}
