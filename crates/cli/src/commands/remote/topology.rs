//! Reads and changes a running cluster's topology.

use edgeward_client::api::{GetTopologyFileRequest, TopologyFile};
use edgeward_client::{Client, Error};

pub(crate) async fn topology_file(client: &Client) -> Result<TopologyFile, Error> {
    let request = GetTopologyFileRequest {};
    client
        .in_time(async { Ok(client.cluster(None).await?.get_topology_file(request).await?) })
        .await
}

pub(super) async fn apply_topology_file(
    client: &Client,
    file: TopologyFile,
) -> Result<TopologyFile, Error> {
    let apply = async { Ok(client.cluster(None).await?.apply_topology_file(file).await?) };
    client.change(client.in_time(apply)).await
}
