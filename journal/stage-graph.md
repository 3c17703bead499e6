# A graph of stages

## The problem

A plan was a chain: one map stage, and then one or more exchanges. The scheduler found a stage's input at `stage - 1` and its reader at `stage + 1`, and took
stage 0 for the only map. A shuffle join needs two stages that write to one exchange. A scalar subquery, a computed dimension or a shared CTE needs output that
several stages read. A filter that only copies rows needs no exchange at all, and `scans save` faked that with a map task that read nothing.

## Options

These were reasoned about. Only the last was built.

| Option | Why not, or why |
|---|---|
| A general graph of shuffle edges | A run would have several readers. "A run joins one batch and never leaves it" is what keeps a row counted once, and lineage, redirects and adoption all rest on it |
| One map stage that scans both sides of a join, as `UNION ALL` does | It cannot join the result of an aggregation to a table |
| One job for each shared result, driven by the client | That is the present way. The leader cannot compute an earlier job's result again, and the statement ends with its client |
| **Two kinds of edge** | A shuffle edge has several producers and one consumer, so these edges form trees and a run keeps one reader. A materialized edge is replicated files, with any number of readers |

## The design

**Producers share one numbering.** Each producer's tasks are consecutive pieces of the exchange, from its `first_piece`. `Coverage` did not change at all.
A batch still stores four bytes for each input. A run is tagged with the stage that reads it, and no longer with the one that wrote it.

**A stage that scans materialized output has one task for each task of the writer.** The number of tasks is then known from the plan, and a task that is
computed again gives its reader the same rows, though perhaps in other files.

**A reader of materialized output is blocked, like a task whose run is missing.** The first idea was to widen `open_stages`, which holds back the last stage, from a
count to a set. Such tasks would have stayed `Ready`, and preemption and splitting both take a ready task for one that wants a slot.

**No log entry pins a materialized file.** The first sketch had one. But workers keep every file of an open job, and a writer reports its output to a new leader. So the entry
would help only if the writer and the leader are both lost, and then one task runs again.

**A lost materialized file is always computed again,** even if nothing needs it any more. It has three replicas, so that is rare, and the rule needs no count of readers.

## What the random graphs found

The scheduler's model runs 2,000 random graphs under faults, and the simulator 1,000 clusters with the real control code. Both compute the answer from the plan alone.

| Found by | What | Fix |
|---|---|---|
| The first plan of one stage | `balance.rs` asked about stage `1`, which a search for `stage + 1` and `stage == 0` had missed | Ask about each map's consumer |
| Seed 1728 | A broadcast with many corrupt files failed its reader after 24 tries. Each file was computed again once a second worker had failed to read it, but the first worker's failures added up | Computing the file again clears them |
| Seed 1032 | One file was computed again for 16 minutes | The model was wrong. It derives a file's id from its rows, and two stages had the same rows. Real ids are random |

A plan without an exchange used to be one of the cases of `a_malformed_plan_is_refused`. It is valid now, and a plan of 256 stages took its place.

## What it costs the rollup

The rollup of 384 million rows (11 GB) ran on 8 workers of 64 MiB and 8 cores, in turn with release 0.2.1. Commit `304c91b2` also has the other changes of that day, such as local keys, so this is not the graph's cost by itself.
The runs vary too much to show a difference of 3%. The answer was checked, and exact, in each night with a loss.

| | Clean | One worker lost at 60% |
|---|---|---|
| `ab45ad54` | 9.6, 13.4, 12.2 s | 13.9, 15.2, 16.1 s |
| `304c91b2` | 12.6, 11.5, 15.1 s | 15.9, 13.6, 17.9 s |

## What was not built on it yet

[Cutting a statement into stages](cutting-into-stages.md) has since built all of this but the locality.

The planner still makes only chains, and an executor refuses any other graph for a query. `scans save` is the one job of another shape. Three things wait for the first operator that needs them:
the shuffle's reader and writer take their buckets from an aggregation, the row counts are checked for the job and not for each exchange, and a scan of materialized output has no locality.
