# A watch at a node that was cut off was silent for good

**Found by** a model that tested the clients from outside.

**How it showed.** An HTTP watch got no change, mark or error in 40 s. A new one disregarded `timeout_ms`.

**Cause.** The node retried each passing error without end.

**Fix.** The first response comes by the call's deadline. After that, 15 s with no change or mark end the watch with the retryable error.

**Test.** `http::a_watch_that_its_node_cannot_serve_ends_with_a_retryable_error`.

**Cost.** A client with no SDK must resume its watch after a long outage.
