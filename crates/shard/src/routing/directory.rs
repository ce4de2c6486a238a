//! The directory: ordinary partitions that map each partition's ID to a floor.
//!
//! It alone creates a partition, and [`edgeward_schema::creation`] says which writes it may be sent.
//! This module only sends them. The root partition holds the entries of the directory's own partitions.
//! For an issued name, the registry of its birth zone stands in for the directory.

use edgeward_cluster::timeouts;
use edgeward_cluster::{View, zone_disks};
use edgeward_partition::RequestKey;
use edgeward_paxos::PartitionId;
use edgeward_schema::creation::{Entry, Update};
use edgeward_schema::issued::IssuedName;
use edgeward_schema::{
    Address, Catalog, Failure, Level, Operation, Request, Response, SYSTEM_KEYSPACE, Timing, homes,
    marker,
};
use edgeward_store::{Body, Read, RequestId};
use edgeward_topology::{NodeId, Zone};

use crate::heirs::is_directory_local;
use crate::requests::{DirectoryRequest, ReplyTo};
use crate::traffic::Traffic;

pub(super) const UNREACHABLE: &str =
    "the directory cannot be reached. If that lasts, see `edgeward status`";

pub(super) fn look_up(
    kind: DirectoryRequest,
    address: &Address,
    traffic: &mut Traffic,
    view: View,
) {
    let key = Entry::key(address.id());
    send(kind, address, Operation::Read(Read::Get { key }), traffic, view);
}

/// The lookup of a search, which must also learn whether the name's edition is sealed.
pub(super) fn search(address: &Address, traffic: &mut Traffic, view: View) {
    if view.catalog().level < Level::FOURTH {
        return look_up(DirectoryRequest::Look, address, traffic, view);
    }
    send(DirectoryRequest::Look, address, Operation::Read(marker::look_up(address)), traffic, view);
}

/// Asks an issued name's registry what it remembers of the request ID in it.
pub(super) fn look_up_birth(address: &Address, traffic: &mut Traffic, view: View) {
    let id = IssuedName::parse(address.name()).expect("the name is of the issued form").id;
    send(DirectoryRequest::Look, address, Operation::Read(Read::Outcome(id)), traffic, view);
}

pub(super) fn update(
    kind: DirectoryRequest,
    address: &Address,
    update: &Update,
    traffic: &mut Traffic,
    view: View,
) {
    write(kind, address, update.body(address.id(), None), traffic, view);
}

/// The partition that holds this one's entry. The root has none.
pub(super) fn home(address: &Address, catalog: &Catalog) -> Option<Address> {
    if **address.keyspace() == *SYSTEM_KEYSPACE {
        return Some(Address::root()).filter(|root| root != address);
    }
    let registry = IssuedName::parse(address.name()).map(|name| name.registry(address));
    Some(registry.unwrap_or_else(|| Address::directory(homes::number_of(address, catalog))))
}

/// `None` unless the name was issued, in a zone that this cluster has.
pub(super) fn birth_zone<'a>(address: &Address, view: View<'a>) -> Option<&'a Zone> {
    view.topology().zone_named(IssuedName::parse(address.name())?.zone)
}

/// The partitions that keep an issued name's epitaph. With fewer than three zones each of them lives in
/// one, and the zones take turns, so of two neighbours one is outside the birth zone.
pub(super) fn epitaph_homes(id: PartitionId, catalog: &Catalog) -> Vec<u16> {
    let topology = &catalog.topology;
    let (own, count) = (homes::usual_number(id, catalog), topology.file().directory_partitions);
    let is_local = is_directory_local(topology);
    let neighbour = own.checked_sub(1).or((count > 1).then_some(1)).filter(|_| is_local);
    [own].into_iter().chain(neighbour).collect()
}

/// Sends a write that changes nothing, or nothing that matters, if it applies twice.
pub(super) fn write(
    kind: DirectoryRequest,
    about: &Address,
    body: Body,
    traffic: &mut Traffic,
    view: View,
) {
    send(kind, about, Operation::Write { id: RequestId::REPEATABLE, body }, traffic, view);
}

pub(super) fn send(
    kind: DirectoryRequest,
    about: &Address,
    operation: Operation,
    traffic: &mut Traffic,
    view: View,
) {
    let Some(address) = known_home(kind, about, traffic, view) else { return };
    let origin = origin_in(birth_zone(about, view), view);
    send_to((address, origin), kind, about.id(), operation, traffic, view);
}

/// Sends the write that creates a partition for `asker`. Giving it up before the asker's deadline would only
/// leave an entry for the next attempt to find.
pub(super) fn create(asker: RequestKey, operation: Operation, traffic: &mut Traffic, view: View) {
    let asker = &traffic.requests()[asker];
    let (about, left) = (&asker.request().address.clone(), asker.deadline() - view.now());
    let Some(address) = known_home(DirectoryRequest::Put, about, traffic, view) else { return };
    let mut request =
        own_request((address, origin_in(birth_zone(about, view), view)), operation, view);
    request.timeout_ms = request.timeout_ms.max(left.as_millis() as u32);
    submit(ReplyTo::Router(DirectoryRequest::Put, about.id()), request, traffic, view);
}

/// Where a request is to count as coming from. A registry is created in its `zone`, and stays there
/// whoever asks it.
pub(super) fn origin_in(zone: Option<&Zone>, view: View) -> NodeId {
    let far_zone = zone.filter(|zone| zone.id != view.zone());
    far_zone.and_then(|zone| zone.nodes.first().copied()).unwrap_or(view.me().node)
}

pub(super) fn send_to(
    route: (Address, NodeId),
    kind: DirectoryRequest,
    about: PartitionId,
    operation: Operation,
    traffic: &mut Traffic,
    view: View,
) {
    submit(ReplyTo::Router(kind, about), own_request(route, operation, view), traffic, view);
}

/// Fails the request if the name's edition is newer than this node's catalog, which is then about to change.
fn known_home(
    kind: DirectoryRequest,
    about: &Address,
    traffic: &mut Traffic,
    view: View,
) -> Option<Address> {
    if homes::are_known(about.keyspace(), view.catalog()) {
        return home(about, view.catalog());
    }
    let failure = Response::of(Err(Failure::Unavailable(UNREACHABLE.into())));
    traffic.respond(ReplyTo::Router(kind, about.id()), failure, Timing::default(), view);
    None
}

fn own_request((address, origin): (Address, NodeId), operation: Operation, view: View) -> Request {
    let timeout_ms = timeouts::own_request_ms(zone_disks(view).sync_wait());
    Request { address, origin, player: None, timeout_ms, operation }
}

fn submit(reply_to: ReplyTo, request: Request, traffic: &mut Traffic, view: View) {
    traffic.totals_mut().directory_requests += 1;
    let key = traffic.requests_mut().insert(reply_to, request, view.now());
    traffic.requests_mut().reroute(key);
}
