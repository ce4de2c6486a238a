//! What a replica whose state is damaged can still give, for a salvage.
//!
//! Its keys are read from the sound pages, after as much of its log as can be applied to them. That is a
//! *fragment*, which says what it lacks. Its *pieces* are the stored bytes themselves: the head, the pages
//! and the slots. They are for whatever a fragment cannot show. Neither changes the state.

use bytes::Bytes;
use edgeward_paxos::Slot;
use edgeward_schema::{Fragment, Note};
use edgeward_store::limits::MAX_SCAN_BYTES;
use edgeward_store::{Export, Item as Piece, PageId, State, Version};

use crate::core::Core;
use crate::env::{Env, Item};
use crate::marks::Mark;
use crate::offload;

const PIECES_AT_ONCE: usize = 32;

/// One page of keys. `None` while it waits for the disk.
pub(crate) fn keys(
    core: &mut Core,
    start: &[u8],
    env: &mut Env,
) -> Option<(Export, Note, Fragment)> {
    let misses = prepare(core, env)?;
    let log = core.log();
    let logged = log.from(log.applied().next()).count();
    let head = env.disk().get(Item::Head).ok().filter(|head| State::open(head).is_ok());
    let (page, note, gaps, applied) = match head {
        Some(head) => {
            let (mut state, applied) = apply_log(core, &head, env)?;
            let (page, gaps) = state.export_spared(start, env.disk());
            (page, env.intact(Note::decode(state.note()))?, gaps, applied)
        }
        None => (keys_without_head(core, start, env), Note::default(), vec![Default::default()], 0),
    };
    let fragment = Fragment { gaps, unapplied: (logged - applied) as u64 };
    (env.disk().misses() == misses).then_some((page, note, fragment))
}

/// One page of pieces, each under a name. `None` while it waits for the disk.
pub(crate) fn pieces(core: &mut Core, start: &[u8], env: &mut Env) -> Option<Export> {
    let misses = prepare(core, env)?;
    // A source is an item of the engine, or else the value of a slot.
    let pages = core.snapshots().spare_pages().into_iter();
    let pages = pages.map(|page| (format!("page {page:?}"), Ok(Item::Page(page))));
    let slots = core.log().from(Slot(1));
    let slots = slots.map(|entry| (format!("slot {:020}", entry.slot.0), Err(&entry.value)));
    let all = [("head".into(), Ok(Item::Head))].into_iter().chain(pages).chain(slots);
    let (mut page, mut size) = (Export::default(), 0);
    for (count, (name, source)) in all.filter(|(name, _)| name.as_bytes() >= start).enumerate() {
        if count == PIECES_AT_ONCE || size > MAX_SCAN_BYTES {
            page.next = Some(name.into());
            break;
        }
        let value = match source {
            Ok(item) => env.disk().ask(item).then(|| env.disk().get(item).ok()).flatten(),
            Err(value) => Some(Bytes::copy_from_slice(value)),
        };
        size += value.as_ref().map_or(0, Bytes::len);
        let (key, version) = (name.into(), Version(0));
        page.items.extend(value.map(|value| Piece { key, value, version, expires_at_ms: None }));
    }
    (env.disk().misses() == misses).then_some(page)
}

/// Has the head, the list of pages and the log's values at hand. Returns the misses so far.
fn prepare(core: &mut Core, env: &mut Env) -> Option<u64> {
    let misses = env.disk().misses();
    core.release_orphaned_pages(env);
    offload::reload(core, env);
    env.disk().ask(Item::Head);
    (env.disk().misses() == misses).then_some(misses)
}

/// The state after the slots before the first that needs a damaged page, and how many those are.
fn apply_log(core: &Core, head: &[u8], env: &mut Env) -> Option<(State, usize)> {
    let (log, misses) = (core.log(), env.disk().misses());
    let tail = || log.from(log.applied().next()).take_while(|it| it.slot <= log.matched());
    // A state that may be wrong may also be older than the slots that count as applied.
    let is_usable = !core.content().has(Mark::Wrong) && log.offloaded_bytes() == 0;
    let mut count = if is_usable { tail().count() } else { 0 };
    // A command that fails may be half applied, so those before it are applied afresh.
    'afresh: loop {
        let mut state = State::open(head).expect("it has been opened before");
        tail().take(count).for_each(|entry| _ = state.preload_ahead(&entry.value, env.disk()));
        for (at, entry) in tail().take(count).enumerate() {
            let preloaded = state.preload_for_command(&entry.value, env.disk());
            if env.disk().misses() != misses {
                return None;
            }
            if preloaded.is_err() || state.apply(&entry.value, env.disk()).is_err() {
                count = at;
                continue 'afresh;
            }
        }
        return Some((state, count));
    }
}

/// The keys of one stored page after the other, so in no order. Some pages may be of an older state.
/// Here `start` is a page's name and then a key.
fn keys_without_head(core: &Core, start: &[u8], env: &mut Env) -> Export {
    let (first, key) = start.split_first_chunk().unwrap_or((&[0; 16], &[]));
    let first = PageId(u128::from_be_bytes(*first));
    let mut pages = core.snapshots().spare_pages().into_iter().filter(|page| *page >= first);
    let Some(page) = pages.next() else { return Export::default() };
    let key = if page == first { key } else { &[] };
    let (export, _) = State::of_page(page, env.disk()).export_spared(key, env.disk());
    let place = |page: PageId, key: &[u8]| Bytes::from([&page.0.to_be_bytes()[..], key].concat());
    let next = export.next.as_ref().map(|key| place(page, key));
    Export { next: next.or_else(|| pages.next().map(|page| place(page, &[]))), ..export }
}
