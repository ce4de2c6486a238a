//! Steady replication: the Accepts of many partitions as one message, and one vote for them all.
//!
//! **A vote stands for exactly [`Span::vote`] for each entry that it does not leave out.** A follower makes it
//! only by taking that very message back out of its outbox, so no acceptor's rule is repeated here. Whatever
//! else it answers, or if it answers nothing, the entry is left out and the answer travels alone.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Accept, Ballot, Configuration, Member, Message, PartitionId, Slot, Values, encode_into};

/// A batch is full at either of these, which keeps a pass over it within the processor's cache.
const MOST_ENTRIES: usize = u8::MAX as usize + 1;
const FULL_BYTES: usize = 64 << 10;
/// A draft begins with this much room, and so is not moved five times for its first entry.
const FIRST_BYTES: usize = 2 << 10;

/// The sequence number of a log record that an outbox has issued. It does not name a client's write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// Names one of a node's batches. A vote for that of an earlier run must match none of this run's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct BatchId {
    pub run: u32,
    pub number: u64,
}

/// The slots of one entry of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Span {
    partition: PartitionId,
    ballot: Ballot,
    first: Slot,
    end: Slot,
}

impl Span {
    /// Those that `accept` brings.
    #[inline]
    pub fn of(partition: PartitionId, accept: &Accept) -> Self {
        let Accept { ballot, first, .. } = *accept;
        Self { partition, ballot, first, end: first.plus(accept.values.len()) }
    }

    /// Whose they are.
    #[inline]
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// Which they are.
    pub fn slots(&self) -> std::ops::Range<Slot> {
        self.first..self.end
    }

    /// The answer of a member that has its state, and whose log ends with these slots and has no hole.
    #[inline]
    pub fn vote(&self) -> Message {
        let Self { ballot, first, end, .. } = *self;
        Message::Accepted { ballot, first, end, matched: end.previous(), has_state: true }
    }
}

/// Accepts, encoded once for all the members that are sent them.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    id: BatchId,
    /// They lie apart, so that a follower can ask for their memory before it decodes anything.
    partitions: Bytes,
    accepts: Bytes,
}

impl Batch {
    /// What its vote names.
    pub fn id(&self) -> BatchId {
        self.id
    }

    /// That of each entry.
    pub fn partitions(&self) -> impl ExactSizeIterator<Item = PartitionId> {
        let (all, _) = self.partitions.as_chunks();
        all.iter().take(MOST_ENTRIES).copied().map(PartitionId::from_bytes)
    }

    /// Decodes one entry at a time, up to any that is malformed.
    pub fn entries(&self) -> impl Iterator<Item = (PartitionId, Accept)> {
        self.read().map(|(partition, fields, _)| (partition, accept(fields)))
    }

    /// The same, but it leaves the copying of their values to whoever takes each entry.
    pub fn unread_entries(&self) -> impl Iterator<Item = (PartitionId, UnreadAccept<'_>)> {
        self.read::<SmallVec<[&[u8]; 4]>>().map(|(partition, _, it)| (partition, UnreadAccept(it)))
    }

    fn read<'a, V: Deserialize<'a>>(
        &'a self,
    ) -> impl Iterator<Item = (PartitionId, Fields<V>, &'a [u8])> {
        let mut rest = &self.accepts[..];
        self.partitions().map_while(move |partition| {
            let (start, fields);
            (start, (fields, rest)) = (rest, postcard::take_from_bytes(rest).ok()?);
            Some((partition, fields, &start[..start.len() - rest.len()]))
        })
    }

    /// Roughly its encoded size.
    pub fn size(&self) -> usize {
        self.partitions.len() + self.accepts.len()
    }
}

/// An entry's ballot, first slot, values, commit point, and what is held by all.
type Fields<V> = (Ballot, Slot, V, Slot, Slot);

#[inline]
fn accept((ballot, first, values, commit, held_by_all): Fields<Values>) -> Accept {
    Accept { ballot, first, values, commit, held_by_all, introduction: None }
}

/// The bytes of an entry, which are known to be well formed.
#[derive(Clone, Copy)]
pub struct UnreadAccept<'a>(&'a [u8]);

impl UnreadAccept<'_> {
    /// Decodes it.
    #[inline]
    pub fn read(self) -> Accept {
        accept(postcard::from_bytes(self.0).expect("it has been looked over"))
    }

    /// Asks the processor for its bytes.
    #[inline]
    pub fn prefetch(self) {
        edgeward_prefetch::slice(self.0);
    }
}

impl std::fmt::Debug for Batch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ", self.id.number)?;
        f.debug_map().entries(self.entries().map(|(id, it)| (id, Message::Accept(it)))).finish()
    }
}

/// One member's answer to a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchVote {
    pub(crate) id: BatchId,
    /// How many entries it has looked at.
    pub(crate) seen: u16,
    /// The places of those for which it does not stand, in order.
    pub(crate) left_out: Vec<u8>,
}

impl BatchVote {
    /// The batch that it answers.
    pub fn id(&self) -> BatchId {
        self.id
    }

    /// For how many entries it stands.
    pub fn count(&self) -> usize {
        usize::from(self.seen).saturating_sub(self.left_out.len())
    }

    /// Whether it stands for the vote of the entry at this place.
    #[inline]
    pub fn covers(&self, at: usize) -> bool {
        at < usize::from(self.seen) && self.left_out.binary_search(&(at as u8)).is_err()
    }
}

/// What a leader keeps of a batch, to tell what the votes for it mean.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Manifest {
    configuration: Configuration,
    /// A bit for each of the data members that it is for, the leader among them.
    members: u64,
    spans: Vec<Span>,
    /// The last of the leader's own records of these slots.
    pub(crate) written: WriteId,
}

impl Manifest {
    /// That of every entry.
    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Those that it is for, the leader among them, each with its bit as a data member.
    pub fn members(&self) -> impl Iterator<Item = (Member, u64)> {
        let all = self.configuration.data_members().iter().enumerate();
        all.map(|(at, member)| (*member, 1 << at)).filter(|(_, bit)| self.members & bit != 0)
    }

    /// The entries.
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }
}

/// A batch that has yet to be named.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Draft {
    manifest: Manifest,
    accepts: Vec<u8>,
}

impl Draft {
    pub(crate) fn new(configuration: Configuration, members: u64) -> Self {
        let ((spans, written), accepts) = (Default::default(), Vec::with_capacity(FIRST_BYTES));
        Self { manifest: Manifest { configuration, members, spans, written }, accepts }
    }

    #[inline]
    pub(crate) fn takes(&self, configuration: &Configuration, members: u64) -> bool {
        self.manifest.members == members && self.manifest.configuration == *configuration
    }

    pub(crate) fn is_for_same_members(&self, other: &Self) -> bool {
        self.takes(&other.manifest.configuration, other.manifest.members)
    }

    /// Adds the entries of one for the same members, or gives it back if they do not fit.
    pub(crate) fn append(&mut self, other: Self, written: WriteId) -> Option<Self> {
        if self.manifest.spans.len() + other.manifest.spans.len() > MOST_ENTRIES {
            return Some(other);
        }
        self.manifest.spans.extend(other.manifest.spans);
        self.accepts.extend(other.accepts);
        self.manifest.written = written;
        None
    }

    pub(crate) fn written_by(mut self, written: WriteId) -> Self {
        self.manifest.written = written;
        self
    }

    pub(crate) fn is_full(&self) -> bool {
        self.manifest.spans.len() == MOST_ENTRIES || self.accepts.len() >= FULL_BYTES
    }

    #[inline]
    pub(crate) fn push(&mut self, partition: PartitionId, accept: &Accept, written: WriteId) {
        let Accept { ballot, first, values, commit, held_by_all, introduction } = accept;
        assert!(introduction.is_none(), "an introduction must wait for its sync");
        encode_into(&(ballot, first, values, commit, held_by_all), &mut self.accepts);
        self.manifest.spans.push(Span::of(partition, accept));
        self.manifest.written = written;
    }

    /// No other batch of this node may ever have that `id`.
    pub fn seal(self, id: BatchId) -> (Batch, Manifest) {
        let partitions = self.manifest.spans.iter().map(|it| it.partition.to_bytes());
        let partitions = Vec::from_iter(partitions).into_flattened().into();
        (Batch { id, partitions, accepts: self.accepts.into() }, self.manifest)
    }
}
