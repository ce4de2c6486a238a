//! The public API, generated from the files in `proto/edgeward/v1`, and the few conventions
//! around it that clients and servers must share. It knows nothing of how requests are served.

mod codec;
mod error;
pub mod json;
mod json_text;
mod random;
mod request_id;
pub mod schema;
mod stream;
pub mod text;
mod trace;

#[allow(missing_docs, clippy::all, clippy::too_many_lines, reason = "generated")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/edgeward.v1.rs"));
    include!(concat!(env!("OUT_DIR"), "/servers/edgeward.v1.rs"));
}

pub use codec::decode_request;
pub use generated::*;
pub use random::random_number;
pub use request_id::RequestId;

/// The API's encoded `FileDescriptorSet`, for reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The [`NodeStatus::phase_detail`] of a node whose disk lacks what it once had.
pub const GONE_BACK: &str = "the disk has gone back";
/// The same, of a serving node whose votes cannot take a partition to another zone.
pub const LACKS_KEEPERS: &str = "most of its keepers are down";

/// Whether this is the name of a partition that lists issued names. Clients cannot write to it.
pub fn is_registry(partition: &[u8]) -> bool {
    partition.starts_with(b"~issued~")
}

/// For an issued name, which is `PREFIX~ZONE~LIFETIME~ID`, the name of the registry that lists it.
pub fn registry_of(partition: &[u8]) -> Option<Vec<u8>> {
    Some([b"~issued~", parse_issued(partition)?.0.as_bytes()].concat())
}

/// For an issued name, when its lifetime is over, in milliseconds since 1970.
pub fn ends_at_ms(partition: &[u8]) -> Option<u64> {
    Some(parse_issued(partition)?.1)
}

/// For an issued name, the time in the ID of the request that asked for it.
pub fn issued_ms(partition: &[u8]) -> Option<u64> {
    let time = parse_issued(partition).and(partition.last_chunk::<32>())?.first_chunk::<12>()?;
    u64::from_str_radix(str::from_utf8(time).ok()?, 16).ok()
}

/// Its birth zone and its end.
fn parse_issued(partition: &[u8]) -> Option<(&str, u64)> {
    let mut parts = partition.rsplitn(4, |byte| *byte == b'~');
    let (id, lifetime, zone, _prefix) =
        (parts.next()?, parts.next()?, parts.next()?, parts.next()?);
    let number = |digits: &[u8], radix| {
        let is_plain = digits.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
        u128::from_str_radix(str::from_utf8(digits).ok().filter(|_| is_plain)?, radix).ok()
    };
    let issued_ms = (number(id, 16).filter(|_| id.len() == 32)? >> 80) as u64;
    Some((
        str::from_utf8(zone).ok()?,
        issued_ms.saturating_add(number(lifetime, 10)?.try_into().ok()?),
    ))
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
