//! `edgeward timers`.

use std::time::Duration;

use anyhow::Result;

use super::Run;
use super::batches::Printer;
use super::output::Output;
use crate::connection::Options;

#[derive(clap::Args)]
#[command(
    after_help = "A timer comes again after its lease, until it is acknowledged:\n  edgeward txn local/alice 'ack KEY' 'add swords 1'"
)]
pub(crate) struct Args {
    keyspace: String,
    /// As in the action 'enqueue QUEUE DELAY PAYLOAD'
    queue: String,
    /// Only the partitions that are led in these zones [default: all]
    #[arg(long, value_name = "ZONE", value_delimiter = ',')]
    zones: Vec<String>,
    /// For how long no other worker gets a timer that has been printed
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    lease: Duration,
    /// Stop after the batch that makes at least this many timers
    #[arg(long)]
    count: Option<u32>,
    /// Stop once nothing has come for this long
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    until_idle: Option<Duration>,
}

impl Run for Args {
    async fn run(self, options: &Options, _: &mut Output) -> Result<bool> {
        let (client, mut left) = (options.connect().await?, self.count.unwrap_or(u32::MAX));
        let timers = client.timers(&self.keyspace, self.queue).zones(self.zones.clone());
        let mut timers = timers.lease(self.lease).limit(left.min(64));
        let print = async {
            let scope = (self.keyspace, &self.zones[..]);
            let mut printer =
                Printer::new(&client, scope, Box::new(timers.roll_call()), self.until_idle);
            while left > 0
                && let Some(count) = printer.print(timers.next()).await?
            {
                left = left.saturating_sub(self.count.map_or(0, |_| count as u32));
            }
            Ok(true)
        };
        let printed = print.await;
        timers.close().await;
        printed
    }
}
