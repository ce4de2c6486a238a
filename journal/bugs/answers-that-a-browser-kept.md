# A browser gave an old answer after "Back"

**Who found it.** A model that tested the clients from outside.

**How it showed.** In Chromium, a page's GET gave the value from before an acknowledged write, and did so with an invalid token too.

**Cause.** Only a watch had a `Cache-Control` header.

**Fix.** Every answer of the JSON routes says `no-store`, errors included.

**Test.** `no_answer_may_be_stored_by_a_browser`, in `crates/server/tests/frontend/http.rs`.

**Cost.** One header.
