# Lists of spilled blocks and exports to tmpfs were outside the memory cap

Bug 890, found by an independent model reviewer of the journal. It has two parts.

**How it showed.** The heap of a join, a sort or a window grew with what it had spilled. And a worker in a cgroup of 64 MiB that exported 70 MiB to tmpfs lost 22 executors to the kernel, after which its job failed.

**Cause.** Each operator kept 16 to 32 bytes for each block. Pages of tmpfs stay charged to their writer's cgroup, and cannot be flushed.

**Fix.** All three operators use one `BlockList`, a B-tree whose full nodes are pages of the spill file. A worker whose cgroup allows less than twice its cap leaves an output in tmpfs to the client, which says so.

**Test.** `every_operator_stays_within_its_budget` in `crates/data/window/tests/memory.rs`, and `an_export_to_tmpfs_does_not_fill_the_cgroups_of_the_workers` in `tools/reproductions/limits.py`.

**Cost.** One more page for every 170 blocks. Such an export goes through the client.

**Not built.** A link from each block to the one before it needs no index, but a window reads its blocks in any order. Charging the lists to the budget would only have shrunk the buffers until the task failed.
Refusing tmpfs on every worker would have slowed local clusters, whose client shares their cgroup.

**What is left.** A run keeps about 50 bytes for each spill of its task's whole buffer, which is about 1 MiB for each 100 GB on the smallest worker.
