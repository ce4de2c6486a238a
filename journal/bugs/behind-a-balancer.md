# Clients behind a balancer lost service

**Found by** a model that tested the SDKs.

**How it showed.** Every SDK stayed on a node that was cut off, while new clients at the same address were served. Rust, Go and C# were stranded when the node that first answered was removed.

**Cause.** The node asked to be avoided, but answered pings, so its stream was kept and the balancer was never dialled again. And the balancer stood in for one node's number for good.

**Fix.** A client that has no usable node ends its idle streams to those that ask to be avoided, every 1.5 s. The balancer takes another node's place once its own has left the topology.

**Tests.** `balancer` in the conformance suite, for all four SDKs.

**Cost.** A client that reaches only such nodes makes a handshake with each every 1.5 s.
