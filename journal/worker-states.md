# One worker state, and one rule of preemption

**The problem.** A job's worker could be down, draining, suspected, excluded, suspended, slow, backing off or absent, five predicates combined
those, and each had its own code for entering and leaving. Four rules preempted attempts. One worker that came back without its input failed
every job, and a stream of small jobs could starve a large one.

## States

The states differed only in four permissions, and those nest. So there are now five ordered states and [one table](../ARCHITECTURE.md), and one
function for each direction applies whatever columns change. A set of independent flags with a derived state was considered, and would have kept
every combination. The price of a single value is that a suspicion of a slow worker has to be followed by asserting its slowness again, which
the leader does at every tick anyway. Backing off and being absent remain, as timers that steer the dispatch of tasks.

A worker whose own attempts fail now only loses its tasks. It used to lose its runs as well. A silent worker and one that its readers cannot reach
share a state, so both get their runs back if they return.

It did not become less code. These files had 1,282 lines, and had about 1,390 afterwards. The new lines are the handling of unfit workers, and a
reason for every exclusion.

## Workers that cannot run a task

| Option | Against |
|---|---|
| Exclude a worker at its first missing file | A file that really is missing would exclude the whole cluster, one by one |
| Fail once two workers that can read other files agree | Two workers with a stale view of one file would fail the job |
| **Offer the task to others, and exclude those that refused it once one succeeds** | A file that really is missing takes up to 24 tries |

Only the last was built. With tasks of several minutes, unfit workers took a new task every second while the first retry ran, so three refusals
in a row now count too, once any task of the stage has succeeded.

A shortage of memory shows as many different errors. They were not marked one by one: any error that would fail the job is a refusal if it comes
from a worker with less memory than most. The planner now plans for the median worker.

## When most workers fail

On 188 workers whose disks had nearly all filled, a job was still retrying after 190 s and 11,500 failed attempts. By reading, the failures were spread
over so many tasks that none reached its limit of 24. A job now also fails when, over 20 s, most workers fail and failures outnumber new successes three
to one. That was tested with scripted workers, and not on those machines.

## Slots

A free slot went to the job with the fewest attempts, and among equals to the newest. With more jobs than slots, the large job was never the newest.
Equals now take turns. Virtual time, as in fair queueing, was only reasoned about: a large job on many slots would run up a debt beside a small job that
cannot use its share, and that needs a further constant to bound it.

Three workers and twelve clients that repeat a small query, one run each on a busy machine:

| | Rollup alone | Beside the clients | Small jobs: median, slowest 1% |
|---|---|---|---|
| Before | 4.8 s | 34.9 s | 0.42, 1.50 s |
| After | 3.3 s | 12.3 s | 0.10, 0.32 s |

Twelve workers, twenty new small jobs a second, and one worker frozen during the rollup, which takes 6.1 s alone. The machine's load average was
170 to 270. The three runs of each version were consecutive, and not alternated:

| | Small jobs: slowest 1% | Slowest | Rollup | Its tasks redone |
|---|---|---|---|---|
| Before | 2.9, 2.5, 2.1 s | 8.1 s | 30, 46, 29 s | 62, 80, 48 |
| After | 1.3, 1.2, 1.2 s | 1.9 s | 35, 48, 55 s | 81, 106, 132 |

About ten small jobs ran at a time, so the rollup's fair share was about one slot of eleven. It is now preempted down to one attempt and not to three,
which is part of the price.

A waiting reader used to be preempted for a recomputation, after half a second without progress, or once it had waited as long as it had worked. Now
it is preempted whenever a ready task has no slot, and otherwise keeps its progress.
