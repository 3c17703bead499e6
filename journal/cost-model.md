# The cost model

## One model, for planning and for sizing

**The problem.** There were two models, which the rest of this entry describes. The planner's used measured speeds, so one job got two plans, of 175 s and 35 s, and its seconds were no forecast.
A script made the forecasts, with its own copy of the planner's arithmetic.

| Option | Verdict |
|---|---|
| Measure better, with longer probes | Only reasoned about. A probe that shares a link or a disk with other work will still mislead, and the plan would depend on the moment |
| Add up the times of the cores, the link and the disk, as the old planner did | It cannot describe a disk that is the limit while the cores idle, which is Larkspur's case |
| **A roofline model, with limits that the operator states** | Chosen. Each phase takes about as long as its busiest resource, and `EXPLAIN` prints the same figures that chose the plan |

The constants came from earlier profiles of `120d17b`. These were its first estimates on separate machines, with nothing fitted to them:

| Cluster | Estimated seconds | Measured |
|---|---|---|
| The scale model; the same at 3,000 operations a second | 67.5; 67.5 | 66.7; 68.2 |
| 188 workers of 64 MiB, direct; with a reduce-side merge | 29.0; 35.0 | 26.0; 36.0 |
| 47 workers of 1,800 MiB, whose fast disks were not stated | 29.2 | 20.4 |

A profile then gave 5.3 ns of a core for each byte on the network, with the cores 72% busy, so that constant went from 9 to 7.5 ns. [A later section](#estimates-against-later-runs) has the errors then, and [another](#input-from-s3) those of 0.4.0.

**A wrong guess** was that `--input-size` could scale up a small generated table. Such a table has few customers, so the planner chose to combine at the map, and expected 16% too few bytes.
It needs real files of the large table. **The network's cost is that of VMs whose network runs on their cores,** so on real servers the estimates should be too high.

## The old planner's model

**The problem.** It chooses ranges, levels and fan-in from a few constants, and they were guesses.

| Constant | Guessed | Now (`c7915b2`) | From [61 one-core VMs](many-machines.md) |
|---|---|---|---|
| A byte, through one level | 5 ns | 13 ns | Three levels against two: 3.7 s for 290 MB a worker |
| A source, for one task | 0.3 ms | 2 ms | About 5 ms in the naive exchange, before half of the requests were spared |
| Starting a level | 0.03 s | 0.1 s | Roughly the gaps between stages |
| A reducer's second pass | Left out | 1.5 ns a byte | An estimate |
| The leader naming a run to a task | Left out | 200 ns | An estimate. It keeps a huge job off a direct exchange |

Only the ratios decide, and these chose well on loopback too. So there is one set of constants, and not one for each
kind of network.

Ranges were 20 for each slot whatever they cost. Now a slot has no more than balances a request to every source against
the length of the stage's last task: 19 on 8 workers, and about 9 on 100. A direct exchange stops at one peer for each
256 KiB of the cap.

Its choice was the best of those tried at 8, 61 and 100 machines, and level with the best at 800 workers on one. Its
*seconds* are too low, and are not a forecast. **It knows nothing of the disk:** at 1,000 operations a second it is 1.6
times slower than `--levels 2`. Measuring the disks as jobs run would cure that, and was not built then. It now
[uses the speeds that the workers measure](prefetching.md#when-the-planner-uses-it).

## The old projection, whose script is in `120d17b`

**The problem.** 40 TB is three times Larkspur's memory, and not twenty. The VMs have 32 GB of disk, so the nearest that
could be run was a model to scale: nine one-core workers of 1,700 MiB, each with 5.2 GB of input.

`bench/projection.py` takes each phase to last as long as the slowest of cores, disk and network. Its costs for a row come
from two runs there, with fast disks: 78.1 s with one level, and 116.7 s with two and compression. The wire's 7.7 ns a byte
is from [compression](compression.md), and is kept although 10 Gbit/s should cost far less.

It was then tried on four runs with the disks limited to 80 MiB/s. [The benchmarks](earlier-benchmarks.md#40-tb-projected)
have its errors.

**The first forecast of those runs was wrong, by 16 to 46%.** That limit is on reading and again on writing, so the
forecast let the two overlap. But a worker of one slot reads little while it writes a large spill. The published errors are for reading and writing
added up, which is what the projection to 40 TB had assumed from the start. Writing a spill while the next is filled would help such a worker.

Three other runs were refused for want of disk: the plan's estimate, 109 GiB, was nearly twice what the job writes.

**A wrong guess: that memory would make rows cheaper.** A row took 430 ns with 1,700 MiB, and 480 with 64. What memory buys is fewer bytes
on a slow disk.

At 40 TB the disk sets two thirds of the time, because each row is written twice and read three times. Runs stay in memory
first come, first served. Keeping the *newest* map runs there instead, until they are merged, would spare most of one read,
or by the model about 45 s.

## Estimates against later runs

These runs, at `ce4eda1b` and soon after, were made after its constants were last changed. The estimates do not count what sorted blocks save.

| Cluster | Estimated seconds | Measured | Error | Error in network bytes | In spilled bytes |
|---|---|---|---|---|---|
| 100 workers of 64 MiB | 18.9 | 19.8 | −5% | +13% | +9% |
| 188 workers, 6.6 billion rows | 19.9 | 20.5 | −3% | +12% | +9% |
| 188 workers, 9 billion rows | 26.4 | 27.5 | −4% | +12% | +9% |
| 800 workers, against their fastest night, which lost two machines | 24.1 | 29.2 | −17% | +9% | +6% |

The two clean nights on 800 workers took over twice the estimate. In one the measuring script overloaded the leader, and the other
was encrypted and followed a restart of every worker. For 40 TB on 800 workers of four cores and 16 GB, with disks of 500 MB/s, the model
expects **about 270 s**. That plan sends 25 TiB, spills 16 TiB once, and reads about 290 KiB at a time. Nothing of that size has been run.

## The exact rules

The manual of 0.4.0 leaves out these details.

For 100 TB in S3, on 200 machines of four cores and 16 GB whose links carry 235 MB/s and whose disks write 151 MB/s, `--prices
machine-hour=0.23,million-reads=0.4,million-writes=5` gives about 70: 67 for 88 minutes of machines, and 3 to read the input. The job needs 52 TiB of
disk, and 200 disks of 237 GB have 43. If all the runs went to a spill store, its requests would add 56. Three zones at 0.02 a GB add about 650.

The rollup takes about 200 ns of processor time a row, whatever its skew. A worker of 64 MiB needs tens of thousands of small reads a second, and
holds only about 15 MiB of Parquet dictionaries. With 200 MiB for each core it spills half as much.

## Input from S3

**The problem.** The model was 41% and 44% too low for [two nights that read from S3](long-night.md) over slow links. It charged that input to the disk, which it never touches, and not to the link.
It also took a link to be always busy.

| Option | Verdict |
|---|---|
| Scale the constants | No constant moves bytes from one resource to another, and the nights that are bound by disks were already within 20% |
| Charge the link, in the choice of plan too | The right model. But it can change the topology of any large job that reads S3, and there was no time to run those plans on separate machines |
| **Charge the link, in the job's estimate only** | Chosen. So the times that `EXPLAIN` gives for each topology still come from the old model. The estimate also sets a very long job's time limit, and bounds a small query |

A link now counts for 75% of its speed. That figure was the long night's own guess, written before it ran, but we kept it because it suits the two nights. So they are no test of it.
By hand, moving the input alone would have left the short night over 20% too low.

Each estimate is `EXPLAIN` with `--input-size`, on three or four real files of that night's table, with its limits stated. Measured times are medians, where there are several.

| Night | Measured, seconds | Before | Now | Was it seen before the change? |
|---|---|---|---|---|
| 800 workers of 64 MiB, links not stated ([0.3.0](release-nights-0.3.md)) | 54.7 | −40% | **−42%**, with a later planner | Yes |
| 188 of 64 MiB, links not stated (0.3.0) | 35.2 | −27% | **−27%** | Yes |
| The scale model (0.3.0) | 68.8 | −8% | −8% | Yes |
| [16 machines, input on their disks](compact-on-separate-machines.md) | 33.8, of 32.7 to 45.2 | −18% | −12% | Yes |
| 16 machines, 560 million rows from S3 | 52.9, of 49.3 to 60.6 | −44% | +8% | Yes |
| The same, 11.2 billion rows, with one loss and three other statements that the estimate leaves out | 1,107 | −41% | −18% | Yes |
| `bench/rented.py --state-limits` | 23.0, of 23.0 to 23.2 | +25% | +18% | No |
| The same, with `--workers 4 --rows 96000000 --memory-mib 1800 --slowdown 2` | 48.5, of 46.1 to 49.6 | +4% | **+20%** | No |

**The target of 20% is met only where the limits are stated, and barely.** One of the two new nights was predicted better before.
Their own clusters gave estimates that were 16% and 17% too high. The model has one speed for a disk, and those disks read twice as fast as they write.

**Hundreds of small workers are still missed.** The model assumes a link of 1.25 GB/s for each, where four shared a machine's quarter of that. Nothing was fitted to them, because those constants choose the plans.
The model knows nothing of losses, so [the spot nights](spot-night.md) do not test it.

## Projections for 0.4.0

**Nothing of these sizes has been run.** The largest night had 1.1 TB, and was predicted 42% too low. So by our own rule of 20%, these do not count as good. The ranges apply the errors above, from +20% to −42%.
Machines have four cores and 16 GB. Prices are recalled list prices, for one zone and without storage: $0.23 a machine-hour, or $0.10 for spot, $0.40 a million reads and $5 a million writes.

| Night | Minutes | Range | Target | Dollars | Range |
|---|---|---|---|---|---|
| Rented: 100 TB from S3 on 200 machines, with links of 235 MB/s and disks of 151 | **82** | 68 to 141 | 55, and $50 | **65** | 55 to 111 |
| 100 TB from S3 on 200 spot machines, with links of 10 Gbit/s and disks of 500 MB/s | **28** | 24 to 49 | 25 | 12 | 11 to 19 |
| The same on a spot night, taken as 1.25 times that | 35 | 29 to 61 | 37 | 15 | 13 to 23 |
| 40 TB on the disks of 800 machines, with the same links and disks | 4.1 | 3.4 to 7.1 | | 13 | 10 to 22 |

- **The rented night does not fit its disks.** It needs about 280 GB on each machine, which has 237, and the estimate ignores that. If all runs went to a spill store, its requests would add $55.
  With the disk's speed of reading in both directions the estimate is 76 minutes, so the link is the limit: each machine receives 780 GB, which takes 55 minutes even if the link never rests.
- The ratio of 1.25 is that of the scheduler's model. Small clusters measured 1.2 to 1.6, which would give 34 to 45 minutes.
- Before the change, the model gave 87 minutes for the rented night and 34 on spot machines.
- Amazon's S3 has never been tried, and the model charges no processor time for TLS or for a download.
