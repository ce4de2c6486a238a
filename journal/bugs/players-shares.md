# One player could take every name, and all of the disks

## How it showed

A review found it by reading, and a test of the frontend showed that a player with `write` for a prefix was given every name that it asked for.
Once a partition of the directory is full, nobody can create a name that hashes to it, and nothing is ever given back. It had two siblings.
The price of an issued name was counted by each node, so a player who asked many nodes could fill a registry. And players who filled the disks stopped the servers' writes too.

## The cause

Every limit on a player was a rate, kept in one node's memory. The nodes that hold the directory did not know who had asked.

## The fix

A request now names its player. The write that adds the player's entry to the directory or a registry has two more conditions, and leaves a receipt
([`schema/shares`](../../crates/schema/src/shares.rs)).

- The subject has fewer receipts there than its share. That keeps one player from taking the others' names.
- Three quarters of that partition are free. That keeps any number of players from taking the servers'. It looks at the real size, and so holds after a rebuild or a restore,
  which have no receipts. It is three quarters and not half because entries grow afterwards, as their partitions move and retire.

Matches that retire away from their birth zones leave epitaphs in the directory, which many players together could also fill it with. Those are refused once three quarters are full,
and the match then stays frozen and listed until there is room.

Disks have one more level of room, at twice the reserve, from which players' writes that grow the state are refused.

We considered a counter for each subject in place of the receipts. It would be smaller, but an issued name must be given back, and a receipt does that by expiring.
We also considered a share that grows with the token's rate, which would have let one token with a high rate take everything again.

Other things that a player can fill were looked at, and had bounds already: results and kept changes for each partition, watches and connections for each subject,
and the markers of absent watches. Transfer records are keys of a partition that the player could delete anyway.

## The tests

`a_player_who_may_write_a_prefix_gets_only_a_share_of_the_directory` has moved from the frontend's tests, whose node has no directory, to the tests of processes.
`shares` in the simulator has deletion, restarts, other zones and the disks. The tests in `schema/shares` fill a real directory partition, and a share of a registry.

## The cost

Wire format 9 and disk format 8. A name that a player creates takes 55 bytes more in the directory. A service whose token has narrow rules is a player too,
and is now held to a player's share: one that creates many names needs a token for whole keyspaces. Players are refused once a quarter of the directory is full, whoever filled it.

## What is not bounded

Nothing counts a subject's bytes across partitions, so one player can still use up the players' part of the disks, at its rate. The other players are then refused as much as it is,
though the greedy should be refused first. [A later line for large partitions](room-for-the-modest.md) mends most of that. We considered letting small partitions go on growing, but one player's 10,000 issued names
of 64 KiB each are more than the reserve. A fix needs a count of bytes for each subject that follows its partitions as they move, and we have not tried one.

Weighed again, and not built. A count in each leader's memory would be lost at every restart and move, and the disks are filled over days. A count in each partition's state would need an owner
for every key, since one player may delete what another wrote, and each node would have to add them up without loading its partitions. That is a new format for every page.
To let anybody grow below twice the reserve also takes from the room that is kept for servers. The refusal is retryable, and nothing is lost.

## Many accounts

**How it showed.** Somebody with many accounts gets many shares. A dozen or two, by the length of their names, filled the players' part of a registry, and a player with no name was then refused too.

**Cause.** The test of room was the same for a subject with no name as for one with thousands.

**Fix.** A subject that has eight names in a registry gets more only while that holds under 48 MiB. So the last 16 MiB of the players' part take over 2,000 accounts to fill, even with the longest names.
No rule can do without such a number, since any room is finite. The rule is a condition of the birth's one write, because a registry remembers a refusal under the caller's ID, and a second write could not follow.

**Tests.** In `shares::tests` in the schema: `two_dozen_accounts_that_take_all_they_can_leave_another_player_a_name`, which was expected to fail, and `it_takes_thousands_of_accounts_to_fill_the_players_part_of_a_registry`.

**Cost.** A new kind of condition in the log, so disk format 9. Players with many names are refused at 48 MiB in place of 64.
