//! Warnings of the transfers that a backup or a copy does not hold whole, or that a deletion would cut.

use anyhow::{Result, bail};
use edgeward_backup::{Crossing, LooseEnds, Manifest, StrayTransfers};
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

/// Says what a restore beside live partitions could not mend.
pub(super) fn warn_of_loose_ends(
    LooseEnds { live, doubts, unchecked, dropped_trades }: &LooseEnds,
) {
    for name in dropped_trades.iter().map(|it| it.escape_ascii()) {
        eprintln!(
            "warning: {name} had trades under way, which in a copy or below level 3 may be left half applied"
        );
    }
    if *live > 0 {
        eprintln!(
            "warning: {live} partitions were not taken back. An item that a trade or a transfer moved \
             since the backup exists twice if it went to one of them from a restored partition, and \
             is lost if it went the other way"
        );
    }
    doubts.iter().for_each(|doubt| eprintln!("warning: {doubt}"));
    for name in unchecked.iter().take(MOST_WARNINGS) {
        eprintln!("warning: the transfers of {name} could not be checked, and may be cut in two");
    }
    if let more @ 1.. = unchecked.len().saturating_sub(MOST_WARNINGS) {
        eprintln!("warning: nor could those of {more} more partitions");
    }
}

pub(super) fn warn_of_others(keyspace: &str, others: &[String]) {
    if let Some(first) = others.first() {
        eprintln!(
            "warning: {} partitions, such as {keyspace}/{first}, are not in the backup and were left \
             alone. Items that have moved to them since now exist twice. --overwrite --delete-others \
             deletes them, and --json names them all",
            others.len()
        );
    }
}

pub(super) fn warn_of_transfers(strays: &StrayTransfers) {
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
