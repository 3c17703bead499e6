# Recomputing beside the waiting readers

**The problem.** At full size each loss killed about 570 readers of 50 s, to run maps of 6.5 s. Under churn that was most of the excess over a clean night.

| Option | Verdict |
|---|---|
| Spill the reader's state | Not built. Every operator would need it |
| Freeze the reader, and start another executor | The freezing is needless: a reader stalls by itself, and until then does useful work |
| The worker starts a queued task whenever a reader waits | No message changes. But the leader would not know which attempts run, and any queued task would take the loan |
| **The leader fills *extra slots*, whose memory is borrowed from the runs** | Chosen. One flag in the command |

A worker has as many extra slots as half of its runs' memory holds, and at most one for each slot: four at 1,800 MiB or 16 GB with four cores, and none at 64 MiB. The loan
evicts runs. So a reader is kept only if it has worked for as long as evicting all the loans takes at 250 MB/s, and is otherwise preempted as before.

These are single runs of [the model](leader-steps.md), over the clean night. It charges 1.8 s for each loan, and shares the cores.

| Churn in a night | Before | With extra slots | Target |
|---|---|---|---|
| 30% | 1.76 | 1.39 | 1.4 |
| 60% | 2.43 | 1.84 | 2 |

The spot night stays at 1.25, since its losses come together. On six real workers of 512 MiB with one paused, three maps ran in extra slots, and the answer was exact.
That job is too short to show a gain, and no real cluster has been timed under churn.

## Readers of a lost leader's runs

A new leader [continues](resuming-attempts.md) the readers of its predecessor, but cannot redirect them, because only the dead worker knew which splits its runs held. We had
believed that such a reader fails after 4 s. It does so only once it needs the lost source and nothing else is pending, and until then it kept the slot that the recomputation needed.

Now the leader cancels it at its first report of that source. A worker does not offer an attempt whose report went to the old leader.

Six workers with links of 1 MB/s lost one of them 2 s into the distinct stage. These are seconds after the loss, in single runs on a busy machine. All were exact.

| Lost | Its splits were mapped again: before, after | The job ended: before, after |
|---|---|---|
| A follower, paused | 0.6, 0.9 | 38.8, 35.3 |
| The leader, paused | **14.0, 2.5** | 47.9, 33.7 |
| The leader, killed | **22.3, 1.1** | 46.5, 40.4 |

**Not built:** redirecting those readers by coverage, which would keep their progress. It is half a task, or about 1% of a night at full size.

**An open failure.** `a_long_task_ends_although_the_leader_keeps_changing` (bug 833) failed in a full run of the tests on 75f6d137: a task of 21 s had not ended after 85 s and 11 changes of leader.
It had passed on dc2d7097, which has the same scheduler. The cause is not known, nor whether these changes have a part in it. The test is unchanged.
