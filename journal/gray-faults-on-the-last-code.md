# Gray faults on the last code

These ran on `d7f4675c`, with data in memory. Each had eight cores, and four ran at a time. None was repeated.

| run | seeds | result |
|---|---|---|
| a dip in all nodes' CPU | 581, 24908, 16982, 2529, 23345 | All five passed the lab's checks, promise 5 among them. |
| `slow-site` | 4244033206 | It passed its checks, and failed no request. |
| `slow-node` | 42178778 | It passed its checks, but **failed 4 requests**, between 100 and 110 s. The target is none. |

We did not trace those four, and no test shows them.
