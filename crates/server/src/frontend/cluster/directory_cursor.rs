//! How far a listing has read the directory. Its encoding is the listing's page token.
//!
//! The directory's partitions are led all over the world, so a page reads many of them at once and
//! costs one round trip to the farthest.

use bytes::Bytes;
use edgeward_api::{Error, Reason};
use edgeward_node::name_index;

/// One page reads this many directory partitions, and this many entries from them all together.
const PARTITIONS_AT_ONCE: usize = 64;
const ENTRIES_AT_ONCE: usize = 16_384;

pub(super) struct DirectoryCursor {
    /// The directory partitions that are being read, each with the key at which it goes on.
    open: Vec<(u16, Bytes)>,
    /// The directory partitions that have not been begun.
    unopened: std::ops::Range<u16>,
}

impl DirectoryCursor {
    /// An empty token is the start of a directory of `count` partitions.
    pub(super) fn decode(token: &[u8], count: u16) -> Result<Self, Error> {
        let decoded =
            if token.is_empty() { Ok((0, Vec::new())) } else { postcard::from_bytes(token) };
        let is_sound = |(next, open): &(u16, Vec<(u16, Bytes)>)| {
            let has_work = *next < count || !open.is_empty();
            has_work && open.len() <= PARTITIONS_AT_ONCE && open.iter().all(|it| it.0 < count)
        };
        let malformed = || Error::new(Reason::Malformed, "this is no page token");
        let (next, open) = decoded.ok().filter(is_sound).ok_or_else(malformed)?;
        Ok(Self { open, unopened: next..count })
    }

    /// `None` once everything has been read.
    pub(super) fn encode(&self) -> Option<Bytes> {
        let token = postcard::to_stdvec(&(self.unopened.start, &self.open));
        let is_done = self.open.is_empty() && self.unopened.is_empty();
        (!is_done).then(|| token.expect("writing to memory cannot fail").into())
    }

    /// The scans that make up the next page, each with its start and limit: at least one. A directory partition
    /// counts as read to its end unless it is passed to [`Self::resume`].
    pub(super) fn take_scans(&mut self) -> Vec<(u16, Bytes, u32)> {
        let mut open = std::mem::take(&mut self.open);
        let fresh = self.unopened.by_ref().take(PARTITIONS_AT_ONCE - open.len());
        open.extend(fresh.map(|index| (index, Bytes::new())));
        let limit = (ENTRIES_AT_ONCE / open.len()) as u32;
        open.into_iter().map(|(index, start)| (index, start, limit)).collect()
    }

    /// Whether it holds a key that may stand for a partition outside `keyspace`.
    pub(super) fn shows_more_than(&self, keyspace: &str) -> bool {
        let own = name_index::prefix(keyspace, b"");
        self.open.iter().any(|(_, key)| !key.is_empty() && !key.starts_with(&own))
    }

    pub(super) fn resume(&mut self, index: u16, start: Bytes) {
        self.open.push((index, start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_directory_partition_is_read_from_its_start_and_from_where_it_stopped() {
        let (mut token, mut scanned) = (Some(Bytes::new()), Vec::new());
        while let Some(bytes) = token {
            let mut cursor = DirectoryCursor::decode(&bytes, 150).unwrap();
            for (index, start, _) in cursor.take_scans() {
                if index % 3 == 0 && start.is_empty() {
                    cursor.resume(index, "more".into());
                }
                scanned.push((index, start));
            }
            token = cursor.encode();
        }
        let rests = (0..150).step_by(3).map(|index| (index, Bytes::from("more")));
        let mut expected: Vec<_> = (0..150).map(|it| (it, Bytes::new())).chain(rests).collect();
        [&mut scanned, &mut expected].into_iter().for_each(|list| list.sort());
        assert_eq!(scanned, expected);
        assert!(DirectoryCursor::decode(&[4, 0], 4).is_err(), "no page follows the last");
    }
}
