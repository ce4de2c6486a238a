//! Waves: many calls to partitions, made on several threads at once.
//!
//! **A wave leaves the shard as if its stripes had run one after another, on the shard's thread.** The calls are
//! sorted by partition and cut into stripes. A stripe borrows its partitions, can only read the rest of the shard,
//! and notes what it would change. The join does those things, stripe by stripe. So neither the number of threads
//! nor their timing changes any result. No batch is taken and no save closed meanwhile, so the log and the engine
//! still get whole calls, in one order.

use std::sync::Arc;

use edgeward_cluster::{Trace, View};
use edgeward_partition::{Effect, RequestKey, ShardView, renumber_last_record};
use edgeward_paxos::{Outbox, PartitionId};
use edgeward_schema::{Header, PeerMessage};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::index::Index;
use super::room::Work;
use super::stripe::{Call, Deed, Notes, Outcome, Share, Shared, Stripe, Turn};
use super::surroundings::Surroundings;
use super::{Partitions, apply_effect};
use crate::disk::Changes;
use crate::traffic::Traffic;

/// It divides evenly among two, three, four or six threads.
const STRIPES: usize = 12;
/// About what an entry or a write adds to the log.
const RECORD_BYTES: usize = 320;

/// The join asks for a request so many deeds before it answers that.
const DEEDS_AHEAD: usize = 12;

/// A small partition's save takes as long as about so many other calls.
const CALLS_PER_SAVE: usize = 25;
/// Partitions are saved together until they have this much in the cache. One that is larger is saved alone.
const MOST_SAVED_BYTES: usize = 1 << 20;

/// One stripe of a wave.
pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// A batch, or one or many messages of rounds of confirmation.
pub(crate) type Queued = (Header, PeerMessage);

/// The threads that a driver lends to its node.
pub trait Crew: Send + Sync {
    /// Fewer calls than this are not worth a wave, and are made on the node's thread.
    fn least_calls(&self) -> usize;

    /// A small wave has a stripe for each so many calls, and so wakes no more threads than it can use.
    fn calls_per_stripe(&self) -> usize {
        1
    }

    /// Does all the jobs, in any order and on any threads.
    fn run(&self, jobs: Vec<Job<'_>>);
}

/// The input that waits for a wave. It waits only while there is a crew, and never beyond its turn.
#[derive(Default)]
pub(crate) struct Wave {
    crew: Option<Arc<dyn Crew>>,
    messages: Vec<Queued>,
    requests: Vec<RequestKey>,
    calls: usize,
}

impl Wave {
    pub(crate) fn set_crew(&mut self, crew: Option<Arc<dyn Crew>>) {
        self.crew = crew;
    }

    /// Whether input is to be added to it.
    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.crew.is_some() || self.calls > 0
    }

    pub(crate) fn calls(&self) -> usize {
        self.calls
    }

    /// The crew, if so many calls are worth a wave.
    pub(crate) fn crew_for(&self, calls: usize) -> Option<Arc<dyn Crew>> {
        self.crew.as_ref().filter(|crew| calls >= crew.least_calls().max(1)).cloned()
    }

    #[inline]
    pub(crate) fn add_message(&mut self, header: &Header, message: PeerMessage) {
        self.calls += message.count().max(1);
        self.messages.push((*header, message));
    }

    #[inline]
    pub(crate) fn add_request(&mut self, key: RequestKey) {
        self.calls += 1;
        self.requests.push(key);
    }

    pub(crate) fn take(&mut self) -> (Vec<Queued>, Vec<RequestKey>) {
        self.calls = 0;
        (std::mem::take(&mut self.messages), std::mem::take(&mut self.requests))
    }
}

/// Makes as many of the `calls` as it can, those to one partition in their order, and says how each went. It leaves
/// those to a partition that `is_held`.
pub(crate) fn run_wave(
    partitions: &mut Partitions,
    crew: &dyn Crew,
    calls: &[(PartitionId, Call)],
    is_held: impl Fn(PartitionId) -> bool,
    traffic: &mut Traffic,
    view: View,
) -> Vec<Outcome> {
    let mut turns = Vec::with_capacity(calls.len());
    let mut places = 0..;
    for same in calls.chunk_by(|a, b| a.0 == b.0) {
        let index = partitions.table.guess(same[0].0).filter(|_| !is_held(same[0].0));
        turns.extend(same.iter().zip(&mut places).filter_map(|(_, at)| Some((index?, at))));
    }
    turns.sort_unstable_by_key(|(index, at)| u64::from(index.0) << 32 | u64::from(*at));
    let stripes = fork(partitions, crew, calls, &turns, traffic, view);

    let (mut outcomes, mut turns) = (vec![Outcome::Left; calls.len()], turns.iter());
    let mut all_deeds = Vec::with_capacity(STRIPES);
    for (changes, outbox, notes) in stripes {
        let (deeds, made, appenders, [before, after]) = notes.into_parts();
        let shift = partitions.disk.absorb(changes);
        for index in appenders.into_iter().filter(|_| shift > 0) {
            renumber_last_record(&mut partitions.table.entry_mut(index).0, shift);
        }
        partitions.outbox.absorb(outbox);
        partitions.usage.on_resized(before, after);
        made.into_iter().zip(&mut turns).for_each(|(it, (_, at))| outcomes[*at as usize] = it);
        all_deeds.push((deeds, shift));
    }
    for (deeds, shift) in all_deeds {
        let mut deeds = deeds.into_iter();
        while let Some(deed) = deeds.next() {
            if let Some(Deed::Answer(key, _)) = deeds.as_slice().get(DEEDS_AHEAD) {
                traffic.requests().get(*key).inspect(|it| edgeward_prefetch::value(*it));
            }
            act(partitions, deed, shift, traffic, view);
        }
    }
    outcomes
}

/// Saves a partition that a checkpoint took from the queue. If there is a crew, it also saves those that `next` gives.
pub(crate) fn save_with_others(
    partitions: &mut Partitions,
    first: Index,
    mut next: impl FnMut() -> Option<Index>,
    traffic: &mut Traffic,
    view: View,
) {
    if !partitions.next_wave.is_open() {
        return partitions.checkpoint(first, traffic, view);
    }
    let (table, mut indexes) = (&partitions.table, vec![first]);
    let size = |index| table[index].cached_bytes() + table[index].unapplied_bytes();
    let mut bytes = size(first);
    while (bytes < MOST_SAVED_BYTES && indexes.len() < 2 * STRIPES)
        && let Some(index) = next()
    {
        bytes += size(index);
        indexes.push(index);
    }
    let is_alone = |index: &mut Index| table.is_vacant(*index) || size(*index) >= MOST_SAVED_BYTES;
    let alone = Vec::from_iter(indexes.extract_if(.., is_alone));
    if let Some(crew) = partitions.next_wave.crew_for(CALLS_PER_SAVE * indexes.len()) {
        let call = |index: &Index| (table[*index].replica().id(), Call::Checkpoint);
        let calls = Vec::from_iter(indexes.iter().map(call));
        let mut outcomes =
            run_wave(partitions, &*crew, &calls, |_| false, traffic, view).into_iter();
        indexes.retain(|_| outcomes.next() == Some(Outcome::Left));
    }
    indexes.into_iter().chain(alone).for_each(|index| partitions.checkpoint(index, traffic, view));
}

/// Has the crew run the stripes, and returns what they have noted.
fn fork(
    partitions: &mut Partitions,
    crew: &dyn Crew,
    calls: &[(PartitionId, Call)],
    turns: &[Turn],
    traffic: &mut Traffic,
    view: View,
) -> Vec<(Changes, Outbox, Notes)> {
    let backlog = partitions.write_backlog(view);
    let Partitions { table, disk, outbox, usage, .. } = partitions;
    let (budget, (requests, rng)) = (view.settings().memory, traffic.lend());
    let shard = Surroundings::new(requests, usage, backlog, view);
    let work = if let [(_, Call::Checkpoint), ..] = calls { Work::Save } else { Work::Accept };
    let bytes = (backlog.room_for(work, budget).unwrap_or(0))
        .min(budget.unapplied_slots().saturating_sub(usage.unapplied_bytes()))
        .min(shard.free_result_bytes());
    let reads = view.settings().limits.page_reads.saturating_sub(disk.engine().page_reads().len());
    let weight = turns.len() * if let Work::Save = work { CALLS_PER_SAVE } else { 1 };
    let stripes = weight.div_ceil(crew.calls_per_stripe()).clamp(1, STRIPES);
    let share = Share::new(bytes / STRIPES, reads.div_ceil(STRIPES));
    let shared = &Shared::new(calls, requests, &shard, share, view);

    let records =
        calls.iter().filter(|it| matches!(it.1, Call::Entry(..) | Call::Request(..))).count();
    let lists = Vec::from_iter(turns.chunk_by(|a, b| a.0 == b.0));
    let mut entries = table.lend(lists.iter().map(|list| list[0].0));
    let (mut lists, mut entries, mut left) = (&lists[..], &mut entries[..], turns.len());
    let (mut results, disk, outbox) = ([const { None }; STRIPES], &*disk, &*outbox);
    let mut jobs: Vec<Job> = Vec::with_capacity(STRIPES);
    for (at, result) in results[..stripes].iter_mut().enumerate() {
        let (wanted, mut count, mut taken) = (left.div_ceil(stripes - at), 0, 0);
        while taken < wanted {
            (count, taken) = (count + 1, taken + lists[count].len());
        }
        if count > 0 {
            let own_lists = lists.split_off(..count).expect("they were counted");
            let own_entries = entries.split_off_mut(..count).expect("each list has one");
            let rng = SmallRng::from_rng(rng);
            left -= taken;
            jobs.push(Box::new(move || {
                let disk = disk.overlay(taken * records * RECORD_BYTES / calls.len());
                let stripe = Stripe::new(shared, disk, outbox.fork(), rng);
                *result = Some(stripe.run(own_entries, own_lists));
            }));
        }
    }
    let count = jobs.len();
    crew.run(jobs);
    results.into_iter().take(count).map(|it| it.expect("the crew does every job")).collect()
}

#[inline]
fn act(partitions: &mut Partitions, deed: Deed, shift: u64, traffic: &mut Traffic, view: View) {
    match deed {
        Deed::Touch(index) => _ = partitions.table.touch(index),
        Deed::Time(vote) => traffic.requests_mut().on_vote(vote),
        Deed::Answer(key, response) => traffic.finish(key, response, view),
        Deed::Effect(index, mut effect) => {
            if let Effect::Trace(trace) = &mut effect
                && let Trace::Wrote { lsn, .. } = &mut **trace
            {
                lsn.0 += shift;
            }
            apply_effect(partitions, index, effect, traffic, view);
        }
    }
}
