# Space, copies and retries at full size

Trials of the 100 TB night found these. Figures are from [the model](leader-steps.md), unless they say otherwise.

| Problem | Change | Its own gain |
|---|---|---|
| `remapping` timed all readers by the oldest, which ran on a slow worker, and discarded 34,000 good runs | It takes the median | The spot night went from 1.44 to 1.25 (the worst of five seeds), and from 182,828 maps to 148,688 |
| A stage of over 24,576 tasks got no copies, and a fleet's suspended runs used up that number too | The limit grows with the leader's cap. Suspended runs are kept apart | A stage of 25,568 tasks gets its copies |
| The estimate by which jobs are admitted left out copies and lost runs, so many large jobs could take a leader over its cap in one outage | Each run counts 64 bytes more, and a lost run's entry has half its former size | `scale` loses 95% of a job's runs, and stays within the estimate |
| After an outage, each retry went to the worker that had failed it least, which was the same for all | Idle workers take those retries, once that worker has had a success | See `outages.rs` |
| A task's need of disk ignored its pass, so one roomy newcomer got every task | The need is scaled. And a worker that lacks only the margin leaves tasks to others only if half of them have it | **Scaling alone was the wrong guess:** the newcomer still made the night 681 s against 306. With the second rule it costs under 10% |
| Runs filled the members, which refused the result's replicas, and were excluded for their links | See below | |
| A new leader dropped the runs of a pass (833) | See below | A job whose leader changes every 8 s ends. It used to end only when that stopped |

## Room for the result

**Reserving** the result's space on the members was the first plan. But a plan does not give the result's size, and members that refuse
runs stand idle for ever if the elastic workers never return. Instead, runs **give way**. When files are written, nearly all runs have been
read and are kept only for lineage. A member that lacks room for its share of the files deletes those. A peer's full disk no longer counts
against either end's links, and replicas avoid that peer for a minute.

This is not the ledger that bugs 846, 1279 and 1505 need, and those stay open.

## Disks for a tenth of the shuffle

The partials are 6.5% of the first shuffle, and their merged runs 1.2%. Both were kept for lineage. On disks for 10% they did not fit beside a
pass, so the second exchange ran in passes too, and each of those repeated all the passes of the first. At full size that had not ended after 31
passes. Now, if the second exchange would need passes, its first runs are deleted as soon as they have been merged.

| A tenth of the fleet and of the input | Before | After |
|---|---|---|
| Disks for 10% | Stopped after 100 s of real time | 16 passes, 7.8 clean nights. **The target was 15** |
| The same, with one worker lost | Not run | 21 passes |
| Disks for 13%, where the partials fit | 18 passes | 18 passes |

The last row shows that deleting would also pay a little earlier. We did not lower the threshold, because a loss then costs far more: a lost
merged run needs all its inputs again, and each worker has a share of many batches.

**The sixteenth pass** had 26 of 1,751 ranges. Passes now take up to 5% more ranges if that saves the last one, which gives 15 passes and 7.4 clean nights. The other two rows were not run again.

## What was not built

- **A clock for leases that passes between leaders** (1505) is not enough. A new leader must know that no reader has renewed with its predecessor. If that travels outside the log, the last renewal can be lost,
  and a reader that was silent for under 15 s loses its table, against promise 2.6. Inside the log, a renewal would have to wait for a commit.
- **Deleting superseded files** (1279). The leader cannot name most of them, since their writer died before it reported them to this leader. It would have to name those to keep, while tasks write more.

## Continuing a pass

A run names its pass only by an id. The options were to log each pass, to encode its ranges in the id, or to have workers report it. The log
would make every pass wait for a commit, and the ranges of lost output fit no id. So a worker remembers the pass of its latest tasks, and
reports it before its runs. The first report stands, and runs of any other pass are dropped, so a stale report costs only time. This needs
format 14. Attempts that are running in a pass still start again.

## A seed that changed

With only the changes to the leader's steps, seed 395 of `faults_during_passes_never_change_the_answer_of_a_graph` outlasted its bound. Seven
workers were excluded at once, among full disks, and three exchanges then ran in nested passes. With all the changes above it ends within a
quarter of the bound. We did not isolate which of them does that, and any change to the order of events moves such seeds.
