# Small surprises in the clients

**Found by** models that tested the SDKs and the manual, as leads.

| how it showed | cause and fix | test |
|---|---|---|
| Go's `Do(a).Then(b)` left `a` out. | `Then` replaced the actions. It appends. | `TestThenKeepsEarlierActionsAndATimeToLiveIsRoundedUp` |
| In Go and Rust a time to live under 1 ms expired at once. | They rounded down. They round up. | the same, and `a_time_to_live_is_rounded_up` |
| TypeScript gave `Invalid Date` for a very far expiry. | A `Date` ends sooner. It gives the last one. | "an expiry beyond the last date…" |
| `?raw=false` gave the raw value. | Only the field's presence was read. | in the server's `http` tests |
| `timeout_ms=0` timed a write out at once over HTTP. | It means 5 s, as on a stream. | `a_timeout_of_zero_is_the_default_one_over_http_as_on_a_stream` |
| `demo --keep` with another `--port` failed after a minute. | The nodes go by their saved addresses. It refuses at once. | in `demo` |

None has a cost.
