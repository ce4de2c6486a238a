# Counts and range deletes whose cost is bounded

**Problem.** A leaderboard needs a player's rank, the top ten, and a way to clear old entries. With only
forward scans of 10,000 keys, a rank among 100,000 took up to ten requests, each of which carried
every key to the client. Each new operation also has to respect two rules of a node: it must know
beforehand which pages it needs ([a shard has no reader](no-reader.md)), and it runs on the thread that
serves every other partition.

## A count

| option | pages read for a rank among 100,000 keys | what else it costs |
|---|---|---|
| Walk the range on the leader | every leaf of the range: at least 196, since a leaf holds at most 512 keys | One cheap request could load a whole 256 MiB partition. |
| Walk it with a limit, and let the client continue | the same, over several requests | The total is not from one version. |
| **Keep each leaf's number of keys in the head** | **2** | The head grows by one or two bytes for each leaf. |

The head already lists every leaf with its first key, so we added the count there. A count loads the two
leaves at the ends of its range, and adds up the numbers between them. The test
`a_count_over_100_000_keys_reads_two_pages` measures the 2. The first two options were not built. A tree of
counts would make the sum logarithmic too, but the list is flat on purpose, and the sum is one pass over
integers that are already in memory.

## A range delete

etcd deletes a range of any size atomically. We could drop whole leaves without reading them, and so do the
same, but three things need to know which keys went: the pages of large values are named only inside their
leaves, a watcher of a narrower prefix must be told of its keys, and every SDK's mirror would need a new
kind of edit. So a range delete is an ordinary action that removes the lowest 1,000 keys and says whether more remain.
Watchers see plain deletions. Deleting the partition is still the atomic way to drop any amount.

The limit counts keys, and not leaves or bytes read, because replicas cut their leaves in different places
and must still delete the same keys.

**What needed care.** The leaves that a range delete needs depend on what happens before it in the same
log entry. Up to 256 keys may expire first, and earlier actions may have deleted others, so the delete
looks further than its own limit. The preload allows for both. That is also why a transaction may have only four
range deletes: 256 of them could have made a replica load the whole partition for one entry.

A player token may delete a range only within a prefix that it may edit. The prefixes `""` and `~` also cover
the transfer records, which such a token may not change, so they are refused unless the token names those too.

## A max that changes nothing

An add always writes its key. A max that does not raise its key writes nothing: the key keeps its version, the
partition keeps its own, and watchers are not woken. Most reported scores are not records, and every
viewer of a board would otherwise be told of each.

## Checking them

The history checker puts a key *in doubt* when one of several writes with unknown outcomes may have changed it.
A range delete with a limit spreads that doubt, because which keys are the lowest depends on the doubtful ones.
The checker removes a key only if too few keys can lie below it to have filled the limit, and otherwise puts it in doubt too.
A count must lie between the keys that are certain and those that are possible.
