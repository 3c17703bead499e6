# Ending a job under steady losses

## The problem

On 20 workers, the rollup takes 12 to 14 s. With a worker restarted every 1.05 s, which is 60% of them in that time, it did not end in 50 s.
[An earlier entry](steady-losses.md) blamed the killing of waiting readers, and proposed to pause them.

We drew each worker's attempts on a time line, from the leader's log. Each fix uncovered the next cause.

| What the time line showed | Cause | Change |
|---|---|---|
| At each loss, 13 readers were killed half a second after they had started, to run one map task each. That threw away 270 slot-seconds, and 137 were useful | The leader took every reader for stalled. But those that it spared took only 2.0 to 2.8 s, against 2.0: they had other sources to read, or had read the lost one | A reader gives the lost source's buffers to the others, and **reports when it has stalled.** Until then it counts as 0.15 of a stalled one. A preemption is also charged for the change of stage. 55 slot-seconds were then thrown away, and 271 useful |
| The last few tasks never ended | They were split in two steps. Each loss took a fragment, whose inputs had to be mapped again | No task is split in two steps while losses are closer together than 0.7 of its time |
| The group stage went back to the map again and again | A run lost its holder, and then its copy before that was copied again. Three failed copies from a dead holder also gave a run up for good | Two copies while losses follow each other. A loss clears the failures |
| The job succeeded, and then ran one group task after another for 20 s | A restart struck the worker from the result's holders, though it still had the files. Most files were down to two replicas, so each loss cost a task | A file that loses a replica before the commit **gets another.** A holder that has returned only verifies its own |
| Mapping again took 37% of all slots | The worker that is restarted has been up longest, and holds twice the mean share of the runs | **A restarted process keeps its runs** |

## Each change by itself

These are runs of `bad_night.py` with a direct exchange, on a machine whose load was 140 in the first round and 245 in the second. Undisturbed nights took 14.2 and 15.7 s.
Every job that ended was exact. To time replaced workers, a wrapper deleted each victim's runs.

| Seconds | A loss every 1.05 s | Every 2.1 s |
|---|---|---|
| Before | no end in 50 | |
| All changes | 21.6, 27.7 | 17.4, 21.0 |
| The runs are deleted | 44.7, 44.0 | 23.0, 35.0 |
| Deleted, and the victims are drawn at random | 35.4, 43.4 | |
| Deleted, and every reader counts as stalled | no end, no end | |
| Deleted, and one copy | no end, no end | |
| Deleted, and no replica is restored (an earlier round) | no end | 28.5, 30.3 |
| Deleted, and tasks are split in two steps | 49.9, no end | 21.8, 26.3 |
| Deleted, and no task starts while a run is missing | 41.8, 46.5 | 22.8, 35.7 |

These runs kept tasks whole at both rates. Splitting was better at the lower one, so the limit was moved between them.

## On a machine that ran nothing else

`9b024993` and `11871092` ran alternately, three times each, on 32 virtual cores. The new build also [places work by speed](placing-by-speed.md), and has other changes. Six cases ran side by side, each on its own
cores. In the third pair the cores waited 470 and 624 s for their host, and in the others at most 13 s. Every job that ended was exact. A night was given up at 3.5 times the clean one.

| 20 workers, over the clean night of 13 to 17 s | Target | Before | After |
|---|---|---|---|
| A restart every 2 s | 1.6 | 1.53, 1.60, 2.05 | 1.31, 1.12, 1.38 |
| Every second | 2.5 | no end | 1.67, 1.62, 1.92 |
| Every 2 s, and the runs are deleted | 1.6 | 1.46, 1.58, 1.94 | **1.90,** 1.52, **2.01** |
| Every second, and the runs are deleted | 2.5 | no end | **no end, 3.15, no end** |

| 48 workers, seconds | Before | After |
|---|---|---|
| Clean | 15.65, 13.30, 16.91 | 14.07, 14.32, 18.83 |
| One loss at 20% | 14.23, 14.90, 16.53 | 14.62, 14.09, 18.94 |
| At 30% | 14.77, 14.97, 18.03 | 15.65, 14.61, 16.53 |
| Stored input, clean | 22.05, 20.28, 24.25 | 23.51, 21.70, 28.20 |
| Stored input, one loss at 60% | 20.43, 21.07, cut off | 21.84, 20.22, cut off |

**So restarts meet the targets, and workers that lose their runs do not.** At the lower rate those gain nothing, and nor does a single loss. The clean night with stored input was slower in all three pairs, which
we have not traced. Splitting the last wave is the first suspect.

What is left is the cost of mapping again, which is whole splits even when few ranges still need them. A recomputation that wrote only the unfinished ranges is the next step.

## Options that were not built

**Pausing a reader.** Its executor holds the slot's memory, so on a small worker it would have to write about 30 MB to the disk and read them back. We estimate 0.5 s for that on
this rig, to run a map task of 0.2 to 0.45 s. The readers that are still killed had worked for about as long.

**Ending a reader early, with the buckets that it has finished.** A task here has one span, so it has finished none.

## Keeping runs

A run that is wholly in its own file gets a trailer that describes it. The trailer's checksum is seeded with the machine's boot id and the build, because runs are neither fsynced nor
versioned. It names the log entry that accepted the job, because a job that is submitted again has the same id and the same attempts. The new process reports such runs as a worker that was wrongly declared dead does.

A separate list of runs was the first design. It would have to be kept in step with every deletion, and a trailer goes with its file.

Runs that are partly in memory are lost, which on a large worker is most of them. So are an elastic worker's.

## Wrong guesses

- Starting tasks while a run is missing gained nothing before, because they waited for its sizes. They now estimate those and read the rest, and under steady losses it still gains nothing.
- The risk of a loss grew without limit, so after about 40 losses the map's runs were copied too, which crowded out the copies that matter. It is now capped.
- Copying a stage at any price, once losses had cost it all its tasks a second time, showed no gain and was dropped. On 8 workers of a busy machine, with up to twelve restarts in a clean
  run's time, jobs took 2.9, 3.1 and 6.1 times that with it, and 1.2, 3.7 and 4.1 without. With up to seven they took 1.3, 1.8 and 2.3, against 1.1, 1.5 and 2.7. This is bug 889, which is open:
  `a_rollup_ends_while_workers_keep_restarting_without_their_runs` in `tools/reproductions/limits.py` sometimes shows it.

## Where the limit lies

The scheduler's `night` model shows bug 889 every time. Its readers stop while any source is missing, so it is harsher than real workers. These are times over the clean night's. The losses stop at 10.

| Share of 8 workers lost in a clean night's time | 0.6 | 0.75 | 0.9 | 1.2 | 0.6 of 20 workers | 0.75 of 20 |
|---|---|---|---|---|---|---|
| As it is | 2.0 | 2.7 | 7.5 | no end | 6.4 | no end |
| The map's runs are always copied | no end | no end | no end | no end | no end | no end |
| Every waiting reader is preempted | 2.0 | 2.5 | 6.5 | no end | no end | no end |
| No task is split | 2.0 | 2.9 | 8.3 | no end | 7.7 | no end |
| A recomputation writes only the unfinished ranges, modelled as saving up to half of its time | 1.7 | 2.2 | 3.2 | no end | 3.8 | no end |

Where there is no end, the slots spend most of their time mapping lost splits again. Even the last option, which was the planned next step, only moves the limit, because a split must still be read. None was kept.

Eight real workers ended the rollup in 2.3, 2.6 and 3.0 times the clean time with a restart every twelfth of it. With one every thirtieth, a run that the processors limited took 2.8 times as long. One on links of 8 MB/s
did not end in ten, because a worker lived about as long as one task. The bug stays open, and `expected_failure_a_job_ends_although_every_worker_loses_its_runs_within_its_usual_time` shows it.

## Why shorter steps would not end it

The next proposal was to keep progress in steps that are shorter than the time between losses. This is arithmetic on the model's failing night, and nothing was built.

A loss comes every 2.9 s or so, which gives the seven other workers about 21 slot-seconds. Noticing it takes 3.5 of them. The worker that has been up longest holds about twice its share of the runs, and mapping those again takes 13.
That leaves the readers about a fifth of the time, for a stage that is two thirds of a clean night. Even if they never lost a moment of progress, the night would take three to four times the clean one, and four is the test's limit. A little faster,
and the map alone takes all the slots.

So the cost of each loss must fall, and not the size of a step. That takes runs which outlive their worker. In this model a copy costs more than mapping again, so only [a spill store](spill-store.md) does it. Bugs 889 and 383 stay open without one.

One thing was changed. A new leader began to count losses from zero, so under restarts in turn, which strike each leader too, a job kept falling back to one copy and stopped saving its runs. It now continues the series from the losses in the log.
That has a unit test, and was not timed.
