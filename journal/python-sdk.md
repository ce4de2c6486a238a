# The Python SDK

A game's tools and analysts use Python, and had only HTTP or a client generated from the `.proto`. Neither routes to a leader, keeps a request ID across retries, or follows a feed across nodes.

| option | |
|---|---|
| A fifth dispatcher, in Python | No compiler is needed to install it. But the other four each have routing, credit, hedges and a runner of `sdk/cases.json`, and every rule that changes is written in each. Not built |
| The Rust client, with a class in Rust for each message | Each new field is then written twice more, in Rust and in a stub. Not built |
| The Rust client, with Python's protobuf messages | Users get `HasField`, and a pin on the protobuf runtime that clashes with their other tools'. Not built |
| **The Rust client, with generated dataclasses** | `scripts/generate-wire` writes a class for each message, and one converter fills them by the descriptors that the JSON form already uses. A new field needs no code. It has no Python dependency |

The native module decides nothing, so the table of cases, which tests a dispatcher, is the Rust client's. Python takes part in the suite on real nodes, through a driver that uses only its public API.

## Calls block

Notebooks and scripts want that, and two faces would double the API. A wait lets go of the interpreter, and looks for Ctrl-C every 100 ms. Each client has one thread of its own, which a fork
does not copy. A call in the child would wait for ever, and `multiprocessing` forks by default, so it raises at once.

A second reader found that two threads on one feed could acknowledge each other's batch, and that `close` waited behind an idle `next`. So `ack` names its batch, and a close ends any wait.

## Times

One run, as `pip install` builds it, against `edgeward dev` with its disk in memory. Times are medians.

| | |
|---|--:|
| a put of 200 B; a get | 0.15 ms; 0.07 |
| the same of 1 MB | 7.3 ms; 3.2 |
| 100,000 keys by `items`; by `snapshot` | 305 ms; 226 |
| puts a second from 32 threads | 10,600 |

Python has no `mirror_many`, and lists no partitions: `edgeward export` does that.
