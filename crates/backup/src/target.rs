//! What an operator asks of a restore, and what comes of it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use edgeward_client::api::is_registry;

use crate::loader::{Tally, hash};
use crate::supply::About;

const MOST_RISKS_NAMED: usize = 200;

/// Where and how a backup is restored.
#[derive(Clone, Default)]
pub struct Target {
    /// With `None`, each backup goes into the keyspace that it is of.
    pub into: Option<String>,
    /// Whether partitions that have keys are replaced. Otherwise they are left alone.
    pub overwrite: bool,
    /// Whether the keyspaces become the cut and no more, whatever they hold now.
    pub delete_others: bool,
    /// If it is set, the restore goes on although an item may be lost or doubled, and first tells this why.
    pub accept_loss: Option<fn(&str)>,
    /// Whether it stops just before its first change.
    pub is_dry_run: bool,
    /// Runs with the same backup and label are one restore, which loads no partition twice.
    pub label: String,
    /// Where new partitions go. If empty, to their old site or zone if there is one of that name,
    /// and otherwise anywhere.
    pub sites: Vec<String>,
    /// The partitions to restore. If empty, all that the backup has.
    pub partitions: BTreeSet<Bytes>,
}

/// What a restore did.
#[derive(Debug, Default)]
pub struct Restored {
    /// The keyspaces that it went into.
    pub keyspaces: Vec<String>,
    /// To their partitions.
    pub tally: Tally,
    /// After a whole restore: the editions that it has published.
    pub published: Vec<String>,
    /// Likewise, those that serve no more, and keep their data until they are dropped.
    pub replaced: Vec<String>,
    /// After a restore in place: the partitions that a backup of the whole keyspace lacks.
    pub others: Vec<Bytes>,
}

impl Target {
    /// A registry says where partitions were. Each restored partition makes a new entry instead.
    pub(crate) fn wants(&self, name: &Bytes) -> bool {
        !is_registry(name) && (self.partitions.is_empty() || self.partitions.contains(name))
    }

    /// Whether the rest of a backup's cut may go back with it.
    pub(crate) fn takes_cut(&self) -> bool {
        self.into.is_none() && self.partitions.is_empty()
    }

    pub(crate) fn keyspace_for<'a>(&'a self, supply: &'a About) -> &'a str {
        self.into.as_ref().unwrap_or(&supply.keyspace.name)
    }

    pub(crate) fn is_copy_of(&self, supply: &About) -> bool {
        self.keyspace_for(supply) != supply.keyspace.name
    }

    /// What a partition remembers of this restore. One that goes further or less far is another.
    pub(crate) fn mark(&self, supply: &About) -> u64 {
        let extent = match (self.partitions.is_empty(), self.delete_others) {
            (false, _) => "some",
            (true, true) => "only",
            (true, false) => "all",
        };
        hash(format!("{extent}/{}/{}", supply.name, self.label).as_bytes())
    }

    /// Fails if there are any `risks`, unless the operator has accepted them.
    pub(crate) fn weigh(&self, state: &str, risks: &[String]) -> Result<()> {
        let most = if self.is_dry_run { usize::MAX } else { MOST_RISKS_NAMED };
        let Some(warn) = self.accept_loss else { return refuse(state, risks, most) };
        shortened(risks, most).for_each(|it| warn(&it));
        Ok(())
    }
}

/// Fails if there are any `risks`, and names them. `state` says what the command has done so far.
pub(crate) fn refuse_losses(state: &str, risks: &[String]) -> Result<()> {
    refuse(state, risks, MOST_RISKS_NAMED)
}

fn refuse(state: &str, risks: &[String], most: usize) -> Result<()> {
    ensure!(
        risks.is_empty(),
        "this may lose or double items, so {state}. To go on, and mend these by hand, add \
         --accept-loss\n  {}",
        Vec::from_iter(shortened(risks, most)).join("\n  ")
    );
    Ok(())
}

fn shortened(risks: &[String], most: usize) -> impl Iterator<Item = String> {
    let more = risks.len().checked_sub(most).filter(|it| *it > 0);
    risks.iter().take(most).cloned().chain(more.map(|it| format!("and {it} more")))
}
