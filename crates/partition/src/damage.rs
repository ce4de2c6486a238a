//! A replica whose state is damaged: it gives the state up, and has its leader send another.
//!
//! Its promise and its slots are unharmed, so it goes on voting, and it still tells each candidate how
//! much is committed. It never counts as empty: a candidate that lacks those slots has to fetch them,
//! and cannot win on this replica's word. But it applies nothing, leads nothing and sends no snapshot.
//! Its votes say that it has no state, so that no other member drops a copy on their strength.
//!
//! All replicas may meet damage together that later goes away, as when files are put back. So the
//! state is left on the disk, and a replica that has long had no leader tries it again. It then no longer
//! reports its damage, and a member whose disk is failing would count on it. So it first reads every page.

use std::time::Duration;

use edgeward_cluster::{Event, ms};
use edgeward_paxos::{Ballot, Member, Message, Slot, Snapshot};
use edgeward_schema::{PeerMessage, PreVote, Soundness};
use edgeward_store::{PageId, State};

use crate::core::Core;
use crate::effect::Effect;
use crate::election::Election;
use crate::env::{Env, Item};
use crate::marks::Mark;
use crate::offload;
use crate::snapshots::repairs;

const ASK_EVERY: Duration = ms(1000);
const RETRY_AFTER: Duration = ms(30_000);
/// How many pages a retry reads at once.
const CHECKED_AT_ONCE: usize = 8;

/// Returns whether there was a state to give up. The replica has then resigned, and the caller must
/// end its role.
pub(crate) fn give_up_state(why: String, core: &mut Core, env: &mut Env) -> bool {
    // A read that failed has stopped the node, and says nothing of the state.
    if env.disk().is_untrusted() || core.content().is_damaged() || core.log().applied() == Slot(0) {
        return false;
    }
    env.push(Effect::Event(Event::Damaged { partition: core.id(), why }));
    env.push(Effect::StatsChanged);
    if let Some(leader) = core.replica().leader() {
        for member in leader.configuration().data_members() {
            env.send_pre_vote(member.node, PreVote::Ended(leader.ballot()));
        }
    }
    core.replica_mut().resign();
    core.checksums_wanted().clear();
    core.snapshots_mut().0.retain_receivers(|_| false);
    // The call that met the damage could save nothing, and may have evicted the state all the same.
    if core.content().is_changed() && core.content().cached().is_none() {
        core.content_mut().0.set(Mark::Wrong, true);
    }
    if core.content().is_changed() && !core.content().has(Mark::Wrong) {
        core.save(env);
    }
    core.content_mut().0.mark_damaged(env);
    core.replica_mut().set_has_state(false);
    core.release_orphaned_pages(env);
    core.save(env);
    env.wake_now();
    true
}

/// Has a damaged state tried again, if no leader has come to replace it.
pub(crate) fn plan_retry(election: &mut Election, core: &mut Core, env: &mut Env) {
    if !may_retry(core, env) {
        election.count_from(env.now());
    } else if election.has_lasted(RETRY_AFTER, env.now()) {
        core.content_mut().0.set(Mark::RetryDue, true);
    }
}

/// Takes the state up again if that is due and all of it is sound, and returns whether it did. The caller
/// must then apply the committed slots.
pub(crate) fn retry(election: &mut Election, core: &mut Core, env: &mut Env) -> bool {
    if !core.content().has(Mark::RetryDue) {
        return false;
    }
    let unchecked = election.unchecked_pages();
    let verdict = if may_retry(core, env) { check_state(unchecked, env) } else { Some(false) };
    let Some(is_back) = verdict else { return false };
    *unchecked = None;
    core.content_mut().0.set(Mark::RetryDue, false);
    if is_back {
        core.content_mut().0.retry(env);
        core.replica_mut().set_has_state(true);
        env.push(Effect::StatsChanged);
    }
    is_back
}

/// Whether the saved head and all its pages are sound, or `None` while they are being read.
fn check_state(unchecked: &mut Option<Vec<PageId>>, env: &mut Env) -> Option<bool> {
    let pages = match unchecked {
        Some(pages) => pages,
        None => {
            let head = env.disk().ask(Item::Head).then(|| env.disk().get(Item::Head))?;
            let Ok(state) = head.and_then(|head| State::open(&head)) else { return Some(false) };
            unchecked.insert(state.page_ids())
        }
    };
    while !pages.is_empty() {
        let first = pages.len().saturating_sub(CHECKED_AT_ONCE);
        if pages[first..].iter().filter(|it| !env.disk().ask(Item::Page(**it))).count() > 0 {
            return None;
        }
        let is_sound =
            |page| env.disk().get(Item::Page(page)).is_ok_and(|it| PageId::of(&it) == page);
        if !pages.drain(first..).all(is_sound) {
            return Some(false);
        }
    }
    Some(true)
}

fn may_retry(core: &Core, env: &Env) -> bool {
    (core.content().is_damaged() && !core.content().has(Mark::Wrong))
        && (core.live_leader(env.view()).is_none() && !core.snapshots().is_under_way())
}

/// Gives a damaged state up for good, so that the partition can be written off with no fence. Only a
/// snapshot brings the replica back.
pub(crate) fn stop_retrying(core: &mut Core, env: &mut Env) {
    let (content, _) = core.content_mut();
    if content.is_damaged() && !content.set(Mark::Wrong, true) {
        content.mark_unsaved(env);
    }
    if content.is_damaged() {
        core.save(env);
    }
}

pub(crate) fn soundness(core: &Core, env: &mut Env) -> Soundness {
    let content = core.content();
    let is_saved = !content.is_unsaved() && !env.disk().is_saving(Item::Row);
    match content.is_damaged() {
        true if content.has(Mark::Wrong) && is_saved => Soundness::GivenUp,
        true => Soundness::Damaged,
        false => Soundness::Sound,
    }
}

/// Asks the leader for its state, for as long as this one is damaged and no snapshot is arriving.
pub(crate) fn ask_for_snapshot(core: &Core, env: &mut Env) {
    if !core.content().is_damaged() {
        return;
    }
    env.wake(env.now() + ASK_EVERY);
    if let Some(leader) = core.live_leader(env.view())
        && !core.snapshots().is_receiving(leader.ballot, env.now())
    {
        let fetch = Message::Fetch { ballot: leader.ballot };
        env.send(leader.member.node, PeerMessage::Paxos(core.id(), fetch));
    }
}

/// A candidate fetches from the first voter that has the most, and may find that the same one every
/// time. If this is that voter and its state is damaged, it asks the others to send one instead. It cannot
/// tell which of them have any, and the candidate takes the newest that it is offered.
/// Perhaps none has all of it, so the candidate is also sent a digest, to check the others' slots against.
pub(crate) fn answer_fetch(candidate: Member, ballot: Ballot, core: &Core, env: &mut Env) {
    if !core.content().is_damaged() || ballot.candidate != candidate {
        return;
    }
    core.replica().send_digest(candidate, ballot, env.outbox());
    let (view, intents, by) = (env.view(), core.intents(), core.log().chosen().by);
    let members = intents.live().flat_map(|live| live.data_members()).copied();
    let mut others: Vec<_> =
        members.filter(|it| ![candidate, view.me()].contains(it) && view.is_up(*it)).collect();
    // Those of later intents took no part in its commits, and may have nothing.
    let took_part = |member: &Member| {
        intents.floor().configuration.holds_data(*member)
            || intents.standing().any(|it| it.lowest <= by && it.configuration.holds_data(*member))
    };
    if others.iter().any(took_part) {
        others.retain(took_part);
    }
    for other in others {
        env.send_pre_vote(other.node, PreVote::FetchFor(candidate, ballot));
    }
}

/// Whether this replica can take a `Fetch` that was passed on. None is passed on twice. One that has nothing
/// to send would go on to campaign, as a sender does, and outbid a candidate that is fetching from another.
pub(crate) fn may_stand_in(core: &mut Core, env: &mut Env) -> bool {
    let has_state = core.log().commit() > Slot(0) && !core.content().is_damaged();
    has_state && offload::reload(core, env) && !core.content().is_stalled()
}

/// Installs a snapshot that brings Paxos no news, if it can replace a damaged state. All its pages
/// have then arrived. The caller must take the replica's output.
pub(crate) fn repair(snapshot: &Snapshot, core: &mut Core, env: &mut Env) {
    if repairs(snapshot, core.content(), core.replica()) {
        core.replica_mut().reinstall(snapshot, env.outbox());
    }
}
