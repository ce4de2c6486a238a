# Checking creation and cancellation

## The problem

[A creation counts once it is confirmed](confirmed-creations.md), and that rule is as important as any in Paxos: if it
is broken, two generations of a name both acknowledge writes. But its conditions were built in three files of the
router, between timeouts and placement, and the leader's half was a flag among the leader's timers. Nobody could read the rule in
one place. Only stories and seeds checked it, and they try the orders that somebody thought of or happened to draw.

## One module

`schema/creation` now holds the directory's entry, the five updates that may change it, and what a leader knows of the
confirmation. An entry's fields are private, so the router cannot build one or choose its condition. The router still
decides when to try. The module is in `schema` because both the router and the leader need it, and because its conditions
compare the entry's bytes, so that they are only right together with its encoding.

The simulator gave the same fingerprint before and after on 300 of 300 seeds.

We also read the two other rules that lie outside Paxos, and found a piece of each elsewhere. The inbox decided what
to answer to a write that was meant for an earlier run of the process. `Cluster` let a removed node write without the
rollback check, an exception that the rule's statement did not mention. Both are now in their rule's module. The witnesses'
half of the rollback check stays in `cluster/watermarks`, because the view contains it and the check reads the view.

## What to model

| option | why, or why not |
|---|---|
| Whole nodes | One election and two reads of real replicas are [2,256,244 states](checking-paxos.md#walks-or-models). A deletion and a second creation would be out of reach. |
| A specification in TLA+ | It would check a copy of the rule. It could not notice that two ballots compare wrongly as bytes. |
| **The shipped module and store, with Paxos reduced to a log and its leaders** | It checks the real conditions, and relies on the Paxos models for the rest. |

We built only the last. Every message is sent as soon as anybody could send it, and is never taken out of the network.
So the model needs no steps for loss, duplication or death: a creator that dies is one whose later messages are never
delivered. Routers need no state either, since a router may act on any entry that the directory has ever held.

That an abandoned name can be created again is not a property of one state. So from each state in which the directory
holds no leader's floor, the model destroys every node and message, and lets new nodes run until a write is acknowledged.

| rival creators | creations of the name | leaders of each | states | depth |
|---|---|---|---|---|
| 2 | 3 | 2 | 126,541 | 40 |
| 2 | 2 | 3 | 124,715 | 31 |

**The models found no bug.** With the planted mistakes they take 10 s of one core.

## Can the check fail?

The tests plant these in the model's use of the module, and demand the property that each breaks.

| mistake | property broken |
|---|---|
| creating without a condition | one group serves at a time |
| cancelling without a condition | a written generation is not cancelled |
| serving before the confirmation | each write has the next version |
| taking a failed publication for a confirmation | a written generation is not cancelled |
| writing the tombstone before the freeze is committed | one group serves at a time |
| never cancelling | an abandoned name can be created again |

To show that the model depends on the shipped code, we also broke twelve lines of the module by hand, one at a time.

| change | first property broken |
|---|---|
| a cancellation may replace a floor of round one | one group serves at a time |
| a cancellation's condition never holds | created again |
| a creation may replace its rival's first floor | one group serves at a time |
| a later generation's floor confirms | one group serves at a time |
| an earlier generation's floor confirms | created again |
| a first floor confirms | one group serves at a time |
| an empty log confirms | one group serves at a time |
| a failed condition counts as success | one group serves at a time |
| a retirement has no condition | created again |
| a publication has no condition | a written generation is not cancelled |
| a cancellation forgets the name's version | created again |
| a deleted partition retires before it is frozen | none: an assertion in the store fails first |

## Wrong guesses

The first version took 23 s. Remembering the store's answers brought that to 17 s. We then took the recovery from each
state to be the cost, but remembering its results gained nothing, and we took that out again. The cost was in copying
the world for deliveries of stale messages, which change nothing.

## What is not checked here

- The write-off of a lost zone is safe only behind a fence, which involves the catalog and real voters. It stays in
  `partition/leading/generation`, and [the simulator checks it](generations.md#what-the-simulator-found).
- The model assumes that the callers obey the module: that a leader holds its requests until the confirmation, and that a
  creator waits for the directory's answer. The simulator's `creations` stories run the real callers.
