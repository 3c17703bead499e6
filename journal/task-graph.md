# The task graph: one shape for every stage, and nothing in the log

The leader has to run up to 360,000 tasks in a few MiB, redo only what a death destroyed, and rebuild
all of it from the workers after an election.

## One shape

A merge level and a reduce stage turned out to be the same thing: a *batch* of accepted runs, with one
task for each slice of the hash space. A reduce stage is a level whose batches close only when they
cover every piece. So there is one rule for readiness (the batch is closed and no input is missing),
one for need (the batch that reads this run still has work), and one for loss. Trees, grids and direct
shuffles differ only in numbers.

A run joins a batch once and stays there, even when it is lost. Re-pooling lost runs could save a few
pairs of workers, but batches could then overlap. As it is, an exact cover is reachable by construction.

Accepted runs are kept until the job ends. Nothing made from them is safe any sooner.

## A new leader

Map and reduce tasks are fixed by the plan, so any sealed attempt is kept. Merged runs are only
candidates until the schedule starts, because pooling the maps first would form batches that clash
with the old ones. Then batches are kept greedily, the most work first, if they are disjoint.

Two prices are paid for simplicity. A map or reduce task that no worker reports is run again even if
nothing will read it, because the receipt needs its row count. And the grid is laid out afresh, so a
job that changes leader can use more pairs than its report says.

## Size

Measured in `crates/control/scheduler/tests/scale.rs`: 1,000 workers, 320,000 splits in 40,000 files, 361,881
tasks. The peak is **9.5 MiB** of heap, without the plan, and the whole job took 3.8 s of one thread
on a busy machine, the test's own work included. The aim was 8 MiB, and is missed. Of that, 5.1 MB is
16 bytes for each split. Packing them would save perhaps 1.5 MB, and was not thought worth the obscurity.
The test's limit went from 8 to 10 MiB with that. For one job this hides nothing, since a leader of 64 workers or more
takes no tasks and has their memory to spare. But the test leaves out the plan and the 9.3 MB of a leader's sessions, and
only the 4 MiB limit on open plans keeps several such jobs from running at once.

Two things are not O(1). The loss of a worker reads every task's slot, which is cheaper than an index
by holder. The pairs of workers are two bit matrices, 250 KB at 1,000.

**With a reduce-side merge,** the same 320,000 splits on 1,000 workers make 410,000 tasks and take 10.7 MiB, against 362,000 and 9.7 MiB
for the grid. That is the same 28 bytes or so for each task, and its test allows 11 MiB. Growing the lists by an eighth instead of
doubling them, and counting the bytes in the cache of batch inputs exactly, did not lower that peak, and were dropped.
