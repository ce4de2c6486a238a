//! `edgeward forks`: what to do when old disks have given partitions two histories.

use anyhow::Result;
use edgeward_backup::{Forks, FoundForks, Place};
use serde_json::json;

use super::Run;
use super::backup::show;
use super::output::{Output, printable};
use super::pacing::Pacing;
use super::status::names;
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the forked replicas of the nodes that answer. It changes nothing
    List(Pacing),
    /// Back up the newest of each partition, and then drop the copies that it stands for
    ///
    /// The partitions go on without those writes. Load the backup with `edgeward restore`: with --into to
    /// compare the two histories, or with --overwrite to go back to this one.
    Release {
        /// A folder, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "LOCATION")]
        to: String,
        /// Also drop the copies that cannot be saved: damaged ones, and those of the cluster's own partitions
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        pacing: Pacing,
    },
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (Action::List(pacing) | Action::Release { pacing, .. }) = &self.action;
        let admin = pacing.connect(options).await?;
        let FoundForks { forks: all, unheard, failures } = Forks::find(&admin).await;
        list(&all, &unheard, output)?;
        failures.iter().for_each(|error| eprintln!("warning: {error:#}"));
        let mut is_whole = failures.is_empty();
        if let Action::Release { to, accept_loss, .. } = &self.action {
            let root = Place::open(to)?;
            for mut forks in all {
                if let Some(backup) = forks.save(&admin, &root).await? {
                    show(&backup, "complete", output)?;
                }
                for (name, node) in if *accept_loss { Vec::new() } else { forks.spare_unsaved() } {
                    let (keyspace, name) = (&forks.keyspace, printable(&name));
                    eprintln!(
                        "warning: the copy of {keyspace}/{name} on n{node} cannot be saved, so it is kept. \
                         Copy that node's data folder if you need it, and add --accept-loss to drop it."
                    );
                    is_whole = false;
                }
                if !forks.copies.is_empty() {
                    options.footprint.add();
                    forks.release(&admin).await?;
                }
            }
        }
        Ok(is_whole)
    }
}

fn list(all: &[Forks], unheard: &[u32], output: &mut Output) -> Result<()> {
    let (mut table, mut objects) = ("PARTITION\tNODE\tVERSION\n".to_owned(), Vec::new());
    for Forks { keyspace, copies } in all {
        for ((name, node), copy) in copies {
            let (name, version) = (printable(name), copy.map(|it| it.version));
            let shown = version.map_or("unreadable".into(), |it| it.to_string());
            table += &format!("{keyspace}/{name}\tn{node}\t{shown}\n");
            objects.push(
                json!({ "keyspace": keyspace, "partition": name, "node": node, "version": version }),
            );
        }
    }
    if !unheard.is_empty() {
        eprintln!(
            "warning: {} did not answer, or had yet to count, and may have more.",
            names(unheard)
        );
    }
    match output.is_json {
        true => output.line(json!({ "forked": objects, "unheard": unheard })),
        false if objects.is_empty() => output.line("No node that answers has a forked replica."),
        false => output.table(&table),
    }
}
