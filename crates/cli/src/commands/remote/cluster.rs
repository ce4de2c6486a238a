//! `edgeward cluster`: growing, shrinking and upgrading a running cluster.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use edgeward_client::api::set_node_state_request::State;
use edgeward_client::api::{GetRelianceRequest, Reliance, SetNodeStateRequest, TopologyFile};
use edgeward_client::{Client, ClusterClient, Error, Fate};
use edgeward_topology::{NodeId, Topology};
use serde_json::json;

use super::Run;
use super::accept_time::accept_time;
use super::invite::Invite;
use super::output::Output;
use super::renew::Renew;
use super::topology::{apply_topology_file, topology_file};
use super::upgrade::{can_stop, finalize};
use super::vouch::Vouch;
use crate::connection::Options;

const POLL: Duration = Duration::from_secs(1);
/// After this long with no progress, the likely reasons are given.
const STUCK_AFTER: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a join token for one node, and wait to admit it. Run this where the authority's key is
    Invite(Invite),
    /// Renew the certificates of nodes that cannot do so themselves. Run this where the authority's key is
    ///
    /// Each node has its own day, when between two thirds and one third of --days is left.
    /// Given no token, the command signs a brief one for itself.
    Renew(Renew),
    /// Print the cluster's topology file, to edit or to start a node from
    Topology,
    /// Add the nodes, sites and zones that a file has more, and take its addresses and round trips
    Apply {
        /// What `edgeward cluster topology` printed, edited. New nodes need `added = true`
        file: PathBuf,
    },
    /// Hand everything that some nodes hold to others, and show the progress
    ///
    /// The drain goes on if this command is interrupted. Run it again to keep watching.
    Drain {
        #[command(flatten)]
        nodes: Nodes,
        /// Only start it
        #[arg(long)]
        no_wait: bool,
        /// Give up the forked replicas that they had when they fell silent
        #[arg(long)]
        accept_loss: bool,
    },
    /// Call a drain off
    Undrain(Nodes),
    /// Remove drained nodes for good. They may be running or dead
    Remove(Nodes),
    /// Say whether some nodes can all be stopped now, with every group keeping a majority. Exits with 3 if not
    CanStop {
        #[command(flatten)]
        nodes: Nodes,
        /// Declare that nobody stops any other node meanwhile, in any zone. Nodes with partitions of f_d = 0 need that
        #[arg(long)]
        alone: bool,
    },
    /// End an upgrade: raise the cluster to its nodes' level. No node can go back after that
    ///
    /// Nodes that are down take no part again until they have been upgraded.
    Finalize {
        /// Go ahead although some of the nodes that do not answer may be serving
        #[arg(long)]
        force: bool,
    },
    /// Declare that the disks of running nodes are the latest that they ever had
    ///
    /// A node that cannot prove that after a start waits for its peers. This ends the wait for those
    /// that are silent. Use it only if you know that the disks were not put back to an earlier state.
    /// On a backup or a snapshot of a volume, it can LOSE ACKNOWLEDGED WRITES.
    Vouch(Vouch),
    /// Let nodes follow clocks that they doubt, if those agree with this machine's
    ///
    /// Nodes refuse a jump of over a minute, and a zone that starts cut off distrusts its own clocks.
    /// `edgeward status` then says so. Once you accept them,
    /// every key, partition and token that is due by the new time EXPIRES AT ONCE.
    AcceptTime,
}

#[derive(clap::Args)]
struct Nodes {
    /// Nodes (such as n7), sites or zones. Write site:NAME or zone:NAME if a name means several
    #[arg(required = true, value_name = "NODE|SITE|ZONE")]
    names: Vec<String>,
}

impl Run for Args {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let client = match self.action {
            Action::Vouch(vouch) => return vouch.run(options, output).await,
            Action::AcceptTime => return accept_time(&options.connect().await?, output).await,
            Action::Renew(renew) => return renew.run(options, output).await,
            Action::Invite(ref invite) => options.connect_trusting(invite.ca_path()).await?,
            _ => options.connect().await?,
        };
        let file = topology_file(&client).await?;
        let topology = Topology::parse(&file.toml)?;
        let (nodes, state, news) = match &self.action {
            Action::Invite(invite) => {
                return invite
                    .run(&client, &topology, &options.footprint, output)
                    .await
                    .map(|()| true);
            }
            Action::Vouch(_) | Action::AcceptTime | Action::Renew(_) => {
                unreachable!("they have returned")
            }
            Action::Topology if output.is_json => return output.show(&file, "").map(|()| true),
            Action::Topology => return output.raw(file.toml.as_bytes()).map(|()| true),
            Action::Apply { file } => {
                let toml = edgeward_client::text::read(file);
                let toml = toml.with_context(|| format!("cannot read {}", file.display()))?;
                return apply(&client, &topology, toml, output).await.map(|()| true);
            }
            Action::CanStop { nodes, alone } => {
                let nodes = nodes.resolve(&topology)?;
                return can_stop(&client, (&nodes, *alone), &topology, output).await;
            }
            Action::Finalize { force } => return finalize(&client, *force, output).await,
            Action::Drain { nodes, .. } => (nodes, State::Draining, "Draining {}."),
            Action::Undrain(nodes) => (nodes, State::Active, "{} may take partitions again."),
            Action::Remove(nodes) => {
                (nodes, State::Removed, "Removed {}. Stop them when you like.")
            }
        };
        let nodes = nodes.resolve(&topology)?;
        let accept_loss = matches!(self.action, Action::Drain { accept_loss: true, .. });
        let request =
            SetNodeStateRequest { nodes: numbers(&nodes), state: state.into(), accept_loss };
        let call = async |mut node: ClusterClient, it| node.set_node_state(it).await;
        let set = async {
            match request.state() {
                State::Removed => client.ask_at_length(request, call).await,
                _ => client.ask(request, call).await,
            }
        };
        let catalog_version = client.change(set).await?.catalog_version;
        if output.is_json {
            output.line(json!({ "nodes": numbers(&nodes), "catalog_version": catalog_version }))?;
        } else {
            output.line(news.replace("{}", &names(&nodes)))?;
        }
        if let Action::Drain { no_wait: false, .. } = self.action {
            watch_drain(&client, &nodes, output).await?;
        }
        Ok(true)
    }
}

/// Asks what still relies on some nodes, or on the disks that they have set aside.
pub(crate) async fn reliance(
    client: &Client,
    nodes: &[NodeId],
    past_disks: bool,
) -> Result<Reliance, Error> {
    let request = GetRelianceRequest { nodes: numbers(nodes), past_disks };
    client.ask_at_length(request, async |mut node, it| node.get_reliance(it).await).await
}

async fn apply(client: &Client, old: &Topology, toml: String, output: &mut Output) -> Result<()> {
    let file = apply_topology_file(client, TopologyFile { toml, catalog_version: 0 }).await?;
    let new = Topology::parse(&file.toml)?;
    let added: Vec<_> = new.nodes().map(|it| it.id).filter(|it| old.node(*it).is_none()).collect();
    let news = match added[..] {
        [] => "Applied. No node is new.".to_owned(),
        _ => format!(
            "Added {}. Admit each with `edgeward cluster invite --replace NUMBER`.",
            names(&added)
        ),
    };
    output.show(&file, &news)
}

async fn watch_drain(client: &Client, nodes: &[NodeId], output: &mut Output) -> Result<()> {
    let (mut shown, mut since) = (String::new(), Instant::now());
    // On a terminal each line of progress replaces the last.
    let (erase, end) = if stderr().is_terminal() { ("\r\x1b[K", "") } else { ("", "\n") };
    loop {
        let progress = match reliance(client, nodes, false).await {
            Ok(done @ Reliance { obstacle: None, .. }) => {
                eprint!("{erase}");
                return output.show(&done, "Drained. `edgeward cluster remove` is now safe.");
            }
            Ok(Reliance { leading, memberships, obstacle: Some(obstacle) }) => {
                format!("leading {leading}, members of {memberships}; {obstacle}")
            }
            Err(error) if error.fate() == Fate::Refused => return Err(error.into()),
            Err(error) => format!("cannot tell just now: {error}"),
        };
        if progress != shown {
            eprint!("{erase}{progress}{end}");
            (shown, since) = (progress, Instant::now());
        } else if since.elapsed() > STUCK_AFTER {
            eprintln!(
                "{erase}No progress. Partitions move only with a quorum: see `edgeward status`."
            );
            (shown, since) = (String::new(), Instant::now());
        }
        tokio::time::sleep(POLL).await;
    }
}

impl Nodes {
    fn resolve(&self, topology: &Topology) -> Result<Vec<NodeId>> {
        let mut all = Vec::new();
        for name in &self.names {
            let within = |kind| name.strip_prefix(kind).unwrap_or(name);
            let number = name.strip_prefix('n').unwrap_or(name).parse().ok();
            let node = number.and_then(|number| topology.node(NodeId(number)));
            let site = topology.site_named(within("site:")).map(|site| site.id);
            let zone = topology.zone_named(within("zone:")).map(|zone| zone.id);
            let nodes = topology.nodes();
            match (node, site, zone) {
                (Some(node), None, None) => all.push(node.id),
                (None, Some(site), None) => {
                    all.extend(nodes.filter(|it| it.site == site).map(|it| it.id));
                }
                (None, None, Some(zone)) => {
                    all.extend(nodes.filter(|it| it.zone == zone).map(|it| it.id));
                }
                (None, None, None) => bail!("there is no node, site or zone named {name}"),
                _ => {
                    bail!("{name} means several things: write site:{name}, zone:{name} or a number")
                }
            }
        }
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }
}

fn numbers(nodes: &[NodeId]) -> Vec<u32> {
    nodes.iter().map(|node| node.0.into()).collect()
}

fn names(nodes: &[NodeId]) -> String {
    super::status::names(&numbers(nodes))
}
