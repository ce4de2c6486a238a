//! Prints a feed's records or a queue's timers, until Ctrl-C or until none come.

use std::io;
use std::time::Duration;

use anyhow::{Result, ensure};
use edgeward_backup::{Admin, Pace};
use edgeward_client::api::{Keyspace, json};
use edgeward_client::{BoxFuture, Client, Error};
use tokio::sync::oneshot;

use super::output::Output;

pub(super) struct Printer {
    client: Client,
    /// Only if no zone was named, so that it also takes what other zones lead in place of a dead one.
    keyspace: Option<String>,
    silent_zones: BoxFuture<'static, Vec<String>>,
    until_idle: Duration,
    ctrl_c: BoxFuture<'static, io::Result<()>>,
}

impl Printer {
    /// `silent_zones` is awaited only once nothing has come.
    pub(super) fn new(
        client: &Client,
        keyspace: Option<String>,
        silent_zones: BoxFuture<'static, Vec<String>>,
        until_idle: Option<Duration>,
    ) -> Self {
        let (client, until_idle) = (client.clone(), until_idle.unwrap_or(Duration::MAX));
        let ctrl_c = Box::pin(tokio::signal::ctrl_c());
        Self { client, keyspace, silent_zones, until_idle, ctrl_c }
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
                let silent = self.silent_zones.as_mut().await;
                check_zones(&self.client, self.keyspace.as_deref(), silent).await?;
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

/// Fails if something may wait in the `silent` zones. With no `keyspace` that is assumed.
async fn check_zones(
    client: &Client,
    keyspace: Option<&str>,
    mut silent: Vec<String>,
) -> Result<()> {
    let mut survived = 0;
    if let Some(keyspace) = keyspace.filter(|_| !silent.is_empty()) {
        let settings = client.keyspaces().await?.into_iter().find(|it| it.name == keyspace);
        let Keyspace { zones: allowed, f_z, .. } = settings.unwrap_or_default();
        let admin = Admin::new(client.clone(), Pace::default(), |_, _| {});
        let given_up = admin.given_up_zones(keyspace).await?;
        silent.retain(|it| (allowed.is_empty() || allowed.contains(it)) && !given_up.contains(it));
        survived = f_z as usize;
    }
    let zones = silent.join(" or ");
    ensure!(silent.len() <= survived, "no node of zone {zones} answers, so more may wait there");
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
