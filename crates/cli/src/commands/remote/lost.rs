//! `edgeward lost`: what to do when a zone is gone for good.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use bytes::Bytes;
use edgeward_backup::{Backup, Recovery, Replacement, Survey};
use serde_json::json;

use super::Run;
use super::backup::{Pacing, open};
use super::output::{Output, printable};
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
    /// Give those partitions up, and restore them elsewhere from a backup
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
    /// A backup of the keyspace, as `edgeward backup list` shows it
    #[arg(long, value_name = "BACKUP")]
    from: Option<String>,
    #[command(flatten)]
    pacing: Pacing,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (Action::List(subject) | Action::Restore { subject, .. }) = &self.action;
        let Subject { zone, keyspace, from, pacing } = subject;
        if let Action::Restore { confirm, .. } = &self.action {
            ensure!(
                confirm.as_ref() == Some(zone),
                "this gives up, for good, every write that zone {zone} took after the backup. \
                 `edgeward lost list {zone}` shows what is affected. To go on, add --confirm {zone}"
            );
        }
        let backup = match from {
            Some(location) => Some(open(location).await?),
            None => None,
        };
        let (backup, admin) = (backup.as_ref(), pacing.connect(options).await?);
        let survey = edgeward_backup::survey(&admin, keyspace, zone).await?;
        let Action::Restore { empty_if_missing, ref at, .. } = self.action else {
            return list(subject, &survey, backup, output).await;
        };
        let recovery = Recovery { keyspace, zone, backup, empty_if_missing, sites: at.clone() };
        let replaced = edgeward_backup::replace(&admin, &recovery, survey).await?;
        report(subject, &replaced, output)
    }
}

async fn list(
    Subject { zone, keyspace, .. }: &Subject,
    survey: &Survey,
    backup: Option<&Backup>,
    output: &mut Output,
) -> Result<bool> {
    let state = |was_moving| if was_moving { "lost while moving" } else { "lost" };
    let lost = survey.lost.iter().map(|loss| (&loss.partition, state(loss.was_moving)));
    let all: Vec<_> = lost.chain(survey.awaiting.iter().map(|it| (it, "written off"))).collect();
    let times = match backup {
        Some(backup) => backup.times_of(&all.iter().map(|it| it.0.clone()).collect()).await?,
        None => Default::default(),
    };
    if output.is_json {
        let object = |&(name, state): &(&Bytes, _)| json!({ "partition": printable(name), "state": state, "backed_up_ms": times.get(name) });
        let lost: Vec<_> = all.iter().map(object).collect();
        let escaped: Vec<_> = survey.escaped.iter().map(|name| printable(name)).collect();
        output.line(json!({ "lost": lost, "escaped": escaped, "answering": survey.answering }))?;
        return Ok(true);
    }
    let mut table = format!("PARTITION\tSTATE\t{}\n", backup.map_or("", |_| "BACKED UP"));
    for (name, state) in &all {
        let when = backup.map(|_| times.get(*name).map_or("not in the backup".into(), time));
        table +=
            &format!("{keyspace}/{}\t{state}\t{}\n", printable(name), when.unwrap_or_default());
    }
    if !all.is_empty() {
        output.table(&table)?;
    }
    output.line(match survey.answering.first() {
        Some(node) => format!("n{node} of zone {zone} answers, so the zone is not gone."),
        None => format!("{} partitions of {keyspace} went with zone {zone}.", all.len()),
    })?;
    for name in survey.escaped.iter().map(|name| printable(name)) {
        output.line(format!("{keyspace}/{name} was last listed there, but is alive."))?;
    }
    Ok(true)
}

fn report(
    Subject { zone, keyspace, .. }: &Subject,
    replaced: &[Replacement],
    output: &mut Output,
) -> Result<bool> {
    if !replaced.is_empty() {
        eprintln!(
            "warning: if zone {zone} comes back, it stops serving the old partitions as soon as it \
             reaches another zone. Until then it may serve them to clients that can reach it, and \
             whatever they write there is lost."
        );
    }
    if output.is_json {
        let object = |it: &Replacement| json!({ "partition": printable(&it.partition), "backed_up_ms": it.backed_up_ms });
        output.line(json!({ "restored": replaced.iter().map(object).collect::<Vec<_>>() }))?;
        return Ok(true);
    }
    let mut table = "PARTITION\tWHAT MAY BE LOST\n".to_owned();
    for Replacement { partition, backed_up_ms } in replaced {
        let loss = match backed_up_ms {
            Some(unix_ms) => format!("writes after {}", time(unix_ms)),
            None => "everything: it starts again empty".into(),
        };
        table += &format!("{keyspace}/{}\t{loss}\n", printable(partition));
    }
    if !replaced.is_empty() {
        output.table(&table)?;
    }
    output.line(format!("Restored {} partitions that went with zone {zone}.", replaced.len()))?;
    Ok(true)
}

fn time(unix_ms: &u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(*unix_ms)).to_string()
}
