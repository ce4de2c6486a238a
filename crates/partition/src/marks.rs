//! What is noted about a replica's content. The flags share two bytes, since every replica has them.

#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// The state was used since eviction last considered it.
    Used = 1,
    /// The state is in memory only because it is being scrubbed.
    Borrowed = 2,
    /// The engine has offloaded values that the next row will not need.
    SpareValues = 4,
    /// The offloaded values are damaged, so the replica cannot vote.
    LostValues = 8,
    /// The state may not be what the applied slots make, even if all of it can be read.
    Wrong = 16,
    /// A damaged state is being read, to see whether it is sound again.
    RetryDue = 32,
    /// A recovery has said that its backups have all that this copy has. A restart forgets that.
    Salvaged = 64,
    /// The copy is forked only until it is known whether it was given up with its zone.
    MayBeGivenUp = 128,
    /// Something in the partition has changed since it was saved.
    Unsaved = 256,
    /// It has been seen to have a timer, which only a leader lends.
    HasTimers = 512,
    /// An earlier run heard of its generation's end, or its name has had several since. No peer need have told of the fence.
    EndedLongAgo = 1024,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Marks(u16);

impl Marks {
    #[inline]
    pub(crate) fn has(self, mark: Mark) -> bool {
        self.0 & mark as u16 != 0
    }

    /// Returns what the mark was before.
    #[inline]
    pub(crate) fn set(&mut self, mark: Mark, is_set: bool) -> bool {
        let before = self.has(mark);
        self.0 = if is_set { self.0 | mark as u16 } else { self.0 & !(mark as u16) };
        before
    }
}
