//! The cluster service: the topology, keyspaces, signing keys, revocations and this node's status.

mod altering;
mod catalog;
mod directory_cursor;
mod directory_reader;
mod draining_forks;
mod dropping;
mod editions;
mod erasing;
mod finalize;
mod finishing;
mod homes;
mod keyspaces;
mod listing;
mod membership;
mod name_copies;
mod outcomes;
mod own_host;
mod page_tokens;
mod purging;
mod read_editions;
mod recorders;
mod recovery;
mod refounding;
mod refusing;
mod reliance;
mod renewal;
mod restores;
mod returns;
mod setbacks;
mod signing_keys;
mod status;
mod trade_records;
mod unrecorded_forks;
mod unreplicated;
mod unsettled;
mod unwritten;
mod vouching;

use std::sync::Arc;
use std::time::Duration;

use edgeward_api::cluster_server::Cluster;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::Catalog;
use edgeward_topology::{Hosts, NodeId, NodeState, Tolerance, Zone};
use tonic::{Request, Response, Status};

use self::catalog::change_catalog;
pub(crate) use self::draining_forks::announce_forks;
pub(crate) use self::finishing::finish_restores;
pub(crate) use self::name_copies::NameCopies;
pub(crate) use self::own_host::{OwnHost, announce_host};
pub use self::own_host::{proposed_host, settled_host};
pub(crate) use self::read_editions::note_read_editions;
use self::recovery::Recovery;
pub(super) use self::refusing::Census;
pub(crate) use self::renewal::renew_when_due;
pub(crate) use self::returns::{announce_arrival, announce_returns};
pub(crate) use self::setbacks::note_setbacks;
pub(super) use self::status::status;
pub(crate) use self::unrecorded_forks::keep_words;
pub(crate) use self::unreplicated::drop_replication;
use super::answers::number;
use super::caller::Caller;
use super::data::timeout;
use super::keyring::Keyring;
use super::other_nodes::OtherNodes;
use super::revocations;
use crate::tls::Tls;

/// A client takes the first seed that answers, and asks the next after 200 ms. So one that can serve
/// nothing lets a few others go first. It still answers in time for a client that has no other.
const CUT_OFF_HANDICAP: Duration = Duration::from_millis(700);

pub(super) struct Service {
    pub(super) keys: Arc<Keyring>,
    pub(super) others: Arc<OtherNodes>,
    pub(super) tls: Option<Tls>,
    pub(super) copies: Option<NameCopies>,
}

type Answer<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Cluster for Service {
    async fn get_topology(
        &self,
        request: Request<api::GetTopologyRequest>,
    ) -> Answer<api::Topology> {
        let caller = Caller::provisional(&request)?;
        let (handle, one_socket) = (&caller.handle, caller.player().is_some());
        if handle.status().is_some_and(|it| it.is_cut_off()) {
            tokio::time::sleep(CUT_OFF_HANDICAP).await;
        }
        let catalog = handle.catalog();
        // A client takes the node that answers for its neighbour.
        check_not_removed(&catalog, handle.me())?;
        Ok(Response::new(api::Topology { one_socket, ..topology(&catalog, handle.me()) }))
    }

    async fn get_status(&self, request: Request<api::GetStatusRequest>) -> Answer<api::NodeStatus> {
        let caller = Caller::provisional(&request)?;
        let (status, is_judged) =
            (status(&caller.handle), caller.check_token(&caller.handle.catalog()).is_ok());
        Ok(Response::new(if is_judged { status } else { status::of_the_start(status) }))
    }

    async fn list_keyspaces(
        &self,
        request: Request<api::ListKeyspacesRequest>,
    ) -> Answer<api::ListKeyspacesResponse> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        check_not_removed(&caller.handle.catalog(), caller.handle.me())?;
        Ok(Response::new(keyspaces::list(&caller, timeout, request.get_ref()).await?))
    }

    async fn create_keyspace(&self, request: Request<api::Keyspace>) -> Answer<api::Keyspace> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        Ok(Response::new(
            keyspaces::create(&caller, &self.others, timeout, request.get_ref()).await?,
        ))
    }

    async fn alter_keyspace(
        &self,
        request: Request<api::AlterKeyspaceRequest>,
    ) -> Answer<api::Keyspace> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        Ok(Response::new(altering::alter(&caller, &self.others, timeout, request.get_ref()).await?))
    }

    async fn drop_keyspace(
        &self,
        request: Request<api::DropKeyspaceRequest>,
    ) -> Answer<api::DropKeyspaceResponse> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        Ok(Response::new(dropping::step(&caller, timeout, request.get_ref()).await?))
    }

    async fn list_signing_keys(
        &self,
        request: Request<api::ListSigningKeysRequest>,
    ) -> Answer<api::ListSigningKeysResponse> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let keys = signing_keys::list(&caller, &self.keys, timeout).await?;
        Ok(Response::new(api::ListSigningKeysResponse { keys }))
    }

    async fn add_signing_key(&self, request: Request<api::SigningKey>) -> Answer<api::SigningKey> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        Ok(Response::new(signing_keys::add(&caller, &self.keys, timeout, request.get_ref()).await?))
    }

    async fn retire_signing_key(
        &self,
        request: Request<api::RetireSigningKeyRequest>,
    ) -> Answer<api::SigningKey> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let retire = signing_keys::retire(&caller, &self.keys, timeout, request.get_ref());
        Ok(Response::new(retire.await?))
    }

    async fn revoke_token(
        &self,
        request: Request<api::RevokeTokenRequest>,
    ) -> Answer<api::RevokeTokenResponse> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let id = &request.get_ref().id;
        // The ID is logged only once it has proved not to be a secret that was given by mistake.
        let revoker = caller.admin(None, "revoke token")?.claims().id();
        let revoke = |catalog: &mut Catalog| {
            revocations::revoke(catalog, id, revoker, caller.handle.surely_past_ms())
        };
        change_catalog(&caller, timeout, revoke).await?;
        tracing::info!(token = id, "revoked a token");
        Ok(Response::new(api::RevokeTokenResponse {}))
    }

    async fn get_topology_file(
        &self,
        request: Request<api::GetTopologyFileRequest>,
    ) -> Answer<api::TopologyFile> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        Ok(Response::new(membership::read(&caller, timeout).await?))
    }

    async fn apply_topology_file(
        &self,
        request: Request<api::TopologyFile>,
    ) -> Answer<api::TopologyFile> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let file = request.get_ref();
        Ok(Response::new(membership::apply(&caller, timeout, file).await?))
    }

    async fn set_node_state(
        &self,
        request: Request<api::SetNodeStateRequest>,
    ) -> Answer<api::TopologyFile> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let set = membership::set_state(&caller, &self.others, timeout, request.get_ref());
        Ok(Response::new(set.await?))
    }

    /// A node that waits for its peers may have nobody to get the catalog from.
    async fn vouch(&self, request: Request<api::VouchRequest>) -> Answer<api::VouchResponse> {
        let caller = Caller::provisional(&request)?;
        Ok(Response::new(vouching::vouch(caller, request.into_inner()).await?))
    }

    async fn accept_time(
        &self,
        request: Request<api::AcceptTimeRequest>,
    ) -> Answer<api::AcceptTimeResponse> {
        let (caller, _) = Caller::once_started(&request).await?;
        Ok(Response::new(vouching::accept_time(&caller, request.into_inner())?))
    }

    async fn install_certificate(
        &self,
        request: Request<api::InstallCertificateRequest>,
    ) -> Answer<api::InstallCertificateResponse> {
        let (caller, _) = Caller::once_started(&request).await?;
        Ok(Response::new(renewal::install(&caller, self.tls.clone(), request.into_inner()).await?))
    }

    async fn open_successor(
        &self,
        request: Request<api::OpenSuccessorRequest>,
    ) -> Answer<api::OpenSuccessorResponse> {
        let (caller, tls) = (Caller::of(&request)?, self.tls.as_ref());
        Ok(Response::new(renewal::open_successor(&caller, tls, request.into_inner()).await?))
    }

    async fn note_forks(
        &self,
        request: Request<api::NoteForksRequest>,
    ) -> Answer<api::NoteForksResponse> {
        unrecorded_forks::take_word(&*Caller::of(&request)?, request.into_inner())?;
        Ok(Response::new(api::NoteForksResponse {}))
    }

    async fn get_reliance(
        &self,
        request: Request<api::GetRelianceRequest>,
    ) -> Answer<api::Reliance> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let survey = membership::reliance(&caller, &self.others, timeout, request.get_ref());
        Ok(Response::new(survey.await?))
    }

    async fn finalize(
        &self,
        request: Request<api::FinalizeRequest>,
    ) -> Answer<api::FinalizeResponse> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        let force = request.get_ref().force;
        let finalize = finalize::finalize(&caller, &self.others, timeout, force);
        Ok(Response::new(finalize.await?))
    }

    async fn list_partitions(
        &self,
        request: Request<api::ListPartitionsRequest>,
    ) -> Answer<api::ListPartitionsResponse> {
        Ok(Response::new(Recovery::of(&request)?.list(request.into_inner()).await?))
    }

    async fn identify_cluster(
        &self,
        request: Request<api::IdentifyClusterRequest>,
    ) -> Answer<api::IdentifyClusterResponse> {
        Ok(Response::new(Recovery::of(&request)?.identify(request.into_inner()).await?))
    }

    async fn export_partition(
        &self,
        request: Request<api::ExportPartitionRequest>,
    ) -> Answer<api::ExportPartitionResponse> {
        Ok(Response::new(Recovery::of(&request)?.export(request.into_inner()).await?))
    }

    async fn export_changes(
        &self,
        request: Request<api::ExportChangesRequest>,
    ) -> Answer<api::ExportChangesResponse> {
        Ok(Response::new(Recovery::of(&request)?.export_changes(request.into_inner()).await?))
    }

    async fn keep_changes(
        &self,
        request: Request<api::KeepChangesRequest>,
    ) -> Answer<api::KeepChangesResponse> {
        Ok(Response::new(Recovery::of(&request)?.keep_changes(request.into_inner()).await?))
    }

    async fn mark_recorder(
        &self,
        request: Request<api::MarkRecorderRequest>,
    ) -> Answer<api::MarkRecorderResponse> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        Ok(Response::new(recorders::mark(&caller, timeout, request.get_ref()).await?))
    }

    async fn track_restore(
        &self,
        request: Request<api::TrackRestoreRequest>,
    ) -> Answer<api::TrackRestoreResponse> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        Ok(Response::new(restores::track(&caller, timeout, request.get_ref()).await?))
    }

    async fn begin_editions(
        &self,
        request: Request<api::BeginEditionsRequest>,
    ) -> Answer<api::Editions> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        Ok(Response::new(editions::begin(&caller, timeout, request.get_ref()).await?))
    }

    async fn advance_editions(
        &self,
        request: Request<api::AdvanceEditionsRequest>,
    ) -> Answer<api::Editions> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        Ok(Response::new(editions::advance(&caller, timeout, request.get_ref()).await?))
    }

    async fn seal_partitions(
        &self,
        request: Request<api::SealPartitionsRequest>,
    ) -> Answer<api::SealPartitionsResponse> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        Ok(Response::new(editions::seal(&caller, timeout, request.get_ref()).await?))
    }

    async fn erase_partition(
        &self,
        request: Request<api::ErasePartitionRequest>,
    ) -> Answer<api::ErasePartitionResponse> {
        let (caller, timeout) = (Caller::of(&request)?, timeout(&request));
        Ok(Response::new(erasing::erase(&caller, timeout, request.get_ref()).await?))
    }

    async fn restore_partition(
        &self,
        request: Request<api::RestorePartitionRequest>,
    ) -> Answer<api::RestorePartitionResponse> {
        Ok(Response::new(Recovery::of(&request)?.restore(request.into_inner()).await?))
    }

    async fn get_unsettled(
        &self,
        request: Request<api::GetUnsettledRequest>,
    ) -> Answer<api::GetUnsettledResponse> {
        let caller = Caller::of(&request)?;
        Ok(Response::new(unsettled::answer(&caller, request.get_ref()).await?))
    }

    async fn list_records(
        &self,
        request: Request<api::ListRecordsRequest>,
    ) -> Answer<api::ListRecordsResponse> {
        Ok(Response::new(Recovery::of(&request)?.records(request.into_inner()).await?))
    }

    async fn list_copied_names(
        &self,
        request: Request<api::ListCopiedNamesRequest>,
    ) -> Answer<api::ListCopiedNamesResponse> {
        let (copies, recovery) = (self.copies.as_ref(), Recovery::of(&request)?);
        Ok(Response::new(NameCopies::list(copies, recovery, request.into_inner()).await?))
    }

    async fn inspect_partitions(
        &self,
        request: Request<api::InspectPartitionsRequest>,
    ) -> Answer<api::InspectPartitionsResponse> {
        Ok(Response::new(Recovery::of(&request)?.inspect(request.into_inner()).await?))
    }

    async fn fence_zone(
        &self,
        request: Request<api::FenceZoneRequest>,
    ) -> Answer<api::FenceZoneResponse> {
        let level = finalize::level_for_fences(&*Caller::of(&request)?, &self.others).await;
        Ok(Response::new(Recovery::of(&request)?.fence(request.into_inner(), level).await?))
    }

    async fn refound_directory(
        &self,
        request: Request<api::RefoundDirectoryRequest>,
    ) -> Answer<api::RefoundDirectoryResponse> {
        let (caller, timeout) = Caller::once_started(&request).await?;
        Ok(Response::new(refounding::refound(&caller, timeout, request.get_ref()).await?))
    }

    async fn write_off_partition(
        &self,
        request: Request<api::WriteOffPartitionRequest>,
    ) -> Answer<api::WriteOffPartitionResponse> {
        Ok(Response::new(Recovery::of(&request)?.write_off(request.into_inner()).await?))
    }
}

/// A removed node's catalog is no longer kept up.
fn check_not_removed(catalog: &Catalog, me: NodeId) -> Result<(), Error> {
    match catalog.topology.is_removed(me) {
        true => Err(Error::new(Reason::NotServing, "this node has been removed")),
        false => Ok(()),
    }
}

fn topology(catalog: &Catalog, me: NodeId) -> api::Topology {
    let topology = &catalog.topology;
    let node = |node: &edgeward_topology::Node| api::topology::Node {
        id: number(node.id),
        client_address: node.client_address.clone(),
        public_url: node.public_url.clone().unwrap_or_default(),
        draining: node.state == NodeState::Draining,
        host: node.host_name.clone().unwrap_or_default(),
    };
    let site = |site: &edgeward_topology::Site| api::topology::Site {
        name: site.name.clone(),
        nodes: site.nodes.iter().filter_map(|id| topology.node(*id)).map(node).collect(),
    };
    let zone = |zone: &Zone| api::topology::Zone {
        name: zone.name.clone(),
        sites: zone.sites.iter().map(|id| site(topology.site(*id))).collect(),
        assumes_hosts: zone.sites.iter().any(|id| topology.site(*id).hosts == Hosts::Assumed),
        lacks_hosts: topology.lacks_only_hosts(zone.id, Tolerance::LOCAL),
        round_trips_ms: (topology.zones().iter())
            .map(|to| topology.round_trip(zone.id, to.id).as_millis() as u32)
            .collect(),
        position: topology.file().zones[zone.id.index()]
            .position
            .map(Vec::from)
            .unwrap_or_default(),
    };
    api::Topology {
        cluster: topology.file().cluster.clone(),
        catalog_version: catalog.version,
        zones: topology.zones().iter().map(zone).collect(),
        node: number(me),
        directory_partitions: edgeward_node::homes::count(catalog).into(),
        one_socket: false,
    }
}
