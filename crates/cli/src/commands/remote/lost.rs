//! `edgeward lost`: what to do when a zone is gone for good.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use edgeward_backup::{Admin, Backup, Place, Recovery, Replacement, Saved, Survey};
use futures_util::future::try_join_all;
use serde_json::{Value as Json, json};

use super::Run;
use super::backup::{open, show};
use super::output::{Output, printable};
use super::pacing::Pacing;
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the partitions that went with a zone. It changes nothing
    List(Subject),
    /// Back up the copies that other zones have of those that were moving. It changes nothing
    Salvage {
        #[command(flatten)]
        subject: Subject,
        /// A folder, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "LOCATION")]
        to: String,
    },
    /// Give the partitions up, and restore them elsewhere from a backup
    Restore {
        #[command(flatten)]
        subject: Subject,
        /// The zone's name again, to confirm that all it held since the backup is given up
        #[arg(long, value_name = "ZONE")]
        confirm: Option<String>,
        /// Start again with no keys those partitions that the backup lacks
        #[arg(long)]
        empty_if_missing: bool,
        /// Where to restore them [default: the nearest zone]
        #[arg(long, value_name = "SITE", value_delimiter = ',')]
        at: Vec<String>,
    },
}

#[derive(clap::Args)]
struct Subject {
    zone: String,
    /// One whose partitions live in a single zone
    #[arg(long, default_value = "local")]
    keyspace: String,
    /// A backup of the keyspace, as `edgeward backup list` shows it. Of several, each partition
    /// comes from the one that has it newest
    #[arg(long, value_name = "BACKUP")]
    from: Vec<String>,
    #[command(flatten)]
    pacing: Pacing,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (Action::List(subject)
        | Action::Salvage { subject, .. }
        | Action::Restore { subject, .. }) = &self.action;
        let Subject { zone, keyspace, from, pacing } = subject;
        if let Action::Restore { confirm, .. } = &self.action {
            ensure!(
                confirm.as_ref() == Some(zone),
                "this gives up, for good, every write that zone {zone} took after the backup. \
                 `edgeward lost list {zone}` shows what is affected. To go on, add --confirm {zone}"
            );
        }
        let backups = &try_join_all(from.iter().map(|location| open(location))).await?;
        let admin = pacing.connect(options).await?;
        let survey = edgeward_backup::survey(&admin, keyspace, zone).await?;
        match &self.action {
            Action::List(_) => list(&admin, &survey, backups, output).await?,
            Action::Salvage { to, .. } => {
                let backup = edgeward_backup::salvage(&admin, &survey, &Place::open(to)?).await?;
                options.footprint.add();
                show(&backup, "complete", output)?;
            }
            Action::Restore { empty_if_missing, at, .. } => {
                let (empty_if_missing, sites) = (*empty_if_missing, at.clone());
                let recovery = Recovery { keyspace, zone, backups, empty_if_missing, sites };
                let earlier = survey.replaced.iter().map(|name| printable(name)).collect();
                let answering = survey.answering.first().copied();
                let replaced = edgeward_backup::replace(&admin, &recovery, survey).await?;
                report(subject, &replaced, earlier, output)?;
                if let Some(node) = answering {
                    eprintln!(
                        "note: n{node} of zone {zone} answers again, so this only completed an \
                         earlier run, and gave nothing more up."
                    );
                }
            }
        }
        Ok(true)
    }
}

async fn list(
    admin: &Admin,
    survey: &Survey,
    backups: &[Backup],
    output: &mut Output,
) -> Result<()> {
    let Survey { keyspace, zone, .. } = survey;
    let lost = survey.lost.iter().map(|loss| (&loss.partition, "lost", loss.remnant));
    let awaiting = survey.awaiting.iter().map(|name| (name, "written off", None));
    let all: Vec<_> = lost.chain(awaiting).collect();
    let names = all.iter().map(|(name, ..)| (*name).clone()).collect();
    let saved = edgeward_backup::saved(admin, keyspace, backups, &names).await?;
    let mut table = "PARTITION\tSTATE\tIN THE BACKUPS\tON OTHER NODES\n".to_owned();
    let mut objects = Vec::new();
    for (name, state, remnant) in all {
        let (saved, name) = (saved.get(name).copied(), printable(name));
        let copy = remnant.map(|it| json!({ "node": it.node, "version": it.version }));
        objects.push(
            json!({ "partition": name, "state": state, "saved": object(saved), "copy": copy }),
        );
        let saved = saved.map_or("-".into(), describe);
        let copy =
            remnant.map_or("-".into(), |it| format!("version {} on n{}", it.version, it.node));
        table += &format!("{keyspace}/{name}\t{state}\t{saved}\t{copy}\n");
    }
    let escaped: Vec<_> = survey.escaped.iter().map(|name| printable(name)).collect();
    if output.is_json {
        let answering = &survey.answering;
        return output.line(json!({ "lost": objects, "escaped": escaped, "answering": answering }));
    }
    if !objects.is_empty() {
        output.table(&table)?;
    }
    for name in survey.unread.iter().map(|name| printable(name)) {
        output.line(format!(
            "The issued names in {keyspace}/{name} are not known until it is restored."
        ))?;
    }
    for name in escaped {
        output.line(format!("{keyspace}/{name} was last listed there, but is alive."))?;
    }
    output.line(match survey.answering.first() {
        Some(node) => format!("n{node} of zone {zone} answers, so the zone is not gone."),
        None => format!("{} partitions of {keyspace} went with zone {zone}.", objects.len()),
    })
}

fn report(
    subject: &Subject,
    replaced: &[Replacement],
    earlier: Vec<String>,
    output: &mut Output,
) -> Result<()> {
    let Subject { zone, keyspace, .. } = subject;
    let (mut table, mut objects) = ("PARTITION\tWHAT MAY BE LOST\n".to_owned(), Vec::new());
    for Replacement { partition, saved } in replaced {
        let (name, empty) = (printable(partition), "everything: it starts again empty".into());
        let loss = saved.map_or(empty, |saved| format!("writes after {}", describe(saved)));
        table += &format!("{keyspace}/{name}\t{loss}\n");
        objects.push(json!({ "partition": name, "saved": object(*saved) }));
    }
    if output.is_json {
        output.line(json!({ "restored": objects, "restored_earlier": earlier }))?;
    } else {
        output.table(if replaced.is_empty() { "" } else { &table })?;
        output
            .line(format!("Restored {} partitions that went with zone {zone}.", replaced.len()))?;
        for name in earlier {
            output
                .line(format!("{keyspace}/{name} was given up and restored by an earlier run."))?;
        }
    }
    if !replaced.is_empty() {
        eprintln!(
            "warning: if zone {zone} comes back, it stops serving the old partitions as soon as it \
             reaches another zone. Until then it may serve them to clients that can reach it, and \
             whatever they write there is lost."
        );
    }
    Ok(())
}

fn object(saved: Option<Saved>) -> Option<Json> {
    saved.map(|it| json!({ "version": it.version, "complete_ms": it.complete_ms }))
}

fn describe(Saved { version, complete_ms, .. }: Saved) -> String {
    let time = |ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms));
    let until = complete_ms.map(|ms| format!(" (all until {})", time(ms)));
    format!("version {version}{}", until.unwrap_or_default())
}
