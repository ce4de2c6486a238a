//! Turns a listing's cursor into a page token and back.
//!
//! All keyspaces share the directory. **A caller who may not read them all neither sees a key of it nor chooses one,**
//! since where a page ends would then tell it the keys before. Such a cursor is sealed, with a secret that is
//! in the catalog so that any node can go on with the listing.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Access, Error, Reason};
use edgeward_node::{Catalog, Level};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::catalog::change_catalog;
use super::directory_cursor::DirectoryCursor;
use crate::frontend::caller::Caller;

/// Its name among the catalog's extras.
const SECRET: &str = "page-token-secret";
/// No cursor's encoding begins with this, which is too long for a `u16`.
const SEALED: &[u8] = &[u8::MAX; 3];

pub(super) struct PageTokens<'a> {
    pub(super) caller: &'a Caller,
    pub(super) timeout: Duration,
    /// One that the caller may read, or empty.
    pub(super) keyspace: &'a str,
    /// A registry holds only the names of its own keyspace.
    pub(super) is_registry: bool,
}

impl PageTokens<'_> {
    /// `count` is the number of partitions that the listing reads.
    pub(super) async fn open(&self, token: &[u8], count: u16) -> Result<DirectoryCursor, Error> {
        let malformed =
            || Error::new(Reason::Malformed, "this is no page token: list from the start");
        let Some(sealed) = token.strip_prefix(SEALED) else {
            let cursor = DirectoryCursor::decode(token, count)?;
            return if self.must_seal(&cursor) { Err(malformed()) } else { Ok(cursor) };
        };
        let (nonce, sealed) = sealed.split_first_chunk().ok_or_else(malformed)?;
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        let plain = self.key().await?.open_in_place(nonce, Aad::empty(), &mut bytes);
        DirectoryCursor::decode(plain.map_err(|_| malformed())?, count)
    }

    /// `None` once everything has been read.
    pub(super) async fn issue(&self, cursor: &DirectoryCursor) -> Result<Option<Bytes>, Error> {
        let mut bytes = match cursor.encode() {
            Some(plain) if self.must_seal(cursor) => plain.to_vec(),
            plain => return Ok(plain),
        };
        let (key, nonce) = (self.key().await?, rand::random::<[u8; NONCE_LEN]>());
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a cursor is short");
        Ok(Some([SEALED, &nonce, &bytes].concat().into()))
    }

    fn must_seal(&self, cursor: &DirectoryCursor) -> bool {
        !self.is_registry
            && cursor.shows_more_than(self.keyspace)
            && self.caller.check_keyspace(Access::Read, None).is_err()
            && self.caller.handle.catalog().level >= Level::THIRD
    }

    /// The first listing that needs the secret draws it.
    async fn key(&self) -> Result<LessSafeKey, Error> {
        let draw = |catalog: &mut Catalog| {
            let secret = || rand::random::<[u8; 32]>().to_vec().into();
            catalog.extras.entry(SECRET.into()).or_insert_with(secret);
            Ok(())
        };
        let secret = match self.caller.handle.catalog().extras.get(SECRET) {
            Some(secret) => secret.clone(),
            None => change_catalog(self.caller, self.timeout, draw).await?.extras[SECRET].clone(),
        };
        let key = UnboundKey::new(&CHACHA20_POLY1305, blake3::hash(&secret).as_bytes());
        Ok(LessSafeKey::new(key.expect("a hash is as long as a key")))
    }
}
