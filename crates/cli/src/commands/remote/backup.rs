//! `edgeward backup` and `edgeward restore`.

use std::ffi::OsString;

use anyhow::Result;
use edgeward_backup::{Backup, Erasures, Place, Restored, Rewind, Tally, Target, Trail, Undone};
use serde_json::json;

use super::follow::Follow;
use super::history::parse_time;
use super::output::{Output, printable, relative_time};
use super::pacing::Pacing;
use super::schedule::Schedule;
use super::transfers::warn_of_cut;
use super::{Run, bytes, progress};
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
    /// Keep running, and save every change of keyspaces beside their backups, for `lost restore`, `history` and rewinds
    Follow(Follow),
    /// List the backups in a location
    List { location: String },
    /// Read a whole backup, and check every checksum. It needs no cluster
    Verify { backup: String },
}

#[derive(clap::Args)]
pub(crate) struct Restore {
    /// As `edgeward backup list` shows it. A whole restore also takes the rest of its cut, from the same folder.
    /// With --as-of, the location that `edgeward backup follow` writes to
    backup: String,
    /// Rewind to this moment, such as 2027-01-01T04:05:00Z, or 15m for that long ago
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    as_of: Option<u64>,
    /// The one to rewind, unless all go back [default: local, or the only one that is followed]
    #[arg(long, requires = "as_of")]
    keyspace: Option<String>,
    /// Check everything and say what would be done, but change nothing
    #[arg(long)]
    dry_run: bool,
    /// Restore only this backup of its cut, and into this keyspace. It is created if need be
    #[arg(long, value_name = "KEYSPACE")]
    into: Option<String>,
    /// Restore only this partition, such as to roll one player back. It may be given several times
    #[arg(long, value_name = "NAME")]
    partition: Vec<OsString>,
    /// Replace partitions that have keys, and lose what they hold now
    #[arg(long)]
    overwrite: bool,
    /// Take whole keyspaces back, at one moment. Their old editions keep their data until you drop them
    #[arg(long, requires = "overwrite", conflicts_with = "partition")]
    delete_others: bool,
    /// Go on although the restore has named partitions or keyspaces whose items it may lose or double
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
            Action::Follow(follow) => follow.run(options).await,
            Action::List { location } => list(&Place::open(&location)?, output).await,
            Action::Verify { backup } if let Some(trail) = Trail::at(&Place::open(&backup)?) => {
                let records = trail.verify().await?;
                match output.is_json {
                    true => output.line(
                        json!({ "backup": backup, "state": "verified", "records": records }),
                    )?,
                    false => output.line(format!("{backup} has {records} sound records."))?,
                }
                Ok(true)
            }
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
        let admin = self.pacing.connect(options).await?;
        let warn: fn(&str) = |risk| eprintln!("warning: {risk}");
        let target = Target {
            into: self.into,
            overwrite: self.overwrite,
            delete_others: self.delete_others,
            accept_loss: self.accept_loss.then_some(warn),
            is_dry_run: self.dry_run,
            label: self.label,
            sites: self.at,
            partitions: self.partition.into_iter().map(bytes).collect(),
        };
        let (restored, missing, undone) = match self.as_of {
            Some(as_of_ms) => {
                let (root, keyspace) = (Place::open(&self.backup)?, self.keyspace.as_deref());
                let files = progress::of_files();
                let rewind =
                    Rewind::plan(&admin, (&root, keyspace), as_of_ms, &target, files).await?;
                (!output.is_json).then(|| eprintln!("{}", rewind.undone));
                (rewind.restore(&admin, &target).await?, Vec::new(), Some(rewind.undone))
            }
            None => {
                let backup = open(&self.backup).await?;
                let restored = edgeward_backup::restore(&admin, &backup, &target).await?;
                (restored, backup.manifest.missing, None)
            }
        };
        let Tally { occupied, traded, unpinned, .. } = &restored.tally;
        report(&restored, (&missing, undone), self.dry_run, output)?;
        Ok(occupied.is_empty() && traded.is_empty() && unpinned.is_empty())
    }
}

fn report(
    restored: &Restored,
    (missing, undone): (&[String], Option<Undone>),
    is_dry_run: bool,
    output: &mut Output,
) -> Result<()> {
    let Restored { keyspaces, tally, published, replaced, others } = restored;
    let Tally { loaded, done_before, finished, erased, occupied, traded, unpinned, .. } = tally;
    let [others, occupied, traded] = [others, occupied, traded]
        .map(|names| Vec::from_iter(names.iter().map(|it| printable(it))));
    let keyspace = keyspaces.join(", ");
    if let Some(first) = others.first() {
        eprintln!(
            "warning: {} partitions, such as {keyspace}/{first}, are not in the backup and were left \
             alone. --overwrite --delete-others leaves them out, and --json names them all",
            others.len()
        );
    }
    if output.is_json {
        return output.line(json!({
            "loaded": loaded, "done_before": done_before, "finished": finished, "missing": missing,
            "occupied": occupied, "traded": traded, "others": others, "unpinned": unpinned,
            "published": published, "replaced": replaced, "dry_run": is_dry_run, "undone": undone,
            "erased": erased,
        }));
    }
    output.line(match is_dry_run {
        true => format!(
            "Nothing was changed. It would restore up to {loaded} partitions into {keyspace}."
        ),
        false => format!("Restored {loaded} partitions into {keyspace}."),
    })?;
    if *finished > 0 {
        output.line(format!("{finished} are matches that have finished, and were left out."))?;
    }
    if *erased > 0 {
        output.line(format!("{erased} have been erased, and were left out."))?;
    }
    if *done_before > 0 {
        let advice = "To load them afresh, give a new --label";
        output.line(format!("An earlier run had restored {done_before}. {advice}."))?;
    }
    if !missing.is_empty() {
        output.line(format!("The backup is partial: it lacks {}.", missing.join(", ")))?;
    }
    for edition in replaced {
        output.line(format!(
            "{edition} keeps what was there before, until `edgeward keyspace drop {edition}`."
        ))?;
    }
    for (names, why) in [
        (occupied, "had keys when this restore first met them, and were left alone. --overwrite"),
        (traded, "have traded since the backup, and were left alone. --accept-loss"),
    ] {
        if !names.is_empty() {
            output.line(format!("These {why} replaces them:"))?;
        }
        names.iter().try_for_each(|name| output.line(format!("  {keyspace}/{name}")))?;
    }
    Ok(())
}

pub(super) async fn open(location: &str) -> Result<Backup> {
    Backup::open(Place::open(location)?).await
}

async fn list(root: &Place, output: &mut Output) -> Result<bool> {
    let (mut rows, mut objects) = (HEADING.to_owned(), Vec::new());
    for place in root.children().await?.into_iter().filter(|it| !Erasures::are_at(it)) {
        if let Some(trail) = Trail::at(&place) {
            let end_ms = trail.end_ms().await?;
            let last = end_ms.map_or("none yet".into(), relative_time);
            rows += &format!("{place}\t\t\t\t\tfollowed; last change {last}\n");
            objects.push(
                json!({ "backup": place.to_string(), "state": "followed", "end_ms": end_ms }),
            );
            continue;
        }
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
