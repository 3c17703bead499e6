# A job failed if a drain left one worker while it ran

Bug 384. Release 0.2.0 has it too, and the longer drains of [bug 380](drain-that-moves-nothing.md) give it more time to happen.

**How it showed.** One of two workers was drained while a client repeated a query. In about half of the runs, one query stood at 98% for 60 s, and then failed because "its result needs a second copy".
That breaks promise 4.21. Nothing was lost, and the next query succeeded.

**Cause.** A job remembers every worker that was a member while it ran, and took one that had left for a dead one. So it waited for that failure domain to return.

**Fix.** After each change of the membership, the leader tells the running jobs whether one replica is enough. It is if only one worker is not draining, and every member is in its failure domain.
A job that starts then makes one replica too. If another worker joins, the files with one replica are made again. A save is still refused at its end if several workers all share one failure domain.

A save still waits if several workers stay in one failure domain. It is refused in such a cluster, so its only hope is a new worker. A query [does not wait](query-left-with-one-failure-domain.md).

**Test.** `a_job_outlives_a_drain_that_leaves_one_worker` and the test after it in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** None. No format or message changed.
