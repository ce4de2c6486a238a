//! A state with its pages, which checks every seal against the contract.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_store::*;

pub(crate) type Outcome = Result<Written, Rejection>;

/// When the tests begin.
pub(crate) const START_MS: u64 = 1_800_000_000_000;
/// How far the horizon trails the clock.
pub(crate) const RETENTION_MS: u64 = 120_000;

#[derive(Clone, Default)]
pub(crate) struct CountedPages {
    pub(crate) stored: MemoryPages,
    /// Of all pages but patches, which are read only together with their leaves.
    pub(crate) reads: usize,
}

impl Pages for CountedPages {
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage> {
        let page = self.stored.read(id);
        self.reads += usize::from(!page.as_ref().is_ok_and(is_patch));
        page
    }
}

pub(crate) fn is_patch(page: &Bytes) -> bool {
    page[0] == 5
}

pub(crate) struct Replica {
    pub(crate) state: State,
    pub(crate) pages: CountedPages,
    pub(crate) now_ms: u64,
    pub(crate) level: Level,
    issued: u128,
}

impl Replica {
    pub(crate) fn new() -> Self {
        let state = State::new(Version(0), Retention::default());
        Self {
            state,
            pages: CountedPages::default(),
            now_ms: START_MS,
            level: Level::default(),
            issued: 0,
        }
    }

    pub(crate) fn clock(&self) -> Clock {
        Clock { level: self.level, ..Clock::agreed(self.now_ms, RETENTION_MS) }
    }

    pub(crate) fn apply(&mut self, command: &Command) -> Option<Outcome> {
        self.state.apply(&command.encode(), &mut self.pages).expect("no page is damaged")
    }

    pub(crate) fn send(&mut self, id: RequestId, body: Body) -> Outcome {
        self.apply(&Command::Write { id, body, clock: self.clock() }).expect("it is a write")
    }

    pub(crate) fn write_as(&mut self, id: RequestId, write: &Write) -> Outcome {
        self.send(id, Body::encode(write)?)
    }

    pub(crate) fn write_without_agreed_time(&mut self, id: RequestId, write: &Write) -> Outcome {
        let clock = Clock::for_write(id, (self.now_ms, 0), false, RETENTION_MS);
        self.apply(&Command::Write { id, body: Body::encode(write)?, clock })
            .expect("it is a write")
    }

    pub(crate) fn next_id(&mut self) -> RequestId {
        self.issued += 1;
        RequestId::new(self.now_ms, self.issued)
    }

    pub(crate) fn write(&mut self, write: &Write) -> Outcome {
        let id = self.next_id();
        self.write_as(id, write)
    }

    /// Does actions that must succeed.
    pub(crate) fn act(&mut self, actions: impl IntoIterator<Item = Action>) -> Written {
        self.write(&actions_only(actions)).expect("the actions succeed")
    }

    pub(crate) fn tick(&mut self, elapsed_ms: u64) {
        self.now_ms += elapsed_ms;
        self.apply(&Command::Tick(self.clock()));
    }

    pub(crate) fn read(&mut self, read: &Read) -> Result<Found, Rejection> {
        self.state.read(read, &mut self.pages).expect("no page is damaged")
    }

    pub(crate) fn value(&mut self, key: &str) -> Option<Bytes> {
        match self.read(&Read::Get { key: text(key) }) {
            Ok(Found { finding: Finding::Item(item), .. }) => item.map(|item| item.value),
            other => panic!("a get gave {other:?}"),
        }
    }

    pub(crate) fn changes(&mut self, after: u64, prefix: &[u8]) -> Result<Changes, Rejection> {
        self.state.changes(Version(after), prefix, &mut self.pages).expect("no page is damaged")
    }

    pub(crate) fn seal(&mut self) -> Sealed {
        self.check_page_ids();
        let sealed = self.state.seal();
        let stored = &self.pages.stored.0;
        let mut named = BTreeSet::new();
        for (id, bytes) in &sealed.added {
            assert_eq!(*id, PageId::of(bytes));
            assert!(!stored.contains_key(id) && named.insert(id), "{id:?} is added twice");
        }
        for id in &sealed.removed {
            assert!(stored.contains_key(id) && named.insert(id), "{id:?} is not there to remove");
        }
        self.pages.stored.save(&sealed);
        self.check_page_ids();
        sealed
    }

    pub(crate) fn reopen(&mut self) {
        self.state = State::open(&self.seal().head).expect("the head is whole");
        self.check_page_ids();
    }

    fn check_page_ids(&self) {
        let mut ids = self.state.page_ids();
        ids.sort();
        assert!(ids.iter().eq(self.pages.stored.0.keys()), "pages have leaked or been lost");
    }
}

pub(crate) fn text(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub(crate) fn put(key: &str, value: impl Into<Bytes>) -> Action {
    Action::Put { key: text(key), value: value.into(), ttl_ms: None }
}

pub(crate) fn put_for(key: &str, ttl_ms: u64) -> Action {
    Action::Put { key: text(key), value: text("1"), ttl_ms: Some(ttl_ms) }
}

pub(crate) fn add(key: &str, delta: i64) -> Action {
    Action::Add { key: text(key), delta }
}

pub(crate) fn get(key: &str) -> Action {
    Action::Get { key: text(key) }
}

pub(crate) fn delete(key: &str) -> Action {
    Action::Delete { key: text(key) }
}

pub(crate) fn actions_only(actions: impl IntoIterator<Item = Action>) -> Write {
    Write::Transaction(Transaction { conditions: vec![], actions: actions.into_iter().collect() })
}

pub(crate) fn scan_all() -> Read {
    Read::Scan { start: Bytes::new(), end: None, limit: 0 }
}
