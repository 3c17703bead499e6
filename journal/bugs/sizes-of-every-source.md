# A hot key took workers over their cap

Bug 830, found by an independent model tester of large clusters and network faults.

**How it showed.** In a semi join on the 30% hub, on 400 workers of 64 MiB, workers reached 73 MiB. In cgroups the kernel killed 55 of them.

**Cause.** Each fragment of the second step asked every source for the sizes of 24,577 buckets, and its worker kept them all, in no budget.

**Fix.** A fragment asks only for its own build rows. For any task, the table of sources by buckets may take a forty-eighth of the task's memory. Beyond that, each answer is reduced to totals as it arrives. A span whose sizes are unknown is fetched as those of a replaced source already were: the first request offers a buffer.

**Test.** `a_table_of_sizes_that_does_not_fit_is_not_kept` in `crates/data/shuffle/src/tests.rs`. The first case, of five joins on 400 workers, held once after the fix. It was not run in cgroups or with TLS.

**Cost.** Such a task asks every source for every span, even an empty one, and a span of over 16 KiB takes a second round trip. This was not timed.
