//! `edgeward disk`.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use edgeward_server::Secrets;
use edgeward_storage::Error;
use edgeward_storage::folder::{self, Adoptee, Letterbox, Reply};
use edgeward_topology::{NodeId, Topology};

use super::remote::{Output, reliance, topology_file};
use crate::connection::Options;

const GONE_BACK: &str =
    "the disk has gone back: add --accept-loss to go on without what it has forgotten";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check every record and value on a stopped node's disk, and say what it holds
    Inspect {
        #[command(flatten)]
        data: Data,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Declare that a node's disk is the latest that it ever had
    ///
    /// This is `edgeward cluster vouch` with no token, as the node's user and with its /dev/shm. If the
    /// node is stopped, it holds for the next start, which must come within an hour.
    /// Use it only if you know that the disk was not put back to an earlier state. On a backup or a
    /// snapshot of a volume, it can LOSE ACKNOWLEDGED WRITES.
    Adopt {
        #[command(flatten)]
        data: Data,
        /// Do so even if the disk is known to have gone back
        #[arg(long)]
        accept_loss: bool,
    },
    /// Delete the disks that a running node has set aside, if no partition relies on them
    Prune(Prune),
}

#[derive(clap::Args)]
struct Prune {
    /// Refuse unless the folder is this node's
    #[arg(long, env = "EDGEWARD_ID", value_name = "NUMBER")]
    id: Option<u16>,
    #[command(flatten)]
    data: Data,
    /// Delete them, and not only check that it is safe
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
struct Data {
    /// The node's data folder
    #[arg(long = "data", env = "EDGEWARD_DATA", value_name = "DIR")]
    path: PathBuf,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Inspect { data, json } => inspect(&data.path, json),
        Action::Adopt { data, accept_loss } => adopt(&data.path, accept_loss),
        Action::Prune(args) => prune(&args),
    }
}

fn inspect(data: &Path, json: bool) -> anyhow::Result<()> {
    let summary = folder::inspect(data)?;
    Output::new(json).line(match json {
        true => serde_json::to_string_pretty(&summary)?,
        false => format!("{summary}\nEvery checksum holds."),
    })
}

fn adopt(data: &Path, accepts_loss: bool) -> anyhow::Result<()> {
    let disk = match Adoptee::open(data) {
        Err(Error::Locked(_)) => return adopt_running(data, accepts_loss),
        disk => disk?,
    };
    let (saved, records) = disk.contents();
    let is_old = disk.is_behind_seal() || edgeward_node::was_found_old(saved, &records)?;
    ensure!(accepts_loss || !is_old, GONE_BACK);
    disk.adopt(accepts_loss).context(super::PartlyDone)?;
    announce!(
        "The files in {} now count as the latest. Start the node. It still refuses them if they are tied to other secrets.",
        data.display()
    );
    Ok(())
}

fn adopt_running(data: &Path, accepts_loss: bool) -> anyhow::Result<()> {
    match Letterbox::of(data)?.post(accepts_loss)? {
        Reply::Taken => announce!("The files in {} now count as the latest.", data.display()),
        Reply::Refused => bail!(GONE_BACK),
        Reply::Unread => bail!(
            "the folder is in use, but no node took the word: run this as its user, and with its /dev/shm"
        ),
    }
    Ok(())
}

fn prune(args: &Prune) -> anyhow::Result<()> {
    let (data, mut output) = (&args.data.path, Output::new(false));
    let remains = folder::remains(data)?;
    for disk in &remains {
        output.line(format!("{}  {} bytes", disk.path.display(), disk.bytes))?;
    }
    if remains.is_empty() {
        return output.line("No disk has been set aside.");
    }
    let label = folder::label(data)?;
    let ask = async {
        let client = args.options.connect().await?;
        let cluster = Topology::parse(&topology_file(&client).await?.toml)?.cluster_id();
        // What is said of another node, or by another cluster, is no reason to delete these.
        label.check_owner(cluster, args.id.unwrap_or(label.node))?;
        if let Some(path) = args.options.authorities() {
            folder::check_tie(data, Secrets::authority_digests(&std::fs::read(path)?))?;
        }
        anyhow::Ok(reliance(&client, &[NodeId(label.node)], true).await?)
    };
    let runtime = crate::commands::runtime()?;
    if let Some(why) = runtime.block_on(ask)?.obstacle {
        bail!("they are kept, since not every partition has replaced them: {why}");
    }
    output.line("No partition relies on them any more.")?;
    if !args.yes {
        return output.line("Add --yes to delete them.");
    }
    ensure!(folder::remains(data)? == remains, "another disk has just been set aside: try again");
    folder::delete_remains(data).context(super::PartlyDone)?;
    announce!("Deleted.");
    Ok(())
}
