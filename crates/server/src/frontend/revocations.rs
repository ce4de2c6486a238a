//! The catalog's list of revoked tokens.
//!
//! Nobody can tell a real ID from an invented one, so a stolen admin token can revoke without end. But it
//! cannot sign another token. **So each token's first few revocations are urgent, and only urgent changes may
//! use the last of the catalog's room, or go ahead of other changes.** Whoever can sign can therefore revoke.

use bytes::Bytes;
use edgeward_api::{Error, Reason};
use edgeward_node::Catalog;
use edgeward_store::limits::MAX_VALUE_BYTES;

use crate::token_ends::{RETIRED, REVOKED};

/// A revocation outlives its token by this much, in case the clock that drops it is ahead.
const MARGIN_MS: u64 = 30 * 24 * 60 * 60 * 1000;
const URGENT_PER_TOKEN: usize = 16;
const MAX_REVOCATIONS: usize = 10_000;
/// So many more may be urgent ones.
const RESERVED_REVOCATIONS: usize = 1000;
/// Enough for those, and to retire every key.
const RESERVED_BYTES: usize = 64 << 10;

/// Adds a revocation for the token whose ID is `revoker`, and drops those whose tokens are long expired.
pub(super) fn revoke(
    catalog: &mut Catalog,
    id: &str,
    revoker: &str,
    now_ms: u64,
) -> Result<(), Error> {
    let advice = "give the token's ID, such as 1a2f53b9c3b-aedcc37258bf03fa, and not its secret";
    let (expires_at_ms, hash) =
        parse_id(id).ok_or_else(|| Error::new(Reason::Malformed, advice))?;
    let name = format!("{REVOKED}{expires_at_ms:x}-{hash:016x}");
    if catalog.extras.contains_key(&name) {
        return Ok(());
    }
    let is_needed = |expiry_ms: u64| expiry_ms.saturating_add(MARGIN_MS) > now_ms;
    catalog.extras.retain(|name, _| expiry_ms(name).is_none_or(is_needed));
    let revoker = Bytes::copy_from_slice(&blake3::hash(revoker.as_bytes()).as_bytes()[..4]);
    let (all, own) = (revokers(catalog).count(), count_by(catalog, &revoker));
    let advice = if all >= MAX_REVOCATIONS + RESERVED_REVOCATIONS {
        "retire the signing key"
    } else if all >= MAX_REVOCATIONS && own >= URGENT_PER_TOKEN {
        "sign a new admin token, and revoke with that"
    } else {
        catalog.extras.insert(name, revoker);
        return Ok(());
    };
    Err(Error::new(Reason::CatalogFull, format!("{all} tokens are revoked already: {advice}")))
}

/// Whether `new` ends tokens that `old` does not, in a way that no one token can keep repeating.
pub(super) fn is_urgent(old: &Catalog, new: &Catalog, now_ms: u64) -> bool {
    let mut changed = new.extras.iter().filter(|(name, it)| old.extras.get(*name) != Some(it));
    changed.any(|(name, value)| match expiry_ms(name) {
        // That of an expired token may soon be dropped, and then counts against nobody.
        Some(expiry_ms) => expiry_ms > now_ms && count_by(new, value) <= URGENT_PER_TOKEN,
        None => {
            let is_at_once = value.iter().all(|byte| *byte == 0);
            name.starts_with(RETIRED) && (is_at_once || !old.extras.contains_key(name))
        }
    })
}

/// Checks that a change which is not urgent, and leaves `new_bytes`, takes none of the reserve.
pub(super) fn check_room(old: &Catalog, new_bytes: usize) -> Result<(), Error> {
    if new_bytes > MAX_VALUE_BYTES - RESERVED_BYTES && new_bytes > old.encode().len() {
        let message =
            "the catalog has room only to retire keys, and for a new admin token to revoke others";
        return Err(Error::new(Reason::CatalogFull, message));
    }
    Ok(())
}

fn revokers(catalog: &Catalog) -> impl Iterator<Item = &Bytes> {
    catalog.extras.iter().filter(|(name, _)| name.starts_with(REVOKED)).map(|(_, it)| it)
}

fn count_by(catalog: &Catalog, revoker: &Bytes) -> usize {
    revokers(catalog).filter(|it| *it == revoker).count()
}

/// When the token expires, if this is the name of a revocation.
fn expiry_ms(name: &str) -> Option<u64> {
    Some(parse_id(name.strip_prefix(REVOKED)?)?.0)
}

fn parse_id(id: &str) -> Option<(u64, u64)> {
    let (expiry, hash) = id.split_once('-').filter(|(_, hash)| hash.len() == 16)?;
    Some((u64::from_str_radix(expiry, 16).ok()?, u64::from_str_radix(hash, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{Topology, TopologyFile};

    use super::*;

    const NOW_MS: u64 = 2 * MARGIN_MS;

    fn catalog() -> Catalog {
        let file = TopologyFile::grid([1, 1, 1], |_, _| 0, |_| Default::default());
        Catalog::founding(Topology::new(file).unwrap())
    }

    fn endless(number: usize) -> String {
        format!("{:x}-{number:016x}", u64::MAX)
    }

    #[test]
    fn a_token_that_fills_the_list_can_still_be_revoked() {
        let mut catalog = catalog();
        let earlier = (100..MAX_REVOCATIONS).map(|it| format!("{REVOKED}{}", endless(it)));
        catalog.extras.extend(earlier.map(|name| (name, Bytes::new())));
        (0..100).for_each(|it| revoke(&mut catalog, &endless(it), "thief", NOW_MS).unwrap());
        let (full, last) = (catalog.clone(), endless(MAX_REVOCATIONS));
        let refusal = revoke(&mut catalog, &last, "thief", NOW_MS).unwrap_err();
        assert_eq!(refusal.reason(), Reason::CatalogFull);
        revoke(&mut catalog, &last, "owner", NOW_MS).unwrap();
        assert!(is_urgent(&full, &catalog, NOW_MS));
        assert_eq!(revokers(&catalog).count(), MAX_REVOCATIONS + 1);
        let each = catalog.encode().len() - full.encode().len();
        assert!(each * RESERVED_REVOCATIONS < RESERVED_BYTES * 7 / 8);
        assert!(check_room(&full, MAX_VALUE_BYTES - each * RESERVED_REVOCATIONS).is_err());
    }

    #[test]
    fn one_token_makes_only_a_few_urgent_changes() {
        let mut catalog = catalog();
        let expired = (0..100).map(|it| format!("1-{it:016x}"));
        let urgent = expired.chain((0..100).chain(0..100).map(endless)).filter(|id| {
            let old = catalog.clone();
            revoke(&mut catalog, id, "thief", NOW_MS).unwrap();
            is_urgent(&old, &catalog, NOW_MS)
        });
        assert_eq!(urgent.count(), URGENT_PER_TOKEN);
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the owner is refused: CatalogFull")]
        fn a_token_can_be_revoked_after_invented_ids_have_taken_the_further_places_too() {
            let (mut catalog, all) = (catalog(), MAX_REVOCATIONS + RESERVED_REVOCATIONS);
            let invented = (0..all).map(|it| (format!("{REVOKED}{}", endless(it)), Bytes::new()));
            catalog.extras.extend(invented);
            let revoked = revoke(&mut catalog, &endless(all), "owner", NOW_MS);
            revoked.map_err(|it| it.reason()).expect("the owner is refused");
        }
    }
}
