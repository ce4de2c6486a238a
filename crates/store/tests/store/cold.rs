//! Every command and every question, on a state that has nothing but its head in memory.
//!
//! A page that preloading overlooks would stop a node, and every replica at the same slot. So random
//! histories are played on a cold state, whose pages come only when asked for, and on a warm twin.

use std::collections::BTreeSet;
use std::fmt::Debug;

use bytes::Bytes;
use edgeward_store::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::preload::{Distant, reopen};
use crate::replica::{RETENTION_MS, START_MS};

trait Kinds {
    const ALL: &[&str];
    fn kind(&self) -> &'static str;
}

/// A new variant does not compile until it is listed, and then fails the test until it is drawn.
macro_rules! kinds {
    ($name:ident: $($variant:ident),*) => {
        impl Kinds for $name {
            const ALL: &[&str] = &[$(concat!(stringify!($name), "::", stringify!($variant))),*];

            fn kind(&self) -> &'static str {
                match self {
                    $(Self::$variant { .. } => concat!(stringify!($name), "::", stringify!($variant))),*
                }
            }
        }
    };
}

kinds!(Command: Write, Tick, Annotate, KeepChanges, Retire, Establish, Lapse, Feed);
kinds!(Write: Transaction, DeletePartition, ExpirePartition, Restore, Trade, Seal, Drop, Erase);
kinds!(TradeStep: Prepare, Decide, Commit, Release, Inquire, Clear, Conclude, Poll, Follow);
kinds!(Test: Exists, Absent, Version, Value, Integer, FewerKeys, Room, RoomOrFewerKeys);
kinds!(Action: Put, Delete, Add, Get, Max, DeleteRange);
kinds!(Read: Get, Scan, Outcome, ReverseScan, Count, OutcomeFor, GetBoth);

/// Draws what reaches furthest: ranges of many leaves, mass expiry, large values and late IDs.
struct Dice {
    random: SmallRng,
    now_ms: u64,
    key_count: u32,
    /// The first is the usual size.
    value_sizes: &'static [usize],
    sent: Vec<(RequestId, Body)>,
    /// The mark of the restore that is under way, and its next part.
    restore: Option<(u64, u32)>,
    /// The attempts at trades that may hold keys.
    prepared: Vec<RequestId>,
    /// Little can follow a seal, so it comes last.
    may_seal: bool,
    drawn: BTreeSet<&'static str>,
}

impl Dice {
    fn new(seed: u64) -> Self {
        let (key_count, value_sizes): (_, &[_]) = match seed % 4 {
            0 => (30, &[20_000, 1, 20_000, limits::MAX_VALUE_BYTES]),
            1 => (3000, &[3000, 1, 20_000]),
            2 => (20_000, &[300, 1]),
            _ => (300, &[1, 900, 9000]),
        };
        let (random, (sent, restore, prepared, may_seal, drawn)) =
            (SmallRng::seed_from_u64(seed), Default::default());
        Self {
            random,
            now_ms: START_MS,
            key_count,
            value_sizes,
            sent,
            restore,
            prepared,
            may_seal,
            drawn,
        }
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.random.random_range(0..bound)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).expect("there are choices").clone()
    }

    fn note<T: Kinds>(&mut self, it: T) -> T {
        self.drawn.insert(it.kind());
        it
    }

    fn command(&mut self, [first, later]: [Level; 2]) -> Command {
        self.now_ms += if self.below(40) == 0 { RETENTION_MS } else { self.below(500).into() };
        let now_ms = self.now_ms - u64::from(self.below(1000));
        let level = if self.sent.len() < 40 { first } else { later };
        let clock =
            Clock { level, is_agreed: self.below(10) > 0, ..Clock::agreed(now_ms, RETENTION_MS) };
        let has_grace = level.graces_results() && !now_ms.is_multiple_of(97);
        let clock = clock.with_grace(if has_grace { RETENTION_MS } else { 0 });
        let command = match self.below(40) {
            1 if now_ms.is_multiple_of(2) => Command::Lapse(clock),
            0 | 1 => Command::Tick(clock),
            2 => Command::Retire(clock),
            3 if now_ms.is_multiple_of(2) => Command::Establish(Version(0)),
            3 => Command::Annotate { replaces: NoteHash::of(b""), note: Bytes::new() },
            5 if !now_ms.is_multiple_of(3) => Command::Feed(feed::Update {
                terms: feed::Terms { revision: now_ms, groups: vec![1], has_old_values: true },
                sheds: now_ms.is_multiple_of(2),
                ..Default::default()
            }),
            4 | 5 => Command::KeepChanges { until_ms: now_ms + 2 * RETENTION_MS },
            roll => {
                let (id, mut body) = match roll {
                    6..10 if !self.sent.is_empty() => self.earlier(),
                    10..18 => self.trade_step(),
                    _ => (self.id(), self.body()),
                };
                // Only the cluster's own writes are repeatable, and those have no sender.
                let (id, sender) = match self.below(2) == 0 && id != RequestId::REPEATABLE {
                    true => self.sender(id),
                    false => (id, None),
                };
                body.set_sender(sender);
                self.sent.push((id, body.clone()));
                Command::Write { id, body, clock }
            }
        };
        self.note(command)
    }

    fn trade_step(&mut self) -> (RequestId, Body) {
        let (id, party) = (self.id(), Party { keyspace: "local".into(), name: "other".into() });
        let decision = Decision {
            attempt: RequestId::new(id.issued_ms(), self.random.random()),
            fingerprint: 1,
            holders: Vec::new(),
            verdict: Verdict::Prepared(Prepared::default()),
        };
        let (id, step) = match (self.prepared.pop(), self.below(8)) {
            (Some(held), roll) => {
                self.prepared.extend((roll == 1).then_some(held));
                let steps =
                    [TradeStep::Release, TradeStep::Poll, TradeStep::Commit, TradeStep::Commit];
                (held, steps.get(roll as usize).cloned().unwrap_or(TradeStep::Follow))
            }
            (None, 0) => (
                id,
                self.pick(&[TradeStep::Inquire, TradeStep::Clear, TradeStep::Conclude(vec![])]),
            ),
            (None, 1..4) => (id, TradeStep::Decide(decision)),
            (None, _) => {
                self.prepared.push(id);
                // It may be any earlier request of that time.
                let earlier = self
                    .sent
                    .iter()
                    .rev()
                    .map(|it| it.0)
                    .find(|it| it.issued_ms() == id.issued_ms());
                let own = earlier.unwrap_or(decision.attempt);
                let sender = Some(Sender { subject: 1, other_id: RequestId(own.0 ^ 1 << 79) });
                let manner =
                    [Manner::Alone, Manner::AloneUnlessCrowded, Manner::Deciding, Manner::InLine]
                        [(own.0 / 2 % 4) as usize];
                let request = (own.0 % 2 == 0).then_some(TradeRequest {
                    id: own,
                    sender,
                    fingerprint: 1,
                    manner,
                });
                (id, TradeStep::Prepare { decider: party, others: Vec::new(), request })
            }
        };
        let has_part = matches!(step, TradeStep::Prepare { .. } | TradeStep::Decide(_));
        let part = has_part.then(|| self.body()).filter(Body::is_transaction);
        let body = Body::of_trade(part.as_ref(), self.note(step));
        body.decode().map(|it| self.note(it)).ok();
        (id, body)
    }

    fn earlier(&mut self) -> (RequestId, Body) {
        let back = self.below(self.sent.len().min(60) as u32) as usize;
        self.sent[self.sent.len() - 1 - back].clone()
    }

    fn id(&mut self) -> RequestId {
        match self.below(20) {
            0 => RequestId::REPEATABLE,
            1..6 => {
                RequestId::new(self.now_ms - u64::from(self.below(20_000)), self.random.random())
            }
            _ => RequestId::new(self.now_ms, self.random.random()),
        }
    }

    /// One of the two IDs that a request may bear.
    fn sender(&mut self, id: RequestId) -> (RequestId, Option<Sender>) {
        let twin = match id.is_private() {
            true => RequestId(id.0 ^ 1 << 79),
            false => RequestId(id.0 | RequestId::PRIVATE_BITS),
        };
        let (id, other_id) = self.pick(&[(id, twin), (twin, id)]);
        (id, Some(Sender { subject: self.pick(&[1, 3]), other_id }))
    }

    fn key(&mut self) -> Bytes {
        format!("{:05}", self.below(self.key_count)).into()
    }

    fn range(&mut self) -> (Bytes, Option<Bytes>) {
        let (start, end) = (self.key(), self.key());
        (self.pick(&[Bytes::new(), start]), self.pick(&[None, Some(end)]))
    }

    /// Many are equally long, since only then does a test for equality load the stored one.
    fn value(&mut self, is_usual: bool) -> Bytes {
        let size = if is_usual { self.value_sizes[0] } else { self.pick(self.value_sizes) };
        vec![self.pick(b"12"); size].into()
    }

    fn body(&mut self) -> Body {
        loop {
            let write = match self.below(200) {
                _ if self.restore.is_some() && self.below(4) > 0 => self.restore_part(),
                0 => self.restore_part(),
                1 => Write::DeletePartition,
                3..20 if self.may_seal => {
                    self.pick(&[Write::Seal, Write::Drop, Write::Erase { even_if_sealed: true }])
                }
                2 => Write::ExpirePartition(self.pick(&[None, Some(3000)])),
                3..50 => self.bulk(),
                _ => {
                    let conditions =
                        (0..self.pick(&[0, 0, 1, 3])).map(|_| self.condition()).collect();
                    let actions = (0..self.pick(&[0, 1, 1, 6])).map(|_| self.action()).collect();
                    Write::Transaction(Transaction { conditions, actions })
                }
            };
            if let Ok(body) = Body::encode(&self.note(write)) {
                return body;
            }
        }
    }

    /// Fills or empties many leaves, or has them expire together.
    fn bulk(&mut self) -> Write {
        let ttl_ms = self.pick(&[None, None, Some(2000), Some(RETENTION_MS / 2)]);
        let (is_delete, first, step) =
            (self.below(5) == 0, self.below(self.key_count), self.pick(&[1, 1, 11]));
        let count = self.key_count.min(250);
        let action = |number: u32| {
            let key = format!("{:05}", (first + number * step) % self.key_count).into();
            match is_delete {
                true => Action::Delete { key },
                false => Action::Put { key, value: self.value(true), ttl_ms },
            }
        };
        let actions = (0..count).map(action).collect();
        Write::Transaction(Transaction { conditions: Vec::new(), actions })
    }

    fn restore_part(&mut self) -> Write {
        let (mark, number) = self.restore.unwrap_or((self.random.random(), 0));
        let is_last = self.below(4) == 0;
        self.restore = (!is_last).then_some((mark, number + 1));
        let item = |_| Item {
            key: self.key(),
            value: self.value(true),
            version: Version(1),
            expires_at_ms: self.pick(&[None, Some(self.now_ms + 2000)]),
        };
        let items = (0..100).map(item).collect();
        let (source, provisional_ttls_ms) = (Summary::default(), [(3, 1000)].into());
        let replaces = Replaces::Anything;
        let part = Restore {
            mark,
            number,
            is_last,
            replaces,
            source,
            items,
            provisional_ttls_ms,
            unsettled: Default::default(),
            terms: None,
        };
        Write::Restore(Box::new(part))
    }

    fn condition(&mut self) -> Condition {
        let compare = self.pick(&[Compare::Equal, Compare::NotEqual, Compare::LessOrEqual]);
        let mut key = self.key();
        let test = match self.below(9) {
            0 => Test::Exists,
            1 => Test::Absent,
            2 => Test::Version(compare, Version(300)),
            3 => Test::Integer(compare, 1),
            4 => Test::Room(limits::MAX_PARTITION_BYTES - 100_000),
            5 => {
                key.truncate(1 + self.below(4) as usize);
                match self.below(200).into() {
                    limit if limit % 4 > 0 => Test::FewerKeys(limit),
                    limit => Test::RoomOrFewerKeys(limits::MAX_PARTITION_BYTES - 100_000, limit),
                }
            }
            _ => Test::Value(compare, self.value(false)),
        };
        Condition { key, test: self.note(test) }
    }

    fn action(&mut self) -> Action {
        let key = self.key();
        let action = match self.below(12) {
            0 => Action::Add { key, delta: 1 },
            1 => Action::Max { key, value: 2 },
            2 => Action::Delete { key },
            3 => {
                let ((start, end), limit) = (self.range(), self.pick(&[0, 1, 1, 40]));
                Action::DeleteRange { start, end, limit }
            }
            4..8 => Action::Get { key },
            _ => {
                Action::Put { key, value: self.value(false), ttl_ms: self.pick(&[None, Some(900)]) }
            }
        };
        self.note(action)
    }

    fn read(&mut self) -> Read {
        let ((start, end), limit) = (self.range(), self.pick(&[0, 1, 1, 7, 7, 100]));
        let id = if self.sent.is_empty() { self.id() } else { self.earlier().0 };
        let read = match self.below(6) {
            0 if limit % 2 == 1 => Read::GetBoth { key: self.key(), other: start },
            0 => Read::Get { key: self.key() },
            1 => Read::Scan { start, end, limit },
            2 => Read::ReverseScan { start, end, limit },
            3 => Read::Count { start, end },
            4 => Read::Outcome(id),
            _ => {
                let id = if id == RequestId::REPEATABLE { RequestId(1 << 90) } else { id };
                let (id, sender) = self.sender(id);
                Read::OutcomeFor(id, sender.expect("it was just drawn"))
            }
        };
        self.note(read)
    }
}

/// The same state twice. Only `cold` is ever sealed.
struct Twins {
    cold: State,
    warm: State,
    pages: Distant,
}

impl Twins {
    /// Leaves nothing in memory, or else only what a seal keeps, or all that there is.
    fn chill(&mut self, how: u32) {
        match how {
            0 => reopen(&mut self.cold, &mut self.pages),
            1 => self.pages.stored.save(&self.cold.seal()),
            2 => self.cold.shed(),
            _ => {}
        }
    }

    /// `ask` may read no page that `preload` has not asked for.
    fn check<T: PartialEq + Debug>(
        &mut self,
        what: &str,
        preload: impl Fn(&mut State, &mut dyn Pages) -> Result<(), Damage>,
        ask: impl Fn(&mut State, &mut dyn Pages) -> Result<T, Damage>,
    ) {
        self.pages.preload(|pages| preload(&mut self.cold, pages));
        let cold = ask(&mut self.cold, &mut self.pages).expect("no page is damaged");
        let warm = ask(&mut self.warm, &mut MemoryPages::default()).expect("it has no pages");
        assert!(
            cold == warm,
            "{what}: {:.300} is not {:.300}",
            format!("{cold:?}"),
            format!("{warm:?}")
        );
        assert_eq!(self.cold.digest(), self.warm.digest(), "{what}");
    }
}

/// Begins at the first of `levels`, and soon goes to the second. Returns the kinds that were drawn.
fn play(seed: u64, levels: [Level; 2]) -> BTreeSet<&'static str> {
    let (mut dice, new) = (Dice::new(seed), || State::new(Version(0), Retention::default()));
    let mut twins = Twins { cold: new(), warm: new(), pages: Distant::default() };
    // In most histories every step is cold. The others mix pages in memory with stored ones.
    let ways = if seed % 3 == 2 { 8 } else { 1 };
    for step in 0..530 {
        dice.may_seal = step >= 500;
        let (command, read, (start, _)) = (dice.command(levels), dice.read(), dice.range());
        let (what, bytes) = (format!("seed {seed}, step {step}"), command.encode());
        twins.chill(dice.below(ways));
        twins.check(
            &format!("{what}: {}", command.kind()),
            |state, pages| state.preload_for_command(&bytes, pages),
            |state, pages| state.apply(&bytes, pages),
        );
        let question = dice.below(10);
        let after = Version(twins.warm.version().0.saturating_sub(dice.below(30).into()));
        twins.chill(dice.below(ways));
        // A node does not preload a read of a resident state.
        let preload = |read: &Read, state: &mut State, pages: &mut dyn Pages| match () {
            () if state.is_resident() && read.request_id().is_none() => Ok(()),
            () => state.preload_for_read(read, pages),
        };
        match question {
            0 => {
                let scan = Read::Scan { start: start.clone(), end: None, limit: 0 };
                twins.check(
                    &format!("{what}: an export"),
                    |state, pages| preload(&scan, state, pages),
                    |state, pages| state.export(&start, pages),
                );
            }
            2 if twins.warm.backlog().is_some() => {
                let position = feed::Position::at(after.into());
                twins.check(
                    &format!("{what}: a feed"),
                    |state, pages| state.preload_for_stretch((1, Some(&position)), pages),
                    |state, pages| state.stretch((1, Some(&position)), pages),
                );
            }
            1 | 2 => twins.check(
                &format!("{what}: a watch"),
                |state, pages| state.preload_for_changes(after, pages),
                |state, pages| state.changes(after, b"0", pages),
            ),
            _ => twins.check(
                &format!("{what}: {}", read.kind()),
                |state, pages| preload(&read, state, pages),
                |state, pages| state.read(&read, pages),
            ),
        }
        if twins.warm.stage() == Stage::Retired {
            break;
        }
    }
    dice.drawn
}

#[test]
fn every_operation_foresees_its_pages_and_answers_as_a_warm_state_does() {
    play_all([Level::TRADES, Level::NEWEST]);
}

#[test]
fn so_it_does_in_a_cluster_that_rises_only_to_level_3() {
    play_all([Level::TRADES, Level::THIRD]);
}

#[test]
fn so_it_does_in_a_cluster_that_stays_at_level_1() {
    play_all([Level::default(); 2]);
}

#[test]
fn so_it_does_in_a_cluster_that_stays_at_level_2() {
    play_all([Level::TRADES; 2]);
}

fn play_all(levels: [Level; 2]) {
    let seeds = std::env::var("SEEDS").map_or(24, |it| it.parse().expect("it is a number"));
    let drawn: BTreeSet<_> = (0..seeds).flat_map(|seed| play(seed, levels)).collect();
    for kind in
        [Command::ALL, Write::ALL, TradeStep::ALL, Test::ALL, Action::ALL, Read::ALL].concat()
    {
        assert!(drawn.contains(kind), "{kind} was never drawn");
    }
}
