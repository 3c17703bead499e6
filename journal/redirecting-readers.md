# Letting readers keep their progress

**The problem.** On 100 machines, one death added 4 to 5 s to a job of 27 s, although only 1% of the work was lost. Every reduce
task reads from every worker, so the scheduler cancelled every running attempt in the cluster when one worker's runs were lost.

## The design

A run's rows for a span of buckets are the same in every attempt at its task. So a reader may take one span from a lost run, and the
next from the run that replaces it. When a source is lost, its readers carry on with their other sources, and then wait. Once the runs
have been recomputed, the leader sends each reader a *redirect*, which lists the old and new runs. The reader checks the coverage again.

The bytes of two attempts' runs differ. A reader that has received part of a lost source's span therefore starts its task again.

A waiting attempt fills a slot, so it is preempted in three cases:

- The recomputation needs its slot. The youngest attempts go first.
- The recomputation has had no slot for half a second.
- Other tasks are ready, and it has waited longer than its work would take to redo.

## Measurements

The rollup on 50 one-core VMs with 2.4 billion rows. Both designs were in one build, with a temporary switch that cancelled the
readers as before. Every answer was checked. Clean runs took 26.7, 26.3 and 26.7 s.

| One machine lost at | Readers cancelled | Readers redirected |
|---|---|---|
| 30% | 29.9 s | 27.7, 28.9 s |
| 60% | 27.8, 27.5 s | 27.4, 27.2 s |
| About 85% | 30.9 s | 29.6 s |

Redirecting won every comparison, by 0.3 to 2.2 s. These are few runs, and identical clean runs differ by more than a second, so the
gain is probably under a second. One more run, meant to lose a machine at 90%, ended before the loss was noticed and is left out. The gain
should grow with the length of a task, which is about 1.5 s here. That was not measured.

## What failed

The first version preempted readers only for the recomputation. In the scheduler's model of 800 workers on a grid, a bad night then took
53 to 56 s, where cancelling took 46. Waiting attempts kept their workers from other useful tasks, and tasks were queued behind them. With
the third rule, and no queueing behind a waiting attempt, seven of eight loss times took 46 to 48 s, and one still took 54. In that model, whose
tasks are short, redirecting gains nothing.

## Considered and not built

- **Suspecting a silent worker sooner** would save an estimated 0.25 to 0.4 s, and would drop more healthy workers.
- **Replicating the last exchange** would cost an estimated 1.2 to 1.7 s on every clean night, which is about what it would save after a late loss.

## Small jobs

A small job used to wait at each stage for one of the rollup's tasks to end, and waiting readers could make that longer. A job that has had no
slot for 200 ms now preempts the youngest attempt of the largest job. This is tested on virtual time, and has not been timed on separate machines.
