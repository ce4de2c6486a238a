# Behind nginx, part of a raw value passed for the whole

**Found by** a model that tested clients from outside.

**How it showed.** When the node was killed, reads of 1 MB ended with status 200 and 90 KB.

**Cause.** The wrapper that meters bodies hides their size, so there was no `Content-Length`. nginx speaks HTTP/1.0 upstream, where a connection's end is then the body's.

**Fix.** A raw value states its length. JSON that is cut short does not parse.

**Test.** The first test of `crates/server/tests/frontend/http.rs`.

**Cost.** None.
