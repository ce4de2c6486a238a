//! Reads what one node holds of a partition that can have no leader.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use edgeward_client::api::export_partition_request::Part;
use edgeward_client::api::{ExportPartitionRequest, ExportPartitionResponse};

use crate::Admin;
use crate::admin::size;

/// One node's own copy of a partition.
pub(crate) struct Source<'a> {
    pub(crate) admin: &'a Admin,
    pub(crate) keyspace: &'a str,
    pub(crate) partition: &'a Bytes,
    pub(crate) node: u32,
}

impl Source<'_> {
    /// Gives `take` each page.
    pub(crate) async fn read(
        &self,
        part: Part,
        mut take: impl FnMut(ExportPartitionResponse) -> Result<()>,
    ) -> Result<()> {
        let (client, mut next) = (&self.admin.client, Some(Bytes::new()));
        let mut cluster = client.cluster(Some(self.node)).await?;
        while let Some(start) = next {
            let (keyspace, partition, part) =
                (self.keyspace.into(), self.partition.clone(), part.into());
            let request =
                ExportPartitionRequest { keyspace, partition, start, own_copy: true, part };
            let page = client.in_time(async { Ok(cluster.export_partition(request).await?) });
            let mut page = page.await.map_err(|error| self.cannot_read(error))?;
            self.admin.pay(size(&page.items)).await;
            next = page.next.take();
            take(page)?;
        }
        Ok(())
    }

    pub(crate) fn cannot_read(&self, why: impl std::fmt::Display) -> anyhow::Error {
        anyhow!("cannot read {} from n{}: {why}", self.partition.escape_ascii(), self.node)
    }
}
