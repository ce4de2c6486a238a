//! Works out the name that a call to `IssuePartition` gets, and keeps clients from forging one.
//!
//! To the node such a call is an ordinary write, to a name that holds the write's own request ID.

use edgeward_api::{self as api, Error, Reason, reply};
use edgeward_node::{
    Address, Answer, Failure, IssuedName, Operation, Request, Response, birth_refusal, is_registry,
};
use edgeward_store::{Finding, Found, Read, Rejection, RequestId, Sender};
use edgeward_topology::{NodeId, Topology};
use tokio::time::Instant;

use super::requests;
use crate::Trace;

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

/// Sends a write that asks for a name, and leaves in it the name that the answer is about.
///
/// If an earlier attempt came with the other kind of token, it was given another name. The registry
/// then refuses this one's, as a name that has finished, and the write belongs in that other partition.
/// So it does if a server has the other name, whose partition is none of this caller's business.
/// If neither name exists, the registry may have refused an earlier attempt, and that is the answer.
pub(super) async fn send<F: Future<Output = (Response, Trace)>>(
    write: &mut Request,
    call: impl Fn(Request) -> F,
) -> (Response, Trace) {
    let (started, timeout_ms) = (Instant::now(), write.timeout_ms);
    let call = |request| {
        let timeout_ms = timeout_ms.saturating_sub(started.elapsed().as_millis() as u32);
        call(Request { timeout_ms, ..request })
    };
    let answer = call(write.clone()).await;
    let (Err(Failure::Finished), Operation::Write { id, body }) =
        (&answer.0.result, &mut write.operation)
    else {
        return answer;
    };
    let (Some(sender), Some(name)) = (body.sender(), IssuedName::parse(write.address.name()))
    else {
        return answer;
    };
    let (id, mut body, registry) = (*id, body.clone(), name.registry(&write.address));
    let other_name = IssuedName { id: sender.other_id, ..name }.encode();
    write.address = Address::new(write.address.keyspace().clone(), other_name);

    let look_up = |address, id| {
        let operation = Operation::Read(Read::OutcomeFor(id, sender));
        call(Request { address, operation, origin: NodeId::NOBODY, ..write.clone() })
    };
    let mut answer = look_up(write.address.clone(), id).await;
    if answer.0.result == Err(Failure::Finished) {
        if let Ok(Answer::Found(Found { finding: Finding::Outcome(Some(birth)), .. })) =
            look_up(registry, id).await.0.result
            && let Some(refusal) = birth_refusal(&birth)
        {
            answer.0.result = Err(refusal);
        }
        return answer;
    }
    if has_outcome(&answer.0) == Some(false) {
        // No request bears this ID, so only the subject's own result under the other ID is found.
        answer = look_up(registry, RequestId(id.0 ^ 1)).await;
        // The first write may have yet to be made. It goes under the ID that is in the name, where
        // other servers would look for it.
        body.set_sender(Some(Sender { other_id: id, ..sender }));
        write.operation = Operation::Write { id: sender.other_id, body };
    }
    match has_outcome(&answer.0) {
        Some(true) => return call(write.clone()).await,
        Some(false) => answer.0.result = Err(Failure::Rejected(Rejection::MadeByAnother)),
        None => {}
    }
    answer
}

/// `None` if the lookup failed.
fn has_outcome(response: &Response) -> Option<bool> {
    match &response.result {
        Ok(Answer::Found(Found { finding: Finding::Outcome(it), .. })) => Some(it.is_some()),
        _ => None,
    }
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

#[cfg(test)]
mod tests {
    use edgeward_node::shares::Shortage;
    use edgeward_store::{Body, Transaction, Version, Write, Written};

    use super::*;

    /// What a retry is told if its name does not exist, and the registry remembers `birth`.
    async fn retry(birth: Result<Written, Rejection>) -> Result<Answer, Failure> {
        let id = RequestId::new(1000, 7);
        let write = Transaction { conditions: Vec::new(), actions: Vec::new() };
        let mut body = Body::encode(&Write::Transaction(write)).unwrap();
        body.set_sender(Some(Sender { subject: 1, other_id: RequestId::new(1000, 9) }));
        let name = IssuedName { prefix: b"m", zone: "z", lifetime_ms: 60_000, id }.encode();
        let mut request = Request {
            address: Address::new("local".into(), name),
            origin: NodeId(0),
            player: None,
            timeout_ms: 5000,
            operation: Operation::Write { id, body },
        };
        let node = |request: Request| {
            let result = match request.operation {
                Operation::Read(Read::OutcomeFor(it, _)) if is_registry(request.address.name()) => {
                    let finding = Finding::Outcome((it == id).then(|| birth.clone()));
                    Ok(Answer::Found(Found { version: Version(1), finding }))
                }
                _ => Err(Failure::Finished),
            };
            std::future::ready((Response { leader: None, result }, Trace::default()))
        };
        send(&mut request, node).await.0.result
    }

    #[tokio::test]
    async fn a_retry_of_a_birth_that_found_no_room_is_not_told_that_its_match_has_finished() {
        let full = Rejection::PartitionFull { limit: 1 };
        assert_eq!(retry(Err(full.clone())).await, Err(Failure::Rejected(full)));
        for (failed_condition, expected) in [
            (None, Failure::Finished),
            (Some(1), Failure::Finished),
            (Some(2), Failure::NoName(Shortage::IssuedNames)),
            (Some(3), Failure::NoName(Shortage::Room)),
        ] {
            let birth = Written { version: Version(1), failed_condition, results: Vec::new() };
            assert_eq!(retry(Ok(birth)).await, Err(expected));
        }
    }
}
