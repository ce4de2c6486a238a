//! The names of what the node keeps in the state engine.

use edgeward_partition::Item;
use edgeward_paxos::PartitionId;
use edgeward_storage::Table;
use edgeward_store::PageId;

/// What is kept in the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    Row(PartitionId),
    Head(PartitionId),
    Page(PartitionId, PageId),
    Values(PartitionId),
    /// It is never written. Reading it lists the keys that begin with the partition's ID.
    PageList(PartitionId),
    Facts,
    /// The issued names whose rows may have been deleted.
    Forgotten,
}

impl Key {
    pub(super) fn of(id: PartitionId, item: Item) -> Self {
        match item {
            Item::Row => Self::Row(id),
            Item::Head => Self::Head(id),
            Item::Page(page) => Self::Page(id, page),
            Item::Values => Self::Values(id),
            Item::PageList => Self::PageList(id),
        }
    }

    pub(super) fn partition(self) -> Option<PartitionId> {
        match self {
            Self::Row(id) | Self::Head(id) | Self::Page(id, _) => Some(id),
            Self::Values(id) | Self::PageList(id) => Some(id),
            Self::Facts | Self::Forgotten => None,
        }
    }

    /// The page that an encoded key names, if it names one.
    pub(super) fn page_of(key: &[u8]) -> Option<PageId> {
        let page = key.get(size_of::<PartitionId>()..)?.try_into().ok()?;
        Some(PageId(u128::from_be_bytes(page)))
    }

    pub(crate) fn encode(self) -> (Table, Vec<u8>) {
        let bytes = |id: PartitionId| id.to_bytes().to_vec();
        match self {
            Self::Row(id) => (Table::Rows, bytes(id)),
            Self::Head(id) | Self::PageList(id) => (Table::Pages, bytes(id)),
            Self::Page(id, page) => (Table::Pages, [id.to_bytes(), page.0.to_be_bytes()].concat()),
            Self::Values(id) => (Table::Pages, [&id.to_bytes()[..], b"values"].concat()),
            Self::Facts => (Table::Meta, b"facts".to_vec()),
            Self::Forgotten => (Table::Meta, b"forgotten".to_vec()),
        }
    }
}
