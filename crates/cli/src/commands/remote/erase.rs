//! `edgeward erase`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use edgeward_backup::{Admin, Erased, Pace, Place};
use serde_json::json;

use super::keys::Once;
use super::output::Output;
use super::{Run, parse_address, progress};
use crate::connection::Options;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  edgeward erase regional/alice --backups s3://vault/edgeward")]
pub(crate) struct Args {
    /// Such as regional/alice. All must be of one keyspace
    #[arg(value_name = "KEYSPACE/PARTITION", value_parser = parse_address, required = true)]
    partitions: Vec<(String, String)>,
    /// Where the keyspace is backed up to. No restore from there brings them back. Give every such location
    #[arg(long, value_name = "LOCATION", required_unless_present = "no_backups")]
    backups: Vec<String>,
    /// The keyspace has no backups
    #[arg(long, conflicts_with = "backups")]
    no_backups: bool,
    #[command(flatten)]
    once: Once,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let keyspace = &self.partitions[0].0;
        let is_one = self.partitions.iter().all(|it| it.0 == *keyspace);
        ensure!(is_one, "erase the partitions of one keyspace at a time");
        let names = BTreeSet::from_iter(self.partitions.iter().map(|it| Bytes::from(it.1.clone())));
        let roots = self.backups.iter().map(|it| Place::open(it)).collect::<Result<Vec<_>>>()?;
        let client = self.once.connect(options.connect()).await?;
        let admin = Admin::new(client, Pace::default(), progress::of_partitions());
        let Erased { editions, foreign, forks } =
            edgeward_backup::erase(&admin, (keyspace, &names), &roots, self.once.id()).await?;
        if let Some(first) = foreign.first() {
            eprintln!(
                "warning: {} backups are or may be of another cluster, and can still be restored whole, such as: {first}",
                foreign.len()
            );
        }
        for fork in &forks {
            eprintln!(
                "warning: the fork of {fork} still has its values: see `edgeward forks --help`"
            );
        }
        let count = names.len();
        match output.is_json {
            true => {
                output
                    .line(json!({ "erased": count, "editions": editions, "foreign": foreign, "forks": forks }))?;
            }
            false => output.line(format!("Erased {count} partitions of {keyspace}."))?,
        }
        Ok(foreign.is_empty() && forks.is_empty())
    }
}
