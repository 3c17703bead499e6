# Copying runs, and emptying a worker that has given notice

**The problem.** A run had one holder. A late loss therefore cost the most: the lost worker's share of every stage was recomputed, one stage after another,
while the cluster waited. On 48 workers, the nightly job took 24.2 s undisturbed, 31.0 s with a loss at 50%, and 35.2 s with one at 80%. A worker that
got SIGTERM could only wait for its jobs, and lost its runs if the grace ended first.

| Option | Against |
|---|---|
| Copy every run | The map's runs are most of the bytes, and the cheapest to recompute. Under steady losses, copies of them never caught up |
| Stream a copy while the run is written | The writer waits for a second machine, and attempts that lose are copied too. Not built |
| **Let another worker pull a copy of an accepted run, if a rule finds it worthwhile** | A run is unprotected until its copy has arrived |

**The decision.** A run has a set of holders (`scheduler/src/holders.rs`). Four things add to that set, and recovery does not tell them apart:
a copy, a move off a worker that is leaving, the return of a worker that was taken for dead, and the reports to a new leader.

**The rule** (`copies/worth.rs`) copies a stage if the risk of a loss, times the work to redo it back to the last copied stage, is above the cost of copying.
The risk starts at 1/16 and grows while losses follow each other. The rule needs the tasks' times, so a run's statistics now include its time, and a new leader
decides as the old one did.

**Notice.** A worker that is leaving has its runs moved. That takes no slot, and measures the rate. If the rest would take long, others recompute map runs from
the far end of the list. The worker exits once nothing needs it, even in the middle of a job. A drained leader keeps its runs.

**Measured in the model** (`table_of_recoveries` in `scheduler/tests/night`), with only the copies switched off:

| | Without copies | With |
|---|---|---|
| 48 workers, undisturbed | 30.9 s | 32.0 s |
| 48 workers, added by a loss at 95% | 4.1 s | 0.7 s |
| 188 workers, added by a loss at 30% | 3.3 s | 2.6 s |
| 188 workers, added by a loss at 95% | 5.1 s | 4.0 s |
| 20 workers, 30% of them lost in turn | 3.83 times as long | 1.70 |
| The same with external input | 2.30 | 1.39 |

Copies cost an undisturbed job 2.5 to 5% there. Notice gains less than expected once copies exist: losing 30% of 48 workers takes 1.23 times as long with it,
and 1.26 without.

**Measured on 48 real workers,** with the same plan before and after. These are single runs on a busy machine. The later ones also include
[the changes to readers](readers-through-a-loss.md) and executors that start faster, so they do not isolate the copies.

| | Undisturbed | With one loss |
|---|---|---|
| Before | 24.2 s | 31.0 s at 50%, 35.2 s at 80% |
| After | 19.7 s | 20.4 s at 40%, 18.3 s at 65%, 20.8 s at 80%, 18.5 s at 92% |
| After, under more load | 20.0 s | 23.7 s at 30%, 25.2 s at 60%, 22.0 s at 80%, 21.9 s at 90% |

**What went wrong.** A list of holders for each run broke the leader's limit of memory, so spare holders are packed and their number is bounded. The test of
that limit now passes with 0.1 MiB to spare.
