# A peer connection that hung in a proxy was never replaced

**Found by** a model that tested hangs from outside (H5).

**How it showed.** Proxies stopped passing on a zone's connections and kept them open. No node dialled again in 120 s.

**Cause.** A connection ended only on a TCP error or when idle. The proxy's kernel acknowledged everything, and the node's own probes counted as use.

**Fix.** Whoever is sent frames answers on the same connection, with an empty frame if it has nothing to say. Five unanswered beats of 2 s end a connection. The failure detector's verdict would not do: it knows nothing of the bulk lane, whose acknowledgements come by the other. Older nodes hang up on an empty frame, so this waits for level 3.

**Test.** Server `peers::tests::a_connection_that_passes_nothing_on_is_replaced`.

**Cost.** One timer every 2 s for each connection, and four bytes as often on one that is used one way.
