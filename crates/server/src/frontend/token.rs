//! A token that has been verified against a trusted key, and the ways in which it can end.

use std::net::SocketAddr;

use edgeward_api::{Access, Error, Reason, SigningKey};
use edgeward_node::Catalog;
use edgeward_token::{Claims, PublicKey, Scope};

use super::keyring::Retirement;
use super::revocations::REVOKED;
use crate::NodeHandle;
use crate::handle::LOG_TIME_EVERY_MS;

/// The rate of a token with narrow rules that names none.
const DEFAULT_RATE: u32 = 100;
/// How far ahead of the cluster's clock a login service's may be.
const CLOCK_LEEWAY_MS: u64 = 60_000;
/// How far the time on a node's disk may lag behind the last by which the node judged a token.
const UNLOGGED_TIME_MS: u64 = LOG_TIME_EVERY_MS + 5000;

/// Invariant: `claims` were signed by `key`, and lie within its rules and its rate.
pub(super) struct Token {
    claims: Claims,
    key: SigningKey,
    key_scope: Scope,
    rate: Option<u32>,
    /// The name that its revocation would have among the catalog's extras.
    revocation: String,
    retirement: Retirement,
    subject_hash: u64,
}

impl Token {
    /// Makes the checks whose result cannot change. [`Self::check`] makes the others.
    pub(super) fn verify(text: &str, key: SigningKey, cluster: &str) -> Result<Self, Error> {
        let claims = Claims::verify(text, &PublicKey::from_pem(&key.public_key)?, cluster)?;
        let beyond = |what: String| {
            let message = format!("the token's {what} is more than key {} may grant", key.id);
            Err(Error::new(Reason::BadToken, message))
        };
        let key_scope = Scope::new(key.rules.clone())?;
        if let Some(index) = claims.scope().first_beyond(&key_scope) {
            return beyond(format!("rule {index}"));
        }
        // Such a key signs only players' tokens.
        if claims.grant().shares_request_ids && (key.max_rate > 0 || key_scope.is_narrow()) {
            return beyond("share in the servers' request IDs".into());
        }
        let rate = match (claims.grant().rate, key.max_rate) {
            (0, 0) => claims.scope().is_narrow().then_some(DEFAULT_RATE),
            (0, most) => Some(DEFAULT_RATE.min(most)),
            (rate, most) if most > 0 && rate > most => return beyond(format!("rate of {rate}")),
            (rate, _) => Some(rate),
        };
        let (revocation, retirement) = (format!("{REVOKED}{}", claims.id()), Retirement::of(&key));
        let hash = blake3::hash(claims.subject().as_bytes());
        let subject_hash = u64::from_be_bytes(hash.as_bytes().as_chunks().0[1]) | 1;
        Ok(Self { claims, key, key_scope, rate, revocation, retirement, subject_hash })
    }

    /// What partitions store for its subject. It is never zero.
    pub(super) fn subject_hash(&self) -> u64 {
        self.subject_hash
    }

    pub(super) fn claims(&self) -> &Claims {
        &self.claims
    }

    pub(super) fn key(&self) -> &SigningKey {
        &self.key
    }

    /// Whether its key could grant admin access to that keyspace, or to all.
    pub(super) fn is_signed_by_admin_of(&self, keyspace: Option<&str>) -> bool {
        self.key_scope.check_keyspace(Access::Admin, keyspace).is_ok()
    }

    /// Player tokens have a rate, and no other token has.
    pub(super) fn rate(&self) -> Option<u32> {
        self.rate
    }

    pub(super) fn log_admin_request(&self, remote: SocketAddr, allowed: bool, action: &str) {
        let (subject, token) = (self.claims.subject(), self.claims.id());
        tracing::info!(subject, token, key = self.key.id, %remote, allowed, action, "admin request");
    }

    /// Whether the token is good now, as far as `catalog` shows.
    pub(super) fn check(&self, handle: &NodeHandle, catalog: &Catalog) -> Result<(), Error> {
        // Read first, so that a time which is agreed in between is not mistaken for the one used.
        let is_agreed = handle.knows_time_of_day();
        let reached_ms = if is_agreed { None } else { handle.reached_ms() };
        let now_ms = handle.unix_ms().max(reached_ms.map_or(0, |it| it + UNLOGGED_TIME_MS));
        match self.check_at(now_ms, catalog) {
            // That error is final, which one machine's clock is not enough for.
            Err(error) if error.reason() == Reason::TokenExpired && !is_agreed => Err(Error::new(
                Reason::NotServing,
                "the token has expired by this node's clock, which other zones have yet to confirm",
            )),
            // Nor may a node call a token revoked that it could accept again after a crash.
            Err(error) if error.reason() == Reason::TokenRevoked && !self.stays_revoked(handle) => {
                let message = "the token is being revoked, which this node has yet to save";
                Err(Error::new(Reason::NotServing, message))
            }
            checked => checked,
        }
    }

    fn stays_revoked(&self, handle: &NodeHandle) -> bool {
        let synced = handle.watch_synced_catalog();
        let catalog = synced.borrow();
        catalog.extras.contains_key(&self.revocation)
            || self.retirement.time_ms(&catalog) == Some(0)
    }

    /// Every verdict that depends on the clock is `TokenExpired`.
    fn check_at(&self, now_ms: u64, catalog: &Catalog) -> Result<(), Error> {
        let (expires_at_ms, max_ttl_ms) = (self.claims.expires_at_ms(), self.key.max_ttl_ms);
        let (signer_ms, retires_at_ms) =
            (now_ms + CLOCK_LEEWAY_MS, self.retirement.time_ms(catalog));
        let (reason, what) = if catalog.extras.contains_key(&self.revocation) {
            (Reason::TokenRevoked, "has been revoked")
        } else if retires_at_ms == Some(0) {
            (Reason::TokenRevoked, "was signed by a key that has been retired")
        } else if retires_at_ms.is_some_and(|at_ms| now_ms >= at_ms) {
            (Reason::TokenExpired, "was signed by a key that has been retired")
        } else if now_ms >= expires_at_ms {
            (Reason::TokenExpired, "has expired")
        } else if signer_ms < self.claims.not_before_ms() {
            (Reason::TokenExpired, "is not valid yet")
        } else if max_ttl_ms > 0 && expires_at_ms.saturating_sub(signer_ms) > max_ttl_ms {
            (Reason::TokenExpired, "lasts longer than its key allows")
        } else {
            return Ok(());
        };
        Err(Error::new(reason, format!("the token {what}: get a new one")))
    }

    /// Checks that the token's key could sign any token, now and from now on. Only such a key may
    /// change the others, so no key can make a stronger one, and the last one cannot be retired.
    pub(super) fn check_key_is_unlimited(&self, catalog: &Catalog) -> Result<(), Error> {
        let is_admin = self.is_signed_by_admin_of(None);
        let has_limits = !is_admin || self.key.max_ttl_ms > 0 || self.key.max_rate > 0;
        if has_limits || self.retirement.time_ms(catalog).is_some() {
            let message =
                "this needs a token from a key that has no limits, and is not being retired";
            return Err(Error::new(Reason::Forbidden, message));
        }
        Ok(())
    }
}
