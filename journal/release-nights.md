# The nights before 0.2.0, and whether to sort blocks

**The questions.** How does the release compare with `120d17b` (0.1.0) and with [the baseline](baseline.md) on separate machines? And do
[sorted blocks](row-bytes.md), which had been timed only on one machine, pay for themselves there?

The machines and the method are those of [the earlier runs](separate-machines.md). The data had new seeds, times are from submit to saved output, and
every answer matched the reference. Unless another commit is named, the new build is `7149c409`. It sorted blocks between hosts by default, and
"unsorted" is the same build with that one decision of the planner turned off.

## 188 workers of 64 MiB on 47 machines

There were 9.0 billion rows in two replicas. Each row of the table is one cluster with a newly generated table, in the order in which they ran.
A loss is one machine, paused at about that share of a clean night. *Steal* is the processor time that the host withheld, for each machine and night.

| Build | Nights, in order, in seconds | Steal, seconds |
|---|---|---|
| New | Clean 26.1. Clean and unsorted 24.1. Loss at 30%: 27.8 | 5 |
| `120d17b` | Clean 28.8. Loss at 30%: 32.2 | 5 to 6 |
| New | Clean and unsorted 26.6. Loss at 60%: 25.8. Clean 24.6 | 4 to 5 |
| `120d17b` | Loss at 60%: 32.3. Clean 26.9 | 5 |
| New | Loss at 90%: 32.4. Clean 26.0. Clean and unsorted 27.0 | 6 to 7 |
| `120d17b` | Loss at 90%: 36.1. Clean 29.0 | 7 |
| Unsorted | Losses at 30, 60 and 90%: **39.3**, 35.9, 32.7 | 10 to 15 |
| Unsorted, after the scale model below | The same: **36.0**, 30.0, 31.7 | 7 to 9 |
| `120d17b` | Losses at 30 and 60%: 34.8, 32.2. The third night ended, after 27.5 s, before its loss | 5 to 8 |

In the first six clusters, the worst bad night took 0.90 of that of `120d17b`. The last three had three losses each, one after another, on a busier host, and there the
unsorted build was **no faster than `120d17b`**. In its two worst nights, two more machines were found to have disks at 16 to 24% of their peers' speed, and 14 and 18 GB
of input were read again, against about 5 for a loss alone. Whether that recomputation helped or harmed was not measured.

### The release itself

Those runs did not compare the final default fairly, so `37f4777a`, which has the release's code, then took turns with `120d17b` on another 47 machines. Each of the six clusters ran a clean night and then a bad one, on the same rows as above.

| Seconds | Clean | Loss at about 30% | 55 to 60% | 80% | Worst bad night |
|---|---|---|---|---|---|
| `120d17b` | 28.9, 28.2, 30.2 | 31.8 | 30.5 | 33.2 | 33.2 |
| 0.2.0 | 27.0, 27.1, 26.9 | 27.0 | 27.5 | **35.4** | **35.4** |

**The worst bad night takes 1.07 times as long as with `120d17b`, which misses the target of 0.75.** By medians the ratio is 0.87, and on clean nights 0.93. The late loss cost 8.5 s, where 4.4 are allowed.
It came just as the distinct stage was ending. The lost input was mapped again by 28 s, and 35 lost distinct tasks were then recomputed as 340 fragments, which ended at 33 s. In most of those ten seconds
the median machine was under a third busy, so the time went to a chain of waits. Late losses also cost the most in the table above.

## The scale model

There were 47 workers of 1,800 MiB, with the same rows in two replicas, and disks limited to 125 MiB/s. The limit was stated to the workers. Each figure is one run.

| Night | Seconds | GiB that each machine read and wrote |
|---|---|---|
| Clean, unsorted | 68.2 | 7.73, 2.78 |
| Clean, sorted | 65.9 | 7.54, 2.51 |
| Sorted, with a loss at 60% | 77.6 | 7.89, 2.74 |

The loss costs 11.7 s, where it had cost 6.9 with three replicas. With two, fewer machines can read the lost one's input again.

## Eight workers, against the baseline

The baseline cannot generate a table on its workers, so this job is smaller: 384 million rows, which each of 8 machines had at the same path and in its page cache. Each machine
ran one worker of 64 MiB with one slot. The builds took turns, with a new cluster for each night. One machine of eight was lost at 30, 60 and 90% of each build's clean night.

| Build | Clean, seconds | With a loss |
|---|---|---|
| `1f456c8`, the baseline | 17.8, 21.0, 17.4 | 23.1, 23.5, 22.3 |
| `120d17b` | 12.4, 12.0, 12.3 | 13.8, 13.5, 13.9 |
| New, sorted | 11.2, 11.7, 13.2 | 15.3, 15.2, 14.3 |
| Then, in a second series: `120d17b` | 12.4, 12.1, 13.3 | 12.0, 14.7, 16.6 |
| New, unsorted | 11.8, 12.0, 12.7 | 14.0, 14.0, 16.4 |
| New, sorted | 12.0, 12.7, 12.2 | |

The release's worst bad night is 0.70 of the baseline's, but **it has no gain over `120d17b` here**. Its map takes half as long, and its distinct stage 7.7 s in place of 5.5.
The likely reason is that `120d17b` prefetches during the map on a cluster this small, which uses the three idle cores of these machines. That was not confirmed.

## The decision on sorted blocks

| Where | Sorted | Unsorted | Gain |
|---|---|---|---|
| 188 workers, three clean nights each, with 19.1 against 20.6 bytes a row | 26.1, 24.6, 26.0 | 24.1, 26.6, 27.0 | None beyond the noise |
| 8 workers | 12.0, 12.7, 12.2 | 11.8, 12.0, 12.7 | None |
| The scale model | 65.9 | 68.2 | 3% |
| Three DISTINCT columns of 96 million rows, on one busy machine, with 8 workers limited to 20 MiB/s each | 11.1, 10.0, 9.2 | 11.8, 11.0, 10.5 | 6 to 12% |

**The wrong guess** was that each byte is 3.5% of the night on 188 workers, because two builds had moved bytes at the same rate. Sorting saves 7% of the bytes and adds 4 s of
user time to each machine, and the two cancel. So blocks are now sorted only where the operator has stated a slow link or disk. Even there the rollup gains too little to justify the code,
which stays for narrow rows. The commit that made this change says that sorting slowed 8 workers. The second series, which ended after it, did not bear that out.
