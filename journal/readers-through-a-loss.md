# Keeping readers at work through a loss

**The problem.** A loss stopped every reader of the lost runs. A merge waited for its one missing source, and the lost worker's own merges were redone by one
successor. In the model of 48 workers that merge on the reducers, one loss added 13 to 17 s to a job of 36 s unless that work was spread.

**The changes,** each switched off by itself in that model. The figures are the seconds that one loss adds at 30, 50 and 60% of the job.

| Change | Without it | With all |
|---|---|---|
| A lost worker's parts are split over the cluster, by the work that is left | 14.5, 13.3, 16.8 | 3.5, 5.7, 3.0 |
| A merge ends without a lost source, and the remainder becomes a fragment | 3.7, 10.6, 8.0 | 3.5, 5.7, 3.0 |
| A task starts while some of its inputs are missing | No different | |
| A small cluster suspects a busy worker after 0.5 s, not 1 s | 0.5 more | |

Three more changes are below the model's resolution, and were not measured by themselves. A redirected reader keeps the sizes that it knows and the transfers of
its current span. A writer drops a replica's target that is lost, and repair adds the missing replica. A reader whose connection is refused tells the leader,
which then suspects the peer at its first late heartbeat. On real workers, suspicion came about 0.55 s after a kill, against 0.8 to 1.1 s.

**What went wrong.**

- Starting early was expected to be a large gain, and showed none. It also caused two bugs, which the random tests found. It bypassed the backoff, so a task
  failed 24 times before a death was noticed. And waiting readers could take every slot again, so that the task they waited for never ran. No blocked task
  now starts while another task is ready.
- The earlier suspicion made a short pause redo 26 tasks, where a test allows 20. A job that is only mapping gains nothing from it, and still waits 1 s.
- A new leader adopted a merge of some of a range's pieces as if it held all. Adoption now checks that the pieces cover the range exactly.
- The smallest part is merged first, so its ranges looked oversize beside the mean, and were split. A merge is now weighed by the size of its part.
