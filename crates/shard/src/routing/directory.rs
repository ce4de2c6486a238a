//! The directory: ordinary partitions that map each partition's ID to a floor.
//!
//! It alone creates a partition: by a conditional put of its first floor, which the first leader
//! confirms by publishing its own. After that it holds only hints, until a directory tombstone ends
//! the generation. The root partition holds the hints for the directory's own partitions.

use bytes::Bytes;
use edgeward_cluster::View;
use edgeward_paxos::{Ballot, Configuration, Floor, PartitionId};
use edgeward_schema::{Address, Descriptor, Hint, Operation, Request, SYSTEM_KEYSPACE};
use edgeward_store::{
    Action, Body, Compare, Condition, Finding, Found, Read, RequestId, Test, Transaction, Write,
};
use edgeward_topology::{NodeId, Topology};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::requests::{DirectoryRequest, ReplyTo};
use crate::traffic::Traffic;

pub(super) const UNREACHABLE: &str = "the directory cannot be reached";
/// The place of the test for a watch marker among the conditions of [`begin`].
pub(super) const UNWATCHED_CONDITION: u32 = 1;
const DIRECTORY_TIMEOUT_MS: u32 = 3000;
/// An entry starts with its ballot in big-endian, so that a condition can compare two.
const BALLOT_BYTES: usize = 18;

/// What the directory holds for one partition.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) floor: Floor,
    /// Who led, or for a first floor, who should.
    pub(super) leader: NodeId,
    /// For a creation that has yet to be confirmed, when it began by the agreed clock.
    pub(super) created_ms: Option<u64>,
}

impl Entry {
    pub(super) fn decode(value: &[u8]) -> Option<Self> {
        let entry: Self = postcard::from_bytes(value.get(BALLOT_BYTES..)?).ok()?;
        Descriptor::decode(&entry.floor.descriptor).is_some().then_some(entry)
    }

    /// The entry that a lookup found, if there is one.
    pub(super) fn from_found(found: Found) -> Option<Self> {
        let Finding::Item(item) = found.finding else { return None };
        Self::decode(&item?.value)
    }

    pub(super) fn hint(&self) -> Hint {
        let (ballot, configuration) = (self.floor.ballot, self.floor.configuration.clone());
        Hint { ballot, leader: Some(self.leader), configuration, fresh: true }
    }

    fn encode(&self) -> Bytes {
        let bytes = sortable(self.floor.ballot);
        postcard::to_extend(self, bytes).expect("writing to memory cannot fail").into()
    }
}

pub(super) fn sortable(Ballot { generation, round, candidate, hop }: Ballot) -> Vec<u8> {
    let mut bytes = [generation.to_be_bytes(), round.to_be_bytes()].concat();
    bytes.extend(candidate.node.0.to_be_bytes());
    bytes.extend([candidate.incarnation.0.to_be_bytes(), hop.to_be_bytes()].concat());
    bytes
}

pub(super) fn look_up(
    kind: DirectoryRequest,
    address: &Address,
    traffic: &mut Traffic,
    view: View,
) {
    let key = key(address.id());
    send(kind, address, Operation::Read(Read::Get { key }), traffic, view);
}

/// Puts the first floor of a generation, unless that generation has begun already, or the
/// further condition fails.
pub(super) fn begin(
    kind: DirectoryRequest,
    address: &Address,
    entry: &Entry,
    unwatched: Option<Condition>,
    traffic: &mut Traffic,
    view: View,
) {
    let test = match entry.floor.ballot.generation {
        0 => Test::Absent,
        _ => Test::Value(Compare::Less, sortable(entry.floor.ballot).into()),
    };
    let is_free = Condition { key: key(address.id()), test };
    let conditions = [is_free].into_iter().chain(unwatched).collect();
    write(kind, address, put(address, conditions, entry), traffic, view);
}

pub(super) fn publish(address: &Address, entry: &Entry, traffic: &mut Traffic, view: View) {
    // The directory's own partitions have no entry until they first move. An old hint may then
    // overwrite a newer one, which costs a redirect until the next is published.
    let is_system = **address.keyspace() == *SYSTEM_KEYSPACE;
    let test = (!is_system).then(|| Test::Value(Compare::Less, entry.encode()));
    write(
        DirectoryRequest::Publish(entry.floor.ballot),
        address,
        put_if(address, test, entry),
        traffic,
        view,
    );
}

/// The partition that holds this one's entry. The root has none.
pub(super) fn home(address: &Address, topology: &Topology) -> Option<Address> {
    if **address.keyspace() == *SYSTEM_KEYSPACE {
        return Some(Address::root()).filter(|root| root != address);
    }
    Some(Address::directory(home_number(address.id(), topology)))
}

/// The number of the directory partition that holds the entry of a client's partition.
pub(super) fn home_number(id: PartitionId, topology: &Topology) -> u16 {
    (id.1 % u64::from(topology.file().directory_partitions)) as u16
}

/// The first floor of the generation that follows a directory tombstone.
pub(super) fn next_floor(tombstone: &Floor, configuration: Configuration) -> Floor {
    let ballot = Ballot::origin(tombstone.ballot.generation + 1);
    Floor { ballot, configuration, leftovers: [].into(), descriptor: tombstone.descriptor.clone() }
}

pub(super) fn key(id: PartitionId) -> Bytes {
    Bytes::copy_from_slice(&id.to_bytes())
}

pub(super) fn put_if(address: &Address, test: Option<Test>, entry: &Entry) -> Body {
    let condition = test.map(|test| Condition { key: key(address.id()), test });
    put(address, condition.into_iter().collect(), entry)
}

fn put(address: &Address, conditions: Vec<Condition>, entry: &Entry) -> Body {
    let actions = vec![Action::Put { key: key(address.id()), value: entry.encode(), ttl_ms: None }];
    let write = Write::Transaction(Transaction { conditions, actions });
    Body::encode(&write).expect("an entry is within the limits")
}

pub(super) fn write(
    kind: DirectoryRequest,
    about: &Address,
    body: Body,
    traffic: &mut Traffic,
    view: View,
) {
    let id = RequestId::new(view.agreed_ms(), traffic.rng().random());
    send(kind, about, Operation::Write { id, body }, traffic, view);
}

fn send(
    kind: DirectoryRequest,
    about: &Address,
    operation: Operation,
    traffic: &mut Traffic,
    view: View,
) {
    let Some(address) = home(about, view.topology()) else { return };
    traffic.totals_mut().directory_requests += 1;
    let request =
        Request { address, origin: view.me().node, timeout_ms: DIRECTORY_TIMEOUT_MS, operation };
    let key = traffic.requests_mut().insert(ReplyTo::Router(kind, about.id()), request, view.now());
    traffic.requests_mut().reroute(key);
}
