# The order of the code

## The problem

The guided build takes a fifth less CPU at peak than `cargo build --release`, which is what most people run. The profile of a busy node is [flat](cold-code.md), and two thirds of it is our own code, run about once a turn.
In one profile, 1,203 functions had 99% of those samples. They would fill 358 pages, and lay on 997, scattered over 58 MB. On a virtual machine each page that the processor has forgotten costs two walks of page tables.

## How it was measured

Runs of `peak` differ by more than this gains. So the even zones ran one build and the odd zones the other, for 10 s, and then they swapped. The figure is the geometric mean of the two ratios of their CPU, from which the host's mood and the zones' loads cancel.
`x/ab.py` in `8b2a3b57` does that. The machine was a virtual one with 32 cores of an AMD EPYC, and its host took under 0.3%. Each row is one such pair.

| | even over odd zones: as given; swapped | CPU |
|---|---|--:|
| **a plain build, with the sampled functions linked together** | 1.13; 0.97 | **0.926** |
| a guided build, with cold blocks split off, `ext-tsp`, and hot sections kept apart | 1.06; 1.04 | 0.991 |

The method gives no latency, since the lab does not tell the zones apart. That pair used a list from a smaller city with few moves. The shipped list is a later one, and has the SDK's functions too.

On twelve cores of a busy Intel machine, two zones gave 1.09. Its host took 8% of one run and 3% of the other. There the nodes also have cores to spare, and [the beat](the-beat.md) turns any saving into more turns, so we do not think that it measures the cost of a turn.

## The choice

`crates/cli/hot-code.ld` names the functions without their hashes, and `scripts/order-code` makes it. A name that has gone matches nothing, so an old list only gains less. It adds some seconds to the link.
The build uses it only with no flags of the user's, and after a trial link, since not every linker reads such scripts.

- **A committed profile** would give plain builds the whole fifth. It is megabytes of binary, needs a wrapper around `rustc`, and stops matching whenever a dependency or the compiler changes. Not built.
- **The guided build's further options** gained too little to tell, and are not used.
- **Huge pages for the hot code** were not measured: the kernel gave the file's mapping none.

**The wrong guess** was that the layout could not matter, since [huge pages for all the code](cold-code.md#what-we-did-not-keep) had gained nothing. That trial was on a quiet zone, where the beat hides any saving.
