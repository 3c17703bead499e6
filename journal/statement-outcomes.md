# The outcome of a statement

The page said "succeeded" and "All is well" for a statement that had exited with 1. The cluster knew only about jobs. A window above the
aggregation, the export and the printing all happen in the client, after the job has committed. The page also computed its alerts from the list of
recent jobs, so any later job with the same SQL ended one.

## Where to keep the outcome

These options were reasoned about, and the last was built.

| Option | Why not |
|---|---|
| Keep the job open until it is delivered | A killed client would fail a job whose table is saved, and retries rely on a job's outcome never changing |
| The client reports only failures | A killed client reports nothing, which would look like success |
| A field in the job's report | A busy cluster evicts reports within seconds, so a long export would lose its record. A statement may also have several jobs, or none |
| A record for each statement in the catalog | **Chosen** |

The record travels in the entry that accepts a job. If that job does all the rest, as with `--save`, its end settles the record, at no further cost. Otherwise the
client renews a lease, which only the leader sees, and one more log entry gives the outcome. A statement has the id of its last job. So when every statement
becomes one job, the list of jobs shrinks to one and nothing else changes.

The records take at most 192 KiB. If one that has not succeeded is evicted, its job's id is kept for as long as the job is remembered, so eviction
never turns a failure into a success.

The four states have no "unknown". A client that is killed between publishing and telling the cluster is shown as failed, with a message that says it may have
delivered. `job_state` keeps the old meaning, for scripts that choose a new request id.

`job list` still lists only jobs unless it is given `--all`, because scripts count its entries. The gateway does not record `SELECT 1`, which connection pools send
all day, and which would cost an fsync on every worker.

## Alerts

An alert is keyed by its destination, and is in the catalog too. That showed a need we had not foreseen: a misspelt or dated output is never written,
and would keep the banner red for ever. So there is `job dismiss`. For the same reason, the Spark plug-in marks its outputs as temporary.

## The forecast

On six workers with `--network-rate 2MiB`, a rollup of 12 million rows reached 36% after 1 s, stayed there for 12 s, and ended after 28 s. The map stage says nothing
about the network. The plan expected 22.5 s, and 0.96 s for a run without the limit that took 0.8 s.

| Total time forecast at 1 s | Rule |
|---|---|
| 2.8 s | The pace so far |
| 22.5 s | The greater of that and the estimate. An estimate three times too high would hold progress under 34% to the end |
| 19.9 s | **Chosen:** the estimate's excess counts with a weight of 1 − progress² |

The leader applies this to `progress` itself, so the terminal, the page and the metrics agree. On a loaded machine, the same job then rose steadily to 36% in 8 s, stayed there for 13 s, and ended after 43 s.
So a job that is slower than its plan is still seen only by its pace, and progress stands still while one wave of tasks runs. That needs progress from inside tasks.
