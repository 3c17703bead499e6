# Taking turns after losses ignored priorities and deadlines

Bug 3000, found by an independent model tester of the core. It came with [the fix of 2419](2419-jobs-shared-the-slots-and-none-ended.md).

**How it showed.** After two losses 20 s apart, an old job of low priority had 99% of the slots, and one of high priority with a near deadline stood still. That lasted for three times the gap between the losses, however long.

**Cause.** Turns were taken among all jobs, by age alone, and came before the pools in a job's rank. So a waiting job also ranked behind every new job. Two losses counted as a series.

**Fix.** Jobs take turns only within their pool, so priorities and lanes keep their shares. Those shares are at least 8 to 1, which is enough for one job to end first. Urgent jobs go by their deadlines.
The job whose turn it is gets the shares of those that wait, so new jobs cannot starve the group. Turns need three separate losses, and end at most five minutes after the last.

A rule from the work that a job has lost, against what it has kept, was considered and not built. The leading job would leave the group as soon as it got ahead, and fall back again.

**Test.** `jobs_that_keep_losing_workers_keep_their_priorities_and_deadlines` and the test after it in `crates/control/control/tests/scenarios/priorities.rs`, and the test in `loss_series.rs`. That of 2419 passes with its seeds and limits.

**Cost.** While a fleet keeps losing workers, the jobs of one pool that have outlived it still run one after another, even if copies of their runs would have let them all end. If losses are over five minutes apart, turns apply for only a part of the time.
