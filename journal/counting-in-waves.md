# Counting distinct values while the map runs

**This is not built.** The entry records why the simple form cannot pay, and what the form that can would need.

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

## What would pay

The last row of the table is the gain, so a wave must read the state that the earlier waves left.

1. **Waves are fixed by the plan,** as intervals of splits. The task for wave *k* and range *r* reads that wave's map runs and the run of task
   (*k* − 1, *r*). Its run covers all the splits so far, so it is a pure function of the plan, and the check of coverage is today's.
2. **Its run has one record for each value,** with a short list of keys for each grouping set, and merged partials. No ordinary shipment had more
   than four depots in either data set. Further keys and hot values go as pairs, as they do now. In the prototype a record took 24 bytes, and the partials
   0.94 bytes a row if merged, or 4.3 if not.
3. **It is an ordinary run,** so it spills when memory is short. With one row for each value it is as large as its input. The planner must then choose
   one wave, and a task that finds so must pass its state on without rewriting it.
4. **A state is dropped once its successor is accepted,** and must free its pages without being written. Today a stage's runs share logs, which are freed only together.
5. **A range prefers the holder of its state, but is not tied to it.** After a loss, any worker runs one task over all the map runs so far, which is
   today's distinct task. So a loss costs what it does today, provided that the map's runs are still written in the background.
6. **Wave tasks take at most half of a worker's slots while it has splits,** or the disk would stand idle.

Steps 1, 5 and 6 are in the scheduler, 2 is a new record kind with its own kernel, and 4 is in the runs' memory. None of them gains anything alone.
