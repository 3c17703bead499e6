# Short steps during a recovery

**The problem.** The plan of the 100 TB night has 113,000 splits and 17,512 ranges. On real processes, one lost worker kept the leader's
control thread so busy that it was deposed. While a run was missing, each task that started listed all the splits twice, in 25 ms.

**The model.** `cargo bench -p tidewater-scheduler --bench full_size` drives the real scheduler through that plan in virtual time. Task
times are assumed. The scheduler's processor time passes in the model too, and a step of over a second loses the leader its office. A new
leader then learns the job from what the workers hold. The model's loop imitates the leader's, and leaves out encoding and sessions.
All figures below are single runs of it, in processor time, on a machine that was busy with other work.

| Night | Before: ratio, scheduler's time, longest step | After |
|---|---|---|
| 200 workers, a third lost at 80% | 1.36, 20 s, **7.0 s**, deposed | 1.27, 9 s, 21 ms |
| All elastic workers lost | 1.99, 135 s, 0.9 s, 88 million moves sent | 1.99, 19 s, 22 ms, 0.6 million |
| The spot night | 1.45, 29 s, **14.8 s**, deposed | 1.44, 14 s, 41 ms. With [the median](space-at-full-size.md): 1.25, 12 s, 15 to 23 ms |
| Churn of 30% | 2.05, 283 s, 4.7 s, deposed 25 times | 1.79, 13 s, 31 ms |
| The leader's machine lost at 80% | 1.04, 7 s, 24 ms | 1.03, 8 s, 27 ms. Another worker costs 1.01 |
| 4,000 workers and 64,000 ranges, a third lost | 3.01, 350 s, **79 s** | 1.36, 35 s, **74 ms** |
| The same, all elastic workers lost | Not finished in 10 minutes | 1.81, 32 s, **65 ms**. Under more load: 1.85, 55 s, 68 ms |

So the target of 50 ms is met with 200 workers, and missed with 4,000. What remains there is each tick's pass over 32,000
attempts and 113,000 lost runs.

## The changes, in the order in which the profile showed them

| Change | What it removed |
|---|---|
| The list of sources stays cached while runs are missing. A task that starts is then just like one that ran at the loss, and gets the same redirects. Fragments that read the same span share a list | The cost of a start: it is now the same number of operations for 1,000 splits and for 100,000 |
| Redirects, preemption and the removal of dead spares wait for `lineage::settle`, once for all the losses of a tick. A worker's runs are found by a search of two bytes for each task | A pass over all readers and runs for each lost worker |
| A worker gets a list of moves once for all its readers. An empty list means the one before, which needs no new format | Three quarters of the moves, with four slots |
| The leader's loops over deaths, suspects, actions and offers stop at a count of operations, and go on in the next step | With the three above: every step of over 66 ms at 200 workers |
| A fragment wakes 64 idle workers, and not all. A weak worker stops counting faster ones once it has found enough. A stage splits at most 1,024 tasks for idle slots. Preemption has a budget | At 4,000 workers with all lost, together: the ratio went from 3.36 to 1.81, the time from 257 s to 32, and the longest step from 477 ms to 65. With the leader lost: from 2.79 to 1.11 |
| An even split is arithmetic, and no longer looks at each input | Churn's longest step, from 65 ms to 31 |

## Options

- **A clock** would bound steps more exactly, but simulations could no longer be repeated. Counting in the containers costs little,
  and gives the tests a figure that does not depend on the machine. Its weakness is what it does not count: one tick took 47 ms at
  0.7 million operations, because it searched the list of files for each of 32,000 attempts.
- **An index of runs by holder** takes four bytes for each task, and the largest job has no room for those in a leader of 64 MiB.
- **Patching the cached list** at each recomputed run would give each task a different list, which the leader must then send whole.
- **Spans in place of a list of moves** would make a mass loss at 4,000 workers far cheaper: it still sends 62 million moves. But a reader
  needs to know which new runs replace each of its sources, so that is a change to fetching. It was not built.

## Wrong guesses

- We expected the cache to be the whole repair. At 4,000 workers the leader was still saturated, by *refused* requests: each finished
  fragment woke thousands of idle workers. Its lag then made healthy workers look weak, whose requests cost a pass over the fleet.
- The model first said that losing the leader costs five nights. Its readers waited for ever for a dead source, where a real one gives up
  after a few seconds.
- The first test of growth subtracted a clean night's operations from a bad one's, and got zero at both sizes. It now counts one start.

## One budget for a tick

Each loop had a budget of its own, and a tick ran them all. Now a tick's reviews take turns, and wait for the next tick once the step's budget is spent. Losses are settled in a step of their own.
These are single runs at 4,000 workers, on a machine with a load of 90 to 150, which about doubled the earlier figures. The first row already has [extra slots](extra-slots.md).

| Longest step, and most operations in one | A third lost at 80% | All elastic workers lost at 60% |
|---|---|---|
| Before | 167 ms, 8.3 million | 191 ms, 13.2 million |
| One budget for everything | 96 ms, 4.7 million, and **64 exclusions** | 60 ms, 3.7 million |
| **Suspects keep their own budget, settling waits, and a look at an attempt counts eight times as much** | 54 ms, 3.8 million | 70 ms, 3.6 million |

So the target of 50 ms is still missed, in three steps of the two nights. The second row took 10 s to work through its suspects, and sent three times as many moves.
The 167 ms were deaths of workers that were suspected already, whose searches of lists were not counted. The 191 ms matched stragglers to idle workers, each to each.
