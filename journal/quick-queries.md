# The fixed cost of a query, and four rewrites

Whole queries of TPC-H and TPC-DS took 1.4 to 2.4 times as long as in DuckDB, although the kernels are about as fast.

## Planning

Planning took 50 to 190 ms, and no longer on one core than on 32: its threads mostly waited for the allocator and the page tables. Each of 16 strata opened the same file twice and decoded
its whole footer, even where the file had one row group. The table gives the mean processor time of `EXPLAIN` over eight queries, on a busy machine.

| | ms |
|---|---|
| Before | 223 |
| One pass over the footer gives an index, strata without a row group open nothing, and small tables are sampled ahead on three threads | 214 |
| **The same, with 4 threads for the strata** | **172** |
| With 1 thread | 154 |
| With 4 threads and 4 arenas | 175 |
| With 4 threads, keeping 64 MiB of free pages and of heap | 158 |

Four threads are used only if the file is in the page cache, since otherwise they hide latency. Keeping more memory would cost each of a gateway's planners 100 MiB.
Planning from footers alone was not built: the samples decide which side is broadcast, and a wrong choice costs more than they do.

A command without a cluster now plans while its one worker starts, for the worker that it is about to have. On the busy machine TPC-DS 12 took a median of 1.23 s with that and the
four threads, 1.36 s without them, and 1.83 s before all of this. **The quiet machine below shows no gain from it:** such a command still takes 0.14 s more than one on a running worker.

## Rewrites

| Rewrite | Where | Limit |
|---|---|---|
| Aggregations without keys that differ only in their filters share a scan | `optimize/siblings.rs` | Nothing in them may be able to fail, and none may be `DISTINCT` |
| An outer join whose unmatched rows are dropped is ordered with the inner joins around it | `optimize/join_order.rs` | |
| A CTE that keeps few rows of a join is computed once | `optimize/estimate.rs`, and the planner's `cut` | The filters' form suggests it, and the sample decides |
| An anti join gets only the keys that it needs | `optimize/needed_keys.rs` | See [MERGE](ways-in-and-out.md#merge) |

`differential/plans.py` has the variants `joins` and `siblings` for them. The first found that an estimate of 10^28 rows gave an exchange more buckets than a plan may have, which failed the job. Their number is now bounded.

**Not built.**

- *Aggregating before a join.* By hand it makes TPC-DS 2, 4, 22 and 59 up to four times as fast. But the optimizer knows no numbers of distinct values, and with a second key from the fact table the first aggregation may reduce
  nothing. An exact `avg` also cannot be put together from a sum and a count with today's functions. The choice belongs in the planner, which has samples.
- *Pushing a key filter into both inputs of a join* (TPC-DS 95).
- *One broadcast for each worker,* and choosing it by its real size. TPC-DS 78 still broadcasts ten times its estimate, and spills.

The processor seconds of single runs on the busy machine, before and after: TPC-DS 88 4.1 and 0.6, 9 3.3 and 1.8, 93 5.1 and 0.9, 27 4.1 and 1.5. These include [the decoder's gain](decoding-nulls-and-deltas.md).
Over all 121 queries the geometric mean fell from about 1.5 to 1.2. All answers were DuckDB's, but for TPC-DS 78, where DuckDB rounds 39/40 down as a float.

## Beside DuckDB

`52a85456` and DuckDB 2.0.1 took turns three times on a quiet machine of 32 cores. Five groups of cases ran side by side on six cores each, and on one disk. Tidewater had one worker of 12 GiB, and
ran each case once in a turn, with its client and a Parquet output. DuckDB was already loaded, and its time for a TPC query is the better of two. The TPC files were written by DuckDB, so their statistics prune nothing for Tidewater.
Answers were not checked in this run, and **the build before these changes was not timed**, so it shows the distance to the targets and not the gain. Figures are medians, with the worst turn in brackets.

| Case | Seconds | DuckDB | Ratio | Target |
|---|---|---|---|---|
| TPC-H, scale 5, geometric mean | 0.387 (0.402) | 0.222 | 1.74 | 0.9 |
| TPC-DS, scale 5 | 0.312 (0.316) | 0.134 | 2.33 | 0.9 |
| TPC-DS 88 | 0.20 (0.22) | 0.44 | 0.45 | |
| TPC-DS 9 | 0.38 (0.43) | 0.61 | 0.62 | |
| `dwell`, 8 million scans | 0.52 (0.55) | 0.56 | 0.93 | |
| Each shipment's last scan | 0.58 (0.58) | 0.36 | 1.6 | |
| Fetching 8 million rows as Arrow | 0.76 (0.83) | 0.43 | 1.8 | 3 |
| Printing them as CSV | 2.33 (2.33) | 1.46 | 1.6 | 1.5 |
| Writing 1,000 partitions | 3.82 (4.41) | 2.90 | 1.3 | 1.2 |
| Loading 2 million rows of JSON | 2.29 (2.48) | 1.34 | 1.7 | 1.5 |
| Merging a scattered 1% | 2.33 (2.34) | 1.07 | 2.2 | 1.5 |

The shortest TPC-DS queries take 0.17 to 0.21 s against DuckDB's 0.04 to 0.07. So a fixed cost of about 0.13 s is most of the gap, and the next thing to take apart.
