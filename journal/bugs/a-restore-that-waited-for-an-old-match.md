# `lost restore` could not be finished once its zone was back

**Who found it.** [The audit](../runs/the-check-of-23319d84.md#a-restore-that-waits-for-an-old-match), once.

**How it showed.** The command was killed, and its frozen zone thawed. Every repeat failed with "a node has yet to drop the old" match, and the fence stayed open, so the zone served nothing of that keyspace.

**How we traced it.** We killed the command after each of its changes in turn. Only one moment failed: after it had rebuilt the zone's registry, and before it had settled the fence.

**Cause.** A repeat has every node ask about the generations that were written off, and settles the fence only once none holds any. It left out the names that had members again, as the registry had by then.
So the returned nodes kept their old registry, and asked that about the matches. Behind an open fence it refuses, and does not ask the directory about itself either.

**Fix.** The repeat also announces the end of a registry that has been rebuilt.

**Test.** `a_run_that_was_killed_after_it_rebuilt_the_registry_can_be_finished_once_the_zone_is_back`.

**Cost.** A repeat asks each node once more.

## What is left

`status --check` passed while that fence was open. It reads the directory only once some node has a new disk or has been removed, and no node reports a fence.
A node could report an open fence cheaply, but the longer part of a recovery comes after that is settled. To show it, every `status` would have to read the directory. We have made no attempt.

## Two leads that were no bugs

- **The drop of an old edition timed out after a zone's loss.** That edition has lost partitions too. `status` names it, and after its own `lost restore` the drop ends. The runbook now says so.
- **A watcher of an outlived, lost match stayed `unavailable`.** We could not repeat that, with or without a feed, and with the match's registry lost or not. After `lost restore` each watcher got `changes_gone`, and a new one `finished`.
