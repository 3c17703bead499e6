# What losing the leader costs a running job

**Problem.** On 47 machines a job of 24 s took 29 to 30 s when a worker was lost, and 32 s when that worker was the leader.

## Where the time went

The leader of a local cluster of 16 workers was frozen with SIGSTOP during the rollup, three times for each version, alternately.
These are seconds from the signal, from the workers' logs.

| | Before | After |
|---|---|---|
| A new leader is elected | 2.10, 1.97, 2.06 | 1.09, 1.04, 1.03 |
| It hands out tasks | 0.32 later, which was a fixed wait | 0.02, 0.01, 0.01 later |
| The old leader is declared dead | 3.19, 3.01, 3.18 | 2.21, 2.08, 2.12 |

1. **Detection** took 2 s, where a silent worker is suspected after 1 s. The vote itself, and the workers' reports, take milliseconds.
2. **Gathering** always ran to its limit of 0.3 s and 1 ms for each member, because it waited for the dead leader too. That is 1.1 s
   on 800 workers.
3. **Finished files of the result were computed again.** The logs did not show this, and it was not suspected. It showed on virtual time, as
   a cost that grew with the job's progress. Workers that had not reported yet counted as lost, so a file was given up whenever its writer
   reported before its other holders.
4. **Running attempts are cancelled** by the new leader, which loses up to one task's time.

Clients do not hold the job up. They look for a successor after 0.6 s of silence.

## What changed

While a job is open, heartbeats come every 200 or 300 ms in place of 500, and the election timeout is 1 s. A worker that has seen a
gap of 0.7 s uses the old 2 s for the next 30 s, and an election takes a majority, so an overloaded leader gets its slack back. A worker
also keeps reporting to a leader that it has not heard for 1 s, until a candidate turns up. Otherwise one late heartbeat would make it a suspect.
An idle cluster is as quiet as before.

A new leader no longer waits for its silent predecessor, nor for workers that were already declared dead. Workers that have not reported
count as lost only when gathering ends.

## Measured

The whole job's time on the local cluster says nothing: the machine's load was about 100 on 32 cores, clean runs took 27.7 and 32.2 s, and
runs with a loss took 26 to 40 s with either version and either victim. Every answer was exact. So the costs below are from the control
plane's tests, on virtual time, where every task takes the same time and a write takes 1 ms. Each is the least and the most added by a
loss at six moments.

| Workers | Task | Clean | A worker lost | The leader, before | With 1 and 2 | With 3 too |
|---|---|---|---|---|---|---|
| 47 | 0.25 s | 24.8 s | 0.7 to 1.8 | 3.2 to 7.6 | 1.6 to 6.8 | 1.6 to 2.1 |
| 47 | 2.3 s | 20.9 s | 1.4 to 7.8 | 3.6 to 11.9 | 3.2 to 10.3 | 3.2 to 8.0 |
| 188 | 0.25 s | 25.3 s | 0.0 to 1.5 | 2.2 to 6.8 | 0.8 to 5.5 | 0.7 to 1.1 |
| 188, reduce-side merge | 0.5 s | 25.5 s | 0.0 to 1.7 | 1.7 to 6.0 | 0.8 to 4.7 | 0.3 to 1.3 |

These jobs have one exchange, so they write their result for most of their time. The rollup does so only at its end, and gains less
from the third change. None of this has been timed on separate machines.

**Needless elections.** Four clean rollups on 200 local workers, at a load of 150 to 290 on 32 cores, had none. In three of them the
control thread could not raise its priority. A leader that was on time and then stalls for over a second is now replaced, where it took two.

## Not built

**Keeping the running attempts.** With long tasks the leader now costs at most 1.8 s more than another worker, and usually under 1 s. To keep
them, the new leader would have to rebuild each attempt's batch and sources, including runs of the dead leader that it has never heard of, in
order to redirect it. That was judged not worth a second way of adopting work.
