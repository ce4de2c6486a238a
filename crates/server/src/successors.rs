//! The certificates that are to follow a node's present one. They are signed with it, and sealed.
//!
//! No node can sign, and none can open its own successors. Each is opened by a key that any of a few other nodes,
//! its *openers*, works out from a secret of its own. An opener does so only once the successor is due, and only for
//! the key that the node shows at its address in the root's topology. So a host that has been removed or replaced gets no more.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use edgeward_topology::NodeId;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

/// TLS libraries pass over a block with a label that they do not know. A new form needs a new label.
const BEGIN: &str = "-----BEGIN EDGEWARD SUCCESSORS-----";
const END: &str = "-----END EDGEWARD SUCCESSORS-----";
const BEGIN_FORMER: &str = "-----BEGIN EDGEWARD FORMER-----";
const END_FORMER: &str = "-----END EDGEWARD FORMER-----";
const BYTES_PER_LINE: usize = 48;

pub(crate) type Key = [u8; 32];

/// What follows the certificate in a node's file. It is stored, and positional.
#[derive(Serialize, Deserialize)]
pub(crate) struct Successors {
    /// With this the node opens other nodes' successors.
    pub(crate) secret: Key,
    pub(crate) openers: Vec<NodeId>,
    /// The earliest first.
    pub(crate) sealed: Vec<Sealed>,
}

/// One successor. Its times are in seconds since 1970.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub(crate) due: i64,
    pub(crate) ends: i64,
    /// The key to the certificate, under each opener's key.
    locks: Vec<Vec<u8>>,
    certificate: Vec<u8>,
}

impl Successors {
    /// `None` for a certificate that was issued without any.
    pub(crate) fn of(pem: &str) -> Option<Self> {
        postcard::from_bytes(&read_block(pem, (BEGIN, END))?).ok()
    }

    /// A node's file.
    pub(crate) fn after(&self, certificate: &str) -> String {
        let bytes = postcard::to_stdvec(self).expect("writing to memory cannot fail");
        format!("{certificate}{}", block(&bytes, (BEGIN, END)))
    }
}

/// A node's file that keeps the `former` one, so that a renewal can be undone.
pub(crate) fn keeping_former(pem: &str, former: &str) -> String {
    let former = former.split_once(BEGIN_FORMER).map_or(former, |it| it.0);
    format!("{pem}{}", block(former.as_bytes(), (BEGIN_FORMER, END_FORMER)))
}

/// The file that this one keeps, if any.
pub(crate) fn former(pem: &str) -> Option<String> {
    String::from_utf8(read_block(pem, (BEGIN_FORMER, END_FORMER))?).ok()
}

fn block(bytes: &[u8], (begin, end): (&str, &str)) -> String {
    let lines = bytes.chunks(BYTES_PER_LINE).map(|it| STANDARD.encode(it) + "\n");
    format!("{begin}\n{}{end}\n", String::from_iter(lines))
}

fn read_block(pem: &str, (begin, end): (&str, &str)) -> Option<Vec<u8>> {
    let (block, _) = pem.split_once(begin)?.1.split_once(end)?;
    STANDARD.decode(String::from_iter(block.split_whitespace())).ok()
}

impl Sealed {
    /// Any of the `keys` opens it.
    pub(crate) fn new(pem: &str, (due, ends): (i64, i64), keys: impl Iterator<Item = Key>) -> Self {
        let own: Key = rand::random();
        let locks = keys.map(|key| seal(&key, &own)).collect();
        Self { due, ends, locks, certificate: seal(&own, pem.as_bytes()) }
    }

    /// `None` if the key is no opener's.
    pub(crate) fn open(&self, key: &[u8]) -> Option<String> {
        let own = self.locks.iter().find_map(|lock| open(key, lock))?;
        String::from_utf8(open(&own, &self.certificate)?).ok()
    }
}

/// What the opener with this `secret` gives for the successor of a public key that is `due` then.
pub(crate) fn opening_key(secret: &Key, public_key: &[u8], due: i64) -> Key {
    blake3::keyed_hash(secret, &[&due.to_be_bytes(), public_key].concat()).into()
}

fn cipher(key: &[u8]) -> Option<LessSafeKey> {
    UnboundKey::new(&CHACHA20_POLY1305, key).ok().map(LessSafeKey::new)
}

fn seal(key: &Key, plain: &[u8]) -> Vec<u8> {
    let (cipher, mut bytes) = (cipher(key).expect("it has the right length"), plain.to_vec());
    let nonce = rand::random();
    let sealed = cipher.seal_in_place_append_tag(
        Nonce::assume_unique_for_key(nonce),
        Aad::empty(),
        &mut bytes,
    );
    sealed.expect("it is short");
    [&nonce, &bytes[..]].concat()
}

fn open(key: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, bytes) = sealed.split_first_chunk()?;
    let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), bytes.to_vec());
    Some(cipher(key)?.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.to_vec())
}
