//! How `edgeward node` learns which node it is: from its secrets folder, by joining, or from flags.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use edgeward_join::{Application, Request};
use edgeward_node::Level;
use edgeward_server::{NodeKey, Secrets, proposed_host};
use edgeward_storage::folder;
use edgeward_topology::{Address, CLIENT_PORT, JOIN_PORT, NodeId, Topology, check_host};

#[derive(clap::Args)]
pub(crate) struct IdentityArgs {
    /// Where `edgeward init` or `edgeward cluster invite` waits. A node that has joined ignores this
    #[arg(long, env = "EDGEWARD_JOIN", value_name = "HOST[:PORT]")]
    join: Option<String>,
    /// The join token that it printed
    #[arg(long, env = "EDGEWARD_JOIN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The site to join
    #[arg(long, env = "EDGEWARD_SITE")]
    site: Option<String>,
    /// The name of this machine. No two copies of a partition are kept on one
    /// [default: the topology's `host`, or else one made from /etc/machine-id]
    #[arg(long, env = "EDGEWARD_HOST", value_name = "NAME")]
    host: Option<String>,
    /// Where clients will reach a node that is added. Nodes use the next port
    /// [default: the address from which it joins, and port 7400]
    #[arg(long, env = "EDGEWARD_ADVERTISE", value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// The folder that is this node's disk [default: ./edgeward-data]
    #[arg(long, env = "EDGEWARD_DATA", value_name = "DIR", requires = "secrets")]
    data: Option<PathBuf>,
    /// The folder with this node's key, certificate and number [default: ./edgeward-secrets]
    #[arg(long, env = "EDGEWARD_SECRETS", value_name = "DIR", requires = "data")]
    secrets: Option<PathBuf>,
    /// This node's number in the topology [default: the one that it was given when it joined]
    #[arg(long, env = "EDGEWARD_ID", value_name = "NUMBER")]
    id: Option<u16>,
    /// The file that lists the cluster's nodes [default: the one that it was given when it joined]
    #[arg(long, env = "EDGEWARD_TOPOLOGY", value_name = "FILE")]
    topology: Option<PathBuf>,
}

pub(crate) struct Identity {
    pub(crate) me: NodeId,
    pub(crate) topology: Topology,
    /// Whether this process has just joined as a founder.
    pub(crate) has_founded_disk: bool,
}

impl IdentityArgs {
    pub(crate) fn data(&self) -> &Path {
        self.data.as_deref().unwrap_or("edgeward-data".as_ref())
    }

    pub(crate) fn secrets(&self) -> Secrets {
        Secrets::new(self.secrets.as_deref().unwrap_or("edgeward-secrets".as_ref()))
    }

    pub(crate) fn host(&self) -> Result<Option<String>> {
        let host = not_empty(&self.host);
        host.map(check_host).transpose().context("cannot use --host")?;
        Ok(host.map(str::to_owned))
    }

    /// A node that has an identity never joins again, whatever its flags say and whatever has
    /// become of its disk. So the same command line is safe at every restart.
    pub(crate) async fn resolve(&self) -> Result<Identity> {
        let (secrets, given) = (self.secrets(), self.id.map(NodeId));
        let (node, has_founded_disk) = match (secrets.joined_as()?, not_empty(&self.join), given) {
            (Some(node), ..) => (node, false),
            (None, Some(address), _) => self.join(address).await.context("cannot join")?,
            (None, None, Some(node)) => (node, false),
            (None, None, None) => {
                bail!("this node has not joined a cluster: give it --join, --token and --site")
            }
        };
        ensure!(given.is_none_or(|given| given == node), "the secrets folder is that of {node}");
        let path = self.topology.clone().unwrap_or_else(|| secrets.topology_path());
        Ok(Identity { me: node, topology: crate::topology_file::read(&path)?, has_founded_disk })
    }

    /// Returns the node's number, and whether it is a founder.
    async fn join(&self, address: &str) -> Result<(NodeId, bool)> {
        let address = Address::parse(address, JOIN_PORT).context("cannot use --join")?.to_string();
        let token = not_empty(&self.token).context("--token is missing")?.parse()?;
        let site = not_empty(&self.site).context("--site is missing")?.to_owned();
        let (secrets, key) = (self.secrets(), NodeKey::generate()?);
        // A disk here could be a founding one from another run of `init`, which must never get a
        // certificate of this cluster.
        folder::check_unused(self.data())?;
        secrets.prepare_to_join()?;

        let mut application = Application::connect(&address, token).await?;
        let local = SocketAddr::new(application.local_ip()?, CLIENT_PORT).to_string();
        let [client_address, peer_address] =
            addresses(not_empty(&self.advertise).unwrap_or(&local))?;
        let (node, public_key) = (self.id.map(NodeId), key.public_pem());
        let (host, level) = (proposed_host(self.host()?, &site), Level::NEWEST.number());
        let request = Request { site, node, client_address, peer_address, public_key, host, level };
        let grant = application.ask(request).await?;
        let topology = Topology::parse(&grant.topology)?;
        secrets.save_grant(&grant, &key)?;
        // After a crash here the node starts like one that has lost its disk, which is safe.
        if grant.is_founder {
            // A disk that names a founding announces this release's level, which would stop an earlier one.
            if grant.level >= level {
                secrets.draw_founding()?;
            }
            folder::found(self.data(), secrets.disk_owner(&topology)?, grant.node.0)?;
            folder::note_founder(self.data(), grant.level)?;
        }
        application.confirm().await;
        tracing::info!(node = %grant.node, is_founder = grant.is_founder, "joined");
        Ok((grant.node, grant.is_founder))
    }
}

/// Compose and systemd pass a variable that was left blank as an empty one.
fn not_empty(flag: &Option<String>) -> Option<&str> {
    flag.as_deref().filter(|text| !text.is_empty())
}

/// The client address and the peer address.
fn addresses(advertised: &str) -> Result<[String; 2]> {
    let Address { host, port } =
        Address::parse(advertised, CLIENT_PORT).context("cannot use --advertise")?;
    ensure!((1..u16::MAX).contains(&port), "--advertise takes a port from 1 to 65534");
    Ok([port, port + 1].map(|port| Address { host: host.clone(), port }.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_use_the_port_after_the_advertised_one() {
        assert_eq!(addresses("edge-1").unwrap(), ["edge-1:7400", "edge-1:7401"]);
        assert_eq!(addresses("[::1]").unwrap(), ["[::1]:7400", "[::1]:7401"]);
        assert_eq!(addresses("[::1]:80").unwrap(), ["[::1]:80", "[::1]:81"]);
        assert_eq!(addresses("fd00::1").unwrap(), ["[fd00::1]:7400", "[fd00::1]:7401"]);
        for bad in ["a:", ":1", "a:0", "a:65535", "a:b:1"] {
            addresses(bad).expect_err(bad);
        }
    }
}
