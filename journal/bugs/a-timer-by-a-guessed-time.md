# A timer of 30 s came after 0.8 s

**Who found it.** A tester.

**How it showed.** A zone restarted while it was cut off. A write with no request ID then set a timer, which came as soon as the links returned.

**Cause.** The node made an ID from its guess of the time, which lagged by the outage, and the delay counts from the ID.

**Fix.** With no agreed time, such a request fails as `unavailable`.

**Test.** `a_timer_with_no_request_id_needs_an_agreed_time`.

**Cost.** Such a zone sets only timers that have IDs, as all that the SDKs send do.
