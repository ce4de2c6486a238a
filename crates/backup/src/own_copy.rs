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
        take: impl FnMut(ExportPartitionResponse) -> Result<()>,
    ) -> Result<()> {
        self.read_from(Bytes::new(), part, take).await
    }

    /// The last page, for what it says of the whole partition.
    pub(crate) async fn end(&self) -> Result<ExportPartitionResponse> {
        let mut last = ExportPartitionResponse::default();
        let take = |page| {
            last = page;
            Ok(())
        };
        self.read_from(Bytes::from_static(&[u8::MAX; 16]), Part::Whole, take).await?;
        Ok(last)
    }

    async fn read_from(
        &self,
        start: Bytes,
        part: Part,
        mut take: impl FnMut(ExportPartitionResponse) -> Result<()>,
    ) -> Result<()> {
        let (client, mut next) = (&self.admin.client, Some(start));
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
