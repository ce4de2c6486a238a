//! `edgeward cluster invite`, which admits one node to a running cluster. It never founds a disk.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use edgeward_client::api::TopologyFile;
use edgeward_client::{Client, Error, Fate, Footprint, Reason};
use edgeward_join::{Grant, Request};
use edgeward_server::{Authority, Secrets, settled_host};
use edgeward_topology::{NodeEntry, NodeId, NodeState, SiteEntry, Topology, ZoneEntry};
use serde_json::json;

use super::output::Output;
use super::topology::{apply_topology_file, topology_file};
use crate::invitation::{InvitationArgs, unconfirmed};

/// How often a node is added to a topology that others keep changing.
const ATTEMPTS: usize = 8;

#[derive(clap::Args)]
pub(super) struct Invite {
    /// The folder that `edgeward init` made
    #[arg(long, env = "EDGEWARD_SECRETS", value_name = "DIR")]
    secrets: PathBuf,
    /// The zone of the node's site, which is needed if that site is new
    #[arg(long)]
    zone: Option<String>,
    /// If that zone is new too, its round trip to each of the others
    #[arg(long, value_name = "ZONE=MS", value_delimiter = ',', value_parser = parse_round_trip, requires = "zone")]
    round_trip_ms: Vec<(String, u32)>,
    /// Add no node, but admit one in the place of this one, whose host has lost all its files
    #[arg(long, value_name = "NUMBER", conflicts_with = "zone")]
    replace: Option<u16>,
    #[command(flatten)]
    invitation: InvitationArgs,
}

impl Invite {
    pub(super) fn ca_path(&self) -> PathBuf {
        Secrets::new(&self.secrets).ca_path()
    }

    pub(super) async fn run(
        &self,
        client: &Client,
        topology: &Topology,
        footprint: &Footprint,
        output: &mut Output,
    ) -> Result<()> {
        let authority = Secrets::new(&self.secrets).authority()?;
        self.check(topology)?;
        let mut listener = self.invitation.listen().await?;
        self.invitation.print(&listener, "the host, with the name of its site")?;
        let (applicant, grant) = loop {
            let applicant = listener.next().await?.context("the join token has expired unused")?;
            match self.grant(client, &authority, applicant.request()).await {
                Ok(grant) => break (applicant, grant),
                Err(why) => {
                    applicant.refuse(format!("{why:#}")).await;
                    // If a node may have been added, the token must not add a second one.
                    if why.downcast_ref::<Error>().is_some_and(|it| it.fate() == Fate::Unknown) {
                        bail!("{why:#}. If `edgeward status` lists the node, use --replace for it");
                    }
                    eprintln!("Refused a node: {why:#}.");
                }
            }
        };
        drop(listener);
        authority.record(&grant)?;
        footprint.add();
        let (node, site) = (grant.node, applicant.request().site.clone());
        applicant.admit(grant).await.with_context(|| unconfirmed(node))?;
        match output.is_json {
            true => output.line(json!({ "node": node.0, "site": site })),
            false => output.line(format!("Admitted {node} at {site}.")),
        }
    }

    /// Finds the operator's own mistakes before anybody is sent a token.
    fn check(&self, topology: &Topology) -> Result<()> {
        if let Some(node) = self.replace.map(NodeId) {
            let is_present = topology.node(node).is_some() && !topology.is_removed(node);
            ensure!(is_present, "there is no {node} to replace");
        }
        if let Some(new) = self.zone.as_ref().filter(|zone| topology.zone_named(zone).is_none()) {
            for zone in topology.zones().iter().filter(|zone| !zone.nodes.is_empty()) {
                let is_given = self.round_trip_ms.iter().any(|(name, _)| *name == zone.name);
                ensure!(is_given, "zone {new} is new, so give --round-trip-ms {}=MS", zone.name);
            }
        }
        Ok(())
    }

    /// A refused change has added nothing, and may only have met another, as when the last node records its host.
    async fn grant(
        &self,
        client: &Client,
        authority: &Authority,
        request: &Request,
    ) -> Result<Grant> {
        let is_refusal =
            |it: &Error| it.reason() == Reason::UnsafeChange && it.fate() != Fate::Unknown;
        for _ in 1..ATTEMPTS {
            match self.try_grant(client, authority, request).await {
                Err(why) if why.downcast_ref().is_some_and(is_refusal) => {}
                outcome => return outcome,
            }
        }
        self.try_grant(client, authority, request).await
    }

    async fn try_grant(
        &self,
        client: &Client,
        authority: &Authority,
        request: &Request,
    ) -> Result<Grant> {
        // Nothing has been changed yet, so a failure to read leaves nothing in doubt.
        let harmless = |error| Error { fate: Fate::Refused.into(), ..error };
        let read = topology_file(client).await.map_err(harmless)?;
        let old = Topology::parse(&read.toml)?;
        self.check(&old)?;
        let last = old.nodes().last().expect("a topology has nodes").id;
        let node = NodeId(self.replace.unwrap_or(last.0 + 1));
        ensure!(request.node.is_none_or(|it| it == node), "the token is for {node}: drop --id");
        let days = self.invitation.certificate_days();
        if let Some(known) = old.node(node) {
            let site = &old.site(known.site).name;
            ensure!(*site == request.site, "the token is for {node}, whose site is {site}");
            return Ok(authority.grant(&old, node, &request.public_key, days)?);
        }
        // The certificate is made first, so that a request that cannot have one adds no node.
        let new = self.with_node(&old, node, request)?;
        let grant = authority.grant(&new, node, &request.public_key, days)?;
        let file = TopologyFile { toml: grant.topology.clone(), ..read };
        apply_topology_file(client, file).await?;
        Ok(grant)
    }

    fn with_node(&self, old: &Topology, id: NodeId, request: &Request) -> Result<Topology> {
        let Request { site, client_address, peer_address, .. } = request.clone();
        let is_plain =
            |text: &&String| text.len() <= 255 && text.chars().all(|it| it.is_ascii_graphic());
        let are_plain = [&site, &client_address, &peer_address].iter().all(is_plain);
        ensure!(are_plain, "a site or an address has up to 255 printable characters");
        let known = old.site_named(&site).map(|site| &old.zone(site.zone).name);
        let zone = match (known, &self.zone) {
            (Some(known), Some(zone)) if known != zone => bail!("the token is for zone {zone}"),
            (Some(zone), _) | (None, Some(zone)) => zone,
            (None, None) => bail!("there is no site {site}: for a new one, invite with --zone"),
        };
        let mut file = old.file().clone();
        if old.zone_named(zone).is_none() {
            // The file needs a round trip even to a zone that has been removed.
            let longest = self.round_trip_ms.iter().map(|(_, ms)| *ms).max().unwrap_or_default();
            let removed = old.zones().iter().filter(|zone| zone.nodes.is_empty());
            let assumed = removed.map(|zone| (zone.name.clone(), longest));
            let round_trip_ms = assumed.chain(self.round_trip_ms.iter().cloned()).collect();
            file.zones.push(ZoneEntry {
                name: zone.clone(),
                round_trip_ms,
                position: None,
                sites: vec![],
            });
        }
        let sites =
            &mut file.zones.iter_mut().find(|it| it.name == *zone).expect("it is there").sites;
        let node = NodeEntry {
            id,
            peer_address,
            client_address,
            added: true,
            public_url: None,
            state: NodeState::Active,
            host: None,
        };
        match sites.iter_mut().find(|it| it.name == site) {
            Some(site) => site.nodes.push(node),
            None => sites.push(SiteEntry { name: site, nodes: vec![node] }),
        }
        // A node with no host would make the hosts of its whole site count as unknown.
        let new = old.amended(file)?;
        let node = new.node(id).expect("it was added");
        match request.host.as_ref().and_then(|it| settled_host(it, node, &new)) {
            Some(host) => Ok(new.with_host(id, &host)?),
            None => Ok(new),
        }
    }
}

fn parse_round_trip(text: &str) -> Result<(String, u32), String> {
    let pair = text.split_once('=').and_then(|(zone, ms)| Some((zone.into(), ms.parse().ok()?)));
    pair.ok_or_else(|| "write a zone and its milliseconds, as in greater-paris=80".into())
}
