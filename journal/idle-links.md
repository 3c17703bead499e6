# Why the link is idle on the rented night

`bench/rented.py` with 48 million rows on four workers, before the compact shuffle. Each link carries 59 MB/s. These are single runs on a busy machine, with the link sampled twice a second. Nothing was changed.

| Slots, and memory | Link busy in the map | In the distinct stage | Time over the link's floor |
|---|---|---|---|
| One, 256 MiB | 59% | 62% | 1.80 |
| One, 1,024 MiB, where nothing spills | 73% | 67% | 1.54 |
| Four, 400 MiB | 70% | 75% | 1.46 |
| Four, 1,800 MiB | 88% | 77% | 1.32 |

- **The map** keeps the link at 96% until the run memory is full. The disk's rate then equals the map's output, and the two take turns: a spill waits for an eviction, and the downloads wait for the spill.
- **A distinct task** has one span at this size, so it fetches and then counts. Only other slots fill that gap.
- About a second goes to planning, and another to the last stage, which is a seventh of so short a night.

Fetching across the ends of tasks was not built. At the true size a range has ten spans, within which the fetcher already reads ahead, so this night overstates that gain. Evicting from the first spill on,
when the plan expects the runs not to fit, would use the disk during the map's first four seconds. That is the first thing to try. The target of 90% is missed.

## The second attempt

The first section is the state before the changes below. The bench now draws each link's use over time (`--time-line`), and gives its workers priority within their
quotas. With that, three runs at loads of 100 to 230 agree within 2%.

The default night has 192 million rows on eight workers of one core and 256 MiB. The builds took turns, three times each, and every answer was exact.

| Build | Seconds | Over the link's floor | Link busy in the map | In the distinct stage |
|---|---|---|---|---|
| 0.3.1 | 34.4, 34.1, 34.5 | 1.72 | 59% | 61% |
| The first compact shuffle | 27.6, 27.4, 27.3 | 1.56 | 74% | 62% |
| With these changes (`33821b1b`) | 23.7, 23.5, 23.4 | 1.33 | 90% | 67% |

**That is 0.69 of 0.3.1, where the target is 0.6, and 1.33 of the floor, where it is 1.1.** The distinct stage misses its 90%. Planning and the group stage take 2.6 s together, which alone is 0.15 of this short night's floor.

### What was built

- **Room for the coming spills.** The memory kept free was at most an eighth, which was less than one spill. It is now the largest spill of the stage for each task that is writing, up to half.
  So the disk works while the task fills its buffer, and the memory still ends nearly full, since the last tasks close. It needs no estimate from the plan.
- **Splits of objects are queued down to a backlog of one for each slot,** where it was two. A split that was not queued costs 0.3 to 0.5 s of idle link.
  These two gave the map's gain, and were not timed apart. Where nothing spills, on four workers of four slots, the map went from 80% to 86% in one pair of runs, and stayed at 83% in another.
- **Fetching across the end of a task.** A task's spare buffers receive the first transfers of the task that is queued behind it. The distinct stage went from 8.5 s to 8.0, which we put down to this.
  Handing over the buffers needs no memory. A cache below the fetcher would have needed a second copy of them.
- **As many downloads as fill the link.** On separate machines, dozens of connections overflowed a slow link's queue and lost heartbeats. A scan now keeps about one for each 8 MB/s that arrives, and at least six.
  Climbing towards the best throughput was rejected, because a worker's slots would each gain by taking from the others. The map of a large worker on a fast link took 8.6 and 7.5 s, against 9.1 and 7.6 before.
  The effect on losses was not measured here.

**Workers of four slots gained nothing that we could measure:** 25.0 s before, and 25.0 and 26.5 after, on eight of them at a quarter of the rates. That night has five ranges for each slot, so hardly any is queued.
Its map also ends unevenly, with 10 to 13 splits a worker, and the worker with 13 then limits the distinct stage too.

### Why the distinct stage stays near 70%

Each row is one run of the default night. The unchanged build gave 63 to 75%, so only a large effect would show, and none did.

| Guess | Test | Link busy |
|---|---|---|
| Too few transfers in flight | 1.6 and 3 times the buffers | 70%, 67% |
| | Transfers a third as large | 66% |
| The disk | Reads twenty times as fast | 68% |
| | The server reads a chunk while it sends the one before | 75% |
| The cores | Twice the quota | 68% |
| BBR | Reno | 65% |

A script that only exchanges 2.6 MB messages over the same links reaches 94% with four in flight. With a barrier after each seven, and 0.1 s of computing, it reaches 71%. Looking one task ahead gives 81%.
Twice the buffers then give 74%, and servers that send only two or three messages at a time give 79 to 83%.

**So the cause is the barrier.** Connections get very unequal shares, each task waits for the slowest of its sources, and one task ahead is not far enough. The next step would be to queue two tasks,
or to make a task many spans long. At the true size a task has ten spans and its worker four slots, so this night should overstate the loss. That was not measured.

### What lost

- **Queueing reduce tasks down to a backlog of one** gave 71% against 64% on a night of half the size. But in the scheduler's model of 188 workers it split tasks needlessly, and slowed a late loss.
  A backlog of two failed one of those tests too. It stays at four, so the last few tasks of each slot are not fetched ahead. Letting idle slots take queued tasks back would remove the trade-off.
- **Room for one more spill** than there are writers changed nothing: 23.4, 23.1 and 23.2 s against 23.3, 23.5 and 23.3. Those builds had the compact shuffle's columns too.
- While fewer tasks are queued than there are slots, the first free slot may take another's successor, whose bytes are then fetched twice. That cost up to 6% of the input in some runs.

### Not built: workers that measure their disks and links

Stating the true limits, which is the best that a measurement could give, took 15.5 s against 15.8 on eight workers, with the same topologies. On four workers it chose a grid for the group stage, which then took 2.3 s, against 1.2 for a direct one with a little more memory.
Between machines the planner already makes the shuffle compact and sorts its blocks. And [probes have misled it before](prefetching.md#removed). So the right plan needs no flags, and they only improve the estimate of `EXPLAIN`.
