//! Warnings of the transfers that a backup or a copy does not hold whole, or that a deletion would cut.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use edgeward_backup::{Crossing, Manifest};
use edgeward_client::{Error, Fate, Partition, Transfer};

const MOST_WARNINGS: usize = 20;

/// Names the transfers whose items a restore may lose or double, and the expiries that it lacks.
pub(super) fn warn_of_cut(Manifest { crossings, unsettled, without_expiry, .. }: &Manifest) {
    let crossing = |Crossing { id, from, to }: &Crossing| {
        format!("the backup has only one end of transfer {id}, from {from} to {to}")
    };
    let doubt = |name| {
        format!("the trades and transfers of {name} could not be followed, and may be cut in two")
    };
    let lasting = |name| {
        format!("{name} is saved with no expiry, since below level 3 its own could not be told")
    };
    let all = unsettled.iter().map(doubt).chain(crossings.iter().map(crossing));
    let mut all = all.chain(without_expiry.iter().map(lasting));
    all.by_ref().take(MOST_WARNINGS).for_each(|it| eprintln!("warning: {it}"));
    if let more @ 1.. = all.count() {
        eprintln!("warning: the backup's manifest.json names {more} more of these");
    }
}

pub(super) fn warn_of_transfers(strays: &BTreeMap<String, u64>) {
    for (keyspace, count) in strays {
        eprintln!(
            "warning: {count} tickets and parcels under ~transfer/ have their other ends in {keyspace:?}, so \
             finishing them delivers their items there, and not in this copy. If that is not meant, \
             finish the transfers in the original, and copy it again"
        );
    }
}

/// Deleting a partition destroys the items in its parcels, and those for which it has tickets.
pub(super) async fn refuse_if_travelling(partition: &Partition) -> Result<()> {
    let first = async {
        let ticketed = partition.transfer_records().await?.into_iter().map(|(key, _)| key.id);
        let parcels = partition.scan(Transfer::parcel_key("")).limit(1).await?.items;
        Ok::<_, Error>(ticketed.chain(parcels.into_iter().map(|it| it.key)).next())
    };
    let id = match first.await {
        // The deletion has an answer of its own for a finished match, or for a token that may not read.
        Err(error) if error.fate() == Fate::Refused => None,
        first => first?,
    };
    let Some(id) = id.map(|it| it.escape_ascii().to_string()) else { return Ok(()) };
    bail!(
        "it has transfers under way, such as {id}, and their items would be lost. Nothing was \
         changed: finish them first, or add --accept-loss"
    )
}
