//! Reading the log after a restart, and telling a torn tail from damage. Nothing here writes.
//!
//! A batch is written only once the one before it is synced. So an incomplete batch is a torn tail
//! exactly when one of its sectors provably still holds what it held before, and no sector anywhere
//! belongs to a later batch. Every other incomplete batch may have been acknowledged.

use bytes::Bytes;

use super::batch::Header;
use super::sector;
use super::segment::{DRAFT, Segment};
use crate::files::{Files, SECTOR};
use crate::label::Salt;
use crate::{Error, Lsn};

/// What the log holds.
pub(crate) struct Scan {
    /// The first record that is, or would be, in the log.
    pub(crate) first: Lsn,
    pub(crate) last: Lsn,
    /// How many checkpoints the last batch knew of.
    pub(crate) checkpoints: u64,
    pub(super) segments: Vec<Segment>,
    /// Where the first batch starts.
    pub(super) start: u64,
    /// For each batch, the position at which it ends and its last record.
    pub(super) batches: Vec<(u64, Lsn)>,
    /// Where the last batch starts and ends.
    pub(super) newest: (u64, u64),
    /// The positions of sectors after the last batch that are rotten or part of a torn one.
    pub(super) debris: Vec<u64>,
    /// Files that a crash left half made or half deleted.
    pub(super) leftovers: Vec<String>,
}

impl Scan {
    pub(crate) fn read(files: &dyn Files, salt: Salt, block: usize) -> Result<Self, Error> {
        let (segments, leftovers) = find_segments(files, block)?;
        let mut cursor = Cursor::new(files, salt, &segments);
        let mut position = cursor.first_batch()?;
        let mut scan = Self {
            first: Lsn(0),
            last: Lsn(0),
            checkpoints: 0,
            segments: segments.clone(),
            start: position,
            batches: Vec::new(),
            newest: (0, 0),
            debris: Vec::new(),
            leftovers,
        };
        while let Some((header, _)) = cursor.batch(position)? {
            if scan.batches.is_empty() {
                scan.first = Lsn(header.after.0 + 1);
            } else if header.after != scan.last {
                return Err(damaged(position, "a batch does not follow the one before"));
            }
            (scan.last, scan.checkpoints) = (header.last(), header.checkpoints);
            scan.newest = (position, position + header.span);
            position += header.span;
            scan.batches.push((position, scan.last));
        }
        // The newest batch is never cut, and no segment is written until its successor exists.
        // Without these two rules, a log that lost whole files would look merely short.
        if scan.batches.is_empty() {
            return Err(damaged(position, "no whole batch is left"));
        }
        if segments.last().is_some_and(|last| position > last.start) {
            return Err(damaged(position, "the last segment is missing"));
        }
        scan.debris = cursor.debris(position)?;
        Ok(scan)
    }

    pub(crate) fn is_torn(&self) -> bool {
        !self.debris.is_empty()
    }

    pub(crate) fn size(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size()).sum()
    }
}

/// Returns the last unbroken run of segments, and the names of the files to delete.
///
/// A crash while old segments are deleted can leave gaps. A gap that hides needed records is caught
/// later, when the log turns out to start after the engine's checkpoint.
fn find_segments(files: &dyn Files, block: usize) -> Result<(Vec<Segment>, Vec<String>), Error> {
    let (mut run, mut leftovers) = (Vec::<Segment>::new(), Vec::new());
    for (name, size) in files.list()? {
        if let Some(segment) = Segment::of_file(&name, size) {
            if size == 0 || !size.is_multiple_of(block as u64) {
                return Err(Error::Damaged(format!("{name} has been truncated")));
            }
            if run.last().is_some_and(|previous| previous.end != segment.start) {
                leftovers.extend(run.drain(..).map(Segment::name));
            }
            run.push(segment);
        } else if name == DRAFT {
            leftovers.push(name);
        }
    }
    Ok((run, leftovers))
}

pub(super) fn damaged(position: u64, problem: &str) -> Error {
    Error::Damaged(format!("in the log at position {position:x}, {problem}"))
}

type WholeBatch = (Header, Vec<(Lsn, Bytes)>);

/// Reads sectors by position, with one segment in memory at a time.
pub(super) struct Cursor<'a> {
    files: &'a dyn Files,
    salt: Salt,
    segments: &'a [Segment],
    loaded: Option<(Segment, Vec<u8>)>,
}

impl<'a> Cursor<'a> {
    pub(super) fn new(files: &'a dyn Files, salt: Salt, segments: &'a [Segment]) -> Self {
        Self { files, salt, segments, loaded: None }
    }

    /// The positions of all sectors from `start` on.
    fn positions(&self, start: u64) -> impl Iterator<Item = u64> + use<> {
        (start..self.segments.last().map_or(0, |last| last.end)).step_by(SECTOR)
    }

    /// A sector's stamp and payload, or `None` if it is rotten.
    fn sector(&mut self, position: u64) -> Result<Option<(u64, &[u8])>, Error> {
        let holds = |segment: &Segment| (segment.start..segment.end).contains(&position);
        let (segment, bytes) = match self.loaded.take().filter(|(segment, _)| holds(segment)) {
            Some(loaded) => self.loaded.insert(loaded),
            None => {
                let segment = self.segments.iter().copied().find(holds);
                let segment = segment.ok_or_else(|| damaged(position, "a segment is missing"))?;
                self.loaded.insert((segment, self.files.read(&segment.name())?))
            }
        };
        let offset = position - segment.start;
        let sector = bytes.get(offset as usize..offset as usize + SECTOR);
        Ok(sector.and_then(|sector| sector::read(self.salt, offset, sector)))
    }

    /// Skips the rest of a batch whose start has been cut away.
    fn first_batch(&mut self) -> Result<u64, Error> {
        for position in self.positions(self.segments.first().map_or(0, |first| first.start)) {
            if self.sector(position)?.is_some_and(|(stamp, _)| stamp == position) {
                return Ok(position);
            }
        }
        Err(Error::Damaged("the log is missing".into()))
    }

    /// The batch at `start`, or `None` if some of it was provably never written.
    pub(super) fn batch(&mut self, start: u64) -> Result<Option<WholeBatch>, Error> {
        let header = match self.sector(start)? {
            Some((stamp, _)) if stamp < start => return Ok(None),
            Some((stamp, payload)) if stamp == start => Header::decode(payload),
            _ => None,
        };
        let header = header.ok_or_else(|| damaged(start, "a batch's first sector is corrupt"))?;
        let (mut payloads, mut rotten) = (Vec::with_capacity(header.span as usize), None);
        for position in (start..start + header.span).step_by(SECTOR) {
            match self.sector(position)? {
                Some((stamp, _)) if stamp < start => return Ok(None),
                Some((stamp, payload)) if stamp == start => payloads.extend_from_slice(payload),
                _ => rotten = Some(position),
            }
        }
        if let Some(position) = rotten {
            return Err(damaged(position, "a sector is corrupt"));
        }
        let records = header.records(&payloads);
        Ok(Some((header, records.ok_or_else(|| damaged(start, "a batch fails its checksum"))?)))
    }

    /// Checks that no batch comes after the unfinished one at `end`, and finds what it left.
    fn debris(&mut self, end: u64) -> Result<Vec<u64>, Error> {
        let mut debris = Vec::new();
        for position in self.positions(end) {
            match self.sector(position)? {
                Some((stamp, _)) if stamp < end => {}
                Some((stamp, _)) if stamp > end => {
                    return Err(damaged(end, "a batch is incomplete although later ones exist"));
                }
                _ => debris.push(position),
            }
        }
        Ok(debris)
    }
}
