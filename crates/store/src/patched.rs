//! A leaf that is saved as its old page and a patch, until the patch has grown too large.
//!
//! **A leaf's keys are those of its page, overridden by its patch.** A loaded leaf has both in it, and
//! knows how it differs from the page. So a change drops the patch, and a seal or a shed makes it again.
//! See `journal/deltas-or-a-page-log.md`.

use crate::codec::Cursor;
use crate::leaf::{Leaf, Patch};
use crate::paged::{INLINE_BYTES, Ledger, Paged, Pager, Sealer};
use crate::{Damage, Level, PageId};

/// In a head, this comes before a page and its patch. No plain page begins with it.
const PATCHED: u8 = 2;

#[derive(Default)]
pub(crate) struct PatchedLeaf {
    leaf: Paged<Leaf>,
    /// Only while the leaf has a page, and has not changed since this was made.
    patch: Option<Box<Paged<Patch>>>,
}

/// Each save writes the patch again, and its end costs a whole leaf. Their sum is least near this.
/// Only the end of the patch frees room, and lets a purge reach a deleted value.
fn useful_patch_size(leaf: &Leaf) -> Option<usize> {
    let size = leaf.patch_size().filter(|size| *size < INLINE_BYTES.min(leaf.size() / 3));
    size.filter(|_| !leaf.has_removed_any() && leaf.shrinkage() <= leaf.size() / 32)
}

impl PatchedLeaf {
    pub(crate) fn new(leaf: Leaf, ledger: &mut Ledger) -> Self {
        Self { leaf: Paged::new(leaf, ledger), patch: None }
    }

    /// The records of one page, which may be a leaf, a patch or neither.
    pub(crate) fn of_page(id: PageId, pager: &mut Pager) -> Self {
        let Ok(Some(patch)) =
            Paged::<Patch>::stored(id, pager.ledger).preload(pager).map(|it| it.cloned())
        else {
            return Self { leaf: Paged::stored(id, pager.ledger), patch: None };
        };
        let mut leaf = Leaf::default();
        leaf.apply(&patch);
        Self::new(leaf, pager.ledger)
    }

    pub(crate) fn page_ids(&self) -> impl Iterator<Item = PageId> {
        self.leaf.id().into_iter().chain(self.patch.as_ref().and_then(|patch| patch.id()))
    }

    /// What is in memory, which may be nothing.
    #[inline]
    pub(crate) fn cached(&self) -> &Leaf {
        self.leaf.cached()
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.leaf.is_loaded()
    }

    #[inline]
    pub(crate) fn load(&mut self, pager: &mut Pager) -> Result<&mut Leaf, Damage> {
        if !self.is_loaded()
            && let Some(patch) = &mut self.patch
        {
            let loaded = patch.load(pager)?;
            self.leaf.load(pager)?;
            self.leaf.edit_keeping_page(pager.ledger, |leaf| leaf.apply(loaded));
            patch.shed(pager.ledger);
        }
        self.leaf.load(pager)
    }

    /// Loads it, if that takes no waiting. The page and the patch are asked for together.
    pub(crate) fn preload(&mut self, pager: &mut Pager) -> Result<Option<&mut Leaf>, Damage> {
        let is_at_hand = self.is_loaded()
            || self.leaf.is_at_hand(pager) & self.patch.iter().all(|it| it.is_at_hand(pager));
        is_at_hand.then(|| self.load(pager)).transpose()
    }

    #[inline]
    pub(crate) fn edit<R>(
        &mut self,
        pager: &mut Pager,
        change: impl FnOnce(&mut Leaf) -> R,
    ) -> Result<R, Damage> {
        if self.leaf.id().is_none() {
            return self.leaf.edit(pager, change);
        }
        self.edit_beside_page(pager, change)
    }

    #[inline(never)]
    fn edit_beside_page<R>(
        &mut self,
        pager: &mut Pager,
        change: impl FnOnce(&mut Leaf) -> R,
    ) -> Result<R, Damage> {
        let size = self.load(pager)?.patch_size();
        let counted = if self.drop_patch(pager.ledger) { None } else { size };
        let result = self.leaf.edit_keeping_page(pager.ledger, |leaf| {
            leaf.start_patch();
            change(leaf)
        });
        match useful_patch_size(self.cached()).filter(|_| pager.level >= Level::FOURTH) {
            Some(size) => pager.ledger.rewrite(size.saturating_sub(counted.unwrap_or(0))),
            None => self.leaf.edit(pager, Leaf::end_patch)?,
        }
        Ok(result)
    }

    /// Returns whether there was one.
    fn drop_patch(&mut self, ledger: &mut Ledger) -> bool {
        self.patch.take().map(|patch| patch.discard(ledger)).is_some()
    }

    fn make_patch(&mut self, ledger: &mut Ledger) {
        if self.patch.is_none() && self.cached().patch_size().is_some_and(|size| size > 0) {
            self.patch = Some(Box::new(Paged::new(self.cached().patch(), ledger)));
        }
    }

    /// Drops the keys for good, without loading them.
    pub(crate) fn discard(mut self, ledger: &mut Ledger) {
        self.drop_patch(ledger);
        self.leaf.discard(ledger);
    }

    /// It needs no seal first: the patch then stays in memory.
    pub(crate) fn shed(&mut self, ledger: &mut Ledger) {
        self.make_patch(ledger);
        self.leaf.shed(ledger);
        self.patch.iter_mut().for_each(|patch| patch.shed(ledger));
    }

    /// With `may_inline`, a small leaf or a patch goes in the head itself.
    pub(crate) fn seal(&mut self, sealer: &mut Sealer, may_inline: bool) {
        self.make_patch(sealer.ledger);
        sealer.head.extend(self.patch.is_some().then_some(PATCHED));
        self.leaf.seal(sealer, may_inline);
        if let Some(patch) = &mut self.patch {
            patch.seal(sealer, may_inline);
            patch.shed(sealer.ledger);
        }
    }

    pub(crate) fn open(head: &mut Cursor, ledger: &mut Ledger) -> Option<Self> {
        if head.0.first() != Some(&PATCHED) {
            return Some(Self { leaf: Paged::open(head, ledger)?, patch: None });
        }
        head.byte()?;
        let leaf = Paged::open(head, ledger).filter(|leaf| !leaf.is_loaded())?;
        Some(Self { leaf, patch: Some(Box::new(Paged::open(head, ledger)?)) })
    }
}
