# HTTP skipped parts of a request

**Who found it.** A model that tried other systems' bugs, and two that tested the clients from outside.

**How it showed.** A second `conditions` dropped the first, and a purchase overdrew. A null prefix deleted every key. A body's empty `request_id` replaced the query's, so a retry paid twice. A `PUT` with `Content-Range` stored the fragment, and a `DELETE` disregarded its body.

**Cause.** Fields were gathered in a map, in which the last one won, and a null counted as absent.

**Fix.** Nothing that a request says is skipped. A name that comes twice is refused, in a body, a WebSocket's message, or with two values across the path, the query and the body. So is a null, but for a plain read's own fields. A list of the dangerous nulls would have missed the next: a null `request_id`, `ttl_ms` or `site` changes a write too. The first form of the fix refused nulls in a token's grant too, and the audit's Go issuer showed that this ends tokens which are in use. A null list there allows nothing, so it is taken.

**Test.** `a_write_that_cannot_be_honoured_in_full_changes_nothing`, in `crates/server/tests/frontend/http.rs`.

**Cost.** A client whose serialiser writes nulls must leave them out.

A model that tried to break this fix stored compressed bytes with `Transfer-Encoding: gzip, chunked`. That is refused too: `http::a_body_in_another_transfer_coding_is_refused`.
