# `job wait` advised running `job wait`

Bug 1132, found by an independent model tester of the clients and connectors.

**How it showed.** After the client of a save with an export was killed, it exited with 4 and said that it would confirm the save. The fix of 709 caused it.

**Cause.** It confirmed a save only once the whole statement had succeeded.

**Fix.** It does so as soon as the job has, and then reports only the export as unknown.

**Test.** `job_wait_does_not_advise_itself` in `tools/reproductions/restarts.py`.

**Cost.** None.
