//! A disk's note of the runs that it has been through: its last on each host, the latest first.
//!
//! The first run on a host has a random name, and each later one adds a small step. So names that are close are of one host.

use bytes::Buf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::words;
use crate::Error;
use crate::files::{AlignedBuffer, Files, SECTOR};

pub(crate) const NOTE: &str = "sealed";
/// A whole block, so that it can be overwritten when the disk is full.
const NOTE_BYTES: usize = 4096;
/// The first name, a checksum and the other names share one sector, which no crash tears.
const MAX_NAMES: usize = SECTOR / 8 - 1;
/// Names are multiples of this. Any other is from a release whose notes had one name and no checksum.
const UNIT: u64 = 1 << 16;
const MAX_STEP_UNITS: u64 = 1 << 12;
pub(super) const ONE_HOST: u64 = 1 << 32;
/// A counterfoil can miss many runs on its host, such as those of an older release.
pub(super) const MANY_RUNS: u64 = 1 << 44;
const UNSEALED: u64 = 0;

pub(crate) enum Note {
    Absent,
    /// It says nothing for the disk or against it.
    Damaged,
    Names(Vec<u64>),
}

/// The name of the run that follows the `sealed` one on its host.
pub(super) fn name_after(sealed: Option<u64>, random: u64) -> u64 {
    let step = UNIT * (1 + random % MAX_STEP_UNITS);
    (sealed.unwrap_or(random) / UNIT * UNIT).wrapping_add(step)
}

/// Makes `random` give the least step in [`name_after`].
pub(super) fn least_step(random: u64) -> u64 {
    random - random % MAX_STEP_UNITS
}

impl Note {
    pub(crate) fn read(files: &dyn Files) -> Self {
        match files.read(NOTE).and_then(|it| it.whole()) {
            Ok(bytes) => decode(&bytes).map_or(Self::Damaged, Self::Names),
            Err(_) if files.list().is_ok_and(|all| all.iter().all(|it| it.0 != NOTE)) => {
                Self::Absent
            }
            Err(_) => Self::Damaged,
        }
    }

    /// Adds a run, which has no name if it is unsealed.
    pub(crate) fn write(&self, files: &dyn Files, run: Option<u64>) -> Result<(), Error> {
        if !matches!(self, Self::Names(_)) {
            files.create(NOTE, NOTE_BYTES as u64, &|_, piece| piece.fill(0))?;
            files.sync_names()?;
        }
        let mut buffer = AlignedBuffer::default();
        let block = buffer.get(NOTE_BYTES);
        block.copy_from_slice(&encode(run.unwrap_or(UNSEALED), self.names()));
        files.open(NOTE)?.write_synced(&[0], block)
    }

    pub(super) fn is_of(&self, run: u64) -> bool {
        self.names().first() == Some(&run)
    }

    /// Its last run, if that was `run` or followed it on the same host.
    pub(super) fn last_since(&self, run: u64, reach: u64) -> Option<u64> {
        self.names().first().copied().filter(|name| name.wrapping_sub(run) < reach)
    }

    /// Whether it has been through `run`, and then through one on another host.
    pub(super) fn has_left(&self, run: u64, reach: u64) -> bool {
        !self.has_missed(run, reach) && self.last_since(run, reach).is_none()
    }

    /// A name that is later by less than `reach` stands for `run`, since a start can end between its note and its seal.
    pub(super) fn has_missed(&self, run: u64, reach: u64) -> bool {
        run.is_multiple_of(UNIT)
            && !matches!(self, Self::Damaged)
            && !self.names().iter().any(|name| name.wrapping_sub(run) < reach)
    }

    fn names(&self) -> &[u64] {
        if let Self::Names(names) = self { names } else { &[] }
    }
}

fn encode(run: u64, earlier: &[u64]) -> Vec<u8> {
    let is_kept = |name: &u64| *name != UNSEALED && name.abs_diff(run) >= ONE_HOST;
    let mut others = Vec::from_iter(earlier.iter().copied().filter(is_kept));
    others.resize(MAX_NAMES - 1, UNSEALED);
    let others = words(&others);
    let mut bytes = [words(&[run, xxh3_64_with_seed(&others, run)]), others].concat();
    bytes.resize(NOTE_BYTES, 0);
    bytes
}

fn decode(bytes: &[u8]) -> Option<Vec<u64>> {
    let mut rest = bytes.get(..SECTOR).filter(|_| bytes.len() == NOTE_BYTES)?;
    let (run, checksum) = (rest.get_u64_le(), rest.get_u64_le());
    let has_one_name = run != UNSEALED && bytes[8..SECTOR].iter().all(|it| *it == 0);
    let is_sound = has_one_name || checksum == xxh3_64_with_seed(rest, run);
    let others = std::iter::from_fn(|| rest.try_get_u64_le().ok());
    is_sound.then(|| [run].into_iter().chain(others.filter(|it| *it != UNSEALED)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_does_not_make_another_name() {
        let sound = encode(7 << 40, &[9 << 40]);
        assert_eq!(decode(&sound), Some(vec![7 << 40, 9 << 40]));
        for bit in 0..8 * SECTOR {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&bytes), None);
        }
    }

    #[test]
    fn a_note_of_the_last_release_matches_its_seal_and_contradicts_no_other_of_that_release() {
        let (run, elsewhere) = ((7 << 40) + 1, (9 << 40) + 1);
        let mut bytes = words(&[run]);
        bytes.resize(NOTE_BYTES, 0);
        let note = Note::Names(decode(&bytes).unwrap());
        assert!(note.is_of(run) && !note.has_missed(elsewhere, ONE_HOST));
        assert!(note.has_missed(name_after(Some(run), 0), ONE_HOST));
    }

    #[test]
    fn restarts_on_one_host_do_not_crowd_out_another() {
        let (mut run, mut names) = (7 << 40, vec![9 << 40]);
        for random in 0..1000 {
            run = name_after(Some(run), random);
            names = decode(&encode(run, &names)).unwrap();
            assert_eq!(names, [run, 9 << 40]);
        }
    }
}
