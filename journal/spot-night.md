# The spot night as one command

**The problem.** Nobody had run the rollup from S3 while a third of the fleet vanished and was replaced.

**The rig** is `bench/spot.py`. Workers that share cores hide a loss, because the survivors get the cores of the lost. So a cgroup
holds each to a share of a core. On several machines it could have driven them over SSH. Instead each machine runs the same command
and derives the same events from the seed and the time of day, so the rig needs no access of its own.

**The first runs** had 16 workers of 64 MiB, each with 0.08 of a core and a link of 20 MB/s, and `--rows 160000000`. Folders
were in memory, and the link to S3 was not limited. Every answer was exact. Workers peaked at 55 MiB, and the main client at 29.

| Night | Clean, seconds | With the faults | Ratio | Target | Input read again |
|---|---|---|---|---|---|
| Spot, seeds 1 to 5 | 67.1 | 98.7, 100.9, 107.2, 122.8, 102.9 | 1.47 to **1.83** | 1.5 | 55%, 66%, 68%, 101%, 63% |
| 60% lost at once, all elastic | 53.8 | 88.5 | 1.64 | 2.2 | 65% |
| 30% lost after notice | 46.3 | 63.4 | **1.37** | 1.3 | 30% |
| From 4 to 16 workers, on a quarter of the rows | 44.1 | 21.3 | 0.48 | 0.6 | none |

The machine's load was 80 to 170 on 32 cores, and one clean night took 52.4 s at first and 46.3 s later. So the ratios are
good to about a tenth. Only the first clean night lasted the minute that it should.

**What it shows.**

- A spot night loses 6 of 16 workers and slows a seventh, which is 44% of the fleet, yet it reads 55% to 101% of the input again.
  The next section says why.
- Notice saved no reading: 31% of the workers left, and 30% was read again. Each held about 190 MB of runs, and its link could
  move 90 MB during the notice.
- The three other statements add 15% to the rows but 28% to a clean night, which then reads 10% of its input again.

## Where the time goes

We drew each worker's attempts from its debug log (`--logs`, with `TIDEWATER_LOG=info,tidewater_worker::threads=debug`).

- **Little is really mapped twice.** A night that "read 59% again" finished 106 map tasks for 80 splits, which is the lost workers' third. The rest was attempts that were
  killed, each counted as a whole split: by the other statements (9%), with their workers, and on the slow one.
- **The floor is about 1.3.** A clean night is 1,040 slot-seconds. Lost work adds 125, the wait for replacements 80, the slow worker 70, and the election 30.
- **The slow worker cost up to 0.25.** Each of its attempts was overtaken, so it finished none, was never timed, and got another. All other workers then waited 6 to 12 s for it
  at the end of `distinct`.
- **Notice moved nothing.** Three runs of 35 MB shared a leaving worker's link, and all three were lost unfinished. The estimate of its rate counted those 105 MB as
  moved, so nothing was recomputed either, while the other workers were idle for 3 s.

| Change, by itself | Notice | Spot, seeds 1 to 5 |
|---|---|---|
| None | 1.31 and 1.36, with 31 to 34% read again | 1.47 to 1.83, above |
| Large runs move one at a time, and a worker with too many gives up its running maps | **1.19**, with 25% | 1.59, 1.57, 1.73, 1.62, 1.38 |
| Also splits of 20 MB in place of 68. Not kept | 1.20, with 23% | 1.53, 1.67, 1.80, 1.71, 1.42 |
| In its place, the scheduler's later changes, which time a worker by its overtaken attempts | | **1.59**, 1.51, about 1.42, 1.37, 1.38 |

We expected smaller splits to shorten the idle ends of the map. They cut "read again" from 69% to 44%, and saved no time. The last row still misses the target of 1.5, by
less than the noise: the machine's load was over 200.

**One night lost a saved table.** In that row's third seed, a small statement had saved a file on three of the six workers that then vanished, so the check ended
the run, and the ratio is from the job's own time. Two of them had had 6 s of notice. Repair waited because the third holder was healthy. It now copies a file
as soon as two of its holders are stopping, which a rolling restart never causes. Three holders that vanish together without notice still lose a file, so members should not be spot machines. [A later change](vanishing-holders.md) shortened that window.
