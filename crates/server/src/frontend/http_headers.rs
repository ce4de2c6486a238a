//! The HTTP headers that change what a request may do: `Idempotency-Key` and the preconditions.
//!
//! A client relies on them not to pay twice or to overwrite a newer value. So each is either
//! honoured, or the request is refused before anything is done.

use axum::http::{HeaderMap, HeaderName, header};
use edgeward_api::{Error, Reason, RequestId};
use prost_reflect::{DynamicMessage, Value};
use serde_json::{Value as Json, json};

/// The methods that change nothing, and so take GET as well as POST, begin with one of these.
pub(super) const QUESTIONS: [&str; 7] =
    ["Count", "Get", "List", "Locate", "Outcome", "Scan", "Watch"];

/// Makes the `Idempotency-Key`, if there is one, the request ID of `write`.
pub(super) fn apply_idempotency_key(
    headers: &HeaderMap,
    write: &mut DynamicMessage,
) -> Result<(), Error> {
    let Some(key) = single(headers, "Idempotency-Key")? else { return Ok(()) };
    let refuse = |why: &str| Error::new(Reason::BadRequestId, format!("Idempotency-Key: {why}"));
    let field = write.get_field_by_name("request_id");
    let given = field.as_deref().and_then(Value::as_bytes).ok_or_else(|| {
        refuse("this method takes no request ID, so a retry could not be recognised")
    })?;
    // Results are kept for a limited time. If a key did not say when it was issued, a late retry
    // would look like a new write, and would be applied again.
    let id = RequestId::parse_text(unquote(key)).map_err(|error| refuse(&error.message))?;
    if !given.is_empty() && RequestId::parse(given)? != id {
        return Err(refuse("it differs from request_id: give only one of them"));
    }
    write.set_field_by_name("request_id", Value::Bytes(id.to_bytes()));
    Ok(())
}

/// Refuses these headers as the metadata of a gRPC call that may change something.
pub(super) fn check_grpc(path: &str, metadata: &HeaderMap) -> Result<(), Error> {
    let (reason, message) = if metadata.contains_key("idempotency-key") {
        (Reason::BadRequestId, "Idempotency-Key: in gRPC, set the message's request_id")
    } else if metadata.contains_key(header::IF_MATCH)
        || metadata.contains_key(header::IF_NONE_MATCH)
    {
        (Reason::Malformed, "If-Match and If-None-Match: in gRPC, use a transaction's conditions")
    } else {
        return Ok(());
    };
    let method = path.rsplit('/').next().unwrap_or_default();
    let is_question = QUESTIONS.iter().any(|start| method.starts_with(start));
    if is_question { Ok(()) } else { Err(Error::new(reason, message)) }
}

/// Refuses a body that is a fragment or is compressed, which would be stored as the whole value.
pub(super) fn require_plain_body(headers: &HeaderMap) -> Result<(), Error> {
    let mut encodings = headers.get_all(header::CONTENT_ENCODING).iter();
    let mut codings = headers.get_all(header::TRANSFER_ENCODING).iter();
    let message = if headers.contains_key(header::CONTENT_RANGE) {
        "Content-Range: a value can only be written whole"
    } else if encodings.any(|it| !it.as_bytes().eq_ignore_ascii_case(b"identity")) {
        "Content-Encoding: a body is taken as it is, so leave this header out"
    } else if codings.any(|it| !it.as_bytes().eq_ignore_ascii_case(b"chunked")) {
        "Transfer-Encoding: only chunked is understood"
    } else {
        return Ok(());
    };
    Err(Error::new(Reason::Malformed, message))
}

/// A key's entity tag is the version that last wrote it.
pub(super) fn etag(version: u64) -> [(HeaderName, String); 1] {
    [(header::ETAG, format!("\"{version}\""))]
}

/// What a request demands of one key's version (RFC 9110, section 13.1).
pub(super) struct Preconditions {
    if_match: Option<Tag>,
    if_none_match: Option<Tag>,
}

#[derive(Clone, Copy)]
enum Tag {
    Any,
    Version(u64),
}

impl Preconditions {
    /// A read disregards `If-None-Match`. Caches send it unasked, and a full answer is never wrong.
    pub(super) fn read(headers: &HeaderMap, is_write: bool) -> Result<Self, Error> {
        if is_write && headers.contains_key(header::IF_UNMODIFIED_SINCE) {
            let message = "If-Unmodified-Since: keys have versions, not dates: use If-Match";
            return Err(Error::new(Reason::Malformed, message));
        }
        let if_none_match = if is_write { Tag::read(headers, "If-None-Match")? } else { None };
        Ok(Self { if_match: Tag::read(headers, "If-Match")?, if_none_match })
    }

    /// Refuses preconditions on a route whose path names no key.
    pub(super) fn require_none(&self) -> Result<(), Error> {
        if self.if_match.is_none() && self.if_none_match.is_none() {
            return Ok(());
        }
        let message = "If-Match and If-None-Match apply only to \
            /v1/kv/{keyspace}/{partition}/{key}: use that route, or the conditions of /v1/transact";
        Err(Error::new(Reason::Malformed, message))
    }

    pub(super) fn allow_reading(&self, version: u64) -> bool {
        !matches!(self.if_match, Some(Tag::Version(wanted)) if wanted != version)
    }

    /// The conditions of a transaction that demands the same of `key`.
    pub(super) fn conditions(&self, key: &Json) -> Vec<Json> {
        let condition = |tag, must_match| match tag {
            Tag::Any => json!({ "key": key, "exists": must_match }),
            Tag::Version(version) => {
                let compare = if must_match { "equal" } else { "not_equal" };
                json!({ "key": key, "compare": compare, "version": version })
            }
        };
        let if_match = self.if_match.map(|tag| condition(tag, true));
        if_match.into_iter().chain(self.if_none_match.map(|tag| condition(tag, false))).collect()
    }
}

impl Tag {
    fn read(headers: &HeaderMap, name: &str) -> Result<Option<Self>, Error> {
        let Some(text) = single(headers, name)? else { return Ok(None) };
        if text == b"*" {
            return Ok(Some(Self::Any));
        }
        let version = str::from_utf8(unquote(text)).ok().and_then(|digits| digits.parse().ok());
        version.map(|version| Some(Self::Version(version))).ok_or_else(|| {
            let message = format!(
                "{name}: give * or one version of the key, as its ETag does (\"7\"); \
                 lists and weak tags cannot be honoured"
            );
            Error::new(Reason::Malformed, message)
        })
    }
}

fn single<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a [u8]>, Error> {
    let mut values = headers.get_all(name).into_iter();
    let first = values.next().map(|value| value.as_bytes().trim_ascii());
    match values.next() {
        None => Ok(first),
        Some(_) => Err(Error::new(Reason::Malformed, format!("{name}: give it only once"))),
    }
}

/// The standards put both kinds of value in quotes, and many clients leave them out.
fn unquote(text: &[u8]) -> &[u8] {
    text.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(text)
}
