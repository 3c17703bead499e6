# Lending a small worker's idle memory

**The loan has been [removed](#why-it-was-removed).**

**The problem.** On eight workers of 64 MiB, the rollup's distinct stage read its runs 35 KiB at a time, while a worker peaked at 48 MiB, and
at 43 once [only the code that runs was resident](single-page-faults.md). A read's size is a spill times a span, divided by the whole shuffle,
so it grows with the square of a task's memory.

## The roofline

A small program read and wrote the disk directly, from huge pages. The ranges are of three runs on an otherwise idle VM.

| | GB/s | Core-ns a byte |
|---|---|---|
| Reads of 36 KiB | 2.3 to 2.8 | 0.56 to 0.73 |
| Reads of 72 KiB | 3.5 to 4.2 | 0.30 to 0.35 |
| Reads of 280 KiB | 4.0 to 5.1 | 0.09 to 0.14 |
| Writes of 2 MiB | 2.8 to 4.2 | 0.03 to 0.05 |
| Those reads and writes together | 2.7 to 4.5 | 0.07 to 0.08 |

Reads and writes share the disk's time. The map of 384 million rows moves 18.2 GB, which takes about 5 s, and it took 5.6 to 5.9. So only
fewer bytes can shorten it much. The distinct stage is limited by the cores, and its small reads cost about 12 ns a row. On a busy VM,
`fallocate` and writes of 8 MiB changed nothing, and reading into small pages halved the rate.

## The design

A worker with one slot and a small cap lends its task the memory for large frames, all but 1.5 MiB. That is 6.2 MiB of 64. A distinct task uses
it for longer spans and a larger fetch window, and other tasks for their run buffer. The gains below were measured with a loan of 9.2 MiB,
which was [too much](#two-mistakes-in-the-first-loan).

| How the memory comes back | Outcome |
|---|---|
| Never: enlarge the task's budget | Rejected. A snapshot or a flood of requests would break the cap, and so would a kernel without `userfaultfd` |
| The frame waits for the task to end | Rejected. The task may be waiting for a message behind that frame |
| The task shrinks its buffers on request | Rejected. Every operator would need that, and a stuck task would not answer |
| **The worker kills the executor, and runs the attempt again without a loan** | Chosen. It works whatever the task does, and costs at most one repeat of each attempt |

The worker also measures its own memory before each task, and lends nothing if that has outgrown its budgets. No limit on a query depends on
the loan.

The memory alone does not make reads larger, because of rounding. A split's run of 37.5 MB takes two spills with a buffer of 25 MB or of 35, and
two buckets do not quite fit the longer span. So the planner rounds a split to a whole number of spills, and makes buckets a little smaller. It
does so only if most workers report that they can lend, because without a loan this plan makes about 1.8 times as many reads as the old one.

## What each change gained

The rollup on 384 million rows, from a cold disk, on eight cores. There were three alternated runs of each, and every answer was exact. The host's
speed drifted, so that the same code took 127 to 177 ns of user time a row. The last column divides that out: it is the distinct stage's seconds
for each 100 ns of user time.

| | Job, seconds | Disk reads | Peak | Distinct, adjusted |
|---|---|---|---|---|
| Before | 12.6, 12.9, 12.6 | 343,000 | 43 MiB | 3.78, 4.04, 3.79 |
| Indexes looked up without changing threads | 13.4, 13.7, 11.5 | 343,000 | 43 MiB | 3.80, 3.73, 3.77 |
| Also the loan, with its splits and buckets | 13.2, 13.2, 12.0 | 188,000 | 52 MiB | 3.44, 3.60, 3.62 |
| Also three serving buffers of 680 KiB, not five of 384 | 10.7, 14.3, 11.8 | 188,000 | 52 MiB | 3.28, 3.45, 3.25 |
| Instead, four of 1 MiB, and longer socket queues | 12.0, 12.2, 12.7 | 188,000 | 53 MiB | 3.41, 3.28, 3.51 |

**The job's times are all within the noise.** Adjusted, the three steps took about 3%, 6% and 6% off the distinct stage. We chose four buffers of
512 KiB, which we did not time, because a slow reader holds a buffer and three are few. On a busy VM, whose disk is slower, one run each gave
18.4 s before, 17.7 with the loan and whole spills, and 16.8 with longer spans and the inline lookups too. The kernel's time fell from 69 to 58 ns a row.

We have no such figures for the realistic data. At the size that we had, 48 million rows, its reads are large without a loan.

Keeping the fetch window's pages between tasks removed a third of all page faults (338,000 to 224,000 on 144 million rows), and gained no time:
5.7 s against 6.0, as medians. It was kept at first, because it also counted those pages against a large worker's task after its fetch. Then the
reproduction of bug 171 found them resident while a sort wrote its result, and commit `666a6354` was reverted.

## Two mistakes in the first loan

**A task grew by more than it had borrowed.** The hostile suite's sorts of 2.6 MiB keys reached the hard limit in their group stage. We suspected
the limits on program text, the kept fetch pages and the new stages. A trace of the executor's mappings showed that the refused one was 10.5 MiB
for staging a spill. Staging took room for a whole write and twice the largest extent, or for the whole spill if that was less. Without a loan,
the run buffer held one row of 5.2 MiB, which hid this. With the loan it held two, so staging doubled too.

A block ends with at most one long extent, and writes now start earlier when extents are long. So staging takes the longest record and 128 KiB,
or one huge page. With only this change, the two cases passed six times of six.

**The cap could be passed.** The loan included the 3 MiB for the worker's own code, because we took all running code to be 6 MiB. In hostile cases
it was 6.5 to 8.7 MiB, beside 4.9 to 7.0 MiB of the worker's private memory. With the task's limit of 48.3 MiB, the sum reached 64.7. The highest
real peak in that suite was 57.3, but one task had mapped 47.9 MiB, and nothing kept it from touching all that. Those 3 MiB are no longer lent, and
the highest sum in the suite is now 61.5.

We do not know what the smaller loan costs. One rollup with each, on an overloaded machine, took 46 s with the larger and 57 with the smaller, and
peaked at 54.1 and 49.5 MiB. On an idle machine that job takes 12 s.

The worker measures itself only before each task. If it outgrows its own budgets during one, the loan stays until that task ends.

## What failed, or was not worth building

| Attempt | Result |
|---|---|
| A thread that writes half of the spill buffer while the task fills the other (`e4d8b4c1`) | The map took 5.9, 6.3 and 6.6 s, against 6.3, 6.3 and 5.6. The task's waits for writes, a fifth of its time, are the disk's queue |
| 4 MiB more read-ahead for the input | About 4% of the map, adjusted. It would come out of the run buffer |
| Sorted blocks | The map took 6.6 s in all three runs |
| A fetch window of 20 MiB, outside the cap | Waits for later spans fell from 0.25 s to 0.02, but the stage only from 2.71 s to 2.62. A waiting task's core serves other workers |
| Fetching ahead across tasks | Not built. It could remove about as much waiting as that window did |
| Reading local input ahead across tasks | Not built. Small workers' disks are busy already, and a large worker's tasks waited for input 2 to 8% of the time |
| Transfers of a half or an eleventh of the window, not a third. 8 MiB for serving | None was faster, and most runs were slower |
| Not trimming the heap between tasks | Not built. Its page faults are under 1% of the samples |
| Lending large workers' idle task memory to their runs | Not built. An earlier trial gained 2% on workers of 1,800 MiB, whose tasks had idle memory only because their splits were small |

## Why it was removed

A large frame recalled the loan before it was read. But the worker's other memory, such as a leader's records, was measured only before a task. The loan had
taken the slack that absorbs such growth, so the cap held by luck. The highest peak seen was 60.5 MiB of 64.

| Way to make it safe | Verdict |
|---|---|
| Measure the worker every few milliseconds | Not built. It is still a race |
| Count the worker's allocations, and kill the borrower inside the one that passes the budget | Not built. It misses fragmentation, stacks and code |
| Give the worker an `RLIMIT_DATA` during the loan, and recall it when an allocation fails | Not built. Starting a thread would fail too, outside our allocator |
| **No loan. Get larger reads within the task's own limit** | Chosen |

We had believed that the loan gave much longer spans. With 6.2 MiB it did not: rounding left them at 12.5 MB, against 10 MB without it, and a split still took two
spills. So the planner now adds up to a fifth more ranges if each then needs one bucket fewer, which gives 11.3 MB. The fetch window grew from 3.5 to 4.6 MiB.

These are two series of alternated runs of the strict rollup, beside other work on the same disk. Every answer was exact.

| | Job, seconds | Distinct stage | Disk reads | Peak |
|---|---|---|---|---|
| With the loan | 21.2, 20.9, 21.0 | 8.8, 8.9, 8.6 | | 49 MiB |
| Without | 23.6, 22.7, 21.7 | 10.7, 10.0, 9.8 | | 46 MiB |
| With the loan, later | 16.7, 16.7, 16.6 | 7.2, 6.8, 7.2 | 284,000 | 49 MiB |
| Without, with fuller buckets and the larger window | 17.7, 17.6, 17.0 | 7.8, 7.5, 7.4 | 310,000 | 44 MiB |

So on a busy disk the loan gained 7%, and gains about 4.5% over its replacement. That is the price of a cap that needs no recall, and of 350 fewer lines. The two parts of
the replacement were not timed apart.
