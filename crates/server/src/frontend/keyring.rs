//! The public keys that this node checks tokens against, and the changes that admins make to them.
//!
//! One key comes from the node's `signing.pub`, because a cluster needs a key before anybody can
//! add one. The others are in the catalog, so a zone that is cut off goes on admitting its clients.
//! A retirement is recorded under the key's fingerprint and is never dropped. It therefore also
//! ends the key in a file, and outlasts every open stream.

use edgeward_api::{Access, Error, Reason, SigningKey};
use edgeward_node::Catalog;
use edgeward_token::{ALL_KEYSPACES, PublicKey, Scope, whole_keyspaces};
use prost::Message;

use crate::token_ends::RETIRED;

/// Among the catalog's extras, this and an ID name an encoded `SigningKey`.
const ADDED: &str = "signing-key/";
/// With these limits and that on revocations, the catalog fits in one value.
const MAX_KEYS: usize = 64;
const MAX_KEY_BYTES: usize = 4096;
const MAX_RETIREMENTS: usize = 2000;
const MAX_ID_BYTES: usize = 64;

pub(super) struct Keyring {
    from_file: SigningKey,
}

/// Finds out whether one key is retired, cheaply enough to do so for every batch of calls.
pub(super) struct Retirement(String);

impl Keyring {
    pub(super) fn new(from_file: &PublicKey) -> Self {
        let from_file = SigningKey {
            id: from_file.fingerprint(),
            public_key: from_file.to_pem(),
            rules: vec![whole_keyspaces(Access::Admin, &[ALL_KEYSPACES])],
            fingerprint: from_file.fingerprint(),
            from_file: true,
            ..SigningKey::default()
        };
        Self { from_file }
    }

    pub(super) fn find(&self, catalog: &Catalog, id: &str) -> Option<SigningKey> {
        let added = catalog.extras.get(&format!("{ADDED}{id}")).and_then(|it| decode(it));
        let key = added.or_else(|| (id == self.from_file.id).then(|| self.from_file.clone()))?;
        Some(with_retirement(key, catalog))
    }

    pub(super) fn list(&self, catalog: &Catalog) -> Vec<SigningKey> {
        let mut keys: Vec<_> = added(catalog).collect();
        if keys.iter().all(|key| key.id != self.from_file.id) {
            keys.insert(0, with_retirement(self.from_file.clone(), catalog));
        }
        keys
    }

    /// `key` comes from [`normalize`].
    pub(super) fn add(
        &self,
        catalog: &mut Catalog,
        key: &SigningKey,
        now_ms: u64,
    ) -> Result<(), Error> {
        let refuse = |message: String| Err(Error::new(Reason::UnsafeChange, message));
        if Retirement::of(key).time_ms(catalog).is_some() {
            return refuse("this key has been retired: make a new one".into());
        }
        // The file's own key may be added as it is, so that nodes with another file accept it too.
        let from_file = SigningKey { from_file: false, ..self.from_file.clone() };
        let mut known = added(catalog).chain([from_file]);
        if let Some(other) =
            known.find(|it| (it.id == key.id || it.fingerprint == key.fingerprint) && it != key)
        {
            return refuse(format!(
                "signing key {} has this ID or this public key, and a key cannot be changed: add a \
                 new key under a new ID, and retire the old one",
                other.id
            ));
        }
        drop(known);
        // The limit is checked here, because a stolen key must always be able to be retired.
        if catalog.extras.keys().filter(|name| name.starts_with(RETIRED)).count() >= MAX_RETIREMENTS
        {
            let message = format!("a cluster can have {MAX_RETIREMENTS} signing keys in its life");
            return Err(Error::new(Reason::CatalogFull, message));
        }
        catalog.extras.insert(format!("{ADDED}{}", key.id), key.encode_to_vec().into());
        if added(catalog).count() > MAX_KEYS {
            let ended = added(catalog).find(|it| it.retires_at_ms.is_some_and(|at| at <= now_ms));
            let message = format!("a cluster has at most {MAX_KEYS} signing keys: retire one");
            let ended = ended.ok_or_else(|| Error::new(Reason::CatalogFull, message))?;
            catalog.extras.remove(&format!("{ADDED}{}", ended.id));
        }
        Ok(())
    }
}

impl Retirement {
    pub(super) fn of(key: &SigningKey) -> Self {
        Self(format!("{RETIRED}{}", key.fingerprint))
    }

    /// Zero means that the key was retired at once, which holds whatever a clock says.
    pub(super) fn time_ms(&self, catalog: &Catalog) -> Option<u64> {
        let bytes = catalog.extras.get(&self.0)?;
        Some(bytes[..].try_into().map_or(0, u64::from_be_bytes))
    }

    /// An earlier time that is already recorded stays in force.
    pub(super) fn record(&self, catalog: &mut Catalog, at_ms: u64) {
        let at_ms = self.time_ms(catalog).map_or(at_ms, |recorded| recorded.min(at_ms));
        catalog.extras.insert(self.0.clone(), at_ms.to_be_bytes().to_vec().into());
    }
}

/// Checks a key that an admin has sent, and gives it the form in which it is stored.
pub(super) fn normalize(given: &SigningKey) -> Result<SigningKey, Error> {
    let public_key = PublicKey::from_pem(&given.public_key)?;
    let fingerprint = public_key.fingerprint();
    let id = if given.id.is_empty() { fingerprint.clone() } else { given.id.clone() };
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if id.len() > MAX_ID_BYTES || !id.bytes().all(is_plain) {
        let message = format!("a key's ID has up to {MAX_ID_BYTES} letters, digits and `-_.`");
        return Err(Error::new(Reason::BadName, message));
    }
    Scope::new(given.rules.clone())?;
    let key = SigningKey {
        id,
        public_key: public_key.to_pem(),
        fingerprint,
        retires_at_ms: None,
        from_file: false,
        ..given.clone()
    };
    if key.rules.is_empty() || key.encoded_len() > MAX_KEY_BYTES {
        let message = format!("a key has at least one rule, and at most {MAX_KEY_BYTES} bytes");
        return Err(Error::new(Reason::Malformed, message));
    }
    Ok(key)
}

fn added(catalog: &Catalog) -> impl Iterator<Item = SigningKey> {
    let entries = catalog.extras.iter().filter(|(name, _)| name.starts_with(ADDED));
    entries.filter_map(|(_, bytes)| decode(bytes)).map(|key| with_retirement(key, catalog))
}

fn decode(bytes: &[u8]) -> Option<SigningKey> {
    SigningKey::decode(bytes).ok()
}

fn with_retirement(key: SigningKey, catalog: &Catalog) -> SigningKey {
    SigningKey { retires_at_ms: Retirement::of(&key).time_ms(catalog), ..key }
}
