# A full catalog beside a wide query takes a small worker over its cap

Bug 246, which is open. It was found by trying to break the fixes of [bug 221](bug-flood-beside-a-wide-query.md) and [bug 234](bug-wide-queries-after-a-burst.md).

**How it showed.** 24 tables of 1,500 columns filled the catalog of three workers of 64 MiB. After 30 rollups, two queries of 900 sums took the leader to 64.4 MiB, in one run.
With 23 such tables, the flood and the sort of bug 221 took a worker to between 66.1 and 66.9 MiB in four runs, and to about 60.5 without them. The calls succeeded. That breaks promise 3.1.

It is not new: the second case took 69.3 MiB before those two fixes, and 73.3 with 0.2.0. With a full catalog but neither a burst nor a flood, one worker took 51.8 MiB for 900 sums, and 62.0 for a sort of 315 columns.

**Cause.** A worker holds the catalog, which may take 2.7 MiB of 64, and again its snapshot. Its heap was 5 to 6 MiB larger with a full one. The entries since the snapshot may take as much as a third copy,
which these runs did not reach. Unlike plans, none of that is taken from the tasks, and on a small worker the program's code has most of the memory that is budgeted for it.

**Fix.** None has been built. Taking those copies from the tasks, as for plans, would fail wide queries that the planner accepts, unless it also knew the catalog's size. Its limits would then depend on
the tables that exist. Reading the snapshot from the disk when a peer needs it would save one copy, but changes consensus.

**Test.** `a_full_catalog_leaves_a_flooded_worker_within_its_cap` in `tools/reproductions/engine.py`. It is listed as racy, because the peak is sampled.

**Cost.** None.
