# Wide queries after a burst of jobs take a small worker over its cap

Bug 234, which is open. It was found by [the history checker](promise-checks.md) with seed 271302.

**How it showed.** 52 rollups were submitted at once to workers of 64 MiB, and two queries of 900 sums followed. With no fault, the leader and its executor took 65 to 68 MiB in six of six runs on
three workers, and two of three runs on five workers exceeded the cap too. Without the rollups the peak was 56 MiB. The calls succeeded. That breaks promise 3.1.

**Cause.** It is not known. At the peak each worker held 12 to 16 MiB of heap beside its executor. 0.2.0 held 3 to 8 MiB and reached 64.1 in one of three runs, but some of its calls failed. So
the fixes for 0.2.1 have probably made this worse.

**Fix.** None has been tried.

**Test.** `wide_queries_after_a_burst_of_rollups_leave_the_workers_within_their_cap` in `tools/reproductions/history_cases.py`. It is listed as racy, because the peak varies.

**Cost.** None.
