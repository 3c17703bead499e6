# One owner for the state of runs

**The problem.** Where a run is, and what it covers, was spread over six modules: the task records, the spare holders, the stale runs,
the counts for each worker, the cache of sources, and the passes. `Execution` had 12 public fields, and 28 files borrowed it mutably.
Nothing checked that the parts agreed. Runs in an object store would have had to touch all of them.

**The decision.**

- `RunTable` (`scheduler/src/runs/`) owns the records, the spares, the stale runs and the counts. Its operations are accept, copy, lose
  and release. Only `execution` and `execution::lineage` call them.
- `Execution` lends out its state through `Deref` and has no `DerefMut`. So every module reads `execution.graph` as before, and the
  compiler refuses a write from outside `execution/`. There were 88 such writes. The five modules that keep the structure consistent
  (`adoption`, `batching`, `layout`, `materialized`, `transitions`) moved inside. The policies now call named operations, in
  `queues.rs` and `observations.rs`. Getters would have changed 467 lines that only read.
- Both simulators assert the table's invariants after every event that changes a small job, and at regular ones for a large job.

**How we know that behaviour is unchanged.** `TIDEWATER_FINGERPRINTS=1` prints a hash of every message of each simulation. 4,200
simulations with split tasks, graphs of stages and slow resources have the same hashes before and after.

## What went wrong

| Symptom | Wrong guess | Cause, and the remedy |
|---|---|---|
| The first version (d9073da3) changed 155 of 7,140 traces, and broke no test | The order of fragments, since the first seeds were in the test of split tasks | Those seeds are all multiples of 7, for which that test adds slow machines. `invalidate_worker` had two callers. One made the worker a spare holder of its runs, and the one for slow workers did not. Moving that step into the function gave it to both. They are now two functions |
| The invariants took the simulator from 667 to 1,150 processor seconds | | Most events are heartbeats. The check is now skipped unless a counter has moved that follows all that it reads. On the 4,200 simulations: 395 s without the check, 451 s with it (single runs, under load). That left out the simulations of thousands of workers, whose cost was then quadratic, and which took several times as long in CI. A job of more than 256 tasks and workers is now checked at every n-th change, so that a change costs at most 256 records |
| The largest reduce-side merge took 11.01 MiB, against a limit of 11 and 10.9 before | Its 36 open batches, whose lists double. Growing those by an eighth did not move the peak, which comes at the job's end | The table has one more bit for each task, and bit sets doubled. They now grow by a sixteenth. The limit is unchanged |
