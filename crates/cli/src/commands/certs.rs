//! `edgeward certs`.

use std::path::PathBuf;

use anyhow::Context;
use edgeward_server::Secrets;
use edgeward_topology::{NodeId, NodeState};

use super::PartlyDone;
use crate::topology_file::TopologyArg;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make another authority and signing key, and a key and certificate for every node. It founds nothing
    Init(Common),
    /// Issue or renew certificates. A node that has joined keeps its key. Running nodes pick theirs up without a restart
    Issue {
        #[command(flatten)]
        common: Common,
        /// The nodes to issue for [default: all]
        #[arg(long = "id", value_name = "NUMBER", value_delimiter = ',')]
        ids: Vec<u16>,
    },
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    topology: TopologyArg,
    /// The folder of keys and certificates
    #[arg(long, env = "EDGEWARD_SECRETS", value_name = "DIR")]
    secrets: PathBuf,
    /// How long the nodes' certificates last
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3650))]
    days: u32,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let (common, ids, is_new) = match args.action {
        Action::Init(common) => (common, Vec::new(), true),
        Action::Issue { common, ids } => (common, ids, false),
    };
    let (topology, secrets) = (common.topology.read()?, Secrets::new(&common.secrets));
    if is_new {
        secrets.create(&topology.file().cluster)?;
    }
    let mut nodes: Vec<_> = ids.into_iter().map(NodeId).collect();
    if nodes.is_empty() {
        let present = topology.nodes().filter(|node| node.state != NodeState::Removed);
        nodes.extend(present.map(|node| node.id));
    }
    for (done, node) in nodes.iter().enumerate() {
        match secrets.issue(&topology, *node, common.days) {
            Err(error) if is_new || done > 0 => return Err(error).context(PartlyDone),
            issued => issued?,
        };
    }
    announce!("Issued {} certificate(s) in {}.", nodes.len(), common.secrets.display());
    announce!("Give each node its own .pem, and its .key if there is one here.");
    announce!("Keep ca.key and signing.key off the nodes.");
    Ok(())
}
