//! One keyspace with two chosen names, each in its own partition of the directory.
//!
//! The catalog's changes, the markers, the creations and the seals are the real ones, on real states. A node's catalog may
//! be of any age, so a client may reach any edition that was ever published. Any write to the directory may come again later.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use edgeward_paxos::{Configuration, Member};
use edgeward_schema::creation::{Entry, Update};
use edgeward_schema::edition::{Stage, marker, stored_name};
use edgeward_schema::{Address, Catalog, Level};
use edgeward_store::{
    Action, Body, Clock, Command, Finding, MemoryPages, Read, RequestId, Retention, State,
    Transaction, Version, Write,
};
use edgeward_topology::{NodeId, Topology, TopologyFile};

const NAME: &str = "local";
const HOMES: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// Only a leader that has heard of the restore refuses.
    SealingByTheCatalog,
    PublishingBeforeSealing,
    ListingBeforeMarking,
    LookingUpWithoutMarker,
    JudgingUseWithoutMarking,
    LiftingOutOfTurn,
    MarkingOutOfTurn,
}

pub struct Rules {
    pub only_unused: [bool; 2],
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next step of a restore's command.
    Run(usize),
    Abandon(usize),
    /// A node that finds the restore abandoned sends its lifts.
    Lift(usize),
    Deliver(Sent, usize),
    /// A client writes to the name of this home, in this edition.
    Create(u64, usize),
}

/// A write to every partition of the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sent {
    edition: u64,
    restore: u64,
    is_lift: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Task {
    Begin,
    SendMarkers,
    BeginSealing,
    AwaitMarker(usize),
    JudgeUse(usize),
    List(usize),
    Seal(usize),
    Publish,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    done: usize,
    number: u64,
    replaces: u64,
    listed: [bool; 2],
}

/// The keys that one partition of the directory has for one edition.
type Keys = BTreeMap<Bytes, Bytes>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    catalog: Bytes,
    /// The numbers of the editions that have been published, the present one last.
    published: Vec<u64>,
    /// The stage of each run's restore, as the catalog has it.
    stages: [Option<Stage>; 2],
    runs: [Run; 2],
    directory: BTreeMap<(u64, usize), Keys>,
    /// The partitions that have a seal in their logs.
    sealed: BTreeSet<(u64, usize)>,
    sent: BTreeSet<Sent>,
    pub has_replaced_data: bool,
    pub has_taken_over: bool,
}

impl Rules {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// What `edgeward restore` does, in order.
    fn tasks(&self, run: usize) -> Vec<Task> {
        let mut tasks = vec![Task::Begin];
        if self.only_unused[run] && !self.makes(Mistake::JudgingUseWithoutMarking) {
            tasks.push(Task::SendMarkers);
            tasks.extend(HOMES.map(Task::AwaitMarker));
        }
        tasks.extend(HOMES.map(Task::JudgeUse).into_iter().filter(|_| self.only_unused[run]));
        let mut rest = [HOMES.map(Task::AwaitMarker), HOMES.map(Task::List), HOMES.map(Task::Seal)];
        if self.makes(Mistake::ListingBeforeMarking) {
            rest.swap(0, 1);
        }
        tasks.extend([Task::BeginSealing].iter().chain(rest.as_flattened()));
        let early = if self.makes(Mistake::PublishingBeforeSealing) { HOMES.len() } else { 0 };
        tasks.insert(tasks.len() - early, Task::Publish);
        tasks
    }
}

impl World {
    pub fn new() -> Self {
        let file = TopologyFile::grid([1, 1, 1], |_, _| 0, |_| Default::default());
        let founding = Catalog::founding(Topology::new(file).unwrap());
        Self {
            catalog: Catalog { level: Level::FOURTH, ..founding }.encode(),
            published: vec![0],
            stages: [None; 2],
            runs: Default::default(),
            directory: BTreeMap::new(),
            sealed: BTreeSet::new(),
            sent: BTreeSet::new(),
            has_replaced_data: false,
            has_taken_over: false,
        }
    }

    pub fn published(&self) -> &[u64] {
        &self.published
    }

    pub fn steps(&self, steps: &mut Vec<Step>) {
        steps.extend([Step::Run(0), Step::Run(1), Step::Abandon(0), Step::Lift(0), Step::Lift(1)]);
        for home in HOMES {
            steps.extend(self.sent.iter().map(|it| Step::Deliver(*it, home)));
            steps.extend(self.published.iter().map(|it| Step::Create(*it, home)));
        }
    }

    pub fn after(&self, step: Step, rules: &Rules) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Run(run) => next.run(run, rules)?,
            Step::Abandon(run) => next.abandon(run)?,
            Step::Lift(run) => {
                next.sent.insert(next.lift(run)?);
            }
            Step::Deliver(sent, home) => next.deliver(sent, home, rules),
            Step::Create(edition, home) => next.write((edition, home), &creation(edition, home)),
        }
        Some(next)
    }

    /// Whether a node that has missed a publication could get an answer.
    pub fn has_old_edition_serving(&self, rules: &Rules) -> bool {
        let old = &self.published[..self.published.len() - 1];
        let serves = |place @ (edition, home)| {
            let lookup = marker::look_up(&address(edition, home));
            let found = self.state(place).read(&lookup, &mut MemoryPages::default());
            let (entry, is_marked) = marker::split(&found.unwrap().unwrap()).unwrap();
            match Entry::from_found(entry) {
                Some(_) => takes_requests(self.sealed.contains(&place)),
                None => !is_marked || rules.makes(Mistake::LookingUpWithoutMarker),
            }
        };
        old.iter().any(|edition| HOMES.iter().any(|home| serves((*edition, *home))))
    }

    /// After the lifts, no late marker may close the published edition again.
    pub fn reopens(&self, rules: &Rules) -> bool {
        if self.stages.iter().any(|it| matches!(it, Some(Stage::Loading | Stage::Sealing))) {
            return true;
        }
        let (mut world, edition) = (self.clone(), self.edition());
        for sent in (0..2).filter_map(|run| self.lift(run)).chain(self.sent.iter().copied()) {
            HOMES.iter().for_each(|home| world.deliver(sent, *home, rules));
        }
        let key = marker::key(&stored_name(NAME, edition));
        let is_open = |place| !world.has(place, &key) && !world.sealed.contains(&place);
        HOMES.iter().all(|home| is_open((edition, *home)))
    }

    fn run(&mut self, at: usize, rules: &Rules) -> Option<()> {
        let Run { done, number, replaces, listed } = self.runs[at];
        let marker = Sent { edition: replaces, restore: number, is_lift: false };
        match *rules.tasks(at).get(done)? {
            Task::Begin => {
                let begin = |it: &mut Catalog| {
                    let settings = it.keyspaces[NAME].clone();
                    it.begin_restore(at as u64, &[(NAME, settings)], 1).ok()
                };
                let (number, replaces) = (self.change(begin)?, self.edition());
                (self.runs[at].number, self.runs[at].replaces) = (number, replaces);
                self.change(|_| Some(()));
                self.has_taken_over |= self.stages[at] == Some(Stage::Sealing);
            }
            Task::SendMarkers if self.stages[at] == Some(Stage::Abandoned) => return None,
            Task::SendMarkers => drop(self.sent.insert(marker)),
            Task::BeginSealing => {
                self.change(|it| it.begin_sealing(number).ok())?;
                self.sent.insert(marker);
            }
            Task::AwaitMarker(home) => self.deliver(marker, home, rules),
            Task::JudgeUse(home) if self.exists((replaces, home)) => return self.abandon(at),
            Task::JudgeUse(_) => {}
            Task::List(home) => self.runs[at].listed[home] = self.exists((replaces, home)),
            Task::Seal(home) if listed[home] && !rules.makes(Mistake::SealingByTheCatalog) => {
                self.sealed.insert((replaces, home));
            }
            Task::Seal(_) => {}
            Task::Publish => {
                self.change(|it| it.publish(number, 0, 1).ok())?;
                let was_used = HOMES.iter().any(|home| self.exists((self.edition(), *home)));
                self.has_replaced_data |= rules.only_unused[at] && was_used;
                self.published.push(number);
            }
        }
        self.runs[at].done += 1;
        Some(())
    }

    fn abandon(&mut self, run: usize) -> Option<()> {
        let number = self.stages[run].map(|_| self.runs[run].number)?;
        self.change(|it| it.abandon(number).ok())
    }

    fn lift(&self, run: usize) -> Option<Sent> {
        let lift = Sent { edition: self.edition(), restore: self.runs[run].number, is_lift: true };
        (self.stages[run] == Some(Stage::Abandoned)).then_some(lift)
    }

    fn deliver(&mut self, Sent { edition, restore, is_lift }: Sent, home: usize, rules: &Rules) {
        let name = stored_name(NAME, edition);
        let (mut body, mistake) = match is_lift {
            true => (marker::lift(&name, restore), Mistake::LiftingOutOfTurn),
            false => (marker::put(&name, restore), Mistake::MarkingOutOfTurn),
        };
        if rules.makes(mistake) {
            let Ok(Write::Transaction(it)) = body.decode() else { unreachable!() };
            body = transaction(it.actions);
        }
        self.write((edition, home), &body);
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut Catalog) -> Option<T>) -> Option<T> {
        let mut catalog = Catalog::decode(&self.catalog).unwrap();
        let (count, result) = (catalog.keyspaces.len(), change(&mut catalog)?);
        // Only the versions that number editions matter.
        catalog.version += (catalog.keyspaces.len() - count) as u64;
        let stage = |run: &Run| (run.number > 0).then(|| catalog.stage(run.number));
        (self.stages, self.catalog) = (self.runs.each_ref().map(stage), catalog.encode());
        Some(result)
    }

    fn edition(&self) -> u64 {
        *self.published.last().unwrap()
    }

    fn exists(&self, place @ (edition, home): (u64, usize)) -> bool {
        self.has(place, &Entry::key(address(edition, home).id()))
    }

    fn has(&self, place: (u64, usize), key: &Bytes) -> bool {
        self.directory.get(&place).is_some_and(|it| it.contains_key(key))
    }

    fn state(&self, place: (u64, usize)) -> State {
        let mut state = State::new(Version(0), Retention::default());
        let keys = self.directory.get(&place).into_iter().flatten();
        let put = |(key, value): (&Bytes, &Bytes)| Action::Put {
            key: key.clone(),
            value: value.clone(),
            ttl_ms: None,
        };
        apply(&mut state, transaction(keys.map(put).collect()));
        state
    }

    fn write(&mut self, place: (u64, usize), body: &Body) {
        thread_local!(static RESULTS: RefCell<HashMap<(Option<Keys>, u64), Keys>> = RefCell::default());
        let run = || {
            let mut state = self.state(place);
            apply(&mut state, body.clone());
            let scan = Read::Scan { start: Bytes::new(), end: None, limit: 0 };
            let found = state.read(&scan, &mut MemoryPages::default()).unwrap().unwrap();
            let Finding::Items { items, .. } = found.finding else { unreachable!() };
            items.into_iter().map(|it| (it.key, it.value)).collect()
        };
        let given = (self.directory.get(&place).cloned(), body.fingerprint());
        let keys = RESULTS.with_borrow_mut(|it| it.entry(given).or_insert_with(run).clone());
        self.directory.insert(place, keys);
    }
}

/// Whether a leader takes a write or a read, knowing nothing but its partition's log.
fn takes_requests(is_sealed: bool) -> bool {
    let mut state = State::new(Version(0), Retention::default());
    if is_sealed {
        apply(&mut state, Body::encode(&Write::Seal).unwrap());
    }
    let read = state.read(&Read::Get { key: "gold".into() }, &mut MemoryPages::default());
    read.unwrap().is_ok()
        || apply(&mut state, transaction(vec![Action::Delete { key: "gold".into() }]))
}

fn address(edition: u64, home: usize) -> Address {
    Address::new(stored_name(NAME, edition).into(), home.to_string().into())
}

fn creation(edition: u64, home: usize) -> Body {
    let (address, node) = (address(edition, home), NodeId(0));
    let members = Configuration::new(vec![vec![Member::founding(node)]]);
    Update::create(&address, None, (node, members), 0, 0).body(address.id(), None)
}

fn transaction(actions: Vec<Action>) -> Body {
    Body::encode(&Write::Transaction(Transaction { conditions: Vec::new(), actions })).unwrap()
}

fn apply(state: &mut State, body: Body) -> bool {
    let clock = Clock { level: Level::FOURTH, ..Clock::agreed(1, 1) };
    let command = Command::Write { id: RequestId::REPEATABLE, body, clock }.encode();
    state.apply(&command, &mut MemoryPages::default()).unwrap().unwrap().is_ok()
}
