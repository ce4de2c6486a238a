//! Works out the name that a call to `IssuePartition` gets, and keeps clients from forging one.
//!
//! To the node such a call is an ordinary write, to a name that holds the write's own request ID.

use edgeward_api::{self as api, Error, Reason, reply};
use edgeward_node::{
    Address, Answer, Failure, Fate, IssuedName, Operation, Request, Response, birth_record,
    birth_refusal, is_registry,
};
use edgeward_store::{Finding, Found, Read, Rejection, RequestId, Sender, Written, deeds};
use edgeward_topology::{NodeId, Topology};
use tokio::time::Instant;

use super::requests;
use crate::Trace;

/// A tombstone stays on its node for the whole lifetime, so that is limited.
const MAX_LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1000;

const EXPIRED: Failure = Failure::Rejected(Rejection::RequestIdExpired);
const MADE_BY_ANOTHER: Failure = Failure::Rejected(Rejection::MadeByAnother);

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

/// Where the first result of a call is, if not under the name that it has asked for.
enum Elsewhere {
    /// This write finds it, or makes it, under the name that the call had with the other kind of token.
    Own(Request),
    /// It is under the name that was asked for, after all.
    AsAsked,
    /// The call has no partition of its own, for this reason.
    Nowhere(Failure),
}

/// Sends a write that asks for a name, and leaves in it the name that the answer is about.
///
/// If an earlier attempt came with the other kind of token, it was given another name, and the write
/// belongs there. The registry then refuses this one's, as a name that has finished. But it does not
/// refuse another server, so a server that finds its name in use must look for that other one too.
///
/// Another subject that repeats a player's very call is refused too, and is then sent on to that player's match.
///
/// The call is late if its ID is from before `timely_from_ms`, when the keyspace's result time began.
pub(super) async fn send<F: Future<Output = (Response, Trace)>>(
    write: &mut Request,
    timely_from_ms: u64,
    call: impl Fn(Request) -> F,
) -> (Response, Trace) {
    let (started, timeout_ms) = (Instant::now(), write.timeout_ms);
    let call = |request| {
        let timeout_ms = timeout_ms.saturating_sub(started.elapsed().as_millis() as u32);
        call(Request { timeout_ms, ..request })
    };
    let first = write.clone();
    let Some(search) = Search::new(&first, timely_from_ms, &call) else {
        return call(first.clone()).await;
    };
    let answer = send_as_own(write, &search).await;
    if answer.0.result != Err(MADE_BY_ANOTHER) {
        return answer;
    }
    match search.to_players_match().await {
        Ok(Some(theirs)) => {
            *write = theirs;
            call(write.clone()).await
        }
        Ok(None) => answer,
        Err(_) => (Response::of(Err(Failure::TimedOut)), answer.1),
    }
}

async fn send_as_own<F: Future<Output = (Response, Trace)>>(
    write: &mut Request,
    search @ &Search { write: first, call, .. }: &Search<'_, impl Fn(Request) -> F>,
) -> (Response, Trace) {
    let unsent = |failure| (Response::of(Err(failure)), Trace::default());
    let (is_taken, (mut response, mut trace)) = match search.is_taken_by_a_server().await {
        Ok(false) => (false, call(first.clone()).await),
        Ok(true) => (true, unsent(Failure::Finished)),
        Err(failure) => return unsent(failure),
    };
    let may_be_anothers = write.player.is_none() && !trace.is_creator() && is_result(&response);
    if !may_be_anothers && response.result != Err(Failure::Finished) {
        return (response, trace);
    }
    match search.look_elsewhere(may_be_anothers).await {
        Ok(Elsewhere::Own(own)) => {
            *write = own;
            (response, trace) = call(write.clone()).await;
            if may_be_anothers && !is_result(&response) {
                response.result = Err(Failure::TimedOut);
            }
        }
        Ok(Elsewhere::AsAsked) => {}
        Ok(Elsewhere::Nowhere(Failure::Finished)) if is_taken => {
            response.result = Err(MADE_BY_ANOTHER);
        }
        // The call may have had a result under the other name.
        Err(failure) if failure == EXPIRED => response.result = Err(failure),
        // The write may just have been made under the first name.
        Err(_) if may_be_anothers => response.result = Err(Failure::TimedOut),
        Ok(Elsewhere::Nowhere(failure)) | Err(failure) => response.result = Err(failure),
    }
    (response, trace)
}

/// Whether it is a partition's last word on a write.
fn is_result(response: &Response) -> bool {
    match &response.result {
        Ok(_) => true,
        Err(failure) => matches!(failure, Failure::Rejected(_)) && failure.fate() == Fate::Refused,
    }
}

/// The lookups for one call. Each method fails if a lookup does, since any answer would then be a guess.
struct Search<'a, C> {
    write: &'a Request,
    call: &'a C,
    id: RequestId,
    is_late: bool,
    sender: Sender,
    registry: Address,
    /// The name that the call would get with the other kind of token.
    other: Address,
}

type Outcome = Result<Written, Rejection>;

impl<'a, F: Future<Output = (Response, Trace)>, C: Fn(Request) -> F> Search<'a, C> {
    /// `None` for a call that has no other name.
    fn new(write: &'a Request, timely_from_ms: u64, call: &'a C) -> Option<Self> {
        let Operation::Write { id, ref body } = write.operation else {
            unreachable!("it is a write")
        };
        let (sender, name) = (body.sender()?, IssuedName::parse(write.address.name())?);
        let registry = name.registry(&write.address);
        let other_name = IssuedName { id: sender.other_id, ..name }.encode();
        let other = Address::new(write.address.keyspace().clone(), other_name);
        let is_late = id.issued_ms() < timely_from_ms;
        Some(Self { write, call, id, is_late, sender, registry, other })
    }

    /// Whether a player must be issued no name, because a server was first with the ID. The player may
    /// have been given that match as a server, and a birth's condition sees it only until it retires.
    async fn is_taken_by_a_server(&self) -> Result<bool, Failure> {
        if self.write.player.is_none() {
            return Ok(false);
        }
        // A match that exists needs no registry, which may be dark.
        match self.look_up(&self.write.address, Read::Outcome(self.id)).await {
            Err(Failure::Finished) => {}
            Ok(_) | Err(Failure::Rejected(_)) => return Ok(false),
            Err(failure) => return Err(failure),
        }
        let is_taken = async {
            let shared = match self.look_up(&self.registry, Read::Outcome(self.ids().shared)).await
            {
                // That server was not first.
                Err(failure) if failure == MADE_BY_ANOTHER => None,
                shared => shared?,
            };
            Ok(shared.as_ref().is_some_and(is_birth) && self.first(&self.registry).await?.is_none())
        };
        // No birth can follow under a forgotten ID.
        is_taken.await.or_else(|failure| if failure == EXPIRED { Ok(false) } else { Err(failure) })
    }

    /// `is_answered` if the name that a server has asked for has given a result.
    async fn look_elsewhere(&self, is_answered: bool) -> Result<Elsewhere, Failure> {
        let Self { id, sender, ref registry, ref other, .. } = *self;
        let mut own = Request { address: other.clone(), ..self.write.clone() };
        // A server that has the other name, or began this request as a player, has a partition that is
        // none of this caller's business.
        let anothers = Elsewhere::Nowhere(MADE_BY_ANOTHER);
        match self.first(other).await {
            Ok(Some(_)) if self.write.player.is_some() && self.had_own_match(other).await? => {
                Ok(Elsewhere::Nowhere(Failure::Finished))
            }
            Ok(Some(_)) => Ok(Elsewhere::Own(own)),
            Ok(None) if self.own_under(sender.other_id, registry).await?.is_none() => {
                Ok(if is_answered { Elsewhere::AsAsked } else { anothers })
            }
            // The first write may have yet to be made. It goes under the ID that is in the name, where
            // other servers would look for it.
            Ok(None) => {
                let Operation::Write { id: under, body } = &mut own.operation else {
                    unreachable!("it is a write")
                };
                body.set_sender(Some(Sender { other_id: id, ..sender }));
                *under = sender.other_id;
                Ok(Elsewhere::Own(own))
            }
            Err(Failure::Finished) if is_answered => {
                Ok(match self.had_own_match(&self.write.address).await? {
                    true => Elsewhere::Nowhere(Failure::Finished),
                    false => Elsewhere::AsAsked,
                })
            }
            Err(Failure::Finished) => {
                let Some(birth) = self.first(registry).await? else {
                    return Ok(Elsewhere::Nowhere(Failure::Finished));
                };
                Ok(match self.objection(&birth).or_else(|| birth_refusal(&birth)) {
                    Some(refusal) => Elsewhere::Nowhere(refusal),
                    None if self.is_anothers(birth).await? => anothers,
                    None => Elsewhere::Nowhere(Failure::Finished),
                })
            }
            Err(failure) => Err(failure),
        }
    }

    /// The first write, for the match that a player has been issued by the very same call. It goes under the ID in
    /// that name, as the player's did.
    async fn to_players_match(&self) -> Result<Option<Request>, Failure> {
        let (address, mut write) = (&self.write.address, self.write.clone());
        let (Some(name), Operation::Write { id, body }) =
            (IssuedName::parse(address.name()), &mut write.operation)
        else {
            unreachable!("it is a write that asks for a name")
        };
        let receipt = Read::Outcome(birth_record::receipt_id(
            &IssuedName { id: self.ids().shared, ..name },
            body,
        ));
        let receipt = self.look_up(&self.registry, receipt).await?.and_then(Result::ok);
        let Some(private) = receipt.as_ref().and_then(deeds::done_under) else { return Ok(None) };
        body.set_sender(Some(Sender { other_id: self.id, ..self.sender }));
        *id = private;
        write.address =
            Address::new(address.keyspace().clone(), IssuedName { id: private, ..name }.encode());
        Ok(Some(write))
    }

    /// The call's error, if this result in the registry shows that it was rejected, or is another call's.
    fn objection(&self, birth: &Outcome) -> Option<Failure> {
        let Operation::Write { body, .. } = &self.write.operation else { return None };
        let name = IssuedName::parse(self.write.address.name())?;
        birth_record::objection(birth.as_ref().ok()?, &name, body).map(Failure::Rejected)
    }

    /// Whether this result, which the call has found in the registry, began as another subject's.
    async fn is_anothers(&self, birth: Outcome) -> Result<bool, Failure> {
        let shared = self.ids().shared;
        // A player has a copy of it if it has repeated the call as a server.
        Ok(self.own_under(shared, &self.registry).await?.is_none()
            && (self.write.player.is_none()
                || self.look_up(&self.registry, Read::Outcome(shared)).await? == Some(birth)))
    }

    /// Whether the subject was issued a name as a player, besides the servers' match at `shared`. That name is not listed.
    async fn had_own_match(&self, shared: &Address) -> Result<bool, Failure> {
        let ids = self.ids();
        // A result under the private ID may be only a copy of the other.
        let is_another_birth = async {
            let own = self.own_under(ids.private, &self.registry).await?.filter(is_birth);
            Ok(own.is_some()
                && own != self.look_up(&self.registry, Read::Outcome(ids.shared)).await?)
        };
        match is_another_birth.await {
            // A registry forgets an ID when a match of it retires. But one that was rebuilt has forgotten
            // all, and must not keep a timely retry from the first write that it made itself.
            Err(failure)
                if failure == EXPIRED
                    && !self.is_late
                    && self.own_under(ids.shared, shared).await?.is_some() =>
            {
                Ok(false)
            }
            found => found,
        }
    }

    fn ids(&self) -> Ids {
        let (id, other_id) = (self.id, self.sender.other_id);
        match self.write.player {
            Some(_) => Ids { private: id, shared: other_id },
            None => Ids { private: other_id, shared: id },
        }
    }

    /// The result that the call would find there.
    async fn first(&self, address: &Address) -> Result<Option<Outcome>, Failure> {
        self.look_up(address, Read::OutcomeFor(self.id, self.sender)).await
    }

    /// The result under that ID, if it is the subject's own.
    async fn own_under(
        &self,
        id: RequestId,
        address: &Address,
    ) -> Result<Option<Outcome>, Failure> {
        // No request bears this ID. It is made from the private ID, which is a hash, since a client may
        // well count its own up.
        let unused_id = RequestId(self.ids().private.0 ^ 1);
        let sender = Sender { other_id: id, ..self.sender };
        self.look_up(address, Read::OutcomeFor(unused_id, sender)).await
    }

    async fn look_up(&self, address: &Address, read: Read) -> Result<Option<Outcome>, Failure> {
        let (address, operation) = (address.clone(), Operation::Read(read));
        let request = Request { address, operation, origin: NodeId::NOBODY, ..self.write.clone() };
        match (self.call)(request).await.0.result? {
            Answer::Found(Found { finding: Finding::Outcome(outcome), .. }) => Ok(outcome),
            _ => Err(Failure::TimedOut),
        }
    }
}

/// The two forms of a call's request ID.
struct Ids {
    private: RequestId,
    shared: RequestId,
}

/// Whether this result in a registry is that of a name which was issued.
fn is_birth(outcome: &Outcome) -> bool {
    outcome.as_ref().is_ok_and(|put| put.failed_condition.is_none())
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
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;
    use std::time::Duration;

    use bytes::Bytes;
    use edgeward_node::shares::{Player, Shortage};
    use edgeward_store::{
        Action, Body, Clock, Command, MemoryPages, Retention, State, Transaction, Version, Write,
    };

    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;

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
        let player = is_player.then(|| Player::named(&subject.to_string()));
        Request { address, origin: NodeId(0), player, timeout_ms: 1000, operation }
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

        async fn send(&self, write: Request) -> Result<(Address, Version), Failure> {
            self.send_with_failure(write, None).await
        }

        /// The request to the node with the number `failing`, counted from 0, is refused retryably.
        async fn send_with_failure(
            &self,
            mut write: Request,
            failing: Option<usize>,
        ) -> Result<(Address, Version), Failure> {
            let count = Cell::new(0);
            let respond = |it| {
                let fails = Some(count.replace(count.get() + 1)) == failing;
                let result = if fails { Err(Failure::Overloaded) } else { self.answer(it) };
                Response::of(result)
            };
            let call = |it| std::future::ready((respond(it), Trace::default()));
            match send(&mut write, 0, call).await.0.result? {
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
        assert_eq!(zone.send(issue(3, true)).await, Err(MADE_BY_ANOTHER));
        assert_eq!(zone.send(issue(5, true)).await, Err(MADE_BY_ANOTHER));

        let mut next = to_registry(issue(7, false));
        let Operation::Write { id, body } = &mut next.operation else { unreachable!() };
        id.0 += 1;
        body.set_sender(None);
        zone.answer(next).unwrap();
        assert_eq!(zone.send(issue(3, false)).await, Err(MADE_BY_ANOTHER), "the next ID is in use");
    }

    #[tokio::test]
    async fn a_running_match_is_not_called_finished_because_a_lookup_failed() {
        let zone = Zone::after_birth(&issue(1, true));
        for subject in [1, 3] {
            zone.answer(to_registry(issue(subject, false))).unwrap();
        }
        for failing in 0..4 {
            let answer = zone.send_with_failure(issue(3, false), Some(failing)).await;
            assert_eq!(answer, Err(Failure::Overloaded), "{failing}");
        }
    }

    #[tokio::test]
    async fn a_player_that_was_first_keeps_its_name_when_it_becomes_a_server() {
        let zone = Zone::after_birth(&issue(3, true));
        let first = zone.send(issue(3, true)).await;
        zone.0.borrow_mut().insert(
            issue(1, false).address.name().clone(),
            State::new(Version(0), Retention::default()),
        );
        zone.answer(to_registry(issue(1, false))).unwrap();
        assert_eq!(zone.send(issue(1, false)).await, Ok((issue(1, false).address, Version(1))));
        assert_eq!(zone.send(issue(3, false)).await, first);
        // Its first request could have been the one to make the other server's write.
        for failing in 1..3 {
            let answer = zone.send_with_failure(issue(3, false), Some(failing)).await;
            assert_eq!(answer, Err(Failure::TimedOut), "{failing}");
        }
    }

    #[tokio::test]
    async fn a_call_whose_id_the_registry_has_forgotten_is_not_told_that_its_match_has_finished() {
        let (zone, call) = (Zone::default(), issue(1, false));
        let state = State::new(Version(1), Retention::refusing_before(NOW_MS + 1));
        zone.0.borrow_mut().insert(to_registry(call.clone()).address.name().clone(), state);
        assert_eq!(zone.send(call).await, Err(EXPIRED));
    }

    #[tokio::test]
    async fn a_player_whose_match_has_retired_is_not_given_the_servers_match() {
        let (zone, lobby) = (Zone::after_birth(&issue(3, true)), issue(1, false));
        let own = zone.send(issue(3, true)).await.unwrap();
        let state = State::new(Version(0), Retention::default());
        zone.0.borrow_mut().insert(lobby.address.name().clone(), state);
        zone.answer(to_registry(lobby.clone())).unwrap();
        // It makes the first write of the other server's match, and is then sent on to its own.
        assert_eq!(zone.send(issue(3, false)).await.as_ref(), Ok(&own));
        zone.0.borrow_mut().remove(own.0.name());
        for is_player in [true, false] {
            assert_eq!(zone.send(issue(3, is_player)).await, Err(Failure::Finished));
        }
        assert_eq!(zone.send(lobby.clone()).await, Ok((lobby.address, Version(1))));
    }

    #[tokio::test]
    async fn once_the_registry_has_forgotten_only_a_timely_retry_gets_its_own_first_write() {
        let zone = Zone::after_birth(&issue(1, false));
        let first = zone.send(issue(1, false)).await;
        let rebuilt = State::new(Version(0), Retention::refusing_before(NOW_MS + 1));
        zone.0.borrow_mut().insert(to_registry(issue(1, false)).address.name().clone(), rebuilt);
        for is_player in [false, true] {
            assert_eq!(zone.send(issue(1, is_player)).await, first);
            assert_eq!(zone.send(issue(3, is_player)).await, Err(EXPIRED));
            let node = async |it| (Response::of(zone.answer(it)), Trace::default());
            let late = send(&mut issue(1, is_player), NOW_MS + 1, &node).await;
            assert_eq!(late.0.result, Err(EXPIRED));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn all_requests_of_a_call_share_its_time() {
        let zone = Zone::after_birth(&issue(1, true));
        for step_ms in [300, 450, 600, 1200] {
            let node = async |request: Request| {
                tokio::time::sleep(Duration::from_millis(request.timeout_ms.min(step_ms).into()))
                    .await;
                let is_late = request.timeout_ms < step_ms;
                let result = if is_late { Err(Failure::TimedOut) } else { zone.answer(request) };
                (Response::of(result), Trace::default())
            };
            let started = Instant::now();
            let answer = send(&mut issue(1, false), 0, &node).await.0.result;
            assert_eq!((answer, started.elapsed().as_millis()), (Err(Failure::TimedOut), 1000));
        }
    }

    async fn retry(birth: Result<Written, Rejection>) -> Result<Answer, Failure> {
        repeat(birth, true).await
    }

    /// What a server is told if its name does not exist, and the registry remembers `birth`.
    async fn repeat(birth: Result<Written, Rejection>, is_own: bool) -> Result<Answer, Failure> {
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
                Operation::Read(Read::OutcomeFor(it, by))
                    if is_registry(request.address.name()) =>
                {
                    let is_found = it == id || is_own && by.other_id == id;
                    let finding = Finding::Outcome(is_found.then(|| birth.clone()));
                    Ok(Answer::Found(Found { version: Version(1), finding }))
                }
                _ => Err(Failure::Finished),
            };
            std::future::ready((Response::of(result), Trace::default()))
        };
        send(&mut request, 0, node).await.0.result
    }

    #[tokio::test]
    async fn a_retry_of_a_birth_that_found_no_room_is_not_told_that_its_match_has_finished() {
        let full = Rejection::PartitionFull { limit: 1 };
        assert_eq!(retry(Err(full.clone())).await, Err(Failure::Rejected(full.clone())));
        assert_eq!(repeat(Err(full.clone()), false).await, Err(Failure::Rejected(full)));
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
