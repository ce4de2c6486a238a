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

    let look_up = |address, id, sender| {
        let operation = Operation::Read(Read::OutcomeFor(id, sender));
        call(Request { address, operation, origin: NodeId::NOBODY, ..write.clone() })
    };
    // No request bears this ID, so only the subject's own result under the other ID is found.
    let unused_id = RequestId(id.0 ^ 1);
    let mut answer = look_up(write.address.clone(), id, sender).await;
    if answer.0.result == Err(Failure::Finished) {
        // A server that began this request as a player has a name that no other subject can work out.
        let own = Sender { other_id: id, ..sender };
        if has_outcome(&look_up(registry.clone(), unused_id, own).await.0) == Some(false)
            && has_outcome(&look_up(registry.clone(), id, own).await.0) == Some(true)
        {
            answer.0.result = Err(Failure::Rejected(Rejection::MadeByAnother));
        } else if let Ok(Answer::Found(Found { finding: Finding::Outcome(Some(birth)), .. })) =
            look_up(registry, id, sender).await.0.result
            && let Some(refusal) = birth_refusal(&birth)
        {
            answer.0.result = Err(refusal);
        }
        return answer;
    }
    if has_outcome(&answer.0) == Some(false) {
        answer = look_up(registry, unused_id, sender).await;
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
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use edgeward_node::shares::Shortage;
    use edgeward_store::{
        Action, Body, Clock, Command, MemoryPages, Retention, State, Transaction, Version, Write,
        Written,
    };

    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const MADE_BY_ANOTHER: Failure = Failure::Rejected(Rejection::MadeByAnother);

    /// The partitions that exist, by name. Every other name has finished.
    #[derive(Default)]
    struct Zone(RefCell<BTreeMap<Bytes, State>>);

    /// One call of a client's, as `subject` sends it.
    fn issue(subject: u64, is_player: bool) -> Request {
        let [shared, private] = [0, subject << 8].map(|it| RequestId::new(NOW_MS, it.into()));
        let (id, other_id) = if is_player { (private, shared) } else { (shared, private) };
        let actions = vec![Action::Put { key: "prize".into(), value: "1".into(), ttl_ms: None }];
        let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
        let mut body = Body::encode(&write).unwrap();
        body.set_sender(Some(Sender { subject, other_id }));
        let name = IssuedName { prefix: b"p/", zone: "z0", lifetime_ms: 60_000, id }.encode();
        let (address, operation) =
            (Address::new("local".into(), name), Operation::Write { id, body });
        Request { address, origin: NodeId(0), player: None, timeout_ms: 1000, operation }
    }

    fn to_registry(write: Request) -> Request {
        let address = IssuedName::parse(write.address.name()).unwrap().registry(&write.address);
        Request { address, ..write }
    }

    impl Zone {
        /// The registry has recorded the birth, and the first write has been lost.
        fn after_birth(write: &Request) -> Self {
            let (zone, birth) = (Self::default(), to_registry(write.clone()));
            for it in [write, &birth] {
                let state = State::new(Version(0), Retention::default());
                zone.0.borrow_mut().insert(it.address.name().clone(), state);
            }
            zone.answer(birth).unwrap();
            zone
        }

        fn answer(&self, request: Request) -> Result<Answer, Failure> {
            let (mut states, pages) = (self.0.borrow_mut(), &mut MemoryPages::default());
            let state = states.get_mut(request.address.name()).ok_or(Failure::Finished)?;
            let result = match request.operation {
                Operation::Read(read) => state.read(&read, pages).unwrap().map(Answer::Found),
                Operation::Write { id, body } => {
                    let write = Command::Write { id, body, clock: Clock::agreed(NOW_MS, 120_000) };
                    state.apply(&write.encode(), pages).unwrap().unwrap().map(Answer::Written)
                }
                other => panic!("{other:?}"),
            };
            result.map_err(Failure::Rejected)
        }

        async fn send(&self, mut write: Request) -> Result<(Address, Version), Failure> {
            let respond = |it| Response { leader: None, result: self.answer(it) };
            let call = |it| std::future::ready((respond(it), Trace::default()));
            match send(&mut write, call).await.0.result? {
                Answer::Written(written) => Ok((write.address, written.version)),
                other => panic!("{other:?}"),
            }
        }
    }

    #[tokio::test]
    async fn a_first_write_that_a_server_makes_as_a_player_is_found_by_other_servers() {
        let zone = Zone::after_birth(&issue(1, false));
        assert_eq!(zone.send(issue(3, true)).await, Err(MADE_BY_ANOTHER));
        for write in [issue(1, true), issue(3, false), issue(3, true), issue(1, false)] {
            assert_eq!(zone.send(write).await, Ok((issue(1, false).address, Version(1))));
        }
    }

    #[tokio::test]
    async fn a_name_that_another_server_got_as_a_player_is_not_called_finished() {
        let zone = Zone::after_birth(&issue(1, true));
        // It tries a birth as a server too, as the next server then does.
        for subject in [1, 3] {
            zone.answer(to_registry(issue(subject, false))).unwrap();
        }
        assert_eq!(zone.send(issue(1, false)).await, Ok((issue(1, true).address, Version(1))));
        assert_eq!(zone.send(issue(3, false)).await, Err(MADE_BY_ANOTHER));
        assert_eq!(zone.send(issue(5, true)).await, Err(Failure::Finished));
    }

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
