//! What is known of one client's connection.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use edgeward_api::{Access, Error, Reason};
use edgeward_node::Catalog;
use edgeward_topology::NodeId;
use futures_util::future::AbortHandle;
use tokio::sync::Semaphore;

use super::allowance::{Allowance, Held, Resource};
use super::backlog::Backlog;
use super::calls;
use super::inflow::Inflow;
use super::intake::Intake;
use super::places::{Place, Places, Rank};
use super::quota::Quota;
use super::token::Token;
use crate::NodeHandle;
use crate::doors::Home;
use crate::listener::ACCEPTS_PER_TURN;
use crate::unauthenticated::Permit;

/// A connection is closed between one and two of these after its token has ended.
/// Until then its calls are refused, so that the client learns why.
const TOKEN_CHECK_PERIOD: Duration = Duration::from_secs(5);
/// See [`Connection::in_turn`].
const REQUESTS_PER_TURN: usize = 8;
/// A client's token comes with its first request, or in a browser with the one after the preflight.
const OPENING_REQUESTS: usize = 2;
/// Twice what new connections can bring, so their line does not grow however many arrive.
const OPENING_REQUESTS_PER_TURN: usize = 2 * OPENING_REQUESTS * ACCEPTS_PER_TURN as usize;

/// What the requests of one connection share.
pub(super) struct Connection {
    pub(super) remote: SocketAddr,
    pub(super) quota: Quota,
    pub(super) backlog: Arc<Backlog>,
    pub(super) inflow: Arc<Inflow>,
    pub(super) intake: Arc<Intake>,
    pub(super) home: Home,
    is_websocket: AtomicBool,
    state: Mutex<State>,
    node_proof: Option<NodeProof>,
    /// The last token that was verified here, with the hash of its text.
    verified: Mutex<Option<(blake3::Hash, Arc<Token>)>>,
    leases: Mutex<Vec<Lease>>,
    turns: Semaphore,
    /// One request at a time waits for the turns that all connections share. This counts those that have.
    place_in_line: tokio::sync::Mutex<usize>,
}

/// Why a connection is taken for a node's.
#[derive(Clone, Copy)]
pub(super) enum NodeProof {
    /// The cluster has no TLS.
    TrustedNetwork,
    Certificate(NodeId),
}

/// What a request was admitted with.
#[derive(Clone, Copy)]
pub(super) enum Shown<'a> {
    Certificate,
    ServerToken(&'a Arc<Token>),
    PlayerToken(&'a Arc<Token>, &'a Allowance),
}

/// One request's part of its player's allowance, and the token that it was taken with.
#[derive(Clone)]
struct Lease {
    token: Arc<Token>,
    call: Option<AbortHandle>,
    open: Weak<Held>,
    spending: Weak<()>,
}

impl Lease {
    fn holds_anything(&self) -> bool {
        self.spending.strong_count() > 0
    }
}

enum State {
    Unauthenticated(Permit),
    Authenticated { _place: Place, holder: Holder },
    Closed,
}

/// Whose connection it is. A proxy's passes from one user to the next, or has many at once.
enum Holder {
    Node,
    Users {
        /// The newest token, after the older ones of servers that open requests may still be using.
        tokens: Vec<Arc<Token>>,
        /// The player among whose connections it counts.
        player: Option<(Arc<Token>, Held)>,
    },
}

impl Holder {
    fn pass_to(&mut self, shown: Shown) -> Result<(), Error> {
        let (
            Self::Users { tokens, player },
            Shown::ServerToken(token) | Shown::PlayerToken(token, _),
        ) = (self, shown)
        else {
            return Ok(());
        };
        if let Shown::PlayerToken(_, allowance) = shown
            && !player.as_ref().is_some_and(|(last, _)| Arc::ptr_eq(last, token))
        {
            match allowance.hold(Resource::Connection) {
                Ok(held) => *player = Some((token.clone(), held)),
                Err(error) if player.is_none() => return Err(error),
                Err(_) => {}
            }
        }
        if !tokens.last().is_some_and(|last| Arc::ptr_eq(last, token)) {
            tokens.retain(|it| is_servers(it) && is_in_use(it) && !Arc::ptr_eq(it, token));
            tokens.push(token.clone());
        }
        Ok(())
    }
}

fn is_servers(token: &Token) -> bool {
    token.rate().is_none()
}

fn is_in_use(token: &Arc<Token>) -> bool {
    Arc::strong_count(token) > 1
}

/// See [`Connection::in_turn`].
pub(super) struct SharedTurns {
    opening: Semaphore,
    later: Semaphore,
}

impl Default for SharedTurns {
    fn default() -> Self {
        let [opening, later] = [OPENING_REQUESTS_PER_TURN, REQUESTS_PER_TURN].map(Semaphore::new);
        Self { opening, later }
    }
}

impl Connection {
    pub(super) fn new(
        permit: Permit,
        node_proof: Option<NodeProof>,
        quota: Quota,
        backlog: Arc<Backlog>,
        inflow: Arc<Inflow>,
        intake: Arc<Intake>,
        home: Home,
    ) -> Self {
        let (remote, state) = (permit.remote(), Mutex::new(State::Unauthenticated(permit)));
        Self {
            remote,
            quota,
            backlog,
            inflow,
            intake,
            home,
            is_websocket: false.into(),
            state,
            node_proof,
            verified: Mutex::default(),
            leases: Mutex::default(),
            turns: Semaphore::new(REQUESTS_PER_TURN),
            place_in_line: tokio::sync::Mutex::new(0),
        }
    }

    pub(super) fn become_websocket(&self) {
        self.is_websocket.store(true, Relaxed);
    }

    /// A certificate is shown once, and its node may have been removed since.
    pub(super) fn may_be_node(&self, catalog: &Catalog) -> bool {
        self.node_proof.is_some_and(|proof| match proof {
            NodeProof::TrustedNetwork => true,
            NodeProof::Certificate(node) => !catalog.topology.is_removed(node),
        })
    }

    /// A signature takes longer to verify than a request to serve, and a connection's requests
    /// usually carry the same token. The caller must still check that the token has not ended.
    pub(super) fn verify_once(
        &self,
        text: &str,
        verify: impl FnOnce() -> Result<Token, Error>,
    ) -> Result<Arc<Token>, Error> {
        // Hashes compare in constant time, and a proxy's connection carries many people's tokens.
        let hash = blake3::hash(text.as_bytes());
        let mut verified = self.verified.lock().expect("no holder panics");
        match &*verified {
            Some((last, token)) if *last == hash => Ok(token.clone()),
            _ => Ok(verified.insert((hash, Arc::new(verify()?))).1.clone()),
        }
    }

    /// Notes that a request had a valid token. If the node has no place for the connection, it
    /// stays unauthenticated, and its deadline still applies. If that token is a player's, the
    /// connection counts against the player's allowance too.
    pub(super) fn authenticate(&self, places: &Places, shown: Shown) -> Result<(), Error> {
        let is_player = matches!(shown, Shown::PlayerToken(..));
        let mut state = self.state.lock().expect("no holder panics");
        match &mut *state {
            State::Unauthenticated(permit) => {
                let mut holder = match shown {
                    Shown::Certificate => Holder::Node,
                    _ => Holder::Users { tokens: Vec::new(), player: None },
                };
                holder.pass_to(shown)?;
                let _place = places.take(self.rank(shown), self.remote)?;
                if !is_player {
                    self.home.move_in();
                }
                permit.release_for_token();
                self.intake.authenticate(!is_player);
                *state = State::Authenticated { _place, holder };
            }
            State::Authenticated { holder, .. } => holder.pass_to(shown)?,
            State::Closed => {}
        }
        // Its shares are those of its newest token, which is the one that keeps it open.
        self.quota.set_players(is_player);
        self.backlog.set_players(is_player);
        self.intake.set_trusted(!is_player);
        Ok(())
    }

    fn rank(&self, shown: Shown) -> Rank {
        let is_admin = |it: &Token| it.claims().scope().check_keyspace(Access::Admin, None).is_ok();
        match shown {
            Shown::PlayerToken(..) => {
                Rank::Player { is_websocket: self.is_websocket.load(Relaxed) }
            }
            Shown::ServerToken(token) if !is_admin(token) => Rank::Server,
            Shown::ServerToken(_) | Shown::Certificate => Rank::Operator,
        }
    }

    /// Runs the handler of one request. Anybody can send a thousand requests at once that each cost
    /// a signature check or a page of metrics, and the node's own work would wait for all of them.
    /// So unless the connection is a server's or a node's, only a few start in each round of the
    /// scheduler. A request that comes alone does not wait.
    ///
    /// Many connections could add up to as much. So those of strangers, and all scrapes, share one
    /// connection's worth of turns. Every client is a stranger at first, and must not wait behind
    /// those that have stayed so. A connection's opening requests therefore have a line of their own.
    pub(super) async fn in_turn<T>(
        &self,
        handler: impl Future<Output = T>,
        shared: &SharedTurns,
        is_scrape: bool,
    ) -> T {
        let must_share = || {
            let state = self.state.lock().expect("no holder panics");
            is_scrape || !matches!(*state, State::Authenticated { .. })
        };
        let place = if must_share() { Some(self.place_in_line.lock().await) } else { None };
        // The request before this one may have shown a token.
        let turn = match place.filter(|_| must_share()) {
            Some(mut place) => {
                *place += 1;
                let is_opening = *place <= OPENING_REQUESTS && !is_scrape;
                let line = if is_opening { &shared.opening } else { &shared.later };
                (Some(place), line.acquire().await)
            }
            None if self.intake.is_trusted() => return handler.await,
            None => (None, self.turns.acquire().await),
        };
        let end_turn = async move {
            tokio::task::yield_now().await;
            drop(turn);
        };
        tokio::join!(handler, end_turn).0
    }

    /// Counts a request against its player's allowance, until the result is dropped.
    pub(super) fn lease(
        &self,
        token: &Arc<Token>,
        allowance: &Allowance,
    ) -> Result<Arc<Held>, Error> {
        let held = Arc::new(allowance.hold(Resource::Request)?);
        let (open, spending) = (Arc::downgrade(&held), allowance.spending());
        self.leases().push(Lease { token: token.clone(), call: calls::current(), open, spending });
        Ok(held)
    }

    fn leases(&self) -> MutexGuard<'_, Vec<Lease>> {
        let mut leases = self.leases.lock().expect("no holder panics");
        leases.retain(Lease::holds_anything);
        leases
    }

    /// Takes back what ended tokens hold, or a stolen one could keep the allowance of its subject, and
    /// the node's places, for ever. Resolves once that needs the connection to be closed: no good
    /// token is using it, or a request cannot be cut off alone. HTTP/2 keeps a reply that it was given whole.
    pub(super) async fn outlived_token(&self, handle: &NodeHandle) {
        let mut cut_off = Vec::new();
        loop {
            let was_unused = self.has_no_user(handle);
            let mut ended = self.leases().clone();
            ended.retain(|lease| has_ended(&lease.token, handle));
            tokio::time::sleep(TOKEN_CHECK_PERIOD).await;
            if was_unused && self.has_no_user(handle) || cut_off.iter().any(Lease::holds_anything) {
                return;
            }
            for lease in ended.iter().filter(|it| it.holds_anything()) {
                let Some(call) = &lease.call else { return };
                call.abort();
            }
            cut_off = ended;
        }
    }

    /// It also stops counting the connection against a player whose token has ended.
    fn has_no_user(&self, handle: &NodeHandle) -> bool {
        match &mut *self.state.lock().expect("no holder panics") {
            State::Authenticated { holder: Holder::Users { tokens, player }, .. } => {
                player.take_if(|(token, _)| has_ended(token, handle));
                let used = tokens.iter().filter(|it| is_in_use(it)).chain(tokens.last());
                // A player keeps it only by what counts against its allowance.
                let leases = self.leases();
                let open = leases.iter().filter(|it| it.open.strong_count() > 0);
                let mut users = used.filter(|it| is_servers(it)).chain(open.map(|it| &it.token));
                player.is_none() && users.all(|token| has_ended(token, handle))
            }
            State::Authenticated { holder: Holder::Node, .. } => {
                !self.may_be_node(&handle.catalog())
            }
            _ => false,
        }
    }

    /// Gives the place up when the socket closes, although unanswered requests outlive it.
    pub(super) fn close(&self) {
        *self.state.lock().expect("no holder panics") = State::Closed;
        self.intake.close();
    }
}

fn has_ended(token: &Token, handle: &NodeHandle) -> bool {
    // `NotServing` says only that this node cannot trust its clock yet, or has yet to sync a revocation.
    token.check(handle, &handle.catalog()).is_err_and(|error| error.reason() != Reason::NotServing)
}
