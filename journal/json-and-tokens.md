# JSON for people, and tokens that any node can check

**JSON.** Protobuf's standard mapping writes every key and value as base64 and every version as a
string, which nobody can use from curl. Hand-written routes read well, but would be a second copy of
the API, with a second set of access checks to forget. We drive a small mapping of our own from the
descriptors, and turn each HTTP request into a gRPC call inside the process. A new method gets its
route by itself, and the test that walks every route with bad tokens reads the same descriptors. The
price is two extra encodings on a path that is not meant for load.

**Request IDs by hand.** An ID must carry its time, and few shells can make a UUIDv7. So
`1798773589000-order-42` is an ID too. A UUIDv4 in text is refused outright, since its random "time"
would make it expired or from the future by chance.

**A refused purchase looked like a success.** Its reply was 200 with `"failed_condition":0`, and zero is
false in JavaScript and Python. `applied` is now a field of the `.proto`, not only of the JSON, because a generated
gRPC client also reads an absent index as 0. A failed transaction keeps status 200: it is an answer, and HTTP
libraries tend to discard the body of a 4xx. A failed `If-Match` gets 412, as the standard demands.

**`Idempotency-Key` was ignored, so a retry paid twice.** Most clients send a UUIDv4, and we could have dated
such a key when it first arrived. But once its result was forgotten, a late retry would look new and be applied
again. So the header is a request ID like any other, and a key without a time is refused with the two forms that work.

**Integers beyond 2^53.** JavaScript read the sum 9007199254740993 as 9007199254740992. Writing every 64-bit
field as a string, as protobuf does, would make `version + 1` a concatenation in every program. We write a
string only where a double would round. The price is a field with two types, which `BigInt` and `int` both accept.

**Tokens.** A stored token would need a lookup, and a zone that is cut off must keep serving. So tokens
are signed, and only revocations are stored, in the catalog that every node already holds. The
signature is a keyed hash rather than a public key's, because nodes issue tokens too, so they would
hold the private key anyway. A token's ID contains its expiry, which lets old revocations be dropped.
The keyed hash was a mistake, and [JWTs replaced it](player-tokens.md).

**Fairness.** A fixed cap for each connection is too small for one big client or too large for twenty.
We use the rule of switches' shared buffers (Choudhury and Hahne, 1998): a connection may hold twice
what is free. It needs two counters and no list of connections. In the unit test, twenty greedy
connections still leave a newcomer room for over 500 requests.
