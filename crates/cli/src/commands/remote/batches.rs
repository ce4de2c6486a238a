//! Prints a feed's records or a queue's timers, until Ctrl-C or until none come.

use std::io;
use std::time::Duration;

use anyhow::{Result, ensure};
use edgeward_client::api::{Reason, json};
use edgeward_client::{BoxFuture, Client, Error};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::oneshot;

use super::output::Output;

pub(super) struct Printer {
    client: Client,
    /// Those that were named.
    zones: Vec<String>,
    until_idle: Duration,
    ctrl_c: BoxFuture<'static, io::Result<()>>,
}

impl Printer {
    pub(super) fn new(client: &Client, zones: Vec<String>, until_idle: Option<Duration>) -> Self {
        let (client, until_idle) = (client.clone(), until_idle.unwrap_or(Duration::MAX));
        Self { client, zones, until_idle, ctrl_c: Box::pin(tokio::signal::ctrl_c()) }
    }

    /// Gives how many there were once all are printed, or `None` if the command should end.
    pub(super) async fn print<M: prost::Message + prost::Name>(
        &mut self,
        next: impl Future<Output = Result<Vec<M>, Error>>,
    ) -> Result<Option<usize>> {
        let print = async {
            let Ok(batch) = tokio::time::timeout(self.until_idle, next).await else {
                // Only then does it mean that there is nothing.
                self.client.until_served().await?;
                check_zones(&self.client, &self.zones).await?;
                return Ok(None);
            };
            let lines = Vec::from_iter(batch?.iter().map(|it| format!("{}\n", json::to_json(it))));
            write(lines.concat()).await?;
            Ok(Some(lines.len()))
        };
        tokio::select! {
            printed = print => printed,
            _ = &mut self.ctrl_c => Ok(None),
        }
    }
}

/// Fails unless some node of each of these zones answers.
async fn check_zones(client: &Client, names: &[String]) -> Result<()> {
    for zone in client.topology().zones.iter().filter(|it| names.contains(&it.name)) {
        let nodes = zone.sites.iter().flat_map(|site| &site.nodes);
        // A consumer's token need not be good for a status.
        let answers = FuturesUnordered::from_iter(nodes.map(|node| client.status(node.id)))
            .any(async |it| it.err().is_none_or(|it| it.reason() == Reason::Forbidden));
        ensure!(answers.await, "no node of zone {} answers, so more may wait there", zone.name);
    }
    Ok(())
}

/// A full pipe blocks, so this takes a thread that the command's end does not wait for.
async fn write(text: String) -> Result<()> {
    let (sender, written) = oneshot::channel();
    std::thread::spawn(move || {
        let mut output = Output::new(true);
        sender.send(output.raw(text.as_bytes()).and_then(|()| Ok(output.check_open()?)))
    });
    written.await?
}
