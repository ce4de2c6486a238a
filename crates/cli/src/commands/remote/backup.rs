//! `edgeward backup` and `edgeward restore`.

use std::ffi::OsString;

use anyhow::Result;
use edgeward_backup::{Backup, Place, Tally, Target};
use serde_json::json;

use super::output::{Output, printable, relative_time};
use super::pacing::Pacing;
use super::schedule::Schedule;
use super::transfers::{warn_of_cut, warn_of_loose_ends, warn_of_others, warn_of_transfers};
use super::{Run, bytes};
use crate::connection::Options;

const HEADING: &str = "BACKUP\tSTARTED\tPARTITIONS\tKEYS\tMIB\tSTATE\n";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Back up keyspaces while they are in use, as one cut. Exits with 3 if a backup is partial
    Create {
        #[arg(required = true, value_name = "KEYSPACE")]
        keyspaces: Vec<String>,
        /// A folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
        #[arg(long, value_name = "LOCATION")]
        to: String,
        /// Leave out partitions that cannot be reached, instead of failing
        #[arg(long)]
        partial: bool,
        #[command(flatten)]
        pacing: Pacing,
    },
    /// Keep running, back up keyspaces at an interval, and delete old backups
    Schedule(Schedule),
    /// List the backups in a location
    List { location: String },
    /// Read a whole backup, and check every checksum. It needs no cluster
    Verify { backup: String },
}

#[derive(clap::Args)]
pub(crate) struct Restore {
    /// As `edgeward backup list` shows it
    backup: String,
    /// It is created if need be [default: the backup's own]
    #[arg(long, value_name = "KEYSPACE")]
    into: Option<String>,
    /// Restore only this partition, such as to roll one player back. It may be given several times
    #[arg(long, value_name = "NAME")]
    partition: Vec<OsString>,
    /// Replace partitions that have keys, and lose what they hold now
    #[arg(long)]
    overwrite: bool,
    /// Also delete every partition that is not in the backup, so that no item exists twice
    #[arg(long, requires = "overwrite", conflicts_with = "partition")]
    delete_others: bool,
    /// Go on although the restore has named partitions, trades or transfers whose items it may lose or double
    #[arg(long)]
    accept_loss: bool,
    /// Repeating a restore resumes it. To load the same backup afresh, give a new label
    #[arg(long, default_value = "", hide_default_value = true)]
    label: String,
    /// Where to create partitions [default: their old site or zone if it exists, or else anywhere]
    #[arg(long, value_name = "SITE", value_delimiter = ',')]
    at: Vec<String>,
    #[command(flatten)]
    pacing: Pacing,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        match self.action {
            Action::Create { keyspaces, to, partial, pacing } => {
                let (root, admin) = (Place::open(&to)?, pacing.connect(options).await?);
                let keyspaces = keyspaces.into_iter().collect();
                let backups = edgeward_backup::take(&admin, &keyspaces, &root, partial).await?;
                options.footprint.add();
                show_all(&backups, "complete", output)?;
                for Backup { manifest, .. } in &backups {
                    for name in &manifest.missing {
                        let keyspace = &manifest.keyspace;
                        eprintln!("warning: {keyspace}/{name} could not be read, and is left out");
                    }
                    warn_of_cut(manifest);
                }
                Ok(backups.iter().all(|it| it.manifest.is_complete()))
            }
            Action::Schedule(schedule) => schedule.run(options).await,
            Action::List { location } => list(&Place::open(&location)?, output).await,
            Action::Verify { backup } => {
                let backup = open(&backup).await?;
                backup.verify().await?;
                show(&backup, "verified", output).map(|()| true)
            }
        }
    }
}

impl Run for Restore {
    const CAN_BE_PARTLY_DONE: bool = true;

    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let Self {
            backup,
            into,
            partition,
            overwrite,
            delete_others,
            accept_loss,
            label,
            at: sites,
            pacing,
        } = self;
        let (backup, admin) = (open(&backup).await?, pacing.connect(options).await?);
        let keyspace = into.unwrap_or_else(|| backup.manifest.keyspace.clone());
        let partitions = partition.into_iter().map(bytes).collect();
        let target =
            Target { keyspace, overwrite, delete_others, accept_loss, label, sites, partitions };
        let restored = edgeward_backup::restore(&admin, &backup, &target).await?;
        warn_of_transfers(&restored.stray_transfers);
        warn_of_cut(&backup.manifest);
        warn_of_loose_ends(&restored.loose_ends);
        for name in &backup.manifest.cut_with {
            eprintln!(
                "note: {name} is of the same cut. Restore it too, if items move between the two"
            );
        }
        let Tally { loaded, done_before, finished, occupied, unpinned, .. } = restored.tally;
        let is_whole = occupied.is_empty() && unpinned.is_empty();
        let occupied: Vec<_> = occupied.iter().map(|name| printable(name)).collect();
        let (keyspace, missing) = (&target.keyspace, &backup.manifest.missing);
        let others: Vec<_> = restored.others.iter().map(|name| printable(name)).collect();
        warn_of_others(keyspace, &others);
        if output.is_json {
            output.line(json!({
                "others": others, "deleted": restored.deleted,
                "loaded": loaded, "done_before": done_before, "occupied": occupied,
                "missing": missing, "finished": finished, "unpinned": unpinned,
            }))?;
            return Ok(is_whole);
        }
        output.line(format!("Restored {loaded} partitions into {keyspace}."))?;
        if restored.deleted > 0 {
            output.line(format!("Deleted {} that are not in the backup.", restored.deleted))?;
        }
        if finished > 0 {
            output.line(format!(
                "{finished} have issued names whose lifetime is over, and were left out."
            ))?;
        }
        if done_before > 0 {
            let advice = "To load them afresh, give a new --label";
            output.line(format!("An earlier run had restored {done_before}. {advice}."))?;
        }
        if !missing.is_empty() {
            output.line(format!("The backup is partial: it lacks {}.", missing.join(", ")))?;
        }
        if !occupied.is_empty() {
            output.line("These had keys when this restore first met them, and were left alone. --overwrite replaces them:")?;
            occupied.iter().try_for_each(|name| output.line(format!("  {keyspace}/{name}")))?;
        }
        Ok(is_whole)
    }
}

pub(super) async fn open(location: &str) -> Result<Backup> {
    Backup::open(Place::open(location)?).await
}

async fn list(root: &Place, output: &mut Output) -> Result<bool> {
    let (mut rows, mut objects) = (HEADING.to_owned(), Vec::new());
    for place in root.children().await? {
        let state = match Backup::find(place.clone()).await {
            Ok(Some(backup)) => {
                rows += &row(&backup, "complete");
                objects.push(object(&backup, "complete"));
                continue;
            }
            Ok(None) => "unfinished".to_owned(),
            Err(error) => format!("{error:#}"),
        };
        rows += &format!("{place}\t\t\t\t\t{state}\n");
        objects.push(json!({ "backup": place.to_string(), "state": state }));
    }
    if output.is_json {
        output.line(json!({ "backups": objects }))?;
    } else if objects.is_empty() {
        output.line(format!(
            "There are no backups in {root}. Give what `backup create` had as --to."
        ))?;
    } else {
        output.table(&rows)?;
    }
    Ok(true)
}

pub(super) fn show(backup: &Backup, state: &str, output: &mut Output) -> Result<()> {
    show_all(std::slice::from_ref(backup), state, output)
}

fn show_all(backups: &[Backup], state: &str, output: &mut Output) -> Result<()> {
    if output.is_json {
        return backups.iter().try_for_each(|it| output.line(object(it, state)));
    }
    let rows: String = backups.iter().map(|it| row(it, state)).collect();
    output.table(&format!("{HEADING}{rows}"))
}

fn row(Backup { place, manifest }: &Backup, state: &str) -> String {
    let (started, mebibytes) =
        (relative_time(manifest.started_ms), manifest.bytes as f64 / 1048576.0);
    let state = match manifest.missing.len() {
        0 if let Some(zone) = &manifest.salvaged => format!("{state}, salvaged from {zone}"),
        0 if !manifest.unsettled.is_empty() => format!("{state}, but not one cut"),
        0 if !manifest.without_expiry.is_empty() => format!("{state}, but for some expiries"),
        0 => state.to_owned(),
        count => format!("{state}, but for {count} partitions"),
    };
    let state = match manifest.fragments.len() {
        0 => state,
        count => format!("{state}, with fragments of {count} damaged copies"),
    };
    let (partitions, keys) = (manifest.partitions, manifest.keys);
    format!("{place}\t{started}\t{partitions}\t{keys}\t{mebibytes:.1}\t{state}\n")
}

fn object(Backup { place, manifest }: &Backup, state: &str) -> serde_json::Value {
    json!({ "backup": place.to_string(), "state": state, "manifest": manifest })
}
