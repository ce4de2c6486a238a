//! `edgeward feed`.

use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::FeedResponse;
use serde_json::json;

use super::Run;
use super::batches::Printer;
use super::output::Output;
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Args {
    keyspace: String,
    /// A group that `keyspace alter --feed` has added. Consumers in one group share its changes
    group: String,
    /// Only the partitions that are led in these zones [default: all]
    #[arg(long, value_name = "ZONE", value_delimiter = ',')]
    zones: Vec<String>,
    /// Stop after the batch that makes at least this many records
    #[arg(long)]
    count: Option<usize>,
    /// Stop once nothing has come for this long
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    until_idle: Option<Duration>,
    /// Take no records, and show how far behind the group is at each node
    #[arg(long, conflicts_with_all = ["count", "until_idle"])]
    backlog: bool,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let client = options.connect().await?;
        let mut feed = client.feed(&self.keyspace, self.group).zones(self.zones.clone());
        if self.backlog {
            return show_backlogs(&feed.backlogs().await?, output).map(|()| true);
        }
        let print = async {
            let scope = (self.keyspace, &self.zones[..]);
            let mut printer =
                Printer::new(&client, scope, Box::new(feed.roll_call()), self.until_idle);
            let mut left = self.count.unwrap_or(usize::MAX);
            while left > 0
                && let Some(count) = printer.print(feed.next()).await?
            {
                options.footprint.add();
                feed.ack();
                left = left.saturating_sub(count);
            }
            Ok(true)
        };
        let printed = print.await;
        feed.close().await;
        printed
    }
}

fn show_backlogs(nodes: &[(u32, FeedResponse)], output: &mut Output) -> Result<()> {
    if output.is_json {
        let node = |(node, it): &(u32, FeedResponse)| json!({ "node": node, "waiting_partitions": it.waiting_partitions, "kept_bytes": it.kept_bytes, "lag_ms": it.lag_ms });
        return output.line(json!({ "nodes": Vec::from_iter(nodes.iter().map(node)) }));
    }
    let row = |(node, it): &(u32, FeedResponse)| match it.waiting_partitions {
        Some(waiting) => format!("n{node}\t{waiting}\t{}\t{}\n", it.lag_ms, it.kept_bytes),
        None => format!("n{node}\tno answer\n"),
    };
    output.table(&format!(
        "NODE\tWAITING PARTITIONS\tLAG MS\tBYTES KEPT\n{}",
        String::from_iter(nodes.iter().map(row))
    ))
}
