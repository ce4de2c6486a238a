# What `871cc16f` mended

That release only mended bugs. Those that needed level 3 remain in a cluster that is still at level 2. [The changelog](../CHANGELOG.md) has what users had to change.

## Mended at once

### Disks and restarts

- A volume that an older release wrote for an earlier cluster is refused, whatever files the node's secrets have, unless all the keepers that it names have one too. A refusal lasts until `disk adopt`. A disk that has had 32 runs may be sound, so it waits instead unless most keepers are against it.
- A disk does not vote if its seal shows it to be old, and does not open if its secrets show it to be an earlier cluster's. `disk prune` refuses that cluster's folders.
- With f_d = 0 and f_z = 0, a partition that an old disk has forgotten no longer starts empty, and its own zone gives such a disk no more of them. A revoked token cannot vouch for an old disk.
- A forked copy outlasts its partition's deletion, expiry or restore. A former member keeps its copy until the partition's leader answers.
- `disk prune`, `cluster remove` and `status --check` find a partition that moved onto disks which were then set aside.
- A failing disk is kept until the other members can do without it, but waits for no spare that its zone cannot give.
- A failing or full disk no longer spoils the engine's manifest, and a disk with a spoilt one opens again.
- A bad sector in a large value is mended by the start after it was met, which reads all the node's data.
- A process that is killed just after it has caught up needs no dead mate.

### Trades and expiry

- Trades are slower under load: by about 5 ms at the median in a zone, and 35 ms at p99 between zones.
- A trade that only reads is never stale, and draws no partition from its writers. The holders of one that writes may read 3.25 MiB together.
- A trade cannot forge a match, or exceed a player's share of names. The repeat of one that applied is not called `refused`.
- Of contended trades, the oldest gets through, even if it only reads. A hold ends even if its decider cannot be placed.
- An expiry that waits for a hold deletes no later write. The partition's reads and writes wait too.
- A get, scan or count shows nothing that was past its time when it came, but waits for that to expire. Half a million due keys can outlast its timeout. Exports and backups wait too, for up to 5 s a page.
- No time to live begins before its call was sent. Expiry does not wait for a failover's other work.

### Backups and recovery

- A schedule counts and deletes only whole cuts, and counts none that failed its read-back.
- A restore reaches all its partitions before it changes any, closes them before it opens any, and uses no version again.
- A restore counts as staying what an earlier run loaded in any keyspace of its cut, the keyspaces beside a copy, and what its flags leave alone in the rest of its cut.
- A repeated restore skips no key, and revives no finished match. A saved fork's deletions are restored.
- A transfer goes on in a copy that has both its ends. An import checks sizes first, revives no expired partition, and keeps an expiry that a client changes meanwhile.
- A salvage takes the latest copy, and `lost restore` takes its expiry and pin. A match stays finished if a damaged copy of its registry shows that.
- A partition that was given up does not serve if its disks come back. `lost restore` waits for a dark zone that has been back since it was given up.
- A copy that was given up is kept even if its mates' disks are gone, it has applied nothing, or its partition was lost again. `forks release` saves each generation, and one that has stalled drops no later fork.
- `lost restore` names a lost partition that only the last copy of a lost directory knows, and needs `--empty-if-missing` for it.
- `restore` and `import` go on beside a dead site. They and `lost restore` name the pins that they could not set.
- Backups outlast a cut-off node, odd keys in a bucket, and more of S3's passing errors.

### Requests and SDKs

- A refused move, pin or first write has no effect, and `ls` leaves out a name whose only writes failed. From level 2, a deleted partition that is created or pinned does not retire.
- A client at a new site connects although its first seed has not heard of that site. If no seed can tell, the fate is `retry`.
- A repeat of `del --prefix --request-id` deletes nothing more. `scan` shows one version, and `watch --snapshot --json` gives expiry times.
- `keyspace drop` deletes nothing of a later keyspace, leaves no write that raced it, and waits for no deleted partition's expiry. Older SDKs retry a write that meets a drop until their deadline.
- An `issue` whose ID was used on other terms, or forgotten, fails as `request_id_reused` or `request_id_expired`, and not as `finished`. Every unknown outcome names its request ID.
- A zone's first `local` match is not created elsewhere while that zone is dark. Matches whose creator was killed leave the registry.
- A node that may have missed a new signing key, site or keyspace answers `not_serving`, so that clients try another.
- Browsers store no answer. A raw value has a `Content-Length`, `raw=false` gives JSON, and `timeout_ms=0` means 5 s.
- A sweep of tickets destroys no item, once every SDK that sweeps is updated. Go's `BeginTransfer` copies its item.
- The SDKs drop removed seeds, and behind a balancer they leave a node that cannot serve. A snapshot of a prefix no longer waits 5 s a page.
- A client that reaches only its seeds outlives the death of one, and the removal of its zone.
- Go and Rust round a time to live up. Go and TypeScript give a very far expiry as the latest time that fits. C# refuses an oversized trade as `TooManySteps`, and heeds a certificate's key usage.
- The console says when its watch falls silent, and `demo --keep` when its folder was made with another port.

### Access and overload

- Trades' results, watchers, JSON replies, peers that do not read, and small writes all over large partitions keep to the memory budget.
- Stalled connections are closed when others need their room. A connection has the shares of its newest token. A full zone takes transactions whose gets are small, and gives a retry its first answer.
- No admin token can hold off its revocation by a new one, and that reaches a node which nobody can dial.
- A removed node can neither stop a member nor change what it stores. `ExportChanges` names no partition that the token may not read.

### Placement and membership

- A zone that comes to lack hosts neither shrinks the directory, nor stops repairs and handoffs in the others.
- A late founder on this release does not raise the level of a cluster that `559070fa` founded.
- `invite` adds a node with its host, outlasts a change of the catalog, and needs no round trip to a removed zone. `apply` refuses an empty address, and a position that is no number. `renew --all` reaches long certificates too.
- Partitions that span zones leave one whose disks are all slow. Elections, creations and retries succeed even if every sync takes seconds.
- The move of a large, busy partition needs no election. A partition follows writers whose own node is short of CPU.
- Any zone that both ends reach serves as a detour, and a request waits for a late one. A node with a full disk replaces a dead gateway. Nodes whose addresses have all changed meet by their topology files.
- A thawed node ends overdue calls within 250 ms, and gives new ones their whole timeout within 2 s. `/readyz` says no on a node that hears no other host.

## Mended after `finalize`

- The surviving parts of a trade agree if its decider is written off, and trades under way survive a salvage.
- Items in a trade's answer have their true version and expiry. A decider's failed condition comes before another part's error, and before `results_full`.
- A hold puts off no other key's expiry. Stranded trades leave room for those of other keys, and trades that only read leave no large results.
- However many keys are due, a transaction or a trade sees none that is past its time, and a read need not wait for all that fell due before its own.
- A time to live that was set with no agreed time keeps no error of a fast clock.
- Volumes that are put back on rebooted hosts do not pass while one of their keepers has a later record, even if it is silent.
- The processes of several zones can restart beside a dead node. Restarts and moves wait for no keeper that has yet to run, and with one or two zones no host is most of a node's keepers.
- A backup has the expiry that each partition had at the saved version.
- A repeated restore deletes no newer name, needs no `--accept-loss` for what it closed itself, and without `--overwrite` loads no partition that its first run left alone.
- A restore after `keyspace drop` loads again. A restore or a drop that stalled leaves a later keyspace of that name alone.
  For these, a restore needs the root partition if it has `--delete-others`, or goes into a keyspace that you created.
- After a restore into a new cluster, or the loss of a directory, a name that is in no backup uses no version again.
- A listing's page token shows nothing of keyspaces that its caller may not read.
- A peer connection that hangs in a proxy is replaced after 10 s.
- A zone that was given up keeps its own matches that no backup had, as forks.
