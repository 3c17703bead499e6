# A full catalog beside a wide query took a small worker over its cap

Bug 246. It was found by trying to break the fixes of [bug 221](flood-beside-a-wide-query.md) and [bug 234](wide-queries-after-a-burst.md).

**How it showed.** 24 tables of 1,500 columns filled the catalog of three workers of 64 MiB. After 30 rollups, two queries of 900 sums took the leader to 64.4 MiB, in one run.
With 23 such tables, the flood and the sort of bug 221 took a worker to between 66.1 and 67.0 MiB in five runs, and to about 60.5 without them. The calls succeeded. That breaks promise 3.1.

It is not new: the second case took 69.3 MiB before those two fixes, and 73.3 with 0.2.0. With a full catalog but neither a burst nor a flood, one worker took 51.8 MiB for 900 sums, and 62.0 for a sort of 315 columns.

**Cause.** A worker held the catalog, which may take 2.7 MiB of 64, and again its snapshot. Its heap was 5 to 6 MiB larger with a full one. The entries since the snapshot may take as much as a third copy.
Unlike plans, none of that was taken from the tasks, and on a small worker the program's code has most of the memory that is budgeted for it.

**Fix.** It has two parts, which were measured only together.

- A table's schema now points into the snapshot or the entry that the log holds anyway, and moves to each new snapshot. Lists of files are not shared, because they are encoded differently.
- Under a cap of 2 GiB, a task's first try plans its buffers with less memory: three times the size of the catalog's tables, rounded down to whole MiB, and at most half of the task's. Its limit and the planner's
  limits are unchanged, so nothing is newly refused. If that try fails in a way that would fail the job, as a very long record could, the task is run again with the usual buffers.

| Beside a full catalog | Cap, MiB | Peak before, MiB | Peak now, MiB | Runs now |
|---|---|---|---|---|
| The flood and the sort of 300 columns | 64 | 66.1 to 67.0 | 58.7 to 61.9 | 15 |
| The same with 315 or 320 columns, in six runs after 12 or 21 tables were dropped and stored again | 64 | | 59.1 to 61.6 | 9 |
| The flood and 1,100 sums | 64 | 57.9 | 59.3 | 1 |
| The flood and 3,000 computed columns | 64 | 53.2 | 46.7 | 1 |
| Fewer connections, 17 tables and a sort of 180 columns | 48 | 48.5 | 43.9 | 1 |
| 30 rollups and two queries of 900 sums, on three workers | 64 | 62.3, 64.4 | 52.4 to 55.9 | 3 |

The second row was measured before the second try with the usual buffers was added. A catalog that is full of files, and not of schemas, was not measured, nor was an encrypted worker.

This lowers what a task uses, and not what the kernel allows it. A task that needs all of its limit, or that second try, beside a full catalog and a flood has only the first part's saving, of at most 2.7 MiB.

**Test.** `a_full_catalog_leaves_a_flooded_worker_within_its_cap` in `tools/reproductions/engine.py`, and `schemas_move_to_each_new_snapshot_and_keep_their_values` in
`crates/control/control/src/catalog/tables.rs`. `a_full_catalog_does_not_fail_a_job_with_long_values` forces the second try, and its job fails without it.

**Cost.** With a full catalog, a task on a worker of 64 MiB has up to 8 MiB less for its buffers, so it spills sooner. A catalog of under 341 KiB changes no budget. With a larger one, a task that fails its job,
as by a division by zero, runs twice. Each snapshot is searched once for the schemas, which took up to 0.2 s for a catalog of 47 MiB on a busy machine. The start of a task adds up the tables'
sizes, which took 0.6 ms for 70,000 tables. Both were timed apart from the worker. No format, message or timer changes.
