//! A state that has been preloaded for a command or a read finds its pages at hand.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_store::*;

use crate::random::Workload;
use crate::replica::{RETENTION_MS, START_MS};

/// Pages are at hand only once they have been asked for, and a round has passed.
#[derive(Default)]
pub(crate) struct Distant {
    pub(crate) stored: MemoryPages,
    asked: BTreeSet<PageId>,
    at_hand: BTreeSet<PageId>,
    reads: usize,
}

impl Pages for Distant {
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage> {
        assert!(self.at_hand.contains(&id), "page {id:?} was not asked for");
        self.reads += 1;
        self.stored.read(id)
    }

    fn is_at_hand(&mut self, id: PageId) -> bool {
        self.asked.insert(id);
        self.at_hand.contains(&id)
    }
}

impl Distant {
    pub(crate) fn preload(&mut self, mut preload: impl FnMut(&mut Self) -> Result<(), Damage>) {
        (self.asked, self.at_hand) = Default::default();
        while preload(self).map(|()| self.asked != self.at_hand).expect("no page is damaged") {
            self.at_hand = self.asked.clone();
        }
    }
}

pub(crate) fn reopen(state: &mut State, pages: &mut Distant) {
    let sealed = state.seal();
    pages.stored.save(&sealed);
    *state = State::open(&sealed.head).expect("it was just sealed");
}

#[test]
fn preloading_changes_no_result_and_foresees_every_page() {
    let (mut pages, none) = (Distant::default(), &mut MemoryPages::default());
    for seed in 0..40 {
        let mut workload = Workload::new(seed);
        let [mut cold, mut twin] = [(); 2].map(|()| State::new(Version(0), Retention::default()));
        for step in 0..1000 {
            match step % (2 + seed % 8) {
                0 => reopen(&mut cold, &mut pages),
                // This keeps the keys in memory, but not the results.
                3 => pages.stored.save(&cold.seal()),
                _ => {}
            }
            let (command, read) = (workload.command().encode(), workload.read());
            pages.preload(|pages| cold.preload_for_command(&command, pages));
            assert_eq!(cold.apply(&command, &mut pages), twin.apply(&command, none));

            // A node skips this for a resident state, so the read must then need no page.
            if cold.is_resident() && !matches!(read, Read::Outcome(_)) {
                pages.at_hand.clear();
            } else {
                pages.preload(|pages| cold.preload_for_read(&read, pages));
            }
            assert_eq!(cold.read(&read, &mut pages), twin.read(&read, none));

            let after = Version(cold.version().0.saturating_sub(step % 30));
            pages.preload(|pages| cold.preload_for_changes(after, pages));
            assert_eq!(cold.changes(after, b"", &mut pages), twin.changes(after, b"", none));
        }
    }
    assert!(pages.reads > 10_000, "only {} pages were read", pages.reads);
}

/// Applies a write to a state that has nothing but its head in memory.
fn write_cold(state: &mut State, pages: &mut Distant, write: &Write) {
    reopen(state, pages);
    let (now_ms, body) =
        (state.now_ms().max(START_MS) + 1, Body::encode(write).expect("it is within the limits"));
    let (id, clock) = (RequestId::new(now_ms, 0), Clock::agreed(now_ms, RETENTION_MS));
    let command = Command::Write { id, body, clock }.encode();
    pages.preload(|pages| state.preload_for_command(&command, pages));
    assert!(matches!(state.apply(&command, pages), Ok(Some(Ok(_)))));
}

fn transaction(actions: impl IntoIterator<Item = Action>) -> Write {
    Write::Transaction(Transaction { conditions: vec![], actions: actions.into_iter().collect() })
}

fn key(number: usize) -> Bytes {
    format!("{number:04}").into()
}

fn put(number: usize, bytes: usize) -> Action {
    Action::Put { key: key(number), value: vec![number as u8; bytes].into(), ttl_ms: None }
}

#[test]
fn a_watcher_that_is_megabytes_behind_reads_only_the_changes_of_one_answer() {
    let mut pages = Distant::default();
    let mut state = State::new(Version(0), Retention::default()).keeping_changes(u64::MAX);
    for number in 0..600 {
        write_cold(&mut state, &mut pages, &transaction([put(0, 1 + number * 37 % 20_000)]));
    }
    for after in (0..600).step_by(7).map(Version) {
        reopen(&mut state, &mut pages);
        pages.preload(|pages| state.preload_for_changes(after, pages));
        assert!(state.memory() < limits::MAX_CHANGES_BYTES + (256 << 10));
        assert!(state.changes(after, b"", &mut pages).unwrap().unwrap().through > after);
    }
}

#[test]
fn the_parts_of_a_restore_find_their_leaves() {
    let mut pages = Distant::default();
    let mut state = State::awaiting_restore(Version(0), Retention::default());
    for number in 0..4 {
        let item = |at: usize| Item {
            key: key(at * 4 + number),
            value: vec![0; 4000].into(),
            version: Version(1),
            expires_at_ms: None,
        };
        let part = Restore {
            provisional_ttls_ms: [].into(),
            mark: 1,
            number: number as u32,
            is_last: number == 3,
            replaces: Replaces::Anything,
            source: Summary {
                version: Version(1),
                expires_at_ms: None,
                provisional_ttl_ms: None,
                issue_times: vec![],
            },
            items: (0..50).map(item).collect(),
            unsettled: Default::default(),
            terms: None,
        };
        write_cold(&mut state, &mut pages, &Write::Restore(Box::new(part)));
    }
    assert_eq!(state.size(), 200 * 4004);
}

#[test]
fn leaves_that_are_emptied_beside_stored_ones_do_not_pile_up_in_the_head() {
    let (mut pages, mut state) = (Distant::default(), State::new(Version(0), Retention::default()));
    write_cold(&mut state, &mut pages, &transaction((0..250).map(|number| put(number, 8000))));
    let full = state.seal();
    pages.stored.save(&full);
    for number in 0..250 {
        write_cold(&mut state, &mut pages, &transaction([Action::Delete { key: key(number) }]));
    }
    let leaf_starts = |head: &[u8]| (1..250).filter(|it| contains(head, &key(*it))).count();
    assert!(leaf_starts(&full.head) > 50);
    assert!(leaf_starts(&state.seal().head) <= 1, "one leaf is always kept");
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[test]
fn a_count_over_100_000_keys_reads_two_pages() {
    let (mut pages, mut state) = (Distant::default(), State::new(Version(0), Retention::default()));
    let key = |number: usize| Bytes::from(format!("{number:06}"));
    for first in (0..100_000).step_by(250) {
        let put = |number| Action::Put { key: key(number), value: "ada".into(), ttl_ms: None };
        write_cold(&mut state, &mut pages, &transaction((first..first + 250).map(put)));
    }
    reopen(&mut state, &mut pages);
    let (count, before) = (Read::Count { start: key(7), end: Some(key(91_234)) }, pages.reads);
    pages.preload(|pages| state.preload_for_read(&count, pages));
    let found = state.read(&count, &mut pages).unwrap().unwrap();
    assert_eq!((found.finding, pages.reads - before), (Finding::Count(91_227), 2));
}

#[test]
fn range_deletes_find_the_leaves_beyond_what_expiry_and_earlier_actions_remove() {
    let (mut pages, mut state) = (Distant::default(), State::new(Version(0), Retention::default()));
    for first in (0..5000).step_by(250) {
        write_cold(
            &mut state,
            &mut pages,
            &transaction((first..first + 250).map(|it| put(it, 2000))),
        );
    }
    let doomed =
        |number| Action::Put { key: key(number), value: vec![0; 2000].into(), ttl_ms: Some(1) };
    write_cold(&mut state, &mut pages, &transaction((100..350).map(doomed)));
    let delete = Action::DeleteRange { start: Bytes::new(), end: None, limit: 0 };
    write_cold(&mut state, &mut pages, &transaction(vec![delete.clone(); 4]));
    assert_eq!(state.size(), (5000 - 250 - 4 * 1000) * 2004);
    assert_eq!(
        Body::encode(&transaction(vec![delete; 5])),
        Err(Rejection::TooManyRangeDeletes { limit: 4 })
    );
}
