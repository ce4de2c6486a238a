# Testing the cluster and the shard alone

## The problem

After [the split](three-owners.md), `cluster` and `shard` could be built alone, but only their smallest parts had
tests. The rollback check, the failure detector, routing and admission were tested only through whole simulated
clusters, where a failure names a seed and not a rule. The simulator checked no invariant of `cluster`, and
one of `shard` itself.

## Scripts

Each crate has a `tests/scripts` folder, in which a test plays the peers, the log and the clock of one `Cluster`
or one `Shard`. The scripts use the public methods, and not each inner type, because the rules that matter span
several types. For example, whether a refusal may reach a client depends on the router, the table of requests
and the doubts together. A shard's view comes from a real `Cluster` that is never told what the shard does,
so there is no mock.

To see whether they can fail, we made 24 one-line mistakes, one at a time: 14 in `cluster` and 10 in `shard`.
The new tests caught all 24, and in 22 cases exactly one test failed. We chose the mistakes after writing the
tests, so that is no measure of coverage.

The new `check_invariants` run after each turn of a script, and after flushes in the simulator. They held on
2,000 seeds. Neither they nor the scripts found a bug.

The scripts do not reach gateways, relays, snapshots, eviction or a partition that the shard leads.

## Workloads and fault plans: less was repeated than we thought

We expected the lab, the simulator and the process tests to hold three copies of one workload and one fault plan.
Two things were really repeated, and each now has one home:

- **Recording a history through the Rust SDK.** The process tests had two recorders. They now have one, which
  translates responses with the lab's functions.
- **Cutting off nodes or a zone.** Five places built the same pair of cuts. They now call `Cut` in `link`.

That saved only 17 lines. The rest only looks alike:

| what | why it stays apart |
|---|---|
| the mixes of requests | The lab's is the game's, and its figures depend on it. The simulator's draws its weights from the seed, and aims at retirement, expiry and bursts. The SDK tests' is mostly additions with short timeouts, which show a write that was applied twice. One generator would need a setting for each difference, or would change what each test does. |
| the plans of faults | The lab lays out overlapping episodes in advance, so that several machines can follow one plan. The simulator's nemesis chooses as the run goes, and can strike between two messages. The SDK tests do one fault at a time, half of them between client and node. |
| the translations into a history | The simulator translates the store's types, the lab the API's, and the SDK tests a JSON that any language can speak. `history` must know none of these, since it is a second opinion. |
