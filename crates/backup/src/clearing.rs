//! Deletes the partitions that a backup lacks.
//!
//! **The rule: every run of a restore deletes only what its first run listed.** The names may be millions, so the
//! catalog keeps only the highest version of their entries in each home. A newer entry has a higher one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{TrackRestoreRequest, registry_of};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::Admin;
use crate::loader::{Loader, hash};

/// What one run has to delete.
#[derive(Default)]
pub(crate) struct Clearing {
    pub(crate) doomed: BTreeSet<Bytes>,
    /// Whether an earlier run has recorded the plan, and so has taken its risks.
    pub(crate) is_resumed: bool,
    /// Records the plan. `None` if an earlier run has carried it out.
    request: Option<TrackRestoreRequest>,
}

/// By the partition of the directory, or the registry, that has the entries.
type Plan = BTreeMap<u64, u64>;

impl Clearing {
    /// Finds what there is besides `names`. It changes nothing.
    pub(crate) async fn plan(
        admin: &Admin,
        keyspace: &str,
        loader: &Loader<'_>,
        names: &BTreeSet<Bytes>,
    ) -> Result<Self> {
        // Listed first, in case another run gets past this meanwhile.
        let (listed, unread) = admin.partitions(keyspace, Bytes::new()).await?;
        let (own, others): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|it| names.contains(&it.partition));
        let (own, mark) =
            (Vec::from_iter(own.into_iter().map(|it| it.partition)), Some(loader.mark));
        let request = TrackRestoreRequest { keyspace: keyspace.into(), mark, ..Default::default() };
        let earlier = admin.track_restore(request.clone()).await?;
        // Only the partitions know of a run below level 3.
        if earlier.others_deleted || loader.has_loaded_any(&own).await? {
            return Ok(Self::default());
        }
        if let Some(name) = unread.first().map(|it| it.escape_ascii()) {
            bail!("cannot read {keyspace}/{name}, which lists the names that its zone has issued");
        }
        let plan = match earlier.plan.is_empty() {
            true => highest_versions(&others),
            false => {
                serde_json::from_slice(&earlier.plan).context("cannot read the restore's plan")?
            }
        };
        let is_planned = |it: &Entry| plan.get(&home(it)) >= Some(&it.entry_version);
        Ok(Self {
            doomed: others.into_iter().filter(is_planned).map(|it| it.partition).collect(),
            is_resumed: !earlier.plan.is_empty(),
            request: Some(TrackRestoreRequest {
                plan: serde_json::to_vec(&plan)?.into(),
                ..request
            }),
        })
    }

    pub(crate) fn is_due(&self) -> bool {
        self.request.is_some()
    }

    /// Returns how many partitions this run has deleted.
    pub(crate) async fn carry_out(&self, admin: &Admin, loader: &Loader<'_>) -> Result<usize> {
        let Some(request) = &self.request else { return Ok(0) };
        if let Some(first) = self.doomed.first() {
            // This fails if they were listed in a later keyspace of that name, as a match's deletion would not.
            loader.has_loaded_any(std::slice::from_ref(first)).await?;
            admin.track_restore(request.clone()).await?;
        }
        let delete = async |name: &Bytes| {
            loader.delete(name).await.map_err(|error| {
                let (keyspace, name) = (&request.keyspace, name.escape_ascii());
                anyhow!(
                    "cannot delete {keyspace}/{name}: {error}. Run the same command again to resume"
                )
            })
        };
        let deletions =
            stream::iter(&self.doomed).map(&delete).buffer_unordered(admin.pace.parallel);
        let count =
            deletions.try_fold(0, async |count, is_new| Ok(count + usize::from(is_new))).await?;
        let done = TrackRestoreRequest { others_deleted: true, ..request.clone() };
        admin.track_restore(done).await.map(|_| count)
    }
}

fn highest_versions(entries: &[Entry]) -> Plan {
    let mut plan = Plan::new();
    for entry in entries {
        let highest = plan.entry(home(entry)).or_default();
        *highest = entry.entry_version.max(*highest);
    }
    plan
}

fn home(entry: &Entry) -> u64 {
    registry_of(&entry.partition).map_or(entry.home.into(), |it| hash(it.as_ref()))
}
