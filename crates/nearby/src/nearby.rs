//! Answers each read from the shelf, from the state of a partition that this node leads, or by asking its leader.

use std::collections::{BTreeMap, HashMap, VecDeque};

use edgeward_schema::{
    Address, Answer, Catalog, Client, Failure, Fate, Operation, Recent, Request, Response,
};
use edgeward_store::Version;
use edgeward_topology::NodeId;

use crate::copies::{CopyTime, Shared};
use crate::shelf::{Proof, Shelf, Subject};

/// A question has no one reader's timeout, since others share it. The node's error comes before the usual 5 s are up.
const QUESTION_TIMEOUT_MS: u32 = 4000;
/// An answer that is being read is renewed at half of the age that its readers allow, within these bounds.
const LEAST_PERIOD_US: u64 = 10_000;
const MOST_PERIOD_US: u64 = 5_000_000;
/// The same if they name no age.
const USUAL_PERIOD_US: u64 = 1_000_000;
/// One read pays for so many renewals. A first read pays for none, since most are never repeated.
const RENEWALS: u8 = 3;
/// No renewal begins while so many questions are under way.
const BUSY_QUESTIONS: usize = 4096;

/// The reads of one node that may be old. `W` tells the driver whose each is.
///
/// The driver bounds the reads that wait, and gives up on each at its own timeout.
pub struct Nearby<W> {
    shelf: Shelf,
    copy_time: CopyTime,
    /// By rising numbers.
    questions: BTreeMap<u64, Question<W>>,
    /// The latest of those that go to a leader, for each subject.
    latest: HashMap<Subject, u64>,
    /// By their times and then numbers.
    reminders: BTreeMap<(u64, u64), Subject>,
    next_number: u64,
    /// The answers to earlier questions are not kept.
    first_trusted: u64,
    catalog_version: u64,
    outputs: VecDeque<Output<W>>,
}

/// How things stand at the node.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    /// By a clock that counts suspension too. It must be read after the input has come.
    pub now_us: u64,
    /// Which node this is.
    pub me: NodeId,
    /// Its catalog.
    pub catalog: &'a Catalog,
    /// If it is not, every read goes to the node, which says why.
    pub is_serving: bool,
}

/// What the driver must do.
#[derive(Debug)]
pub enum Output<W> {
    /// Give this to the node, in that client's turn, and its response to [`Nearby::on_response`] with this number.
    Ask(u64, Client, Request),
    /// The one response to a read.
    Answer(W, Response),
}

struct Reader<W> {
    who: W,
    client: Client,
    max_age_ms: Option<u32>,
    at_least: Version,
    arrived_us: u64,
    /// The questions from this number on began after it arrived.
    first_later: u64,
}

struct Question<W> {
    subject: Subject,
    address: Address,
    source: Source,
    readers: Vec<Reader<W>>,
}

#[derive(Clone, Copy)]
enum Source {
    /// A linearizable read, which began then.
    Leader { asked_us: u64 },
    /// This node's own state, with a version that was proven to have all writes before then, if any was.
    OwnState { as_of_us: Option<u64> },
}

impl<W> Nearby<W> {
    /// It keeps answers that take up to `most_bytes`.
    pub fn new(most_bytes: usize) -> Self {
        Self {
            shelf: Shelf::new(most_bytes),
            copy_time: CopyTime::default(),
            questions: BTreeMap::new(),
            latest: HashMap::new(),
            reminders: BTreeMap::new(),
            next_number: 0,
            first_trusted: 0,
            catalog_version: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Takes a read that its token allows.
    pub fn on_read(&mut self, who: W, client: Client, address: Address, it: Recent, at: Setting) {
        self.heed_fences(at.catalog);
        let Recent { read, max_age_ms, at_least } = it;
        let (subject, first_later) = ((address.id(), read), self.next_number);
        let reader =
            Reader { who, client, max_age_ms, at_least, arrived_us: at.now_us, first_later };
        if !at.may_keep(&address) {
            return self.ask_leader(subject, address, reader, at);
        }
        // A read buys no renewals of a version that it would not take.
        if let Some(kept) = self.shelf.read(&subject, at.now_us)
            && kept.answer.found.version >= at_least
        {
            let age_ms = reader.age_ms(kept.as_of_us);
            let answer = reader.allows(age_ms).then(|| kept.answer.clone());
            let warmth = &mut kept.warmth;
            // The strictest reader sets the pace, until the next renewal.
            let is_paced = warmth.renewals_left == RENEWALS;
            let period_us = if is_paced { warmth.period_us } else { u64::MAX };
            (warmth.period_us, warmth.renewals_left) =
                (period_us.min(reader.period_us()), RENEWALS);
            let is_planned = is_paced && warmth.period_us == period_us && warmth.reminder.is_some();
            if !is_planned {
                self.plan_renewal(&subject);
            }
            if let Some(answer) = answer {
                return self.answer_again(reader, &answer, age_ms, at);
            }
        }
        let proof = self.shelf.proof(subject.0).filter(|it| it.is_led_here);
        let proof = proof.filter(|it| reader.allows(reader.age_ms(it.asked_us)));
        if proof.is_none() && max_age_ms.is_some() {
            return self.ask_leader(subject, address, reader, at);
        }
        let at_least = at_least.max(proof.map_or(Version(0), |it| it.version));
        let own = Recent { read: subject.1.clone(), max_age_ms: None, at_least };
        let source = Source::OwnState { as_of_us: proof.map(|it| it.asked_us) };
        let question = Question { subject, address, source, readers: vec![reader] };
        self.ask(question, Operation::Recent(Box::new(own)));
    }

    /// Takes the node's response to an [`Output::Ask`].
    pub fn on_response(&mut self, number: u64, response: &Response, at: Setting) {
        self.heed_fences(at.catalog);
        let Question { subject, address, source, readers } =
            self.questions.remove(&number).expect("the node answers once");
        if self.latest.get(&subject) == Some(&number) {
            self.latest.remove(&subject);
        }
        let may_keep = number >= self.first_trusted && at.may_keep(&address);
        match (&response.result, source) {
            (Ok(Answer::Found(found)), Source::Leader { asked_us }) if may_keep => {
                let (version, is_led_here) = (found.version, response.leader == Some(at.me));
                self.shelf.prove(subject.0, Proof { asked_us, version, is_led_here });
                self.shelf.keep((&subject, &address), found, asked_us, at.now_us);
            }
            (Ok(Answer::Found(found)), Source::OwnState { as_of_us: Some(it) }) if may_keep => {
                self.shelf.keep((&subject, &address), found, it, at.now_us);
            }
            (Err(failure), Source::Leader { .. }) if failure.fate() == Fate::Refused => {
                self.shelf.forget(&subject);
            }
            _ => {}
        }
        let (mut shared, mut read_bytes) = (None, None);
        for reader in readers {
            let is_later = number >= reader.first_later;
            match (&response.result, source) {
                (Ok(Answer::Found(found)), _) if found.version >= reader.at_least => {
                    let age_ms = match source {
                        Source::Leader { .. } if is_later => 0,
                        Source::Leader { asked_us } => reader.age_ms(asked_us),
                        Source::OwnState { as_of_us } => {
                            as_of_us.map_or(Recent::UNKNOWN_AGE, |it| reader.age_ms(it))
                        }
                    };
                    match &shared {
                        Some(answer) => self.answer_again(reader, answer, age_ms, at),
                        None => {
                            self.answer(reader, shared.insert(Shared::new(found.clone())), age_ms);
                        }
                    }
                }
                (Ok(Answer::Found(found)), Source::Leader { .. }) if is_later => {
                    let read_bytes =
                        *read_bytes.get_or_insert_with(|| found.finding.item_bytes() as u32);
                    let refusal =
                        Response::of(Err(Failure::no_such_version(found.version.0, read_bytes)));
                    self.outputs.push_back(Output::Answer(reader.who, refusal));
                }
                // A refusal states no age, so it must not be from before the read.
                (Err(it), Source::Leader { .. }) if is_later || it.fate() != Fate::Refused => {
                    self.outputs.push_back(Output::Answer(reader.who, response.clone()));
                }
                _ => self.ask_leader(subject.clone(), address.clone(), reader, at),
            }
        }
        self.plan_renewal(&subject);
    }

    /// When [`Self::on_time`] will have something to do.
    pub fn next_due_us(&self) -> Option<u64> {
        let reminder = self.reminders.first_key_value().map(|((due_us, _), _)| *due_us);
        reminder.into_iter().chain(self.shelf.next_end_us()).min()
    }

    /// Renews the answers that are due, and drops those that nobody reads.
    pub fn on_time(&mut self, at: Setting) {
        self.shelf.trim(at.now_us);
        while let Some(first) = self.reminders.first_entry().filter(|it| it.key().0 <= at.now_us) {
            let (key, subject) = first.remove_entry();
            let kept = self.shelf.peek(&subject).filter(|it| it.warmth.reminder == Some(key));
            let Some(kept) = kept else { continue };
            kept.warmth.reminder = None;
            if kept.as_of_us + kept.warmth.period_us > at.now_us {
                self.plan_renewal(&subject);
            } else if !self.latest.contains_key(&subject) && self.questions.len() < BUSY_QUESTIONS {
                kept.warmth.renewals_left -= 1;
                kept.warmth.renewed_us = at.now_us;
                let address = kept.address.clone();
                self.begin_read(subject, address, Vec::new(), at);
            }
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output<W>> {
        self.outputs.pop_front()
    }

    /// What is kept may be of a history that an operator has given up since.
    fn heed_fences(&mut self, catalog: &Catalog) {
        let known = std::mem::replace(&mut self.catalog_version, catalog.version);
        if known != catalog.version && catalog.has_any_fence_since(known) {
            self.shelf.clear();
            self.latest.clear();
            self.first_trusted = self.next_number;
        }
    }

    /// Readers that lack the same answer share one question, if that is young enough for them.
    fn ask_leader(&mut self, subject: Subject, address: Address, reader: Reader<W>, at: Setting) {
        if let Some(number) = self.latest.get(&subject)
            && let Some(question) = self.questions.get_mut(number)
            && let Source::Leader { asked_us } = question.source
            && (*number >= reader.first_later || reader.allows(reader.age_ms(asked_us)))
        {
            return question.readers.push(reader);
        }
        self.begin_read(subject, address, vec![reader], at);
    }

    fn begin_read(
        &mut self,
        subject: Subject,
        address: Address,
        readers: Vec<Reader<W>>,
        at: Setting,
    ) {
        self.latest.insert(subject.clone(), self.next_number);
        let (read, source) = (subject.1.clone(), Source::Leader { asked_us: at.now_us });
        self.ask(Question { subject, address, source, readers }, Operation::Read(read));
    }

    /// It comes from no site, since its readers gain nothing from a leader that is near.
    fn ask(&mut self, question: Question<W>, operation: Operation) {
        let (address, timeout_ms) = (question.address.clone(), QUESTION_TIMEOUT_MS);
        let request =
            Request { address, origin: NodeId::NOBODY, player: None, timeout_ms, operation };
        let (number, client) =
            (self.take_number(), question.readers.first().map_or(Client::LOCAL, |it| it.client));
        self.questions.insert(number, question);
        self.outputs.push_back(Output::Ask(number, client, request));
    }

    fn plan_renewal(&mut self, subject: &Subject) {
        let (number, capacity) = (self.take_number(), self.shelf.capacity().get());
        let Some(kept) = self.shelf.peek(subject) else { return };
        let warmth = &mut kept.warmth;
        warmth.reminder.take().and_then(|it| self.reminders.remove(&it));
        if warmth.renewals_left > 0 && self.reminders.len() < capacity {
            let key = (kept.as_of_us.max(warmth.renewed_us) + warmth.period_us, number);
            self.reminders.insert(*warmth.reminder.insert(key), subject.clone());
        }
    }

    fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    fn answer_again(&mut self, reader: Reader<W>, answer: &Shared, age_ms: u32, at: Setting) {
        if self.copy_time.take(answer, at.now_us) {
            return self.answer(reader, answer, age_ms);
        }
        self.outputs.push_back(Output::Answer(reader.who, Response::of(Err(Failure::Overloaded))));
    }

    /// It names no leader, or the SDKs would take all of a zone's readers there.
    fn answer(&mut self, reader: Reader<W>, answer: &Shared, age_ms: u32) {
        let response = Response::of(Ok(Answer::Recent(answer.found.clone(), age_ms)));
        self.outputs.push_back(Output::Answer(reader.who, response));
    }
}

impl<W> Reader<W> {
    /// How long before its arrival that was. It is rounded up, and allows for a clock that is slow by a thousandth.
    fn age_ms(&self, as_of_us: u64) -> u32 {
        let age_ms = self.arrived_us.saturating_sub(as_of_us) / 999 + 1;
        age_ms.try_into().unwrap_or(Recent::UNKNOWN_AGE)
    }

    fn allows(&self, age_ms: u32) -> bool {
        self.max_age_ms.is_none_or(|most| age_ms <= most)
    }

    fn period_us(&self) -> u64 {
        let period_us = self.max_age_ms.map_or(USUAL_PERIOD_US, |it| u64::from(it) * 1000 / 2);
        period_us.clamp(LEAST_PERIOD_US, MOST_PERIOD_US)
    }
}

impl Setting<'_> {
    /// A keyspace that is confined to some zones is copied to no other.
    fn may_keep(&self, address: &Address) -> bool {
        let Catalog { topology, keyspaces, .. } = self.catalog;
        let zone = topology.node(self.me).map(|it| topology.zone(it.zone));
        let keyspace = keyspaces.get(&**address.keyspace());
        self.is_serving && keyspace.zip(zone).is_some_and(|(it, zone)| it.allows(zone))
    }
}
