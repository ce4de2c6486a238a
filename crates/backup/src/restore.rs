//! Loads a backup into a cluster of any shape, in one of two ways.
//!
//! **The rule: no restore cuts a trade, unless the operator accepts the loss.** A `whole` one takes all the
//! partitions that may have traded back at one moment. One that is `in_place` takes back only partitions
//! which have made the same trades as their images.

use anyhow::{Result, ensure};

use crate::in_place::restore_in_place;
use crate::supply::{Cut, Supply};
use crate::whole::Whole;
use crate::{Admin, Backup, Restored, Target};

/// Verifies every backup that it needs, and only then restores them.
pub async fn restore(admin: &Admin, backup: &Backup, target: &Target) -> Result<Restored> {
    let (rest, absent) =
        if target.takes_cut() { backup.rest_of_cut().await } else { <_>::default() };
    restore_from(admin, Cut { named: backup, rest: &rest, absent: &absent }, target).await
}

pub(crate) async fn restore_from<S: Supply>(
    admin: &Admin,
    cut: Cut<'_, S>,
    target: &Target,
) -> Result<Restored> {
    let about = cut.named.about();
    let keyspace = target.keyspace_for(&about);
    ensure!(
        !keyspace.contains('@'),
        "a restore goes into a keyspace, and {keyspace} is an edition"
    );
    match Whole::choose(admin, &cut, target).await? {
        Some(whole) => whole.restore().await,
        None => restore_in_place(admin, cut.named, target).await,
    }
}
