# Finding lost runs faster than disks lose them

## The problem

In [bug 383](bugs/every-worker-loses-runs.md), jobs failed at their time bound while every disk kept losing a few percent of its runs. It also blocked the fix of
[bug 382](bugs/failing-fetches-starve-others.md), because any change of timing could make one simulator seed hit it.

That entry concluded that runs need replicas. That was wrong for small losses, whose recomputation takes about one slot of seven. The limit was *finding* them. An attempt names
one lost run and then fails, so a round of attempts found fewer than the disks lost meanwhile. The scheduler then discarded all the reader's inputs, which decayed again while they were recomputed.

## The options

Each cell is the number of failed seeds in the simulator, with lost runs as the only fault, until every job has ended. The first two columns have ten times the usual input, and the third three times.

| Change, on 80 seeds | 3% lost, 7 workers | 3%, 15 workers | 10%, 7 workers | Half, 7 workers |
|---|---|---|---|---|
| None | 8 | 24 | 4 | 3 |
| Discard a reader's inputs only if they take two waves or fewer | 3 | 15 | 3 | 6 |
| That, and readers wait for the recomputation | 0 | 0 | 0 | 3 |
| Holders check all their runs, and nothing else | 0 | 1 | 0 | 0 |
| Checks, and no discarding when losses are widespread | 0 | 1 | 0 | 0 |
| Checks, discarding two waves, and waiting readers | 0 | 0 | 0 | 0 |

Checks alone also cut the median run with 15 workers from 134 to 68 s.

These failed, on 24 or 40 seeds:

- Readers that wait but ask one source at a time: 5 of 24 failed with 15 workers, against 7. We had expected kept progress to be what mattered. The gain came only when the model asked 16 sources at once, as the engine does, and
  stopped discarding a waiting reader's inputs.
- Sparing waiting readers from preemption changed no count.
- No exclusions and no discarding at all: 7 of 40 failed with 15 workers, and 17 of 40 with half lost.

## The choice

- After a job's second lost run, each worker that has lost one reads all its runs of the job, and reports those that fail a checksum or are gone. One bad block alone starts no check, because a check reads
  as much as the shuffle does. A worker spends at most a quarter of its time on checks.
- A reader whose source cannot serve a run tells the leader at once, and is redirected. Before, the real reader waited 4 s for a notice that never came, and then failed. The simulator had never modelled that wait.
  A failed checksum still ends the attempt, because the task has consumed part of that run.
- The rule that discarded inputs when losses are widespread is deleted.

At first the checks hid losses from the readers, so a holder no longer looked faulty, and a task used up its retries. A check that finds a loss now clears the tasks.

The existing seeds still fail the attempt at every lost run. `holders_notice_lost_runs` selects the other path, in two new tests.

## What is left

Long tasks on disks that keep destroying half of their runs still fail, as `jobs_of_long_tasks_succeed_while_every_worker_keeps_losing_runs` shows. So did one seed of 80 with 15 workers and 3%, when every loss was a failed checksum.
