//! Prints a feed's records or a queue's timers, until Ctrl-C or until none come.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::{Result, bail};
use edgeward_backup::{Admin, Pace, find_unserved};
use edgeward_client::api::topology::Zone;
use edgeward_client::api::{Keyspace, json};
use edgeward_client::{BoxFuture, Client, Error};
use tokio::sync::oneshot;

use super::output::{Output, printable};

pub(super) struct Printer {
    client: Client,
    keyspace: String,
    /// If any were named, it may not get what others lead in place of a dead one.
    zones: Vec<String>,
    silent_nodes: BoxFuture<'static, Vec<u32>>,
    until_idle: Duration,
    ctrl_c: BoxFuture<'static, io::Result<()>>,
}

impl Printer {
    /// `silent_nodes` is awaited only once nothing has come.
    pub(super) fn new(
        client: &Client,
        (keyspace, zones): (String, &[String]),
        silent_nodes: BoxFuture<'static, Vec<u32>>,
        until_idle: Option<Duration>,
    ) -> Self {
        let (client, until_idle) = (client.clone(), until_idle.unwrap_or(Duration::MAX));
        let ctrl_c = Box::pin(tokio::signal::ctrl_c());
        Self { client, keyspace, zones: zones.into(), silent_nodes, until_idle, ctrl_c }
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
                let silent = self.silent_nodes.as_mut().await;
                check_zones(&self.client, (&self.keyspace, &self.zones), &silent).await?;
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

/// Fails if a partition does not serve. They are asked only if more is `silent` than the keyspace survives.
async fn check_zones(
    client: &Client,
    (keyspace, named): (&str, &[String]),
    silent: &[u32],
) -> Result<()> {
    if silent.is_empty() {
        return Ok(());
    }
    let settings = client.keyspaces().await?.into_iter().find(|it| it.name == keyspace);
    let Keyspace { zones: allowed, f_d, f_z, .. } = settings.unwrap_or_default();
    let admin = Admin::new(client.clone(), Pace::default(), |_, _| {}).in_a_hurry();
    let (given_up, topology) = (admin.given_up_zones(keyspace).await?, client.topology());
    let zones = topology.zones.iter().filter(|it| has_failed(it, silent, f_d)).map(|it| &it.name);
    let zones =
        zones.filter(|it| (allowed.is_empty() || allowed.contains(it)) && !given_up.contains(it));
    let zones = Vec::from_iter(zones.map(String::as_str));
    if zones.len() <= if named.is_empty() { f_z as usize } else { 0 } {
        return Ok(());
    }
    let why = match find_unserved(&admin, keyspace, named).await {
        Ok(None) => return Ok(()),
        Ok(Some(name)) => format!("{keyspace}/{} does not serve", printable(&name)),
        Err(error) => error.to_string(),
    };
    let zones = zones.join(" or ");
    bail!("no node of zone {zones} answers, or too few do, so more may wait there: {why}")
}

/// Whether the `silent` nodes may be all of the zone, or most of some group in it.
fn has_failed(zone: &Zone, silent: &[u32], f_d: u32) -> bool {
    let nodes = || zone.sites.iter().flat_map(|site| site.nodes.iter().map(move |it| (site, it)));
    // Nodes of one site whose hosts are not known hold no majority of a group, if the zone has sites enough.
    let hosts =
        BTreeSet::from_iter(nodes().filter(|(_, it)| silent.contains(&it.id)).map(|(site, it)| {
            (&site.name, &it.host, (it.host.is_empty() && zone.assumes_hosts).then_some(it.id))
        }));
    hosts.len() > f_d as usize
        || !hosts.is_empty() && nodes().all(|(_, it)| silent.contains(&it.id))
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
