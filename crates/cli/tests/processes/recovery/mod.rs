//! Backups, restores, a zone that is gone for good, and partitions that retire.

mod backup;
mod copied_names;
mod copies;
mod cut;
mod damaged;
mod drawn;
mod editions;
mod erase;
mod failed_calls;
mod feeds;
mod follow;
mod forks;
mod game;
mod given_up;
mod homes;
mod imports;
mod in_place;
mod issued;
mod kills;
mod lines;
mod lost;
mod lost_directory;
mod lost_disks;
mod lost_editions;
mod lost_matches;
mod outages;
mod overtaken;
mod premises;
mod recorders;
mod repeats;
mod retire;
mod rewind;
mod rewind_breaks;
mod rewound_editions;
mod rolled;
mod salvages;
mod schedule;
mod timers;
mod upkeep;
mod whole;

use std::io;
use std::process::{Command, Output};
use std::time::Duration;

use edgeward_client::{BoxFuture, Client, Connector, Io, Partition, Tcp};
use edgeward_topology::NodeId;
use serde_json::Value as Json;

use crate::support::{BINARY, PATIENCE, TestCluster, until};

impl TestCluster {
    /// The command with these words, as an operator in zone z0 would run it.
    fn operator(&self, words: &str) -> Command {
        self.operator_for(words, PATIENCE)
    }

    fn operator_for(&self, words: &str, timeout: Duration) -> Command {
        let address = |node| self.topology().node(node).unwrap().client_address.clone();
        let addresses: Vec<_> = self.zone("z0").into_iter().map(address).collect();
        let mut command = Command::new(BINARY);
        command.args(words.split_whitespace()).env("EDGEWARD_ADDRESS", addresses.join(","));
        command.env("EDGEWARD_CA", self.ca_path()).env("EDGEWARD_TOKEN", self.token().unwrap());
        command.env("EDGEWARD_SIGNING_KEY", self.secrets().signing_key_path());
        command.arg("--json").arg(format!("--timeout={}s", timeout.as_secs()));
        command.current_dir(self.folder());
        command
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub(crate) fn run(&self, words: &str) -> Json {
        printed(&self.operator(words).output().unwrap(), 0)
    }

    /// The same for one that prints several lines. Returns the last.
    #[track_caller]
    fn run_to_last(&self, words: &str) -> Json {
        let output = self.operator(words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().last().unwrap().unwrap()
    }

    /// Runs a command that must fail, and say so.
    #[track_caller]
    fn refused(&self, words: &str, why: &str) {
        let output = self.operator(words).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(why), "{words}: {output:?}");
    }

    /// Runs a restore that must ask for `--accept-loss`. Returns what it names as at risk.
    #[track_caller]
    pub(crate) fn risks(&self, restore: &str) -> Vec<String> {
        let output = self.operator(restore).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{said}");
        let risks = said.split_once("add --accept-loss\n").expect(&said).1;
        risks.lines().map(|it| it.trim().to_owned()).collect()
    }

    /// Returns the backup's path.
    fn back_up(&self, keyspace: &str, flags: &str) -> String {
        let to = self.folder().join("backups");
        let printed = self.run(&format!("backup create {keyspace} --to {} {flags}", to.display()));
        printed["backup"].as_str().unwrap().to_owned()
    }

    /// Waits until the directory or a registry places a partition in `zone`.
    fn until_listed_in(&self, partition: &Partition, zone: &str) {
        until("the move is published", || {
            let listed = self.run(&format!(
                "ls {} --prefix {}",
                partition.keyspace(),
                sorted([partition])[0]
            ));
            listed["entries"][0]["zones"][0] == zone
        });
    }

    pub(crate) fn zone(&self, name: &str) -> Vec<NodeId> {
        self.topology().zone_named(name).unwrap().nodes.clone()
    }

    /// A client that can reach only the nodes of its own zone.
    pub(crate) async fn client_at(&self, site: &str) -> Client {
        let zone = self.topology().zone(self.topology().site_named(site).unwrap().zone);
        self.client_of(&zone.nodes, site).await
    }

    /// A client that can reach only these nodes.
    pub(crate) async fn client_of(&self, nodes: &[NodeId], site: &str) -> Client {
        let seeds = nodes.iter().map(|it| &self.topology().node(*it).unwrap().client_address);
        let builder = Client::builder(seeds).ca_pem(std::fs::read(self.ca_path()).unwrap());
        let builder = builder.connector(Within(nodes.to_vec()));
        builder.timeout(PATIENCE).token(self.token().unwrap()).site(site).connect().await.unwrap()
    }
}

struct Within(Vec<NodeId>);

impl Connector for Within {
    fn connect(
        &self,
        node: Option<u32>,
        address: &str,
    ) -> BoxFuture<'static, io::Result<Box<dyn Io>>> {
        match node.filter(|node| !self.0.contains(&NodeId(*node as u16))) {
            Some(_) => Box::pin(async { Err(io::ErrorKind::HostUnreachable.into()) }),
            None => Tcp.connect(node, address),
        }
    }
}

#[track_caller]
fn printed(output: &Output, code: i32) -> Json {
    assert_eq!(output.status.code(), Some(code), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// The names in a list that a command printed.
fn names(list: &Json) -> Vec<&str> {
    list.as_array().unwrap().iter().map(|it| it["partition"].as_str().unwrap()).collect()
}

/// Their names, in order.
fn sorted<'a>(partitions: impl IntoIterator<Item = &'a Partition>) -> Vec<&'a str> {
    let mut names: Vec<_> =
        partitions.into_iter().map(|it| str::from_utf8(it.name()).unwrap()).collect();
    names.sort_unstable();
    names
}

async fn text(partition: &Partition, key: &'static str) -> Option<String> {
    let item = partition.get(key).await.unwrap().item?;
    Some(String::from_utf8(item.value.into()).unwrap())
}
