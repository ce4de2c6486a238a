//! What is left to tell which names the lost partitions of the directory listed.
//!
//! A lost partition that is in no backup may be known by nothing else. Without an entry it would start again empty.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use edgeward_client::api::ExportPartitionResponse;
use edgeward_client::api::export_partition_request::Part;

use crate::ends::entry_key;
use crate::own_copy::Source;

/// Names of all keyspaces, by their partitions' IDs. A copy may be old, so some may have ended.
#[derive(Clone, Debug, Default)]
pub(crate) struct Listed(BTreeMap<[u8; 16], Bytes>);

impl Listed {
    /// Adds those in a node's own copy of a partition of the directory.
    pub(crate) async fn read(&mut self, copy: Source<'_>) -> Result<()> {
        let take = |page: ExportPartitionResponse| {
            let ids = page.items.iter().filter_map(|it| <[u8; 16]>::try_from(&it.key[..]).ok());
            self.0.extend(ids.zip(page.listed));
            for end in page.ends {
                self.0.remove(&entry_key(&end.keyspace, &end.partition));
            }
            Ok(())
        };
        copy.read(Part::Whole, take).await
    }

    pub(crate) fn of(&self, keyspace: &str) -> Vec<Bytes> {
        let its = self.0.iter().filter(|(id, name)| **id == entry_key(keyspace, name));
        its.map(|(_, name)| name.clone()).collect()
    }
}
