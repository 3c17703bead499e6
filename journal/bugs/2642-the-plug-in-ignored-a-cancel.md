# The Spark plug-in ignored a cancel after a reset connection

Bug 2642, found by an independent model tester of the connectors.

**How it showed.** After one reset, the cancelled query succeeded.

**Cause.** The idle task that stands for the job took a failed fetch of its marker for the end, and was not submitted again.

**Fix.** It fetches once more, and the driver submits it again, at most once a second, if it ends before the job.

**Test.** `a_query_can_be_cancelled_after_one_reset_connection` in `tools/reproductions/slow_plug_in.py`.

**Cost.** A cancel can still fall between two such tasks if every fetch fails.
