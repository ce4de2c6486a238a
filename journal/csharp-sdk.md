# The C# SDK

## The problem

Unity games had no SDK. Unity has no HTTP/2, so gRPC is out, and a package for it should have no dependencies and no reflection, which ahead-of-time
compilers handle badly. The SDK also has to keep its p99 within 2 ms of the Rust SDK's. We had Debian's Mono 6.8, and **did not run Unity** or Microsoft's .NET.

## One thread for each client

| option | for | against |
|---|---|---|
| `ClientWebSocket`, with a lock round the dispatcher | There is no framing to write. | .NET Standard 2.0 cannot tell it to trust a cluster's authority. Reads, writes and timers all go through the thread pool. |
| A blocking thread for each socket | It is simple. | A phone would have a thread for every node of its zone. |
| One thread that polls every socket (chosen) | The dispatcher needs no lock, and runs unchanged on the tests' virtual clock. A game's main thread only encodes its request. | It needs its own WebSocket framing, and a stream beneath `SslStream` that ends reads on that thread. |

Only the last was built, so there is no comparison of speed. A call changes threads twice: to the client's thread, and to whichever thread continues its task. Running
continuations on the client's thread would save the second, but one caller that blocked there would stall every call, so we did not.

## Mono cannot check a cluster's certificates

The usual way is an `X509Chain` with the cluster's authority as an extra root. On Mono that throws `Cannot decode public key from unknown OID` for an
elliptic-curve certificate, and `ECDsa.Create` is not implemented.

| option | against |
|---|---|
| Accept any certificate | Anybody on the path could take the token. |
| Install the authority in the machine's trust store | Every Mono program there would trust it for every host, and a player's device allows no such thing. |
| Give clusters an RSA authority | It would change every cluster for one runtime's sake. We did not try whether Mono then accepts the nodes' certificates. |
| Pin the hashes of the nodes' certificates | Every renewal and every new node would need a change to every client. |
| Verify the one signature in the SDK (chosen) | It is cryptography by hand, against the rule to use libraries. |

The exception is kept small. The authority signs nodes' certificates directly, so there is one signature, two dates and one name to check. The check handles no secret, and uses an addition
formula without special cases. The runtime still does all of TLS. The tests try certificates from OpenSSL: genuine, altered, self-signed, signed by a namesake, signed by
a node, out of date, and for another host. A client without `AuthorityPem`, as on a player's device, never reaches this code.

Our first version knew only P-256, which we had assumed. The demo's authority was on P-384, and the SDK now takes both.

A review then attacked the check. It forged nothing against a `ca.pem` that `edgeward certs` had made, but the first version accepted too much:

- It took any certificate in `ca.pem` as an authority, even a node's, and it did not check that the key was on the curve.
- It accepted a client's certificate or an intermediate's as a server's, and ignored the issuer's name and name constraints. These matter with an authority that signs other things too.
- It accepted padded signatures, and it remembered refused certificates, so that a peer could fill its cache.

All of these are fixed. The check should go as soon as the oldest runtime that we support can build an elliptic-curve chain.

## Mono's TLS makes most of the garbage

The client's thread allocated about 71,000 bytes for each of 2,000 calls made one after another. That fits Mono's `SslStream` replacing a 16 KB buffer before and after
every read and every write. Those buffers count as large objects, so they bring on full collections:

| `MONO_GC_PARAMS` | full collections in 2,000 calls |
|---|---|
| none | 8, each in two pauses |
| `major=marksweep` | 8 |
| `major=marksweep,nursery-size=1m` | 31 |

Only reflection could reach the buffer. At thousands of calls a second, more than 1% of calls meet a collection with any of these settings, so the p99 depends on how long a
pause is, and not on how many there are. The guide and the driver therefore use the last setting, which has the least to free each time. That choice is reasoned:
the machine was too busy to compare the settings' latencies.

With that setting, Mono's log gave a full collection about 1.5 ms, and stopping the threads 0.4 ms more. `MONO_THREADS_SUSPEND=coop` cut the latter to 0.1 ms, so the driver sets that too.
(These are the lower quartiles of 15 collections each.)

**The target is missed.** `edgeward lab sdks scenarios/quiet-zone.toml --driver sdk/csharp/driver --set duration_s=20` gave these on an 8-core machine that ran nothing else, in three rounds:

| | write p50, ms | write p99 | read p99 | most writes a second | CPU µs a write |
|---|---|---|---|---|---|
| Rust | 3.29, 3.16, 3.43 | 4.39, 4.61, 5.05 | 3.88, 4.13, 4.42 | 129,000, 130,000, 100,000 | 3.1, 3.1, 4.3 |
| C# on Mono | 3.59, 4.01, 5.27 | 6.61, 7.99, 10.95 | 6.15, 7.30, 9.89 | 57,000, 49,000, 44,000 | 46, 57, 64 |

The median p99 is 3.4 ms above Rust's, where 2 ms are allowed. No request failed. We believe that the collections above are the cause, and have not run another runtime.

## What the tests caught

- One case of `sdk/cases.json` failed because a new stream's first ping waited for the next idle tick, up to 50 ms, instead of leaving at once.
- The conformance suite gives some calls a timeout of more than a day, which the SDK refused. It now takes any positive timeout.
