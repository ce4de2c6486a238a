//! Values that have a page of their own, so that changing a neighbour does not rewrite them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::codec::{Cursor, Encode};
use crate::paged::{Kind, Ledger, Pager, Sealer};
use crate::{Damage, PageId};

/// Between a page's kind and its value: a serial number. It keeps equal values in different pages,
/// so that no page needs a count of its users.
const SERIAL_BYTES: usize = 8;

/// The large values of a partition. Once sealed they are read from their pages, and not cached.
#[derive(Default)]
pub(crate) struct LargeValues {
    /// Each page, with its bytes until it is sealed.
    pages: BTreeMap<PageId, Option<Bytes>>,
    serial: u64,
}

impl LargeValues {
    pub(crate) fn insert(&mut self, value: &[u8], ledger: &mut Ledger) -> PageId {
        self.serial += 1;
        let page = [&[Kind::Large as u8][..], &self.serial.to_le_bytes(), value].concat();
        let id = PageId::of(&page);
        ledger.memory += page.len();
        self.pages.insert(id, Some(page.into()));
        id
    }

    pub(crate) fn get(&self, id: PageId, pager: &mut Pager) -> Result<Bytes, Damage> {
        match self.pages.get(&id) {
            Some(Some(page)) => Ok(page.slice(1 + SERIAL_BYTES..)),
            Some(None) => Ok(pager.read(id, Kind::Large)?.slice(SERIAL_BYTES..)),
            None => Err(Damage::Bytes(format!("the head does not name page {id:?}"))),
        }
    }

    /// Like [`Self::get`], even of a page that no head names.
    pub(crate) fn get_if_at_hand(
        &self,
        id: PageId,
        pager: &mut Pager,
    ) -> Result<Option<Bytes>, Damage> {
        match self.pages.get(&id) {
            Some(Some(_)) => self.get(id, pager).map(Some),
            _ if !pager.pages.is_at_hand(id) => Ok(None),
            _ => Ok(Some(pager.read(id, Kind::Large)?.slice(SERIAL_BYTES..))),
        }
    }

    /// It is not kept, so this only has it brought to hand. If it is missing, that shows now, and not
    /// halfway through a command.
    pub(crate) fn preload(&self, id: PageId, pager: &mut Pager) -> Result<(), Damage> {
        if self.pages.get(&id).is_some_and(Option::is_none) && pager.pages.is_at_hand(id) {
            pager.pages.read(id)?;
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub(crate) fn remove(&mut self, id: PageId, ledger: &mut Ledger) {
        match self.pages.remove(&id) {
            Some(Some(page)) => ledger.memory -= page.len(),
            Some(None) => ledger.retired.push(id),
            None => {}
        }
    }

    pub(crate) fn clear(&mut self, ledger: &mut Ledger) {
        while let Some((&id, _)) = self.pages.first_key_value() {
            self.remove(id, ledger);
        }
    }

    pub(crate) fn page_ids(&self) -> impl Iterator<Item = PageId> {
        self.pages.iter().filter(|(_, unsealed)| unsealed.is_none()).map(|(id, _)| *id)
    }

    /// What the index takes; the ledger counts the values.
    pub(crate) fn memory(&self) -> usize {
        self.pages.len() * size_of::<(PageId, Option<Bytes>)>() * 3 / 2
    }

    pub(crate) fn seal(&mut self, sealer: &mut Sealer) {
        sealer.head.number(self.serial);
        sealer.head.number(self.pages.len() as u64);
        for (id, unsealed) in &mut self.pages {
            sealer.head.extend_from_slice(&id.0.to_le_bytes());
            if let Some(page) = unsealed.take() {
                sealer.ledger.memory -= page.len();
                sealer.added.push((*id, page));
            }
        }
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        let serial = head.number()?;
        Some(Self { serial, pages: head.list(|head| Some((PageId(head.u128()?), None)))? })
    }
}
