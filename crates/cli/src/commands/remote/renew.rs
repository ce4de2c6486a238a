//! `edgeward cluster renew`, which signs where the authority's key is, and sends only certificates.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use edgeward_client::Client;
use edgeward_client::api::node_status::certificate::Kind;
use edgeward_client::api::{Access, Grant, InstallCertificateRequest, Rule};
use edgeward_server::{Authority, Secrets, renewal_margin};
use edgeward_token::ALL_KEYSPACES;
use edgeward_topology::{NodeId, Topology};
use futures_util::{StreamExt, stream};
use serde_json::json;

use super::Run;
use super::output::Output;
use super::status::names;
use super::topology::topology_file;
use crate::connection::Options;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60 * 60);
const NODES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub(crate) struct Renew {
    /// The folder that `edgeward init` made
    #[arg(long, env = "EDGEWARD_SECRETS", value_name = "DIR")]
    secrets: PathBuf,
    /// How long the new certificates last
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3650))]
    days: u32,
    /// Renew every certificate that would then last longer, or cannot renew itself
    #[arg(long)]
    all: bool,
    /// The key that signs the command's own token [default: the folder's signing.key]
    #[arg(long, env = "EDGEWARD_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// The ID under which that key was added [default: its fingerprint]
    #[arg(long, env = "EDGEWARD_SIGNING_KEY_ID", value_name = "ID")]
    signing_key_id: Option<String>,
}

impl Run for Renew {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let secrets = Secrets::new(&self.secrets);
        let authority = secrets.authority()?;
        let client = options.connect_signing(secrets.ca_path(), || self.token(&secrets)).await?;
        let topology = Topology::parse(&topology_file(&client).await?.toml)?;
        let nodes = topology.nodes().map(|it| it.id).filter(|it| !topology.is_removed(*it));
        let renew = async |node| (node, self.renew(&client, &authority, &topology, node).await);
        let mut outcomes = stream::iter(nodes).map(&renew).buffered(NODES_AT_ONCE);
        let (mut renewed, mut failed) = (Vec::new(), Vec::new());
        while let Some((node, outcome)) = outcomes.next().await {
            match outcome {
                Ok(was_due) => renewed.extend(was_due.then_some(u32::from(node.0))),
                Err(error) => {
                    eprintln!("{node}: {error:#}");
                    failed.push(u32::from(node.0));
                }
            }
        }
        if output.is_json {
            output.line(json!({ "renewed": renewed, "failed": failed }))?;
        } else if !renewed.is_empty() {
            output.line(format!("Renewed {}.", names(&renewed)))?;
        } else if failed.is_empty() {
            output.line("No certificate is due.")?;
        }
        ensure!(failed.is_empty(), "{} could not be checked or renewed", names(&failed));
        Ok(true)
    }
}

impl Renew {
    /// A token that was given to a timer would end long before the certificates.
    fn token(&self, secrets: &Secrets) -> Result<String> {
        let path = self.signing_key.clone().unwrap_or_else(|| secrets.signing_key_path());
        let mut signer = Secrets::read_signer(&path)?;
        if let Some(id) = self.signing_key_id.clone() {
            signer = signer.with_id(id);
        }
        let everything = Rule {
            access: Access::Admin.into(),
            keyspaces: vec![ALL_KEYSPACES.into()],
            partitions: Vec::new(),
            partition_prefixes: vec![String::new()],
            key_prefixes: vec![String::new()],
        };
        let grant = Grant { rules: vec![everything], ..Grant::default() };
        Ok(signer.sign("renewal", &grant, SystemTime::now() + TOKEN_LIFETIME)?.secret)
    }

    /// Returns whether the node was due.
    async fn renew(
        &self,
        client: &Client,
        authority: &Authority,
        topology: &Topology,
        node: NodeId,
    ) -> Result<bool> {
        let number = u32::from(node.0);
        let shown = client.status(number).await?.certificates;
        let own =
            shown.iter().find(|it| it.kind() == Kind::Node).context("it has no certificate")?;
        let ends = UNIX_EPOCH + Duration::from_millis(own.expires_at_ms);
        let left = ends.duration_since(SystemTime::now()).unwrap_or_default();
        let life = DAY * self.days;
        // Certificates count whole seconds.
        let due = if self.all {
            life.saturating_sub(Duration::from_secs(1))
        } else {
            renewal_margin(node, life)
        };
        let has_others = topology.nodes().any(|it| it.id != node && !topology.is_removed(it.id));
        let days = match (left < due, self.all && own.cannot_renew && has_others) {
            (true, _) => self.days,
            // New successors come only with a certificate that ends later.
            (false, true) => u32::try_from((left.as_secs() + 2) / DAY.as_secs() + 1)?,
            (false, false) => return Ok(false),
        };
        let pem = authority.renew(topology, node, days)?;
        let request = InstallCertificateRequest { pem: pem.clone() };
        let ask =
            async { Ok(client.cluster(Some(number)).await?.install_certificate(request).await?) };
        client.change(client.in_time(ask)).await?;
        Secrets::new(&self.secrets).save_certificate(node, &pem)?;
        Ok(true)
    }
}
