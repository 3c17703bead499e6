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

A command without a cluster now plans while its one worker starts, for the worker that it is about to have.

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
