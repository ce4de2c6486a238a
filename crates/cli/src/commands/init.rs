//! `edgeward init`, which is the only source of founding disks.
//!
//! A founding disk votes although it is empty, so a node that has ever voted must never get one.
//! The rule is: **only the process that has just created a cluster's certificate authority may found
//! disks under it, and it founds each node at most once.** The right to do so is [`Founding`], which
//! exists only in that process's memory. No file, token or restart can bring it back. Another run
//! needs another authority, whose nodes the first cluster refuses.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edgeward_join::{Applicant, Grant, Listener, Request};
use edgeward_node::Level;
use edgeward_server::{Authority, Secrets};
use edgeward_storage::folder;
use edgeward_topology::{Node, NodeId, Topology, check_new_site};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::PartlyDone;
use crate::invitation::{InvitationArgs, unconfirmed};
use crate::topology_file::TopologyArg;

const NODE_IN_PATH: &str = "{node}";
const STARTING_TIME: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    topology: TopologyArg,
    /// A new folder for the certificate authority and the signing key. Keep it off the nodes
    #[arg(long, env = "EDGEWARD_SECRETS", value_name = "DIR")]
    secrets: PathBuf,
    /// For a test cluster on this machine: wait for no node, make the data folders here, as in
    /// `data/{node}`, and put the nodes' keys in --secrets
    #[arg(long, value_name = "DIR")]
    here: Option<String>,
    /// With --here, found only these nodes
    #[arg(long = "id", value_name = "NUMBER", value_delimiter = ',', requires = "here")]
    ids: Vec<u16>,
    #[command(flatten)]
    invitation: InvitationArgs,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let (topology, secrets) = (args.topology.read()?, Secrets::new(&args.secrets));
    topology.sites().iter().try_for_each(|site| check_new_site(&site.name))?;
    let days = args.invitation.certificate_days();
    if let Some(pattern) = &args.here {
        return found_here(topology, &secrets, pattern, &args.ids, days);
    }
    crate::commands::runtime()?.block_on(async {
        // Listen first, so that a port that is taken does not leave an authority behind.
        let listener = args.invitation.listen().await?;
        let mut founding = Founding::begin(topology, &secrets)?;
        let hosts =
            format!("each of the {} hosts, with the name of its site", founding.waiting.len());
        args.invitation.print(&listener, &hosts).context(PartlyDone)?;
        admit_founders(&mut founding, listener, days).await.context(PartlyDone)?;
        let first = founding.topology.nodes().next().expect("a topology has nodes");
        eprintln!(
            "
The cluster is founded. Back {folder} up, and keep it off the nodes. To use the cluster:

  export EDGEWARD_ADDRESS={} EDGEWARD_CA={} EDGEWARD_SECRETS={folder}
  export EDGEWARD_TOKEN=$(edgeward token create admin --access admin --secrets {folder})
  edgeward status",
            first.client_address,
            std::path::absolute(secrets.ca_path())?.display(),
            folder = std::path::absolute(&args.secrets)?.display(),
        );
        Ok(())
    })
}

async fn admit_founders(founding: &mut Founding, mut listener: Listener, days: u32) -> Result<()> {
    let mut confirmations = Vec::new();
    while !founding.waiting.is_empty() {
        let Some(applicant) = listener.next().await? else { break };
        match founding.grant(applicant.request(), days) {
            Ok(grant) => {
                let (node, left) = (grant.node, founding.waiting.len());
                eprintln!("Admitted {node} at {}; {left} to go.", applicant.request().site);
                let address =
                    founding.topology.node(node).expect("a founder").client_address.clone();
                confirmations.push((node, tokio::spawn(admit(applicant, grant, address))));
            }
            Err(why) => {
                eprintln!("Refused a node: {why:#}.");
                applicant.refuse(format!("{why:#}")).await;
            }
        }
    }
    drop(listener);
    let mut troubles = Vec::new();
    for (node, confirmation) in confirmations {
        troubles.extend(confirmation.await?.err().map(|_| unconfirmed(node)));
    }
    if !founding.waiting.is_empty() {
        let missing: Vec<_> = founding.waiting.iter().map(NodeId::to_string).collect();
        troubles.push(format!(
            "the token expired before {} had joined. If `edgeward status` shows a working cluster, \
             admit each with `edgeward cluster invite --replace`. If not, empty every node's \
             folders, and begin again with a new secrets folder",
            missing.join(", ")
        ));
    }
    ensure!(troubles.is_empty(), "{}", troubles.join("\n"));
    Ok(())
}

/// Also waits for the node to listen, since a script's next command needs that.
async fn admit(applicant: Applicant, grant: Grant, address: String) -> Result<()> {
    applicant.admit(grant).await?;
    let listens = async {
        while TcpStream::connect(&address).await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    // It has joined even if this machine cannot reach it.
    timeout(STARTING_TIME, listens).await.ok();
    Ok(())
}

fn found_here(
    topology: Topology,
    secrets: &Secrets,
    pattern: &str,
    ids: &[u16],
    days: u32,
) -> Result<()> {
    ensure!(pattern.contains(NODE_IN_PATH), "--here must contain {NODE_IN_PATH}");
    let is_here = |node: &NodeId| ids.is_empty() || ids.contains(&node.0);
    let data = |node: NodeId| PathBuf::from(pattern.replace(NODE_IN_PATH, &node.to_string()));
    founders(&topology).filter(is_here).try_for_each(|node| folder::check_unused(&data(node)))?;
    let Founding { topology, waiting, .. } = Founding::begin(topology, secrets)?;
    secrets.draw_founding()?;
    let owner = secrets.disk_owner(&topology)?;
    let found = |node: NodeId| {
        secrets.issue(&topology, node, days)?;
        folder::found(&data(node), owner.clone(), node.0)?;
        anyhow::Ok(folder::note_founder(&data(node), Level::NEWEST.number())?)
    };
    // Each disk costs a dozen syncs, which overlap well.
    std::thread::scope(|scope| {
        let start = |node| scope.spawn(move || found(node));
        let threads: Vec<_> = waiting.into_iter().filter(is_here).map(start).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
    .context(PartlyDone)?;
    eprintln!(
        "The cluster is founded. Start each node with --id, --topology, --secrets and --data."
    );
    Ok(())
}

fn founders(topology: &Topology) -> impl Iterator<Item = NodeId> {
    topology.nodes().filter(|node| !node.added).map(|node| node.id)
}

/// The right to found a cluster's nodes. Invariant: nodes only ever leave `waiting`.
struct Founding {
    topology: Topology,
    authority: Authority,
    waiting: BTreeSet<NodeId>,
    /// The highest that this program and all founders so far speak.
    level: u32,
}

impl Founding {
    /// Fails if `secrets` already has an authority.
    fn begin(topology: Topology, secrets: &Secrets) -> Result<Self> {
        secrets.create(&topology.file().cluster).context(
            "`init` founds a cluster once, in a new secrets folder. To add or replace a node, use \
             `edgeward cluster invite`",
        )?;
        let waiting = founders(&topology).collect();
        Ok(Self {
            topology,
            authority: secrets.authority()?,
            waiting,
            level: Level::NEWEST.number(),
        })
    }

    /// The node stops waiting before its grant is sent, so a grant that is lost is never repeated.
    fn grant(&mut self, request: &Request, days: u32) -> Result<Grant> {
        let node = identify(&self.topology, request)?;
        ensure!(
            self.waiting.contains(&node),
            "{node} has used this token already, or is no founder. If it has lost its files, \
             admit it with `edgeward cluster invite --replace {}`",
            node.0
        );
        let grant = self.authority.grant(&self.topology, node, &request.public_key, days)?;
        self.authority.record(&grant)?;
        self.waiting.remove(&node);
        self.level = self.level.min(request.level);
        Ok(Grant { is_founder: true, level: self.level, ..grant })
    }
}

/// Finds the topology's entry for a node: by its number, as its site's only node, or by its address.
fn identify(topology: &Topology, request: &Request) -> Result<NodeId> {
    let (name, address) = (request.site.escape_debug(), request.client_address.escape_debug());
    let site = topology.site_named(&request.site);
    let site = site.with_context(|| format!("the topology has no site {name}"))?;
    let has_address = |node: &&Node| node.client_address == request.client_address;
    match (request.node, &site.nodes[..]) {
        (Some(node), nodes) if nodes.contains(&node) => Ok(node),
        (Some(node), _) => bail!("{node} is not at {name} in the topology"),
        (None, [only]) => Ok(*only),
        (None, nodes) => {
            let node = nodes.iter().filter_map(|node| topology.node(*node)).find(has_address);
            let advice = "give the node --id or --advertise";
            Ok(node.with_context(|| format!("no node of {name} is at {address}: {advice}"))?.id)
        }
    }
}
