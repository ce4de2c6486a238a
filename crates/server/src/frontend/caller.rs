//! A client whose token has been verified, and the way from its requests to the node's.

use std::cell::OnceCell;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Access, Error, Reason, Span, TradeRequest, call, reply};
use edgeward_flow::Lateness;
use edgeward_link::now_us;
use edgeward_node::edition::{self, public_name};
use edgeward_node::{
    Address, Answer, Catalog, Client, Failure, Operation, Request, Response, TradePart, is_registry,
};
use edgeward_store::feed::GroupId;
use edgeward_store::limits::MAX_TRADE_PARTS;
use edgeward_store::{Rejection, RequestId};
use edgeward_topology::NodeId;

use super::allowance::Allowance;
use super::answers::{self, Asked};
use super::arrival::Arrival;
use super::connection::Connection;
use super::denials::Denials;
use super::issuing::{self, Terms};
use super::keyspaces::{Keyspaces, check_id};
use super::player::{self, Cost, Haste, Piece, Player};
use super::quota::{Pool, Room};
use super::subscriptions::Subscriptions;
use super::token::Token;
use super::{feeds, request_ids, requests};
use crate::handle::{RESPONSE_GRACE, payload};
use crate::{NodeHandle, Trace};

const STARTING_TIME: Duration = Duration::from_secs(3);

pub(super) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds how long a request can hold its room.
pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct Caller {
    pub(super) handle: NodeHandle,
    pub(super) denials: Arc<Denials>,
    subscriptions: Arc<Subscriptions>,
    pub(super) connection: Arc<Connection>,
    identity: Identity,
    origin: NodeId,
    /// When it was opened. No token is newer than that, whatever it says.
    began: Arrival,
    /// Whether its reads have no say in where partitions are led.
    is_observer: bool,
    /// Where the time went of the first request that was served by itself.
    spans: OnceLock<Vec<Span>>,
    /// What that request was.
    asked: OnceLock<Asked>,
}

pub(super) enum Identity {
    /// Another node, which gathers an overview or a status, or renews its certificate.
    Node,
    /// The holder of a token that covers whole keyspaces and has no rate.
    Server(Arc<Token>),
    Player(Player),
}

/// What must be remembered of a request until the node answers it.
#[derive(Clone)]
pub(super) struct Admitted {
    asked: Asked,
    room: Room,
    /// The name that it is issued, once [`Caller::send`] knows it, if it asks for one.
    issued: Option<Arc<OnceLock<Bytes>>>,
    /// The group whose feed it polls, or zero.
    group: GroupId,
    /// For a watch, see [`Caller::arrival`].
    pub(super) arrival: Arrival,
    pub(super) haste: Haste,
}

impl Caller {
    pub(super) fn new(
        handle: NodeHandle,
        denials: Arc<Denials>,
        subscriptions: Arc<Subscriptions>,
        connection: Arc<Connection>,
        identity: Identity,
        site: Option<&str>,
        is_observer: bool,
    ) -> Result<Self, Error> {
        let (catalog, origin) = (handle.catalog(), handle.me());
        let mut caller = Self {
            began: Arrival::now(&handle),
            handle,
            denials,
            subscriptions,
            connection,
            identity,
            origin,
            is_observer,
            spans: OnceLock::new(),
            asked: OnceLock::new(),
        };
        if let Some(name) = site {
            let site = catalog.topology.site_named(name).ok_or_else(|| {
                Error::new(Reason::NoSuchSite, format!("there is no site named {name:.64}"))
            })?;
            if !site.nodes.contains(&origin) {
                caller.origin = site.nodes.first().copied().unwrap_or(origin);
            }
        }
        Ok(caller)
    }

    /// The one that the gate attached, if its token is still good. A handler has no other way to the
    /// node, and calls this with the whole message in hand, which may be long after the headers came.
    pub(super) fn of<T>(request: &tonic::Request<T>) -> Result<Arc<Self>, Error> {
        let caller = Self::provisional(request)?;
        caller.check_token(&caller.handle.catalog())?;
        Ok(caller)
    }

    /// Like [`Self::of`], but gives a starting node some time, since no SDK repeats an operator's call.
    /// Also gives what is left of the call's timeout.
    pub(super) async fn once_started<T>(
        request: &tonic::Request<T>,
    ) -> Result<(Arc<Self>, Duration), Error> {
        let (caller, timeout) = (Self::provisional(request)?, super::data::timeout(request));
        let began = tokio::time::Instant::now();
        tokio::time::timeout(STARTING_TIME.min(timeout), caller.handle.until_caught_up())
            .await
            .ok();
        Ok((Self::of(request)?, timeout.saturating_sub(began.elapsed())))
    }

    /// Like [`Self::of`], but does not wait for the node to have its catalog. It is only for what a
    /// starting node must tell, and for a stream, whose calls are judged as they come.
    pub(super) fn provisional<T>(request: &tonic::Request<T>) -> Result<Arc<Self>, Error> {
        let caller: &Arc<Self> = request.extensions().get().expect("it is behind the gate");
        caller.check_not_ended(&caller.handle.catalog())?;
        Ok(caller.clone())
    }

    pub(super) fn identity(&self) -> &Identity {
        &self.identity
    }

    pub(super) fn subscriptions(&self) -> &Arc<Subscriptions> {
        &self.subscriptions
    }

    /// A watch does not give it what was erased before this, when its token was made.
    /// Admins could read that from a feed or a backup.
    fn arrival(&self, address: &Address) -> Arrival {
        let is_admin = self.check_keyspace(Access::Admin, Some(address.keyspace())).is_ok();
        self.token()
            .filter(|_| !is_admin)
            .map_or_else(Arrival::default, |it| self.began.with_token(it.claims().issued_ms()))
    }

    /// Connections take turns in the node's admission queue, and each is known by its address.
    pub(super) fn client(&self) -> Client {
        Client(Arc::as_ptr(&self.connection).addr() as u64)
    }

    /// Only players have one.
    pub(super) fn allowance(&self) -> Option<&Allowance> {
        self.player().map(Player::allowance)
    }

    pub(super) fn player(&self) -> Option<&Player> {
        if let Identity::Player(player) = &self.identity { Some(player) } else { None }
    }

    fn token(&self) -> Option<&Token> {
        match &self.identity {
            Identity::Node => None,
            Identity::Server(token) => Some(token),
            Identity::Player(player) => Some(player.token()),
        }
    }

    /// Whether the caller may act, or be told something, now. `catalog` is the node's. Whatever has
    /// waited since the last check must repeat it.
    pub(super) fn check_token(&self, catalog: &Catalog) -> Result<(), Error> {
        self.check_not_ended(catalog)?;
        if self.token().is_some() && !self.handle.is_caught_up(catalog) {
            let message = "this node is starting, and cannot tell a revoked token yet: try another";
            return Err(Error::new(Reason::NotServing, message));
        }
        Ok(())
    }

    /// Whether `catalog` and the time show no end to the caller's token or certificate.
    pub(super) fn check_not_ended(&self, catalog: &Catalog) -> Result<(), Error> {
        match self.token() {
            Some(token) => token.check(&self.handle, catalog),
            None if self.connection.may_be_node(catalog) => Ok(()),
            None => Err(Error::new(Reason::BadToken, "the certificate's node has been removed")),
        }
    }

    /// Checks for `access` in one keyspace, whichever edition, or in all. A player may have it for only a part.
    pub(super) fn check_keyspace(
        &self,
        access: Access,
        keyspace: Option<&str>,
    ) -> Result<(), Error> {
        match self.token() {
            Some(token) => token.claims().scope().check_keyspace(access, keyspace.map(public_name)),
            // A node's answers are filtered by the node that asked, for each of its viewers.
            None if access == Access::Read => Ok(()),
            None => Err(Error::new(Reason::Forbidden, "a node may only read")),
        }
    }

    /// Checks for admin access, and logs the attempt either way.
    pub(super) fn admin(&self, keyspace: Option<&str>, action: &str) -> Result<&Token, Error> {
        let Identity::Server(token) = &self.identity else {
            return Err(Error::new(Reason::Forbidden, "this needs a token with admin access"));
        };
        let allowed = self.check_keyspace(Access::Admin, keyspace);
        token.log_admin_request(self.connection.remote, allowed.is_ok(), action);
        allowed.map(|()| &**token)
    }

    /// Checks a request, and takes room for it. [`Self::finish`] or [`Self::forget`] must follow.
    pub(super) fn admit(
        &self,
        mut request: call::Request,
        timeout_ms: u32,
        keyspaces: &mut Keyspaces,
        catalog: &Catalog,
    ) -> Result<(Admitted, Request), Error> {
        super::timers::lower(&mut request, self.token(), &self.handle, catalog)?;
        let mut group = 0;
        let (asked, mut request, issues) = match request {
            call::Request::Feed(call) => {
                feeds::check_access(&call, self.token())?;
                let poll = feeds::request(&call, timeout_ms, catalog)?;
                group = poll.0;
                (Asked::Question, poll.1, false)
            }
            call::Request::Trade(trade) => {
                self.check_trade(trade, timeout_ms, keyspaces, catalog)?
            }
            request => self.check((request, Piece::First), timeout_ms, keyspaces, catalog)?,
        };
        let haste = self.allowance().map_or(Ok(Haste::None), |it| Haste::of(&mut request, it))?;
        let watches = if self.player().is_some() { Pool::PlayersWatches } else { Pool::Watches };
        let pool = if request.operation.is_long_poll() { watches } else { Pool::Calls };
        let arrival =
            if pool == Pool::Calls { Arrival::default() } else { self.arrival(&request.address) };
        let room = self.connection.quota.take(pool, payload(&request));
        let room = room.inspect_err(|_| _ = self.handle.metrics().shed_requests.inc())?;
        Ok((
            Admitted { asked, room, issued: issues.then(Arc::default), group, arrival, haste },
            request,
        ))
    }

    /// Says who has sent a request.
    #[inline]
    pub(super) fn sign(&self, request: &mut Request, catalog: &Catalog) {
        if let Some(token) = self.token() {
            request.name_author(token.claims().subject(), catalog);
            request_ids::assign(&mut request.operation, token);
        }
    }

    /// Each part is checked and charged for like a transaction by itself.
    #[cold]
    fn check_trade(
        &self,
        mut call: TradeRequest,
        timeout_ms: u32,
        keyspaces: &mut Keyspaces,
        catalog: &Catalog,
    ) -> Result<(Asked, Request, bool), Error> {
        if !(1..=MAX_TRADE_PARTS).contains(&call.parts.len()) {
            return Err(answers::rejection(&Rejection::BadParts { limit: MAX_TRADE_PARTS as u64 }));
        }
        if call.parts.iter().any(|it| !it.request_id.is_empty()) {
            return Err(Error::new(
                Reason::Malformed,
                "give the request ID to the trade, and none to its parts",
            ));
        }
        let check = |(number, part)| {
            let piece = if number == 0 { Piece::First } else { Piece::Later };
            Ok(self
                .check((call::Request::Transact(part), piece), timeout_ms, keyspaces, catalog)?
                .1)
        };
        let parts: Vec<Request> =
            call.parts.drain(..).enumerate().map(check).collect::<Result<_, Error>>()?;
        let published = parts.iter().map(|it| catalog.published_ms(it.address.keyspace()));
        let published_ms = published.max().unwrap_or(0);
        let now_ms = || edition::time_for_id(published_ms, self.handle.unix_ms());
        let operation = requests::operation(call::Request::Trade(call), now_ms)?;
        if let (Some(_), Operation::Trade(trade)) = (self.player(), &operation) {
            player::check_id(trade.id, &self.handle)?;
        }
        let (asked, mut request) =
            (Asked::of(&operation), Request { operation, ..parts[0].clone() });
        for Request { address, origin, operation, .. } in parts {
            if let (Operation::Trade(trade), Operation::Write { body, .. }) =
                (&mut request.operation, operation)
            {
                trade.parts.push(TradePart::new(address, origin, body));
            }
        }
        self.sign(&mut request, catalog);
        if let Operation::Trade(trade) = &mut request.operation
            && self.is_observer
            && trade.only_reads()
        {
            trade.parts.iter_mut().for_each(|it| it.origin = NodeId::NOBODY);
        }
        check_id(published_ms, asked, &request.operation, &self.handle)?;
        Ok((asked, request, false))
    }

    /// Also returns whether it asks for an issued name.
    #[inline]
    fn check(
        &self,
        (request, piece): (call::Request, Piece),
        timeout_ms: u32,
        keyspaces: &mut Keyspaces,
        catalog: &Catalog,
    ) -> Result<(Asked, Request, bool), Error> {
        let (keyspace, partition) = request.address();
        self.check_keyspace(request.access(), Some(keyspace))?;
        let role = self.player().map(|player| player.check(&request)).transpose()?;
        super::tickets::check(&request, catalog.level)?;
        let role = role.map(|role| (role, Cost::of(&request)));
        let (name, terms) = match &request {
            call::Request::IssuePartition(call) => {
                (partition.clone(), Some(Terms::of(call, &catalog.topology)?))
            }
            _ => (requests::partition_name(partition)?, None),
        };
        let check_admin = || self.check_keyspace(Access::Admin, Some(keyspace));
        let resolved = keyspaces.resolve(keyspace, catalog, check_admin)?;
        let address = Address::new(resolved.edition, name);
        let is_change = request.access() > Access::Read;
        let now_ms = || edition::time_for_id(resolved.published_ms, self.handle.unix_ms());
        let operation = requests::operation(request, now_ms)?;
        let asked = Asked::of(&operation);
        check_id(resolved.published_ms, asked, &operation, &self.handle)?;
        let origin = match asked {
            Asked::Question if self.is_observer || is_registry(address.name()) => NodeId::NOBODY,
            _ => self.origin,
        };
        let mut request = Request { address, origin, player: None, timeout_ms, operation };
        self.sign(&mut request, catalog);
        if let Some((player, role)) = self.player().zip(role) {
            player.confine(&mut request, role, piece, &self.handle)?;
        }
        match &terms {
            Some(terms) => terms.name(&mut request)?,
            None if is_change => issuing::check_change(&request)?,
            None => {}
        }
        Ok((asked, request, terms.is_some()))
    }

    /// Passes one admitted request to the node. A stream must use this if it [`Admitted::issues`].
    pub(super) fn send(
        &self,
        admitted: &Admitted,
        mut request: Request,
    ) -> impl Future<Output = (Response, Trace)> + use<> {
        let (handle, client, issued) =
            (self.handle.clone(), self.client(), admitted.issued.clone());
        async move {
            let Some(issued) = issued else {
                return handle.call_traced(client, request).await;
            };
            let ttl_ms = handle.catalog().result_ttl_ms(request.address.keyspace());
            let timely_from_ms = handle.unix_ms().saturating_sub(ttl_ms);
            let call = |it| handle.call_traced(client, it);
            let answer = issuing::send(&mut request, timely_from_ms, call).await;
            issued.get_or_init(|| request.address.name().clone());
            answer
        }
    }

    /// Like [`Self::send`]. A player's request has a task of its own, since one that hangs up must pay as well.
    async fn send_and_charge(&self, admitted: &Admitted, request: Request) -> (Response, Trace) {
        let (haste, patience) = (admitted.haste, admitted.patience(&request));
        let sending = self.send(admitted, request);
        let Some(allowance) = self.allowance().map(Allowance::apart) else { return sending.await };
        let charging = tokio::spawn(async move {
            let answer = sending.await;
            player::charge_reading(&allowance, haste, &answer.0);
            answer
        });
        let answer = match haste {
            Haste::Outlasted(_) => tokio::time::timeout(patience, charging).await.ok(),
            Haste::None | Haste::Step => Some(charging.await),
        };
        answer
            .and_then(Result::ok)
            .unwrap_or_else(|| (Response::of(Err(Failure::TimedOut)), Trace::default()))
    }

    /// Responses that are finished together share one check of the `token`.
    pub(super) fn finish(
        &self,
        admitted: &Admitted,
        response: Response,
        token: &OnceCell<Result<(), Error>>,
        catalog: &Catalog,
    ) -> reply::Response {
        self.forget(admitted);
        self.reply(admitted, response, token, catalog)
    }

    /// Like [`Self::finish`], but the request keeps its room.
    #[inline]
    pub(super) fn reply(
        &self,
        admitted: &Admitted,
        mut response: Response,
        token: &OnceCell<Result<(), Error>>,
        catalog: &Catalog,
    ) -> reply::Response {
        // A request can wait for long, and must not bring news from after a revocation. A change has
        // been made by now, and its caller is told so, unless that would show what keys hold.
        if (!admitted.changes_things() || answers::shows_values(&response))
            && let Err(error) = token.get_or_init(|| self.check_token(catalog))
        {
            return reply::Response::Error(answers::withheld(admitted.asked, error.clone()));
        }
        if let Ok(Answer::Changes(told)) = &mut response.result
            && told.take_erasure().is_some_and(|it| admitted.arrival.is_after(it))
        {
            let message = "the partition was deleted before this token was made: take a snapshot";
            return reply::Response::Error(Error::new(Reason::ChangesGone, message));
        }
        let is_hidden = |name: &String| self.check_keyspace(Access::Read, Some(name)).is_err();
        if answers::other_keyspaces(&response).iter().any(is_hidden) {
            let message = "this trade has results from a keyspace that the token may not read";
            return reply::Response::Error(Error::new(Reason::Forbidden, message));
        }
        if matches!(admitted.asked, Asked::Write(_))
            && response.result == Err(Failure::NoSuchPartition)
        {
            let message =
                "the partition does not exist, and edit access by a prefix cannot create it";
            return reply::Response::Error(Error::new(Reason::NoSuchPartition, message));
        }
        if let (Asked::Write(id), Err(failure @ Failure::NoSuchKeyspace(_))) =
            (admitted.asked, &response.result)
            && self.may_precede_drop(id, catalog)
        {
            return reply::Response::Error(may_have_applied(answers::failure(failure), id));
        }
        if let Ok(Answer::Fed(batch)) = response.result {
            let may_read = |name: &str| self.check_keyspace(Access::Read, Some(name)).is_ok();
            let most_bytes = edgeward_node::feed::reply_bytes(&catalog.feeds, admitted.group);
            let batch =
                feeds::response((admitted.group, *batch), (response.leader, most_bytes), may_read);
            return batch.map_or_else(reply::Response::Error, reply::Response::Feed);
        }
        let reply = answers::reply(admitted.asked, response, &catalog.topology);
        match admitted.issued.as_ref().and_then(|it| it.get()) {
            Some(name) => issuing::reply(name, reply),
            None => reply,
        }
    }

    /// A drop ends only once every ID that applied in its keyspace is past, and its end changes the catalog.
    #[cold]
    fn may_precede_drop(&self, id: RequestId, catalog: &Catalog) -> bool {
        let age_ms = self.handle.catalog_age(catalog.version).unwrap_or_default().as_millis();
        id.issued_ms() + (age_ms as u64) < self.handle.unix_ms()
    }

    pub(super) fn forget(&self, admitted: &Admitted) {
        self.connection.quota.give_back(admitted.room);
    }

    /// What is said in place of an answer for which there is no room. The request may have changed things.
    pub(super) fn withheld(&self, mut why: Error) -> Error {
        match self.asked.get() {
            Some(asked @ (Asked::Question | Asked::Write(_))) => answers::withheld(*asked, why),
            Some(Asked::Placement) | None => {
                why.set_fate(edgeward_api::Fate::Unknown);
                why
            }
        }
    }

    /// Empty unless [`Self::call`] has had an answer from the node.
    pub(super) fn spans(&self) -> &[Span] {
        self.spans.get().map_or(&[], Vec::as_slice)
    }

    /// Whether this node knows no edition for one of the names. A later catalog may bind it to any.
    fn lacks_keyspace(&self, request: &call::Request) -> bool {
        let catalog = self.handle.catalog();
        let lacks = |name| !catalog.keyspaces.contains_key(&catalog.resolve(name));
        match request {
            call::Request::Trade(trade) => trade.parts.iter().any(|it| lacks(&it.keyspace)),
            request => lacks(request.address().0),
        }
    }

    /// Serves one request by itself.
    pub(super) async fn call<T>(
        &self,
        request: call::Request,
        timeout: Duration,
    ) -> Result<T, Error>
    where
        T: TryFrom<reply::Response, Error = Error>,
    {
        let arrived_us = now_us();
        let admitted = self.admit_alone(request, timeout).await?;
        self.serve_alone(admitted, arrived_us).await
    }

    /// The first half of [`Self::call`]. As after [`Self::admit`], the request has its room.
    pub(super) async fn admit_alone(
        &self,
        request: call::Request,
        timeout: Duration,
    ) -> Result<(Admitted, Request), Error> {
        let arrived_us = now_us();
        let left =
            move || timeout.saturating_sub(Duration::from_millis((now_us() - arrived_us) / 1000));
        if self.lacks_keyspace(&request) {
            self.denials.catch_up(timeout).await;
        }
        let admit = move || {
            let timeout_ms = time_left_ms(left(), self.handle.lateness());
            self.admit(
                request.clone(),
                timeout_ms,
                &mut Keyspaces::default(),
                &self.handle.catalog(),
            )
        };
        self.denials.judge(timeout, admit).await
    }

    pub(super) async fn serve_alone<T>(
        &self,
        (admitted, request): (Admitted, Request),
        arrived_us: u64,
    ) -> Result<T, Error>
    where
        T: TryFrom<reply::Response, Error = Error>,
    {
        // The client may hang up, which drops this future.
        let guard = scopeguard::guard(admitted, |admitted| self.forget(&admitted));
        let (response, trace) = self.send_and_charge(&guard, request).await;
        self.spans.get_or_init(|| trace.spans(arrived_us, now_us()));
        self.asked.get_or_init(|| guard.asked);
        let admitted = scopeguard::ScopeGuard::into_inner(guard);
        self.finish(&admitted, response, &OnceCell::new(), &self.handle.catalog()).try_into()
    }
}

/// What the node is given of a call's timeout.
pub(super) fn time_left_ms(timeout: Duration, lateness: Lateness) -> u32 {
    lateness.time_left_ms(timeout.min(MAX_TIMEOUT).as_millis() as u32)
}

fn may_have_applied(error: Error, id: RequestId) -> Error {
    let request_id = edgeward_api::RequestId(id.0).to_string();
    Error { fate: edgeward_api::Fate::Unknown.into(), request_id, ..error }
}

impl Admitted {
    /// Whether it asks for an issued name, which may take more than one request to the node.
    pub(super) fn issues(&self) -> bool {
        self.issued.is_some()
    }

    /// How long its client may wait for the node's answer.
    pub(super) fn patience(&self, request: &Request) -> Duration {
        match self.haste {
            Haste::Outlasted(timeout_ms) => Duration::from_millis(timeout_ms.into()),
            Haste::None | Haste::Step => {
                Duration::from_millis(request.timeout_ms.into()) + RESPONSE_GRACE
            }
        }
    }

    /// What to say when the node has said nothing in time, and may yet act on it.
    pub(super) fn time_out(&self) -> Error {
        answers::error(self.asked, &Failure::TimedOut)
    }

    /// What to say in place of an answer that cannot be given.
    pub(super) fn withhold(&self, why: Error) -> Error {
        answers::withheld(self.asked, why)
    }

    /// Whether the node may have changed something for it.
    pub(super) fn changes_things(&self) -> bool {
        !matches!(self.asked, Asked::Question)
    }
}
