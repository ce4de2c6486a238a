//! Fills the table from the saved rows, on as many threads as the disk's reader lends.
//!
//! The rows are read and decoded in parts, by the first byte of their keys. They enter the table in
//! the order of their keys all the same, so it does not depend on the threads.

use edgeward_partition::Partition;
use edgeward_paxos::PartitionId;
use edgeward_schema::decode;
use edgeward_storage::{self as storage, Error, Job, Reader};

use super::table::Table;
use crate::disk::Key;

/// A larger row holds the values of unapplied slots. Only so many of those are loaded in one go.
pub(crate) const LARGE_ROW_BYTES: usize = 512;
const MOST_LARGE_ROW_BYTES: usize = 1 << 20;
/// So many parts are read while as many are inserted.
const PARTS_AT_ONCE: usize = 8;

/// Each row's partition, and the row's size if it is large. The partition is missing if it cannot be loaded now.
type Part = Result<Vec<(PartitionId, usize, Option<Partition>)>, Error>;

struct Loading {
    table: Table,
    left_out: Vec<PartitionId>,
    large_bytes: usize,
}

/// Also returns the partitions that it has left out, since their rows might not all fit in memory.
pub(super) fn load(reader: &dyn Reader) -> Result<(Table, Vec<PartitionId>), Error> {
    let (meta, key) = Key::Forgotten.encode();
    let forgotten = reader.get(meta, &key)?.map(|bytes| decode(&bytes)).transpose()?;
    let table = Table::new(forgotten.unwrap_or_default());
    let (mut loading, mut read) = (Loading { table, left_out: Vec::new(), large_bytes: 0 }, vec![]);
    for first_bytes in Vec::from_iter(0..=u8::MAX).chunks(PARTS_AT_ONCE) {
        let mut parts: [Part; PARTS_AT_ONCE] = std::array::from_fn(|_| Ok(Vec::new()));
        let mut jobs: Vec<Job> = vec![Box::new(|| loading.insert(read))];
        for (part, first_byte) in parts.iter_mut().zip(first_bytes) {
            jobs.push(Box::new(move || *part = read_part(reader, *first_byte)));
        }
        reader.at_once(jobs);
        read = parts.into_iter().collect::<Result<_, _>>()?;
    }
    loading.insert(read);
    Ok((loading.table, loading.left_out))
}

fn read_part(reader: &dyn Reader, first_byte: u8) -> Part {
    let (mut rows, mut large_bytes, mut result) = (Vec::new(), 0, Ok(()));
    let mut read = |key: &[u8], bytes: &[u8]| {
        let key = key.try_into().map_err(|_| Error::Undecodable("the key of a row".into()))?;
        let size = if bytes.len() > LARGE_ROW_BYTES { bytes.len() } else { 0 };
        let id = PartitionId::from_bytes(key);
        let row = fits(size, &mut large_bytes).then(|| decode(bytes)).transpose()?;
        rows.push((id, size, row.map(|row| Partition::from_row(id, row))));
        Ok(())
    };
    reader.scan(storage::Table::Rows, &[first_byte], &mut |key, bytes| {
        result = read(key, &bytes).and(result.clone());
    })?;
    result.map(|()| rows)
}

impl Loading {
    fn insert(&mut self, parts: Vec<Vec<(PartitionId, usize, Option<Partition>)>>) {
        for (id, size, partition) in parts.into_iter().flatten() {
            match (fits(size, &mut self.large_bytes), partition) {
                (true, Some(partition)) => _ = self.table.insert(partition),
                _ => self.left_out.push(id),
            }
        }
    }
}

/// Counts a row that is large by `size`, or small if that is zero.
fn fits(size: usize, large_bytes: &mut usize) -> bool {
    *large_bytes += size;
    size == 0 || *large_bytes <= MOST_LARGE_ROW_BYTES
}
