# Long lists of files

40 TB is 30,000 files or more. A list that long strained two things: each worker's memory, and the leader's link.

## Memory

**The problem.** Every worker holds every open job's plan: in the log, in the catalog, and decoded, where a path costs
about 180 bytes. Only the long job's own tasks made room for that, so a job beside it kept its full share.

| Option | |
|---|---|
| Send each task its own files, and keep the list on the leader | Any worker may become the leader, so all need it anyway |
| Compress the list with zstd | Not built. The leader looks up a file for every task, and would unpack a block each time |
| Only charge the list to every task | Leaves five copies of several MiB, which arrive while a task is using its share |
| **Keep it packed everywhere, and charge what is left to every task** | Chosen |

Each file is stored as the bytes in which its encoding differs from the one before. That knows nothing of the fields, so
it also packs object keys and table files. A folder as Spark names it takes under 20 bytes a file. Random names, tags and
file ids do not pack.

Three workers of 64 MiB ran the rollup on 24 million rows over and over, while a job read 32,000 paths. `VmHWM` in MiB,
one run each:

| | The rollup alone | Beside the list |
|---|---|---|
| Before | 43, 43, 43 | 61, 55, 44 |
| Now | 45, 44, 45 | 48, 46, 47 |

The two binaries differ by more than this change. That run did not itself pass the cap, but a rollup that peaks at 51 MiB
has no 18 to spare.

A plan may take a thirty-second of the smallest cap, and all open plans 4 MiB. Past either, the job is refused with exit
code 3. **Still not covered:** a task that is already running when a plan arrives keeps its share until it ends.

## The leader's link

**The problem.** An entry leaves once for each worker. Heartbeats queued behind all those copies, and
[one long result had already cost a leader its place](a-thousand-workers.md). Results were then cut into instalments, but
`table put` and plans were not, and even an instalment held up everything else for half a second.

| Option | |
|---|---|
| A second connection for large messages | It shares the link, and Raft takes reordered appends for losses |
| Relay through √N followers | Not built. It is the only way to take the bytes off the leader's link, but needs its own handling of dead relays and of order |
| Derive file ids from the attempt | Not built. It would save about 6 bytes a file, and ids would no longer be unique by chance alone |
| **Pack the list, cut every long one into instalments, and send each to a window of followers at a time** | Chosen |

Pacing alone would not do: a leader resigns when an entry has taken 8 s to commit, which
[surveys rely on](old-disks.md). Instalments alone leave heartbeats behind each of them.

**Modelled, not measured:** the real control plane on virtual time, 800 workers, a link of 100 MB/s that sends in order,
and disks that take 1 ms. Packing took 2,400 files from 22 bytes each to under 16.

| Window | 2,400 files: published after | Longest wait of any message | 19,200 files: published after | Longest wait |
|---|---|---|---|---|
| None | 0.16 s | 299 ms | 2.4 s | 586 ms |
| 16 MiB | 0.16 s | 168 ms | 2.4 s | 168 ms |
| **4 MiB** | 0.16 s | 42 ms | 2.4 s | 42 ms |
| 1 MiB | 0.16 s | 11 ms | 2.4 s | 11 ms |

The window is 4 MiB because answers wait for an fsync, and with real disks 1 MiB would leave the link idle. A link that
sends in order reaches a majority at half time even with no window. Real connections share it and should all end
together, which is where the earlier estimate of 0.45 s came from. That gain is not measured.

**A wrong first version** took any answer from a follower as room in the window. The answer to one instalment's commit
then made room for the next before that had left, and messages waited 113 ms. An answer now frees only what it covers.
