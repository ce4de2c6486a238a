//! `edgeward cluster vouch`, which asks only the nodes that it names, and so needs no quorum.

use std::num::ParseIntError;

use anyhow::{Context, Result};
use edgeward_client::api::VouchRequest;
use futures_util::future::join_all;
use serde_json::json;

use super::Run;
use super::output::Output;
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Vouch {
    /// Running nodes, such as n7. One whose volume has just moved to its host goes on waiting for a minute
    #[arg(required = true, value_name = "NODE", value_parser = number)]
    nodes: Vec<u32>,
    /// Vouch even for disks that are known to have gone back, and give up what only they had
    #[arg(long)]
    accept_loss: bool,
}

impl Run for Vouch {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (client, accept_loss) = (&options.connect().await?, self.accept_loss);
        let answers = join_all(self.nodes.iter().map(|&node| {
            let request = VouchRequest { node: Some(node), accept_loss };
            let ask = async move { Ok(client.cluster(Some(node)).await?.vouch(request).await?) };
            client.change(client.in_time(ask))
        }));
        let mut outcome = Ok(true);
        for (node, answer) in self.nodes.iter().zip(answers.await) {
            match answer.with_context(|| format!("cannot vouch for n{node}")) {
                Ok(_) if output.is_json => output.line(json!({ "node": node }))?,
                Ok(_) => output.line(format!("Vouched for the disk of n{node}."))?,
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }
}

fn number(name: &str) -> Result<u32, ParseIntError> {
    name.strip_prefix('n').unwrap_or(name).parse()
}
