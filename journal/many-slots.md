# Thirty-two tasks in one process

**The problem.** One worker of 16 GiB was no faster on 32 cores than on 8. A profile showed little, because the time was
spent waiting. So each task thread was asked 20 times a second where in the kernel it slept (`/proc/PID/task/*/wchan`).
Of 32 threads, on the rollup of 384 million rows:

| Waiting, on average | In the map | In the distinct stage |
|---|---|---|
| For another thread: in the map, presumably the one that reads ahead | 15–17 | up to 3 |
| In `mmap`, `munmap` or `mremap` | 6–8 | 7–10 |

The guesses had been too few threads for serving runs, a lock of our own, or too few tasks. It was none of them.

**More slots made smaller splits, and small splits were read slowly.** A scan read into huge pages only if its slice was
larger than its read-ahead. With 32 slots a split is 13 MiB, just under, so the disk ran at the speed of
[scattered pages](disk-io.md). The huge pages are now cut to fit the slice.

**A process has one lock on its address space.** Every task mapped its buffers afresh and grew its tables by remapping,
and each unmapping holds that lock while it interrupts every other core. Now a worker with several slots keeps what
tasks have finished with, in a part of the cap that is set aside for it. A mapping is reused only at its exact size, so
no buffer holds more than its user counted on, and tables grow by powers of two so that sizes recur. Size classes, or
leaving small buffers to the allocator, were not built: both keep memory that no share accounts for.

Both are in `c671a7a`, and were timed together. A quiet AMD EPYC, cold, in turn, every answer exact; the floor was 3.2 s.

| | Seconds | CPU seconds | Map | Distinct |
|---|---|---|---|---|
| 8 cores, before | 10.3, 10.8, 10.5 | 71, 77, 75 | 3.3 | 6.4 |
| 8 cores, after | 9.6, 8.5, 10.0 | 68, 60, 71 | 3.3 | 5.6 |
| 32 cores, before | 11.5, 11.7, 10.6 | 110, 111, 106 | 6.8 | 3.8 |
| 32 cores, after | **5.8, 5.6, 5.4** | 95, 93, 89 | 2.7 | 2.5 |
| 32 cores, after, with splits of 56 MiB | 5.6 | 91 | 2.7 | 2.5 |
| 32 cores, after, as 4 workers of 4 GiB | 6.2 | 104 | 2.7 | 2.7 |

Afterwards, fewer than two threads were in any of those three calls, and four processes are no faster than one. The map
runs at the disk's speed, so half the job can no longer gain from cores.
