//! What the directory knows of the issued names that finished outside their birth zones.
//!
//! An epitaph says that a generation had finished at some version. It is put before the name retires, and until
//! then a restore may revive that generation. So it decides only the fate of a name whose members cannot go
//! on, and only if nothing shows a later commit.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_client::api::inspect_partitions_response::Record;
use edgeward_client::api::registry_of;

use crate::Holdings;
use crate::evidence::{Copies, rank};

/// The last epitaph of each name.
#[derive(Debug, Default)]
pub(crate) struct Epitaphs(BTreeMap<Bytes, Record>);

impl Epitaphs {
    pub(crate) fn new(mut all: Vec<Record>) -> Self {
        all.sort_by_key(|it| (rank(it.floor), it.ended_version));
        Self(all.into_iter().map(|it| (it.partition.clone(), it)).collect())
    }

    /// Those that need an entry even if nothing else is left of them, since they have a floor to keep.
    pub(crate) fn lasting_names(&self) -> impl Iterator<Item = &Bytes> {
        self.0.values().filter(|it| !it.encoded_floor.is_empty()).map(|it| &it.partition)
    }

    /// The one that ends `generation` or a later one, unless a copy or a backup is from after that end.
    pub(crate) fn last_word(
        &self,
        (name, generation): (&[u8], u32),
        copies: &Copies,
        holdings: &Holdings<'_>,
    ) -> Option<&Record> {
        self.0.get(name).filter(|it| {
            let end = (rank(it.floor).0, it.ended_version);
            generation < end.0 && !is_refuted(name, end, copies, holdings)
        })
    }
}

/// Whether a name went on after the `version` at which the tombstone of `generation` says that it ended.
pub(crate) fn is_refuted(
    name: &[u8],
    (generation, version): (u32, u64),
    copies: &Copies,
    holdings: &Holdings<'_>,
) -> bool {
    let saved = holdings.get(name).filter(|it| it.generation < generation);
    // What is not known to be committed may be a deposed leader's, and must not revive a match.
    let is_issued = registry_of(name).is_some();
    let is_later = |committed, accepted| version < if is_issued { committed } else { accepted };
    copies.remnant.is_some_and(|it| is_later(it.committed, it.version))
        || saved.is_some_and(|it| is_later(it.committed, it.version))
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::Ballot;

    use super::*;
    use crate::Saved;
    use crate::evidence::Remnant;

    const NAME: &str = "m~z~1000~00000000000000000000000000000001";

    /// The end that stands, for a first generation that finished at version 5, was restored, and finished at 9.
    /// Its copy and its salvage have committed so much, and then have a deposed leader's writes.
    fn end(generation: u32, copied: u64, saved: u64) -> Option<u64> {
        let floor = Some(Ballot { generation: 1, ..Ballot::default() });
        let at = |ended_version| Record {
            partition: NAME.into(),
            floor,
            ended_version,
            ..Record::default()
        };
        let remnant =
            Remnant { committed: copied, version: 15, node: 0, stamp: rank(None), slots: (0, 0) };
        let copies = Copies { remnant: Some(remnant), ..Copies::default() };
        let mut holdings = Holdings::default();
        let mut it = Saved::default();
        (it.committed, it.version) = (saved, 15);
        holdings.partitions.insert(NAME.into(), it);
        let epitaphs = Epitaphs::new(vec![at(9), at(5)]);
        epitaphs
            .last_word((NAME.as_bytes(), generation), &copies, &holdings)
            .map(|it| it.ended_version)
    }

    #[test]
    fn the_last_epitaph_stands_unless_something_is_later() {
        assert_eq!([end(0, 7, 7), end(0, 9, 9)], [Some(9); 2]);
        assert_eq!([end(0, 10, 7), end(0, 7, 10), end(2, 0, 0)], [None; 3]);
    }
}
