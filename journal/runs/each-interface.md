# Small and large calls through each interface

One client made one call at a time to `edgeward dev` of `22d05d7f`, on loopback, with its data in memory. Each cell is the median of 60 calls, in ms.
Values are 80 random letters unless stated. Each answer's length or `applied` was checked. This is one run, at a raised priority on a machine
that was busy with other work, so only the large ratios mean anything.

| | get | get 1 MB | scan 10 | scan 10,000 | 2 puts | 256 puts | put 1 MB | trade of 2 | trade of 32 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Rust | 0.8 | 4.8 | 0.8 | 11 | 0.9 | 1.6 | 5.8 | 1.1 | 2.1 |
| Go | 0.8 | 4.1 | 1.0 | 18 | 1.1 | 1.9 | 11 | 1.6 | 3.0 |
| TypeScript | 1.4 | 7.3 | 1.4 | 24 | 1.8 | 2.8 | 20 | 3.6 | 4.4 |
| C#, on Mono | 1.0 | 30 | 1.2 | 61 | 1.4 | 2.3 | 73 | 2.2 | 3.6 |
| HTTP, with the reply left unparsed | 1.4 | 5.0 | 1.7 | 66 | 1.5 | 3.8 | 8.4 | 1.9 | 3.4 |
| WebSocket with JSON, and no TLS | 1.4 | 12 | 1.5 | 82 | 1.4 | 3.7 | 17 | 2.0 | 3.9 |

Two gaps stand out.

- **A large scan in JSON took six times as long as in protobuf.** This matters most, since that time is spent on the node's thread, where other players' writes wait for it.
  `/v1/kv` decoded the reply to a `DynamicMessage`, transcoded that to a typed message and back, built a `serde_json::Value` with a map for each key,
  and printed it through `Display`.
- **C# takes six to twelve times as long as Rust for a megabyte.** We did not find out whether that is Mono's TLS or the SDK's own copies.

## Writing JSON with no tree

A reply is now decoded once, and a `Serialize` for the dynamic message writes straight to text. These are three runs in turn, by the same method.
A set of replies with odd bytes, large integers and errors came out the same, byte for byte. The other cells did not change beyond their noise.

| scan 10,000, ms | before | after |
|---|---|---|
| HTTP | 46, 65, 59 | 19, 21, 19 |
| WebSocket with JSON, parsing included | 42, 39, 30 | 27, 28, 27 |
| Rust, for comparison | 9, 10, 9 | 11, 9, 8 |

What is left is probably the dynamic message. Walking the protobuf bytes ourselves would save that, at the price of a decoder of our own. We did not build it.
