//! The life of a page inside a state: loaded when needed, changed in memory, written at a seal.

use bytes::Bytes;

use crate::codec::{Cursor, Encode};
use crate::{Damage, Level, PageId, Pages, Sealed};

/// Content this small may stay in the head, which saves a write now and a read later.
pub(crate) const INLINE_BYTES: usize = 2048;

/// A page's first byte, so that pages of different kinds never have the same bytes.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Leaf = 1,
    Large = 2,
    Run = 3,
    Chunk = 4,
    Patch = 5,
}

/// What a page holds once it is decoded. The default must own no memory.
pub(crate) trait Content: Default {
    const KIND: Kind;

    /// May rearrange the content, but not change its meaning or its memory.
    fn encode(&mut self, out: &mut Vec<u8>);
    fn decode(bytes: &[u8]) -> Option<Self>;
    /// The bytes that it owns on the heap.
    fn memory(&self) -> usize;
}

/// What all the pages of a state add up to.
#[derive(Default)]
pub(crate) struct Ledger {
    /// Pages of the last seal that have since been changed or dropped.
    pub(crate) retired: Vec<PageId>,
    /// The memory of all content that is loaded.
    pub(crate) memory: usize,
    /// How many leaves are not.
    pub(crate) stored_leaves: u32,
    /// The size of the pages of the last seal that have since been changed, or of their patches.
    pub(crate) rewritten: u32,
}

impl Ledger {
    pub(crate) fn rewrite(&mut self, bytes: usize) {
        self.rewritten = self.rewritten.saturating_add(bytes as u32);
    }
}

/// What it takes to load or change a page.
pub(crate) struct Pager<'a> {
    pub(crate) pages: &'a mut dyn Pages,
    pub(crate) ledger: &'a mut Ledger,
    /// The state's, or an earlier one.
    pub(crate) level: Level,
}

impl Pager<'_> {
    /// The checked bytes of a page, after its kind.
    pub(crate) fn read(&mut self, id: PageId, kind: Kind) -> Result<Bytes, Damage> {
        let bytes = self.pages.read(id)?;
        if PageId::of(&bytes) != id || bytes.first() != Some(&(kind as u8)) {
            return Err(Damage::Bytes(format!(
                "page {id:?} does not hold the bytes that it should"
            )));
        }
        Ok(bytes.slice(1..))
    }
}

/// A seal in progress.
pub(crate) struct Sealer<'a> {
    pub(crate) head: Vec<u8>,
    pub(crate) added: Vec<(PageId, Bytes)>,
    pub(crate) ledger: &'a mut Ledger,
}

impl Sealer<'_> {
    pub(crate) fn finish(self) -> Sealed {
        let Self { head, mut added, ledger } = self;
        let mut removed = std::mem::take(&mut ledger.retired);
        ledger.rewritten = 0;
        // A page that was changed and changed back is neither new nor gone.
        removed.sort_unstable();
        added.retain(|(id, _)| removed.binary_search(id).map(|at| removed.remove(at)).is_err());
        Sealed { head: head.into(), added, removed }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Place {
    /// Only in memory: changed since the last seal, or kept in the head.
    #[default]
    Memory,
    /// In a page, and also in memory.
    Cached,
    /// Only in a page.
    Stored,
}

/// Content that may be in memory, in a page, or both.
#[derive(Default)]
pub(crate) struct Paged<T> {
    place: Place,
    /// The default while it is [`Place::Stored`].
    content: T,
    /// Meaningless while it is [`Place::Memory`].
    id: PageId,
}

const IN_HEAD: u8 = 0;
const IN_PAGE: u8 = 1;

impl<T: Content> Paged<T> {
    /// What it adds to [`Ledger::stored_leaves`] while it is stored.
    const LEAVES: u32 = matches!(T::KIND, Kind::Leaf) as u32;

    pub(crate) fn new(content: T, ledger: &mut Ledger) -> Self {
        ledger.memory += content.memory();
        Self { place: Place::Memory, content, id: PageId::default() }
    }

    /// The page that holds the content, if one does.
    pub(crate) fn id(&self) -> Option<PageId> {
        (self.place != Place::Memory).then_some(self.id)
    }

    /// What is in memory, which may be nothing.
    #[inline]
    pub(crate) fn cached(&self) -> &T {
        &self.content
    }

    /// The caller may rearrange the content, as [`Content::encode`] may.
    #[inline]
    pub(crate) fn load(&mut self, pager: &mut Pager) -> Result<&mut T, Damage> {
        if self.place == Place::Stored {
            self.fetch(pager)?;
        }
        Ok(&mut self.content)
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.place != Place::Stored
    }

    /// Loads it, if that takes no waiting.
    pub(crate) fn preload(&mut self, pager: &mut Pager) -> Result<Option<&mut T>, Damage> {
        self.is_at_hand(pager).then(|| self.load(pager)).transpose()
    }

    pub(crate) fn is_at_hand(&self, pager: &mut Pager) -> bool {
        self.is_loaded() || pager.pages.is_at_hand(self.id)
    }

    #[cold]
    fn fetch(&mut self, pager: &mut Pager) -> Result<(), Damage> {
        let bytes = pager.read(self.id, T::KIND)?;
        self.content =
            T::decode(&bytes).ok_or_else(|| Damage::Undecodable(format!("page {:?}", self.id)))?;
        self.place = Place::Cached;
        pager.ledger.memory += self.content.memory();
        pager.ledger.stored_leaves -= Self::LEAVES;
        Ok(())
    }

    #[inline]
    pub(crate) fn edit<R>(
        &mut self,
        pager: &mut Pager,
        change: impl FnOnce(&mut T) -> R,
    ) -> Result<R, Damage> {
        self.load(pager)?;
        if let Some(id) = self.id() {
            pager.ledger.retired.push(id);
            pager.ledger.rewrite(self.content.memory());
        }
        self.place = Place::Memory;
        Ok(self.edit_keeping_page(pager.ledger, change))
    }

    /// Changes the content only if that retires no page.
    #[inline]
    pub(crate) fn edit_unsealed<R>(
        &mut self,
        ledger: &mut Ledger,
        change: impl FnOnce(&mut T) -> R,
    ) -> Option<R> {
        (self.place == Place::Memory).then(|| self.edit_keeping_page(ledger, change))
    }

    /// Changes content that is loaded. If it has a page, the caller must save how it differs from that.
    #[inline]
    pub(crate) fn edit_keeping_page<R>(
        &mut self,
        ledger: &mut Ledger,
        change: impl FnOnce(&mut T) -> R,
    ) -> R {
        ledger.memory -= self.content.memory();
        let result = change(&mut self.content);
        ledger.memory += self.content.memory();
        result
    }

    /// Drops the content for good, without loading it.
    pub(crate) fn discard(self, ledger: &mut Ledger) {
        ledger.retired.extend(self.id());
        ledger.memory -= self.content.memory();
        ledger.stored_leaves -= if self.is_loaded() { 0 } else { Self::LEAVES };
    }

    pub(crate) fn shed(&mut self, ledger: &mut Ledger) {
        if self.place == Place::Cached {
            ledger.memory -= std::mem::take(&mut self.content).memory();
            ledger.stored_leaves += Self::LEAVES;
            self.place = Place::Stored;
        }
    }

    /// Names the content's page in the head, making that page if need be. With `may_inline`, small
    /// content goes in the head itself.
    pub(crate) fn seal(&mut self, sealer: &mut Sealer, may_inline: bool) {
        if self.place == Place::Memory {
            let mut page = Vec::with_capacity(1 + self.content.memory());
            page.push(T::KIND as u8);
            self.content.encode(&mut page);
            // Empty pages would all have one name, so they are never made.
            if page.len() == 1 || (may_inline && page.len() <= INLINE_BYTES) {
                sealer.head.push(IN_HEAD);
                sealer.head.string(&page[1..]);
                return;
            }
            page.shrink_to_fit();
            (self.place, self.id) = (Place::Cached, PageId::of(&page));
            sealer.added.push((self.id, page.into()));
        }
        sealer.head.push(IN_PAGE);
        sealer.head.extend_from_slice(&self.id.0.to_le_bytes());
    }

    pub(crate) fn open(head: &mut Cursor, ledger: &mut Ledger) -> Option<Self> {
        match head.byte()? {
            IN_HEAD => Some(Self::new(T::decode(head.string()?)?, ledger)),
            IN_PAGE => Some(Self::stored(PageId(head.u128()?), ledger)),
            _ => None,
        }
    }

    pub(crate) fn stored(id: PageId, ledger: &mut Ledger) -> Self {
        ledger.stored_leaves += Self::LEAVES;
        Self { place: Place::Stored, content: T::default(), id }
    }
}
