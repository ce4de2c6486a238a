//! What is left to tell which names the lost partitions of the directory listed.
//!
//! A lost partition that is in no backup may be known by nothing else. Without an entry it would start again empty.
//! The directory's last copies are dropped when it begins again, so a salvage keeps what they list.
//! Nodes of other zones have copied the names of a list that lived in one zone, and those copies stay until it is rebuilt.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::export_partition_request::Part;
use edgeward_client::api::{CopiedName, ExportPartitionResponse, ListCopiedNamesRequest};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::admin::ATTEMPT;
use crate::ends::entry_key;
use crate::evidence::{Inquiry, Node};
use crate::lines::Text;
use crate::own_copy::Source;
use crate::{Admin, Backup};

/// The latest that any copy says of each name, by its partition's ID. A copy may be old, so some may have ended.
#[derive(Clone, Debug, Default)]
pub(crate) struct Listed(BTreeMap<[u8; 16], Entry>);

/// Of two, the greater is the later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    generation: u32,
    has_ended: bool,
    name: Bytes,
}

/// One line of a salvage's file.
#[derive(Serialize, Deserialize)]
struct Line {
    id: String,
    partition: Text,
    generation: u32,
    ended: bool,
}

impl Listed {
    /// Adds those in a node's own copy of a partition of the directory.
    pub(crate) async fn read(&mut self, copy: Source<'_>, part: Part) -> Result<()> {
        let take = |page: ExportPartitionResponse| {
            let ids = page.items.iter().filter_map(|it| <[u8; 16]>::try_from(&it.key[..]).ok());
            for (at, (id, name)) in ids.zip(page.listed).enumerate() {
                let generation = page.listed_generations.get(at).copied().unwrap_or(0);
                self.add(id, Entry { generation, has_ended: false, name });
            }
            for end in page.ends {
                let id = entry_key(&end.keyspace, &end.partition);
                self.add(
                    id,
                    Entry { generation: end.generation, has_ended: true, name: end.partition },
                );
            }
            Ok(())
        };
        copy.read(part, take).await
    }

    /// What the nodes have copied from these partitions of the directory, or from these registries.
    pub(crate) async fn copied(
        admin: &Admin,
        inquiry: &Inquiry,
        keyspace: &str,
        partitions: Vec<Bytes>,
    ) -> Result<Self> {
        let read = async |node: &mut Node| {
            let (mut its, mut next) = (Self::default(), Some(Bytes::new()));
            while let Some(start) = next.clone() {
                let (keyspace, partitions) = (keyspace.into(), partitions.clone());
                let request = ListCopiedNamesRequest { keyspace, partitions, start };
                let page = timeout(ATTEMPT, node.cluster.list_copied_names(request)).await.ok()?;
                match page.map(tonic::Response::into_inner) {
                    Ok(page) => {
                        page.names.into_iter().for_each(|it| its.replay(it));
                        next = page.next;
                    }
                    // `bf22d2d2` copies nothing.
                    Err(status) if status.code() == tonic::Code::Unimplemented => break,
                    Err(_) => node.pause().await?,
                }
            }
            Some(its)
        };
        let mut all = Self::default();
        let silent = inquiry.ask_all(admin, read, |_, its| all.merge(&its)).await;
        inquiry.check_heard_enough(admin, &silent).map(|()| all)
    }

    /// What the salvages among `backups` have kept.
    pub(crate) async fn salvaged(backups: &[Backup]) -> Result<Self> {
        let mut all = Self::default();
        for backup in backups {
            for line in serde_json::Deserializer::from_slice(&backup.listed().await?).into_iter() {
                let Line { id, partition: Text(name), generation, ended: has_ended } = line?;
                let id = u128::from_str_radix(&id, 16)?.to_be_bytes();
                all.add(id, Entry { generation, has_ended, name });
            }
        }
        Ok(all)
    }

    /// As a salvage keeps it.
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let mut lines = Vec::new();
        for (id, Entry { generation, has_ended, name }) in &self.0 {
            let (id, partition) =
                (format!("{:032x}", u128::from_be_bytes(*id)), Text(name.clone()));
            let line = Line { id, partition, generation: *generation, ended: *has_ended };
            serde_json::to_writer(&mut lines, &line)?;
            writeln!(lines)?;
        }
        Ok(lines)
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(id, entry)| self.add(*id, entry.clone()));
    }

    /// The names in an edition that have not ended.
    pub(crate) fn of(&self, keyspace: &str) -> Vec<Bytes> {
        let its =
            self.0.iter().filter(|(id, it)| !it.has_ended && **id == entry_key(keyspace, &it.name));
        its.map(|(_, it)| it.name.clone()).collect()
    }

    /// `None` unless the name is listed, and has not ended.
    pub(crate) fn generation(&self, keyspace: &str, name: &[u8]) -> Option<u32> {
        self.0.get(&entry_key(keyspace, name)).filter(|it| !it.has_ended).map(|it| it.generation)
    }

    /// Takes the next word of one node's copy.
    fn replay(&mut self, CopiedName { id, partition: name, generation, ended }: CopiedName) {
        let Ok(id) = <[u8; 16]>::try_from(&id[..]) else { return };
        if !name.is_empty() {
            self.0.insert(id, Entry { generation, has_ended: ended, name });
        } else if let Some(removed) = self.0.get_mut(&id) {
            removed.has_ended = true;
        }
    }

    fn add(&mut self, id: [u8; 16], entry: Entry) {
        if self.0.get(&id).is_none_or(|it| *it < entry) {
            self.0.insert(id, entry);
        }
    }
}
