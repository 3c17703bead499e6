# Steady losses

**The problem.** When losses come faster than a reduce task ends, no task ends. Each loss stops every reader, and the recomputation needs their slots.

| Option | Result |
|---|---|
| Pause a waiting reader, and lend its slot | An estimate gives about 1.5 times the undisturbed time. A second executor must fit in the memory cap. Not built |
| Copy the map's runs too, once readers keep being preempted | Built and **removed**. On 20 real workers the copies never caught up, and the job did not end either way |
| **Preempt only the readers that cost least** | In the model, with 30% of 20 workers lost in turn: 1.39 times as long, against 1.49 if all are preempted |
| Split a task that takes over half of the time between two losses | Built and **removed**. It was no faster on real workers (below) |

Splitting seemed to fix the test of [bug 152](bugs/workers-that-restart-in-turn.md). But the same change made the test's workers report their tasks' times, so that
their runs were copied. The test passes without the splitting.

**Restarts no longer exclude everyone.** A worker that restarted often was excluded. After two turnovers of the fleet, that left a job with half of it.
Only restarts beyond the median now count.

**Measured** on the nightly job, in single runs on a busy machine. Every job that ended was exact.

| Workers | A restart every | Undisturbed | Without splitting | With splitting |
|---|---|---|---|---|
| 48, direct exchange | 1.5 s | 18.8 s | 40.2 s | not run |
| 48, merging on the reducers | 1.5 s | 20.0 s | 53.9 s | not run |
| 20 | 2.4 s | 12.2 to 14.4 s | 17.9 and 18.0 s | 20.9 s |
| 20 | 1.2 s | 12.2 to 14.4 s | no end in 55 s | no end in 55 s |

**What is left.** The last row. While readers are killed to make room, little of their work survives at that rate, whatever is copied. Pausing them is the next step.
