//! `edgeward disk`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use edgeward_storage::folder;
use edgeward_topology::{NodeId, Topology};

use crate::topology_file::TopologyArg;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a node's first disk, once, before a NEW cluster's first start
    ///
    /// A founding disk votes although it is empty. So never use this to replace a lost disk, nor put
    /// it in a start-up script: start the node on an empty folder, and it is filled from its peers.
    Found {
        /// The node's number in the topology
        #[arg(long, env = "EDGEWARD_ID", value_name = "NUMBER")]
        id: u16,
        #[command(flatten)]
        topology: TopologyArg,
        #[command(flatten)]
        data: Data,
    },
    /// Check every record and value on a stopped node's disk, and say what it holds
    Inspect {
        #[command(flatten)]
        data: Data,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete the old or damaged disks that a node has set aside. The node may be running
    Prune {
        #[command(flatten)]
        data: Data,
        /// Delete them, and not only list them
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
struct Data {
    /// The node's data folder
    #[arg(long = "data", env = "EDGEWARD_DATA", value_name = "DIR")]
    path: PathBuf,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Found { id, topology, data } => found(&data.path, &topology.read()?, NodeId(id)),
        Action::Inspect { data, json } => inspect(&data.path, json),
        Action::Prune { data, yes } => prune(&data.path, yes),
    }
}

fn found(data: &Path, topology: &Topology, node: NodeId) -> anyhow::Result<()> {
    let entry = topology.node(node).with_context(|| format!("{node} is not in the topology"))?;
    ensure!(!entry.added, "{node} was added after the founding: start it on an empty folder");
    folder::found(data, topology.cluster_id(), node.0)?;
    println!("Made a founding disk for {node} in {}.", data.display());
    Ok(())
}

fn inspect(data: &Path, json: bool) -> anyhow::Result<()> {
    let summary = folder::inspect(data)?;
    if json {
        println!("{}", serde_json::to_string_pretty(&summary)?);
    } else {
        println!("{summary}\nEvery checksum holds.");
    }
    Ok(())
}

fn prune(data: &Path, yes: bool) -> anyhow::Result<()> {
    let remains = folder::remains(data)?;
    for disk in &remains {
        println!("{}  {} bytes", disk.path.display(), disk.bytes);
    }
    if remains.is_empty() {
        println!("No disk has been set aside.");
    } else if yes {
        folder::delete_remains(data)?;
        println!("Deleted.");
    } else {
        println!("Once `edgeward status` shows no partition short of replicas, add --yes.");
    }
    Ok(())
}
