//! A client whose token has been verified, and the way from its requests to the node's.

use std::sync::Arc;
use std::time::Duration;

use edgeward_api::{Access, Error, Reason, call, reply};
use edgeward_node::{Address, Catalog, Failure, Request, Response};
use edgeward_topology::NodeId;

use super::answers::{self, Asked};
use super::connection::Connection;
use super::quota::{Pool, Room};
use super::{Grant, requests};
use crate::NodeHandle;
use crate::handle::payload;

pub(super) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds how long a request can hold its room.
const MAX_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_CACHED_KEYSPACES: usize = 8;

pub(super) struct Caller {
    pub(super) handle: NodeHandle,
    pub(super) connection: Arc<Connection>,
    pub(super) grant: Grant,
    revocation: String,
    origin: NodeId,
}

/// What must be remembered of a request until the node answers it.
#[derive(Clone, Copy)]
pub(super) struct Admitted {
    asked: Asked,
    room: Room,
}

/// Keyspace names that have been checked, kept so that a stream's requests can share them.
#[derive(Default)]
pub(super) struct Keyspaces(Vec<Arc<str>>);

impl Caller {
    pub(super) fn new(
        handle: NodeHandle,
        connection: Arc<Connection>,
        grant: Grant,
        site: Option<&str>,
    ) -> Result<Self, Error> {
        let (catalog, origin, revocation) = (handle.catalog(), handle.me(), grant.revocation());
        let mut caller = Self { handle, connection, grant, revocation, origin };
        caller.check_token(&catalog)?;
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

    /// The one that the gate attached.
    pub(super) fn of<T>(request: &tonic::Request<T>) -> Arc<Self> {
        request.extensions().get().cloned().expect("every service is behind the gate")
    }

    /// Streams and watches outlive the gate's check, so they repeat it.
    pub(super) fn check_token(&self, catalog: &Catalog) -> Result<(), Error> {
        // Read first, so that a time which is agreed in between is not mistaken for the one used.
        let is_agreed = self.handle.has_agreed_time();
        match self.grant.check(self.handle.unix_ms(), catalog, &self.revocation) {
            // That error is final, which one machine's clock is not enough for.
            Err(error) if error.reason() == Reason::TokenExpired && !is_agreed => Err(Error::new(
                Reason::NotServing,
                "the token has expired by this node's clock, which other zones have yet to confirm",
            )),
            checked => checked,
        }
    }

    /// Checks for admin access, and logs the attempt either way.
    pub(super) fn admin(&self, keyspace: Option<&str>, action: &str) -> Result<(), Error> {
        let allowed = self.grant.allows(Access::Admin, keyspace);
        let (subject, token, remote) =
            (self.grant.subject(), self.grant.id(), self.connection.remote);
        tracing::info!(subject, token, %remote, allowed = allowed.is_ok(), action, "admin request");
        allowed
    }

    /// Checks a request, and takes room for it. [`Self::finish`] or [`Self::forget`] must follow.
    pub(super) fn admit(
        &self,
        request: call::Request,
        timeout: Duration,
        keyspaces: &mut Keyspaces,
    ) -> Result<(Admitted, Request), Error> {
        let (keyspace, partition) = request.address();
        self.grant.allows(request.access(), Some(keyspace))?;
        let address =
            Address::new(keyspaces.check(keyspace)?, requests::partition_name(partition)?);
        let pool =
            if matches!(request, call::Request::Watch(_)) { Pool::Watches } else { Pool::Calls };
        let operation = requests::operation(request, || self.handle.unix_ms())?;
        let asked = Asked::of(&operation);
        let timeout_ms = timeout.min(MAX_TIMEOUT).as_millis() as u32;
        let request = Request { address, origin: self.origin, timeout_ms, operation };
        let room = self.connection.quota.take(pool, payload(&request))?;
        Ok((Admitted { asked, room }, request))
    }

    pub(super) fn finish(
        &self,
        admitted: Admitted,
        response: Response,
        catalog: &Catalog,
    ) -> reply::Response {
        self.forget(admitted);
        // A watch or a read can wait for long, and must not bring news from after a revocation. A
        // change has been made by now, and its caller has to be told so.
        if !admitted.changes_things()
            && let Err(error) = self.check_token(catalog)
        {
            return reply::Response::Error(error);
        }
        answers::reply(admitted.asked, response, &catalog.topology)
    }

    pub(super) fn forget(&self, admitted: Admitted) {
        self.connection.quota.give_back(admitted.room);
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
        let (admitted, request) = self.admit(request, timeout, &mut Keyspaces::default())?;
        // The client may hang up, which drops this future.
        let guard = scopeguard::guard(admitted, |admitted| self.forget(admitted));
        let response = self.handle.call(request).await;
        let admitted = scopeguard::ScopeGuard::into_inner(guard);
        self.finish(admitted, response, &self.handle.catalog()).try_into()
    }
}

impl Admitted {
    /// What to say when the node has said nothing in time, and may yet act on it.
    pub(super) fn time_out(self) -> Error {
        answers::error(self.asked, &Failure::TimedOut)
    }

    /// Whether the node may have changed something for it.
    pub(super) fn changes_things(self) -> bool {
        !matches!(self.asked, Asked::Question)
    }
}

impl Keyspaces {
    fn check(&mut self, name: &str) -> Result<Arc<str>, Error> {
        if let Some(known) = self.0.iter().find(|known| ***known == *name) {
            return Ok(known.clone());
        }
        requests::check_keyspace_name(name)?;
        self.0.truncate(MAX_CACHED_KEYSPACES - 1);
        self.0.insert(0, name.into());
        Ok(self.0[0].clone())
    }
}
