//! A head that is larger than a piece travels in slices, which are named and asked for like pages.
//!
//! **So no message of a snapshot grows with its partition,** but for 16 bytes of each slice's name. The slices are only
//! kept in memory, since the log gets the whole head when the snapshot is installed.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_paxos::Snapshot;
use edgeward_store::PageId;

/// What a sender offers. **Its slot and its slices come from one snapshot,** so no receiver can join
/// one state and install it as another.
pub(super) struct Head {
    snapshot: Box<Snapshot>,
    /// Only if it is too large for its offer.
    slices: Option<Slices>,
}

/// A head, or as much of it as has arrived.
#[derive(Default)]
pub(super) struct Slices {
    order: Vec<PageId>,
    present: BTreeMap<PageId, Bytes>,
}

impl Head {
    /// It is sliced if it has more than `most_bytes`.
    pub(super) fn new(snapshot: Box<Snapshot>, most_bytes: usize) -> Self {
        let image = &snapshot.image;
        let slices = (image.len() > most_bytes).then(|| Slices::cut(image, most_bytes));
        Self { snapshot, slices }
    }

    /// The snapshot, and the names of the slices if those stand in for its image.
    pub(super) fn offered(&self) -> (Box<Snapshot>, Option<Vec<PageId>>) {
        let mut snapshot = self.snapshot.clone();
        self.slices.as_ref().inspect(|_| snapshot.image = Bytes::new());
        (snapshot, self.slices.as_ref().map(|it| it.order.clone()))
    }

    pub(super) fn slice(&self, id: &PageId) -> Option<&Bytes> {
        self.slices.as_ref()?.get(id)
    }
}

impl Slices {
    fn cut(head: &Bytes, bytes: usize) -> Self {
        let slices = head.chunks(bytes).map(|it| (PageId::of(it), head.slice_ref(it)));
        let slices = Vec::from_iter(slices);
        Self {
            order: slices.iter().map(|it| it.0).collect(),
            present: slices.into_iter().collect(),
        }
    }

    /// It keeps those of `earlier` that it needs too.
    pub(super) fn awaiting(order: Vec<PageId>, mut earlier: Self) -> Self {
        let present = order.iter().filter_map(|id| earlier.present.remove_entry(id)).collect();
        Self { order, present }
    }

    pub(super) fn order(&self) -> &[PageId] {
        &self.order
    }

    fn get(&self, id: &PageId) -> Option<&Bytes> {
        self.present.get(id)
    }

    pub(super) fn missing(&self) -> impl Iterator<Item = PageId> {
        self.order.iter().copied().filter(|id| !self.present.contains_key(id))
    }

    pub(super) fn add(&mut self, id: PageId, slice: Bytes) {
        self.present.insert(id, slice);
    }

    /// `None` while any is missing.
    pub(super) fn join(&self) -> Option<Bytes> {
        let slices = self.order.iter().map(|id| self.get(id).map(|it| &it[..]));
        slices.collect::<Option<Vec<_>>>().map(|it| it.concat().into())
    }
}
