# A crowd of clients takes turns

**The problem.** 200 clients that queried one small table at once, on six workers of 256 MiB, nearly all failed with "no replica could be read: it closed the connection".

The first guess was that the number of connections alone caused it. But on fast links all 200 passed, although connections were evicted. With links of
2 MiB/s, all 200 failed. Each client read 2.5 MB for its sample, over 16 connections, and hedged each read to all three holders. A read then took longer than a connection
survived, since each new one evicted one in the middle of its request. So the links carried only bytes that were thrown away.

## What was tried

Each row is one run of 200 clients, on links of 2 MiB/s and six cores of a heavily loaded machine. The table has 200,000 rows in one file.

| Design | Answers | Seconds |
|---|---|---|
| 0.2.1 | 0 | 53 |
| Evict only idle connections, and tell other callers to back off | 65 | 167 |
| The same, with no hedges after a "busy" | 60 | 181 |
| Back off, read each footer once, serve tasks before clients, and drop the second timeout | 200 | 31 |
| **The same, with a hedge delay that follows the response time** | 200 | 29 |

In the second and third rows, 50 and 30 clients failed only because four such experiments together had used up the machine's threads. The others failed with "a read of input took over 60 s".
So a queue alone only moved the failure: a scan's timeout, which is meant for a hung disk, also counted the time in a worker's queue, and tasks failed too, behind hundreds of clients.
Stopping hedges after a "busy" gained nothing, probably because it keeps a client at the one holder that is known to be full.

The three changes of the fourth row were not timed apart:

- Each of a sample's 16 strata read the same 64 KiB footer. Sharing it saves about 1 MB of the 2.5.
- All clients together take one place in the queue for a store's buffers, and at most three quarters of its transfers.
- A client's read of a replica has only the network's timeouts, under which it waits for up to five minutes while the holder answers pings.

The adaptive delay gained 3 s, which is within the noise. It was kept because workers warned of their limit once, against seven times.
With the last design, 200 clients that never paused got all of 570 answers, with a median of 26 s and a longest of 43 s.

## Taking turns

[An earlier fix](bugs/readers-fail-at-the-connection-limit.md) kept evicting active connections, lest stalled readers hold every place. They still lose theirs after 15 s without progress.

Clients that poll are almost never idle, so they could keep others out for ever. The first remedy closed a connection after its request whenever a caller had been refused. The test
showed that this starves the caller all the same: the closed peer reconnects at once, while the other is asleep. Now the connection stops reading and waits to be evicted, so its place goes straight to a newcomer.

Keeping a sample with each table would remove most of this traffic. It was not built.
