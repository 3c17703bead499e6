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
  We have not traced why.
- Notice saved no reading: 31% of the workers left, and 30% was read again. Each held about 190 MB of runs, and its link could
  move 90 MB during the notice.
- The three other statements add 15% to the rows but 28% to a clean night, which then reads 10% of its input again.

It has not been run on separate machines.
