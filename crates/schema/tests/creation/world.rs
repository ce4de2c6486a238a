//! One name: its entry in the directory, the messages about it, and the groups that think it is theirs.
//!
//! Every decision is made by `edgeward_schema::creation`, and the real store evaluates every condition.
//! Paxos has models of its own, so a group here is only a log and the leaders that it has had.
//!
//! A message is sent as soon as anybody could send it, and stays in the network for good. So it may
//! arrive at any time, any number of times, or never. A node that dies is one whose messages never
//! arrive, and no group ever learns that its generation has ended.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Configuration, Floor, Member, Slot};
use edgeward_schema::creation::{Confirmation, Entry, Update, took_effect};
use edgeward_schema::{Address, Answer, Descriptor, is_directory_tombstone};
use edgeward_store::{
    Action, Body, Clock, Command, Compare, Finding, MemoryPages, Read, RequestId, Retention, Stage,
    State, Test, Transaction, Version, Write, Written,
};
use edgeward_topology::NodeId;

/// Every group's log is a put, the partition's deletion, and the command that freezes its state.
const LAST_SLOT: u64 = 3;
const RESULT_TTL_MS: u64 = 100;

/// How far a model goes, and what it gets wrong on purpose.
pub(crate) struct Rules {
    pub(crate) address: Address,
    /// How many nodes race to create the name whenever it is free.
    pub(crate) creators: u16,
    /// How many times the name may be created.
    pub(crate) creations: u32,
    /// How many leaders each group may elect.
    pub(crate) leaders: usize,
    pub(crate) mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mistake {
    CreatingUnconditionally,
    CancellingUnconditionally,
    CancellingAnyFirstFloor,
    ServingUnconfirmed,
    TrustingFailedPublication,
    RetiringBeforeCommit,
    NeverCancelling,
}

/// Names a group by its first floor. Rival creators choose different members for one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct GroupId {
    pub(crate) generation: u32,
    creator: NodeId,
}

/// Why an update was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Purpose {
    Create,
    Publish { round: u32 },
    Cancel,
    Retire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// An update reaches the directory.
    Update(GroupId, Purpose),
    /// A group elects a leader, which may or may not find a slot that is not yet committed.
    Elect {
        group: GroupId,
        inherits: u64,
    },
    /// A leader, which may have been deposed, hears of a floor that the directory has held.
    Hear {
        group: GroupId,
        leader: usize,
        listed: Ballot,
    },
    Propose(GroupId),
    /// The proposed slot is committed, and acknowledged if it is a write.
    Commit(GroupId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    first_floor: Arc<Floor>,
    leaders: Vec<Confirmation>,
    proposed: u64,
    committed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Packet {
    command: Bytes,
    floor: Floor,
    rank: Ballot,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct World {
    entry: Option<Bytes>,
    updates: BTreeMap<(GroupId, Purpose), Arc<Packet>>,
    /// The ranks that the directory's answers have named.
    listed: BTreeSet<Ballot>,
    groups: BTreeMap<GroupId, Group>,
    cancelled: BTreeSet<u32>,
    /// The version of the last write that was acknowledged, in any generation.
    version: u64,
    /// Whether a write was ever acknowledged with another version than the next.
    has_broken_order: bool,
}

impl World {
    pub(crate) fn new(rules: &Rules) -> Self {
        let mut world = Self::default();
        world.look_up(rules);
        world
    }

    /// What is left if every node has died, with its disk and its messages, and others then look.
    pub(crate) fn after_disaster(&self, rules: &Rules) -> Self {
        let mut world =
            Self { entry: self.entry.clone(), version: self.version, ..Self::default() };
        world.look_up(rules);
        world.groups.clear();
        world
    }

    pub(crate) fn steps(&self, rules: &Rules, steps: &mut Vec<Step>) {
        steps.extend(self.updates.keys().map(|(group, purpose)| Step::Update(*group, *purpose)));
        for (&group, it) in &self.groups {
            if it.leaders.len() < rules.leaders {
                let inherited = it.committed..=it.proposed;
                steps.extend(inherited.map(|inherits| Step::Elect { group, inherits }));
            }
            for leader in (0..it.leaders.len()).filter(|at| !it.leaders[*at].is_known()) {
                steps.extend(self.listed.iter().map(|&listed| Step::Hear {
                    group,
                    leader,
                    listed,
                }));
            }
            if it.committed < it.proposed {
                steps.push(Step::Commit(group));
            } else if it.may_serve(rules) {
                steps.push(Step::Propose(group));
            }
        }
    }

    /// `None` if the step changes nothing.
    pub(crate) fn after(&self, step: Step, rules: &Rules) -> Option<Self> {
        if rules.mistake.is_none() && self.ignores(step, rules) {
            return None;
        }
        let mut next = self.clone();
        match step {
            Step::Update(group, purpose) => next.on_update(group, purpose, rules),
            Step::Elect { group, inherits } => next.elect(group, inherits, rules),
            Step::Hear { group, leader, listed } => {
                next.group(group).leaders[leader].on_listed(listed, group.generation);
            }
            Step::Propose(group) => {
                next.group(group).proposed += 1;
                if rules.mistake == Some(Mistake::RetiringBeforeCommit) {
                    next.retire(group, next.groups[&group].proposed, rules);
                }
            }
            Step::Commit(group) => next.commit(group, rules),
        }
        (next != *self).then_some(next)
    }

    pub(crate) fn entry(&self) -> Option<Entry> {
        self.entry.as_ref().map(|value| Entry::decode(value).unwrap())
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn has_broken_order(&self) -> bool {
        self.has_broken_order
    }

    pub(crate) fn serving(&self, rules: &Rules) -> usize {
        self.groups.values().filter(|group| group.may_serve(rules)).count()
    }

    pub(crate) fn is_cancelled(&self, generation: u32) -> bool {
        self.cancelled.contains(&generation)
    }

    pub(crate) fn has_elected(&self, generation: u32) -> bool {
        self.groups.iter().any(|(id, it)| id.generation == generation && !it.leaders.is_empty())
    }

    /// The generations that have acknowledged a write.
    pub(crate) fn written(&self) -> impl Iterator<Item = u32> {
        self.groups.iter().filter(|(_, group)| group.committed > 0).map(|(id, _)| id.generation)
    }

    /// Most deliveries are of stale messages. Seeing that without a copy of the world saves time.
    fn ignores(&self, step: Step, rules: &Rules) -> bool {
        match step {
            Step::Update(group, purpose) => {
                let command = &self.updates[&(group, purpose)].command;
                let (answer, entry) = evaluate(self.entry.clone(), command, &rules.address);
                !took_effect(&answer) && entry == self.entry
            }
            Step::Hear { group, leader, listed } => {
                let before = self.groups[&group].leaders[leader];
                let mut after = before;
                after.on_listed(listed, group.generation);
                after == before
            }
            Step::Elect { .. } | Step::Propose(_) | Step::Commit(_) => false,
        }
    }

    /// Routers read the entry as it is now, and send all that it allows them to.
    fn look_up(&mut self, rules: &Rules) {
        let Some(entry) = self.entry() else { return self.create(None, rules) };
        self.listed.insert(entry.rank());
        if is_directory_tombstone(&entry.floor().configuration) {
            self.create(Some(entry.floor()), rules);
        } else if entry.created_ms().is_some() {
            let group = self.found_group(entry.floor());
            if rules.mistake != Some(Mistake::NeverCancelling) {
                self.send(group, Purpose::Cancel, Update::cancel(&entry), rules);
            }
        }
    }

    fn create(&mut self, tombstone: Option<&Floor>, rules: &Rules) {
        // Tombstones have the odd generations.
        let generation = tombstone.map_or(0, |it| it.ballot.generation + 1);
        for creator in (0..rules.creators).map(NodeId).filter(|_| generation / 2 < rules.creations)
        {
            let members = (creator, Configuration::new(vec![vec![Member::founding(creator)]]));
            let update = Update::create(&rules.address, tombstone, members, 0, 1);
            self.send(GroupId { generation, creator }, Purpose::Create, update, rules);
        }
    }

    fn send(&mut self, group: GroupId, purpose: Purpose, update: Update, rules: &Rules) {
        let mut body = update.body(rules.address.id(), None);
        if let (Purpose::Create, Some(Mistake::CreatingUnconditionally))
        | (Purpose::Cancel, Some(Mistake::CancellingUnconditionally)) = (purpose, rules.mistake)
            && let Write::Transaction(Transaction { actions, .. }) = body.decode().unwrap()
        {
            body = transaction(actions);
        }
        if (purpose, rules.mistake) == (Purpose::Cancel, Some(Mistake::CancellingAnyFirstFloor))
            && let Write::Transaction(mut it) = body.decode().unwrap()
        {
            let round_one = [group.generation.to_be_bytes(), 1_u32.to_be_bytes()].concat();
            it.conditions[0].test = Test::Value(Compare::Less, round_one.into());
            body = Body::encode(&Write::Transaction(it)).unwrap();
        }
        let (command, rank) = (write(body, 1, 1), update.rank());
        let packet = Packet { command, rank, floor: update.into_entry().into_floor() };
        let sent = self.updates.entry((group, purpose)).or_insert_with(|| packet.clone().into());
        assert!(rules.mistake.is_some() || **sent == packet, "a step must name one update");
    }

    fn on_update(&mut self, group: GroupId, purpose: Purpose, rules: &Rules) {
        let packet = self.updates[&(group, purpose)].clone();
        let (answer, entry) = evaluate(self.entry.clone(), &packet.command, &rules.address);
        match purpose {
            Purpose::Create if took_effect(&answer) => drop(self.found_group(&packet.floor)),
            Purpose::Publish { .. }
                if took_effect(&answer)
                    || rules.mistake == Some(Mistake::TrustingFailedPublication) =>
            {
                self.listed.insert(packet.rank);
            }
            _ => {}
        }
        if entry != self.entry {
            self.cancelled.extend((purpose == Purpose::Cancel).then_some(group.generation));
            self.entry = entry;
            self.look_up(rules);
        }
    }

    /// The members that a first floor names may be given it from now on.
    fn found_group(&mut self, floor: &Floor) -> GroupId {
        let creator = floor.configuration.members()[0].node;
        let id = GroupId { generation: floor.ballot.generation, creator };
        let first_floor = Arc::new(floor.clone());
        let group = Group { first_floor, leaders: Vec::new(), proposed: 0, committed: 0 };
        self.groups.entry(id).or_insert(group);
        id
    }

    fn elect(&mut self, id: GroupId, inherits: u64, rules: &Rules) {
        let group = self.group(id);
        let mut confirmation = Confirmation::new(&group.first_floor);
        confirmation.on_inherited(Slot(inherits));
        group.leaders.push(confirmation);
        // The first leader publishes before it has collected, and the others publish their own floors.
        let (round, mut floor) = (group.leaders.len() as u32, Floor::clone(&group.first_floor));
        if round > 1 {
            floor.ballot =
                Ballot { round, candidate: Member::founding(id.creator), ..floor.ballot };
        }
        self.send(id, Purpose::Publish { round }, Update::publish(&floor, id.creator), rules);
    }

    fn commit(&mut self, id: GroupId, rules: &Rules) {
        let group = self.group(id);
        group.committed += 1;
        let slot = group.committed;
        if let (_, Some(written)) = group.replay(slot) {
            self.has_broken_order |= written.version.0 != self.version + 1;
            self.version = written.version.0;
        }
        self.retire(id, slot, rules);
    }

    /// A leader that has applied the log up to `slot` ends the generation, if it may.
    fn retire(&mut self, id: GroupId, slot: u64, rules: &Rules) {
        let group = &self.groups[&id];
        if let Some(update) = Update::retire(&group.first_floor, &group.replay(slot).0) {
            self.send(id, Purpose::Retire, update, rules);
        }
    }

    fn group(&mut self, id: GroupId) -> &mut Group {
        self.groups.get_mut(&id).unwrap()
    }
}

impl Group {
    /// Whether some leader would take a request. The store refuses every one once it is frozen.
    fn may_serve(&self, rules: &Rules) -> bool {
        let is_careless = rules.mistake == Some(Mistake::ServingUnconfirmed);
        self.committed < LAST_SLOT && self.leaders.iter().any(|it| it.is_known() || is_careless)
    }

    /// The state after `last`, and that slot's result if it is a write.
    fn replay(&self, last: u64) -> (State, Option<Written>) {
        let now_ms = 1000 * u64::from(self.first_floor.ballot.generation + 1);
        let put = Action::Put { key: "gold".into(), value: "12".into(), ttl_ms: None };
        let log = [
            write(transaction(vec![put]), now_ms, 1),
            write(Body::encode(&Write::DeletePartition).unwrap(), now_ms, 2),
            Command::Retire(Clock::agreed(now_ms + 2 * RESULT_TTL_MS, RESULT_TTL_MS)).encode(),
        ];
        let (mut state, mut written) = (Descriptor::of(&self.first_floor).first_state(), None);
        for command in &log[..last as usize] {
            written = apply(&mut state, command);
        }
        assert_eq!(state.stage() == Stage::Retired, last == LAST_SLOT);
        (state, written)
    }
}

/// The directory's answer to `command`, and its entry afterwards. The directory remembers no request
/// IDs here, so it evaluates a duplicate afresh.
fn evaluate(entry: Option<Bytes>, command: &Bytes, address: &Address) -> (Answer, Option<Bytes>) {
    // A model asks the same few questions again and again.
    type Results = BTreeMap<(Option<Bytes>, Bytes), (Answer, Option<Bytes>)>;
    thread_local!(static RESULTS: RefCell<Results> = RefCell::default());
    let run = |(entry, command): &(Option<Bytes>, Bytes)| {
        let (mut directory, key) =
            (State::new(Version(0), Retention::default()), Entry::key(address.id()));
        if let Some(value) = entry.clone() {
            let put = Action::Put { key: key.clone(), value, ttl_ms: None };
            apply(&mut directory, &write(transaction(vec![put]), 1, 0));
        }
        let answer = Answer::Written(apply(&mut directory, command).unwrap());
        let found = directory.read(&Read::Get { key }, &mut MemoryPages::default());
        let Finding::Item(item) = found.unwrap().unwrap().finding else { unreachable!() };
        (answer, item.map(|item| item.value))
    };
    RESULTS.with_borrow_mut(|it| it.entry((entry, command.clone())).or_insert_with_key(run).clone())
}

fn transaction(actions: Vec<Action>) -> Body {
    Body::encode(&Write::Transaction(Transaction { conditions: Vec::new(), actions })).unwrap()
}

fn write(body: Body, now_ms: u64, number: u128) -> Bytes {
    let (id, clock) = (RequestId::new(now_ms, number), Clock::agreed(now_ms, RESULT_TTL_MS));
    Command::Write { id, body, clock }.encode()
}

fn apply(state: &mut State, command: &[u8]) -> Option<Written> {
    state.apply(command, &mut MemoryPages::default()).unwrap().map(Result::unwrap)
}
