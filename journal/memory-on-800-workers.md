# Workers over their cap after a restart of 800 members

**The problem.** The rollup of 38.4 billion rows ran on 800 workers of 64 MiB. Release 0.3.1 had a median peak of 50.5 MiB. The next build, which was
started with `--trust-disk` on copies of the same folders, had a median of 58.5, and 15 workers took 64.0 to 67.1 MiB. No peak rose after the first job.

**How we knew where to look.** A worker's peak was its own process's high-water mark plus about 28 MiB, so the executors were not the cause. The workers that
had started last had the highest peaks: a median of 61.4 MiB against 58.2.

**Wrong guesses.** With 160 local workers and a table of 19,200 files, the new build's worker process took only 0.7 MiB more than 0.3.1's. Pausing 50 of them
until they were declared dead added under 1 MiB. With real files and 8 workers, the compact map peaked 1 MiB lower than 0.3.1's map. So it was not the plan, the
list of files, moving replicas or the compact shuffle.

## The cause

A worker whose disk is trusted announces its new epoch to every member, every 250 ms until that member has responded. If all disks are trusted at once, every
worker connects to every other. 800 local workers had 2.8 MiB of private memory each before such a restart, and a median of 17.6 MiB after it (at most 24.1),
without any job. Two of them ran under `heaptrack`.

| What stayed | Size | Why |
|---|---|---|
| Freed connections and encoded messages | 8 to 10 MiB | The allocator returns only the top of its heap. The worker trimmed the heap at its start and when a job ended, so the whole first job ran beside this |
| Three empty queues of outgoing messages | 2.5 to 3.8 MiB | They kept the capacity of the largest burst for ever |

The cluster of 0.3.1 was newly founded, so the two nights did not compare the releases. We did not restart 0.3.1 in this way.

## The remedy

- A worker that does not lead shrinks those queues at every tick. A leader fills them with every round of heartbeats, so it keeps them.
- A worker with a cap under 2 GiB trims its heap before an executor gets work, at most once a second. That covers any burst, such as an election or a snapshot.

Taking the memory from the tasks was not tried. It would slow every job, for memory that nothing uses.

320 local workers were restarted with `--trust-disk`, and ran a small rollup 20 s later. These are single runs on a busy machine, and the size of the burst
depends on the load. The two changes were not measured separately, but only the first has acted in the first row.

| MiB, as median and highest | Before | After |
|---|---|---|
| The worker's private memory before the job | 5.3, 12.9 | 4.1, 7.9 |
| The high-water mark of the worker's process after the job | 12.1, 20.1 | 11.0, 15.2 |
| The peak of a worker with its executor | 17.9, 38.1 | 15.0, 29.6 |

The burst itself is as large as before, and grows faster than the number of members. It peaked at 28 MiB on 800, where no task ran beside it. With all 800 on one machine,
the election took almost three minutes. An announcement that sends only the worker's own epoch, and backs off, would be cheaper, but changes the protocol.

## Merges of a compact shuffle that ran out of memory

With `--merge-on-reducers true`, 3,042 attempts of the same cluster were retried with smaller buffers, where 0.3.1 had 3. [It has since been fixed](bugs/compact-merges-out-of-memory.md).

**Wrong guess:** that the map keeps memory for each bucket. The retries came only while the map stage ran, but all 3,017 that succeeded were merges. They were 37% of
the merges that followed a map in their executor, and 1% of those that followed a merge. Local maps with 789 parts never ran out of memory.

No local merge ran out either, with 8 to 24 workers. But a compact plan leaves a merge little room:

| The largest sample of a merge, in MiB | Plain | Compact |
|---|---|---|
| The executor's heap | 2.6 | 5.1 |
| All its private mappings | 33.2 | 35.2 |
| Its limit | 37.4 | 36.4 |

So the likely cause is the heap that a compact plan and its map leave, which a merge's budget does not count in full. The retry keeps the answer exact and
the worker within its cap, and costs time.
