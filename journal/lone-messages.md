# Lone messages in a large cluster

## The problem

`fleet-on-one` founded 960 nodes, and then filled 32 cores until a creation failed. We guessed at a feedback loop of probes, handshakes or elections.
The counters of 24 nodes showed none: no elections, hardly a lost peer, and with 2,100 partitions the cluster was calm at 1.3 to 1.9% of a core a node.
It was a steady cost. A node sent 250 frames a second to create 2.5 partitions, and had 31 ms of CPU for them.

Profiles of 60 and 120 nodes on two cores are flat: no function of the node has over 4%. With 30 processes to a core a wake-up costs about 90 µs, whatever it does. So we counted frames and wake-ups.

## What changed, all only above 96 nodes

The counts are from the simulator. Those a second are for one of 480 nodes. Where two rows share a figure, they were not measured apart.

| cause | now | gain |
|---|---|---|
| A new partition told a registrar in each of 23 zones. Each frame passed two relays, was probed for, and left entries for a stranger at both ends | The news passes from node to node in frames that leave anyway | 261 to 168 frames a creation among 16 zones, heartbeats included |
| The answer to a lone question was itself probed for | The frame that first acknowledges an awaited one is not awaited | Four frames become two, by construction |
| A forward to a stranger began with fast heartbeats, each relayed twice | The link begins at rest | 39 to 13 relayed heartbeats a creation, with the next row |
| Slow heartbeats between zones were 1 s apart | 3 s, as within a zone | 12.3 to 4.4 frames a second |
| Each of 23 zones had a sentry | Only the three nearest, either way. A relayed frame on a resting link asks for an answer | 14 frames a second among 24 zones, on paper, to 2.4 |
| A sample of clocks asked all 39 neighbours | It asks two | 12.9 to 0.6 frames a second, over 6 s that hold one poll |
| Ticks were 20 ms apart for 120 ms after any sync, and after any frame | 40 ms once nothing is awaited, and up to 5 ms early to share a turn | 80 to 42 turns with a timer due a second, under the light load |

With the first two rows and the sentries' in place, the other four take an idle node from 68 to 50 frames a second, and a lightly loaded one from 126 to 103.

The price: in a quiet cluster the news of a partition takes up to 9 s, and until then a visitor asks the directory. An idle far peer's death is noticed in 6 s, not 2.
A zone's loss may also take longer. With 18 nodes, `--mesh-limit 0` and two crowded cores, `recovery_p99_ms` was 465, 473, 485, 494 and 590 at 3b741f4a, and 502, 561, 573 and 709 at 31d240cc, which has other changes too.

## What went wrong

- A stranger's link that stayed at rest found a new exit or gateway only by probes, which back off. A visitor's write took 1.04 to 1.08 s. Waking the link at the first probe gives 0.63 to 0.75 s.
- The lab's clients took turns to fill their partitions, a few at full speed (56d7dc8d). That halved the frames, but 60 nodes on two crowded cores had finished neither way after 80 s. It was not tried on 32 cores.

## On 32 quiet cores

One run each.

| `fleet-on-one` | before | after |
|---|--:|--:|
| Creations a second for each node, 40 to 80 s into the run | 1.9 to 3.0 | 4.0 to 4.6 |
| Set-up, against a target of 120 s | failed | 208 s |
| Idle node, against 1.5% | | 2.3%, over 20 s that include the end of the set-up |
| A node under the light load | | 3.3%, which is every core |

The run was stopped after 350 s, past its faults but before its checks, so it has no verdict. Under that load a node has about 300 wake-ups a second for 130 frames.
In the simulator a quarter of its frames are the sentry's heartbeats, and a tenth are listings with keepers. The injected delay costs one more wake-up for each turn that sends.

`disrepair` failed no request and broke no promise in 10.6 million operations. Its `degraded_write_p99_ms` was 129, against 15. The 2.5 s before any fault had 14.9, on a machine three quarters busy over the run.
A few writes took just over a second, well after the fault, in four of six phases. 15 nodes on two cores did not show it. Both were [traced later](runs/disrepair.md).
