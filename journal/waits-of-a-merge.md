# What a merge waits for

**The question, written first.** A reduce-side merge gets about 150 MB/s of a link that carries 284, with a third of the cores idle. What do its slots wait for: a new connection,
a source's buffers, its disk, the window of transfers in flight, or the slowest source? One machine cannot answer this. Its workers share cores and a disk, and loopback has no delay.

**The smallest cluster that answers it.** 66 machines of four cores, each with four workers of 64 MiB, get the plan of 800 workers. With 16 million rows a worker, a third of the full size, each pair of workers exchanges
as many bytes as it does there.

**The prediction.** The window holds two transfers in flight, so the slot mostly waits for that. New connections matter, since TCP starts each with small buffers.

## The answer

**A merge waited for TCP's first receive window, and for connections that it opened too late.** With both mended it takes 0.71 of the slots' time, and runs at the link's limit. Larger buffers were not the cure.

Workers now time [nine kinds of wait](../crates/base/sys/src/waits.rs), and `bench/timeline.py waits` adds them up. The input was 4.2 billion rows in two replicas, and the merge was forced. Each row below is one night, and every answer was exact.
A *cold* night follows a restart of the workers, so it has no connections. Every night on 800 workers is like that: a pair of workers exchanges one transfer, and an idle connection is closed after a minute.
The machines are shared, and the tail of a night varies by 3 s, so the measure here is the time that the merges held their slots.

### The first visit

| Night | Slot seconds | Running | Waiting, with the window full | Waiting for the last transfers | A request's ms until its first byte | Then until its last | A source's ms to send a chunk |
|---|---|---|---|---|---|---|---|
| Cold | 1,791 | 14% | 68% | 14% | 21, of which 9 to connect | 31 | 7.9 |
| Warm | 1,327 | 22% | 54% | 19% | 16 | 19 | 2.3 |
| Cold, with twice the buffers and smaller offers | **1,990** | 15% | 31% | 50% | 40 | 69 | 12.0 |
| The same, warm | 1,252 | 27% | 33% | 32% | 32 | 40 | 3.3 |
| Cold, with Reno in place of BBR | 1,844 | 13% | 66% | 17% | 24 | 34 | 8.5 |
| Cold, with socket buffers of 2 MiB from the start | **1,456** | 20% | 63% | 13% | 30 | 16 | 2.1 |
| That with Reno, twice the buffers, and no limit on unsent bytes | 1,297 | 28% | 31% | 34% | 50 | 26 | 0.2 |

A source's disk took 1 to 2 ms for a chunk, and a merge spent 3 to 8% of its time on its own writes. Neither matters.

The kernel opens a connection with a receive window of 64 KiB, which on these machines is one packet. It grows by round trips, and a round trip takes 6 to 17 ms while the links are busy. A source holds one of its four buffers all that
time. So more requests in flight only lengthened the queue for those buffers, from 3 ms to 16.

### The second visit, with each change by itself

All of these were cold, on other machines.

| Build | Slot seconds | MB/s for a slot | Half of the machines had merged after | The night |
|---|---|---|---|---|
| 0.4.0 | 1,503 | | 8.1 s | 16.4 s |
| The new build, without the changes below | 1,564 | 51 | 8.2 | 17.0 |
| **A first window of 2 MiB** | 1,264 | 63 | 6.7 | 14.2 |
| **And connecting ahead,** with offers of 1.2 times the estimate in place of 1.5 | 1,105; 1,294 | 72; 61 | 6.3; 7.2 | 14.1; 15.0 |
| Those two, and 26% of the task's memory for transfers in place of 16% | 1,066 | 74 | 6.4 | 12.4 |
| Those two, and Reno | 1,103 | 72 | 6.6 | 12.3 |
| Those two, Reno, and no limit on unsent bytes | 1,115 | 71 | 6.3 | 16.6 |

Four slots at 72 MB/s are the 284 that a machine's link carried in a plain exchange. The last three rows gain under 5% of the slots' time, and were left out. Their nights differ by their tails.
In the slower of the two equal nights the merges waited twice as long for their last transfers, which is the sign of a slow source.

- **The window** is set through `SO_RCVLOWAT`, which is then lowered again. `SO_RCVBUF` gave the same window, but it ends the kernel's tuning, and most hosts limit it to about 200 KiB. That would have slowed distant workers.
  A link on which heartbeats are late gets [its smaller window](data-gives-way-to-heartbeats.md) instead.
- **A merge connects to all its sources when it starts,** eight at a time, so a request no longer holds a buffer during a handshake. One request in six still connects by itself, mostly the first few of a merge.

## What a merge waits for now

**The slowest machines, as sources.** A machine that loses 45% of its cores to its host maps at 0.7 of the median pace, but sends at 0.45 of it, because the network runs on the same cores. Every owner needs its runs.
[The scheduler](late-owners.md) therefore gives such machines less to receive.

**A lost SYN.** In two or three of ten later nights, the task that ended a stage had one connection that took 1.0 s, which is the kernel's first retransmission. A data connection is now tried again on another socket
every 200 ms, as control connections already were. That is worth up to 0.8 s in such a night, by arithmetic. It was not timed by itself.

## Not built

| Idea | Why not |
|---|---|
| Connecting during the map | It needs the sources in advance, and would gain only the first few handshakes of each merge |
| Fetching across the end of a merge | The machine's four workers already keep its link full |
| Pipelining the reads of a split from another worker | They take 1 to 6 s from a busy holder, at 256 KiB a round trip. The scheduler now repeats such a split on a holder instead |
| Requesting ahead into the kernel's socket buffers | That is a larger window whose memory the cap does not show |

## Wrong guesses

- **That the window of transfers was the limit.** The slots did wait with it full, as predicted. But on new connections a larger one made the merge slower.
- **That the handshake was the cost of a new connection.** It was the smaller half. Opening connections early, which was the plan, would have left their windows at 64 KiB.
- **That BBR's start was slow.** Reno was no faster.
