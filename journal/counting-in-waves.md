# Counting distinct values while the map runs

**Waves have been removed.** They lost on 47 machines (77.8 s against 67.9), and reached into about 35 files. The last release with them is
0.3.1 (`b08e8957`), and the last commit in which they work is `88f82ef9`. Their fields keep their places in the formats, so that stored
plans still decode. A plan that asks for waves runs as a direct exchange. The scheduler still drops an older worker's checkpoint in
`consider_output`, because it can look like its task's output. The rest of this entry describes them as they were.

**Waves are built, and miss their target.** They take a job whose disks are the limit from 1.55 times the read of its input to about 1.43.
The target is 1.15. Where the cores are the limit they lose, and [so they did on 47 machines](losses-on-47-machines.md#waves-on-the-scale-model). The planner at first chose them by its cost model, and now only if asked.

**The problem.** On Larkspur's proportions the disk is the limit. Two workers of four cores and 1,800 MiB, with disks of 500 MB/s each way, take
17.3 s for 384 million rows. The map takes 11.5 s, which is the time to read the input, and keeps under three of the eight cores busy. The
distinct stage then reads 5 GB of runs back, in 5.1 s. Faster code gains nothing here. A prototype that counted in five waves during the map took
12.5 s, but it had no recovery and could not spill.

## Compacting in the reduce-side merge

We hoped to let an owner's merge tasks add each wave's measures to partials, and keep only the different (value, keys) rows. Coverage, lineage and
copies would then hold unchanged. Two measurements ruled that out.

**A wave alone has too few duplicates.** These are the records that remain for each input row, from a sample of one shipment in 64, without the
few hot ids.

| Waves | Regular data: different rows | One record a value | Realistic data: different rows | One record a value |
|---|---|---|---|---|
| 192, as at the map | 1.00 | 1.00 | 0.75 | 0.74 |
| 16 | 1.00 | 1.00 | 0.47 | 0.27 |
| 8 | 1.00 | 1.00 | 0.44 | 0.20 |
| 5 | 0.79 | 0.61 | 0.43 | 0.17 |
| 4 | 0.50 | 0.50 | 0.43 | 0.16 |
| 1, or each wave merged with all before it | 0.48 | 0.125 | 0.42 | 0.135 |

The planner makes 24 batches for this job, and a wave must fit in memory, which needs at least four. With four, half of the rows are still counted
after the map, and so is the last wave. We estimate that tail at 4 s, against today's 5.6. The realistic data, whose scans come in bursts, would
gain more, even from small waves.

**The merge is limited by its writes.** With `--merge-on-reducers true` the job took 20.8 s, in one run. Its map took 14.4 s, because it wrote 13 GB:
the map's runs, which lineage keeps, and the merged ones. Compaction would have to win that loss back first. If reads and writes share the disk's
bandwidth, the direct exchange moves 21.8 GB, and a compacting merge at least 18, by arithmetic. We did not time that, or a bad night.

## What we built

The last row of the table is the gain, so a wave must read the state that the earlier waves left.

**Waves are not stages of the plan.** Our first design made them so: the stage of wave *k* would read that wave's map runs and the runs of wave
*k* − 1. But a state has to be freed once its successor exists, and after that one loss would repeat every wave before it. A plan also cannot
stop making waves when the state turns out as large as the rows.

**A wave is an early attempt at a reduce task,** made while the map still runs. It leaves a *checkpoint*: a run that stands for the map runs that it has
read. A checkpoint is only a cache. If it is lost, the task reads the map's runs, as it would without waves, and can be split as before. So
lineage is unchanged.

- A checkpoint holds the pairs seen in each partition, the merged partials, and the pairs of hot values. Here the pairs take 1.11 GB, which is 23 bytes
  a shipment against 150 in the map's runs. The partials take 0.43 GB.
- Waves stop when the checkpoints fill the memory for runs.
- Waves get slots only while the map's tasks are blocked for over 40% of their time.
- The pages that will be read last are the first to leave memory.
- Waves need a direct exchange and at most 16 grouping sets, and serve only `count(DISTINCT)`.

## Measurements

These are single runs of the job above, on a machine with a load of 40 to 150. Reading the input takes 11.2 s. Every result was exact.

| Form | Seconds | GB read from disk |
|---|---|---|
| No waves | 17.4, 17.5 | 16.1 |
| The first form | 19.1, 21.6 | |
| Waves without a limit: 6.3 a range | 21.7, 23.2 | 12.3 to 12.8 |
| As in `16f53130` | 18.0 | 14.9 |
| With slots by blocked time, and eviction by next use. Blocked for over 15% | 18.1 | |
| The same, over 30% | 16.0 | 13.0 |
| The same, over 50% | 15.9 | 14.4 |

We chose 40%, between the last two, and did not time it.

The next runs are from an idle machine, **before** slots were divided by blocked time. The input was in the page cache by mistake, so the map was limited
by its cores.

| Setting | Without waves, seconds | With waves forced |
|---|---|---|
| 500 MB/s, 1.4 waves a range | 12.0, at 155 core-ns a row | 11.8, at 201 |
| The same, 2.9 waves | | 14.8, at 257 |
| The same, 5.6 waves | | 18.0, at 316 |
| 250 MB/s | 22.1 | 19.3 |
| Reads and writes share the bandwidth | 13.0 | **18.5** |
| One worker of 16 GiB | 8.8 | **13.5** |

We did not repeat the last two with the final form. We did not time the realistic data, or a bad night outside the scheduler's simulation.

**On 47 machines the form of `16f53130` lost:** 77.8 s against 67.9, for 9 billion rows on workers of 1,800 MiB with disks of 125 MiB/s. The model
had said 50 s. The checkpoints spilled 92 GB, and the map ended at 68 s instead of 45. That form had neither the division of slots nor the eviction by next use.

## What is left

**Each wave costs 22 to 28 core-ns for each row of the job,** where we had guessed 8. So the cores become the limit before the disk stops being one.
The profile is flat, and about half of it is the merging of partials. Leaving the partials unmerged until the last wave would save that, but in the
prototype they then took 4.3 bytes a row instead of 0.94.

**A map task holds its slot while it waits for the disk,** and there are as many slots as cores. If local files were read ahead, waves could use the idle
cores without leaving the disk idle.

Two kernels lost on the way. Classifying the seen and the new pairs together in one hash table was slower than probing each value's short list
of keys. And one mispredicted branch in packing the state cost 22 ns a row.
