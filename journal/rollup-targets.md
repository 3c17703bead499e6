# The rollup's targets, and the distance that is left

**The question.** On 8 workers of 64 MiB the rollup took as long as in 0.2.1, and several other targets had no current figure. Where does the time go, and which targets are met?

**The answer.** The map waits for the disk, and its bytes have not changed, so its cheaper code gains nothing. We tried seven changes to a task's memory and to the plan, and kept none.
The target for small disks is about reached, by estimate, and the others are missed. Running the other workloads found [a wrong answer](bugs/rank-in-place-of-a-code.md).

Unless a figure is called busy, it is from one of two idle AMD EPYC VMs of 32 cores, with release builds that took turns. Every answer was checked, and every cap was kept.

## The targets

| Case | 0.2.1, seconds | Now | Result | Target | Limit | Designs tried |
|---|---|---|---|---|---|---|
| 384 million rows from a cold disk, 8 workers of 64 MiB in cgroups | 14.6, 14.3, 14.5 | 13.8, 14.4, 14.4, 14.5 | **0.99** | 0.7 | 0.70 for today's processor time with no wait. 0.88 with the map at the disk's rate | [Ranks](counting-by-rank.md), [a loan](lending-idle-memory.md), and those below |
| The same on 2 workers of 4 cores and 1,800 MiB, with disks of 500 MB/s | 17.1, 16.9 | 17.1, 16.9, 16.9. In waves 15.6 | **1.53** times the input's read. In waves **1.41** | 1.15 | 1.45 for the 16 GB that it reads. In waves 1.27 | [Waves in two forms, and a reduce-side merge](counting-in-waves.md) |
| The same in memory, one worker of 16 GiB | 10.6, 7.7, 7.9 | 7.4, 7.8, 7.7 | **0.97** | 0.7 | 0.84 for today's processor time, and about 0.45 for the scan alone | Ranks, waves |
| 48 million realistic rows, 8 workers of 64 MiB | 4.5, 4.6, 4.3 | 2.9, 3.7, 3.4 | **0.75**, and **0.63** of DuckDB's | 0.7, and 0.33 | 0.41 for today's processor time | Ranks, and [six changes for these rows](counting-by-rank.md#the-realistic-scans) |
| Disks that hold a quarter of the shuffle | Fails | See [passes](passes.md#dropping-rows-early) | About 3 times the usual time, by estimate | 3 | 2.6 for today's processor time | Dropping rows in the writer, or before they are encoded |

The results are ratios of medians. The first run of 0.2.1 on the large worker spent 16 core-seconds more in the kernel, probably on memory that the VM had never touched.

## The time line on small workers

| Seconds | Work | Cores in user code, in the kernel, idle | Disk | Limit |
|---|---|---|---|---|
| 0.3 | Client and planning | | | Serial |
| 6.6 | Map | 4.5, 0.7, 2.7 | Reads 1.7 GB/s and writes 1.1 | The disk, for 18.2 GB. The cores would need 4.3 s |
| 6.6 | Distinct | 5.0, 1.9, 1.1 | 38,000 reads a second, of 36 KB | The cores, which would need 5.7 s |
| 1.0 | Group and save | 3.8, 2.5, 1.7 | | The cores |

The workers use 81 to 83 core-seconds, against 87 to 90. They read and write directly, so the cgroups' page cache plays no part.

On a busy machine, the tasks' own code had 58% of the samples, and no function over 6%. Sockets had 7%, submitting disk reads 6% and page faults 4%. The workers' own threads
spent 1.5 s more in the kernel than in 0.2.1, which fits the [copies](copying-runs.md) of the distinct stage's runs.

## What was tried

Shares are of a task's 35 MiB. Today the rows have 40%, the fetch window 13%, the groups 24% and the run buffer 9%. That gives 640 buckets, and each is one read in every spill.

| Trial | Seconds | Core-seconds | Verdict |
|---|---|---|---|
| None | 13.8, 14.4, 14.4, 14.5 | 81 to 83 | |
| Keep the fetch window's pages and the heap between tasks | 13.3, 14.1 | 77, 79 | 4%. Those pages would need to be counted against the cap |
| 40% of the map's memory for its input, not 27%, and eight reading threads | 14.3 | 81 | No gain |
| Rows 49%, window 19%, groups 18%, and buckets planned 95% full, not 85% | 13.0, 13.3 | 76, 77 | **7%, but the shares add up to over 100%** |

These are from a busy machine. The last column divides the time of the workers' own threads by the tasks' user time, which removes most of the drift.

| Trial | Buckets | Partials, MB | Seconds | Serving and fetching |
|---|---|---|---|---|
| None | 640 | 671 | 19.7 to 21.8 | 0.43 to 0.47 |
| Ten ranges for each slot, not twenty | | | 20.4 | 0.44 |
| Window 20%, groups 18% | 640 | 713 | 21.4, 19.1 | 0.45, 0.42 |
| Rows 46%, window 15%, groups 17%. Committed and reverted | 576 | 715 | 21.7, 20.7, 22.3 | 0.44 |
| Rows 45%, window 16%, groups 18%, buckets 95% full | 504 | 716 | 20.1, 17.3 | 0.40 |

**We kept the division as it is.** A gain needs about a fifth fewer buckets. Buckets that are planned 95% full fit only because this job's estimate is 7% too high, and with an exact one they would spill.

**The best lead.** The table and the overflow buffer for pairs take 13% of the task, and stay unused unless a value is hot. If the plan expects no pairs, the rows could have that memory, which is
the trial that gained 7%. A task that then met a hot value would have to give up its cache of groups first. That was not built. It would also make a fifth fewer requests on separate machines.

**Wrong guesses.** We took the gain of 7% for one of the larger window, which alone gains nothing. And a second of huge-page faults in the map looked like a buffer that is not reused, but it all fell in the job's first second.

## The other workloads

These are medians of three runs (two for our builds on `sorted`), in seconds, on 8 workers of 64 MiB. Four benchmarks ran at once, each on its own 8 cores, with their input in memory and one disk for all their runs.
That slows our shuffles and not DuckDB. The first twelve have 48 million rows, and the others 20 million of 40 columns.

| Workload | DuckDB | 0.2.1 | Now |
|---|---|---|---|
| `few-groups` | 0.51 | 0.81 | **0.64** |
| `realistic` | 5.35 | 4.49 | 3.35 |
| `realistic-tracking` | 7.60 | 4.22 | 2.88 |
| `several-distinct` | 4.56 | 3.16 | 2.69 |
| `near-unique` | 3.34 | 4.00 | 3.17, and 5.74 at worst |
| `tracking` | 8.00 | 3.48 | 3.24 |
| `hot-value` | 5.23 | 3.77 | 3.36 |
| `few-values` | 3.83 | 3.41 | 3.24 |
| `late-hub` | 5.08 | 2.93 | 2.33 |
| `hot-nulls` | 3.72 | 2.61 | 1.85 |
| `sorted` | 2.39 | 1.99 | 1.90 |
| `tpch-q1` | 0.59 | 0.79 | 0.48 |
| `uuid-rollup` | 5.50 | 3.36 | 2.62, **with the wrong keys**. It was not timed after the fix |
| `double-sums` | 1.06 | 1.13 | 0.98, and 1.47 at worst |
| `pivot` | 0.28 | 0.59 | **0.48**, and 1.06 at worst |
| `time-filter` | 0.30 | 0.54 | **0.45** |
| `per-shipment` | 2.66 | 2.40 | 1.78 |
| `top-strings` | 1.19 | 1.57 | **1.56**, and 2.20 at worst |
| `small-partitions` | 0.56 | 0.67 | 0.42 |

No median is above 0.2.1's, but the worst runs of `double-sums`, `pivot` and `top-strings` are. **Four workloads are still slower than DuckDB, which misses the target.** They use about as much processor
time as it does or less, so their cores are idle for part of the query. `few-values` used 10% more processor time than in 0.2.1, in the one pair of runs for which we kept it.
