//! The public API, generated from the files in `proto/edgeward/v1`, and the few conventions
//! around it that clients and servers must share. It knows nothing of how requests are served.

mod codec;
mod error;
pub mod json;
mod request_id;
pub mod schema;
mod stream;
mod trace;

#[allow(missing_docs, clippy::all, clippy::too_many_lines, reason = "generated")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/edgeward.v1.rs"));
    include!(concat!(env!("OUT_DIR"), "/servers/edgeward.v1.rs"));
}

pub use codec::decode_request;
pub use generated::*;
pub use request_id::RequestId;

/// The API's encoded `FileDescriptorSet`, for reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Whether this is the name of a partition that lists issued names. Clients cannot write to it.
pub fn is_registry(partition: &[u8]) -> bool {
    partition.starts_with(b"~issued~")
}

/// For an issued name, which is `PREFIX~ZONE~LIFETIME~ID`, the name of the registry that lists it.
pub fn registry_of(partition: &[u8]) -> Option<Vec<u8>> {
    let mut parts = partition.rsplitn(4, |byte| *byte == b'~');
    let (id, lifetime, zone, _prefix) =
        (parts.next()?, parts.next()?, parts.next()?, parts.next()?);
    let is_issued = id.len() == 32
        && id.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
        && lifetime.iter().all(u8::is_ascii_digit)
        && str::from_utf8(lifetime).is_ok_and(|it| it.parse::<u64>().is_ok())
        && str::from_utf8(zone).is_ok();
    is_issued.then(|| [b"~issued~", zone].concat())
}

/// The metadata key that names the client's site.
pub const SITE_HEADER: &str = "edgeward-site";

/// The metadata key by which a client asks that its reads draw no partition towards it.
pub const OBSERVER_HEADER: &str = "edgeward-observer";

/// The trailer that holds an encoded [`Error`].
pub const ERROR_TRAILER: &str = "edgeward-error-bin";

/// The largest message that a node takes, over gRPC or HTTP.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;

/// The most entries that all the lists of one request may have together. An entry of two bytes can
/// take hundreds once it is decoded, so the limit on bytes is not enough.
pub const MAX_REQUEST_ENTRIES: usize = 1 << 16;

/// The largest message that a node sends.
pub const MAX_RESPONSE_BYTES: usize = 16 << 20;
