//! Tokens: what they allow, and how they are signed, checked and revoked.
//!
//! A token is `ew1.CLAIMS.SIGNATURE`. Any node can check one by itself, so a zone that is cut off
//! goes on letting its clients in. Only revocations are stored, in the catalog.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use bytes::Bytes;
use edgeward_api::{Access, CreateTokenRequest, Error, Reason, Token};
use edgeward_node::Catalog;
use serde::{Deserialize, Serialize};

use super::requests::check_keyspace_name;

const FORMAT: &str = "ew1";
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const DEFAULT_TTL_MS: u64 = 30 * DAY_MS;
const ADMIN_TTL_MS: u64 = 365 * DAY_MS;
/// These keep a token well inside the size that proxies allow a header.
const MAX_SUBJECT_BYTES: usize = 128;
const MAX_KEYSPACES: usize = 32;

/// Begins the names of the catalog's extras that are revocations.
const REVOKED: &str = "revoked-token/";
/// A revocation outlives its token by this much, in case the clock that drops it is ahead.
const REVOCATION_MARGIN_MS: u64 = 30 * DAY_MS;
const MAX_REVOCATIONS: usize = 10_000;

/// Signs and checks a cluster's tokens.
#[derive(Clone)]
pub struct TokenKey([u8; 32]);

/// What a token says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    subject: String,
    access: i32,
    /// Empty for all.
    keyspaces: Vec<String>,
    expires_at_ms: u64,
    serial: u64,
}

impl TokenKey {
    /// From the bytes of the cluster's `token.key`.
    pub fn new(key: [u8; 32]) -> Self {
        Self(key)
    }

    /// A token that allows everything for a year.
    pub fn admin_token(&self) -> String {
        let request = CreateTokenRequest {
            subject: "admin".into(),
            access: Access::Admin.into(),
            keyspaces: Vec::new(),
            ttl_ms: ADMIN_TTL_MS,
        };
        self.issue(request).expect("the request is valid").secret
    }

    /// Signs a token that lasts from now.
    pub fn issue(&self, request: CreateTokenRequest) -> Result<Token, Error> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or(Duration::ZERO);
        Ok(self.sign(&Grant::new(request, now.as_millis() as u64)?))
    }

    pub(super) fn sign(&self, grant: &Grant) -> Token {
        let claims = postcard::to_stdvec(grant).expect("writing to memory cannot fail");
        let signed = format!("{FORMAT}.{}", BASE64.encode(claims));
        let signature = BASE64.encode(blake3::keyed_hash(&self.0, signed.as_bytes()).as_bytes());
        let secret = format!("{signed}.{signature}");
        Token { id: grant.id(), secret, expires_at_ms: grant.expires_at_ms }
    }

    /// Checks only the signature. [`Grant::check`] says whether the token is still good.
    pub(super) fn verify(&self, token: &str) -> Result<Grant, Error> {
        let verify = || {
            let (signed, signature) = token.rsplit_once('.')?;
            let signature = blake3::Hash::from_slice(&BASE64.decode(signature).ok()?).ok()?;
            // Hashes compare in constant time.
            (blake3::keyed_hash(&self.0, signed.as_bytes()) == signature).then_some(())?;
            let claims = signed.strip_prefix(FORMAT)?.strip_prefix('.')?;
            postcard::from_bytes(&BASE64.decode(claims).ok()?).ok()
        };
        let message = "the token is not this cluster's: get one from `edgeward token create`";
        verify().ok_or_else(|| Error::new(Reason::BadToken, message))
    }
}

impl Grant {
    pub(super) fn new(request: CreateTokenRequest, now_ms: u64) -> Result<Self, Error> {
        let CreateTokenRequest { subject, access, keyspaces, ttl_ms } = request;
        let is_plain = (1..=MAX_SUBJECT_BYTES).contains(&subject.len());
        if !is_plain || subject.contains(char::is_control) {
            let message = format!("a subject is one line of 1 to {MAX_SUBJECT_BYTES} bytes");
            return Err(Error::new(Reason::BadName, message));
        }
        if keyspaces.len() > MAX_KEYSPACES {
            let message = format!("a token names at most {MAX_KEYSPACES} keyspaces");
            return Err(Error::new(Reason::RequestTooLarge, message));
        }
        keyspaces.iter().try_for_each(|name| check_keyspace_name(name))?;
        Access::try_from(access).map_err(|error| Error::new(Reason::Malformed, error))?;
        let expires_at_ms =
            now_ms.saturating_add(if ttl_ms == 0 { DEFAULT_TTL_MS } else { ttl_ms });
        Ok(Self { subject, access, keyspaces, expires_at_ms, serial: rand::random() })
    }

    /// Who the token is for.
    pub fn subject(&self) -> &str {
        &self.subject
    }

    /// It holds the expiry, so that a revocation can be dropped once it no longer matters.
    pub fn id(&self) -> String {
        format!("{:x}-{:016x}", self.expires_at_ms, self.serial)
    }

    /// Keeps a token from buying itself more time.
    pub(super) fn issued_by(self, issuer: &Self) -> Self {
        Self { expires_at_ms: self.expires_at_ms.min(issuer.expires_at_ms), ..self }
    }

    /// The name that its revocation would have among the catalog's extras.
    pub(super) fn revocation(&self) -> String {
        format!("{REVOKED}{}", self.id())
    }

    /// Whether the token is still good. `revocation` is [`Self::revocation`], which callers keep.
    pub(super) fn check(
        &self,
        now_ms: u64,
        catalog: &Catalog,
        revocation: &str,
    ) -> Result<(), Error> {
        if now_ms >= self.expires_at_ms {
            Err(Error::new(Reason::TokenExpired, "the token has expired: get a new one"))
        } else if catalog.extras.contains_key(revocation) {
            Err(Error::new(Reason::TokenRevoked, "the token has been revoked: get a new one"))
        } else {
            Ok(())
        }
    }

    /// Checks for `access` to one keyspace, or to all of them.
    pub(super) fn allows(&self, access: Access, keyspace: Option<&str>) -> Result<(), Error> {
        let is_named = |wanted| self.keyspaces.iter().any(|name| name == wanted);
        if self.access >= access.into()
            && (self.keyspaces.is_empty() || keyspace.is_some_and(is_named))
        {
            return Ok(());
        }
        let access = format!("{access:?}").to_lowercase();
        let scope = keyspace.map_or("all keyspaces".into(), |name| format!("keyspace {name:.64}"));
        Err(Error::new(
            Reason::Forbidden,
            format!("this needs a token with {access} access to {scope}"),
        ))
    }
}

/// Adds a revocation, and drops those whose tokens are long expired.
pub(super) fn revoke(catalog: &mut Catalog, id: &str, now_ms: u64) -> Result<(), Error> {
    let advice = "give the token's ID, such as 1a2f53b9c3b-aedcc37258bf03fa, and not its secret";
    let (expires_at_ms, serial) =
        parse_id(id).ok_or_else(|| Error::new(Reason::Malformed, advice))?;
    catalog.extras.retain(|name, _| {
        let revoked = name.strip_prefix(REVOKED).and_then(parse_id);
        revoked.is_none_or(|(expiry, _)| expiry.saturating_add(REVOCATION_MARGIN_MS) > now_ms)
    });
    catalog.extras.insert(format!("{REVOKED}{expires_at_ms:x}-{serial:016x}"), Bytes::new());
    if catalog.extras.keys().filter(|name| name.starts_with(REVOKED)).count() > MAX_REVOCATIONS {
        let message = format!("{MAX_REVOCATIONS} tokens are revoked already: replace token.key");
        return Err(Error::new(Reason::CatalogFull, message));
    }
    Ok(())
}

fn parse_id(id: &str) -> Option<(u64, u64)> {
    let (expiry, serial) = id.split_once('-').filter(|(_, serial)| serial.len() == 16)?;
    Some((u64::from_str_radix(expiry, 16).ok()?, u64::from_str_radix(serial, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_altered_token_passes(place: prop::sample::Index, replacement in "[-_.0-9A-Za-z]{0,2}") {
            let key = TokenKey::new([7; 32]);
            let token = key.admin_token();
            let (mut altered, place) = (token.clone(), place.index(token.len()));
            altered.replace_range(place..=place, &replacement);
            prop_assert_eq!(key.verify(&altered).is_ok(), altered == token);
            prop_assert!(TokenKey::new([8; 32]).verify(&token).is_err());
        }
    }
}
