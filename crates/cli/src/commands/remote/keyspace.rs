//! `edgeward keyspace`.

use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::{Keyspace, ListKeyspacesResponse};

use super::Run;
use super::output::Output;
use crate::connection::Options;

const HEADING: &str = "NAME\tF_D\tF_Z\tRESULTS KEPT\tZONES\n";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the keyspaces
    List,
    /// Add a keyspace. Its settings cannot be changed later
    Create {
        name: String,
        /// The node failures that its partitions survive in each zone
        #[arg(long, value_name = "COUNT", default_value_t = 1)]
        f_d: u8,
        /// The whole-zone failures that they survive. Above 0, each write waits for another zone
        #[arg(long, value_name = "COUNT", default_value_t = 0)]
        f_z: u8,
        /// How long a write can be retried under its request ID
        #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
        result_ttl: Duration,
        /// Keep its partitions in these zones [default: any]
        #[arg(long, value_name = "ZONE", value_delimiter = ',')]
        zones: Vec<String>,
    },
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let client = options.connect().await?;
        if let Some(Action::Create { name, f_d, f_z, result_ttl, zones }) = self.action {
            let result_ttl_ms = result_ttl.as_millis().try_into()?;
            let keyspace =
                Keyspace { name, f_d: f_d.into(), f_z: f_z.into(), result_ttl_ms, zones };
            let keyspace = client.create_keyspace(keyspace).await?;
            output.show(&keyspace, &format!("{HEADING}{}", row(&keyspace)))?;
        } else {
            let keyspaces = client.keyspaces().await?;
            let rows: String = keyspaces.iter().map(row).collect();
            output.show(&ListKeyspacesResponse { keyspaces }, &format!("{HEADING}{rows}"))?;
        }
        Ok(true)
    }
}

fn row(keyspace: &Keyspace) -> String {
    let Keyspace { name, f_d, f_z, result_ttl_ms, zones } = keyspace;
    let kept = humantime::format_duration(Duration::from_millis(*result_ttl_ms));
    let zones = if zones.is_empty() { "any".into() } else { zones.join(", ") };
    format!("{name}\t{f_d}\t{f_z}\t{kept}\t{zones}\n")
}
