//! One thread's piece of a wave: it makes the calls to some partitions, and notes what is left to do for them.
//!
//! Its calls see the shard's sums as they were when the wave began. So it has a share of whatever those ration,
//! and once that is spent it leaves its other calls to the shard's thread.

use edgeward_cluster::View;
use edgeward_partition::{Disk as _, Effect, Effects, Env, Input, Partition, RequestKey};
use edgeward_paxos::{Member, Message, Outbox, PartitionId, Round, Span, UnreadAccept};
use edgeward_prefetch::{self as prefetch, Step};
use edgeward_schema::{Answer, Failure, Response};
use rand::rngs::SmallRng;

use super::index::Index;
use super::queues::Places;
use super::surroundings::Surroundings;
use crate::disk::{Changes, Overlay};
use crate::requests::{Requests, Vote};

/// What a wave can give to a partition.
#[derive(Clone, Copy)]
pub(crate) enum Call<'a> {
    /// An entry of that leader's batch.
    Entry(Member, UnreadAccept<'a>),
    /// That member's vote for an entry of this node's batch, with the delays of the vote that made the quorum.
    Vote(Member, &'a Span, Option<&'a Vote>),
    /// A message of a round of confirmation.
    Message(Member, &'a Message),
    /// The same, out of a pack.
    Round(Member, &'a Round),
    /// A request, and whether the router has cleared it. It is made only if so, and if the partition leads.
    Request(RequestKey, bool),
    /// A checkpoint has taken the partition from the queue.
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The caller must make it, as it must all of the partition's later calls.
    Left,
    Made,
    /// It was an entry, and its usual answer has been taken back out of the outbox.
    Voted,
}

/// A call's partition, and its place in the wave's list.
pub(super) type Turn = (Index, u32);

/// What is left to do after the join, in order.
pub(super) enum Deed {
    /// The partition is not in the table's lists of those that have been called.
    Touch(Index),
    Effect(Index, Effect),
    /// The answers that follow were committed by this vote.
    Time(Vote),
    Answer(RequestKey, Response),
}

/// What a stripe may use.
#[derive(Clone, Copy)]
pub(super) struct Share {
    bytes: usize,
    reads: usize,
}

impl Share {
    pub(super) fn new(bytes: usize, reads: usize) -> Self {
        Self { bytes, reads }
    }
}

/// What all stripes read.
pub(super) struct Shared<'a> {
    calls: &'a [(PartitionId, Call<'a>)],
    requests: &'a Requests,
    shard: &'a Surroundings<'a>,
    share: Share,
    view: View<'a>,
}

impl<'a> Shared<'a> {
    pub(super) fn new(
        calls: &'a [(PartitionId, Call<'a>)],
        requests: &'a Requests,
        shard: &'a Surroundings<'a>,
        share: Share,
        view: View<'a>,
    ) -> Self {
        Self { calls, requests, shard, share, view }
    }
}

pub(super) struct Stripe<'a> {
    shared: &'a Shared<'a>,
    disk: Overlay<'a>,
    outbox: Outbox,
    effects: Effects,
    rng: SmallRng,
    notes: Notes,
    /// The memory that its calls have come to hold, apart from what the disk holds.
    held_bytes: usize,
    /// Whether a call has used something that the shard rations more closely than memory.
    is_spent: bool,
}

/// What a stripe has noted, apart from its disk and its outbox.
#[derive(Default)]
pub(super) struct Notes {
    deeds: Vec<Deed>,
    /// For each of its turns.
    outcomes: Vec<Outcome>,
    /// The partitions that have a record in this wave.
    appenders: Vec<Index>,
    /// The cached and the unapplied bytes of the partitions that were called, before and after.
    memory: [[usize; 2]; 2],
}

impl Notes {
    pub(super) fn into_parts(self) -> (Vec<Deed>, Vec<Outcome>, Vec<Index>, [[usize; 2]; 2]) {
        (self.deeds, self.outcomes, self.appenders, self.memory)
    }
}

impl<'a> Stripe<'a> {
    pub(super) fn new(
        shared: &'a Shared<'a>,
        disk: Overlay<'a>,
        outbox: Outbox,
        rng: SmallRng,
    ) -> Self {
        let (effects, notes, held_bytes, is_spent) = Default::default();
        Self { shared, disk, outbox, effects, rng, notes, held_bytes, is_spent }
    }

    /// Gives each of `entries` its own list of `turns`.
    pub(super) fn run(
        mut self,
        entries: &mut [&mut (Partition, Places)],
        turns: &[&[Turn]],
    ) -> (Changes, Outbox, Notes) {
        let count = turns.iter().map(|it| it.len()).sum();
        self.notes.outcomes.reserve(count);
        self.notes.deeds.reserve(count);
        self.notes.appenders.reserve(entries.len());
        for at in 0..entries.len() {
            prefetch::ahead(at, |later, step| {
                entries.get(later).inspect(|entry| self.prefetch(entry, turns[later], step));
            });
            self.serve(entries[at], turns[at]);
        }
        (self.disk.finish(), self.outbox, self.notes)
    }

    #[inline]
    fn prefetch(&self, entry: &(Partition, Places), turns: &[Turn], step: Step) {
        let mut has_message = false;
        for (_, at) in turns.iter().take(4) {
            let (_, call) = &self.shared.calls[*at as usize];
            match (call, step) {
                (_, Step::Record) => prefetch::value(call),
                (Call::Request(key, _), _) => self.shared.requests.prefetch(*key, step),
                (Call::Entry(_, accept), Step::Parts) => accept.prefetch(),
                (Call::Vote(_, span, _), Step::Parts) => prefetch::value(*span),
                (Call::Message(_, message), Step::Parts) => prefetch::value(*message),
                (Call::Round(_, round), Step::Parts) => prefetch::value(*round),
                _ => {}
            }
            has_message |= step != Step::Record && !matches!(call, Call::Request(..));
        }
        match step {
            Step::Record => prefetch::value(entry),
            _ if has_message => entry.0.prefetch_for_message(step),
            _ => entry.0.prefetch(step),
        }
    }

    /// Makes one partition's calls up to the first that it must leave, and then flushes it.
    fn serve(&mut self, entry: &mut (Partition, Places), turns: &[Turn]) {
        let (index, held, before) = (turns[0].0, self.outbox.held(), memory(&entry.0));
        let (mut made, mut wants_flush) = (0, false);
        self.disk.turn_to(entry.0.replica().id());
        for (_, at) in turns {
            let (id, call) = self.shared.calls[*at as usize];
            // Once one of its answers travels alone, the later ones must follow that.
            let is_in_step = self.outbox.held() == held;
            let Some(input) = self.input(id, call, &entry.0) else { break };
            let span = match &input {
                Input::Message(from, Message::Accept(it)) => Some((*from, Span::of(id, it))),
                _ => None,
            };
            let vote = if let Call::Vote(.., vote) = call { vote } else { None };
            wants_flush |= self.call(index, entry, input, vote);
            if let Call::Checkpoint = call {
                entry.1.leave_unsaved();
            }
            let has_voted = (is_in_step && self.outbox.held() > held)
                && span.is_some_and(|(leader, span)| self.outbox.take_back_vote(leader, &span));
            self.notes.outcomes.push(if has_voted { Outcome::Voted } else { Outcome::Made });
            made += 1;
        }
        self.notes.outcomes.extend(std::iter::repeat_n(Outcome::Left, turns.len() - made));
        if made == 0 {
            return;
        }
        // A flush may read pages, which a partition that waits for some must do on the shard's thread.
        if wants_flush && (self.disk.is_waiting() || self.call(index, entry, Input::Flush, None)) {
            self.notes.deeds.push(Deed::Effect(index, Effect::Flush));
        }
        self.notes.deeds.extend((*entry.1.in_used() != [true; 2]).then_some(Deed::Touch(index)));
        self.notes.appenders.extend(self.disk.has_appended().then_some(index));
        for (kind, (before, after)) in before.into_iter().zip(memory(&entry.0)).enumerate() {
            self.notes.memory[0][kind] += before;
            self.notes.memory[1][kind] += after;
            self.held_bytes += after.saturating_sub(before);
        }
    }

    /// `None` unless the call can be made here.
    #[inline]
    fn input(&self, id: PartitionId, call: Call, partition: &Partition) -> Option<Input<'static>> {
        let (replica, Share { bytes, reads }) = (partition.replica(), self.shared.share);
        let is_at_hand = replica.id() == id
            && !(partition.is_stalled() || partition.is_damaged() || self.disk.is_waiting())
            && replica.acceptor().log().offloaded_bytes() == 0;
        let has_room = !(self.is_spent || self.disk.is_untrusted())
            && (self.held_bytes + self.disk.bytes() < bytes && self.disk.reads() < reads);
        match call {
            _ if !(is_at_hand && has_room) => None,
            Call::Entry(from, it) => Some(Input::Message(from, Message::Accept(it.read()))),
            Call::Vote(from, span, _) => Some(Input::Message(from, span.vote())),
            Call::Message(from, message) => Some(Input::Message(from, message.clone())),
            Call::Round(from, round) => Some(Input::Message(from, round.message())),
            Call::Checkpoint => Some(Input::Checkpoint),
            Call::Request(key, is_cleared) => {
                (is_cleared && partition.is_leading()).then_some(Input::Request(key))
            }
        }
    }

    /// Returns whether the partition has asked for a flush.
    fn call(
        &mut self,
        index: Index,
        (partition, places): &mut (Partition, Places),
        input: Input,
        mut vote: Option<&Vote>,
    ) -> bool {
        let Self { shared: Shared { shard, view, .. }, disk, outbox, effects, rng, .. } = self;
        let id = partition.replica().id();
        let mut env = Env::new(id, *view, *shard, disk, outbox, effects, rng);
        partition.handle(input, &mut env);
        if let Some(why) = env.take_damage() {
            partition.handle(Input::Damaged(why), &mut env);
            disk.wake_later();
        }
        let (deeds, mut wants_flush) = (&mut self.notes.deeds, false);
        for effect in effects.drain() {
            match effect {
                Effect::Flush => wants_flush = true,
                Effect::Answer(key, result) => {
                    deeds.extend(vote.take().copied().map(Deed::Time));
                    deeds.push(Deed::Answer(key, response(result, partition, *view)));
                }
                _ if places.has(&effect) => {}
                _ => {
                    self.is_spent |= is_rationed(&effect);
                    if let Effect::ResultsReserved(bytes) = effect {
                        self.held_bytes += bytes;
                    }
                    deeds.push(Deed::Effect(index, effect));
                }
            }
        }
        wants_flush
    }
}

fn is_rationed(effect: &Effect) -> bool {
    matches!(effect, Effect::Placed(..) | Effect::LargeAnswer(_) | Effect::LargeElection(_))
}

/// A partition's cached and unapplied bytes.
#[inline]
pub(super) fn memory(partition: &Partition) -> [usize; 2] {
    [partition.cached_bytes(), partition.unapplied_bytes()]
}

/// The answer of a partition that this node leads.
#[inline]
pub(super) fn response(
    result: Result<Answer, Failure>,
    partition: &Partition,
    view: View,
) -> Response {
    Response { leader: Some(view.me().node), successor: partition.successor(view), result }
}
