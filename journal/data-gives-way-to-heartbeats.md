# Data gives way to heartbeats

**The problem** (bug 144). A shuffle fills its link's queue, heartbeats wait behind it, and live workers are declared dead. [More patience](bugs/leader-behind-a-bad-link.md)
made that worse. A rented machine's link is saturated for most of a night.

| Option | Verdict |
|---|---|
| Mark control packets as urgent | Not built. Only some queues look at the mark, and a provider's shaper is not ours |
| Lower `--network-rate` while heartbeats are late | Not built. It needs the link's rate, and a wrong guess idles the link. A fixed limit had not helped, since it does not bound what many senders have in flight to one reader |
| **Shrink the data sockets' buffers while heartbeats are late** | Chosen. The queue holds only what is in flight. TCP's own clock keeps the link busy, so a false alarm costs little |

Lateness is the age of a control message that the peer's *kernel* has not acknowledged, so a paused or busy process causes none. The window is what the link
carries in 2 to 512 ms, by its recent peak.

Twelve workers of 64 MiB ran the rollup twice, each behind a token bucket in both directions. Each row is one trial on a busy machine, and the new build was only lightly optimised.
A job was stopped after 100 s.

| Links, queue, congestion control | Before: deaths, suspicions, called slow; seconds | After |
|---|---|---|
| 16 Mbit/s, 4 s, BBR | 0, 1, 1; 19 and 22 | 0, 0, 0; 18 and 20 |
| 8 Mbit/s, 1 s, CUBIC | 0, 2, 0; 37 and 34 | 0, 0, 0; 30 and 26 |
| 8 Mbit/s, 1 s, BBR, reduce-side merge | 0, 4, 0; 19 and 25 | 0, 0, 0; 19 and 29 |
| Only the leader's at 4 Mbit/s, 2 s | **9,** 4, 1; 20 and 6 | 0, 0, 1 (the leader, rightly); 8 and 1 |
| 3 Mbit/s, 4 s, BBR | **34,** 17, 0; neither ended | 0, 6, 1; only the second ended, in 77 |
| 2 Mbit/s, 4 s, CUBIC, a quarter of the rows | 0, 5, 1; neither ended | 0, 4, 0; 91 and 84. In a third job, 0, 4, **5** |
| 1 Mbit/s, 2 s, BBR, the same rows | 35, 20, 1; exit 4, no end | **13,** 10, 0; 92, no end |
| 400 kbit/s, 1 s | 51, 20, 0; exit 4 twice | **62,** 21, 0; exit 4 twice |

## Loss, where the queue is short

On 16 separate machines with queues of 50 ms, 0.3.1 declared workers dead during the *map*. Downloads from S3 overflowed the queue, a quarter of all packets were lost, and the
control connection's retransmissions backed off beyond 3 s. No window helps there.

A script sent ten messages a second on 40 connections of each kind for a minute, through a firewall rule that dropped 25% of their packets. These are the gaps that the reader saw.

| Control socket | Over 0.5 s (a suspicion) | Over 1 s (an election) | Over 3 s (a death) |
|---|---|---|---|
| BBR, the default here | 276 | 50 | 8 |
| CUBIC | 261 | 64 | 13 |
| BBR with `TCP_THIN_LINEAR_TIMEOUTS`, **our first fix** | 280 | 46 | 11 |
| BBR with a least timeout of 50 ms | 38 | 13 | 4 |
| Reno with linear timeouts | 315 | 18 | 0 |
| **Reno with both** | 4 | 0 | 0 |

The kernel applies linear timeouts only after slow start, which a thin BBR connection apparently never leaves. The shorter timeout needs Linux 6.15.

Twelve real workers then lost 25% of their packets in *both* directions, for half a minute of idling and one job. Deaths fell from 93 to **10,** and leaders from nine to one. But the job, which
had taken 84 s, had not ended after 100. That is one trial each at a load of 170, and a small window may be the cause, since it leaves TCP only timeouts. At 5% neither build suspected anyone, and no window closed.

## What is left


- At 1 Mbit/s and below, the *control* traffic fills the leader's link. At 2 Mbit/s it took 1.7 s to send this job's entry to eleven members, and at 400 kbit/s hardly any data ever flowed.
- At 2 and 3 Mbit/s equal links are still called slow now and then. A probe lasts half a second, which is less than one transfer takes there.
- Executors' downloads from S3 have no window. If they alone fill the queue, the shuffle shrinks its own for nothing.
- Nothing was measured at a rented machine's real rate. There the window is hundreds of KiB at its smallest.

**A wrong guess.** We took the first alarm of each job, before any data had moved, for a false one. It was the plan, and it usefully closed the windows before the first burst.

**Not built from the same design.** Votes that are renewed after an fsync of 8 s (bug 108) change the consensus protocol for disks that count as hung. A child process for
all disk calls (bug 106) would cost a copy of every byte, so that a killed worker can exit while a FUSE server hangs. Both stay open.
