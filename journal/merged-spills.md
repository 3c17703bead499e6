# Writing each row to disk once

**The problem.** On workers like Larkspur's, the rollup moved 2.3 times the necessary disk bytes, and took 121 s where the disks
need 59. That was measured at `120d17b` on the *scale model*: 47 four-core machines, each with one worker of 1,800 MiB, 192 million
rows and a disk of 125 MiB/s. A reducer has room for 48 MiB of rows, so one pass needs over 5,000 buckets. A map task's spill of
35 MB then has 6 KB for each, which is too little to read from a disk. So the planner used few buckets, and each reducer
spilled all that it received again.

## The options

| Option | One disk read in the scale model | Cost | Evidence |
|---|---|---|---|
| Tasks of 300 MiB | About 16 KB | Takes 700 MiB from the runs, and makes tasks long | Measured before this work: 1.4 times the necessary bytes, 82 s |
| Evict whole runs in groups of 256 MiB, bucket by bucket | About 50 KB, or 150 KB with larger reducers | Memory is half a group short of full, on average. What has been served cannot be evicted first | Reasoned |
| Evict one stripe of consecutive buckets from all runs | About 400 KB | The ranges that are being reduced are 13% on disk at one source and 100% at another, and the busiest sets the pace | Reasoned |
| **One log for each bucket, and evict the longest** | **About 300 to 400 KB** | Two more copies of each byte, and an index of 16 bytes a block | Built, `0b079fe` |

A worker appends each block to its bucket's log as the spill arrives, without opening it. An index says which run each part of a log
came from, so runs stay separable, and coverage and recovery are unchanged. Evicting the longest logs is replacement selection: a log
is written when it has twice the average length, so a read is `2 × run memory ÷ buckets`, whatever a task's size. Three things follow.

- Memory is always nearly full, so it is full when the map ends.
- Each source has about the same share on disk for any hundred buckets, because the order of eviction is unrelated to the order of ranges.
- Any bucket can be chosen. When the second exchange needs room, what has already been served is evicted first. It is written, for the sake of
  recovery, but is not read again. By arithmetic that saves 0.35 GiB of reads, or 3 s, in the scale model.

A reader holds positions in a log and copies under that bucket's lock, so a slow one pins no memory. Each eviction writes a file of its own,
because a write that extends a file makes the direct reads of that file wait. That is from knowledge of ext4, and was not timed.

A spill that is more than half of the run memory, and does not fit in what is free, is still written by its task. That covers
workers of 64 MiB, whose runs have 2 MiB.

## Measurements

In the scale model, at `d94c141`, which still had the old row format, one clean run took **66.0 s**: 44.0 in the map, 20.1 in the distinct stage
and 1.6 in the group stage. Each machine read 7.66 GiB in 25,000 reads and wrote 2.52 GiB, which is **1.09 times** the necessary. The targets were
72 s and 1.2 times, and the aims of 63 s and 1.05 times were missed. The workers peaked at 1,482 MiB of their 1,800. Most of the difference is
memory that is guaranteed to tasks and to messages but was not touched, and each 125 MiB of it is worth a second.

On one shared machine: 4 workers of 448 MiB with one core each, and 192 million new rows, read from memory. `--task-memory 16MiB` gives about the
scale model's ratio of (task memory)² to all shuffle data. Three runs of each, alternated, every answer exact. Bytes are from the kernel's counters,
and include two copies of a 65 MiB result.

| | Read, MiB | Written, MiB | Reads on one worker | Reported as spilled, MiB |
|---|---|---|---|---|
| `120d17b` | 7,779 to 7,807 | 7,552 to 7,554 | 25,400 to 30,600 | 7,420 to 7,422 |
| With the logs | 2,426 to 2,440 | 2,899 to 2,907 | 2,800 to 3,600 | 2,767 to 2,776 |

The machine's load was about 100 on 32 cores, so the times (25 to 40 s, against 41 to 43 s) mean little. With 8 workers of 64 MiB, the bytes
differed by 0.1%, and the processor time was 45 to 51 s, against 48 to 49 s.

One worker of 1,100 MiB with four cores, 72 million rows on disk, and the disk limited to 125 MiB/s each way, read 2,802 MiB in a job of 23.5 s. So
the disk was reading for 95% of the time. That is one run.

In one profile of a worker of 1,800 MiB, the eviction thread had 1.5% of the samples, and the slots' threads 5.7% against 3.0% before. Over half of
the latter was the kernel clearing pages, so an empty pool is now kept for up to 20 s for the next job.

Keeping one spill's worth of memory free, in place of two, was tried on that limited disk, three times each. It read 22 MiB less, but the map took
0.2 s longer, so it gained nothing.

**Very many buckets cost processor time.** 40 TB on 800 workers needs about 100,000. Forcing that many on one worker of 4 GB gave the exact
answer, but took 56 s of processor time against 33 s, in one run each. Most of that was the map's scatter and the kernel clearing pages. It also
wrote 480 MiB more, since each bucket has a partly empty page and each block a header.

## What was not built

The first plan was to grant each kind of task its own amount of memory, and to hold a reducer's input compressed. The logs made both unnecessary,
since small spans no longer mean small reads. A smaller grant for the map would gain nothing: what counts is the memory that the runs have when the
reduce starts. Shrinking the tasks of a 16 GB worker to 128 MiB when the cluster is small would save about 7% of its disk bytes, by arithmetic, and
nothing at 800 workers, where the spans must be large to keep the requests few.

Tasks of 96 MiB in place of 128 would save about a second in the scale model, by arithmetic. But they would need a third more requests, and would
lower the limits on wide queries and long rows.

One thread evicts at a time. A worker with many cores and a very fast disk may find that a limit, and it has not been measured.

## The last resort

The pool's limit can move, because indexes are charged to it. The same mechanism serves a task that has run out of memory twice: it waits
up to 15 s for the other slots' tasks, takes their shares, and borrows the runs' memory, evicting them. Only then does its job fail. The pool hands
out its lowest pages first, and shrinks by moving the highest. Releasing scattered pages instead would split its huge pages, which the kernel may
then join again, past the cap.
