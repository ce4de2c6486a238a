//! Prints a feed's records or a queue's timers, until Ctrl-C or until none come.

use std::io;
use std::time::Duration;

use anyhow::Result;
use edgeward_client::api::json;
use edgeward_client::{BoxFuture, Client, Error};
use tokio::sync::oneshot;

use super::output::Output;

pub(super) struct Printer {
    client: Client,
    until_idle: Duration,
    ctrl_c: BoxFuture<'static, io::Result<()>>,
}

impl Printer {
    pub(super) fn new(client: &Client, until_idle: Option<Duration>) -> Self {
        let (client, until_idle) = (client.clone(), until_idle.unwrap_or(Duration::MAX));
        Self { client, until_idle, ctrl_c: Box::pin(tokio::signal::ctrl_c()) }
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

/// A full pipe blocks, so this takes a thread that the command's end does not wait for.
async fn write(text: String) -> Result<()> {
    let (sender, written) = oneshot::channel();
    std::thread::spawn(move || {
        let mut output = Output::new(true);
        sender.send(output.raw(text.as_bytes()).and_then(|()| Ok(output.check_open()?)))
    });
    written.await?
}
