//! Works out the name that a call to `IssuePartition` gets, and keeps clients from forging one.
//!
//! To the node such a call is an ordinary write, to a name that holds the write's own request ID.

use edgeward_api::{self as api, Error, Reason, reply};
use edgeward_node::{Address, IssuedName, Operation, Request, is_registry};
use edgeward_topology::Topology;

use super::requests;

/// A tombstone stays on its node for the whole lifetime, so that is limited.
const MAX_LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1000;

/// What a call says of the name that it wants, besides its prefix and its request ID.
pub(super) struct Terms {
    zone: String,
    lifetime_ms: u64,
}

impl Terms {
    pub(super) fn of(
        call: &api::IssuePartitionRequest,
        topology: &Topology,
    ) -> Result<Self, Error> {
        let (zone, lifetime_ms) = (call.zone.clone(), call.lifetime_ms);
        if topology.zone_named(&zone).is_none() {
            let message = format!("give the caller's zone: there is none named {zone:.64?}");
            return Err(Error::new(Reason::NoSuchSite, message));
        }
        if zone.contains('~') {
            return Err(Error::new(
                Reason::BadName,
                "a zone with a ~ in its name cannot issue names",
            ));
        }
        if !(1..=MAX_LIFETIME_MS).contains(&lifetime_ms) {
            return Err(Error::new(Reason::Malformed, "give a lifetime of at most 30 days"));
        }
        Ok(Self { zone, lifetime_ms })
    }

    /// Completes the name of a write whose address has only the prefix.
    pub(super) fn name(&self, write: &mut Request) -> Result<(), Error> {
        let Operation::Write { id, .. } = write.operation else { unreachable!("it is a write") };
        let (prefix, zone, lifetime_ms) = (write.address.name(), &self.zone, self.lifetime_ms);
        let name = IssuedName { prefix, zone, lifetime_ms, id }.encode();
        check_not_reserved(&name)?;
        write.address =
            Address::new(write.address.keyspace().clone(), requests::partition_name(&name)?);
        Ok(())
    }
}

/// The name that a write which asks for one would have been given with the other kind of token. If
/// an earlier attempt was given that, the registry refuses this one's, as a name that has finished.
pub(super) fn other_name(write: &Request) -> Option<Address> {
    let Operation::Write { body, .. } = &write.operation else { return None };
    let name =
        IssuedName { id: body.sender()?.other_id, ..IssuedName::parse(write.address.name())? };
    Some(Address::new(write.address.keyspace().clone(), name.encode()))
}

/// For any other call that changes a partition.
pub(super) fn check_change(Request { address, operation, .. }: &Request) -> Result<(), Error> {
    check_not_reserved(address.name())?;
    if IssuedName::parse(address.name()).is_some_and(|name| name.is_asked_for_by(operation)) {
        let message = "this request ID was already used to issue the partition";
        return Err(Error::new(Reason::RequestIdReused, message));
    }
    Ok(())
}

/// Adds the name to the answer to its first write.
pub(super) fn reply(name: &bytes::Bytes, reply: reply::Response) -> reply::Response {
    let reply::Response::Write(write) = reply else { return reply };
    let ends_at_ms = IssuedName::parse(name).expect("it was issued").ends_ms();
    let issued =
        api::IssuePartitionResponse { partition: name.clone(), ends_at_ms, write: Some(write) };
    reply::Response::Issued(Box::new(issued))
}

fn check_not_reserved(name: &[u8]) -> Result<(), Error> {
    match is_registry(name) {
        true => {
            Err(Error::new(Reason::BadName, "names that begin with ~issued~ are the cluster's own"))
        }
        false => Ok(()),
    }
}
