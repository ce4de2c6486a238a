//! Sectors, each of which proves by itself whether it is whole and which batch wrote it.
//!
//! A sector is a payload, a stamp and a checksum. The stamp is the log position at which its batch
//! starts, or zero for a blank. A segment never holds anything but such sectors, not even zeros. So
//! a write that never happened leaves a sound sector with an earlier stamp, which rot cannot forge.

use xxhash_rust::xxh3::xxh3_64;

use crate::files::SECTOR;
use crate::label::Salt;

/// How many times a segment's file holds each sector.
pub(crate) const COPIES: u64 = 2;
const PAYLOAD: usize = SECTOR - 16;
const CHECKED: usize = SECTOR - 8;

/// The stamp of a sector that no batch has used. No batch starts at this position.
pub(super) const BLANK: u64 = 0;

/// The bytes of log that a batch of `length` bytes takes.
pub(super) fn spread_size(length: usize, block: usize) -> usize {
    (length.div_ceil(PAYLOAD) * SECTOR).next_multiple_of(block)
}

/// Fills `sectors`, bound for `offset` in their file, from the front of `payloads`, which is
/// advanced. Zeros pad what is left.
pub(super) fn spread(
    salt: Salt,
    stamp: u64,
    offset: u64,
    payloads: &mut &[u8],
    sectors: &mut [u8],
) {
    for (sector, offset) in sectors.chunks_exact_mut(SECTOR).zip((offset..).step_by(SECTOR)) {
        let (payload, rest) = payloads.split_at(payloads.len().min(PAYLOAD));
        *payloads = rest;
        sector[..payload.len()].copy_from_slice(payload);
        sector[payload.len()..PAYLOAD].fill(0);
        sector[PAYLOAD..CHECKED].copy_from_slice(&stamp.to_le_bytes());
        let checksum = checksum(salt, offset, sector);
        sector[CHECKED..].copy_from_slice(&checksum);
    }
}

pub(super) fn blank(salt: Salt, offset: u64, sectors: &mut [u8]) {
    spread(salt, BLANK, offset, &mut &[][..], sectors);
}

/// The stamp and the payload of the sector found at `offset` in its file, unless it is rotten.
pub(super) fn read(salt: Salt, offset: u64, sector: &[u8]) -> Option<(u64, &[u8])> {
    let (payload, trailer) = sector.split_at(PAYLOAD);
    let (stamp, stored) = trailer.split_first_chunk()?;
    (stored == checksum(salt, offset, sector)).then_some((u64::from_le_bytes(*stamp), payload))
}

/// The offset is mixed in to catch a sector that was written to the wrong place.
fn checksum(salt: Salt, offset: u64, sector: &[u8]) -> [u8; 8] {
    (xxh3_64(&sector[..CHECKED]) ^ salt.0 ^ offset).to_le_bytes()
}
