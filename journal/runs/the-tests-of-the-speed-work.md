# The tests of the work on speed, and of the fixes beside it

Two testers who had written none of the code tried it on real nodes. The first had `09236fb0`, and the second ended on `0078ca98`.

## The cases of the bugs

Each of the 132 scripts that show a bug of `bf22d2d2` ran once, on an optimised build of `7ef5d88a`, eight at a time on a busy host.

| verdict | scripts | |
|---|---|---|
| pass | 117 | Twelve more than [before](the-tests-of-the-fixes.md#the-cases-of-the-bugs): nine of floods, and three of a visitor. None went back |
| cannot set up | 5 | The same five, which lack `cluster accept-time`. Their copies with that step did not run again |
| fail | 10 | Eight at the edge of the fault model, and two waits. They are among the [known issues](../../docs/known-issues.md) |

## The finds

| what happened | now |
|---|---|
| [A late receipt cancelled owed keys](../bugs/a-late-receipt.md), after a move, a restart or a lost reply | Mended |
| [A drain gave up the forks of a node that fell silent](../bugs/forks-removed-with-their-nodes.md#a-node-that-fell-silent) | Mended if the drain has heard it |
| [Old disks healed from each other after a restart](../bugs/a-doubt-that-a-restart-ended.md) | Mended for up to 32 restarts |
| [An old disk was given new names to lead](../bugs/an-old-disk-that-was-given-the-lead.md) | Mended |
| [True vouches forked a returning host](../bugs/forks-after-true-words.md) | Mended in part |
| `can-stop` allowed [two heirs of each other](../bugs/stops-that-were-not-safe.md), and [misjudged others](../bugs/heirs-that-were-misjudged.md) | Mended |
| [A restored keyspace's names were forgotten](../bugs/a-backup-in-another-location.md) | Mended |
| [`--until-idle` fails beside silent nodes that hold nothing](../bugs/how-a-consumer-command-ends.md#silent-hosts-that-hold-nothing), which a fix caused | Mended since |

A test, and not a tester, showed [a loss that another fix had caused](../bugs/followers-counted-under-another-keyspace.md). Its mend, `d7b46b52`, has had no tester.

## What held

- Five runs of a mixed load with a verdict for each promise, of 350,000 calls, one of them a roll from `bf22d2d2`. Five answers came over a second late on overloaded cores, which is not traced.
- Four runs of the core's load, of 1.9 million versions, with overload and mixed releases.
- Six rolls forward, back and through `finalize` on `09236fb0`, and 18 runs with most of a zone put back.
- Large heads under faults, shops that sell out, and ordinary erasures.

## The second reading

The second tester read every changed test, and found [the new rule for a deposed leader's write](../bugs/a-write-that-a-later-election-kept.md) safe.

| change | verdict |
|---|---|
| The seeds' check of watches excused any cursor that was far ahead | Looser. It now does so only at a node that has yet to hear of a fence |
| The lab went on if a leader could not be brought home | Looser. It fails again on one machine, and on several it is only counted |
| Placement's unit tests run at the newest level | Less is covered, since they no longer run at the first |
| A new story of a starved follower became a check of the window's size | It no longer measures what clients wait |
| The rest, and the `gap` before a `restored` | As strict |

`an_old_leaders_note_does_not_erase_a_later_pin` did pass without its own fix, and [no longer does](the-omitted-bugs.md#tests).

## Leads

- Two sound disks were once called old in a storm of restarts with mixed releases, and partitions refused.
- Twice a partition refused for about 5 s after a stop that `can-stop` had allowed. It did not recur without trades.
- A founding with the `init` of `bf22d2d2` and both releases once went to level 5, and the older nodes exited.
- By reading: draining a silent keeper may end an old disk's doubt, `follows_write_off` may fork falsely after a whole restore, and `note_read_editions` may store before `finalize`.
- Two stories each failed once on a build whose random sequence was another, and are not traced: `standing::a_former_group_that_has_gone_back…` stuck, and `a_view_gets_through_among_younger_trades` failed. The latter [has been traced since](../bugs/a-starved-view.md#it-still-ran-out-of-time).

## Not tried

Timers that are set during a sweep, a node's 400,000 edits a second for feeds beside an import, the fixes of rewinds, and the new rules of `can-stop`.
