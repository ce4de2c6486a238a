//! Lists, adds and retires signing keys.

use std::time::Duration;

use edgeward_api::{Error, Reason, RetireSigningKeyRequest, SigningKey};
use edgeward_node::Catalog;
use tokio::time::Instant;

use super::catalog::{change_catalog, newest_catalog};
use crate::frontend::caller::Caller;
use crate::frontend::keyring::{self, Keyring, Retirement};

pub(super) async fn list(
    caller: &Caller,
    keys: &Keyring,
    timeout: Duration,
) -> Result<Vec<SigningKey>, Error> {
    caller.admin(None, "list signing keys")?;
    let (catalog, _) = newest_catalog(&caller.handle, Instant::now() + timeout).await?;
    Ok(keys.list(&catalog))
}

pub(super) async fn add(
    caller: &Caller,
    keys: &Keyring,
    timeout: Duration,
    given: &SigningKey,
) -> Result<SigningKey, Error> {
    let token = caller
        .admin(None, &format!("add signing key {:.64}", given.id.escape_debug().to_string()))?;
    let key = keyring::normalize(given)?;
    // Otherwise whoever stole an admin token could add a key, and outlast the token's revocation.
    if token.claims().grant().adds_key != key.fingerprint {
        let message = format!(
            "this needs a token whose `adds_key` is {}, which `edgeward signing-key add` signs",
            key.fingerprint
        );
        return Err(Error::new(Reason::Forbidden, message));
    }
    let add = |catalog: &mut Catalog| {
        token.check_key_is_unlimited(catalog)?;
        keys.add(catalog, &key, caller.handle.surely_past_ms())
    };
    change_catalog(caller, timeout, add).await?;
    tracing::info!(key = key.id, key.fingerprint, ?key.rules, "added a signing key");
    Ok(key)
}

pub(super) async fn retire(
    caller: &Caller,
    keys: &Keyring,
    timeout: Duration,
    request: &RetireSigningKeyRequest,
) -> Result<SigningKey, Error> {
    let RetireSigningKeyRequest { id, overlap_ms } = request;
    let token =
        caller.admin(None, &format!("retire signing key {:.64}", id.escape_debug().to_string()))?;
    let at_ms =
        if *overlap_ms == 0 { 0 } else { caller.handle.unix_ms().saturating_add(*overlap_ms) };
    let find = |catalog: &Catalog| {
        let message = "there is no such signing key: `edgeward signing-key list` shows them";
        keys.find(catalog, id).ok_or_else(|| Error::new(Reason::BadName, message))
    };
    // The checks see the newest catalog, so two keys that race to retire each other leave one.
    let retire = |catalog: &mut Catalog| {
        token.check_key_is_unlimited(catalog)?;
        let key = find(catalog)?;
        if key.fingerprint == token.key().fingerprint {
            let message =
                "a key cannot retire itself: add its successor, and use a token from that";
            return Err(Error::new(Reason::UnsafeChange, message));
        }
        Retirement::of(&key).record(catalog, at_ms);
        Ok(())
    };
    let key = find(&change_catalog(caller, timeout, retire).await?)?;
    tracing::info!(key = key.id, at_ms = key.retires_at_ms, "retired a signing key");
    Ok(key)
}
