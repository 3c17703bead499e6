# The leader at a thousand workers

Everything here was measured on one shared machine of 32 cores, with real processes of 64 MiB and their folders in
memory, one run each. Other work was running, so times are rough. The 320,000-split jobs that ended, and each night with
a loss, were checked and were exact.

## What the log costs the leader's link

An entry leaves once for each worker, so at 800 workers a kilobyte costs 8 ms of a 100 MB/s link. A file takes about 24
bytes to list.

| Entry | Before (computed) | Now |
|---|---|---|
| Accepting a job on a table of 19,200 files | About 370 MB, or 3.7 s | It names the table's version. All traffic of such a submission, the client's sample included, was 6–7 MB |
| The report of 800 workers | About 12 MB | The leader keeps the rows for each worker, and replicates the rest |
| A result of 2,400 files | About 45 MB, or 0.45 s | **The same.** Random file ids and holders would pack by only a third, so the cure is fewer files |
| A result of 19,200 files | One entry | Instalments of at most half a second each |

Splits depend on who holds each file, and holders change while a job runs. So a worker cannot look the files up when it
first needs them: each fills the plan in as it applies the entry, which all do at the same place in the log.

The price of not replicating the rows: on more than 64 workers, `job show` lists no workers once the leader has changed.

**The last row was a failure, not a delay.** With 800 workers on a loopback shaped to 100 MB/s, heartbeats queued behind
the entry, and saving the table cost the leader its place: 10.5 s and an election. In instalments it took 6.6 s and
none. A second connection for large messages was rejected unbuilt, since Raft answers reordering by sending the entry
again. `table put` and plans had the same problem until later, when the 2,400 files got cheaper too: see
[long-lists.md](long-lists.md).

## 320,000 splits

1,000 workers, 19,200 files, 326,400 splits of 10 kB. The tasks are tiny, so they come as fast as the leader can go.

| | Job | Wrongly declared dead | Leader's peak | Leader's processor |
|---|---|---|---|---|
| At first, three runs | Not ended after 52, 90 and 100 s | 473, 1,551 and 2,685 times | 39–43 MiB | Up to a core |
| Now | 33.5 s | 0 | 41.5 MiB | 25.9 s, or 0.75 of a core |

The first guess was that a starved task thread held the allocator's one lock, and so silenced its worker. But when the
deaths came, 99% of the control threads were idle, and so was the machine. The leader was behind: merges of thousands of
runs make its steps long, the runtime served only 61 connections between two steps, and it blamed workers whose reports
it had not read. Now every ready connection gets its turn, and while its queue stays full, silence counts at an eighth
of its pace. The two changes were made together, so which mattered more is not known.

The cap is kept. **Half a core is missed** at 10,000 tasks a second. That is under 80 µs a task, and an
idle leader takes 0.13 of a core, so the same job spread over ten minutes projects to about a fifth of one.

### A second look at the processor

The same shape again, with smaller files and the folders on disk: 1,000 workers, 19,200 files, 326,400 splits of 1 to
2 kB. One run each, beside builds, which set how fast the tasks came.

| | Tasks a second | Leader's share of a core | µs a task, idle cost included |
|---|---|---|---|
| Idle | 0 | 0.13 to 0.15 | |
| Before, on a busy machine | 5,400 | 0.45 | 83 |
| Now, on a quiet one | 14,400 | 0.83 | 58 |
| Now, on a busier one | 9,400 | 0.59 | 62 |
| **Now, with every task thread on one core, for 30 s** | **1,200** | **0.30** | |

40 TB in ten minutes is 533 splits a second, or about 1,100 if the map has half of that time. **At that rate the leader
takes 0.30 of a core, which is under the half that was asked.** It passes half a core at about 7,000 tasks a second, which is 320,000 splits
in 46 s. With tasks that take no time it goes as fast as it can, so no saving would keep it under a half: it would only
run more of them. A limit on the rate would, and was rejected, since it would slow a job to idle a core that has no other
work. Its peak was 35 to 38 MiB.

The profile is flat. Sending takes 35%, most of it the kernel delivering on loopback and waking the receiver, which a
real leader would not pay. Receiving takes 9%.

- Working out a merge's coverage took 11%, by making a set for each of its thousands of runs. It now sorts numbers.
  Each attempt's deadline is also no longer worked out before it can have passed. The runs are too noisy to say how much
  of the fall from 83 µs is theirs.
- **A wrong guess:** that waking the leader for each report was dear. Letting it step once a millisecond, switched on and
  off every 3 s within one job, gave 65 µs a task against 58 without. It was removed.

## The rollup on 1,000 processes, losing 10

384 million rows on 32 cores, timed from outside. Every version gave the exact answer.

| | Ready | Clean | With the loss | False deaths | Elections | Peak |
|---|---|---|---|---|---|---|
| At first | 2.2 s | 17.8 s, after one of over 33.9 | 20.2 s | Over 2,000 | 3 or more | 32 MiB |
| The control thread at nice −20 | 2.7 s | 20.8 s | 17.9 s | 0 | 0 | 29 MiB |
| With all of the above, and [suspicion](suspicion.md) | 1.5 s | 12.8 s | 13.6 s | 0 | 0 | 31 MiB |

The machine was quieter for the last row, so the times are not a measure of the changes. A leader among 1,000 busy
processes gets too little of a core as its fair share. Raising a priority takes privilege: **without it, a local cluster
this crowded should still have false deaths**. That was not run again. Lowering the other threads instead would starve
jobs beside any other program.

In the last row, at least seven healthy workers were suspected over the two nights, and the client's clock exceeded the
job's own by 1.5–1.8 s. In two later clean runs nobody was suspected, planning and submitting took 0.3 s, and the client
exited 0.1 and 0.7 s after the job's end was proposed. What makes that vary was not found. The median transfer, 152 KiB,
misses 256 KiB, since each worker has only 11 MB of input.

## The rollup of 40 TB under the limits of 0.2.1

Release 0.2.1 limits a job's tasks, and counts the finished ones. Each plan below is from `EXPLAIN` with `--input-size 40TB --cores 4`, and a sample table of
4 million rows. [The simulator](simulator.md) was then changed for the occasion, to submit one job of that shape to such a cluster and to lose ten workers 3 s into
it. Its tasks move no data, and it splits none, so this checks admission, scheduling and the result, and not memory or time.

| Workers | Splits | Tasks | Limit on tasks | Disk | In the simulator |
|---|---|---|---|---|---|
| 800 of 64 MiB | 91,226 of 418 MiB | 423,123 | 524,288 | 34.5 TiB | Accepted, and exact |
| 1,000 of 64 MiB | 93,656 of 407 MiB | 436,677 | 524,288 | 34.7 TiB | Accepted, and exact |
| 800 of 16 GB | 76,705 of 497 MiB | 99,389 | 125 million | 17.3 TiB | Accepted, and stopped unfinished after 12 min of real time. Exact with 799 ranges in place of 22,372 |
| 1,000 of 16 GB | 95,905 of 398 MiB | 206,159 | 125 million | 34.5 TiB | Accepted, and exact |

The third plan is a direct exchange, so each of its ranges reads all 76,705 runs. Release 0.2.0 planned 298,024 splits for 64 MiB, and the same as now for 16 GB.

### With 1,000 processes, ten of which are lost

The rollup of 288 million rows ran on 1,000 workers of 64 MiB. Unlike the runs above, all their folders were on one disk, and builds and tests shared the 32 cores,
so the times say nothing about speed. Ten workers were stopped with SIGSTOP early in the map stage. All four results had the expected digest.

| Commit | Clean | With the loss | Peak | False deaths | Changes of leader |
|---|---|---|---|---|---|
| `9d5636a5` | 75 s | 69 s | 48.3 MiB | None in these jobs | 2 |
| `591c2f53` | 92 s | 84 s | 59.4 MiB | 9 | 3 |

The changes of leader came before the run with the loss, most of them while the input was being saved. Their cause was not traced.
