# Keepers that are gone

**This rule was taken out again,** since [it lost confirmed writes](bugs/a-keeper-that-was-excused.md). Its records are read and ignored.

## The problem

After a power cut, a node that has no witness [waits for all its keepers](bugs/outvoted-keepers.md). A fleet always has a dead host, and each host keeps about six nodes.
In three zones of four, with one host that had died and been replaced 45 s before the cut, 40 of 48 partitions refused until an operator vouched.

## The options

| | why, or why not |
|---|---|
| Go back to a majority of keepers | It brings back a loss: five keepers that went back outvote the one that knows |
| Give up on a keeper after a timeout at the start | The same loss, later |
| Relieve dead nodes in the catalog, as a drain does | Not built. Each death and return would change the layout, and so start a census on every node. A relief that is committed while a node waits would act as that timeout. It needs the root, which a cut-off zone lacks |
| **The disk itself names the keepers that are gone** | It needs nobody's agreement, and a disk that goes back loses the name with the rest |

## The rule

A current run logs a keeper as gone once that has not answered for 10 s, while a majority does. An idle node asks only every 30 s, so it takes up to 40. Any answer takes the name out.
A start asks a gone keeper eight times after the last of the others has answered, which takes a few seconds, and then does without it. A majority must still answer. A lapsed mark still needs them all. It needs level 4.

The same drill then left 0 of 48 refusing. The model `silent_keepers` has the rule, and catches three mistakes: ignoring a gone keeper that answers, outvoting one that answers late, and keeping the names when the disk goes back.

## What it costs

A keeper is dead when snapshots are taken. It comes back. Then the node and all its other keepers are put back, and that keeper is silent again. The node now passes, where it used to wait. Any relief has this case, since the snapshots would have the relief too.

The first form of the model excused only that one start. It found that the next start passes even if the keeper is heard, since the first has left a seal and firsthand marks. The loss has happened by then.

## What is left

A host that dies in the power cut itself still stops the nodes that it keeps. That is the history in which the wait is needed. `status` then names every node that waits for its report, which is more than need to be vouched for.

The model has at most five keepers with two gone. With six it had not ended after 23 minutes of a core.

## Two defects of the first form

A second model found both by reading. Each now has a story in `keepers.rs` that failed before the mend.

- **A loss.** The eight questions were counted from the node's start. If the other keepers came up later than that, five of them let it claim at once, its own claim was then a witness, and a gone keeper that answered 50 ms later was outvoted.
  The model's start was one step, which hid that. Now each first answer of another keeper begins the count again, and a run that has done without a keeper has no witness until it is judged.
- A keeper that had not been asked counted as answering, so an idle node that was cut off logged live keepers as gone. Now the others are asked each second while one is suspect, and silence counts only from when a majority last failed to answer.
