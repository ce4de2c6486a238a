//! One issued name: its registry, the messages about it, and each node's record of it.
//!
//! The shipped code makes every update and every floor, and the real store evaluates the registry's
//! conditions, remembers its request IDs and applies the partition's log. Paxos has models of its own,
//! so here a commit is one step: it reads the longest log on a quorum, and extends it on that quorum.
//!
//! A message stays in the network for good, so it may arrive at any time, any number of times, or
//! never. That covers a creator that dies at any step, a zone that is dark or cut off, and a node that
//! is away. No step looks at a clock: a node may forget a finished name whenever it likes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Configuration, Floor, Member};
use edgeward_schema::creation::{Entry, Update, took_effect};
use edgeward_schema::issued::{Forgotten, IssuedName};
use edgeward_schema::{Address, Answer, Descriptor, is_directory_tombstone};
use edgeward_store::{
    Action, Body, Clock, Command, Finding, MemoryPages, Read, Rejection, Replaces, RequestId,
    Restore, Retention, State, Summary, Transaction, Version, Write, Written,
};
use edgeward_topology::NodeId;

pub(crate) const NODES: u16 = 4;
const NOW_MS: u64 = 1_000_000_000;
const RESULT_TTL_MS: u64 = 100;
/// The first generation's log is the caller's transaction, a deletion, and the command that freezes it.
const FROZEN: u8 = 3;

static NAME: LazyLock<IssuedName> = LazyLock::new(|| IssuedName {
    prefix: b"match",
    zone: "lisbon",
    lifetime_ms: 60_000,
    id: RequestId::new(NOW_MS, 1),
});
static ADDRESS: LazyLock<Address> = LazyLock::new(|| Address::new("local".into(), NAME.encode()));
/// The floors in the order of [`Place::ALL`].
static FLOORS: LazyLock<[Floor; 6]> = LazyLock::new(|| Place::ALL.map(Place::make_floor));

/// How far a model goes, and what it gets wrong on purpose.
pub(crate) struct Rules {
    pub(crate) may_move: bool,
    pub(crate) may_restore: bool,
    pub(crate) mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mistake {
    IssuingUnderFreshId,
    TrustingRefusedPut,
    ForgettingWithoutTrace,
    ForgettingAfterMove,
    RecallingUnlisted,
    RemovingBeforeFrozen,
    FinishingByClock,
    RemovingUnconditionally,
    EndingOwnGeneration,
    PublishingUnconditionally,
    NeverInquiring,
}

/// Names a floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Place {
    /// As one of two attempts at the same request would begin it.
    Born(u16),
    Moved,
    Finished,
    Restored,
    /// What only a mistake makes: the end of the restored generation.
    RestoreEnded,
}

/// A write to the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Put {
    Issue(u16),
    Publish,
    Remove,
    Restore,
    /// Makes the registry forget the results of all requests so far.
    ExpireResults,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Put(Put),
    /// The members of a floor commit the next slot, all but the one at `without`.
    Commit {
        at: Place,
        without: usize,
    },
    /// The same members hand the partition to a configuration with a new node.
    Move {
        at: Place,
        without: usize,
    },
    /// A floor reaches a node that has a record.
    Learn(u16, Place),
    /// A node gets the registry's answer, however old, that it lacked the name.
    HearOfAbsence(u16),
    Forget(u16),
    /// A node with no record forgets other names, and its set takes in this one too.
    ForgetOthers(u16),
    /// A node that may have forgotten the name asks the registry, and takes up the floor that it lists.
    Recall(u16),
    /// A caller asks a node that knows no leader.
    Ask,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    floor: Place,
    slots: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    record: Option<Record>,
    forgotten: Forgotten,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct World {
    /// The writes that have changed the registry's entry or what it remembers of the caller's ID.
    registry: Vec<Put>,
    nodes: [Node; NODES as usize],
    /// The floors that may be given to nodes.
    floors: BTreeSet<Place>,
    /// How many slots the first generation has acknowledged.
    acknowledged: u8,
    is_restored: bool,
    /// Whether the registry has lacked the name at a time when some node had a record to ask about.
    was_absent: bool,
    was_told_finished: bool,
    has_broken_order: bool,
    has_outlived_finish: bool,
}

impl Place {
    const ALL: [Self; 6] = [
        Self::Born(0),
        Self::Born(1),
        Self::Moved,
        Self::Finished,
        Self::Restored,
        Self::RestoreEnded,
    ];

    fn floor(self) -> &'static Floor {
        &FLOORS[Self::ALL.iter().position(|it| *it == self).unwrap()]
    }

    fn make_floor(self) -> Floor {
        let first = || update(Put::Issue(0)).into_entry().into_floor();
        match self {
            Self::Born(creator) => update(Put::Issue(creator)).into_entry().into_floor(),
            Self::Moved => {
                let ballot = Ballot { round: 2, ..first().ballot };
                Floor { ballot, configuration: configuration(1), ..first() }
            }
            Self::Finished => Entry::of_finished(&ADDRESS).into_floor(),
            Self::Restored => update(Put::Restore).into_entry().into_floor(),
            Self::RestoreEnded => Floor {
                ballot: Ballot::origin(
                    update(Put::Restore).into_entry().floor().ballot.generation + 1,
                ),
                ..Self::Finished.make_floor()
            },
        }
    }

    fn is_end(self) -> bool {
        is_directory_tombstone(&self.floor().configuration)
    }

    fn has_member(self, node: u16) -> bool {
        self.floor().configuration.members().contains(&member(node))
    }

    fn quorum(self, without: usize) -> Vec<u16> {
        let members = self.floor().configuration.members().iter().enumerate();
        members.filter(|(at, _)| *at != without).map(|(_, it)| it.node.0).collect()
    }
}

impl World {
    pub(crate) fn steps(&self, rules: &Rules, steps: &mut Vec<Step>) {
        let removes_from =
            if rules.mistake == Some(Mistake::RemovingBeforeFrozen) { 1 } else { FROZEN };
        let puts = [
            (Put::Issue(0), true),
            (Put::Issue(1), true),
            (Put::ExpireResults, true),
            (Put::Publish, self.floors.contains(&Place::Moved)),
            (Put::Remove, self.acknowledged >= removes_from),
            (Put::Restore, rules.may_restore),
        ];
        steps.extend(puts.into_iter().filter(|(_, is_sent)| *is_sent).map(|(it, _)| Step::Put(it)));
        for &at in &self.floors {
            steps.extend((0..NODES).map(|node| Step::Learn(node, at)));
            for without in (0..3).filter(|_| !at.is_end()) {
                steps.push(Step::Commit { at, without });
                if rules.may_move && matches!(at, Place::Born(_)) {
                    steps.push(Step::Move { at, without });
                }
            }
        }
        steps.extend((0..NODES).flat_map(|node| {
            [Step::HearOfAbsence, Step::Forget, Step::ForgetOthers, Step::Recall].map(|it| it(node))
        }));
        steps.push(Step::Ask);
    }

    /// `None` if the step is not possible, or changes nothing.
    pub(crate) fn after(&self, step: Step, rules: &Rules) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Put(put) => next.on_put(put, rules),
            Step::Commit { at, without } => next.commit(at, &at.quorum(without))?,
            Step::Move { at, without } => next.hand_off(at, without)?,
            Step::Learn(node, floor) => next.node(node).learn(node, floor),
            Step::HearOfAbsence(node) => next.hear_of_absence(node, rules)?,
            Step::Forget(node) => {
                let floor = next.node(node).record.take()?.floor;
                let is_careless = rules.mistake == Some(Mistake::ForgettingAfterMove);
                (floor.is_end() || is_careless && !floor.has_member(node)).then_some(())?;
                if rules.mistake != Some(Mistake::ForgettingWithoutTrace) {
                    next.node(node).forgotten.insert(&NAME);
                }
            }
            Step::ForgetOthers(node) if next.node(node).record.is_none() => {
                next.node(node).forgotten.insert(&NAME);
            }
            Step::Recall(node)
                if next.node(node).record.is_none()
                    && next.node(node).forgotten.contains(&NAME) =>
            {
                let is_careless = rules.mistake == Some(Mistake::RecallingUnlisted);
                let floor =
                    self.listed().or(self.floors.first().copied().filter(|_| is_careless))?;
                next.node(node).record = Some(Record { floor, slots: 0 });
            }
            Step::ForgetOthers(_) | Step::Recall(_) => return None,
            Step::Ask => {
                let by_clock = rules.mistake == Some(Mistake::FinishingByClock);
                next.was_told_finished |= self.acknowledged > 0 && (by_clock || !self.is_listed());
            }
        }
        next.was_absent |= !next.is_listed() && next.records() > 0;
        (next != *self).then_some(next)
    }

    pub(crate) fn births(&self) -> usize {
        self.floors.iter().filter(|it| matches!(it, Place::Born(_))).count()
    }

    pub(crate) fn has_broken_order(&self) -> bool {
        self.has_broken_order
    }

    pub(crate) fn has_outlived_finish(&self) -> bool {
        self.has_outlived_finish
    }

    pub(crate) fn is_restored(&self) -> bool {
        self.is_restored
    }

    pub(crate) fn has_begun_restore(&self) -> bool {
        self.floors.contains(&Place::Restored)
    }

    pub(crate) fn keeps_restore(&self) -> bool {
        let holds = |it: &&Node| it.record == Some(Record { floor: Place::Restored, slots: 1 });
        !self.is_restored || self.is_listed() && self.nodes.iter().filter(holds).count() >= 2
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.registry.contains(&Put::Remove)
    }

    pub(crate) fn is_listed(&self) -> bool {
        self.listed().is_some()
    }

    pub(crate) fn records(&self) -> usize {
        self.nodes.iter().filter(|node| node.record.is_some()).count()
    }

    pub(crate) fn has_data(&self) -> bool {
        self.nodes.iter().any(|node| node.record.is_some_and(|it| it.slots > 0))
    }

    fn listed(&self) -> Option<Place> {
        match self.registry.iter().rfind(|it| **it != Put::ExpireResults)? {
            Put::Issue(creator) => Some(Place::Born(*creator)),
            Put::Publish => Some(Place::Moved),
            Put::Restore => Some(Place::Restored),
            Put::Remove | Put::ExpireResults => None,
        }
    }

    fn on_put(&mut self, put: Put, rules: &Rules) {
        let (succeeded, has_changed) = evaluate(&self.registry, put, rules.mistake);
        // Only a mistake lets one write change the registry twice, and it could then go round for ever.
        if has_changed && self.registry.iter().filter(|it| **it == put).count() < 2 {
            self.registry.push(put);
        }
        let is_trusted = succeeded || rules.mistake == Some(Mistake::TrustingRefusedPut);
        self.floors.extend(match put {
            Put::Issue(creator) if is_trusted => Some(Place::Born(creator)),
            Put::Restore if succeeded => Some(Place::Restored),
            _ => None,
        });
    }

    /// Has these members promise in the floor `at`, and returns the longest of their logs.
    fn gather(&mut self, at: Place, quorum: &[u16]) -> Option<u8> {
        let promise = |id: &u16| {
            let node = self.node(*id);
            if node.record.is_none() && !node.forgotten.contains(&NAME) {
                node.record = Some(Record { floor: at, slots: 0 });
            }
            node.learn(*id, at);
            node.record.filter(|it| it.floor == at).map(|it| it.slots)
        };
        quorum.iter().map(promise).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    fn commit(&mut self, at: Place, quorum: &[u16]) -> Option<()> {
        let slots = self.gather(at, quorum)? + 1;
        if at == Place::Restored {
            (slots == 1).then_some(())?;
            assert_restores_only();
            self.is_restored = true;
        } else {
            (slots <= FROZEN).then_some(())?;
            self.has_broken_order |= slots != self.acknowledged + 1;
            self.has_outlived_finish |= self.was_told_finished;
            self.acknowledged = slots;
        }
        quorum.iter().for_each(|id| self.node(*id).record = Some(Record { floor: at, slots }));
        Some(())
    }

    /// The log is on a quorum of the new members before any old one learns of the new floor.
    fn hand_off(&mut self, at: Place, without: usize) -> Option<()> {
        let (old, new) = (at.quorum(without), Place::Moved.quorum(0));
        let slots = self.gather(at, &old).filter(|_| !self.floors.contains(&Place::Moved))?;
        self.gather(Place::Moved, &new)?;
        new.iter()
            .for_each(|id| self.node(*id).record = Some(Record { floor: Place::Moved, slots }));
        old.iter().for_each(|id| self.node(*id).learn(*id, Place::Moved));
        self.floors.insert(Place::Moved);
        Some(())
    }

    fn hear_of_absence(&mut self, node: u16, rules: &Rules) -> Option<()> {
        let record = self.node(node).record.filter(|_| self.was_absent)?;
        let ended = match rules.mistake {
            Some(Mistake::NeverInquiring) => return None,
            Some(Mistake::EndingOwnGeneration) if record.floor == Place::Restored => {
                Place::RestoreEnded
            }
            _ => Place::Finished,
        };
        self.node(node).learn(node, ended);
        self.floors.insert(ended);
        Some(())
    }

    fn node(&mut self, id: u16) -> &mut Node {
        &mut self.nodes[usize::from(id)]
    }
}

impl Node {
    /// Takes a higher floor, and keeps its log only if it is a member of it in the same generation.
    fn learn(&mut self, me: u16, floor: Place) {
        let (Some(record), new) = (&mut self.record, floor.floor().ballot) else { return };
        let old = record.floor.floor().ballot;
        if new > old {
            let keeps_log = floor.has_member(me) && new.generation == old.generation;
            *record = Record { floor, slots: if keeps_log { record.slots } else { 0 } };
        }
    }
}

fn member(node: u16) -> Member {
    Member::founding(NodeId(node))
}

fn configuration(first: u16) -> Configuration {
    Configuration::new(vec![(first..first + 3).map(member).collect()])
}

fn update(put: Put) -> Update {
    match put {
        Put::Issue(creator) => {
            Update::issue(&ADDRESS, (member(creator), 0), configuration(creator), 0)
        }
        Put::Publish => Update::publish(Place::Moved.floor(), NodeId(2)),
        Put::Remove => Update::retire(Place::Born(0).floor(), &frozen_state()).unwrap(),
        Put::Restore => Update::create(&ADDRESS, None, (NodeId(0), configuration(0)), 0, NOW_MS),
        Put::ExpireResults => unreachable!("it is no update"),
    }
}

/// The first generation's state after its whole log. From the deletion on, it refuses every write.
fn frozen_state() -> State {
    let mut state = Descriptor::of(Place::Born(0).floor()).first_state();
    let delete = Body::encode(&Write::DeletePartition).unwrap();
    assert!(write(&mut state, NAME.id, put_of_gold()).is_ok());
    assert!(write(&mut state, RequestId::new(NOW_MS, 2), delete).is_ok());
    assert_eq!(
        write(&mut state, RequestId::new(NOW_MS, 3), put_of_gold()),
        Err(Rejection::Finished)
    );
    apply(&mut state, &Command::Retire(Clock::agreed(NOW_MS + 2 * RESULT_TTL_MS, RESULT_TTL_MS)));
    state
}

/// A restored generation takes no write before its restore, and never repeats a version.
fn assert_restores_only() {
    static IS_CHECKED: LazyLock<()> = LazyLock::new(|| {
        let mut state = Descriptor::of(Place::Restored.floor()).first_state();
        assert_eq!(write(&mut state, NAME.id, put_of_gold()), Err(Rejection::Closed));
        let source = Summary {
            version: Version(1),
            expires_at_ms: None,
            provisional_ttl_ms: None,
            issue_times: Vec::new(),
        };
        let (replaces, items) = (Replaces::Empty, Vec::new());
        let part = Restore {
            mark: 1,
            number: 0,
            is_last: true,
            replaces,
            source,
            items,
            provisional_ttls_ms: [].into(),
            unsettled: Default::default(),
            terms: None,
        };
        let body = Body::encode(&Write::Restore(Box::new(part))).unwrap();
        let restored = write(&mut state, RequestId::new(NOW_MS, 4), body).unwrap();
        assert!(restored.version > frozen_state().version());
    });
    LazyLock::force(&IS_CHECKED);
}

/// Whether the registry, after `before`, says that `put` took effect, and whether `put` changes its
/// entry or what it would tell the caller's next attempt.
fn evaluate(before: &[Put], put: Put, mistake: Option<Mistake>) -> (bool, bool) {
    // A model asks the same few questions again and again.
    type Results = BTreeMap<(Vec<Put>, Put, Option<u8>), (bool, bool)>;
    thread_local!(static RESULTS: RefCell<Results> = RefCell::default());
    let run = || {
        let mut registry = State::new(Version(0), Retention::default());
        before.iter().enumerate().for_each(|(at, it)| _ = send(&mut registry, *it, at, mistake));
        let look = |registry: &mut State| {
            let get = Read::Get { key: Entry::key(ADDRESS.id()) };
            let found = registry.read(&get, &mut MemoryPages::default()).unwrap().unwrap();
            let Finding::Item(item) = found.finding else { unreachable!() };
            (item.map(|it| it.value), registry.retention().has_forgotten(NAME.id))
        };
        let was = look(&mut registry);
        (send(&mut registry, put, before.len(), mistake), look(&mut registry) != was)
    };
    let key = (before.to_vec(), put, mistake.map(|it| it as u8));
    RESULTS.with_borrow_mut(|results| *results.entry(key).or_insert_with(run))
}

/// Only the birth is sent under the caller's ID. Any other update is evaluated afresh each time.
fn send(registry: &mut State, put: Put, number: usize, mistake: Option<Mistake>) -> bool {
    if put == Put::ExpireResults {
        apply(registry, &Command::Tick(Clock::agreed(NOW_MS + 2 * RESULT_TTL_MS, RESULT_TTL_MS)));
        return true;
    }
    let mut body = update(put).body(ADDRESS.id(), None);
    if let (Put::Remove, Some(Mistake::RemovingUnconditionally))
    | (Put::Publish, Some(Mistake::PublishingUnconditionally)) = (put, mistake)
        && let Write::Transaction(Transaction { actions, .. }) = body.decode().unwrap()
    {
        body = transaction(actions);
    }
    let id = Some(update(put).request_id()).filter(|id| *id != RequestId::REPEATABLE);
    let id = id.filter(|_| mistake != Some(Mistake::IssuingUnderFreshId));
    let id = id.unwrap_or(RequestId::new(NOW_MS + 10 * RESULT_TTL_MS, number as u128));
    write(registry, id, body).is_ok_and(|it| took_effect(&Answer::Written(it)))
}

fn put_of_gold() -> Body {
    transaction(vec![Action::Put { key: "gold".into(), value: Bytes::from("12"), ttl_ms: None }])
}

fn transaction(actions: Vec<Action>) -> Body {
    Body::encode(&Write::Transaction(Transaction { conditions: Vec::new(), actions })).unwrap()
}

fn write(state: &mut State, id: RequestId, body: Body) -> Result<Written, Rejection> {
    let clock = Clock::agreed(NOW_MS, RESULT_TTL_MS);
    apply(state, &Command::Write { id, body, clock }).unwrap()
}

fn apply(state: &mut State, command: &Command) -> Option<Result<Written, Rejection>> {
    state.apply(&command.encode(), &mut MemoryPages::default()).unwrap()
}
