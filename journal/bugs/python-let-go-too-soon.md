# Python let go of changes, and of writes' fates, too soon

**Who found it.** Testers.

| how it showed | cause | fix | test, in `sdk/python/tests` |
|---|---|---|---|
| `next(iter(watch))` twice, or a `break` and a new loop, skipped changes | The rest of a response went with its generator | The watch keeps the response, and is its own iterator. So does a worker | `Watches.test_each_loop…`, `Workers.test_timers_outlast…` |
| Ctrl-C skipped a change | The handler raised while the response's objects were made, after the watch had passed it | `Unread::hand_over` makes them, runs the handlers, and only then lets go | `test_an_interruption_loses_no_change`, `test_a_storm_of_signals…` |
| A write applied after a `RuntimeError` with no fate | A close or an interruption dropped the call, whose ID only the dispatcher knew | The ID is made first, and put on whatever ends the call | `Writes` |
| `close` in a signal's handler never returned | The interrupted wait held the lock | No lock is held while Python code runs | `test_a_handler_closes_what_it_interrupts` |
| `token_expired` came again after `set_token` | Each node's poll had its own refusal waiting | In the Rust client, a refusal counts only if the token is still the same | `test_a_refusal_of_the_old_token…` |
| A closed client kept its thread and sockets | Its partitions and watches shared them | A close ends the runtime | `test_a_closed_client_keeps_no_thread_or_socket` |
| `finish(key="text")` raised `TypeError` | Nothing converted it | It is converted like any key | `test_a_transfer_takes_another_key_as_text` |

**The last instruction.** CPython runs handlers just after a call returns, before its result is stored. So the wrappers take a change by an unpacking, and restart by an assignment, after which it runs none.

**What is left.** A handler can still raise in the program's own code, between having a change and using it. A cancelled `asyncio.to_thread` discards what its call returns.

**Cost.** A change is copied once more. A wait takes its lock again every 100 ms.
