//! etcd, which keeps no request IDs.

use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};

use super::{Addresses, Client, START_PATIENCE, Way};
use crate::load::key_bytes;

pub(super) const WAYS: [Route; 2] = [Route::Leader, Route::AllMembers];

/// Where the puts are sent.
#[derive(Clone, Copy)]
pub(super) enum Route {
    Leader,
    AllMembers,
}

/// The few fields of etcd's messages that are needed.
#[derive(prost::Message)]
struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(prost::Message)]
struct Status {
    #[prost(message, tag = "1")]
    header: Option<Header>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(prost::Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member: u64,
}

impl std::fmt::Display for Route {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Leader => "through its leader",
            Self::AllMembers => "through all members",
        })
    }
}

impl Way for Route {
    const NAME: &str = "etcd";
    const PROGRAM: &str = "etcd";
    /// It refuses puts once 5,000 are committed but not applied.
    const OUTSTANDING_MAX: usize = 4000;
    type Client = Channel;

    fn arguments(self, index: u16, addresses: &[Addresses], _: &Path) -> Result<Vec<String>> {
        let Addresses { peer, client } = &addresses[usize::from(index)];
        let all = addresses.iter().enumerate().map(|(at, it)| format!("m{at}=http://{}", it.peer));
        Ok(vec![
            format!("--name=m{index}"),
            format!("--initial-cluster={}", Vec::from_iter(all).join(",")),
            format!("--listen-peer-urls=http://{peer}"),
            format!("--initial-advertise-peer-urls=http://{peer}"),
            format!("--listen-client-urls=http://{client}"),
            format!("--advertise-client-urls=http://{client}"),
            format!("--quota-backend-bytes={}", 8_u64 << 30),
        ])
    }

    async fn prepare(self, addresses: &[Addresses]) -> Result<Vec<String>> {
        let all = Vec::from_iter(addresses.iter().map(|it| format!("http://{}", it.client)));
        let leader = find_leader(&all).await?;
        Ok(if let Self::Leader = self { vec![leader] } else { all })
    }

    async fn connect(self, targets: &[String], thread: usize) -> Result<Channel> {
        Ok(Endpoint::new(targets[thread % targets.len()].clone())?.connect().await?)
    }
}

impl Client for Channel {
    fn put(&self, key: u32, value: Bytes) -> impl Future<Output = Result<()>> + Send + 'static {
        call(self.clone(), "/etcdserverpb.KV/Put", Put { key: key_bytes(key), value })
    }
}

async fn find_leader(addresses: &[String]) -> Result<String> {
    loop {
        for address in addresses {
            let channel = Endpoint::new(address.clone())?.timeout(START_PATIENCE).connect_lazy();
            let status = call::<(), Status>(channel, "/etcdserverpb.Maintenance/Status", ()).await;
            if status.is_ok_and(|it| it.header.is_some_and(|header| header.member == it.leader)) {
                return Ok(address.clone());
            }
        }
        tokio::time::sleep(START_PATIENCE / 300).await;
    }
}

async fn call<Q, A>(channel: Channel, path: &'static str, request: Q) -> Result<A>
where
    Q: prost::Message + 'static,
    A: prost::Message + Default + 'static,
{
    let mut grpc = Grpc::new(channel);
    grpc.ready().await?;
    let path = tonic::codegen::http::uri::PathAndQuery::from_static(path);
    let response =
        grpc.unary(tonic::Request::new(request), path, tonic_prost::ProstCodec::default());
    Ok(response.await?.into_inner())
}
