# A shuffle larger than the disks

**The problem.** Every run of an exchange had to be on disk at once, so a job whose shuffle was larger than the disks could not finish.

**The decision.** The leader compares the real sizes of a stage's runs with the space on offer: the free disk, less other jobs' reservations, plus the
memory for runs. If the exchange will not fit, it does two things, in this order.

1. **It deletes the runs of exchanges that have been reduced.** It does so only under pressure, because those runs make a loss cheap.
2. **It runs the exchange in passes.** In each, the producers keep only a set of hash ranges. Those ranges are reduced, the result is kept, and the
   runs are deleted. A pass aims to fill 85% of the space, and keeps at least one range in 32.

If a majority of the disks fills all the same, and the job holds at least a tenth of its space, the pass is narrowed and those failures are pardoned.

Passes are not a shape of the plan, because the planner knows only estimates. As built they serve every kind of exchange and every topology. Copies of
runs and [waves](counting-in-waves.md) are off during passes.

## Measurement

We ran 144 million rows on eight workers of 64 MiB, with 800 MB of disk for 2.95 GB of runs. The job made six passes, and was exact. It used 449
core-ns a row, against the usual 208 to 230. It took 46.3 s on a machine with a load of 80, with no baseline beside it. So the target, at most three
times the usual time on a quarter of the disk, is **supported only by the CPU time of one run.**

## Dropping rows early

On an idle machine, that job later took 11.1, 11.1 and 11.5 s on eight disks of 105 MiB, and 3.5 to 3.7 s on large ones, which is 3.1 times as long. Its input and the disks were in memory.
Each of the six passes cost as much as a whole map, because only the writer dropped rows, after their keys had been ranked.

If a query has one DISTINCT column, which carries the measures, that value alone says which pass a row belongs to. So the map now encodes and hashes it first, and encodes the rest only for
the rows that it needs. Rows with a NULL or hot value are always encoded, since their records are routed by their keys.

| User ns a row | Large disks | Small, before | Small, now |
|---|---|---|---|
| The idle machine | 120 to 127 | 319 to 329 | |
| Another, which ran a second benchmark on other cores | 142 | | 311, 297 |
| A busy machine, taking turns | 149, 145 | 416, 366 | 355, 352 |

On the second machine the small disks took 11.0 and 11.1 s, against 4.2 in the one run on large disks whose figure we kept, which is 2.6 times as long.

Those disks hold 30% of the runs, or about a quarter after the log's reserve. With 88 MiB, a quarter in all, the job made seven passes and used 2.6 times the usual processor time. It was exact, but was not
timed on an idle machine. The seventh pass would bring it to about 3 times the usual time, so **the target is not shown to be met.**

## What went wrong first

- Sibling exchanges of a graph hoarded the space that each other needed.
- Runs that a merge still wanted were freed and made again, without end.
- Admission did not subtract the log's reserve, and a write that the reserve refused was not taken for a full disk. Only real small disks showed these.
- A pardon at every pass let a worker whose disk stayed full back in each time.
- Disks that something else filled for a few seconds left a small job in the narrowest passes to its end. The cluster's simulator found this.

## What is left

**Nested passes multiply.** If an exchange and the one that feeds it both run in passes, each pass of the later repeats those of the earlier. With three or
more exchanges in passes a simulated job can reach its time limit, and the test of graphs allows that in 2% of its cases.

[A later entry](passes-through-faults.md) has passes under faults, and the rounding of nested ones.

## The exact rules

The manual of 0.4.0 leaves out these details.

Passes of consecutive shuffles multiply, so such a job may need a longer `--time-limit`.
